//! Writes the next checkpoint from the previous checkpoint, the log since then, and the state at the log's end.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
};

use gridvault_block::Address;
use xxhash_rust::xxh3::Xxh3Default;

use super::{
    Checkpoint, Part, ReadAt, Reader, Run,
    reader::{CHILDREN, ENTRIES, merge},
    run::{Directory, PAGE_BYTES},
};
use crate::{
    frame,
    manifest::{Manifest, Record},
    rows::{leading, overlay},
    spill::{Cursor, Page, Sorter, Workspace},
    state::{Entry, State, StateRow, index_bytes},
    varint,
};

/// The blocks that a stretch of the log has changed. Killed blocks are not listed: their old entries already read as
/// dead.
pub struct Delta {
    workspace: Workspace,
    addresses: Sorter<()>,
    children: BTreeMap<Address, Page>,
}

/// A delta that is kept entirely in memory.
impl Default for Delta {
    fn default() -> Self {
        Self::new(Workspace::default())
    }
}

impl Delta {
    pub fn new(workspace: Workspace) -> Self {
        Self { addresses: Sorter::new(&workspace), children: BTreeMap::new(), workspace }
    }

    pub fn scan(&mut self, manifest: &Manifest) -> io::Result<()> {
        let mut note = |address: &Address| self.addresses.add([(*address, ())]);
        for record in &manifest.records {
            match record {
                Record::Block { address, shape, .. } => {
                    note(address)?;
                    if shape.has_children() {
                        let children = postcard::to_stdvec(shape.children()).map_err(io::Error::other)?;
                        self.children.insert(*address, self.workspace.keep(children)?);
                    }
                }
                Record::Touch { address, .. } | Record::Healed { address, .. } => note(address)?,
                Record::Rewrite { copies, .. } => copies.iter().try_for_each(|(address, _)| note(address))?,
                Record::Moved(moves) => moves.iter().try_for_each(|(address, ..)| note(address))?,
                Record::RoundResult { ref_counts, .. } => {
                    ref_counts.iter().try_for_each(|(address, _)| note(address))?
                }
                _ => {}
            }
        }
        Ok(())
    }
}

enum Step {
    Entries(Part),
    Children(Part),
    Tables(Box<dyn Iterator<Item = StateRow> + Send>),
    State,
}

/// Writes one run, a piece at a time.
pub struct Writer {
    state: State,
    last: Reader,
    /// How many of the previous checkpoint's runs stay. The new run replaces the others.
    kept: usize,
    /// The addresses from the [`Delta`], which are read as their parts come up.
    changed: Cursor<()>,
    new_children: BTreeMap<Address, Page>,
    steps: VecDeque<Step>,
    directory: Directory,
    run: Run,
    digest: Xxh3Default,
    /// Bytes that have been encoded, and not yet handed out.
    pending: VecDeque<u8>,
}

impl Writer {
    /// `delta` must cover all of the log from the `last` checkpoint to `state`.
    pub fn new(id: u64, mut state: State, last: Reader, kept: usize, delta: Delta) -> io::Result<Self> {
        let (changed, new_children) = (delta.addresses.into_list()?, delta.children);
        let entries = match kept {
            0 => Part::cut(state.prefix, state.index.pages()),
            _ => {
                let new = changed.pages().map(|(address, rows)| (leading(&address), index_bytes(rows as u64, 0)));
                Part::cut(state.prefix, last.page_sizes(kept, ENTRIES).chain(new))
            }
        };
        let new =
            new_children.iter().map(|(address, page)| (leading(address), index_bytes(1, 0) + page.length() as u64));
        let children = Part::cut(state.prefix, last.page_sizes(kept, CHILDREN).chain(new));
        let steps = entries.into_iter().map(Step::Entries).chain(children.into_iter().map(Step::Children));
        let steps = steps.chain([Step::Tables(Box::new(state.take_rows())), Step::State]).collect();
        let changed = changed.rows_from(*state.prefix.addresses().start())?;
        let run = Run { id, bytes: 0, rows: 0, children: 0, directory_offset: 0, digest: 0 };
        let (directory, digest, pending) = Default::default();
        Ok(Self { steps, state, last, kept, changed, new_children, directory, run, digest, pending })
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
                Step::Tables(mut rows) => {
                    let page = next_page(&mut rows);
                    if !page.is_empty() {
                        frame::append(&mut bytes, &page);
                        self.directory.tables.push(offset..offset + bytes.len() as u64);
                        self.steps.push_front(Step::Tables(rows));
                    }
                }
                Step::State => {
                    frame::append(&mut bytes, &self.state);
                    (self.directory.state_offset, self.run.directory_offset) = (offset, offset + bytes.len() as u64);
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
        let rest_offset = self.directory.tables.first().map_or(self.directory.state_offset, |page| page.start);
        Checkpoint {
            position: self.state.position,
            runs: kept.chain([Run { digest: self.digest.digest(), ..self.run }]).collect(),
            rest_bytes: self.run.directory_offset - rest_offset,
        }
    }

    /// Writes the entries of one part. The replaced runs only say which blocks to include: the values come from the
    /// state.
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
            let mut changed = Vec::new();
            while self.changed.peek()?.is_some_and(|address| part.contains(&address)) {
                changed.extend(self.changed.next_row()?.map(|(address, ())| (address, &[][..])));
            }
            for (address, _) in overlay(merge(&pages, part)?, changed) {
                add(address, self.state.index.get(&address));
            }
        }
        self.run.rows += places.len() as u64;
        self.directory.entries.append(places.into_iter().map(|(address, place)| (address, &bytes[place])), to, offset);
        Ok(())
    }

    fn write_children(&mut self, read: &impl ReadAt, part: Part, to: &mut Vec<u8>, offset: u64) -> io::Result<()> {
        let pages = self.last.pages(read, self.kept, CHILDREN, part)?;
        let new = self.new_children.range(part.addresses()).map(|(address, page)| Ok((*address, page.read()?)));
        let new: Vec<_> = new.collect::<io::Result<_>>()?;
        let new = new.iter().map(|(address, children)| (*address, &children[..]));
        let live = overlay(merge(&pages, part)?, new).filter(|(address, _)| self.state.index.get(address).is_some());
        // A list of children begins with its length.
        let count = |mut children: &[u8]| varint::take(&mut children).unwrap_or(0);
        let live = live.inspect(|(_, children)| self.run.children = self.run.children.saturating_add(count(children)));
        self.directory.children.append(live, to, offset);
        Ok(())
    }
}

fn next_page(rows: &mut impl Iterator<Item = StateRow>) -> Vec<StateRow> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    while bytes < PAGE_BYTES
        && let Some(row) = rows.next()
    {
        bytes += frame::body_bytes(&row);
        page.push(row);
    }
    page
}
