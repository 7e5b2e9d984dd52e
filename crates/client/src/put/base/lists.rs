//! Reads the lists of a sealed base, which give the id of each of its leaves.
//!
//! With them, a backup that has no cache knows the address of an unchanged leaf without compressing and sealing it. They
//! are only a shortcut, since sealing gives that address too. So a backup never waits long for one.

use std::sync::Arc;

use super::{Base, cache::Node};
use crate::{put::segments::Segment, subtrees::read_lists, tree::split_list};

impl Base<'_> {
    /// Gives the nodes their ids, as far as they have lists that are believed.
    pub(super) async fn read_lists(&mut self, mut nodes: Vec<Arc<Node>>) {
        nodes.retain(|node| self.candidates[node.candidate].has_usable_lists && node.ids.get().is_none());
        let with_list = |node: Arc<Node>| Some((split_list(&node.block.children).1?, node));
        let (lists, nodes): (Vec<_>, Vec<_>) = nodes.into_iter().filter_map(with_list).unzip();
        if lists.is_empty() {
            return;
        }
        match read_lists(&self.upload.hasty_session(), self.upload.salt, &lists).await {
            Ok(lists) => nodes.iter().zip(lists).for_each(|(node, ids)| self.cache.set_ids(node, ids)),
            Err(error) => {
                tracing::debug!(%error, "going on without the base's lists");
                nodes.iter().for_each(|node| self.candidates[node.candidate].has_usable_lists = false);
            }
        }
    }

    /// Finds the ids of the leaves that the source has taken over unread, for the lists of their new parents.
    pub(super) async fn identify(&mut self, segments: &mut [Segment]) {
        let changed = segments.iter_mut().filter(|segment| segment.in_base.is_none()).flat_map(|it| &mut it.children);
        let unknown = changed.filter(|leaf| leaf.id.is_none() && leaf.child.subtree.height.is_packed());
        let parent = |address| Some(self.cache.find(address, self.position)?.1.clone());
        let unknown = Vec::from_iter(unknown.filter_map(|leaf| Some((parent(leaf.child.address)?, leaf))));
        let mut parents = Vec::from_iter(unknown.iter().map(|(parent, _)| parent.clone()));
        parents.dedup_by_key(|node| Arc::as_ptr(node));
        self.read_lists(parents).await;
        for (parent, leaf) in unknown {
            leaf.id =
                parent.leaves().find(|(_, child)| child.address.hash() == leaf.child.address.hash()).map(|it| it.0);
        }
    }
}
