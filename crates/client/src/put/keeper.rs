//! Keeps a backup's receipts alive (R14), whatever its input and its writes are doing.

use gridvault_api::MAX_ADDRESSES;
use gridvault_block::{Epoch, Receipt};
use tokio::{sync::Notify, time::sleep};

use super::ledger::Ledger;
use crate::{
    Client, Error, Result,
    session::{POSTPONE_EVERY, Session, one_each},
};

/// Returns only if the backup can no longer succeed.
pub(super) async fn keep(client: &Client, ledger: &Ledger) -> Error {
    // In a session of its own, because being kept alive is not progress.
    let session = Session::new(client);
    let postponed = Notify::new();
    let postponing = async {
        loop {
            let recorded = ledger.next_record();
            match ledger.oldest() {
                Some(oldest) => {
                    if let Err(revoked) = session.postpone(oldest).await {
                        return revoked;
                    }
                    postponed.notify_one();
                    sleep(POSTPONE_EVERY).await;
                }
                None => recorded.await,
            }
        }
    };
    // Apart from the postponing, which matters most just when a renewal is slow.
    let renewing = async {
        loop {
            postponed.notified().await;
            match renew_all(&session, ledger).await {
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

async fn renew_all(session: &Session, ledger: &Ledger) -> Result<()> {
    let mut old = ledger.older_than(session.client.gateways.epoch());
    // One expired receipt fails a whole request, so each epoch's go by themselves.
    old.sort_by_key(|receipt| receipt.epoch);
    let requests = old.chunk_by(|a, b| a.epoch == b.epoch).flat_map(|same| same.chunks(MAX_ADDRESSES));
    for receipts in requests.collect::<Vec<_>>() {
        match session.call(|gateway| async move { gateway.renew(receipts.to_vec()).await }).await {
            Ok(renewed) => ledger.record(renewed),
            Err(error) if error.is_expired() => ask_again(session, ledger, receipts).await?,
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Blocks outlive their receipts for a while, and for ever if another backup shares them.
async fn ask_again(session: &Session, ledger: &Ledger, expired: &[Receipt]) -> Result<()> {
    let addresses = || expired.iter().map(|receipt| receipt.address).collect();
    let query = session.call(|gateway| async move { one_each(expired.len(), gateway.query(addresses()).await?) });
    ledger.record(query.await?.into_iter().flatten());
    // A leaf may still be at hand, and is left to whoever needs it. What lay under a pointer block is long gone, and
    // it is better to say so now than after reading the rest of the stream.
    let gone = ledger.older_than(expired.first().map_or(Epoch::default(), |receipt| receipt.epoch.next()));
    if gone.iter().any(|receipt| receipt.subtree.height > 0 && expired.contains(receipt)) {
        return Err(Error::EXPIRED);
    }
    ledger.discard(expired);
    Ok(())
}
