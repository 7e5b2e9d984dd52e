//! Data that is a function of its name, so that clients can share it, and bring it back, without talking.

use bytes::Bytes;
use gridvault_block::{Address, Block, Child, Home, Receipt, Salt, Subtree};

const CROWDED: Home = Home([0x5a, 0x5a]);

/// About half of all names give bytes that compress.
pub fn noise(name: &str, most_bytes: usize) -> Bytes {
    let mut source = blake3::Hasher::new().update(name.as_bytes()).finalize_xof();
    let mut dice = [0; 4];
    source.fill(&mut dice);
    let dice = u32::from_le_bytes(dice) as usize;
    let mut bytes = vec![0; 16 + (dice >> 1) % most_bytes];
    let random = if dice.is_multiple_of(2) { bytes.len() } else { 16.max(bytes.len() / 2) };
    source.fill(&mut bytes[..random]);
    bytes.into()
}

#[derive(Clone)]
pub struct Tree {
    pub address: Address,
    pub subtree: Subtree,
    pub data: Bytes,
    pub children: Vec<Tree>,
}

impl Tree {
    pub fn new(salt: Salt, data: Bytes, children: Vec<Tree>) -> Self {
        let described = children.iter().map(|&Tree { address, subtree, .. }| Child { address, subtree });
        let block = Block { children: described.collect(), data };
        let subtree = Subtree::of(block.data.len(), &block.children).expect("the load's trees are small");
        // A quarter of all blocks go to one home, whose supernode must split again and again.
        let address = block.address(salt);
        let home = if address.hash().0[8].is_multiple_of(4) { CROWDED } else { address.home() };
        Self { address: address.at(home), subtree, data: block.data, children }
    }

    /// Stands for a stored tree, as the child of a new block.
    pub fn of_receipt(&Receipt { address, subtree, .. }: &Receipt) -> Self {
        Self { address, subtree, data: Bytes::new(), children: Vec::new() }
    }

    pub fn block(&self) -> Block {
        let children = self.children.iter().map(|&Tree { address, subtree, .. }| Child { address, subtree });
        Block { children: children.collect(), data: self.data.clone() }
    }

    /// The same content and children, at another home.
    pub fn at(&self, home: Home) -> Self {
        Self { address: self.address.at(home), ..self.clone() }
    }

    /// Each pointer block has three children, of which the first may be there twice, at one home or at two.
    pub fn named(salt: Salt, name: &str, height: u32) -> Self {
        if height == 0 {
            return Self::new(salt, noise(name, 4 << 10), Vec::new());
        }
        let mut children: Vec<_> = (0..3).map(|i| Self::named(salt, &format!("{name}.{i}"), height - 1)).collect();
        let (first, [dice, high, low, ..]) = (&children[0], children[0].address.hash().0);
        match dice % 4 {
            0 => children.push(first.clone()),
            1 => children.push(first.at(Home([high, low]))),
            _ => {}
        }
        Self::new(salt, noise(name, 32), children)
    }
}
