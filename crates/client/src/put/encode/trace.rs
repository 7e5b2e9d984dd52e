//! Learns from the grid what stored deltas are made of, if the cache that knew it is lost or old.
//!
//! A chain's deltas are a small part of a leaf. Without their lineage, that leaf would be sent whole when it next changes.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_block::{Address, Block, Child, MAX_DEPTH};
use gridvault_seal::{MAX_NEEDED_BLOCKS, Packer};

use super::proven::Proven;
use crate::{
    Result,
    get::fetch::read,
    put::{base::Matched, recall::recipe::Lineage},
    upload::Upload,
};

/// Fills in the lineages that the batch's new leaves lack of those that they resemble, if those are `proven`.
pub(super) async fn trace(upload: &Upload<'_>, batch: &mut Matched, proven: &Proven) -> Result<()> {
    let new = batch.leaves_mut().filter(|leaf| !leaf.is_found());
    let alike = new.filter_map(|leaf| leaf.note.as_mut()?.likeness.as_mut()).flat_map(|it| &mut it.leaves);
    let unknown = Vec::from_iter(alike.filter(|(old, lineage)| lineage.is_none() && proven.has(&old.address)));
    if unknown.is_empty() {
        return Ok(());
    }
    let blocks = read_chains(upload, unknown.iter().map(|(delta, _)| *delta).collect()).await?;
    let packer = upload.client().packer(upload.salt());
    let lineages = upload.client().host.compute(move || lineages(&packer, blocks)).await;
    unknown.into_iter().for_each(|(delta, lineage)| *lineage = lineages.get(&delta.address).cloned());
    Ok(())
}

/// Reads the `deltas`, and those among their ancestors that are deltas too.
async fn read_chains(upload: &Upload<'_>, mut deltas: Vec<Child>) -> Result<Vec<(Child, Block)>> {
    let (session, most) = (upload.hasty_session(), deltas.len() * MAX_NEEDED_BLOCKS);
    let (mut chains, mut seen) = (Vec::new(), BTreeSet::new());
    for _ in 0..MAX_DEPTH {
        deltas.retain(|it| it.subtree.height.has_deltas() && seen.len() < most && seen.insert(it.address));
        let wanted = Vec::from_iter(deltas.iter().map(|delta| (delta.address, Some(delta.subtree.bytes))));
        let blocks = read(&session, upload.salt(), &wanted).await?;
        let bases = Vec::from_iter(blocks.iter().flat_map(|block| block.children.clone()));
        chains.extend(std::mem::replace(&mut deltas, bases).into_iter().zip(blocks));
    }
    Ok(chains)
}

fn lineages(packer: &Packer, mut deltas: Vec<(Child, Block)>) -> BTreeMap<Address, Lineage> {
    let mut known = BTreeMap::<Address, Lineage>::new();
    deltas.sort_by_key(|(delta, _)| delta.subtree.height.depth());
    for (delta, Block { children, data }) in deltas {
        let base = |base: &Child| (*base, Lineage::of_whole(*base).or_else(|| known.get(&base.address).cloned()));
        let (bases, copies) = (children.iter().map(base).collect(), packer.copies(&data, &children).ok());
        let lineage = copies.and_then(|copies| Lineage::of_delta(delta, bases, &copies));
        known.extend(lineage.map(|lineage| (delta.address, lineage)));
    }
    known
}
