//! The disk abstraction: a job queue for each disk, and the file operations that jobs may use.

use std::{io, ops::Range, sync::Arc};

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

use crate::{Job, host::completion};

/// A place where a node has been told to find a disk. The disk may not be there yet, as when its drive is mounted late.
#[async_trait]
pub trait Drive: Send + Sync + 'static {
    /// The path of the disk's folder, for messages.
    fn label(&self) -> String;

    /// Opens the folder that is there now, and creates nothing. Fails with `NotFound` if there is none.
    async fn open(&self) -> io::Result<Arc<dyn Disk>>;
}

/// One disk. Each disk can fail or stall independently of the others.
pub trait Disk: Send + Sync + 'static {
    /// The disk's path, for messages.
    fn label(&self) -> String;

    /// The disk's files. Their operations block, so use them only inside a job.
    fn files(&self) -> Arc<dyn Files>;

    /// Queues a job for this disk's own threads. Jobs may run in any order, and run even if nobody waits for them.
    fn submit(&self, job: Job);

    /// The same for a job that returns the step which hands over its result. A simulated disk lets time pass between them.
    fn submit_with_answer(&self, job: Box<dyn FnOnce() -> Job + Send>) {
        self.submit(Box::new(move || job()()));
    }
}

impl dyn Disk {
    pub async fn run<T: Send + 'static>(&self, job: impl FnOnce(&dyn Files) -> T + Send + 'static) -> T {
        let (done, outcome) = completion();
        let files = self.files();
        self.submit_with_answer(Box::new(move || {
            let result = job(&*files);
            Box::new(move || done.send(result))
        }));
        outcome.await
    }
}

/// Blocking access to a disk's files. Names are relative paths; folders come and go with the files in them.
///
/// A power cut may lose data that has not been synced: all of it, any of its sectors, or the whole file if it is new.
pub trait Files: Send + Sync {
    /// Forgets all that is known of the files, and any sync that has failed, as a new process would. The caller must
    /// then recover as after a crash, and nobody may be changing a file meanwhile.
    fn reopen(&self) {}

    /// Lists every file with its length, sorted by name.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;

    /// The full names of the files in one subfolder, which need not exist.
    fn names_in(&self, folder: &str) -> io::Result<Vec<String>> {
        let is_inside = |name: &String| name.rsplit_once('/').is_some_and(|(parent, _)| parent == folder);
        Ok(self.list()?.into_iter().map(|(name, _)| name).filter(is_inside).collect())
    }

    /// The length that a file has now, whoever has changed it.
    fn length(&self, name: &str) -> io::Result<u64> {
        let listed = self.list()?.into_iter().find(|(other, _)| other == name);
        Ok(listed.ok_or(io::ErrorKind::NotFound)?.1)
    }

    /// A number that changes whenever anybody removes a file from the subfolder, or `None` if there is none to be had.
    fn stamp(&self, _folder: &str) -> Option<u64> {
        None
    }

    /// Returns fewer than `length` bytes only at the end of the file.
    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Reads the start of a file as a health check, and succeeds only if the device itself answers a read. A cache would
    /// keep answering for a failed device.
    fn read_uncached(&self, name: &str) -> io::Result<()> {
        self.read(name, 0, 1).map(drop)
    }

    /// Drops the file from the cache, so that the next reads show what the device holds. It may sync the file first.
    fn evict(&self, _name: &str) {}

    /// A hint that these bytes have been appended and synced, and will not be read soon.
    fn release(&self, _name: &str, _bytes: Range<u64>) {}

    /// Lets go of a file that has been synced, and that nobody is using.
    fn close(&self, _name: &str) {}

    /// Reads many byte ranges, in whatever way suits the disk, and sets the `outcome` of each. The ranges of a file
    /// must be sorted by offset. Returns the number of device reads, which excludes cache hits.
    fn read_scattered(&self, files: &mut [(String, Vec<Stretch>)], _reach: Reach) -> usize {
        for (name, stretches) in files.iter_mut() {
            for Stretch { offset, buffer, outcome } in stretches {
                let read = self.read(name, *offset, buffer.len());
                *outcome = Some(read.inspect(|bytes| buffer[..bytes.len()].copy_from_slice(bytes)).map(|it| it.len()));
            }
        }
        files.iter().map(|(_, stretches)| stretches.len()).sum()
    }

    /// Creates the file if need be. A gap reads as zeros.
    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Creates the file if need be.
    fn set_length(&self, name: &str, length: u64) -> io::Result<()>;

    /// Creates the file or makes it longer, if need be, and allocates space for its first `length` bytes. So writing
    /// them needs no free space later, as far as the file system can promise that. `length` is at least the file's.
    fn allocate(&self, name: &str, length: u64) -> io::Result<()> {
        self.set_length(name, length)
    }

    /// Creates a file, and asks that overwriting its bytes take no free space. It promises nothing.
    fn prefer_in_place(&self, _name: &str) {}

    /// Makes the file's name, length and bytes durable (fsync). After a failure, a later success does not prove
    /// durability.
    fn sync(&self, name: &str) -> io::Result<()>;

    /// Starts to write the file's changes to the device, without waiting. It promises nothing.
    fn start_write_back(&self, _name: &str) {}

    /// Passes the files' changes to the device, and waits for that. It makes nothing durable, but leaves their syncs little
    /// to do. A failure counts as that of a sync.
    fn write_back(&self, _names: &[String]) -> io::Result<()> {
        Ok(())
    }

    /// Like [`Self::sync`] for each of a few files, at about the cost of one. Files that do not exist are passed over.
    fn sync_together(&self, names: &[String]) -> io::Result<()> {
        names.iter().try_for_each(|name| self.sync_if_there(name))
    }

    /// Like [`Self::sync`], for a file that may have been removed.
    fn sync_if_there(&self, name: &str) -> io::Result<()> {
        match self.sync(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            synced => synced,
        }
    }

    /// Renames atomically, replacing `to`. The rename is durable on return.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Hard-links `from` to `to`, or copies it where links are not supported. `from` must never change again.
    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let mut offset = 0;
        while let piece @ [_, ..] = &self.read(from, offset, 1 << 20)?[..] {
            self.write(to, offset, piece)?;
            offset += piece.len() as u64;
        }
        Ok(())
    }

    /// The removal is durable on return. Removing a missing file is not an error.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Like [`Self::remove`] for each of a few files, at about the cost of one. A crash may leave any of them.
    fn remove_together(&self, names: &[String]) -> io::Result<()> {
        names.iter().try_for_each(|name| self.remove(name))
    }

    fn space(&self) -> io::Result<Space>;
}

/// A byte range of a file to be read, with the buffer to read it into.
pub struct Stretch<'a> {
    pub offset: u64,
    pub buffer: &'a mut [u8],
    /// Set by the read: the number of bytes read, which is less than the buffer's length only at the end of the file.
    pub outcome: Option<io::Result<usize>>,
}

impl Stretch<'_> {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + self.buffer.len() as u64
    }
}

/// Whether a read should also prefetch the data around it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    Exact,
    /// The read is part of a restore, which is likely to ask for the neighbouring data next.
    Around,
}

/// The size and free space of the disk's file system, which other programs may share.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// What the free inodes are worth. `free_bytes` never exceeds it, however much files shrink.
    pub max_free_bytes: u64,
}
