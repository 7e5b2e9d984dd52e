//! `gridvault sync`: copies backups to a second grid.

mod batches;
mod contracts;
mod follow;
mod jobs;
mod lead;
mod marks;
mod pairing;
mod pass;
mod revocations;
mod routes;
mod settings;
mod tally;

use std::{path::PathBuf, time::Duration};

use anyhow::Context;
use gridvault_client::{SyncOptions, SyncProgress};

pub use self::routes::domain_for_copies;
use self::{routes::Routes, settings::Waiting, tally::Tally};
use super::console::{self, size};
use crate::{connect::GridArgs, units::parse_duration};

#[derive(clap::Args)]
pub struct Args {
    /// Only this key and the keys under it: web1 matches web1/etc but not web10
    prefix: Option<String>,
    /// The client's configuration for the grid that is to hold the copies
    #[arg(long, value_name = "CONFIG")]
    to: PathBuf,
    /// The domain at each end whose token is an administrator's [default: each domain, into the one that holds its copies]
    #[arg(long, value_name = "D")]
    domain: Option<String>,
    /// Keep running, and copy new versions as they appear. No version is then returned to the grid that it came from
    // Off by default, so that a script learns how the sync has ended. Set it in a service (journal 1260).
    #[arg(long)]
    follow: bool,
    /// With --follow: the pause between two runs
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "10s", requires = "follow")]
    every: Duration,
    /// With --follow: serve /metrics and /healthz here, over HTTP and without a token
    // Off by default, since it opens a port. The package's unit sets it (journal 1260).
    #[arg(long, value_name = "HOST:PORT", requires = "follow")]
    monitor_listen: Option<String>,
    /// Also delete the copies of versions that this grid has deleted, unless they are locked. It takes an administrator's
    /// token for the other grid
    // Off by default. See `SyncOptions::deletions` (journal 1260).
    #[arg(long)]
    deletions: bool,
    /// Also copy the versions that the other grid has deleted: its copies, and in a sync back its own
    // Off by default. See `SyncOptions::again` and `returns_deleted` (journal 1260 and 5401).
    #[arg(long, conflicts_with = "follow")]
    again: bool,
    /// Also copy quotas, policies, lock rules, --require-secret, expected jobs and revocations. A change that could harm the
    /// other grid waits for --accept. It takes an administrator's token for each grid
    // Off by default, since a second site may have contracts of its own. Set it for a standby (journal 4281).
    #[arg(long, conflicts_with = "prefix")]
    settings: bool,
    /// Also make the changes that wait, if they are still those that an earlier run has shown with this ID
    #[arg(long, value_name = "ID", requires = "settings", conflicts_with = "follow")]
    accept: Option<String>,
    /// Print one JSON object a line, with action, domain, key and version. The last has versions and sent_bytes
    // Off by default, since people read the output; turn it on in scripts. Not measured, and no journal entry.
    #[arg(long)]
    json: bool,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let mut routes = Routes::new(grid, &args).await.context("cannot sync")?;
    let options = SyncOptions {
        prefix: routes.narrowed(args.prefix.clone().unwrap_or_default()).context("cannot sync")?,
        deletions: args.deletions,
        again: args.again,
        returns: !args.follow,
        returns_deleted: args.again,
        is_deletion: gridvault_s3::deletes_a_bucket,
        merged_annotation: gridvault_s3::merged_annotation,
        target_prefix: routes.target.prefix(),
        bytes_per_second: routes.bytes_per_second(),
        ..SyncOptions::default()
    };
    if args.follow {
        return follow::run(&mut routes, &options, &args).await;
    }
    let tally = Tally::new(&routes, &args);
    let show = |bar: &indicatif::ProgressBar| show_progress(bar, &options.progress);
    let mut waiting = Waiting::default();
    let running = pass::once(&mut routes, &options, &args, &tally, &mut waiting);
    let outcome = console::showing(console::bar(Some(0)), show, running).await;
    match (tally.sum_up().and(outcome), waiting.verdict()) {
        (Err(failure), Err(waits)) => {
            console::note(format_args!("gridvault: {waits:#}"));
            Err(failure)
        }
        (outcome, waits) => outcome.and(waits),
    }
}

fn show_progress(bar: &indicatif::ProgressBar, progress: &SyncProgress) {
    bar.set_length(progress.due_bytes());
    bar.set_position(progress.done_bytes());
    bar.set_message(format!("({} sent)", size(progress.sent_bytes())));
}
