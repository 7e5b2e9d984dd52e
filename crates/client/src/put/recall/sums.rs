//! The sums of a leaf, from which a later backup finds what it can copy without having the leaf's content.
//!
//! A leaf is cut into *slivers* by the rule that cuts a stream into leaves, so an insertion changes only the slivers around
//! it. A sliver's sum is its length and 12 bytes of its keyed fingerprint.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Chunking, Fingerprint, Fingerprinter};

/// About 256 bytes each, so the sums are 5.5% of a stream.
const SLIVERS_IN_LEAF: usize = 256;
const SUM_BYTES: usize = 14;

type Sum = [u8; SUM_BYTES];

#[derive(Clone)]
pub(super) struct Sums(pub Bytes);

/// So many `bytes` of a leaf, from `at` on, are those at `offset` in another leaf. `base` is an index among such others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Span {
    pub at: u32,
    pub bytes: u32,
    pub base: usize,
    pub offset: u32,
}

fn length(sum: &Sum) -> u32 {
    u16::from_le_bytes([sum[12], sum[13]]).into()
}

impl Sums {
    pub fn of(mut content: &[u8], chunking: Chunking, fingerprinter: &Fingerprinter) -> Self {
        let slivers = Chunking::new(chunking.mean_leaf_bytes() / SLIVERS_IN_LEAF, 2);
        let mut sums = Vec::with_capacity(2 * SLIVERS_IN_LEAF * SUM_BYTES);
        let mut fingerprint = fingerprinter.for_short_texts();
        while let Some(bytes @ 1..) = slivers.first_leaf(content, true) {
            sums.extend_from_slice(&fingerprint(&content[..bytes]).0[..12]);
            sums.extend_from_slice(&u16::try_from(bytes).expect("a sliver is a small part of a leaf").to_le_bytes());
            content = &content[bytes..];
        }
        Self(Bytes::copy_from_slice(&sums))
    }

    fn all(&self) -> &[Sum] {
        self.0.as_chunks().0
    }

    /// The least sums, each with its sliver's index. Similar leaves share some. The order is by other bytes than those by
    /// which a file of the cache samples its keys.
    pub fn features(&self, count: usize) -> impl Iterator<Item = (usize, Fingerprint)> {
        let rank =
            |(sum, index): (&Sum, u64)| u64::from(u32::from_le_bytes([sum[8], sum[9], sum[10], sum[11]])) << 32 | index;
        let mut least = Vec::<u64>::with_capacity(count + 1);
        for rank in self.all().iter().zip(0..).map(rank) {
            if least.get(count - 1).is_none_or(|worst| rank < *worst) && least.iter().all(|it| it >> 32 != rank >> 32) {
                least.insert(least.partition_point(|it| *it < rank), rank);
                least.truncate(count);
            }
        }
        least.into_iter().map(|rank| {
            let (index, mut key) = (rank as u32 as usize, [0; 16]);
            key[..SUM_BYTES].copy_from_slice(&self.all()[index]);
            (index, Fingerprint(key))
        })
    }
}

/// The slivers of a new leaf, and where each has been found so far.
pub(super) struct Cover<'a> {
    sums: &'a [Sum],
    /// A base, and an offset in it.
    found: Vec<Option<(usize, u32)>>,
    pub uncovered_bytes: u32,
}

impl<'a> Cover<'a> {
    pub fn new(sums: &'a Sums) -> Self {
        let sums = sums.all();
        Self { sums, found: vec![None; sums.len()], uncovered_bytes: sums.iter().map(length).sum() }
    }

    pub fn has(&self, sliver: usize) -> bool {
        self.found[sliver].is_some()
    }

    /// Takes from the leaf `base` what has been found nowhere else, if that is over `min_bytes`. Returns whether it is.
    pub fn add(&mut self, base: usize, old: &Sums, min_bytes: u32) -> bool {
        let old = old.all();
        let offsets = Vec::from_iter(old.iter().scan(0, |end, sum| Some(std::mem::replace(end, *end + length(sum)))));
        let tags = Vec::from_iter(old.iter().map(|sum| sum[0]));
        let (mut found, mut next, mut bytes) = (self.found.clone(), 0, 0);
        for (sum, place) in self.sums.iter().zip(&mut found).filter(|(_, place)| place.is_none()) {
            // A sliver that the base has several times is best taken from where the last one ended.
            if let Some(index) =
                [next].into_iter().chain(memchr::memchr_iter(sum[0], &tags)).find(|it| old.get(*it) == Some(sum))
            {
                (*place, next, bytes) = (Some((base, offsets[index])), index + 1, bytes + length(sum));
            }
        }
        if bytes > min_bytes {
            (self.found, self.uncovered_bytes) = (found, self.uncovered_bytes - bytes);
        }
        bytes > min_bytes
    }

    /// In order, and each as long as it can be.
    pub fn spans(&self) -> Vec<Span> {
        let (mut spans, mut at) = (Vec::<Span>::new(), 0);
        for (bytes, place) in self.sums.iter().map(length).zip(&self.found) {
            match (*place, spans.last_mut()) {
                (Some(place), Some(last))
                    if last.at + last.bytes == at && place == (last.base, last.offset + last.bytes) =>
                {
                    last.bytes += bytes;
                }
                (Some((base, offset)), _) => spans.push(Span { at, bytes, base, offset }),
                (None, _) => {}
            }
            at += bytes;
        }
        spans
    }
}
