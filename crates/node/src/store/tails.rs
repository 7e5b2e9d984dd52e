//! Write-behind: appends that are durable in the journal wait in memory, and go to their file in large pieces.
//!
//! The kernel would gather them too. But it writes all dirty files back at once, which with hundreds of files keeps a
//! hard disk from every commit for seconds. Tails are written one at a time as they fill up, or a few at a time by a
//! flush.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::FileName;

/// The end of a file, which the file system does not have yet.
#[derive(Clone)]
pub(super) struct Tail {
    pub offset: u64,
    pub length: usize,
    pieces: Vec<Bytes>,
}

impl Tail {
    pub fn to_vec(&self) -> Vec<u8> {
        self.pieces.concat()
    }

    /// Completes a read at `offset`, of which the file system has given `filled` bytes. Returns the new count.
    pub fn complete(&self, offset: u64, buffer: &mut [u8], mut filled: usize) -> usize {
        let mut start = self.offset;
        for piece in &self.pieces {
            // A file that has lost bytes before its tail stays short.
            let Some(skip) = offset.saturating_add(filled as u64).checked_sub(start) else { break };
            let rest = piece.get(skip as usize..).unwrap_or_default();
            let count = rest.len().min(buffer.len() - filled);
            buffer[filled..filled + count].copy_from_slice(&rest[..count]);
            (start, filled) = (start + piece.len() as u64, filled + count);
        }
        filled
    }
}

#[derive(Default)]
pub(super) struct Tails {
    by_file: BTreeMap<FileName, Tail>,
    pub bytes: u64,
}

impl Tails {
    pub fn get(&self, name: FileName) -> Option<&Tail> {
        self.by_file.get(&name)
    }

    /// `offset` must be the file's length. Returns the length of the tail.
    pub fn append(&mut self, name: FileName, offset: u64, bytes: Bytes) -> usize {
        let tail = self.by_file.entry(name).or_insert(Tail { offset, length: 0, pieces: Vec::new() });
        self.bytes += bytes.len() as u64;
        tail.length += bytes.len();
        tail.pieces.push(bytes);
        tail.length
    }

    /// Drops what has been written to the file. Anything that was appended meanwhile stays.
    pub fn drop_written(&mut self, name: FileName, written: &Tail) {
        let Some(mut tail) = self.by_file.remove(&name) else { return };
        self.bytes -= written.length as u64;
        tail.pieces.drain(..written.pieces.len());
        (tail.offset, tail.length) = (tail.offset + written.length as u64, tail.length - written.length);
        self.by_file.extend((!tail.pieces.is_empty()).then_some((name, tail)));
    }
}
