//! The rules that cut a wave's new leaves into bundles, and that give pointer blocks their homes. They ask the grid nothing, so
//! [`heal`](crate::heal) can follow them too.

use std::{collections::BTreeMap, ops::Range};

use gridvault_block::{ContentHash, Home};

use crate::Chunking;

/// A stream is private once this many bundles' worth of leaves in a row have found nothing, which is 8 MiB.
const PRIVATE_AFTER: usize = 2;
/// A private stream's bundle fills one write, with up to this many segments' worth of data, which is 16 MiB.
const SEGMENTS_IN_BUNDLE: u64 = 4;
/// Changes are sparse if fewer than one leaf in this many is new.
const SPARSE: u64 = 32;
/// A home takes this many parents' worth of pointer blocks, which is 1 GiB of new data.
const POINTERS_AT_HOME: usize = 4;
/// How many of the stream's own leaves are remembered, at least. That is 2 GiB of new data, in 1.5 MiB.
const RECENT_LEAVES: usize = 1 << 15;

/// Whether a stream is private, once this many leaves have been bundled since the last sign of shared data.
pub(crate) fn is_private(chunking: Chunking, unshared_leaves: usize) -> bool {
    unshared_leaves >= PRIVATE_AFTER * chunking.mean_children()
}

/// So many new leaves are bundled, whoever's they seem, in a wave which spans this many bytes: 16 to 64.
pub(crate) fn fewest_to_bundle(chunking: Chunking, wave_bytes: u64) -> usize {
    let mean = chunking.mean_children() as u64;
    (wave_bytes / chunking.mean_leaf_bytes() as u64 / SPARSE).clamp((mean / 4).max(2), mean) as usize
}

/// The most data in a bundle that is meant to have `bytes`.
pub(crate) fn within_limits(chunking: Chunking, bytes: u64) -> u64 {
    bytes.clamp(chunking.mean_segment_bytes() / 2, SEGMENTS_IN_BUNDLE * chunking.mean_segment_bytes())
}

/// Cuts by the rule that ends a segment, as every client does who has these leaves.
pub(crate) fn by_content(chunking: Chunking, hashes: impl ExactSizeIterator<Item = ContentHash>) -> Vec<Range<usize>> {
    cut(hashes, |count, hash| chunking.ends_pointer(count, hash))
}

/// Cuts leaves of these `sizes` into the fewest bundles of about the same size, with about `most` bytes at most.
pub(crate) fn by_bytes(most: u64, sizes: impl ExactSizeIterator<Item = u64> + Clone) -> Vec<Range<usize>> {
    let total: u64 = sizes.clone().sum();
    let (enough, mut bytes) = (total.div_ceil(total.div_ceil(most).max(1)), 0);
    cut(sizes, |count, size| {
        bytes = size + if count > 1 { bytes } else { 0 };
        bytes >= enough
    })
}

/// `is_full` is given a bundle's number of leaves so far, and the last of them.
fn cut<T>(leaves: impl ExactSizeIterator<Item = T>, mut is_full: impl FnMut(usize, T) -> bool) -> Vec<Range<usize>> {
    let (mut bundles, mut start, count) = (Vec::new(), 0, leaves.len());
    for (end, leaf) in (1..).zip(leaves) {
        if is_full(end - start, leaf) || end == count {
            bundles.push(std::mem::replace(&mut start, end)..end);
        }
    }
    bundles
}

/// What is known of a stream's latest leaves, by short hash, in two generations.
pub(crate) struct Recent<T>([BTreeMap<u64, T>; 2]);

impl<T: Copy> Recent<T> {
    pub fn new() -> Self {
        Self(Default::default())
    }

    pub fn get(&self, hash: ContentHash) -> Option<T> {
        self.0.iter().find_map(|generation| generation.get(&hash.short())).copied()
    }

    pub fn add_wave(&mut self, leaves: impl Iterator<Item = (ContentHash, T)>) {
        if self.0[0].len() >= RECENT_LEAVES {
            self.0 = [BTreeMap::new(), std::mem::take(&mut self.0[0])];
        }
        self.0[0].extend(leaves.map(|(hash, known)| (hash.short(), known)));
    }
}

/// The home that a client's own pointer blocks share.
pub(crate) struct PointerHome {
    capacity: usize,
    /// With how many more it takes.
    present: Option<(Home, usize)>,
}

impl PointerHome {
    pub fn new(chunking: Chunking) -> Self {
        Self::with_capacity(POINTERS_AT_HOME * chunking.mean_children())
    }

    pub fn with_capacity(capacity: usize) -> Self {
        Self { capacity, present: None }
    }

    /// The home of the next pointer block, which is `fresh` if the last one is full.
    pub fn next(&mut self, fresh: Home) -> Home {
        let (home, room) = self.present.filter(|(_, room)| *room > 0).unwrap_or((fresh, self.capacity));
        self.present = Some((home, room - 1));
        home
    }
}
