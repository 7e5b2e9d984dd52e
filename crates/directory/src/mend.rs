//! Heals a version from the directory's files, by the places that its catalog gives them.
//!
//! An incremental version has its files in another order than a full read, and small files share leaves. So reading
//! the directory again does not give its leaves. A leaf with bytes of a file that has since changed cannot be made again.

use std::{fs, ops::Range, sync::Arc};

use bytes::Bytes;
use gridvault_api::Root;
use gridvault_client::{Client, Mended};
use gridvault_os::FileExt;

use crate::{
    Catalog, Encoded, Result,
    browse::ranges_of,
    hashes::{RECORD_BYTES, record_of, stamp_if_hashed},
    system::{Cursor, Top, open_file},
};

/// Also returns the version's catalog. Fails if its catalog is lost.
pub(crate) async fn mend(client: &Client, root: &Root, top: Arc<Top>) -> Result<(Mended, Arc<Catalog>)> {
    let catalog = Arc::new(Encoded::fetch(client, root).await?.decode()?);
    let lists = crate::layout::Layout::read(ranges_of(client, root)?, root.bytes).await?.lists().await?.ranges;
    let layout = Arc::new(Layout::new(top, catalog, lists));
    let read = |range| {
        let layout = layout.clone();
        async { tokio::task::spawn_blocking(move || layout.read(range)).await.ok()? }
    };
    Ok((client.mend(root, read).await?, layout.catalog.clone()))
}

struct Layout {
    top: Arc<Top>,
    catalog: Arc<Catalog>,
    /// Each file's range in the stream and its index in the catalog, in the stream's order.
    places: Vec<(Range<u64>, usize)>,
    /// The ranges of its [lists of hashes](crate::hashes), and those of the `places` whose files may be in one.
    lists: Vec<Range<u64>>,
    hashed: Vec<(Range<u64>, usize)>,
}

impl Layout {
    fn new(top: Arc<Top>, catalog: Arc<Catalog>, lists: Vec<Range<u64>>) -> Self {
        let files =
            catalog.entries.iter().enumerate().filter_map(|(index, entry)| Some((entry.file()?.range(), index)));
        let mut places = Vec::from_iter(files.filter(|(range, _)| !range.is_empty()));
        places.sort_by_key(|(range, _)| range.start);
        places.dedup_by_key(|(range, _)| range.start);
        let is_hashed = |(_, index): &&(Range<u64>, usize)| stamp_if_hashed(&catalog.entries[*index]).is_some();
        let hashed = places.iter().filter(is_hashed).cloned().collect();
        Self { top, catalog, places, lists, hashed }
    }

    /// A list has leaves of its own. Unless it has stale records, it is of the files that lie last before it.
    fn read(&self, wanted: Range<u64>) -> Option<Bytes> {
        let Some(list) = self.lists.iter().find(|list| list.start <= wanted.start && wanted.end <= list.end) else {
            return self.read_files(&mut Cursor::new(&self.top), wanted);
        };
        let before = &self.hashed[..self.hashed.partition_point(|(range, _)| range.end <= list.start)];
        let files = &before[before.len().checked_sub((list.end - list.start) as usize / RECORD_BYTES)?..];
        let [start, end] = [wanted.start, wanted.end].map(|offset| (offset - list.start) as usize);
        let (mut records, mut cursor) = (Vec::new(), Cursor::new(&self.top));
        for (range, index) in &files[start / RECORD_BYTES..end.div_ceil(RECORD_BYTES)] {
            let data = blake3::hash(&self.read_files(&mut cursor, range.clone())?);
            let stamp = stamp_if_hashed(&self.catalog.entries[*index])?;
            records.extend(record_of(&self.catalog.path(*index), stamp, data.as_bytes()));
        }
        Some(Bytes::from(records).slice(start % RECORD_BYTES..).slice(..end - start))
    }

    /// What the files hold now where the version has this range. Dead bytes, which belong to no file, are left zero.
    fn read_files(&self, cursor: &mut Cursor, wanted: Range<u64>) -> Option<Bytes> {
        let mut data = vec![0; (wanted.end - wanted.start) as usize];
        let after = &self.places[self.places.partition_point(|(range, _)| range.end <= wanted.start)..];
        for (range, index) in after.iter().take_while(|(range, _)| range.start < wanted.end) {
            let (entry, file) = (&self.catalog.entries[*index], open_file(cursor, &self.catalog.path(*index))?);
            file.metadata().ok().filter(fs::Metadata::is_file)?;
            let mut place = range.start;
            for extent in entry.file()?.extents() {
                let (start, end) = (place.max(wanted.start), wanted.end.min(place + (extent.end - extent.start)));
                if start < end {
                    let into = &mut data[(start - wanted.start) as usize..(end - wanted.start) as usize];
                    file.read_exact_at(into, extent.start + (start - place)).ok()?;
                }
                place += extent.end - extent.start;
            }
        }
        Some(data.into())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use gridvault_client::Piece;

    use super::*;
    use crate::{Entry, File, Kind, Stamp, Time, cursor::open_top, hashes::Hashes};

    #[test]
    fn any_stretch_of_a_list_of_hashes_is_made_again_from_the_files() {
        let (folder, mut hashes, mut entries) =
            (tempfile::tempdir().unwrap(), Hashes::default(), vec![Entry::default()]);
        for number in 0..50 {
            let (name, data) = (format!("{number:02}"), [number as u8; 10]);
            let stamp =
                (number % 7 > 0).then_some(Stamp { inode: number, changed: Time { seconds: 1, nanoseconds: 1 } });
            let kind = Kind::File(File { bytes: 10, place: 10 * number, stamp, ..File::default() });
            let entry = Entry { depth: 1, name: name.as_bytes().into(), kind, ..Entry::default() };
            fs::write(folder.path().join(&name), data).unwrap();
            // The first ten are taken over from a version that had no hashes.
            hashes.push(name.as_ref(), &entry, (number >= 10).then_some(blake3::hash(&data).as_bytes()));
            entries.push(entry);
        }
        let (lists, pieces) = hashes.finish(&mut 500, true);
        let data = |piece| if let Ok(Piece::Data(data)) = piece { data } else { Bytes::new() };
        let list = Vec::from_iter(pieces.flat_map(data));
        let top = Arc::new(open_top(folder.path()).unwrap());
        let layout = Layout::new(top, Catalog::new(entries).into(), lists.unwrap().ranges);
        for (start, end) in [(0, 34 * RECORD_BYTES), (5, 40), (36, 72), (1000, 1001)] {
            assert_eq!(layout.read(500 + start as u64..500 + end as u64).unwrap(), list[start..end]);
        }
    }
}
