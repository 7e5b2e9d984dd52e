//! Writes the leaves whose data the scan has [freed](crate::put::scan::scanner::Foresight::may_free), if the grid turns out
//! to lack them.

use std::io;

use gridvault_block::Child;

use crate::{
    Error, Result,
    put::scan::source::Reread,
    upload::{BlockRef, NewLeaf, Upload, unknown},
};

/// A freed leaf that was given no receipt by the base.
pub(super) struct Freed {
    pub child: Child,
    pub block_ref: BlockRef,
    /// Where it begins in the source.
    pub offset: u64,
}

/// Gets the leaves' receipts. The missing ones are read again and written, a few at a time, since they have too little room in
/// the window.
pub(super) async fn store_freed(upload: &Upload<'_>, reread: Reread<'_>, leaves: &[Freed]) -> Result<()> {
    upload.query(&unknown(leaves.iter().map(|leaf| &leaf.block_ref))).await?;
    for leaves in leaves.chunks(upload.client().options.chunking.mean_children()) {
        let mut missing = Vec::new();
        for &Freed { child, offset, .. } in leaves.iter().filter(|leaf| leaf.block_ref.claim()) {
            let content = reread(offset..offset + child.subtree.bytes).await.map_err(Error::Input)?;
            let Some(payload) = upload.sealer.remake(child, content) else {
                let why = format!("it has changed at byte {offset}, where the grid has lost its copy; try again");
                return Err(Error::Input(io::Error::other(why)));
            };
            missing.push(NewLeaf::at(child.address, payload));
        }
        upload.writer.write_leaves(missing).await?;
    }
    Ok(())
}
