//! The whole test on one machine: a grid, the load, the faults and the result.

mod disasters;
mod disks;
mod grid;
mod injuries;
mod nemesis;
mod network;
mod sandbox;
mod stutter;

use std::{
    env,
    fs::{self, File},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::prelude::*;

use crate::{
    check,
    faults::{BUSY, VIOLATION},
    load,
    record::{Recorder, now},
};
use grid::Grid;
use injuries::Kind;
use nemesis::Nemesis;

#[derive(Debug, clap::Args)]
pub struct Options {
    /// A new folder for the record, the list of faults, the timeline and the logs
    #[arg(long)]
    dir: PathBuf,
    /// The faults to inject [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Kind>,
    /// In place of the usual load and faults: back up three nights, destroy four or five nodes' disks for good, and
    /// check that one more night heals all the older versions
    // Checks healing after a real loss: two mutations were caught with it (journal 119). Off by default, since excuses
    // for "lost" would blunt the usual run's checks. Turn it on, as a run of its own, after a change to healing or
    // bases.
    #[arg(long, conflicts_with = "faults")]
    destroy: bool,
    /// Other work may stall this machine for seconds, so suspend the few checks that such a stall could trip
    // Avoids false alarms. Off by default, since it weakens three checks (journal 600). Turn it on only on a shared
    // machine, as in `cargo test`. The gain was not measured.
    #[arg(long)]
    busy: bool,
    /// How many nodes the grid starts with
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u8).range(16..=200))]
    nodes: u8,
    /// The program to test [default: the `gridvault` beside this one]
    #[arg(long)]
    gridvault: Option<PathBuf>,
    #[command(flatten)]
    load: load::Options,
}

/// True if every promise was kept. If not, the nodes' disks are left in `disks` for a post-mortem.
pub fn run(options: &Options) -> Result<bool> {
    sandbox::shell("etcd --version").context("etcd is needed; Debian has it in etcd-server")?;
    let program = options.gridvault.clone().unwrap_or(env::current_exe()?.with_file_name("gridvault"));
    let program = program.canonicalize().with_context(|| format!("{} is not built", program.display()))?;
    fs::create_dir_all(&options.dir)?;
    let folder = options.dir.canonicalize()?;
    ensure!(fs::read_dir(&folder)?.next().is_none(), "{} is not empty", folder.display());
    let abilities = sandbox::enter(&[&folder, &program, &env::current_exe()?])?;

    let mut kinds = if options.faults.is_empty() { Kind::value_variants() } else { &options.faults }.to_vec();
    kinds.retain(|kind| {
        kind.lack(&abilities)
            .inspect(|lack| eprintln!("skipping the fault `{}`: it needs {lack}", kind.name()))
            .is_none()
    });

    let (record, list) = (folder.join("record.jsonl"), folder.join("faults.txt"));
    let runtime = load::runtime()?;
    let mut grid = Grid::start(&program, &folder, abilities, options.nodes.into())?;
    let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
    let (config, recorder) = (grid.client_config(), Recorder::create(&record)?);
    let (ready, is_ready) = tokio::sync::oneshot::channel::<()>();
    let until = async {
        drop(ready);
        drop(stopped.await);
    };
    let clients = match options.destroy {
        true => runtime.spawn(load::run_with_loss(config, recorder, options.load, until)),
        false => runtime.spawn(load::run(config, grid.endpoints(), recorder, options.load, until)),
    };
    let mut nemesis = Nemesis {
        grid: &mut grid,
        kinds,
        options: options.load,
        list: File::create(&list)?,
        runtime: runtime.handle().clone(),
        dice: StdRng::seed_from_u64(options.load.seed),
        start: now(),
        bouts: 0,
    };
    if options.destroy {
        drop(is_ready.blocking_recv());
        nemesis.destroy(|| drop(stop))?;
    } else {
        nemesis.run()?;
        drop(stop);
    }
    runtime.block_on(clients)??;
    nemesis.note_crashes()?;
    if options.busy {
        nemesis.note(nemesis.start, format!("the machine is shared {BUSY}"))?;
    }
    // A task that panics need not take its process with it.
    for log in fs::read_dir(folder.join("logs"))? {
        let path = log?.path();
        if let Some(line) = String::from_utf8_lossy(&fs::read(&path)?).lines().find(|line| line.contains("panicked at"))
        {
            nemesis.note(now(), format!("{VIOLATION} {}: {line}", path.display()))?;
        }
    }
    grid.processes.iter_mut().for_each(grid::Process::kill);

    let is_kept = check::files(&record, Some(&list), &folder.join("timeline.svg"))?;
    for process in &grid.processes {
        if !is_kept && process.role == grid::Role::Node && process.disk().exists() {
            disks::copy(&process.disk(), &folder.join("disks").join(&process.name))?;
        }
        if process.can_fill {
            sandbox::command("umount", [&process.folder])?;
        }
    }
    fs::remove_dir_all(folder.join("data"))?;
    Ok(is_kept)
}
