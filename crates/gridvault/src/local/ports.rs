//! Finds ports that are free, and likely to stay free while their process is stopped.
//!
//! The ports lie below the kernel's ephemeral range. A grid takes them in runs of 64, and takes only a run in which no
//! port is in use. So while one process of a run is alive, no other grid takes the ports of the stopped processes, and
//! no client reaches the wrong grid.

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
/// The start of the kernel's ephemeral range, unless it has been changed.
const USUAL_EPHEMERAL: u16 = 32768;
/// How long to wait for the lock, before its holder is assumed to be frozen.
const LOCK_TIMEOUT: Duration = Duration::from_secs(60);

pub fn endpoint(port: u16) -> String {
    format!("{}:{port}", Ipv4Addr::LOCALHOST)
}

pub fn is_free(port: u16) -> bool {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
}

/// A machine-wide lock on choosing ports, for grids that start together. Hold it until the ports are bound.
pub struct PortLock {
    /// The lock is an abstract socket. Its name has the same scope as a port, and is freed when its process ends.
    _name: Option<UnixDatagram>,
}

impl PortLock {
    pub fn take() -> Self {
        let started = Instant::now();
        loop {
            match SocketAddr::from_abstract_name("gridvault-local-ports")
                .and_then(|name| UnixDatagram::bind_addr(&name))
            {
                Err(error) if error.kind() == std::io::ErrorKind::AddrInUse && started.elapsed() < LOCK_TIMEOUT => {
                    std::thread::sleep(Duration::from_millis(10));
                }
                outcome => return Self { _name: outcome.ok() },
            }
        }
    }

    /// Chooses a free port, in one of the grid's own runs if possible, and adds it to `taken`.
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

/// Finds a run of unused ports. The search starts at random, which makes a clash with a stopped grid unlikely.
fn empty_run(own_runs: &BTreeSet<u16>) -> Option<u16> {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let ephemeral = range.split_whitespace().next().and_then(|first| first.parse::<u16>().ok());
    // If the ephemeral range covers nearly all ports, it cannot be avoided.
    let runs = LOWEST / RUN..ephemeral.filter(|&first| first >= LOWEST + 64 * RUN).unwrap_or(USUAL_EPHEMERAL) / RUN;
    let first = rand::random_range(runs.clone());
    (first..runs.end).chain(runs.start..first).find(|run| !own_runs.contains(run) && ports_of(*run).all(is_free))
}
