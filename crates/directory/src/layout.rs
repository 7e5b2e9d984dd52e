//! The layout of a directory backup's stream: file data, hashes, omissions, an index, entries, places, missing files, and a footer.

use std::{io, ops::Range, sync::OnceLock};

use bytes::Bytes;
use futures::try_join;
use gridvault_api::{Kind, Root};
use gridvault_client::{Client, Findings, Piece};

use crate::{
    Encoded, Error, Result,
    browse::{ReadRange, ranges_of},
    hashes::{Hashes, Lists},
    index::{Bound, Index, PAGE_BYTES},
    spooled::{Spool, Spooled},
};

/// The start of the root metadata of a directory's backup. The number is the format's version.
pub const MARK: &[u8] = b"gridvault directory 1";
const FOOTER_BYTES: u64 = 16;
/// The entries begin with the top's depth and the length of its name, which are both 0. Written in two bytes, the first says
/// that an index lies before them, and the second that the omissions do. A reader that knows nothing of those takes them for
/// data that no file uses.
const LONG_ZERO: &[u8] = &[0x80, 0];
const MAX_OMISSIONS_BYTES: u64 = 64 << 20;
/// A catalog of so few pages is read as quickly without an index.
const UNINDEXED_PAGES: u64 = 4;
/// An index is at most so many times as long as its entries.
const MAX_INDEX_TIMES: u64 = 2;
/// How much of the end of the stream is read first. It holds the whole catalog for about a thousand files.
const TAIL_BYTES: u64 = 64 << 10;
const FETCH_BYTES: usize = 8 << 20;
/// Bounds memory, since a catalog may be read whole and a few blocks can describe a stream of any length. It allows for
/// some 100 million files.
const MAX_CATALOG_BYTES: u64 = 8 << 30;

pub fn is_directory(root: &Root) -> bool {
    root.facts.kind == Kind::Directory && (root.facts.seal.is_some() || has_mark(&root.metadata))
}

/// Whether `root` is a directory's backup from which no file could be restored, as when its mounts had failed.
pub async fn is_hollow(client: &Client, root: &Root) -> Result<bool> {
    use gridvault_client::Error::{Broken, NotAStream};
    if let Some(has_files) = root.facts.has_files {
        return Ok(!has_files);
    }
    if !root.may_be_hollow() || root.facts.seal.is_some() {
        return Ok(false);
    }
    match Encoded::fetch(client, root).await {
        Ok(encoded) => Ok(!encoded.has_files()),
        Err(Error::Malformed(_) | Error::Grid(Broken(_) | NotAStream)) => Ok(true),
        Err(error) => Err(error),
    }
}

fn has_mark(metadata: &[u8]) -> bool {
    metadata.strip_prefix(MARK).is_some_and(|rest| rest.is_empty() || rest.starts_with(b" "))
}

impl Encoded {
    fn has_files(&self) -> bool {
        self.entries().map_while(Result::ok).any(|entry| !entry.is_directory())
    }

    /// The part of the stream that follows the files' data.
    pub fn into_pieces(self) -> io::Result<Vec<Piece>> {
        self.into_pieces_with(PAGE_BYTES)
    }

    pub fn into_pieces_with(self, page_bytes: u64) -> io::Result<Vec<Piece>> {
        let (has_files, mut catalog) = (self.has_files(), Spooled::default());
        catalog.append(self);
        let index = Index::of(&catalog, page_bytes).ok().map(|(index, _)| index);
        catalog.into_pieces(index, page_bytes, has_files).collect()
    }

    pub async fn fetch(client: &Client, root: &Root) -> Result<Self> {
        let layout = Layout::read(ranges_of(client, root)?, root.bytes).await?;
        let (entries, places) = try_join!(layout.get(layout.entries.clone()), layout.get(layout.places.clone()))?;
        Ok(Self { entries, places, contents_bytes: layout.entries.start })
    }
}

impl Spooled {
    /// The part of the stream that follows the files' data. This makes the checks that a reader will, since a catalog that
    /// failed them would cost all files of the backup.
    pub fn into_checked_pieces(self) -> Result<impl Iterator<Item = io::Result<Piece>>> {
        if self.entries.bytes + self.places.bytes > MAX_CATALOG_BYTES {
            return Err(Error::Unrestorable("it is over 8 GiB; back the directory up in parts"));
        }
        match Index::of(&self, PAGE_BYTES) {
            Ok((index, has_files)) => Ok(self.into_pieces(Some(index), PAGE_BYTES, has_files)),
            Err(Error::Malformed(why)) => Err(Error::Unrestorable(why)),
            Err(error) => Err(error),
        }
    }

