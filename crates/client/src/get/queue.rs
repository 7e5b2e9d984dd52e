//! A read's wait at a busy grid: first for its turn at the gateway, and then for the disks and links behind that.

use std::time::Duration;

use gridvault_api::{self as api, AdmitOutcome, Gateway, ReadIntent};
use tokio::time::sleep;

use crate::progress::Counter;

/// A client tries another gateway once it has been told this many times in a row that the queue stands still.
const MAX_STALLS: usize = 5;
/// How often the gateway is asked about a read that takes long.
const ASK_EVERY: Duration = Duration::from_secs(2);

/// The signs of progress that a gateway has given for one call.
#[derive(Default)]
pub(crate) struct Moves {
    pub before_turn: Counter,
    /// These may be the read's own fragments, which are of no use if it then fails.
    pub after_turn: Counter,
}

/// Returns once the gateway has room for the read. Counts the `moves` of the queue meanwhile.
pub(crate) async fn wait_for_turn(gateway: &dyn Gateway, intent: ReadIntent, moves: &Moves) -> api::Result<()> {
    let mut stalls = 0;
    while stalls < MAX_STALLS {
        match gateway.admit_read(intent).await? {
            AdmitOutcome::Granted => return Ok(()),
            AdmitOutcome::Queued => {
                moves.before_turn.add(1);
                stalls = 0;
            }
            AdmitOutcome::Stalled => stalls += 1,
        }
    }
    Err(api::Error::Unavailable("a read is waiting for its turn behind others that are not finishing".into()))
}

/// Runs `read`. If it takes long, counts the `moves` of the queues that it waits in.
pub(crate) async fn follow<T>(gateway: &dyn Gateway, read: impl Future<Output = T>, moves: &Moves) -> T {
    let watch = async {
        loop {
            sleep(ASK_EVERY).await;
            moves.after_turn.add(u64::from(gateway.reads_are_moving().await == Ok(true)));
        }
    };
    tokio::select! {
        biased;
        outcome = read => outcome,
        never = watch => never,
    }
}
