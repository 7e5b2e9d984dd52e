//! Postponements that last until they are withdrawn, or their connection closes.
//!
//! A gateway forgets a postponement after a few seconds, and on a slow link the next may take longer to arrive. So the
//! server repeats the last while the next is overdue, and the client says when there will be no next. A client that is
//! frozen holds up one epoch, for no longer than the coordinator allows.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridvault_api::Gateway;
use gridvault_block::Epoch;
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

/// A backup postpones again one second after each reply.
const WITHDRAW_AFTER: Duration = Duration::from_secs(2);
/// Long enough for a withdrawal to cross a quick link, and less than a gateway remembers a postponement.
const REPEAT_AFTER: Duration = Duration::from_millis(2500);

/// One end's tasks, by the epoch of the receipts that they concern.
#[derive(Default)]
pub struct Postponing(Mutex<BTreeMap<Epoch, AbortOnDropHandle<()>>>);

impl Postponing {
    /// At the server: postpones for `oldest` again and again, until that has expired.
    pub fn repeat(&self, oldest: Epoch, gateway: Arc<dyn Gateway>) {
        self.start(oldest, async move {
            loop {
                sleep(REPEAT_AFTER).await;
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
