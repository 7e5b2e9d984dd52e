//! Fetching blocks from a gateway, and verifying them against their addresses (R2).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use gridvault_api::{self as api, StoredBlock};
use gridvault_block::{Address, Block, Child, Codec, Header, MAX_HEIGHT, Salt};
use gridvault_platform::completion;
use gridvault_seal::{Packer, max_packed_bytes};

use super::packed::{Blocks, Opener, bases_of, is_delta};
use crate::{
    Error, Result,
    gateways::Turn,
    session::Session,
    tree::{Part, not_as_described},
};

/// A corrupt block is blamed on the gateway or the network path, until this many replies have been corrupt.
const MAX_WRONG_REPLIES: usize = 3;
/// Leaves that are fetched together hold at most this many times their size, with their bases. Any that need more are
/// fetched one by one.
const MAX_GROWTH_BY_BASES: u64 = 6;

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
}

/// Blocks that are being decompressed and hashed.
pub(crate) struct Checking {
    turn: Turn,
    /// `None` for a delta whose bases have not all been fetched.
    outcome: BoxFuture<'static, Result<Vec<Option<Block>>>>,
}

/// Fetches and verifies the wanted blocks, and returns them in order. A packed leaf comes as a plain one of its content.
pub(crate) async fn read(session: &Session, salt: Salt, wanted: &[Wanted]) -> Result<Vec<Block>> {
    fetch(session, wanted).await?.check(session, salt, wanted).or_read_again(session, salt, wanted).await
}

/// Fetches the wanted blocks, and the bases of the deltas among them.
pub(crate) async fn fetch(session: &Session, wanted: &[Wanted]) -> Result<Fetched> {
    fetch_given(session, wanted, &[]).await
}

/// Like [`fetch`], given `groups` of deltas that have been fetched already. Their bases are asked for in their place.
pub(super) async fn fetch_given(session: &Session, wanted: &[Wanted], groups: &[Arc<Blocks>]) -> Result<Fetched> {
    let mut bytes = total_bytes(wanted);
    let most_bytes = if wanted.len() == 1 { u64::MAX } else { bytes.saturating_mul(MAX_GROWTH_BY_BASES) };
    let (mut given, mut unread) = (Vec::new(), Vec::new());
    for leaf in wanted {
        let Some(group) = groups.iter().find(|group| group.contains_key(&leaf.0)) else {
            unread.push(*leaf);
            continue;
        };
        given.push((leaf.0, group[&leaf.0].clone()));
        for base in bases_of(leaf.0, group).unwrap_or_default() {
            if let Some(delta) = group.get(&base.address) {
                given.push((base.address, delta.clone()));
            } else {
                bytes = bytes.saturating_add(base.subtree.bytes);
                unread.extend((bytes <= most_bytes).then(|| wanted_base(&base)));
            }
        }
    }
    let mut fetched = fetch_each(session, &unread).await?;
    fetched.blocks.extend(given);
    with_bases(session, fetched, most_bytes, |_| true).await
}

/// Fetches deltas, and the deltas among their bases as far as all fit into twice the size of their content.
pub(super) async fn fetch_deltas(session: &Session, wanted: &[Wanted]) -> Result<Blocks> {
    let (fetched, most_bytes) = (fetch_each(session, wanted).await?, total_bytes(wanted).saturating_mul(2));
    Ok(with_bases(session, fetched, most_bytes, |base| base.subtree.height.has_deltas()).await?.blocks)
}

fn total_bytes(wanted: &[Wanted]) -> u64 {
    wanted.iter().filter_map(|(_, bytes)| *bytes).fold(0, u64::saturating_add)
}

fn wanted_base(base: &Child) -> Wanted {
    (base.address, Some(base.subtree.bytes))
}

/// Adds the bases that the fetched deltas lack, one link of all chains at a time, up to `most_bytes` in all.
async fn with_bases(
    session: &Session,
    mut fetched: Fetched,
    most_bytes: u64,
    is_wanted: fn(&Child) -> bool,
) -> Result<Fetched> {
    let deltas =
        Vec::from_iter(fetched.blocks.iter().filter(|it| is_delta(it.1) && !session.leaves_packed).map(|it| *it.0));
    loop {
        let mut bytes: u64 = fetched.blocks.values().map(|block| block.compressed.bytes.len() as u64).sum();
        let mut seen = BTreeSet::new();
        // A delta that breaks a limit fails when it is checked.
        let bases = deltas.iter().flat_map(|delta| bases_of(*delta, &fetched.blocks).unwrap_or_default());
        let missing = bases.filter(|base| !fetched.blocks.contains_key(&base.address) && seen.insert(base.address));
        let fitting = missing.filter(is_wanted).take_while(|base| {
            bytes += base.subtree.bytes;
            bytes <= most_bytes
        });
        let bases = Vec::from_iter(fitting.map(|base| wanted_base(&base)));
        let more = fetch_each(session, &bases).await?.blocks;
        let as_described = bases.iter().all(|(base, bytes)| more.get(base).is_some_and(|it| has_size(it, *bytes)));
        if bases.is_empty() || !as_described {
            return Ok(fetched);
        }
        fetched.blocks.extend(more);
    }
}

