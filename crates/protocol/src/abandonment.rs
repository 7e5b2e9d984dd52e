//! What the map remembers of abandoned supernodes, and what follows from that for garbage collection (R22).
//!
//! An abandoned supernode takes its references with it, so the counts of all other blocks are too high. And other blocks
//! still point at its own, which may be written again at any time. Both are met in one way: a round *recounts*. It marks
//! from the roots, passes over what is missing, and takes no notice of the old counts. Rounds do that until nothing is
//! missing any more, because it has been written again or the backups that needed it have been deleted.
//!
//! A round that keeps aborting has met a missing block or a wrong count too, and is mended in the same way (R18).

use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc, time::Duration};

use gridvault_api::{Abandoned, Serial, Version};
use gridvault_block::{Address, Epoch};
use serde::{Deserialize, Serialize};

use crate::{
    manifest::Record,
    map::{Position, Supernode, Term},
    prefix::Prefix,
    round::{Orphans, Recounting},
    state::{ADMIN_ADDRESS, JobChange, Tokens},
};

/// For how long blocks are kept that no root reaches after an abandonment. Disks that return and `sync` need them.
pub const KEEP_ORPHANS: Duration = Duration::from_secs(30 * 24 * 3600);
/// A receipt of epoch *e* can be used until *e + 1*, and what was written with it is counted by the round of *e + 2*.
const RECEIPTS_COUNTED_AFTER: u64 = 2;
/// What salvaged schedules and jobs may take in the map: some 20,000 of the former, or 2,000 of the latter.
const MAX_SALVAGED_JOB_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abandonment {
    pub prefix: Prefix,
    /// The first term of the supernode's new [life](Term::life).
    pub term: Term,
    pub time_ms: u64,
    pub epoch: Epoch,
    /// Its keys' versions go on above this.
    pub version_floor: Version,
    /// The tokens that may have been issued, and of which no record is left. They count as revoked.
    pub lost_tokens: Option<RangeInclusive<Serial>>,
}

impl Abandonment {
    /// Whether the grid has gone on without what a disk has written to `chain`, up to `position`.
    pub fn drops(&self, chain: Prefix, position: Position) -> bool {
        self.prefix.overlaps(chain) && position != Position::default() && position.term.life() < self.term.life()
    }
}

/// From an epoch on, blocks under a prefix may be missing, and the counts of all others may be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub prefix: Prefix,
    pub time_ms: u64,
    pub epoch: Epoch,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Abandonments {
    /// These stay for good, since a disk may return at any time.
    all: Vec<Abandonment>,
    /// The last epoch whose round is known to need a recount.
    recount_through: Epoch,
    /// The epoch whose round condemns the orphans. `None` while they are kept.
    orphans_freed_in: Option<Epoch>,
    /// The tokens and domains that have been salvaged, until the new chain has them.
    pub(crate) tokens: Option<Tokens>,
    /// The schedules and jobs that have been salvaged, likewise.
    pub(crate) jobs: Vec<JobChange>,
    /// The supernodes that may lack some of the jobs that they had, each with the [life](Term::life) that had them.
    pub lacking_jobs: BTreeSet<(Prefix, u8)>,
    /// The supernodes in which rounds have aborted. Level 13 [stores](crate::stored::levelled) them.
    #[serde(skip)]
    pub(crate) aborts: Vec<Gap>,
}

/// The layout in the map's format 6.
#[derive(Default, Deserialize)]
pub(crate) struct Abandonments6(Vec<Abandonment>, Epoch, Option<Epoch>, Option<Tokens>);

impl From<Abandonments6> for Abandonments {
    fn from(Abandonments6(all, recount_through, orphans_freed_in, tokens): Abandonments6) -> Self {
        Self { all, recount_through, orphans_freed_in, tokens, ..Self::default() }
    }
}

/// The layout in the map's format 7.
#[derive(Deserialize)]
pub(crate) struct Abandonments7(Abandonments6, Vec<JobChange>);

impl From<Abandonments7> for Abandonments {
    fn from(Abandonments7(earlier, jobs): Abandonments7) -> Self {
        Self { jobs, ..earlier.into() }
    }
}

impl Abandonments {
    pub fn all(&self) -> &[Abandonment] {
        &self.all
    }

    pub(crate) fn add(&mut self, abandonment: Abandonment) {
        self.note_missing_blocks(abandonment.epoch);
        self.orphans_freed_in = None;
        self.all.push(abandonment);
    }

    /// Has rounds recount, from the one that has aborted on. It needs level 13.
    pub fn note_abort(&mut self, gap: Gap) {
        self.note_missing_blocks(gap.epoch);
        self.orphans_freed_in = None;
        self.aborts.push(gap);
    }

    /// Whether a recount that passes over this supernode's missing blocks has been ordered in `epoch`.
    pub fn has_aborted_in(&self, prefix: Prefix, epoch: Epoch) -> bool {
        self.aborts.iter().any(|it| (it.prefix, it.epoch) == (prefix, epoch))
    }

    fn gaps(&self) -> impl Iterator<Item = Gap> {
        let abandoned =
            self.all.iter().map(|&Abandonment { prefix, time_ms, epoch, .. }| Gap { prefix, time_ms, epoch });
        abandoned.chain(self.aborts.iter().copied())
    }

