//! The format of a cache file, which is written and read in bounded memory however long its stream is.
//!
//! | Part | What it holds |
//! |---|---|
//! | Header | A random secret (32 bytes), and a MAC of the file's identity (32) |
//! | Pages | Each a frame with some hundred records, in about the order of the stream |
//! | Index | A frame with a sample of the fingerprints, the *hooks*, each with the offset of its page |
//! | Summary | A frame with what the writer has to say of the whole file |
//! | Footer | The offset of the index (8) |
//!
//! A frame is a length (4), a MAC (32), and a list in postcard. A reader keeps the pages that it has last found something
//! in, and those after them. When the stream jumps, the next hook leads to the right page. A file that was cut short has no
//! index, and can still be followed from its start.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    num::NonZeroU16,
};

use gridvault_block::Address;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{CacheDraft, CacheFile};
use crate::{Fingerprint, Fingerprinter};

const HEADER_BYTES: u64 = 64;
const FRAME_HEAD_BYTES: u64 = 36;
/// 16 MiB of a stream.
const RECORDS_IN_PAGE: usize = 256;
const PAGES_IN_MEMORY: usize = 16;
/// Loading a page costs about as much as hashing a leaf. So even a shuffled stream loses little to its hooks.
const RECORDS_PER_HOOK: u64 = 16;
/// All the hooks of 64 GiB. Of a longer stream the least are kept, which is an even sample.
const MAX_HOOKS: usize = 1 << 16;
const MAX_FRAME_BYTES: usize = 4 << 20;

/// Content with this fingerprint begins with a leaf of this length and name: its id, at the home of its own hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub fingerprint: Fingerprint,
    pub bytes: u32,
    pub name: Address,
    /// The block that holds the leaf, unless that is a plain one.
    pub packed: Option<gridvault_block::Child>,
}

/// What a file can hold.
pub trait Filed: Clone + Serialize + DeserializeOwned {
    type Summary: Serialize + DeserializeOwned;

    /// The fingerprints by which it is found.
    fn keys(&self) -> &[Fingerprint];
}

impl Filed for Record {
    type Summary = ();

    fn keys(&self) -> &[Fingerprint] {
        std::slice::from_ref(&self.fingerprint)
    }
}

/// A file's secret, bound to the rules by which its records were made. Under other rules the file reads as damaged.
#[derive(Clone)]
pub struct Keys {
    secret: [u8; 32],
    bound: [u8; 32],
}

impl Keys {
    pub fn new(secret: [u8; 32], rules: &[u8]) -> Self {
        Self { secret, bound: blake3::derive_key("gridvault 2027-01 cache 1", &[&secret, rules].concat()) }
    }

    /// The fingerprints of one `purpose` have nothing to do with those of another.
    pub fn fingerprinter(&self, purpose: &str) -> Fingerprinter {
        Fingerprinter::new(&[&self.bound, purpose.as_bytes()].concat())
    }

    fn mac(&self, data: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.bound, data)
    }
}

fn hook(fingerprint: Fingerprint) -> Option<u64> {
    Some(fingerprint.short()).filter(|&hook| hook < u64::MAX / RECORDS_PER_HOOK)
}

pub struct Reader<T: Filed = Record> {
    file: Box<dyn CacheFile>,
    pub keys: Keys,
    /// `None` if the file was cut short.
    pub summary: Option<T::Summary>,
    /// Sorted.
    hooks: Vec<(u64, u64)>,
    /// The most recently used is first.
    pages: VecDeque<Page<T>>,
}

struct Page<T> {
    offset: u64,
    next: u64,
    /// A page that is damaged has none.
    records: Vec<T>,
    /// A hash table with linear probing. Each slot has some bits of a key, and the index of its record.
    slots: Vec<Option<(NonZeroU16, u16)>>,
}

impl<T: Filed> Page<T> {
    fn new(offset: u64, next: u64, records: Vec<T>) -> Self {
        let keys: usize = records.iter().map(|record| record.keys().len()).sum();
        let mut page = Self { offset, next, records, slots: vec![None; (2 * keys).next_power_of_two()] };
        for index in 0..page.records.len() {
            for &key in page.records[index].keys() {
                let (slot, tag) = page.slot_for(key);
                page.slots[slot].get_or_insert((tag, index as u16));
            }
        }
        page
    }

    fn index_of(&self, key: Fingerprint) -> Option<usize> {
        self.slots[self.slot_for(key).0].map(|(_, index)| index.into())
    }

