//! The blocks: a backup is 64 trees, a tree 64 pointer blocks, and a pointer block 64 leaves that hold their numbers.

use std::{ops::Range, sync::OnceLock};

use gridvault_block::{Block, Child, Salt, Subtree};

pub const FAN_OUT: u64 = 64;
pub const BACKUP_BLOCKS: u64 = 1 + FAN_OUT * (1 + FAN_OUT * (1 + FAN_OUT));

pub struct Tree {
    pub leaves: Vec<Block>,
    pub pointers: Vec<Block>,
    pub top: Block,
}

impl Tree {
    pub fn new(number: u64) -> Self {
        let leaves: Vec<_> = (0..FAN_OUT * FAN_OUT).map(|index| leaf(number * FAN_OUT * FAN_OUT + index)).collect();
        let pointers: Vec<_> = leaves.chunks(FAN_OUT as usize).map(pointer).collect();
        Self { top: pointer(&pointers), leaves, pointers }
    }
}

/// The salt of the grid's default domain. It is set once, before any block is made.
pub static SALT: OnceLock<Salt> = OnceLock::new();

pub fn salt() -> Salt {
    *SALT.get().expect("the grid has been asked for its salt")
}

pub fn leaf(number: u64) -> Block {
    Block::leaf([&b"#"[..], &number.to_le_bytes()].concat())
}

fn pointer(children: &[Block]) -> Block {
    let describe = |block: &Block| Child {
        address: block.address(salt()),
        subtree: Subtree::of(block.data.len(), &block.children).expect("the tree is within the limits"),
    };
    Block { children: children.iter().map(describe).collect(), data: "*".into() }
}

pub fn trees_of(backup: u64) -> Range<u64> {
    backup * FAN_OUT..(backup + 1) * FAN_OUT
}

/// Hands each of its trees to `visit` on the way.
pub fn top_of(backup: u64, mut visit: impl FnMut(Tree)) -> Block {
    let top = |tree: Tree| (tree.top.clone(), visit(tree)).0;
    pointer(&trees_of(backup).map(Tree::new).map(top).collect::<Vec<_>>())
}
