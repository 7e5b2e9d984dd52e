//! Fencing, the network part of a failover (R5): fence a quorum of a term's disks, choose where its log ends, and have
//! a quorum *adopt* that end by copying the log up to it. The main loop then records the end in the map.

use std::{ops::ControlFlow, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use gridvault_protocol::{
    QUORUM, SLOTS,
    map::{Cut, Holder, Map, Position, Slot, Supernode},
    placement::{Ending, Fenced, HealthView},
};
use gridvault_wire::{
    Fault, Request, ask,
    control::{Adopt, Fence, LogEnd},
};
use tokio::time::{Instant, timeout_at};

use crate::shared::Shared;

const FENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// Adopting may mean copying a checkpoint.
const ADOPT_TIMEOUT: Duration = Duration::from_secs(20);
/// Once 9 disks are fenced, the others get this long to answer. A leader's disk that is up and not slow gets the whole
/// timeout: it knows whether the last batch was acknowledged, whose blocks may otherwise have to be reexamined (R6).
const GRACE: Duration = Duration::from_millis(100);

/// Where a term has ended, and whether that may have cut off acknowledged batches.
#[derive(Clone, Copy)]
pub struct End {
    pub position: Position,
    pub cut: Option<Cut>,
    /// More of the disks have been mounted anew than may be old copies.
    pub follows_restarts: bool,
}

/// Why an attempt to end a term has failed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NotEnded {
    TooFewAnswers,
    /// Enough disks have answered, but they all lack a batch that was acknowledged.
    OldCopies,
}

/// Ends a term, and returns its end once that is durable on a quorum. The `slow` slots are fenced too, but not waited
/// for.
///
/// If a handover is unfinished, it is the supernode's predecessor that is ended.
pub async fn end(shared: &Shared, supernode: &Supernode, slow: &[u8]) -> Result<End, NotEnded> {
    let predecessor = supernode.predecessor.as_ref().map(|before| before.supernode());
    let (ended, map) = (predecessor.as_ref().unwrap_or(supernode), shared.map());
    let health_view = shared.watch.lock().health_view_on(&map, ended);
    let acknowledged = shared.watch.lock().acknowledged.for_ending(&map, ended.prefix, ended.term);
    let (ending, calls) = (Ending::of(&map, ended), FuturesUnordered::new());
    let mut attempt = Attempt { shared, map: &map, supernode: ended, health_view, ending, calls, fenced: Vec::new() };

    // If the next term has written a batch, all its peers had joined it, so they hold the closing batch.
    let has_closed = |last: Position| predecessor.is_some() && last.term > ended.term;
    if attempt.fence(slow, has_closed).await.is_break() {
        return Ok(End { position: supernode.start, cut: None, follows_restarts: false });
    }
    let answers = attempt.answers();
    let end = ending.end(&answers).ok_or(NotEnded::TooFewAnswers)?;
    // What an earlier term has acknowledged lies before the start, and `adopt` fails unless some disk has the start.
    let goes_back = acknowledged.term >= ended.term && end < acknowledged;
    if !goes_back && attempt.adopt(end).await {
        let follows_restarts = answers.iter().filter(|answer| !answer.same_mount).count() > SLOTS - QUORUM;
        return Ok(End { position: end, cut: ending.cut(&map, ended, &answers), follows_restarts });
    }
    if !goes_back && answers.iter().any(|answer| answer.last >= acknowledged) {
        return Err(NotEnded::TooFewAnswers);
    }
    gridvault_protocol::mark("a term whose disks all lack an acknowledged batch");
    let (prefix, Position { term, number }) = (ended.prefix, acknowledged);
    shared.coordinator.warn(format!(
        "{prefix:?} has acknowledged batch {number} of term {term}, which none of its disks has; they are old copies, \
         and the supernode waits for the originals"
    ));
    Err(NotEnded::OldCopies)
}

struct Attempt<'a> {
    shared: &'a Shared,
    map: &'a Map,
    supernode: &'a Supernode,
    health_view: HealthView,
    ending: Ending,
    /// Fences that are slow stay here while the others adopt the end.
    calls: FuturesUnordered<BoxFuture<'a, Answer>>,
    fenced: Vec<(Holder, Fenced)>,
}

enum Answer {
    /// A slot's index, and where its log ends if the fence succeeded.
    Fenced(usize, Option<LogEnd>),
    Adopted(bool),
}

