//! Sparing a drive that is slow to fail. The bad sectors of lost blocks stay (R20), and each look at those blocks has 12
//! owners ask for them. That would hold up the drive's commits, and cost it its slots again and again.
//!
//! So reads of a container's proven bad sectors then fail without the device. One task goes on trying those in turn, and
//! the sparing ends as soon as any can be read. A client is told of a loss only on the device's own word.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::{ChainFile, FileName, SECTOR_BYTES, Store, Volume};

/// A drive whose reads fail sooner than this is not spared.
const SLOW_FAILURE: Duration = Duration::from_millis(250);
const LEAST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// The pause after a try is so many times as long as the try.
const PAUSE_FACTOR: u32 = 20;

#[derive(Default)]
pub(super) struct Sparing {
    is_on: AtomicBool,
    /// How many reads that must not be spared are under way.
    suspensions: AtomicUsize,
    began: Notify,
}

impl Volume {
    /// For when a job was late, and some read has failed meanwhile.
    pub(super) fn begin_sparing(&self) {
        if self.next_bad_sector(None, has_fragments).is_some() && !self.sparing.is_on.load(Relaxed) {
            self.sparing.began.notify_one();
        }
    }

    /// A failed disk has no commits to hold up, and its tasks may have ended.
    pub fn is_sparing(&self) -> bool {
        self.sparing.is_on.load(Relaxed) && self.failure().is_none()
    }

    /// Runs `read` on the device, whatever is known of its sectors.
    pub fn unspared<T>(&self, read: impl FnOnce() -> T) -> T {
        self.sparing.suspensions.fetch_add(1, Relaxed);
        let outcome = read();
        self.sparing.suspensions.fetch_sub(1, Relaxed);
        outcome
    }

    pub(super) fn spares(&self, name: FileName) -> bool {
        self.is_sparing()
            && self.sparing.suspensions.load(Relaxed) == 0
            && has_fragments(name)
            && self.has_bad_sectors(name)
    }

    pub(super) fn refuse_if_spared(&self, name: FileName, offset: u64, length: usize) -> io::Result<()> {
        match self.spares(name) && self.first_bad_sector(name, offset..offset.saturating_add(length as u64)).is_some() {
            true => Err(io::Error::other("the sector is known to be bad")),
            false => Ok(()),
        }
    }
}

impl Store {
    pub(super) async fn keep_trying_spared_sectors(self: Arc<Self>) {
        let mut last = None;
        loop {
            self.volume.sparing.began.notified().await;
            sleep(LEAST_PAUSE).await;
            while let Some((name, sector)) = self.volume.next_bad_sector(last, has_fragments) {
                let (began, offset) = (Instant::now(), sector * SECTOR_BYTES as u64);
                if self.run(move |volume| volume.files.read(&name.to_string(), offset, SECTOR_BYTES)).await.is_ok() {
                    self.volume.forget_bad_sector(name, sector);
                    break;
                }
                if began.elapsed() < SLOW_FAILURE {
                    break;
                }
                self.volume.sparing.is_on.store(true, Relaxed);
                last = Some((name, sector));
                sleep((PAUSE_FACTOR * began.elapsed()).clamp(LEAST_PAUSE, LONGEST_PAUSE)).await;
            }
            self.volume.sparing.is_on.store(false, Relaxed);
        }
    }
}

fn has_fragments(name: FileName) -> bool {
    matches!(name, FileName::Chain(_, ChainFile::Container(..) | ChainFile::Unread(..)))
}
