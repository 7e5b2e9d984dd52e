//! Copies of other grids' versions: the number that one gets, and its place among its key's versions.

use gridvault_api::{Behind, Key, Neighbours, Origin, Root, RootRequest, Version};

use super::Roots;

/// A copy keeps no higher number, so that none can use up its key's numbers.
const MAX_KEPT_NUMBER: Version = Version(1 << 52);
/// A copy's stated number can put a later copy behind it only if that is dated within this time of its arrival. That
/// allows for clocks that differ, and bounds the harm of a false number.
const NUMBER_COUNTS_FOR_MS: u64 = 10 * 60 * 1000;

/// Turns a new root into the copy of `origin`. `others` are the versions of its key in its domain.
pub fn as_copy<'a, I: Iterator<Item = &'a Root>>(
    new: Root,
    origin: &Origin,
    neighbours: Neighbours,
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
    // A date in the future would put every later copy behind its own.
    let placed_ms = |root: &Root| root.time_ms.min(root.arrived_ms);
    let seems_newer = |other: &Root| match other.facts.origin.as_deref() {
        Some(theirs) if theirs.grid == origin.grid => {
            // A grid that has been rolled back gives lower numbers to newer versions, so the dates must agree.
            theirs.version > origin.version
                && copy.time_ms <= other.time_ms
                && placed_ms(&copy) <= other.arrived_ms.saturating_add(NUMBER_COUNTS_FOR_MS)
        }
        _ => !other.is_marker_of_a_rule() && (placed_ms(other), other.id) > (placed_ms(&copy), copy.id),
    };
    // An original's arrival is as wrong as its date. That shows if an older version follows one from the future.
    let last_older =
        others().filter(|other| !seems_newer(other) && !other.is_marker_of_a_rule()).map(Root::order).max();
    let is_misdated = |other: &Root| placed_ms(other) > now_ms && Some(other.order()) < last_older;
    let [older, newer] = [neighbours.older, neighbours.newer].map(|number| others().find(|it| it.version == number));
    let is_newer = |other: &&Root| {
        newer.is_some_and(|newer| other.order() >= newer.order())
            || Some(other.order()) > older.map(Root::order) && seems_newer(other) && !is_misdated(other)
    };
    let behind = others().filter(is_newer).map(Root::order).min().map(|next| {
        let previous = others().map(Root::order).filter(|it| *it < next && it.0.version == next.0.version).max();
        let rank = placed_ms(&copy).max(previous.map_or(0, |it| it.0.rank));
        Behind { version: next.0.version, rank: rank.min(next.0.rank.saturating_sub(1)) }
    });
    Root { behind, ..copy }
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
        as_copy(root((9, &50)), &origin, neighbours, || others.iter()).behind.map(|it| it.version.0)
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
