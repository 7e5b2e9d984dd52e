//! A restore: one task walks the pointer blocks, others fetch and check leaves ahead of the reader.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use gridvault_api::{self as api, Root, StoredBlock};
use gridvault_block::{Address, Block, Domain, MAX_HEIGHT, Subtree};
use tokio::sync::{mpsc, oneshot};

use crate::{
    Client, Error, Result,
    session::Session,
    tree::{Child, children_of, is_of_a_stream},
};

/// Batches of leaves in flight. They share the window.
const BATCHES_AHEAD: usize = 14;
const MOST_LEAVES_IN_BATCH: usize = 256;
/// Neighbouring pointer blocks that are read together.
const POINTERS_AHEAD: usize = 32;
/// A wrong block is the fault of one gateway or of the way there, unless several agree.
const MOST_WRONG_REPLIES: usize = 3;

type Batch = BoxFuture<'static, Result<Vec<Bytes>>>;

/// Part of a stream, in order. Every byte has been checked against the root. Dropping it stops the read-ahead.
pub struct Download {
    batches: mpsc::Receiver<Batch>,
    awaited: Option<Batch>,
    ready: std::vec::IntoIter<Bytes>,
    left_bytes: u64,
}

impl Client {
    /// Starts to read those bytes of `range` that the stream has.
    pub fn get(&self, root: &Root, range: Range<u64>) -> Download {
        let range = range.start.min(root.bytes)..range.end.min(root.bytes);
        let left_bytes = range.end.saturating_sub(range.start);
        let (batches, receiver) = mpsc::channel(BATCHES_AHEAD);
        let top = Child { address: root.address, subtree: Subtree { height: MAX_HEIGHT, bytes: root.bytes } };
        let walk = Walk { session: Arc::new(Session::new(self)), range, batches };
        self.host.spawn(async move {
            tokio::select! {
                biased;
                () = walk.batches.closed() => {}
                walked = walk.run(top) => if let Err(error) = walked {
                    drop(walk.batches.send(async { Err(error) }.boxed()).await);
                }
            }
        });
        Download { batches: receiver, awaited: None, ready: Vec::new().into_iter(), left_bytes }
    }

    /// The whole stream, in memory.
    pub async fn get_bytes(&self, root: &Root) -> Result<Vec<u8>> {
        let (mut download, mut all) = (self.get(root, 0..root.bytes), Vec::new());
        while let Some(bytes) = download.next().await? {
            all.extend_from_slice(&bytes);
        }
        Ok(all)
    }
}

impl Download {
    /// `None` only once the whole range has been returned. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        loop {
            if self.left_bytes == 0 {
                return Ok(None);
            }
            if let Some(bytes) = self.ready.next() {
                self.left_bytes = self.left_bytes.saturating_sub(bytes.len() as u64);
                return Ok(Some(bytes));
            }
            if self.awaited.is_none() {
                self.awaited = self.batches.recv().await;
            }
            let outcome = self.awaited.as_mut().ok_or_else(cut_short)?.await;
            self.awaited = None;
            // What follows a failure must not be mistaken for what failed.
            self.ready = outcome.inspect_err(|_| self.batches = mpsc::channel(1).1)?.into_iter();
        }
    }
}

fn cut_short() -> Error {
    Error::TimedOut(api::Error::Unavailable("the download was cut short".into()))
}

struct Walk {
    session: Arc<Session>,
    range: Range<u64>,
    batches: mpsc::Sender<Batch>,
}

/// A block, and where its bytes begin in the stream.
struct Placed {
    child: Child,
    offset: u64,
    /// If it is a pointer block that has been read ahead.
    children: Option<Vec<Child>>,
}

impl Walk {
    async fn run(&self, top: Child) -> Result<()> {
        if self.range.is_empty() {
            return Ok(());
        }
        let domain = self.session.domain().await?;
        let block = read(&self.session, domain, &[(top.address, None)]).await?.swap_remove(0);
        if !is_of_a_stream(&block) {
            return Err(Error::NotAStream);
        }
        if block.children.is_empty() {
            let only = trim(&Placed { child: top, offset: 0, children: None }, &block, &self.range)?;
            drop(self.batches.send(async { Ok(vec![only]) }.boxed()).await);
            return Ok(());
        }

        let batch_bytes = (self.session.client.options.window_bytes / (BATCHES_AHEAD + 2) * 2 / 3) as u64;
        let (mut batch, mut bytes) = (Vec::new(), 0);
        // What is still to be visited, the next on top.
        let mut stack = vec![Placed { child: top, offset: 0, children: Some(children_of(top, &block)?) }];
        while let Some(next) = stack.pop() {
            if let Some(children) = next.children {
                self.descend(next.offset, children, &mut stack);
            } else if next.child.subtree.height > 0 {
                stack.push(next);
                self.read_pointers(domain, &mut stack).await?;
            } else {
                bytes += next.child.subtree.bytes;
                batch.push(next);
                if bytes >= batch_bytes || batch.len() == MOST_LEAVES_IN_BATCH || stack.is_empty() {
                    self.fetch(domain, std::mem::take(&mut batch)).await;
                    bytes = 0;
                }
            }
        }
        Ok(())
    }

