//! Reads a checkpoint: either all of it, in parts that can be loaded in parallel, or one page for each block that is
//! looked up without a leader (R7).

use std::{io, ops::Range, sync::Arc};

use gridvault_block::{Address, Child};

use super::{
    Checkpoint, ReadAt, Run,
    run::{Directory, PAGE_BYTES, Section, rows_of},
};
use crate::{
    frame::{self, Corrupt},
    limits::{Limits, PIECE_BYTES},
    locate::{BlockLocation, pointers_among},
    nearby::read_each,
    prefix::Prefix,
    rows::{Row, leading, overlay},
    state::{Entry, EpochState, Segments, State, StateRow},
};

/// The size of a part: large enough that a hard disk mostly reads rather than seeks, and small enough that several fit
/// in memory.
const PIECES_IN_PART: u64 = 4;
const PART_BYTES: u64 = PIECES_IN_PART * PIECE_BYTES as u64;

pub type Children = Arc<[Child]>;

/// A range of addresses, by their leading bits.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub(super) first: u64,
    pub(super) last: u64,
}

impl Part {
    pub(super) const ALL: Self = Self { first: 0, last: u64::MAX };

    /// Cuts a prefix into parts of about the same size, given the leading bits and the size of each page in it.
    ///
    /// Equal ranges of addresses would not do: a client can aim all its blocks at one of them.
    pub(super) fn cut(prefix: Prefix, pages: impl Iterator<Item = (u64, u64)>) -> Vec<Self> {
        Self::cut_to(PART_BYTES, prefix, pages)
    }

    fn cut_to(least_bytes: u64, prefix: Prefix, pages: impl Iterator<Item = (u64, u64)>) -> Vec<Self> {
        let mut rest = Self { first: leading(prefix.addresses().start()), last: leading(prefix.addresses().end()) };
        let mut pages: Vec<_> = pages.filter(|(place, _)| (rest.first..=rest.last).contains(place)).collect();
        pages.sort_unstable();
        let (mut parts, mut part_bytes) = (Vec::new(), 0u64);
        for (place, bytes) in pages {
            if part_bytes >= least_bytes && place > rest.first {
                parts.push(Self { last: place - 1, ..rest });
                (rest.first, part_bytes) = (place, 0);
            }
            part_bytes = part_bytes.saturating_add(bytes);
        }
        parts.push(rest);
        parts
    }

    pub(super) fn contains(self, address: &Address) -> bool {
        (self.first..=self.last).contains(&leading(address))
    }

    pub(super) fn addresses(self) -> std::ops::RangeInclusive<Address> {
        let address = |leading: u64, rest: u8| {
            let mut bytes = [rest; 32];
            bytes[..8].copy_from_slice(&leading.to_be_bytes());
            Address(bytes)
        };
        address(self.first, 0)..=address(self.last, 0xff)
    }
}

/// An open checkpoint. It keeps the runs' directories in memory, about 0.2% of their size. The default has no runs.
#[derive(Default)]
pub struct Reader {
    pub(super) runs: Vec<(Run, Directory)>,
}

pub(super) type Which = fn(&Directory) -> &Section;
pub(super) const ENTRIES: Which = |directory| &directory.entries;
pub(super) const CHILDREN: Which = |directory| &directory.children;

impl Checkpoint {
    pub fn open(&self, read: &impl ReadAt) -> io::Result<Reader> {
        let open = |run: &Run| Ok((*run, frame::decode(&run.read(read, run.directory_offset..run.bytes)?)?));
        Ok(Reader { runs: self.runs.iter().map(open).collect::<io::Result<_>>()? })
    }

    /// The state without its entries, which [`Reader::load`] adds.
    pub fn rest(&self, reader: &Reader, read: &impl ReadAt) -> io::Result<State> {
        let (run, directory) = reader.runs.last().ok_or(Corrupt)?;
        let mut state: State = frame::decode(&run.read(read, directory.state_offset..run.directory_offset)?)?;
        // Many pages to a read, since a hard disk would seek for each.
        for pages in directory.tables.chunks(PART_BYTES as usize / PAGE_BYTES) {
            let bytes = run.read(read, pages[0].start..pages[pages.len() - 1].end)?;
            let mut pages = &bytes[..];
            while !pages.is_empty() {
                frame::take::<Vec<StateRow>>(&mut pages)?.into_iter().for_each(|row| state.restore(row));
            }
        }
        if state.position == self.position { Ok(state) } else { Err(Corrupt.into()) }
    }

    /// The whole state, on one thread.
    pub fn load(&self, read: &impl ReadAt) -> io::Result<State> {
        let reader = self.open(read)?;
        let mut state = self.rest(&reader, read)?;
        for part in reader.parts(state.prefix, &Limits::default()) {
            state.index.restore(reader.load(read, part, state.index.epoch_state())?);
        }
        Ok(state)
    }
}

impl Reader {
    pub fn parts(&self, prefix: Prefix, limits: &Limits) -> Vec<Part> {
        Part::cut_to(PIECES_IN_PART * limits.piece_bytes as u64, prefix, self.page_sizes(0, ENTRIES))
    }

