//! The kinds of fault: how each is done, and how it is undone.

use anyhow::Result;
use nix::sys::signal::Signal;
use rand::prelude::*;

use super::{
    disks,
    grid::{Grid, INNER_PORTS, Role},
    network,
    sandbox::Abilities,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Kill nodes, and start them again later
    Kill,
    /// Kill nodes, and start them again at once
    Restart,
    /// Stop nodes in their tracks, and let them go on later
    Freeze,
    /// Nodes return with an empty disk
    Empty,
    /// Nodes return with their disk as it was some time ago
    Old,
    /// Containers rot under running nodes
    Rot,
    /// Any file rots while its node is down
    Decay,
    /// The file systems under nodes fill up
    Full,
    /// Cut nodes off from everything
    Isolate,
    /// Cut nodes and a coordinator off from the rest of the grid, but not from clients or one another
    Partition,
    /// Nodes cannot be called, or cannot call, or lose all that they send
    OneWay,
    /// Cut nodes off from some of the others, or only from the coordinators
    Partial,
    /// Cut nodes off from all the others, but not from coordinators or clients
    Estrange,
    /// Nodes lose some of their packets
    Loss,
    /// What is sent to nodes is delayed
    Delay,
    /// The wall clocks of many nodes and coordinators jump, by up to a year either way
    Clock,
    /// The same for four nodes, which must move no lock's end
    Skew,
    /// Kill or freeze the active coordinator
    Coordinator,
    /// The active coordinator cannot be called, or its link to the nodes loses full-size packets
    Unheeded,
    /// A node dies, and the coordinators' clocks are briefly ahead. Then etcd keeps stalling, and they keep restarting
    Stutter,
    /// Kill all coordinators
    Headless,
    /// Kill or freeze two of the three etcd members
    Quorum,
    /// Add a node
    Add,
    /// Drain a node, and then destroy it
    Drain,
    /// Kill all nodes but 11 peers of one supernode, which must then acknowledge nothing
    Eleven,
    /// Kill every process at once
    Blackout,
    /// etcd returns with an old copy of its data, and the registry is rebuilt
    OldRegistry,
    /// etcd returns with no data, and the registry is rebuilt
    LostRegistry,
    /// Kill four or five peers of one supernode, forget them with `--accept-data-loss`, and start them again later
    GiveUp,
    /// Two nodes return with each other's disk, while a third is down
    Swap,
}

impl Kind {
    /// Its victims count among the three nodes that may be down.
    pub fn downs_nodes(self) -> bool {
        use Kind::*;
        !self.comes_alone()
            && !matches!(self, Clock | Skew | Coordinator | Unheeded | Headless | Quorum | Add | Drain | Blackout)
    }

    /// It has a course of its own, and is no part of a bout.
    pub fn comes_alone(self) -> bool {
        matches!(
            self,
            Self::Eleven | Self::OldRegistry | Self::LostRegistry | Self::GiveUp | Self::Swap | Self::Stutter
        )
    }

    /// Without a coordinator nobody takes the place of a node that fails.
    pub fn stops_failover(self) -> bool {
        matches!(self, Self::Headless | Self::Quorum)
    }

    pub fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).map(|value| value.get_name().to_owned()).unwrap_or_default()
    }

    /// What it needs and does not have.
    pub fn lack(self, abilities: &Abilities) -> Option<&'static str> {
        use Kind::*;
        match self {
            Isolate | Partition | OneWay | Partial | Estrange | Loss | Delay | Unheeded if !abilities.network => {
                Some("root and nftables")
            }
            Full if !abilities.mounts => Some("root"),
            Clock | Skew | Stutter if abilities.faketime.is_none() => Some("root and libfaketime"),
            _ => None,
        }
    }
}

pub struct Injury {
    pub kind: Kind,
    pub victims: Vec<usize>,
}

impl Injury {
    /// Returns what was chosen by chance, for the list of faults.
    pub fn inflict(&self, grid: &mut Grid, dice: &mut StdRng) -> Result<String> {
        use Kind::*;
        match self.kind {
            Isolate | Partition | OneWay | Partial | Estrange | Loss | Unheeded => return self.cut(grid, dice),
            Coordinator | Quorum if dice.random() => {
                return self.signal(grid, Signal::SIGSTOP).map(|()| "frozen".into());
            }
            Freeze => self.signal(grid, Signal::SIGSTOP)?,
            Kill | Restart | Empty | Decay | Coordinator | Headless | Quorum | Eleven | Blackout => self.kill(grid)?,
            OldRegistry | LostRegistry | GiveUp | Swap | Stutter => self.kill(grid)?,
            Old | Rot | Full | Delay | Clock | Skew | Add | Drain => {}
        }
        for &victim in &self.victims {
            let process = &grid.processes[victim];
            match self.kind {
                Restart | Add => grid.launch(victim)?,
                Empty | LostRegistry => disks::wipe(&process.disk())?,
                OldRegistry => disks::copy(&old_disk(grid, victim), &process.disk())?,
                // If there is a copy from an earlier fault, it may be the one to come back.
                Old if dice.random::<bool>() | !old_disk(grid, victim).exists() => copy_disk(grid, victim)?,
                Rot => disks::rot(&process.disk(), "container", dice),
                Decay => disks::rot(&process.disk(), "", dice),
                Full => disks::fill(&process.folder)?,
                Delay => network::delay(&process.name, dice.random_range(50..800))?,
                Clock | Skew => {
                    let seconds = [20, 3600, 365 * 86400][dice.random_range(0..3)];
                    grid.set_clock(victim, if dice.random() { seconds } else { -seconds })?;
                }
                _ => {}
            }
        }
        Ok(String::new())
    }

