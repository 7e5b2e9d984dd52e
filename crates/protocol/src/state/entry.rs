//! A block's entry in the deduplication index, and its encoding in about 17 bytes, used in memory and in checkpoints.
//!
//! An encoded entry records the epoch in which it was written, and is interpreted against the current epoch when it is
//! read. So entering an epoch rewrites no entry: touches age, round results take effect and condemned blocks disappear
//! lazily, in [`Entry::read`].

use gridvault_block::{Codec, Domain, Epoch, Height, MAX_DATA_BYTES, Subtree};

use super::EpochState;
use crate::{
    erasure::Payload,
    manifest::{ContainerId, Location, RefCount, Shape},
    map::Term,
    varint,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub shape: ShapeSummary,
    pub location: Location,
    pub ref_count: RefCount,
    /// The new reference count from this epoch's round, if it differs. It takes effect in the next epoch.
    pub round_result: Option<RefCount>,
    pub touched: Touches,
}

/// Whether a block was touched (stored or renewed) in this epoch and in each of the two before. Garbage collection
/// needs no older history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Touches {
    pub now: bool,
    pub last: bool,
    pub before_last: bool,
}

impl Touches {
    pub(super) const NOW: Self = Self { now: true, last: false, before_last: false };

    pub fn lately(self) -> bool {
        self.now || self.last
    }

    /// The same touches, as seen `epochs` epochs later.
    pub(super) fn aged(self, epochs: u64) -> Self {
        Self::from_bits(self.bits() << epochs.min(3))
    }

    fn bits(self) -> u8 {
        u8::from(self.now) | u8::from(self.last) << 1 | u8::from(self.before_last) << 2
    }

    pub(super) fn from_bits(bits: u8) -> Self {
        Self { now: bits & 1 != 0, last: bits & 2 != 0, before_last: bits & 4 != 0 }
    }
}

/// A [`Shape`] without the children, which stay on disk: no query needs them, and they would outweigh all the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShapeSummary {
    pub domain: Domain,
    pub subtree: Subtree,
    leaf: bool,
    /// The number of children, counting repeats.
    pub children: u16,
}

impl ShapeSummary {
    pub fn has_children(&self) -> bool {
        !self.leaf
    }

    /// Whether the block is a list of leaves, which no restore needs.
    pub fn is_list(&self) -> bool {
        self.subtree == Subtree::LIST
    }

    fn plain(data_bytes: u32) -> Self {
        Self { domain: Domain::SHARED, subtree: Subtree::leaf(data_bytes.into()), leaf: true, children: 0 }
    }
}

impl From<&Shape> for ShapeSummary {
    fn from(shape: &Shape) -> Self {
        let children = shape.children().len().try_into().unwrap_or(u16::MAX);
        Self { domain: shape.domain, subtree: shape.subtree, leaf: !shape.has_children(), children }
    }
}

// Flags in the low bits of an entry's first word. The next two bits give the kind of its reference count, and the rest
// hold its sizes.
/// The entry was touched recently, has a pending round result, or is condemned. Garbage collection scans only these.
const MARKED: u64 = 1;
const ZSTD: u64 = 2;
/// The entry has explicit shape fields, because it is not a plain leaf of the shared domain.
const HAS_SHAPE: u64 = 4;
/// The entry's sizes do not fit into the first word, and follow as varints.
const WIDE: u64 = 8;
const REF_COUNT_SHIFT: u32 = 4;
/// The shift and the width in bits of three fields: data length, compressed length and offset.
const SIZES: [(u32, u32); 3] = [(6, 18), (24, 17), (41, 23)];

/// In the place of the container's term, since terms begin at 1: the next byte is [`Payload::flags`].
const FLAGS_FOLLOW: u8 = 0;

// A marked entry has one more byte of flags. The low three bits are its touches, and these are the others.
const HAS_ROUND_RESULT: u8 = 8;
const EARLIER_REF_COUNT_SHIFT: u32 = 4;

impl Entry {
    /// The reference count that the block will have in the next epoch.
    pub fn next_ref_count(&self) -> RefCount {
        self.round_result.unwrap_or(self.ref_count)
    }

