//! Copies of other grids' versions: the number that one gets, and its place among its key's versions.

use gridvault_api::{Behind, Key, Neighbours, Origin, Root, RootRequest, Version};

use super::Roots;

/// A copy keeps no higher number, so that none can use up its key's numbers.
const MAX_KEPT_NUMBER: Version = Version(1 << 52);
/// A copy's stated number can put a later copy behind it only if that is dated within this time of its arrival. That
/// allows for clocks that differ, and bounds the harm of a false number.
const NUMBER_COUNTS_FOR_MS: u64 = 10 * 60 * 1000;

/// Turns a new root into the copy of `origin`. `others` are the versions of its key in its domain, in this `grid`.
pub fn as_copy<'a, I: Iterator<Item = &'a Root>>(
    new: Root,
    (origin, neighbours): (&Origin, Neighbours),
    grid: u64,
    others: impl Fn() -> I,
) -> Root {
    let now_ms = new.time_ms;
    let copy = Root {
        version: if origin.version <= MAX_KEPT_NUMBER { origin.version.max(new.version) } else { new.version },
        id: origin.id,
        time_ms: origin.time_ms,
        began_ms: origin.began_ms,
        by_append: true,
        ..new
    };
    // Each of these tells whether another version is newer than the copy, if it can.
    let [older, newer] = [neighbours.older, neighbours.newer].map(|number| others().find(|it| it.version == number));
    let by_witness = |other: &Root| match other.facts.origin.as_deref() {
        _ if newer.is_some_and(|newer| other.order() >= newer.order()) => Some(true),
        _ if Some(other.order()) <= older.map(Root::order) || other.is_marker_of_a_rule() => Some(false),
        // A grid that has been rolled back gives lower numbers to newer versions, so the dates must agree.
        Some(theirs) if theirs.grid == origin.grid => Some(
            theirs.version > origin.version
                && copy.time_ms <= other.time_ms
                && placed_ms(&copy) <= other.arrived_ms.saturating_add(NUMBER_COUNTS_FOR_MS),
        ),
        // One of this grid's own returns. A higher number was given after its own, or after the rollback that lost it.
        None if origin.grid == grid && other.version > origin.version => Some(true),
        None if origin.grid == grid && other.time_ms < copy.time_ms => Some(false),
        _ => other.later_than(&copy),
    };
    // Its own grid's order stands. Where an earlier guess makes another order impossible, the copy's place is a guess too.
    let is_kin = |other: &Root| other.first_grid().unwrap_or(grid) == origin.grid;
    let kin = |is_newer| others().filter(move |it| is_kin(it) && by_witness(it) == Some(is_newer)).map(Root::order);
    let (after, before) = (kin(false).max(), kin(true).min());
    let by_evidence = |other: &Root| {
        let fits = |is_newer: &bool| match is_newer {
            true => Some(other.order()) > after,
            false => before.is_none_or(|before| other.order() < before) || other.is_marker_of_a_rule(),
        };
        by_witness(other).filter(|is_newer| is_kin(other) || fits(is_newer))
    };
    let last_older = others().filter(|it| by_evidence(it) == Some(false)).max_by_key(|it| it.order());
    let first_newer = others().filter(|it| by_evidence(it) == Some(true)).min_by_key(|it| it.order());
    let precedes = |one: &Root, next: &Root| one.order() < next.order() && !one.may_be_newer_than(next);
    let by_inference = |other: &Root| {
        let is_newer = || first_newer.filter(|it| precedes(it, other)).map(|_| true);
        let is_older = || last_older.filter(|it| precedes(other, it) && !it.is_marker_of_a_rule()).map(|_| false);
        by_evidence(other).or_else(is_newer).or_else(is_older)
    };

    let is_a_guess = others().any(|other| by_inference(other).is_none());
    let next = match is_a_guess {
        true => {
            likeliest_next(&copy, now_ms, &others, by_inference).into_iter().chain(first_newer.map(Root::order)).min()
        }
        false => first_newer.map(Root::order),
    };
    let rank = placed_ms(&copy) | if is_a_guess { Behind::GUESSED } else { 0 };
    let behind = next.map(|next| {
        let previous = others().map(Root::order).filter(|it| *it < next && it.0.version == next.0.version).max();
        let rank = rank.max(previous.map_or(0, |it| it.0.rank));
        Behind { version: next.0.version, rank: rank.min(next.0.rank.saturating_sub(1)) }
    });
    let behind = behind.or(is_a_guess.then_some(Behind { version: copy.version, rank }));
    Root { behind, ..copy }
}

