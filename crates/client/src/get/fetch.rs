//! Fetching blocks from a gateway, and verifying them against their addresses (R2).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use gridvault_api::{self as api, MAX_ADDRESSES, StoredBlock};
use gridvault_block::{Address, Block, Child, Codec, Header, MAX_HEIGHT, Salt};
use gridvault_platform::completion;
use gridvault_seal::{Packer, max_packed_bytes};

use super::packed::{Blocks, Opener, Shelf, bases_of, is_delta, stored_bytes};
use crate::{
    Error, Result,
    gateways::Turn,
    session::Session,
    tree::{Part, not_as_described},
};

/// A corrupt block is blamed on the gateway or the network path, until this many replies have been corrupt.
const MAX_WRONG_REPLIES: usize = 3;
/// The blocks that are fetched together take about so many times the size of a full batch at most.
pub(super) const MAX_GROWTH_BY_BASES: u64 = 4;

/// The address of a block to read, and its expected size if that is known.
///
/// A block of another size is rejected before it is decompressed. Otherwise a hostile tree could exhaust the reader's
/// memory by declaring large blocks to be small.
pub(crate) type Wanted = (Address, Option<u64>);

/// A parent gives the size of a leaf, and a stream's pointer block has no data. Only the top could be either.
pub(crate) fn wanted<'a>(parts: impl IntoIterator<Item = &'a Part>) -> Vec<Wanted> {
    let data_bytes = |part: &Part| match part.child.subtree.height.level() {
        0 => Some(part.child.subtree.bytes),
        MAX_HEIGHT => None,
        _ => Some(0),
    };
    parts.into_iter().map(|part| (part.child.address, data_bytes(part))).collect()
}

/// The unverified blocks that a gateway has sent. They can be taken out only through [`Fetched::check`].
pub(crate) struct Fetched {
    turn: Turn,
    blocks: Blocks,
    shelf: Arc<Shelf>,
    /// So many of the wanted blocks, from the first, have all that they need here.
    pub count: usize,
}

/// Blocks that are being decompressed and hashed.
pub(crate) struct Checking {
    turn: Turn,
    outcome: BoxFuture<'static, Result<Vec<Block>>>,
}

/// Fetches and verifies the wanted blocks, and returns them in order. A packed leaf comes as a plain one of its content.
pub(crate) async fn read(session: &Session, salt: Salt, wanted: &[Wanted]) -> Result<Vec<Block>> {
    read_after(0, session, salt, wanted).await
}

/// After a corrupt reply, it fails over to another gateway.
async fn read_after(mut wrong_replies: usize, session: &Session, salt: Salt, wanted: &[Wanted]) -> Result<Vec<Block>> {
    let mut blocks = Vec::with_capacity(wanted.len());
    while let rest @ [_, ..] = &wanted[blocks.len()..] {
        let fetched =
            fetch(session, rest, Blocks::new(), wanted.iter().map(|it| likely_bytes(it) as u64).sum()).await?;
        let Checking { turn, outcome } = fetched.check(session, salt, &rest[..fetched.count]);
        match outcome.await {
            Ok(checked) => blocks.extend(checked),
            Err(error) if wrong_replies + 1 < MAX_WRONG_REPLIES => {
                distrust(session, turn, &error);
                wrong_replies += 1;
            }
            Err(error) => return Err(error),
        }
    }
    Ok(blocks)
}

fn distrust(session: &Session, turn: Turn, error: &Error) {
    tracing::warn!(%error, "asking another gateway");
    session.client.gateways.failed(turn);
}

/// Fetches the first of the `wanted` blocks with their bases, unless those are `given`. It takes all that fit into the room of a
/// batch of `batch_bytes`, and at least one.
pub(super) async fn fetch(session: &Session, wanted: &[Wanted], given: Blocks, batch_bytes: u64) -> Result<Fetched> {
    let scope =
        Scope { most_bytes: batch_bytes.saturating_mul(MAX_GROWTH_BY_BASES + 1), savings: 1, follows: |_| true };
    let fetched = fetch_chains(session, wanted, given, scope).await?;
    Ok(Fetched { shelf: Shelf::for_bases_in(&fetched.blocks).into(), ..fetched })
}

/// Like [`fetch`], for deltas and the deltas among their bases, whose content is likely to be `savings` times their size. Returns
/// those, and [`Fetched::count`].
pub(super) async fn fetch_deltas(
    session: &Session,
    wanted: &[Wanted],
    savings: u64,
    most_bytes: u64,
) -> Result<(Blocks, usize)> {
    let scope = Scope { most_bytes, savings: savings as usize, follows: |base| base.subtree.height.has_deltas() };
    let fetched = fetch_chains(session, wanted, Blocks::new(), scope).await?;
    Ok((fetched.blocks, fetched.count))
}

/// What a fetch takes.
#[derive(Clone, Copy)]
struct Scope {
    most_bytes: u64,
    savings: usize,
    follows: fn(&Child) -> bool,
}