    fn into_pieces(
        self,
        index: Option<Index>,
        page_bytes: u64,
        has_files: bool,
    ) -> impl Iterator<Item = io::Result<Piece>> {
        let Self { entries, mut places, mut contents_bytes, omissions, hashes } = self;
        let is_large = entries.bytes > UNINDEXED_PAGES * page_bytes;
        let (lists, new_list) = hashes.finish(&mut contents_bytes, is_large);
        let findings = Findings { has_no_files: !has_files, ..Findings::default() };
        let index = index.and_then(|mut index| {
            let added_bytes = 1 + u64::from(omissions.is_some());
            index.bounds[1..].iter_mut().for_each(|bound| bound.entries += added_bytes);
            let with_lists = lists.map(|lists| with_length(&(&index, lists)));
            let with_lists = with_lists.filter(|it| it.len() as u64 <= MAX_INDEX_TIMES * entries.bytes);
            with_lists.or_else(|| is_large.then(|| with_length(&index)))
        });
        let zeros = [index.is_some(), omissions.is_some()].map(|is_there| if is_there { LONG_ZERO } else { &[0] });
        let (zeros, mut skipped_bytes) = (zeros.concat(), zeros.len());
        let added_bytes = (zeros.len() - skipped_bytes) as u64;
        let mut start = vec![Piece::Findings(findings.into()), Piece::Cut];
        let mut add = |bytes: Bytes| {
            contents_bytes += bytes.len() as u64;
            Piece::Data(bytes)
        };
        start.extend(omissions.map(|omissions| add(with_length(&omissions))));
        start.extend(index.into_iter().flat_map(|index| [add(index), Piece::Cut]));
        start.push(Piece::Data(zeros.into()));
        let entries_bytes = entries.bytes + added_bytes;
        places.push([contents_bytes, contents_bytes + entries_bytes].map(u64::to_le_bytes).concat());
        let data = move |chunk: io::Result<Bytes>| Ok(Piece::Data(chunk?.slice(std::mem::take(&mut skipped_bytes)..)));
        let entries = new_list.chain(start.into_iter().map(Ok)).chain(entries.chunks.into_reader().map(data));
        entries.chain([Ok(Piece::Cut)]).chain(places.chunks.into_reader().map(|chunk| chunk.map(Piece::Data)))
    }

    pub async fn fetch(client: &Client, root: &Root) -> Result<Self> {
        let layout = Layout::read(ranges_of(client, root)?, root.bytes).await?;
        let fetch = async |Range { start, end }: Range<u64>| {
            let mut spool = Spool::default();
            for start in (start..end).step_by(FETCH_BYTES) {
                spool.push(layout.get(start..end.min(start + FETCH_BYTES as u64)).await?);
            }
            Ok::<_, Error>(spool)
        };
        let (entries, places) = try_join!(fetch(layout.entries.clone()), fetch(layout.places.clone()))?;
        let mut hashes = Hashes::default();
        hashes.lists = layout.lists().await?;
        Ok(Self { entries, places, contents_bytes: layout.entries.start, omissions: None, hashes })
    }
}

/// A part that is found from its end.
fn with_length(part: &impl serde::Serialize) -> Bytes {
    let mut bytes = postcard::to_stdvec(part).expect("a vector takes all that it is given");
    bytes.extend((bytes.len() as u64).to_le_bytes());
    bytes.into()
}

/// A backup's stream, and where the parts of its catalog lie.
pub(crate) struct Layout {
    read: ReadRange,
    pub entries: Range<u64>,
    /// With the list of missing files.
    pub places: Range<u64>,
    /// The last bytes before the footer.
    tail: Vec<u8>,
    /// See [`Self::marks`]. They are noted in passing, since they cost a leaf.
    marks: OnceLock<[bool; 2]>,
}

