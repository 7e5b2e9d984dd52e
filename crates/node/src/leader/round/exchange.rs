//! The shuffle between two levels of a garbage collection round.
//!
//! In each level a leader works out changes to the reference counts of blocks, most of which belong to other
//! supernodes. The leader keeps those changes, and the other leaders pull their shares. Since a pull can be repeated, a
//! new leader can replay its part after a failover (R18).

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_block::Address;
use gridvault_protocol::{
    map::{self, NodeId},
    prefix::Prefix,
    region::Region,
    round::Changes,
    spill::{ListPage, PageRows, Workspace},
};
use gridvault_wire::{
    Fault,
    peer::Urgency,
    round::{Pull, Pulled, RoundId},
};
use tokio::time::Instant;

use super::{Collector, TIMEOUT};

const PULLS_AT_ONCE: usize = 16;
/// The pause before a sender that has failed is asked again. It doubles, since all leaders may be waiting for that one.
const PULL_AGAIN_AFTER: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_millis(800);
/// How often the timeout of a level's pulls may double, for senders that are up and slow.
const MOST_DOUBLINGS: u32 = 6;
const CHANGE_BYTES: usize = size_of::<(Address, u64)>();

/// Leaders on one node, each with the address from which its changes have yet to be pulled.
type Senders = (NodeId, Vec<(map::Leader, Address)>);

/// What a leader has pulled for one level, and what it has yet to.
pub(super) struct Receiving {
    level: usize,
    received: Changes,
    /// Senders, each with the address from which its changes have yet to be pulled.
    unheard: Vec<(Prefix, Address)>,
}

/// The replies to all the pulls that are under way take a quarter of a round's buffer limit.
pub(super) fn changes_per_pull(workspace: &Workspace) -> usize {
    workspace.buffer_items(4 * PULLS_AT_ONCE, CHANGE_BYTES)
}

impl Collector {
    /// Answers another leader's pull. `collector_of` finds the collectors of this node's leaders.
    pub async fn answer_pull(
        Pull { leaders, round, level, prefix }: Pull,
        collector_of: impl Fn(map::Leader) -> Result<Arc<Self>, Fault>,
    ) -> Result<Pulled, Fault> {
        let sent_by = |(leader, from)| {
            let collector = collector_of(leader)?;
            let sent = collector.rounds.sent(round, level as usize);
            let sent = sent.ok_or_else(|| Fault::NotNow("a new leader has yet to replay its part of the round".into()));
            Ok((collector, sent?, from))
        };
        let senders = leaders.into_iter().map(sent_by).collect::<Result<Vec<_>, Fault>>()?;
        let mut changes = Vec::new();
        for (index, (collector, sent, from)) in (0..).zip(senders) {
            if let Some(from) = sent.add_share(prefix, from, &mut changes, |page| collector.read_page(page)).await? {
                return Ok(Pulled { changes, more: Some((index, from)) });
            }
        }
        Ok(Pulled { changes, more: None })
    }

    async fn read_page(&self, page: ListPage<u64>) -> Result<PageRows<u64>, Fault> {
        let store = &self.chain.disk.store;
        store.rest(Urgency::High).await;
        let read = store.in_background(Urgency::High, store.run(move |_| page.read())).await;
        read.map_err(|_| Fault::NotNow("a leader cannot read what it has sent".into()))
    }

