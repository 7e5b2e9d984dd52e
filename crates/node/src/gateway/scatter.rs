//! A call for many blocks: each leader is sent its share, and in each further pass only what has failed.

use std::time::Duration;

use futures::future::join_all;
use gridvault_api::{Error, Result, TRANSFER_TIMEOUT};
use gridvault_block::Address;
use gridvault_protocol::map::{Leader, Map, Supernode};
use gridvault_wire::{Fault, Request};
use tokio::time::Instant;

use super::{Gateway, retries::Retries, route::by_supernode};

/// After so long without headway its caller may be long gone, and what was sent again would only be garbage.
const FOLLOW_FOR: Duration = Duration::from_secs(5);
/// Every client waits this long. A pass that takes longer is headway only if answers were still coming at its end.
const SURELY_AWAITED_FOR: Duration = Duration::from_secs(15);
/// A call for no more supernodes than this is seldom relayed. It is few packets, and someone may be in a hurry for it.
const MAX_DIRECT: usize = 8;

/// What came of asking one leader, in one pass.
struct Share<'a, A> {
    supernode: &'a Supernode,
    indexes: Vec<usize>,
    reply: Result<Vec<A>>,
    replied: Instant,
}

impl Gateway {
    /// Returns the answers in the order of `items`.
    pub(super) async fn scatter<T: Clone, A, R: Request<Reply = Vec<A>>>(
        &self,
        items: &[T],
        address: impl Fn(&T) -> Address,
        request: impl Fn(Leader, Vec<T>) -> R,
    ) -> Result<Vec<A>> {
        let mut answers: Vec<Option<A>> = items.iter().map(|_| None).collect();
        let (mut retries, began) = (Retries::new(self), Instant::now());
        loop {
            let map = self.map.current()?;
            let open = (0..items.len()).filter(|&index| answers[index].is_none());
            let groups = by_supernode(&map, open.map(|index| (index, address(&items[index]))))?;
            if groups.is_empty() {
                return Ok(answers.into_iter().flatten().collect());
            }
            let may_relay = groups.len() > MAX_DIRECT || self.relay.is_strained();
            let mut asks = Vec::new();
            for (supernode, indexes) in groups {
                let share = indexes.iter().map(|&index| items[index].clone()).collect();
                let reply = self.reach_leader(supernode, may_relay, |leader| request(leader, share));
                asks.push(async move { Share { supernode, indexes, reply: reply.await, replied: Instant::now() } });
            }
            let shares = join_all(asks).await;
            if self.is_headway(&shares, began) {
                retries.note_headway();
            }
            let may_follow = retries.time_without_headway() < FOLLOW_FOR;
            if let Some(error) = self.take_replies(shares, &mut answers, may_follow)? {
                retries.pause(error).await?;
            }
        }
    }

    /// In a saturated grid one pass outlasts all timeout. If most of it got through and no leader is out of reach, the
    /// rest is worth another try, or the client would send everything again.
    fn is_headway<A>(&self, shares: &[Share<A>], began: Instant) -> bool {
        let failed = || shares.iter().filter(|share| share.reply.is_err());
        let is_fresh = |share: &Share<A>| share.reply.is_ok() && share.replied.elapsed() < FOLLOW_FOR;
        failed().count() * 2 < shares.len()
            && !failed().any(|share| self.is_out_of_reach(share.supernode))
            // Otherwise the leader that fails may be this very node, long since replaced.
            && self.coordinators.active().is_some()
            && began.elapsed() < if shares.iter().any(is_fresh) { TRANSFER_TIMEOUT } else { SURELY_AWAITED_FOR }
    }

    /// Fails if a reply is a final error. Otherwise returns the worst of those that call for a pause.
    fn take_replies<A>(
        &self,
        shares: Vec<Share<A>>,
        answers: &mut [Option<A>],
        may_follow: bool,
    ) -> Result<Option<Error>> {
        let (newest, mut worst) = (self.map.current()?, None);
        for Share { supernode, indexes, reply, .. } in shares {
            match reply {
                Ok(reply) if reply.len() != indexes.len() => {
                    return Err(Fault::Malformed("it does not answer each question".into()).into());
                }
                Ok(reply) => indexes.into_iter().zip(reply).for_each(|(index, answer)| answers[index] = Some(answer)),
                // No fault of this gateway's, so the share goes to the heir at once. In a growing grid some term is
                // always ending, and a client that began again elsewhere would only meet the next.
                Err(Error::Unavailable(_)) if may_follow && self.has_heir(&newest, supernode) => continue,
                Err(error) if error.is_retryable() => worst = worst.filter(|it| *it == Error::Full).or(Some(error)),
                Err(error) => return Err(error),
            }
        }
        Ok(worst)
    }

    /// A leader that has stayed, and that this gateway cannot reach, would only be waited for all over again.
    fn has_heir(&self, newest: &Map, asked: &Supernode) -> bool {
        newest.supernodes.get(&asked.prefix).is_none_or(|now| now.term != asked.term && !self.is_out_of_reach(now))
    }

    fn is_out_of_reach(&self, supernode: &Supernode) -> bool {
        self.rpc.shunned.contains(supernode.leading_slot().owner.node)
    }
}
