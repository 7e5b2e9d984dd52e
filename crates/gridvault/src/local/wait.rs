//! Waits for a local grid to reach a state, by asking its gateways.

use std::time::Duration;

use anyhow::{Context, bail};
use gridvault_api::{AdminApi, Error, Status};
use gridvault_grpc::Remote;
use tokio::time::{Instant, sleep, timeout};

use super::{
    grid::{GATEWAY_PORT, Grid, Member, Role},
    launch::exit_report,
};
use crate::commands::console::{note, waiting};

pub const TIMEOUT: Duration = Duration::from_secs(120);
/// How long a grid that takes writes waits for the last of its nodes, which may be frozen or forgotten.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(20);
const ASK_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn until_writable(grid: &Grid) -> anyhow::Result<()> {
    let mut writable_since = None;
    let ready = until(grid, |status| {
        if !status.writable {
            return false;
        }
        let missing = grid.names(|node| node.role == Role::Node && node.pid().is_some() && !is_up(status, &node.name));
        let given_up = writable_since.get_or_insert_with(Instant::now).elapsed() > STRAGGLER_TIMEOUT;
        if given_up && !missing.is_empty() {
            note(format_args!("These are running, but are not up: {}.", missing.join(", ")));
        }
        missing.is_empty() || given_up
    });
    ready.await.context("the grid does not take writes; if its registry was lost, run `gridvault local rebuild`")
}

pub async fn until_joined(grid: &Grid, nodes: &[String]) -> anyhow::Result<()> {
    let joined = until(grid, |status| nodes.iter().all(|name| is_up(status, name)));
    joined.await.context("the new nodes are running, but have not joined; is a coordinator up?")
}

fn is_up(status: &Status, name: &str) -> bool {
    status.nodes.iter().any(|node| node.name == name && node.up)
}

async fn until(grid: &Grid, mut is_reached: impl FnMut(&Status) -> bool) -> anyhow::Result<()> {
    let started = Instant::now();
    let pass = grid.own_config(Vec::new())?.credentials()?;
    let watched: Vec<&Member> = grid.members().iter().filter(|member| member.pid().is_some()).collect();
    // Ask the nodes in turn, so that one frozen node cannot hold this up.
    for node in watched.iter().filter(|member| member.role == Role::Node).cycle() {
        let gateway = Remote::new(&node.endpoint(GATEWAY_PORT), &pass, Default::default())?;
        let why = match timeout(ASK_TIMEOUT, gateway.status()).await {
            Ok(Ok(status)) if is_reached(&status) => return Ok(()),
            Ok(Ok(Status { ungoverned: Some(ungoverned), .. })) => {
                format!("{} For this grid, that is `gridvault local rebuild`.", ungoverned.advice)
            }
            Ok(Ok(status)) => format!("{} nodes are up", status.nodes.iter().filter(|node| node.up).count()),
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!("{} does not answer", node.name),
        };
        if let Some(ended) = watched.iter().find(|member| member.pid().is_none()) {
            bail!("{}", exit_report(grid, ended));
        }
        if started.elapsed() > TIMEOUT {
            bail!(Error::Unavailable(format!("{why}; the logs are in {}", grid.dir().join("logs").display())));
        }
        waiting(&why, started.elapsed());
        sleep(Duration::from_millis(50)).await;
    }
    bail!("no node is running")
}
