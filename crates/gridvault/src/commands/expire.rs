//! `gridvault expire`: deletes the versions that a retention policy does not keep.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{
    self as api, ClockStatus, Role, Root,
    expiry::{Inquiry, Judge, NamedRules, Policy, Reason, TimeZone, Verdict},
    is_under, rfc3339,
};
use gridvault_block::Domain;
use gridvault_client::{Client, Error, Progress, Wholeness};
use serde_json::json;

use super::{
    console::{count, named, note, print, shown},
    target::{DomainArg, DomainNames, Scope},
};
use crate::{connect::GridArgs, units::parse_keeping_duration};

const DELETED_AT_ONCE: usize = 32;
const READ_AT_ONCE: usize = 8;
/// How often the versions are judged, if others keep deleting the successors of those that are to go.
const MAX_VERDICTS: usize = 8;

#[derive(clap::Args)]
#[command(mut_group("Keep", |rules| rules.required(true)))]
pub struct Args {
    /// Only this key and the keys under it: web1 matches web1/etc but not web10, web1- matches every key that starts
    /// with web1-, and "" matches all
    prefix: String,
    #[command(flatten)]
    keep: Keep,
    /// Apply the policy to all the keys as one series, as when each night has its own key [default: to each key]
    // Off by default, since one machine's backups would then displace another's under the same prefix. Turn it on if
    // each night has its own key, or none of them ever expires (journal 069 and 230). The gain was not measured.
    #[arg(long)]
    together: bool,
    /// With --together, go by dates where nothing else tells which backup is newer [default: keep those backups]
    // Frees backups whose order is unknown: those that record none, and up to `--keep-last` more for each machine that
    // writes a series. Off by default, since a wrong clock then deletes the newest backup (journal 310). Turn it on
    // when `expire` warns of such backups, and the grid's clocks are known to have been right. The space that it frees
    // was not measured.
    #[arg(long, requires = "together")]
    trust_dates: bool,
    /// Let new versions of append tokens push older ones out at once [default: after 7 days]
    // Frees a week of backups. Off by default, since a stolen append token could then have all good versions deleted, by
    // adding worthless ones (journal 1002). Turn it on to make room, once the newest backups are known to be good.
    #[arg(long)]
    now: bool,
    /// Let the versions that `ls` shows as unproved, such as those from a pipe, push older ones out [default: never]
    // Frees what has piled up beneath them. Off by default, since a dump that was cut short would displace the whole one
    // (journal 3461). Turn it on once the newest backups are known to be good.
    #[arg(long)]
    trust_unproved: bool,
    /// The zone in which hours and days begin, such as Europe/Berlin [default: this machine's]
    #[arg(long, value_name = "ZONE", value_parser = TimeZone::get)]
    timezone: Option<TimeZone>,
    /// Show what would be deleted, and delete nothing
    // Off by default, since it frees nothing. Turn it on to try a new policy safely. Nothing was measured, and there is
    // no journal entry.
    #[arg(long, short = 'n')]
    dry_run: bool,
    /// Print one JSON object a line, with key, version, domain, time, began, keep, reasons, incomplete, distrusted
    /// and unproved
    // Off by default, since people read the output; turn it on in scripts. Not measured, and no journal entry.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    domain: DomainArg,
}

/// A version is kept if any rule keeps it. A complete version is never displaced by an incomplete, distrusted or unproved version,
/// by a delete marker, by a directory without files, by a version that has lost blocks or, with --together, by an empty
/// version or a key that S3 has deleted.
#[derive(clap::Args, Default, PartialEq)]
pub(super) struct Keep {
    /// Keep the N newest versions
    #[arg(long, value_name = "N")]
    keep_last: Option<usize>,
    /// Keep the newest version of each of the last N hours that have one
    #[arg(long, value_name = "N")]
    keep_hourly: Option<usize>,
    /// Keep the newest version of each of the last N days that have one. A backup belongs to the day on which it began
    #[arg(long, value_name = "N")]
    keep_daily: Option<usize>,
    /// Keep the newest version of each of the last N weeks that have one. Weeks begin on Monday
    #[arg(long, value_name = "N")]
    keep_weekly: Option<usize>,
    /// Keep the newest version of each of the last N months that have one
    #[arg(long, value_name = "N")]
    keep_monthly: Option<usize>,
    /// Keep the newest version of each of the last N years that have one
    #[arg(long, value_name = "N")]
    keep_yearly: Option<usize>,
    /// Keep every version that began at most this long before the newest complete one
    #[arg(long, value_name = "DURATION", value_parser = parse_keeping_duration)]
    keep_within: Option<Duration>,
}

impl Keep {
    pub(super) fn rules(&self) -> NamedRules {
        NamedRules {
            last: self.keep_last,
            hourly: self.keep_hourly,
            daily: self.keep_daily,
            weekly: self.keep_weekly,
            monthly: self.keep_monthly,
            yearly: self.keep_yearly,
            within: self.keep_within,
        }
    }
}

