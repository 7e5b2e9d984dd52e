//! `gridvault inspect`: an offline check that counts each block's fragments on the disks of a stopped grid.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use gridvault_node::{FragmentCount, inspect::Inspector};
use gridvault_os::OsDisk;
use gridvault_platform::Disk;

use crate::commands::console::print;

#[derive(clap::Args)]
pub struct Args {
    /// The folder of every disk of every node. Their nodes must be stopped
    #[arg(value_name = "DISK", required = true)]
    disks: Vec<PathBuf>,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let open = |path: &PathBuf| {
            ensure!(path.is_dir(), "{} is not a folder", path.display());
            let disk = OsDisk::open(path).and_then(|disk| Inspector::open(disk.files()));
            disk.with_context(|| format!("cannot read {}", path.display()))
        };
        let fragment_count = FragmentCount::take(&self.disks.iter().map(open).collect::<anyhow::Result<Vec<_>>>()?);
        print(serde_json::to_string(&fragment_count)?)?;
        ensure!(fragment_count.is_perfect(), "some block lacks a fragment, or something is left over");
        Ok(())
    }
}
