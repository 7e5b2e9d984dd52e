//! Reads a share's file past the page cache, in which the kernel fills a server's short answer with zeros.

use std::{
    fs::File,
    io::{self, ErrorKind},
};

use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};

pub(crate) struct DirectReads {
    former_flags: OFlags,
}

impl DirectReads {
    /// The flag is set after the opening, since many servers pass it on to a file that needs aligned buffers.
    pub fn begin(file: &File) -> Option<Self> {
        let former_flags = fcntl_getfl(file).ok()?;
        fcntl_setfl(file, former_flags | OFlags::DIRECT).ok()?;
        Some(Self { former_flags })
    }

    /// Another program may share the open file, as with stdin.
    pub fn end(&self, file: &File) {
        let _ = fcntl_setfl(file, self.former_flags);
    }

    pub fn read(&self, file: &File, mut read: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
        match read() {
            // The reads go on to a file system that wants them aligned, and keeps a cache of its own.
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                self.end(file);
                read()
            }
            outcome => outcome,
        }
    }
}
