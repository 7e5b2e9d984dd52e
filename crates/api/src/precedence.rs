//! Which of two versions of one key is the newer (R23).
//!
//! A grid orders the versions that were first written to it. Between two grids, a version follows those that its grid had
//! when it was written, and those that its writer's machine had made earlier in the same boot. A date alone decides nothing.
//! Where there is no other evidence, the grid stores a copy at the likeliest place, and marks that place as a guess.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Behind, Error, Neighbours, Root, Version, VersionId, rfc3339};

/// How far a version's date may be ahead of the grid's time, and raise no doubt.
pub(crate) const MAX_SKEW_MS: u64 = 60_000;

impl Behind {
    /// The ranks from this one on are those of copies whose place is a guess. No date is so high.
    pub const GUESSED: u64 = 1 << 63;
    /// No stored copy has this rank. See [`Root::is_contested`].
    const CONTESTED: u64 = u64::MAX;
}

impl Root {
    /// The grid to which it was first written. `None` stands for this one.
    pub fn first_grid(&self) -> Option<u64> {
        self.facts.origin.as_ref().map(|origin| origin.grid)
    }

    /// Whether its writer's uptime is above that of `other`. `None` unless one machine wrote both, in one boot.
    pub fn counts_later_than(&self, other: &Self) -> Option<bool> {
        let (own, other) = (self.facts.order?, other.facts.order?);
        (own.boot != 0 && own.boot == other.boot && own.uptime_ms != other.uptime_ms)
            .then_some(own.uptime_ms > other.uptime_ms)
    }

    /// Whether it was written after `other`, as far as the two tell by themselves, wherever they are stored. It takes two
    /// witnesses: a clock may be wrong, and an uptime goes back with a machine's snapshot, or is a thief's word.
    pub fn later_than(&self, other: &Self) -> Option<bool> {
        self.counts_later_than(other).filter(|is_later| *is_later == (self.time_ms > other.time_ms))
    }

    /// Whether this copy met a version, when it arrived, of which nothing told if it was the older or the newer.
    pub fn is_placed_by_guess(&self) -> bool {
        self.behind.is_some_and(|behind| behind.rank >= Behind::GUESSED)
    }

    /// Whether a leader that has named this version as its key's newest knows of a [rival](rival_of).
    pub fn is_contested(&self) -> bool {
        self.behind.is_some_and(|behind| behind.rank == Behind::CONTESTED)
    }

    /// The newest version of a key, as a leader names it if it has a rival. It stays the last in [`Root::order`].
    pub fn as_contested(&self) -> Self {
        Self { behind: Some(Behind { rank: Behind::CONTESTED, ..self.order().0 }), ..self.clone() }
    }

    /// Whether it may have been written after `next`, which one grid has after it among the versions of one key and domain.
    pub fn may_be_newer_than(&self, next: &Self) -> bool {
        let came_later = self.version > next.version;
        let is_certain = self.first_grid() == next.first_grid()
            || !came_later && !next.is_copy()
            || self.is_marker_of_a_rule()
            || next.later_than(self) == Some(true);
        // Releases up to 1870718e marked no guess, so a witness against the stored order counts too.
        let is_contradicted = self.counts_later_than(next) == Some(true) || came_later && self.time_ms > next.time_ms;
        !is_certain && (is_contradicted || if came_later { self } else { next }.is_placed_by_guess())
    }
}

/// Tells whether one of a key's `versions` stands before `root`, and yet may be newer.
fn rivals_of<'a>(root: &'a Root, versions: impl Iterator<Item = &'a Root>) -> impl Fn(&&Root) -> bool {
    // Whatever is known to be older than one of these is older than the root.
    let mut witnesses = BTreeMap::new();
    for it in versions.filter(|it| it.order() < root.order() && !it.may_be_newer_than(root)) {
        if it.first_grid() != root.first_grid() || !it.is_placed_by_guess() {
            let last = witnesses.entry(it.first_grid()).or_insert(it);
            *last = std::cmp::max_by_key(*last, it, |it| it.order());
        }
    }
    move |other| {
        let follows_it =
            |it: &&Root| other.order() < it.order() && !other.may_be_newer_than(it) && !it.is_marker_of_a_rule();
        other.order() < root.order() && other.may_be_newer_than(root) && !witnesses.values().any(follows_it)
    }
}

/// The last of `versions` that stands before `root`, and yet may be newer. All are of one key and domain.
pub fn rival_of<'a>(root: &'a Root, versions: impl Iterator<Item = &'a Root> + Clone) -> Option<&'a Root> {
    versions.clone().filter(rivals_of(root, versions)).max_by_key(|rival| rival.order())
}

/// One of the versions that are `going`, without which the newest of those that are `staying` would have no
/// [rival](rival_of) left. It would then pass for certain, though nothing has been learned.
pub fn last_rival<'a>(
    going: impl Iterator<Item = &'a Root> + Clone,
    staying: impl Iterator<Item = &'a Root> + Clone,
) -> Option<&'a Root> {
    let newest = staying.clone().max_by_key(|root| root.order())?;
    let is_rival = rivals_of(newest, staying.clone().chain(going.clone()));
    going.filter(&is_rival).max_by_key(|rival| rival.order()).filter(|_| !staying.into_iter().any(|it| is_rival(&it)))
}

fn dated(root: &Root) -> String {
    format!("version {}, of {}", root.version, rfc3339(root.time_ms))
}

impl Error {
    /// For a reader who has asked for the newest of two versions whose order is unknown.
    pub fn unordered(one: &Root, other: &Root) -> Self {
        Self::Invalid(format!(
            "two grids have written {}, and nothing proves which came later, so its newest is either {}, or {}; choose one \
             by its number, as with --version",
            one.key,
            dated(one),
            dated(other)
        ))
    }
}