impl Attempt<'_> {
    /// Fences the disks that are up, and collects answers until a quorum and the grace period have passed. Breaks off
    /// early at an answer for which `settles_it` holds.
    async fn fence(&mut self, slow: &[u8], settles_it: impl Fn(Position) -> bool) -> ControlFlow<()> {
        let &Supernode { prefix, term, ref slots, .. } = self.supernode;
        let timeout = self.shared.watch.lock().detector.latency().stretch(FENCE_TIMEOUT);
        let mut awaited: Vec<usize> =
            (0..SLOTS).filter(|at| self.health_view.disk(slots[*at].owner).is_some()).collect();
        for &index in &awaited {
            let holder = slots[index].owner;
            // A fence that is given up stays in the disk's queue, and its repeat would only lengthen that.
            let queue = self.health_view.disk(holder).map_or(Duration::ZERO, |disk| disk.timing.delay);
            let timeout = timeout + 2 * queue.min(ADOPT_TIMEOUT);
            let fence = call(self.shared, holder, Fence { holder, prefix, term }, timeout);
            self.calls.push(fence.map(move |last| Answer::Fenced(index, last)).boxed());
        }
        awaited.retain(|index| !slow.contains(&(*index as u8)));

        let (leader, mut grace_ends) = (usize::from(self.supernode.leader), None);
        while !self.has_quorum() || !awaited.is_empty() {
            let answer = if !self.has_quorum() {
                self.calls.next().await
            } else if awaited.contains(&leader) && !self.shared.watch.lock().detector.is_slow(slots[leader].owner) {
                let Ok(answer) = tokio::time::timeout(GRACE, self.calls.next()).await else { continue };
                answer
            } else {
                timeout_at(*grace_ends.get_or_insert(Instant::now() + GRACE), self.calls.next()).await.ok().flatten()
            };
            let Some(Answer::Fenced(index, last)) = answer else { break };
            awaited.retain(|other| *other != index);
            let Some(LogEnd { last, taken, may_be_longer }) = last else { continue };
            if settles_it(last) {
                return ControlFlow::Break(());
            }
            if may_be_longer {
                let node = self.map.endpoint(slots[index].owner.node).unwrap_or_default();
                self.shared.coordinator.warn(format!("{node} cannot read all of its log of {prefix:?}"));
            }
            let same_mount = self.health_view.serves(&slots[index]);
            self.fenced.push((slots[index].owner, Fenced { last, same_mount, taken, may_be_longer }));
        }
        ControlFlow::Continue(())
    }

    fn answers(&self) -> Vec<Fenced> {
        self.fenced.iter().map(|(_, answer)| *answer).collect()
    }

    fn has_quorum(&self) -> bool {
        self.fenced.len() >= self.ending.quorum && self.ending.are_enough_logs_read(&self.answers())
    }

    /// Has the fenced disks copy the log up to `end`. Returns whether enough of them then hold it.
    async fn adopt(mut self, end: Position) -> bool {
        let (shared, &Supernode { prefix, term, ref slots, .. }) = (self.shared, self.supernode);
        let sources = self.sources(end);
        let adopt = |holder| {
            let adopt = Adopt { holder, prefix, term, end, sources: sources.clone(), level: shared.map().level };
            call(shared, holder, adopt, ADOPT_TIMEOUT).map(|done| Answer::Adopted(done.is_some())).boxed()
        };
        self.calls.extend(self.fenced.iter().map(|(holder, _)| adopt(*holder)));
        let mut adopted = 0;
        while !self.ending.is_durable(end, adopted, self.calls.len()) {
            match self.calls.next().await {
                // This disk was fenced too late to affect the choice of the end, but it can still hold a copy.
                Some(Answer::Fenced(index, last)) => self.calls.extend(last.map(|_| adopt(slots[index].owner))),
                Some(Answer::Adopted(done)) => adopted += usize::from(done),
                None => return false,
            }
        }
        true
    }

    /// The disks that the log may be copied from, with their endpoints, the likeliest first.
    fn sources(&self, end: Position) -> Vec<(Holder, String)> {
        let mut holders: Vec<Holder> = self.supernode.slots.iter().flat_map(Slot::holders).collect();
        holders.retain(|holder| !self.map.is_forgotten(*holder));
        holders.sort_by_key(|holder| {
            let last = self.fenced.iter().find(|(other, _)| other == holder).map(|(_, answer)| answer.last);
            (last < Some(end), last.is_none(), !self.health_view.is_up(holder.node))
        });
        holders.into_iter().filter_map(|holder| Some((holder, self.map.endpoint(holder.node)?.to_string()))).collect()
    }
}

async fn call<R: Request>(shared: &Shared, holder: Holder, request: R, timeout: Duration) -> Option<R::Reply> {
    let endpoint = shared.map().endpoint(holder.node)?.to_string();
    let reply = shared.unless_down(holder.node, ask(shared.network(), &endpoint, &request, timeout)).await;
    let complain = |fault: &Fault| shared.coordinator.warn(format!("{endpoint} cannot help to end a term: {fault}"));
    reply.inspect_err(complain).ok()
}
