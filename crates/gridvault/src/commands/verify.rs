//! `gridvault verify`: reads and checks one backup, or scrubs the whole grid and names the damaged backups.

use std::{
    pin::pin,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{self as api, AdminCommand, Health, Key, NodeStatus, Root, Status};
use gridvault_client::{Client, Error, Options, Progress, Substitute, Wholeness};
use gridvault_directory::{Browser, Problem};
use gridvault_protocol::QUORUM;

use super::{
    backup::report_missing,
    console::{self, count, named, note, pace, print, shown},
    target::{DomainArg, Scope, VersionArg},
};
use crate::connect::GridArgs;

/// How long the grid must look unavailable before every backup is read. A shorter outage is probably a failover.
const TROUBLE_LASTS: Duration = Duration::from_secs(3);
/// How long to wait for each unreadable backup, in a grid that is known to be in trouble.
const WALK_TIMEOUT: Duration = Duration::from_secs(10);
/// The same when a backup is tried again, unless `--timeout` is given.
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the leaders may take to rule a loss out, after a scrub. If they take longer, every backup is read.
const CHECKS_TIMEOUT: Duration = Duration::from_secs(20);
const WALKED_AT_ONCE: usize = 32;
const LACKS_FILES: &str = "it lacks files that could not be read when it was made";
/// A striped block is read from its own disk, so reading it does not show that its stripe has too few fragments.
const STILL_READABLE: &str = "it can still be read, but needs blocks that count as lost and cannot be repaired; \
                              save it with `gridvault get` now, then heal or remove it";
const HAS_A_SPARE: &str = "it restores in full from its spare, but its deltas have lost bases; so `sync` cannot copy it, \
                           and the status stays unavailable until it is removed, or a second grid has healed it";
const NEEDS_OTHERS: &str = "its deltas have lost bases, and it restores only while other versions have their content; \
                            `get` it now, and give that data to `put --base-version`, which keeps a spare";
const HAS_AN_UNREAD_SPARE: &str = "its deltas have lost bases, but it has a spare that is whole; it is sealed, so only a \
                                   restore with its secret proves that the spare has its data";
const ONLY_ITS_OWNER_KNOWS: &str = "it is sealed and has deltas, so it may still restore from other versions; have its \
                                    owner try that with the secret before you remove it";
const UNVOUCHED: &str = "it can be read, but the grid cannot tell whether enough disks hold it";

type Broken<'a> = Vec<(&'a Root, String)>;
/// The backups of which it could not be told whether they are whole.
type Unknown<'a> = Vec<(&'a Root, Error)>;

#[derive(clap::Args)]
pub struct Args {
    /// The backup to read and check [default: scrub every fragment in the grid, and repair those that are corrupt]
    key: Option<Key>,
    #[command(flatten)]
    version: VersionArg,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    match args.key {
        Some(key) => {
            let scope = args.domain.connect_to_read(grid, &key, &args.version, false).await?;
            let version = args.version.resolve(&scope, &key, false).await?;
            let root = scope.look_up(&key, version).await?;
            args.version.warn_of(&root);
            one(&scope.client, &root).await
        }
        None => all(&args.domain.connect_for_content(grid).await?).await,
    }
}

async fn one(client: &Client, root: &Root) -> anyhow::Result<()> {
    let (started, progress) = (Instant::now(), Progress::default());
    let bar = console::bar(Some(root.bytes));
    let verified =
        console::showing(bar, |bar| bar.set_position(progress.done_bytes()), verify(client, root, &progress));
    let verified = verified.await;
    if verified.is_ok() {
        let timeout = client.options().timeout.min(RETRY_TIMEOUT);
        match client.with_options(Options { timeout, ..client.options() }).check_trees(&[root]).await[0] {
            Wholeness::Whole => {}
            Wholeness::Broken(_) => {
                print(format_args!("{}: {STILL_READABLE}", named(root)))?;
                bail!("{} is not whole", named(root));
            }
            Wholeness::Unknown => note(format_args!("warning: {UNVOUCHED}")),
        }
    }
    match verified {
        Ok(missing) if root.is_incomplete() || !missing.is_empty() => {
            report_missing(&missing);
            print(format_args!("{}: {LACKS_FILES}", named(root)))?;
            bail!("{} is not whole, though all that it holds can be read", named(root));
        }
        Ok(_) => note(format_args!("{} is whole: read {}", named(root), pace(root.bytes, started.elapsed()))),
        Err(Error::Broken(why)) => {
            let substitute = client.verify_with_substitutes(root, &Progress::default()).await;
            let substitute = substitute.with_context(|| format!("cannot tell whether {} restores", named(root)))?;
            if matches!(substitute, Some(Substitute::Spare | Substitute::UnreadSpare)) && !root.is_incomplete() {
                note(format_args!("{}: {}", named(root), explain(why, substitute)));
                return Ok(());
            }
            print(format_args!("{}: {}", named(root), explain(why, substitute)))?;
            bail!("{} is not whole", named(root));
        }
        Err(error) => return Err(error).with_context(|| format!("cannot verify {}", named(root))),
    }
    Ok(())
}

