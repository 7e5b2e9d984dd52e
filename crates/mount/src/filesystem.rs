//! Answers the kernel's requests.

use std::{
    collections::HashMap,
    ffi::{OsStr, OsString},
    fmt::Display,
    io,
    os::unix::ffi::OsStrExt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};

use bytes::Bytes;
use fuser::{
    AccessFlags, Errno, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, InitFlags, KernelConfig,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLseek, ReplyOpen,
    ReplyStatfs, ReplyXattr, Request, Whence,
};
use gridvault_directory::{Entry, Extents, File, Kind};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::{
    chunks::Chunks,
    inodes::Inodes,
    tree::{MAX_NAME_BYTES, Place, Tree},
    waiting::answer,
};

type Result<T> = std::result::Result<T, Errno>;

/// How long the kernel may believe that a key or a version exists, and which version is the latest.
const BRIEFLY: Duration = Duration::from_secs(1);
/// For what never changes.
const LONG: Duration = Duration::from_secs(3600);
/// The size of read that programs are told to prefer.
const BLOCK_BYTES: u32 = 128 << 10;

pub struct Filesystem {
    runtime: Handle,
    state: Arc<State>,
}

struct State {
    tree: Tree,
    inodes: Inodes,
    chunks: Chunks,
    files: Handles<Extents>,
    listings: Handles<Vec<(OsString, INodeNo, FileType)>>,
}

struct Handles<T> {
    open: Mutex<HashMap<FileHandle, Arc<T>>>,
    next: AtomicU64,
}

impl<T> Handles<T> {
    fn new() -> Self {
        Self { open: Mutex::default(), next: AtomicU64::default() }
    }

    fn add(&self, value: T) -> FileHandle {
        let handle = FileHandle(self.next.fetch_add(1, Relaxed));
        self.open.lock().insert(handle, value.into());
        handle
    }

    fn get(&self, handle: FileHandle) -> Result<Arc<T>> {
        self.open.lock().get(&handle).cloned().ok_or(Errno::EBADF)
    }

    fn close(&self, handle: FileHandle) -> Result<()> {
        self.open.lock().remove(&handle).map(drop).ok_or(Errno::EBADF)
    }
}

impl Filesystem {
    pub fn new(tree: Tree) -> Self {
        let (inodes, chunks) = (Inodes::new(Tree::top()), Chunks::new(tree.client.clone()));
        let state = State { tree, inodes, chunks, files: Handles::new(), listings: Handles::new() };
        Self { runtime: Handle::current(), state: state.into() }
    }
}

/// A program learns only that there was an error, so the cause goes to the log.
fn failed(place: &Place, cause: impl Display) -> Errno {
    match place {
        Place::Folder(prefix) => tracing::warn!("cannot look into {prefix:?}: {cause}"),
        Place::Within(shown, path) => {
            tracing::warn!(
                "cannot read {:?} version {} at {path:?}: {cause}",
                shown.root.key.as_str(),
                shown.root.version
            )
        }
    }
    Errno::EIO
}

/// What may have to wait for the grid.
impl State {
    async fn look_up(&self, parent: INodeNo, name: &OsStr) -> Result<(FileAttr, Duration)> {
        let parent = self.inodes.get(parent)?;
        let child = self.tree.child(&parent, name).await.map_err(|error| failed(&parent.place, error))?;
        let (number, child) = self.inodes.hold(child.ok_or(Errno::ENOENT)?)?;
        Ok((attributes(number, &child.entry), if matches!(parent.place, Place::Folder(_)) { BRIEFLY } else { LONG }))
    }

    async fn list(&self, number: INodeNo) -> Result<FileHandle> {
        let node = self.inodes.get(number)?;
        let children = self.tree.children(&node).await.map_err(|error| failed(&node.place, error))?;
        let children =
            children.into_iter().map(|(name, child)| (name, self.inodes.number(&child), file_type(&child.entry)));
        let above = node.parent().map_or(INodeNo::ROOT, |parent| self.inodes.number(&parent));
        let dots = [(".", number), ("..", above)].map(|(name, number)| (name.into(), number, FileType::Directory));
        Ok(self.listings.add(dots.into_iter().chain(children).collect()))
    }

