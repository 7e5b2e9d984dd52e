//! One mounted disk: its identity, its room, and the two ways of changing it durably.
//!
//! Small changes are committed through the journal. Large files are written as drafts and then installed.
//! A store knows nothing of terms or blocks.

mod generation;
mod journal;
mod name;
mod sync_times;
mod volume;

use std::{io, sync::Arc};

use gridvault_api::Pace;
use gridvault_platform::{Disk, Files, Host, OtherVersion};
use gridvault_protocol::{
    frame,
    map::{DiskId, Mount},
    report::DiskReport,
};
use gridvault_wire::Fault;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, RwLock, mpsc, oneshot};

use self::journal::{Journal, Request};
pub use self::{
    journal::{Edit, Slab, replay},
    name::{ChainFile, FileName},
    volume::{Booking, Counters, Volume},
};
use crate::tasks::Tasks;

/// Raised with every change to the files that an older node would misread.
const FORMAT: u32 = 2;
const MAX_WAITING_COMMITS: usize = 1024;
/// Each kind of write leaves this part of the file system. Those that lead to more space may go further.
const LEFT_BY_BATCHES: u64 = 16;
const LEFT_BY_CONTAINERS: u64 = 32;
const LEFT_BY_CHECKPOINTS: u64 = 64;
const LEFT_BY_LOGS: u64 = 1024;

#[derive(Serialize, Deserialize)]
struct Identity {
    format: u32,
    disk: DiskId,
}

pub struct Store {
    pub id: DiskId,
    pub mount: Mount,
    pub volume: Arc<Volume>,
    pub disk: Arc<dyn Disk>,
    host: Arc<dyn Host>,
    capacity_bytes: u64,
    journal: mpsc::Sender<Request>,
    /// Each job holds this for reading, so that the disk can be mounted again when none is left.
    jobs: Arc<RwLock<()>>,
    /// Held while a generation is reserved.
    reserving: Mutex<()>,
}

