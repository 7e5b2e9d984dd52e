//! An immutable page of the index: encoded entries in one allocation, bucketed by the leading bits of their addresses.
//!
//! Blocks that share a home share a bucket if the page spans many homes. That slows only the lookups in that bucket,
//! and at worst to a scan of one page. The larger an index is, the fewer homes a page spans.

use std::sync::Arc;

use gridvault_block::Address;

use super::Entry;
use crate::rows::{Row, leading};

/// A lookup scans one bucket. This size costs a byte a block for bucket offsets, and a few cache lines a lookup.
const ROWS_PER_BUCKET: usize = 4;
/// Set in a bucket's start if it has a marked entry.
const MARKED: u32 = 1 << 31;

#[derive(Clone, Default)]
pub struct Page {
    /// Where each bucket starts and where the last ends, in 4 bytes each. Then the rows: the length of the entry, the
    /// address without the bytes that all of them share, and the entry.
    bytes: Option<Arc<[u8]>>,
    rows: u32,
    shared: u8,
    may_have_condemned: bool,
    /// The leading bits of the first address and of the last.
    first: u64,
    last: u64,
    /// The factor that spreads the addresses from `first` to `last` evenly over the buckets.
    scale: u64,
}

impl Page {
    /// The rows must be in order, and no entry longer than 255 bytes.
    pub fn new(rows: &[Row]) -> Self {
        let (Some((first, _)), Some((last, _))) = (rows.first(), rows.last()) else { return Self::default() };
        let (first, last, buckets) = (leading(first), leading(last), rows.len().div_ceil(ROWS_PER_BUCKET));
        let scale = ((buckets as u128) << 64) / (u128::from(last - first) + 1);
        let (scale, shared) = (scale.try_into().unwrap_or(u64::MAX), (first ^ last).leading_zeros() as usize / 8);
        let mut page = Self { rows: rows.len() as u32, shared: shared as u8, first, last, scale, ..Self::default() };

        let header = 4 * (buckets + 1);
        let mut bytes = Vec::with_capacity(header + rows.iter().map(|(_, entry)| 33 + entry.len()).sum::<usize>());
        bytes.resize(header, 0);
        let mut starts = Vec::with_capacity(buckets + 1);
        for (address, entry) in rows {
            let bucket = page.bucket(leading(address));
            starts.resize(bucket + 1, bytes.len() as u32);
            starts[bucket] |= if Entry::is_marked(entry) { MARKED } else { 0 };
            page.may_have_condemned |= Entry::may_be_condemned(entry);
            bytes.push(entry.len() as u8);
            bytes.extend_from_slice(&address.0[shared..]);
            bytes.extend_from_slice(entry);
        }
        starts.resize(buckets + 1, bytes.len() as u32);
        bytes.as_chunks_mut().0.iter_mut().zip(starts).for_each(|(place, start)| *place = start.to_le_bytes());
        page.bytes = Some(bytes.into());
        page
    }

    pub fn len(&self) -> usize {
        self.rows as usize
    }

    pub fn may_have_condemned(&self) -> bool {
        self.may_have_condemned
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes().len()
    }

    #[inline]
    pub fn get(&self, address: &Address) -> Option<&[u8]> {
        // This range check also compares the shared leading bytes, which the rows leave out.
        if self.rows == 0 || !(self.first..=self.last).contains(&leading(address)) {
            return None;
        }
        let (bucket, wanted) = (self.bucket(leading(address)), &address.0[self.shared.into()..]);
        let mut rows = self.stored(bucket, bucket + 1);
        rows.find(|(tail, _)| tail[..8] == wanted[..8] && *tail == wanted).map(|(_, entry)| entry)
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.stored(0, self.buckets()).map(|row| self.whole(row))
    }

    pub fn marked(&self) -> impl Iterator<Item = Row<'_>> {
        let buckets = (0..self.buckets()).filter(|bucket| self.start(*bucket) & MARKED != 0);
        let rows = buckets.flat_map(|bucket| self.stored(bucket, bucket + 1));
        rows.filter(|(_, entry)| Entry::is_marked(entry)).map(|row| self.whole(row))
    }

    fn bytes(&self) -> &[u8] {
        self.bytes.as_deref().unwrap_or_default()
    }

    fn buckets(&self) -> usize {
        self.len().div_ceil(ROWS_PER_BUCKET)
    }

    fn bucket(&self, leading: u64) -> usize {
        ((u128::from(leading - self.first) * u128::from(self.scale)) >> 64) as usize
    }

    fn start(&self, bucket: usize) -> u32 {
        self.bytes().as_chunks().0.get(bucket).copied().map_or(0, u32::from_le_bytes)
    }

    /// The rows from the start of one bucket to that of another, each with the tail of its address.
    #[inline]
    fn stored(&self, from: usize, to: usize) -> impl Iterator<Item = (&[u8], &[u8])> {
        let [from, to] = [from, to].map(|bucket| (self.start(bucket) & !MARKED) as usize);
        let (mut bytes, tail_bytes) = (&self.bytes()[from..to], size_of::<Address>() - usize::from(self.shared));
        std::iter::from_fn(move || {
            let entry_bytes = usize::from(*bytes.split_off_first()?);
            Some(bytes.split_off(..tail_bytes + entry_bytes)?.split_at(tail_bytes))
        })
    }

    #[inline]
    fn whole<'a>(&self, (tail, entry): (&[u8], &'a [u8])) -> Row<'a> {
        let mut address = [0; 32];
        address[8..].copy_from_slice(&tail[tail.len() - 24..]);
        let bits = 8 * u32::from(self.shared);
        let own = tail.first_chunk().copied().map_or(0, u64::from_be_bytes).unbounded_shr(bits);
        address[..8].copy_from_slice(&(self.first & !u64::MAX.unbounded_shr(bits) | own).to_be_bytes());
        (Address(address), entry)
    }
}
