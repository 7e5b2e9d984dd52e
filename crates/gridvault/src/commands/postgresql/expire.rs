//! Deletes the log that no base backup needs. It goes by where each begins in the log, and by no date.

use anyhow::{Context, bail, ensure};
use gridvault_api::{Root, is_under};
use gridvault_client::Client;

use super::{
    formats::{LABEL_BYTES, Label, Segment},
    site::{Prefix, content, start_of},
};
use crate::{
    commands::{
        console::{count, named, note},
        remove::check_permission,
        target::DomainArg,
    },
    connect::GridArgs,
};

#[derive(clap::Args)]
pub struct Args {
    /// The archive's prefix, such as db1/wal
    prefix: Prefix,
    /// The keys of all of the server's base backups, or the prefixes that those lie under
    #[arg(required = true, value_name = "BASE")]
    bases: Vec<String>,
    /// Say what would be deleted, and delete nothing
    // Off by default, since it frees nothing. Turn it on to try the arguments safely. Not measured, and no journal entry.
    #[arg(long, short = 'n')]
    dry_run: bool,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, args: &Args) -> anyhow::Result<()> {
    let (scope, prefix) = (args.domain.connect_for_content(grid).await?, &args.prefix);
    if !args.dry_run {
        let allowed = check_permission(&scope.client, &scope.config, &prefix.key("*")?).await;
        allowed.with_context(|| format!("cannot delete from {prefix}"))?;
    }
    let files = prefix.list(&scope.client, true).await?;
    let Some((_, any)) = files.first() else { bail!("nothing lies under {prefix}/") };
    let mut bases = Vec::new();
    for key in &args.bases {
        let mut roots = scope.client.list_all(key, true).await?;
        roots.retain(|root| root.domain == any.domain && is_under(root.key.as_str(), key));
        ensure!(!roots.is_empty(), "no base backup lies under {key}, so the whole log is kept");
        for root in roots {
            let unknown =
                || format!("{} is no plain tar file of pg_basebackup, so the whole log is kept", named(&root));
            let label = Label::of_tar(&start_of(&scope.client, &root, LABEL_BYTES).await?).with_context(unknown)?;
            bases.push((label, root));
        }
    }
    bases.sort_by_key(|(label, _)| label.start);
    let Some((latest, successor)) = latest_of_this_log(&scope.client, &bases, &files).await? else {
        bail!("no base backup under {} has ended in the log of {prefix}, so all of that is kept", args.bases.join(", "))
    };

    let starts = Vec::from_iter(bases.iter().map(|(label, _)| label.start));
    let now_ms = scope.client.grid_time(&any.key).await.context("cannot learn the grid's time")?.earliest_ms;
    let expired =
        files.iter().filter(|(name, _)| Segment::of_file(name).is_some_and(|it| has_expired(it, &starts, latest)));
    let (locked, doomed): (Vec<_>, Vec<_>) = expired.map(|(_, root)| root).partition(|root| root.is_locked(now_ms));
    if !args.dry_run {
        let deleted = scope.client_within(grid, any.domain)?.displace(&doomed, &[successor]).await;
        deleted.with_context(|| format!("cannot delete from {prefix}"))?;
    }
    let (oldest, done) = (&bases[0], if args.dry_run { "Would delete" } else { "Deleted" });
    note(format_args!(
        "{done} {} and kept {}, {} of them only for a lock. The oldest base backup is {}, which begins in {}.",
        count(doomed.len(), "file"),
        files.len() - doomed.len(),
        locked.len(),
        named(&oldest.1),
        oldest.0.start
    ));
    Ok(())
}

/// A base backup of another server, or one that was made while archiving was off, must free nothing.
async fn latest_of_this_log<'a>(
    client: &Client,
    bases: &'a [(Label, Root)],
    files: &[(String, Root)],
) -> anyhow::Result<Option<(Segment, &'a Root)>> {
    for (label, base) in bases.iter().rev() {
        let is_its_note = |name: &str| name.ends_with(".backup") && Segment::of_file(name) == Some(label.start);
        for (_, root) in files.iter().filter(|(name, _)| is_its_note(name)) {
            if label.is_noted_in(&content(client, root).await?) {
                return Ok(Some((label.start, base)));
            }
        }
    }
    Ok(None)
}

/// A recovery only moves ahead, and to later timelines. What follows the `latest` start stays too, for a base backup that is
/// still being made: after a recovery to a moment, that may begin before all others.
fn has_expired(segment: Segment, starts: &[Segment], latest: Segment) -> bool {
    segment < latest && !starts.iter().any(|start| start.timeline <= segment.timeline && start.place <= segment.place)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_stays_for_each_base_backup_and_on_a_timeline_that_has_none_yet() {
        let at = |(timeline, place)| Segment { timeline, place };
        let kept = |starts: &[(u32, u64)]| {
            let starts = Vec::from_iter(starts.iter().copied().map(at));
            let log = (1..=6).map(|place| (1, place)).chain((2..=4).map(|place| (2, place)));
            Vec::from_iter(log.filter(|it| !has_expired(at(*it), &starts, *starts.last().unwrap())))
        };
        assert_eq!(kept(&[(1, 5)]), [(1, 5), (1, 6), (2, 2), (2, 3), (2, 4)]);
        assert_eq!(kept(&[(1, 5), (2, 3)]), [(1, 5), (1, 6), (2, 3), (2, 4)]);
        assert_eq!(kept(&[(2, 3)]), [(2, 3), (2, 4)]);
    }
}
