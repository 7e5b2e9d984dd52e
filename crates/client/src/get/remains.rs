//! Finds the versions that keep bytes which no version shows: in the bases of their deltas, or in the unused parts of
//! their leaves. No garbage collection can erase those.

use std::{collections::BTreeSet, ops::Range};

use gridvault_api::Root;
use gridvault_block::Child;

use super::walk::{Step, TreeWalk, Visit, ranges_over};
use crate::{Client, Part, Result, session::Session};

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
        let (session, mut walk) = (Session::leaving_packed(client), TreeWalk::of(root));
        let is_partly_dead = |part: &Part| !ranges_over(dead, part).is_empty();
        let (mut pointers, mut shows_all) = (BTreeSet::new(), true);
        loop {
            let choose = |part: &Part| {
                match name(&part.child) {
                    known if self.blocks.contains(&known) => {}
                    pointer if !part.is_leaf() => return Step::to_pointers(part, || pointers.insert(pointer)),
                    leaf if self.burdened.contains(&leaf) || is_partly_dead(part) => shows_all = false,
                    _ if part.child.subtree.height.has_deltas() => return Step::Enter,
                    leaf => _ = self.blocks.insert(leaf),
                }
                Step::Skip
            };
            let Some(visits) = walk.next(&session, choose).await? else { break };
            // A delta, or the only leaf of a stream.
            for Visit { part, block } in visits.into_iter().filter(|visit| visit.part.is_leaf()) {
                let has_shown_bases =
                    block.iter().flat_map(|it| &it.children).all(|it| self.blocks.contains(&name(it)));
                let is_shown = has_shown_bases && !is_partly_dead(&part);
                self.blocks.extend(is_shown.then(|| name(&part.child)));
                self.burdened.extend((!has_shown_bases).then(|| name(&part.child)));
                shows_all &= is_shown;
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