    /// The slot that has the key, or else the empty one where it belongs. Also returns the key's bits for a slot.
    fn slot_for(&self, key: Fingerprint) -> (usize, NonZeroU16) {
        let (mask, tag) = (self.slots.len() - 1, NonZeroU16::MIN | (key.short() >> 32) as u16);
        let mut slot = key.short() as usize & mask;
        while let Some((other, index)) = self.slots[slot]
            && !(other == tag && self.records[usize::from(index)].keys().contains(&key))
        {
            slot = (slot + 1) & mask;
        }
        (slot, tag)
    }
}

/// What a frame holds. It is the first byte under the MAC, so that an index is never read as a page.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Frame {
    Page,
    Index,
    Summary,
}

impl<T: Filed> Reader<T> {
    /// Fails for a copy, whose secret the owner of the original knows too.
    pub fn new(file: Box<dyn CacheFile>, rules: &[u8]) -> io::Result<Self> {
        let keys = Keys::new(read_array(&*file, 0)?, rules);
        if keys.mac(&file.identity()?) != read_array::<32>(&*file, 32)? {
            return Err(io::Error::other("it is a copy, or damaged"));
        }
        let mut reader = Self { file, keys, summary: None, hooks: Vec::new(), pages: VecDeque::new() };
        let index = u64::from_le_bytes(read_array(&*reader.file, reader.file.bytes()?.saturating_sub(8))?);
        if let Some((hooks, end)) = reader.read_frame(Frame::Index, index) {
            reader.hooks = hooks;
            reader.summary = reader.read_frame(Frame::Summary, end).and_then(|(mut summary, _)| summary.pop());
        }
        reader.use_page(HEADER_BYTES);
        Ok(reader)
    }

    pub fn find(&mut self, fingerprint: Fingerprint) -> Option<T> {
        self.locate(fingerprint).map(|(records, index)| records[index].clone())
    }

    /// Also returns the records before and after it in its page.
    pub fn find_with_neighbours(&mut self, fingerprint: Fingerprint) -> Option<(T, Vec<T>)> {
        let (records, index) = self.locate(fingerprint)?;
        let neighbours = records[..index].last().into_iter().chain(records.get(index + 1));
        Some((records[index].clone(), neighbours.cloned().collect()))
    }

    /// A page's records, and the index among them.
    fn locate(&mut self, fingerprint: Fingerprint) -> Option<(&[T], usize)> {
        let (index, offset, next) = self.find_in_memory(fingerprint).or_else(|| {
            let index = self.hooks.binary_search_by_key(&hook(fingerprint)?, |&(hook, _)| hook).ok()?;
            self.use_page(self.hooks[index].1);
            self.find_in_memory(fingerprint)
        })?;
        if !self.pages.iter().take(2).map(|page| page.offset).eq([offset, next]) {
            self.use_page(next);
            self.use_page(offset);
        }
        Some((&self.pages[0].records, index))
    }

    /// Returns the record's index in its page, and the offsets of that page and of the next.
    fn find_in_memory(&self, fingerprint: Fingerprint) -> Option<(usize, u64, u64)> {
        self.pages.iter().find_map(|page| Some((page.index_of(fingerprint)?, page.offset, page.next)))
    }

    fn use_page(&mut self, offset: u64) {
        let held = self.pages.iter().position(|page| page.offset == offset).and_then(|at| self.pages.remove(at));
        let page = held.unwrap_or_else(|| {
            let (records, next) = self.read_frame::<T>(Frame::Page, offset).unwrap_or_default();
            Page::new(offset, next, records)
        });
        self.pages.push_front(page);
        self.pages.truncate(PAGES_IN_MEMORY);
    }

    /// Also returns the offset of the frame's end.
    fn read_frame<Item: DeserializeOwned>(&self, kind: Frame, offset: u64) -> Option<(Vec<Item>, u64)> {
        let bytes = u32::from_le_bytes(read_array(&*self.file, offset).ok()?) as usize;
        let mac = read_array::<32>(&*self.file, offset + 4).ok().filter(|_| bytes <= MAX_FRAME_BYTES)?;
        let mut body = vec![0; bytes];
        self.file.read_exact_at(&mut body, offset + FRAME_HEAD_BYTES).ok().filter(|()| self.keys.mac(&body) == mac)?;
        let (found, items): (Frame, _) = postcard::from_bytes(&body).ok()?;
        (found == kind).then_some((items, offset + FRAME_HEAD_BYTES + bytes as u64))
    }
}

fn read_array<const BYTES: usize>(file: &dyn CacheFile, offset: u64) -> io::Result<[u8; BYTES]> {
    let mut array = [0; BYTES];
    file.read_exact_at(&mut array, offset).map(|()| array)
}

