//! Gets a receipt for a stored subtree whose pointer block is no hit, without its data.
//!
//! The grid gives no hit on a pointer block unless it is sure that nothing under it is lost (R10). A stream then simply
//! queries its leaves. But a source that takes whole subtrees over from an earlier backup does not know their leaves.
//! So the pointer blocks are read, down to the leaves, and written again with the leaves' receipts.

use std::collections::BTreeSet;

use futures::{FutureExt, future::BoxFuture};
use gridvault_block::Block;
use tokio::sync::Semaphore;

use crate::{
    Error, Result,
    get::fetch::{read, wanted},
    put::place::placed::{Lookup, Placed},
    session::MAX_TRIES,
    tree::Part,
    upload::{Outgoing, Upload},
};

/// How many pointer blocks of one height a descent has in hand. Their children fill about one query.
const POINTERS_AT_ONCE: usize = 64;
/// A subtree takes hardly any of the window, so it is this that bounds the memory of descents.
const DESCENTS_AT_ONCE: usize = 4;

pub(super) struct Descents<'a> {
    upload: &'a Upload<'a>,
    turns: Semaphore,
}

impl<'a> Descents<'a> {
    pub fn new(upload: &'a Upload<'a>) -> Self {
        Self { upload, turns: Semaphore::new(DESCENTS_AT_ONCE) }
    }

    /// Queries those of `blocks` that have no receipt, and descends into the pointer blocks that are no hits. Fails as
    /// expired if a block under them is lost or collected.
    pub async fn query_subtrees(&self, blocks: &[&Placed]) -> Result<()> {
        let missing = self.missing_among(blocks).await?;
        if missing.is_empty() {
            return Ok(());
        }
        let _turn = self.turns.acquire().await;
        self.descend(&missing).await
    }

    /// The pointer blocks that are no hits. Fails if a leaf is none, or if a block lies in a supernode that is down.
    async fn missing_among<'b>(&self, blocks: &[&'b Placed]) -> Result<Vec<&'b Placed>> {
        if blocks.iter().any(|block| self.upload.detour.avoids(&block.child.address)) {
            return Err(Error::EXPIRED);
        }
        // A claimed pointer block is not waited for, since its writer may be waiting for a turn to descend.
        for leaf in blocks.iter().filter(|block| block.child.subtree.height.is_leaf()) {
            leaf.block_ref.wait_while_claimed().await;
        }
        let unproven = blocks.iter().filter(|block| block.block_ref.state().receipt().is_none());
        let mut asked = BTreeSet::from_iter(unproven.map(|block| block.child.address));
        for hit in self.upload.query(&Vec::from_iter(asked.iter().copied())).await? {
            asked.remove(&hit.address);
        }
        let missing = Vec::from_iter(blocks.iter().copied().filter(|block| asked.remove(&block.child.address)));
        if missing.iter().any(|block| block.child.subtree.height.is_leaf()) { Err(Error::EXPIRED) } else { Ok(missing) }
    }

    fn descend<'f>(&'f self, pointers: &'f [&Placed]) -> BoxFuture<'f, Result<()>> {
        let descend = async move {
            for pointers in pointers.chunks(POINTERS_AT_ONCE) {
                let children = self.children_of(pointers).await?;
                self.write_again(pointers, &children).await?;
            }
            Ok(())
        };
        descend.boxed()
    }

    async fn children_of(&self, pointers: &[&Placed]) -> Result<Vec<Vec<Placed>>> {
        let parts = Vec::from_iter(pointers.iter().map(|pointer| Part { offset: 0, child: pointer.child }));
        let blocks = match read(self.upload.session, self.upload.salt(), &wanted(&parts)).await {
            Err(Error::Broken(_)) => return Err(Error::EXPIRED),
            blocks => blocks?,
        };
        // A list is no part of the stream, but its parent needs its receipt too.
        let placed = |child: &_| Placed::new(self.upload, *child, None, Lookup::Due);
        let children = |block: &Block| block.children.iter().map(placed).collect();
        parts.iter().zip(&blocks).map(|(part, block)| part.children(block).map(|_| children(block))).collect()
    }

    async fn write_again(&self, pointers: &[&Placed], children: &[Vec<Placed>]) -> Result<()> {
        let all = Vec::from_iter(children.iter().flatten());
        for _ in 0..MAX_TRIES {
            self.descend(&self.missing_among(&all).await?).await?;
            let block = |(pointer, children): (&&Placed, &Vec<Placed>)| {
                let children = children.iter().map(|child| child.block_ref.state().receipt()).collect::<Option<_>>()?;
                Some(Outgoing::pointer(pointer.child.address, children))
            };
            let Some(blocks) = pointers.iter().zip(children).map(block).collect() else { continue };
            match self.upload.writer.write_blocks(blocks).await {
                Err(error) if error.is_expired() => {}
                outcome => return outcome,
            }
        }
        Err(Error::EXPIRED)
    }
}
