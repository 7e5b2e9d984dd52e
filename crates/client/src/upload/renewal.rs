//! Keeps a running backup's receipts from expiring, so that garbage collection cannot remove its blocks before it has a
//! root.
//!
//! A receipt is valid in its own epoch and the next (R14). This task exchanges old receipts for new ones, even while
//! the backup's input or writes are stalled. It also asks the grid to postpone the next epoch until that is done.
//! Safety does not depend on the postponement: the grid refuses an expired receipt, so at worst the backup fails.

use gridvault_api::{Answer, MAX_ADDRESSES, QueryIntent};
use gridvault_block::{Epoch, Receipt};
use tokio::{sync::Notify, time::sleep};

use super::receipt_table::ReceiptTable;
use crate::{
    Client, Error, Result,
    session::{POSTPONE_EVERY, Session, check_answer_count},
};

/// While no gateway is found that hears a coordinator, only one postponement in this many looks for one. Most likely
/// none is active, and no epoch opens.
const SEARCH_EVERY: u64 = 4;

/// Runs for the whole backup. Returns only if the backup can no longer succeed.
pub(crate) async fn keep_receipts_valid(client: &Client, receipt_table: &ReceiptTable) -> Error {
    // Renewal has a session of its own, so that its successful calls do not reset the backup's progress timeout.
    let session = Session::new(client);
    let postponed = Notify::new();
    let postponing = async {
        let mut unheard = 0u64;
        loop {
            // This does not wait for the first receipt, by which time the link may be full of writes.
            let oldest = receipt_table.oldest().unwrap_or_else(|| client.gateways.epoch());
            let is_heard = match session.postpone(oldest).await {
                Ok(is_heard) => is_heard,
                Err(revoked) => return revoked,
            };
            postponed.notify_one();
            if is_heard {
                unheard = 0;
            } else {
                let is_due = unheard.is_multiple_of(SEARCH_EVERY);
                unheard = if is_due && session.postpone_elsewhere(oldest).await { 0 } else { unheard + 1 };
            }
            sleep(POSTPONE_EVERY).await;
        }
    };
    // Renewing runs concurrently with postponing, because postponing matters most when a renewal is slow.
    let renewing = async {
        loop {
            postponed.notified().await;
            match renew_all(&session, receipt_table).await {
                Ok(()) | Err(Error::TimedOut(_)) => {}
                Err(error) => return error,
            }
        }
    };
    tokio::select! {
        biased;
        error = renewing => error,
        error = postponing => error,
    }
}

async fn renew_all(session: &Session, receipt_table: &ReceiptTable) -> Result<()> {
    let mut old = receipt_table.older_than(session.client.gateways.epoch());
    // One expired receipt fails a whole request, so each request has the receipts of one epoch only.
    old.sort_by_key(|receipt| receipt.epoch);
    let requests = old.chunk_by(|a, b| a.epoch == b.epoch).flat_map(|same| same.chunks(MAX_ADDRESSES));
    for receipts in requests.collect::<Vec<_>>() {
        match session.call(|gateway| async move { gateway.renew(receipts.to_vec()).await }).await {
            Ok(renewed) => receipt_table.record(renewed),
            Err(error) if error.is_expired() => query_again(session, receipt_table, receipts).await?,
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Queries for the blocks of expired receipts. A block outlives its receipt for a while, and indefinitely if another
/// backup shares it.
async fn query_again(session: &Session, receipt_table: &ReceiptTable, expired: &[Receipt]) -> Result<()> {
    let addresses = || expired.iter().map(|receipt| receipt.address).collect();
    let query = session.call(|gateway| async move {
        check_answer_count(expired.len(), gateway.query(addresses(), QueryIntent::Find).await?)
    });
    receipt_table.record(query.await?.iter().filter_map(Answer::receipt).copied());
    // A missing leaf's data may still be in memory, so the task that needs it decides. The data under a missing pointer
    // block is long gone, so the backup fails now rather than after reading the rest of the stream.
    let gone = receipt_table.older_than(expired.first().map_or(Epoch::default(), |receipt| receipt.epoch.next()));
    let is_vital =
        |receipt: &Receipt| !receipt.subtree.height.is_leaf() && !receipt_table.is_optional(&receipt.address);
    if gone.iter().any(|receipt| is_vital(receipt) && expired.contains(receipt)) {
        return Err(Error::EXPIRED);
    }
    receipt_table.discard(expired);
    Ok(())
}
