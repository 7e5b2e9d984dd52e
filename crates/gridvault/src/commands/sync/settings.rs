//! `sync --settings`: copies the domains' contracts, and what is expected of twins, and follows revocations.
//!
//! Nothing stores what waits. It is the difference between the two grids, and `--accept` names it by its hash. So it takes
//! effect only as it was shown.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream, try_join};
use gridvault_api::{AdminCommand, AdminReply, DomainChange, Expectation, Grant, Serial, SiteCommand, VersionId};
use gridvault_block::Domain;
use gridvault_client::Client;
use serde_json::json;

use super::{Args, batches, contracts, marks::Before, routes::Route};
use crate::commands::{
    console::{count, note, print},
    domain::describe,
};

const COMMANDS_AT_ONCE: usize = 16;

/// The changes that wait for the target's administrator.
#[derive(Default, PartialEq)]
pub struct Waiting {
    /// Each with the name of the target's domain.
    lines: Vec<(String, String)>,
    changes: Vec<(Domain, Vec<DomainChange>)>,
    revocations: Vec<(String, Serial)>,
}

impl Waiting {
    pub fn count(&self) -> usize {
        self.lines.len()
    }

    fn id(&self) -> String {
        let all = json!([self.changes, self.revocations]).to_string();
        VersionId::from_parts("gridvault waiting settings", &[all.as_bytes()]).to_string()
    }

    pub fn show(&self, args: &Args) {
        let id = self.id();
        self.lines.iter().for_each(|(domain, change)| say(args, "setting_waits", domain, change, Some(&id)));
        if let (true, Err(waits)) = (args.follow, self.verdict()) {
            note(format_args!("warning: {waits}"));
        }
    }

    pub fn verdict(&self) -> anyhow::Result<()> {
        let (changes, id) = (count(self.count(), "change"), self.id());
        ensure!(
            self.lines.is_empty(),
            "the target's administrator has yet to accept {changes}. Check that the source's has meant each, and then add \
             `--accept {id}` to `sync --settings`"
        );
        Ok(())
    }
}

fn say(args: &Args, action: &str, domain: &str, change: &str, id: Option<&str>) {
    if args.json {
        drop(print(json!({"action": action, "domain": domain, "change": change, "accept": id})));
    } else {
        note(format_args!("{} in the domain {domain}: {change}", if id.is_some() { "Waiting" } else { "Set" }));
    }
}

/// Returns what waits, and whether the target has changed.
pub async fn copy(
    [source, target]: [&Client; 2],
    before: &Before,
    routes: &[Route],
    args: &Args,
) -> anyhow::Result<(Waiting, bool)> {
    let mut waiting = Waiting::default();
    let names = BTreeMap::from_iter(routes.iter().map(|route| (route.theirs.number, route.partner.as_str())));
    let (mut at_once, mut done) = (Vec::new(), Vec::new());
    for route in governed(before, routes, args) {
        let (number, name) = (route.theirs.number, &route.partner);
        let Some((old, new)) = before.target.domains.get(&number).zip(before.source.domains.get(&route.own.number))
        else {
            continue;
        };
        let changes = contracts::changes(&old.settings, &new.settings);
        done.extend(changes.at_once.iter().map(|change| (name.clone(), describe(change))));
        waiting.lines.extend(changes.waiting.iter().map(|change| (name.clone(), describe(change))));
        at_once.extend((!changes.at_once.is_empty()).then_some((number, changes.at_once)));
        waiting.changes.extend((!changes.waiting.is_empty()).then_some((number, changes.waiting)));
    }

    let (theirs, ours) = try_join!(expectations(source), expectations(target))?;
    let (mut to_suspend, mut expecting) = (Vec::new(), Vec::new());
    for Grant { name, serial, domain, .. } in before.target.tokens.iter().filter(|it| !it.revoked).map(|it| &it.grant) {
        let twin = before.target.sites.twins.get(serial).filter(|twin| twin.grid == before.source.grid && twin.is_home);
        let domain = names.get(domain).copied().map(String::from);
        let (Some(twin), Some(domain)) = (twin, domain) else { continue };
        let (every, was) =
            (theirs.get(&twin.serial).and_then(|it| it.every), ours.get(serial).copied().unwrap_or_default());
        if before.source.sites.revoked.contains(&twin.serial) {
            if !before.target.sites.suspended.contains(serial) {
                to_suspend.push(*serial);
                done.push((domain.clone(), format!("the token {name} may only read, since its twin is revoked")));
            }
            waiting.lines.push((domain, format!("the revocation of the token {name}, which ends its reads too")));
            waiting.revocations.push((name.clone(), *serial));
        } else if every != was.every {
            expecting.push(AdminCommand::Expect { name: name.clone(), serial: *serial, every, was_set_ms: was.set_ms });
            let period = every.map_or("never".into(), |every| format!("every {}", humantime::format_duration(every)));
            done.push((domain, format!("the token {name} is expected to back up {period}")));
        }
    }

    let suspend = |serials| SiteCommand::Suspend { serials, is_suspended: true };
    let suspending = batches::send(target, &to_suspend, SiteCommand::MAX_ITEMS, suspend);
    suspending.await.context("cannot stop the writes of revoked tokens")?;
    set_domains(target, &at_once).await?;
    execute_all(target, expecting).await?;
    if let Some(accepted) = args.accept.as_ref().filter(|_| waiting.count() > 0) {
        if *accepted == waiting.id() {
            set_domains(target, &waiting.changes).await?;
            let revoke = |(name, serial): &(String, Serial)| AdminCommand::RevokeToken {
                name: name.clone(),
                serial: Some(*serial),
            };
            execute_all(target, waiting.revocations.iter().map(revoke).collect()).await?;
            done.extend(std::mem::take(&mut waiting).lines);
        } else {
            note(format_args!("warning: nothing is accepted, since the changes that wait are not those of {accepted}"));
        }
    }
    done.iter().for_each(|(domain, change)| say(args, "setting", domain, change, None));
    Ok((waiting, !done.is_empty()))
}

