//! Answers the kernel's requests.

use std::{
    collections::HashMap,
    ffi::{OsStr, OsString},
    fmt::Display,
    io,
    ops::Range,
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
    doorway::Doorway,
    holes::Holes,
    inodes::Inodes,
    tree::{MAX_NAME_BYTES, Node, Place, Tree},
    waiting::answer,
};

type Result<T> = std::result::Result<T, Errno>;

/// How long the kernel may believe that a key or a version exists, and which version is the latest.
const BRIEFLY: Duration = Duration::from_secs(1);
/// For what never changes.
const LONG: Duration = Duration::from_secs(3600);
/// The size of read that programs are told to prefer.
const BLOCK_BYTES: u32 = 128 << 10;
/// Holes are shown as whole blocks of this size, as on a disk. QEMU takes a sector for zeros if a hole reaches into it.
const HOLE_UNIT_BYTES: u64 = 4096;

pub struct Filesystem {
    runtime: Handle,
    state: Arc<State>,
}

struct State {
    tree: Tree,
    inodes: Inodes,
    chunks: Chunks,
    holes: Holes,
    doorway: Doorway,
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
    pub fn new(tree: Tree, guest: Option<u32>) -> Self {
        let (inodes, chunks) = (Inodes::new(Tree::top()), Chunks::new(tree.client.clone()));
        let (holes, doorway) = (Holes::new(), Doorway::new(guest));
        let state = State { tree, inodes, chunks, holes, doorway, files: Handles::new(), listings: Handles::new() };
        Self { runtime: Handle::current(), state: state.into() }
    }

    fn node(&self, request: &Request, number: INodeNo) -> Result<Arc<Node>> {
        self.state.doorway.admit(request).and_then(|()| self.state.inodes.get(number))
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
        let (is_guarded, parent) = (parent == INodeNo::ROOT && self.doorway.guest.is_some(), self.inodes.get(parent)?);
        let child = match is_guarded.then(|| self.doorway.recall(name, BRIEFLY)).flatten() {
            Some(known) => known,
            None => {
                let child = self.tree.child(&parent, name).await.map_err(|error| failed(&parent.place, error))?;
                child.inspect(|child| _ = is_guarded.then(|| self.doorway.note(name, child))).ok_or(Errno::ENOENT)?
            }
        };
        let lasts = match parent.place {
            _ if is_guarded => Duration::ZERO,
            Place::Folder(_) => BRIEFLY,
            Place::Within(..) => LONG,
        };
        let (number, child) = self.inodes.hold(child)?;
        Ok((attributes(number, &child), lasts))
    }

    async fn seek(&self, number: INodeNo, handle: FileHandle, offset: u64, whence: Whence) -> Result<u64> {
        let node = self.inodes.get(number)?;
        let end = node.entry.file().map(|file| file.bytes).filter(|&end| offset < end).ok_or(Errno::ENXIO)?;
        let next = |offset, is_hole| self.next_byte(&node, handle, offset..end, is_hole);
        let mut block = offset - offset % HOLE_UNIT_BYTES;
        if !matches!(whence, Whence::Hole) {
            let data = Some(next(block, false).await?).filter(|&data| data < end).ok_or(Errno::ENXIO)?;
            return Ok(offset.max(data - data % HOLE_UNIT_BYTES));
        }
        loop {
            block = next(block, true).await?.checked_next_multiple_of(HOLE_UNIT_BYTES).unwrap_or(end).min(end);
            let data = next(block, false).await?;
            if data == end || data - block >= HOLE_UNIT_BYTES {
                return Ok(offset.max(block));
            }
            block = data;
        }
    }