/// What to say of a version that cannot be read by itself, for the reason `why`.
fn explain(why: String, substitute: Option<Substitute>) -> String {
    match substitute {
        Some(Substitute::Spare) => HAS_A_SPARE.into(),
        Some(Substitute::OtherVersions) => NEEDS_OTHERS.into(),
        Some(Substitute::UnreadSpare) => HAS_AN_UNREAD_SPARE.into(),
        Some(Substitute::Unknown) => format!("{why}; {ONLY_ITS_OWNER_KNOWS}"),
        None => why,
    }
}

/// Reads the whole backup and, for a directory, decodes its catalog too. Returns the files that the catalog lists as
/// missing.
async fn verify(client: &Client, root: &Root, progress: &Progress) -> Result<Vec<Problem>, Error> {
    if root.facts.seal.is_some() && client.secret().is_none() {
        note("It is sealed. Without --secret, this checks only that each of its blocks is as it was written.");
        return client.verify_as_far_as_possible(root, progress).await.map(|()| Vec::new());
    }
    client.verify(root, progress).await?;
    let decoding = async {
        let browser = Browser::open(client, root).await?;
        browser.walk("".as_ref()).try_for_each(async |_| Ok(())).await?;
        browser.missing().await
    };
    match decoding.await {
        Ok(missing) => Ok(missing),
        Err(gridvault_directory::Error::NotADirectory) => Ok(Vec::new()),
        Err(gridvault_directory::Error::Grid(error)) => Err(error),
        Err(error) => Err(Error::Broken(error.to_string())),
    }
}

fn is_in_trouble(status: &Status) -> bool {
    status.lost_blocks > 0 || status.doubtful_blocks > 0 || status.health == Health::Unavailable
}

fn is_away(node: &NodeStatus) -> bool {
    !node.up || node.failed_disks > 0
}

/// Lists the first few nodes that pass `test`, if any does.
fn name_nodes(status: &Status, test: impl Fn(&NodeStatus) -> bool) -> Option<String> {
    const MOST: usize = 12;
    let names = Vec::from_iter(status.nodes.iter().filter(|node| test(node)).map(|node| node.name.as_str()));
    let more = if names.len() > MOST { format!(" and {} more", names.len() - MOST) } else { String::new() };
    (!names.is_empty()).then(|| names[..names.len().min(MOST)].join(", ") + &more)
}

/// Rot that only an absent disk could mend is not recorded as a loss. The scrub then keeps reading, and never ends.
fn needs_an_absent_disk(status: &Status) -> bool {
    // A node that has been given up is not listed.
    let is_absent = |peer: &String| status.nodes.iter().find(|node| node.name == *peer).is_none_or(is_away);
    status.supernodes.iter().any(|it| {
        ((it.fragments as usize) < QUORUM && status.nodes.iter().any(is_away))
            || (it.health == Health::Unavailable && !it.writable && it.peers.iter().any(is_absent))
    })
}

/// How long something has been so, without a break.
fn has_lasted(since: &mut Option<Instant>, is_so: bool) -> Option<Duration> {
    *since = is_so.then(|| since.unwrap_or_else(Instant::now));
    since.map(|since| since.elapsed())
}

