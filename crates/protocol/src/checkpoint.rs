//! A supernode's whole state in one file, behind which its log can be trimmed (R3).
//!
//! The file is a row of frames: pages of index entries in the order of their addresses, then the rest of the state,
//! then a directory of the pages. With the directory, a peer finds a block by reading one page (R7).

use std::{io, ops::Bound};

use gridvault_block::Address;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{
    frame::{self, Corrupt},
    map::Position,
    state::{Entry, State},
};

const PAGE_BYTES: usize = 64 << 10;
/// A checkpoint is written, sent and checked in pieces of about this size.
pub const PIECE_BYTES: usize = 1 << 20;

/// Names a checkpoint and its exact bytes. A log that has been trimmed begins with one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub position: Position,
    pub bytes: u64,
    directory_offset: u64,
    digest: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Directory {
    /// The first address in each page.
    firsts: Vec<Address>,
    /// Where each page ends. The rest of the state follows the last.
    ends: Vec<u64>,
}

impl Directory {
    fn start_of(&self, page: usize) -> u64 {
        page.checked_sub(1).and_then(|before| self.ends.get(before)).copied().unwrap_or(0)
    }
}

type Page = Vec<(Address, Entry)>;

/// Reads a checkpoint's file, given an offset and a length.
pub trait ReadAt: Fn(u64, usize) -> io::Result<Vec<u8>> {}

impl<F: Fn(u64, usize) -> io::Result<Vec<u8>>> ReadAt for F {}

impl Checkpoint {
    pub fn load(&self, read: impl ReadAt) -> io::Result<State> {
        let directory: Directory = read_frame(&read, self.directory_offset, self.bytes)?;
        let mut state: State = read_frame(&read, directory.start_of(directory.ends.len()), self.directory_offset)?;
        for (page, &end) in directory.ends.iter().enumerate() {
            state.index.entries.extend(read_frame::<Page>(&read, directory.start_of(page), end)?);
        }
        if state.position == self.position { Ok(state) } else { Err(Corrupt.into()) }
    }

    /// Looks blocks up without loading the index.
    pub fn find(&self, read: impl ReadAt, addresses: &[Address]) -> io::Result<Vec<Option<Entry>>> {
        let directory: Directory = read_frame(&read, self.directory_offset, self.bytes)?;
        let find = |address: &Address| {
            let page = directory.firsts.partition_point(|first| first <= address).saturating_sub(1);
            let Some(&end) = directory.ends.get(page) else { return Ok(None) };
            let page: Page = read_frame(&read, directory.start_of(page), end)?;
            Ok(page.into_iter().find(|(stored, _)| stored == address).map(|(_, entry)| entry))
        };
        addresses.iter().map(find).collect()
    }

    pub fn verify(&self, read: impl ReadAt) -> io::Result<()> {
        let mut digest = Xxh3Default::new();
        for offset in (0..self.bytes).step_by(PIECE_BYTES) {
            digest.update(&read(offset, PIECE_BYTES.min((self.bytes - offset) as usize))?);
        }
        if digest.digest() == self.digest { Ok(()) } else { Err(Corrupt.into()) }
    }
}

fn read_frame<T: DeserializeOwned>(read: &impl ReadAt, start: u64, end: u64) -> io::Result<T> {
    Ok(frame::decode(&read(start, end.saturating_sub(start) as usize)?)?)
}

/// Turns a state into a checkpoint's file, a piece at a time.
pub struct Writer {
    state: State,
    next: Bound<Address>,
    directory: Directory,
    digest: Xxh3Default,
    written: u64,
}

impl Writer {
    pub fn new(state: State) -> Self {
        Self { state, next: Bound::Unbounded, directory: Directory::default(), digest: Xxh3Default::new(), written: 0 }
    }

    /// The next bytes of the file and, with the last of them, the checkpoint's name.
    pub fn piece(&mut self) -> (Vec<u8>, Option<Checkpoint>) {
        let mut piece = Vec::new();
        let mut directory_offset = None;
        while piece.len() < PIECE_BYTES && directory_offset.is_none() {
            if !self.append_page(&mut piece) {
                frame::append(&mut piece, &self.state);
                directory_offset = Some(self.written + piece.len() as u64);
                frame::append(&mut piece, &self.directory);
            }
        }
        self.digest.update(&piece);
        self.written += piece.len() as u64;
        let (position, bytes, digest) = (self.state.position, self.written, self.digest.digest());
        (piece, directory_offset.map(|directory_offset| Checkpoint { position, bytes, directory_offset, digest }))
    }

    /// False once every entry has been written.
    fn append_page(&mut self, piece: &mut Vec<u8>) -> bool {
        let mut bytes = 0;
        let fits = |(_, entry): &(&Address, &Entry)| {
            let room = bytes < PAGE_BYTES;
            bytes += size_of::<Address>() * (2 + entry.shape.children().len());
            room
        };
        let page: Vec<_> = self.state.index.range((self.next, Bound::Unbounded)).take_while(fits).collect();
        let (Some((first, _)), Some((last, _))) = (page.first(), page.last()) else { return false };
        frame::append(piece, &page);
        self.directory.firsts.push(**first);
        self.directory.ends.push(self.written + piece.len() as u64);
        self.next = Bound::Excluded(**last);
        true
    }
}
