//! The read cache for SSDs (the shelf): a restore reads with direct I/O into a small cache, bypassing the page cache.
//!
//! To fill the kernel's cache costs more CPU, page by page, than all else that a peer does for a restore. Here the disk
//! writes whole extents straight into memory that is used again and again, and a few hundred stay for the
//! requests that follow. It is only a short cut: whatever it leaves unread, for any reason, is read the usual way.

use std::{
    collections::HashMap,
    fs::File,
    io,
    ops::Range,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use gridvault_platform::Stretch;
use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;

use crate::{
    kernel::{self, Read, is_cached, open_direct},
    open_files::OpenFile,
    reading::fill,
    seeks::Seeks,
};

/// An SSD takes twice as long over it as over one fragment.
const EXTENT_BYTES: usize = 64 << 10;
/// An aged stream needs one for each of its nights, in each of a disk's slots.
const PLACES: usize = 512;
/// A shelf that is not used for this long gives its memory back.
const LINGER: Duration = Duration::from_secs(2);

/// The version of a file, and an offset in it.
type Extent = (u64, u64);

#[derive(Default)]
pub(crate) struct Shelf {
    /// Apart from the stock, so that nobody waits for a slow disk only to learn that it is slow.
    seeks: Mutex<Seeks>,
    stock: Arc<Mutex<Option<Stock>>>,
}

struct Stock {
    memory: MmapMut,
    places: Vec<Place>,
    index: HashMap<Extent, usize>,
    requests: u64,
    used: Instant,
}

#[derive(Clone, Copy, Default)]
struct Place {
    extent: Extent,
    /// Less than a whole extent at the end of a file.
    bytes: usize,
    /// The number of the last request that wanted it.
    wanted_by: u64,
}

/// As much of a stretch as lies in one extent.
struct Part<'a> {
    file: &'a File,
    extent: Extent,
    skip: usize,
    buffer: &'a mut [u8],
    /// Its stretch's place among all.
    stretch: usize,
}

impl Shelf {
    /// Returns how many reads went to the disk.
    pub fn read(&self, files: &mut [(Arc<OpenFile>, &mut [Stretch])]) -> usize {
        if self.reads_at_once() == 0 {
            return 0;
        }
        let (mut parts, mut outcomes) = (Vec::new(), Vec::new());
        for (open, stretches) in files {
            let (open, version) = (&**open, open.version());
            let Some(file) = open.direct.get_or_init(|| open_direct(&open.file).ok()) else { continue };
            for Stretch { offset, buffer, outcome, .. } in stretches.iter_mut() {
                if is_cached(&open.file, *offset) {
                    *outcome = Some(fill(&open.file, *offset, buffer));
                } else {
                    outcomes.push((outcome, buffer.len()));
                    parts.extend(cut(file, version, *offset, buffer, outcomes.len() - 1));
                }
            }
        }
        let (mut copied, mut reads) = (vec![0; outcomes.len()], 0);
        if !parts.is_empty()
            && let Err(error) = self.fill(parts, &mut copied, &mut reads)
        {
            tracing::debug!(%error, "cannot read past the kernel's cache");
            self.seeks.lock().give_up();
        }
        for ((outcome, length), copied) in outcomes.into_iter().zip(copied) {
            *outcome = (copied == length).then_some(Ok(length));
        }
        reads
    }

    fn reads_at_once(&self) -> usize {
        self.seeks.lock().reads_at_once()
    }