    /// What [`Self::load`] reads for a part: at most one stretch of each run.
    pub fn spans(&self, part: Part) -> impl Iterator<Item = (Run, Range<u64>)> {
        let spans = self.runs.iter().map(move |(run, directory)| (*run, directory.entries.span_of(part)));
        spans.filter(|(_, span)| !span.is_empty())
    }

    /// Loads the entries of one part. They have the same encoding on disk as in memory, so this is little more than a
    /// copy.
    pub fn load(&self, read: &impl ReadAt, part: Part, epoch_state: EpochState) -> io::Result<Segments> {
        Ok(Segments::load(merge(&self.pages(read, 0, ENTRIES, part)?, part)?, epoch_state))
    }

    /// Where each block lay when its entry was last written. It may have been killed since.
    pub fn locate(&self, read: &impl ReadAt, addresses: &[Address]) -> io::Result<Vec<Option<BlockLocation>>> {
        let entries = self.find(read, ENTRIES, addresses, |bytes| Entry::as_written(bytes).map(|(entry, _)| entry))?;
        let entries: Vec<_> = entries.into_iter().map(Option::flatten).collect();
        Ok(BlockLocation::of_all(&entries, self.children(read, &pointers_among(addresses, &entries))?))
    }

    pub fn children(&self, read: &impl ReadAt, addresses: &[Address]) -> io::Result<Vec<Option<Children>>> {
        let rows = self.find(read, CHILDREN, addresses, parse_children)?;
        Ok(rows.into_iter().map(Option::transpose).collect::<Result<_, _>>()?)
    }

    /// The pages that may have a block's children, the newest first. See [`children_on_page`].
    pub fn pages_with_children(&self, address: &Address) -> impl Iterator<Item = (Run, Range<u64>)> {
        self.runs.iter().rev().filter_map(|(run, directory)| Some((*run, directory.children.page_of(address)?)))
    }

    /// Looks up rows, in the newest run first. It reads no page twice, and reads each run's pages in order.
    fn find<T: Clone>(
        &self,
        read: &impl ReadAt,
        which: Which,
        addresses: &[Address],
        parse: impl Fn(&[u8]) -> T,
    ) -> io::Result<Vec<Option<T>>> {
        let mut found = vec![None; addresses.len()];
        for (run, directory) in self.runs.iter().rev() {
            let open = (0..addresses.len()).filter(|index| found[*index].is_none());
            let mut wanted: Vec<(Range<u64>, usize)> =
                open.filter_map(|index| Some((which(directory).page_of(&addresses[index])?, index))).collect();
            wanted.sort_unstable_by_key(|(page, _)| page.start);
            let by_page = Vec::from_iter(wanted.chunk_by(|(one, _), (other, _)| one == other));
            let look_up = |page: usize, bytes: &[u8]| {
                let rows = rows_of(bytes, Part::ALL)?;
                for &(_, index) in by_page[page] {
                    found[index] = row_of(&rows, &addresses[index]).map(&parse);
                }
                Ok(())
            };
            let pages = Vec::from_iter(by_page.iter().map(|on_page| on_page[0].0.clone()));
            read_each(&pages, |span| run.read(read, span), look_up)?;
        }
        Ok(found)
    }

    /// The leading bits and the size of each page, in one section of the runs from the `first` on.
    pub(super) fn page_sizes(&self, first: usize, which: Which) -> impl Iterator<Item = (u64, u64)> {
        self.runs.iter().skip(first).flat_map(move |(_, directory)| which(directory).page_sizes())
    }

    /// For each run from the `first` on, the pages of one section that cover `part`.
    pub(super) fn pages(&self, read: &impl ReadAt, first: usize, which: Which, part: Part) -> io::Result<Vec<Vec<u8>>> {
        self.runs.iter().skip(first).map(|(run, directory)| run.read(read, which(directory).span_of(part))).collect()
    }
}

/// The children of those `addresses` that are on one of the [`Reader::pages_with_children`].
pub fn children_on_page(page: &[u8], addresses: &[Address]) -> Result<Vec<Option<Children>>, Corrupt> {
    let rows = rows_of(page, Part::ALL)?;
    addresses.iter().map(|address| row_of(&rows, address).map(parse_children).transpose()).collect()
}

fn row_of<'a>(rows: &[Row<'a>], address: &Address) -> Option<&'a [u8]> {
    rows.binary_search_by_key(address, |(address, _)| *address).ok().map(|row| rows[row].1)
}

fn parse_children(bytes: &[u8]) -> Result<Children, Corrupt> {
    postcard::from_bytes(bytes).map_err(|_| Corrupt)
}

/// The newest row for each address in `part`, given pages of several runs, the oldest first.
pub(super) fn merge(pages: &[Vec<u8>], part: Part) -> Result<Vec<Row<'_>>, Corrupt> {
    pages.iter().rev().try_fold(Vec::new(), |newer, pages| {
        let older = rows_of(pages, part)?;
        if newer.is_empty() {
            return Ok(older);
        }
        let mut rows = Vec::with_capacity(older.len() + newer.len());
        rows.extend(overlay(older, newer));
        Ok(rows)
    })
}