    async fn read(&self, number: INodeNo, handle: FileHandle, offset: u64, size: u32) -> Result<Bytes> {
        let (node, extents, open_files) =
            (self.inodes.get(number)?, self.files.get(handle)?, self.files.open.lock().len());
        let (Place::Within(shown, _), Some(file)) = (&node.place, node.entry.file()) else { return Err(Errno::EISDIR) };
        let bytes = file.bytes.saturating_sub(offset).min(size.into()) as usize;
        let mut joined = Vec::new();
        for (data, place) in extents.within(offset..offset + bytes as u64).filter(|(data, _)| !data.is_empty()) {
            let pieces = self.chunks.read(&shown.root, place..place + (data.end - data.start), open_files).await;
            joined.resize((data.start - offset) as usize, 0);
            for piece in pieces.map_err(|error| failed(&node.place, error))? {
                if piece.len() == bytes {
                    return Ok(piece);
                }
                joined.extend_from_slice(&piece);
            }
        }
        joined.resize(bytes, 0);
        Ok(joined.into())
    }
}

/// Answers with `send`, or with the error of `outcome`. The types of replies share no trait.
macro_rules! reply {
    ($reply:ident, $outcome:expr, |$value:pat_param| $send:expr) => {
        match $outcome {
            Ok($value) => $send,
            Err(errno) => $reply.error(errno),
        }
    };
}

impl fuser::Filesystem for Filesystem {
    /// Otherwise a lookup that waits keeps all others out of its folder, and those cannot be killed meanwhile.
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let _ = config.add_capabilities(InitFlags::FUSE_PARALLEL_DIROPS);
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (state, name) = (self.state.clone(), name.to_owned());
        answer(&self.runtime, request.pid(), async move { state.look_up(parent, &name).await }, |found| {
            reply!(reply, found, |(about, lasts)| reply.entry_with_ttls(&LONG, &lasts, &about, Generation(0)))
        });
    }

    fn forget(&self, _: &Request, number: INodeNo, times: u64) {
        self.state.inodes.forget(number, times);
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply!(reply, self.state.inodes.get(number), |node| reply.attr(&LONG, &attributes(number, &node.entry)));
    }

    /// The mount's user may read all. As `execve` does, this lets a file be run if anybody could run its original.
    fn access(&self, _: &Request, number: INodeNo, wanted: AccessFlags, reply: ReplyEmpty) {
        let allows =
            |entry: &Entry| !wanted.contains(AccessFlags::X_OK) || entry.is_directory() || entry.mode & 0o111 != 0;
        let allowed =
            self.state.inodes.get(number).and_then(|node| allows(&node.entry).then_some(()).ok_or(Errno::EACCES));
        reply!(reply, allowed, |()| reply.ok());
    }

    /// A version is as large as its stream, and full. Above the versions no size is claimed: only a listing of all keys
    /// could tell it, and `df` must not wait for the grid.
    fn statfs(&self, _: &Request, number: INodeNo, reply: ReplyStatfs) {
        const UNIT_BYTES: u32 = 512;
        let bytes = self.state.inodes.get(number).map(|node| match &node.place {
            Place::Within(shown, _) => shown.root.bytes,
            Place::Folder(_) => 0,
        });
        let units = bytes.map(|bytes| bytes.div_ceil(UNIT_BYTES.into()));
        reply!(reply, units, |units| reply.statfs(units, 0, 0, 0, 0, BLOCK_BYTES, MAX_NAME_BYTES as u32, UNIT_BYTES));
    }

    fn readlink(&self, _: &Request, number: INodeNo, reply: ReplyData) {
        reply!(reply, self.state.inodes.get(number), |node| match &node.entry.kind {
            Kind::Symlink(target) => reply.data(target),
            _ => reply.error(Errno::EINVAL),
        });
    }

    fn getxattr(&self, _: &Request, number: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        reply!(reply, self.state.inodes.get(number), |node| {
            let found = node.entry.attributes.iter().find(|attribute| attribute.name == name.as_bytes());
            reply!(reply, found.ok_or(Errno::ENODATA), |attribute| send_or_measure(&attribute.value, room, reply))
        });
    }

    fn listxattr(&self, _: &Request, number: INodeNo, room: u32, reply: ReplyXattr) {
        reply!(reply, self.state.inodes.get(number), |node| {
            let names = node.entry.attributes.iter().flat_map(|attribute| attribute.name.iter().copied().chain([0]));
            send_or_measure(&Vec::from_iter(names), room, reply)
        });
    }

    fn opendir(&self, request: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let state = self.state.clone();
        answer(&self.runtime, request.pid(), async move { state.list(number).await }, |listed| {
            reply!(reply, listed, |handle| reply.opened(handle, FopenFlags::empty()))
        });
    }

    fn readdir(&self, _: &Request, _: INodeNo, handle: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        reply!(reply, self.state.listings.get(handle), |listing| {
            for (index, (name, number, kind)) in listing.iter().enumerate().skip(offset as usize) {
                let is_full = reply.add(*number, index as u64 + 1, *kind, name);
                if is_full {
                    break;
                }
            }
            reply.ok()
        });
    }

    fn releasedir(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        reply!(reply, self.state.listings.close(handle), |()| reply.ok());
    }

    fn open(&self, _: &Request, number: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let extents =
            self.state.inodes.get(number).and_then(|node| node.entry.file().map(Extents::of).ok_or(Errno::EINVAL));
        reply!(reply, extents, |extents| reply.opened(self.state.files.add(extents), FopenFlags::FOPEN_KEEP_CACHE));
    }

    fn read(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let state = self.state.clone();
        answer(&self.runtime, request.pid(), async move { state.read(number, handle, offset, size).await }, |read| {
            reply!(reply, read, |data| reply.data(&data))
        });
    }

    fn lseek(&self, _: &Request, number: INodeNo, handle: FileHandle, offset: u64, whence: Whence, reply: ReplyLseek) {
        let seek = || {
            let bytes = self.state.inodes.get(number)?.entry.file().map(|file| file.bytes);
            let end = bytes.filter(|&end| offset < end).ok_or(Errno::ENXIO)?;
            let data = self.state.files.get(handle)?.within(offset..end).next().map(|(data, _)| data);
            match whence {
                Whence::Data => data.map(|data| data.start).ok_or(Errno::ENXIO),
                Whence::Hole => Ok(data.filter(|data| data.start == offset).map_or(offset, |data| data.end)),
            }
        };
        reply!(reply, seek(), |found| reply.offset(found));
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        reply!(reply, self.state.files.close(handle), |()| reply.ok());
    }
}