    fn descend(&self, mut offset: u64, children: Vec<Child>, stack: &mut Vec<Placed>) {
        let first = stack.len();
        for child in children {
            let end = offset + child.subtree.bytes;
            if offset < self.range.end && end > self.range.start {
                stack.push(Placed { child, offset, children: None });
            }
            offset = end;
        }
        stack[first..].reverse();
    }

    /// Reads the pointer block on top of the stack, and those that come right after it.
    async fn read_pointers(&self, domain: Domain, stack: &mut [Placed]) -> Result<()> {
        let unread = stack.iter_mut().rev().take_while(|next| next.child.subtree.height > 0 && next.children.is_none());
        let pointers: Vec<_> = unread.take(POINTERS_AHEAD).collect();
        let wanted: Vec<_> = pointers.iter().map(|pointer| (pointer.child.address, None)).collect();
        for (pointer, block) in pointers.into_iter().zip(read(&self.session, domain, &wanted).await?) {
            pointer.children = Some(children_of(pointer.child, &block)?);
        }
        Ok(())
    }

    /// Waits for room in the window, then starts a task that fetches these leaves.
    async fn fetch(&self, domain: Domain, leaves: Vec<Placed>) {
        let Ok(room) = self.batches.reserve().await else { return };
        let (session, range) = (self.session.clone(), self.range.clone());
        let fetching = async move {
            let wanted = leaves.iter().map(|leaf| (leaf.child.address, Some(leaf.child.subtree.bytes)));
            let wanted: Vec<_> = wanted.collect();
            let blocks = read(&session, domain, &wanted).await?;
            leaves.iter().zip(&blocks).map(|(leaf, block)| trim(leaf, block, &range)).collect()
        };
        let (mut finish, finished) = oneshot::channel();
        self.session.client.host.spawn(async move {
            tokio::select! {
                biased;
                () = finish.closed() => {}
                fetched = fetching => drop(finish.send(fetched)),
            }
        });
        room.send(async { finished.await.map_err(|_| cut_short())? }.boxed());
    }
}

/// The part of a leaf that lies in `range`.
fn trim(leaf: &Placed, block: &Block, range: &Range<u64>) -> Result<Bytes> {
    let length = leaf.child.subtree.bytes;
    if !block.children.is_empty() || block.data.len() as u64 != length {
        return Err(not_as_described(leaf.child.address));
    }
    let [start, end] = [range.start, range.end].map(|place| place.saturating_sub(leaf.offset).min(length) as usize);
    Ok(block.data.slice(start..end))
}

fn not_as_described(address: Address) -> Error {
    Error::Broken(format!("block {address} is not the leaf that its parent describes"))
}

/// Reads and checks one block for each that is wanted, fetching a repeated one once.
///
/// A block that is not of the size given with it is refused before it is unpacked, or a tree could fill the reader's
/// memory by calling large blocks small.
pub(crate) async fn read(session: &Session, domain: Domain, wanted: &[(Address, Option<u64>)]) -> Result<Vec<Block>> {
    let mut sizes = BTreeMap::new();
    let distinct = wanted.iter().filter(|(address, bytes)| sizes.insert(*address, *bytes).is_none());
    let mut unread: Vec<Address> = distinct.map(|(address, _)| *address).collect();
    let mut blocks = BTreeMap::new();
    let mut wrong_replies = 0;
    while !unread.is_empty() {
        let (turn, _) = session.client.gateways.current();
        let stored: Vec<_> = unread.iter().copied().zip(read_some(session, &unread).await?).collect();
        let is_misdescribed = |(address, block): &&(Address, StoredBlock)| {
            sizes[address].is_some_and(|bytes| bytes != u64::from(block.packed.data_bytes))
        };
        let checked = match stored.iter().find(is_misdescribed) {
            Some((address, _)) => Err(not_as_described(*address)),
            None => session.client.host.compute(move || check(domain, stored)).await,
        };
        match checked {
            Ok(checked) => {
                unread.drain(..checked.len());
                blocks.extend(checked);
            }
            Err(error) if wrong_replies + 1 == MOST_WRONG_REPLIES => return Err(error),
            Err(error) => {
                tracing::warn!(%error, "asking another gateway");
                session.client.gateways.failed(turn);
                wrong_replies += 1;
            }
        }
    }
    Ok(wanted.iter().map(|(address, _)| blocks[address].clone()).collect())
}

async fn read_some(session: &Session, addresses: &[Address]) -> Result<Vec<StoredBlock>> {
    let reading = session.call(|gateway| async move {
        let blocks = gateway.read(addresses.to_vec()).await?;
        if blocks.is_empty() {
            Err(api::Error::Unavailable("the gateway returned no block".into()))
        } else {
            Ok(blocks)
        }
    });
    reading.await.map_err(|error| match error {
        Error::Refused(api::Error::NotFound(why)) => Error::Broken(format!("{why} (has it just been removed?)")),
        Error::Refused(api::Error::Lost(why)) => Error::Broken(why),
        other => other,
    })
}

fn check(domain: Domain, stored: Vec<(Address, StoredBlock)>) -> Result<Vec<(Address, Block)>> {
    let verified = stored.into_iter().map(|(address, block)| match block.verify(domain, address) {
        Ok(block) => Ok((address, block.into_block())),
        Err(bad) => Err(Error::Broken(bad.to_string())),
    });
    verified.collect()
}
