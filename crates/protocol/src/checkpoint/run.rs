//! The file format of one run of a checkpoint: pages of entries, of children and of the state's other tables,
//! then the rest of the state, and a directory.
//!
//! Each of these is a checksummed frame. A page of entries or children holds rows sorted by address, and a row is the
//! address, a length, and that many bytes.

use std::{io, ops::Range};

use gridvault_block::Address;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::Part;
use crate::{
    frame::{self, Corrupt},
    limits::PIECE_BYTES,
    rows::{Row, leading},
    varint,
};

/// A hard disk reads this in a thirtieth of a seek.
pub const PAGE_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Drawn at random, so the same id never names different contents.
    pub id: u64,
    pub bytes: u64,
    pub(super) rows: u64,
    /// The number of children of all its pointer blocks.
    pub(super) children: u64,
    pub(super) directory_offset: u64,
    pub(super) digest: u64,
}

/// Reads a run's file, given an offset and a length.
pub trait ReadAt: Fn(&Run, u64, usize) -> io::Result<Vec<u8>> {}

impl<F: Fn(&Run, u64, usize) -> io::Result<Vec<u8>>> ReadAt for F {}

/// An incremental verification of a run's digest. It reads a piece at a time, so that other work can come in between.
pub struct Checking {
    run: Run,
    offset: u64,
    digest: Box<Xxh3Default>,
}

impl Checking {
    pub fn is_done(&self) -> bool {
        self.offset == self.run.bytes
    }

    pub fn next_bytes(&self) -> usize {
        (self.run.bytes - self.offset).min(PIECE_BYTES as u64) as usize
    }

    pub fn step(mut self, read: &impl ReadAt) -> io::Result<Self> {
        let end = self.offset + self.next_bytes() as u64;
        self.digest.update(&self.run.read(read, self.offset..end)?);
        self.offset = end;
        if self.is_done() && self.digest.digest() != self.run.digest { Err(Corrupt.into()) } else { Ok(self) }
    }
}

impl Run {
    pub fn check(&self) -> Checking {
        Checking { run: *self, offset: 0, digest: Box::default() }
    }

    pub fn verify(&self, read: &impl ReadAt) -> io::Result<()> {
        let mut checking = self.check();
        while !checking.is_done() {
            checking = checking.step(read)?;
        }
        Ok(())
    }

    pub(super) fn read(&self, read: &impl ReadAt, span: Range<u64>) -> io::Result<Vec<u8>> {
        let length = span.end.saturating_sub(span.start) as usize;
        let bytes = if length == 0 { Vec::new() } else { read(self, span.start, length)? };
        if bytes.len() == length { Ok(bytes) } else { Err(Corrupt.into()) }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Directory {
    /// A row with no bytes says that the block is gone, whatever an older run has.
    pub entries: Section,
    /// The children of the pointer blocks that were stored in the period that the run covers.
    pub children: Section,
    /// Where each page of the state's other tables lies. Every run has all of them.
    pub tables: Vec<Range<u64>>,
    pub state_offset: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Section {
    pages: Vec<Page>,
}

#[derive(Serialize, Deserialize)]
struct Page {
    first: Address,
    span: Range<u64>,
    /// A Bloom filter. A page has a dozen or two pointer blocks, so it spares nearly all reads of the wrong runs.
    filter: u128,
}

fn filter_bits(address: &Address) -> u128 {
    address.0[28..].iter().fold(0, |bits, byte| bits | 1 << (byte % 128))
}

impl Section {
    /// Adds pages to `file`, which holds the run from `offset` on. The rows must follow all that were added before.
    pub fn append<'a>(&mut self, rows: impl IntoIterator<Item = Row<'a>>, file: &mut Vec<u8>, offset: u64) {
        let mut rows = rows.into_iter().peekable();
        while let Some(&(first, _)) = rows.peek() {
            let (start, mut filter) = (file.len(), 0);
            frame::append_with(file, |file| {
                while let Some((address, bytes)) = rows.next_if(|_| file.len() - start < PAGE_BYTES) {
                    filter |= filter_bits(&address);
                    file.extend_from_slice(&address.0);
                    varint::put(file, bytes.len() as u64);
                    file.extend_from_slice(bytes);
                }
            });
            self.pages.push(Page { first, span: offset + start as u64..offset + file.len() as u64, filter });
        }
    }

    pub fn page_sizes(&self) -> impl Iterator<Item = (u64, u64)> {
        self.pages.iter().map(|page| (leading(&page.first), page.span.end.saturating_sub(page.span.start)))
    }

    /// The one page that may have a row for `address`.
    pub fn page_of(&self, address: &Address) -> Option<Range<u64>> {
        let page = self.pages.get(self.pages.partition_point(|page| page.first <= *address).checked_sub(1)?)?;
        (filter_bits(address) & !page.filter == 0).then(|| page.span.clone())
    }

    /// The pages that may have rows in `part`.
    pub fn span_of(&self, part: Part) -> Range<u64> {
        let first = self.pages.partition_point(|page| leading(&page.first) < part.first).saturating_sub(1);
        let end = self.pages.partition_point(|page| leading(&page.first) <= part.last);
        match self.pages.get(first..end).unwrap_or_default() {
            [] => 0..0,
            pages @ [first, ..] => first.span.start..pages[pages.len() - 1].span.end,
        }
    }
}

/// The rows of some whole pages, as far as they lie in `part`.
pub fn rows_of(mut pages: &[u8], part: Part) -> Result<Vec<Row<'_>>, Corrupt> {
    let mut rows = Vec::<Row>::with_capacity(pages.len() / 54);
    while !pages.is_empty() {
        let mut page = frame::take_body(&mut pages)?;
        while let Some((address, mut rest)) = page.split_first_chunk() {
            let (address, length) = (Address(*address), varint::take(&mut rest).ok_or(Corrupt)?);
            let bytes;
            (bytes, page) = rest.split_at_checked(length as usize).ok_or(Corrupt)?;
            if rows.last().is_some_and(|(before, _)| *before >= address) {
                return Err(Corrupt);
            }
            if part.contains(&address) {
                rows.push((address, bytes));
            }
        }
    }
    Ok(rows)
}
