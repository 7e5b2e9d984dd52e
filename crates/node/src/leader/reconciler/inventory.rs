//! The first step of a survey: asking a supernode's disks what they have, and learning from the answers which blocks
//! are out of reach (R6).

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use gridvault_protocol::{
    QUORUM, SLOTS,
    health::{Event, Surveyed},
    maintenance::Urgency,
    map::{Map, Slot, Supernode},
    state::State,
    survey::{Finding, Holdings, Inventory, compare, compare_blocks, summarize},
};
use gridvault_wire::{
    Fault,
    peer::{CopyFragments, FragmentSpan, Reach, ReadFragments, Shard, TakeInventory},
};

use super::{INVENTORY_PAUSE, Reconciler, healthy_pause, least_pause, tells_of_harm};

const INVENTORY_TIMEOUT: Duration = Duration::from_secs(2);
/// A previous owner has this long while commits wait. A ping would not tell, since a starved node is quick now and then.
const BRIEFLY: Duration = Duration::from_millis(300);
/// So much of a file takes several packets on any network.
const TEST_BYTES: u32 = 32 << 10;
const MOST_TESTED_FILES: usize = 32;
/// Before any block is called lost, holders that are late but alive are asked again, and given this long.
const LOSS_TIMEOUT: Duration = Duration::from_secs(20);

impl Reconciler {
    /// Updates `holdings` from the inventories of the owners and previous owners, and compares them with the state.
    /// Returns `None` if too few disks have ever answered in this term, or if the term or the state has changed in a
    /// way that makes the answers misleading.
    pub(super) async fn take_inventory(
        &self,
        holdings: &mut [Holdings; SLOTS],
        state: &Arc<State>,
        supernode: &Supernode,
    ) -> Option<Vec<Finding>> {
        let version = self.map.current().ok()?.version;
        let mounted = |shard: &&Shard| self.chain.peers.mounted[usize::from(shard.slot)];
        let mut owners: Vec<_> = self.chain.peers.shards.iter().filter(mounted).copied().collect();
        holdings.iter_mut().for_each(|slot| (slot.silent, slot.previous_owners) = (true, Vec::new()));
        let timeout = self.coordinators.stretched(INVENTORY_TIMEOUT);
        let mut has_ended = self.ask_holders(&mut owners, holdings, supernode, timeout).await;
        let heard = holdings.iter().filter(|slot| slot.owner.is_some()).count();
        if heard < QUORUM {
            return None;
        }
        let free = holdings.iter().filter_map(Holdings::answering).map(|owner| owner.free_percent).min();
        self.free_percent.store(free.unwrap_or(100), Relaxed);

        let mut findings = compare(state, supernode, holdings, self.limits.sample_bytes);
        // If the owners alone have enough fragments, writers need not wait for previous owners, which may well be dead.
        if heard == SLOTS && !findings.iter().any(Finding::is_out_of_reach) {
            self.reach.handle(Event::Inventory(&findings, holdings));
        }
        let mut unheard: Vec<_> = Shard::all_of(supernode).filter(|shard| !shard.is_owners(supernode)).collect();
        // Commits wait for a term's surveys until its last batch is decided, and whoever has just been replaced is likely to
        // be late with this too. Such a holder is waited for only if the others have too little.
        let mut must_wait = !unheard.is_empty();
        if must_wait && heard == SLOTS && self.last_survey().is_none_or(|survey| survey.undecided) {
            let (limit, late) = (self.coordinators.latency().pad(BRIEFLY), &self.coordinators.bulletin().late);
            let ask = |shard: Shard| async move {
                if late.contains(&shard.holder.node) {
                    gridvault_protocol::mark("a first survey that leaves a late holder out");
                    return Err(Fault::Unreachable("it is late with its heartbeats".into()));
                }
                self.rpc.ask(shard.holder.node, &TakeInventory(shard), limit).await
            };
            has_ended |= self.ask_each(&mut unheard, holdings, supernode, ask).await;
            findings = compare(state, supernode, holdings, self.limits.sample_bytes);
            must_wait = !unheard.is_empty()
                && (findings.iter().any(Finding::is_out_of_reach)
                    || summarize(state, supernode, holdings, &findings).is_short_of_fragments());
        }
        if must_wait {
            has_ended |= self.ask_holders(&mut unheard, holdings, supernode, INVENTORY_TIMEOUT).await;
            findings = compare(state, supernode, holdings, self.limits.sample_bytes);
        }
        // An owner that has yet to answer in this term is left to the next survey, which writers are waiting for.
        unheard.extend(owners.into_iter().filter(|owner| holdings[usize::from(owner.slot)].owner.is_some()));
        unheard.retain(|shard| self.rpc.has_answered_within(shard.holder.node, INVENTORY_TIMEOUT));
        if !unheard.is_empty() && summarize(state, supernode, holdings, &findings).is_short_of_fragments() {
            has_ended |= self.ask_holders(&mut unheard, holdings, supernode, LOSS_TIMEOUT).await;
            findings = compare(state, supernode, holdings, self.limits.sample_bytes);
        }
        if findings.iter().any(Finding::is_out_of_reach) {
            // Holders that have gone on to the next term show this leader nothing, and have lost nothing by that.
            if has_ended {
                return None;
            }
            let (state, supernode, holdings) = (state.clone(), supernode.clone(), holdings.clone());
            let by_block = move || {
                compare_blocks(&state, &supernode, &holdings, &mut findings);
                findings
            };
            findings = self.host.compute(by_block).await;
        }

        // A container that was emptied meanwhile may have been deleted, and would seem lost.
        let now = self.chain.snapshot()?.state;
        if !findings.iter().all(|finding| now.index.containers().contains_key(&finding.id)) {
            return None;
        }
        if heard == SLOTS {
            self.reach.handle(Event::Inventory(&findings, holdings));
            self.reach.handle(Event::InventoryDated(version));
        }
        Some(findings)
    }

