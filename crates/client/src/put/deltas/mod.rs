//! Stores a changed leaf as its difference from leaves of the last backup (`docs/deltas.md`).
//!
//! A file of the cache has an entry for each leaf of that backup, and a [`Heap`] has the leaf's `sums`. This file reads
//! last night's entries and writes tonight's. A leaf carries a [`Note`] through the pipeline:
//!
//! 1. The scanner finds the leaf's entry, or else takes its sums and finds the leaves that it resembles.
//! 2. The base says where those are stored. So a delta builds only on what a present version holds.
//! 3. `recipe` chooses its bases, and `write` stores it once they have receipts. If anything is amiss, it stays whole.
//! 4. The note becomes an entry of tonight's file.

mod recipe;
mod sums;
mod trace;
mod write;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use gridvault_api::{Key, Root};
use gridvault_block::{Address, Child, ContentHash, Height, Subtree};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::{
    recipe::{Likeness, Lineage, copies_enough},
    sums::{Cover, Sums},
};
use super::{BaseHint, leaves::Leaf, memo::or_without, upload::Upload};
use crate::{
    Cache, Chunking, Fingerprint, Fingerprinter,
    cache::{
        file::{Filed, Keys, Reader, Writer},
        heap::{Heap, Place, Usage},
    },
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
/// A series begins to have deltas once they save this many leaves in one backup.
const LEAST_SAVED_LEAVES: u64 = 4;
/// A backup writes deltas only while they save this part of all that is new in it. Each batch's deltas take a write of their
/// own, and a restore must read their bases.
const LEAST_SAVED_SHARE: u64 = 4;
/// Where much is new, it takes nearly this part. The mere edges of long runs of new data can save a quarter.
const SAVED_SHARE_OF_MUCH: u64 = 3;
/// A batch whose deltas save this many leaves has them anyway, as when many logs have grown.
const AMPLY_SAVED_LEAVES: u64 = 16;
/// The entries that may wait to learn who wrote their leaves. They stand for 256 MiB, and take 1.
const MAX_WAITING: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    /// From its id, from its block's hash, and its features.
    keys: [Fingerprint; 2 + FEATURES],
    /// Its id, at the home of its own hash.
    name: Address,
    /// Its block, at any home.
    child: Child,
    /// `None` for a delta that was written before the cache was lost. `trace` finds it when it is needed.
    lineage: Option<Lineage>,
    /// This series of backups wrote the block. One that the grid had already is probably in clones too, which will all get
    /// the same update. They share that only if they store it whole.
    is_private: bool,
    /// `None` until they are in tonight's heap.
    sums: Option<Place>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Summary {
    /// The top of the tree, if each of its leaves has an entry.
    top: Option<Address>,
    usage: Usage,
}

impl Filed for Arc<Entry> {
    type Summary = Summary;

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
    /// `None` if tonight's heap has them already. The note then has an entry.
    sums: Option<Sums>,
    /// Its entry, if the last backup had it, or once it has become a delta.
    entry: Option<Arc<Entry>>,
    likeness: Option<Likeness>,
}

impl Note {
    pub(super) fn id(&self) -> LeafId {
        LeafId(self.name.hash())
    }

    /// Whether this series of backups wrote the leaf.
    pub(super) fn is_private(&self) -> bool {
        self.entry.as_ref().is_some_and(|entry| entry.is_private)
    }

    pub(super) fn may_become_a_delta(&self) -> bool {
        self.likeness.is_some()
    }

    /// The leaves that it resembles, which are yet to be given their homes.
    pub(super) fn alike(&mut self) -> impl Iterator<Item = &mut Child> {
        self.likeness.iter_mut().flat_map(|likeness| &mut likeness.leaves).map(|(leaf, _)| leaf)
    }

    /// Stands for the block of a leaf that has not been sealed. No grid has it, or is asked for it.
    fn placeholder(&self, bytes: u64) -> Child {
        Child { address: self.name, subtree: Subtree { height: Height::packed(0), bytes } }
    }

    fn entry_for(&self, child: Child, lineage: Option<Lineage>, is_private: bool) -> Arc<Entry> {
        let mut keys = self.entry.as_ref().map_or([key_of(self.name); 2 + FEATURES], |entry| entry.keys);
        keys[1] = key_of(child.address);
        let features = self.sums.iter().flat_map(|sums| sums.features(FEATURES));
        keys[2..].iter_mut().zip(features).for_each(|(key, feature)| *key = feature.1);
        let sums = self.entry.as_ref().and_then(|entry| entry.sums);
        Arc::new(Entry { keys, name: self.name, child, lineage, is_private, sums })
    }
}

impl Leaf {
    pub(super) fn has_a_placeholder(&self) -> bool {
        self.note.as_ref().is_some_and(|note| self.child == note.placeholder(self.child.subtree.bytes))
    }
}

/// An entry for tonight's file.
pub(super) struct Settled {
    entry: Arc<Entry>,
    /// Those that are yet to go into the heap.
    sums: Option<Sums>,
    /// The base lacks the leaf, so it is private if this backup comes to write it.
    is_new: bool,
}

/// One backup's use of the sums in the cache.
pub(super) struct Deltas {
    cache: Arc<dyn Cache>,
    chunking: Chunking,
    slivers: Fingerprinter,
    reader: Option<Mutex<Reader<Arc<Entry>>>>,
    writer: Mutex<Option<(Writer<Arc<Entry>>, Usage)>>,
    heap: Heap,
    /// The cache has no room for more, so no more sums are taken.
    is_full: AtomicBool,
    waiting: Mutex<VecDeque<Settled>>,
    /// For each new leaf among those, whether it has been written.
    written: Mutex<BTreeMap<ContentHash, bool>>,
    /// The bytes of the new leaves so far, and those of them that deltas could save.
    tally: Mutex<(u64, u64)>,
    /// How many leaves in a row have been asked for in their whole form, in vain.
    missed_probes: AtomicUsize,
    has_failed_to_trace: AtomicBool,
    /// The files of an earlier key, whose place tonight's take.
    superseded: Option<[String; 2]>,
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
        let name = |key: &Key| {
            ["sums", "heap"].map(|file| sealer.name(format!("{file}\0{}", key.as_str()).as_bytes()).to_string())
        };
        let is_of_series = |base: &&Root| base.key == *key || base.key.differs_only_in_time(key);
        // A named base hands its file on. So of many clones that name one image, only the first takes that for its own.
        let is_earlier = |base: &&Root| is_of_series(base) || Some(&base.key) == hint.named;
        let earlier = Vec::from_iter(bases.iter().filter(is_earlier).map(|base| name(&base.key)));
        let (own, secret, rules) = (name(key), new_secret(&*client.host), [b"sums 2 ", &sealer.rules()[..]].concat());
        let (chunking, top) = (client.options.chunking, bases.first().filter(is_of_series).map(|base| base.address));
        let base_has_deltas = [false, true].into_iter().any(|is_unfinished| {
            let base = bases.iter().filter(is_earlier).find(|base| base.is_unfinished() == is_unfinished);
            base.is_some_and(|base| base.facts.has_deltas)
        });
        let open = move || {
            let read =
                |name: &str| or_without(cache.open(name).and_then(|file| Reader::<Arc<Entry>>::new(file, &rules)));
            let (reader, name) = earlier.into_iter().find_map(|name| Some((read(&name[0])?, name))).unzip();
            let keys = reader.as_ref().map_or_else(|| Keys::new(secret, &rules), |reader| reader.keys.clone());
            let summary: Summary = reader.as_ref().and_then(|reader| reader.summary).unwrap_or_default();
            let is_current = top.is_some() && top == summary.top;
            let old_heap = &name.as_ref().unwrap_or(&own)[1];
            let heap = or_without(Heap::open(&*cache, &keys, &own[1], old_heap, summary.usage))?;
            let writer = or_without(cache.create(&own[0]).and_then(|draft| Writer::new(draft, keys.clone())))?;
            Some(Self {
                chunking,
                slivers: keys.fingerprinter("sliver"),
                reader: reader.map(Mutex::new),
                writer: Mutex::new(Some((writer, Usage::default()))),
                heap,
                is_full: false.into(),
                waiting: Mutex::default(),
                written: Mutex::default(),
                tally: Mutex::default(),
                missed_probes: 0.into(),
                has_failed_to_trace: false.into(),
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
        let recall = || self.recall(name, |entry| entry.name == name, Some(content));
        recall().or_else(|| {
            let sums = self.take_sums(content)?;
            let likeness = self.likeness(&sums);
            // After a jump, a feature may have led to the page that has the leaf itself.
            likeness.as_ref().and_then(|_| recall()).or(Some(Box::new(Note {
                name,
                sums: Some(sums),
                entry: None,
                likeness,
            })))
        })
    }

    /// The note for a leaf that the source takes over unread.
    pub fn note_of_stored(&self, leaf: Child) -> Option<Box<Note>> {
        self.recall(leaf.address, |entry| entry.child.address.hash() == leaf.address.hash(), None)
    }

    /// The delta that held this content in the last backup.
    pub fn delta_of(&self, note: &Note) -> Option<Child> {
        Some(note.entry.as_ref()?.child).filter(|child| self.base_has_deltas && child.subtree.height.has_deltas())
    }

    /// What spares a backup with a secret the sealing of `content`: the whole block that held it in the last backup, or a
    /// placeholder if it is likely to become a delta and nobody will ask for its whole form.
    pub fn without_sealing(&self, note: &Note, content: &[u8]) -> Option<Child> {
        let whole = note.entry.as_ref().map(|entry| entry.child).filter(|it| it.subtree.height == Height::packed(0));
        let is_likely = note.may_become_a_delta() && self.is_unshared() && self.are_worth_it(0, 0);
        whole.or(is_likely.then(|| note.placeholder(content.len() as u64)))
    }

    /// Whether the stream's changes seem to be its own, so that it is no use asking the grid for their whole forms.
    fn is_unshared(&self) -> bool {
        self.base_has_deltas || self.missed_probes.load(Relaxed) >= self.chunking.mean_children()
    }

    fn note_probes(&self, misses: impl Iterator<Item = bool>) {
        let count = |row, is_miss| if is_miss { row + 1 } else { 0 };
        self.missed_probes.store(misses.fold(self.missed_probes.load(Relaxed), count), Relaxed);
    }

    fn recall(&self, address: Address, fits: impl Fn(&Entry) -> bool, content: Option<&[u8]>) -> Option<Box<Note>> {
        let entry = self.reader.as_ref()?.lock().find(key_of(address)).filter(|entry| fits(entry))?;
        let sums = match self.heap.is_extended {
            true => None,
            false => Some(self.old_sums(&entry).or_else(|| self.take_sums(content?))?),
        };
        Some(Box::new(Note { name: entry.name, sums, entry: Some(entry), likeness: None }))
    }

    fn old_sums(&self, entry: &Entry) -> Option<Sums> {
        self.heap.read(entry.sums?).map(Sums)
    }

    fn take_sums(&self, content: &[u8]) -> Option<Sums> {
        (!self.is_full.load(Relaxed)).then(|| Sums::of(content, self.chunking, &self.slivers))
    }

    /// Tries the leaves that share a feature, and then their neighbours. `None` unless they give enough of the content.
    fn likeness(&self, sums: &Sums) -> Option<Likeness> {
        let (reader, mut cover) = (self.reader.as_ref()?, Cover::new(sums));
        let (bytes, mut leaves, mut neighbours) = (cover.uncovered_bytes, Vec::new(), Vec::new());
        let mut take = |cover: &mut Cover, entry: Arc<Entry>| {
            if entry.is_private
                && leaves.len() < MAX_ALIKE
                && cover.uncovered_bytes > bytes / LEAST_SHARE
                && let Some(sums) = self.old_sums(&entry)
                && cover.add(leaves.len(), &sums, bytes / LEAST_SHARE)
            {
                leaves.push((entry.child, entry.lineage.clone()));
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
        copies_enough(cover.uncovered_bytes.into(), bytes.into()).then(|| Likeness { leaves, spans: cover.spans() })
    }

    /// Whether a batch is to have deltas, if they would save so many of its new bytes. A version without any can be healed from
    /// its data, which is worth more than the few leaves at the edges of what is new.
    fn are_worth_it(&self, new_bytes: u64, saved_bytes: u64) -> bool {
        let (new, saved) = &mut *self.tally.lock();
        (*new, *saved) = (*new + new_bytes, *saved + saved_bytes);
        let [least, ample] =
            [LEAST_SAVED_LEAVES, AMPLY_SAVED_LEAVES].map(|it| it * self.chunking.mean_leaf_bytes() as u64);
        let share = (*new / LEAST_SAVED_SHARE).max((*new / SAVED_SHARE_OF_MUCH).saturating_sub(ample));
        saved_bytes >= ample || (*saved >= share && (self.base_has_deltas || *saved >= least))
    }

    /// Takes the note of a leaf whose block will not change any more.
    pub fn settle(&self, leaf: &mut Leaf) -> Option<Settled> {
        let (note, child) = (leaf.note.take()?, leaf.child);
        let known = note.entry.clone().filter(|entry| entry.child.address.hash() == child.address.hash());
        let entry = known.unwrap_or_else(|| note.entry_for(child, Lineage::of_whole(child), self.presumes_private));
        Some(Settled { entry, sums: note.sums, is_new: !leaf.is_placed })
    }

    /// Call this in the order of the stream, before the leaves are written. It blocks.
    pub fn remember(&self, mut entries: Vec<Settled>) {
        let sums = Vec::from_iter(entries.iter().flat_map(|it| &it.sums).map(|sums| &sums.0[..]));
        let places = or_without(self.heap.append(&sums));
        self.is_full.fetch_or(places.is_none(), Relaxed);
        for (settled, place) in entries.iter_mut().filter(|it| it.sums.is_some()).zip(places.unwrap_or_default()) {
            (Arc::make_mut(&mut settled.entry).sums, settled.sums) = (Some(place), None);
        }
        entries.retain(|it| it.sums.is_none());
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
            && let Some((Settled { mut entry, is_new, .. }, (writer, usage))) = waiting.pop_front().zip(writer.as_mut())
        {
            if is_new {
                Arc::make_mut(&mut entry).is_private =
                    self.written.lock().remove(&entry.child.address.hash()) == Some(true);
            }
            entry.sums.inspect(|place| usage.count(*place));
            writer.push(entry);
            self.is_full.fetch_or(writer.has_failed(), Relaxed);
        }
    }

    /// Call this once the tree under `top` is stored. It blocks.
    pub fn publish(&self, top: Address) {
        self.file_entries(0);
        let Some((writer, usage)) = self.writer.lock().take() else { return };
        let usage = or_without(self.heap.publish(usage)).unwrap_or_default();
        let top = Some(top).filter(|_| !self.is_full.load(Relaxed));
        if let Some(names) = or_without(writer.publish(Summary { top, usage })).and(self.superseded.as_ref()) {
            // A heap that has been extended is gone already.
            names.iter().for_each(|name| _ = self.cache.remove(name));
        }
    }
}
