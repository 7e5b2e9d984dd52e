//! Receipts, which are the grid's signed proof that a block is stored, and the epochs in which they are valid.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};

use crate::{Address, BadBlock, Block, Child, Domain, Salt, Subtree};

/// A period of garbage collection, four hours by default. Reference counts are updated once in each epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Epoch(pub u64);

impl Epoch {
    pub const FIRST: Self = Self(1);

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Whether a receipt or request from epoch `issued` is still valid in this epoch. R14: it is valid in its own epoch
    /// and the next.
    pub fn honours(self, issued: Epoch) -> bool {
        issued.next() >= self
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The grid's signed proof that a block and its whole subtree are stored. They are safe from garbage collection until
/// the end of the epoch after `epoch` (R14).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub address: Address,
    pub domain: Domain,
    pub subtree: Subtree,
    pub epoch: Epoch,
    pub mac: [u8; 16],
}

impl Receipt {
    /// Proves nothing. It stands for the receipt of a block that is written by the same call.
    pub fn blank(Child { address, subtree }: Child, epoch: Epoch) -> Self {
        Self { address, domain: Domain::default(), subtree, epoch, mac: [0; 16] }
    }

    pub fn is_blank(&self) -> bool {
        self.mac == [0; 16]
    }

    /// The block as a parent that is written with this receipt describes it.
    pub fn child(&self) -> Child {
        Child { address: self.address, subtree: self.subtree }
    }
}

/// The secret with which a grid signs its receipts. Clients never see it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptKey(pub [u8; 32]);

impl ReceiptKey {
    pub fn sign(&self, address: Address, domain: Domain, subtree: Subtree, epoch: Epoch) -> Receipt {
        let mut signed = [0; 53];
        signed[..32].copy_from_slice(&address.0);
        signed[32..36].copy_from_slice(&domain.0.to_le_bytes());
        signed[36] = subtree.height.0;
        signed[37..45].copy_from_slice(&subtree.bytes.to_le_bytes());
        signed[45..].copy_from_slice(&epoch.0.to_le_bytes());
        let mut mac = [0; 16];
        mac.copy_from_slice(&blake3::keyed_hash(&self.0, &signed).as_bytes()[..16]);
        Receipt { address, domain, subtree, epoch, mac }
    }

    /// Whether this grid issued `receipt` to `domain`. Expiry is not checked here, but by the supernode that uses the
    /// receipt.
    pub fn issued(&self, receipt: &Receipt, domain: Domain) -> bool {
        let genuine = self.sign(receipt.address, domain, receipt.subtree, receipt.epoch);
        // The MACs are compared as integers, so the time taken does not reveal how many bytes matched.
        receipt.domain == domain && u128::from_ne_bytes(genuine.mac) == u128::from_ne_bytes(receipt.mac)
    }

    /// R21: returns a receipt for each child of each block, in order, of the same epoch as `receipt`. The first block
    /// must be that of `receipt`, and each later one a pointer block that is a child of an earlier one.
    ///
    /// The caller has checked that `receipt` is genuine, and that no loss is suspected (R10). `salt` is that of
    /// the receipt's domain.
    pub fn derive(&self, salt: Salt, receipt: &Receipt, blocks: &[Block]) -> Result<Vec<Receipt>, BadBlock> {
        let Receipt { domain, epoch, .. } = *receipt;
        // A block is matched by its hash alone, since the same content has the same children at every home.
        let mut vouched_for = BTreeSet::from([receipt.address.hash()]);
        let mut derived = Vec::with_capacity(blocks.iter().map(|block| block.children.len()).sum());
        for (number, block) in blocks.iter().enumerate() {
            if !vouched_for.contains(&block.address(salt).hash()) {
                return Err(BadBlock::Unrelated(number));
            }
            for &Child { address, subtree } in &block.children {
                vouched_for.extend((!subtree.height.is_leaf()).then(|| address.hash()));
                derived.push(self.sign(address, domain, subtree, epoch));
            }
        }
        Ok(derived)
    }
}

impl fmt::Debug for ReceiptKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ReceiptKey(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Height, MAX_HEIGHT};

    const KEY: ReceiptKey = ReceiptKey([1; 32]);

    fn receipt(height: u8, bytes: u64) -> Receipt {
        KEY.sign(Address([2; 32]), Domain(3), Subtree { height: Height(height), bytes }, Epoch(4))
    }

    #[test]
    fn no_field_of_a_receipt_can_be_changed() {
        let good = receipt(1, 10);
        assert!(KEY.issued(&good, Domain(3)));
        for forged in [
            Receipt { address: Address([9; 32]), ..good },
            Receipt { domain: Domain(9), ..good },
            Receipt { subtree: Subtree::leaf(10), ..good },
            Receipt { subtree: Subtree { height: Height(1), bytes: 9 }, ..good },
            Receipt { epoch: Epoch(9), ..good },
        ] {
            assert!(!KEY.issued(&forged, Domain(3)) && !KEY.issued(&forged, Domain(9)));
        }
    }

    fn pointer(children: &[Receipt]) -> (Block, Receipt) {
        let block = Block { children: children.iter().map(Receipt::child).collect(), data: Default::default() };
        let subtree = Subtree::of(0, &block.children).unwrap();
        (block.clone(), KEY.sign(block.address(Salt::default()), Domain(3), subtree, Epoch(4)))
    }

    #[test]
    fn r21_a_receipt_gives_those_of_the_blocks_under_it_and_no_others() {
        let leaves = [receipt(0, 10), receipt(0, 20)];
        let (low, low_receipt) = pointer(&leaves);
        let (top, top_receipt) = pointer(&[low_receipt, leaves[0]]);
        let derive = |receipt, blocks: &[&Block]| {
            KEY.derive(Salt::default(), &receipt, &Vec::from_iter(blocks.iter().copied().cloned()))
        };
        assert_eq!(derive(top_receipt, &[&top, &low]), Ok(vec![low_receipt, leaves[0], leaves[0], leaves[1]]));

        assert_eq!(derive(top_receipt, &[&low]), Err(BadBlock::Unrelated(0)));
        assert_eq!(derive(low_receipt, &[&low, &top]), Err(BadBlock::Unrelated(1)));
        assert_eq!(KEY.derive(Salt([9; 16]), &top_receipt, std::slice::from_ref(&top)), Err(BadBlock::Unrelated(0)));
        for forged in [Subtree { height: Height(1), bytes: 10 }, Subtree::leaf(11)] {
            let mut lying = low.clone();
            lying.children[0].subtree = forged;
            assert_eq!(derive(top_receipt, &[&top, &lying]), Err(BadBlock::Unrelated(1)));
        }
    }

    #[test]
    fn trees_are_bounded() {
        let child = |height, bytes| receipt(height, bytes).child();
        assert_eq!(Subtree::of(5, &[child(0, 10), child(2, 1)]), Ok(Subtree { height: Height(3), bytes: 11 }));
        assert_eq!(Subtree::of(0, &[child(MAX_HEIGHT, 1)]), Err(BadBlock::TooHigh));
        assert_eq!(Subtree::of(0, &[child(0, u64::MAX); 2]), Err(BadBlock::TreeTooLarge));
        assert_eq!(Subtree::of(0, &[child(0, 1); 1025]), Err(BadBlock::TooManyChildren(1025)));
    }
}
