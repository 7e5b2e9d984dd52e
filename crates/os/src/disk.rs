//! A real disk: a folder, and a pool of I/O threads.

use std::{io, path::Path, sync::Arc};

use gridvault_platform::{Disk, Files, Job};

use crate::{folder::Folder, pool::Pool};

/// Enough threads for a drive to reorder reads, and for concurrent syncs to share a flush.
const THREADS: usize = 16;

/// A folder with threads of its own, so that a stalled disk does not stall the others.
pub struct OsDisk {
    label: String,
    folder: Arc<Folder>,
    threads: Pool,
}

impl OsDisk {
    /// Creates the folder if necessary, and locks it until the disk is dropped. This call blocks.
    pub fn open(path: &Path) -> io::Result<Arc<Self>> {
        let folder = Arc::new(Folder::open(path)?);
        Ok(Arc::new(Self { label: path.display().to_string(), folder, threads: Pool::new("disk", THREADS) }))
    }
}

impl Disk for OsDisk {
    fn label(&self) -> String {
        self.label.clone()
    }

    fn files(&self) -> Arc<dyn Files> {
        self.folder.clone()
    }

    fn submit(&self, job: Job) {
        self.threads.submit(job);
    }
}
