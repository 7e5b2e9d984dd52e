//! A real disk: a folder, and a pool of I/O threads.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use async_trait::async_trait;
use gridvault_platform::{Disk, Drive, Files, Job};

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
        Folder::create(path)?;
        Self::open_existing(path)
    }

    /// Like [`Self::open`], and creates nothing.
    pub fn open_existing(path: &Path) -> io::Result<Arc<Self>> {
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

/// The path of a disk's folder.
pub struct OsDrive(pub PathBuf);

#[async_trait]
impl Drive for OsDrive {
    fn label(&self) -> String {
        self.0.display().to_string()
    }

    async fn open(&self) -> io::Result<Arc<dyn Disk>> {
        let path = self.0.clone();
        Ok(tokio::task::spawn_blocking(move || OsDisk::open_existing(&path)).await??)
    }
}
