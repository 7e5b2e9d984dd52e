//! Data that is a function of its name, so that clients can share it, and bring it back, without talking.

use bytes::Bytes;
use gridvault_block::{Address, Block, Domain};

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
    pub data: Bytes,
    pub children: Vec<Tree>,
}

impl Tree {
    pub fn new(domain: Domain, data: Bytes, children: Vec<Tree>) -> Self {
        let block = Block { children: children.iter().map(|child| child.address).collect(), data };
        Self { address: block.address(domain), data: block.data, children }
    }

    /// Each pointer block has three children, of which the first may be there twice.
    pub fn named(domain: Domain, name: &str, height: u32) -> Self {
        if height == 0 {
            return Self::new(domain, noise(name, 4 << 10), Vec::new());
        }
        let mut children: Vec<_> = (0..3).map(|i| Self::named(domain, &format!("{name}.{i}"), height - 1)).collect();
        if children[0].address.0[0].is_multiple_of(4) {
            children.push(children[0].clone());
        }
        Self::new(domain, noise(name, 32), children)
    }
}
