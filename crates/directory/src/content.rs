//! Where a stored file's content lies, and reading it in order.

use std::ops::Range;

use bytes::Bytes;
use futures::{Stream, stream};
use gridvault_client::{Download, TreeReader};

use crate::{File, Result};

static ZEROS: [u8; 64 << 10] = [0; 64 << 10];

/// A file's extents, each with its offset in the backup's stream.
pub struct Extents(Vec<(Range<u64>, u64)>);

impl Extents {
    pub fn of(file: &File) -> Self {
        let placed = file.extents().scan(file.place, |place, extent| {
            let start = std::mem::replace(place, *place + (extent.end - extent.start));
            Some((extent, start))
        });
        Self(placed.filter(|(extent, _)| !extent.is_empty()).collect())
    }

    /// The parts of `range` that hold data, each with its offset in the stream. The rest of the file reads as zeros.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = (Range<u64>, u64)> {
        let from_there = &self.0[self.0.partition_point(|(extent, _)| extent.end <= range.start)..];
        from_there.iter().take_while(move |(extent, _)| extent.start < range.end).map(move |(extent, place)| {
            let start = extent.start.max(range.start);
            (start..extent.end.min(range.end), place + (start - extent.start))
        })
    }

    /// The parts of the file that hold this range of the stream.
    pub(crate) fn holding(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> + use<'_> {
        let first = self.0.partition_point(|(extent, place)| place + (extent.end - extent.start) <= range.start);
        self.0[first..].iter().take_while(move |(_, place)| *place < range.end).map(move |(extent, place)| {
            extent.start + range.start.saturating_sub(*place)..extent.end.min(extent.start + (range.end - place))
        })
    }
}

/// All of a file, with zeros for its holes. No piece is empty.
pub fn content(reader: &TreeReader, file: &File) -> impl Stream<Item = Result<Bytes>> + Send + use<> {
    let reading = Reading {
        download: reader.get(file.range()),
        extents: Extents::of(file),
        left: 0..file.bytes,
        ready: Bytes::new(),
    };
    stream::try_unfold(reading, |mut reading| async { Ok(reading.next().await?.map(|piece| (piece, reading))) })
}

struct Reading {
    download: Download,
    extents: Extents,
    left: Range<u64>,
    ready: Bytes,
}

impl Reading {
    async fn next(&mut self) -> Result<Option<Bytes>> {
        let Range { start, end } = self.left;
        let data = self.extents.within(start..end).next().map_or(end..end, |(data, _)| data);
        let piece = if start == end {
            return Ok(None);
        } else if start < data.start {
            Bytes::from_static(&ZEROS[..(data.start - start).min(ZEROS.len() as u64) as usize])
        } else {
            while self.ready.is_empty() {
                self.ready =
                    self.download.next().await?.ok_or(std::io::Error::from(std::io::ErrorKind::UnexpectedEof))?;
            }
            self.ready.split_to((data.end - start).min(self.ready.len() as u64) as usize)
        };
        self.left.start += piece.len() as u64;
        Ok(Some(piece))
    }
}