    /// The slots whose absent homes have listed their files, and yet have not sent a piece of them. An inventory is small,
    /// and gets through a link that passes no fragment.
    pub(super) async fn unreadable_homes(
        &self,
        map: &Map,
        Surveyed { supernode, holdings, .. }: Surveyed<'_>,
    ) -> Vec<u8> {
        // Commits wait for a term's first surveys, so those test nobody, and do not count on a sidelined home.
        let is_hurried = self.last_survey().is_none_or(|survey| survey.undecided);
        let test = async |(slot, (named, holdings)): (u8, (&Slot, &Holdings))| {
            let home = named.absent_owner?;
            let (_, inventory) = holdings.previous_owners.iter().find(|(holder, _)| *holder == home)?;
            if is_hurried {
                return map.sidelined.contains_key(&home).then_some(slot);
            }
            let (prefix, parity, mut left) = (supernode.prefix, Default::default(), TEST_BYTES);
            let spans = inventory.containers.iter().map_while(|(&container, file)| {
                let length = (left > 0).then_some(file.length.min(left))?;
                left -= length;
                Some(FragmentSpan { prefix, container, slot, offset: 0, length, parity })
            });
            let spans = Vec::from_iter(spans.take(MOST_TESTED_FILES));
            let read = ReadFragments { holder: home, spans, reach: Reach::Exact, waited: Duration::ZERO, token: None };
            let timeout = self.coordinators.stretched(INVENTORY_TIMEOUT);
            let reply = self.rpc.ask(home.node, &CopyFragments(read, Urgency::Awaited), timeout).await;
            reply.is_err().then_some(slot)
        };
        join_all((0..).zip(supernode.slots.iter().zip(holdings)).map(test)).await.into_iter().flatten().collect()
    }

    /// Puts the inventories of `shards` into `holdings`, and leaves in `shards` those that did not answer. Returns
    /// whether any refused because its map has a later term.
    async fn ask_holders(
        &self,
        shards: &mut Vec<Shard>,
        holdings: &mut [Holdings; SLOTS],
        supernode: &Supernode,
        timeout: Duration,
    ) -> bool {
        self.ask_each(shards, holdings, supernode, |shard| self.inventory_of(shard, timeout)).await
    }

    async fn ask_each<F: Future<Output = Result<Inventory, Fault>>>(
        &self,
        shards: &mut Vec<Shard>,
        holdings: &mut [Holdings; SLOTS],
        supernode: &Supernode,
        ask: impl Fn(Shard) -> F,
    ) -> bool {
        let (had_joined, asked) = (self.chain.peers.who_has_joined(), std::mem::take(shards));
        let answers = join_all(asked.iter().copied().map(ask)).await;
        let has_ended = answers.iter().any(|answer| matches!(answer, Err(Fault::Fenced)));
        for (&shard, answer) in asked.iter().zip(answers) {
            let slot = usize::from(shard.slot);
            match answer {
                Ok(inventory) if shard.is_owners(supernode) => {
                    if had_joined[slot] && !inventory.joined {
                        self.chain.peers.mark_broken(&Fault::Misdirected);
                    }
                    self.chain.peers.note_spare_bytes(slot, inventory.spare_bytes);
                    (holdings[slot].owner, holdings[slot].silent) = (Some(inventory), false);
                }
                Ok(inventory) => holdings[slot].previous_owners.push((shard.holder, inventory)),
                Err(_) => shards.push(shard),
            }
        }
        has_ended
    }

    async fn inventory_of(&self, shard: Shard, timeout: Duration) -> Result<Inventory, Fault> {
        let (node, request) = (shard.holder.node, TakeInventory(shard));
        let inventory = tokio::select! {
            biased;
            inventory = self.rpc.download(node, &request, timeout) => inventory,
            fault = self.rpc.until_silent(node) => Err(fault),
        };
        if let Err(Fault::Unreachable(_)) = inventory {
            self.rpc.shunned.add(node);
        }
        inventory
    }

    /// Runs beside the maintenance tasks, which can begin with nine answers and take minutes, and keeps what writers
    /// are told up to date. They wait until all 12 owners have answered, and must hear soon of owners that have died.
    pub(super) async fn keep_taking_inventory(&self, holdings: &mut [Holdings; SLOTS]) -> Infallible {
        while let Ok(map) = self.map.current() {
            let snapshot = tokio::select! {
                biased;
                snapshot = self.chain.snapshot_where(|snapshot| snapshot.open) => Some(snapshot),
                // A term that takes no writes has a margin too.
                () = self.reach.until_harm_is_reported() => None,
            };
            if let Some(snapshot) = snapshot
                && self.reach.read().is_known()
                && !self.reach.read().is_outdated()
            {
                // It outlasts a time slice, which ends with a survey anyway.
                let pause = healthy_pause(&snapshot.state) + least_pause(&snapshot.state);
                let suspected = self.map.wait_until(|newer| tells_of_harm(newer, &map));
                tokio::select! {
                    biased;
                    _ = tokio::time::timeout(pause, suspected) => {}
                    () = self.reach.until_harm_is_reported() => {}
                    () = self.until_room_has_shrunk(holdings, snapshot.state.index.compressed_bytes()) => {}
                }
            }
            let (Some(now), Ok(supernode)) = (self.chain.snapshot(), self.chain.in_map()) else { break };
            if let Some(findings) = self.take_inventory(holdings, &now.state, &supernode).await {
                self.reach.write().note_doubts(&findings, holdings);
            }
            tokio::time::sleep(INVENTORY_PAUSE).await;
        }
        std::future::pending().await
    }
}
