//! `gridvault local`: a whole grid on one machine, each of its parts a process of its own.
//!
//! ```text
//! DIR/client.toml        for --config, with the first administrator's token
//! DIR/s3.env             the same for S3 tools
//! DIR/authority/         signs certificates and tokens
//! DIR/grid.json          the grid's options, and each process's ports and pid
//! DIR/config/NAME.toml   written afresh at each start
//! DIR/config/NAME/       its credentials
//! DIR/logs/NAME.log
//! DIR/run/               where the processes are started
//! DIR/data/NAME/         all that a process stores, and nothing else: damage it as you like
//! ```

mod etcd;
mod grid;
mod launch;
mod ports;
mod process;
mod wait;

use std::{ffi::OsString, path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use clap::Subcommand;
use gridvault_protocol::SLOTS;
use serde::Serialize;

use self::{
    grid::{Grid, GridOptions, Member, Role},
    process::Process,
};
use crate::{
    block_on,
    commands::console::{note, print},
    daemon, folders,
};

const USUAL_NODES: u16 = 16;

#[derive(clap::Args)]
pub struct Args {
    /// The grid's folder [default: $XDG_DATA_HOME/gridvault]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start the grid, or start it again, and return when it takes writes
    ///
    /// Options are remembered until they are given again. A change takes effect when a process is next started.
    /// Each node's folders are made disks if they are blank.
    Up {
        /// The number of nodes [default: 16]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(SLOTS as i64..=2000))]
        nodes: Option<u16>,
        /// Run three etcd members and three coordinators, instead of one coordinator with the embedded registry
        // Off by default, since it needs etcd installed. Turn it on to try a coordinator's failover (journal 005). The
        // gain was not measured.
        #[arg(long)]
        etcd: bool,
        #[command(flatten)]
        options: Box<GridOptions>,
    },
    /// List the processes
    Ls {
        /// Print an array with the name, role, pid and dir of each
        // Off by default, since people read the output; turn it on in scripts. Not measured, and no journal entry.
        #[arg(long)]
        json: bool,
        /// Put the S3 endpoint in that array too
        // Off by default, so that scripts get only the grid itself; turn it on to find the endpoint. Nothing was
        // measured, and there is no journal entry.
        #[arg(long, requires = "json")]
        all: bool,
    },
    /// Start stopped processes on their folders, in whatever state those are. It makes no disk
    Start {
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
    },
    /// Stop processes and start them again, all at once; see `gridvault node roll` for a rolling restart
    Restart {
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
    },
    /// Add nodes
    Add {
        #[arg(value_name = "N", value_parser = clap::value_parser!(u16).range(1..=2000))]
        count: u16,
    },
    /// Rebuild a lost registry from the nodes' copies of the map
    Rebuild {
        /// Go ahead even if too few nodes answer to be sure of having the newest map
        // Off by default, like the `--force` in `daemon/coordinator.rs`, which says why and when to use it
        // (journal 040).
        #[arg(long)]
        force: bool,
    },
    /// Stop all the processes, and keep their data
    Down,
    /// Internal: detach from the terminal, and execute a program
    #[command(hide = true)]
    Detach { program: OsString, arguments: Vec<OsString> },
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let dir = || anyhow::Ok(std::path::absolute(self.dir.map_or_else(folders::default_local, Ok)?)?);
        match self.command {
            Command::Up { nodes, etcd, options } => up(Grid::lock_or_create(dir()?, etcd)?, nodes, &options),
            Command::Ls { json, all } => list(&Grid::read(dir()?)?, json, all),
            Command::Start { names } => start(Grid::lock(dir()?)?, &names),
            Command::Restart { names } => restart(Grid::lock(dir()?)?, &names),
            Command::Add { count } => add(Grid::lock(dir()?)?, count.into()),
            Command::Rebuild { force } => rebuild(Grid::lock(dir()?)?, force),
            Command::Down => down(dir()?),
            Command::Detach { program, arguments } => Err(process::detach(&program, &arguments).into()),
        }
    }
}

fn up(mut grid: Grid, nodes: Option<u16>, options: &GridOptions) -> anyhow::Result<()> {
    let present = grid.with_role(Role::Node).count();
    let wanted = nodes.map_or(if present == 0 { USUAL_NODES.into() } else { present }, usize::from);
    ensure!(wanted >= present, "this grid has {present} nodes already; to remove one, use `gridvault node drain`");
    grid.set_options(options)?;
    grid.add(Role::Node, wanted - present);
    grid.add(Role::S3, 1 - grid.with_role(Role::S3).count());
    if !grid.is_running() {
        // The nodes may be about to move to other ports.
        stop(&grid, Role::S3)?;
    }
    let stopped = grid.names(|member| member.pid().is_none());
    launch::init_disks(&grid, &grid.names(|member| member.role == Role::Node))?;
    let failures = launch::start(&mut grid, &stopped)?;
    for failure in &failures {
        note(failure);
    }
    let running = |role| grid.with_role(role).filter(|member| member.pid().is_some());
    let nodes = running(Role::Node).count();
    let coordinator = running(Role::Coordinator).next().filter(|_| nodes >= SLOTS);
    let coordinator = coordinator.context("too few processes are running")?;
    if grid.awaits_forming() {
        let mut options = launch::coordinator_options(&grid, coordinator);
        options.form_at = Some(nodes);
        let security = options.security.load()?;
        block_on(async {
            grid.note_formed(daemon::form::ask(&options, &security, true, wait::TIMEOUT).await?.map.grid)
        })?;
    }
    grid.unlock();
    block_on(wait::until_writable(&grid))?;
    print(format_args!("The grid is up, with {nodes} nodes, in {}.", grid.dir().display()))?;
    if folders::default_local().ok().as_deref() != Some(grid.dir()) {
        print(format_args!("To use it: export GRIDVAULT_CONFIG={}", grid.client_config().display()))?;
    }
    if let Some(node) = grid.with_role(Role::Node).find(|node| node.pid().is_some()) {
        print(format_args!(
            "To watch it: http://{}/, with the token in {}",
            node.monitor(),
            grid.client_config().display()
        ))?;
    }
    Ok(())
}

