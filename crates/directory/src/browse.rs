//! Reads as much of a stored catalog as a question about it needs.

use std::{
    collections::BTreeMap,
    num::NonZero,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use futures::{FutureExt, Stream, StreamExt, TryStreamExt, future::BoxFuture, stream, try_join};
use gridvault_api::Root;
use gridvault_client::Client;
use lru::LruCache;
use parking_lot::Mutex;

use crate::{
    Catalog, Entry, Error, Problem, Result,
    catalog::{Decoder, decode_missing, steps},
    hashes::Lists,
    index::{Bound, Index},
    is_directory,
    layout::Layout,
    live::Live,
    names::order,
    omissions::Omissions,
};

const PAGES_IN_A_READ: usize = 32;
const READS_AT_ONCE: usize = 4;
/// Some 20 MB. The cache grows to hold the largest directory that has been listed, since `du` and `cp` look its names up in
/// any order.
const CACHED_PAGES: NonZero<usize> = NonZero::new(64).unwrap();

/// Returns a range of a backup's stream.
pub type ReadRange = Box<dyn Fn(Range<u64>) -> BoxFuture<'static, Result<Vec<u8>>> + Send + Sync>;

pub(crate) fn ranges_of(client: &Client, root: &Root) -> Result<ReadRange> {
    let reader = is_directory(root).then(|| client.open(root)).ok_or(Error::NotADirectory)?;
    Ok(Box::new(move |range| {
        let reader = reader.clone();
        async move { Ok(reader.get_in_memory(range).await?) }.boxed()
    }))
}

/// A version of a directory. Paths are relative to its top, whose own path is empty.
pub struct Browser {
    layout: Layout,
    index_start: u64,
    /// A catalog without an index is one page.
    index: Index,
    /// For each page but the first, the last path before it.
    before: Vec<PathBuf>,
    pages: Mutex<LruCache<usize, Arc<Page>>>,
}

struct Page {
    /// It begins with the bare names of the directories that earlier pages have left open.
    catalog: Catalog,
    own: Range<usize>,
    /// The offset in the places at which its own end.
    places_end: u64,
}

impl Page {
    /// Its entries at `path` and under it.
    fn within(&self, path: &Path) -> Range<usize> {
        let first_that_is_not = |is_before: &dyn Fn(&Path) -> bool| {
            let Range { mut start, mut end } = self.own;
            while start < end {
                let middle = start.midpoint(end);
                if is_before(&self.catalog.path(middle)) { start = middle + 1 } else { end = middle }
            }
            start
        };
        first_that_is_not(&|it| order(it, path).is_lt())..first_that_is_not(&|it| {
            order(it, path).is_lt() || it.starts_with(path)
        })
    }
}

impl Browser {
    pub async fn open(client: &Client, root: &Root) -> Result<Self> {
        Self::new(ranges_of(client, root)?, root.bytes).await
    }

    pub async fn new(read: ReadRange, stream_bytes: u64) -> Result<Self> {
        let layout = Layout::read(read, stream_bytes).await?;
        let (index, index_start) = layout.index().await?;
        let before = index.bounds[1..index.bounds.len() - 1].iter().map(Bound::path).collect();
        Ok(Self { layout, index_start, index, before, pages: LruCache::new(CACHED_PAGES).into() })
    }

    pub async fn entry(&self, path: &Path) -> Result<Option<Entry>> {
        let number = self.pages_of(path).start;
        let page = self.load(number..number + 1).await?.swap_remove(0);
        let found = page.within(path).next().filter(|&index| page.catalog.path(index) == path);
        Ok(found.map(|index| page.catalog.entries[index].clone()))
    }

    /// What lies directly in the directory at `path`, in the order of its names.
    pub async fn children(&self, path: &Path) -> Result<Vec<Entry>> {
        let (depth, pages) = (path.components().count(), self.pages_of(path));
        let child_before = |number: usize| self.before[number - 1].components().nth(depth);
        let is_all_deeper = |number: usize| {
            pages.start < number && number + 1 < pages.end && child_before(number) == child_before(number + 1)
        };
        let pages = Vec::from_iter(pages.clone().filter(|&number| !is_all_deeper(number)));
        let room = CACHED_PAGES.saturating_add(pages.len()).max(self.pages.lock().cap());
        self.pages.lock().resize(room);
        let mut pages = self.load_all(pages).boxed();
        let mut children = Vec::new();
        while let Some(page) = pages.try_next().await? {
            let within = page.catalog.entries[page.within(path)].iter();
            children.extend(within.filter(|entry| usize::from(entry.depth) == depth + 1).cloned());
        }
        Ok(children)
    }

    /// The entry at `path` and all under it, in the order of their paths.
    pub fn walk<'a>(&'a self, path: &'a Path) -> impl Stream<Item = Result<(PathBuf, Entry)>> + Send + Unpin + 'a {
        let entries = |page: Arc<Page>| {
            let entry = |page: &Page, index| Ok((page.catalog.path(index), page.catalog.entries[index].clone()));
            stream::iter(page.within(path).map(move |index| entry(&page, index)))
        };
        self.load_all(self.pages_of(path).collect()).map_ok(entries).try_flatten().boxed()
    }

    /// The ranges of the contents that belong to no file, or may have the hashes of former ones, in order.
    pub async fn dead_ranges(&self) -> Result<Vec<Range<u64>>> {
        let (mut live, mut entries) = (Live::default(), self.walk("".as_ref()));
        while let Some((_, entry)) = entries.try_next().await? {
            entry.file().into_iter().for_each(|file| live.add(file.range()));
        }
        self.lists().without_stale().iter().for_each(|list| live.add(list.clone()));
        let omissions = self.layout.omissions(self.index_start).await?;
        Ok(live.gaps(omissions.map_or(self.index_start, |range| range.start)).collect())
    }

    pub(crate) fn lists(&self) -> &Lists {
        &self.index.lists
    }

    /// All that the backup could not read.
    pub async fn missing(&self) -> Result<Vec<Problem>> {
        let last = self.before.len();
        let start = match last {
            0 => self.load(0..1).await?[0].places_end,
            _ => self.index.bounds[last + 1].places,
        };
        decode_missing(&self.layout.get(self.layout.places.start + start..self.layout.places.end).await?)
    }

    /// `None` if the version does not record them.
    pub(crate) async fn omissions(&self) -> Result<Option<Omissions>> {
        let Some(range) = self.layout.omissions(self.index_start).await? else { return Ok(None) };
        let omissions = Omissions::decode(&self.layout.get(range).await?);
        omissions.map(Some).or(Err(Error::Malformed("its omissions cannot be decoded")))
    }

    /// Those that lack more than attributes. Nothing is known of a path that is at or under one of them, and has no entry.
    pub async fn unread(&self) -> Result<BTreeMap<PathBuf, Problem>> {
        let unread = self.missing().await?.into_iter().filter(|lost| !lost.what.starts_with(Problem::ONLY_ATTRIBUTES));
        Ok(unread.map(|lost| (steps(&lost.path).collect(), lost)).collect())
    }

    fn pages_of(&self, path: &Path) -> Range<usize> {
        self.before.partition_point(|it| order(it, path).is_lt())
            ..1 + self.before.partition_point(|it| order(it, path).is_lt() || it.starts_with(path))
    }

    fn load_all(&self, numbers: Vec<usize>) -> impl Stream<Item = Result<Arc<Page>>> + Send {
        let runs = numbers.chunk_by(|a, b| a + 1 == *b).flat_map(|run| run.chunks(PAGES_IN_A_READ));
        let runs = Vec::from_iter(runs.map(|run| run[0]..run[0] + run.len()));
        let loaded = stream::iter(runs).map(|run| self.load(run)).buffered(READS_AT_ONCE);
        loaded.map_ok(|pages| stream::iter(pages).map(Ok)).try_flatten()
    }

    async fn load(&self, numbers: Range<usize>) -> Result<Vec<Arc<Page>>> {
        if let Some(cached) = numbers.clone().map(|number| self.pages.lock().get(&number).cloned()).collect() {
            return Ok(cached);
        }
        let (Layout { entries, places, .. }, bounds) = (&self.layout, &self.index.bounds);
        let (first, last) = (&bounds[numbers.start], &bounds[numbers.end]);
        let (entries, places) = try_join!(
            self.layout.get(entries.start + first.entries..entries.start + last.entries),
            self.layout.get(places.start + first.places..places.start + last.places)
        )?;
        let decode = |number: usize| {
            let (from, to) = (&bounds[number], &bounds[number + 1]);
            let entries = &entries[(from.entries - first.entries) as usize..(to.entries - first.entries) as usize];
            let places = &places[(from.places - first.places) as usize..(to.places - first.places) as usize];
            let page = Arc::new(self.decode(from, to, entries, places)?);
            self.pages.lock().put(number, page.clone());
            Ok(page)
        };
        numbers.map(decode).collect()
    }

    fn decode(&self, from: &Bound, to: &Bound, entries: &[u8], places: &[u8]) -> Result<Page> {
        let mut decoder = Decoder {
            end: from.end,
            order: from.order.clone(),
            in_earlier_pages: Some(&self.index.links),
            ..Decoder::new(entries, places, self.layout.entries.start)
        };
        let open = [&[][..]].into_iter().chain(from.order.0.iter().map(Vec::as_slice)).take(from.order.0.len());
        let open = (0..).zip(open).map(|(depth, name)| Ok(Entry { depth, name: name.into(), ..Entry::default() }));
        let catalog = Catalog::new(open.chain(decoder.by_ref()).collect::<Result<_>>()?);
        if !self.before.is_empty() && (decoder.end, &decoder.order, decoder.places.len()) != (to.end, &to.order, 0) {
            return Err(Error::Malformed("its index does not fit its entries"));
        }
        let (own, places_end) = (from.order.0.len()..catalog.entries.len(), to.places - decoder.places.len() as u64);
        Ok(Page { catalog, own, places_end })
    }
}

#[cfg(test)]
mod tests;
