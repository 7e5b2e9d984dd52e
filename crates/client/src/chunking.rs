//! Content-defined chunking: where leaves and pointer blocks end.
//!
//! These rules are a format. A client that cuts elsewhere still writes streams that every client can read, but they do
//! not deduplicate against other clients' streams.

use std::{iter, sync::Arc};

use bytes::{Buf, Bytes};
use gridvault_block::{ContentHash, MAX_CHILDREN, MAX_DATA_BYTES};
use gridvault_seal::Secret;
use mincdc::{Cdc, MinCdcHash4};
use xxhash_rust::xxh3::xxh3_64;

/// A gram is a window of this many bytes. A leaf ends after the gram with the smallest [`HASH`], among those between
/// half and one and a half times the mean leaf size.
const GRAM_BYTES: usize = 4;
/// If the winning gram occurs more than once, a hash of this many bytes before each candidate cut breaks the tie.
const CONTEXT_BYTES: usize = 64;
const HASH: MinCdcHash4 = MinCdcHash4::with_params(0x915f_77f5, 0x3463_6463);

/// The parameters of chunking: the mean size of a leaf, and the rough fan-out of a pointer block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chunking {
    mean_leaf_bytes: usize,
    mean_children: usize,
}

impl Chunking {
    pub const STANDARD: Self = Self { mean_leaf_bytes: 64 << 10, mean_children: 64 };

    /// Non-standard sizes, such as tiny ones that give a test tall trees. They are clamped to the limits of a block.
    pub fn new(mean_leaf_bytes: usize, mean_children: usize) -> Self {
        Self {
            mean_leaf_bytes: mean_leaf_bytes.clamp(16, MAX_DATA_BYTES / 4),
            mean_children: mean_children.clamp(2, MAX_CHILDREN / 3),
        }
    }

    pub(crate) fn mean_leaf_bytes(self) -> usize {
        self.mean_leaf_bytes
    }

    pub(crate) fn mean_children(self) -> usize {
        self.mean_children
    }

    /// The mean size of the data under one of the lowest pointer blocks.
    pub(crate) fn mean_segment_bytes(self) -> u64 {
        (self.mean_leaf_bytes * self.mean_children) as u64
    }

    /// How many bytes of the stream, from a leaf's start, the chunker looks at before it ends a leaf of this length.
    pub(crate) fn lookahead_bytes(self, leaf_bytes: u64) -> u64 {
        (self.mean_leaf_bytes as u64 * 3 / 2).max(leaf_bytes + 1)
    }

    /// Only a run of one byte gives a leaf of this length.
    pub(crate) fn longest_leaf(self) -> usize {
        4 * self.mean_leaf_bytes
    }

    /// The start of `data`, if that alone decides where its first leaf ends, and holds all of that leaf.
    pub(crate) fn window(self, data: &[u8]) -> Option<&[u8]> {
        data.get(..self.lookahead_bytes(0) as usize).filter(|window| !is_run_of_one_byte(window))
    }

    /// The length of the first leaf in `data`, or `None` if more data is needed to decide.
    pub fn first_leaf(self, data: &[u8], at_end: bool) -> Option<usize> {
        self.first_leaf_with(None, data, at_end)
    }

    /// The same for a stream that may have a secret, which then chooses among the same places.
    pub fn first_leaf_with(self, secret: Option<&Secret>, data: &[u8], at_end: bool) -> Option<usize> {
        let (shortest, furthest) = (self.mean_leaf_bytes / 2, self.mean_leaf_bytes * 3 / 2);
        if data.len() < furthest {
            // The tail stays whole: a cut in it would depend on where the stream ends, and only add blocks to a small
            // stream.
            return at_end.then_some(data.len());
        }
        // In a run of one repeated byte every hash ties, which would give the shortest leaves for the most uniform
        // data.
        let run = run_length(&data[..data.len().min(self.longest_leaf())]);
        if run >= shortest {
            return (run < data.len() || run == self.longest_leaf() || at_end).then_some(run);
        }
        if let Some(secret) = secret {
            return Some(secret.cuts.best(data, shortest..=furthest));
        }
        let data = &data[..furthest];
        let first = shortest - GRAM_BYTES + HASH.best_splitpoint(&data[shortest - GRAM_BYTES..]);
        // In data with few distinct grams, such as a table of numbers, the best gram occurs all over. Taking its first
        // occurrence would cut at nearly fixed offsets, which never resynchronize after an insertion.
        let gram = *data[..first].last_chunk()?;
        let next_tie = |&end: &usize| Some(end + find_gram(&data[end..], gram)? + GRAM_BYTES);
        let Some(second) = next_tie(&first) else { return Some(first) };
        let ties = iter::once(first).chain(iter::successors(Some(second), next_tie));
        ties.min_by_key(|&end| xxh3_64(&data[end.saturating_sub(CONTEXT_BYTES)..end]))
    }