fn start(mut grid: Grid, names: &[String]) -> anyhow::Result<()> {
    let members = grid.named(names)?;
    // The caller may have sent a signal only a moment ago.
    process::wait_until_gone(&processes_of(members.iter().copied()), Duration::from_secs(1));
    for member in members.iter().filter(|member| member.pid().is_some()) {
        note(format_args!("{} is running already", member.name));
    }
    // Start the S3 endpoint too. `ls --json` does not list it, so a script that starts all it lists would miss it.
    let is_wanted = |member: &Member| names.contains(&member.name) || member.role == Role::S3;
    let stopped = grid.names(|member| is_wanted(member) && member.pid().is_none());
    start_all(&mut grid, &stopped)
}

fn restart(grid: Grid, names: &[String]) -> anyhow::Result<()> {
    process::stop(&processes_of(grid.named(names)?))?;
    start(grid, names)
}

fn start_all(grid: &mut Grid, names: &[String]) -> anyhow::Result<()> {
    let failures = launch::start(grid, names)?;
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

fn add(mut grid: Grid, count: usize) -> anyhow::Result<()> {
    ensure!(grid.is_running(), "the grid is down; start it with `gridvault local up` first");
    let added = grid.add(Role::Node, count);
    launch::init_disks(&grid, &added)?;
    start_all(&mut grid, &added)?;
    grid.unlock();
    block_on(wait::until_joined(&grid, &added))?;
    print(format_args!("Added {}.", added.join(", ")))?;
    Ok(())
}

fn rebuild(mut grid: Grid, force: bool) -> anyhow::Result<()> {
    let coordinators = grid.names(|member| member.role == Role::Coordinator);
    stop(&grid, Role::Coordinator)?;
    let first = grid.with_role(Role::Coordinator).next().context("there is no coordinator")?;
    let options = launch::coordinator_options(&grid, first);
    let nodes = grid.with_role(Role::Node).map(|node| node.endpoint(grid::PEER_PORT)).collect();
    let outcome = block_on(daemon::coordinator::rebuild(&options, nodes, force));
    outcome.and(start_all(&mut grid, &coordinators))
}

fn down(dir: PathBuf) -> anyhow::Result<()> {
    if !Grid::exists(&dir) {
        note(format_args!("There is no grid in {}.", dir.display()));
        return Ok(());
    }
    let grid = Grid::lock(dir)?;
    // Stop the coordinators before the nodes, or they would start failing the nodes over.
    [Role::S3, Role::Coordinator, Role::Node, Role::Etcd].into_iter().try_for_each(|role| stop(&grid, role))?;
    print(format_args!("The grid is down. Its data is kept in {}.", grid.dir().display()))?;
    Ok(())
}

fn stop(grid: &Grid, role: Role) -> anyhow::Result<()> {
    process::stop(&processes_of(grid.with_role(role)))
}

fn processes_of<'a>(members: impl IntoIterator<Item = &'a Member>) -> Vec<&'a Process> {
    members.into_iter().filter_map(|member| member.process.as_ref()).collect()
}

#[derive(Serialize)]
struct Row<'a> {
    name: &'a str,
    role: Role,
    pid: Option<i32>,
    dir: PathBuf,
    log: PathBuf,
    /// A node's peer address and then its gateway address. The last address is the monitoring port's.
    endpoints: Vec<String>,
}

fn list(grid: &Grid, json: bool, all: bool) -> anyhow::Result<()> {
    // Scripts assume that they can kill any process in the JSON without harming clients, which is untrue of the S3
    // endpoint.
    let members = grid.members().iter().filter(|member| member.role != Role::S3 || all || !json);
    let rows = members.map(|member| Row {
        name: &member.name,
        role: member.role,
        pid: member.pid(),
        dir: grid.data(member),
        log: grid.log(member),
        endpoints: member.ports.iter().copied().map(ports::endpoint).collect(),
    });
    if json {
        return print(serde_json::to_string(&rows.collect::<Vec<_>>())?).map(drop);
    }
    print(format_args!("{:15}{:13}{:9}{:49}DIR", "NAME", "ROLE", "PID", "LISTENS ON"))?;
    for Row { name, role, pid, dir, endpoints, .. } in rows {
        let pid = pid.map_or("stopped".into(), |pid| pid.to_string());
        print(format_args!("{name:15}{:13}{pid:9}{:49}{}", role.name(), endpoints.join(" "), dir.display()))?;
    }
    Ok(())
}
