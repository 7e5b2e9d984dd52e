//! The local storage engine of one mounted disk: its identity, its free space, and durable changes to its files.
//!
//! There are two ways to change a file durably. A small change is committed through the `journal`, a write-ahead log
//! with group commit. A large file is written under a temporary name, as a *draft*, and then *installed*: synced and
//! atomically renamed. A store knows nothing of terms or blocks.

mod bad_sectors;
mod ballast;
mod blocked;
mod edit;
mod generation;
mod identity;
mod journal;
mod name;
mod overlay;
mod set_aside;
mod space;
mod spill;
mod tails;
mod timing;
mod volume;

use std::{io, sync::Arc};

use gridvault_api::Pace;
use gridvault_platform::{Disk, Files, Host};
use gridvault_protocol::{
    limits::Limits,
    map::{DiskId, Mount},
    report::DiskReport,
};
use gridvault_wire::Fault;
use tokio::sync::{Mutex, RwLock, Semaphore, mpsc, oneshot};

pub use self::{
    bad_sectors::{SECTOR_BYTES, Salvaged, is_resource_exhaustion},
    edit::{DirectWrite, Edit},
    identity::{Promises, init_disk, read_identity},
    journal::{recall, replay, unread::recall_unread},
    name::{ChainFile, FileName},
    space::may_pass,
    volume::{Counters, MAX_WHOLE_BYTES, Reservation, Volume, copy_of},
};
use self::{
    journal::{Journal, Request, Unreplayed, overflow, unread},
    space::is_lack_of_space,
    timing::Timer,
};
use crate::tasks::Tasks;

const MAX_WAITING_COMMITS: usize = 1024;
/// The most long-running jobs at once: a quarter of the threads that a disk has.
const MAX_LONG_JOBS: usize = 4;
/// A large file is synced as it grows, because a single sync at its end would hold up the journal's for seconds.
const SYNC_EVERY_BYTES: u64 = 16 << 20;

/// What a mount does about bad sectors in the files that no other disk has: the identity, the promises and the journal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BadSectors {
    /// The disk opens as failed, and changes nothing, since the errors may pass (R11).
    Keep,
    /// The disk gets a new id, or is rolled back to the part of its journal that can be read (R8). The rest is set aside.
    GiveUp,
    /// The same if the disk still cannot read its identity. Under its old id, it has yet to be allowed a rollback.
    GiveUpIfNameless,
    /// Like `GiveUp`, and this file is first replaced by what can be read of it, since a bad sector has blocked a change.
    Unblock(FileName),
}

/// What a disk could not read, and has failed in order to [keep](BadSectors::Keep).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kept {
    /// The store's id is then made up, and must not be shown to the grid.
    Identity,
    PromiseOrJournal,
}

pub struct Store {
    pub id: DiskId,
    pub mount: Mount,
    pub volume: Arc<Volume>,
    pub disk: Arc<dyn Disk>,
    pub limits: Limits,
    pub kept: Option<Kept>,
    obstacles: unread::Obstacles,
    host: Arc<dyn Host>,
    capacity_bytes: u64,
    journal: mpsc::Sender<Request>,
    /// Every running job holds a read lock, so that [`Self::quiesce`] can wait for them all before a remount.
    jobs: Arc<RwLock<()>>,
    /// See [`Self::run_long`].
    long_jobs: Arc<Semaphore>,
    /// The value in the `generation` file. It is raised only after the file has been.
    generation: Mutex<u64>,
    timer: Timer,
}

