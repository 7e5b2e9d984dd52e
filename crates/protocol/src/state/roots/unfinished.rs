//! Unfinished roots, which keep what an interrupted backup or copy has stored. They are no versions of their key: they
//! have a table and numbers of their own, so no lookup, lock or retention ever meets one.

use gridvault_api::{Grant, Key, Result, Role, Root, Version};

use super::Roots;
use crate::stored::ten::NUMBERED_BY_KEY;

impl Roots {
    fn unfinished_of(&self, key: &Key) -> impl DoubleEndedIterator<Item = &Root> {
        self.unfinished.range((key.clone(), Version(0))..=(key.clone(), Version(u64::MAX))).map(|(_, root)| root)
    }

    /// Stores `new` in the place of its predecessor. A token has one at most, for each key and domain.
    pub(super) fn keep_unfinished(&mut self, new: Root) -> Root {
        let last = self.unfinished_of(&new.key).next_back().map_or(0, |root| root.version.0);
        self.drop_predecessor_of(&new);
        let mut root = Root { version: Version(last.saturating_add(1)), ..new.clone() };
        if new.version != NUMBERED_BY_KEY {
            root.version = root.version.max(Version(self.last_unfinished.0.saturating_add(1)));
            self.last_unfinished = root.version;
        }
        self.unfinished.insert((root.key.clone(), root.version), root.clone());
        self.count(&root, 1);
        self.note_change(&root, 1);
        root
    }

    /// Drops the unfinished root that the writer of `new` has left under its key.
    pub(super) fn drop_predecessor_of(&mut self, new: &Root) {
        let old = self.unfinished_of(&new.key).find(|old| (old.token, old.domain) == (new.token, new.domain)).cloned();
        old.iter().for_each(|old| self.drop_unfinished(old));
    }

    pub(super) fn unfinished(&self, by: &Grant, key: &Key, number: Version) -> Option<&Root> {
        self.unfinished.get(&(key.clone(), number)).filter(|root| by.readable().sees(root.domain))
    }

    pub(super) fn delete_unfinished(&mut self, by: &Grant, key: &Key, number: Version) -> Result<()> {
        let Some(root) = self.unfinished(by, key, number).cloned() else { return Ok(()) };
        if root.token != by.serial {
            by.require(Role::Write, "free what another token has left unfinished")?;
        }
        self.drop_unfinished(&root);
        Ok(())
    }

    fn drop_unfinished(&mut self, root: &Root) {
        self.unfinished.remove(&(root.key.clone(), root.version));
        self.count(root, -1);
        self.note_change(root, -1);
    }
}
