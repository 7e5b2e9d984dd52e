//! Stores a changed leaf as its difference from leaves of the last backup (`docs/deltas.md`).
//!
//! A file of the cache has an entry for each leaf of that backup, with its `sums`. This file reads last night's and writes
//! tonight's. A leaf carries a [`Note`] through the pipeline:
//!
//! 1. The scanner finds the leaf's entry, or else takes its sums and finds the leaves that it resembles.
//! 2. The base says where those are stored. So a delta builds only on what a present version holds.
//! 3. `recipe` chooses its bases, and `write` stores it once they have receipts. If anything is amiss, it stays whole.
//! 4. The note becomes an entry of tonight's file.

mod recipe;
mod sums;
mod write;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use gridvault_api::{Key, Root};
use gridvault_block::{Address, Child, ContentHash};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::{
    recipe::{Likeness, Lineage},
    sums::{Cover, Sums},
};
use super::{BaseHint, leaves::Leaf, memo::or_without, upload::Upload};
use crate::{
    Cache, Chunking, Fingerprint, Fingerprinter,
    cache::file::{Filed, Keys, Reader, Writer},
    chunking::is_run_of_one_byte,
    fingerprint::new_secret,
    sealer::LeafId,
};

/// An entry is filed under this many of its features, and a new leaf looks for twice as many of its own.
const FEATURES: usize = 4;
/// A delta copies from at most this many leaves of the last backup.
const MAX_ALIKE: usize = 4;
/// A leaf that gives less than this part of a delta is not worth its reader's time.
const LEAST_SHARE: u32 = 16;
/// A series begins to have deltas once they save this many leaves in one backup, and this part of all that is new in it.
const LEAST_SAVED_LEAVES: u64 = 4;
const LEAST_SAVED_SHARE: u64 = 4;
/// The entries that may wait to learn who wrote their leaves. They stand for 256 MiB, and take 10.
const MAX_WAITING: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    /// From its id, from its block's hash, and its features.
    keys: [Fingerprint; 2 + FEATURES],
    /// Its id, at the home of its own hash.
    name: Address,
    /// Its block, at any home.
    child: Child,
    /// `None` for a delta that was written before the cache was lost. Nothing is built on that.
    lineage: Option<Lineage>,
    /// This series of backups wrote the block. One that the grid had already is probably in clones too, which will all get
    /// the same update. They share that only if they store it whole.
    is_private: bool,
    sums: Sums,
}

impl Filed for Entry {
    const PAGES_IN_MEMORY: usize = 6;

    fn keys(&self) -> &[Fingerprint] {
        &self.keys
    }
}

fn key_of(address: Address) -> Fingerprint {
    Fingerprint(*address.hash().0.first_chunk().expect("a hash is longer than a fingerprint"))
}

/// What the cache says of a leaf's content.
#[derive(Clone)]
pub(crate) struct Note {
    name: Address,
    sums: Sums,
    /// Its entry, if the last backup had it, or once it has become a delta.
    entry: Option<Entry>,
    likeness: Option<Likeness>,
}

impl Note {
    pub(super) fn id(&self) -> LeafId {
        LeafId(self.name.hash())
    }

    pub(super) fn may_become_a_delta(&self) -> bool {
        self.likeness.is_some()
    }

    /// The leaves that it resembles, which are yet to be given their homes.
    pub(super) fn alike(&mut self) -> impl Iterator<Item = &mut Child> {
        self.likeness.iter_mut().flat_map(|likeness| &mut likeness.leaves).map(|(leaf, _)| leaf)
    }

    fn entry_for(&self, child: Child, lineage: Option<Lineage>, is_private: bool) -> Entry {
        let mut keys = [key_of(self.name); 2 + FEATURES];
        keys[1] = key_of(child.address);
        keys[2..].iter_mut().zip(self.sums.features(FEATURES)).for_each(|(key, feature)| *key = feature.1);
        Entry { keys, name: self.name, child, lineage, is_private, sums: self.sums.clone() }
    }
}

/// An entry for tonight's file.
pub(super) struct Settled {
    entry: Entry,
    /// The base lacks the leaf, so it is private if this backup comes to write it.
    is_new: bool,
}