/// The versions of one domain, series by series, and what has been decided about them.
struct Judged {
    client: Client,
    roots: Vec<Root>,
    verdict: Verdict,
    inquiry: Inquiry,
}

impl Judged {
    fn decisions(&self) -> impl Iterator<Item = (&Root, &Vec<Reason>)> {
        self.roots.iter().zip(&self.verdict)
    }
}

/// What has come of some deletions.
#[derive(Default)]
struct Outcome {
    /// Versions that may have stayed, since one of their successors has gone.
    outdated: usize,
    refusals: Vec<anyhow::Error>,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let scope = args.domain.connect(grid).await?;
    let client = &scope.client;
    let policy = args.keep.rules().over(Policy::default());
    ensure!(policy != Policy::default(), "this policy would keep nothing; if that is meant, use `gridvault rm`");
    let zone = args.timezone.clone().map_or_else(local_zone, Ok)?;

    // The grid would refuse each deletion by itself.
    if let Some(grant) = scope.config.grant().filter(|_| !args.dry_run)
        && let Err(denied) = grant.require(Role::Write, "delete backups")
    {
        client.report_refused_deletion(&format!("{}*", args.prefix).parse()?).await;
        return Err(denied.into());
    }

    let (mut printed, mut domains) = (BTreeMap::new(), scope.domain_names());
    let mut client = client.clone();
    for _ in 0..MAX_VERDICTS {
        let roots = versions_under(&client, &args.prefix).await?;
        if let Some(domain) = only_domain(&roots, &mut domains).await? {
            client = scope.client_within(grid, domain)?;
        }
        let judged = judge(client.clone(), roots, &args, policy, &zone).await?;
        let (is_first, mut expired, mut kept) = (printed.is_empty(), 0, 0);
        for (root, reasons) in judged.decisions() {
            *(if reasons.is_empty() { &mut expired } else { &mut kept }) += 1;
            if printed.insert((root.key.clone(), root.version), reasons.is_empty()) != Some(reasons.is_empty()) {
                print(decision_line(root, reasons, &mut domains, args.json).await?)?;
            }
        }
        if is_first {
            explain_extras(&judged.verdict);
        }
        if args.dry_run {
            note(format_args!("Would delete {} and keep {kept}; nothing was changed", count(expired, "version")));
            return Ok(());
        }
        let outcome = delete(&judged, args.together).await?;
        let summary = format!("the grid has refused to delete {}", count(outcome.refusals.len(), "version"));
        outcome.refusals.into_iter().next().map_or(Ok(()), |error| Err(error.context(summary)))?;
        if outcome.outdated == 0 {
            let deleted = count(printed.values().filter(|&&has_expired| has_expired).count(), "version");
            note(format_args!(
                "Deleted {deleted} and kept {kept}. Garbage collection will free the space; `gridvault gc` does so now."
            ));
            return Ok(());
        }
        note(format_args!(
            "Judging {} again, since newer ones may have been deleted",
            count(outcome.outdated, "version")
        ));
    }
    Err(api::Error::Unavailable("others keep deleting the versions that are to stay; run it again".into()).into())
}

async fn versions_under(client: &Client, prefix: &str) -> anyhow::Result<Vec<Root>> {
    let mut roots = client.list_all(prefix, true).await?;
    roots.retain(|root| !root.is_a_record());
    if let Some(other) = roots.iter().find(|root| !is_under(root.key.as_str(), prefix)) {
        note(format_args!("Leaving keys such as {} alone: they are not under {prefix}/", shown(&other.key)));
    }
    roots.retain(|root| is_under(root.key.as_str(), prefix));
    Ok(roots)
}

/// An administrator lists every domain. Tenants choose their own keys, so a prefix does not say whose versions are meant.
async fn only_domain(roots: &[Root], names: &mut DomainNames<'_>) -> anyhow::Result<Option<Domain>> {
    let Some(first) = roots.first() else { return Ok(None) };
    if let Some(other) = roots.iter().find(|root| root.domain != first.domain) {
        let (one, other) = (names.of(first.domain).await?.to_owned(), names.of(other.domain).await?);
        anyhow::bail!("several domains have keys under this prefix, such as {one} and {other}; --domain chooses one");
    }
    Ok(Some(first.domain))
}

