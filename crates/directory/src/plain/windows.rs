//! The plain walker's and writer's calls on Windows.

use std::{
    ffi::OsString,
    fs::{self, DirEntry, File, OpenOptions},
    io::{self, Read, Write},
    os::windows::{
        ffi::{OsStrExt, OsStringExt},
        fs::{MetadataExt, OpenOptionsExt, symlink_dir, symlink_file},
    },
    path::{Path, PathBuf},
    sync::Arc,
};

pub use gridvault_windows::security::create_directory;
use gridvault_windows::{
    files::{self, Marks, Volume, final_path, path_on_volume},
    security,
};
use xxhash_rust::xxh3::xxh3_64;

use super::Look;
use crate::{
    Attribute, Entry, Kind, Stamp, Time,
    catalog::is_a_name,
    foreign::names::{BASICS, JUNCTION, SECURITY, STREAM},
    names::{name_bytes, os_name, utf16},
};

/// A file's alternate streams are kept in the catalog, which a restore holds in memory.
const MAX_STREAM_BYTES: u64 = 16 << 20;
const SECONDS_TO_1970: i64 = 11_644_473_600;
const TICKS_IN_A_SECOND: i64 = 10_000_000;

pub fn anchored(top: &Path) -> io::Result<PathBuf> {
    if matches!(top.as_os_str().as_encoded_bytes(), [letter, b':'] if letter.is_ascii_alphabetic()) {
        let why =
            format!("to Windows, {0} is that drive's current folder; write {0}\\ for the whole drive", top.display());
        return Err(io::Error::other(why));
    }
    security::use_backup_privileges();
    let mut top = files::verbatim(top)?.into_os_string();
    // Without it, the name of a shadow copy is that of a device.
    if top.to_string_lossy().to_ascii_uppercase().starts_with(r"\\?\GLOBALROOT\") && Path::new(&top).iter().count() == 4
    {
        top = Path::new(&top).join("").into();
    }
    Ok(top.into())
}

/// Opens a directory as well as a file, and a link itself unless it `follows`. It keeps no other program out.
fn options(rights: u32, follows: bool) -> OpenOptions {
    let flags = files::FILE_FLAG_BACKUP_SEMANTICS | if follows { 0 } else { files::FILE_FLAG_OPEN_REPARSE_POINT };
    File::options().access_mode(rights | files::FILE_READ_ATTRIBUTES).custom_flags(flags).clone()
}

pub fn may_be_a_link(listed: &DirEntry) -> io::Result<bool> {
    Ok(listed.metadata()?.file_attributes() & files::FILE_ATTRIBUTE_REPARSE_POINT != 0)
}

/// For what is listed as a reparse point. A server may follow its own links, and show only in a listing that it does.
pub fn confirm_link(path: &Path) -> io::Result<()> {
    let Marks { reparse_tag, attributes, .. } = Marks::of(&options(0, false).open(path)?)?;
    // The drivers of deduplication and of compression hide their marks from whoever opens a file.
    match reparse_tag == 0 && attributes & files::FILE_ATTRIBUTE_DIRECTORY != 0 {
        true => Err(io::Error::other("it is listed as a link, and its file system does not tell where that leads")),
        false => Ok(()),
    }
}

pub fn look(path: &Path, follows: bool) -> io::Result<Look> {
    let thing = options(0, follows).open(path)?;
    let marks = Marks::of(&thing)?;
    let target = match marks.reparse_tag {
        _ if !marks.is_link() => None,
        files::IO_REPARSE_TAG_SYMLINK | files::IO_REPARSE_TAG_MOUNT_POINT => Some(fs::read_link(path)?),
        tag => return Err(io::Error::other(format!("it is a link of an unknown kind ({tag:#x})"))),
    };
    // With slashes, a relative one leads to the same place on Linux.
    let slash = |unit| if unit == u16::from(b'\\') { u16::from(b'/') } else { unit };
    Ok(described(&thing, marks, target.map(|it| utf16::decode(it.as_os_str().encode_wide().map(slash)).into())))
}

pub fn describe(file: &File) -> io::Result<Look> {
    Ok(described(file, Marks::of(file)?, None))
}

/// Other systems know nothing of its access list, so its mode keeps all but its owner out.
fn described(thing: &File, marks: Marks, target: Option<Box<[u8]>>) -> Look {
    let (device, identity) = (u64::from(marks.volume), Stamp { inode: marks.index, changed: time(marks.changed) });
    let (kind, mode) = match target {
        Some(target) => (Kind::Symlink(target), 0o700),
        None if marks.attributes & files::FILE_ATTRIBUTE_DIRECTORY != 0 => (Kind::Directory, 0o700),
        None => {
            // A program can keep a file's times from moving, or write through a mapping. The journal notes that too.
            let record = files::last_change_number(thing);
            let inode = marks.index ^ record.map_or(0, |it| xxh3_64(&it.to_le_bytes()));
            // Without a journal, every file's record is 0.
            let stamp = (record != Some(0)).then_some(Stamp { inode, ..identity });
            let file = crate::File { bytes: marks.bytes, stamp, ..Default::default() };
            (Kind::File(file), if marks.attributes & files::FILE_ATTRIBUTE_READONLY == 0 { 0o600 } else { 0o400 })
        }
    };
    let is_linked = marks.links > 1 && matches!(kind, Kind::File(_));
    let link = is_linked.then(|| Box::new((device.rotate_right(16) ^ marks.changed as u64, marks.index)));
    Look { entry: Entry { mode, modified: time(marks.modified), link, kind, ..Entry::default() }, device, identity }
}

fn time(ticks: i64) -> Time {
    let nanoseconds = ticks.rem_euclid(TICKS_IN_A_SECOND) as u32 * 100;
    Time { seconds: ticks.div_euclid(TICKS_IN_A_SECOND) - SECONDS_TO_1970, nanoseconds }
}

fn ticks(Time { seconds, nanoseconds }: Time) -> Option<i64> {
    let whole = seconds.checked_add(SECONDS_TO_1970)?.checked_mul(TICKS_IN_A_SECOND)?;
    whole.checked_add(i64::from(nanoseconds / 100)).filter(|ticks| *ticks > 0)
}

/// A volume is mounted by a link to its top.
pub fn is_a_mount_point(entry: &Entry) -> bool {
    matches!(&entry.kind, Kind::Symlink(to) if to.starts_with(b"//?/Volume{") && (to.ends_with(b"}/") || to.ends_with(b"}")))
}

/// A number for the directory's volume, if that keeps true times and numbers. Each of its shadow copies has another.
pub fn true_volume(directory: &Path) -> Option<u64> {
    let directory = options(0, true).open(directory).ok().filter(files::is_on_local_ntfs)?;
    let serial = Marks::of(&directory).ok()?.volume;
    Some(xxh3_64(final_path(&directory).ok()?.as_os_str().as_encoded_bytes()) ^ u64::from(serial))
}

/// The attributes that can be read, and why any other cannot. `opened` is the thing at `path`, if that is open to be read.
pub fn attributes(path: &Path, follows: bool, opened: Option<&File>) -> (Arc<[Attribute]>, Option<io::Error>) {
    let mut attributes = Vec::new();
    let mut add = |name: &[u8], value| attributes.push(Attribute { name: name.into(), value });
    let mut read = |thing: &File| {
        let marks = Marks::of(thing)?;
        let flags = marks.attributes & (files::SETTABLE | files::FILE_ATTRIBUTE_DIRECTORY);
        add(BASICS, [&flags.to_le_bytes()[..], &marks.created.to_le_bytes()].concat());
        if marks.reparse_tag == files::IO_REPARSE_TAG_MOUNT_POINT {
            add(JUNCTION, Vec::new());
        }
        let secured = match security::descriptor(thing) {
            Err(_) if !Volume::of(thing)?.has_access_lists => Ok(()),
            descriptor => descriptor.map(|descriptor| add(SECURITY, descriptor)),
        };
        let mut room = MAX_STREAM_BYTES;
        for (name, bytes) in files::streams(thing)? {
            let too_large = || io::Error::other(format!("its alternate streams have over 16 MiB, with {name:?}"));
            room = room.checked_sub(bytes).ok_or_else(too_large)?;
            let (stream, mut value) = (stream_of(path, name.clone()), Vec::new());
            options(files::GENERIC_READ, follows || !marks.is_link())
                .open(stream)?
                .take(bytes + 1)
                .read_to_end(&mut value)?;
            if value.len() as u64 != bytes {
                return Err(io::Error::other(format!(
                    "its alternate stream {name:?} does not have the size that it states"
                )));
            }
            add(&[STREAM, &name_bytes(&name)].concat(), value);
        }
        secured
    };
    let outcome = match opened {
        Some(thing) => read(thing),
        None => options(files::READ_CONTROL, follows).open(path).and_then(|thing| read(&thing)),
    };
    attributes.sort_by(|a, b| a.name.cmp(&b.name));
    (attributes.into(), outcome.err())
}

fn stream_of(path: &Path, name: OsString) -> PathBuf {
    OsString::from_iter([path.into(), ":".into(), name, ":$DATA".into()]).into()
}

pub fn open_to_read(path: &Path) -> io::Result<File> {
    let file = options(files::GENERIC_READ, false).open(path)?;
    match Marks::of(&file)? {
        Marks { reparse_tag: 0, .. } => Ok(file),
        marks if marks.is_link() => Err(io::ErrorKind::NotFound.into()),
        // Its content comes from a driver, such as that of deduplication, which the first way of opening passes by.
        _ => options(files::GENERIC_READ, true).open(path),
    }
}

/// While this is open, nobody can rename or delete the directory. It lies directly in `above`, unless it is the top.
pub fn hold(directory: &Path, above: Option<&File>) -> io::Result<File> {
    let sharing = files::FILE_SHARE_READ | files::FILE_SHARE_WRITE;
    let held = options(files::FILE_LIST_DIRECTORY, above.is_none()).share_mode(sharing).open(directory)?;
    let marks = Marks::of(&held)?;
    if marks.is_link() || marks.attributes & files::FILE_ATTRIBUTE_DIRECTORY == 0 {
        return Err(io::ErrorKind::NotADirectory.into());
    }
    above.map_or(Ok(()), |above| check_that_it_is_in(above, &held)).map(|()| held)
}

/// An empty directory can be turned into a junction while it is held.
fn check_that_it_is_in(directory: &File, thing: &File) -> io::Result<()> {
    let is_on_the_same_volume = Marks::of(thing)?.volume == Marks::of(directory)?.volume;
    match is_on_the_same_volume && path_on_volume(thing)?.parent() == Some(&path_on_volume(directory)?) {
        true => Ok(()),
        false => Err(io::Error::other("somebody has turned its directory into a link")),
    }
}

pub fn create_file(path: &Path, directory: &File, is_private: bool, has_holes: bool) -> io::Result<File> {
    let file = security::create_file(path, is_private)?;
    check_that_it_is_in(directory, &file)?;
    if has_holes {
        // Otherwise they take space, and still read as zeros.
        let _ = files::make_sparse(&file);
    }
    Ok(file)
}

fn value_of<'a>(entry: &'a Entry, name: &[u8]) -> Option<&'a [u8]> {
    entry.attributes.iter().find(|it| it.name == name).map(|it| &it.value[..])
}

