//! Finds the version with which a dirty bitmap began, and doubts it if the bitmap may have begun with another.
//!
//! A bitmap has only a name, and nothing says which keys are backups of one disk: `vm/mon` and `vm/sun` may be, and
//! `vms/jan` and `vms/may` may not. So a key's pattern is only ever a reason for doubt. The *previous* version is under
//! the very key that the caller names. Any other version with that checkpoint is a *rival*: a backup of another disk, or
//! of this one when its bitmap was made anew. The disk's content tells which.

use std::{future::ready, io, ops::Range};

use bytes::Bytes;
use futures::TryStreamExt;
use gridvault_api::{Key, Root};

use super::{Disk, DiskOptions, FullRead, cutter::STEP_LEAVES, reader::Ranges};
use crate::{Client, Error, PutOptions, Result, session::Session, subtrees::leaves_in};

/// How the metadata of a version with a checkpoint begins. The mean size of a leaf, a space and the name follow.
const DISK: &str = "gridvault disk 1 ";
/// Takes the place of the chain's depth in the metadata of a version whose checkpoint an earlier version has too.
const REUSED: &str = "\0reused";
/// What comes between a key and a checkpoint's name, in the key of a note that it has had that name twice.
const NOTE: &str = "/.reused-checkpoint/";
/// Equal bytes may be cut into different leaves. After so many such ranges, a full read is taken to be the cheaper way.
const MAX_COMPARED: usize = 1024;

impl Client {
    /// If `key` has had this checkpoint before, notes so under a key of its own, since the new version may never be
    /// written, or be deleted before the old one. [`Self::put_disk`] does so too. Call this before whatever may fail on
    /// the way there, such as opening the disk.
    pub async fn note_if_reused(&self, key: &Key, name: &str) -> Result<()> {
        let may_have_it = self.newest_own(key).await?.is_some();
        if !may_have_it || !self.with_checkpoint(key.as_str(), name).await?.iter().any(|root| root.key == *key) {
            return Ok(());
        }
        let note = note_of_reuse(key, name).map_err(Error::Refused)?;
        if self.newest_own(&note).await?.is_none() {
            self.put_bytes(&note, Bytes::new(), PutOptions::default()).await?;
        }
        Ok(())
    }

    /// Returns the metadata for a new version of `key` with this checkpoint. If the key, its base or its dated series has
    /// had that name before, the bitmap may be made anew once more, for a backup that fails. So the metadata says so.
    pub(super) async fn announce_checkpoint(&self, key: &Key, name: &str, options: &DiskOptions) -> Result<Bytes> {
        self.note_if_reused(key, name).await?;
        let is_akin = |root: &Root| root.key.differs_only_in_date(key) || options.put.base.as_ref() == Some(&root.key);
        let is_reused = self.with_checkpoint("", name).await?.iter().any(is_akin);
        let suffix = if is_reused { REUSED.into() } else { chain_suffix(options) };
        Ok((self.checkpoint_metadata(name) + &suffix).into())
    }

    /// Returns the version on top of which `disk` may be read by its bitmap. If there is none, the error is an
    /// [`Error::Input`] that wraps a [`FullRead`].
    pub(super) async fn find_previous(
        &self,
        key: &Key,
        disk: &dyn Disk,
        bitmap: &str,
        options: &DiskOptions,
    ) -> Result<Root> {
        let has_other_base = options.put.base.as_ref().is_some_and(|base| base != key);
        let (key, metadata) = (options.put.base.as_ref().unwrap_or(key), self.checkpoint_metadata(bitmap));
        let mut rivals = self.with_checkpoint("", bitmap).await?;
        let is_meant = |root: &Root| {
            root.key == *key
                && checkpoint_and_chain(root).0 == metadata.as_bytes()
                && options.token.is_none_or(|token| token == root.token)
        };
        let previous =
            rivals.remove(rivals.iter().rposition(is_meant).ok_or_else(|| full_read(FullRead::NoCheckpoint))?);
        let chain = checkpoint_and_chain(&previous).1;
        let is_noted = match note_of_reuse(key, bitmap) {
            Ok(note) => self.newest_own(&note).await?.is_some(),
            Err(_) => false,
        };
        let is_later_night = |rival: &Root| {
            has_other_base
                && rival.time_ms > previous.time_ms
                && rival.key != *key
                && rival.key.may_differ_only_in_time(key)
        };
        let is_reused = is_noted || chain == REUSED.as_bytes() || rivals.iter().any(is_later_night);
        if is_reused || options.checkpoint.as_deref() == Some(bitmap) {
            return Err(full_read(FullRead::Reused));
        } else if previous.bytes != disk.bytes() {
            return Err(full_read(FullRead::Resized(previous.bytes)));
        } else if chain != chain_suffix(options).as_bytes() {
            return Err(full_read(FullRead::OtherChain));
        }
        for rival in rivals.into_iter().filter(|rival| rival.address != previous.address) {
            // Another disk's lost blocks must not fail this backup. Any other error recurs in the full read.
            if !self.can_ignore(&rival, &previous, disk).await.unwrap_or(false) {
                return Err(full_read(FullRead::Rival(rival.key)));
            }
        }
        Ok(previous)
    }