    /// Whether the block is an orphan that no backup has taken up since. One that does so touches it, and the next round
    /// counts it.
    pub fn is_an_orphan(&self) -> bool {
        self.ref_count == RefCount::ORPHAN && self.next_ref_count() == RefCount::ORPHAN && !self.touched.lately()
    }

    pub(super) fn needs_mark(&self) -> bool {
        self.touched != Touches::default() || self.round_result.is_some() || self.ref_count.condemned.is_some()
    }

    pub(super) fn is_marked(bytes: &[u8]) -> bool {
        bytes.first().is_some_and(|first| u64::from(*first) & MARKED != 0)
    }

    /// A quick filter on an encoded entry: true for every condemned entry, and for few others.
    pub(super) fn may_be_condemned(bytes: &[u8]) -> bool {
        bytes.first_chunk().is_some_and(|word| u64::from_le_bytes(*word) >> REF_COUNT_SHIFT & 3 == 3)
    }

    /// Appends the encoded entry, at most 148 bytes, as written in `epoch`.
    pub(crate) fn write(&self, epoch: Epoch, to: &mut Vec<u8>) {
        let Location { container, offset, payload } = self.location;
        let sizes = [payload.data_bytes, payload.compressed_bytes, offset].map(u64::from);
        let wide = sizes.iter().zip(SIZES).any(|(size, (_, width))| size >> width != 0);
        let has_shape = self.shape != ShapeSummary::plain(payload.data_bytes);
        let zstd = match payload.codec {
            // Its height tells a packed leaf.
            Codec::Raw | Codec::Packed => 0,
            Codec::Zstd => ZSTD,
        };
        let mut word = zstd | u64::from(ref_count_kind(self.next_ref_count())) << REF_COUNT_SHIFT;
        word |= (u64::from(self.needs_mark()) * MARKED) | (u64::from(has_shape) * HAS_SHAPE) | (u64::from(wide) * WIDE);
        if !wide {
            sizes.iter().zip(SIZES).for_each(|(size, (shift, _))| word |= size << shift);
        }
        to.extend(word.to_le_bytes());
        to.extend(payload.digest.to_le_bytes());
        if payload.flags() != 0 || container.term.0 == 0 {
            to.extend([FLAGS_FOLLOW, payload.flags()]);
            to.extend(payload.stored_stripe().iter().flatten());
        }
        varint::put_all(to, [container.term.0, container.number.into()]);
        if wide {
            varint::put_all(to, sizes);
        }
        if has_shape {
            let ShapeSummary { domain, subtree, leaf, children } = self.shape;
            let kind = u64::from(children) << 9 | u64::from(subtree.height.0) << 1 | u64::from(leaf);
            varint::put_all(to, [domain.0.into(), kind, subtree.bytes]);
        }
        write_ref_count(self.next_ref_count(), to);
        if self.needs_mark() {
            let touches = self.touched.bits();
            to.push(
                touches
                    | self
                        .round_result
                        .map_or(0, |_| HAS_ROUND_RESULT | ref_count_kind(self.ref_count) << EARLIER_REF_COUNT_SHIFT),
            );
            varint::put(to, epoch.0);
            if self.round_result.is_some() {
                write_ref_count(self.ref_count, to);
            }
        }
    }

    /// Decodes an entry as of the current epoch. `None` if the block has since been killed, or the bytes are invalid.
    #[inline]
    pub(crate) fn read(bytes: &[u8], epoch_state: EpochState) -> Option<Self> {
        let (mut entry, written) = Self::as_written(bytes)?;
        if let Some(written) = written.filter(|written| *written < epoch_state.epoch) {
            if epoch_state.has_killed(&entry, written) {
                return None;
            }
            entry.touched = entry.touched.aged(epoch_state.epoch.0 - written.0);
            (entry.ref_count, entry.round_result) = (entry.next_ref_count(), None);
        }
        Some(entry)
    }

