//! Queries, writes, renewals and locating. A hit on a live block reads one snapshot, and writes nothing.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridvault_api::{Answer, Error, Pace};
use gridvault_block::{Address, BadBlock, Domain, Epoch, Receipt};
use gridvault_protocol::{
    erasure::Encoded,
    locate::{Whereabouts, pointers_among},
    manifest::{Location, Record},
    map::Map,
    state::{Entry, Offer, Outcome, ShapeSummary, State},
};
use gridvault_wire::{
    Fault,
    leader::{Announce, Locate, Located, Query, Renew, Upload, Write},
};

use super::{Leader, OPENING_TIMEOUT, batch::Item, not_writable};
use crate::wait::within;

/// Less than this is verified in under a millisecond, and waking another thread would add a tenth to that or more.
const WORTH_A_THREAD_BYTES: usize = 1 << 20;

/// After this long, a reader does better to ask the other peers.
const DISK_TIMEOUT: Duration = Duration::from_millis(700);

impl Leader {
    pub async fn query(self: Arc<Self>, Query { domain, addresses, .. }: Query) -> Result<Vec<Option<Receipt>>, Fault> {
        let (map, state) = self.ready_for_writers().await?;
        let loss_suspected = map.loss_suspected || self.reconciler.suspects_a_loss();
        let mut receipts = vec![None; addresses.len()];
        let mut condemned = Vec::new();
        for (index, address) in addresses.iter().enumerate() {
            match self.offer(&state, domain, address) {
                // R10: it might stand for a block that is lost. The client will ask for its children instead.
                Offer::Hit(entry) if loss_suspected && !entry.shape.is_leaf() => {}
                Offer::Hit(entry) => receipts[index] = Some(sign(&map, *address, entry.shape, state.epoch())),
                Offer::AfterTouch(entry) => condemned.push((index, *address, entry.shape)),
                Offer::Missing => {}
            }
        }
        let touches = condemned.iter().map(|(_, address, _)| touch(*address, None)).collect();
        for ((index, address, shape), (outcome, _)) in condemned.iter().zip(self.propose(touches, Pace::Prompt).await?)
        {
            if let Outcome::Touched(epoch) = outcome {
                receipts[*index] = Some(sign(&map, *address, *shape, epoch));
            }
        }
        Ok(receipts)
    }

    pub async fn announce(self: Arc<Self>, Announce(query): Announce) -> Result<Vec<Answer>, Fault> {
        let (domain, addresses) = (query.domain, query.addresses.clone());
        let receipts = self.clone().query(query).await?;
        let answer = |(address, receipt)| match receipt {
            Some(receipt) => Answer::Stored(receipt),
            None if self.expected.note(domain, address) => Answer::Expected,
            None => Answer::Missing,
        };
        Ok(addresses.iter().zip(receipts).map(answer).collect())
    }

    pub async fn write(self: Arc<Self>, Write { uploads, pace, .. }: Write) -> Result<Vec<Receipt>, Fault> {
        let (map, state) = self.ready_for_writers().await?;
        if !uploads.iter().all(|upload| state.honours(upload.oldest_receipt)) {
            return Err(Error::Expired.into());
        }
        if !uploads.iter().all(|upload| state.prefix.contains(&upload.address)) {
            return Err(Fault::Misdirected);
        }
        if let (Pace::Bulk, Some(upload)) = (pace, uploads.first()) {
            self.beat.note_write(upload.origin);
        }
        // The address has not been checked yet, and the answer must not tell whether another domain has it.
        let is_stored = |Upload { address, shape, .. }: &Upload| {
            state.entry(shape.domain, address).is_some() && self.is_sound(&state, address)
        };
        if self.peers.any_full() && !uploads.iter().all(is_stored) {
            return Err(Error::Full.into());
        }

        let is_hit =
            |Upload { address, shape, .. }: &Upload| matches!(self.offer(&state, shape.domain, address), Offer::Hit(_));
        let hits = uploads.iter().map(is_hit).collect();
        let data_bytes: usize = uploads.iter().map(|upload| upload.compressed.data_bytes as usize).sum();
        let verified = match data_bytes <= WORTH_A_THREAD_BYTES {
            true => verify_and_code(uploads, hits),
            false => self.host.compute(|| verify_and_code(uploads, hits)).await,
        };
        let (blocks, items) = verified.map_err(Error::from)?;

        let mut applied = self.propose(items, pace).await?.into_iter();
        let (mut receipts, mut copies) = (Vec::with_capacity(blocks.len()), Vec::new());
        for Verified { address, shape, is_hit } in blocks {
            let epoch = if is_hit {
                state.epoch()
            } else {
                let (outcome, copy) = applied.next().ok_or(Fault::Fenced)?;
                copies.push((address, copy));
                touched_in(outcome)?
            };
            receipts.push(sign(&map, address, shape, epoch));
        }
        self.heal_with(copies, pace).await?;
        Ok(receipts)
    }

    /// R6: a new copy of a damaged block takes the old one's place only once it is acknowledged, and so known to be
    /// whole.
    async fn heal_with(&self, copies: Vec<(Address, Option<Location>)>, pace: Pace) -> Result<(), Fault> {
        let state = self.state().await?;
        let mut unsound = BTreeMap::<Address, Option<Location>>::new();
        for (address, copy) in copies.into_iter().filter(|(address, _)| !self.is_sound(&state, address)) {
            // A batch stores one copy of a block, however many uploads name it.
            unsound.entry(address).and_modify(|stored| *stored = stored.or(copy)).or_insert(copy);
        }
        let heal = |(address, copy): (&Address, &Option<Location>)| {
            Some(Item::Record(Record::Healed { address: *address, location: (*copy)? }))
        };
        let outcomes = self.propose(unsound.iter().filter_map(heal).collect(), pace).await?;
        let healed = outcomes.iter().filter(|(outcome, _)| *outcome == Outcome::Done).count() == unsound.len();
        if healed { Ok(()) } else { Err(raced()) }
    }

