//! Scatter-gather for a call about many blocks: each leader is sent its share of the blocks, all in parallel. Each
//! further pass resends only the shares that failed.

use std::time::Duration;

use futures::future::join_all;
use gridvault_api::{Error, Result, TRANSFER_TIMEOUT};
use gridvault_block::Address;
use gridvault_protocol::map::{Leader, Map, Supernode};
use gridvault_wire::{Fault, Request};
use tokio::time::Instant;

use super::router::{Router, by_supernode};

/// How long after the last progress a share is still resent to a new leader. Later than this the client may have gone,
/// and blocks written for it would only be garbage.
const FOLLOW_FOR: Duration = Duration::from_secs(5);
/// Every client waits at least this long. In an older call, a pass counts as progress only if replies were still
/// arriving near its end.
const MIN_CLIENT_TIMEOUT: Duration = Duration::from_secs(15);

/// The items sent to one leader in one pass, and the leader's reply.
struct Share<'a, A> {
    supernode: &'a Supernode,
    indexes: Vec<usize>,
    reply: Result<Vec<A>>,
    replied: Instant,
}

/// Returns the answers in the order of `items`.
pub async fn scatter<T: Clone, A, R: Request<Reply = Vec<A>>>(
    router: &Router,
    items: &[T],
    address: impl Fn(&T) -> Address,
    request: impl Fn(Leader, Vec<T>) -> R,
) -> Result<Vec<A>> {
    let mut answers: Vec<Option<A>> = items.iter().map(|_| None).collect();
    let (mut retries, began) = (router.retries(), Instant::now());
    loop {
        let map = router.map.current()?;
        let open = (0..items.len()).filter(|&index| answers[index].is_none());
        let groups = by_supernode(&map, open.map(|index| (index, address(&items[index]))))?;
        if groups.is_empty() {
            return Ok(answers.into_iter().flatten().collect());
        }
        let mut asks = Vec::new();
        for (supernode, indexes) in groups {
            let share = indexes.iter().map(|&index| items[index].clone()).collect();
            let reply = router.ask_leader(supernode, |leader| request(leader, share));
            asks.push(async move { Share { supernode, indexes, reply: reply.await, replied: Instant::now() } });
        }
        let shares = join_all(asks).await;
        if is_progress(router, &shares, began) {
            retries.note_progress();
        }
        let may_follow = retries.time_without_progress() < FOLLOW_FOR;
        if let Some(error) = take_replies(router, shares, &mut answers, may_follow)? {
            retries.pause(error).await?;
        }
    }
}

/// Whether a pass restarts the retry timer. In a saturated grid, one pass takes longer than all the time allowed for
/// retries. If most shares got through and no leader is unreachable, the rest are worth retrying here, since the
/// client would otherwise resend everything.
fn is_progress<A>(router: &Router, shares: &[Share<A>], began: Instant) -> bool {
    let failed = || shares.iter().filter(|share| share.reply.is_err());
    let is_fresh = |share: &Share<A>| share.reply.is_ok() && share.replied.elapsed() < FOLLOW_FOR;
    failed().count() * 2 < shares.len()
            && !failed().any(|share| is_leader_unreachable(router, share.supernode))
            // Without a coordinator the map may be stale, and the failing leader may be this node, long since replaced.
            && router.coordinators.active().is_some()
            && began.elapsed() < if shares.iter().any(is_fresh) { TRANSFER_TIMEOUT } else { MIN_CLIENT_TIMEOUT }
}

/// Stores the successful replies in `answers`. Fails on an error that cannot be retried. Otherwise returns the worst
/// error that calls for a backoff, if any.
fn take_replies<A>(
    router: &Router,
    shares: Vec<Share<A>>,
    answers: &mut [Option<A>],
    may_follow: bool,
) -> Result<Option<Error>> {
    let (newest, mut worst) = (router.map.current()?, None);
    for Share { supernode, indexes, reply, .. } in shares {
        match reply {
            Ok(reply) if reply.len() != indexes.len() => {
                return Err(Fault::Malformed("it does not answer each question".into()).into());
            }
            Ok(reply) => indexes.into_iter().zip(reply).for_each(|(index, answer)| answers[index] = Some(answer)),
            // A change of term is not this gateway's fault, so the share goes to the successor without a pause. In a
            // growing grid some term is always ending, so a client that started again elsewhere would do no better.
            Err(Error::Unavailable(_)) if may_follow && has_successor(router, &newest, supernode) => continue,
            Err(error) if error.is_retryable() => worst = worst.filter(|it| *it == Error::Full).or(Some(error)),
            Err(error) => return Err(error),
        }
    }
    Ok(worst)
}

/// Whether the supernode has split, or begun a new term whose leader this gateway can reach. Resending to an
/// unreachable leader would only repeat the wait.
fn has_successor(router: &Router, newest: &Map, asked: &Supernode) -> bool {
    newest.supernodes.get(&asked.prefix).is_none_or(|now| now.term != asked.term && !is_leader_unreachable(router, now))
}

fn is_leader_unreachable(router: &Router, supernode: &Supernode) -> bool {
    router.rpc.shunned.contains(supernode.leading_slot().owner.node)
}