impl Store {
    /// Recovers the disk. If that fails for want of space, the store opens as failed, and can still be read.
    pub async fn open(
        tasks: &Tasks,
        disk: Arc<dyn Disk>,
        capacity_bytes: Option<u64>,
        counters: Arc<Counters>,
    ) -> io::Result<Arc<Self>> {
        let host = tasks.host.clone();
        let (files, fresh) = (disk.files(), DiskId(host.random()));
        let recover = move |_: &dyn Files| {
            let volume = Volume::open(files, counters)?;
            let known = read_identity(&volume)?;
            let mut drafts = volume.names().into_iter().filter(|name| matches!(name, FileName::Draft(_)));
            let recovered = drafts.try_for_each(|draft| volume.remove(draft)).and_then(|()| journal::replay(&volume));
            if volume.failure().is_none() {
                recovered?;
            }
            let id = match known.filter(|_| promises_are_legible(&volume)) {
                Some(id) => id,
                None => write_identity(&volume, fresh)?,
            };
            io::Result::Ok((volume, id))
        };
        let (volume, id) = disk.run(recover).await?;

        let (journal, requests) = mpsc::channel(MAX_WAITING_COMMITS);
        let capacity_bytes = capacity_bytes.unwrap_or(volume.space().total_bytes);
        let (mount, volume, jobs) = (Mount(host.random()), Arc::new(volume), Arc::default());
        let store = Arc::new(Self {
            id,
            mount,
            volume,
            disk,
            host,
            capacity_bytes,
            journal,
            jobs,
            reserving: Mutex::default(),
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

    /// Makes all of `edits` durable, or after a crash perhaps none of them.
    pub async fn commit(&self, edits: Vec<Edit>) -> Result<(), Fault> {
        self.commit_batch(edits, None, Pace::Prompt).await
    }

    /// The same with a slab of fragments. A crash may leave the edits without the slab, but never a part of it.
    pub async fn commit_batch(&self, edits: Vec<Edit>, slab: Option<Slab>, pace: Pace) -> Result<(), Fault> {
        self.ask_journal(|reply| Request::Commit(edits, slab, pace, reply)).await?
    }

    /// Writes the identity again, and empties the journal of all that has had time to rot in it.
    pub async fn refresh(&self) -> Result<(), Fault> {
        let identity = frame::encode_twice(&Identity { format: FORMAT, disk: self.id });
        self.commit(Edit::replace(FileName::Identity, identity)).await?;
        self.settle(FileName::Identity).await
    }

    /// A name to write a large file under, until it is complete.
    pub fn draft(&self) -> FileName {
        FileName::Draft(self.host.random())
    }

    pub async fn install(&self, draft: FileName, name: FileName) -> Result<(), Fault> {
        self.settle(name).await?;
        self.run(move |volume| volume.install(draft, name)).await
    }

    pub async fn remove(&self, name: FileName) -> Result<(), Fault> {
        self.settle(name).await?;
        self.run(move |volume| volume.remove(name)).await
    }

    /// Empties the journal of this file. Otherwise a replay could bring back pieces of one that has been replaced.
    pub async fn settle(&self, name: FileName) -> Result<(), Fault> {
        match self.ask_journal(|reply| Request::Settle(name, reply)).await? {
            Some(flush) => flush.await,
            None => Ok(()),
        }
    }

    async fn ask_journal<T>(&self, request: impl FnOnce(oneshot::Sender<T>) -> Request) -> Result<T, Fault> {
        let (reply, answer) = oneshot::channel();
        drop(self.journal.send(request(reply)).await);
        answer.await.map_err(|_| Fault::Disk("it has been unmounted".into()))
    }

    async fn measure_space(&self) {
        let measure = |volume: &Volume| {
            volume.measure_space();
            Ok(())
        };
        drop(self.run(measure).await);
    }

    /// R13: the reserve is for records, checkpoints and rewrites, so that a full grid can still free space.
    pub fn is_full(&self) -> bool {
        const GIB: u64 = 1 << 30;
        let reserve = (self.capacity_bytes / 8).min((self.capacity_bytes / 32).max(8 * GIB));
        // With small blocks, this is most of the disk: a new checkpoint beside the old, and a verdict on every block.
        let (headroom, space) = (2 * self.volume.state_bytes(), self.volume.space());
        self.volume.used_bytes() + reserve.max(reserve / 2 + headroom) > self.capacity_bytes
            || space.free_bytes < GIB.min(space.total_bytes / 8) + headroom
    }

    /// What a batch may take and still leave the headroom for a checkpoint. It is 0 just when the disk is full.
    pub fn spare_bytes(&self) -> u64 {
        let spare = self.volume.room(LEFT_BY_BATCHES).saturating_sub(2 * self.volume.state_bytes());
        if self.is_full() { 0 } else { spare.max(1) }
    }

    /// Leaders hear that a disk is full only after their next batch, and all of them may send one at once.
    pub fn book_for_batch(&self, bytes: usize) -> Result<Booking, Fault> {
        let no_room = || Fault::Disk("it has no room for the batch".into());
        // It may pass through the journal.
        match self.volume.book(2 * bytes as u64, LEFT_BY_BATCHES) {
            Ok(booking) => Ok(booking),
            // That ends the term, and the next begins by hearing how much room there is.
            Err(_) if self.is_full() => Err(no_room()),
            // No wait would help. It may take more of the reserve, but never more than there is.
            Err(booking) if booking.is_alone => {
                drop(booking);
                self.volume.book(2 * bytes as u64, LEFT_BY_CONTAINERS).map_err(|_| no_room())
            }
            Err(_) => Err(Fault::NotNow("other batches may take the disk's last room".into())),
        }
    }

    /// A container may take more of the reserve than a batch, since compaction is what frees space.
    pub async fn book_for_container(&self, bytes: usize) -> Result<Booking, Fault> {
        self.measure_space().await;
        self.volume.book(bytes as u64, LEFT_BY_CONTAINERS).map_err(|_| {
            gridvault_protocol::mark("a container that has no room");
            Fault::NotNow("the disk has no room for a container".into())
        })
    }

    pub fn book_for_checkpoint(&self, bytes: usize) -> Result<Booking, Fault> {
        self.volume.book(bytes as u64, LEFT_BY_CHECKPOINTS).map_err(|_| {
            gridvault_protocol::mark("a checkpoint that has no room");
            Fault::NotNow("the disk has no room for a checkpoint".into())
        })
    }

    /// Without its log a grid deletes nothing, so this leaves only enough for promises and maps.
    pub fn book_for_log(&self, bytes: usize) -> Result<Booking, Fault> {
        self.volume.book(2 * bytes as u64, LEFT_BY_LOGS).map_err(|_| {
            gridvault_protocol::mark("a log that has no room");
            Fault::NotNow("the disk has no room for a log".into())
        })
    }

    /// Whether it failed only for want of space, and has some again. Any other failure lasts until a restart.
    pub fn may_recover(&self) -> bool {
        let for_space = self.volume.failure().is_some_and(|error| error.kind() == io::ErrorKind::StorageFull);
        let space = self.volume.space();
        // A new mount begins by deleting these.
        let drafts = || self.volume.names().into_iter().filter(|name| matches!(name, FileName::Draft(_)));
        let drafted = || drafts().filter_map(|draft| self.volume.length(draft)).sum::<u64>();
        for_space && space.free_bytes + drafted() > (256 << 20).min(space.total_bytes / 64)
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

pub fn read_identity(volume: &Volume) -> io::Result<Option<DiskId>> {
    let bytes = volume.read_all(FileName::Identity)?;
    // The number alone comes first, since in another format anything may follow it.
    let Ok(format) = frame::decode_either::<u32>(&bytes) else { return Ok(None) };
    OtherVersion::check("the disk's format", format, FORMAT)?;
    Ok(frame::decode_either(&bytes).ok().map(|Identity { disk, .. }| disk))
}

/// A disk that cannot tell what it has promised must not answer under the name that it promised it in.
fn promises_are_legible(volume: &Volume) -> bool {
    volume.failure().is_some() || illegible_promises(volume).is_empty()
}

fn illegible_promises(volume: &Volume) -> Vec<FileName> {
    let legible = |name| volume.read_all(name).is_ok_and(|bytes| frame::decode_either::<()>(&bytes).is_ok());
    let promises = volume.names().into_iter().filter(|name| matches!(name, FileName::Chain(_, ChainFile::Promise)));
    promises.filter(|name| !legible(*name)).collect()
}

/// R8: the disk starts anew. Fragments that it may have are kept until they are released, like any others.
fn write_identity(volume: &Volume, disk: DiskId) -> io::Result<DiskId> {
    let draft = FileName::Draft(disk.0);
    volume.write(draft, 0, &frame::encode_twice(&Identity { format: FORMAT, disk }))?;
    volume.install(draft, FileName::Identity)?;
    illegible_promises(volume).into_iter().try_for_each(|name| volume.remove(name))?;
    Ok(disk)
}