impl Store {
    /// Deletes leftover drafts and replays the journal. If a write fails meanwhile, the store opens as overflowing or
    /// as failed, and can still be read. Also returns the promises that the disk's id was checked against.
    pub async fn open(
        tasks: &Tasks,
        disk: Arc<dyn Disk>,
        capacity_bytes: Option<u64>,
        limits: Limits,
        counters: Arc<Counters>,
        bad_sectors: BadSectors,
    ) -> io::Result<(Arc<Self>, Promises)> {
        let host = tasks.host.clone();
        let (files, label, fresh) = (disk.files(), disk.label(), DiskId(host.random()));
        let recover = move |_: &dyn Files| {
            files.reopen();
            let open = || Volume::open(files.clone(), counters.clone()).map(|volume| volume.labelled(&label));
            let mut volume = open()?;
            let known = read_identity(&volume)?;
            if known.is_none() && !identity::has_been_a_disk(&volume, &files.list()?)? {
                return Err(io::Error::new(io::ErrorKind::NotFound, "it is blank"));
            }
            let kept = match bad_sectors {
                BadSectors::GiveUp | BadSectors::Unblock(_) => None,
                BadSectors::GiveUpIfNameless if known.is_none() => None,
                _ => keep_what_is_unread(&volume, known, &limits)?,
            };
            if let BadSectors::Unblock(file) = bad_sectors {
                // If it fails, the disk is failed or blocked as before.
                drop(blocked::unblock(&volume, file, &limits));
            }
            let recovered =
                volume.drafts().try_for_each(|draft| volume.remove(draft)).and_then(|()| replay(&volume, &limits));
            let recovered = recovered.and_then(|()| unread::take_back(&volume, &limits));
            let (mut unreplayed, mut obstacles) = Default::default();
            match volume.failure().map(copy_of) {
                None => obstacles = recovered?,
                Some(failure) => {
                    files.reopen();
                    let (unreadable, blocked) = (volume.unreadable, volume.blocked);
                    volume = open()?;
                    (volume.unreadable, volume.blocked) = (unreadable, blocked);
                    unreplayed = do_without_replay(&volume, failure, &limits)?;
                    if volume.is_overflowing() {
                        obstacles = unread::untried(&volume);
                    }
                }
            }
            // The journal may have had a new id.
            let known = known.and(read_identity(&volume)?).or(known).or(kept.map(|_| fresh));
            let (id, promises) = identity::keep_or_renew(&volume, known, fresh)?;
            overflow::allocate(&volume, true);
            volume.adjust_ballast();
            if kept.is_none() && !volume.is_overflowing() && !volume.takes_commits(FileName::Draft(fresh.0)) {
                volume.overflow_if_possible();
            }
            io::Result::Ok((Mutex::new(generation::load(&volume)?), volume, id, promises, unreplayed, kept, obstacles))
        };
        let (generation, volume, id, promises, unreplayed, kept, obstacles) = disk.run(recover).await?;

        let (journal, requests) = mpsc::channel(MAX_WAITING_COMMITS);
        let capacity_bytes = capacity_bytes.unwrap_or(volume.space().total_bytes);
        let (mount, volume, jobs) = (Mount(host.random()), Arc::new(volume), Arc::default());
        let long_jobs = Arc::new(Semaphore::new(MAX_LONG_JOBS));
        let store = Arc::new(Self {
            id,
            mount,
            volume,
            disk,
            limits,
            kept,
            obstacles,
            host,
            capacity_bytes,
            journal,
            jobs,
            long_jobs,
            generation,
            timer: Timer::new(),
        });
        tasks.spawn(Journal::new(store.clone(), unreplayed).run(requests));
        Ok((store, promises))
    }

