//! Remembers what each leaf of a backup is like, so that the next can store a changed leaf as its difference from those
//! (`docs/deltas.md`).
//!
//! A file of the cache has an entry for each leaf, and a [`Heap`] has the leaf's `sums`. This file reads last night's
//! entries and writes tonight's. A leaf carries a [`Note`] along the line:
//!
//! 1. The scan finds the leaf's entry, or else takes its sums and finds the leaves that it resembles.
//! 2. The base says where those are stored. So a delta builds only on what a present version holds.
//! 3. The encoder has `recipe` choose its bases, and makes the delta once they have receipts. If anything is amiss, it stays whole.
//! 4. The note becomes an entry of tonight's file.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use gridvault_api::{Key, Root};
use gridvault_block::{Address, Child, Height};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    memo::or_without,
    recipe::{Likeness, Lineage, copies_enough},
    sums::{Cover, Sums},
};
use crate::{
    Cache, Chunking, Fingerprint, Fingerprinter,
    cache::{
        file::{Filed, Keys, Reader, Writer},
        heap::{Heap, Place, Usage},
    },
    chunking::is_run_of_one_byte,
    fingerprint::new_secret,
    sealer::LeafId,
    upload::{Upload, Watched},
};

/// An entry is filed under this many of its features, and a new leaf looks for twice as many of its own.
const FEATURES: usize = 4;
/// A delta copies from at most this many leaves of the last backup.
const MAX_ALIKE: usize = 4;
/// A leaf that gives less than this part of a delta is not worth its reader's time.
const LEAST_SHARE: u32 = 16;
/// The entries that may wait to learn who wrote their leaves. They stand for 1 GiB, and take 4 MiB.
const MAX_WAITING: usize = 16 << 10;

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
    /// The leaves that it resembles, if it may become a delta.
    pub likeness: Option<Likeness>,
}

impl Note {
    pub fn id(&self) -> LeafId {
        LeafId(self.name.hash())
    }

    /// Whether this series of backups wrote the leaf.
    pub fn is_private(&self) -> bool {
        self.entry.as_ref().is_some_and(|entry| entry.is_private)
    }

    /// The whole, packed block that held the content in the last backup.
    pub fn packed(&self) -> Option<Child> {
        self.entry.as_ref().map(|entry| entry.child).filter(|it| it.subtree.height == Height::packed(0))
    }

    /// Notes that this backup has stored the leaf as a delta.
    pub fn set_delta(&mut self, delta: Child, lineage: Lineage) {
        self.entry = Some(self.entry_for(delta, Some(lineage), true));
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

/// An entry for tonight's file.
pub(crate) struct Settled {
    entry: Arc<Entry>,
    /// Those that are yet to go into the heap.
    sums: Option<Sums>,
    /// The base lacks the leaf, so it is private if this backup comes to write it.
    is_new: bool,
}

/// One backup's use of the sums in the cache.
pub(crate) struct Notebook {
    cache: Arc<dyn Cache>,
    chunking: Chunking,
    slivers: Fingerprinter,
    reader: Option<Mutex<Reader<Arc<Entry>>>>,
    writer: Mutex<Option<(Writer<Arc<Entry>>, Usage)>>,
    heap: Heap,
    /// The cache has no room for more, so no more sums are taken.
    is_full: AtomicBool,
    waiting: Mutex<VecDeque<Settled>>,
    /// For each new leaf among those, the home at which it has been written.
    written: Arc<Watched>,
    /// The files of an earlier key, whose place tonight's take.
    superseded: Option<[String; 2]>,
    /// The file was made with the likeliest base, and so knows all its deltas.
    pub is_current: bool,
    /// The base has deltas. Otherwise those that the file names are of no use.
    pub base_has_deltas: bool,
    /// The base is of this series, and the file that knew its leaves is lost.
    presumes_private: bool,
}

impl Notebook {
    /// `named` is the key that the caller names as the base. `None` if tonight's sums cannot be kept.
    pub async fn open(
        upload: &Upload<'_>,
        cache: Arc<dyn Cache>,
        key: &Key,
        named: Option<&Key>,
        bases: &[Root],
    ) -> Option<Self> {
        let (client, sealer, written) = (upload.client(), &upload.sealer, upload.writer.watched.clone());
        let name = |key: &Key| {
            ["sums", "heap"].map(|file| sealer.name(format!("{file}\0{}", key.as_str()).as_bytes()).to_string())
        };
        let is_of_series = |base: &&Root| base.key == *key || base.key.differs_only_in_time(key);
        // A named base hands its file on. So of many clones that name one image, only the first takes that for its own.
        let is_earlier = |base: &&Root| is_of_series(base) || Some(&base.key) == named;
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
                written,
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

    /// Takes the note of a leaf whose block will not change any more. `is_new` if the base lacks it.
    pub fn settle(&self, note: Note, child: Child, is_new: bool) -> Settled {
        let known = note.entry.clone().filter(|entry| entry.child.address.hash() == child.address.hash());
        let entry = known.unwrap_or_else(|| note.entry_for(child, Lineage::of_whole(child), self.presumes_private));
        Settled { entry, sums: note.sums, is_new }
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

    fn file_entries(&self, max_waiting: usize) {
        let (mut waiting, mut writer) = (self.waiting.lock(), self.writer.lock());
        let is_ready =
            |it: &Settled| !it.is_new || self.written.lock().get(&it.entry.child.address.hash()) != Some(&None);
        while (waiting.len() > max_waiting || waiting.front().is_some_and(is_ready))
            && let Some((Settled { mut entry, is_new, .. }, (writer, usage))) = waiting.pop_front().zip(writer.as_mut())
        {
            if is_new {
                let Entry { child, is_private, .. } = Arc::make_mut(&mut entry);
                let (home, is_delta) =
                    (self.written.lock().remove(&child.address.hash()).flatten(), child.subtree.height.has_deltas());
                *is_private = home.is_some() || is_delta;
                // A delta is asked for at this address while the base's pointer blocks are out of reach.
                child.address = home.filter(|_| is_delta).map_or(child.address, |home| child.address.at(home));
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
