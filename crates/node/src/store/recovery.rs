//! What a mount does to a disk's files: it deletes drafts, replays the journal, and settles the disk's id.

use std::{io, sync::Arc};

use gridvault_api::Program;
use gridvault_platform::Files;
use gridvault_protocol::{invariant, limits::Limits, map::DiskId};

use super::{
    Counters, FileName, Life, Promises, Volume, copy_of, generation,
    identity::{self, Identity, read_identity_as},
    journal::{self, Unreplayed, overflow, unread},
    recall, replay,
    space::is_lack_of_space,
    unreadable,
};

pub(super) struct Recovery {
    pub files: Arc<dyn Files>,
    pub label: String,
    pub counters: Arc<Counters>,
    pub limits: Limits,
    /// The id that the disk gets if it needs a new one.
    pub fresh: DiskId,
    /// See [`super::Store::open`].
    pub give_up: Option<FileName>,
    pub program: Program,
}

pub(super) struct Recovered {
    pub volume: Volume,
    pub id: DiskId,
    /// The format that the disk is known to bear, or 0.
    pub format: u32,
    pub promises: Promises,
    pub generation: u64,
    pub unreplayed: Unreplayed,
    pub obstacles: unread::Obstacles,
}

impl Recovery {
    pub fn run(self) -> io::Result<Recovered> {
        let volume = self.open()?;
        let first = read_identity_as(&volume, &self.program)?;
        let known = first.map(|identity| identity.disk);
        if known.is_none() && !identity::has_been_a_disk(&volume, &self.files.list()?)? {
            return Err(io::Error::new(io::ErrorKind::NotFound, "it is blank"));
        }
        // Leave to take a new id is easier to get than leave to roll back, so it does not count under the old id.
        match self.give_up.filter(|file| *file != FileName::Identity || known.is_none()) {
            Some(file) => unreadable::give_up(&volume, file, &self.limits),
            None => unreadable::stop_before_a_rollback(&volume, known, &self.limits)?,
        }
        let (volume, unreplayed, obstacles) = self.replay(volume)?;
        let made_up = (volume.life().unreadable() == Some(FileName::Identity)).then_some(self.fresh);
        // The journal may have had a new id, or a higher level.
        let last = first.and(read_identity_as(&volume, &self.program)?).or(first);
        let (known, format) = (last.map(|it| it.disk).or(made_up), last.map_or(0, |it| it.format));
        let (id, promises) = identity::keep_or_renew(&volume, known, Identity { format, disk: self.fresh })?;
        overflow::allocate(&volume, true);
        volume.adjust_ballast();
        if volume.life() == Life::Serving && !volume.takes_commits(FileName::Draft(self.fresh.0)) {
            volume.overflow_if_possible();
        }
        Ok(Recovered { generation: generation::load(&volume)?, volume, id, format, promises, unreplayed, obstacles })
    }

    fn open(&self) -> io::Result<Volume> {
        self.files.reopen();
        Ok(Volume::open(self.files.clone(), self.counters.clone())?.labelled(&self.label))
    }

    /// A disk that cannot apply its journal is opened anew as read-only, and shows the journal's edits from memory.
    fn replay(&self, tried: Volume) -> io::Result<(Volume, Unreplayed, unread::Obstacles)> {
        let limits = &self.limits;
        let replayed = tried.drafts().try_for_each(|draft| tried.remove(draft)).and_then(|()| replay(&tried, limits));
        let obstacles = replayed.and_then(|()| unread::take_back(&tried, limits));
        let Some((reason, failure)) = tried.life().stopped().zip(tried.failure().map(copy_of)) else {
            return Ok((tried, Unreplayed::default(), obstacles?));
        };
        let volume = self.open()?;
        if is_lack_of_space(&failure) {
            volume.overflow_if_possible();
        }
        if !volume.is_overflowing() {
            volume.stop(reason, failure);
        } else if let Err(error) = journal::secure(&volume, limits) {
            volume.fail(error);
        }
        invariant!("R4", volume.life() != Life::Serving, "a journal would be overwritten before its replay");
        gridvault_protocol::mark("a mount without a replay");
        let (unreplayed, obstacles) = (recall(&volume, limits)?, unread::untried(&volume));
        Ok((volume, unreplayed, obstacles))
    }
}
