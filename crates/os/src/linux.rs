//! The small calls to Linux: the process, the machine, and the holes of files.

pub use std::os::unix::fs::FileExt;
use std::{
    fs::File,
    io::{self, Read},
    ops::Range,
};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use rustix::{
    fs::{FallocateFlags, SeekFrom, fallocate, seek},
    io::Errno,
};

use crate::{FileSystem, UncachedFile, pieces::At};

/// The process's peak resident memory. This is preferred to `getrusage`, whose peak may be inherited from the parent
/// process.
pub fn peak_memory_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.trim().strip_suffix(" kB")?;
    Some(kib.parse::<u64>().ok()? << 10)
}

/// Raises the limit on open files. The usual soft limit of 1024 is too low for the sockets of a hundred nodes, or of a
/// thousand clients.
pub fn allow_many_open_files() -> io::Result<()> {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(Resource::RLIMIT_NOFILE, hard, hard)?)
}

/// Its id and its name.
pub fn names_of_this_machine() -> [Option<Vec<u8>>; 2] {
    ["/etc/machine-id", "/proc/sys/kernel/hostname"].map(|path| std::fs::read(path).ok())
}

/// No file of this process may grow beyond this, or a signal ends it.
pub fn largest_file_bytes() -> u64 {
    getrlimit(Resource::RLIMIT_FSIZE).map_or(u64::MAX, |(soft, _)| soft)
}

/// A random number that the kernel drew when it started, and the time since. Setting the clock changes neither. Without
/// `/proc` the number is 0.
pub fn uptime() -> (u64, std::time::Duration) {
    let id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().replace('-', "");
    let boot = u128::from_str_radix(id.trim(), 16).unwrap_or(0) as u64;
    (boot, since_boot())
}

pub(crate) fn since_boot() -> std::time::Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::Boottime).try_into().unwrap_or_default()
}

/// Gives a file its length before it is written. XFS reserves room beyond a growing file's end, and keeps that where a later
/// write skips it. A file system without holes would write the zeros, so only the native ones are told.
pub fn expect_length(file: &File, bytes: u64) -> io::Result<()> {
    // A length beyond `ulimit -f` would end the process with a signal.
    let bytes = bytes.min(largest_file_bytes());
    if FileSystem::of(file).is_native() && file.metadata()?.len() < bytes { file.set_len(bytes) } else { Ok(()) }
}

/// Closes a duplicate of `file`. NFS and many FUSE file systems report a full disk or quota only then, and dropping a
/// file discards that error.
pub fn check_written(file: &File) -> io::Result<()> {
    Ok(nix::unistd::close(file.try_clone()?)?)
}

/// Makes `range` read as zeros, and frees its space. Unlike a discard, that is guaranteed of a device too.
pub fn punch_hole(file: &File, range: Range<u64>) -> io::Result<()> {
    Ok(fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, range.start, range.end - range.start)?)
}

/// The holes of `input` within `range`, in order. This moves the file's offset.
pub fn holes(input: &UncachedFile, range: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    let (file, mut holes, mut offset) = (input.file(), Vec::new(), range.start);
    while offset < range.end {
        let start = seek(file, SeekFrom::Hole(offset))?.min(range.end);
        let end = match seek(file, SeekFrom::Data(start)) {
            Err(Errno::NXIO) => {
                // A server gives the same answer if it has less of the file than its size says.
                if start < range.end && !FileSystem::of(file).is_local() {
                    At { file: input, offset: range.end - 1 }.read_exact(&mut [0])?;
                }
                range.end
            }
            data => data?.min(range.end),
        };
        if start < offset || end <= offset {
            return Err(Errno::NOTSUP.into());
        }
        holes.extend((start < end).then_some(start..end));
        offset = end;
    }
    Ok(holes)
}

/// Whether `range` lies in a hole. This moves the file's offset.
pub fn is_a_hole(file: &File, range: Range<u64>) -> bool {
    seek(file, SeekFrom::Data(range.start)).map_or_else(|why| why == Errno::NXIO, |data| data >= range.end)
}

pub fn host_name() -> io::Result<String> {
    Ok(rustix::system::uname().nodename().to_string_lossy().into())
}
