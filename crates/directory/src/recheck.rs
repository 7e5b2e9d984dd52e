//! Gives small files the second reading that their stamps need, without storing them again.
//!
//! A large file has leaves of its own, which are the same each time. A small one would be packed with other neighbours.
//! So it is compared with the previous version, and stays in its place if it is the same.

use std::{collections::BTreeMap, path::PathBuf};

use gridvault_api::Root;
use gridvault_client::Client;
use gridvault_os::stalls::watched;
use rayon::prelude::*;
use tokio::runtime::Handle;

use crate::{
    File, Result,
    read::SMALL_FILE_BYTES,
    system::{Cursor, Top, read_again},
};

/// The files of this much of the previous version are compared at a time.
const STEP_BYTES: u64 = 16 << 20;

/// The range of the previous version that holds a file, if that is small enough to be compared.
pub(crate) fn if_small(file: &File) -> Option<(u64, u64)> {
    (file.holes.is_empty() && (1..SMALL_FILE_BYTES).contains(&file.bytes)).then_some((file.place, file.bytes))
}

/// By the place and size of a file in the previous version: its path, and the indexes of all its hard links.
pub(crate) type Doubted = BTreeMap<(u64, u64), (PathBuf, Vec<usize>)>;

/// Returns the indexes of the `doubted` files that hold what `previous` has at their places. This blocks.
pub(crate) fn same_small_files(client: &Client, previous: &Root, top: &Top, doubted: Doubted) -> Result<Vec<usize>> {
    let mut same = Vec::new();
    for step in Vec::from_iter(doubted).chunk_by(|a, b| a.0.0 / STEP_BYTES == b.0.0 / STEP_BYTES) {
        let contents = step.par_iter().map_init(
            || Cursor::new(top),
            |cursor, ((_, bytes), (path, _))| watched(path, || read_again(cursor, path, bytes)),
        );
        let contents: Vec<_> = crate::threads()?.install(|| contents.collect());
        let (mut pieces, mut owners) = (Vec::new(), Vec::new());
        for (((place, _), (_, indexes)), content) in step.iter().zip(contents) {
            if let Some(content) = content {
                pieces.push((*place, content));
                owners.push(indexes);
            }
        }
        let held = Handle::current().block_on(client.holds(previous, &pieces))?;
        same.extend(owners.into_iter().zip(held).filter(|(_, is_held)| *is_held).flat_map(|(indexes, _)| indexes));
    }
    Ok(same)
}