    /// Decodes an entry without ageing it. For a marked entry, also returns the epoch in which it was written.
    #[inline]
    pub(crate) fn as_written(bytes: &[u8]) -> Option<(Self, Option<Epoch>)> {
        let (word, bytes) = bytes.split_first_chunk()?;
        let (digest, bytes) = bytes.split_first_chunk()?;
        let (flags, stripe, mut bytes) = match bytes {
            [FLAGS_FOLLOW, flags, rest @ ..] if Payload::has_stripe(*flags) => {
                rest.split_first_chunk().map(|(stripe, rest)| (*flags, Some(*stripe), rest))?
            }
            [FLAGS_FOLLOW, flags, rest @ ..] => (*flags, None, rest),
            _ => (0, None, bytes),
        };
        let (word, digest, bytes) = (u64::from_le_bytes(*word), u64::from_le_bytes(*digest), &mut bytes);
        let container = ContainerId { term: Term(varint::take(bytes)?), number: varint::take(bytes)? as u32 };
        let [data_bytes, compressed_bytes, offset] = match word & WIDE {
            0 => SIZES.map(|(shift, width)| (word >> shift) as u32 & ((1 << width) - 1)),
            _ => [varint::take(bytes)? as u32, varint::take(bytes)? as u32, varint::take(bytes)? as u32],
        };
        // Buffers are allocated from this length before any checksum can be verified, so it must be bounded.
        if compressed_bytes as usize > MAX_DATA_BYTES {
            return None;
        }
        let mut shape = ShapeSummary::plain(data_bytes);
        if word & HAS_SHAPE != 0 {
            let (domain, kind) = (Domain(varint::take(bytes)? as u32), varint::take(bytes)?);
            let subtree = Subtree { height: Height((kind >> 1) as u8), bytes: varint::take(bytes)? };
            shape = ShapeSummary { domain, subtree, leaf: kind & 1 != 0, children: (kind >> 9) as u16 };
        }
        let codec = match word & ZSTD {
            0 if shape.subtree.height.is_packed() => Codec::Packed,
            0 => Codec::Raw,
            _ => Codec::Zstd,
        };
        let plain = Payload { codec, parity: Default::default(), data_bytes, compressed_bytes, digest, stripe: None };
        let location = Location { container, offset, payload: plain.with_flags(flags, stripe)? };
        let ref_count = read_ref_count((word >> REF_COUNT_SHIFT) as u8, bytes)?;
        let mut entry = Self { shape, location, ref_count, round_result: None, touched: Touches::default() };
        if word & MARKED == 0 {
            return ref_count.condemned.is_none().then_some((entry, None));
        }
        let (marks, written) = (*bytes.split_off_first()?, Epoch(varint::take(bytes)?));
        entry.touched = Touches::from_bits(marks);
        if marks & HAS_ROUND_RESULT != 0 {
            (entry.ref_count, entry.round_result) =
                (read_ref_count(marks >> EARLIER_REF_COUNT_SHIFT, bytes)?, Some(ref_count));
        }
        Some((entry, Some(written)))
    }
}

/// A two-bit tag for the encoding of a reference count. The two commonest values need no further bytes.
fn ref_count_kind(ref_count: RefCount) -> u8 {
    match ref_count {
        RefCount { count: 0, counted: false, condemned: None } => 0,
        RefCount { count: 1, counted: true, condemned: None } => 1,
        RefCount { counted: true, condemned: None, .. } => 2,
        _ => 3,
    }
}

fn write_ref_count(ref_count: RefCount, to: &mut Vec<u8>) {
    match ref_count_kind(ref_count) {
        0 | 1 => {}
        2 => varint::put(to, ref_count.count),
        _ => {
            to.push(u8::from(ref_count.counted) | u8::from(ref_count.condemned.is_some()) << 1);
            varint::put_all(to, [ref_count.count, ref_count.condemned.unwrap_or_default().0]);
        }
    }
}

#[inline]
fn read_ref_count(kind: u8, bytes: &mut &[u8]) -> Option<RefCount> {
    Some(match kind & 3 {
        0 => RefCount::default(),
        1 => RefCount { count: 1, counted: true, condemned: None },
        2 => RefCount { count: varint::take(bytes)?, counted: true, condemned: None },
        _ => {
            let (flags, count, since) = (*bytes.split_off_first()?, varint::take(bytes)?, varint::take(bytes)?);
            RefCount { count, counted: flags & 1 != 0, condemned: (flags & 2 != 0).then_some(Epoch(since)) }
        }
    })
}
