//! Reading blocks from whichever nine slots answer, for a client or for repair.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_block::Packed;
use gridvault_protocol::{
    QUORUM, SLOTS,
    manifest::{ContainerId, Location},
    map::Supernode,
};
use gridvault_wire::{
    Fault,
    leader::Suspect,
    peer::{CopyFragments, ReadFragments, Seat, Urgency},
};

use crate::context::Context;

#[derive(Clone, Copy)]
pub enum Purpose {
    Client,
    Background(Urgency),
}

impl Purpose {
    /// How long a holder has before others are asked as well, and before it is given up.
    fn patience(self) -> (Duration, Duration) {
        match self {
            Self::Client => (Duration::from_millis(300), Duration::from_secs(10)),
            Self::Background(_) => (Duration::from_secs(2), Duration::from_secs(20)),
        }
    }
}

/// Fewer than nine good fragments were found.
#[derive(Clone, Debug)]
pub struct Shortfall {
    pub found: usize,
    /// The holders that did not answer, in slots for which nothing was found.
    pub silent: Vec<Seat>,
}

impl Shortfall {
    /// Whether there might be nine after all, if the silent holders that pass `counts` were to answer.
    pub fn might_be_met(&self, counts: impl Fn(&Seat) -> bool) -> bool {
        let slots: BTreeSet<_> = self.silent.iter().filter(|seat| counts(seat)).map(|seat| seat.slot).collect();
        self.found + slots.len() >= QUORUM
    }
}

/// Every holder of every slot, each slot's owner first.
pub fn seats(supernode: &Supernode) -> impl Iterator<Item = Seat> {
    let Supernode { prefix, term, .. } = *supernode;
    let slots = supernode.slots.iter().zip(0..);
    slots.flat_map(move |(holders, slot)| holders.holders().map(move |holder| Seat { holder, prefix, term, slot }))
}

pub fn is_owner(supernode: &Supernode, seat: &Seat) -> bool {
    supernode.slots.get(usize::from(seat.slot)).is_some_and(|slot| slot.owner == seat.holder)
}

/// One holder's fragments of `locations`, unchecked, unless it is so slow that decoding them would be better.
pub async fn copy_or_shun(
    context: &Context,
    seat: Seat,
    locations: Vec<Location>,
    urgency: Urgency,
) -> Option<Vec<Option<Bytes>>> {
    let purpose = Purpose::Background(urgency);
    let copy = tokio::time::timeout(purpose.patience().0, read_fragments(context, seat, locations, purpose));
    let fragments = copy.await.ok().and_then(Result::ok);
    if fragments.is_none() {
        context.shunned.add(seat.holder.node);
    }
    fragments
}

async fn read_fragments(
    context: &Context,
    seat: Seat,
    locations: Vec<Location>,
    purpose: Purpose,
) -> Result<Vec<Option<Bytes>>, Fault> {
    let (node, request, (_, patience)) = (seat.holder.node, ReadFragments { seat, locations }, purpose.patience());
    match purpose {
        Purpose::Client => context.ask(node, &request, patience).await,
        Purpose::Background(urgency) => context.ask(node, &CopyFragments(request, urgency), patience).await,
    }
}

pub async fn gather(
    context: &Context,
    supernode: &Supernode,
    locations: &[Location],
    purpose: Purpose,
) -> Vec<Result<Packed, Shortfall>> {
    let mut gathering = Gathering::new(context, supernode, locations);
    let mut calls = FuturesUnordered::new();
    let (hedge_after, _) = purpose.patience();
    while gathering.blocks.iter().any(|block| block.found() < QUORUM) {
        for (source, blocks) in gathering.next_requests() {
            let (seat, wanted) = (gathering.sources[source], blocks.iter().map(|&block| locations[block]).collect());
            calls.push(async move { (source, blocks, read_fragments(context, seat, wanted, purpose).await) });
        }
        match tokio::time::timeout(hedge_after, calls.next()).await {
            Ok(Some((source, blocks, reply))) => gathering.take(source, &blocks, reply),
            Ok(None) => break,
            Err(_) => gathering.stop_counting_on_the_slow(),
        }
    }
    gathering.finish().await
}

struct Gathering<'a> {
    context: &'a Context,
    supernode: &'a Supernode,
    /// In the order in which they are asked.
    sources: Vec<Seat>,
    blocks: Vec<Block>,
    rotten: BTreeSet<(ContainerId, u8)>,
}

