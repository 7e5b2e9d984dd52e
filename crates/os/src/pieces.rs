//! Reads a stream into pooled buffers, since faulting in fresh memory costs more than hashing it.

use std::io::{self, ErrorKind, Read};

use bytes::Bytes;
use memmap2::MmapMut;
use parking_lot::Mutex;

use crate::UncachedFile;

/// The size of one huge page, which is faulted in ten times as fast as 512 small pages.
const BUFFER_BYTES: usize = 2 << 20;
/// The first piece is small. Most small streams end within it, and so need no pooled buffer.
const FIRST_PIECE_BYTES: usize = 512 << 10;
/// More would only add to a backup's peak: it has the most buffers at its start, and the most compressed blocks later.
const MAX_SPARE: usize = 5;

/// The pool of free buffers. It is a stack, since the most recently used buffer may still be in a CPU cache.
static SPARE: Mutex<Vec<MmapMut>> = Mutex::new(Vec::new());

/// Reads all of `source`, in pieces of at most `most_bytes`.
pub fn pieces(mut source: impl Read + Send, most_bytes: usize) -> impl Iterator<Item = io::Result<Bytes>> + Send {
    let mut wanted = Some(FIRST_PIECE_BYTES.min(most_bytes));
    std::iter::from_fn(move || {
        let bytes = wanted?;
        let piece = read(&mut source, bytes);
        wanted = piece.as_ref().is_ok_and(|piece| piece.len() == bytes).then_some(most_bytes.min(BUFFER_BYTES));
        Some(piece)
    })
}

/// Reads `bytes` bytes of `file` at `offset`, or fewer at the end of the file.
pub fn piece_at(file: &UncachedFile, offset: u64, bytes: usize) -> io::Result<Bytes> {
    read(At { file, offset }, bytes)
}

pub(crate) struct At<'a> {
    pub file: &'a UncachedFile,
    pub offset: u64,
}

impl Read for At<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(into, self.offset).inspect(|bytes| self.offset += *bytes as u64)
    }
}

fn read(source: impl Read, bytes: usize) -> io::Result<Bytes> {
    if bytes == BUFFER_BYTES { read_large(source) } else { read_small(source, bytes) }
}

fn read_small(source: impl Read, bytes: usize) -> io::Result<Bytes> {
    let mut piece = Vec::with_capacity(bytes);
    source.take(bytes as u64).read_to_end(&mut piece)?;
    Ok(piece.into())
}

fn read_large(mut source: impl Read) -> io::Result<Bytes> {
    let spare = SPARE.lock().pop();
    let (mut memory, mut filled) = (spare.map_or_else(new_buffer, Ok)?, 0);
    while filled < BUFFER_BYTES {
        match source.read(&mut memory[filled..]) {
            Ok(0) => break,
            Ok(bytes) => filled += bytes,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(Bytes::from_owner(Buffer(Some(memory))).slice(..filled))
}

fn new_buffer() -> io::Result<MmapMut> {
    let memory = MmapMut::map_anon(BUFFER_BYTES)?;
    // This is only advice. Without huge pages the buffer still works.
    #[cfg(target_os = "linux")]
    let _ = memory.advise(memmap2::Advice::HugePage);
    Ok(memory)
}

struct Buffer(Option<MmapMut>);

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let mut spare = SPARE.lock();
        if spare.len() < MAX_SPARE {
            spare.extend(self.0.take());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_add_up_to_the_stream() {
        let data: Vec<u8> = (0..5 << 20).map(|place: u32| (place % 251) as u8).collect();
        for length in [0, 1, FIRST_PIECE_BYTES, FIRST_PIECE_BYTES + BUFFER_BYTES, data.len()] {
            for most_bytes in [100_000, 1 << 20, 8 << 20] {
                let pieces: io::Result<Vec<_>> = pieces(&data[..length], most_bytes).collect();
                assert!(pieces.unwrap().concat() == data[..length]);
            }
        }
    }
}
