//! `gridvault expire`: deletes the versions that a retention policy does not keep.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{Deletion, Key, Root, Version, is_under, rfc3339};
use gridvault_block::Domain;
use gridvault_client::{Client, DOUBTFUL_DATE, Error, Policy, Progress, UNKNOWN_ORDER, is_note_of_reuse, keep_hidden};
use serde_json::json;

use super::{
    console::{count, named, note, print, shown},
    target::{DomainArg, DomainNames},
};
use crate::connect::GridArgs;

const DELETED_AT_ONCE: usize = 32;
const READ_AT_ONCE: usize = 8;

#[derive(clap::Args)]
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
    /// Show what would be deleted, and delete nothing
    // Off by default, since it frees nothing. Turn it on to try a new policy safely. Nothing was measured, and there is
    // no journal entry.
    #[arg(long, short = 'n')]
    dry_run: bool,
    /// Print one JSON object a line, with key, version, domain, time, keep, reasons and incomplete
    // Off by default, since people read the output; turn it on in scripts. Not measured, and no journal entry.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    domain: DomainArg,
}

/// A version is kept if any rule keeps it. A complete version is never displaced by an incomplete version, by a delete
/// marker, by a directory without files, by a version that has lost blocks or, with --together, by an empty version or a
/// key that S3 has deleted.
#[derive(clap::Args)]
#[group(required = true)]
struct Keep {
    /// Keep the N newest versions
    #[arg(long, value_name = "N")]
    keep_last: Option<usize>,
    /// Keep the newest version of each of the last N days (UTC) that have one
    #[arg(long, value_name = "N")]
    keep_daily: Option<usize>,
    /// Keep the newest version of each of the last N weeks that have one. Weeks begin on Monday
    #[arg(long, value_name = "N")]
    keep_weekly: Option<usize>,
    /// Keep the newest version of each of the last N months that have one
    #[arg(long, value_name = "N")]
    keep_monthly: Option<usize>,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let scope = args.domain.connect(grid).await?;
    let client = &scope.client;
    let Keep { keep_last, keep_daily, keep_weekly, keep_monthly } = args.keep;
    let [last, daily, weekly, monthly] = [keep_last, keep_daily, keep_weekly, keep_monthly].map(|n| n.unwrap_or(0));
    let policy = Policy { last, daily, weekly, monthly };
    ensure!(policy != Policy::default(), "this policy would keep nothing; if that is meant, use `gridvault rm`");

    let mut roots = client.list_all(&args.prefix, true).await?;
    roots.retain(|root| !root.key.is_reserved() && !is_note_of_reuse(root));
    if let Some(other) = roots.iter().find(|root| !is_under(root.key.as_str(), &args.prefix)) {
        note(format_args!("Leaving keys such as {} alone: they are not under {}/", shown(&other.key), args.prefix));
    }
    roots.retain(|root| is_under(root.key.as_str(), &args.prefix));
    // Each domain is a separate series. Otherwise one domain's versions could displace those of another.
    roots.sort_by_key(|root| root.domain);
    let now_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let (mut expired, mut domains) = (Vec::new(), scope.domain_names());
    let (versions, mut doubtful, mut unordered) = (roots.len(), 0, 0);
    let mut within = (Domain::SHARED, client.clone());
    for series in roots.chunk_by_mut(|a, b| a.domain == b.domain && (args.together || a.key == b.key)) {
        if series[0].domain != within.0 {
            within = (series[0].domain, scope.client_within(grid, series[0].domain)?);
        }
        let client = &within.1;
        let mut judged = judge(client, policy, series, now_ms, args.trust_dates).await?;
        // A key that S3 has deleted is kept as others are, so that the deletion can be undone. But it must displace none
        // of them, so they are judged again without it.
        if let Some(mut others) = without_deleted_keys(series) {
            let again = judge(client, policy, &mut others, now_ms, args.trust_dates).await?;
            let mut again: BTreeMap<_, _> = others.iter().map(name).zip(again).collect();
            for (root, reasons) in series.iter().zip(&mut judged).filter(|(_, reasons)| reasons.is_empty()) {
                *reasons = again.remove(&name(root)).unwrap_or_default();
            }
        }
        for (root, reasons) in series.iter().zip(&mut judged) {
            doubtful += usize::from(*reasons == [DOUBTFUL_DATE]);
            unordered += usize::from(*reasons == [UNKNOWN_ORDER]);
            reasons.extend(root.is_locked(now_ms).then_some("locked"));
        }
        keep_hidden(series, &mut judged);
        for (root, reasons) in series.iter().zip(judged) {
            print(decision_line(root, &reasons, &mut domains, args.json).await?)?;
            if reasons.is_empty() {
                expired.push(root);
            }
        }
    }

