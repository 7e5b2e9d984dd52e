//! The tables of [`Roots`] that clients can make large, as rows. A checkpoint stores those a page at a time (R19).

use std::mem::take;

use gridvault_api::{Key, Root, Version};
use gridvault_block::Address;
use serde::{Deserialize, Serialize};

use super::{History, Roots, Tombstone, tombstones::Writer};
use crate::migrate::{Root10, Root11, UntypedRoot};
use crate::state::{
    Hint,
    requests::{Answered, Name},
};

/// One row of any of those tables.
#[derive(Serialize, Deserialize)]
pub struct RootRow(Row);

#[derive(Serialize, Deserialize)]
enum Row {
    /// A key's history without its live versions, which follow it.
    Key {
        key: Key,
        last: Version,
        bytes: u64,
    },
    UntypedLive(UntypedRoot),
    Change((Key, Address), i64),
    FrozenChange((Key, Address), i64),
    UntypedAnswer(Name, Answered<UntypedRoot>),
    Hint(Hint),
    Live10(Root10),
    Answer10(Name, Answered<Root10>),
    Unfinished10(Root10),
    DeletedCopy((Key, Version), Tombstone),
    Live11(Root11),
    Answer11(Name, Answered<Root11>),
    Unfinished11(Root11),
    DeletedOriginal((Key, Version), Tombstone),
    LastUnfinished(Version),
    /// Follows its tombstone.
    Writer((Key, Version), Writer),
    Live(Root),
    Answer(Name, Answered),
    Unfinished(Root),
}

impl RootRow {
    pub(crate) fn has_an_old_format(&self) -> bool {
        use Row::*;
        matches!(
            self.0,
            UntypedLive(_)
                | UntypedAnswer(..)
                | Live10(_)
                | Answer10(..)
                | Unfinished10(_)
                | Live11(_)
                | Answer11(..)
                | Unfinished11(_)
        )
    }
}

impl Roots {
    /// Empties the large tables, and yields their rows. [`Self::restore`] puts them back.
    pub fn take_rows(&mut self) -> impl Iterator<Item = RootRow> + Send + use<> {
        let keys = take(&mut self.keys).into_iter().chain(take(&mut self.emptied)).flat_map(
            |(key, History { last, live, bytes, .. })| {
                std::iter::once(Row::Key { key, last, bytes }).chain(live.into_values().map(Row::Live))
            },
        );
        let changes = take(&mut self.changes).into_iter().map(|(id, change)| Row::Change(id, change));
        let frozen = take(&mut self.frozen_changes).into_iter().map(|(id, change)| Row::FrozenChange(id, change));
        let answers = take(&mut self.requests).into_answers().map(|(id, answered)| Row::Answer(id, answered));
        let unfinished = take(&mut self.unfinished).into_iter().map(|(_, root)| Row::Unfinished(root));
        let last = Some(take(&mut self.last_unfinished)).filter(|last| last.0 > 0).map(Row::LastUnfinished);
        let buried = self.deleted_copies.clone().into_iter().chain(self.deleted_originals.clone());
        let writers = buried.filter_map(|(name, it)| Some(Row::Writer(name, it.writer?)));
        let copies = take(&mut self.deleted_copies).into_iter().map(|(name, it)| Row::DeletedCopy(name, it));
        let originals = take(&mut self.deleted_originals).into_iter().map(|(name, it)| Row::DeletedOriginal(name, it));
        let roots = keys.chain(unfinished).chain(copies).chain(originals).chain(writers).chain(last);
        roots.chain(changes).chain(frozen).chain(answers).chain(self.hints.take().map(Row::Hint)).map(RootRow)
    }

    pub fn restore(&mut self, RootRow(row): RootRow) {
        match row {
            Row::Key { key, last, bytes } => {
                drop(self.emptied.insert(key, History { last, bytes, ..History::default() }))
            }
            Row::Live(mut root) => {
                self.history_to_fill(&mut root);
                self.count_usage(&root, 1);
                // Not a clone, which would have the metadata allocate a reference count.
                self.history_to_fill(&mut root).live.insert(root);
            }
            Row::Change(id, change) => drop(self.changes.insert(id, change)),
            Row::FrozenChange(id, change) => drop(self.frozen_changes.insert(id, change)),
            Row::Answer(id, answered) => self.requests.insert(id, answered),
            Row::UntypedLive(root) => self.restore(RootRow(Row::Live(root.into()))),
            Row::UntypedAnswer(id, answered) => self.requests.insert(id, answered.migrated()),
            Row::Live10(root) => self.restore(RootRow(Row::Live(root.into()))),
            Row::Answer10(id, answered) => self.requests.insert(id, answered.migrated()),
            Row::Unfinished10(root) => self.restore(RootRow(Row::Unfinished(root.into()))),
            Row::Live11(root) => self.restore(RootRow(Row::Live(root.into()))),
            Row::Answer11(id, answered) => self.requests.insert(id, answered.migrated()),
            Row::Unfinished11(root) => self.restore(RootRow(Row::Unfinished(root.into()))),
            Row::Hint(hint) => self.hints.insert(hint),
            Row::LastUnfinished(last) => self.last_unfinished = last,
            Row::Unfinished(root) => {
                self.count_usage(&root, 1);
                self.unfinished.insert((root.key.clone(), root.version), root);
            }
            Row::DeletedCopy(name, tombstone) => drop(self.deleted_copies.insert(name, tombstone)),
            Row::DeletedOriginal(name, tombstone) => drop(self.deleted_originals.insert(name, tombstone)),
            Row::Writer(name, writer) => self.note_writer(&name, writer),
        }
    }
}
