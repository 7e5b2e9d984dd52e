//! A supernode's replicated state machine: its deduplication index, roots and garbage collection state. The state is a
//! pure function of the manifests in order, so any peer can rebuild it and take over as leader (R3).
//!
//! What a record does here is part of the [level](State::level): which number a token gets, and what a full table drops.
//! A changed rule must ask for the state's level, and leave what lower levels do (R26).
//!
//! The data structures are persistent (copy-on-write), so a snapshot is cheap. A leader publishes a new state with each
//! acknowledged batch, and queries, checkpoints and rounds each read the snapshot that they started with. Only the
//! children of pointer blocks are not in memory: they stay in the log and the checkpoint, where [`crate::locate`] finds
//! them.

mod audit_events;
mod collection;
mod entry;
#[cfg(test)]
mod golden;
mod hints;
mod index;
mod jobs;
mod key_sizes;
mod page;
mod requests;
mod root_state;
pub(crate) mod roots;
mod rows;
mod sites;
mod sums;
mod table;
#[cfg(test)]
pub(crate) mod tests;
mod tokens;
mod trails;

use std::collections::BTreeMap;

use gridvault_api::{Error, Grant, Level, Root};
use gridvault_block::{Address, Domain, Epoch};
use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize};

pub use self::{
    audit_events::{AuditEvents, home_of},
    collection::{Collection, EpochState},
    entry::{Entry, ShapeSummary, Touches},
    hints::{Hint, Hints},
    index::{Damage, Index, index_bytes},
    jobs::{JobChange, JobId, JobPart, Jobs},
    key_sizes::KeySizes,
    requests::{Requests, root_bytes},
    root_state::RootState,
    roots::{Decision, Roots, Stamp},
    rows::StateRow,
    sites::{SiteChange, SiteTable},
    sums::{Container, Recount},
    table::Segments,
    tokens::{ADMIN_ADDRESS, Tokens},
    trails::{Owed, TrailChange, Trails},
};
use crate::{
    manifest::{ContainerId, Location, Manifest, Record, Shape, rewritten},
    map::{Position, Term},
    migrate::{self, OldRecord},
    prefix::Prefix,
    report::Contents,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub prefix: Prefix,
    /// The first term under this prefix. Containers of earlier terms are inherited.
    pub born: Term,
    /// The position of the last batch applied.
    pub position: Position,
    pub index: Index,
    pub roots: Roots,
    /// Empty except in the supernode whose prefix contains [`ADMIN_ADDRESS`].
    pub tokens: Tokens,
    pub collection: Collection,
    /// They are stored only as rows.
    #[serde(skip)]
    pub trails: Trails,
    /// A log that begins before this position has roots in an [old format](migrate), or its checkpoint has. A row stores it.
    #[serde(skip)]
    pub converts_through: Position,
    /// The level by whose rules the next record is applied, and in whose layout a checkpoint is written. A row stores it.
    #[serde(skip)]
    pub level: Level,
}

/// The result of applying one record.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "an outcome lives only until its request is answered")]
pub enum Outcome {
    Done,
    /// The block was touched in this epoch, which is the one that its receipt must bear (R2).
    Touched(Epoch),
    /// The root request has been applied, now or earlier. This is the version that it made, if any.
    Rooted(Option<Root>),
    /// Nothing was done. A root request gets the same answer however often it is sent.
    Refused(Error),
    Issued(Box<Grant>),
    /// The record depends on a receipt or a request that is too old to be honoured in this epoch (R14).
    Expired,
    /// What the record refers to is gone, or never existed.
    Missing,
}

impl From<gridvault_api::Result<Option<Root>>> for Outcome {
    fn from(answer: gridvault_api::Result<Option<Root>>) -> Self {
        answer.map_or_else(Self::Refused, Self::Rooted)
    }
}

/// The answer to a deduplication query. A block is a hit only if it will outlive the receipt given for it (R15).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offer {
    Hit(Entry),
    /// A condemned leaf: a hit once a touch has been acknowledged.
    AfterTouch(Entry),
    Missing,
}

impl State {
    pub fn epoch(&self) -> Epoch {
        self.index.epoch_state().epoch
    }

    /// Applies the next batch of the chain, and returns an outcome for each record.
    pub fn apply(&mut self, manifest: &Manifest) -> Vec<Outcome> {
        self.apply_recounted(manifest, None)
    }

    /// Like [`Self::apply`]. For the first batch after a split, `recount` can supply the child's totals, computed in
    /// advance, which saves a scan of the whole index here.
    pub fn apply_recounted(&mut self, manifest: &Manifest, mut recount: Option<Recount>) -> Vec<Outcome> {
        assert_eq!(manifest.link.previous, self.position, "a log is checked for gaps before it is applied");
        self.position = manifest.link.position;
        self.index
            .begin_batch(matches!(manifest.records[..], [.., Record::BeginTerm { previous_acknowledged: false, .. }]));
        manifest.records.iter().map(|record| self.apply_record(record, recount.take())).collect()
    }

