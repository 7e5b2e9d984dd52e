//! A supernode's [`Names`].

use std::ops::Bound;

use gridvault_api::{Key, RESERVED_KEYS};

use super::Roots;
use crate::names::Names;

/// A folder with more keys than this in one supernode is surely in all the others too.
const MAX_NAMED_IN_A_FOLDER: usize = 2048;
/// What a name takes in the coordinator's memory, beside its text.
const NAME_BYTES: usize = 40;

/// How often the names have changed since the roots were loaded. It is no part of the state, so all counts are equal.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct NameChanges(pub u64);

impl PartialEq for NameChanges {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Roots {
    pub fn name_changes(&self) -> u64 {
        self.name_changes.0
    }

    /// The names, in about `max_bytes`. If they do not fit, the answer stands for all keys.
    pub fn names(&self, max_bytes: usize) -> Names {
        let (mut names, mut bytes, mut after) = (Names::default(), 0, Bound::Unbounded);
        while let Some((first, _)) = self.keys.range::<_, Key>((after, Bound::Unbounded)).next() {
            let folder = Names::folder_of(first);
            // The digit follows the slash. A key without a slash is a folder by itself.
            let end = folder.strip_suffix('/').map_or_else(|| format!("{folder}\0"), |name| format!("{name}0"));
            let within = || self.keys.range::<_, str>((Bound::Included(folder), Bound::Excluded(&*end)));
            if folder == RESERVED_KEYS || within().nth(MAX_NAMED_IN_A_FOLDER).is_some() {
                bytes += MAX_NAMED_IN_A_FOLDER;
                names.beginnings.push(folder.to_owned());
            } else {
                for (key, domain) in within().flat_map(|(key, it)| it.tenants.domains().map(move |it| (key, it))) {
                    bytes += NAME_BYTES + key.as_str().len();
                    names.keys.entry(domain).or_default().push(key.clone());
                }
            }
            if bytes > max_bytes {
                return Names { beginnings: vec![String::new()], ..Names::default() };
            }
            after = Bound::Excluded(within().next_back().map_or(first, |(last, _)| last));
        }
        names
    }
}