/// Fetches one link of all chains at a time. Whenever it holds over `most_bytes`, it gives up the later half of `wanted`.
async fn fetch_chains(
    session: &Session,
    mut wanted: &[Wanted],
    blocks: Blocks,
    scope @ Scope { most_bytes, follows, .. }: Scope,
) -> Result<Fetched> {
    let mut fetched = Fetched { turn: session.client.gateways.current().0, blocks, shelf: Arc::default(), count: 0 };
    loop {
        let mut needed = needs(session, wanted, &fetched.blocks, follows);
        let is_lacking = |(address, _): &Wanted| !fetched.blocks.contains_key(address);
        if stored_bytes(&fetched.blocks) > most_bytes && wanted.len() > 1 && needed.iter().any(is_lacking) {
            wanted = &wanted[..wanted.len() / 2];
            let kept = BTreeSet::from_iter(needs(session, wanted, &fetched.blocks, follows).iter().map(|it| it.0));
            fetched.blocks.retain(|address, _| kept.contains(address));
            continue;
        }
        needed.retain(is_lacking);
        // A block of the wrong size fails when it is checked, before anything is missed.
        if needed.is_empty() || !fetched.add(session, &needed, scope).await? {
            return Ok(Fetched { count: wanted.len(), ..fetched });
        }
    }
}

/// The distinct blocks that are `wanted` or are their bases, as far as `blocks` shows, in the order of the stream.
fn needs(session: &Session, wanted: &[Wanted], blocks: &Blocks, follows: fn(&Child) -> bool) -> Vec<Wanted> {
    let (mut needed, mut seen) = (Vec::new(), BTreeSet::new());
    for &leaf in wanted {
        if seen.insert(leaf.0) {
            needed.push(leaf);
        }
        // A delta that breaks a limit fails when it is checked.
        let bases = if session.leaves_packed { Vec::new() } else { bases_of(leaf.0, blocks).unwrap_or_default() };
        let new = bases.iter().filter(|base| follows(base) && seen.insert(base.address));
        needed.extend(new.map(|base| (base.address, Some(base.subtree.bytes))));
    }
    needed
}

/// Decompresses a reply that has padded blocks. Zstd allows one byte to be padded to a megabyte, so a batch of small
/// leaves could otherwise take far more memory than the window.
fn strip_padding(reply: &mut [StoredBlock]) {
    if reply.iter().any(|block| block.compressed.bytes.len() > block.compressed.data_bytes as usize + 1024) {
        // Every block is copied, since they share the reply's memory. A block that does not decompress fails
        // verification later.
        for StoredBlock { compressed, .. } in reply {
            let data = compressed.decompress().map(|data| Bytes::copy_from_slice(&data)).unwrap_or_default();
            let codec = if compressed.codec == Codec::Zstd { Codec::Raw } else { compressed.codec };
            (compressed.codec, compressed.bytes) = (codec, data);
        }
    }
}

impl Fetched {
    /// Fetches distinct blocks, until it has all or too much. Returns false if a reply has a block of the wrong size.
    async fn add(&mut self, session: &Session, mut unread: &[Wanted], scope: Scope) -> Result<bool> {
        let mut held_bytes = stored_bytes(&self.blocks);
        while !unread.is_empty() {
            self.turn = session.client.gateways.current().0;
            let asked = Vec::from_iter(unread.iter().take(MAX_ADDRESSES));
            let mut stored = read_saving(session, &asked, scope.savings).await?;
            stored.truncate(unread.len());
            let (read, rest) = unread.split_at(stored.len());
            let as_described = read.iter().zip(&stored).all(|((_, bytes), block)| has_size(block, *bytes));
            if as_described {
                strip_padding(&mut stored);
            }
            held_bytes += stored.iter().map(|block| block.compressed.bytes.len() as u64).sum::<u64>();
            self.blocks.extend(read.iter().map(|(address, _)| *address).zip(stored));
            if !as_described || held_bytes > scope.most_bytes {
                return Ok(as_described);
            }
            unread = rest;
        }
        Ok(true)
    }

    /// Starts to decompress and verify the `wanted` blocks, on another core.
    pub fn check(&self, session: &Session, salt: Salt, wanted: &[Wanted]) -> Checking {
        let opened = wanted.iter().filter(|_| !session.leaves_packed);
        let bases: Result<Vec<_>> = opened.map(|(address, _)| bases_of(*address, &self.blocks)).collect();
        let needed = wanted.iter().map(|it| it.0).chain(bases.iter().flatten().flatten().map(|base| base.address));
        let stored: Blocks = needed.filter_map(|address| Some((address, self.blocks.get(&address)?.clone()))).collect();
        let (wanted, packer, opens) = (wanted.to_vec(), session.client.packer(salt), !session.leaves_packed);
        let ((done, outcome), shelf) = (completion(), self.shelf.clone());
        let checking = move || done.send(bases.and_then(|_| check(&packer, opens, &wanted, &stored, &shelf)));
        session.client.host.compute_boxed(Box::new(checking));
        Checking { turn: self.turn, outcome: Box::pin(outcome) }
    }
}

