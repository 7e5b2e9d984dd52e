//! How the changes of one level get from the leaders that sent them to those that they are for: by being pulled (R18).

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream};
use gridvault_block::Epoch;
use gridvault_protocol::{
    map::{self, NodeId},
    prefix::Prefix,
    region::Region,
    round::Changes,
};
use gridvault_wire::{
    Fault,
    round::{Pull, Pulled},
};
use tokio::time::Instant;

use super::{CHANGES_PER_MESSAGE, PATIENCE};
use crate::leader::{Leader, Roster};

const PULLS_AT_ONCE: usize = 16;
const PULL_AGAIN_AFTER: Duration = Duration::from_millis(50);

impl Leader {
    /// All that `senders` sent to this supernode in `level`.
    ///
    /// In a growing grid some sender always has a new leader, so what has come is kept while that one replays its part.
    pub(super) async fn receive(&self, epoch: Epoch, level: u32, senders: &Region) -> Result<Changes, Fault> {
        let (began, prefix, mut received) = (Instant::now(), self.supernode.prefix, Changes::new());
        let mut unheard: Vec<_> = senders.supernodes(&*self.context.map()?).iter().map(|it| it.prefix).collect();
        loop {
            let pulls = self.leaders_by_node(&std::mem::take(&mut unheard))?;
            let pull = async |(node, leaders): (NodeId, Vec<map::Leader>)| {
                let mut pull = Pull { leaders, epoch, level, prefix, skip: 0 };
                (self.pull_from(node, &mut pull).await, pull.leaders)
            };
            let mut pulls = stream::iter(pulls).map(pull).buffer_unordered(PULLS_AT_ONCE);
            while let Some((pulled, leaders)) = pulls.next().await {
                match pulled {
                    Ok(changes) => received.extend(changes),
                    Err(fault) if began.elapsed() > PATIENCE / 2 => return Err(fault),
                    Err(_) => unheard.extend(leaders.iter().map(|leader| leader.prefix)),
                }
            }
            if unheard.is_empty() {
                return Ok(received);
            }
            tokio::time::sleep(PULL_AGAIN_AFTER).await;
        }
    }

    /// The leaders of these supernodes, or of what they have split into.
    fn leaders_by_node(&self, supernodes: &[Prefix]) -> Result<Vec<(NodeId, Vec<map::Leader>)>, Fault> {
        let (map, mut by_node) = (self.context.map()?, BTreeMap::<_, Vec<_>>::new());
        // A rebuilt map has undone a split, and the parent's changes would be counted in part twice.
        if supernodes.iter().any(|prefix| map.heirs(*prefix).next().is_none()) {
            return Err(Fault::Misdirected);
        }
        for heir in supernodes.iter().flat_map(|prefix| map.heirs(*prefix)) {
            let (node, leader) = heir.leader().ok_or(Fault::Misdirected)?;
            by_node.entry(node).or_default().push(leader);
        }
        let mut by_node: Vec<_> = by_node.into_iter().collect();
        // Or every leader in the grid would begin with the same few nodes.
        let first = self.context.host.random() as usize % by_node.len().max(1);
        by_node.rotate_left(first);
        Ok(by_node)
    }

    async fn pull_from(&self, node: NodeId, pull: &mut Pull) -> Result<Changes, Fault> {
        let mut changes = Vec::new();
        loop {
            let pulled = self.context.ask(node, &*pull, PATIENCE).await?;
            if pulled.more && pulled.changes.is_empty() {
                return Err(Fault::Malformed("it promises more changes, and has none".into()));
            }
            changes.extend(pulled.changes);
            if !pulled.more {
                return Ok(changes);
            }
            pull.skip = changes.len() as u64;
        }
    }
}

impl Roster {
    pub fn pull(&self, Pull { leaders, epoch, level, prefix, skip }: Pull) -> Result<Pulled, Fault> {
        let sent_by = |leader| {
            let sent = self.get(leader)?.rounds.sent(epoch, level as usize);
            sent.ok_or_else(|| Fault::NotNow("a new leader has yet to replay its part of the round".into()))
        };
        let sent = leaders.into_iter().map(sent_by).collect::<Result<Vec<_>, _>>()?;
        let mut skip = skip as usize;
        let shares = sent.iter().flat_map(|sent| {
            let rest = &sent[sent.partition_point(|(address, _)| address < prefix.addresses().start())..];
            let share = &rest[..rest.partition_point(|(address, _)| prefix.contains(address))];
            let skipped = skip.min(share.len());
            skip -= skipped;
            &share[skipped..]
        });
        let mut theirs = shares.copied();
        Ok(Pulled { changes: theirs.by_ref().take(CHANGES_PER_MESSAGE).collect(), more: theirs.next().is_some() })
    }
}
