//! Reading blocks out of a stripe that has too few good fragments. A corrupt one is still right in most places.
//!
//! Each byte position of the twelve columns is a code word of its own. The parity shows the positions at which some
//! column is wrong, the *flaws*, but not always which column that is. So each stretch of flaws is decoded with each
//! *choice* of corrupt columns, and mixtures of those decodings are tried against the block's digest, likeliest first.

use std::{cell::LazyCell, cmp::Reverse, collections::BinaryHeap, ops::Range};

use bytes::Bytes;
use gridvault_api::Parity;
use gridvault_block::Compressed;
use xxhash_rust::xxh3::xxh3_64;

use super::{Encoded, Payload, stripe::count_zeros};
use crate::SLOTS;

const SECTOR_BYTES: usize = 512;
/// A search varies so many stretches, those whose likeliest decoding is least certain.
const MAX_DOUBTFUL: usize = 32;
/// It ends after so many mixtures, or once it has hashed so many bytes.
const MAX_TRIES: usize = 1 << 14;
const MAX_HASHED_BYTES: usize = 256 << 20;
/// The most memory that the decodings of one block may take.
const MAX_DECODED_BYTES: usize = 256 << 20;

/// A bit for each slot.
type Choice = u32;

/// What is left of a stripe with too few good fragments.
#[derive(Clone, Debug, Default)]
pub struct Remains {
    pub good: [Option<Bytes>; SLOTS],
    corrupt: [Option<Bytes>; SLOTS],
}

impl Remains {
    /// Keeps the least blank of a slot's fragments, and none that is only a hole.
    pub fn add_corrupt(&mut self, slot: usize, fragment: Bytes) {
        if count_zeros(&fragment) < self.corrupt[slot].as_deref().map_or(fragment.len(), count_zeros) {
            self.corrupt[slot] = Some(fragment);
        }
    }

    /// Returns those of the `wanted` blocks that can be made to match their digests. The stripe lies at `offset`.
    pub fn salvage(&self, offset: u32, wanted: &[Payload]) -> Vec<Option<Compressed>> {
        let choices = wanted.first().map_or(Vec::new(), |stripe| self.choices(stripe.fragments_needed()));
        let columns = std::array::from_fn(|slot| self.good[slot].clone().or(self.corrupt[slot].clone()));
        let content = choices.first().and_then(|choice| wanted[0].unverified_content(&chosen(&columns, *choice)));
        let Some(content) = content else { return vec![None; wanted.len()] };
        let flaws = LazyCell::new(|| {
            let coded = Encoded::of_content(wanted[0], &content);
            let pairs = Vec::from_iter((0..SLOTS).filter_map(|it| Some((columns[it].as_ref()?, coded.fragment(it)))));
            Vec::from_iter((0..wanted[0].column_bytes()).filter(|at| pairs.iter().any(|(a, b)| a[*at] != b[*at])))
        });
        let mend = |payload: &Payload| {
            let bytes = content.get(payload.place_in_stripe()?)?;
            Decodings::new(payload, offset as usize, &columns, &choices, &flaws)?
                .find_block(offset as usize, bytes.to_vec())
        };
        wanted.iter().map(|payload| payload.block_in(content.clone()).or_else(|| mend(payload))).collect()
    }

    /// The sets of `needed` slots that have all the good fragments.
    fn choices(&self, needed: usize) -> Vec<Choice> {
        let slots = |of: &[Option<Bytes>; SLOTS]| (0..SLOTS).map(|it| Choice::from(of[it].is_some()) << it).sum();
        let (good, corrupt): (Choice, Choice) = (slots(&self.good), slots(&self.corrupt));
        let fits = |it: &Choice| it & good == good && it & !(good | corrupt) == 0 && it.count_ones() as usize == needed;
        (0..1 << SLOTS).filter(fits).collect()
    }
}

fn chosen(columns: &[Option<Bytes>; SLOTS], choice: Choice) -> [Option<Bytes>; SLOTS] {
    std::array::from_fn(|slot| columns[slot].clone().filter(|_| choice >> slot & 1 == 1))
}

