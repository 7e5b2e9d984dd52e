//! A client that sends what the API allows and ours never does: copies of a block within a write and across writes, with
//! receipts at the end of their life or in other compressions, and several attempts at once, some of which it hangs up on.
//!
//! Whatever comes of its writes, a block that is then a hit must have its whole subtree (R1).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use futures::future::{join, join_all};
use gridvault_api::{self as api, BlockApi, NewBlock, Pace, QueryIntent, RequestId, Retention, RootRequest};
use gridvault_block::{Address, Child, Codec, Compressed, Epoch, Receipt, Salt, Subtree};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Check,
    link::Link,
    user::{User, key},
    world::Dice,
};

const LEAVES: usize = 6;
const WRITERS: usize = 24;
/// A block of a term's last batch is a hit only once the next leader has checked it.
const MAY_TURN_UP: Duration = Duration::from_secs(10);

struct Unusual<'a> {
    user: &'a User,
    dice: &'a Dice,
    /// Few, so that all writers meet on them. Each has the receipts that it got in the last three epochs.
    leaves: Mutex<Vec<(Bytes, BTreeMap<Epoch, Receipt>)>>,
    /// The tops that were sent, and have not been hits since.
    missed: Mutex<Vec<(Address, Instant)>>,
}

pub async fn write_for(user: User, time: Duration) -> Check {
    let (dice, end) = (&user.grid.world.dice, Instant::now() + time);
    let leaves = Mutex::new((0..LEAVES).map(|_| (dice.bytes(100).into(), BTreeMap::new())).collect());
    let unusual = Unusual { user: &user, dice, leaves, missed: Mutex::default() };
    let write = async |_| {
        while Instant::now() < end {
            unusual.write_a_tree().await;
            sleep(dice.millis(1..=300)).await;
        }
    };
    let check = async {
        while Instant::now() < end + MAY_TURN_UP {
            unusual.build_on_hits().await?;
            sleep(dice.millis(1..=500)).await;
        }
        Ok(())
    };
    join(join_all((0..WRITERS).map(write)), check).await.1
}