/// One backup's use of the sums in the cache.
pub(super) struct Deltas {
    cache: Arc<dyn Cache>,
    chunking: Chunking,
    slivers: Fingerprinter,
    reader: Option<Mutex<Reader<Entry>>>,
    writer: Mutex<Option<Writer<Entry>>>,
    /// The cache has no room for more, so no more sums are taken.
    is_full: AtomicBool,
    waiting: Mutex<VecDeque<Settled>>,
    /// For each new leaf among those, whether it has been written.
    written: Mutex<BTreeMap<ContentHash, bool>>,
    /// The bytes of the new leaves so far, and those of them that deltas could save.
    tally: Mutex<(u64, u64)>,
    /// The file of an earlier key, whose place tonight's takes.
    superseded: Option<String>,
    /// The file was made with the likeliest base, and so knows all its deltas.
    pub is_current: bool,
    /// The base has deltas. Otherwise those that the file names are of no use.
    base_has_deltas: bool,
    /// The base is of this series, and the file that knew its leaves is lost.
    presumes_private: bool,
}

impl Deltas {
    /// `None` if tonight's sums cannot be kept.
    pub async fn open(upload: &Upload<'_>, cache: Arc<dyn Cache>, hint: BaseHint<'_>, bases: &[Root]) -> Option<Self> {
        let key = hint.key;
        let (client, sealer) = (&upload.session.client, &upload.sealer);
        let name = |key: &Key| sealer.name(format!("sums\0{}", key.as_str()).as_bytes()).to_string();
        let is_of_series = |base: &&Root| base.key == *key || base.key.differs_only_in_time(key);
        // A named base hands its file on. So of many clones that name one image, only the first takes that for its own.
        let is_earlier = |base: &&Root| is_of_series(base) || Some(&base.key) == hint.named;
        let earlier = Vec::from_iter(bases.iter().filter(is_earlier).map(|base| name(&base.key)));
        let (own, secret, rules) = (name(key), new_secret(&*client.host), [b"sums 1 ", &sealer.rules()[..]].concat());
        let (chunking, top) = (client.options.chunking, bases.first().filter(is_of_series).map(|base| base.address));
        let base_has_deltas = [false, true].into_iter().any(|is_unfinished| {
            let base = bases.iter().filter(is_earlier).find(|base| base.is_unfinished() == is_unfinished);
            base.is_some_and(|base| base.facts.has_deltas)
        });
        let open = move || {
            let read = |name: &str| or_without(cache.open(name).and_then(|file| Reader::new(file, &rules)));
            let (reader, name) = earlier.into_iter().find_map(|name| Some((read(&name)?, name))).unzip();
            let keys = reader.as_ref().map_or_else(|| Keys::new(secret, &rules), |reader| reader.keys.clone());
            let is_current = top.is_some() && top == reader.as_ref().and_then(|reader| reader.top);
            Some(Self {
                chunking,
                slivers: keys.fingerprinter("sliver"),
                reader: reader.map(Mutex::new),
                writer: Mutex::new(Some(or_without(
                    cache.create_large(&own).and_then(|draft| Writer::new(draft, keys)),
                )?)),
                is_full: false.into(),
                waiting: Mutex::default(),
                written: Mutex::default(),
                tally: Mutex::default(),
                superseded: name.filter(|name| *name != own),
                is_current,
                base_has_deltas,
                presumes_private: top.is_some() && !is_current,
                cache,
            })
        };
        client.host.compute(open).await
    }

    /// The note for `content`, which has this `name`. A run of one byte needs none, since it compresses to nothing.
    pub fn note(&self, name: Address, content: &[u8]) -> Option<Box<Note>> {
        if is_run_of_one_byte(content) {
            return None;
        }
        let recall = || self.recall(name, |entry| entry.name == name);
        recall().or_else(|| {
            let sums = (!self.is_full.load(Relaxed)).then(|| Sums::of(content, self.chunking, &self.slivers))?;
            let likeness = self.likeness(&sums);
            // After a jump, a feature may have led to the page that has the leaf itself.
            likeness.as_ref().and_then(|_| recall()).or(Some(Box::new(Note { name, sums, entry: None, likeness })))
        })
    }

    /// The note for a leaf that the source takes over unread.
    pub fn note_of_stored(&self, leaf: Child) -> Option<Box<Note>> {
        self.recall(leaf.address, |entry| entry.child.address.hash() == leaf.address.hash())
    }

    /// The delta that held this content in the last backup.
    pub fn delta_of(&self, note: &Note) -> Option<Child> {
        Some(note.entry.as_ref()?.child).filter(|child| self.base_has_deltas && child.subtree.height.has_deltas())
    }

