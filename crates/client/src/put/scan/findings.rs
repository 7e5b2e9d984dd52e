//! What a source has found out about its data, which its version's [`Facts`] then say.

use std::collections::BTreeSet;

use gridvault_api::{Completeness, Doubt, Facts, Kind};

use crate::sealer::Sealer;

/// A source may tell several, which add up.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// The source had to leave something out. The version is then marked as [incomplete], and may replace no other.
    ///
    /// [incomplete]: gridvault_api::Root::is_incomplete
    pub has_omissions: bool,
    /// Nothing proves that all that was read is the source's own. See [`Facts::is_unproved`].
    pub is_unproved: bool,
    /// This directory holds nothing but directories.
    pub has_no_files: bool,
    /// See [`Facts::has_no_mounts`].
    pub has_no_mounts: bool,
    /// See [`Facts::has_no_dead_bytes`].
    pub has_no_dead_bytes: bool,
    /// See [`Facts::mount_above`].
    pub mount_above: u8,
    /// The version is stored as distrusted, so that it takes the place of no good one. The gravest doubt counts.
    pub doubt: Option<Doubt>,
    /// The version is stored with a hash of each name. See [`Facts::missing_mounts`].
    pub missing_mounts: Vec<Vec<u8>>,
    /// A name for the mounts that it has within. See [`Facts::mounts`].
    pub mounts: Option<Vec<u8>>,
    /// The [`Facts::mounts`] of the versions that it has been compared with. See [`Facts::covered_mounts`].
    pub covered_mounts: BTreeSet<u64>,
}

impl Findings {
    pub fn of_doubt(doubt: Doubt) -> Self {
        Self { doubt: Some(doubt), ..Self::default() }
    }

    pub(crate) fn add(&mut self, more: Self) {
        self.has_omissions |= more.has_omissions;
        self.is_unproved |= more.is_unproved;
        self.has_no_files |= more.has_no_files;
        self.has_no_mounts |= more.has_no_mounts;
        self.has_no_dead_bytes |= more.has_no_dead_bytes;
        self.mount_above = self.mount_above.max(more.mount_above);
        self.doubt = self.doubt.max(more.doubt);
        self.missing_mounts.extend(more.missing_mounts);
        self.mounts = self.mounts.take().or(more.mounts);
        self.covered_mounts.extend(more.covered_mounts);
    }

    pub(crate) fn into_facts(self, kind: Kind, sealer: &Sealer) -> Facts {
        let Self {
            has_omissions,
            is_unproved,
            has_no_files,
            has_no_mounts,
            has_no_dead_bytes,
            mount_above,
            doubt,
            missing_mounts,
            mounts,
            mut covered_mounts,
        } = self;
        let are_too_many = missing_mounts.len() > Facts::MAX_MISSING_MOUNTS;
        let names = if are_too_many { vec![missing_mounts.concat()] } else { missing_mounts };
        let hash = |name: &Vec<u8>| sealer.name(name).0.last_chunk().copied();
        let mounts = mounts.and_then(|within| hash(&[within, vec![mount_above]].concat())).map(u64::from_le_bytes);
        covered_mounts.extend(mounts);
        // Mounts that have changed more often than a root can tell are taken as accepted, or nothing would expire.
        let mounts = mounts.filter(|_| covered_mounts.len() <= Facts::MAX_MISSING_MOUNTS);
        let hashes = match names.is_empty() && mounts.is_some() {
            true => covered_mounts.into_iter().collect(),
            false => names.iter().filter_map(hash).map(u64::from_le_bytes).collect(),
        };
        Facts {
            completeness: if has_omissions { Completeness::Incomplete } else { Completeness::Complete },
            is_unproved,
            has_files: (kind == Kind::Directory).then_some(!has_no_files),
            has_no_mounts,
            has_no_dead_bytes,
            mount_above,
            doubt,
            missing_mounts: hashes,
            mounts,
            ..Facts::of(kind)
        }
    }
}
