//! Shell completions and manual pages, made from the same definitions as `--help`.

use std::{io::Write, path::PathBuf};

use anyhow::Context;
use clap_complete::Shell;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a script with which a shell completes these commands
    Completions { shell: Shell },
    /// Write a manual page for each command into a folder
    #[command(hide = true)]
    Manual { folder: PathBuf },
}

impl Command {
    pub fn run(self, mut commands: clap::Command) -> anyhow::Result<()> {
        match self {
            Self::Completions { shell } => {
                // Not straight to stdout, since a failed write would be a panic.
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut commands, "gridvault", &mut script);
                Ok(std::io::stdout().write_all(&script)?)
            }
            Self::Manual { folder } => clap_mangen::generate_to(commands, &folder)
                .with_context(|| format!("cannot write to {}", folder.display())),
        }
    }
}
