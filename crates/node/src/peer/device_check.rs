//! Showing that a disk still works, by an operation that began after the question came (R6, R10).

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join;
use gridvault_protocol::read_ration::{READ_EVERY, ReadRation};
use gridvault_wire::Fault;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore},
    time::{Instant, sleep_until, timeout},
};

use crate::{
    store::{Store, Volume},
    wait::{Asked, SharedCheck},
};

/// A stalled disk holds only this many questions, and turns the rest away.
const PLACES: usize = 256;
/// A roll call has a hard disk read once this long has passed since its last sync. Until then it waits for the next. A busy
/// one needs this long for one, and a read would cost it a seek.
const SYNC_WAIT: Duration = Duration::from_millis(150);
/// A disk that its clients keep busy is sure to sync soon, though its batches are long.
const SYNC_WAITS_OF_A_BUSY_DISK: u32 = 4;
/// A sync does not show that a disk answers reads.
const BUSY_DISK_READS_EVERY: Duration = Duration::from_secs(5);
/// A hard disk behind a controller's cache syncs as quickly as an SSD. It shows itself by so many slow reads in a row.
const SLOW_READS_OF_A_HARD_DISK: u64 = 8;
const SLOW_READ: Duration = Duration::from_millis(5);

pub struct DeviceCheck {
    store: Arc<Store>,
    places: Semaphore,
    reads: SharedCheck,
    read_begins: Notify,
    /// When the last read showed the disk to work. `None` if it did not.
    last_read: Mutex<Option<Instant>>,
    /// How many have been slow since the last quick one.
    slow_reads: AtomicU64,
    ration: Mutex<ReadRation>,
    started: Instant,
}

impl DeviceCheck {
    pub(super) fn new(store: &Arc<Store>) -> Self {
        let (reads, read_begins, last_read, slow_reads, ration) = Default::default();
        let (store, places, started) = (store.clone(), Semaphore::new(PLACES), Instant::now());
        Self { store, places, reads, read_begins, last_read, slow_reads, ration, started }
    }

    /// Succeeds if the disk has not failed, and answers a read that begins after the call. Writers wait for this, so it
    /// does not queue behind restores.
    pub async fn at_once(&self) -> Result<(), Fault> {
        let _place = self.places.try_acquire().map_err(|_| Fault::NotNow("the disk is stalled".into()))?;
        self.read_or_fail(self.reads.ask()).await
    }

    /// Like [`Self::at_once`], for a leader that vouches for blocks. While a node is away, or after a split, all leaders ask
    /// all the time. So a hard disk that backups keep busy answers by its next sync, as it does in a roll call.
    pub async fn by_sync_if_busy(&self) -> Result<(), Fault> {
        if self.store.is_arm_busy() && self.has_read_lately() {
            let _place = self.places.try_acquire().map_err(|_| Fault::NotNow("the disk is stalled".into()))?;
            let hope = SYNC_WAIT.saturating_sub(self.store.idle_for());
            if timeout(hope, self.syncs_and_has_its_files()).await == Ok(true) {
                gridvault_protocol::mark("a busy disk that attests by a sync");
                return Ok(());
            }
        }
        self.at_once().await
    }

    /// Like [`Self::at_once`], for a deletion. That needs a read, but can wait. So those who ask a hard disk that backups keep
    /// busy share two reads a second.
    pub async fn by_read_in_turn(&self) -> Result<(), Fault> {
        let _place = self.places.try_acquire().map_err(|_| Fault::NotNow("the disk is stalled".into()))?;
        let (asked, last) = (self.reads.ask(), *self.last_read.lock());
        if let Some(last) = last.filter(|_| self.store.is_arm_busy()) {
            sleep_until(last + READ_EVERY).await;
        }
        self.read_or_fail(asked).await
    }

    /// Like [`Self::at_once`], for a roll call. Any sync or check that a hard disk makes anyway answers it. Only if there
    /// is none does it read, as its [ration](ReadRation) allows. A disk that syncs and reads quickly reads at once.
    pub async fn in_turn(&self, is_for_one_backup: bool) -> bool {
        let Ok(_place) = self.places.try_acquire() else { return false };
        let (asked, read_begins) = (self.reads.ask(), self.read_begins.notified());
        if !self.store.is_hard_disk() && self.slow_reads.load(Relaxed) < SLOW_READS_OF_A_HARD_DISK {
            return self.read(asked).await;
        }
        let may_sync = self.has_read_lately();
        // Saved reads are for a backup that has the disk to itself.
        let is_busy = may_sync && self.store.is_busy();
        let is_for_one_backup = is_for_one_backup && !is_busy;
        let hope = if may_sync { SYNC_WAIT.saturating_sub(self.store.idle_for()) } else { Duration::ZERO };
        let hope = if is_busy { hope * SYNC_WAITS_OF_A_BUSY_DISK } else { hope };
        tokio::select! {
            biased;
            works = self.syncs_and_has_its_files(), if may_sync => return works,
            () = read_begins => {}
            () = self.until_granted(is_for_one_backup, hope) => {}
        }
        self.read(asked).await
    }

    fn has_read_lately(&self) -> bool {
        self.last_read.lock().is_some_and(|at| at.elapsed() < BUSY_DISK_READS_EVERY)
    }

    async fn read_or_fail(&self, asked: Asked) -> Result<(), Fault> {
        let works = self.read(asked).await;
        works.then_some(()).ok_or_else(|| Fault::NotNow("the disk has failed, or answers no read".into()))
    }

    async fn syncs_and_has_its_files(&self) -> bool {
        let ((), has_them) = join(self.store.next_sync(), self.store.run(|volume| Ok(volume.has_its_files()))).await;
        has_them == Ok(true) && self.store.volume.failure().is_none()
    }

    async fn until_granted(&self, is_for_one_backup: bool, hope: Duration) {
        let (waiting, came) = (PLACES - self.places.available_permits(), self.started.elapsed());
        let question = self.ration.lock().ask(is_for_one_backup, waiting, came);
        let take = || self.ration.lock().take(&question, came + hope, self.started.elapsed());
        while let Err(due) = take() {
            sleep_until(self.started + due).await;
        }
    }

    async fn read(&self, asked: Asked) -> bool {
        let read = |_| async {
            self.read_begins.notify_waiters();
            let began = Instant::now();
            let works = self.store.run(|volume: &Volume| Ok(volume.works())).await == Ok(true);
            let slow_reads = if began.elapsed() < SLOW_READ { 0 } else { self.slow_reads.load(Relaxed) + 1 };
            self.slow_reads.store(slow_reads, Relaxed);
            *self.last_read.lock() = works.then(Instant::now);
            works
        };
        self.reads.run_for(asked, read).await
    }
}