/// Fetches each distinct block once. Stops early at a reply that has a block of the wrong size.
async fn fetch_each(session: &Session, wanted: &[Wanted]) -> Result<Fetched> {
    let mut seen = BTreeSet::new();
    let distinct: Vec<_> = wanted.iter().filter(|(address, _)| seen.insert(*address)).collect();
    let mut fetched = Fetched { turn: session.client.gateways.current().0, blocks: BTreeMap::new() };
    while fetched.blocks.len() < distinct.len() {
        let unread = &distinct[fetched.blocks.len()..];
        let addresses: Vec<_> = unread.iter().map(|(address, _)| *address).collect();
        fetched.turn = session.client.gateways.current().0;
        let mut stored = read_some(session, unread).await?;
        stored.truncate(addresses.len());
        let as_described = unread.iter().zip(&stored).all(|((_, bytes), block)| has_size(block, *bytes));
        if as_described {
            strip_padding(&mut stored);
        }
        fetched.blocks.extend(addresses.into_iter().zip(stored));
        if !as_described {
            break;
        }
    }
    Ok(fetched)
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
    /// Starts to decompress and verify the `wanted` blocks, on another core.
    pub fn check(&self, session: &Session, salt: Salt, wanted: &[Wanted]) -> Checking {
        let opened = wanted.iter().filter(|_| !session.leaves_packed);
        let bases: Result<Vec<_>> = opened.map(|(address, _)| bases_of(*address, &self.blocks)).collect();
        let needed = wanted.iter().map(|it| it.0).chain(bases.iter().flatten().flatten().map(|base| base.address));
        let stored: Blocks = needed.filter_map(|address| Some((address, self.blocks.get(&address)?.clone()))).collect();
        let (wanted, packer, opens) = (wanted.to_vec(), session.client.packer(salt), !session.leaves_packed);
        let (done, outcome) = completion();
        session
            .client
            .host
            .compute_boxed(Box::new(move || done.send(bases.and_then(|_| check(&packer, opens, &wanted, &stored)))));
        Checking { turn: self.turn, outcome: Box::pin(outcome) }
    }
}

impl Checking {
    /// Waits for the verified blocks. If any is corrupt, fails over to another gateway and fetches them again.
    pub async fn or_read_again(self, session: &Session, salt: Salt, wanted: &[Wanted]) -> Result<Vec<Block>> {
        let mut blocks = Vec::with_capacity(wanted.len());
        for (mut block, alone) in self.or_check_again(session, salt, wanted).await?.into_iter().zip(wanted.chunks(1)) {
            if block.is_none() {
                let checking = fetch(session, alone).await?.check(session, salt, alone);
                block = checking.or_check_again(session, salt, alone).await?.pop().flatten();
            }
            blocks.push(block.ok_or_else(|| not_as_described(alone[0].0))?);
        }
        Ok(blocks)
    }

    async fn or_check_again(mut self, session: &Session, salt: Salt, wanted: &[Wanted]) -> Result<Vec<Option<Block>>> {
        let mut wrong_replies = 0;
        loop {
            match self.outcome.await {
                Err(error) if wrong_replies + 1 < MAX_WRONG_REPLIES => {
                    tracing::warn!(%error, "asking another gateway");
                    session.client.gateways.failed(self.turn);
                    wrong_replies += 1;
                    self = fetch(session, wanted).await?.check(session, salt, wanted);
                }
                outcome => return outcome,
            }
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
    let pacing = &session.client.reads;
    let reading = session.read(|gateway| {
        let (count, bytes) = pacing.next_call(&*gateway, wanted.iter().copied().map(likely_bytes));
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
fn check(packer: &Packer, opens: bool, wanted: &[Wanted], blocks: &Blocks) -> Result<Vec<Option<Block>>> {
    let (mut checked, mut opener) =
        (BTreeMap::<Address, Block>::new(), Opener { packer, blocks, contents: BTreeMap::new() });
    let check = |&(address, bytes): &Wanted| {
        let block =
            blocks.get(&address).filter(|block| has_size(block, bytes)).ok_or_else(|| not_as_described(address))?;
        if let Some(block) = checked.get(&address) {
            return Ok(Some(block.clone()));
        }
        let must_be_sealed = packer.secret.is_some() && block.compressed.data_bytes > 0;
        let block = if opens && (block.compressed.codec == Codec::Packed || must_be_sealed) {
            if bases_of(address, blocks)?.iter().any(|base| !blocks.contains_key(&base.address)) && wanted.len() > 1 {
                return Ok(None);
            }
            Block::leaf(opener.open(address)?)
        } else {
            block.clone().verify(packer.salt, address).map_err(|bad| Error::Broken(bad.to_string()))?.into_block()
        };
        checked.insert(address, block.clone());
        Ok(Some(block))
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
