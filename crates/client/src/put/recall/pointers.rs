//! Keeps the pointer blocks that a backup has read or built, so that the next need not read its base from the grid. Each such
//! read would cost a hard disk a seek.
//!
//! The file has a [`HEADER`], the blocks' children end to end, an index of their places, and the offset of that. A block is checked
//! against its address, like one from the grid. So the file needs no secret, and says nothing of what is stored.

use std::{collections::BTreeMap, io, sync::Arc};

use gridvault_api::{Key, Root};
use gridvault_block::{Address, Block, Child, Salt};
use parking_lot::Mutex;

use super::{file_names::files_for, memo::or_without};
use crate::{Cache, CacheDraft, CacheFile, upload::Upload};

/// Tells a person what the file is. It stands where the cache's other files have their secret.
const HEADER: &[u8; 32] = b"gridvault pointer blocks, no. 1\n";
/// The blocks of a stream's first 256 GiB or more are kept. Their index takes 2 MiB.
const MAX_BLOCKS: usize = 1 << 17;
/// A block's short hash, its offset and its length, as postcard writes them at most.
const MAX_INDEX_BYTES: u64 = 24 * MAX_BLOCKS as u64;
/// Tonight's blocks are written in pieces of about this size.
const PIECE_BYTES: usize = 256 << 10;

/// A block's offset and length in the file.
type Place = (u32, u16);
/// By short hash, in order.
type Index = Vec<(u64, Place)>;

pub(crate) struct Pointers {
    cache: Arc<dyn Cache>,
    salt: Salt,
    /// Last night's file.
    old: Option<(Box<dyn CacheFile>, Index)>,
    new: Mutex<New>,
    /// `None` once a write has failed.
    draft: Mutex<Option<Box<dyn CacheDraft>>>,
    /// The file of an earlier key of the same series, whose place tonight's takes.
    superseded: Option<String>,
}

struct New {
    index: BTreeMap<u64, Place>,
    /// The length of the file, with what is unwritten.
    end: u32,
    unwritten: Vec<u8>,
}

impl Pointers {
    /// Reads the file of `key`, or else that of the first of its `bases` that has one.
    pub async fn open(upload: &Upload<'_>, cache: Arc<dyn Cache>, key: &Key, bases: &[Root]) -> Self {
        let name = |key: &Key| upload.sealer.name(format!("pointers\0{}", key.as_str()).as_bytes()).to_string();
        let (own, earlier, salt) = (name(key), files_for(key, bases, name), upload.salt());
        let open = move || {
            let read = |name: &str| or_without(cache.open(name).and_then(|file| Ok((read_index(&*file)?, file))));
            let found = earlier.into_iter().find_map(|(name, is_older)| Some((read(&name)?, is_older.then_some(name))));
            let (old, superseded) = found.map(|((index, file), name)| ((file, index), name)).unzip();
            let draft = Mutex::new(or_without(cache.create_large(&own)));
            let new = Mutex::new(New { index: BTreeMap::new(), end: HEADER.len() as u32, unwritten: HEADER.into() });
            Self { cache, salt, old, new, draft, superseded: superseded.flatten() }
        };
        upload.client().host.compute(open).await
    }

    /// The block, if last night's file has it. This blocks.
    pub fn recall(&self, address: Address) -> Option<Block> {
        let (file, index) = self.old.as_ref()?;
        let (offset, bytes) = index[index.binary_search_by_key(&address.hash().short(), |it| it.0).ok()?].1;
        let mut encoded = vec![0; bytes.into()];
        file.read_exact_at(&mut encoded, offset.into()).ok()?;
        let block = Block { children: postcard::from_bytes(&encoded).ok()?, ..Block::default() };
        (block.address(self.salt).hash() == address.hash()).then_some(block)
    }

    /// Adds pointer blocks to tonight's file. Each is given with its children.
    pub async fn remember(self: &Arc<Self>, upload: &Upload<'_>, blocks: Vec<(Address, Vec<Child>)>) {
        blocks.iter().for_each(|(address, children)| _ = self.new.lock().add(*address, children));
        if self.new.lock().unwritten.len() >= PIECE_BYTES {
            let pointers = self.clone();
            upload.client().host.compute(move || pointers.write_out()).await;
        }
    }

    fn write_out(&self) {
        // The draft is locked first, so that the pieces keep their order.
        let mut draft = self.draft.lock();
        let piece = std::mem::take(&mut self.new.lock().unwritten);
        draft.take_if(|draft| or_without(draft.append(&piece)).is_none());
    }

    /// This blocks.
    pub fn publish(&self) {
        {
            let New { index, end, unwritten } = &mut *self.new.lock();
            unwritten.extend(postcard::to_stdvec(index).expect("a vector takes all that it is given"));
            unwritten.extend(end.to_le_bytes());
        }
        self.write_out();
        let published = self.draft.lock().take().and_then(|draft| or_without(draft.publish()));
        if let Some(name) = published.and(self.superseded.as_ref()) {
            or_without(self.cache.remove(name));
        }
    }
}

impl New {
    /// `None` if the block is left out.
    fn add(&mut self, address: Address, children: &[Child]) -> Option<()> {
        let hash = address.hash().short();
        if self.index.len() >= MAX_BLOCKS || self.index.contains_key(&hash) {
            return None;
        }
        let encoded = postcard::to_stdvec(children).ok()?;
        let bytes = u16::try_from(encoded.len()).ok()?;
        let end = self.end.checked_add(bytes.into())?;
        self.index.insert(hash, (std::mem::replace(&mut self.end, end), bytes));
        self.unwritten.extend(encoded);
        Some(())
    }
}

fn read_index(file: &dyn CacheFile) -> io::Result<Index> {
    let (end, mut start) = (file.bytes()?.saturating_sub(4), [0; 4]);
    file.read_exact_at(&mut start, end)?;
    let start = u64::from(u32::from_le_bytes(start));
    let bytes = end.checked_sub(start).filter(|bytes| *bytes <= MAX_INDEX_BYTES).ok_or(io::ErrorKind::InvalidData)?;
    let mut index = vec![0; bytes as usize];
    file.read_exact_at(&mut index, start)?;
    postcard::from_bytes(&index).map_err(io::Error::other)
}