async fn judge(
    client: Client,
    mut roots: Vec<Root>,
    args: &Args,
    policy: Policy,
    zone: &TimeZone,
) -> anyhow::Result<Judged> {
    let time = match roots.first() {
        Some(root) => client.grid_time(&root.key).await.context("cannot learn the grid's time")?,
        None => Default::default(),
    };
    let (wall_ms, now_ms) = (time.signed.time_ms, time.earliest_ms);
    if let Some(doubt) = (ClockStatus { wall_ms, guarded_ms: now_ms, misdated_ms: None }).doubt() {
        note(format_args!("warning: {doubt}"));
    }
    let judge = Judge {
        policy,
        now_ms,
        reads_catalogs: true,
        deletes_markers: true,
        together: args.together,
        zone: zone.clone(),
        trusts_dates: args.trust_dates,
        trusts_appends: args.now,
        trusts_unproved: args.trust_unproved,
    };
    let series = roots.chunk_by_mut(|a, b| args.together || a.key == b.key).collect();
    let (verdict, inquiry) = verdict(&client, &judge, series).await?;
    Ok(Judged { client, roots, verdict, inquiry })
}

pub fn local_zone() -> anyhow::Result<TimeZone> {
    match (TimeZone::try_system(), std::env::var_os("TZ")) {
        (Ok(zone), _) if !zone.is_unknown() => Ok(zone),
        // To the C library too, a machine that names no zone keeps UTC.
        (_, None) if std::fs::symlink_metadata("/etc/localtime").is_err() => Ok(TimeZone::UTC),
        (_, None) => anyhow::bail!("/etc/localtime is no time zone; name one with --timezone"),
        (_, Some(name)) => anyhow::bail!("TZ={} is no known time zone; name one with --timezone", name.display()),
    }
}

/// Judges the series of one domain, and returns their verdicts end to end.
pub(super) async fn verdict(
    client: &Client,
    judge: &Judge,
    mut all: Vec<&mut [Root]>,
) -> anyhow::Result<(Verdict, Inquiry)> {
    let mut inquiry = Inquiry::default();
    loop {
        let (verdicts, unchecked): (Vec<_>, Vec<_>) = all.iter_mut().map(|series| inquiry.judge(judge, series)).unzip();
        let found = find_unfit(client, &Vec::from_iter(unchecked.iter().flatten())).await?;
        if found.is_empty() {
            return Ok((verdicts.concat(), inquiry));
        }
        found.into_iter().for_each(|root| inquiry.note_unfit(root));
    }
}

pub(super) async fn print_verdict(
    scope: &Scope,
    roots: impl Iterator<Item = &Root>,
    verdict: &Verdict,
    as_json: bool,
) -> anyhow::Result<()> {
    let mut domains = scope.domain_names();
    for (root, reasons) in roots.zip(verdict) {
        print(decision_line(root, reasons, &mut domains, as_json).await?)?;
    }
    Ok(())
}

/// The versions that have lost blocks, and the directories without files whose writers did not say so. Those that the
/// grid cannot tell about are read in full.
async fn find_unfit<'a>(client: &Client, roots: &[&'a Root]) -> anyhow::Result<Vec<&'a Root>> {
    let check = async |(&root, wholeness): (&&'a Root, Wholeness)| {
        let is_unfit = async {
            anyhow::Ok(
                is_broken(client, root, wholeness).await?
                    || root.may_be_hollow() && gridvault_directory::is_hollow(client, root).await?,
            )
        };
        is_unfit.await.map(|it| it.then_some(root)).with_context(|| format!("cannot read {}", named(root)))
    };
    let checks = stream::iter(roots.iter().zip(client.check_trees(roots).await)).map(check);
    checks.buffer_unordered(READ_AT_ONCE).try_filter_map(async |root| Ok(root)).try_collect().await
}

/// Says why more is kept than the rules alone would keep.
fn explain_extras(verdict: &Verdict) {
    let causes = [
        (
            Reason::DoubtfulDate,
            "warning: keeping",
            "some dates lie in the future or contradict the order of writing. Check the clocks, unless backups \
             overlap; `gridvault rm` deletes a version with a wrong date.",
        ),
        (
            Reason::UnknownOrder,
            "warning: keeping",
            "only dates say that they are older than the others. If the grid's clocks were right when they were made, \
             pass --trust-dates.",
        ),
        (
            Reason::Probation,
            "Keeping",
            "an append token wrote the newer ones less than 7 days ago. If those are known to be good, pass --now.",
        ),
        (
            Reason::Unheard,
            "warning: keeping",
            "no sync has yet learned whether the token that wrote the newer ones was revoked. If those are known to be \
             good, pass --now.",
        ),
        (
            Reason::Unproved,
            "warning: keeping",
            "the newer ones came from a pipe, began in a long outage, or had been deleted before. If those are known to \
             be good, pass --trust-unproved.",
        ),
        (
            Reason::Revoked,
            "warning: keeping",
            "the token that wrote the newer ones was revoked within 7 days. If those are known to be good, pass --now.",
        ),
    ];
    for (reason, start, cause) in causes {
        if let extras @ 1.. = verdict.iter().filter(|reasons| **reasons == [reason]).count() {
            note(format_args!("{start} {} more than the policy does, since {cause}", count(extras, "version")));
        }
    }
}