/// Its attributes, and when it was created. `None` if it is from another system.
fn basics(entry: &Entry) -> Option<(u32, i64)> {
    let (flags, created) = value_of(entry, BASICS)?.split_first_chunk()?;
    Some((u32::from_le_bytes(*flags), i64::from_le_bytes(*created.first_chunk()?)))
}

/// Windows has one kind of link for files, and another for directories. Linux has only one, so there the caller guesses.
pub fn make_link(path: &Path, entry: &Entry, target: &[u8], leads_to_a_directory: bool) -> io::Result<()> {
    let step = |name: &[u8]| Vec::from_iter(name.split(|&byte| byte == b':').map(utf16::encode)).join(&u16::from(b':'));
    let target =
        OsString::from_wide(&Vec::from_iter(target.split(|&byte| byte == b'/').map(step)).join(&u16::from(b'\\')));
    match basics(entry).map_or(leads_to_a_directory, |(flags, _)| flags & files::FILE_ATTRIBUTE_DIRECTORY != 0) {
        _ if value_of(entry, JUNCTION).is_some() => junction::create(target, path),
        true => symlink_dir(target, path),
        false => symlink_file(target, path),
    }?;
    let is_made = fs::symlink_metadata(path).is_ok_and(|about| about.is_symlink());
    if is_made { Ok(()) } else { Err(io::Error::other("its file system has no links")) }
}

