//! Gives small files the second reading that their stamps need, without storing them again.
//!
//! A large file has leaves of its own, which are the same each time. A small one would be packed with other neighbours.
//! So it is compared with the previous version, and stays in its place if it is the same.

use std::{collections::BTreeMap, os::fd::OwnedFd, path::PathBuf, sync::Arc};

use bytes::Bytes;
use gridvault_api::Root;
use gridvault_client::Client;
use gridvault_os::{FileSystem, UncachedFile, piece_at};
use rayon::prelude::*;
use rustix::fs::{Advice, fadvise, fstat};

use crate::{
    Catalog, Result, blocking,
    cursor::Cursor,
    read::{SMALL_FILE_BYTES, open_to_read},
};

/// The files of this much of the previous version are compared at a time.
const STEP_BYTES: u64 = 16 << 20;

/// Returns those of the `doubted` files that are small, and hold what `previous` has at their places.
pub(crate) async fn same_small_files(
    client: &Client,
    previous: &Root,
    top: &Arc<OwnedFd>,
    catalog: &Catalog,
    doubted: Vec<usize>,
) -> Result<Vec<usize>> {
    // The hard links to one file have one place.
    let mut by_place = BTreeMap::<_, Vec<usize>>::new();
    for index in doubted {
        let file = catalog.entries[index].file().filter(|file| file.holes.is_empty());
        if let Some(file) = file.filter(|file| (1..SMALL_FILE_BYTES).contains(&file.bytes)) {
            by_place.entry((file.place, file.bytes)).or_default().push(index);
        }
    }
    let mut same = Vec::new();
    for step in Vec::from_iter(by_place).chunk_by(|a, b| a.0.0 / STEP_BYTES == b.0.0 / STEP_BYTES) {
        let files = Vec::from_iter(step.iter().map(|((_, bytes), indexes)| (catalog.path(indexes[0]), *bytes)));
        let top = top.clone();
        let read_all = move || files.par_iter().map_init(|| Cursor::new(&top), read).collect::<Vec<_>>();
        let contents = blocking(move || Ok(crate::threads()?.install(read_all))).await?;
        let (mut pieces, mut owners) = (Vec::new(), Vec::new());
        for (((place, _), indexes), content) in step.iter().zip(contents) {
            if let Some(content) = content {
                pieces.push((*place, content));
                owners.push(indexes);
            }
        }
        let held = client.holds(previous, &pieces).await?;
        same.extend(owners.into_iter().zip(held).filter(|(_, is_held)| *is_held).flat_map(|(indexes, _)| indexes));
    }
    Ok(same)
}

/// `None` leaves the file to the ordinary reading, which also reports any error.
fn read(cursor: &mut Cursor, (path, bytes): &(PathBuf, u64)) -> Option<Bytes> {
    let file = open_to_read(cursor.enter(path.parent()?).ok()?, path.file_name()?).ok()?;
    if !FileSystem::of(&file).is_local() {
        // The reading must come from the server.
        fadvise(&file, 0, None, Advice::DontNeed).ok()?;
    }
    let stat = fstat(&file).ok().filter(|stat| stat.st_size as u64 == *bytes)?;
    piece_at(&UncachedFile::new(file.into(), &stat), 0, *bytes as usize).ok().filter(|it| it.len() as u64 == *bytes)
}
