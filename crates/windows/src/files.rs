//! Files: their marks, streams and volumes.

use std::{
    ffi::OsString,
    fs::File,
    io,
    os::windows::{ffi::OsStringExt, io::AsRawHandle},
    path::{Component, Path, PathBuf, Prefix},
    ptr::{null, null_mut},
};

use windows_sys::Win32::{
    Foundation::{ERROR_HANDLE_EOF, ERROR_INSUFFICIENT_BUFFER, ERROR_MORE_DATA, ERROR_SHARING_VIOLATION},
    Storage::FileSystem::{self as api, FILE_ATTRIBUTE_TAG_INFO, FILE_BASIC_INFO, FILE_INFO_BY_HANDLE_CLASS},
    System::{
        IO::DeviceIoControl,
        Ioctl::{FSCTL_READ_FILE_USN_DATA, FSCTL_SET_SPARSE, USN_RECORD_V2},
        SystemServices::{FILE_NAMED_STREAMS, FILE_PERSISTENT_ACLS},
    },
};
pub use windows_sys::Win32::{
    Foundation::{GENERIC_READ, GENERIC_WRITE},
    Storage::FileSystem::{
        DELETE, FILE_ATTRIBUTE_DIRECTORY, FILE_ATTRIBUTE_READONLY, FILE_ATTRIBUTE_REPARSE_POINT,
        FILE_FLAG_BACKUP_SEMANTICS, FILE_FLAG_OPEN_REPARSE_POINT, FILE_LIST_DIRECTORY, FILE_READ_ATTRIBUTES,
        FILE_SHARE_READ, FILE_SHARE_WRITE, FILE_WRITE_ATTRIBUTES, READ_CONTROL, WRITE_DAC, WRITE_OWNER,
    },
    System::SystemServices::{IO_REPARSE_TAG_MOUNT_POINT, IO_REPARSE_TAG_SYMLINK},
};

use crate::{check, owned, until_nul, wide};

/// The attributes that a program may set.
pub const SETTABLE: u32 = FILE_ATTRIBUTE_READONLY
    | api::FILE_ATTRIBUTE_HIDDEN
    | api::FILE_ATTRIBUTE_SYSTEM
    | api::FILE_ATTRIBUTE_ARCHIVE
    | api::FILE_ATTRIBUTE_NOT_CONTENT_INDEXED;
const MAX_STREAM_LIST_BYTES: usize = 16 << 20;
const MAX_PATH_UNITS: usize = 32 << 10;

/// Times are in 100 ns since 1601.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Marks {
    pub attributes: u32,
    /// 0 unless it is a reparse point.
    pub reparse_tag: u32,
    pub volume: u32,
    pub index: u64,
    pub links: u32,
    pub bytes: u64,
    pub created: i64,
    pub modified: i64,
    pub changed: i64,
}

impl Marks {
    pub fn of(file: &File) -> io::Result<Self> {
        let mut about = api::BY_HANDLE_FILE_INFORMATION::default();
        // SAFETY: the handle is open, and the structure is the one that the call fills.
        check(unsafe { api::GetFileInformationByHandle(file.as_raw_handle(), &mut about) })?;
        let (mut basics, mut tag) = (FILE_BASIC_INFO::default(), FILE_ATTRIBUTE_TAG_INFO::default());
        // SAFETY: each class fills the structure that is given with it, which holds only numbers.
        unsafe {
            ask(file, api::FileBasicInfo, &mut basics)?;
            if basics.FileAttributes & FILE_ATTRIBUTE_REPARSE_POINT != 0 {
                ask(file, api::FileAttributeTagInfo, &mut tag)?;
            }
        }
        let joined = |high: u32, low: u32| u64::from(high) << 32 | u64::from(low);
        Ok(Self {
            attributes: basics.FileAttributes,
            reparse_tag: tag.ReparseTag,
            volume: about.dwVolumeSerialNumber,
            index: joined(about.nFileIndexHigh, about.nFileIndexLow),
            links: about.nNumberOfLinks,
            bytes: joined(about.nFileSizeHigh, about.nFileSizeLow),
            created: basics.CreationTime,
            modified: basics.LastWriteTime,
            changed: basics.ChangeTime,
        })
    }

