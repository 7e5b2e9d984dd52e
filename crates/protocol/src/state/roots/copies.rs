//! Copies of other grids' versions: the number that one gets, and its place among its key's versions.

use gridvault_api::{Behind, Origin, Root, Version};

/// A copy keeps no higher number, so that none can use up its key's numbers.
const MAX_KEPT_NUMBER: Version = Version(1 << 52);
/// A copy's stated number can put a later copy behind it only if that is dated within this time of its arrival. That
/// allows for clocks that differ, and bounds the harm of a false number.
const NUMBER_COUNTS_FOR_MS: u64 = 10 * 60 * 1000;

/// Turns a new root into the copy of `origin`. `others` are the versions of its key in its domain.
pub fn as_copy<'a, I: Iterator<Item = &'a Root>>(new: Root, origin: &Origin, others: impl Fn() -> I) -> Root {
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
    let is_newer = |other: &&Root| match other.facts.origin.as_deref() {
        Some(theirs) if theirs.grid == origin.grid => {
            // A grid that has been rolled back gives lower numbers to newer versions, so the dates must agree.
            theirs.version > origin.version
                && copy.time_ms <= other.time_ms
                && placed_ms(&copy) <= other.arrived_ms.saturating_add(NUMBER_COUNTS_FOR_MS)
        }
        _ => !other.is_marker_of_a_rule() && (placed_ms(other), other.id) > (placed_ms(&copy), copy.id),
    };
    // An original's arrival is as wrong as its date. That shows if an older version follows one from the future.
    let last_older = others().filter(|other| !is_newer(other) && !other.is_marker_of_a_rule()).map(Root::order).max();
    let is_misdated = |other: &Root| placed_ms(other) > copy.arrived_ms && Some(other.order()) < last_older;
    let behind = others().filter(|other| is_newer(other) && !is_misdated(other)).map(Root::order).min().map(|next| {
        let previous = others().map(Root::order).filter(|it| *it < next && it.0.version == next.0.version).max();
        let rank = placed_ms(&copy).max(previous.map_or(0, |it| it.0.rank));
        Behind { version: next.0.version, rank: rank.min(next.0.rank.saturating_sub(1)) }
    });
    Root { behind, ..copy }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_from_the_future_puts_no_copy_behind_those_that_followed_it() {
        let root = |number, time_ms| Root {
            version: Version(number),
            time_ms,
            arrived_ms: time_ms,
            ..Root::blank("db".parse().unwrap())
        };
        let origin = Origin { grid: 1, id: Default::default(), version: Version(1), began_ms: 30, time_ms: 30 };
        let behind = |others: [Root; 2]| as_copy(root(3, 50), &origin, || others.iter()).behind.map(|it| it.version.0);
        assert_eq!(behind([root(1, 999), root(2, 20)]), None);
        assert_eq!(behind([root(1, 40), root(2, 0)]), Some(1));
    }
}
