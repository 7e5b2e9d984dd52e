//! Shell completions and manual pages, made from the same definitions as `--help`.

use std::{
    fs::File,
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::Context;
use clap_complete::Shell;

const SECTIONS: &str = include_str!("manual.roff");

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a shell completion script
    Completions { shell: Shell },
    /// Write a manual page for each command into a folder
    #[command(hide = true)]
    Manual { folder: PathBuf },
}

impl Command {
    pub fn run(self, mut commands: clap::Command) -> anyhow::Result<()> {
        match self {
            Self::Completions { shell } => {
                // Buffer the script, because clap panics if a write fails.
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut commands, "gridvault", &mut script);
                Ok(crate::stdio::stdout()?.write_all(&script)?)
            }
            Self::Manual { folder } => {
                write_manual(commands, &folder).with_context(|| format!("cannot write to {}", folder.display()))
            }
        }
    }
}

/// Writes a page for each command. The top page gets extra sections, from `manual.roff`.
fn write_manual(commands: clap::Command, folder: &Path) -> io::Result<()> {
    clap_mangen::generate_to(commands.clone(), folder)?;
    let first = clap_mangen::Man::new(commands.disable_help_subcommand(true));
    let file = &mut File::create(folder.join(first.get_filename()))?;
    first.render_title(file)?;
    first.render_name_section(file)?;
    first.render_synopsis_section(file)?;
    let (description, rest) = SECTIONS.split_at(SECTIONS.find(".SH EXAMPLES").unwrap_or(0));
    file.write_all(description.as_bytes())?;
    first.render_subcommands_section(file)?;
    first.render_options_section(file)?;
    file.write_all(rest.as_bytes())
}
