//! `gridvault mount`: shows the backups as a read-only file system.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use gridvault_client::walk::Walk;
use nix::unistd::User;
use tokio::signal::unix::{SignalKind, signal};

use super::{console::note, signals::unless_ignored, target::DomainArg};
use crate::connect::GridArgs;

#[derive(clap::Args)]
pub struct Args {
    /// An empty directory. A backup appears as DIR/KEY/latest and as DIR/KEY/VERSION
    dir: PathBuf,
    /// Only the keys that begin with this
    prefix: Option<String>,
    /// Let this user in too, such as the one that runs QEMU. It can read all that is shown. A name or a number
    #[arg(long, value_name = "USER", value_parser = user_id)]
    allow_user: Option<u32>,
    #[command(flatten)]
    domain: DomainArg,
}

fn user_id(user: &str) -> anyhow::Result<u32> {
    User::from_name(user)?.map(|user| user.uid.as_raw()).or(user.parse().ok()).context("there is no such user")
}

pub async fn run(grid: &GridArgs, Args { dir, prefix, allow_user, domain }: Args) -> anyhow::Result<()> {
    let cannot_mount = || format!("cannot mount at {}", dir.display());
    ensure!(dir.read_dir().with_context(cannot_mount)?.next().is_none(), "{}: it is not empty", cannot_mount());
    let (scope, prefix) = (domain.connect_for_content(grid).await?, prefix.unwrap_or_default());
    let prefix =
        scope.config.grant().map(|grant| grant.prefix.clone()).filter(|own| own.starts_with(&prefix)).unwrap_or(prefix);
    // A wrong token or prefix is told now, and not as an I/O error later.
    Walk::new(&scope.client, prefix.clone(), "", 1).partial().next().await.with_context(cannot_mount)?;
    scope.refuse_if_behind(grid, gridvault_client::Among::Keys(&prefix)).await.with_context(cannot_mount)?;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut hangup = unless_ignored(SignalKind::hangup())?;
    let end = async {
        note(format_args!("Mounted at {}; Ctrl-C unmounts it", dir.display()));
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            Some(()) = async { hangup.as_mut()?.recv().await } => {}
        }
    };
    gridvault_mount::mount(scope.client, prefix, &dir, allow_user, end).await.with_context(cannot_mount)
}
