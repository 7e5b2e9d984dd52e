//! Names the dirty bitmap that begins with a version, and finds the version with which the last one began.
//!
//! NBD tells a bitmap's name, and not when it began. So a name is drawn at random, is recorded by one version at most,
//! and is never given out again. A bitmap of that name can then have begun with no other version.

use bytes::Bytes;
use gridvault_api::{Key, Root, Serial, Version};
use serde::{Deserialize, Serialize};

use super::{Disk, FullRead};
use crate::{Client, Result};

/// How the metadata of a version with a checkpoint begins. A [`Checkpoint`] follows, in postcard's encoding.
const MAGIC: &[u8] = b"gridvault disk 2 ";
/// After this many versions in a row that were read by their bitmaps, the next compares the whole disk.
const MAX_UNCHECKED: u8 = 6;

/// What a version records about the bitmap that began with it.
#[derive(Debug, Serialize, Deserialize)]
struct Checkpoint {
    bitmap: u128,
    /// Leaves can be taken over only from a version that was cut by the same rule.
    mean_leaf_bytes: u64,
    backing: String,
    /// How many versions in a row, up to this one, have been read by their bitmaps.
    unchecked: u8,
    /// The first of those, unless it is this one.
    first_unchecked: Option<(Key, Version)>,
}

impl Checkpoint {
    fn of(client: &Client, root: &Root) -> Option<Self> {
        postcard::from_bytes(client.metadata_to_build_on(root)?.strip_prefix(MAGIC)?).ok()
    }
}

/// The two bitmaps of one attempt at a backup. It cannot be cloned, since another attempt needs another name.
#[derive(Debug)]
pub struct Bitmaps {
    prefix: String,
    new: u128,
    previous: Option<(Root, Checkpoint)>,
    /// Describes the disk's backing files. No bitmap marks a change to those, so it is used only while this stays the same.
    pub backing: String,
    /// Compare the whole disk, whether or not it is this backup's turn.
    pub read_all: bool,
}

/// A series of versions, each of which took over from the one before it whatever a bitmap did not mark.
#[derive(Debug, PartialEq)]
pub struct Unchecked {
    pub count: u8,
    pub first: (Key, Version),
    pub last: (Key, Version),
}

impl Client {
    /// Draws a name that begins with `prefix` for a new bitmap, and looks for the old one in the newest version of `base`.
    ///
    /// Only a version that `token` wrote counts, if the grid has tokens. Otherwise an attacker who forged one backup could
    /// choose the unchanged content of all later ones, long after being revoked.
    pub async fn name_bitmaps(&self, prefix: String, base: &Key, token: Option<Serial>) -> Result<Bitmaps> {
        let newest =
            self.newest_own(base).await?.filter(|root| token.is_none_or(|token| self.has_written(root, token)));
        let is_cut_alike = |it: &Checkpoint| it.mean_leaf_bytes == self.options.chunking.mean_leaf_bytes() as u64;
        let previous = newest.and_then(|root| Checkpoint::of(self, &root).filter(is_cut_alike).map(|it| (root, it)));
        let new = u128::from(self.host.random()) << 64 | u128::from(self.host.random());
        Ok(Bitmaps { prefix, new, previous, backing: String::new(), read_all: false })
    }

    /// The metadata of the new version, which takes leaves over unchecked if `is_unchecked`.
    pub(super) fn checkpoint(&self, bitmaps: &Bitmaps, is_unchecked: bool) -> Bytes {
        let before = bitmaps.unchecked().filter(|_| is_unchecked);
        let checkpoint = Checkpoint {
            bitmap: bitmaps.new,
            mean_leaf_bytes: self.options.chunking.mean_leaf_bytes() as u64,
            backing: bitmaps.backing.clone(),
            unchecked: before.as_ref().map_or(0, |before| before.count) + u8::from(is_unchecked),
            first_unchecked: before.map(|before| before.first),
        };
        postcard::to_extend(&checkpoint, MAGIC.to_vec()).expect("a vector has room").into()
    }
}

impl Bitmaps {
    /// The bitmap to begin, no later than the moment that the disk is to show.
    pub fn new_name(&self) -> String {
        self.name(self.new)
    }

    /// The bitmap that began with the previous version.
    pub fn old_name(&self) -> Option<String> {
        self.previous.as_ref().map(|(_, checkpoint)| self.name(checkpoint.bitmap))
    }

    /// Whether it is this backup's turn to compare all that the old bitmap leaves unmarked.
    pub fn is_check_due(&self) -> bool {
        self.read_all || self.unchecked().is_some_and(|versions| versions.count >= MAX_UNCHECKED)
    }

    /// The versions since the disk was last read whole. Any of them lacks the writes that its bitmap has missed.
    pub fn unchecked(&self) -> Option<Unchecked> {
        let (root, checkpoint) = self.previous.as_ref().filter(|(_, checkpoint)| checkpoint.unchecked > 0)?;
        let last = (root.key.clone(), root.version);
        let first = checkpoint.first_unchecked.clone().unwrap_or_else(|| last.clone());
        Some(Unchecked { count: checkpoint.unchecked, first, last })
    }

    /// The version on top of which `disk` may be read by its bitmap.
    pub(super) fn previous_of(&self, disk: &dyn Disk) -> Result<&Root, FullRead> {
        let (root, checkpoint) = self.previous.as_ref().ok_or(FullRead::NoCheckpoint)?;
        if disk.bitmap() != self.old_name().as_deref() {
            Err(FullRead::NotOffered)
        } else if root.bytes != disk.bytes() {
            Err(FullRead::Resized(root.bytes))
        } else if checkpoint.backing != self.backing {
            Err(FullRead::OtherChain)
        } else {
            Ok(root)
        }
    }

    fn name(&self, bitmap: u128) -> String {
        format!("{}{bitmap:032x}", self.prefix)
    }
}
