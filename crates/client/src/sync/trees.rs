//! Copies a tree from the top down. It asks the target for a block's children, skips each hit with its whole subtree, and
//! writes the block once the others have been copied in the same way.
//!
//! A block is only bytes and children here. It is sent as the source has stored it, and the target checks its hash.

use futures::{
    FutureExt,
    future::{LocalBoxFuture, try_join_all},
};
use gridvault_api::{
    Answer, MAX_ADDRESSES, MAX_WRITE_BYTES, NewBlock, Pace, QueryIntent, Root, SMALL_WRITE_BYTES, StoredBlock,
    WriteIntent,
};
use gridvault_block::{Address, Child, Compressed, MAX_DATA_BYTES, Receipt};
use parking_lot::Mutex;

use super::{Run, unfinished::Unfinished, window::data_bytes};
use crate::{
    Error, Result,
    session::{MAX_TRIES, Session, check_answer_count},
    subtrees::remake_list,
    tree::split_list,
    upload::{BlockRef, ReceiptTable, write_some},
};

/// How often one set of children may have to be fetched, because receipts expire or other versions fail to bring them.
const MAX_ROUNDS: usize = 32;

/// The copying of one version's tree.
pub(super) struct Tree<'a> {
    run: &'a Run<'a>,
    pub root: &'a Root,
    top: BlockRef,
    unfinished: &'a Unfinished,
    /// Sessions of its own, so that a version that makes no progress times out while others do.
    source: Session,
    target: Session,
    uncounted_bytes: Mutex<u64>,
}

/// Blocks that one task has claimed. If it fails, the other versions that need them must be able to try for themselves.
struct Claims<'a>(&'a ReceiptTable, Vec<Address>);

impl Drop for Claims<'_> {
    fn drop(&mut self) {
        self.0.release(&self.1);
    }
}

impl<'a> Tree<'a> {
    pub fn new(run: &'a Run<'a>, root: &'a Root, unfinished: &'a Unfinished) -> Self {
        let (source, target) = (Session::new(&run.source.client), Session::new(run.target));
        let top = run.receipts.optional_ref(root.address);
        Self { run, root, top, unfinished, source, target, uncounted_bytes: root.bytes.into() }
    }

    /// Returns the target's receipt for the top, which is renewed for as long as this tree lives.
    pub async fn copy(&self) -> Result<Receipt> {
        let receipts = self.receipts(std::slice::from_ref(&self.top), None).await?;
        receipts.into_iter().next().ok_or(Error::EXPIRED)
    }

    /// Counts up to `bytes` more of this version as done.
    pub fn advance(&self, bytes: u64) {
        let mut uncounted = self.uncounted_bytes.lock();
        self.run.options.progress.done.add(bytes.min(*uncounted));
        *uncounted = uncounted.saturating_sub(bytes);
    }

    /// Returns once the target has all these blocks. Their parents have `described` them, unless this is the top. A block
    /// that several trees need is copied by the first to claim it.
    async fn receipts(&self, blocks: &[BlockRef], described: Option<&[Child]>) -> Result<Vec<Receipt>> {
        let mut rounds = 0;
        while rounds <= MAX_ROUNDS {
            if let Some(receipts) = blocks.iter().map(|block| block.state().receipt()).collect() {
                return Ok(receipts);
            }
            let claimed = Vec::from_iter((0..blocks.len()).filter(|place| blocks[*place].claim()));
            let claims = Claims(&self.run.receipts, claimed.iter().map(|place| blocks[*place].address).collect());
            rounds += usize::from(!claimed.is_empty());
            let are_hits = try_join_all(claims.1.chunks(MAX_ADDRESSES).map(|some| self.query(some))).await?.concat();
            if let Some(described) = described {
                let which =
                    |hit| claimed.iter().zip(&are_hits).filter(move |it| *it.1 == hit).map(|it| described[*it.0]);
                which(true).for_each(|hit| self.advance(hit.subtree.bytes));
                let groups = self.run.window.groups(which(false).collect());
                try_join_all(groups.into_iter().map(|group| self.copy_group(group))).await?;
            } else if are_hits == [false] {
                let bytes = if self.root.bytes > MAX_DATA_BYTES as u64 { 0 } else { self.root.bytes };
                self.store(self.read(vec![(self.root.address, bytes)]).await?).await?;
            }
            drop(claims);
            for block in blocks {
                block.wait_while_claimed().await;
            }
        }
        Err(Error::EXPIRED)
    }

    /// Records the receipts of the hits, and says which addresses they are.
    async fn query(&self, addresses: &[Address]) -> Result<Vec<bool>> {
        let asking = self.target.call(|gateway| async move {
            check_answer_count(addresses.len(), gateway.query(addresses.to_vec(), QueryIntent::Find).await?)
        });
        let answers = asking.await?;
        let hits = Vec::from_iter(answers.iter().filter_map(Answer::receipt).copied());
        self.unfinished.note_hits(&hits);
        self.run.receipts.record(hits);
        Ok(answers.iter().map(|it| it.receipt().is_some()).collect())
    }

