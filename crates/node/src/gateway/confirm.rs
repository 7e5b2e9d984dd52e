//! Confirms the terms of all supernodes at once, for a listing (R7).
//!
//! If each leader asked its own peers, that would take 12 calls for each supernode. Here each node is asked once, about
//! all the slots that it owns.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use gridvault_protocol::{
    QUORUM, SLOTS,
    detector::timeouts::SILENT,
    map::{Map, NodeId, Supernode},
};
use gridvault_wire::peer::{ConfirmAll, Shard};

use super::router::Router;

const NODES_AT_ONCE: usize = 64;

/// How many of a supernode's peers have confirmed its term, and how many have refused or failed.
#[derive(Clone, Copy, Default)]
struct Votes {
    yes: usize,
    no: usize,
}

impl Votes {
    fn is_confirmed(self) -> bool {
        self.yes >= QUORUM
    }

    fn is_decided(self) -> bool {
        self.is_confirmed() || self.no > SLOTS - QUORUM
    }
}

/// The supernodes of `map` whose terms had not yet ended at some time after this call began. It waits for no node whose
/// answer would change nothing.
pub async fn confirmed_supernodes<'a>(router: &Router, map: &'a Map) -> Vec<&'a Supernode> {
    let supernodes: Vec<_> = map.supernodes.values().collect();
    let mut slots_by_node = BTreeMap::<NodeId, Vec<(u32, u8)>>::new();
    for (index, supernode) in (0..).zip(&supernodes) {
        for (number, slot) in (0..).zip(&supernode.slots) {
            slots_by_node.entry(slot.owner.node).or_default().push((index, number));
        }
    }
    let shard = |&(index, slot): &(u32, u8)| {
        let Supernode { prefix, term, ref slots, .. } = *supernodes[index as usize];
        Shard { holder: slots[usize::from(slot)].owner, prefix, term, slot }
    };
    let timeout = router.coordinators.stretched(SILENT);
    let ask = async |(node, slots): (NodeId, Vec<(u32, u8)>)| {
        let answer = router.rpc.ask(node, &ConfirmAll(slots.iter().map(shard).collect()), timeout).await;
        (slots, answer.unwrap_or_default())
    };
    let asks: Vec<_> = slots_by_node.into_iter().map(ask).collect();
    let mut answers = stream::iter(asks).buffer_unordered(NODES_AT_ONCE);

    let (mut votes, mut undecided) = (vec![Votes::default(); supernodes.len()], supernodes.len());
    while undecided > 0
        && let Some((slots, answer)) = answers.next().await
    {
        for (asked, (index, _)) in slots.into_iter().enumerate() {
            let votes = &mut votes[index as usize];
            if !votes.is_decided() {
                *if answer.get(asked) == Some(&true) { &mut votes.yes } else { &mut votes.no } += 1;
                undecided -= usize::from(votes.is_decided());
            }
        }
    }
    supernodes.iter().zip(votes).filter(|(_, votes)| votes.is_confirmed()).map(|(supernode, _)| *supernode).collect()
}