    fn fill(&self, mut parts: Vec<Part>, copied: &mut [usize], reads: &mut usize) -> io::Result<()> {
        let mut kept = self.stock.lock();
        let mut stock = kept.take().map_or_else(|| self.new_stock(), Ok)?;
        stock.requests += 1;
        parts.retain_mut(|part| !stock.copy(part, copied));
        let mut extents: Vec<_> = parts.chunk_by_mut(|a, b| a.extent == b.extent).collect();
        let mut rest = &mut extents[..];
        while let Some(wave @ [_, ..]) = rest.split_off_mut(..rest.len().min(self.reads_at_once())) {
            let began = Instant::now();
            stock = stock.load(&wave.iter().map(|parts| (parts[0].file, parts[0].extent)).collect::<Vec<_>>())?;
            self.seeks.lock().note(wave.len(), began.elapsed());
            *reads += wave.len();
            for part in wave.iter_mut().flat_map(|parts| parts.iter_mut()) {
                stock.copy(part, copied);
            }
        }
        *kept = Some(Stock { used: Instant::now(), ..stock });
        Ok(())
    }

    /// With a thread that drops it when it has been idle.
    fn new_stock(&self) -> io::Result<Stock> {
        let (memory, kept) = (MmapMut::map_anon(PLACES * EXTENT_BYTES)?, self.stock.clone());
        // Where there are no huge pages, small ones will do.
        let _ = memory.advise(Advice::HugePage);
        thread::Builder::new().name("shelf".into()).spawn(move || {
            loop {
                thread::sleep(LINGER / 2);
                let mut kept = kept.lock();
                if kept.as_ref().is_none_or(|stock| stock.used.elapsed() >= LINGER) {
                    return *kept = None;
                }
            }
        })?;
        let places = vec![Default::default(); PLACES];
        Ok(Stock { memory, places, requests: 0, index: HashMap::new(), used: Instant::now() })
    }
}

fn cut<'a>(
    file: &'a File,
    version: u64,
    mut offset: u64,
    mut rest: &'a mut [u8],
    stretch: usize,
) -> impl Iterator<Item = Part<'a>> {
    std::iter::from_fn(move || {
        let skip = (offset % EXTENT_BYTES as u64) as usize;
        let length = rest.len().min(EXTENT_BYTES - skip);
        let buffer = rest.split_off_mut(..length).filter(|buffer| !buffer.is_empty())?;
        let extent = (version, offset - skip as u64);
        offset += length as u64;
        Some(Part { file, extent, skip, buffer, stretch })
    })
}

fn memory_of(place: usize) -> Range<usize> {
    place * EXTENT_BYTES..(place + 1) * EXTENT_BYTES
}

impl Stock {
    /// Whether it had the part.
    fn copy(&mut self, part: &mut Part, copied: &mut [usize]) -> bool {
        let Some(&place) = self.index.get(&part.extent) else { return false };
        let extent = &self.memory[memory_of(place)][..self.places[place].bytes];
        let Some(bytes) = extent.get(part.skip..part.skip + part.buffer.len()) else { return false };
        part.buffer.copy_from_slice(bytes);
        copied[part.stretch] += bytes.len();
        // One that has been read to its end will not be wanted again, since restores go forwards.
        let is_spent = part.skip + bytes.len() == EXTENT_BYTES;
        self.places[place].wanted_by = if is_spent { 0 } else { self.requests };
        true
    }

    /// In the places that have gone unwanted the longest.
    fn load(mut self, extents: &[(&File, Extent)]) -> io::Result<Self> {
        let mut places: Vec<_> = (0..PLACES).collect();
        places.select_nth_unstable_by_key(extents.len(), |&place| (self.places[place].wanted_by, place));
        let read = |(&(file, (_, offset)), &place)| Read { file, offset, into: memory_of(place) };
        let reads: Vec<_> = extents.iter().zip(&places).map(read).collect();
        let counts;
        (self.memory, counts) = kernel::read_all(self.memory, &reads)?;
        for ((&(_, extent), place), bytes) in extents.iter().zip(places).zip(counts) {
            let old = std::mem::replace(&mut self.places[place], Place { extent, bytes, wanted_by: self.requests });
            if self.index.get(&old.extent) == Some(&place) {
                self.index.remove(&old.extent);
            }
            self.index.insert(extent, place);
        }
        Ok(self)
    }
}