/// `thing` is what lies at `path`.
pub fn write_streams(path: &Path, thing: &File, entry: &Entry) -> io::Result<()> {
    for (name, value) in entry.attributes.iter().filter_map(|it| Some((it.name.strip_prefix(STREAM)?, &it.value))) {
        let write = || {
            if !is_a_name(name) {
                return Err(io::ErrorKind::InvalidFilename.into());
            } else if !Volume::of(thing)?.has_streams {
                return Err(io::Error::other("its file system has none"));
            }
            let mut options = options(files::GENERIC_WRITE, false);
            let mut stream = options.write(true).create(true).truncate(true).open(stream_of(path, os_name(name)))?;
            stream.write_all(value).and_then(|()| stream.sync_all())
        };
        write().map_err(|why| {
            io::Error::other(format!("cannot write its alternate stream {}: {why}", crate::escaped(name)))
        })?;
    }
    Ok(())
}

/// For a directory or a link.
pub fn open_to_set(path: &Path, follows: bool) -> io::Result<File> {
    let with = |rights| options(files::FILE_WRITE_ATTRIBUTES | rights, follows).open(path);
    let thing = with(files::WRITE_DAC | files::WRITE_OWNER).or_else(|_| with(files::WRITE_DAC)).or_else(|_| with(0))?;
    let marks = Marks::of(&thing)?;
    let is_ours = marks.is_link() || marks.attributes & files::FILE_ATTRIBUTE_DIRECTORY != 0;
    if is_ours { Ok(thing) } else { Err(io::Error::other("somebody else has replaced it")) }
}

