//! `gridvault restore`: restores a backup of a directory, or some paths in it.

use std::{
    io::Write,
    path::{Path, PathBuf},
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use anyhow::{Context, ensure};
use futures::TryStreamExt;
use gridvault_api::{Key, Root};
use gridvault_client::Client;
use gridvault_directory::{
    Browser, Deleting, Privileges, Progress, RestoreOptions, Restored, content, escaped, path_bytes,
};
use tokio::sync::mpsc::{Receiver, channel};

use super::{
    backup::{report, report_missing},
    console::{self, count, found, named, note, pace},
    signals::interruption,
    stalls::unless_stalled,
    target::{DomainArg, LastKnownArg, VersionArg},
};
use crate::{connect::GridArgs, own_folder::OwnFolder, stdio};

const ONE_FILE: &str =
    "name one regular file, since anything else cannot be restored to stdout; write ./- for a directory of that name";

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    /// Where to restore it. Files of the same names are replaced if they differ, and all others stay. If it exists, it keeps its owner
    /// and its mode. If that lets in users whom the original kept out, it is made private if empty, and else refused.
    /// With `-`, one file goes to stdout
    dir: PathBuf,
    /// Only these files or directories of the backup, each of which goes to DIR/PATH. One that names nothing as it is may
    /// be a pattern, such as '*.conf' or 'home/*/notes'
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    version: VersionArg,
    /// Also remove what the version lacks, except what its backup left out and what lies in another file system. With
    /// PATHs, which may be no patterns, only in those. A version that is incomplete, or does not record what was left out, is refused
    #[arg(long)]
    delete: bool,
    /// List what --delete would remove, and change nothing
    #[arg(long, requires = "delete")]
    dry_run: bool,
    /// Let --delete go on in a directory that has few of the version's names, or that holds the one that was backed up
    // Off by default, since the folder above is easily named by mistake. Turn it on if all names have changed, as by
    // ransomware (journal 5310).
    #[arg(long, requires = "delete")]
    allow_unrelated: bool,
    /// Also write into a mount that has files, where the backup had no mount [default: restore nothing]
    // Off by default, since the version may have the old files that the mount covers. Turn it on if a folder has been moved
    // to a disk of its own (journal 5310).
    #[arg(long)]
    into_mounts: bool,
    /// What to do with set-id programs, capabilities and devices [default: keep them if this token wrote the version,
    /// and else restore nothing]
    #[arg(long, value_name = "WHAT")]
    set_id: Option<SetId>,
    #[command(flatten)]
    last_known: LastKnownArg,
    #[command(flatten)]
    domain: DomainArg,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SetId {
    /// Restore them. Whoever wrote the version can then take this machine over
    Keep,
    /// Restore programs without their privileges, and leave devices out
    Drop,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let is_to_stdout = args.dir.as_os_str() == "-";
    ensure!(!is_to_stdout || args.paths.len() == 1, ONE_FILE);
    ensure!(!is_to_stdout || !args.delete, "--delete needs a directory; write ./- for one of that name");
    let scope = args.domain.connect_to_read(grid, &args.key, &args.version, args.last_known.last_known).await?;
    let client = &scope.client.for_a_lone_restore();
    let (started, progress) = (Instant::now(), Arc::<Progress>::default());
    let root = args.last_known.look_up(&scope, &args.key, &args.version).await?;
    scope.check_seal(&root)?;
    if is_to_stdout {
        return to_stdout(client, &root, &args.paths[0])
            .await
            .with_context(|| format!("cannot restore from {}", named(&root)));
    }
    let total_bytes = args.paths.is_empty().then_some(root.bytes);
    let paths = if args.paths.is_empty() { vec![PathBuf::new()] } else { args.paths };
    let privileges = match args.set_id {
        Some(SetId::Keep) => Privileges::Keep,
        Some(SetId::Drop) => Privileges::Drop,
        None if client.has_written(&root, scope.config.grant().map_or(root.token, |grant| grant.serial)) => {
            Privileges::Keep
        }
        None => Privileges::Refuse,
    };
    let (sender, doomed) = channel(1024);
    let tell = move |path: &Path| drop(sender.blocking_send(escaped(&path_bytes(path))));
    let delete = args.delete.then(|| Deleting {
        own_store: Arc::new(OwnFolder { top: args.dir.clone(), config: scope.config.clone() }),
        needed: grid.files(&scope.config),
        allow_unrelated: args.allow_unrelated,
        dry_run: args.dry_run.then(|| Box::new(tell) as _),
    });
    let options = RestoreOptions { privileges, into_mounts: args.into_mounts, delete };
    let restoring = gridvault_directory::restore(client, &root, &args.dir, &paths, options, progress.clone());
    let restoring = unless_stalled(&args.dir, client.options().timeout, restoring);
    if args.dry_run {
        return dry_run(&root, &args.dir, restoring, doomed).await;
    }
    let restoring = async {
        tokio::select! {
            why = interruption()? => Err(why),
            restored = restoring => restored,
        }
    };
    let bar = console::bar(total_bytes);
    let restored = console::showing(bar, |bar| bar.set_position(progress.done.load(Relaxed)), restoring)
        .await
        .with_context(|| format!("cannot restore {} to {}", named(&root), args.dir.display()))?;
    report_missing(&restored.missing);
    let failed = report(&restored.problems);
    if args.delete {
        note(format_args!("Deleted {} that the version lacks", count(restored.deleted, "file")));
    }
    let or_deleted = if args.delete { " or deleted" } else { "" };
    ensure!(failed == 0, "{} of {} could not be restored{or_deleted}", count(failed, "file"), named(&root));
    let (files, pace) = (count(restored.files, "file"), pace(progress.done.load(Relaxed), started.elapsed()));
    note(format_args!("Restored {}: {files} with {pace}{}", named(&root), found(progress.found.load(Relaxed))));
    ensure!(
        restored.missing.is_empty(),
        "{} lacks {} that could not be read when it was made; `gridvault ls --versions` shows which are complete",
        named(&root),
        count(restored.missing.len(), "file")
    );
    Ok(())
}

/// `doomed` are the paths that `finding` tells of.
async fn dry_run(
    root: &Root,
    dir: &Path,
    finding: impl Future<Output = anyhow::Result<Restored>>,
    mut doomed: Receiver<String>,
) -> anyhow::Result<()> {
    let printing = async {
        while let Some(path) = doomed.recv().await {
            console::print(path)?;
        }
        Ok(())
    };
    let (Restored { deleted, problems, .. }, ()) = futures::future::try_join(finding, printing)
        .await
        .with_context(|| format!("cannot compare {} with {}", named(root), dir.display()))?;
    let failed = report(&problems);
    note(format_args!("Would delete {} that {} lacks", count(deleted, "file"), named(root)));
    ensure!(failed == 0, "{} could not be looked into", count(failed, "file"));
    Ok(())
}

async fn to_stdout(client: &Client, root: &Root, path: &Path) -> anyhow::Result<()> {
    let (path, entry) = Browser::open(client, root).await?.find(path).await?;
    let (mut content, mut stdout) =
        (pin!(content(&client.open(root), entry.file().context(ONE_FILE)?)), stdio::stdout()?);
    console::widen_pipe(&stdout);
    while let Some(piece) = content.try_next().await? {
        stdout.write_all(&piece).context("cannot write it out")?;
    }
    if entry.is_torn {
        note(format_args!("warning: {path:?} kept changing while it was backed up, so it may be a mixture"));
    }
    Ok(())
}