    pub fn heal(&self, grid: &mut Grid) -> Result<()> {
        use Kind::*;
        match self.kind {
            Isolate | Partition | OneWay | Partial | Estrange | Loss | Unheeded => {
                return network::unblock(&self.table());
            }
            Drain => return Ok(()),
            Old => self.kill(grid)?,
            _ => self.signal(grid, Signal::SIGCONT)?,
        }
        for &victim in &self.victims {
            let process = &grid.processes[victim];
            match self.kind {
                Old => disks::copy(&old_disk(grid, victim), &process.disk())?,
                Full => disks::unfill(&process.folder)?,
                Delay => network::undelay(&process.name)?,
                Clock | Skew => {
                    grid.set_clock(victim, 0)?;
                    continue;
                }
                _ => {}
            }
            grid.launch(victim)?;
        }
        Ok(())
    }

    fn signal(&self, grid: &Grid, signal: Signal) -> Result<()> {
        self.victims.iter().try_for_each(|&victim| grid.processes[victim].signal(signal))
    }

    /// All die at the same moment, and only then are waited for.
    fn kill(&self, grid: &mut Grid) -> Result<()> {
        self.signal(grid, Signal::SIGKILL)?;
        self.victims.iter().for_each(|&victim| grid.processes[victim].kill());
        Ok(())
    }

    fn table(&self) -> String {
        format!("cut_{:?}", self.kind)
    }

    fn cut(&self, grid: &Grid, dice: &mut StdRng) -> Result<String> {
        let set = |members: &[usize]| network::set(members.iter().map(|&index| grid.processes[index].address));
        let between =
            |a: &str, b: &str| vec![format!("ip saddr {a} ip daddr {b}"), format!("ip saddr {b} ip daddr {a}")];
        let mut side = self.victims.clone();
        if self.kind == Kind::Partition {
            side.extend(grid.all(Role::Coordinator).choose(dice));
        }
        let others: Vec<_> = (0..grid.processes.len()).filter(|index| !side.contains(index)).collect();
        let nodes: Vec<_> = grid.all(Role::Node).into_iter().filter(|node| others.contains(node)).collect();
        let (near, far) = (set(&side), set(&others));
        let (how, matches) = match (self.kind, dice.random_range(0..3)) {
            (Kind::Isolate, _) => (String::new(), between(&near, "0.0.0.0/0")),
            (Kind::Partition, _) => {
                (format!("with {}", names(grid, &side[self.victims.len()..])), between(&near, &far))
            }
            (Kind::Unheeded, 1..) => {
                let large = between(&near, &set(&nodes)).into_iter().map(|it| it + " meta length > 1400");
                ("loses large packets".into(), large.collect())
            }
            (Kind::OneWay | Kind::Unheeded, 0) => {
                ("cannot be called".into(), vec![format!("ip daddr {near} tcp dport {INNER_PORTS}")])
            }
            (Kind::OneWay, 1) => ("cannot call".into(), vec![format!("ip saddr {near} tcp dport {INNER_PORTS}")]),
            (Kind::OneWay, _) => ("is not heard".into(), vec![format!("ip saddr {near} ip daddr {far}")]),
            (Kind::Estrange, _) => (String::new(), between(&near, &set(&nodes))),
            (Kind::Partial, 0) => ("from the coordinators".into(), between(&near, &set(&grid.all(Role::Coordinator)))),
            (Kind::Partial, _) => {
                let some: Vec<_> = nodes.sample(dice, 5).copied().collect();
                (format!("from {}", names(grid, &some)), between(&near, &set(&some)))
            }
            (_, roll) => {
                let percent = [2, 10, 30][roll];
                let lossy = |packets| format!("{packets} numgen random mod 100 < {percent}");
                (format!("{percent}%"), between(&near, "0.0.0.0/0").into_iter().map(lossy).collect())
            }
        };
        network::block(&self.table(), &matches)?;
        Ok(how)
    }
}

pub fn names(grid: &Grid, members: &[usize]) -> String {
    members.iter().map(|&index| grid.processes[index].name.as_str()).collect::<Vec<_>>().join(" ")
}

fn old_disk(grid: &Grid, node: usize) -> std::path::PathBuf {
    grid.folder.join("data").join(format!("{}.old", grid.processes[node].name))
}

/// Both nodes must be stopped. Their old copies are dropped, since a rollback to one would clone the other's disk.
pub fn swap_disks(grid: &Grid, first: usize, second: usize) -> Result<()> {
    for node in [first, second] {
        disks::copy(&grid.processes[node].disk(), &old_disk(grid, node))?;
    }
    for (from, to) in [(first, second), (second, first)] {
        disks::copy(&old_disk(grid, from), &grid.processes[to].disk())?;
        std::fs::remove_dir_all(old_disk(grid, from))?;
    }
    Ok(())
}

/// Takes the copy that the node may later be rolled back to.
pub fn copy_disk(grid: &Grid, node: usize) -> Result<()> {
    let process = &grid.processes[node];
    process.signal(Signal::SIGSTOP)?;
    // A rename that was under way may still take a file from under the first try.
    let copy = || disks::copy(&process.disk(), &old_disk(grid, node));
    copy().or_else(|_| copy())?;
    process.signal(Signal::SIGCONT)
}