    if doubtful > 0 {
        note(format_args!(
            "warning: keeping {} more than the policy does, since some dates lie in the future or contradict the order \
             of writing. Check the clocks; `gridvault rm` deletes a version with a wrong date.",
            count(doubtful, "version")
        ));
    }
    if unordered > 0 {
        note(format_args!(
            "warning: keeping {} more than the policy does, since only dates say that they are older than the others. \
             If the grid's clocks were right when they were made, pass --trust-dates.",
            count(unordered, "version")
        ));
    }
    let (deleted, kept) = (count(expired.len(), "version"), versions - expired.len());
    if args.dry_run {
        note(format_args!("Would delete {deleted} and keep {kept}; nothing was changed"));
        return Ok(());
    }
    let delete = async |root: &Root| {
        let deleting = client.delete(&root.key, Deletion::Only(root.version));
        deleting.await.with_context(|| format!("cannot delete {}", named(root)))
    };
    // Delete markers go last, so that a failure half way brings no deleted object back.
    let (markers, backups): (Vec<_>, Vec<_>) = expired.into_iter().partition(|root| root.is_delete_marker());
    for roots in [backups, markers] {
        stream::iter(roots).map(Ok).try_for_each_concurrent(DELETED_AT_ONCE, delete).await?;
    }
    note(format_args!(
        "Deleted {deleted} and kept {kept}. Garbage collection will free the space; `gridvault gc` does so now."
    ));
    Ok(())
}

fn name(root: &Root) -> (Key, Version) {
    (root.key.clone(), root.version)
}

/// A sorted series without the keys whose newest version is a delete marker. `None` if there is no such key.
fn without_deleted_keys(series: &[Root]) -> Option<Vec<Root>> {
    let newest: BTreeMap<_, _> = series.iter().map(|root| (&root.key, root)).collect();
    let others: Vec<_> = series.iter().filter(|root| !newest[&root.key].is_delete_marker()).cloned().collect();
    (others.len() < series.len()).then_some(others)
}

/// A directory without files must displace nothing, and only its catalog tells. So before anything expires, the
/// catalogs of the backups that are kept are read. Those that the grid does not vouch for are read in full.
async fn judge(
    client: &Client,
    policy: Policy,
    series: &mut [Root],
    now_ms: u64,
    trusts_dates: bool,
) -> anyhow::Result<Vec<Vec<&'static str>>> {
    let (mut checked, mut hollow) = (BTreeSet::new(), BTreeSet::new());
    loop {
        let is_hollow = |root: &Root| hollow.contains(&name(root));
        let mut judged = policy.judge(series, now_ms, is_hollow);
        if !trusts_dates {
            policy.keep_unordered(series, &mut judged, is_hollow);
        }
        let kept = series.iter().zip(&judged).filter(|(_, reasons)| !reasons.is_empty()).map(|(root, _)| root);
        let unchecked: Vec<_> = kept.filter(|root| checked.insert(name(root))).collect();
        if unchecked.is_empty() || !judged.iter().any(Vec::is_empty) {
            return Ok(judged);
        }
        let check = async |root: &Root| {
            let is_useless = async {
                let is_broken = !client.is_vouched_for(root).await && is_broken(client, root).await?;
                anyhow::Ok(is_broken || gridvault_directory::is_hollow(client, root).await?)
            };
            is_useless.await.map(|it| it.then(|| name(root))).with_context(|| format!("cannot read {}", named(root)))
        };
        let found: Vec<_> = stream::iter(unchecked).map(check).buffered(READ_AT_ONCE).try_collect().await?;
        if found.iter().all(Option::is_none) {
            return Ok(judged);
        }
        hollow.extend(found.into_iter().flatten());
    }
}

async fn is_broken(client: &Client, root: &Root) -> Result<bool, Error> {
    match client.verify(root, &Progress::default()).await {
        Err(Error::Broken(why)) => {
            note(format_args!("warning: {} is not whole, and so takes the place of no other: {why}", named(root)));
            Ok(true)
        }
        verified => verified.map(|()| false),
    }
}

async fn decision_line(
    root: &Root,
    reasons: &[&str],
    domains: &mut DomainNames<'_>,
    as_json: bool,
) -> anyhow::Result<String> {
    let (keep, time) = (!reasons.is_empty(), rfc3339(root.time_ms));
    if as_json {
        let domain = domains.of(root.domain).await?;
        let line = json!({
            "key": root.key, "version": root.version, "domain": domain, "time": time, "keep": keep, "reasons": reasons,
            "incomplete": root.is_incomplete(),
        });
        return Ok(line.to_string());
    }
    let (backup, whose) = (named(root), domains.suffix(root.domain).await?);
    Ok(match keep {
        true => format!("keep    {time}  {backup} ({}){whose}", reasons.join(", ")),
        false => format!("delete  {time}  {backup}{whose}"),
    })
}
