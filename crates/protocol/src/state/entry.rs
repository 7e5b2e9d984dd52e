//! What a supernode knows of one block, and the 21 or so bytes in which it keeps that: in memory and in checkpoints.
//!
//! An entry says in which epoch it was written, and is read against the present one. So an advance rewrites none:
//! touches age, verdicts take effect and the condemned die by being read later.

use gridvault_block::{Codec, Domain, Epoch, MAX_DATA_BYTES, Origin, Subtree};

use super::Calendar;
use crate::{
    coding::Payload,
    manifest::{ContainerId, Location, Shape, Tally},
    map::Term,
    varint,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub shape: Outline,
    pub location: Location,
    pub tally: Tally,
    /// What the verdict that is waiting makes of its tally, if it changes that.
    pub verdict: Option<Tally>,
    pub touched: Touches,
}

/// The epochs in which a block was touched, as far back as collection cares.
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

    /// As they will be seen so many epochs later.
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
pub struct Outline {
    pub domain: Domain,
    pub subtree: Subtree,
    leaf: bool,
    /// How many it names, counting repeats.
    pub children: u16,
}

impl Outline {
    pub fn is_leaf(&self) -> bool {
        self.leaf
    }

    fn plain(data_bytes: u32) -> Self {
        Self {
            domain: Domain::SHARED,
            subtree: Subtree { height: 0, bytes: data_bytes.into() },
            leaf: true,
            children: 0,
        }
    }
}

impl From<&Shape> for Outline {
    fn from(shape: &Shape) -> Self {
        let children = shape.children().len().try_into().unwrap_or(u16::MAX);
        Self { domain: shape.domain, subtree: shape.subtree, leaf: shape.is_leaf(), children }
    }
}

// The low bits of an entry's first word. Two more give the kind of its tally, and the rest hold its sizes.
/// It has been touched lately, has a verdict waiting, or is condemned. Collection looks at no others unasked.
const MARKED: u64 = 1;
const ZSTD: u64 = 2;
/// It is not a leaf of the shared domain.
const OUTLINED: u64 = 4;
/// Its sizes do not fit into the word, and follow it.
const WIDE: u64 = 8;
const TALLY_SHIFT: u32 = 4;
/// The shift and the width of its data's length, its packed length and its offset.
const SIZES: [(u32, u32); 3] = [(6, 18), (24, 17), (41, 23)];

// The low three bits of the byte that begins a marked entry's end are its touches.
const HAS_VERDICT: u8 = 8;
const EARLIER_TALLY_SHIFT: u32 = 4;

impl Entry {
    /// The tally that it will have in the next epoch.
    pub fn judged(&self) -> Tally {
        self.verdict.unwrap_or(self.tally)
    }

    pub(super) fn needs_mark(&self) -> bool {
        self.touched != Touches::default() || self.verdict.is_some() || self.tally.condemned.is_some()
    }

    pub(super) fn is_marked(bytes: &[u8]) -> bool {
        bytes.first().is_some_and(|first| u64::from(*first) & MARKED != 0)
    }

    /// False for nearly all that are not, and far quicker than reading it.
    pub(super) fn may_be_condemned(bytes: &[u8]) -> bool {
        bytes.first_chunk().is_some_and(|word| u64::from_le_bytes(*word) >> TALLY_SHIFT & 3 == 3)
    }

    /// Appends at most 142 bytes.
    pub(crate) fn write(&self, epoch: Epoch, to: &mut Vec<u8>) {
        let Location { container, offset, payload, origin } = self.location;
        let sizes = [payload.data_bytes, payload.packed_bytes, offset].map(u64::from);
        let wide = sizes.iter().zip(SIZES).any(|(size, (_, width))| size >> width != 0);
        let outlined = self.shape != Outline::plain(payload.data_bytes);
        let zstd = match payload.codec {
            Codec::Raw => 0,
            Codec::Zstd => ZSTD,
        };
        let mut word = zstd | u64::from(tally_kind(self.judged())) << TALLY_SHIFT;
        word |= (u64::from(self.needs_mark()) * MARKED) | (u64::from(outlined) * OUTLINED) | (u64::from(wide) * WIDE);
        if !wide {
            sizes.iter().zip(SIZES).for_each(|(size, (shift, _))| word |= size << shift);
        }
        to.extend(word.to_le_bytes());
        to.extend(payload.digest.to_le_bytes());
        to.extend(origin.0.to_le_bytes());
        varint::put_all(to, [container.term.0, container.number.into()]);
        if wide {
            varint::put_all(to, sizes);
        }
        if outlined {
            let Outline { domain, subtree, leaf, children } = self.shape;
            let kind = u64::from(children) << 9 | u64::from(subtree.height) << 1 | u64::from(leaf);
            varint::put_all(to, [domain.0.into(), kind, subtree.bytes]);
        }
        write_tally(self.judged(), to);
        if self.needs_mark() {
            let touches = self.touched.bits();
            to.push(touches | self.verdict.map_or(0, |_| HAS_VERDICT | tally_kind(self.tally) << EARLIER_TALLY_SHIFT));
            varint::put(to, epoch.0);
            if self.verdict.is_some() {
                write_tally(self.tally, to);
            }
        }
    }