impl Checking {
    /// Waits for the verified blocks. If any is corrupt, fails over to another gateway and fetches them again.
    pub async fn or_read_again(self, session: &Session, salt: Salt, wanted: &[Wanted]) -> Result<Vec<Block>> {
        match self.outcome.await {
            Err(error) => {
                distrust(session, self.turn, &error);
                read_after(1, session, salt, wanted).await
            }
            checked => checked,
        }
    }
}

/// About how many bytes it takes to send a block.
fn likely_bytes((_, data_bytes): &Wanted) -> usize {
    match data_bytes {
        None => 64 << 10,
        Some(0) => 4 << 10,
        Some(bytes) => *bytes as usize,
    }
}

pub(crate) async fn read_some(session: &Session, wanted: &[&Wanted]) -> Result<Vec<StoredBlock>> {
    read_saving(session, wanted, 1).await
}

/// For blocks whose content is likely to be `savings` times their size.
async fn read_saving(session: &Session, wanted: &[&Wanted], savings: usize) -> Result<Vec<StoredBlock>> {
    let pacing = &session.client.reads;
    let reading = session.read(|gateway| {
        let (count, _) = pacing.next_call(&*gateway, wanted.iter().map(|it| likely_bytes(it).div_ceil(savings)));
        let bytes: usize = wanted[..count].iter().copied().map(likely_bytes).sum();
        let read = async move {
            let addresses = wanted[..count].iter().map(|(address, _)| *address).collect();
            // A delta may have a hundredth of its content's size, and would make a slow link seem fast.
            let saved = |(wanted, block): (&&Wanted, &StoredBlock)| {
                is_delta(block).then(|| likely_bytes(wanted).saturating_sub(block.compressed.bytes.len()))
            };
            let bytes = |reply: Option<&Vec<_>>| {
                wanted.iter().zip(reply.into_iter().flatten()).filter_map(saved).fold(bytes, usize::saturating_sub)
            };
            let blocks = pacing.measure_by(&*gateway, bytes, gateway.read(addresses, &|_| Ok(()))).await?;
            if blocks.is_empty() {
                Err(api::Error::Unavailable("the gateway returned no block".into()))
            } else {
                Ok(blocks)
            }
        };
        (wanted[0].0, count, read)
    });
    reading.await.map_err(|error| match error {
        Error::Refused(api::Error::NotFound(why)) => Error::Broken(format!("{why} (has it just been removed?)")),
        Error::Refused(api::Error::Lost(why)) => Error::Broken(why),
        other => other,
    })
}

/// Decompresses and verifies blocks, and `opens` the packed ones. A repeated block is decompressed only once.
fn check(packer: &Packer, opens: bool, wanted: &[Wanted], blocks: &Blocks, shelf: &Shelf) -> Result<Vec<Block>> {
    let (mut checked, mut opener) =
        (BTreeMap::<Address, Block>::new(), Opener { packer, blocks, shelf, contents: BTreeMap::new() });
    let check = |&(address, bytes): &Wanted| {
        let block =
            blocks.get(&address).filter(|block| has_size(block, bytes)).ok_or_else(|| not_as_described(address))?;
        if let Some(block) = checked.get(&address) {
            return Ok(block.clone());
        }
        let must_be_sealed = packer.secret.is_some() && block.compressed.data_bytes > 0;
        let block = if opens && (block.compressed.codec == Codec::Packed || must_be_sealed) {
            Block::leaf(opener.open(address)?)
        } else {
            block.clone().verify(packer.salt, address).map_err(|bad| Error::Broken(bad.to_string()))?.into_block()
        };
        if opens && block.children.is_empty() {
            shelf.offer(address, &block.data);
        }
        checked.insert(address, block.clone());
        Ok(block)
    };
    wanted.iter().map(check).collect()
}

fn has_size(StoredBlock { compressed, .. }: &StoredBlock, bytes: Option<u64>) -> bool {
    bytes.is_none_or(|bytes| match compressed.codec {
        Codec::Raw | Codec::Zstd => bytes == u64::from(compressed.data_bytes),
        Codec::Packed => {
            Header::read(&compressed.bytes).is_ok_and(|header| !header.is_list() && bytes == u64::from(header.bytes))
                && u64::from(compressed.data_bytes) <= max_packed_bytes(bytes)
        }
    })
}

#[cfg(test)]
mod tests {
    use gridvault_block::Compressed;

    use super::*;

    #[test]
    fn a_padded_block_waits_without_its_padding() {
        let (block, skipped) = (Block::leaf(vec![7; 100]), 500_000u32);
        let compressed = Compressed::new(&block.data);
        let frames =
            [&compressed.bytes[..], &[0x50, 0x2a, 0x4d, 0x18], &skipped.to_le_bytes(), &vec![0; skipped as usize]];
        let mut reply = [StoredBlock {
            children: Vec::new(),
            compressed: Compressed { bytes: frames.concat().into(), ..compressed },
        }];
        strip_padding(&mut reply);
        let [stored] = reply;
        assert_eq!(stored.compressed.bytes.len(), 100);
        assert!(stored.verify(Salt::default(), block.address(Salt::default())).is_ok());
    }
}
