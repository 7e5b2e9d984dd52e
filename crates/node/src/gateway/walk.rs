//! The bookkeeping of a walk down the trees that a gateway [checks](super::check).

use std::collections::BTreeSet;

use gridvault_block::{Address, Child, Height};

/// How many pointer blocks a walk reads at a time, if their children are leaves.
pub const LOWEST_AT_ONCE: usize = 256;
/// The same for the others. Their children wait in memory, so this bounds what a hostile tree can take.
const HIGHER_AT_ONCE: usize = 8;
/// The same for those whose children are deltas.
const OVER_DELTAS_AT_ONCE: usize = 32;
/// A walk remembers this many pointer blocks, so as not to read a repeated subtree again.
const MAX_REMEMBERED: usize = 1 << 14;

/// A block that a walk has met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Met {
    pub block: Address,
    /// The top that is in doubt if this block is.
    pub top: Address,
}

#[derive(Default)]
pub struct Walk {
    /// The blocks that have been met, and not yet been asked about.
    pub met: BTreeSet<Met>,
    /// How many pointer blocks and deltas have been read.
    pub read: usize,
    /// Those that are still to be read, by level and height.
    unread: BTreeSet<(u8, u8, Met)>,
    seen: BTreeSet<Met>,
}

impl Walk {
    pub fn meet(&mut self, Child { address, subtree }: Child, top: Address) {
        let met = Met { block: address, top };
        self.met.insert(met);
        if subtree.height.has_children() {
            if self.seen.len() >= MAX_REMEMBERED {
                self.seen.clear();
            }
            if self.seen.insert(met) {
                self.unread.insert((subtree.height.level(), subtree.height.0, met));
            }
        }
    }

    /// The blocks to read next, which are some of the lowest. Empty at the end.
    pub fn next(&self) -> Vec<Met> {
        let kind = |(level, height, _): &(u8, u8, Met)| (*level, Height(*height).has_deltas());
        let lowest = self.unread.first().map(kind);
        let count = match lowest {
            Some((0, _) | (1, false)) => LOWEST_AT_ONCE,
            Some((1, true)) => OVER_DELTAS_AT_ONCE,
            _ => HIGHER_AT_ONCE,
        };
        self.unread.iter().take(count).take_while(|it| Some(kind(it)) == lowest).map(|(.., met)| *met).collect()
    }

    /// Takes the children of each block that [`Self::next`] has named.
    pub fn descend(&mut self, children: Vec<Vec<Child>>) {
        self.read += children.len();
        let parents = Vec::from_iter(children.iter().map_while(|_| self.unread.pop_first()));
        for ((.., parent), children) in parents.into_iter().zip(children) {
            children.into_iter().for_each(|child| self.meet(child, parent.top));
        }
    }

    /// Goes no further under the tops that are in doubt.
    pub fn give_up(&mut self, is_in_doubt: impl Fn(&Address) -> bool) {
        self.met.retain(|met| !is_in_doubt(&met.top));
        self.unread.retain(|(.., met)| !is_in_doubt(&met.top));
    }

    pub fn is_at_the_end(&self) -> bool {
        self.unread.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use gridvault_block::Subtree;

    use super::*;

    fn block(name: u8, level: u8) -> Child {
        Child { address: Address([name; 32]), subtree: Subtree { height: Height(level), bytes: 1 } }
    }

    /// Blocks 1 and 2 are over block 3, which is over the leaf 4. Returns the tops under which that leaf is met.
    fn tops_of_the_leaf(walk: &mut Walk) -> Vec<u8> {
        while let parents @ [_, ..] = &walk.next()[..] {
            let child = |parent: &Met| if parent.block.0[0] == 3 { block(4, 0) } else { block(3, 1) };
            walk.descend(parents.iter().map(|parent| vec![child(parent); 2]).collect());
        }
        walk.met.iter().filter(|met| met.block.0[0] == 4).map(|met| met.top.0[0]).collect()
    }

    #[test]
    fn r10_a_shared_subtree_counts_for_each_top_and_is_read_once_for_each() {
        for (tops, found, read) in [([1, 2], vec![1, 2], 4), ([1, 1], vec![1], 3)] {
            let mut walk = Walk::default();
            [1, 2].into_iter().zip(tops).for_each(|(name, top)| walk.meet(block(name, 2), Address([top; 32])));
            assert_eq!((tops_of_the_leaf(&mut walk), walk.read), (found, read));
        }
    }

    #[test]
    fn r10_a_walk_that_gives_up_one_top_goes_on_under_the_other() {
        let mut walk = Walk::default();
        [1, 2].into_iter().for_each(|name| walk.meet(block(name, 2), Address([name; 32])));
        walk.give_up(|top| top.0[0] == 1);
        assert_eq!((tops_of_the_leaf(&mut walk), walk.read), (vec![2], 2));
    }
}