    /// Whether it stands for another name. Other reparse points, as of deduplication or a cloud, have content of their own.
    pub fn is_link(&self) -> bool {
        self.reparse_tag & 0x2000_0000 != 0
    }
}

/// # Safety
///
/// Any bytes must be a valid `T`, and it must be aligned as `class` needs.
unsafe fn ask<T: ?Sized>(file: &File, class: FILE_INFO_BY_HANDLE_CLASS, into: &mut T) -> io::Result<()> {
    let bytes = size_of_val(into) as u32;
    // SAFETY: the handle is open, and no more than `bytes` are written.
    check(unsafe { api::GetFileInformationByHandleEx(file.as_raw_handle(), class, (&raw mut *into).cast(), bytes) })
}

/// A time that is not positive is left as it is.
pub fn set_marks(file: &File, attributes: u32, created: i64, modified: i64) -> io::Result<()> {
    let basics = FILE_BASIC_INFO {
        CreationTime: created.max(0),
        LastWriteTime: modified.max(0),
        FileAttributes: attributes & SETTABLE | api::FILE_ATTRIBUTE_NORMAL,
        ..FILE_BASIC_INFO::default()
    };
    // SAFETY: that is the structure of the class.
    unsafe { tell(file, api::FileBasicInfo, &basics) }
}

/// # Safety
///
/// `request` must be laid out as `class` needs.
unsafe fn tell<T: ?Sized>(file: &File, class: FILE_INFO_BY_HANDLE_CLASS, request: &T) -> io::Result<()> {
    let (from, bytes) = ((&raw const *request).cast(), size_of_val(request) as u32);
    // SAFETY: the handle is open, and no more than `bytes` are read.
    check(unsafe { api::SetFileInformationByHandle(file.as_raw_handle(), class, from, bytes) })
}

fn control(file: &File, code: u32, into: &mut [u64]) -> io::Result<()> {
    let (handle, room, mut filled) = (file.as_raw_handle(), size_of_val(into) as u32, 0);
    let into = if room == 0 { null_mut() } else { into.as_mut_ptr().cast() };
    // SAFETY: the handle is open and not overlapped, and no more than `room` is written.
    check(unsafe { DeviceIoControl(handle, code, null(), 0, into, room, &mut filled, null_mut()) })
}

/// The number of the file's last record in its volume's change journal.
pub fn last_change_number(file: &File) -> Option<u64> {
    let mut record = [0; 128];
    control(file, FSCTL_READ_FILE_USN_DATA, &mut record).ok()?;
    // The next version, which ReFS gives, has ids of 16 bytes.
    let later_by = if (record[0] >> 32) as u16 == 2 { 0 } else { 2 };
    Some(record[std::mem::offset_of!(USN_RECORD_V2, Usn) / 8 + later_by])
}

/// What is skipped from now on takes no space.
pub fn make_sparse(file: &File) -> io::Result<()> {
    control(file, FSCTL_SET_SPARSE, &mut [])
}

/// The names and sizes of its alternate streams.
pub fn streams(file: &File) -> io::Result<Vec<(OsString, u64)>> {
    let mut words = vec![0u64; 128];
    // SAFETY: the words are aligned as the list needs.
    while let Err(error) = unsafe { ask(file, api::FileStreamInfo, &mut words[..]) } {
        match error.raw_os_error().unwrap_or(0) as u32 {
            ERROR_MORE_DATA | ERROR_INSUFFICIENT_BUFFER if size_of_val(&words[..]) < MAX_STREAM_LIST_BYTES => {
                words = vec![0; 4 * words.len()];
            }
            code if code == ERROR_HANDLE_EOF || !Volume::of(file)?.has_streams => return Ok(Vec::new()),
            _ => return Err(error),
        }
    }
    // Each has the distance to the next and its name's length, its size, its allocated size, and then `:NAME:$DATA`.
    let (mut rest, mut streams) = (&words[..], Vec::new());
    while let [lengths, bytes, _, name @ ..] = rest {
        let units = name.iter().flat_map(|word| [0, 16, 32, 48].map(|shift| (word >> shift) as u16));
        let name = Vec::from_iter(units.take((lengths >> 32) as usize / 2));
        let name = name.split(|&unit| unit == u16::from(b':')).nth(1).unwrap_or_default();
        streams.extend((!name.is_empty()).then(|| (OsString::from_wide(name), *bytes)));
        match *lengths as u32 as usize / 8 {
            0 => return Ok(streams),
            distance => rest = rest.get(distance..).unwrap_or_default(),
        }
    }
    Err(io::Error::other("the list of its alternate streams breaks off"))
}

