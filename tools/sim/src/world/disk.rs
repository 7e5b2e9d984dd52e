//! A simulated disk. It gives exactly the guarantees of [`Files`] and no more, until a fault is injected.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use async_trait::async_trait;
use gridvault_platform::{Disk, Drive, Files, Job, Space};
use gridvault_protocol::map::DiskId;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{Dice, Process, Step, World, file::File, folder::Folder, hardware::Pool};

const EMFILE: i32 = 24;

pub struct SimDisk {
    label: String,
    capacity_bytes: u64,
    world: Arc<World>,
    state: Mutex<State>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskFault {
    /// Not really a fault: each job takes no time, so direct writes bypass the journal however small they are.
    Quick,
    /// Each job takes up to a second.
    Slow,
    /// Each job takes up to so many milliseconds.
    Sluggish(u64),
    /// All that the [`super::Hardware`] takes time for takes so many times as long.
    Slower(u32),
    /// Each read of a temporary file takes so many milliseconds, as if it were far larger. Needs [`super::Hardware`].
    SlowDrafts(u64),
    /// Each read takes so many milliseconds, and writes are as quick as ever. Needs [`super::Hardware`].
    SlowReads(u64),
    /// Each read of a bad sector takes so many milliseconds to fail. Needs [`super::Hardware`].
    SlowToFail(u64),
    /// A write or a cut that ends or begins inside a bad sector fails, as when the kernel must first read that page.
    ReadsBeforeWriting,
    /// No job runs.
    Stalled,
    /// Something else has taken all but this many bytes of the file system.
    Crowded(u64),
    /// Something else has taken all of the file system, and at once takes whatever is freed.
    KeptFull,
    /// The same on a file system that copies on write, such as ZFS, and so cannot even overwrite a file.
    KeptFullCopyOnWrite,
    /// Each write and sync fails with this chance, having done any part of its work.
    Failing(f64),
    /// Each read fails with this chance.
    Unreadable(f64),
    /// Each read of a checkpoint fails with this chance. A real checkpoint takes thousands of reads, so a rare fault
    /// hits it and spares the log.
    RunsUnreadable(f64),
    /// Every read of the device fails, but the kernel's cache has all files except the containers.
    OnlyCached,
    /// Every read of a container fails from this offset on, while all else is read from the device, as when one drive of
    /// a volume is away. Nothing tells that from bad sectors.
    ContainersUnreadableFrom(u64),
    /// The same for all of each file that has this in its name.
    FilesUnreadable(&'static str),
    /// No container can be read, nor any draft of one, as when one of the drive's heads has failed.
    BadHead,
    /// Each read of those gives zeros.
    LosesWrites,
    /// Each read of a file that has this in its name fails, because the machine has no memory for it.
    OutOfMemory(&'static str),
    /// The process can open no file, and has none open.
    NoDescriptors,
    /// Each sync fails for lack of space, though the file system says that it has some, as on a thin volume.
    Overcommitted,
    /// No file can grow, though the file system says that it has space.
    OverQuota,
    /// The drive is not mounted, so a node that looks for the disk finds an empty folder on another file system.
    Unmounted,
    /// Everything fails.
    Dead,
}

impl DiskFault {
    fn takes_space(self) -> bool {
        matches!(
            self,
            Self::Crowded(_) | Self::KeptFull | Self::KeptFullCopyOnWrite | Self::Overcommitted | Self::OverQuota
        )
    }
}

#[derive(Clone, Default)]
pub struct Snapshot(Folder);

#[derive(Default)]
struct State {
    files: Folder,
    fault: Option<DiskFault>,
    /// The space that other programs take on the file system.
    foreign_bytes: u64,
    /// Rises whenever a file may have been removed.
    removals: u64,
}

impl State {
    /// See [`DiskFault::ReadsBeforeWriting`].
    fn read_page_at(&self, name: &str, edge: u64) -> io::Result<()> {
        let is_bad = || self.files.get(name).is_some_and(|file| file.is_inside_a_bad_sector(edge));
        if self.fault == Some(DiskFault::ReadsBeforeWriting) && is_bad() { Err(broken()) } else { Ok(()) }
    }
}

impl SimDisk {
    pub fn new(world: &Arc<World>, label: String, capacity_bytes: u64) -> Arc<Self> {
        Arc::new(Self { label, capacity_bytes, world: world.clone(), state: Mutex::default() })
    }

    pub fn mount(self: &Arc<Self>, process: &Arc<Process>) -> Arc<dyn Disk> {
        let pool = process.queues.as_ref().map(|queues| Arc::new(Pool::of_disk(&queues.hardware)));
        Arc::new(Mounted { disk: self.clone(), process: process.clone(), pool, has_failed_to_sync: Arc::default() })
    }

    pub fn drive(self: &Arc<Self>, process: &Arc<Process>) -> Arc<dyn Drive> {
        Arc::new(Bay { disk: self.clone(), process: process.clone() })
    }

    /// Does what an operator does with a new or wiped drive, before its faults begin. Leaves any other as it is.
    pub fn init_if_empty(&self, id: impl FnOnce() -> u64) {
        let files = &mut self.state.lock().files;
        if files.is_empty() {
            let elsewhere = World::new(0);
            let new = Self::new(&elsewhere, self.label.clone(), u64::MAX);
            gridvault_node::init_disk(
                new.mount(&Process::new(&elsewhere, "operator")).files(),
                DiskId(id()),
                || Ok(()),
            )
            .unwrap();
            *files = std::mem::take(&mut new.state.lock().files);
        }
    }

    pub fn fault(&self) -> Option<DiskFault> {
        self.state.lock().fault
    }

    pub fn set_fault(&self, fault: Option<DiskFault>) {
        let mut state = self.state.lock();
        if state.fault != fault {
            tracing::info!("{} is {fault:?}", self.label);
        }
        let mut shortages = self.world.shortages.lock();
        if state.fault.is_some_and(DiskFault::takes_space) {
            (shortages.lasting, shortages.last_ended) = (shortages.lasting - 1, Some(self.world.now()));
        }
        shortages.lasting += usize::from(fault.is_some_and(DiskFault::takes_space));
        state.fault = fault;
        state.foreign_bytes = match fault {
            Some(DiskFault::Crowded(left)) => self.capacity_bytes.saturating_sub(state.files.used_bytes() + left),
            _ => 0,
        };
    }

    /// The bytes that each kind of file takes.
    pub fn bytes_by_kind(&self) -> BTreeMap<String, u64> {
        let mut kinds = BTreeMap::new();
        for (name, file) in self.state.lock().files.iter() {
            let kind = name.strip_prefix("chains/").and_then(|rest| rest.split('/').nth(1)).unwrap_or(name);
            *kinds.entry(kind.chars().take_while(char::is_ascii_lowercase).collect()).or_default() += file.length();
        }
        kinds
    }

    pub fn lose_power(&self) {
        let dice = &self.world.dice;
        let luck = dice.pick([0.0, 0.5, 0.9]).unwrap_or_default();
        self.state.lock().files.retain(|_, file| file.lose_power(dice, luck));
    }

    /// The worst that a power cut can do.
    pub fn lose_all_unsynced(&self) {
        self.state.lock().files.retain(|_, file| file.lose_power(&self.world.dice, 0.0));
    }

    /// Flips `count` bits. A small file is as likely to be hit as a large one.
    pub fn rot(&self, count: usize) {
        self.rot_by(count, File::rot);
    }

    /// The same on the device only, while the cache keeps the good bytes.
    pub fn rot_under_cache(&self, count: usize) {
        self.rot_by(count, File::rot_under_cache);
    }

    fn rot_by(&self, count: usize, rot: fn(&mut File, &Dice) -> Option<u64>) {
        let (dice, files) = (&self.world.dice, &mut self.state.lock().files);
        for _ in 0..count {
            if let Some((name, file)) = dice.pick(files.iter_mut().filter(|(name, _)| holds_data(name)))
                && let Some(offset) = rot(file, dice)
            {
                tracing::info!("Rot {}/{name} at {offset} of {}", self.label, file.length());
            }
        }
    }

    /// Makes `count` short runs of sectors bad, in any file but `spared`. Small files are hit as often as large.
    pub fn spoil(&self, count: usize, spared: &str) {
        let (dice, files) = (&self.world.dice, &mut self.state.lock().files);
        for _ in 0..count {
            let Some((name, file)) =
                dice.pick(files.iter_mut().filter(|(name, _)| *name != spared && holds_data(name)))
            else {
                return;
            };
            let (offset, sectors) = (dice.within(0..file.length().max(1)), dice.scale(1..=8));
            tracing::info!("Spoil {sectors} sectors of {}/{name} at {offset} of {}", self.label, file.length());
            file.spoil(offset, sectors);
        }
    }

    /// Makes the sector at `offset` bad in each file that has `part` in its name.
    pub fn spoil_each(&self, part: &str, offset: u64) {
        let files = &mut self.state.lock().files;
        files.iter_mut().filter(|(name, _)| name.contains(part)).for_each(|(_, file)| file.spoil(offset, 1));
    }

    /// Makes all bad sectors readable again, with the bytes that they had.
    pub fn unspoil(&self) {
        self.state.lock().files.values_mut().for_each(|file| file.heal(0..u64::MAX));
    }

    /// Another program deletes each file that has `part` in its name.
    pub fn delete_each(&self, part: &str) {
        let mut state = self.state.lock();
        state.files.retain(|name, _| !name.contains(part));
        state.removals += 1;
    }

    /// Truncates each file that has `part` in its name.
    pub fn cut_each(&self, part: &str, length: u64) {
        for (_, file) in self.state.lock().files.iter_mut().filter(|(name, _)| name.contains(part)) {
            file.set_length(length.min(file.length()));
            file.sync();
        }
    }

    /// Flips one bit in each file that has `part` in its name.
    pub fn rot_each(&self, part: &str) {
        for (name, file) in self.state.lock().files.iter_mut().filter(|(name, _)| name.contains(part)) {
            let offset = file.rot(&self.world.dice);
            tracing::info!("Rot {}/{name} at {offset:?} of {}", self.label, file.length());
        }
    }

    /// The same on the device only.
    pub fn rot_each_under_cache(&self, part: &str) {
        for (_, file) in self.state.lock().files.iter_mut().filter(|(name, _)| name.contains(part)) {
            file.rot_under_cache(&self.world.dice);
        }
    }

    /// Flips the lowest bit at `offset` in each file that has `part` in its name, and is long enough.
    pub fn flip_each(&self, part: &str, offset: u64) {
        for (_, file) in
            self.state.lock().files.iter_mut().filter(|(name, it)| name.contains(part) && offset < it.length())
        {
            file.flip(offset, 1);
        }
    }

    /// Flips one bit in the last byte of each file that has `part` in its name.
    pub fn rot_end_of_each(&self, part: &str) {
        for (_, file) in self.state.lock().files.iter_mut().filter(|(name, _)| name.contains(part)) {
            file.flip(file.length().saturating_sub(1), 1);
        }
    }

    pub fn snapshot(&self) -> Snapshot {
        tracing::debug!("Snapshot {}", self.label);
        Snapshot(self.state.lock().files.clone())
    }

    /// The default snapshot is of an empty disk.
    pub fn roll_back(&self, to: Snapshot) {
        tracing::info!("Roll {} back to {} files", self.label, to.0.len());
        self.state.lock().files = to.0;
        self.state.lock().removals += 1;
        self.lose_power();
    }

    /// A copy of what a power cut would leave for certain, which can be used without disturbing the run.
    pub fn durable_copy(&self) -> Arc<dyn Files> {
        let elsewhere = World::new(0);
        let copy = Self::new(&elsewhere, format!("a copy of {}", self.label), u64::MAX);
        let mut files = self.state.lock().files.clone();
        files.retain(|_, file| file.lose_power(&elsewhere.dice, 0.0));
        copy.state.lock().files = files;
        copy.mount(&Process::new(&elsewhere, "inspector")).files()
    }
}

struct Bay {
    disk: Arc<SimDisk>,
    process: Arc<Process>,
}

#[async_trait]
impl Drive for Bay {
    fn label(&self) -> String {
        self.disk.label.clone()
    }

    async fn open(&self) -> io::Result<Arc<dyn Disk>> {
        let SimDisk { world, label, capacity_bytes, .. } = &*self.disk;
        Ok(match self.disk.fault() {
            Some(DiskFault::Unmounted) => SimDisk::new(world, label.clone(), *capacity_bytes).mount(&self.process),
            _ => self.disk.mount(&self.process),
        })
    }
}

#[derive(Clone)]
struct Mounted {
    disk: Arc<SimDisk>,
    process: Arc<Process>,
    /// The disk's queue, if its machine has queues.
    pool: Option<Arc<Pool>>,
    /// A real folder fails every sync after the first that has failed, until it is reopened.
    has_failed_to_sync: Arc<Mutex<bool>>,
}

impl Disk for Mounted {
    fn label(&self) -> String {
        self.disk.label.clone()
    }

    fn files(&self) -> Arc<dyn Files> {
        Arc::new(self.clone())
    }

    fn submit(&self, job: Job) {
        self.submit_with_answer(Box::new(move || (job(), Box::new(|| ()) as Job).1));
    }

    fn submit_with_answer(&self, job: Box<dyn FnOnce() -> Job + Send>) {
        if self.process.is_dead() {
            return;
        }
        let is_exact = self.process.queues.as_ref().is_some_and(|it| it.hardware.has_exact_disk_times);
        let (disk, pool) = (self.disk.clone(), self.pool.clone());
        self.process.spawn(async move {
            let longest = match disk.fault() {
                Some(DiskFault::Slow) => Some(1000),
                Some(DiskFault::Sluggish(longest)) => Some(longest),
                Some(DiskFault::Quick) => None,
                _ => pool.is_none().then_some(7),
            };
            if let Some(longest) = longest {
                sleep(disk.world.dice.millis(1..=longest)).await;
            }
            while disk.fault() == Some(DiskFault::Stalled) {
                sleep(Duration::from_millis(250)).await;
            }
            match pool {
                Some(pool) if is_exact => (pool.run(job).await)(),
                Some(pool) => pool.run(|| job()()).await,
                None => job()(),
            }
        });
    }
}

impl Mounted {
    fn charge(&self, operations: u64, bytes: usize) {
        if let (Some(queues), Some(pool)) = (&self.process.queues, &self.pool) {
            let factor = if let Some(DiskFault::Slower(factor)) = self.disk.fault() { factor } else { 1 };
            pool.charge(queues.hardware.disk_time(operations, bytes) * factor);
        }
    }

    fn inspect<T>(&self, look: impl FnOnce(&mut State) -> io::Result<T>) -> io::Result<T> {
        let mut state = self.disk.state.lock();
        // A job cannot be stopped in the middle, but once its process is dead the rest of it does nothing.
        if self.process.is_dead() || state.fault == Some(DiskFault::Dead) {
            return Err(broken());
        }
        if state.fault == Some(DiskFault::NoDescriptors) {
            return Err(io::Error::from_raw_os_error(EMFILE));
        }
        look(&mut state)
    }

    /// `work` is told whether it is to fail.
    fn change(
        &self,
        what: &'static str,
        name: &str,
        work: impl FnOnce(&mut State, bool) -> io::Result<()>,
    ) -> io::Result<()> {
        let world = &self.disk.world;
        self.inspect(|state| {
            let fails = matches!(state.fault, Some(DiskFault::Failing(chance)) if world.dice.chance(chance));
            tracing::trace!(fails, "{what} {}/{name}", self.disk.label);
            world.trace((what, name));
            work(state, fails)?;
            if fails { Err(broken()) } else { Ok(()) }
        })?;
        world.step(&self.process, Step::Disk(what));
        Ok(())
    }

    fn put(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change("write", name, |state, fails| {
            state.read_page_at(name, offset)?;
            state.read_page_at(name, offset.saturating_add(bytes.len() as u64))?;
            let written = if fails { self.disk.world.dice.within(0..=bytes.len()) } else { bytes.len() };
            self.grow(state, name, offset.saturating_add(bytes.len() as u64))?.write(offset, &bytes[..written]);
            Ok(())
        })
    }

    fn grow<'a>(&self, state: &'a mut State, name: &str, length: u64) -> io::Result<&'a mut File> {
        let growth = length.saturating_sub(state.files.get(name).map_or(0, File::length));
        if growth > 0 && state.fault == Some(DiskFault::OverQuota) {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        if (growth > 0 && growth > self.free_bytes(state)) || state.fault == Some(DiskFault::KeptFullCopyOnWrite) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(state.files.entry(name.to_owned()).or_default())
    }

    fn free_bytes(&self, state: &State) -> u64 {
        if matches!(state.fault, Some(DiskFault::KeptFull | DiskFault::KeptFullCopyOnWrite)) {
            return 0;
        }
        self.disk.capacity_bytes.saturating_sub(state.files.used_bytes() + state.foreign_bytes)
    }
}

impl Files for Mounted {
    fn reopen(&self) {
        *self.has_failed_to_sync.lock() = false;
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.inspect(|state| Ok(state.files.iter().map(|(name, file)| (name.clone(), file.length())).collect()))
    }

    fn names_in(&self, folder: &str) -> io::Result<Vec<String>> {
        // The character after `/` is `0`.
        let inside = format!("{folder}/")..format!("{folder}0");
        self.inspect(|state| Ok(state.files.range(inside).map(|(name, _)| name.clone()).collect()))
    }

    fn length(&self, name: &str) -> io::Result<u64> {
        self.inspect(|state| Ok(state.files.get(name).ok_or(io::ErrorKind::NotFound)?.length()))
    }

    fn stamp(&self, _folder: &str) -> Option<u64> {
        self.inspect(|state| Ok(state.removals)).ok()
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        if name.contains("container") {
            self.charge(1, length);
        }
        if let (Some(DiskFault::SlowDrafts(milliseconds)), Some(pool)) = (self.disk.fault(), &self.pool)
            && name.contains("drafts")
        {
            pool.charge(Duration::from_millis(milliseconds));
        }
        let is_bad = || self.disk.state.lock().files.get(name).is_some_and(|file| !file.is_readable(offset, length));
        match (self.disk.fault(), &self.pool) {
            (Some(DiskFault::SlowReads(time)), Some(pool)) => pool.charge(Duration::from_millis(time)),
            (Some(DiskFault::SlowToFail(time)), Some(pool)) if is_bad() => pool.charge(Duration::from_millis(time)),
            _ => {}
        }
        self.inspect(|state| match state.fault {
            Some(DiskFault::Unreadable(chance)) if self.disk.world.dice.chance(chance) => Err(broken()),
            Some(DiskFault::RunsUnreadable(chance)) if name.contains("run") && self.disk.world.dice.chance(chance) => {
                Err(broken())
            }
            Some(DiskFault::OnlyCached) if name.contains("container") => Err(broken()),
            Some(DiskFault::ContainersUnreadableFrom(start))
                if has_fragments(name) && offset.saturating_add(length as u64) > start =>
            {
                Err(broken())
            }
            Some(DiskFault::FilesUnreadable(part)) if name.contains(part) => Err(broken()),
            Some(DiskFault::BadHead) if has_fragments(name) || name.contains("drafts") => Err(broken()),
            Some(DiskFault::LosesWrites) if has_fragments(name) || name.contains("drafts") => Ok(vec![0; length]),
            Some(DiskFault::OutOfMemory(part)) if name.contains(part) => Err(io::ErrorKind::OutOfMemory.into()),
            _ if state.files.get(name).is_some_and(|file| !file.is_readable(offset, length)) => Err(broken()),
            _ => Ok(state.files.get(name).ok_or(io::ErrorKind::NotFound)?.read(offset, length)),
        })
    }

    fn read_uncached(&self, name: &str) -> io::Result<()> {
        self.charge(1, 0);
        match self.disk.fault() {
            Some(DiskFault::OnlyCached) => Err(broken()),
            _ => self.read(name, 0, 1).map(drop),
        }
    }

    fn evict(&self, name: &str) {
        drop(self.inspect(|state| Ok(state.files.get_mut(name).map(File::evict))));
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.charge(0, bytes.len());
        self.put(name, offset, bytes)?;
        if name.contains("/run-") {
            self.disk.world.mark("a write to a checkpoint");
        }
        if self.disk.fault() == Some(DiskFault::Quick) && name.contains("container") {
            self.disk.world.step(&self.process, Step::Disk("direct_write"));
        }
        Ok(())
    }

    fn write_back(&self, names: &[String]) -> io::Result<()> {
        if names.iter().any(|name| name.contains("/run-")) {
            self.disk.world.mark("a write-back of a checkpoint");
        }
        Ok(())
    }

    fn set_length(&self, name: &str, length: u64) -> io::Result<()> {
        // A cut reads the page whose tail it must clear. Ext4 has shortened the file by then, and XFS has not.
        let is_ext4 = self.disk.label.bytes().map(u32::from).sum::<u32>().is_multiple_of(2);
        self.change("set_length", name, |state, _| {
            state.read_page_at(name, length).inspect_err(|_| {
                if let Some(file) = state.files.get_mut(name).filter(|file| is_ext4 && length < file.length()) {
                    file.set_length(length);
                }
            })?;
            self.grow(state, name, length).map(|file| file.set_length(length))
        })
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.charge(1, 0);
        self.change("sync", name, |state, fails| {
            let file = state.files.get_mut(name).ok_or(io::ErrorKind::NotFound)?;
            let mut is_out_of_space = self.has_failed_to_sync.lock();
            *is_out_of_space |= state.fault == Some(DiskFault::Overcommitted);
            if fails || *is_out_of_space {
                file.fail_sync(&self.disk.world.dice);
            } else {
                file.sync();
            }
            if *is_out_of_space { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
        })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.charge(1, 0);
        self.change("rename", to, |state, _| {
            let mut file = state.files.remove(from).ok_or(io::ErrorKind::NotFound)?;
            file.keep_name();
            state.files.insert(to.to_owned(), file);
            Ok(())
        })
    }

    /// A copy, which takes the time of a hard link, and fails as a copy does. But a hard link reads nothing, so half of
    /// the links of a container that cannot be read succeed, and share its bad sectors.
    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.charge(1, 0);
        let length = self.disk.state.lock().files.get(from).map_or(0, File::length);
        let bytes = self.read(from, 0, length as usize);
        if !has_fragments(from) || (bytes.is_err() && self.disk.world.dice.chance(0.5)) {
            return self.put(to, 0, &bytes?);
        }
        self.change("link", to, |state, _| {
            let file = state.files.get(from).ok_or(io::ErrorKind::NotFound)?.clone();
            *self.grow(state, to, length)? = file;
            Ok(())
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.remove_together(&[name.into()])
    }

    /// The last go first, since a crash need not keep their order.
    fn remove_together(&self, names: &[String]) -> io::Result<()> {
        self.charge(1, 0);
        if names.iter().any(|name| name.contains("container")) {
            self.disk.world.mark("a sync for removed containers");
        }
        names.iter().rev().try_for_each(|name| {
            self.change("remove", name, |state, _| {
                state.files.remove(name);
                state.removals += 1;
                Ok(())
            })
        })
    }

    fn space(&self) -> io::Result<Space> {
        let total_bytes = self.disk.capacity_bytes;
        self.inspect(|state| Ok(Space { total_bytes, free_bytes: self.free_bytes(state), max_free_bytes: u64::MAX }))
    }
}

/// The other files only set space aside, nearly all the time, and would make harm to data rarer.
fn holds_data(name: &str) -> bool {
    !name.starts_with("overflow") && name != "ballast"
}

fn has_fragments(name: &str) -> bool {
    name.contains("container") || name.contains("unread")
}

fn broken() -> io::Error {
    io::Error::other("input/output error")
}