struct Block {
    location: Location,
    fragments: [Option<Bytes>; SLOTS],
    /// One for each source.
    asked: Vec<Asked>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Asked {
    No,
    Waiting,
    /// Overdue, or failed.
    Silent,
    Answered,
}

impl Block {
    fn found(&self) -> usize {
        self.fragments.iter().flatten().count()
    }
}

impl<'a> Gathering<'a> {
    fn new(context: &'a Context, supernode: &'a Supernode, locations: &[Location]) -> Self {
        let mut sources: Vec<_> = seats(supernode).collect();
        // The first nine slots need no decoding, but in a slot that has changed hands it takes a guess whom to ask.
        sources.sort_by_cached_key(|seat| {
            let slot = &supernode.slots[usize::from(seat.slot)];
            (context.shunned.contains(seat.holder.node) || slot.mount.is_none(), !slot.formers.is_empty())
        });
        let block =
            |&location| Block { location, fragments: Default::default(), asked: vec![Asked::No; sources.len()] };
        let blocks = locations.iter().map(block).collect();
        Self { context, supernode, sources, blocks, rotten: BTreeSet::new() }
    }

    /// Which blocks to ask of each source, so that each block has nine slots either found or awaited.
    fn next_requests(&mut self) -> BTreeMap<usize, Vec<usize>> {
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        for (index, block) in self.blocks.iter_mut().enumerate() {
            let mut covered = block.fragments.each_ref().map(Option::is_some);
            for (seat, _) in self.sources.iter().zip(&block.asked).filter(|(_, asked)| **asked == Asked::Waiting) {
                covered[usize::from(seat.slot)] = true;
            }
            let mut short = QUORUM.saturating_sub(covered.iter().filter(|covered| **covered).count());
            for (source, seat) in self.sources.iter().enumerate() {
                if short > 0 && block.asked[source] == Asked::No && !covered[usize::from(seat.slot)] {
                    (block.asked[source], covered[usize::from(seat.slot)], short) = (Asked::Waiting, true, short - 1);
                    requests.entry(source).or_default().push(index);
                }
            }
        }
        requests
    }

    fn take(&mut self, source: usize, blocks: &[usize], reply: Result<Vec<Option<Bytes>>, Fault>) {
        let seat = self.sources[source];
        blocks.iter().for_each(|&block| self.blocks[block].asked[source] = Asked::Silent);
        let Ok(fragments) = reply else { return self.context.shunned.add(seat.holder.node) };
        for (&block, fragment) in blocks.iter().zip(fragments) {
            let block = &mut self.blocks[block];
            block.asked[source] = Asked::Answered;
            match fragment {
                Some(good) if block.location.payload.verifies(seat.slot.into(), &good) => {
                    block.fragments[usize::from(seat.slot)] = Some(good);
                }
                Some(_) if is_owner(self.supernode, &seat) => {
                    self.rotten.insert((block.location.container, seat.slot));
                }
                _ => {}
            }
        }
    }

    fn stop_counting_on_the_slow(&mut self) {
        for block in &mut self.blocks {
            for (seat, asked) in
                self.sources.iter().zip(&mut block.asked).filter(|(_, asked)| **asked == Asked::Waiting)
            {
                *asked = Asked::Silent;
                self.context.shunned.add(seat.holder.node);
            }
        }
    }

    async fn finish(self) -> Vec<Result<Packed, Shortfall>> {
        if let Some((node, leader)) = self.supernode.leader().filter(|_| !self.rotten.is_empty()) {
            // Only a hint: if it is lost, the next read or scrub finds the same rot.
            let suspect = Suspect { leader, files: self.rotten.iter().copied().collect() };
            drop(self.context.ask(node, &suspect, Duration::from_millis(200)).await);
        }
        let decode = |block: &Block| {
            block.location.payload.decode(&block.fragments).ok_or_else(|| {
                let silent = self.sources.iter().zip(&block.asked).filter(|(_, asked)| **asked != Asked::Answered);
                let silent =
                    silent.map(|(seat, _)| *seat).filter(|seat| block.fragments[usize::from(seat.slot)].is_none());
                Shortfall { found: block.found(), silent: silent.collect() }
            })
        };
        self.blocks.iter().map(decode).collect()
    }
}
