//! The shuffle between two levels of a garbage collection round.
//!
//! In each level a leader works out changes to the reference counts of blocks, most of which belong to other
//! supernodes. The leader keeps those changes, and the other leaders pull their shares. Since a pull can be repeated, a
//! new leader can replay its part after a failover (R18).

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_block::Address;
use gridvault_protocol::{
    map::{self, NodeId},
    prefix::Prefix,
    region::Region,
    round::Changes,
    spill::Workspace,
};
use gridvault_wire::{
    Fault,
    peer::Urgency,
    round::{Pull, Pulled, RoundId},
};
use tokio::time::Instant;

use super::{Collector, Sent, TIMEOUT};

const PULLS_AT_ONCE: usize = 16;
const PULL_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// How often the timeout of a level's pulls may double, for senders that are up and slow.
const MOST_DOUBLINGS: u32 = 6;
const CHANGE_BYTES: usize = size_of::<(Address, u64)>();

/// Leaders on one node, each with the address from which its changes have yet to be pulled.
type Senders = (NodeId, Vec<(map::Leader, Address)>);

/// The replies to all the pulls that are under way take a quarter of a round's buffer limit.
fn changes_per_pull(workspace: &Workspace) -> usize {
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
            let is_spilled = sent.is_spilled;
            let read = move || read_share(&sent, prefix, from, &mut changes).map(|more| (changes, more));
            let read = if is_spilled { collector.chain.disk.store.run(|_| read()).await.ok() } else { read().ok() };
            let more;
            (changes, more) = read.ok_or_else(|| Fault::NotNow("a leader cannot read what it has sent".into()))?;
            if let Some(from) = more {
                return Ok(Pulled { changes, more: Some((index, from)) });
            }
        }
        Ok(Pulled { changes, more: None })
    }

    /// Pulls all the changes that `senders` sent to this supernode in `level`.
    ///
    /// In a growing grid some sender always has a new leader, so the changes received so far are kept while that leader
    /// replays its part. The pull then resumes at the address that it had reached. This is exact even if the sender has
    /// split since: for each address, the sender's children together send what it sent.
    pub(super) async fn receive(
        &self,
        workspace: &Workspace,
        round: RoundId,
        level: u32,
        senders: &Region,
    ) -> Result<Changes, Fault> {
        let (mut last_reply, prefix, mut received) =
            (Instant::now(), self.chain.supernode.prefix, Changes::new(workspace));
        let from_the_start = |sender: &&map::Supernode| (sender.prefix, *prefix.addresses().start());
        let mut unheard: Vec<_> = senders.supernodes(&*self.map.current()?).iter().map(from_the_start).collect();
        let pull = async |(node, leaders): Senders, doublings: u32| {
            let pull = Pull { leaders, round, level, prefix };
            let _reply = workspace.meter(changes_per_pull(workspace) * CHANGE_BYTES);
            let (asked, timeout) = (Instant::now(), TIMEOUT * (1 << doublings));
            let pulled = self.rpc.download(node, &pull, timeout).await;
            // All leaders pull at once, so a sender's disks may have a long queue. Giving up would only lengthen it.
            let is_slow = asked.elapsed() >= timeout && self.rpc.has_answered_within(node, TIMEOUT);
            (pulled, (node, pull.leaders), (is_slow && doublings < MOST_DOUBLINGS).then_some(doublings + 1))
        };
        let mut doublings = 0;
        loop {
            let mut waiting = self.leaders_by_node(&std::mem::take(&mut unheard))?.into_iter();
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
                    Err(fault) if last_reply.elapsed() > TIMEOUT / 2 => return Err(fault),
                    Err(_) => {
                        unheard.extend(senders.1.iter().map(|(leader, from)| (leader.prefix, *from)));
                        None
                    }
                };
                pulls.extend(rest.or_else(|| waiting.next()).map(|it| pull(it, doublings)));
            }
            if unheard.is_empty() {
                return Ok(received);
            }
            tokio::time::sleep(PULL_AGAIN_AFTER).await;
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

/// Adds to `reply` the changes under `prefix`, starting at `from`. Returns the address of the first change that did not
/// fit.
fn read_share(
    sent: &Sent,
    prefix: Prefix,
    from: Address,
    reply: &mut Vec<(Address, u64)>,
) -> io::Result<Option<Address>> {
    let (mut rows, most) = (sent.changes.rows_from(from)?, changes_per_pull(&sent.workspace));
    while let Some(change @ (address, _)) = rows.next_row()?.filter(|(address, _)| prefix.contains(address)) {
        if reply.len() >= most {
            return Ok(Some(address));
        }
        reply.push(change);
    }
    Ok(None)
}
