//! `gridvault restore`: restores a backup of a directory, or one path in it.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use anyhow::{Context, ensure};
use gridvault_api::{Key, Version};
use gridvault_directory::Privileges;

use super::{
    backup::{report, report_missing},
    console::{self, count, named, note, pace},
    target::{DomainArg, LastKnownArg, parse_version},
};
use crate::connect::GridArgs;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    /// Where to restore it. Files of the same names are replaced, and all others stay. If it exists, it keeps its owner
    /// and its mode. If that lets in users whom the original kept out, it is made private if empty, and else refused
    dir: PathBuf,
    /// Only this file or directory of the backup, which goes to DIR/PATH
    path: Option<PathBuf>,
    /// This version rather than the newest
    #[arg(long, value_name = "V", value_parser = parse_version)]
    version: Option<Version>,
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
    ensure!(
        args.dir.as_os_str() != "-",
        "a directory cannot be restored to stdout; write ./- for a directory of that name"
    );
    let scope = args.domain.connect(grid).await?;
    let client = &scope.client;
    let (started, written) = (Instant::now(), Arc::<AtomicU64>::default());
    let root = args.last_known.look_up(&scope, &args.key, args.version).await?;
    let bar = console::bar(args.path.is_none().then_some(root.bytes));
    let path = args.path.unwrap_or_default();
    let privileges = match args.set_id {
        Some(SetId::Keep) => Privileges::Keep,
        Some(SetId::Drop) => Privileges::Drop,
        None if scope.config.grant().is_none_or(|grant| grant.serial == root.token) => Privileges::Keep,
        None => Privileges::Refuse,
    };
    let restoring = gridvault_directory::restore(client, &root, &args.dir, &path, privileges, written.clone());
    let restored = console::showing(bar, |bar| bar.set_position(written.load(Relaxed)), restoring)
        .await
        .with_context(|| format!("cannot restore {} to {}", named(&root), args.dir.display()))?;
    report_missing(&restored.missing);
    let failed = report(&restored.problems);
    ensure!(failed == 0, "{} of {} could not be restored", count(failed, "file"), named(&root));
    let (files, pace) = (count(restored.files, "file"), pace(written.load(Relaxed), started.elapsed()));
    note(format_args!("Restored {}: {files} with {pace}", named(&root)));
    ensure!(
        restored.missing.is_empty(),
        "{} lacks {} that could not be read when it was made; `gridvault ls --versions` shows which are complete",
        named(&root),
        count(restored.missing.len(), "file")
    );
    Ok(())
}