/// Scrubs the whole grid. `--domain` only limits which backups are reported.
async fn all(scope: &Scope) -> anyhow::Result<()> {
    let client = &scope.unconfined;
    // A scrub may never end while blocks are unreachable, so name the affected backups first.
    let before = client.status().await?;
    let mut walked = is_in_trouble(&before);
    if walked && let Err(verdict) = walk(scope).await {
        if let Err(error) = scrub_for_more(client, &before).await {
            note(format_args!("The scrub has not finished: {error}"));
        }
        return Err(verdict);
    }
    let admin_reply = client.execute(AdminCommand::Scrub).await.context("cannot start a scrub")?;
    loop {
        let spinner = console::spinner();
        let (mut troubled_since, mut short_since, mut unread) = (None, None, None);
        let waiting = client.wait_unless(&admin_reply, |status| {
            spinner.set_message(format!("scrubbing {}", console::size(status.stored_bytes)));
            unread = name_nodes(status, |node| node.unscrubbed_bytes > 0 || is_away(node));
            let is_short = needs_an_absent_disk(status);
            match walked {
                false => has_lasted(&mut troubled_since, is_short || is_in_trouble(status)) >= Some(TROUBLE_LASTS),
                true => has_lasted(&mut short_since, is_short) >= Some(client.options().timeout),
            }
        });
        let status = waiting.await;
        drop(spinner);
        let unfinished =
            format!("the scrub has not finished{}", unread.map_or(String::new(), |it| format!(" on {it}")));
        if matches!(status, Err(Error::TimedOut(_))) {
            // Damage may be what holds the scrub up, before any status shows it.
            walk(scope).await?;
        }
        let status = status.context(unfinished.clone())?;
        let is_done = admin_reply.is_done(&status);
        if walked && !is_done {
            let why = "every backup can be read, but some data cannot be checked until nodes or disks are back";
            return Err(Error::TimedOut(api::Error::Unavailable(why.into()))).context(unfinished);
        }
        // A scrub passes over the blocks that are known to be damaged, so it does not show that no backup needs them.
        if !is_done || is_in_trouble(&status) || !is_loss_ruled_out(client, status.clone()).await? {
            walk(scope).await?;
            walked = true;
        }
        if is_done {
            if let Some(nodes) = name_nodes(&status, |node| is_away(node) && !node.drained) {
                note(format_args!(
                    "Not scrubbed, and not counted in the margin: what is down or has failed on {nodes}"
                ));
            }
            if is_in_trouble(&status) {
                name_damaged_unfinished(scope).await?;
            }
            let (scrubbed, incomplete) = (console::size(status.stored_bytes), name_incomplete(scope).await?);
            ensure!(
                incomplete == 0,
                "scrubbed {scrubbed}, and no backup is damaged; but some were never whole: {} lacking files",
                count(incomplete, "version")
            );
            note(format_args!("Scrubbed {scrubbed}: every backup is whole"));
            super::supernode::lost_orphans(&status).into_iter().for_each(note);
            return Ok(());
        }
    }
}

/// A walk stops at each backup's first lost block. Rot that nobody has read would give hits to the backup that is to heal it.
async fn scrub_for_more(client: &Client, before_the_walk: &Status) -> Result<(), Error> {
    let cannot_end = |status: &Status| status.coordinator.is_none() || needs_an_absent_disk(status);
    if !cannot_end(&client.status().await?) {
        note("Scrubbing, to find all that is lost.");
        let scrub = client.execute(AdminCommand::Scrub).await?;
        let status = client.wait_unless(&scrub, cannot_end).await?;
        if !scrub.is_done(&status) {
            note("The scrub cannot finish. Run this again when the grid's nodes, disks and coordinator are back.");
        } else if status.lost_blocks != before_the_walk.lost_blocks {
            note("The number of lost blocks has changed. Run this again, since that may concern other backups.");
        }
    }
    Ok(())
}

/// Waits a while for the checks that follow a failover, which are far cheaper than reading every backup.
async fn is_loss_ruled_out(client: &Client, mut status: Status) -> anyhow::Result<bool> {
    let began = Instant::now();
    while !status.loss_ruled_out && status.unconfirmed_blocks == 0 && began.elapsed() < CHECKS_TIMEOUT {
        tokio::time::sleep(Duration::from_millis(500)).await;
        status = client.status().await?;
    }
    Ok(status.loss_ruled_out && !is_in_trouble(&status))
}

