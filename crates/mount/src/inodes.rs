//! The nodes that the kernel holds, by their inode numbers.
//!
//! A number is a keyed hash, so a file has the same one in a listing, and after the kernel has forgotten it.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use fuser::{Errno, INodeNo};
use parking_lot::Mutex;

use crate::tree::Node;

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
        INodeNo((self.keys[0].hash_one(node) >> 1).max(2))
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
