//! Postponements that last until they are withdrawn, or their connection closes.
//!
//! A gateway forgets a postponement after a few seconds, and on a slow link the next may take longer to arrive. So the
//! server repeats the last while the next is overdue, and the client says when there will be no next. A client that is
//! frozen sends nothing at all, and is waited for only briefly.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridvault_api::Gateway;
use gridvault_block::Epoch;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

/// A backup postpones again one second after each reply.
const WITHDRAW_AFTER: Duration = Duration::from_secs(2);
/// Long enough for a withdrawal to cross a quick link, and less than a gateway remembers a postponement.
const REPEAT_AFTER: Duration = Duration::from_millis(2500);
/// A connection on which no byte has arrived for this long postpones nothing, until one does.
const FROZEN_AFTER: Duration = Duration::from_secs(25);

/// One end's tasks, by the epoch of the receipts that they concern.
#[derive(Default)]
pub struct Postponing(Mutex<BTreeMap<Epoch, AbortOnDropHandle<()>>>);

impl Postponing {
    /// At the server: postpones for `oldest` again and again, until that has expired. `received` counts the connection's bytes.
    pub fn repeat(&self, oldest: Epoch, gateway: Arc<dyn Gateway>, received: impl Fn() -> u64 + Send + 'static) {
        self.start(oldest, async move {
            let (mut bytes, mut heard) = (received(), Instant::now());
            loop {
                sleep(REPEAT_AFTER).await;
                if std::mem::replace(&mut bytes, received()) != bytes {
                    heard = Instant::now();
                } else if heard.elapsed() >= FROZEN_AFTER {
                    continue;
                }
                match gateway.postpone(oldest).await {
                    Ok(epoch) if epoch.honours(oldest) => {}
                    Err(error) if error.is_retryable() => {}
                    _ => return,
                }
            }
        });
    }

    /// At the client: runs `withdrawal`, unless `oldest` is postponed for again soon.
    pub fn withdraw_soon(&self, oldest: Epoch, withdrawal: impl Future<Output = ()> + Send + 'static) {
        self.start(oldest, async {
            sleep(WITHDRAW_AFTER).await;
            withdrawal.await;
        });
    }

    pub fn cancel(&self, oldest: Epoch) {
        self.0.lock().remove(&oldest);
    }

    fn start(&self, oldest: Epoch, task: impl Future<Output = ()> + Send + 'static) {
        // A call may be dropped while its runtime shuts down.
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        let mut tasks = self.0.lock();
        tasks.retain(|_, task| !task.is_finished());
        tasks.insert(oldest, AbortOnDropHandle::new(runtime.spawn(task)));
    }
}
