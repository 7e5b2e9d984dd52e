//! Keyed cuts, which tell next to nothing of the content to a grid that sees every leaf's length.
//!
//! The ideal gives every place a secret random score, and cuts at the least. That takes a cipher's block for each byte.
//! Here a cheap rolling hash divides the data into *spans*, and a pseudorandom function draws for each span only what the
//! ideal would leave of it: one place, uniform in the span, and a score that falls with the span's length. Every place is
//! then about equally likely to win, wherever the spans lie. So a cut gives no equation in the rolling hash, as the known
//! attacks need, and even that hash's key would hardly help to predict one. Journal 1202 has the bounds.

use std::ops::RangeInclusive;

use crate::secret::first;

const WINDOW_BYTES: usize = 64;
/// The mean number of spans among the places at which a leaf may end.
const SPANS: usize = 128;
/// A span counts only if both its ends are seen. So the search reaches this many mean spans beyond those places.
const MARGIN_SPANS: usize = 8;

pub struct CutKey {
    gear: [u64; 256],
    draws: [u8; 32],
}

impl CutKey {
    pub(crate) fn new(key: &[u8; 32]) -> Self {
        let (mut gear, mut draws) = ([[0; 8]; 256], [0; 32]);
        let mut stream = blake3::Hasher::new_keyed(key).finalize_xof();
        stream.fill(gear.as_flattened_mut());
        stream.fill(&mut draws);
        Self { gear: gear.map(u64::from_le_bytes), draws }
    }

    /// The one of `ends` at which a leaf that begins `data` is cut. It looks at nothing beyond the last.
    pub fn best(&self, data: &[u8], ends: RangeInclusive<usize>) -> usize {
        let (shortest, furthest) = ends.into_inner();
        let margin = (furthest - shortest) * MARGIN_SPANS / SPANS;
        let (allowed, mean_span) = (shortest..=furthest - margin, ((furthest - shortest) / SPANS).max(1));
        let edges = self.edges(&data[..furthest], shortest.saturating_sub(margin), mean_span);
        // Data of a short period has the same edge again and again, and would take a draw for each repetition.
        let spans = edges.array_windows().filter(|[start, end]| start.1 != end.1);
        let drawn = spans.map(|&[(start, _), (end, _)]| {
            let draw = blake3::keyed_hash(&self.draws, &data[end.saturating_sub(WINDOW_BYTES)..end]);
            let [score, place] = [0, 8].map(|at| u64::from_le_bytes(first(&draw.as_bytes()[at..])));
            let bytes = (end - start) as u64;
            (score / bytes, end - (place % bytes) as usize)
        });
        drawn.filter(|(_, place)| allowed.contains(place)).min().map_or(*allowed.end(), |(_, place)| place)
    }

    /// The ends of spans after the place `from`, each with the rolling hash of the 64 bytes before it.
    fn edges(&self, data: &[u8], from: usize, mean_span: usize) -> Vec<(usize, u64)> {
        let roll = |hash: u64, byte: &u8| (hash << 1).wrapping_add(self.gear[usize::from(*byte)]);
        let mut hash = data[from.saturating_sub(WINDOW_BYTES)..from].iter().fold(0, roll);
        let (mut edges, highest) = (Vec::with_capacity(2 * SPANS), u64::MAX / mean_span as u64);
        let mut scan = |bytes: &[u8], start: usize| {
            for (index, byte) in bytes.iter().enumerate() {
                hash = roll(hash, byte);
                if hash <= highest {
                    std::hint::cold_path();
                    edges.push((start + index + 1, hash));
                }
            }
        };
        // Pieces of a fixed length let the compiler unroll the loop.
        let (pieces, rest) = data[from..].as_chunks::<8>();
        pieces.iter().zip((from..).step_by(8)).for_each(|(piece, start)| scan(piece, start));
        scan(rest, data.len() - rest.len());
        edges
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::noise;

    /// A place that is drawn without regard to the spans is a mean span away from the edge on either side.
    #[test]
    fn whoever_knows_the_spans_cannot_tell_a_cut_from_any_other_place() {
        let (key, mut near, mut distances) = (CutKey::new(&[1; 32]), 0, [0; 2]);
        for data in noise("spans", 4000 * 12_288).chunks(12_288) {
            let (cut, edges) = (key.best(data, 4096..=data.len()), key.edges(data, 0, 64));
            let after = edges.partition_point(|(edge, _)| *edge < cut);
            near += usize::from(edges[after].0 - cut < 4);
            distances = [distances[0] + cut - edges[after - 1].0, distances[1] + edges[after].0 + 1 - cut];
        }
        assert!(distances.iter().all(|sum| (60..68).contains(&(sum / 4000))), "{distances:?}");
        assert!((190..300).contains(&near), "{near}");
    }

    #[test]
    fn cuts_are_found_again_soon_after_an_insertion() {
        let key = CutKey::new(&[1; 32]);
        let cuts_from_the_end = |data: &[u8]| {
            let next = |&left: &usize| {
                (left >= 96 << 10).then(|| left - key.best(&data[data.len() - left..], 32 << 10..=96 << 10))
            };
            Vec::from_iter(std::iter::successors(Some(data.len()), next))
        };
        for mask in [255, 1] {
            let data = Vec::from_iter(noise("monday", 2 << 20).iter().map(|byte| byte & mask));
            let old = cuts_from_the_end(&data);
            let new = (1..=20).flat_map(|shift| cuts_from_the_end(&data[shift * 50_001..]));
            assert!(new.filter(|cut| !old.contains(cut)).count() < 20 * 3);
        }
    }

    #[test]
    fn each_key_cuts_elsewhere_and_cuts_are_a_format() {
        let data = noise("golden", 96 << 10);
        assert_eq!(
            [1, 2, 3].map(|key| CutKey::new(&[key; 32]).best(&data, 32 << 10..=data.len())),
            [85718, 78428, 62534]
        );
    }
}
