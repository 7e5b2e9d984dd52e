//! What the supernode that keeps the tokens knows of other sites: twins, the domains that follow theirs, and the marks that syncs have left.

use std::collections::BTreeMap;

use gridvault_api::{Error, Following, Result, Serial, SiteCommand, Sites, SyncMark, Twin};
use gridvault_block::{Domain, Salt};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{JobChange, State};

/// A record of the log, and a row of a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SiteChange {
    Pair(Serial, Twin),
    Marks(Vec<SyncMark>),
    Follow(Following),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct SiteTable {
    pub(super) twins: OrdMap<Serial, Twin>,
    /// See [`Following::source`].
    pub followed: OrdMap<Domain, Salt>,
    /// By domain and source.
    marks: OrdMap<(Domain, [u8; 16]), SyncMark>,
}

impl SiteTable {
    /// A mark that comes late undoes no newer one. One from after `now_ms` was dated by wrong clocks, and gives way to any.
    pub(super) fn change(&mut self, change: &SiteChange, now_ms: u64) {
        match change {
            SiteChange::Pair(token, twin) => _ = self.twins.insert(*token, *twin),
            SiteChange::Follow(Following { domain, source: Some(source), .. }) => {
                _ = self.followed.insert(*domain, *source)
            }
            SiteChange::Follow(Following { domain, .. }) => _ = self.followed.remove(domain),
            SiteChange::Marks(marks) => {
                for mark in marks {
                    let (name, time_ms) = ((mark.domain, mark.source.0), mark.time_ms.min(now_ms));
                    if self.marks.get(&name).is_none_or(|old| old.time_ms <= time_ms || old.time_ms > now_ms) {
                        self.marks.insert(name, SyncMark { time_ms, ..*mark });
                    }
                }
            }
        }
    }

    /// Refuses a change that somebody else's has overtaken. One that has been made may be made again.
    pub(super) fn admits(&self, Following { domain, source, was, .. }: &Following) -> Result<()> {
        match [source, was].contains(&&self.followed.get(domain).copied()) {
            true => Ok(()),
            false => Err(Error::Invalid("somebody else has just changed which domain this one follows".into())),
        }
    }

    pub(super) fn forget(&mut self, domains: &[Domain]) {
        domains.iter().for_each(|domain| _ = self.followed.remove(domain));
        let gone = domains.iter().flat_map(|domain| self.marks_of(*domain)).map(|it| (it.domain, it.source.0));
        Vec::from_iter(gone).iter().for_each(|name| _ = self.marks.remove(name));
    }

    pub(super) fn pairs(&self) -> impl Iterator<Item = SiteChange> {
        self.twins.iter().map(|(token, twin)| SiteChange::Pair(*token, *twin))
    }

    pub(super) fn rows(&self) -> Vec<SiteChange> {
        let marks = Vec::from_iter(self.marks.values().copied());
        let following = |(&domain, &source)| Following { domain, name: None, source: Some(source), was: None };
        let followers = self.followed.iter().map(following).map(SiteChange::Follow);
        self.pairs()
            .chain(followers)
            .chain(marks.chunks(SiteCommand::MAX_ITEMS / 10).map(|it| SiteChange::Marks(it.to_vec())))
            .collect()
    }

    fn marks_of(&self, domain: Domain) -> impl Iterator<Item = &SyncMark> {
        self.marks.range((domain, [0; 16])..=(domain, [u8::MAX; 16])).map(|(_, mark)| mark)
    }

    /// All twins, and the marks of one domain or of all.
    pub fn read(&self, readable: Domain) -> Sites {
        let of_grids = BTreeMap::from_iter(self.marks_of(Domain::ANY).map(|mark| (mark.grid, mark.time_ms)));
        let dated = |mark: &SyncMark| {
            let confirmed_ms = mark.in_step.and(of_grids.get(&mark.grid).copied()).unwrap_or(0);
            SyncMark { time_ms: mark.time_ms.max(confirmed_ms), ..*mark }
        };
        let marks = match readable {
            Domain::ANY => self.marks.values().map(dated).collect(),
            domain => self.marks_of(domain).map(dated).collect(),
        };
        Sites { twins: self.twins.clone().into_iter().collect(), marks, ..Sites::default() }
    }
}

impl State {
    /// A domain that follows another gets its name in the same step, so that no sync takes it for an original.
    pub(super) fn change_jobs(&mut self, change: &JobChange, time_ms: u64) -> Result<bool> {
        if let JobChange::Site(SiteChange::Follow(following)) = change {
            self.roots.jobs.sites.admits(following)?;
            following.name.iter().try_for_each(|name| self.tokens.name(name, following.domain))?;
        }
        self.roots.jobs.change(change, time_ms)
    }
}

#[cfg(test)]
mod tests {
    use gridvault_api::InStep;

    use super::*;

    #[test]
    fn a_run_dates_only_the_domains_that_are_in_step_and_no_late_or_misdated_mark_stays() {
        let in_step = Some(InStep { state: 1, until_ms: 2, deletions: false, returns: true });
        let heard = |domain, time_ms, in_step| SyncMark {
            domain,
            grid: 7,
            source: Salt([1; 16]),
            time_ms,
            has_jobs: true,
            in_step,
        };
        let (good, behind, mut table) = (Domain(1), Domain(2), SiteTable::default());
        let mut note = |marks: &[SyncMark], now_ms| {
            table.change(&SiteChange::Marks(marks.to_vec()), now_ms);
            let mut restored = SiteTable::default();
            table.rows().iter().for_each(|row| restored.change(row, u64::MAX));
            assert_eq!(restored, table);
            [good, behind].map(|domain| table.read(domain).synced_ms(true)[&(domain, 7)])
        };
        assert_eq!(
            note(&[heard(good, 10, in_step), heard(behind, 10, None), heard(Domain::ANY, 20, None)], 25),
            [20, 10]
        );
        assert_eq!(note(&[heard(good, 5, None), heard(behind, 999, None)], 30), [20, 30]);
        assert_eq!(note(&[heard(behind, 12, None)], 15), [20, 12]);
    }
}
