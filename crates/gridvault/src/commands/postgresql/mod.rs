//! `gridvault postgresql-wal`, which the package's hook of that name runs (`docs/postgresql.md`).

mod archive;
mod evidence;
mod expire;
mod formats;
mod goal;
mod records;
mod restore;
mod site;

use std::path::PathBuf;

use self::site::Prefix;
use super::target::DomainArg;
use crate::connect::GridArgs;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Store a file of the log, as PostgreSQL's archive_command
    Archive(File),
    /// Fetch a file of the log, as PostgreSQL's restore_command
    Restore(restore::Args),
    /// Delete the log that no base backup needs
    Expire(expire::Args),
}

#[derive(clap::Args)]
pub struct File {
    /// The archive's prefix, such as db1/wal
    prefix: Prefix,
    /// PostgreSQL's %f
    name: String,
    /// PostgreSQL's %p
    path: PathBuf,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, command: Command) -> anyhow::Result<()> {
    match command {
        Command::Archive(file) => archive::run(grid, &file).await,
        Command::Restore(args) => restore::run(grid, &args).await,
        Command::Expire(args) => expire::run(grid, &args).await,
    }
}