    /// Whether a pointer block that has this many children, ending with the hash `last`, is complete. It always has at least
    /// two, so each level of a tree is smaller than the level below, even if all its blocks are the same.
    ///
    /// The rule keeps pointer blocks close in size. A large one is both likelier to change and costlier to store again,
    /// since each of the 12 peers stores it whole. A fan-out of 64 gives 40 children at least, and 56 on average.
    pub(crate) fn ends_pointer(self, children: usize, last: ContentHash) -> bool {
        let (fewest, mean) = ((self.mean_children * 5 / 8).max(2), (self.mean_children * 7).div_ceil(8));
        let [.., low, high] = last.0;
        let chosen = usize::from(u16::from_le_bytes([low, high])).is_multiple_of(mean - fewest + 1);
        children >= fewest && (chosen || children >= 3 * self.mean_children)
    }
}

/// Where `gram` first begins. A library's search takes longer to set up than this takes for a sliver of a leaf.
fn find_gram(data: &[u8], gram: [u8; GRAM_BYTES]) -> Option<usize> {
    const STRIDE: usize = 32;
    // Without a branch for each place, the compiler compares many at once.
    let occurs_in = |part: &[u8; STRIDE + GRAM_BYTES - 1]| {
        let difference = |at: usize| (0..GRAM_BYTES).fold(0, |bits, index| bits | (part[at + index] ^ gram[index]));
        (0..STRIDE).fold(false, |occurs, at| occurs | (difference(at) == 0))
    };
    let mut passed = 0;
    while let Some(part) = data[passed..].first_chunk().or(data.last_chunk())
        && !occurs_in(part)
    {
        passed += STRIDE;
        if passed + GRAM_BYTES > data.len() {
            return None;
        }
    }
    Some(passed + data[passed..].array_windows().position(|window| *window == gram)?)
}

pub(crate) fn is_run_of_one_byte(data: &[u8]) -> bool {
    run_length(data) == data.len()
}

/// How many bytes at the start of `data` equal its first.
fn run_length(data: &[u8]) -> usize {
    const STRIDE: usize = 128;
    let Some(&first) = data.first() else { return 0 };
    // One byte mostly spares a sliver the call to `memcmp`.
    let is_run = |stride: &&[u8; STRIDE]| stride[STRIDE - 1] == first && **stride == [first; STRIDE];
    let whole = STRIDE * data.as_chunks().0.iter().take_while(is_run).count();
    whole + data[whole..].iter().take_while(|&&byte| byte == first).count()
}

/// A streaming chunker, for input that arrives in pieces. Only a leaf that spans two pieces is copied.
pub(crate) struct Chunker {
    chunking: Chunking,
    secret: Option<Arc<Secret>>,
    /// The bytes left over from earlier pieces, which begin the next leaf.
    carried: Vec<u8>,
    /// Those are known to be all zeros.
    is_in_zeros: bool,
}

impl Chunker {
    pub fn new(chunking: Chunking, secret: Option<Arc<Secret>>) -> Self {
        Self { chunking, secret, carried: Vec::new(), is_in_zeros: false }
    }

    /// Whether pushing these `zeros` would make a leaf of just as many, and leave the chunker as it is.
    pub fn takes_as_a_leaf(&mut self, zeros: &[u8]) -> bool {
        self.is_in_zeros = self.is_in_zeros || zeros.starts_with(&self.carried);
        self.is_in_zeros && zeros.len() == self.chunking.longest_leaf()
    }

    pub fn push(&mut self, piece: Bytes, leaves: &mut Vec<Bytes>) {
        let (chunking, secret) = (self.chunking, self.secret.clone());
        self.push_with(piece, leaves, |data, at_end| chunking.first_leaf_with(secret.as_deref(), data, at_end));
    }

    pub fn finish(&mut self, leaves: &mut Vec<Bytes>) {
        let (chunking, secret) = (self.chunking, self.secret.clone());
        self.finish_with(leaves, |data, at_end| chunking.first_leaf_with(secret.as_deref(), data, at_end));
    }