/// Sets all that it can, and returns the first failure.
pub fn set(thing: &File, entry: &Entry) -> io::Result<()> {
    let is_read_only = entry.file().is_some() && entry.mode & 0o200 == 0;
    let (flags, created) = basics(entry).unwrap_or((u32::from(is_read_only) * files::FILE_ATTRIBUTE_READONLY, 0));
    let failed = |what, outcome: io::Result<()>| {
        outcome.map_err(|why| io::Error::other(format!("cannot set its {what}: {why}")))
    };
    let modified = ticks(entry.modified).ok_or(io::ErrorKind::InvalidInput);
    let secured = value_of(entry, SECURITY).map_or(Ok(()), |descriptor| security::set_descriptor(thing, descriptor));
    let marked = files::set_marks(thing, flags, created, modified.unwrap_or(0));
    failed("access list", secured)
        .and(failed("attributes", marked))
        .and(failed("time", modified.map(drop).map_err(Into::into)))
}

/// While this is open, the thing stays in its `directory`, which therefore cannot be turned into a junction.
fn pin(path: &Path, directory: &File, rights: u32) -> io::Result<File> {
    let sharing = files::FILE_SHARE_READ | files::FILE_SHARE_WRITE;
    let thing = options(files::DELETE | rights, false).share_mode(sharing).open(path)?;
    check_that_it_is_in(directory, &thing).map(|()| thing)
}

/// Both names lie in `directory`.
pub fn rename(from: &Path, to: &Path, directory: &File, replaces: bool) -> io::Result<()> {
    files::rename(&pin(from, directory, 0)?, to, replaces)
}

/// A file, a link or an empty directory.
pub fn remove(path: &Path, directory: &File) -> io::Result<()> {
    let Err(refusal) = files::delete(&pin(path, directory, 0)?) else { return Ok(()) };
    let thing = pin(path, directory, files::FILE_WRITE_ATTRIBUTES)?;
    let Marks { attributes, links, .. } = Marks::of(&thing)?;
    // Another name of it may lie elsewhere, and stays read-only.
    if attributes & files::FILE_ATTRIBUTE_READONLY == 0 || links > 1 {
        return Err(refusal);
    }
    files::set_marks(&thing, attributes & !files::FILE_ATTRIBUTE_READONLY, 0, 0)?;
    files::delete(&thing)
}
