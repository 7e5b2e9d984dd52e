//! Starts the members of a local grid.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    fs::{self, DirBuilder},
    io::{Read, Write},
    net::{Ipv4Addr, TcpStream},
    os::unix::fs::DirBuilderExt,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::Context;
use serde::Serialize;

use super::{
    etcd,
    grid::{GATEWAY_PORT, Grid, Member, PEER_PORT, Role, S3_PORT},
    ports::{self, PortLock},
    process::{self, Process},
};
use crate::{
    commands::console::note,
    daemon::{coordinator, node, s3, security::SecurityOptions},
    disk,
};

const BIND_TIMEOUT: Duration = Duration::from_secs(20);
/// How long to wait for a node to recover its disks. After that it is left to finish in the background.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

/// Starts stopped members, and waits until they listen. Returns a message for each that has ended instead.
pub fn start(grid: &mut Grid, names: &[String]) -> anyhow::Result<Vec<String>> {
    let chosen: Vec<usize> = (0..grid.members().len()).filter(|&at| names.contains(&grid.members()[at].name)).collect();
    for member in chosen.iter().map(|&at| &grid.members()[at]).filter(|member| member.role == Role::Etcd) {
        etcd::prepare(grid, member)?;
    }
    let predecessors = chosen.iter().filter_map(|&at| grid.members()[at].process.as_ref());
    process::wait_until_gone(&predecessors.filter(|old| old.is_dying()).collect::<Vec<_>>(), BIND_TIMEOUT);

    let port_lock = PortLock::take();
    assign_ports(grid, &chosen, &port_lock)?;
    grid.save()?;
    chosen.iter().try_for_each(|&at| grid.certify(&grid.members()[at]))?;
    let spawned = chosen.iter().try_for_each(|&at| {
        let member = &grid.members()[at];
        let process = spawn(grid, member).with_context(|| format!("cannot start {}", member.name))?;
        grid.members_mut()[at].process = Some(process);
        anyhow::Ok(())
    });
    // Save even after a failure, or `down` would not know about the processes that did start.
    grid.save().and(spawned)?;
    let started: Vec<&Member> = chosen.iter().map(|&at| &grid.members()[at]).collect();
    wait_for_each(&started, BIND_TIMEOUT, |member| member.ports.iter().all(|&port| connect(port).is_some()));
    drop(port_lock);

    wait_for_each(&started, RECOVERY_TIMEOUT, |member| {
        member.role != Role::Node || answers(member.ports[GATEWAY_PORT]) || waits_for_a_disk(grid, member)
    });
    Ok(started.iter().filter(|member| member.pid().is_none()).map(|member| exit_report(grid, member)).collect())
}

/// Makes the nodes' blank folders disks. A node can start without a folder that is refused.
pub fn init_disks(grid: &Grid, nodes: &[String]) -> anyhow::Result<()> {
    let folders = grid.named(nodes)?.into_iter().flat_map(|node| node_options(grid, node).disks);
    for folder in folders.filter(|folder| !disk::has_identity(folder)) {
        if let Err(refusal) = disk::init(&folder, true) {
            note(format_args!("{refusal:#}"));
        }
    }
    Ok(())
}

/// Says so if all of a node's folders are missing or blank.
fn waits_for_a_disk(grid: &Grid, node: &Member) -> bool {
    let folders = node_options(grid, node).disks;
    let has_files = |folder: &PathBuf| {
        fs::read_dir(folder).is_ok_and(|entries| entries.flatten().any(|entry| entry.file_name() != "lost+found"))
    };
    let waits = !folders.iter().any(has_files);
    if waits {
        let folder = folders[0].display();
        note(format_args!("{} waits for a disk. For a new one: gridvault disk init --force {folder}", node.name));
    }
    waits
}

/// A member keeps its ports unless something else has taken them.
fn assign_ports(grid: &mut Grid, chosen: &[usize], port_lock: &PortLock) -> anyhow::Result<()> {
    let others_run = grid.is_running();
    for &at in chosen {
        let member = &mut grid.members_mut()[at];
        if !member.ports.iter().all(|&port| ports::is_free(port)) {
            note(format_args!("{} moves to other ports, since its own have been taken.", member.name));
            if others_run && matches!(member.role, Role::Coordinator | Role::Etcd) {
                note("The processes that are running will not find it before `gridvault local down` and `up`.");
            }
            member.ports.clear();
        }
    }
    let mut taken: BTreeSet<u16> = grid.members().iter().flat_map(|member| member.ports.clone()).collect();
    for &at in chosen {
        let member = &mut grid.members_mut()[at];
        while member.ports.len() < member.role.ports() {
            member.ports.push(port_lock.choose(&mut taken)?);
        }
    }
    Ok(())
}