    /// `first_leaf` stands in for [`Chunking::first_leaf`]. Each length that it returns makes one leaf.
    pub fn push_with(
        &mut self,
        mut piece: Bytes,
        leaves: &mut Vec<Bytes>,
        mut first_leaf: impl FnMut(&[u8], bool) -> Option<usize>,
    ) {
        self.is_in_zeros = false;
        while !self.carried.is_empty() && !piece.is_empty() {
            let carried = self.carried.len();
            let borrowed = piece.len().min(self.chunking.mean_leaf_bytes);
            self.carried.extend_from_slice(&piece[..borrowed]);
            let Some(length) = first_leaf(&self.carried, false) else {
                piece.advance(borrowed);
                continue;
            };
            leaves.push(Bytes::copy_from_slice(&self.carried[..length]));
            piece.advance(length.saturating_sub(carried));
            self.carried.truncate(carried);
            self.carried.drain(..length.min(carried));
        }
        while let Some(length) = first_leaf(&piece, false) {
            leaves.push(piece.split_to(length));
        }
        self.carried.extend_from_slice(&piece);
    }

    pub fn finish_with(&mut self, leaves: &mut Vec<Bytes>, mut first_leaf: impl FnMut(&[u8], bool) -> Option<usize>) {
        let mut rest = Bytes::from(std::mem::take(&mut self.carried));
        while let Some(length @ 1..) = first_leaf(&rest, true) {
            leaves.push(rest.split_to(length));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::noise;

    fn cut(chunking: Chunking, data: &[u8], piece_bytes: usize) -> Vec<Bytes> {
        let (mut chunker, mut leaves) = (Chunker::new(chunking, None), Vec::new());
        data.chunks(piece_bytes).for_each(|piece| chunker.push(Bytes::copy_from_slice(piece), &mut leaves));
        chunker.finish(&mut leaves);
        assert!(leaves.concat() == data);
        leaves
    }

    fn lengths(data: &[u8]) -> Vec<usize> {
        cut(Chunking::STANDARD, data, usize::MAX).iter().map(Bytes::len).collect()
    }

    /// Data with so few distinct grams that the best gram always ties.
    fn genome(length: usize) -> Vec<u8> {
        noise("genome", length).iter().map(|byte| b"ACGT"[usize::from(byte % 4)]).collect()
    }

    #[test]
    fn cuts_are_a_format() {
        let data = [noise("golden", 400_000), vec![0; 400_000], genome(300_000)].concat();
        assert_eq!(
            lengths(&data),
            [92473, 71064, 72146, 78924, 76234, 32768, 262144, 114247, 63643, 72793, 49217, 94907, 19440]
        );
    }

    #[test]
    fn cuts_do_not_depend_on_how_the_stream_arrives() {
        let parts = (0..60).flat_map(|part| [noise(&part.to_string(), part * 37), vec![part as u8; part * 29]]);
        let data = parts.collect::<Vec<_>>().concat();
        let chunking = Chunking::new(256, 4);
        let whole = cut(chunking, &data, usize::MAX);
        for piece_bytes in [1, 7, 128, 255, 384, 385, 1024, 5000] {
            assert!(cut(chunking, &data, piece_bytes) == whole, "in pieces of {piece_bytes}");
        }
    }

    #[test]
    fn a_gram_is_found_wherever_it_first_is() {
        let data = genome(30_000);
        for (start, length) in (0..29_000).zip((0..300).cycle()) {
            let part = &data[start..][..length];
            assert_eq!(find_gram(part, *b"GAGA"), memchr::memmem::find(part, b"GAGA"));
        }
    }

    #[test]
    fn leaves_have_their_mean_size() {
        assert!((490..535).contains(&lengths(&noise("mean", 32 << 20)).len()));
    }

    #[test]
    fn a_run_of_one_byte_gives_the_longest_leaves() {
        assert_eq!(lengths(&vec![7; 600 << 10]), [256 << 10, 256 << 10, 88 << 10]);
    }

    #[test]
    fn an_insertion_changes_few_leaves() {
        for old in [noise("monday", 8 << 20), genome(8 << 20)] {
            let new = [&old[..3 << 20], &[b'!'; 9000], &old[3 << 20..]].concat();
            let [old, new] = [old, new].map(|data| cut(Chunking::STANDARD, &data, 1 << 20));
            assert!(new.iter().filter(|leaf| !old.contains(leaf)).count() <= 3);
        }
    }
}