    fn apply_record(&mut self, record: &Record, recount: Option<Recount>) -> Outcome {
        match record {
            Record::BeginTerm { prefix, .. } => self.begin_term(*prefix, recount),
            Record::RecallJobs => migrate::recall_jobs(&mut self.roots),
            Record::SpreadCopies(key) => self.roots.spread_copies(key),
            Record::Block { address, shape, location, oldest_receipt } => {
                return self.store(*address, shape, *location, *oldest_receipt);
            }
            Record::Touch { address, oldest_receipt } => return self.touch(*address, *oldest_receipt),
            Record::CloseContainer => self.index.close(),
            Record::Level(level) => self.level = self.level.max(*level),
            Record::Root(decision) => return self.roots.apply(decision).into(),
            Record::Root11(old) => return old.replay(self),
            Record::Root10(old) => return old.replay(self),
            Record::UntypedRoot(old) => return old.replay(self),
            Record::Job { change, time_ms, audit_event } => match self.change_jobs(change, *time_ms) {
                Ok(true) => audit_event.iter().for_each(|it| self.roots.audit_events.add(*it.clone())),
                Ok(false) => {}
                Err(error) => return Outcome::Refused(error),
            },
            Record::Issue { token, revoked, audit_event, .. } | Record::Issue10 { token, revoked, audit_event } => {
                let number = if let Record::Issue { number, .. } = record { Some(*number) } else { None };
                let issued = self.tokens.issue(token, *revoked, audit_event.id.time_ms, number);
                let issued = issued.inspect(|_| self.roots.audit_events.add(*audit_event.clone()));
                return issued.map_or_else(Outcome::Refused, |grant| Outcome::Issued(grant.into()));
            }
            Record::NameDomain { name, domain, audit_event } => match self.tokens.name(name, *domain) {
                Ok(()) => self.roots.audit_events.add(*audit_event.clone()),
                Err(error) => return Outcome::Refused(error),
            },
            Record::FreeTokens { revoked, domains } => {
                self.tokens.free(revoked, domains);
                revoked.iter().for_each(|token| _ = self.roots.jobs.expectations.remove(token));
                revoked.iter().for_each(|token| _ = self.roots.jobs.sites.twins.remove(token));
                self.roots.jobs.sites.forget(domains);
            }
            Record::AuditEvents(audit_events) => {
                audit_events.iter().for_each(|audit_event| self.roots.audit_events.add(audit_event.clone()))
            }
            Record::Hint { hint, quota_bytes } => self.roots.hints.add(*hint.clone(), *quota_bytes),
            Record::Trail(change) => self.trails.apply(change.clone()),
            Record::Lost(copies) => self.index.set_damage(copies, Some(Damage::Lost)),
            Record::Unacknowledged(copies) => self.index.set_damage(copies, Some(Damage::Unacknowledged)),
            Record::PresumedLost { copies, possible_holders } => self.index.presume_lost(copies, possible_holders),
            Record::Whole(copies) => self.index.set_damage(copies, None),
            Record::Healed { address, location } => return self.index.heal(*address, *location),
            Record::Rewrite { into, copies } => self.index.rewrite(rewritten(*into, copies)),
            Record::Moved(moves) => self.index.rewrite(moves.iter().copied()),
            Record::RoundResult { epoch, ref_counts, last } => {
                self.collection.add_to_round_result(*epoch, ref_counts, *last, &mut self.index)
            }
            Record::StartOver { epoch, version_floor, tokens } => {
                self.collection.start_in(*epoch, &mut self.index);
                self.roots.start_above(*version_floor);
                tokens.iter().for_each(|tokens| self.tokens.clone_from(tokens));
            }
            Record::Advance { epoch, kill } => {
                if self.collection.advance(*epoch, *kill, &mut self.index) {
                    self.roots.advance(*epoch);
                    self.trails.expire();
                }
            }
        }
        Outcome::Done
    }

    /// The state as a supernode with this prefix will find it: all of it, or its share after a split.
    pub fn narrowed(mut self, prefix: Prefix) -> Self {
        self.begin_term(prefix, None);
        self
    }

    /// Starts a term. If the prefix has grown, this is the child of a split, and keeps only its half of the state.
    fn begin_term(&mut self, prefix: Prefix, recount: Option<Recount>) {
        self.index.close();
        if prefix != self.prefix {
            (self.prefix, self.born) = (prefix, self.position.term);
            self.index.narrow(prefix, recount.unwrap_or_else(|| self.index.recount(prefix)));
            self.roots.narrow(prefix);
            self.trails.narrow(prefix);
            if !prefix.contains(&ADMIN_ADDRESS) {
                self.tokens = Tokens::default();
            }
        }
    }

