//! The files of a simulated disk, by name. Their total length is asked for far more often than they change.

use std::{
    collections::BTreeMap,
    ops::{Deref, DerefMut},
    sync::OnceLock,
};

use super::file::File;

#[derive(Clone, Default)]
pub struct Folder {
    files: BTreeMap<String, File>,
    used_bytes: OnceLock<u64>,
}

impl Folder {
    pub fn used_bytes(&self) -> u64 {
        *self.used_bytes.get_or_init(|| self.files.values().map(File::length).sum())
    }
}

impl Deref for Folder {
    type Target = BTreeMap<String, File>;

    fn deref(&self) -> &Self::Target {
        &self.files
    }
}

impl DerefMut for Folder {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.used_bytes.take();
        &mut self.files
    }
}