    /// Pulls all the changes that `senders` sent to this supernode in the level before `level`.
    ///
    /// In a growing grid some sender always has a new leader, so the changes received so far are kept while that leader
    /// replays its part, even if that outlasts the coordinator's request. The pull then resumes at the address that it had
    /// reached. This is exact even if the sender has split since: for each address, the sender's children together send
    /// what it sent.
    pub(super) async fn receive(
        &self,
        workspace: &Workspace,
        round: RoundId,
        level: usize,
        senders: &Region,
    ) -> Result<Changes, Fault> {
        let (mut last_reply, prefix, map) = (Instant::now(), self.chain.supernode.prefix, self.map.current()?);
        let from_the_start = |sender: &&map::Supernode| (sender.prefix, *prefix.addresses().start());
        let so_far = self.rounds.receiving.lock().take().filter(|it| it.level == level);
        let Receiving { mut received, mut unheard, .. } = so_far.unwrap_or_else(|| Receiving {
            level,
            received: Changes::new(workspace),
            unheard: senders.supernodes(&map).iter().map(from_the_start).collect(),
        });
        drop(map);
        let pull = async |(node, leaders): Senders, doublings: u32| {
            let pull = Pull { leaders, round, level: level.saturating_sub(1) as u32, prefix };
            let _reply = workspace.meter(changes_per_pull(workspace) * CHANGE_BYTES);
            let (asked, timeout) = (Instant::now(), TIMEOUT * (1 << doublings));
            let pulled = self.rpc.download(node, &pull, timeout).await;
            // All leaders pull at once, so a sender's disks may have a long queue. Giving up would only lengthen it.
            let is_slow = asked.elapsed() >= timeout && self.rpc.has_answered_within(node, TIMEOUT);
            (pulled, (node, pull.leaders), (is_slow && doublings < MOST_DOUBLINGS).then_some(doublings + 1))
        };
        let (mut doublings, mut pause) = (0, *PULL_AGAIN_AFTER.start());
        loop {
            let (mut waiting, mut failure) = (self.leaders_by_node(&std::mem::take(&mut unheard))?.into_iter(), None);
            let mut pulls: FuturesUnordered<_> =
                waiting.by_ref().take(PULLS_AT_ONCE).map(|it| pull(it, doublings)).collect();
            while let Some((pulled, senders, longer)) = pulls.next().await {
                doublings = doublings.max(longer.unwrap_or(0));
                let rest = match pulled {
                    Ok(pulled) => {
                        let rest = still_to_pull(senders, &pulled)?;
                        self.budget.spend(size_of::<Address>() * pulled.changes.len(), Urgency::High).await;
                        received.extend(pulled.changes);
                        if received.is_full() {
                            received = self.run_job(move || received.flush().map(|()| received)).await?;
                        }
                        last_reply = Instant::now();
                        rest
                    }
                    Err(_) if longer.is_some() => Some(senders),
                    Err(fault) => {
                        unheard.extend(senders.1.iter().map(|(leader, from)| (leader.prefix, *from)));
                        failure = Some(fault);
                        None
                    }
                };
                pulls.extend(rest.or_else(|| waiting.next()).map(|it| pull(it, doublings)));
            }
            let Some(fault) = failure else { return Ok(received) };
            if last_reply.elapsed() > TIMEOUT / 2 {
                *self.rounds.receiving.lock() = Some(Receiving { level, received, unheard });
                return Err(fault);
            }
            tokio::time::sleep(pause).await;
            pause = (2 * pause).min(*PULL_AGAIN_AFTER.end());
        }
    }

    /// The leaders of these supernodes, or of the supernodes that they have split into, grouped by node.
    fn leaders_by_node(&self, supernodes: &[(Prefix, Address)]) -> Result<Vec<Senders>, Fault> {
        let (map, mut by_node) = (self.map.current()?, BTreeMap::<_, Vec<_>>::new());
        // If a registry rebuild has undone a split, pulling from the parent would count some changes twice.
        if supernodes.iter().any(|(prefix, _)| map.descendants(*prefix).next().is_none()) {
            return Err(Fault::Misdirected);
        }
        for (descendant, from) in
            supernodes.iter().flat_map(|(prefix, from)| map.descendants(*prefix).map(|descendant| (descendant, *from)))
        {
            let (node, leader) = descendant.leader().ok_or(Fault::Misdirected)?;
            by_node.entry(node).or_default().push((leader, from));
        }
        let mut by_node: Vec<_> = by_node.into_iter().collect();
        // Start at a random node, or every leader in the grid would begin with the same few nodes.
        let first = self.host.random() as usize % by_node.len().max(1);
        by_node.rotate_left(first);
        Ok(by_node)
    }
}

fn still_to_pull((node, mut leaders): Senders, pulled: &Pulled) -> Result<Option<Senders>, Fault> {
    let Some((index, from)) = pulled.more else { return Ok(None) };
    if pulled.changes.is_empty() || index as usize >= leaders.len() {
        return Err(Fault::Malformed("it announces more changes, and has none".into()));
    }
    gridvault_protocol::mark("a pull in several parts");
    leaders.drain(..index as usize);
    leaders[0].1 = from;
    Ok(Some((node, leaders)))
}
