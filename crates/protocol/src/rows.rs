//! Rows sorted by address, which make up both the in-memory index and checkpoints.

use std::cmp::Ordering;

use gridvault_block::Address;

/// An address, and some bytes that belong to it.
pub type Row<'a> = (Address, &'a [u8]);

/// An address's first 64 bits: its home, and 48 bits of its hash. They are not uniform, but nearly always unique.
#[inline]
pub fn leading(address: &Address) -> u64 {
    address.0.first_chunk().copied().map_or(0, u64::from_be_bytes)
}

/// Merges two sorted sequences of rows. Where both have an address, the newer row wins.
pub fn overlay<'a>(
    older: impl IntoIterator<Item = Row<'a>>,
    newer: impl IntoIterator<Item = Row<'a>>,
) -> impl Iterator<Item = Row<'a>> {
    let (mut older, mut newer) = (older.into_iter().peekable(), newer.into_iter().peekable());
    std::iter::from_fn(move || {
        let (Some((old, _)), Some((new, _))) = (older.peek(), newer.peek()) else {
            return older.next().or_else(|| newer.next());
        };
        match old.cmp(new) {
            Ordering::Less => older.next(),
            Ordering::Equal => older.next().and(newer.next()),
            Ordering::Greater => newer.next(),
        }
    })
}