pub struct Volume {
    pub file_system: String,
    pub has_streams: bool,
    pub has_access_lists: bool,
}

impl Volume {
    pub fn of(file: &File) -> io::Result<Self> {
        let (handle, mut flags, mut name) = (file.as_raw_handle(), 0, [0; 261]);
        let (into, room) = (name.as_mut_ptr(), name.len() as u32);
        // SAFETY: the handle is open, each answer may be left out, and no more than `room` units are written.
        check(unsafe {
            api::GetVolumeInformationByHandleW(handle, null_mut(), 0, null_mut(), null_mut(), &mut flags, into, room)
        })?;
        let (has_streams, has_access_lists) = (flags & FILE_NAMED_STREAMS != 0, flags & FILE_PERSISTENT_ACLS != 0);
        Ok(Self { file_system: until_nul(&name), has_streams, has_access_lists })
    }
}

/// Whether it lies on NTFS of this machine, where a file's index is its own, and its time of change is true.
pub fn is_on_local_ntfs(file: &File) -> bool {
    let is_local = |path: PathBuf| path.to_string_lossy().starts_with(r"\Device\Harddisk");
    Volume::of(file).is_ok_and(|volume| volume.file_system == "NTFS") && final_path(file).is_ok_and(is_local)
}

/// Where it really lies, from its device on, as in `\Device\HarddiskVolume2\Users`.
pub fn final_path(file: &File) -> io::Result<PathBuf> {
    let (handle, mut path) = (file.as_raw_handle(), vec![0; 512]);
    loop {
        // SAFETY: the handle is open, and no more than the buffer's length is written.
        let units = unsafe {
            api::GetFinalPathNameByHandleW(handle, path.as_mut_ptr(), path.len() as u32, api::VOLUME_NAME_NT)
        };
        match units as usize {
            0 => return Err(io::Error::last_os_error()),
            units if units < path.len() => return Ok(OsString::from_wide(&path[..units]).into()),
            units if units <= 2 * MAX_PATH_UNITS => path.resize(units + 1, 0),
            _ => return Err(io::ErrorKind::InvalidFilename.into()),
        }
    }
}

/// Where it really lies on its volume, as in `\Users`. That is cheaper to ask than its [`final_path`].
pub fn path_on_volume(file: &File) -> io::Result<PathBuf> {
    // The name's length in bytes, and then the name.
    let mut words = vec![0u32; 1 + MAX_PATH_UNITS / 2];
    // SAFETY: the words are aligned as the answer needs.
    unsafe { ask(file, api::FileNameInfo, &mut words[..]) }?;
    let units = words[1..].iter().flat_map(|word| [*word as u16, (word >> 16) as u16]).take(words[0] as usize / 2);
    Ok(OsString::from_wide(&Vec::from_iter(units)).into())
}

/// Whether it is open or mapped for writing. To find out, this keeps new writers out for a moment.
pub fn is_open_for_writing(file: &File) -> Option<bool> {
    let (handle, sharing) = (file.as_raw_handle(), FILE_SHARE_READ | api::FILE_SHARE_DELETE);
    // SAFETY: the handle is open, and the new one is ours.
    match unsafe { owned(api::ReOpenFile(handle, api::FILE_READ_DATA, sharing, FILE_FLAG_BACKUP_SEMANTICS)) } {
        Ok(_) => Some(false),
        Err(error) => (error.raw_os_error() == Some(ERROR_SHARING_VIOLATION as i32)).then_some(true),
    }
}