    fn store(&mut self, address: Address, shape: &Shape, location: Location, receipt: Option<Epoch>) -> Outcome {
        self.index.extend(location);
        if self.honours(receipt) && self.index.get(&address).is_none() {
            self.index.insert(address, shape, location);
            return Outcome::Touched(self.epoch());
        }
        self.touch(address, receipt)
    }

    fn touch(&mut self, address: Address, receipt: Option<Epoch>) -> Outcome {
        if !self.honours(receipt) {
            return Outcome::Expired;
        }
        if self.index.touch(address) { Outcome::Touched(self.epoch()) } else { Outcome::Missing }
    }

    pub fn honours(&self, oldest_receipt: Option<Epoch>) -> bool {
        oldest_receipt.is_none_or(|issued| self.epoch().honours(issued))
    }

    /// Whether the container is from before this supernode was split off, and so is shared with others.
    pub fn inherits(&self, container: ContainerId) -> bool {
        container.term < self.born
    }

    /// The block's entry, if the block is stored and visible to clients of `domain`.
    pub fn entry(&self, domain: Domain, address: &Address) -> Option<Entry> {
        self.index.get(address).filter(|entry| domain.sees(entry.shape.domain))
    }

    /// Answers a deduplication query for one block.
    pub fn offer(&self, domain: Domain, address: &Address) -> Offer {
        match self.entry(domain, address) {
            None => Offer::Missing,
            Some(_) if self.index.damage(address).is_some() => Offer::Missing,
            Some(entry) if entry.ref_count.condemned.is_none() => {
                if entry.next_ref_count().condemned.is_some() {
                    crate::mark("a hit in the condemning epoch");
                }
                Offer::Hit(entry)
            }
            Some(entry) if entry.touched.lately() => Offer::Hit(entry),
            Some(entry) if !entry.shape.has_children() => Offer::AfterTouch(entry),
            // A condemned pointer block: its children may have been killed. Only their receipts can show otherwise.
            Some(_) => Offer::Missing,
        }
    }

    pub fn contents(&self) -> Contents {
        let before_encoding = |fragment_bytes: u32| u64::from(fragment_bytes) * crate::QUORUM as u64;
        let containers = self.index.containers();
        let staying = self.index.containers_with_lost_blocks();
        let is_due = |id: &ContainerId| self.inherits(*id) && !staying.contains(id);
        let inherited = containers.iter().take_while(|(id, _)| self.inherits(**id)).filter(|(id, _)| is_due(id));
        let own = containers.iter().skip_while(|(id, _)| self.inherits(**id));
        // Damaged blocks stay where they are until they are healed or collected, and no split waits for them. Nor does
        // it for the neighbours of a lost one.
        let damaged = self.index.damaged().map(|(_, _, entry)| entry.location);
        let left_behind = damaged.filter(|location| is_due(&location.container));
        let left_behind: u64 = left_behind.map(|location| before_encoding(location.payload.share_bytes())).sum();
        Contents {
            epoch: self.epoch(),
            has_round_result: self.collection.has_round_result(),
            blocks: self.index.len() as u64,
            compressed_bytes: self.index.compressed_bytes(),
            parity_four_bytes: self.index.parity_four_bytes(),
            index_bytes: self.index.bytes(),
            root_bytes: self.roots.sizes.total_bytes().saturating_add(self.roots.hints.bytes() + self.trails.bytes()),
            largest_key_bytes: self.roots.sizes.largest_bytes(),
            logical_bytes: self.roots.logical_bytes(),
            condemned_bytes: self.index.condemned_bytes(),
            garbage_bytes: own.map(|(_, container)| before_encoding(container.garbage_bytes())).sum(),
            inherited_bytes: inherited
                .map(|(_, container)| before_encoding(container.live_bytes))
                .sum::<u64>()
                .saturating_sub(left_behind),
        }
    }
}

/// Deserializes an `OrdMap` safely. imbl's own code would allocate for as many entries as the input claims to have.
pub(crate) fn read_map<'de, D, K, V>(from: D) -> Result<OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    BTreeMap::<K, V>::deserialize(from).map(OrdMap::from_iter)
}

/// The entries of `map` that pass `keep`.
fn filtered<K: Ord + Clone, V: Clone>(map: &OrdMap<K, V>, keep: impl Fn(&K, &V) -> bool) -> OrdMap<K, V> {
    map.iter().filter(|(key, value)| keep(key, value)).map(|(key, value)| (key.clone(), value.clone())).collect()
}
