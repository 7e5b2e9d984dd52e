//! Cuts the power before and after each change that a busy store makes, and checks what a replay brings back.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use gridvault_api::Pace;
use gridvault_os::OsHost;
use gridvault_platform::{Disk, Files, Host, Job, Space};
use gridvault_protocol::{
    limits::Limits,
    manifest::ContainerId,
    map::{DiskId, Term},
    prefix::Prefix,
};
use parking_lot::Mutex;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::replay;
use crate::{
    store::{ChainFile, Edit, FileName, Store, Volume},
    tasks::Tasks,
};

const SECTOR_BYTES: usize = 64;
const COMMITS: usize = 120;
const CONTAINERS: usize = 5;

type Image = BTreeMap<String, Vec<u8>>;

#[derive(Default)]
struct State {
    cached: Image,
    durable: Image,
    dice: u64,
    acknowledged: usize,
    /// What each power cut has left, and how many commits had been acknowledged by then.
    cuts: Vec<(Image, usize)>,
}

impl State {
    fn roll(&mut self, sides: u64) -> u64 {
        self.dice = xxh3_64(&self.dice.to_le_bytes());
        self.dice % sides
    }

    /// Of what is not durable, none, some or all of the names, lengths and sectors arrive.
    fn cut_power(&mut self) {
        let (luck, mut image) = (self.roll(5), self.durable.clone());
        for (name, cached) in self.cached.clone() {
            if self.roll(4) < luck {
                image.entry(name.clone()).or_default().resize(cached.len(), 0);
            }
            let sectors = image.get_mut(&name).into_iter().flat_map(|file| file.chunks_mut(SECTOR_BYTES));
            for (old, new) in sectors.zip(cached.chunks(SECTOR_BYTES)).filter(|_| self.roll(4) < luck) {
                old.iter_mut().zip(new).for_each(|(old, new)| *old = *new);
            }
        }
        self.cuts.push((image, self.acknowledged));
    }
}

#[derive(Clone, Default)]
struct Memory {
    state: Arc<Mutex<State>>,
    job_time: Duration,
}

impl Memory {
    fn change(&self, change: impl FnOnce(&mut State) -> Option<()>) -> io::Result<()> {
        let state = &mut *self.state.lock();
        change(state).ok_or(io::ErrorKind::NotFound)?;
        if state.acknowledged > 0 {
            state.cut_power();
        }
        Ok(())
    }
}

impl Files for Memory {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.state.lock().cached.iter().map(|(name, file)| (name.clone(), file.len() as u64)).collect())
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let state = self.state.lock();
        let rest = state.cached.get(name).ok_or(io::ErrorKind::NotFound)?.get(offset as usize..).unwrap_or_default();
        Ok(rest[..length.min(rest.len())].to_vec())
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(|state| {
            let (file, end) = (state.cached.entry(name.into()).or_default(), offset as usize + bytes.len());
            file.resize(file.len().max(end), 0);
            file.get_mut(offset as usize..end).map(|place| place.copy_from_slice(bytes))
        })
    }

    fn set_length(&self, name: &str, length: u64) -> io::Result<()> {
        self.change(|state| {
            state.cached.entry(name.into()).or_default().resize(length as usize, 0);
            Some(())
        })
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.change(|state| state.cached.get(name).map(|file| drop(state.durable.insert(name.into(), file.clone()))))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.change(|State { cached, durable, .. }| {
            let (new, old) = (cached.remove(from)?, durable.remove(from).unwrap_or_default());
            cached.insert(to.into(), new);
            durable.insert(to.into(), old);
            Some(())
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.change(|State { cached, durable, .. }| {
            drop((cached.remove(name), durable.remove(name)));
            Some(())
        })
    }

    fn space(&self) -> io::Result<Space> {
        Ok(Space { total_bytes: 1 << 19, free_bytes: 1 << 19, max_free_bytes: u64::MAX })
    }
}

impl Disk for Memory {
    fn label(&self) -> String {
        String::new()
    }

    fn files(&self) -> Arc<dyn Files> {
        Arc::new(self.clone())
    }

    fn submit(&self, job: Job) {
        let time = self.job_time * (1 + self.state.lock().roll(3) as u32);
        (OsHost::current() as Arc<dyn Host>).spawn(async move {
            sleep(time).await;
            job();
        });
    }
}

fn container(commit: usize) -> FileName {
    let id = ContainerId { term: Term(1), number: (commit % CONTAINERS) as _ };
    FileName::Chain(Prefix::ALL, ChainFile::Container(id, 0))
}

/// With even seeds all commits are of one size, so that a segment's groups lie where those of earlier segments did.
fn fragments(seed: u64, commit: usize) -> Vec<u8> {
    vec![commit as u8 + 1; if seed.is_multiple_of(2) { 100 } else { 1 + (commit * 37 * seed as usize) % 400 }]
}

/// Returns what each power cut has left.
async fn commit_all(seed: u64, job_time: Duration, limits: Limits) -> Vec<(Image, usize)> {
    let (disk, tasks) = (Memory { job_time, ..Memory::default() }, Tasks::new(OsHost::current()));
    disk.state.lock().dice = seed;
    crate::init_disk(disk.files(), DiskId(1), || Ok(())).unwrap();
    let (store, _) =
        Store::open(&tasks, Arc::new(disk.clone()), None, limits, Arc::default(), None, Default::default())
            .await
            .unwrap();
    for commit in 0..COMMITS {
        let (name, mut edits) = (container(commit), Edit::replace(FileName::Map, vec![commit as u8 + 1]));
        let offset = store.volume.length(name).unwrap_or(0);
        edits.push(Edit::Write { name, offset, bytes: fragments(seed, commit).into() });
        store.commit_batch(edits, None, Pace::Bulk, Duration::ZERO).await.unwrap();
        disk.state.lock().acknowledged += 1;
        let roll = disk.state.lock().roll(150);
        match roll {
            0 => store.flush_journal().await.unwrap(),
            1 => sleep(Duration::from_millis(1500)).await,
            _ => {}
        }
    }
    sleep(Duration::from_secs(5)).await;
    let is_left = |name: &FileName| matches!(name, FileName::Journal(_) | FileName::Draft(_));
    assert_eq!(store.volume.names().into_iter().find(is_left), None, "an idle disk keeps no copy of any data");
    tasks.end();
    std::mem::take(&mut disk.state.lock().cuts)
}

#[tokio::test(start_paused = true)]
async fn r4_a_power_cut_at_any_step_leaves_all_acknowledged_commits_and_no_part_of_another() {
    let limits = Limits { piece_bytes: 256, segment_bytes: 2 << 10, ..Limits::default() };
    for (seed, job_ms) in (0..6).flat_map(|seed| [(seed, 0), (seed, 8)]) {
        for (image, acknowledged) in commit_all(seed, Duration::from_millis(job_ms), limits).await {
            let disk = Memory::default();
            disk.state.lock().cached = image;
            let volume = Volume::open(disk.files(), Arc::default()).unwrap();
            replay(&volume, &limits).unwrap();
            let count = usize::from(volume.read_all(FileName::Map).unwrap()[0]);
            assert!(count == acknowledged || count == acknowledged + 1, "seed {seed}: {count} of {acknowledged}");
            for first in 0..CONTAINERS {
                let expected = (first..count).step_by(CONTAINERS).flat_map(|commit| fragments(seed, commit));
                let found = volume.read_all(container(first)).unwrap();
                assert!(found.into_iter().eq(expected), "seed {seed}: container {first} after {count} commits");
            }
        }
    }
}
