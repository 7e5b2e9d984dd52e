//! Lets a backup of a file or a disk free the data of unchanged leaves as soon as they are hashed.
//!
//! A leaf that the base has needs its data only if the gateway derives no receipt for it (R10) and the grid has lost it.
//! A stream must keep the data until that is known, which takes tens of MiB that are never in a CPU cache. A file can
//! be read again instead. So a later night cycles through a few buffers, and keeps only what is new.

use std::{io, ops::Range};

use bytes::Bytes;
use futures::future::BoxFuture;

use super::{
    upload::{Pending, Upload, unknown},
    writer::NewLeaf,
};
use crate::{Error, Result};

/// Reads a range of a backup's source a second time.
pub(crate) type Reread<'a> = &'a (dyn Fn(Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> + Sync);

impl Upload<'_> {
    /// Gets receipts for freed leaves that were given none by the base. Each comes with its offset in the source. The
    /// missing ones are read again and written, a few at a time, since they have too little room in the window.
    pub async fn store_freed(&self, leaves: &[(&Pending, u64)]) -> Result<()> {
        let Some(reread) = self.reread else { return Ok(()) };
        self.query(&unknown(leaves.iter().map(|(leaf, _)| *leaf))).await?;
        for leaves in leaves.chunks(self.session.client.options.chunking.mean_children()) {
            let mut missing = Vec::new();
            for (leaf, offset) in leaves.iter().filter(|(leaf, _)| leaf.block_ref.claim()) {
                let data = reread(*offset..offset + leaf.child.subtree.bytes).await.map_err(Error::Input)?;
                let Some(data) = self.sealer.remake(leaf.child, data) else {
                    let why = format!("it has changed at byte {offset}, where the grid has lost its copy; try again");
                    return Err(Error::Input(io::Error::other(why)));
                };
                missing.push(NewLeaf { address: leaf.child.address, data, share: None });
            }
            self.write_leaves(missing).await?;
        }
        Ok(())
    }
}
