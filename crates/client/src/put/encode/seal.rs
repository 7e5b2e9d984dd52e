//! Makes the blocks of the leaves that have only their content so far, once it turns out that they may have to be sent.

use std::collections::BTreeMap;

use crate::{
    put::scan::leaf::{Block, Body, Leaf},
    upload::Upload,
};

/// Afterwards none of the `leaves` holds mere content, and each has a block. They are of one segment, or copies.
pub(crate) async fn seal(upload: &Upload<'_>, leaves: Vec<&mut Leaf>) {
    let content = |leaf: &&mut Leaf| match &leaf.body {
        Body::Content(content) => Some((leaf.id?, content.clone())),
        _ => None,
    };
    let contents = Vec::from_iter(leaves.iter().filter_map(content));
    if contents.is_empty() {
        return;
    }
    upload.progress.sealed.add(contents.iter().map(|(_, content)| content.bytes().len() as u64).sum());
    let sealer = upload.sealer.clone();
    let seal = move || BTreeMap::from_iter(contents.into_iter().map(|(id, content)| (id, sealer.leaf(content))));
    let sealed = upload.client().host.compute(seal).await;
    for leaf in leaves.into_iter().filter(|leaf| matches!(leaf.body, Body::Content(_) | Body::Repeat)) {
        let Some(made) = leaf.id.and_then(|id| sealed.get(&id)) else { continue };
        // The content does not give a block that is a delta, or that another zstd has compressed.
        if !leaf.is_found() || made.child.address.hash() != leaf.hash() {
            leaf.block = Block::Named(made.child);
        }
        if let Body::Content(_) = leaf.body {
            leaf.body = Body::Payload(made.payload.clone());
        }
    }
}