    /// `None` if it has been killed since it was written, or is no entry.
    #[inline]
    pub(crate) fn read(bytes: &[u8], calendar: Calendar) -> Option<Self> {
        let (mut entry, written) = Self::as_written(bytes)?;
        if let Some(written) = written.filter(|written| *written < calendar.epoch) {
            if calendar.has_killed(&entry, written) {
                return None;
            }
            entry.touched = entry.touched.aged(calendar.epoch.0 - written.0);
            (entry.tally, entry.verdict) = (entry.judged(), None);
        }
        Some(entry)
    }

    /// With the epoch in which it was written, if that matters.
    #[inline]
    pub(crate) fn as_written(bytes: &[u8]) -> Option<(Self, Option<Epoch>)> {
        let (word, bytes) = bytes.split_first_chunk()?;
        let (digest, bytes) = bytes.split_first_chunk()?;
        let (origin, mut bytes) = bytes.split_first_chunk()?;
        let (word, digest, bytes) = (u64::from_le_bytes(*word), u64::from_le_bytes(*digest), &mut bytes);
        let container = ContainerId { term: Term(varint::take(bytes)?), number: varint::take(bytes)? as u32 };
        let [data_bytes, packed_bytes, offset] = match word & WIDE {
            0 => SIZES.map(|(shift, width)| (word >> shift) as u32 & ((1 << width) - 1)),
            _ => [varint::take(bytes)? as u32, varint::take(bytes)? as u32, varint::take(bytes)? as u32],
        };
        // Buffers are sized by it before any checksum can be checked.
        if packed_bytes as usize > MAX_DATA_BYTES {
            return None;
        }
        let codec = if word & ZSTD == 0 { Codec::Raw } else { Codec::Zstd };
        let payload = Payload { codec, data_bytes, packed_bytes, digest };
        let location = Location { container, offset, payload, origin: Origin(u32::from_le_bytes(*origin)) };
        let mut shape = Outline::plain(data_bytes);
        if word & OUTLINED != 0 {
            let (domain, kind) = (Domain(varint::take(bytes)? as u32), varint::take(bytes)?);
            let subtree = Subtree { height: (kind >> 1) as u8, bytes: varint::take(bytes)? };
            shape = Outline { domain, subtree, leaf: kind & 1 != 0, children: (kind >> 9) as u16 };
        }
        let tally = read_tally((word >> TALLY_SHIFT) as u8, bytes)?;
        let mut entry = Self { shape, location, tally, verdict: None, touched: Touches::default() };
        if word & MARKED == 0 {
            return tally.condemned.is_none().then_some((entry, None));
        }
        let (marks, written) = (*bytes.split_off_first()?, Epoch(varint::take(bytes)?));
        entry.touched = Touches::from_bits(marks);
        if marks & HAS_VERDICT != 0 {
            (entry.tally, entry.verdict) = (read_tally(marks >> EARLIER_TALLY_SHIFT, bytes)?, Some(tally));
        }
        Some((entry, Some(written)))
    }
}

/// Two bits. The two commonest tallies need no more.
fn tally_kind(tally: Tally) -> u8 {
    match tally {
        Tally { count: 0, counted: false, condemned: None } => 0,
        Tally { count: 1, counted: true, condemned: None } => 1,
        Tally { counted: true, condemned: None, .. } => 2,
        _ => 3,
    }
}

fn write_tally(tally: Tally, to: &mut Vec<u8>) {
    match tally_kind(tally) {
        0 | 1 => {}
        2 => varint::put(to, tally.count),
        _ => {
            to.push(u8::from(tally.counted) | u8::from(tally.condemned.is_some()) << 1);
            varint::put_all(to, [tally.count, tally.condemned.unwrap_or_default().0]);
        }
    }
}

#[inline]
fn read_tally(kind: u8, bytes: &mut &[u8]) -> Option<Tally> {
    Some(match kind & 3 {
        0 => Tally::default(),
        1 => Tally { count: 1, counted: true, condemned: None },
        2 => Tally { count: varint::take(bytes)?, counted: true, condemned: None },
        _ => {
            let (flags, count, since) = (*bytes.split_off_first()?, varint::take(bytes)?, varint::take(bytes)?);
            Tally { count, counted: flags & 1 != 0, condemned: (flags & 2 != 0).then_some(Epoch(since)) }
        }
    })
}