    /// Takes in the abandonments of another branch of the map. To this branch's rounds, they happen in `epoch`.
    pub(crate) fn merge(&mut self, other: &Self, epoch: Epoch) {
        for theirs in &other.all {
            if !self.all.iter().any(|ours| (ours.prefix, ours.term) == (theirs.prefix, theirs.term)) {
                self.add(Abandonment { epoch, ..theirs.clone() });
                self.tokens = other.tokens.clone().or(self.tokens.take());
                self.jobs.clone_from(&other.jobs);
                self.lacking_jobs.extend(&other.lacking_jobs);
            }
        }
        for theirs in &other.aborts {
            if !self.aborts.iter().any(|ours| (ours.prefix, ours.time_ms) == (theirs.prefix, theirs.time_ms)) {
                self.note_abort(Gap { epoch, ..*theirs });
            }
        }
        self.recount_through = self.recount_through.max(other.recount_through);
    }

    pub fn for_callers(&self) -> Vec<Abandoned> {
        self.all.iter().map(|it| Abandoned { prefix: it.prefix.to_string(), time_ms: it.time_ms }).collect()
    }

    pub fn include(&self, address: &Address) -> bool {
        self.all.iter().any(|it| it.prefix.contains(address))
    }

    pub fn have_lost(&self, token: Serial) -> bool {
        self.all.iter().flat_map(|it| &it.lost_tokens).any(|lost| lost.contains(&token))
    }

    /// Keeps as many of these as there is room for, until the new chain has them.
    pub(crate) fn salvage(&mut self, jobs: &[JobChange]) {
        self.jobs.extend_from_slice(jobs);
        let mut bytes = 0;
        self.jobs.retain(|change| {
            bytes += change.bytes();
            bytes <= MAX_SALVAGED_JOB_BYTES
        });
    }

    /// The records with which `supernode`'s chain begins in `epoch`, if it is empty because it has been abandoned.
    pub fn first_records(&self, supernode: &Supernode, epoch: Epoch) -> Vec<Record> {
        let Supernode { prefix, term, start, .. } = *supernode;
        let ours = self.all.iter().rfind(|it| it.prefix.covers(prefix) && it.term.life() == term.life());
        let Some(Abandonment { version_floor, lost_tokens, time_ms, .. }) =
            ours.filter(|_| start == Position::default())
        else {
            return Vec::new();
        };
        let tokens = lost_tokens.as_ref().filter(|_| prefix.contains(&ADMIN_ADDRESS));
        let tokens = tokens.map(|lost| Box::new(self.tokens.clone().unwrap_or_default().skipping_through(*lost.end())));
        let jobs = self.jobs.iter().filter(|change| prefix.contains(&change.home()));
        let jobs =
            jobs.map(|change| Record::Job { change: change.clone().into(), time_ms: *time_ms, audit_event: None });
        [Record::StartOver { epoch, version_floor: *version_floor, tokens }].into_iter().chain(jobs).collect()
    }

    /// Whether in `epoch` some tree may lack blocks that were under `prefix`. That supernode fails every roll call (R10).
    pub fn may_lack_blocks(&self, prefix: Prefix, epoch: Epoch) -> bool {
        epoch <= self.recount_through && self.gaps().any(|it| it.prefix.overlaps(prefix))
    }

    /// The parents of what `epoch`'s round has missed are hits in the next epoch too, and may so get new parents.
    pub fn note_missing_blocks(&mut self, epoch: Epoch) {
        self.recount_through = self.recount_through.max(later(epoch.next(), RECEIPTS_COUNTED_AFTER));
    }

    /// Whether `epoch`'s round may be the first to see what was written with receipts from before an abandonment. Such a
    /// receipt may have relied on a touch that is lost. So the round keeps what it does not reach, and no kill follows it.
    pub fn spare_all_in(&self, epoch: Epoch) -> bool {
        self.last_sparing_epoch().is_some_and(|last| epoch <= last)
    }

    /// From this epoch on no root needs an orphan, so that it would be killed if it were not kept (R17). Until then a root may
    /// be uncounted that was written with receipts from before the last round that made orphans.
    pub fn orphans_unneeded_from(&self) -> Option<Epoch> {
        self.last_sparing_epoch().map(|last| later(last.next(), RECEIPTS_COUNTED_AFTER))
    }

    fn last_sparing_epoch(&self) -> Option<Epoch> {
        self.gaps().map(|it| later(it.epoch, RECEIPTS_COUNTED_AFTER)).max()
    }

    /// How `epoch`'s round recounts, if it does. Within an epoch, only another gap changes that.
    pub fn recounting(&self, epoch: Epoch) -> Option<Recounting> {
        let orphans = match self.orphans_freed_in {
            _ if self.spare_all_in(epoch) => Orphans::Keep,
            Some(freed_in) if freed_in == epoch => Orphans::Free,
            _ => Orphans::Leave,
        };
        let incomplete: Arc<[_]> = self.gaps().filter(|_| epoch <= self.recount_through).map(|it| it.prefix).collect();
        (!incomplete.is_empty() || orphans == Orphans::Free).then_some(Recounting { incomplete, orphans })
    }

    /// `None` unless orphans are being kept.
    pub fn orphans_kept_until_ms(&self) -> Option<u64> {
        let last_ms = self.gaps().map(|it| it.time_ms).max().filter(|_| self.orphans_freed_in.is_none())?;
        Some(last_ms.saturating_add(KEEP_ORPHANS.as_millis() as u64))
    }

    /// Has the first round after `epoch` that may do so condemn the orphans.
    pub fn free_orphans(&mut self, epoch: Epoch) {
        self.orphans_freed_in = self.orphans_freed_in.or(self.last_sparing_epoch().map(|last| last.max(epoch).next()));
    }
}

fn later(epoch: Epoch, by: u64) -> Epoch {
    Epoch(epoch.0.saturating_add(by))
}
