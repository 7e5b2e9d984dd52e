//! Which of a backup's stamps the next backup may believe. The root's metadata records that, after its mark.
//!
//! A write sets a file's times when it begins. So two snapshots can show one file with the same stamp and other content,
//! and a stamp is believed only on the [`Volume`] on which it was read. A snapshot of btrfs needs no such proof, since its
//! stamps tell where the data lies. Nor do snapshots for which the file system was frozen, which waits for all writes.
//!
//! A file keeps its stamp only if it had no writer when it was read. But a snapshot has no writers, and can pass for its
//! original: after a restart, on a file server, under an overlay, or on ZFS. There, what is read under the final stamp may not
//! be the final content. That can only be so for a *recent* file: one that has changed since the previous backup, or is one
//! of the last to change on its file system. So there a recent file's stamp is believed only once two backups have seen it.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    hash::{DefaultHasher, Hash, Hasher},
    path::Path,
    time::UNIX_EPOCH,
};

use gridvault_api::Root;
use gridvault_os::{Volume, uptime};
use serde::{Deserialize, Serialize};

use crate::{
    MARK, Time,
    inventory::{Inventory, Seen},
};

/// A file that changed this long before the last change that a backup saw is still recent.
const MARGIN_SECONDS: i64 = 600;
const NEVER: Time = Time { seconds: i64::MAX, nanoseconds: 0 };
/// Part of the machine's hash. Raise it when the meaning of a stamp or of [`Trust`] changes.
const RULES: u8 = 2;
/// Bounds the root's metadata.
const GROUPS: u64 = 64;
/// What all snapshots of a frozen file system count as.
pub(crate) const FROZEN: Volume = Volume { mounting: 0, home: 0 };

/// The volumes of a tree, each with the path at which it lies. They are summed up in groups, since there may be
/// thousands. The top's volume has a group of its own.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Volumes(BTreeMap<u8, (u64, u64)>);

impl Volumes {
    /// Returns the volume's group.
    pub fn add(&mut self, path: &Path, volume: Volume) -> u8 {
        let group = if path == "" { 0 } else { 1 + (hash(&path) % GROUPS) as u8 };
        let (mountings, homes) = self.0.entry(group).or_default();
        *mountings ^= hash(&(path, volume.mounting));
        *homes ^= hash(&(path, volume.home));
        group
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Trust {
    /// A hash of the machine's id and name. Clones have the same inodes, and may change a file in the same tick.
    machine: u64,
    boot: u64,
    volumes: Volumes,
    /// A file with this ctime or a later one may be recent, and have been read only once.
    read_once_from: Time,
    /// The ctime of the last file to change, in seconds.
    last_change: i64,
}

/// What it proves that a file has the same stamp as before.
pub(crate) enum Belief {
    Unchanged,
    NeedsASecondReading,
    Unknown,
}

impl Trust {
    /// `None` if none of the backup's stamps may be believed on this machine.
    pub fn of(client: &gridvault_client::Client, root: &Root) -> Option<Self> {
        let trust: Self =
            postcard::from_bytes(client.metadata_to_build_on(root)?.strip_prefix(MARK)?.strip_prefix(b" ")?).ok()?;
        (trust.machine == this_machine()).then_some(trust)
    }

    /// Judges the file at an index of `scanned`, given that it has the stamp that this backup saw.
    pub fn believer(&self, is_frozen_snapshot: bool) -> impl Fn(&Inventory, usize) -> Belief {
        let is_same_boot = self.boot == uptime().0;
        move |scanned, index| {
            let is_same_volume = |group| match (self.volumes.0.get(&group), scanned.volumes.0.get(&group)) {
                (Some(then), Some(now)) if is_same_boot => then.0 == now.0,
                (Some(then), Some(now)) => then.1 == now.1,
                _ => false,
            };
            let Seen { volume_group, volume_stays_itself, .. } = scanned.seen[index];
            let needs_one_reading =
                volume_stays_itself && (is_same_boot || is_frozen_snapshot || volume_group.is_none());
            let stamp = scanned.catalog.entries[index].file().and_then(|file| file.stamp);
            match stamp.filter(|_| volume_group.is_none_or(is_same_volume)) {
                Some(stamp) if needs_one_reading || stamp.changed < self.read_once_from => Belief::Unchanged,
                Some(_) => Belief::NeedsASecondReading,
                None => Belief::Unknown,
            }
        }
    }

    /// For a backup of `scanned`, in which the files at the sorted indexes `unchanged` were read by the `previous` one.
    pub fn new(scanned: &Inventory, previous: Option<&Self>, unchanged: &[usize]) -> Self {
        let files = scanned.catalog.entries.iter().zip(&scanned.seen).enumerate();
        let stamped = files
            .filter_map(|(index, (entry, seen))| Some((index, seen.identity.device, entry.file()?.stamp?.changed)));
        let (now, mut latest) = (UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64, HashMap::new());
        for (_, device, changed) in stamped.clone().filter(|(.., changed)| changed.seconds <= now) {
            let seconds = latest.entry(device).or_insert(changed.seconds);
            *seconds = changed.seconds.max(*seconds);
        }
        let seen_before = previous.map_or(i64::MIN, |it| it.last_change);
        let recent = stamped.filter(|(index, device, changed)| {
            changed.seconds >= seen_before.min(*latest.get(device).unwrap_or(&now)).saturating_sub(MARGIN_SECONDS)
                && unchanged.binary_search(index).is_err()
        });
        let read_once_from = recent.map(|(.., changed)| changed).min().unwrap_or(NEVER);
        let last_change = latest.into_values().max().unwrap_or(now);
        Self {
            machine: this_machine(),
            boot: uptime().0,
            volumes: scanned.volumes.clone(),
            read_once_from,
            last_change,
        }
    }

    pub fn into_metadata(self) -> Vec<u8> {
        postcard::to_extend(&self, [MARK, b" "].concat()).expect("a vector takes all that it is given")
    }
}

fn this_machine() -> u64 {
    hash(&(RULES, ["/etc/machine-id", "/proc/sys/kernel/hostname"].map(|path| fs::read(path).ok())))
}

/// If a new compiler hashes differently, that costs one full read.
fn hash(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