/// The routes along which contracts go. None goes from a standby to its first site, or the two would undo each other's. Nor does
/// any go to a domain that holds the copies of several.
///
/// The source's administrator can claim to hold the copies of any domain. Then only the target's twins tell which site is first.
fn governed<'a>(before: &Before, routes: &'a [Route], args: &Args) -> Vec<&'a Route> {
    let twins = BTreeSet::from_iter(before.target.tokens.iter().filter_map(|token| {
        let twin = before.target.sites.twins.get(&token.grant.serial).filter(|twin| twin.grid == before.source.grid)?;
        Some((token.grant.domain, twin.is_home))
    }));
    let is_source_first = |Route { own, theirs, .. }: &Route| {
        !twins.contains(&(theirs.number, false))
            && (twins.contains(&(theirs.number, true))
                || own.salts[1..].iter().all(|salt| !theirs.salts.contains(salt)))
    };
    let mut sources = BTreeMap::<_, usize>::new();
    routes.iter().for_each(|route| *sources.entry(route.theirs.number).or_default() += 1);
    let (taken, left): (Vec<&Route>, Vec<_>) =
        routes.iter().partition(|route| is_source_first(route) && sources[&route.theirs.number] == 1);
    if let Some(first) = left.first().filter(|_| !args.follow) {
        note(format_args!(
            "warning: no contract is copied from {}, such as {}: the target may be their first site, or keeps several in one",
            count(left.len(), "domain"),
            first.name
        ));
    }
    taken
}

/// A domain with hundreds of new policies takes several commands. See [`contracts::changes`] for why that is safe.
pub async fn set_domains(target: &Client, all: &[(Domain, Vec<DomainChange>)]) -> anyhow::Result<()> {
    let parts =
        all.iter().flat_map(|(domain, changes)| batches::of(changes, usize::MAX).map(|some| (*domain, some.to_vec())));
    Ok(batches::send(target, &Vec::from_iter(parts), SiteCommand::MAX_DOMAINS, SiteCommand::SetDomains).await?)
}

async fn execute_all(target: &Client, commands: Vec<AdminCommand>) -> gridvault_client::Result<()> {
    let execute = async |command| target.execute(command).await.map(drop);
    stream::iter(commands).map(Ok).try_for_each_concurrent(COMMANDS_AT_ONCE, execute).await
}

async fn expectations(client: &Client) -> anyhow::Result<BTreeMap<Serial, Expectation>> {
    match client.execute(AdminCommand::ListExpectations).await? {
        AdminReply::Expectations(all) => Ok(all),
        _ => bail!("the grid did not answer with what it expects"),
    }
}