/// A date in the future would put every later copy behind its own.
fn placed_ms(root: &Root) -> u64 {
    root.time_ms.min(root.arrived_ms)
}

/// The order of the first version that seems newer than `copy`, among those of which it is not `known`.
fn likeliest_next<'a, I: Iterator<Item = &'a Root>>(
    copy: &Root,
    now_ms: u64,
    others: impl Fn() -> I,
    known: impl Fn(&Root) -> Option<bool>,
) -> Option<(Behind, Version)> {
    let others = || others().filter(|other| !other.is_marker_of_a_rule());
    let by_date = |other: &Root| (placed_ms(other), other.id) > (placed_ms(copy), copy.id);
    let seems_newer = |other: &Root| known(other).or(other.counts_later_than(copy)).unwrap_or_else(|| by_date(other));
    let last_known = others().filter(|other| known(other) == Some(false)).map(Root::order).max();
    // An original's arrival is as wrong as its date. That shows if an older version follows one from the future.
    let last_older = others().filter(|other| !seems_newer(other)).map(Root::order).max();
    let is_misdated = |other: &Root| placed_ms(other) > now_ms && Some(other.order()) < last_older;
    // Before a copy whose place is certain there is no rank that marks a guess.
    let has_room_before = |other: &Root| other.behind.is_none() || other.is_placed_by_guess();
    let open = others().filter(|other| Some(other.order()) > last_known && has_room_before(other));
    open.filter(|other| seems_newer(other) && !is_misdated(other)).map(Root::order).min()
}

impl Roots {
    /// Whether the request is for a copy, and some of its key's share a rank, as they do after wrong clocks.
    pub fn must_spread_copies_for(&self, request: &RootRequest) -> bool {
        request.retention().is_some_and(|it| it.facts.origin.is_some()) && !self.spread(&request.key).is_empty()
    }

    pub(in crate::state) fn spread_copies(&mut self, key: &Key) {
        for copy in self.spread(key) {
            self.keys.get_mut(key).into_iter().for_each(|history| history.live.insert(copy.clone()));
        }
    }

    /// The late copies that need a higher rank if none is to be shared, with that rank. Their order stays.
    fn spread(&self, key: &Key) -> Vec<Root> {
        let mut late = Vec::from_iter(self.keys.get(key).into_iter().flat_map(|history| history.live.late()));
        late.sort_by_key(|copy| (copy.domain, copy.order()));
        let mut raised = Vec::new();
        for rivals in late.chunk_by(|a, b| (a.domain, a.order().0.version) == (b.domain, b.order().0.version)) {
            let mut lowest_free = 0;
            for &copy in rivals {
                let Behind { version, rank } = copy.order().0;
                if rank < lowest_free {
                    raised.push(Root { behind: Some(Behind { version, rank: lowest_free }), ..copy.clone() });
                }
                lowest_free = rank.max(lowest_free).saturating_add(1);
            }
        }
        raised
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The version behind which a copy of time 30 goes at time 50, if versions 1, 2 and so on have these dates.
    fn behind(dates: &[u64], [older, newer]: [u64; 2]) -> Option<u64> {
        let root = |(number, &time_ms)| Root {
            version: Version(number),
            time_ms,
            // The guarded time never goes back.
            arrived_ms: dates.iter().take(number as usize).fold(time_ms, |latest, it| latest.max(*it)),
            ..Root::blank("db".parse().unwrap())
        };
        let origin = Origin { grid: 1, id: Default::default(), version: Version(1), began_ms: 30, time_ms: 30 };
        let neighbours = Neighbours { older: Version(older), newer: Version(newer) };
        let others = Vec::from_iter((1..).zip(dates).map(root));
        let behind = as_copy(root((9, &50)), (&origin, neighbours), 0, || others.iter()).behind;
        behind.map(|it| it.version.0).filter(|number| *number < 9)
    }

    #[test]
    fn a_version_from_the_future_puts_no_copy_behind_those_that_followed_it() {
        assert_eq!(behind(&[999, 20], [0, 0]), None);
        assert_eq!(behind(&[40, 0], [0, 0]), Some(1));
    }

    #[test]
    fn dates_place_a_copy_only_between_its_neighbours() {
        assert_eq!(behind(&[40, 20], [2, 0]), None);
        assert_eq!(behind(&[10, 20], [0, 2]), Some(2));
        assert_eq!(behind(&[45, 20, 40, 10], [1, 4]), Some(3));
    }
}
