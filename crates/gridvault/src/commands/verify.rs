//! `gridvault verify`: reads and checks one backup, or scrubs the whole grid and names the damaged backups.

use std::{
    pin::pin,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{AdminCommand, Health, Key, Root, Status, Version};
use gridvault_client::{Client, Error, Options, Progress};
use gridvault_directory::{Encoded, Problem};

use super::{
    backup::report_missing,
    console::{self, count, named, note, pace, print},
    target::{DomainArg, Scope, parse_version},
};
use crate::connect::GridArgs;

/// How long the grid must look unavailable before every backup is read. A shorter outage is probably a failover.
const TROUBLE_LASTS: Duration = Duration::from_secs(3);
/// How long to wait for each unreadable backup, in a grid that is known to be in trouble.
const WALK_TIMEOUT: Duration = Duration::from_secs(10);
const WALKED_AT_ONCE: usize = 32;
const LACKS_FILES: &str = "it lacks files that could not be read when it was made";

#[derive(clap::Args)]
pub struct Args {
    /// The backup to read and check [default: scrub every fragment in the grid, and repair those that are corrupt]
    key: Option<Key>,
    /// This version rather than the newest
    #[arg(long, value_name = "V", value_parser = parse_version, requires = "key")]
    version: Option<Version>,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let scope = args.domain.connect(grid).await?;
    match args.key {
        Some(key) => one(&scope.client, &scope.look_up(&key, args.version).await?).await,
        None => all(&scope).await,
    }
}

async fn one(client: &Client, root: &Root) -> anyhow::Result<()> {
    let (started, progress) = (Instant::now(), Progress::default());
    let bar = console::bar(Some(root.bytes));
    let verified =
        console::showing(bar, |bar| bar.set_position(progress.done_bytes()), verify(client, root, &progress));
    match verified.await {
        Ok(missing) if root.is_incomplete() || !missing.is_empty() => {
            report_missing(&missing);
            print(format_args!("{}: {LACKS_FILES}", named(root)))?;
            bail!("{} is not whole, though all that it holds can be read", named(root));
        }
        Ok(_) => note(format_args!("{} is whole: read {}", named(root), pace(root.bytes, started.elapsed()))),
        Err(Error::Broken(why)) => {
            print(format_args!("{}: {why}", named(root)))?;
            bail!("{} is not whole", named(root));
        }
        Err(error) => return Err(error).with_context(|| format!("cannot verify {}", named(root))),
    }
    Ok(())
}

/// Reads the whole backup and, for a directory, decodes its catalog too. Returns the files that the catalog lists as
/// missing.
async fn verify(client: &Client, root: &Root, progress: &Progress) -> Result<Vec<Problem>, Error> {
    client.verify(root, progress).await?;
    match Encoded::fetch(client, root).await.and_then(|catalog| catalog.decode()) {
        Ok(catalog) => Ok(catalog.missing("".as_ref())),
        Err(gridvault_directory::Error::NotADirectory) => Ok(Vec::new()),
        Err(gridvault_directory::Error::Grid(error)) => Err(error),
        Err(error) => Err(Error::Broken(error.to_string())),
    }
}

fn is_in_trouble(status: &Status) -> bool {
    status.lost_blocks > 0 || status.doubtful_blocks > 0 || status.health == Health::Unavailable
}

/// Scrubs the whole grid. `--domain` only limits which backups are reported.
async fn all(scope: &Scope) -> anyhow::Result<()> {
    let client = &scope.unconfined;
    // A scrub may never end while blocks are unreachable, so name the affected backups first.
    let mut walked = is_in_trouble(&client.status().await?);
    if walked {
        walk(scope).await?;
    }
    let admin_reply = client.execute(AdminCommand::Scrub).await.context("cannot start a scrub")?;
    loop {
        let spinner = console::spinner();
        let mut troubled_since = None;
        let waiting = client.wait_unless(&admin_reply, |status| {
            spinner.set_message(format!("scrubbing {}", console::size(status.stored_bytes)));
            troubled_since = is_in_trouble(status).then(|| troubled_since.unwrap_or_else(Instant::now));
            !walked && troubled_since.is_some_and(|since| since.elapsed() >= TROUBLE_LASTS)
        });
        let status = waiting.await.context("the scrub has not finished")?;
        drop(spinner);
        if is_in_trouble(&status) {
            walk(scope).await?;
            walked = true;
        }
        if admin_reply.is_done(&status) {
            let (scrubbed, incomplete) = (console::size(status.stored_bytes), name_incomplete(scope).await?);
            ensure!(
                incomplete == 0,
                "scrubbed {scrubbed}, and no backup is damaged; but some were never whole: {} lacking files",
                count(incomplete, "version")
            );
            note(format_args!("Scrubbed {scrubbed}: every backup is whole"));
            return Ok(());
        }
    }
}

/// Prints the live versions that are marked as incomplete, and returns their number.
async fn name_incomplete(scope: &Scope) -> anyhow::Result<usize> {
    let (mut roots, mut domains, mut found) = (pin!(scope.client.list("", true)), scope.domain_names(), 0);
    while let Some(root) = roots.try_next().await.context("cannot list the backups")? {
        if root.is_incomplete() {
            print(format_args!("{}: {LACKS_FILES}{}", named(&root), domains.suffix(root.domain).await?))?;
            found += 1;
        }
    }
    Ok(found)
}

/// Reads every live version, and names those that are not whole.
async fn walk(scope: &Scope) -> anyhow::Result<()> {
    let client = &scope.client;
    note("Some blocks are out of reach. Reading every backup, to see which of them need those.");
    let options = client.options();
    let client =
        &client.with_options(Options { timeout: options.timeout.min(WALK_TIMEOUT), window_bytes: 8 << 20, ..options });
    let (roots, unlisted) = match client.list_all("", true).await {
        Ok(roots) => (roots, None),
        Err(error) => (client.list_reachable().await.unwrap_or_default(), Some(error)),
    };
    let (bar, progress) = (console::bar(Some(roots.iter().map(|root| root.bytes).sum())), &Progress::default());
    let check = async |root| match client.verify(root, progress).await {
        Ok(()) => None,
        // A version that was deleted meanwhile may rightly have been garbage collected.
        Err(_) if client.look_up(&root.key, Some(root.version)).await.is_err_and(|error| error.is_not_found()) => None,
        Err(Error::Broken(why)) => Some(format!("{}: {why}", named(root))),
        Err(error) => Some(format!("{}: {error}", named(root))),
    };
    let checking = stream::iter(&roots).map(check).buffer_unordered(WALKED_AT_ONCE);
    let checking = checking.filter_map(std::future::ready).collect::<Vec<_>>();
    let mut broken = console::showing(bar, |bar| bar.set_position(progress.done_bytes()), checking).await;
    broken.sort();
    if !broken.is_empty() {
        print(broken.join("\n"))?;
    }
    if let Some(error) = unlisted {
        bail!("some backups cannot even be listed ({error}); `gridvault status` shows which nodes to bring back");
    }
    if broken.is_empty() {
        return Ok(());
    }
    bail!(
        "not whole: {} of {}. Bring back the nodes that are down, or put the same data again, which heals its blocks",
        broken.len(),
        count(roots.len(), "backup"),
    )
}
