//! `sync --settings`: copies the domains' contracts, and what is expected of twins, and accepts revocations.
//!
//! Nothing stores what waits. It is the difference between the two grids, and `--accept` names it by its hash. So it takes
//! effect only as it was shown.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{anyhow, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream, try_join};
use gridvault_api::{
    AdminCommand, AdminReply, DomainChange, Expectation, Following, Grant, Serial, SiteCommand, VersionId,
};
use gridvault_block::Domain;
use gridvault_client::Client;
use serde_json::json;

use super::{
    Args, batches,
    contracts::{self, Changes},
    lead::{self, Lead},
    marks::Before,
    pairing::Identity,
    routes::{Route, Routes},
};
use crate::commands::{
    console::{count, note, print},
    domain::describe,
};

const COMMANDS_AT_ONCE: usize = 16;
const WAITS: &str = "setting_waits";

/// The changes that wait for the target's administrator.
#[derive(Default, PartialEq)]
pub struct Waiting {
    /// Each with the name of the target's domain.
    lines: Vec<(String, String)>,
    changes: Vec<(Domain, Vec<DomainChange>)>,
    revocations: Vec<(String, Serial)>,
    /// For the source, and for the target.
    followings: [Vec<Following>; 2],
    /// The domains whose contracts differ, and of which no ID covers any change. See [`Lead::Doubtful`].
    undecided: Vec<String>,
    /// The ID of `--accept`, if it is not that of these changes.
    unaccepted: Option<String>,
}

const DOUBTFUL: &str = "its contract differs, and nothing says which site is its first. Run `sync --settings --domain` \
                        from that one, and accept";

impl Waiting {
    pub fn count(&self) -> usize {
        self.lines.len() + self.undecided.len()
    }

    /// Offers that the target's domain follows the source's, which must then not follow it in turn.
    fn follow(&mut self, Route { name, partner, own, theirs, .. }: &Route) {
        let of = |it: &Identity, source| Following { domain: it.number, name: None, source, was: it.follows };
        self.followings[0].extend((own.follows == Some(theirs.salts[0])).then(|| of(own, None)));
        self.followings[1].push(of(theirs, Some(own.salts[0])));
        self.lines.push((partner.clone(), format!("the contract of the source's domain {name}, from now on")));
    }

    fn id(&self) -> String {
        let all = json!([self.changes, self.revocations, self.followings]).to_string();
        VersionId::from_parts("gridvault waiting settings", &[all.as_bytes()]).to_string()
    }

    pub fn show(&self, args: &Args) {
        let id = self.id();
        self.lines.iter().for_each(|(domain, change)| say(args, WAITS, domain, change, Some(&id)));
        self.undecided.iter().for_each(|domain| say(args, WAITS, domain, DOUBTFUL, None));
        if let (true, Err(waits)) = (args.follow, self.verdict()) {
            note(format_args!("warning: {waits}"));
        }
    }

    pub fn verdict(&self) -> anyhow::Result<()> {
        let (changes, id) = (count(self.lines.len(), "change"), self.id());
        let refusal = self
            .unaccepted
            .as_ref()
            .map(|id| format!("nothing is accepted, since the changes of {id} are not what waits"));
        let lead_in = refusal.as_ref().map_or(String::new(), |refusal| format!("{refusal}; "));
        ensure!(
            self.lines.is_empty(),
            "{lead_in}the target's administrator has yet to accept {changes}. Check that the source's has meant each, and then add \
             `--accept {id}` to `sync --settings`"
        );
        refusal.map_or(Ok(()), |refusal| Err(anyhow!(refusal)))?;
        ensure!(self.undecided.is_empty(), "no contract is copied to {}", count(self.undecided.len(), "domain"));
        Ok(())
    }
}

pub fn say(args: &Args, action: &str, domain: &str, change: &str, id: Option<&str>) {
    if args.json {
        drop(print(json!({"action": action, "domain": domain, "change": change, "accept": id})));
    } else {
        note(format_args!("{} in the domain {domain}: {change}", if action == WAITS { "Waiting" } else { "Set" }));
    }
}

