//! How far a container's file counts.
//!
//! A survey goes by a file's length. So where a fill has left out fragments of blocks that no record calls damaged, the
//! disk itself must remember that, through any restart. It does so by *marks*: empty files with an offset in their names.

use gridvault_protocol::manifest::ContainerId;

use crate::store::{ChainFile, FileName, Volume};

type Mark = fn(ContainerId, u8, u32) -> ChainFile;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Extent {
    /// The file's length, without the part in which it has only the fragments of 8+4 blocks.
    pub end: u32,
    /// From here on, the file may lack any fragment.
    pub gap: Option<u32>,
    /// Up to here it has those of all 8+4 blocks nonetheless.
    pub parity_four: u32,
}

impl Extent {
    pub fn of(volume: &Volume, file: FileName) -> Self {
        let length = volume.length(file).unwrap_or(0).try_into().unwrap_or(u32::MAX);
        // Of the several marks that a crash may leave, the lowest claims the least.
        let lowest = |kind| volume.marks(file, kind).first().map(|(_, offset)| *offset);
        Self {
            end: lowest(ChainFile::End).map_or(length, |end| end.min(length)),
            gap: lowest(ChainFile::Gap),
            parity_four: lowest(ChainFile::ParityFour).unwrap_or(0).min(length),
        }
    }

    /// How far the file has the fragments of all undamaged blocks.
    pub fn for_all(self) -> u32 {
        self.gap.map_or(self.end, |gap| gap.min(self.end))
    }

    /// How far it has those of the 8+4 blocks.
    pub fn for_parity_four(self) -> u32 {
        self.for_all().max(self.parity_four)
    }

    /// The steps that put a new file of this extent and `length` in the place of `file`. Marks that claim less come
    /// first, and those that claim more last, so that after a crash neither file counts for too much.
    pub fn steps(self, volume: &Volume, file: FileName, length: u32) -> Vec<Step> {
        let FileName::Chain(chain, ChainFile::Container(id, slot)) = file else { return Vec::new() };
        let change = |kind: Mark, offset: Option<u32>| {
            let add = offset.map(|offset| Step::Add(FileName::Chain(chain, kind(id, slot, offset))));
            let others = volume.marks(file, kind).into_iter().filter(move |(_, old)| Some(*old) != offset);
            (add, others.map(|(mark, old)| (Step::Remove(mark), old)))
        };
        let (gap, old_gaps) = change(ChainFile::Gap, self.gap);
        let (end, old_ends) = change(ChainFile::End, Some(self.end).filter(|end| *end < length));
        let (claim, old_claims) = change(ChainFile::ParityFour, Some(self.parity_four).filter(|it| *it > 0));
        let (higher, lower): (Vec<_>, Vec<_>) = old_claims.partition(|(_, old)| *old > self.for_parity_four());
        let before = higher.into_iter().map(|(step, _)| step).chain(gap).chain(end);
        let after = lower.into_iter().chain(old_gaps).chain(old_ends).map(|(step, _)| step);
        before.chain([Step::Replace]).chain(claim).chain(after).collect()
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Step {
    Add(FileName),
    Remove(FileName),
    /// Replace the container's file itself.
    Replace,
}
