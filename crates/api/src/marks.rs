//! The marks in a root's metadata, by which the public API also tells a version's [`Facts`].
//!
//! Disk formats 5 to 9 have only the marks, and so may a client. Inside the grid a root has plain fields, and this is
//! the one place that translates. Marking what [`unmark`] has read gives the same bytes again.

use std::ops::Range;

use bytes::Bytes;
use gridvault_block::Epoch;

use crate::{Completeness, Facts, Kind, WriteOrder};

/// Comes before all else, and is no part of the metadata.
const INCOMPLETE: &[u8] = b"incomplete ";
/// Begins the last bytes, which hold a [`WriteOrder`] and are no part of the metadata.
const ORDER: [u8; 8] = *b"\0gvorder";
const ORDER_BYTES: usize = 32;

/// How the metadata of a kind begins. These marks stay in the metadata, since they also name its format.
fn mark_of(kind: Kind) -> &'static [u8] {
    match kind {
        Kind::Stream => b"gridvault stream ",
        Kind::Directory => b"gridvault directory 1 ",
        Kind::Object => b"gvo\x01\0\0",
        Kind::NullObject => b"gvo\x01\0\x01",
        Kind::DeleteMarker => b"gvo\x01\x01",
    }
}

/// What a reader who goes by the marks takes a version for.
fn read_start(marked: &[u8]) -> (Kind, Completeness) {
    let is_directory = |rest: &[u8]| rest.starts_with(b"gridvault directory ");
    match (marked.strip_prefix(INCOMPLETE), marked.strip_prefix(b"gvo\x01")) {
        (Some(rest), _) if is_directory(rest) => (Kind::Directory, Completeness::Incomplete),
        (Some(_), _) => (Kind::Stream, Completeness::Incomplete),
        (_, Some([0, 0, ..])) => (Kind::Object, Completeness::Complete),
        (_, Some([1, ..])) => (Kind::DeleteMarker, Completeness::Complete),
        (_, Some(_)) => (Kind::NullObject, Completeness::Complete),
        _ if is_directory(marked) => (Kind::Directory, Completeness::Complete),
        _ => (Kind::Stream, Completeness::Complete),
    }
}

/// Reads the facts of a version whose writer stated none, and returns them with the metadata that is left.
pub fn unmark(marked: Bytes) -> (Facts, Bytes) {
    let (kind, completeness) = read_start(&marked);
    let mut metadata = marked.slice(incomplete_mark(completeness).len()..);
    let order = metadata.last_chunk::<ORDER_BYTES>().and_then(|last| match *last.as_chunks().0 {
        [ORDER, epoch, boot, uptime_ms] => {
            let [epoch, boot, uptime_ms] = [epoch, boot, uptime_ms].map(u64::from_le_bytes);
            Some(WriteOrder { epoch: Epoch(epoch), boot, uptime_ms })
        }
        _ => None,
    });
    metadata.truncate(metadata.len() - order.map_or(0, |_| ORDER_BYTES));
    (Facts { kind, completeness, order, ..Facts::default() }, metadata)
}

/// The metadata with the marks of `facts`, and where in those bytes the metadata lies.
///
/// Metadata that would be taken for that of another kind gets its own kind's mark before it. So whatever it holds, a
/// reader who goes by the marks agrees with one who goes by the fields.
pub fn marked(facts: &Facts, metadata: &[u8]) -> (Bytes, Range<usize>) {
    let order =
        facts.order.map(|it| [ORDER, it.epoch.0.to_le_bytes(), it.boot.to_le_bytes(), it.uptime_ms.to_le_bytes()]);
    let (first, last) = (incomplete_mark(facts.completeness), order.as_ref().map_or(&[][..], |it| it.as_flattened()));
    let behind = |mark: &[u8]| {
        let start = first.len() + mark.len();
        (Bytes::from([first, mark, metadata, last].concat()), start..start + metadata.len())
    };
    let plain = behind(b"");
    if read_start(&plain.0) == (facts.kind, facts.completeness) { plain } else { behind(mark_of(facts.kind)) }
}

/// What metadata counts as, towards its limit and towards quotas. For a root that came with marks, this is the length
/// that it came with, so that a log is replayed to the answers that were given.
pub fn marked_bytes(facts: &Facts, metadata: &[u8]) -> usize {
    incomplete_mark(facts.completeness).len() + metadata.len() + facts.order.map_or(0, |_| ORDER_BYTES)
}

fn incomplete_mark(completeness: Completeness) -> &'static [u8] {
    if completeness == Completeness::Complete { b"" } else { INCOMPLETE }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KINDS: [Kind; 5] = [Kind::Stream, Kind::Directory, Kind::Object, Kind::NullObject, Kind::DeleteMarker];

    /// Every sequence of up to four pieces that are marks, parts of marks, or neither.
    fn tricky_metadata() -> impl Iterator<Item = Vec<u8>> {
        let pieces: [&[u8]; 10] =
            [b"", b"x", b"\0", b"\x01", b"gvo", b"gvo\x01", INCOMPLETE, b"gridvault directory ", &ORDER, &[7; 24]];
        (0..10_000).map(move |number| [1, 10, 100, 1000].map(|place| pieces[number / place % 10]).concat())
    }

    #[test]
    fn a_client_that_knows_only_marks_gets_back_the_bytes_that_it_wrote() {
        for written in tricky_metadata() {
            let (facts, metadata) = unmark(written.clone().into());
            assert_eq!(facts.check(), Ok(()));
            assert_eq!(marked(&facts, &metadata).0, written);
            assert_eq!(marked_bytes(&facts, &metadata), written.len());
        }
    }

    #[test]
    fn no_metadata_makes_the_marks_contradict_the_facts() {
        let order = Some(WriteOrder { epoch: Epoch(1), boot: 2, uptime_ms: 3 });
        let all = KINDS.into_iter().flat_map(|kind| {
            [Completeness::Complete, Completeness::Incomplete].into_iter().flat_map(move |completeness| {
                [None, order].map(|order| Facts { completeness, order, ..Facts::of(kind) })
            })
        });
        for facts in all.filter(|facts| facts.check().is_ok()) {
            for metadata in tricky_metadata() {
                let (marked, place) = super::marked(&facts, &metadata);
                assert_eq!(marked[place], metadata);
                let (read, _) = unmark(marked);
                assert_eq!((read.kind, read.completeness), (facts.kind, facts.completeness), "{metadata:?}");
                assert!(facts.order.is_none() || read.order == order);
            }
        }
    }

    #[test]
    fn the_documented_marks_are_read() {
        let read = |marked: &'static [u8]| {
            let (facts, metadata) = unmark(marked.into());
            (facts.kind, facts.completeness == Completeness::Complete, metadata.len())
        };
        assert_eq!(read(b"gvo\x01\x01"), (Kind::DeleteMarker, true, 5));
        assert_eq!(read(b"gvo\x01\0\0etag"), (Kind::Object, true, 10));
        assert_eq!(read(b"gvo\x01\0\x02etag"), (Kind::NullObject, true, 10));
        assert_eq!(read(b"gridvault directory 1"), (Kind::Directory, true, 21));
        assert_eq!(read(b"incomplete gridvault directory 1"), (Kind::Directory, false, 21));
        assert_eq!(read(b"incomplete gvo\x01\x01"), (Kind::Stream, false, 5));
        assert_eq!(read(b"incompletely"), (Kind::Stream, true, 12));
    }
}