/// Returns what waits, and whether the target has changed.
pub async fn copy(
    ends: &Routes<'_>,
    before: &Before,
    routes: &[Route],
    args: &Args,
) -> anyhow::Result<(Waiting, bool)> {
    let (source, target, mut waiting) = (&ends.source.client, &ends.target.client, Waiting::default());
    let names = BTreeMap::from_iter(routes.iter().map(|route| (route.theirs.number, route.partner.as_str())));
    let (mut at_once, mut done, mut shared) = (Vec::new(), Vec::new(), BTreeSet::new());
    for (route, lead) in lead::of_each(before.source.grid, &before.target.tokens, &before.target.sites, routes) {
        let (number, name) = (route.theirs.number, &route.partner);
        let Some((old, new)) = before.target.domains.get(&number).zip(before.source.domains.get(&route.own.number))
        else {
            continue;
        };
        let mut changes = contracts::changes(&old.settings, &new.settings);
        match lead {
            Lead::Source => {}
            _ if lead == Lead::Target || changes == Changes::default() => continue,
            Lead::Shared => {
                shared.insert(name);
                continue;
            }
            Lead::Doubtful if args.domain.is_none() => {
                waiting.undecided.push(name.clone());
                continue;
            }
            _ => {
                changes.waiting.splice(..0, std::mem::take(&mut changes.at_once)).for_each(drop);
                if ends.has_followers {
                    waiting.follow(route);
                }
            }
        }
        done.extend(changes.at_once.iter().map(|change| (name.clone(), describe(change))));
        waiting.lines.extend(changes.waiting.iter().map(|change| (name.clone(), describe(change))));
        at_once.extend((!changes.at_once.is_empty()).then_some((number, changes.at_once)));
        waiting.changes.extend((!changes.waiting.is_empty()).then_some((number, changes.waiting)));
    }
    for name in shared.into_iter().filter(|_| !args.follow) {
        note(format_args!("warning: the domain {name} holds the copies of several, and so takes the contract of none"));
    }

    let (theirs, ours) = try_join!(expectations(source), expectations(target))?;
    let mut expecting = Vec::new();
    for Grant { name, serial, domain, .. } in before.target.tokens.iter().filter(|it| !it.revoked).map(|it| &it.grant) {
        let twin = before.target.sites.twins.get(serial).filter(|twin| twin.grid == before.source.grid && twin.is_home);
        let domain = names.get(domain).copied().map(String::from);
        let (Some(twin), Some(domain)) = (twin, domain) else { continue };
        let (every, was) =
            (theirs.get(&twin.serial).and_then(|it| it.every), ours.get(serial).copied().unwrap_or_default());
        if before.source.sites.revoked.contains(&twin.serial) {
            waiting.lines.push((domain, format!("the revocation of the token {name}, which ends its reads too")));
            waiting.revocations.push((name.clone(), *serial));
        } else if every != was.every {
            expecting.push(AdminCommand::Expect { name: name.clone(), serial: *serial, every, was_set_ms: was.set_ms });
            let period = every.map_or("never".into(), |every| format!("every {}", humantime::format_duration(every)));
            done.push((domain, format!("the token {name} is expected to back up {period}")));
        }
    }

    set_domains(target, &at_once).await?;
    execute_all(target, expecting).await?;
    if let Some(accepted) = &args.accept {
        if *accepted == waiting.id() && !waiting.lines.is_empty() {
            set_domains(target, &waiting.changes).await?;
            let revoke = |(name, serial): &(String, Serial)| AdminCommand::RevokeToken {
                name: name.clone(),
                serial: Some(*serial),
            };
            execute_all(target, waiting.revocations.iter().map(revoke).collect()).await?;
            // Last, so that a run which fails midway leaves no domain to follow what nobody has accepted.
            for (client, followings) in [source, target].into_iter().zip(std::mem::take(&mut waiting.followings)) {
                let follow = |following| AdminCommand::Sites(SiteCommand::Follow(following));
                execute_all(client, followings.into_iter().map(follow).collect()).await?;
            }
            done.append(&mut waiting.lines);
            waiting = Waiting { undecided: waiting.undecided, ..Waiting::default() };
        } else {
            waiting.unaccepted = Some(accepted.clone());
        }
    }
    done.iter().for_each(|(domain, change)| say(args, "setting", domain, change, None));
    Ok((waiting, !done.is_empty()))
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
