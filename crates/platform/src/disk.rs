use std::{io, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Job, host::completion};

/// One disk, which fails and stalls on its own.
pub trait Disk: Send + Sync + 'static {
    /// Where it is mounted, for messages.
    fn label(&self) -> String;

    /// Only for use inside a job.
    fn files(&self) -> Arc<dyn Files>;

    /// Queues a job for this disk's own threads. Jobs may overtake each other, and run even if nobody waits for them.
    fn submit(&self, job: Job);
}

impl dyn Disk {
    pub async fn run<T: Send + 'static>(&self, job: impl FnOnce(&dyn Files) -> T + Send + 'static) -> T {
        let (done, outcome) = completion();
        let files = self.files();
        self.submit(Box::new(move || done.send(job(&*files))));
        outcome.await
    }
}

/// Blocking access to a disk's files. Names are relative paths; folders come and go with the files in them.
///
/// What has not been synced may be lost at a power cut: all of it, or any of its sectors, or the whole file if new.
pub trait Files: Send + Sync {
    /// Every file, with its length, in the order of their names.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;

    /// Fewer bytes than asked for only at the end of the file.
    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Reads the start of a file from the device itself. A cache would go on answering for a device that has failed.
    fn read_uncached(&self, name: &str) -> io::Result<()> {
        self.read(name, 0, 1).map(drop)
    }

    /// Reads many stretches, which are in order within each file, in whatever way suits the disk. Each gets its outcome.
    /// Returns how many reads it took, leaving out those that a cache answered.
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

    /// Makes the file's name, length and bytes durable. After a failure, a later success proves nothing.
    fn sync(&self, name: &str) -> io::Result<()>;

    /// Atomic, replaces `to`, and is durable on return.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Makes a new file with the bytes of one that will never change again, if possible without copying them.
    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let mut offset = 0;
        while let piece @ [_, ..] = &self.read(from, offset, 1 << 20)?[..] {
            self.write(to, offset, piece)?;
            offset += piece.len() as u64;
        }
        Ok(())
    }

    /// Durable on return. Removing what is not there is no error.
    fn remove(&self, name: &str) -> io::Result<()>;

    fn space(&self) -> io::Result<Space>;
}

/// A part of a file that is wanted.
pub struct Stretch<'a> {
    pub offset: u64,
    pub buffer: &'a mut [u8],
    /// Once it has been read: how much of the buffer was filled, which is less than all only at the end of the file.
    pub outcome: Option<io::Result<usize>>,
}

impl Stretch<'_> {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + self.buffer.len() as u64
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    Exact,
    /// It is part of a restore, which is likely to come back for what lies around each stretch.
    Around,
}

/// Of the file system, which may be shared with others.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
}
