//! Which ranges of a backup's contents belong to files. The bytes between them are *dead*: what is left of files that
//! shared a leaf with others, or of a reading that was given up.

use std::{collections::BTreeMap, ops::Range};

/// The end of each range by its start. No two touch.
#[derive(Default)]
pub(crate) struct Live(BTreeMap<u64, u64>);

impl Live {
    pub fn add(&mut self, Range { start, mut end }: Range<u64>) {
        if start == end {
            return;
        }
        while let Some((&other_start, other_end)) = self.0.range_mut(..=end).next_back().filter(|it| *it.1 >= start) {
            end = end.max(*other_end);
            if other_start <= start {
                *other_end = end;
                return;
            }
            self.0.remove(&other_start);
        }
        self.0.insert(start, end);
    }

    pub fn covers(&self, range: &Range<u64>) -> bool {
        self.0.range(..=range.start).next_back().is_some_and(|(_, &end)| end >= range.end)
    }

    pub fn into_ranges(self) -> Vec<Range<u64>> {
        self.0.into_iter().map(|(start, end)| start..end).collect()
    }

    /// The dead ranges of contents of this length, in order.
    pub fn gaps(&self, bytes: u64) -> impl Iterator<Item = Range<u64>> {
        let (starts, ends) = ([0].into_iter().chain(self.0.values().copied()), self.0.keys().copied().chain([bytes]));
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn the_gaps_are_exactly_the_bytes_that_no_range_has() {
        let mut dice = StdRng::seed_from_u64(1);
        for count in (0..500).map(|round| round % 12) {
            let mut range = || Some(dice.random_range(0..50)).map(|start| start..start + dice.random_range(0..=10));
            let (ranges, mut live) = (Vec::from_iter((0..count).filter_map(|_| range())), Live::default());
            ranges.iter().for_each(|range| live.add(range.clone()));
            let dead = (0..60).filter(|byte| !ranges.iter().any(|range| range.contains(byte)));
            assert!(live.gaps(60).flatten().eq(dead), "{ranges:?}");
        }
    }
}
