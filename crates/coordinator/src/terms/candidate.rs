//! R5, up to the compare-and-swap: fence a term's disks, choose its end, and make that durable.

use std::time::Duration;

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use gridvault_protocol::{
    SLOTS,
    map::{Holder, Position, Slot, Supernode},
    steering::{Ending, Fenced},
};
use gridvault_wire::{
    Fault, Request, ask,
    control::{Adopt, Fence},
};
use tokio::time::{Instant, timeout_at};

use crate::shared::Shared;

const FENCE_PATIENCE: Duration = Duration::from_secs(3);
/// Adopting may mean copying a checkpoint.
const ADOPT_PATIENCE: Duration = Duration::from_secs(20);
/// Once 9 are fenced, the others get this long. If the leader is among them, it has nothing to take back.
const GRACE: Duration = Duration::from_millis(100);

/// Where the term ends, once that may be recorded. `slow` slots are asked too, but not waited for.
///
/// A term that is being handed over comes first: the answer is then where the supernode's predecessor ends.
pub async fn end(shared: &Shared, supernode: &Supernode, slow: &[u8]) -> Option<Position> {
    let (closing, predecessor) = (supernode.start, supernode.predecessor.as_ref().map(|before| before.supernode()));
    let supernode = predecessor.as_ref().unwrap_or(supernode);
    let map = shared.map();
    let (ending, prefix, term) = (Ending::of(&map, supernode), supernode.prefix, supernode.term);
    let outlook = shared.watch.lock().outlook_on(&map, supernode);
    let owner = |index: usize| supernode.slots[index].owner;

    let patience = FENCE_PATIENCE * shared.watch.lock().slack.factor().into();
    let mut unheard: Vec<usize> = (0..SLOTS).filter(|index| outlook.disk(owner(*index)).is_some()).collect();
    let mut calls: FuturesUnordered<BoxFuture<Answer>> = FuturesUnordered::new();
    for &index in &unheard {
        let fence = call(shared, owner(index), Fence { holder: owner(index), prefix, term }, patience);
        calls.push(fence.map(move |last| Answer::Fenced(index, last)).boxed());
    }

    let (mut fenced, mut answers, mut grace_ends) = (Vec::new(), Vec::new(), None);
    while answers.len() < ending.quorum || unheard.iter().any(|index| !slow.contains(&(*index as u8))) {
        let answer = if answers.len() < ending.quorum {
            calls.next().await
        } else {
            timeout_at(*grace_ends.get_or_insert(Instant::now() + GRACE), calls.next()).await.ok().flatten()
        };
        let Some(Answer::Fenced(index, last)) = answer else { break };
        unheard.retain(|other| *other != index);
        if predecessor.is_some() && last.is_some_and(|last| last.term > term) {
            // The next term has written a batch, so all its peers had joined it, and hold the closing one.
            return Some(closing);
        }
        if let Some(last) = last {
            fenced.push(owner(index));
            answers.push(Fenced { last, same_mount: outlook.serves(&supernode.slots[index]) });
        }
    }
    let end = ending.end(&answers)?;

    let mut holders: Vec<Holder> = supernode.slots.iter().flat_map(Slot::holders).collect();
    holders.retain(|holder| !map.is_forgotten(*holder));
    holders.sort_by_key(|holder| {
        let has_it = fenced.iter().zip(&answers).any(|(other, answer)| other == holder && answer.last >= end);
        (!has_it, !fenced.contains(holder), !outlook.is_up(holder.node))
    });
    let sources: Vec<_> =
        holders.into_iter().filter_map(|holder| Some((holder, map.endpoint(holder.node)?.to_string()))).collect();
    let adopt = |holder| {
        let adopt = Adopt { holder, prefix, term, end, sources: sources.clone() };
        call(shared, holder, adopt, ADOPT_PATIENCE).map(|done| Answer::Adopted(done.is_some())).boxed()
    };
    calls.extend(fenced.into_iter().map(adopt));
    let mut adopted = 0;
    while !ending.is_durable(adopted, calls.len()) {
        match calls.next().await? {
            // Too late to have a say in the end, but it can still help to keep it.
            Answer::Fenced(index, last) => calls.extend(last.map(|_| adopt(owner(index)))),
            Answer::Adopted(done) => adopted += usize::from(done),
        }
    }
    Some(end)
}

enum Answer {
    Fenced(usize, Option<Position>),
    Adopted(bool),
}

async fn call<R: Request>(shared: &Shared, holder: Holder, request: R, patience: Duration) -> Option<R::Reply> {
    let endpoint = shared.map().endpoint(holder.node)?.to_string();
    let reply = shared.unless_down(holder.node, ask(shared.network(), &endpoint, &request, patience)).await;
    let complain = |fault: &Fault| shared.coordinator.warn(format!("{endpoint} cannot help to end a term: {fault}"));
    reply.inspect_err(complain).ok()
}
