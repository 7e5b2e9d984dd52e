//! Making the next checkpoint out of the last, the log between them, and the state at its end.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
};

use gridvault_block::Address;
use xxhash_rust::xxh3::Xxh3Default;

use super::{
    Checkpoint, Part, ReadAt, Reader, Run,
    reader::{CHILDREN, ENTRIES, merge},
    run::Directory,
};
use crate::{
    frame,
    manifest::{Manifest, Record},
    rows::overlay,
    state::{Entry, State},
};

/// Roughly, for cutting the work into parts.
const ROW_BYTES: u64 = 56;

/// What a stretch of the log has changed. The blocks that it has killed need no mention: their entries tell.
#[derive(Default)]
pub struct Delta {
    addresses: Vec<Address>,
    children: BTreeMap<Address, Vec<u8>>,
}

impl Delta {
    pub fn scan(&mut self, manifest: &Manifest) {
        for record in &manifest.records {
            match record {
                Record::Block { address, shape, .. } => {
                    self.addresses.push(*address);
                    if !shape.is_leaf() {
                        self.children.insert(*address, shape.children().iter().flat_map(|child| child.0).collect());
                    }
                }
                Record::Touch { address, .. } | Record::Healed { address, .. } => self.addresses.push(*address),
                Record::Rewrite { copies, .. } => self.addresses.extend(copies.iter().map(|(address, _)| address)),
                Record::Verdict { tallies, .. } => self.addresses.extend(tallies.iter().map(|(address, _)| address)),
                _ => {}
            }
        }
    }
}

enum Step {
    Entries(Part),
    Children(Part),
    Rest,
}

/// Writes one run, a piece at a time.
pub struct Writer {
    state: State,
    last: Reader,
    /// So many of the last checkpoint's runs stay. The new one takes the place of the others.
    kept: usize,
    delta: Delta,
    steps: VecDeque<Step>,
    directory: Directory,
    run: Run,
    digest: Xxh3Default,
    /// Encoded, and not yet handed out.
    pending: VecDeque<u8>,
}

impl Writer {
    /// `delta` must cover all of the log from the `last` checkpoint to `state`.
    pub fn new(id: u64, state: State, last: Reader, kept: usize, mut delta: Delta) -> Self {
        delta.addresses.sort_unstable();
        delta.addresses.dedup();
        let entry_bytes = match kept {
            0 => state.index.memory_bytes() as u64,
            _ => last.bytes(kept, ENTRIES).saturating_add(ROW_BYTES * delta.addresses.len() as u64),
        };
        let new_children = delta.children.values().map(|children| children.len() as u64).sum();
        let children_bytes = last.bytes(kept, CHILDREN).saturating_add(new_children);
        let entries = Part::cut(state.prefix, entry_bytes).map(Step::Entries);
        let steps = entries.chain(Part::cut(state.prefix, children_bytes).map(Step::Children)).chain([Step::Rest]);
        let run = Run { id, bytes: 0, rows: 0, directory_offset: 0, digest: 0 };
        let (directory, digest, pending) = Default::default();
        Self { steps: steps.collect(), state, last, kept, delta, directory, run, digest, pending }
    }

    /// The next bytes of the run and, with the last of them, the new checkpoint.
    pub fn piece(&mut self, read: &impl ReadAt, piece_bytes: usize) -> io::Result<(Vec<u8>, Option<Checkpoint>)> {
        while self.pending.len() < piece_bytes
            && let Some(step) = self.steps.pop_front()
        {
            let (mut bytes, offset) = (Vec::new(), self.run.bytes + self.pending.len() as u64);
            match step {
                Step::Entries(part) => self.write_entries(read, part, &mut bytes, offset)?,
                Step::Children(part) => self.write_children(read, part, &mut bytes, offset)?,
                Step::Rest => {
                    frame::append(&mut bytes, &self.state);
                    (self.directory.rest_offset, self.run.directory_offset) = (offset, offset + bytes.len() as u64);
                    frame::append(&mut bytes, &self.directory);
                }
            }
            self.pending.extend(&bytes);
        }
        let length = piece_bytes.min(self.pending.len());
        let piece = self.pending.make_contiguous()[..length].to_vec();
        self.pending.drain(..length);
        self.digest.update(&piece);
        self.run.bytes += length as u64;
        Ok((piece, (self.steps.is_empty() && self.pending.is_empty()).then(|| self.checkpoint())))
    }

    fn checkpoint(&self) -> Checkpoint {
        if self.kept > 0 {
            crate::mark("a checkpoint that keeps older runs");
        }
        let kept = self.last.runs.iter().take(self.kept).map(|(run, _)| *run);
        Checkpoint {
            position: self.state.position,
            runs: kept.chain([Run { digest: self.digest.digest(), ..self.run }]).collect(),
            rest_bytes: self.run.directory_offset - self.directory.rest_offset,
        }
    }

    /// The old runs only say which blocks have changed. What is known of them comes from the state.
    fn write_entries(&mut self, read: &impl ReadAt, part: Part, to: &mut Vec<u8>, offset: u64) -> io::Result<()> {
        let (mut bytes, mut places) = (Vec::new(), Vec::new());
        let mut add = |address: Address, entry: Option<Entry>| {
            let start = bytes.len();
            entry.inspect(|entry| entry.write(self.state.epoch(), &mut bytes));
            places.push((address, start..bytes.len()));
        };
        if self.kept == 0 {
            self.state.index.range(part.addresses()).for_each(|(address, entry)| add(address, Some(entry)));
        } else {
            let pages = self.last.pages(read, self.kept, ENTRIES, part)?;
            let changed = &self.delta.addresses;
            let changed = &changed[changed.partition_point(|address| address < part.addresses().start())..];
            let changed = changed.iter().take_while(|address| part.contains(address));
            for (address, _) in overlay(merge(&pages, part)?, changed.map(|address| (*address, &[][..]))) {
                add(address, self.state.index.get(&address));
            }
        }
        self.run.rows += places.len() as u64;
        self.directory.entries.append(places.into_iter().map(|(address, place)| (address, &bytes[place])), to, offset);
        Ok(())
    }

    fn write_children(&mut self, read: &impl ReadAt, part: Part, to: &mut Vec<u8>, offset: u64) -> io::Result<()> {
        let pages = self.last.pages(read, self.kept, CHILDREN, part)?;
        let new = self.delta.children.range(part.addresses()).map(|(address, children)| (*address, &children[..]));
        let live = overlay(merge(&pages, part)?, new).filter(|(address, _)| self.state.index.get(address).is_some());
        self.directory.children.append(live, to, offset);
        Ok(())
    }
}