    /// Whether the bitmap cannot have begun with `rival`, or it would make no difference. The disk equals the version
    /// with which its bitmap began wherever that marks nothing. So the first such place where the two differ decides.
    async fn can_ignore(&self, rival: &Root, previous: &Root, disk: &dyn Disk) -> Result<bool> {
        let step_bytes = STEP_LEAVES * self.options.chunking.mean_leaf_bytes() as u64;
        let mut compared = 0;
        for start in (0..disk.bytes()).step_by(step_bytes as usize) {
            let step = start..disk.bytes().min(start.saturating_add(step_bytes));
            for range in self.unmarked_differences(rival, previous, disk, step).await? {
                let own = self.get(previous, range.clone()).read_to_end().await?;
                if own != self.get(rival, range.clone()).read_to_end().await? {
                    return Ok(disk.read(range).await.map_err(Error::Input)? == own);
                }
                compared += 1;
                if compared == MAX_COMPARED {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// The unmarked parts, within `step`, of those leaves of `previous` that `rival` does not have in the same place.
    async fn unmarked_differences(
        &self,
        rival: &Root,
        previous: &Root,
        disk: &dyn Disk,
        step: Range<u64>,
    ) -> Result<Vec<Range<u64>>> {
        let (session, max_leaves) = (Session::new(self), 4 * STEP_LEAVES as usize);
        let others = match step.start < rival.bytes {
            true => leaves_in(&session, rival, step.start..step.end.min(rival.bytes), max_leaves).await?,
            false => Vec::new(),
        };
        let mut leaves = leaves_in(&session, previous, step.clone(), max_leaves).await?;
        leaves.retain(|leaf| {
            let other = others.binary_search_by_key(&leaf.offset, |other| other.offset).map(|index| others[index]);
            !other.is_ok_and(|other| other.child.address.hash() == leaf.child.address.hash())
        });
        let mut dirty = Ranges::default();
        disk.extents(step.clone()).await.map_err(Error::Input)?.dirty.into_iter().for_each(|range| dirty.push(range));
        let within_step = leaves.iter().map(|leaf| leaf.offset.max(step.start)..leaf.range().end.min(step.end));
        Ok(within_step.flat_map(|range| dirty.gaps_in(range)).collect())
    }

    /// The versions in this client's domain that have the checkpoint, of all keys that begin with `prefix`, in order.
    async fn with_checkpoint(&self, prefix: &str, name: &str) -> Result<Vec<Root>> {
        let salt = Session::new(self).salt().await?;
        let has_it = |root: &Root| ready(root.salt == salt && checkpoint_name(root) == Some(name));
        match self.list(prefix, true).try_filter(has_it).try_collect().await {
            Err(Error::Refused(_)) => Ok(Vec::new()),
            listed => listed,
        }
    }

    /// It states the mean size of a leaf, because leaves can be taken over only from a version that was cut by the same
    /// rule.
    fn checkpoint_metadata(&self, name: &str) -> String {
        format!("{DISK}{} {name}", self.options.chunking.mean_leaf_bytes())
    }
}

fn full_read(reason: FullRead) -> Error {
    Error::Input(io::Error::other(reason))
}

/// The key whose existence says that `key` has had the checkpoint twice. A token that may write one may write the other.
fn note_of_reuse(key: &Key, name: &str) -> gridvault_api::Result<Key> {
    format!("{key}{NOTE}{name}").parse()
}

/// Whether this is no backup, but a note that a checkpoint's name was used twice. It must outlive the versions with that
/// checkpoint.
pub fn is_note_of_reuse(root: &Root) -> bool {
    root.bytes == 0 && root.key.as_str().contains(NOTE)
}

fn chain_suffix(options: &DiskOptions) -> String {
    options.chain_depth.map(|depth| format!("\0{depth}")).unwrap_or_default()
}

/// Splits a version's metadata into its checkpoint and, from a NUL on, the depth of its backing chain.
fn checkpoint_and_chain(root: &Root) -> (&[u8], &[u8]) {
    let description = &root.metadata;
    description.split_at(description.iter().position(|&byte| byte == 0).unwrap_or(description.len()))
}

fn checkpoint_name(root: &Root) -> Option<&str> {
    let (_mean_leaf_bytes, name) =
        str::from_utf8(checkpoint_and_chain(root).0).ok()?.strip_prefix(DISK)?.split_once(' ')?;
    Some(name)
}
