//! Writing blocks together with their parents, as a [`BlockApi::commit`] carries them.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_block::{Address, Receipt};

use crate::{BlockApi, Error, MAX_WRITE_BYTES, NewBlock, Pace, Result, RootRequest};

/// The most blocks that one commit may carry.
pub const MAX_CARRIED: usize = 128;

/// Writes `blocks`, children first, and puts their receipts in the place of those that stand for them: in their parents,
/// and in the `request`.
pub async fn write_carried(
    api: &(impl BlockApi + ?Sized),
    blocks: Vec<NewBlock>,
    request: &mut RootRequest,
) -> Result<()> {
    if blocks.len() > MAX_CARRIED {
        return Err(Error::Invalid(format!("a commit of {} blocks is over the limit of {MAX_CARRIED}", blocks.len())));
    }
    let weight: usize = blocks.iter().map(NewBlock::weight).sum();
    if weight > MAX_WRITE_BYTES {
        return Err(Error::Invalid(format!("a commit of {weight} bytes is over the limit of {MAX_WRITE_BYTES}")));
    }
    let written = write_by_levels(api, blocks, Pace::Prompt).await?;
    request.retention_mut().into_iter().for_each(|retention| fill_in(&mut retention.receipt, &written));
    Ok(())
}

/// Writes each of the `blocks` only once its children among them have receipts, and with those. Returns all the receipts.
pub async fn write_by_levels(
    api: &(impl BlockApi + ?Sized),
    mut blocks: Vec<NewBlock>,
    pace: Pace,
) -> Result<BTreeMap<Address, Receipt>> {
    let mut written = BTreeMap::new();
    while !blocks.is_empty() {
        let unwritten = BTreeSet::from_iter(blocks.iter().map(|block| block.address));
        let is_ready = |block: &mut NewBlock| block.children.iter().all(|child| !unwritten.contains(&child.address));
        let mut ready = Vec::from_iter(blocks.extract_if(.., is_ready));
        if ready.is_empty() {
            return Err(Error::Invalid("the blocks of a commit are their own descendants".into()));
        }
        ready.iter_mut().flat_map(|block| &mut block.children).for_each(|child| fill_in(child, &written));
        let addresses = Vec::from_iter(ready.iter().map(|block| block.address));
        written.extend(api.write(ready, pace).await?.into_iter().map(|receipt| (receipt.address, receipt)));
        if !addresses.iter().all(|address| written.contains_key(address)) {
            return Err(Error::Unavailable("the gateway's receipts are for other blocks".into()));
        }
    }
    Ok(written)
}

fn fill_in(receipt: &mut Receipt, written: &BTreeMap<Address, Receipt>) {
    *receipt = written.get(&receipt.address).copied().unwrap_or(*receipt);
}
