//! One mounted disk: its identity, its room, and the two ways of changing it durably.
//!
//! Small changes are committed through the journal. Large files are written as drafts and then installed.
//! A store knows nothing of terms or blocks.

mod bad_sectors;
mod edit;
mod generation;
mod identity;
mod journal;
mod name;
mod room;
mod spill;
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

use self::journal::{Journal, Request};
pub use self::{
    bad_sectors::{Salvaged, is_for_want_of_resources},
    edit::{DirectWrite, Edit},
    identity::read_identity,
    journal::replay,
    name::{ChainFile, FileName},
    volume::{Counters, MAX_WHOLE_BYTES, Reservation, Volume},
};
use crate::tasks::Tasks;

const MAX_WAITING_COMMITS: usize = 1024;
/// A quarter of a disk's threads.
const MAX_LONG_JOBS: usize = 4;

pub struct Store {
    pub id: DiskId,
    pub mount: Mount,
    pub volume: Arc<Volume>,
    pub disk: Arc<dyn Disk>,
    pub limits: Limits,
    host: Arc<dyn Host>,
    capacity_bytes: u64,
    journal: mpsc::Sender<Request>,
    /// Each job holds this for reading, so that the disk can be mounted again when none is left.
    jobs: Arc<RwLock<()>>,
    /// See [`Self::run_long`].
    long_jobs: Arc<Semaphore>,
    /// Follows the file of that name.
    generation: Mutex<u64>,
}

impl Store {
    /// Recovers the disk. If that fails for want of space, the store opens as failed, and can still be read.
    pub async fn open(
        tasks: &Tasks,
        disk: Arc<dyn Disk>,
        capacity_bytes: Option<u64>,
        limits: Limits,
        counters: Arc<Counters>,
    ) -> io::Result<Arc<Self>> {
        let host = tasks.host.clone();
        let (files, fresh) = (disk.files(), DiskId(host.random()));
        let recover = move |_: &dyn Files| {
            let volume = Volume::open(files, counters)?;
            let known = read_identity(&volume)?;
            let recovered =
                volume.drafts().try_for_each(|draft| volume.remove(draft)).and_then(|()| replay(&volume, &limits));
            if volume.failure().is_none() {
                recovered?;
            }
            let id = identity::keep_or_renew(&volume, known, fresh)?;
            io::Result::Ok((Mutex::new(generation::load(&volume)?), volume, id))
        };
        let (generation, volume, id) = disk.run(recover).await?;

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
            host,
            capacity_bytes,
            journal,
            jobs,
            long_jobs,
            generation,
        });
        tasks.spawn(Journal::new(store.clone()).run(requests));
        Ok(store)
    }

    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Volume) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Fault> {
        let (volume, running) = (self.volume.clone(), self.jobs.clone().read_owned().await);
        let job = move |_: &dyn Files| {
            let _running = running;
            job(&volume)
        };
        self.disk.run(job).await.map_err(|error| Fault::Disk(error.to_string()))
    }

    /// For a job that may compute for minutes. Few of those run at once, so that batches always find a thread.
    pub async fn run_long<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T, Fault> {
        let turn = self.long_jobs.clone().acquire_owned().await;
        self.run(move |_| (job(), turn).0).await
    }

    /// Makes all of `edits` durable, or after a crash perhaps none of them.
    pub async fn commit(&self, edits: Vec<Edit>) -> Result<(), Fault> {
        self.commit_batch(edits, None, Pace::Prompt).await
    }

    /// The same with a direct write of fragments. A crash may leave the edits without the direct write, but never a
    /// part of it.
    pub async fn commit_batch(
        &self,
        edits: Vec<Edit>,
        direct_write: Option<DirectWrite>,
        pace: Pace,
    ) -> Result<(), Fault> {
        self.ask_journal(|reply| Request::Commit(edits, direct_write, pace, reply)).await?
    }

    /// A name to write a large file under, until it is complete.
    pub fn draft(&self) -> FileName {
        FileName::Draft(self.host.random())
    }

    pub async fn install(&self, draft: FileName, name: FileName) -> Result<(), Fault> {
        self.flush_journal_of(name).await?;
        self.run(move |volume| volume.install(draft, name)).await
    }

    /// The same for a file that exists and that writers are waiting for: it syncs that one file, where a flush of the
    /// journal would sync all. No commit to the file may be under way.
    pub async fn install_promptly(&self, draft: FileName, name: FileName) -> Result<(), Fault> {
        self.run(move |volume| volume.sync(name)).await?;
        self.commit(vec![Edit::Synced { name }]).await?;
        self.run(move |volume| volume.install(draft, name)).await
    }

    pub async fn remove(&self, name: FileName) -> Result<(), Fault> {
        self.flush_journal_of(name).await?;
        self.run(move |volume| volume.remove(name)).await
    }

    /// Returns once the journal holds nothing of this file. Otherwise a replay could bring back pieces of one that has
    /// been replaced.
    pub async fn flush_journal_of(&self, name: FileName) -> Result<(), Fault> {
        match self.ask_journal(|reply| Request::Purge(name, reply)).await? {
            Some(flush) => flush.await,
            None => Ok(()),
        }
    }

    async fn ask_journal<T>(&self, request: impl FnOnce(oneshot::Sender<T>) -> Request) -> Result<T, Fault> {
        let (reply, answer) = oneshot::channel();
        drop(self.journal.send(request(reply)).await);
        answer.await.map_err(|_| Fault::Disk("it has been unmounted".into()))
    }

    /// Waits for the jobs of a failed store. Those that come later change nothing.
    pub async fn quiesce(&self) {
        drop(self.jobs.write().await);
    }

    pub fn report(&self) -> DiskReport {
        DiskReport {
            id: self.id,
            mount: self.mount,
            capacity_bytes: self.capacity_bytes,
            used_bytes: self.volume.used_bytes(),
            full: self.is_full(),
            failed: self.volume.failure().is_some(),
        }
    }
}
