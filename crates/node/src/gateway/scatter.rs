//! Scatter-gather for a call about many blocks: each leader is sent its share of the blocks, all in parallel. A share
//! that fails is retried on its own, and waits for no other.

use std::sync::Arc;

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_api::{Error, Result};
use gridvault_block::Address;
use gridvault_protocol::{
    map::{Leader, Map, Supernode},
    prefix::Prefix,
};
use gridvault_wire::{Fault, Request};
use tokio_util::sync::CancellationToken;

use super::{
    retries::Retries,
    router::{Router, by_supernode, supernode_of},
};

/// How one attempt at a share has ended, unless it has failed for good.
enum Attempt<'a, A> {
    Answered(Vec<A>),
    Again(Retries<'a>),
}

/// Returns the answers in the order of `items`.
pub async fn scatter<T: Clone, A, R: Request<Reply = Vec<A>>>(
    router: &Router,
    items: &[T],
    address: impl Fn(&T) -> Address,
    request: impl Fn(Leader, Vec<T>) -> R,
) -> Result<Vec<A>> {
    scatter_noting(router, items, address, request, |_, _| {}, &CancellationToken::new()).await
}

/// Like [`scatter`], and tells `note` of each attempt at a supernode whether it succeeded. It begins no further
/// attempt once the client has `hung_up`.
///
/// Returns only when every share has ended, even after an error, so that no leader is left with work that the caller
/// no longer accounts for.
pub async fn scatter_noting<'a, T: Clone, A, R: Request<Reply = Vec<A>>>(
    router: &'a Router,
    items: &[T],
    address: impl Fn(&T) -> Address,
    request: impl Fn(Leader, Vec<T>) -> R,
    note: impl Fn(Prefix, bool),
    hung_up: &CancellationToken,
) -> Result<Vec<A>> {
    let (address, request, note) = (&address, &request, &note);
    let attempt = |map: Arc<Map>, indexes: Vec<usize>, mut retries: Retries<'a>| async move {
        let supernode = supernode_of(&map, &address(&items[indexes[0]]))?;
        let share = indexes.iter().map(|&index| items[index].clone()).collect();
        let reply = router.ask_leader(supernode, |leader| request(leader, share)).await;
        note(supernode.prefix, reply.is_ok());
        match reply {
            Ok(answers) if answers.len() == indexes.len() => return Ok((indexes, Attempt::Answered(answers))),
            Ok(_) => return Err(Fault::Malformed("it does not answer each question".into()).into()),
            Err(Error::Unavailable(_)) if has_successor(router, supernode) && retries.start_afresh() => {}
            Err(error) => {
                if has_only_waited_its_turn(router, supernode, &retries) {
                    retries.start_afresh();
                }
                retries.pause(error).await?;
            }
        }
        Ok((indexes, Attempt::Again(retries)))
    };
    let divide = |indexes: Vec<usize>, retries: Retries<'a>| {
        let map = router.map.current()?;
        let shares = by_supernode(&map, indexes.into_iter().map(|index| (index, address(&items[index]))))?;
        Ok(Vec::from_iter(shares.into_iter().map(|(_, indexes)| attempt(map.clone(), indexes, retries.clone()))))
    };

    let mut answers: Vec<Option<A>> = items.iter().map(|_| None).collect();
    let mut attempts =
        FuturesUnordered::from_iter(divide(Vec::from_iter(0..items.len()), router.retries().for_a_leader())?);
    let mut errors: Vec<Error> = Vec::new();
    while let Some(outcome) = attempts.next().await {
        match outcome {
            Ok((indexes, Attempt::Answered(share))) => {
                indexes.into_iter().zip(share).for_each(|(index, answer)| answers[index] = Some(answer));
            }
            Ok(_) if hung_up.is_cancelled() => errors.push(Error::Unavailable("the client has hung up".into())),
            Ok((indexes, Attempt::Again(retries))) if errors.is_empty() => {
                errors.extend(divide(indexes, retries).map(|shares| attempts.extend(shares)).err());
            }
            Ok(_) => {}
            Err(error) => errors.push(error),
        }
    }
    match errors.into_iter().min_by_key(|error| (error.is_retryable(), *error != Error::Full)) {
        Some(worst) => Err(worst),
        None => Ok(answers.into_iter().flatten().collect()),
    }
}

/// Whether the supernode has split, or begun a new term whose leader this gateway can reach.
///
/// A change of term is not this gateway's fault, and in a growing grid some term is always ending, so a client that
/// started again elsewhere would do no better. But resending to an unreachable leader would only repeat the wait.
pub fn has_successor(router: &Router, asked: &Supernode) -> bool {
    let is_new = |now: &Supernode| now.term != asked.term && !is_leader_unreachable(router, now);
    router.map.current().is_ok_and(|newest| newest.supernodes.get(&asked.prefix).is_none_or(is_new))
}

/// A first attempt may have waited its turn for longer than retries last. That is no reason to have the client send
/// everything again, unless this gateway may be cut off, and so have a stale map.
pub fn has_only_waited_its_turn(router: &Router, asked: &Supernode, retries: &Retries) -> bool {
    retries.is_first() && !is_leader_unreachable(router, asked) && router.coordinators.active().is_some()
}

fn is_leader_unreachable(router: &Router, supernode: &Supernode) -> bool {
    router.rpc.shunned.contains(supernode.leading_slot().owner.node)
}
