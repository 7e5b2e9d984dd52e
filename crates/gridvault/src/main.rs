//! The `gridvault` command: the client, the admin tool and the daemons. Each group of commands is a module. Results go
//! to stdout, and all else to stderr.

// `println!` and `eprintln!` panic if the stream is closed or full. Use `commands::console`, which does not.
#![warn(clippy::print_stdout, clippy::print_stderr)]
#![cfg_attr(not(target_os = "linux"), allow(dead_code, reason = "only Linux has the daemons"))]

mod allocator;
#[cfg(target_os = "linux")]
mod authority;
#[cfg(target_os = "linux")]
mod bench;
mod cache;
mod commands;
mod connect;
#[cfg(target_os = "linux")]
mod daemon;
#[cfg(target_os = "linux")]
mod disk;
mod exit;
mod folders;
#[cfg(target_os = "linux")]
mod inspect;
#[cfg(target_os = "linux")]
mod local;
mod logs;
mod manual;
mod moment;
mod own_folder;
mod secret;
mod stdio;
mod units;

use std::{io::ErrorKind, process::ExitCode};

use clap::{CommandFactory, Parser, Subcommand};
use tokio::runtime::Builder;

/// The release, and the commit that it was built from.
static VERSION: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| {
    let commit =
        git_version::git_version!(args = ["--always", "--abbrev=8", "--exclude=*"], fallback = "unknown commit");
    format!("{} ({commit})", env!("CARGO_PKG_VERSION"))
});

/// A deduplicating, erasure-coded store for backups.
#[derive(Parser)]
#[command(name = "gridvault", version = VERSION.as_str(), after_help = exit::HELP)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    grid: connect::GridArgs,
    #[command(flatten)]
    logs: logs::LogArgs,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Client(commands::Command),
    /// Run or manage a storage node
    #[cfg(target_os = "linux")]
    #[command(subcommand)]
    Node(NodeCommand),
    /// Make a disk for a storage node
    #[cfg(target_os = "linux")]
    #[command(subcommand)]
    Disk(disk::Command),
    /// Benchmark a running grid
    #[cfg(target_os = "linux")]
    #[command(subcommand)]
    Bench(bench::BenchCommand),
    /// Run a coordinator, or rebuild its registry
    #[cfg(target_os = "linux")]
    #[command(subcommand)]
    Coordinator(daemon::coordinator::Command),
    /// Run an S3 endpoint, or print credentials for one
    #[cfg(target_os = "linux")]
    #[command(subcommand)]
    S3(daemon::s3::Command),
    /// Create a grid's certificate authority, and issue credentials to its machines
    #[cfg(target_os = "linux")]
    #[command(subcommand)]
    Authority(authority::Command),
    /// Make and manage the secret with which a client seals its backups
    #[command(subcommand)]
    Secret(secret::Command),
    /// Run a whole grid on this machine
    #[cfg(target_os = "linux")]
    Local(local::Args),
    /// Count every block's fragments on the disks of a stopped grid, and print the result as JSON
    #[cfg(target_os = "linux")]
    Inspect(inspect::Args),
    #[command(flatten)]
    Manual(manual::Command),
}

#[cfg(target_os = "linux")]
#[derive(Subcommand)]
enum NodeCommand {
    /// Run a node in the foreground
    Run(Box<daemon::node::Run>),
    #[command(flatten)]
    Admin(commands::admin_commands::NodeAdmin),
}

impl Command {
    fn run(self, grid: &connect::GridArgs) -> anyhow::Result<()> {
        match self {
            #[cfg(target_os = "linux")]
            Self::Bench(command) => command.run(grid),
            Self::Client(command) => {
                use commands::Command::{Backup, Get, Job, Put, Restore};
                let has_file_threads =
                    matches!(&command, Put(put) if !put.reads_stdin()) || matches!(command, Backup(_) | Restore(_));
                allocator::tune_for_streaming(has_file_threads);
                if matches!(command, Get(_) | Put(_)) {
                    allocator::use_huge_pages();
                }
                // A stream's heavy work runs on its own threads. More runtime threads would only wake one another.
                let is_stream = matches!(command, Put(_) | Backup(_) | Get(_) | Restore(_) | Job(_));
                block_on_with(
                    if is_stream { Builder::new_current_thread() } else { Builder::new_multi_thread() },
                    command.run(grid),
                )
            }
            #[cfg(target_os = "linux")]
            Self::Node(NodeCommand::Admin(admin)) => block_on(async { admin.run(&grid.client()?).await }),
            #[cfg(target_os = "linux")]
            Self::Node(NodeCommand::Run(node)) => node.run(),
            #[cfg(target_os = "linux")]
            Self::Disk(command) => command.run(),
            #[cfg(target_os = "linux")]
            Self::Coordinator(command) => command.run(grid),
            #[cfg(target_os = "linux")]
            Self::S3(command) => command.run(grid),
            #[cfg(target_os = "linux")]
            Self::Inspect(command) => command.run(),
            #[cfg(target_os = "linux")]
            Self::Authority(command) => command.run(),
            Self::Secret(command) => command.run(grid),
            #[cfg(target_os = "linux")]
            Self::Local(command) => command.run(),
            Self::Manual(command) => command.run(Cli::command()),
        }
    }

    /// The default log level. Daemons log what they do; other commands keep stderr for progress and errors.
    fn log_level(&self) -> &'static str {
        match self {
            #[cfg(target_os = "linux")]
            Self::Node(NodeCommand::Run(_)) | Self::Coordinator(_) => "info",
            #[cfg(target_os = "linux")]
            Self::Client(commands::Command::Sync(_)) => "info",
            // The `s3s` library would log every 404 as an error.
            #[cfg(target_os = "linux")]
            Self::S3(_) => "info,s3s=off",
            // The `fuser` library would warn of every request that a read-only file system has no use for.
            #[cfg(target_os = "linux")]
            Self::Client(commands::Command::Mount(_)) => "warn,fuser=error",
            _ => "warn",
        }
    }
}

/// Runs a command that is not a daemon.
fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    block_on_with(Builder::new_multi_thread(), command)
}

fn block_on_with(mut runtime: Builder, command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    // Exit on a panic, or the command would wait for ever for the lost task. 101 is Rust's exit code for a panic.
    end_on_panic(|| std::process::exit(101));
    let runtime = runtime.enable_all().build()?;
    let outcome = runtime.block_on(command);
    // A thread may still be blocked on stdin, and is not worth waiting for.
    runtime.shutdown_background();
    cache::discard_drafts();
    outcome
}

/// Makes any panic end the process. By default a panic ends only its own task or thread.
fn end_on_panic(end: fn() -> !) {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        end();
    }));
}

fn main() -> ExitCode {
    let Cli { command, grid, logs } = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(usage) if usage.use_stderr() => usage.exit(),
        // Print help like any other result, because clap's `exit` would ignore a failure to write it.
        Err(help) => {
            return match stdio::stdout().and_then(|_| help.print()) {
                Err(error) if error.kind() != ErrorKind::BrokenPipe => exit::report(&error.into(), false),
                _ => ExitCode::SUCCESS,
            };
        }
    };
    logs.init(command.log_level());
    match command.run(&grid) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit::report(&error, logs.is_structured()),
    }
}
