//! Finds the versions that keep bytes which no version shows: in the bases of their deltas, or in the unused parts of
//! their leaves. No garbage collection can erase those.

use std::{collections::BTreeSet, ops::Range};

use gridvault_api::Root;
use gridvault_block::Child;

use super::fetch::read;
use crate::{Client, Part, Result, session::Session};

const BLOCKS_AT_ONCE: usize = 128;

/// What the versions of a series show, as far as they have been added. It takes some 20 bytes for each distinct leaf.
#[derive(Default)]
pub struct Shown {
    /// The blocks of which, with all that they need, each byte is part of some version's content.
    blocks: BTreeSet<u64>,
    /// The deltas that need more than those.
    burdened: BTreeSet<u64>,
}

impl Shown {
    /// Adds a version, whose stream has `dead` ranges that are no part of its content. Returns whether it needs only bytes
    /// that it or an earlier version shows. This reads pointer blocks and deltas, and needs no secret.
    pub async fn add(&mut self, client: &Client, root: &Root, dead: &[Range<u64>]) -> Result<bool> {
        let (session, top) = (Session::leaving_packed(client), Part::top(root));
        let is_partly_dead = |part: &Part| {
            dead.get(dead.partition_point(|range| range.end <= part.offset)).is_some_and(|range| part.overlaps(range))
        };
        let (mut unread, mut pointers, mut shows_all) = (vec![top], BTreeSet::new(), true);
        while !unread.is_empty() {
            let group = unread.split_off(unread.len().saturating_sub(BLOCKS_AT_ONCE));
            let wanted = Vec::from_iter(group.iter().map(|part| (part.child.address, None)));
            for (part, block) in group.into_iter().zip(read(&session, root.salt, &wanted).await?) {
                // A delta, or the only leaf of a stream.
                if part.is_leaf() || block.children.is_empty() {
                    let has_shown_bases = block.children.iter().all(|base| self.blocks.contains(&name(base)));
                    let is_shown = has_shown_bases && !is_partly_dead(&part);
                    self.blocks.extend(is_shown.then(|| name(&part.child)));
                    self.burdened.extend((!has_shown_bases).then(|| name(&part.child)));
                    shows_all &= is_shown;
                    continue;
                }
                for part in part.children(&block)? {
                    match name(&part.child) {
                        known if self.blocks.contains(&known) => {}
                        pointer if !part.is_leaf() => unread.extend(pointers.insert(pointer).then_some(part)),
                        leaf if self.burdened.contains(&leaf) || is_partly_dead(&part) => shows_all = false,
                        _ if part.child.subtree.height.has_deltas() => unread.push(part),
                        leaf => _ = self.blocks.insert(leaf),
                    }
                }
            }
        }
        if shows_all {
            self.blocks.extend(pointers);
        }
        Ok(shows_all)
    }
}

/// The same content may lie at several homes.
fn name(block: &Child) -> u64 {
    block.address.hash().short()
}
