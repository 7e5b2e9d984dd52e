//! What a client needs of Windows, under the names that it has for Linux.

use std::{
    fs::File,
    io::{self, ErrorKind, Read},
    ops::Range,
    os::windows::fs::FileExt as _,
    time::Duration,
};

pub(crate) use gridvault_windows::machine::since_boot;
use gridvault_windows::{files::is_on_local_ntfs, machine};
pub use gridvault_windows::{files::is_open_for_writing, machine::name as host_name};

/// Unlike those of Unix, these move the file's offset.
pub trait FileExt {
    fn read_exact_at(&self, into: &mut [u8], offset: u64) -> io::Result<()>;

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()>;
}

impl FileExt for File {
    fn read_exact_at(&self, into: &mut [u8], offset: u64) -> io::Result<()> {
        until_done(into.len(), ErrorKind::UnexpectedEof, |done| self.seek_read(&mut into[done..], offset + done as u64))
    }

    fn write_all_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        until_done(data.len(), ErrorKind::WriteZero, |done| self.seek_write(&data[done..], offset + done as u64))
    }
}

fn until_done(bytes: usize, stuck: ErrorKind, mut step: impl FnMut(usize) -> io::Result<usize>) -> io::Result<()> {
    let mut done = 0;
    while done < bytes {
        done += Some(step(done)?).filter(|bytes| *bytes > 0).ok_or(stuck)?;
    }
    Ok(())
}

/// Windows itself keeps a file that is read once from pushing others out of its cache.
pub struct UncachedFile(File);

impl UncachedFile {
    pub fn of(file: File) -> io::Result<Self> {
        Ok(Self(file))
    }

    pub fn file(&self) -> &File {
        &self.0
    }

    pub fn read_at(&self, into: &mut [u8], offset: u64) -> io::Result<usize> {
        self.0.seek_read(into, offset)
    }

    pub fn is_proved(&self) -> bool {
        true
    }

    pub fn into_stream(self) -> impl Read + Send {
        self.0
    }
}

/// Two numbers for a volume, which its snapshots do not share.
#[derive(Clone, Copy, Debug, Hash)]
pub struct Volume {
    pub mounting: u64,
    pub home: u64,
}

/// If not, its content cannot change unless its times do. `None` on any other file system than NTFS.
pub fn has_writers(file: &File) -> Option<bool> {
    is_on_local_ntfs(file).then(|| is_open_for_writing(file))?
}

pub fn has_nominal_size(_: &File) -> bool {
    false
}

/// None are looked for, so they are read as zeros.
pub fn holes(_: &UncachedFile, _: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    Ok(Vec::new())
}

pub fn is_a_hole(_: &File, _: Range<u64>) -> bool {
    false
}

pub fn punch_hole(_: &File, _: Range<u64>) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}

/// NTFS reserves nothing beyond a file's end.
pub fn expect_length(_: &File, _bytes: u64) -> io::Result<()> {
    Ok(())
}

/// Windows reports a failed write to the write or to the sync, and never at the close.
pub fn check_written(_: &File) -> io::Result<()> {
    Ok(())
}

/// Windows drops nothing on request, so what is compared may come from its cache.
pub fn drop_cache(_: &File, _is_device: bool, _: Range<u64>) -> Vec<Range<u64>> {
    Vec::new()
}

pub fn largest_file_bytes() -> u64 {
    u64::MAX
}

/// Its id and its name.
pub fn names_of_this_machine() -> [Option<Vec<u8>>; 2] {
    [machine::id(), machine::name()].map(|name| name.ok().map(String::into_bytes))
}

/// Windows draws no number when it starts, which 0 stands for.
pub fn uptime() -> (u64, Duration) {
    (0, since_boot())
}
