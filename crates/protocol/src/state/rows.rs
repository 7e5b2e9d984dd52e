//! The tables of a [`State`] that can grow large, as rows. A checkpoint stores them a page at a time, so that what is
//! left of the state fits into one frame of a bounded size (R19).

use std::sync::Arc;

use gridvault_api::{Expectation, Level, Serial};
use gridvault_block::Address;
use serde::{Deserialize, Serialize};

use super::{Container, Damage, JobPart, SiteChange, State, roots::RootRow, trails::TrailRow};
use crate::{
    manifest::{ContainerId, PossibleHolders},
    map::Position,
};

#[derive(Serialize, Deserialize)]
pub enum StateRow {
    Root(Box<RootRow>),
    Container(ContainerId, Container),
    Damaged(Address, Damage),
    PresumedLost(Address, PossibleHolders),
    Job(Arc<JobPart>),
    Expectation(Serial, Expectation),
    JobsAreRecalled,
    Trail(TrailRow),
    ConvertsThrough(Position),
    /// A state that has no such row is at [`Level::FIRST`].
    Level(Level),
    /// No level has this row. It keeps the numbers of those that follow.
    Unused,
    Site(SiteChange),
}

impl State {
    /// Empties the large tables, and yields their rows. [`Self::restore`] puts them back.
    pub fn take_rows(&mut self) -> impl Iterator<Item = StateRow> + Send + use<> {
        let containers = std::mem::take(&mut self.index.containers).into_iter();
        let damaged = std::mem::take(&mut self.index.damaged).into_iter();
        let presumed_lost = std::mem::take(&mut self.index.presumed_lost).into_iter();
        let jobs = std::mem::take(&mut self.roots.jobs);
        let converts_through = Some(std::mem::take(&mut self.converts_through)).filter(|it| *it != Position::default());
        let level = std::mem::take(&mut self.level);
        (self.roots.take_rows().map(|row| StateRow::Root(row.into())))
            .chain(jobs.expectations.clone().into_iter().map(|(token, it)| StateRow::Expectation(token, it)))
            .chain(jobs.are_recalled.then_some(StateRow::JobsAreRecalled))
            .chain(converts_through.map(StateRow::ConvertsThrough))
            .chain((level > Level::FIRST).then_some(StateRow::Level(level)))
            .chain(jobs.sites.rows().into_iter().map(StateRow::Site))
            .chain(jobs.into_parts().map(StateRow::Job))
            .chain(std::mem::take(&mut self.trails).into_rows().map(StateRow::Trail))
            .chain(containers.map(|(id, container)| StateRow::Container(id, container)))
            .chain(damaged.map(|(address, damage)| StateRow::Damaged(address, damage)))
            .chain(presumed_lost.map(|(address, possible_holders)| StateRow::PresumedLost(address, possible_holders)))
    }

    pub fn restore(&mut self, row: StateRow) {
        match row {
            StateRow::Root(row) => {
                if row.has_an_old_format() {
                    self.converts_through = self.position.next();
                }
                self.roots.restore(*row);
            }
            StateRow::Trail(row) => self.trails.restore(row),
            StateRow::ConvertsThrough(position) => self.converts_through = position,
            StateRow::JobsAreRecalled => self.roots.jobs.are_recalled = true,
            StateRow::Site(row) => self.roots.jobs.sites.change(&row, u64::MAX),
            StateRow::Job(part) => self.roots.jobs.insert(part),
            StateRow::Expectation(token, it) => _ = self.roots.jobs.expectations.insert(token, it),
            StateRow::Level(level) => self.level = level,
            StateRow::Unused => {}
            StateRow::Container(id, container) => drop(self.index.containers.insert(id, container)),
            StateRow::Damaged(address, damage) => drop(self.index.damaged.insert(address, damage)),
            StateRow::PresumedLost(address, possible_holders) => {
                drop(self.index.presumed_lost.insert(address, possible_holders))
            }
        }
    }
}
