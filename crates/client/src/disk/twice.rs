//! Notices when a disk changes while it is read, by reading it again before the version is written.
//!
//! If both readings agree, that is what the disk held at the moment between them, unless bytes changed and changed back.

use std::{fmt, io, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::{Disk, Extents, reader::Ranges};
use crate::LastCheck;

const READS_AT_ONCE: usize = 16;
const PIECE_BYTES: u64 = 1 << 20;
/// How much of a hole one request for extents asks about.
const STEP_BYTES: u64 = 512 << 20;

/// A disk that remembers what it has answered. As a [`LastCheck`], it fails unless it would answer the same again.
pub struct ReadTwice {
    disk: Arc<dyn Disk>,
    answers: Arc<Mutex<Answers>>,
}

#[derive(Default)]
struct Answers {
    hashes: Vec<(Range<u64>, u64)>,
    holes: Vec<Range<u64>>,
}

impl ReadTwice {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, answers: Arc::default() }
    }

    async fn compare(&self) -> io::Result<()> {
        let Answers { hashes, holes } = std::mem::take(&mut *self.answers.lock());
        self.expect(hashes, |hash, data| xxh3_64(data) == *hash).await?;
        // One request covers many small holes, which is what a file system leaves.
        for group in holes.chunk_by(|a, b| a.start / STEP_BYTES == b.start / STEP_BYTES) {
            let (start, end) =
                group.iter().fold((u64::MAX, 0), |(start, end), it| (start.min(it.start), end.max(it.end)));
            let mut still = Ranges::default();
            self.disk.extents(start..end).await?.holes.into_iter().for_each(|hole| still.push(hole));
            let filled = group.iter().flat_map(|hole| still.gaps_in(hole.clone()));
            let pieces = filled.flat_map(|Range { start, end }| {
                (start..end).step_by(PIECE_BYTES as usize).map(move |at| (at..end.min(at + PIECE_BYTES), ()))
            });
            self.expect(pieces.collect(), |(), data| data.iter().all(|&byte| byte == 0)).await?;
        }
        Ok(())
    }

    async fn expect<T: Send>(&self, pieces: Vec<(Range<u64>, T)>, fits: fn(&T, &[u8]) -> bool) -> io::Result<()> {
        let check = |(range, expected): (Range<u64>, T)| async move {
            match self.disk.read(range).await? {
                data if fits(&expected, &data) => Ok(()),
                _ => Err(io::Error::other("it has changed while it was read, so nothing is stored or deleted")),
            }
        };
        stream::iter(pieces).map(check).buffered(READS_AT_ONCE).try_collect().await
    }
}

impl Disk for ReadTwice {
    fn bytes(&self) -> u64 {
        self.disk.bytes()
    }

    /// What a bitmap leaves unmarked is never read, so it could not be compared.
    fn bitmap(&self) -> Option<&str> {
        None
    }

    fn extents(&self, range: Range<u64>) -> BoxFuture<'_, io::Result<Extents>> {
        Box::pin(async {
            let extents = self.disk.extents(range).await?;
            self.answers.lock().holes.extend(extents.holes.iter().cloned());
            Ok(extents)
        })
    }

    fn read(&self, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        let (reading, answers) = (self.disk.read(range.clone()), self.answers.clone());
        Box::pin(async move {
            let data = reading.await?;
            answers.lock().hashes.push((range, xxh3_64(&data)));
            Ok(data)
        })
    }
}

impl LastCheck for ReadTwice {
    fn run(self: Arc<Self>) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(async move { self.compare().await })
    }
}

impl fmt::Debug for ReadTwice {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("ReadTwice")
    }
}
