//! Finds ports that are free, and likely to stay so while their process is stopped.
//!
//! They lie below the range that the kernel gives to outgoing connections. A grid takes them in runs, and only runs of
//! which no port is in use. So while one process of a run lives, no other grid takes the ports of those that are dead,
//! and no client is led to the wrong grid.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, TcpListener},
    ops::Range,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    time::{Duration, Instant},
};

use anyhow::Context;

const RUN: u16 = 64;
const LOWEST: u16 = 160 * RUN;
/// Where the kernel's range starts, unless it has been changed.
const USUAL_EPHEMERAL: u16 = 32768;
/// After which whoever has the turn is taken to be frozen.
const TURN_TIMEOUT: Duration = Duration::from_secs(60);

pub fn endpoint(port: u16) -> String {
    format!("{}:{port}", Ipv4Addr::LOCALHOST)
}

pub fn is_free(port: u16) -> bool {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
}

/// The right to choose ports, to be kept until they have been bound. Grids that start together take turns.
pub struct Turn {
    /// An abstract socket's name has the scope that a port has, and goes when its process does.
    _name: Option<UnixDatagram>,
}

impl Turn {
    pub fn take() -> Self {
        let started = Instant::now();
        loop {
            match SocketAddr::from_abstract_name("gridvault-local-ports")
                .and_then(|name| UnixDatagram::bind_addr(&name))
            {
                Err(error) if error.kind() == std::io::ErrorKind::AddrInUse && started.elapsed() < TURN_TIMEOUT => {
                    std::thread::sleep(Duration::from_millis(10));
                }
                outcome => return Self { _name: outcome.ok() },
            }
        }
    }

    /// Adds a port to those that the grid has.
    pub fn choose(&self, taken: &mut BTreeSet<u16>) -> anyhow::Result<u16> {
        let own_runs: BTreeSet<u16> = taken.iter().map(|port| port / RUN).collect();
        let beside =
            own_runs.iter().flat_map(|&run| ports_of(run)).find(|port| !taken.contains(port) && is_free(*port));
        let port = beside.or_else(|| Some(ports_of(empty_run(&own_runs)?).start)).context("no ports are free")?;
        taken.insert(port);
        Ok(port)
    }
}

fn ports_of(run: u16) -> Range<u16> {
    run * RUN..(run * RUN).saturating_add(RUN)
}

/// Drawn at random, which makes it unlikely to be that of a grid that is down.
fn empty_run(own_runs: &BTreeSet<u16>) -> Option<u16> {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let ephemeral = range.split_whitespace().next().and_then(|first| first.parse::<u16>().ok());
    // If the kernel has been given nearly all ports, there is no keeping out of its way.
    let runs = LOWEST / RUN..ephemeral.filter(|&first| first >= LOWEST + 64 * RUN).unwrap_or(USUAL_EPHEMERAL) / RUN;
    let first = rand::random_range(runs.clone());
    (first..runs.end).chain(runs.start..first).find(|run| !own_runs.contains(run) && ports_of(*run).all(is_free))
}