/// All twelve columns that follow from enough `columns` of that `width`.
fn complete(parity: Parity, columns: &[Option<Bytes>; SLOTS], width: usize) -> Option<Encoded> {
    let empty = Payload::of(&Compressed::raw(Bytes::new()), parity);
    let payload = Payload { compressed_bytes: (width * parity.data_fragments()) as u32, ..empty };
    Some(Encoded::of_content(payload, &payload.unverified_content(columns)?))
}

/// How unlikely it is that a disk gives `read` for `written`. A bad sector is blank, and rot flips few bits.
fn surprise(read: u8, written: u8, is_blank: bool) -> u8 {
    match read {
        _ if read == written => 0,
        0 if is_blank => 1,
        _ if (read ^ written).count_ones() == 1 => 16,
        0 => 17,
        _ => 20,
    }
}

/// For each of the `flaws`, whether a `column` that lies at `offset` has next to nothing but zeros in that sector.
fn in_blank_sectors(column: &[u8], offset: usize, flaws: &[usize]) -> Vec<bool> {
    let sector_of = |at: usize| (offset + at) / SECTOR_BYTES;
    let judge = |flaws: &[usize]| {
        let start = sector_of(flaws[0]) * SECTOR_BYTES;
        let sector = &column[start.saturating_sub(offset)..column.len().min(start + SECTOR_BYTES - offset)];
        std::iter::repeat_n(count_zeros(sector) * 10 >= sector.len() * 9, flaws.len())
    };
    flaws.chunk_by(|a, b| sector_of(*a) == sector_of(*b)).flat_map(judge).collect()
}

/// What one choice makes of a block's flaws. Each vector has a byte for each flaw.
struct Decoding {
    /// The columns of the block's pieces.
    columns: Vec<Vec<u8>>,
    surprise: Vec<u8>,
}

impl Decoding {
    fn surprise_in(&self, stretch: &Range<usize>) -> u32 {
        self.surprise[stretch.clone()].iter().map(|it| u32::from(*it)).sum()
    }

    fn agrees_in(&self, stretch: &Range<usize>, other: &Self) -> bool {
        self.columns.iter().zip(&other.columns).all(|(a, b)| a[stretch.clone()] == b[stretch.clone()])
    }
}

struct Decodings<'a> {
    payload: &'a Payload,
    /// The positions of the flaws that lie beside the block. A stretch is a range of indexes into these.
    flaws: Vec<usize>,
    all: Vec<Decoding>,
}

impl<'a> Decodings<'a> {
    fn new(
        payload: &'a Payload,
        offset: usize,
        columns: &[Option<Bytes>; SLOTS],
        choices: &[Choice],
        flaws: &[usize],
    ) -> Option<Self> {
        let pieces = Vec::from_iter(payload.pieces());
        let is_beside = |at: &usize| pieces.iter().any(|it| (it.offset..it.offset + it.length).contains(&(*at as u32)));
        let flaws = Vec::from_iter(flaws.iter().copied().filter(is_beside));
        if flaws.is_empty() || flaws.len() * choices.len() * (pieces.len() + 1) > MAX_DECODED_BYTES {
            return None;
        }
        let read = columns.each_ref().map(|it| it.as_ref().map(|it| Bytes::from_iter(flaws.iter().map(|at| it[*at]))));
        let blanks =
            columns.each_ref().map(|it| it.as_ref().map_or(Vec::new(), |it| in_blank_sectors(it, offset, &flaws)));
        let decode = |choice: &Choice| {
            let coded = complete(payload.parity, &chosen(&read, *choice), flaws.len())?;
            let mut sums = vec![0; flaws.len()];
            for (slot, read) in read.iter().enumerate().filter(|(slot, _)| choice >> slot & 1 == 0) {
                let pairs = read.as_deref().unwrap_or_default().iter().zip(coded.fragment(slot));
                for ((sum, (read, written)), is_blank) in sums.iter_mut().zip(pairs).zip(&blanks[slot]) {
                    *sum += surprise(*read, *written, *is_blank);
                }
            }
            let columns = pieces.iter().map(|it| coded.fragment(it.slot.into())[..flaws.len()].to_vec()).collect();
            Some(Decoding { columns, surprise: sums })
        };
        let all = choices.iter().map(decode).collect::<Option<_>>()?;
        Some(Self { payload, flaws, all })
    }