    /// Runs blocking file operations on one of the disk's own threads.
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Volume) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Fault> {
        let _running = self.begin_job();
        let (volume, running) = (self.volume.clone(), self.jobs.clone().read_owned().await);
        let job = move |_: &dyn Files| {
            let _running = running;
            job(&volume)
        };
        self.disk.run(job).await.map_err(|error| Fault::Disk(error.to_string()))
    }

    /// Runs a job that may compute for minutes. Only a few run at once, so that batches always find a free thread.
    pub async fn run_long<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T, Fault> {
        let turn = self.long_jobs.clone().acquire_owned().await;
        self.run(move |_| (job(), turn).0).await
    }

    /// Makes `edits` durable, atomically: a crash leaves all of them or none.
    pub async fn commit(&self, edits: Vec<Edit>) -> Result<(), Fault> {
        let _waiting = self.begin_wait();
        self.ask_journal(|reply| Request::Commit(edits, None, None, reply)).await?
    }

    /// Like [`Self::commit`], with a direct write of fragments. A crash may keep the edits and lose the direct write,
    /// but never leaves a part of the direct write.
    pub async fn commit_batch(
        &self,
        edits: Vec<Edit>,
        direct_write: Option<DirectWrite>,
        pace: Pace,
    ) -> Result<(), Fault> {
        let _waiting = self.begin_wait();
        self.ask_journal(|reply| Request::Commit(edits, direct_write, Some(pace), reply)).await?
    }

    /// Returns a fresh temporary name, under which a large file is written until it is complete.
    pub fn draft(&self) -> FileName {
        FileName::Draft(self.host.random())
    }

    /// Writes one piece of a large file, bypassing the journal.
    pub async fn write_reserved(
        &self,
        reservation: Reservation,
        file: FileName,
        offset: u64,
        piece: bytes::Bytes,
    ) -> Result<(), Fault> {
        let is_sync_due = offset.saturating_add(piece.len() as u64) / SYNC_EVERY_BYTES > offset / SYNC_EVERY_BYTES;
        let write = move |volume: &Volume| {
            let _reservation = reservation;
            volume.write(file, offset, &piece)?;
            volume.measure_space();
            if is_sync_due { volume.sync_if_there(file) } else { Ok(()) }
        };
        self.run(write).await
    }

    /// Durably and atomically replaces the file `name` by `draft`. No commit to the file may be under way.
    pub async fn install(&self, draft: FileName, name: FileName) -> Result<(), Fault> {
        self.revoke_edits_of(name).await?;
        self.run(move |volume| volume.install(draft, name)).await
    }

    /// No commit to the file may be under way.
    pub async fn remove(&self, name: FileName) -> Result<(), Fault> {
        self.revoke_edits_of(name).await?;
        self.run(move |volume| volume.remove(name)).await
    }

    /// Returns once a replay would skip the journal's edits of this file. Without this step, a replay after a crash
    /// could bring back pieces of a file that has been replaced or deleted.
    async fn revoke_edits_of(&self, name: FileName) -> Result<(), Fault> {
        if self.ask_journal(|reply| Request::HasEditsOf(name, reply)).await? {
            if self.volume.is_overflowing() {
                return Err(Fault::NotNow("the disk's file system is full".into()));
            }
            self.run(move |volume| volume.sync_if_there(name)).await?;
            self.commit(vec![Edit::Synced { name }]).await?;
        }
        Ok(())
    }

    /// Returns once the journal has given up the space of all earlier commits. That syncs every file that they touched.
    pub async fn flush_journal(&self) -> Result<(), Fault> {
        match self.ask_journal(Request::Flush).await? {
            Some(flush) => flush.await,
            None => Ok(()),
        }
    }

    async fn ask_journal<T>(&self, request: impl FnOnce(oneshot::Sender<T>) -> Request) -> Result<T, Fault> {
        let (reply, answer) = oneshot::channel();
        drop(self.journal.send(request(reply)).await);
        answer.await.map_err(|_| Fault::Disk("it has been unmounted".into()))
    }

    /// Waits for the running jobs of a failed store. Later jobs are harmless, since a failed volume refuses all
    /// changes.
    pub async fn quiesce(&self) {
        drop(self.jobs.write().await);
    }

    pub fn report(&self) -> DiskReport {
        DiskReport {
            id: self.id,
            mount: self.mount,
            capacity_bytes: self.capacity_bytes,
            used_bytes: self.volume.used_bytes(),
            limit_bytes: self.limit_bytes(),
            full: self.is_full(),
            failed: self.volume.failure().is_some(),
            timing: self.timing(),
        }
    }
}

/// Fails the disk if its recovery would give up what lies in bad sectors.
fn keep_what_is_unread(volume: &Volume, known: Option<DiskId>, limits: &Limits) -> io::Result<Option<Kept>> {
    let (kept, what) = match known {
        None if volume.has_bad_sectors(FileName::Identity) => (Kept::Identity, "identity"),
        Some(_) if identity::has_unread_promise(volume)? => (Kept::PromiseOrJournal, "promises"),
        Some(_) if journal::has_unread_part(volume, limits)? => (Kept::PromiseOrJournal, "journal"),
        _ => return Ok(None),
    };
    gridvault_protocol::mark("a mount that keeps what it could not read");
    volume.fail(io::Error::other(format!("it cannot read all of its {what}, and waits until enough other disks work")));
    Ok(Some(kept))
}

/// Shows what the journal has on a disk whose replay has failed. If that was for lack of space, the disk overflows.
fn do_without_replay(volume: &Volume, failure: io::Error, limits: &Limits) -> io::Result<Unreplayed> {
    if is_lack_of_space(&failure) {
        volume.overflow_if_possible();
    }
    if !volume.is_overflowing() {
        volume.fail(failure);
    } else if let Err(error) = journal::secure(volume, limits) {
        volume.fail(error);
    }
    gridvault_protocol::mark("a mount without a replay");
    recall(volume, limits)
}
