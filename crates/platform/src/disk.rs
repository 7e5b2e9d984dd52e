use std::{io, ops::Range, sync::Arc};

use tokio::sync::oneshot;

use crate::{Job, host::outcome};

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
        let (done, result) = oneshot::channel();
        let files = self.files();
        self.submit(Box::new(move || drop(done.send(job(&*files)))));
        outcome(result).await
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

    /// The same into a buffer. Returns how much of it was filled.
    fn read_into(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.read(name, offset, buffer.len())?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        Ok(bytes.len())
    }

    /// Starts to read these stretches into a cache, if there is one. Returns how many of them it did not have.
    fn prefetch(&self, _name: &str, stretches: &[Range<u64>]) -> usize {
        stretches.len()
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

/// Of the file system, which may be shared with others.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
}