impl Unusual<'_> {
    async fn write_a_tree(&self) {
        let dice = self.dice;
        let leaves = Vec::from_iter((0..dice.within(1..=8)).map(|_| dice.within(0..=LEAVES - 1)));
        for &leaf in &leaves {
            let is_fresh = self.leaves.lock()[leaf].1.contains_key(&self.user.grid.epoch());
            if (!is_fresh || dice.chance(0.02)) && self.store_leaf(leaf).await.is_err() {
                return;
            }
        }
        let height = dice.within(1..=3);
        let attempts = Vec::from_iter((0..dice.within(1..=3)).map(|_| self.copies_of_a_tree(&leaves, height)));
        let Some(top) = attempts[0].last().map(|top| top.address) else { return };
        // No gateway sends a write again that has died with its leader.
        let at_leader = dice.chance(0.5).then(|| self.leader_of(&top)).flatten();
        let write = |blocks| self.attempt(at_leader.clone(), async |link| link.write(blocks, self.pace()).await);
        join_all(attempts.into_iter().map(write)).await;
        self.missed.lock().push((top, Instant::now()));
    }

    fn leader_of(&self, block: &Address) -> Option<String> {
        let map = self.user.grid.map()?;
        Some(map.nodes.get(&map.supernode_of(block)?.leading_slot().owner.node)?.info.name.clone())
    }

    async fn build_on_hits(&self) -> Check {
        let mut tops = std::mem::take(&mut *self.missed.lock());
        tops.retain(|(_, since)| since.elapsed() < MAY_TURN_UP);
        let addresses = &Vec::from_iter(tops.iter().map(|(top, _)| *top));
        let answers =
            self.user.call(|link| async move { link.query(addresses.clone(), QueryIntent::Find).await }).await;
        let mut hits = Vec::new();
        for (top, answer) in tops.into_iter().zip(answers.map_err(|error| format!("a query has failed: {error}"))?) {
            match answer.receipt() {
                Some(receipt) => hits.push(*receipt),
                None => self.missed.lock().push(top),
            }
        }
        let Some(one) = self.dice.pick(hits.iter().copied()) else { return Ok(()) };
        let tops = &Vec::from_iter(hits.iter().map(|hit| hit.address));
        let checked = self.user.call(|link| async move { link.check(tops.clone(), &|| true).await }).await;
        checked.map_err(|error| format!("R1: a block is a hit, and its tree is not whole: {error}"))?;
        self.read_subtrees(tops.clone()).await?;
        self.retain(one).await;
        Ok(())
    }

    async fn store_leaf(&self, leaf: usize) -> api::Result<()> {
        let data = self.leaves.lock()[leaf].0.clone();
        let address = Address::of(Salt::default(), &[], &data);
        let copy = |_| NewBlock { address, children: Vec::new(), compressed: compressed(&data, self.dice.chance(0.5)) };
        let copies = &Vec::from_iter((0..self.dice.within(1..=3)).map(copy));
        let receipt = self.user.call(|link| async move { link.write(copies.clone(), self.pace()).await }).await?[0];
        let receipts = &mut self.leaves.lock()[leaf].1;
        receipts.insert(receipt.epoch, receipt);
        receipts.retain(|epoch, _| epoch.0 + 2 >= receipt.epoch.0);
        Ok(())
    }

    /// A line of pointer blocks above these leaves, at one home, and each several times. Only the lowest has receipts.
    fn copies_of_a_tree(&self, leaves: &[usize], height: usize) -> Vec<NewBlock> {
        let (dice, mut blocks, mut below) = (self.dice, Vec::<NewBlock>::new(), None);
        let receipts = || {
            let age = dice.pick([0, 0, 0, 0, 1, 1, 1, 1, 1, 2]).unwrap_or(0);
            let of_that_age =
                |leaf: &usize| self.leaves.lock()[*leaf].1.values().rev().take(age + 1).next_back().copied();
            Vec::from_iter(leaves.iter().filter_map(of_that_age))
        };
        for _ in 0..height {
            // A parent needs no receipt only for a child that has come plain.
            let framed = (0..dice.within(0..=2)).map(|_| dice.chance(0.5));
            for is_framed in framed.chain([false]) {
                let children = below.map_or_else(receipts, |child| vec![Receipt::blank(child, self.user.grid.epoch())]);
                let address = Address::of(Salt::default(), &Vec::from_iter(children.iter().map(Receipt::child)), &[]);
                let address = blocks.first().map_or(address, |lowest| address.at(lowest.address.home()));
                blocks.push(NewBlock { address, children, compressed: compressed(&Bytes::new(), is_framed) });
            }
            below = blocks.last().and_then(|NewBlock { address, children, compressed }| {
                let subtree =
                    Subtree::of_block(compressed, &Vec::from_iter(children.iter().map(Receipt::child))).ok()?;
                Some(Child { address: *address, subtree })
            });
        }
        blocks
    }

    /// One call at that gateway or any, which is not repeated. The link checks its outcome.
    async fn attempt<T>(&self, at: Option<String>, call: impl AsyncFnOnce(Link) -> api::Result<T>) {
        let link = self.user.link(&at.or_else(|| self.dice.pick(self.user.grid.nodes())).unwrap_or_default());
        let patience = if self.dice.chance(0.2) { self.dice.millis(1..=50) } else { Duration::from_secs(30) };
        drop(timeout(patience, call(link)).await);
    }

    async fn read_subtrees(&self, mut unread: Vec<Address>) -> Check {
        while !unread.is_empty() {
            let level = &unread;
            let read = self.user.call(|link| async move { link.read(level.clone(), &|_| Ok(())).await }).await;
            let blocks = read.map_err(|error| format!("R1: a block is a hit, and one under it is not: {error}"))?;
            let children = blocks.iter().flat_map(|block| block.children.iter()).map(|child| child.address);
            unread = Vec::from_iter(BTreeSet::from_iter(unread[blocks.len()..].iter().copied().chain(children)));
        }
        Ok(())
    }

    async fn retain(&self, top: Receipt) {
        let id = u128::from(self.dice.any());
        let retain = Retention::from_marks(top, self.user.grid.transcript.begin_backup(None));
        let request = &RootRequest::new(RequestId(id.to_le_bytes()), top.epoch, key(&format!("unusual {id}")), retain);
        let attempt = |_| self.attempt(None, async |link| link.commit(Vec::new(), request.clone(), &|| true).await);
        join_all((0..self.dice.within(1..=3)).map(attempt)).await;
    }

    fn pace(&self) -> Pace {
        if self.dice.chance(0.5) { Pace::Prompt } else { Pace::Bulk }
    }
}

/// Under 256 bytes as they are, or as the one raw block of a zstd frame. Even empty data then has fragments.
fn compressed(data: &Bytes, is_framed: bool) -> Compressed {
    if !is_framed {
        return Compressed::raw(data.clone());
    }
    let length = data.len() as u32;
    let bytes = [&[0x28, 0xb5, 0x2f, 0xfd, 0x20, length as u8], &(length << 3 | 1).to_le_bytes()[..3], data].concat();
    Compressed { codec: Codec::Zstd, data_bytes: length, bytes: bytes.into() }
}