fn spawn(grid: &Grid, member: &Member) -> anyhow::Result<Process> {
    DirBuilder::new().recursive(true).mode(0o700).create(grid.data(member))?;
    let command = match member.role {
        Role::Node => daemon(grid, member, &node_options(grid, member))?,
        Role::Coordinator => daemon(grid, member, &coordinator_options(grid, member))?,
        Role::S3 => daemon(grid, member, &s3_options(grid, member))?,
        Role::Etcd => etcd::command(grid, member),
    };
    Process::spawn(&command, &grid.working_folder(), &grid.log(member))
}

fn daemon(grid: &Grid, member: &Member, options: &impl Serialize) -> anyhow::Result<Vec<OsString>> {
    fs::write(grid.config(member), toml::to_string_pretty(options)?)?;
    Ok(vec![std::env::current_exe()?.into(), member.role.name().into(), "run".into(), grid.config(member).into()])
}

fn security(grid: &Grid, member: &Member) -> SecurityOptions {
    SecurityOptions { credentials: grid.credentials(member), insecure: grid.options().insecure }
}

fn node_options(grid: &Grid, member: &Member) -> node::Options {
    let options = grid.options();
    let disks = 1..=options.disks_per_node.map_or(1, u8::from);
    let host = options.hosts.map_or(member.index, |hosts| member.index % hosts);
    node::Options {
        name: Some(member.name.clone()),
        disks: disks.map(|disk| grid.data(member).join(format!("disk-{disk}"))).collect(),
        capacity: options.node_capacity,
        coordinators: grid.with_role(Role::Coordinator).map(|other| other.endpoint(PEER_PORT)).collect(),
        peer_listen: Some(member.endpoint(PEER_PORT)),
        gateway_listen: Some(member.endpoint(GATEWAY_PORT)),
        monitor_listen: Some(member.monitor()),
        security: security(grid, member),
        host: options.hosts.or(options.racks).map(|_| format!("host-{}", host + 1)),
        rack: options.racks.map(|racks| format!("rack-{}", host % racks + 1)),
        // Half of the node's share of the cores, since hashing, erasure coding and disk I/O have their own threads.
        threads: Some((gridvault_os::cores() / 2 / grid.with_role(Role::Node).count()).clamp(1, 8)),
        ..node::Options::default()
    }
}

pub fn coordinator_options(grid: &Grid, member: &Member) -> coordinator::Options {
    coordinator::Options {
        name: Some(member.name.clone()),
        listen: Some(member.endpoint(PEER_PORT)),
        monitor_listen: Some(member.monitor()),
        security: security(grid, member),
        form_at: Some(grid.with_role(Role::Node).count()),
        registry: registry(grid, member),
        settings: grid.options().settings.clone(),
    }
}

fn s3_options(grid: &Grid, member: &Member) -> s3::Options {
    s3::Options {
        listen: Some(member.endpoint(S3_PORT)),
        gateways: grid.with_role(Role::Node).map(|node| node.endpoint(GATEWAY_PORT)).collect(),
        security: security(grid, member),
        // Plain HTTP, since each S3 tool has its own way to trust a private authority. A request's signature does not
        // reveal the secret.
        plain: Some(true),
        // The endpoint exits when the folder is removed, since `local ls --json` does not list it for scripts to kill.
        end_with: Some(grid.config(member)),
        ..s3::Options::default()
    }
}

fn registry(grid: &Grid, coordinator: &Member) -> coordinator::RegistryOptions {
    coordinator::RegistryOptions {
        folder: (!grid.has_etcd()).then(|| grid.data(coordinator)),
        etcd: grid.with_role(Role::Etcd).map(|member| member.endpoint(PEER_PORT)).collect(),
        etcd_prefix: None,
    }
}

fn wait_for_each(members: &[&Member], timeout: Duration, is_ready: impl Fn(&Member) -> bool) {
    let started = Instant::now();
    for member in members {
        while member.pid().is_some() && !is_ready(member) && started.elapsed() < timeout {
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

fn connect(port: u16) -> Option<TcpStream> {
    TcpStream::connect_timeout(&(Ipv4Addr::LOCALHOST, port).into(), Duration::from_secs(1)).ok()
}

/// Whether the gateway answers. It replies even to invalid bytes, but only once its node has opened its disks.
fn answers(port: u16) -> bool {
    connect(port).is_some_and(|mut gateway| {
        gateway
            .set_read_timeout(Some(Duration::from_secs(1)))
            .and_then(|()| gateway.write_all(&[0; 5]))
            .and_then(|()| gateway.read_exact(&mut [0]))
            .is_ok()
    })
}

pub fn exit_report(grid: &Grid, member: &Member) -> String {
    let log = fs::read(grid.log(member)).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let lines: Vec<&str> = log.lines().collect();
    let last = lines[lines.len().saturating_sub(4)..].join("\n  ");
    format!("{} has ended. The last lines of {} are:\n  {last}", member.name, grid.log(member).display())
}