#[derive(PartialEq, Eq)]
pub enum Type {
    OnADisk,
    /// A console, a port or `NUL`.
    Character,
    /// A pipe, a socket, or anything else.
    Pipe,
}

pub fn type_of(file: &File) -> Type {
    // SAFETY: it takes any handle, and no pointer.
    match unsafe { api::GetFileType(file.as_raw_handle()) } {
        api::FILE_TYPE_DISK => Type::OnADisk,
        api::FILE_TYPE_CHAR => Type::Character,
        _ => Type::Pipe,
    }
}

/// Whether a pipe is empty, and has no writer.
pub fn pipe_has_ended(pipe: &File) -> bool {
    use windows_sys::Win32::System::Pipes::PeekNamedPipe;
    // SAFETY: it takes any handle, and each of its pointers may be null.
    unsafe { PeekNamedPipe(pipe.as_raw_handle(), null_mut(), 0, null_mut(), null_mut(), null_mut()) == 0 }
}

/// Unless it `replaces`, this fails if anything answers to the name `to`.
pub fn rename(thing: &File, to: &Path, replaces: bool) -> io::Result<()> {
    let (to, start) = (wide(verbatim(to)?)?, std::mem::offset_of!(api::FILE_RENAME_INFO, FileName));
    let mut words = vec![0u64; (start + size_of_val(&to[..])).div_ceil(8)];
    let request = words.as_mut_ptr().cast::<api::FILE_RENAME_INFO>();
    // SAFETY: the words are aligned for the request, and have room for it and the name that follows it.
    unsafe {
        (*request).Anonymous.ReplaceIfExists = replaces;
        (*request).FileNameLength = 2 * (to.len() as u32 - 1);
        request.byte_add(start).cast::<u16>().copy_from_nonoverlapping(to.as_ptr(), to.len());
    }
    // SAFETY: that is the request of the class.
    unsafe { tell(thing, api::FileRenameInfo, &words[..]) }
}

/// Deletes a file, a link or an empty directory. Before Windows 10 1809, and on FAT, it must not be read-only.
pub fn delete(thing: &File) -> io::Result<()> {
    let at_once = api::FILE_DISPOSITION_FLAG_DELETE
        | api::FILE_DISPOSITION_FLAG_POSIX_SEMANTICS
        | api::FILE_DISPOSITION_FLAG_IGNORE_READONLY_ATTRIBUTE;
    // SAFETY: the first class takes flags, and the second a truth.
    unsafe {
        tell(thing, api::FileDispositionInfoEx, &at_once).or_else(|_| tell(thing, api::FileDispositionInfo, &true))
    }
}

/// What this user may still write in a folder.
pub fn free_bytes(folder: &Path) -> io::Result<u64> {
    let (folder, mut bytes) = (wide(folder)?, 0);
    // SAFETY: the name ends with a NUL, and the other answers may be left out.
    check(unsafe { api::GetDiskFreeSpaceExW(folder.as_ptr(), &mut bytes, null_mut(), null_mut()) }).map(|()| bytes)
}

/// The absolute path in the form that begins with `\\?\`. That may be long, and Windows changes no name in it.
pub fn verbatim(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let mut steps = path.components();
    let Some(Component::Prefix(prefix)) = steps.next() else { return Ok(path) };
    let start: &[&std::ffi::OsStr] = match prefix.kind() {
        Prefix::Disk(_) => &[prefix.as_os_str()],
        Prefix::UNC(server, share) => &[r"UNC\".as_ref(), server, r"\".as_ref(), share],
        Prefix::DeviceNS(device) => &[device],
        _ => return Ok(path),
    };
    let mut whole = PathBuf::from(OsString::from_iter([&[r"\\?\".as_ref()], start, &[r"\".as_ref()]].concat()));
    whole.extend(steps.filter(|step| *step != Component::RootDir));
    Ok(whole)
}
