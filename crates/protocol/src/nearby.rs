//! Reading many spans of a file with few seeks.

use std::{io, ops::Range};

use crate::limits::PIECE_BYTES;

/// A hard disk passes over this in less than half the time of a seek.
const MAX_GAP_BYTES: u64 = 512 << 10;
const MAX_READ_BYTES: u64 = 2 * PIECE_BYTES as u64;

/// Hands the index and the bytes of each of the sorted `spans` to `visit`. Neighbours share a `read`, which must give all
/// that it is asked for, or fail.
pub fn read_each(
    spans: &[Range<u64>],
    read: impl Fn(Range<u64>) -> io::Result<Vec<u8>>,
    mut visit: impl FnMut(usize, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut first = 0;
    while let Some(&Range { start, end }) = spans.get(first) {
        let is_near = |pair: &&[Range<u64>]| {
            let is_sound = pair[0].start <= pair[0].end && pair[0].end <= pair[1].start && pair[1].start <= pair[1].end;
            is_sound && pair[1].start - pair[0].end <= MAX_GAP_BYTES && pair[1].end - start <= MAX_READ_BYTES
        };
        let last = first + spans[first..].windows(2).take_while(is_near).count();
        if first == last {
            visit(first, &read(start..end)?)?;
        } else {
            // A bad sector in a gap must fail no span.
            let together = read(start..spans[last].end).ok();
            for (index, span) in (first..).zip(&spans[first..=last]) {
                match together
                    .as_ref()
                    .and_then(|it| it.get((span.start - start) as usize..(span.end - start) as usize))
                {
                    Some(bytes) => visit(index, bytes)?,
                    None => visit(index, &read(span.clone())?)?,
                }
            }
        }
        first = last + 1;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Reads 100 spans of 1,000 bytes, `step` apart, and returns the number of reads.
    fn reads(step: u64, bad_byte: u64) -> io::Result<u32> {
        let (spans, reads) = (Vec::from_iter((0..100).map(|it| it * step..it * step + 1000)), Cell::new(0));
        let contents = |span: Range<u64>| Vec::from_iter(span.map(|it| (it % 251) as u8));
        let read = |span: Range<u64>| {
            reads.set(reads.get() + 1);
            assert!(span.end - span.start <= MAX_READ_BYTES);
            if span.contains(&bad_byte) { Err(io::ErrorKind::Other.into()) } else { Ok(contents(span)) }
        };
        let mut seen = Vec::new();
        read_each(&spans, read, |index, bytes| {
            seen.push((index, bytes.to_vec()));
            Ok(())
        })?;
        assert!(seen.into_iter().eq(spans.into_iter().map(contents).enumerate()));
        Ok(reads.get())
    }

    #[test]
    fn neighbours_share_a_read_and_a_bad_sector_between_them_fails_none() {
        assert_eq!([1000, 100_000, 600_000].map(|step| reads(step, u64::MAX).ok()), [Some(1), Some(5), Some(100)]);
        assert_eq!([1500, 2500].map(|bad_byte| reads(2000, bad_byte).ok()), [Some(101), None]);
    }
}