    /// Copies missing blocks of one height, with their subtrees.
    fn copy_group(&self, group: Vec<Child>) -> LocalBoxFuture<'_, Result<()>> {
        async move {
            let memory = self.run.window.reserve(&group).await;
            let blocks = self.read(group.iter().map(|child| (child.address, data_bytes(child))).collect()).await?;
            let _memory =
                self.run.window.shrink(memory, &group, stored_bytes(blocks.iter().map(|it| &it.1.compressed)));
            self.store(blocks).await?;
            self.advance(group.iter().map(data_bytes).sum());
            Ok(())
        }
        .boxed_local()
    }

    /// Reads blocks that have about these sizes.
    async fn read(&self, sizes: Vec<(Address, u64)>) -> Result<Vec<(Address, StoredBlock)>> {
        let (client, salt) = (&self.source.client, self.root.salt);
        let wanted = Vec::from_iter(sizes.iter().map(|(address, bytes)| (*address, Some(*bytes))));
        let content_bytes = sizes.iter().map(|(_, bytes)| *bytes as usize).sum();
        let turn = self.run.window.turn_to_read(|| client.reads.limit(client), content_bytes).await;
        let blocks = self.run.source.read(&self.source, &wanted).await?;
        self.run.window.note_read(content_bytes, stored_bytes(blocks.iter().map(|block| &block.compressed)));
        drop(turn);
        let blocks = Vec::from_iter(sizes.into_iter().map(|(address, _)| address).zip(blocks));
        // The children are followed before the target can check their parent. False ones could lead anywhere, without end.
        let parents = Vec::from_iter(blocks.iter().filter(|(_, block)| !block.children.is_empty()).cloned());
        if !parents.is_empty() {
            let verify = move || parents.into_iter().try_for_each(|(address, it)| it.verify(salt, address).map(drop));
            client.host.compute(verify).await.map_err(|bad| Error::Broken(bad.to_string()))?;
        }
        Ok(blocks)
    }

    /// Copies the subtrees of `blocks`, and then writes them.
    async fn store(&self, blocks: Vec<(Address, StoredBlock)>) -> Result<()> {
        let described = Vec::from_iter(blocks.iter().flat_map(|(_, block)| &block.children).copied());
        let children = Vec::from_iter(described.iter().map(|child| self.run.receipts.optional_ref(child.address)));
        let copy_children = || self.receipts(&children, Some(&described)).boxed_local();
        for _ in 0..MAX_TRIES {
            let receipts = match copy_children().await {
                Err(Error::Broken(_)) if self.remake_lists(&blocks).boxed_local().await? => copy_children().await,
                outcome => outcome,
            };
            let mut receipts = receipts?.into_iter();
            let mut new = Vec::from_iter(blocks.iter().map(|(address, block)| NewBlock {
                address: *address,
                children: receipts.by_ref().take(block.children.len()).collect(),
                compressed: block.compressed.clone(),
            }));
            match self.write(&mut new).await {
                Err(error) if error.is_expired() => {}
                outcome => return outcome,
            }
        }
        Err(Error::EXPIRED)
    }

    /// Makes those lists of `parents` anew that the source has lost, since no restore needs them. Says whether there were any.
    async fn remake_lists(&self, parents: &[(Address, StoredBlock)]) -> Result<bool> {
        let mut has_made_one = false;
        for (leaves, list) in parents.iter().map(|(_, parent)| split_list(&parent.children)) {
            let Some(list) = list.filter(|list| self.run.receipts.receipt(&list.address).is_none()) else { continue };
            let Err(lost @ Error::Broken(_)) = self.read(vec![(list.address, 0)]).await else { continue };
            let writer =
                self.source.client.with_sealing(self.root.facts.seal.as_ref().and(self.source.client.sealing.clone()));
            if writer.unseal(self.root).is_err() {
                let why = "a sealed list of its leaves cannot be read. No restore needs that, but a copy does: run `sync` \
                           once with the tenant's --secret, or back the same data up again";
                return Err(Error::Broken(why.into()));
            }
            let data = remake_list(&Session::new(&writer), self.root.salt, leaves, list).await?.ok_or(lost)?;
            self.write(&mut [NewBlock { address: list.address, children: Vec::new(), compressed: data.compress() }])
                .await?;
            has_made_one = true;
        }
        Ok(has_made_one)
    }

    async fn write(&self, mut blocks: &mut [NewBlock]) -> Result<()> {
        let client = self.run.target;
        while !blocks.is_empty() {
            let mut cost = 0;
            let fitting = blocks.iter().take_while(|block| {
                cost += WriteIntent::of([*block]).cost;
                cost <= MAX_WRITE_BYTES
            });
            let count = fitting.count().max(1);
            let bytes = stored_bytes(blocks[..count].iter().map(|block| &block.compressed));
            let turn = self.run.window.turn_to_write(|| client.writes.limit(client), bytes).await;
            let receipts = self.run.write_some(&self.target, &mut blocks[..count]).await?;
            drop(turn);
            let (written, rest) = blocks.split_at_mut(receipts.len());
            self.unfinished.note_written(written);
            blocks = rest;
        }
        Ok(())
    }
}

impl Run<'_> {
    /// Writes as many of the blocks as the link takes in one call.
    pub async fn write_some(&self, session: &Session, blocks: &mut [NewBlock]) -> Result<Vec<Receipt>> {
        let pace = if WriteIntent::of(&*blocks).cost > SMALL_WRITE_BYTES { Pace::Bulk } else { Pace::Prompt };
        write_some(session, &self.receipts, blocks, pace, &self.options.progress.sent).await
    }
}

fn stored_bytes<'a>(blocks: impl Iterator<Item = &'a Compressed>) -> usize {
    blocks.map(|compressed| compressed.bytes.len()).sum()
}