/// The newest of a key's versions that had been stored at `at_ms`. It fails where a wrong clock may have changed the answer.
/// `now_ms` are the grid's time by its wall clocks, and its [`crate::GridTime::earliest_ms`].
pub fn newest_at(versions: &[Root], at_ms: u64, [now_ms, earliest_ms]: [u64; 2]) -> Result<Option<&Root>, Error> {
    let wrong_clock =
        |evidence| Err(Error::Invalid(format!("{evidence}, so a clock was wrong; choose with --version")));
    let out_of_order = |older, newer| wrong_clock(format!("{}, came before {}", dated(older), dated(newer)));
    let chosen = versions.iter().filter(|root| root.time_ms <= at_ms).max_by_key(|root| root.order());
    let later = versions.iter().filter(|root| Some(root.order()) > chosen.map(Root::order));
    if let Some(next) = later.clone().min_by_key(|root| root.order()) {
        if let Some(newer) = later.into_iter().find(|root| root.time_ms < next.time_ms) {
            return out_of_order(next, newer);
        }
        if next.time_ms > earliest_ms.saturating_add(MAX_SKEW_MS) {
            return wrong_clock(format!("{}, is dated after the grid's own time", dated(next)));
        }
    }
    let Some(chosen) = chosen else { return Ok(None) };
    // A date that has yet to come says nothing of when its version was stored.
    let since = chosen.time_ms.saturating_add(1)..=now_ms;
    if let Some(older) = versions.iter().find(|it| it.order() < chosen.order() && since.contains(&it.time_ms)) {
        return out_of_order(older, chosen);
    }
    if !chosen.is_copy() && chosen.arrived_ms > at_ms && since.contains(&chosen.arrived_ms) {
        return wrong_clock(format!("{}, arrived only at {}", dated(chosen), rfc3339(chosen.arrived_ms)));
    }
    rival_of(chosen, versions.iter()).map_or(Ok(Some(chosen)), |rival| Err(Error::unordered(chosen, rival)))
}

/// What a sync knows of one key at both grids. From that it tells the target between which versions a copy belongs.
#[derive(Default)]
pub struct Histories {
    source_grid: u64,
    /// In their order, as those of the target are.
    at_source: Vec<Root>,
    at_target: Vec<Root>,
    /// The places in `at_source`.
    places: BTreeMap<VersionId, usize>,
    /// The target's [`Root::order`] of the source's versions, by those places.
    shared: BTreeMap<usize, (Behind, Version)>,
    /// The source's numbers of the copies that it has deleted.
    deleted: BTreeMap<VersionId, Version>,
}

impl Histories {
    pub fn new(source_grid: u64, mut at_source: Vec<Root>, mut at_target: Vec<Root>) -> Self {
        [&mut at_source, &mut at_target].into_iter().for_each(|roots| roots.sort_by_key(Root::order));
        let places = at_source.iter().map(|root| root.id).zip(0..).collect();
        let mut histories = Self { source_grid, at_source, places, ..Self::default() };
        at_target.into_iter().for_each(|root| histories.note_at_target(root));
        histories
    }

    pub fn note_at_target(&mut self, root: Root) {
        self.shared.extend(self.places.get(&root.id).map(|place| (*place, root.order())));
        self.at_target.insert(self.at_target.partition_point(|it| it.order() < root.order()), root);
    }

    /// Whether the target has a version of which the source may have had a copy once.
    pub fn may_need_tombstones(&self) -> bool {
        self.at_target.iter().any(|it| it.first_grid() != Some(self.source_grid) && !self.places.contains_key(&it.id))
    }

    /// Takes the source's [`crate::Shelf::DeletedCopies`].
    pub fn note_tombstones(&mut self, tombstones: &[Root]) {
        let ids = BTreeSet::from_iter(self.at_target.iter().map(|root| root.id));
        self.deleted.extend(tombstones.iter().filter(|it| ids.contains(&it.id)).map(|it| (it.id, it.version)));
    }

    /// For one of the source's versions. The source's guesses are not passed on, so that none turns into a certainty.
    pub fn neighbours_of(&self, root: &Root) -> Neighbours {
        let Some(&place) = self.places.get(&root.id) else { return Neighbours::default() };
        let (root, grid) = (&self.at_source[place], root.first_grid().or(Some(self.source_grid)));
        // The source takes one of its own that has returned for another grid's. The target does not, and needs its place.
        let is_kin = |other: &Root| other.first_grid().or(Some(self.source_grid)) == grid;
        let is_older = |there: &Root| match self.places.get(&there.id) {
            Some(&other) => {
                other < place && (is_kin(&self.at_source[other]) || !self.at_source[other].may_be_newer_than(root))
            }
            None => !root.is_copy() && self.deleted.get(&there.id).is_some_and(|number| *number < root.version),
        };
        let mut candidates = &self.at_target[..];
        let older = loop {
            let Some(last) = candidates.iter().rposition(is_older) else { break None };
            let is_open =
                |it: &Root| it.may_be_newer_than(&candidates[last]) && it.first_grid() != grid && !is_older(it);
            match candidates[..last].iter().position(is_open) {
                Some(open) => candidates = &candidates[..open],
                None => break Some(candidates[last].version),
            }
        };
        // The target may have guessed wrongly, and have a newer version before an older one.
        let last_older = self.at_target.iter().rfind(|it| is_older(it)).map(Root::order);
        let newer = self.shared.range(place + 1..).find(|&(other, order)| {
            let other = &self.at_source[*other];
            Some(*order) > last_older && (is_kin(other) || !root.may_be_newer_than(other))
        });
        Neighbours { older: older.unwrap_or_default(), newer: newer.map(|(_, order)| order.1).unwrap_or_default() }
    }
}