    /// The first byte of `rest` that lies in one of the stored holes, or that does not. Those begin and end anywhere.
    async fn next_byte(&self, node: &Node, handle: FileHandle, rest: Range<u64>, is_hole: bool) -> Result<u64> {
        let Range { start, end } = rest;
        match node.as_stream() {
            _ if start == end => Ok(end),
            Some(root) => {
                let found = self.holes.next(&self.chunks.reader(root), root, start, is_hole).await;
                found.map_err(|error| failed(&node.place, error))
            }
            None => Ok(match self.files.get(handle)?.within(rest).next().map_or(end..end, |(data, _)| data) {
                data if !is_hole => data.start,
                data if data.start == start => data.end,
                _ => start,
            }),
        }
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
        let (state, name, admitted) = (self.state.clone(), name.to_owned(), self.state.doorway.admit(request));
        answer(
            &self.runtime,
            request.pid(),
            async move {
                admitted?;
                state.look_up(parent, &name).await
            },
            |found| reply!(reply, found, |(about, lasts)| reply.entry_with_ttls(&LONG, &lasts, &about, Generation(0))),
        );
    }

    fn forget(&self, _: &Request, number: INodeNo, times: u64) {
        self.state.inodes.forget(number, times);
    }

    fn getattr(&self, request: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply!(reply, self.node(request, number), |node| reply.attr(&LONG, &attributes(number, &node)));
    }

    /// The mount's user may read all. As `execve` does, this lets a file be run if anybody could run its original.
    fn access(&self, request: &Request, number: INodeNo, wanted: AccessFlags, reply: ReplyEmpty) {
        let allows =
            |entry: &Entry| !wanted.contains(AccessFlags::X_OK) || entry.is_directory() || entry.mode & 0o111 != 0;
        let allowed =
            self.node(request, number).and_then(|node| allows(&node.entry).then_some(()).ok_or(Errno::EACCES));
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

    fn readlink(&self, request: &Request, number: INodeNo, reply: ReplyData) {
        reply!(reply, self.node(request, number), |node| match &node.entry.kind {
            Kind::Symlink(target) => reply.data(target),
            _ => reply.error(Errno::EINVAL),
        });
    }

    fn getxattr(&self, request: &Request, number: INodeNo, name: &OsStr, room: u32, reply: ReplyXattr) {
        reply!(reply, self.node(request, number), |node| {
            let found = node.entry.attributes.iter().find(|attribute| attribute.name == name.as_bytes());
            reply!(reply, found.ok_or(Errno::ENODATA), |attribute| send_or_measure(&attribute.value, room, reply))
        });
    }

    fn listxattr(&self, request: &Request, number: INodeNo, room: u32, reply: ReplyXattr) {
        reply!(reply, self.node(request, number), |node| {
            let names = node.entry.attributes.iter().flat_map(|attribute| attribute.name.iter().copied().chain([0]));
            send_or_measure(&Vec::from_iter(names), room, reply)
        });
    }

    fn opendir(&self, request: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let (state, admitted) = (self.state.clone(), self.state.doorway.admit(request));
        answer(
            &self.runtime,
            request.pid(),
            async move {
                admitted?;
                state.list(number).await
            },
            |listed| reply!(reply, listed, |handle| reply.opened(handle, FopenFlags::empty())),
        );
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

    fn open(&self, request: &Request, number: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let extents =
            self.node(request, number).and_then(|node| node.entry.file().map(Extents::of).ok_or(Errno::EINVAL));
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

    fn lseek(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        let state = self.state.clone();
        answer(
            &self.runtime,
            request.pid(),
            async move { state.seek(number, handle, offset, whence).await },
            |found| reply!(reply, found, |found| reply.offset(found)),
        );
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

fn attributes(number: INodeNo, node @ Node { entry, .. }: &Node) -> FileAttr {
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
    // `cp` and `tar` ask for holes only if a file has fewer blocks than its size needs. To count those of a stream would
    // take all its pointer blocks, so it claims one less.
    let blocks = match node.as_stream() {
        Some(root) if root.bytes > BLOCK_BYTES.into() => root.bytes / 512 - 1,
        _ => entry.file().map_or(0, File::data_bytes).div_ceil(512),
    };
    FileAttr {
        ino: number,
        size,
        blocks,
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
