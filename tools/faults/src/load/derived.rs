//! Raw clients of derived receipts (R21) and of homes (R2).
//!
//! A gateway sends only a derived receipt's signature, and the client fills in its epoch, domain and subtree. So those
//! are shown to be right by using the receipt, and by failing to use it with any of them changed.

use gridvault_api::{BlockApi, Deletion, Pace, Result};
use gridvault_block::{Block, Epoch, Home, Receipt, Subtree};
use rand::prelude::*;

use super::{
    access::found,
    caller::Caller,
    tap::limited,
    tree::{Tree, noise},
};
use crate::record::{Event, Need, now};

impl Caller {
    /// Keeps parts of a base by derived receipts alone, while the base is deleted and collected.
    pub async fn heir(&mut self) -> Result<()> {
        let (old_key, new_key) = (self.fresh_name().parse()?, self.fresh_name().parse()?);
        let height = self.dice.random_range(1..4);
        let base = self.fresh_tree(height);
        let receipt = self.store(&base).await?;
        let version = self.retain(&old_key, receipt).await?.version;
        self.sleep_epochs(0..3).await;
        let is_deleted_first = self.dice.random();
        if is_deleted_first {
            // The receipt is then for a top that is about to be condemned, or has only just been brought back.
            self.delete(&old_key, Deletion::Only(version)).await?;
            self.sleep_epochs(0..5).await;
        }
        let top = self.store(&base).await?;
        if !is_deleted_first {
            self.delete(&old_key, Deletion::Only(version)).await?;
        }
        // Deriving late must not make a receipt last longer.
        let delay = [0, 0, 0, 1, 1, 1, 1, 3][self.dice.random_range(0..8)];
        self.wait_for_epoch(top.epoch.0 + delay).await;
        let Some(derived) = self.derive_a_path(top, &base).await? else { return Ok(()) };

        let Some(&part) = derived.choose(&mut self.dice) else { return Ok(()) };
        let receipt = match self.dice.random_range(0..3) {
            0 => self.linger(part).await?,
            1 => self.outlast(part, &base).await?,
            _ => {
                let parts: Vec<_> = derived.sample(&mut self.dice, 2).copied().collect();
                let children = parts.iter().map(Tree::of_receipt).collect();
                let parent = Tree::new(self.account.salt, noise(&self.fresh_name(), 32), children);
                let block = self.pack(&parent, parts);
                self.write(&[block]).await?.first().copied().unwrap_or(part)
            }
        };
        // It stays to the end, so that the final read misses whatever was collected with the base.
        self.retain(&new_key, receipt).await?;
        self.read_tree(receipt.address).await
    }

    /// Derives receipts for the children of the top, and of some pointer blocks on one path below it.
    async fn derive_a_path(&mut self, top: Receipt, mut tree: &Tree) -> Result<Option<Vec<Receipt>>> {
        let mut blocks = vec![tree.block()];
        while let Some(child) = tree.children.choose(&mut self.dice).filter(|child| !child.children.is_empty())
            && self.dice.random_ratio(3, 4)
        {
            blocks.push(child.block());
            tree = child;
        }
        let blocks = &blocks;
        self.retry(Need::Write, |tap| async move { tap.derive(top, blocks.clone()).await }).await
    }

    /// Renews a receipt for a part of `base` until the base's top has been collected, or should have been.
    async fn outlast(&mut self, mut receipt: Receipt, base: &Tree) -> Result<Receipt> {
        for _ in 0..8 {
            self.wait_for_epoch(receipt.epoch.0 + 1).await;
            receipt = self.renew(&[receipt]).await?.first().copied().unwrap_or(receipt);
            if self.any_gateway().read(vec![base.address], &|_| Ok(())).await.is_err_and(|error| !error.is_retryable())
            {
                break;
            }
        }
        Ok(receipt)
    }

    /// The same content at two homes is two blocks. One is deleted and collected, which must not touch the other.
    pub async fn twin(&mut self) -> Result<()> {
        let height = self.dice.random_range(0..3);
        let tree = self.fresh_tree(height);
        // A neighbouring home is mostly in the same supernode, and a distant one never is for long.
        let (Home([high, low]), flip) = (tree.address.home(), [0, 0x80][self.dice.random_range(0..2)]);
        let (doomed, never) = (tree.at(Home([high ^ flip, low ^ 1])), tree.at(Home([high, low ^ 2])));
        let (kept_key, doomed_key) = (self.fresh_name().parse()?, self.fresh_name().parse()?);
        let receipt = self.store(&doomed).await?;
        let version = self.retain(&doomed_key, receipt).await?.version;
        let receipt = self.store(&tree).await?;
        self.retain(&kept_key, receipt).await?;
        self.query(&[never]).await?;
        self.delete(&doomed_key, Deletion::Only(version)).await?;
        self.sleep_epochs(0..7).await;
        self.read_tree(tree.address).await
    }

    /// Tries to get, or to pass off, derived receipts that say more than their source does.
    pub async fn deriving_forger(&mut self) -> Result<()> {
        let (tree, absent) = (self.fresh_tree(2), self.fresh_tree(1));
        let top = self.store(&tree).await?;
        let changed = |change: fn(&mut Block)| {
            let mut block = tree.block();
            change(&mut block);
            vec![block]
        };
        let moved = |block: &mut Block| block.children[0].address.0[1] ^= 1;
        let stolen = Receipt { address: absent.address, subtree: absent.subtree, ..top };
        let requests = [
            ("a forged receipt", stolen, vec![absent.block()]),
            ("a postdated receipt", Receipt { epoch: Epoch(top.epoch.0 + 1), ..top }, vec![tree.block()]),
            ("another block than the receipt's", top, vec![absent.block()]),
            ("a block that is not under the first", top, vec![tree.block(), absent.block()]),
            ("a block whose child has another home", top, changed(moved)),
            ("a block whose child has another size", top, changed(|block| block.children[0].subtree.bytes += 1)),
        ];
        let (start, remote) = (now(), self.any_gateway().remote);
        for (what, receipt, blocks) in requests {
            let answer = limited(remote.derive(receipt, blocks)).await.and_then(|derived| found(derived.is_some()));
            self.note(start, Event::Forgery { what: format!("a derivation from {what}"), answer });
        }

        // A receipt for a block's child must not serve for one of a later epoch than the block's.
        self.wait_for_epoch(top.epoch.0 + 1).await;
        let derived = self.derive_a_path(top, &tree).await?.unwrap_or_default();
        let Some(&child) = derived.first() else { return Ok(()) };
        let larger = Subtree { bytes: child.subtree.bytes + 1, ..child.subtree };
        for (what, receipt) in [
            ("a later epoch", Receipt { epoch: Epoch(child.epoch.0 + 1), ..child }),
            ("another size", Receipt { subtree: larger, ..child }),
        ] {
            let parent = Tree::new(self.account.salt, Default::default(), vec![Tree::of_receipt(&receipt)]);
            let (start, block) = (now(), self.pack(&parent, vec![receipt]));
            let answer = limited(remote.write(vec![block], Pace::Prompt)).await.map(drop);
            self.note(start, Event::Forgery { what: format!("a derived receipt with {what}"), answer });
        }
        Ok(())
    }
}