impl Layout {
    pub async fn read(read: ReadRange, stream_bytes: u64) -> Result<Self> {
        let tail = read(stream_bytes.saturating_sub(TAIL_BYTES)..stream_bytes).await?;
        let (tail, footer) = tail.split_last_chunk().ok_or(Error::Malformed("it has no footer"))?;
        let footer = u128::from_le_bytes(*footer);
        let (entries_start, places_start, end) = (footer as u64, (footer >> 64) as u64, stream_bytes - FOOTER_BYTES);
        if !(entries_start..=end).contains(&places_start) || end - entries_start > MAX_CATALOG_BYTES {
            return Err(Error::Malformed("its footer is impossible"));
        }
        Ok(Self {
            read,
            entries: entries_start..places_start,
            places: places_start..end,
            tail: tail.into(),
            marks: OnceLock::new(),
        })
    }

    /// A range that ends before the footer.
    pub async fn get(&self, Range { start, end }: Range<u64>) -> Result<Vec<u8>> {
        let tail_start = self.places.end - self.tail.len() as u64;
        let mut bytes = (self.read)(start.min(tail_start)..end.min(tail_start)).await?;
        bytes.extend(&self.tail[start.saturating_sub(tail_start) as usize..end.saturating_sub(tail_start) as usize]);
        if start == self.entries.start && end >= self.marks_end() {
            let is_indexed = bytes.starts_with(LONG_ZERO);
            let rest = bytes.get(1 + usize::from(is_indexed)..).unwrap_or_default();
            self.marks.get_or_init(|| [is_indexed, rest.starts_with(LONG_ZERO)]);
        }
        Ok(bytes)
    }

    /// The stored index, or else one that makes the whole catalog a page. Also where it begins.
    pub async fn index(&self) -> Result<(Index, u64)> {
        let Range { start, end } = self.entries;
        let (entries, places) = (end - start, self.places.end - self.places.start);
        if !self.marks().await?[0] {
            let bounds = vec![Bound::default(), Bound { entries, places, ..Bound::default() }];
            return Ok((Index { bounds, ..Index::default() }, start));
        }
        let range = self
            .part_before(start, MAX_INDEX_TIMES * entries)
            .await?
            .ok_or(Error::Malformed("its index is impossible"))?;
        Ok((Index::decode(&self.get(range.clone()).await?, entries, places, range.start)?, range.start))
    }

    /// None, if the index is lost. The entries can be used without it.
    pub async fn lists(&self) -> Result<Lists> {
        match self.index().await {
            Err(Error::Malformed(_) | Error::Grid(gridvault_client::Error::Broken(_))) => Ok(Lists::default()),
            index => Ok(index?.0.lists),
        }
    }

    /// The range of the omissions, if they are recorded.
    pub async fn omissions(&self, index_start: u64) -> Result<Option<Range<u64>>> {
        if !self.marks().await?[1] {
            return Ok(None);
        }
        let range = self.part_before(index_start, MAX_OMISSIONS_BYTES).await?;
        range.map(Some).ok_or(Error::Malformed("its omissions are impossible"))
    }

    /// Whether there is an index, and whether there are omissions.
    async fn marks(&self) -> Result<[bool; 2]> {
        if self.marks.get().is_none() {
            self.get(self.entries.start..self.marks_end()).await?;
        }
        Ok(self.marks.get().copied().unwrap_or_default())
    }

    fn marks_end(&self) -> u64 {
        self.entries.end.min(self.entries.start + 2 * LONG_ZERO.len() as u64)
    }

    /// The range of the part that ends [`with_length`] at `end`. `None` if that length is impossible.
    async fn part_before(&self, end: u64, most_bytes: u64) -> Result<Option<Range<u64>>> {
        let length = self.get(end.saturating_sub(8)..end).await?.try_into().ok().map(u64::from_le_bytes);
        Ok(length
            .filter(|&length| length <= most_bytes)
            .and_then(|length| Some((end - 8).checked_sub(length)?..end - 8)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Entry, spooled::Spooler};

    #[test]
    fn a_writer_refuses_the_catalogs_that_a_reader_would() {
        let check = |top: &Entry| {
            let mut catalog = Spooler::default();
            catalog.push(top);
            catalog.finish(0, []).into_checked_pieces().map(drop)
        };
        assert!(check(&Entry::default()).is_ok());
        let impossible = Entry { mode: 1 << 15, ..Entry::default() };
        assert!(matches!(check(&impossible), Err(Error::Unrestorable(_))));
    }
}
