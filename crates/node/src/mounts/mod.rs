//! Looks after each of a node's drives: mounts its disk, and mounts it again whenever its [`Life`] calls for that.

mod alias;
mod giving_up;
mod own_grid;
mod review;
mod start;

use std::{
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use gridvault_api::FailedFolder;
use gridvault_platform::Drive;
use gridvault_protocol::{invariant, status::hangs};
use tokio::time::Instant;

use crate::{
    Node,
    peer::{Peer, Recovered},
    store::{Event, FileName, Life, Reason},
};

const REMOUNT_EVERY: Duration = Duration::from_secs(2);
/// A mount reads all the disk's logs. So the pause after one is at least this many times as long as it took.
const PAUSE_PER_MOUNT: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// How often a disk tries to read, or to free, its unread segments. A bad sector may take seconds to fail.
const REVIEW_EVERY: Duration = Duration::from_secs(15);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const NO_DISK_THERE: &str =
    "the folder is missing or blank; is its drive mounted? For a new drive, run `gridvault disk init` on it";

impl Node {
    pub fn has_a_disk(&self) -> bool {
        !self.peers.read().is_empty()
    }

    /// The folders whose disks are absent, have failed or hang.
    pub(crate) fn failed_folders(&self) -> Vec<FailedFolder> {
        let mut reasons = self.absent_disks.lock().clone();
        for Peer { store, .. } in self.peers.read().iter().map(Arc::as_ref) {
            let hang = || hangs(&store.report()).then(|| "its reads or its writes hang".to_owned());
            let mute = || store.report().timing.answers_no_read.then(|| "it answers no read".to_owned());
            let reason = store.volume.failure().map(io::Error::to_string).or_else(hang).or_else(mute);
            reasons.extend(reason.map(|reason| (store.disk.label(), reason)));
        }
        reasons.into_iter().map(|(folder, reason)| FailedFolder { folder, reason }).collect()
    }

    async fn look_after(self: Arc<Self>, drive: Arc<dyn Drive>, mut outcome: io::Result<Arc<Peer>>) {
        let (mut life, mut began) = (Life::UNTRIED, Instant::now());
        loop {
            match outcome {
                Ok(peer) => return self.keep_mounted(peer).await,
                Err(error) => life = life.after(Event::NotMounted(Reason::for_failed_mount(&error))),
            }
            let pause = match life.stopped() {
                Some(Reason::Lasting) => return,
                // The disk has spent its time asking the others, and they may be back at any moment.
                Some(Reason::Unreadable(_)) => Duration::ZERO,
                _ => pause_after(began),
            };
            tokio::time::sleep(pause.max(REMOUNT_EVERY)).await;
            began = Instant::now();
            outcome = self.take_in(&*drive, self.mount(self.read(&*drive).await).await).await;
        }
    }

    async fn read(&self, drive: &dyn Drive) -> io::Result<Recovered> {
        Recovered::read(self, drive.open().await?, None).await
    }

    /// Makes a disk that has been mounted one of the node's peers, or notes why it stays absent.
    async fn take_in(&self, drive: &dyn Drive, mounted: io::Result<Arc<Peer>>) -> io::Result<Arc<Peer>> {
        let error = match mounted {
            Ok(copy) if self.has_mounted(&copy) => {
                copy.unmount().await;
                io::Error::new(ErrorKind::AlreadyExists, "it is a copy of another disk")
            }
            Ok(peer) => {
                self.peers.write().push(peer.clone());
                self.disk_mounted.notify_one();
                if self.absent_disks.lock().remove(&drive.label()).is_some() {
                    tracing::info!(disk = drive.label(), "a disk that was absent is in use");
                }
                return Ok(peer);
            }
            Err(error) if error.kind() == ErrorKind::NotFound => io::Error::new(error.kind(), NO_DISK_THERE),
            Err(error) => error,
        };
        self.note_absence(drive, &error.to_string());
        Err(error)
    }

    fn note_absence(&self, drive: &dyn Drive, why: &str) {
        if self.absent_disks.lock().insert(drive.label(), why.into()).as_deref() != Some(why) {
            tracing::error!("cannot use the disk at {}: {why}", drive.label());
        }
    }

    async fn keep_mounted(&self, mut peer: Arc<Peer>) {
        let (mut paused_until, mut next_review, mut has_given_up) = (Instant::now(), Instant::now(), false);
        loop {
            tokio::time::sleep(REMOUNT_EVERY).await;
            let (began, volume) = (Instant::now(), peer.store.volume.clone());
            let is_paused = began < paused_until;
            // The pause bounds the work of mounts that fail again, so it need not delay the first that gives up.
            let give_up = match volume.life().unreadable() {
                Some(file) if !(is_paused && has_given_up) && self.may_give_up(&peer, file).await => Some(file),
                _ if is_paused => continue,
                _ => None,
            };
            if volume.life().stopped().is_none() {
                self.renew_if_locked_out(&peer).await;
                if began >= next_review {
                    self.review_kept_files(&peer).await;
                    next_review = Instant::now() + REVIEW_EVERY;
                }
            }
            let is_due = match volume.life().stopped() {
                None | Some(Reason::Full) => false,
                Some(Reason::Passing) => true,
                Some(Reason::Unreadable(file)) => give_up.is_some() || peer.store.may_read_again(file).await,
                Some(Reason::Lasting) => return self.offer_whenever_needed(&peer).await,
            };
            if is_due {
                self.remount(&mut peer, give_up).await;
            }
            (paused_until, has_given_up) = (Instant::now() + pause_after(began), give_up.is_some());
        }
    }

    /// If the new mount fails, the old one goes on serving reads.
    async fn remount(&self, peer: &mut Arc<Peer>, give_up: Option<FileName>) {
        invariant!("R4", peer.store.volume.life().stopped().is_some(), "two mounts would change one disk's files");
        peer.unmount().await;
        match self.mount(Recovered::read(self, peer.store.disk.clone(), give_up).await).await {
            Ok(new) => {
                let old = std::mem::replace(peer, new);
                self.peers.write().iter_mut().filter(|it| Arc::ptr_eq(it, &old)).for_each(|it| *it = peer.clone());
            }
            Err(error) => {
                tracing::error!("cannot use the disk at {}: {error}", peer.store.disk.label());
                // The status must learn if the shortage stops reads too.
                drop(peer.store.run(|volume| Ok(volume.answers_reads())).await);
            }
        }
    }

    /// Fails with `WouldBlock` for a disk that cannot read its identity, and may not be given a new one yet.
    async fn mount(&self, recovered: io::Result<Recovered>) -> io::Result<Arc<Peer>> {
        let peer = Peer::mount(self, self.unless_foreign(recovered?).await?).await;
        if peer.store.volume.life().unreadable() != Some(FileName::Identity) {
            return Ok(peer);
        }
        peer.unmount().await;
        if !self.may_give_up(&peer, FileName::Identity).await {
            let reason = "it cannot read its identity, and waits until enough other disks work";
            return Err(io::Error::new(ErrorKind::WouldBlock, reason));
        }
        let renamed = Recovered::read(self, peer.store.disk.clone(), Some(FileName::Identity)).await?;
        Ok(Peer::mount(self, self.unless_foreign(renamed).await?).await)
    }

    fn has_mounted(&self, disk: &Peer) -> bool {
        self.peers.read().iter().any(|other| other.store.id == disk.store.id)
    }
}

fn pause_after(began: Instant) -> Duration {
    (PAUSE_PER_MOUNT * began.elapsed()).min(LONGEST_PAUSE)
}
