//! Rows in the order of their addresses, of which both the index and checkpoints are made.

use std::cmp::Ordering;

use gridvault_block::Address;

/// An address, and some bytes that belong to it.
pub type Row<'a> = (Address, &'a [u8]);

/// Addresses are hashes, so these bits are spread evenly, and say about where among others one lies.
#[inline]
pub fn leading(address: &Address) -> u64 {
    address.0.first_chunk().copied().map_or(0, u64::from_be_bytes)
}

/// The rows of both. Where they share an address, the newer stands.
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
