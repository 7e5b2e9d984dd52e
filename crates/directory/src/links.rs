//! Makes sure that a file is stored once, under however many names, even if it keeps changing.
//!
//! A scan takes names for one file only if their times agree. Otherwise any user could have a file read, and its holes
//! listed in the catalog, once for each of its hard links. Unless a file system is known to number its files
//! [uniquely](FileSystem::keeps_true_inodes), each name is read, and their contents must agree too. A pool of disks passes
//! their inode numbers on, also over NFS.

use std::{collections::HashMap, io, os::fd::OwnedFd, time::SystemTime};

use gridvault_os::FileSystem;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Entry, Stamp, Time, entry::LinkIdentity, inventory::birth, moves::Inode, stamps::is_in_tick};

/// Where inodes prove nothing, each name of a file that keeps changing looks like another file. Only so many are read.
const MAX_CHANGED_NAMES: usize = 16;

/// For each file with hard links, the index of the entry that reads it.
#[derive(Default)]
pub(crate) struct Links {
    /// Inodes are reused, so the time when the file was made is part of the key.
    by_birth: Mutex<HashMap<(Inode, Time), usize>>,
    /// Where that key cannot be had, files are told apart as a scan does.
    by_times: Mutex<HashMap<LinkIdentity, usize>>,
    /// How many of those with one inode have been read though they had changed since the scan.
    changed: Mutex<HashMap<Inode, usize>>,
}

impl Links {
    /// The entry that reads `file`, if that is another than `index`. That entry is now `fresh`, and `has_changed` since
    /// the scan.
    pub fn claim(
        &self,
        file: &OwnedFd,
        inode: Inode,
        index: usize,
        fresh: &Entry,
        has_changed: bool,
    ) -> io::Result<Option<usize>> {
        let Some(times) = fresh.file().and(fresh.link_identity()) else { return Ok(None) };
        let first = match telling_birth(file, inode) {
            Some(made) => *self.by_birth.lock().entry((inode, made)).or_insert(index),
            None => {
                let first = *self.by_times.lock().entry(times).or_insert(index);
                if first == index && has_changed {
                    let count = *self.changed.lock().entry(inode).and_modify(|count| *count += 1).or_insert(1);
                    if count > MAX_CHANGED_NAMES {
                        return Err(io::Error::other(
                            "it keeps changing, and has too many names to be read under each",
                        ));
                    }
                }
                first
            }
        };
        Ok(Some(first).filter(|&first| first != index))
    }
}

/// When the file was made, if that tells it from all others with its device and inode.
fn telling_birth(file: &OwnedFd, (_, inode): Inode) -> Option<Time> {
    FileSystem::of(file).keeps_true_inodes().then_some(())?;
    birth(file).filter(|&changed| !is_in_tick(Stamp { inode, changed }, SystemTime::now()))
}

/// Makes all that would be restored of `entry` part of its link, so that only names which agree in it are joined. For a
/// regular file, that takes the hash of its `content`.
pub(crate) fn narrow(entry: &mut Entry, content: u128) -> io::Result<()> {
    let kind = entry.file().is_none().then_some(&entry.kind);
    let marks = postcard::to_stdvec(&(entry.mode, entry.user, entry.group, &entry.attributes, kind, content));
    let hash = xxh3_64(&marks.map_err(io::Error::other)?);
    entry.link.iter_mut().for_each(|link| **link = (link.0 ^ hash, !link.1));
    Ok(())
}
