//! The nodes that the kernel holds, by their inode numbers.
//!
//! A number is a keyed hash, so a file has the same one in a listing, and after the kernel has forgotten it. `cp`
//! goes through a folder in the order of the numbers. So those of a version's files rise with the places of their data,
//! which can then be read ahead.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;

use crate::tree::{Node, Place};

pub struct Inodes {
    keys: [RandomState; 2],
    /// Each with how often the kernel has been given it.
    held: Mutex<HashMap<INodeNo, (Arc<Node>, u64)>>,
}

impl Inodes {
    pub fn new(top: Node) -> Self {
        Self { keys: Default::default(), held: HashMap::from([(INodeNo::ROOT, (top.into(), u64::MAX))]).into() }
    }

    pub fn number(&self, node: &Node) -> INodeNo {
        let hash = self.keys[0].hash_one(node);
        // The data of one file's hard links may lie at several places.
        let placed = node.entry.file().filter(|file| file.data_bytes() > 0 && node.entry.link.is_none());
        let number = match (&node.place, placed) {
            (Place::Within(shown, _), Some(file)) => {
                // The bits that no place needs tell apart the few files that share one.
                let spare_bits = shown.root.bytes.leading_zeros().saturating_sub(4);
                self.keys[0].hash_one(shown).wrapping_add(file.place << spare_bits | hash & ((1 << spare_bits) - 1))
            }
            _ => hash,
        };
        INodeNo((number & u64::MAX >> 1).max(2))
    }

    pub fn get(&self, number: INodeNo) -> Result<Arc<Node>, Errno> {
        self.held.lock().get(&number).map(|(node, _)| node.clone()).ok_or(Errno::ESTALE)
    }

    /// Fails if another node has its number, rather than let the kernel take one for the other.
    pub fn hold(&self, node: Node) -> Result<(INodeNo, Arc<Node>), Errno> {
        let (number, check, all) = (self.number(&node), self.keys[1].hash_one(&node), &mut *self.held.lock());
        let (held, count) = all.entry(number).or_insert_with(|| (node.into(), 0));
        if self.keys[1].hash_one(&**held) != check {
            return Err(Errno::EOVERFLOW);
        }
        *count += 1;
        Ok((number, held.clone()))
    }

    pub fn forget(&self, number: INodeNo, times: u64) {
        let all = &mut *self.held.lock();
        match all.get_mut(&number) {
            Some((_, count)) if *count > times => *count -= times,
            _ => drop(all.remove(&number)),
        }
    }
}