/// An interrupted backup is no version, and yet its lost blocks keep the grid from being healthy.
async fn name_damaged_unfinished(scope: &Scope) -> anyhow::Result<()> {
    let roots: Vec<_> =
        scope.client.list_unfinished("").try_collect().await.context("cannot list the unfinished backups")?;
    let mut domains = scope.domain_names();
    for (root, wholeness) in roots.iter().zip(scope.client.check_trees(&Vec::from_iter(&roots)).await) {
        if wholeness != Wholeness::Whole {
            let (key, domain) = (console::shown(&root.key), domains.suffix(root.domain).await?);
            print(format_args!(
                "{key}{domain}: its unfinished backup has lost blocks; run it again, or `rm --unfinished` and `gc`"
            ))?;
        }
    }
    Ok(())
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

/// Reads every live version, and names those that are not whole. Those of which it could not tell are named apart, since
/// an operator deletes the others.
async fn walk(scope: &Scope) -> anyhow::Result<()> {
    note("Some blocks may be out of reach. Reading every backup, to see which of them need those.");
    let with_timeout =
        |timeout| scope.client.with_options(Options { timeout, window_bytes: 8 << 20, ..scope.client.options() });
    let patience = scope.client.options().timeout;
    let client = with_timeout(patience.min(WALK_TIMEOUT));
    let (roots, unlisted) = match client.list_all("", true).await {
        Ok(roots) => (roots, None),
        Err(error) => (client.list_reachable().await.unwrap_or_default(), Some(error)),
    };
    let (mut broken, mut unknown) = check_all(&client, roots.iter().collect()).await;
    let client = with_timeout(if patience == Options::default().timeout { RETRY_TIMEOUT } else { patience });
    retry(&client, &mut broken, &mut unknown).await;

    let mut domains = scope.domain_names();
    broken.sort_by_key(|(root, _)| (&root.key, root.version));
    for (root, why) in &broken {
        print(format_args!("{}: {why}{}", subject(root), domains.suffix_or_number(root.domain).await))?;
    }
    unknown.sort_by_key(|(root, _)| (&root.key, root.version));
    for (root, error) in &unknown {
        let whose = domains.suffix_or_number(root.domain).await;
        note(format_args!("Could not tell whether {} is whole, so do not remove it: {error}{whose}", subject(root)));
    }
    let backups = count(roots.len(), "backup");
    let doubt = match (unlisted, unknown.len(), unknown.pop()) {
        (Some(error), ..) => Some(anyhow::Error::from(error).context("some backups cannot even be listed")),
        (None, left, last) => {
            last.map(|(_, error)| anyhow::Error::from(error).context(format!("{left} of {backups} could not be read")))
        }
    };
    if broken.is_empty() {
        let advice = "could not tell whether every backup is whole; `gridvault status` shows which nodes to bring back";
        return doubt.map_or(Ok(()), |doubt| Err(doubt.context(advice)));
    }
    bail!(
        "not whole: {} of {backups}{}. Bring back any node that is down, or sync from a second grid. A backup of the same \
         data heals all but deltas; with --base-version, it adds no version",
        broken.len(),
        doubt.map_or(String::new(), |doubt| format!(", and {doubt}")),
    )
}

/// A backup may have timed out only behind the others, so it is tried again for as long as that settles any.
async fn retry<'a>(client: &Client, broken: &mut Broken<'a>, unknown: &mut Unknown<'a>) {
    let mut tried = usize::MAX;
    while (1..tried).contains(&unknown.len()) {
        tried = unknown.len();
        let (more, rest) = check_all(client, unknown.iter().map(|(root, _)| *root).collect()).await;
        broken.extend(more);
        *unknown = rest;
    }
}

/// An upload's roots have keys that `ls` hides. They go when the upload is aborted.
fn subject(root: &Root) -> String {
    match gridvault_s3::upload_of(root) {
        Some((object, id)) => format!("a part of the open S3 upload {id} of {}", shown(&object)),
        None => named(root),
    }
}

/// Reads `roots`, and has the grid check them.
/// Returns those that are broken, and those of which it could not tell, each with the reason.
async fn check_all<'a>(client: &Client, roots: Vec<&'a Root>) -> (Broken<'a>, Unknown<'a>) {
    let bytes = roots.iter().map(|root| root.bytes).fold(0, u64::saturating_add);
    let (bar, progress) = (console::bar(Some(bytes)), &Progress::default());
    let read = async |root: &'a Root| match client.verify_as_far_as_possible(root, progress).await {
        // An operator deletes what is called broken, so a version that still restores must be told apart.
        Err(Error::Broken(why)) => {
            let substitute = client.verify_with_substitutes(root, &Progress::default()).await;
            (root, substitute.and_then(|substitute| Err(Error::Broken(explain(why, substitute)))))
        }
        outcome => (root, outcome),
    };
    let reading = stream::iter(roots).map(read).buffer_unordered(WALKED_AT_ONCE).collect::<Vec<_>>();
    let (mut readable, mut failed) = (Vec::new(), Vec::new());
    for (root, outcome) in console::showing(bar, |bar| bar.set_position(progress.done_bytes()), reading).await {
        match outcome {
            Ok(()) => readable.push(root),
            Err(error) => failed.push((root, error)),
        }
    }
    for (&root, wholeness) in readable.iter().zip(client.check_trees(&readable).await) {
        match wholeness {
            Wholeness::Whole => {}
            Wholeness::Broken(_) => failed.push((root, Error::Broken(STILL_READABLE.into()))),
            Wholeness::Unknown => failed.push((root, Error::TimedOut(api::Error::Unavailable(UNVOUCHED.into())))),
        }
    }
    let if_live = async |(root, error): (&'a Root, Error)| {
        match client.look_up(&root.key, Some(root.version)).await {
            Ok(_) => Some((root, error)),
            // A version that was deleted meanwhile may rightly have been garbage collected.
            Err(gone) if gone.is_not_found() => None,
            Err(unsure) => Some((root, unsure)),
        }
    };
    let live = stream::iter(failed).map(if_live).buffer_unordered(WALKED_AT_ONCE);
    let (mut broken, mut unknown) = (Vec::new(), Vec::new());
    for (root, error) in live.filter_map(std::future::ready).collect::<Vec<_>>().await {
        match error {
            Error::Broken(why) => broken.push((root, why)),
            error => unknown.push((root, error)),
        }
    }
    (broken, unknown)
}
