//! `gridvault backup`: stores a directory as a new version of a key.

use std::{path::PathBuf, sync::Arc, time::Instant};

use anyhow::{Context, ensure};
use gridvault_api::{Doubt, Key, SignedTime};
use gridvault_directory::{BackedUp, BackupOptions, Exclusions, Problem, Severity};
use tokio::sync::OnceCell;

use super::{
    console::{self, count, named, note, size},
    exclusions::{ExclusionArgs, report_unused},
    put::{VersionArgs, done, lock, print_summary, show, summary},
    stalls::unless_stalled,
    standby,
    target::{DomainArg, Scope},
    unkept::Unkept,
};
use crate::{connect::GridArgs, own_folder::OwnFolder};

/// Limits the output when every file has an error, as on a full disk.
const MAX_PROBLEMS_SHOWN: usize = 1000;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name, such as web1/home
    pub key: Key,
    /// The directory to store
    dir: PathBuf,
    #[command(flatten)]
    exclusions: ExclusionArgs,
    /// Store other file systems, and snapshots of btrfs, as empty directories
    // Off by default, since it leaves out the data under every mount point. Turn it on for a tree such as `/`, to keep
    // /proc and network mounts out. Nothing was measured, and there is no journal entry.
    #[arg(long, short = 'x')]
    one_file_system: bool,
    /// Only warn of files and folders that kept changing, or that a program keeps mapped on a FUSE share [default: exit 1, and replace no other version]
    // Off by default, since such a file may be a mixture, and a moved one missing. Turn it on for a busy tree of which
    // no snapshot can be had (journal 1102 and 1104).
    #[arg(long)]
    allow_changing: bool,
    /// DIR is a snapshot for which its file system was frozen, as LVM does. Read only what has changed since the last
    /// such snapshot [default: read a new snapshot whole, except on btrfs]
    // Off by default, since nothing in a snapshot tells how it was made. It saves reading the unchanged files
    // (journal 1103).
    #[arg(long)]
    frozen_snapshot: bool,
    /// Only warn of extended attributes that cannot be read [default: the version is incomplete]
    // Off by default, since an ACL is among them. Turn it on for a share that never gives them (journal 1100).
    #[arg(long)]
    allow_missing_attributes: bool,
    #[command(flatten)]
    pub version: VersionArgs,
    /// Print a JSON summary: the fields of `put --json`, and files, read_files, read_bytes, failed_files and incomplete
    // Off by default, since people read the output; turn it on in scripts. Not measured, and no journal entry.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    pub domain: DomainArg,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    // A list may be a pipe, which would be empty for a second attempt.
    let exclusions = OnceCell::new();
    let store = async |scope, _: &_| store(grid, scope, &args, &exclusions).await;
    standby::back_up(grid, &args.domain, args.version.job(&args.key), store).await
}

async fn store(
    grid: &GridArgs,
    Scope { config, client, traffic, .. }: Scope,
    args: &Args,
    exclusions: &OnceCell<Exclusions>,
) -> anyhow::Result<()> {
    let put = args.version.options(&client, &config, &args.key).await?;
    let (progress, began, done, replaces) = (put.progress.clone(), put.began.clone(), done(&put), put.replace);
    let unkept = Unkept::of(&args.key, &put);
    let exclusions = exclusions.get_or_try_init(|| args.exclusions.read(&args.dir, client.options().timeout)).await?;
    let options = BackupOptions {
        put,
        exclusions: exclusions.clone(),
        own_store: Some(Arc::new(OwnFolder { top: args.dir.clone(), config: config.clone() })),
        one_file_system: args.one_file_system,
        read_all: args.version.read_all,
        allow_missing_attributes: args.allow_missing_attributes,
        allow_changing: args.allow_changing,
        frozen_snapshot: args.frozen_snapshot,
        token: config.grant().map(|grant| grant.serial),
        refuse_forgotten_secret: args.version.may_lack_its_secret(grid, &client, &args.key).await?,
    };

    let started = Instant::now();
    let backing_up = gridvault_directory::back_up(&client, &args.key, &args.dir, options);
    let backing_up = unkept.during(unless_stalled(&args.dir, client.options().timeout, backing_up));
    let BackedUp { stored, files, read_files, read_bytes, problems, is_first } =
        console::showing(console::bar(None), |bar| show(bar, &progress), backing_up)
            .await
            .with_context(|| format!("cannot store {} as {}", args.dir.display(), console::shown(&args.key)))?;

    report_unused(exclusions.unused(), "left nothing out");
    report_unused(exclusions.unused_exceptions(), "kept nothing");
    let (root, sent_bytes, failed_files) = (&stored.root, traffic.sent_bytes(), report(&problems));
    note(format_args!(
        "{done} {}: {} with {} in {:.1} s; read {read_files} with {}, {} new, {} sent{}",
        named(root),
        count(files, "file"),
        size(stored.bytes),
        started.elapsed().as_secs_f64(),
        size(read_bytes),
        size(stored.new_bytes),
        size(sent_bytes),
        lock(root),
    ));
    if args.version.naming(&args.key).series.is_none() {
        if matches!(root.facts.doubt, Some(Doubt::MountMissing | Doubt::MountUnchecked)) {
            note(format_args!("If other sources are backed up from this path too, give each its own --series."));
        } else if is_first && !root.facts.has_no_mounts {
            note(format_args!(
                "No earlier backup of the series {} or of this path has mounts to compare. If both change each time, \
                 give --series, or a missing mount goes unnoticed.",
                console::shown(root.series.as_key())
            ));
        }
    }
    if args.json {
        let mut summary = summary(&stored, &traffic);
        (summary["files"], summary["failed_files"]) = (files.into(), failed_files.into());
        (summary["read_files"], summary["read_bytes"]) = (read_files.into(), read_bytes.into());
        summary["incomplete"] = root.is_incomplete().into();
        print_summary(root, summary)?;
    }
    ensure!(
        failed_files == 0,
        "{} is stored and replaces no other, but has {}",
        named(root),
        count(failed_files, "error")
    );
    if began.get().is_some_and(SignedTime::is_too_late) {
        return args.version.check_start(root);
    }
    // A version that is unproved for another reason has had its warning.
    ensure!(!(replaces && root.facts.is_unproved), "the older versions are kept, since {} is unproved", named(root));
    Ok(())
}

/// Names what a backup could not read when it was made.
pub fn report_missing(missing: &[Problem]) {
    missing.iter().take(MAX_PROBLEMS_SHOWN).for_each(|problem| note(format_args!("missing: {problem}")));
    if let Some(more @ 1..) = missing.len().checked_sub(MAX_PROBLEMS_SHOWN) {
        note(format_args!("and {more} more, which `gridvault files` lists"));
    }
}

/// Prints errors and then warnings. Returns the number of errors.
pub fn report(problems: &[Problem]) -> usize {
    let is_error = |problem: &&Problem| problem.severity > Severity::Warning;
    let (errors, warnings): (Vec<_>, Vec<_>) = problems.iter().partition(is_error);
    for problem in errors.iter().chain(&warnings).take(MAX_PROBLEMS_SHOWN) {
        note(format_args!("{}: {problem}", if is_error(problem) { "error" } else { "warning" }));
    }
    if let Some(more @ 1..) = problems.len().checked_sub(MAX_PROBLEMS_SHOWN) {
        note(format_args!("and {more} more"));
    }
    errors.len()
}
