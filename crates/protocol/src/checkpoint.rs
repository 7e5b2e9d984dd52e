//! A supernode's whole state in one file, behind which its log can be trimmed (R3).
//!
//! The file is a row of frames: pages of index entries in the order of their addresses, then the rest of the state,
//! then a directory of the pages. With the directory, a peer finds a block by reading one page (R7).

use std::{collections::VecDeque, io, ops::Bound};

use gridvault_block::Address;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{
    frame::{self, Corrupt},
    map::Position,
    state::{Entry, State},
};

const PAGE_BYTES: usize = 64 << 10;
/// A checkpoint is written, sent and checked in pieces of at most this size.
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
    directory_offset: Option<u64>,
    /// Encoded, and not yet handed out. The rest of the state is one frame, which can be far larger than a message.
    pending: VecDeque<u8>,
    digest: Xxh3Default,
    written: u64,
}

impl Writer {
    pub fn new(state: State) -> Self {
        let (directory, directory_offset, pending, digest) = Default::default();
        Self { state, next: Bound::Unbounded, directory, directory_offset, pending, digest, written: 0 }
    }

    /// The next bytes of the file and, with the last of them, the checkpoint's name.
    pub fn piece(&mut self) -> (Vec<u8>, Option<Checkpoint>) {
        while self.pending.len() < PIECE_BYTES && self.directory_offset.is_none() {
            if !self.append_page() {
                self.pending.extend(frame::encode(&self.state));
                self.directory_offset = Some(self.written + self.pending.len() as u64);
                self.pending.extend(frame::encode(&self.directory));
            }
        }
        let piece: Vec<_> = self.pending.drain(..PIECE_BYTES.min(self.pending.len())).collect();
        self.digest.update(&piece);
        self.written += piece.len() as u64;
        let (position, bytes, digest) = (self.state.position, self.written, self.digest.digest());
        let finished = self.directory_offset.filter(|_| self.pending.is_empty());
        (piece, finished.map(|directory_offset| Checkpoint { position, bytes, directory_offset, digest }))
    }

    /// False once every entry has been written.
    fn append_page(&mut self) -> bool {
        let mut bytes = 0;
        let fits = |(_, entry): &(&Address, &Entry)| {
            let room = bytes < PAGE_BYTES;
            bytes += size_of::<Address>() * (2 + entry.shape.children().len());
            room
        };
        let page: Vec<_> = self.state.index.range((self.next, Bound::Unbounded)).take_while(fits).collect();
        let (Some((first, _)), Some((last, _))) = (page.first(), page.last()) else { return false };
        self.pending.extend(frame::encode(&page));
        self.directory.firsts.push(**first);
        self.directory.ends.push(self.written + self.pending.len() as u64);
        self.next = Bound::Excluded(**last);
        true
    }
}

#[cfg(test)]
mod tests {
    use gridvault_api::MAX_METADATA_BYTES;
    use gridvault_block::Epoch;

    use super::*;
    use crate::{
        manifest::Record,
        prefix::Prefix,
        state::tests::{Chain, address, at, condemned, container, leaf, pointer},
    };

    /// A child of a split, with something in every part of its state, and even blocks below `2 * blocks`.
    fn busy_chain(blocks: u32) -> Chain {
        let mut chain = Chain::new();
        chain.append((0..2 * blocks).map(|block| leaf(block, at(container(1, 0), block))));
        chain.append([leaf(2 * blocks, at(container(1, 0), 2 * blocks))]);
        chain.open("0".parse::<Prefix>().unwrap(), false);
        chain.retain("monday", 0);
        chain.advance(vec![condemned(2, 1)]);
        chain.retain("tuesday", 4);
        let verdict = Record::Verdict { epoch: Epoch(2), tallies: vec![condemned(6, 2)], last: false };
        chain.append([verdict, pointer(2 * blocks + 2, 0, at(container(2, 0), 0), 2)]);
        chain
    }

    fn write(state: &State) -> (Vec<u8>, Checkpoint) {
        let (mut writer, mut file) = (Writer::new(state.clone()), Vec::new());
        loop {
            let (piece, checkpoint) = writer.piece();
            assert!(piece.len() <= PIECE_BYTES, "a piece has to fit into a message");
            file.extend(piece);
            if let Some(checkpoint) = checkpoint {
                return (file, checkpoint);
            }
        }
    }

    fn reader(file: &[u8]) -> impl ReadAt {
        |offset, length| Ok(file.iter().skip(offset as usize).take(length).copied().collect())
    }

    #[test]
    fn the_whole_state_comes_back_and_makes_the_same_file_again() {
        let mut many_roots = Chain::new();
        for id in 0..300 {
            let mut request = many_roots.retention("ledger", id);
            request.retain.as_mut().unwrap().metadata = vec![7; MAX_METADATA_BYTES].into();
            many_roots.request(&request);
        }
        for Chain { state, .. } in [Chain::new(), busy_chain(4), busy_chain(30_000), many_roots] {
            let (file, checkpoint) = write(&state);
            checkpoint.verify(reader(&file)).unwrap();
            let loaded = checkpoint.load(reader(&file)).unwrap();
            assert!(loaded == state && write(&loaded) == (file, checkpoint));
        }
    }

    #[test]
    fn blocks_are_found_on_every_page_without_loading_the_index() {
        for Chain { state, .. } in [Chain::new(), busy_chain(1100)] {
            let (file, checkpoint) = write(&state);
            let addresses: Vec<_> = (0..2300).map(address).chain([Address([0xff; 32])]).collect();
            let expected: Vec<_> = addresses.iter().map(|address| state.index.get(address).cloned()).collect();
            assert_eq!(checkpoint.find(reader(&file), &addresses).unwrap(), expected);
        }
    }

    #[test]
    fn no_rotten_or_torn_checkpoint_is_loaded() {
        let (file, checkpoint) = write(&busy_chain(4).state);
        for at in 0..file.len() {
            let mut rotten = file.clone();
            rotten[at] ^= 1;
            for bad in [&rotten, &file[..at]] {
                assert!(checkpoint.verify(reader(bad)).is_err() && checkpoint.load(reader(bad)).is_err());
            }
        }
    }
}
