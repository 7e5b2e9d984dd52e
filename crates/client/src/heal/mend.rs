//! Heals one version from a source that can be read anywhere, and reads only what is lost.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use gridvault_api::{Pace, Root};
use gridvault_block::MAX_DATA_BYTES;

use super::{earlier::MAX_LEAVES, lists::heal_lists};
use crate::{
    Client, Result,
    error::invalid,
    session::Session,
    subtrees::leaves_in,
    upload::{NewLeaf, Upload},
};

/// [`Client::mend`] looks at this many mean leaves at a time.
const STEP_LEAVES: u64 = 4096;

/// What [`Client::mend`] has done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mended {
    pub healed_bytes: u64,
    /// Some leaf is still lost.
    pub is_broken: bool,
}

impl Client {
    /// Heals the lost leaves of a version from `read`, which is asked for the range of each. What it gives is written
    /// only if it has the leaf's hash.
    pub async fn mend<Reading: Future<Output = Option<Bytes>>>(
        &self,
        root: &Root,
        read: impl Fn(Range<u64>) -> Reading,
    ) -> Result<Mended> {
        let (session, mut mended) = (Session::new(self), Mended::default());
        if !session.has_salt(root.salt).await? {
            return Err(invalid("that version is of another domain; name that with --domain"));
        }
        self.may_heal(root)?;
        let upload = Upload::new(&session, root.salt, Arc::default(), Pace::Bulk).await?;
        let step_bytes = STEP_LEAVES * self.options.chunking.mean_leaf_bytes() as u64;
        for start in (0..root.bytes).step_by(step_bytes as usize) {
            let mut leaves = leaves_in(&session, root, start..start.saturating_add(step_bytes), MAX_LEAVES).await?;
            mended.is_broken |= leaves.extract_if(.., |leaf| upload.detour.avoids(&leaf.child.address)).count() > 0;
            let mut lost = upload.missing(leaves.iter().map(|leaf| leaf.child.address).collect()).await?;
            leaves.retain(|leaf| lost.remove(&leaf.child.address));
            for leaves in leaves.chunks(self.options.chunking.mean_children()) {
                let mut found = Vec::new();
                for leaf in leaves {
                    let address = leaf.child.address;
                    let is_possible = leaf.child.subtree.bytes <= MAX_DATA_BYTES as u64;
                    let data = if is_possible { read(leaf.range()).await } else { None };
                    let data = data.and_then(|content| upload.sealer.remake(leaf.child, content));
                    mended.is_broken |= data.is_none();
                    found.extend(data.map(|data| NewLeaf::at(address, data)));
                }
                upload.writer.write_leaves(found).await?;
            }
        }
        heal_lists(&upload, root, &mut BTreeSet::new()).await?;
        Ok(Mended { healed_bytes: upload.progress.new_bytes(), ..mended })
    }
}
