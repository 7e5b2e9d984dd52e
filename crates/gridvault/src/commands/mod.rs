//! The commands that act as clients of a running grid, one module each.

pub mod admin_commands;
mod backup;
mod bucket_lock;
mod clock;
pub mod console;
mod diff;
mod domain;
mod exclusions;
mod expire;
mod export;
mod feed;
mod files;
mod get;
mod hook;
mod in_place;
pub mod job;
mod list;
mod lock;
#[cfg(target_os = "linux")]
mod log;
#[cfg(target_os = "linux")]
mod mount;
mod newest;
mod overdue;
#[cfg(target_os = "linux")]
mod pipe;
#[cfg(target_os = "linux")]
mod postgresql;
mod producer;
mod put;
mod release;
mod remains;
mod remove;
mod rerun;
mod restore;
mod roll;
pub mod signals;
mod sparse;
pub mod stalls;
mod standby;
#[cfg(target_os = "linux")]
mod status;
mod steady;
mod supernode;
#[cfg(target_os = "linux")]
mod sync;
mod target;
#[cfg(target_os = "linux")]
mod token;
#[cfg(target_os = "linux")]
mod twin;
mod unkept;
mod upgrade;
mod verify;

pub use self::expire::local_zone;
use crate::connect::GridArgs;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Store a command's output, a file, a disk or stdin as a new version of a key
    Put(put::Args),
    /// Restore a backup to a file, or to stdout
    Get(get::Args),
    /// Store a directory as a new version of a key, reading only the files that have changed
    Backup(backup::Args),
    /// Run the backup that a file describes, with scripts before and after it
    Job(job::Args),
    /// Restore a directory, or some paths in it
    Restore(restore::Args),
    /// List the files in a backup of a directory
    Files(files::Args),
    /// List what has changed between two versions of a directory
    Diff(diff::Args),
    /// Show all backups and their versions as a read-only file system, until it is unmounted
    #[cfg(target_os = "linux")]
    Mount(mount::Args),
    /// List backups
    Ls(list::Args),
    /// Delete all versions of a key so far, or one of them
    Rm(remove::Args),
    /// Protect a version from deletion for a time, or extend that time
    Lock(lock::Args),
    /// Lift the hold on a version, such as S3's legal hold or governance mode. A lock cannot be lifted
    Release(release::Args),
    /// Delete the versions that a retention policy does not keep
    Expire(expire::Args),
    /// Copy the versions that a second grid lacks
    #[cfg(target_os = "linux")]
    Sync(sync::Args),
    /// Read and check one backup, or scrub the whole grid for corrupt fragments
    Verify(verify::Args),
    /// Show the grid's health, space and nodes
    #[cfg(target_os = "linux")]
    Status(status::Args),
    /// List who has missed a backup, and exit 1 if anybody has. Also shows failed, running and odd backups
    Overdue(overdue::Args),
    /// Run garbage collection now, to free the space of deleted backups
    Gc(admin_commands::GcArgs),
    /// Show or set each node's rate limit for background work: repair, rebalancing and scrubbing
    Budget(admin_commands::BudgetArgs),
    /// Show the grid's time, or confirm the nodes' clocks after they were set or the grid was off
    Clock(clock::Args),
    /// Show the grid's level and each daemon's release, or finish an upgrade
    Upgrade(upgrade::Args),
    /// Create, list and revoke clients' access tokens
    #[command(subcommand)]
    #[cfg(target_os = "linux")]
    Token(token::Command),
    /// Manage tenants: their usage, quotas, retention and removal
    #[command(subcommand)]
    Domain(domain::Command),
    /// Give up a supernode whose disks are gone for good
    #[command(subcommand)]
    Supernode(supernode::Command),
    /// Show the audit log: who deleted what, and who ran which admin command
    #[cfg(target_os = "linux")]
    Log(log::Args),
    /// What the hook for PostgreSQL's write-ahead log runs
    #[cfg(target_os = "linux")]
    #[command(subcommand, hide = true)]
    PostgresqlWal(postgresql::Command),
}

impl Command {
    pub async fn run(self, grid: &GridArgs) -> anyhow::Result<()> {
        let only_reads = !matches!(
            self,
            Self::Put(_)
                | Self::Backup(_)
                | Self::Job(_)
                | Self::Rm(_)
                | Self::Lock(_)
                | Self::Release(_)
                | Self::Expire(_)
        );
        self.dispatch(grid).await.map_err(|error| if only_reads { standby::advise(grid, error) } else { error })
    }

    async fn dispatch(self, grid: &GridArgs) -> anyhow::Result<()> {
        match self {
            Self::Put(args) => put::run(grid, args).await,
            Self::Get(args) => get::run(grid, args).await,
            Self::Backup(args) => backup::run(grid, args).await,
            Self::Job(args) => job::run(grid, args).await,
            Self::Restore(args) => restore::run(grid, args).await,
            Self::Files(args) => files::run(grid, args).await,
            Self::Diff(args) => diff::run(grid, args).await,
            #[cfg(target_os = "linux")]
            Self::Mount(args) => mount::run(grid, args).await,
            Self::Ls(args) => list::run(grid, args).await,
            Self::Rm(args) => remove::run(grid, args).await,
            Self::Expire(args) => expire::run(grid, args).await,
            #[cfg(target_os = "linux")]
            Self::Sync(args) => sync::run(grid, args).await,
            Self::Verify(args) => verify::run(grid, args).await,
            #[cfg(target_os = "linux")]
            Self::Status(args) => status::run(grid, args).await,
            Self::Overdue(args) => overdue::run(grid, args).await,
            Self::Lock(args) => lock::run(grid, args).await,
            Self::Release(args) => release::run(grid, args).await,
            #[cfg(target_os = "linux")]
            Self::Token(command) => token::run(grid, command).await,
            Self::Domain(command) => domain::run(grid, command).await,
            Self::Clock(args) => clock::run(&grid.client()?, args).await,
            Self::Upgrade(args) => upgrade::run(&grid.client()?, args).await,
            Self::Supernode(command) => supernode::run(&grid.client()?, command).await,
            #[cfg(target_os = "linux")]
            Self::Log(args) => log::run(grid, args).await,
            #[cfg(target_os = "linux")]
            Self::PostgresqlWal(command) => postgresql::run(grid, command).await,
            Self::Gc(args) => admin_commands::gc(grid, args).await,
            Self::Budget(args) => admin_commands::budget(&grid.client()?, args).await,
        }
    }
}