pub struct Writer<T = Record> {
    draft: Box<dyn CacheDraft>,
    keys: Keys,
    /// `None` once a write has failed. What was written before is still of use.
    end: Option<u64>,
    page: Vec<T>,
    hooks: BTreeMap<u64, u64>,
}

impl<T: Filed> Writer<T> {
    pub fn new(mut draft: Box<dyn CacheDraft>, keys: Keys) -> io::Result<Self> {
        draft.append(&[keys.secret, keys.mac(&draft.identity()?).into()].concat())?;
        Ok(Self { draft, keys, end: Some(HEADER_BYTES), page: Vec::new(), hooks: BTreeMap::new() })
    }

    pub fn push(&mut self, record: T) {
        let Some(page) = self.end else { return };
        self.hooks.extend(record.keys().iter().filter_map(|key| Some((hook(*key)?, page))));
        while self.hooks.len() > MAX_HOOKS {
            self.hooks.pop_last();
        }
        self.page.push(record);
        if self.page.len() == RECORDS_IN_PAGE {
            self.end_page();
        }
    }

    pub fn has_failed(&self) -> bool {
        self.end.is_none()
    }

    pub fn publish(mut self, summary: T::Summary) -> io::Result<()> {
        self.end_page();
        let hooks = Vec::from_iter(std::mem::take(&mut self.hooks));
        let index = self.end.unwrap_or_default();
        self.write_frame(Frame::Index, &hooks);
        self.write_frame(Frame::Summary, &[summary]);
        self.write(&index.to_le_bytes());
        self.draft.publish()
    }

    fn end_page(&mut self) {
        let records = std::mem::take(&mut self.page);
        self.write_frame(Frame::Page, &records);
    }

    fn write_frame(&mut self, kind: Frame, items: &[impl Serialize]) {
        let body = postcard::to_stdvec(&(kind, items)).expect("a vector takes all that it is given");
        self.write(&[&(body.len() as u32).to_le_bytes()[..], self.keys.mac(&body).as_bytes(), &body].concat());
    }

    fn write(&mut self, data: &[u8]) {
        self.end = self.end.filter(|_| self.draft.append(data).is_ok()).map(|end| end + data.len() as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cache, MemoryCache};

    const RULES: &[u8] = b"rules";

    fn written(count: u32) -> (MemoryCache, Vec<Record>) {
        let (cache, keys) = (MemoryCache::default(), Keys::new([7; 32], RULES));
        let prints = keys.fingerprinter("test");
        let record = |bytes: u32| {
            let content = bytes.to_le_bytes();
            Record {
                fingerprint: prints.of(&content),
                bytes,
                name: Address::of(Default::default(), &[], &content),
                packed: None,
            }
        };
        let records = Vec::from_iter((0..count).map(record));
        let mut writer = Writer::new(cache.create("file").unwrap(), keys).unwrap();
        records.iter().for_each(|record| writer.push(*record));
        writer.publish(()).unwrap();
        (cache, records)
    }

    /// Fails if any answer is wrong.
    fn misses<'a>(cache: &MemoryCache, records: impl IntoIterator<Item = &'a Record>) -> usize {
        let mut reader = Reader::<Record>::new(cache.open("file").unwrap(), RULES).ok();
        let mut find = |record: &Record| reader.as_mut()?.find(record.fingerprint).inspect(|it| assert_eq!(it, record));
        records.into_iter().filter(|record| find(record).is_none()).count()
    }

    fn damage(cache: &MemoryCache, change: impl FnOnce(&mut Vec<u8>)) {
        cache.with_files(|files| change(files.get_mut("file").unwrap()));
    }

    #[test]
    fn a_reader_follows_a_stream_and_finds_its_place_after_a_jump() {
        let (cache, records) = written(50_000);
        assert_eq!(misses(&cache, &records), 0);
        assert!(misses(&cache, records.chunks(5000).rev().flatten()) < 400);
    }

    #[test]
    fn a_file_that_was_cut_short_serves_as_far_as_it_goes() {
        let (cache, records) = written(10_000);
        damage(&cache, |file| file.truncate(file.len() / 2));
        assert_eq!(misses(&cache, &records[..4500]), 0);
    }

    #[test]
    fn no_changed_byte_gives_a_wrong_answer() {
        let (cache, records) = written(40);
        for at in 0..cache.with_files(|files| files["file"].len()) {
            damage(&cache, |file| file[at] ^= 0x81);
            assert!([0, records.len()].contains(&misses(&cache, &records)));
            damage(&cache, |file| file[at] ^= 0x81);
        }
    }

    #[test]
    fn a_file_that_was_made_by_other_rules_is_refused() {
        assert!(Reader::<Record>::new(written(1).0.open("file").unwrap(), b"other rules").is_err());
    }
}