    /// This only keeps collection off blocks that were whole when they got their receipts. It does not ask whether they
    /// are in reach now, any more than a receipt that is still honoured does.
    pub async fn renew(self: Arc<Self>, Renew { mut receipts, .. }: Renew) -> Result<Vec<Receipt>, Fault> {
        let (map, state) = self.ready_for_writers().await?;
        let renewed = |old: Receipt, epoch| map.receipt_key.sign(old.address, old.domain, old.subtree, epoch);
        let (mut touched, mut touches) = (Vec::new(), Vec::new());
        for receipt in &mut receipts {
            if !state.epoch().honours(receipt.epoch) {
                return Err(Error::Expired.into());
            }
            if let Offer::Hit(_) = state.offer(receipt.domain, &receipt.address) {
                *receipt = renewed(*receipt, state.epoch());
            } else {
                touches.push(touch(receipt.address, Some(receipt.epoch)));
                touched.push(receipt);
            }
        }
        for (receipt, (outcome, _)) in touched.into_iter().zip(self.propose(touches, Pace::Prompt).await?) {
            *receipt = renewed(*receipt, touched_in(outcome)?);
        }
        Ok(receipts)
    }

    pub async fn locate(self: Arc<Self>, request: Locate) -> Result<Vec<Option<Located>>, Fault> {
        let (state, term) = (self.state().await?, self.supernode.term);
        let entries: Vec<_> = request.addresses.iter().map(|address| state.entry(request.domain, address)).collect();
        let pointers = pointers_among(&request.addresses, &entries);
        let children = within(DISK_TIMEOUT, "the leader's disk", self.children(&pointers)).await??;
        if children.contains(&None) {
            return Err(Fault::NotNow("a block was collected while it was being located".into()));
        }
        let found = Whereabouts::of_all(&entries, children).into_iter();
        let located: Vec<_> = found.map(|whereabouts| Some(Located { term, whereabouts: whereabouts? })).collect();
        if request.confirm || located.contains(&None) {
            self.peers.confirm().await?;
        }
        Ok(located)
    }

    /// Writers are answered once all 12 have joined, and the leader knows which containers are out of reach.
    pub(super) async fn ready_for_writers(&self) -> Result<(Arc<Map>, Arc<State>), Fault> {
        self.budget.yield_to_clients();
        let ready = async {
            self.reconciler.first_look().await;
            self.chain_where(|chain| chain.open).await
        };
        let chain = tokio::time::timeout(OPENING_TIMEOUT, ready).await;
        Ok((self.map.current()?, chain.map_err(|_| not_writable())?.state))
    }

    fn offer(&self, state: &State, domain: Domain, address: &Address) -> Offer {
        match state.offer(domain, address) {
            Offer::Hit(entry) | Offer::AfterTouch(entry) if !self.is_in_reach(&entry) => Offer::Missing,
            offer => offer,
        }
    }

    /// Whether the block is stored, and no new copy of it is needed.
    pub(super) fn is_sound(&self, state: &State, address: &Address) -> bool {
        state.index.get(address).is_some_and(|entry| self.is_in_reach(&entry)) && state.index.damage(address).is_none()
    }

    fn is_in_reach(&self, entry: &Entry) -> bool {
        !self.reconciler.is_out_of_reach(entry.location.container)
    }
}

/// An upload that has been checked against its address.
struct Verified {
    address: Address,
    shape: ShapeSummary,
    is_hit: bool,
}

/// R2: every upload is checked, even one that is a hit. There is an item for each of the others.
fn verify_and_code(uploads: Vec<Upload>, hits: Vec<bool>) -> Result<(Vec<Verified>, Vec<Item>), BadBlock> {
    let (mut blocks, mut items) = (Vec::with_capacity(uploads.len()), Vec::new());
    for (Upload { address, shape, oldest_receipt, compressed, origin }, is_hit) in uploads.into_iter().zip(hits) {
        let actual = Address::of(shape.domain, shape.children(), &compressed.decompress()?);
        if actual != address {
            return Err(BadBlock::WrongAddress { expected: address, actual });
        }
        blocks.push(Verified { address, shape: (&shape).into(), is_hit });
        if !is_hit {
            items.push(Item::Block { address, shape, oldest_receipt, encoded: Encoded::new(&compressed), origin });
        }
    }
    Ok((blocks, items))
}

fn sign(map: &Map, address: Address, shape: ShapeSummary, epoch: Epoch) -> Receipt {
    map.receipt_key.sign(address, shape.domain, shape.subtree, epoch)
}

fn touch(address: Address, oldest_receipt: Option<Epoch>) -> Item {
    Item::Record(Record::Touch { address, oldest_receipt })
}

fn touched_in(outcome: Outcome) -> Result<Epoch, Fault> {
    match outcome {
        Outcome::Touched(epoch) => Ok(epoch),
        Outcome::Expired => Err(Error::Expired.into()),
        _ => Err(raced()),
    }
}

fn raced() -> Fault {
    Fault::NotNow("the block was collected or moved while it was being written".into())
}