/// A caller that offers no `room` asks only for the length.
fn send_or_measure(data: &[u8], room: u32, reply: ReplyXattr) {
    match u32::try_from(data.len()) {
        Ok(length) if room == 0 => reply.size(length),
        Ok(length) if length <= room => reply.data(data),
        _ => reply.error(Errno::ERANGE),
    }
}

fn file_type(entry: &Entry) -> FileType {
    match entry.kind {
        Kind::Directory => FileType::Directory,
        Kind::File(_) => FileType::RegularFile,
        Kind::Symlink(_) => FileType::Symlink,
        Kind::Fifo => FileType::NamedPipe,
        Kind::Socket => FileType::Socket,
        Kind::CharacterDevice(..) => FileType::CharDevice,
        Kind::BlockDevice(..) => FileType::BlockDevice,
    }
}

fn attributes(number: INodeNo, entry: &Entry) -> FileAttr {
    let (size, rdev) = match &entry.kind {
        Kind::File(file) => (file.bytes, 0),
        Kind::Symlink(target) => (target.len() as u64, 0),
        &Kind::CharacterDevice(major, minor) | &Kind::BlockDevice(major, minor) => {
            (0, rustix::fs::makedev(major, minor) as u32)
        }
        _ => (0, 0),
    };
    let seconds = Duration::from_secs(entry.modified.seconds.unsigned_abs().min(i64::MAX as u64 - 1));
    let time = if entry.modified.seconds < 0 { UNIX_EPOCH - seconds } else { UNIX_EPOCH + seconds };
    let time = time + Duration::from_nanos(entry.modified.nanoseconds.into());
    FileAttr {
        ino: number,
        size,
        blocks: entry.file().map_or(0, File::data_bytes).div_ceil(512),
        atime: time,
        mtime: time,
        ctime: time,
        crtime: time,
        kind: file_type(entry),
        perm: entry.mode,
        // A catalog does not count a file's links. For a directory, 1 tells `find` that its subdirectories are not counted.
        nlink: 1 + u32::from(entry.link.is_some()),
        uid: entry.user,
        gid: entry.group,
        rdev,
        blksize: BLOCK_BYTES,
        flags: 0,
    }
}