    fn recall(&self, address: Address, fits: impl Fn(&Entry) -> bool) -> Option<Box<Note>> {
        let entry = self.reader.as_ref()?.lock().find(key_of(address)).filter(fits)?;
        Some(Box::new(Note { name: entry.name, sums: entry.sums.clone(), entry: Some(entry), likeness: None }))
    }

    /// Tries the leaves that share a feature, and then their neighbours. `None` unless they give half of the content.
    fn likeness(&self, sums: &Sums) -> Option<Likeness> {
        let (reader, mut cover) = (self.reader.as_ref()?, Cover::new(sums));
        let (bytes, mut leaves, mut neighbours) = (cover.uncovered_bytes, Vec::new(), Vec::new());
        let mut take = |cover: &mut Cover, Entry { child, lineage, is_private, sums, .. }: Entry| {
            if let Some(lineage) = lineage.filter(|_| is_private && leaves.len() < MAX_ALIKE)
                && cover.add(leaves.len(), &sums, bytes / LEAST_SHARE)
            {
                leaves.push((child, lineage));
            }
        };
        for (sliver, feature) in sums.features(2 * FEATURES) {
            let found = if cover.has(sliver) { None } else { reader.lock().find_with_neighbours(feature) };
            if let Some((entry, beside)) = found {
                take(&mut cover, entry);
                neighbours.extend(beside);
            }
        }
        neighbours.into_iter().for_each(|entry| take(&mut cover, entry));
        (cover.uncovered_bytes * 2 <= bytes).then(|| Likeness { leaves, spans: cover.spans() })
    }

    /// Whether a batch is to have deltas, if they would save so many of its new bytes. A version without any can be healed from
    /// its data, which is worth more than the few leaves at the edges of what is new.
    fn are_worth_it(&self, new_bytes: u64, saved_bytes: u64) -> bool {
        let (new, saved) = &mut *self.tally.lock();
        (*new, *saved) = (*new + new_bytes, *saved + saved_bytes);
        let enough = (LEAST_SAVED_LEAVES * self.chunking.mean_leaf_bytes() as u64).max(*new / LEAST_SAVED_SHARE);
        self.base_has_deltas || *saved >= enough
    }

    /// Takes the note of a leaf whose block will not change any more.
    pub fn settle(&self, leaf: &mut Leaf) -> Option<Settled> {
        let (mut note, child) = (leaf.note.take()?, leaf.child);
        let known = note.entry.take().filter(|entry| entry.child.address.hash() == child.address.hash());
        let entry = known.unwrap_or_else(|| note.entry_for(child, Lineage::of_whole(child), self.presumes_private));
        Some(Settled { entry, is_new: !leaf.is_placed })
    }

    /// Call this in the order of the stream, before the leaves are written. It blocks.
    pub fn remember(&self, entries: Vec<Settled>) {
        for new in entries.iter().filter(|it| it.is_new) {
            self.written.lock().entry(new.entry.child.address.hash()).or_default();
        }
        self.waiting.lock().extend(entries);
        self.file_entries(MAX_WAITING);
    }

    pub fn note_written(&self, leaves: impl Iterator<Item = Address>) {
        let mut written = self.written.lock();
        leaves.for_each(|leaf| _ = written.entry(leaf.hash()).and_modify(|it| *it = true));
    }

    fn file_entries(&self, max_waiting: usize) {
        let (mut waiting, mut writer) = (self.waiting.lock(), self.writer.lock());
        let is_ready =
            |it: &Settled| !it.is_new || self.written.lock().get(&it.entry.child.address.hash()) != Some(&false);
        while (waiting.len() > max_waiting || waiting.front().is_some_and(is_ready))
            && let Some((Settled { mut entry, is_new }, writer)) = waiting.pop_front().zip(writer.as_mut())
        {
            if is_new {
                entry.is_private = self.written.lock().remove(&entry.child.address.hash()) == Some(true);
            }
            writer.push(entry);
            self.is_full.store(writer.has_failed(), Relaxed);
        }
    }

    /// Call this once the tree under `top` is stored. It blocks.
    pub fn publish(&self, top: Address) {
        self.file_entries(0);
        let published = self.writer.lock().take().and_then(|writer| or_without(writer.publish_for(Some(top))));
        if let Some(name) = published.and(self.superseded.as_ref()) {
            or_without(self.cache.remove(name));
        }
    }
}
