//! Answers the kernel's requests.

use std::{
    collections::HashMap,
    ffi::{OsStr, OsString},
    fmt::Display,
    os::unix::ffi::OsStrExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};

use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, Forget, Generation, INodeNo, LockOwner, OpenFlags, Whence,
    asynchronous::{
        AsyncFilesystem, AttrResponse, DirEntList, DirEntListBuilder, EntryResponse, OpenResponse, ReadResponse,
        RequestContext, Result,
    },
};
use gridvault_directory::{Entry, Extents, File, Kind};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::{
    chunks::Chunks,
    inodes::Inodes,
    tree::{Place, Tree},
};

/// How long the kernel may believe that a key or a version exists, and which version is the latest.
const BRIEFLY: Duration = Duration::from_secs(1);
/// For what never changes.
const LONG: Duration = Duration::from_secs(3600);

pub struct Filesystem {
    runtime: Handle,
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
        Self { runtime: Handle::current(), tree, inodes, chunks, files: Handles::new(), listings: Handles::new() }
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

impl AsyncFilesystem for Filesystem {
    async fn lookup(&self, _: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<EntryResponse> {
        let parent = self.inodes.get(parent)?;
        let child =
            self.runtime.block_on(self.tree.child(&parent, name)).map_err(|error| failed(&parent.place, error))?;
        let (number, child) = self.inodes.hold(child.ok_or(Errno::ENOENT)?)?;
        let lasts = if matches!(parent.place, Place::Folder(_)) { BRIEFLY } else { LONG };
        Ok(EntryResponse::new(LONG, lasts, attributes(number, &child.entry), Generation(0)))
    }

    async fn forget(&self, forgets: &[Forget]) {
        forgets.iter().for_each(|forget| self.inodes.forget(forget.ino(), forget.nlookup()));
    }

    async fn getattr(&self, _: &RequestContext, number: INodeNo, _: Option<FileHandle>) -> Result<AttrResponse> {
        Ok(AttrResponse::new(LONG, attributes(number, &self.inodes.get(number)?.entry)))
    }

    async fn readlink(&self, _: &RequestContext, number: INodeNo) -> Result<PathBuf> {
        match &self.inodes.get(number)?.entry.kind {
            Kind::Symlink(target) => Ok(OsStr::from_bytes(target).into()),
            _ => Err(Errno::EINVAL),
        }
    }

    async fn getxattr(&self, _: &RequestContext, number: INodeNo, name: &OsStr) -> Result<Vec<u8>> {
        let node = self.inodes.get(number)?;
        let found = node.entry.attributes.iter().find(|attribute| attribute.name == name.as_bytes());
        found.map(|attribute| attribute.value.clone()).ok_or(Errno::ENODATA)
    }

    async fn listxattr(&self, _: &RequestContext, number: INodeNo) -> Result<Vec<OsString>> {
        Ok(self.inodes.get(number)?.entry.attributes.iter().map(|it| OsStr::from_bytes(&it.name).into()).collect())
    }

    async fn opendir(&self, _: &RequestContext, number: INodeNo, _: OpenFlags) -> Result<OpenResponse> {
        let node = self.inodes.get(number)?;
        let children = self.runtime.block_on(self.tree.children(&node)).map_err(|error| failed(&node.place, error))?;
        let children =
            children.into_iter().map(|(name, child)| (name, self.inodes.number(&child), file_type(&child.entry)));
        let dots = [".", ".."].map(|name| (name.into(), number, FileType::Directory));
        Ok(OpenResponse::new(self.listings.add(dots.into_iter().chain(children).collect()), FopenFlags::empty()))
    }

    async fn readdir(
        &self,
        _: &RequestContext,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut list: DirEntListBuilder,
    ) -> Result<DirEntList> {
        for (index, (name, number, kind)) in self.listings.get(handle)?.iter().enumerate().skip(offset as usize) {
            if list.add(index as u64 + 1, name, *number, *kind).is_err() {
                break;
            }
        }
        Ok(list.build())
    }

    async fn releasedir(&self, _: INodeNo, handle: FileHandle, _: OpenFlags) -> Result<()> {
        self.listings.close(handle)
    }

    async fn open(&self, _: &RequestContext, number: INodeNo, _: OpenFlags, _: bool) -> Result<OpenResponse> {
        let extents = Extents::of(self.inodes.get(number)?.entry.file().ok_or(Errno::EINVAL)?);
        Ok(OpenResponse::new(self.files.add(extents), FopenFlags::FOPEN_KEEP_CACHE))
    }

    async fn read(
        &self,
        _: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
    ) -> Result<ReadResponse> {
        let (node, extents, open_files) =
            (self.inodes.get(number)?, self.files.get(handle)?, self.files.open.lock().len());
        let (Place::Within(shown, _), Some(file)) = (&node.place, node.entry.file()) else { return Err(Errno::EISDIR) };
        let bytes = file.bytes.saturating_sub(offset).min(size.into()) as usize;
        let mut joined = Vec::new();
        for (data, place) in extents.within(offset..offset + bytes as u64).filter(|(data, _)| !data.is_empty()) {
            let pieces = self.runtime.block_on(self.chunks.read(
                &shown.root,
                place..place + (data.end - data.start),
                open_files,
            ));
            joined.resize((data.start - offset) as usize, 0);
            for piece in pieces.map_err(|error| failed(&node.place, error))? {
                if piece.len() == bytes {
                    return Ok(ReadResponse::new(piece));
                }
                joined.extend_from_slice(&piece);
            }
        }
        joined.resize(bytes, 0);
        Ok(ReadResponse::new(joined))
    }

    async fn lseek(
        &self,
        _: &RequestContext,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        whence: Whence,
    ) -> Result<u64> {
        let end = self
            .inodes
            .get(number)?
            .entry
            .file()
            .map(|file| file.bytes)
            .filter(|&end| offset < end)
            .ok_or(Errno::ENXIO)?;
        let data = self.files.get(handle)?.within(offset..end).next().map(|(data, _)| data);
        match whence {
            Whence::Data => data.map(|data| data.start).ok_or(Errno::ENXIO),
            Whence::Hole => Ok(data.filter(|data| data.start == offset).map_or(offset, |data| data.end)),
        }
    }

    async fn release(&self, _: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool) -> Result<()> {
        self.files.close(handle)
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
        blksize: 128 << 10,
        flags: 0,
    }
}