async fn delete(judged: &Judged, together: bool) -> anyhow::Result<Outcome> {
    let (mut losses, mut verdict) = (Vec::new(), judged.verdict.iter());
    for series in judged.roots.chunk_by(|a, b| together || a.key == b.key) {
        let expired = series.iter().zip(&mut verdict).filter(|(_, reasons)| reasons.is_empty());
        let mut doomed = Vec::from_iter(expired.map(|(root, _)| root));
        doomed.sort_by_key(|root| &root.key);
        losses.push((doomed, judged.inquiry.successors(series)));
    }
    sum_of(losses.iter().map(|(doomed, successors)| delete_of_series(&judged.client, doomed, successors))).await
}

async fn sum_of(deletions: impl Iterator<Item: Future<Output = anyhow::Result<Outcome>>>) -> anyhow::Result<Outcome> {
    let add = async |mut sum: Outcome, Outcome { outdated, refusals }| {
        sum.refusals.extend(refusals);
        Ok(Outcome { outdated: sum.outdated + outdated, ..sum })
    };
    stream::iter(deletions).buffer_unordered(DELETED_AT_ONCE).try_fold(Outcome::default(), add).await
}

/// Many keys go in one request, so that the successors are not named and checked for each.
async fn delete_of_series(client: &Client, doomed: &[&Root], successors: &[&Root]) -> anyhow::Result<Outcome> {
    let by_key = || doomed.chunk_by(|a, b| a.key == b.key);
    if by_key().count() > 1 {
        match client.displace(doomed, successors).await {
            Ok(()) => return Ok(Outcome::default()),
            Err(Error::Refused(api::Error::Conflict)) => {
                return Ok(Outcome { outdated: doomed.len(), refusals: Vec::new() });
            }
            Err(Error::Refused(api::Error::Denied(_))) => {}
            Err(error) => return Err(error).context(format!("cannot delete {} and others", named(doomed[0]))),
        }
    }
    sum_of(by_key().map(|doomed| delete_of_key(client, doomed, successors))).await
}

/// A version that the grid refuses to delete, as when it has just been locked, does not keep the others.
async fn delete_of_key(client: &Client, doomed: &[&Root], successors: &[&Root]) -> anyhow::Result<Outcome> {
    let (mut outcome, mut deleted, mut to_send) = (Outcome::default(), 0, vec![doomed]);
    while let Some(some) = to_send.pop() {
        match client.displace(some, successors).await {
            Ok(()) => deleted += some.len(),
            Err(Error::Refused(api::Error::Conflict)) => {
                return Ok(Outcome { outdated: doomed.len() - deleted, ..outcome });
            }
            Err(Error::Refused(api::Error::Denied(_))) if some.len() > 1 => to_send.extend(some.rchunks(1)),
            Err(error) => {
                let is_denied = matches!(error, Error::Refused(api::Error::Denied(_)));
                let error = anyhow::Error::from(error).context(format!("cannot delete {}", named(some[0])));
                if !is_denied {
                    return Err(error);
                }
                outcome.refusals.push(error);
            }
        }
    }
    Ok(outcome)
}

async fn is_broken(client: &Client, root: &Root, wholeness: Wholeness) -> Result<bool, Error> {
    let why = match wholeness {
        Wholeness::Whole => return Ok(false),
        Wholeness::Broken(why) => why,
        Wholeness::Unknown => match client.verify_as_far_as_possible(root, &Progress::default()).await {
            Err(Error::Broken(why)) => why,
            verified => return verified.map(|()| false),
        },
    };
    note(format_args!("warning: {} is not whole, and so takes the place of no other: {why}", named(root)));
    Ok(true)
}

async fn decision_line(
    root: &Root,
    reasons: &[Reason],
    domains: &mut DomainNames<'_>,
    as_json: bool,
) -> anyhow::Result<String> {
    let (keep, time) = (!reasons.is_empty(), rfc3339(root.time_ms));
    let reasons = Vec::from_iter(reasons.iter().map(|reason| reason.name()));
    if as_json {
        let domain = domains.of(root.domain).await?;
        let line = json!({
            "key": root.key, "version": root.version, "domain": domain, "time": time, "keep": keep, "reasons": reasons,
            "incomplete": root.is_incomplete(), "began": rfc3339(root.began_ms),
            "distrusted": root.facts.doubt.map(|why| why.to_string()), "unproved": root.facts.is_unproved,
        });
        return Ok(line.to_string());
    }
    let (backup, whose) = (named(root), domains.suffix(root.domain).await?);
    Ok(match keep {
        true => format!("keep    {time}  {backup} ({}){whose}", reasons.join(", ")),
        false => format!("delete  {time}  {backup}{whose}"),
    })
}
