//! A supernode's share of the [trails](gridvault_api::Trail), and of the marks of the tokens that have sealed.
//!
//! Steps are kept as hints are: each token has its own, and a quota. A mark is kept for good.

use gridvault_api::{Grant, Key, MAX_STEPS, Serial, Step, Steps, Trail};
use gridvault_block::{Address, Domain};
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use super::hints::{Hint, Hints, Noted};
use crate::prefix::Prefix;

/// A reader looks at the steps of some 32 other tokens at most.
const MAX_SEARCHED: usize = 32 * MAX_STEPS;

impl Noted for Step {
    const KEYS_PER_STEM: usize = MAX_STEPS;
    /// It is over that of a yearly backup.
    const LIFETIME_MS: u64 = 400 * 86_400_000;

    fn key(&self) -> &Key {
        &self.key
    }
}

/// A step that a key's supernode has yet to add to these trails. It is kept at the key's address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owed {
    pub step: Step,
    pub domain: Domain,
    pub trails: Vec<Trail>,
}

impl Noted for Owed {
    /// The address has only one key, whose latest step is all that a trail keeps.
    const KEYS_PER_STEM: usize = 1;
    const LIFETIME_MS: u64 = Step::LIFETIME_MS;

    fn key(&self) -> &Key {
        &self.step.key
    }
}

/// A record of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrailChange {
    /// Adds a step, and drops its token's oldest beyond `quota_bytes`.
    Step { step: Box<Hint<Step>>, quota_bytes: u64 },
    /// Marks the token that has this home.
    Seals(Address),
    /// The roots that this supernode had before disk format 12 are in their trails, and their tokens are marked.
    CarriedOver,
    /// Like `Step`, for one that is owed.
    Owe { owed: Box<Hint<Owed>>, quota_bytes: u64 },
    /// What was owed at this address, for this token and since this time, has been added.
    Paid(Address, Serial, u64),
}

/// A row of a checkpoint.
#[derive(Serialize, Deserialize)]
pub enum TrailRow {
    /// The first row. Its tables are empty.
    Head {
        steps: Hints<Step>,
        owed: Hints<Owed>,
        are_carried_over: bool,
    },
    Step(Hint<Step>),
    Seals(Address),
    Owed(Hint<Owed>),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Trails {
    steps: Hints<Step>,
    sealers: OrdSet<Address>,
    pub owed: Hints<Owed>,
    /// See [`TrailChange::CarriedOver`].
    pub are_carried_over: bool,
}

impl Trails {
    /// The steps at this home whose keys the caller may read, whichever token made them.
    pub fn read(&self, by: &Grant, home: Address) -> Steps {
        let own = self.steps.under(by, home, by.serial..=by.serial);
        own.chain(self.steps.of_others(by, home, MAX_SEARCHED)).map(|(time_ms, it)| (time_ms, it.clone())).collect()
    }

    pub fn has_sealed(&self, home: &Address) -> bool {
        self.sealers.contains(home)
    }

    /// Whether some root of this supernode may be missing from a trail.
    pub fn are_behind(&self) -> bool {
        !self.are_carried_over || self.owed.bytes() > 0
    }

    /// Roughly the memory that they take.
    pub fn bytes(&self) -> u64 {
        self.steps.bytes() + self.owed.bytes() + 64 * self.sealers.len() as u64
    }

    pub(super) fn apply(&mut self, change: TrailChange) {
        match change {
            TrailChange::Step { step, quota_bytes } => self.steps.add(*step, quota_bytes),
            TrailChange::Seals(home) => _ = self.sealers.insert(home),
            TrailChange::Owe { owed, quota_bytes } => self.owed.add(*owed, quota_bytes),
            TrailChange::Paid(address, token, time_ms) => self.owed.remove((address, token, time_ms)),
            TrailChange::CarriedOver => self.are_carried_over = true,
        }
    }

