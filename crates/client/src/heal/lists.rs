//! Writes the lost lists of earlier versions again. No restore needs them, but a copy does, and so does an erasure.
//!
//! A list holds only the ids of its siblings. So it can be made again whenever those can be read, and takes no source.

use std::collections::BTreeSet;

use gridvault_api::Root;
use gridvault_block::Child;

use crate::{
    Part, Result,
    get::walk::{Step, TreeWalk},
    subtrees::remake_list,
    tree::split_list,
    upload::{NewLeaf, Upload},
};

/// Call this after the version's leaves have been healed. Versions share pointer blocks, which `seen` remembers.
pub(super) async fn heal_lists(upload: &Upload<'_>, root: &Root, seen: &mut BTreeSet<u64>) -> Result<()> {
    // The top of a shorter stream may be a leaf, which cannot be read if it is lost.
    let may_have_lists = (root.facts.seal.is_some() || root.facts.has_deltas)
        && root.bytes > upload.client().options.chunking.longest_leaf() as u64;
    let mut is_due =
        |it: &Part| !upload.detour.avoids(&it.child.address) && seen.insert(it.child.address.fingerprint());
    if !(may_have_lists && is_due(&Part::top(root))) {
        return Ok(());
    }
    let mut walk = TreeWalk::of(root);
    while let Some(visits) = walk.next(upload.session, |part| Step::to_pointers(part, || is_due(part))).await? {
        let blocks = Vec::from_iter(visits.into_iter().filter_map(|visit| visit.block));
        let lists = blocks.iter().filter_map(|block| Some(split_list(&block.children).1?.address));
        let mut lost = upload.missing(lists.filter(|list| !upload.detour.avoids(list)).collect()).await?;
        for block in &blocks {
            if let (leaves, Some(list)) = split_list(&block.children)
                && lost.remove(&list.address)
            {
                heal_list(upload, leaves, list).await?;
            }
        }
    }
    Ok(())
}

async fn heal_list(upload: &Upload<'_>, leaves: &[Child], list: Child) -> Result<()> {
    // A delta may be no hit while a loss is suspected (R10), so only reading it tells whether it is whole.
    let is_delta = |leaf: &Child| leaf.subtree.height.has_deltas();
    let may_be_down = |leaf: &Child| upload.detour.avoids(&leaf.address) || upload.detour.is_needed() && is_delta(leaf);
    let whole = BTreeSet::from_iter(leaves.iter().filter(|leaf| !is_delta(leaf)).map(|leaf| leaf.address));
    if leaves.iter().any(may_be_down) || !upload.missing(whole).await?.is_empty() {
        return Ok(());
    }
    match remake_list(upload.session, upload.salt(), leaves, list).await? {
        Some(data) => upload.writer.write_leaves(vec![NewLeaf::at(list.address, data)]).await,
        None => Ok(()),
    }
}