    /// Mends the block's `bytes`. Flaws that lie together mostly have one cause, so longer stretches are tried first.
    fn find_block(&self, offset: usize, mut bytes: Vec<u8>) -> Option<Compressed> {
        let is_near = |a: &usize, b: &usize| b - a <= 8;
        let share_a_sector =
            |a: &usize, b: &usize| is_near(a, b) && (offset + a) / SECTOR_BYTES == (offset + b) / SECTOR_BYTES;
        let rules: [&dyn Fn(&usize, &usize) -> _; 4] = [&|_, _| true, &is_near, &share_a_sector, &|_, _| false];
        let mut tried = 0;
        for lie_together in rules {
            let mut end = 0;
            let range = |flaws: &[usize]| {
                end += flaws.len();
                end - flaws.len()..end
            };
            let stretches = Vec::from_iter(self.flaws.chunk_by(lie_together).map(range));
            if std::mem::replace(&mut tried, stretches.len()) < stretches.len() && self.search(stretches, &mut bytes)? {
                return Some(self.payload.block_of(bytes.into()));
            }
        }
        None
    }

    /// Tries mixtures of one decoding for each stretch, and returns whether `bytes` have come to match the digest.
    fn search(&self, stretches: Vec<Range<usize>>, bytes: &mut [u8]) -> Option<bool> {
        let mut doubtful = Vec::new();
        for stretch in stretches {
            let best = self.all.iter().min_by_key(|it| it.surprise_in(&stretch))?;
            self.put(&stretch, best, bytes);
            let second = self.all.iter().filter(|it| !it.agrees_in(&stretch, best)).map(|it| it.surprise_in(&stretch));
            doubtful.extend(second.min().map(|second| (second - best.surprise_in(&stretch), stretch)));
        }
        doubtful.sort_by_key(|(lead, _)| *lead);
        let doubtful = Vec::from_iter(doubtful.iter().take(MAX_DOUBTFUL).map(|(_, it)| (it, self.ranked(it))));

        // A mixture is a rank for each doubtful stretch. Ranks are raised from left to right, so each comes up once.
        let mut present = [0u16; MAX_DOUBTFUL];
        let mut mixtures = BinaryHeap::from([Reverse((0, present))]);
        for _ in 0..MAX_TRIES.min(MAX_HASHED_BYTES / bytes.len()) {
            let Some(Reverse((surprise, ranks))) = mixtures.pop() else { break };
            let last_raised = ranks.iter().rposition(|rank| *rank > 0).unwrap_or(0);
            for (index, (stretch, ranked)) in doubtful.iter().enumerate() {
                let rank = usize::from(ranks[index]);
                if ranks[index] != present[index] {
                    self.put(stretch, ranked[rank].1, bytes);
                }
                if let Some((more, _)) = ranked.get(rank + 1).filter(|_| index >= last_raised) {
                    let mut raised = ranks;
                    raised[index] += 1;
                    mixtures.push(Reverse((surprise + more - ranked[rank].0, raised)));
                }
            }
            present = ranks;
            if xxh3_64(bytes) == self.payload.digest {
                return Some(true);
            }
        }
        Some(false)
    }

    /// The different decodings of a stretch, each with its surprise, likeliest first.
    fn ranked(&self, stretch: &Range<usize>) -> Vec<(u32, &Decoding)> {
        let (mut all, mut different) =
            (Vec::from_iter(self.all.iter().map(|it| (it.surprise_in(stretch), it))), Vec::new());
        all.sort_by_key(|(surprise, _)| *surprise);
        for (surprise, decoding) in all {
            if !different.iter().any(|(_, other): &(_, &Decoding)| other.agrees_in(stretch, decoding)) {
                different.push((surprise, decoding));
            }
        }
        different
    }