    pub fn into_rows(mut self) -> impl Iterator<Item = TrailRow> + Send + use<> {
        let is_blank = self == Self::default();
        let tables = self.steps.take().map(TrailRow::Step).chain(self.owed.take().map(TrailRow::Owed));
        let Self { steps, sealers, owed, are_carried_over } = self;
        let head = (!is_blank).then_some(TrailRow::Head { steps, owed, are_carried_over });
        head.into_iter().chain(tables).chain(sealers.into_iter().map(TrailRow::Seals))
    }

    pub(super) fn restore(&mut self, row: TrailRow) {
        match row {
            TrailRow::Head { steps, owed, are_carried_over } => {
                *self = Self { steps, owed, are_carried_over, ..Self::default() }
            }
            TrailRow::Step(step) => self.steps.insert(step),
            TrailRow::Owed(owed) => self.owed.insert(owed),
            TrailRow::Seals(home) => _ = self.sealers.insert(home),
        }
    }

    pub(super) fn narrow(&mut self, prefix: Prefix) {
        self.steps.retain(|home| prefix.contains(home));
        self.owed.retain(|address| prefix.contains(address));
        self.sealers = self.sealers.iter().filter(|home| prefix.contains(home)).copied().collect();
    }

    pub(super) fn expire(&mut self) {
        self.steps.retain(|_| true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::State;

    /// Changes of every kind, by a few tokens and at a few homes, whose times go back and forth.
    fn changes(seed: u64) -> impl Iterator<Item = TrailChange> {
        (0..200u64).map(move |number| {
            let dice = *blake3::hash(&[seed, number].map(u64::to_le_bytes).concat()).as_bytes();
            let (stem, token, time_ms) = (Address([dice[0] & 0xc0; 32]), Serial((dice[1] % 3).into()), dice[2].into());
            let step =
                Step { key: format!("k{}", dice[3] % 20).parse().unwrap(), is_sealed: dice[4] < 128, mounts: None };
            match dice[5] % 8 {
                0 => TrailChange::Seals(stem),
                1 => TrailChange::Paid(stem, token, time_ms),
                2 => {
                    let key = Owed { step, domain: Domain::SHARED, trails: vec![Trail::Place([dice[6]; 16])] };
                    TrailChange::Owe { owed: Hint { stem, token, time_ms, key }.into(), quota_bytes: QUOTA_BYTES }
                }
                3 if seed.is_multiple_of(2) => TrailChange::CarriedOver,
                _ => TrailChange::Step {
                    step: Hint { stem, token, time_ms, key: step }.into(),
                    quota_bytes: QUOTA_BYTES,
                },
            }
        })
    }

    const QUOTA_BYTES: u64 = 5000;

    #[test]
    fn r19_random_trails_stay_within_their_quotas_and_outlast_checkpoints_and_splits() {
        for seed in 0..50 {
            let mut state = State::default();
            changes(seed).for_each(|change| state.trails.apply(change));
            let trails = state.trails.clone();
            assert!(trails.steps.bytes() <= 3 * QUOTA_BYTES && trails.owed.bytes() > 0, "seed {seed}");

            let rows = Vec::from_iter(state.take_rows().map(|row| postcard::to_allocvec(&row).unwrap()));
            assert_eq!(state.trails, Trails::default());
            rows.iter().for_each(|row| state.restore(postcard::from_bytes(row).unwrap()));
            assert_eq!(state.trails, trails, "seed {seed}");

            let halves = Prefix::ALL.children().unwrap().map(|half| (half, state.clone().narrowed(half).trails));
            assert_eq!(halves.iter().map(|(_, half)| half.bytes()).sum::<u64>(), trails.bytes(), "seed {seed}");
            for (prefix, half) in halves {
                let home = *prefix.addresses().start();
                assert_eq!(half.read(&Grant::founder(), home), trails.read(&Grant::founder(), home), "seed {seed}");
                assert_eq!(half.has_sealed(&home), trails.has_sealed(&home), "seed {seed}");
            }
        }
    }
}
