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
    system::{Cursor, Top, open_file},
};

/// Also returns the version's catalog. Fails if its catalog is lost.
pub(crate) async fn mend(client: &Client, root: &Root, top: Arc<Top>) -> Result<(Mended, Arc<Catalog>)> {
    let catalog = Arc::new(Encoded::fetch(client, root).await?.decode()?);
    let files = catalog.entries.iter().enumerate().filter_map(|(index, entry)| Some((entry.file()?.range(), index)));
    let mut places = Vec::from_iter(files.filter(|(range, _)| !range.is_empty()));
    places.sort_by_key(|(range, _)| range.start);
    places.dedup_by_key(|(range, _)| range.start);
    let layout = Arc::new(Layout { top, catalog, places });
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
}

impl Layout {
    /// What the files hold now where the version has this range. Dead bytes, which belong to no file, are left zero.
    fn read(&self, wanted: Range<u64>) -> Option<Bytes> {
        let (mut data, mut cursor) = (vec![0; (wanted.end - wanted.start) as usize], Cursor::new(&self.top));
        let after = &self.places[self.places.partition_point(|(range, _)| range.end <= wanted.start)..];
        for (range, index) in after.iter().take_while(|(range, _)| range.start < wanted.end) {
            let (entry, file) = (&self.catalog.entries[*index], open_file(&mut cursor, &self.catalog.path(*index))?);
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
