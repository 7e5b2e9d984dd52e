//! Lists that are too long for memory. A backup keeps all that it knows of each file on *tapes*, which are written once and
//! then read from the start.
//!
//! A tape is a list of compressed pages. Those that exceed a limit for the whole process go to one temporary file, which
//! has no name.

use std::{
    env,
    fs::File,
    io,
    marker::PhantomData,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use gridvault_os::{FileExt, largest_file_bytes, punch_hole};
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

/// This crate's own tests have tiny pages, and spill them all.
const PAGE_BYTES: usize = if cfg!(test) { 200 } else { 64 << 10 };
const MAX_BYTES_IN_MEMORY: usize = if cfg!(test) { 0 } else { 32 << 20 };
/// A page in the file begins at a multiple of this, so that its space can be freed.
const SECTOR_BYTES: usize = 4 << 10;

static BYTES_IN_MEMORY: AtomicUsize = AtomicUsize::new(0);
static END_OF_FILE: AtomicU64 = AtomicU64::new(0);
/// `/tmp` is often in memory itself.
static FILE: LazyLock<io::Result<File>> = LazyLock::new(|| match cfg!(unix) {
    true => tempfile::tempfile_in(env::var_os("TMPDIR").unwrap_or("/var/tmp".into())),
    false => tempfile::tempfile(),
});

enum Page {
    InMemory(Box<[u8]>),
    Spilled { file: &'static File, offset: u64, bytes: usize, sum: u64 },
}

impl Page {
    /// A page for which the file has no room stays in memory, since a machine with a full disk needs its backup too.
    fn new(records: &[u8]) -> Self {
        let packed = zstd::bulk::compress(records, -1).expect("any bytes can be compressed");
        let is_too_much = BYTES_IN_MEMORY.load(Relaxed) + packed.len() > MAX_BYTES_IN_MEMORY;
        is_too_much.then(|| Self::spill(&packed)).flatten().unwrap_or_else(|| {
            BYTES_IN_MEMORY.fetch_add(packed.len(), Relaxed);
            Self::InMemory(packed[..].into())
        })
    }

    fn spill(packed: &[u8]) -> Option<Self> {
        let (file, room) = (FILE.as_ref().ok()?, packed.len().next_multiple_of(SECTOR_BYTES) as u64);
        let offset = END_OF_FILE.fetch_add(room, Relaxed);
        // A write beyond `ulimit -f` would end the process with a signal.
        (offset + room <= largest_file_bytes()).then_some(())?;
        file.write_all_at(packed, offset).ok()?;
        Some(Self::Spilled { file, offset, bytes: packed.len(), sum: xxh3_64(packed) })
    }

    fn records(&self) -> io::Result<Vec<u8>> {
        let unpack = |packed: &[u8]| {
            let bytes = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten();
            zstd::bulk::decompress(packed, bytes.unwrap_or(0) as usize)
        };
        match self {
            Self::InMemory(packed) => unpack(packed),
            Self::Spilled { file, offset, bytes, sum } => {
                let mut packed = vec![0; *bytes];
                match file.read_exact_at(&mut packed, *offset) {
                    Ok(()) if xxh3_64(&packed) == *sum => unpack(&packed),
                    _ => Err(io::Error::other("its temporary file is damaged; set TMPDIR to a folder on another disk")),
                }
            }
        }
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        match self {
            Self::InMemory(packed) => _ = BYTES_IN_MEMORY.fetch_sub(packed.len(), Relaxed),
            Self::Spilled { file, offset, bytes, .. } => {
                _ = punch_hole(file, *offset..*offset + bytes.next_multiple_of(SECTOR_BYTES) as u64);
            }
        }
    }
}

/// Clones share their pages.
#[derive(Clone)]
pub(crate) struct Tape<T> {
    pages: Vec<Arc<Page>>,
    /// The records after the last page.
    open: Vec<u8>,
    records: PhantomData<fn() -> T>,
}

impl<T> Default for Tape<T> {
    fn default() -> Self {
        Self { pages: Vec::new(), open: Vec::new(), records: PhantomData }
    }
}

impl<T: Serialize + DeserializeOwned> Tape<T> {
    pub fn push(&mut self, record: &T) {
        postcard::to_io(record, &mut self.open).expect("a vector takes all that it is given");
        self.end_page_from(PAGE_BYTES);
    }

    pub fn append(&mut self, other: Self) {
        if !other.pages.is_empty() {
            self.end_page_from(1);
            self.pages.extend(other.pages);
        }
        self.open.extend(other.open);
        self.end_page_from(PAGE_BYTES);
    }

    fn end_page_from(&mut self, bytes: usize) {
        if self.open.len() >= bytes {
            self.pages.push(Arc::new(Page::new(&self.open)));
            self.open.clear();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty() && self.open.is_empty()
    }

    pub fn read(&self) -> Reader<T> {
        Self { pages: self.pages.clone(), open: self.open.clone(), records: PhantomData }.into_reader()
    }

    /// Frees each page once it has been read.
    pub fn into_reader(self) -> Reader<T> {
        Reader { pages: self.pages.into_iter(), last: self.open, page: Vec::new(), offset: 0, records: PhantomData }
    }
}

pub(crate) struct Reader<T> {
    pages: std::vec::IntoIter<Arc<Page>>,
    last: Vec<u8>,
    page: Vec<u8>,
    offset: usize,
    records: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Reader<T> {
    pub fn try_next(&mut self) -> io::Result<Option<T>> {
        if self.offset == self.page.len() {
            let next = self.pages.next().map(|page| page.records()).transpose()?;
            (self.page, self.offset) = (next.unwrap_or_else(|| std::mem::take(&mut self.last)), 0);
        }
        if self.page.is_empty() {
            return Ok(None);
        }
        let (record, rest) = postcard::take_from_bytes(&self.page[self.offset..]).map_err(io::Error::other)?;
        self.offset = self.page.len() - rest.len();
        Ok(Some(record))
    }
}

impl<T: DeserializeOwned> Iterator for Reader<T> {
    type Item = io::Result<T>;

    fn next(&mut self) -> Option<Self::Item> {
        self.try_next().transpose()
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    fn random_tape(rng: &mut StdRng, depth: usize) -> (Tape<Vec<u8>>, Vec<Vec<u8>>) {
        let (mut tape, mut records) = (Tape::default(), Vec::new());
        for _ in 0..rng.random_range(0..8) {
            if depth > 0 && rng.random() {
                let (other, more) = random_tape(rng, depth - 1);
                tape.append(other);
                records.extend(more);
            } else {
                records.push(vec![rng.random(); rng.random_range(0..2 * PAGE_BYTES) >> rng.random_range(0..8)]);
                tape.push(&records[records.len() - 1]);
            }
        }
        (tape, records)
    }

    #[test]
    fn a_reader_gets_all_that_was_written_before_it_began_and_nothing_else() {
        for seed in 0..200 {
            let (mut tape, records) = random_tape(&mut StdRng::seed_from_u64(seed), 3);
            let reader = tape.read();
            tape.push(&vec![1; PAGE_BYTES]);
            drop(tape);
            assert_eq!(reader.collect::<io::Result<Vec<_>>>().unwrap(), records);
        }
    }

    #[test]
    fn a_page_that_is_damaged_in_the_file_is_an_error() {
        let mut tape = Tape::default();
        tape.push(&Vec::from_iter(0..=255u8));
        let Page::Spilled { file, offset, .. } = *tape.pages[0] else { panic!("it is not in the file") };
        file.write_all_at(&[0], offset + 100).unwrap();
        assert!(tape.read().try_next().is_err());
    }
}