    fn put(&self, stretch: &Range<usize>, decoding: &Decoding, mut bytes: &mut [u8]) {
        for (piece, column) in self.payload.pieces().zip(&decoding.columns) {
            let Some(part) = bytes.split_off_mut(..piece.length as usize) else { return };
            for (at, value) in self.flaws[stretch.clone()].iter().zip(&column[stretch.clone()]) {
                if let Some(byte) = at.checked_sub(piece.offset as usize).and_then(|at| part.get_mut(at)) {
                    *byte = *value;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::erasure::encode_stripe;

    #[test]
    fn every_block_is_salvaged_unless_the_rot_in_too_many_fragments_lies_beside_it() {
        let blocks = Vec::from_iter((1..=180).map(|byte| Compressed::raw(vec![byte; 90].into())));
        let (encoded, payloads) = encode_stripe(&blocks, Parity::Three);
        // The blocks begin 126 bytes apart. Of the first four columns, only one begins within a block.
        for (rotten, apart, lost) in [(4, 126, 0), (12, 126, 0), (4, 0, 1)] {
            let mut remains = Remains::default();
            for slot in 0..SLOTS {
                let mut fragment = encoded.fragment(slot).to_vec();
                remains.good[slot] = (slot >= rotten).then(|| fragment.clone().into());
                fragment[slot * apart] ^= 1;
                remains.add_corrupt(slot, fragment.into());
            }
            let salvaged = remains.salvage(0, &payloads);
            assert!(salvaged.iter().zip(&blocks).all(|(it, block)| it.as_ref().is_none_or(|it| it == block)));
            assert_eq!(salvaged.iter().flatten().count(), blocks.len() - lost);
        }
    }

    #[test]
    fn a_block_is_salvaged_from_ten_fragments_of_which_two_have_rot_in_different_parts_of_it() {
        let blocks = Vec::from_iter((1..=18).map(|byte| Compressed::raw(vec![byte; 900].into())));
        let ((encoded, payloads), mut remains) = (encode_stripe(&blocks, Parity::Three), Remains::default());
        (2..10).for_each(|slot| remains.good[slot] = Some(encoded.fragment(slot).to_vec().into()));
        for slot in 0..2 {
            let mut fragment = encoded.fragment(slot).to_vec();
            fragment[100 + 300 * slot..][..50].fill(0);
            remains.add_corrupt(slot, fragment.into());
        }
        assert_eq!(remains.salvage(0, &payloads), Vec::from_iter(blocks.into_iter().map(Some)));
    }

    #[test]
    fn every_block_is_salvaged_while_each_byte_has_enough_good_columns() {
        for seed in 0..300u64 {
            let mut draws = (0u64..).map(|count| xxh3_64(&(seed << 32 | count).to_le_bytes()) as usize);
            let mut draw = |below: usize| draws.next().unwrap() % below;
            let (parity, offset, count) = ([Parity::Three, Parity::Four][draw(2)], draw(5000), 2 + draw(20));
            let blocks =
                Vec::from_iter((0..count).map(|_| Compressed::raw((0..3000).map(|_| draw(256) as u8).collect())));
            let (encoded, payloads) = encode_stripe(&blocks, parity);
            let mut fragments = Vec::from_iter((0..SLOTS).map(|slot| (slot, encoded.fragment(slot).to_vec())));
            (0..draw(parity.fragments())).for_each(|_| drop(fragments.remove(draw(fragments.len()))));
            let (left, length) = (fragments.len(), encoded.fragment(0).len());
            let mut spare = vec![left - parity.data_fragments(); length];
            // Flipped bits and bad sectors. Each byte that may be anything multiplies the search, so there are only two.
            for flaw in 0..10 {
                let (fragment, at, kind) =
                    (&mut fragments[draw(left)].1, draw(length), if flaw < 2 { 2 } else { draw(2) });
                let sector = (offset + at) / SECTOR_BYTES * SECTOR_BYTES;
                let (start, end) = if kind == 1 {
                    (sector.saturating_sub(offset), sector + SECTOR_BYTES - offset)
                } else {
                    (at, at + 1)
                };
                let place = start..end.min(length);
                if !spare[place.clone()].contains(&0) {
                    spare[place.clone()].iter_mut().for_each(|spare| *spare -= 1);
                    fragment[place].iter_mut().for_each(|it| *it = [*it ^ 1 << draw(8), 0, draw(256) as u8][kind]);
                }
            }
            let mut remains = Remains::default();
            for (slot, fragment) in fragments {
                match payloads[0].verifies(slot, &fragment) {
                    true => remains.good[slot] = Some(fragment.into()),
                    false => remains.add_corrupt(slot, fragment.into()),
                }
            }
            if remains.good.iter().flatten().count() < parity.data_fragments() {
                let salvaged = remains.salvage(offset as u32, &payloads);
                assert!(salvaged.into_iter().eq(blocks.into_iter().map(Some)), "seed {seed}");
            }
        }
    }
}
