//! Finds the processes that a step has started.
//!
//! `timeout` makes a process group of its own, and `su -c` a session. So a step owns its own session, and each one that a
//! process of those has begun.

use std::{collections::HashSet, fs};

use rustix::process::Pid;

pub struct Offspring {
    /// They are remembered, since nothing leads to a session once its parent has ended.
    sessions: HashSet<i32>,
}

struct Process {
    id: i32,
    parent: i32,
    group: i32,
    session: i32,
}

impl Offspring {
    pub fn of(session: i32) -> Self {
        Self { sessions: [session].into() }
    }

    /// The process groups that still run.
    pub fn groups(&mut self) -> HashSet<Pid> {
        let all = Vec::from_iter(fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(Process::read));
        loop {
            let own = Vec::from_iter(all.iter().filter(|it| self.sessions.contains(&it.session)));
            let (ids, known) = (HashSet::<_>::from_iter(own.iter().map(|it| it.id)), self.sessions.len());
            self.sessions.extend(all.iter().filter(|it| ids.contains(&it.parent)).map(|it| it.session));
            if self.sessions.len() == known {
                return own.iter().filter_map(|it| Pid::from_raw(it.group)).collect();
            }
        }
    }
}

/// The processes below this one that still run, apart from those that are `spared` and all below them.
pub fn descendants(spared: &[Pid]) -> std::io::Result<Vec<Pid>> {
    let mut all = Vec::from_iter(fs::read_dir("/proc")?.flatten().filter_map(|it| Process::read_any(&it)));
    all.retain(|(id, _)| !spared.iter().any(|pid| pid.as_raw_pid() == *id));
    let (mut found, mut searched) = (vec![rustix::process::getpid().as_raw_pid()], 0);
    while let Some(&parent) = found.get(searched) {
        found.extend(all.extract_if(.., |(_, own)| *own == parent).map(|(id, _)| id));
        searched += 1;
    }
    Ok(found.into_iter().skip(1).filter_map(Pid::from_raw).collect())
}

impl Process {
    /// Its id and its parent's, also if its group or session lies outside this namespace. `None` if it has ended.
    fn read_any(folder: &fs::DirEntry) -> Option<(i32, i32)> {
        let stat = fs::read(folder.path().join("stat")).ok()?;
        let mut fields = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?.split_whitespace();
        fields.next().filter(|state| !matches!(*state, "Z" | "X"))?;
        Some((folder.file_name().to_str()?.parse().ok()?, fields.next()?.parse().ok()?))
    }

    /// `None` if it has ended.
    fn read(folder: fs::DirEntry) -> Option<Self> {
        let id = folder.file_name().to_str()?.parse().ok()?;
        let stat = fs::read(folder.path().join("stat")).ok()?;
        let after_name = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
        let mut fields = after_name.split_whitespace();
        fields.next().filter(|state| !matches!(*state, "Z" | "X"))?;
        let mut number = || fields.next()?.parse().ok().filter(|number| *number > 0);
        Some(Self { id, parent: number()?, group: number()?, session: number()? })
    }
}
