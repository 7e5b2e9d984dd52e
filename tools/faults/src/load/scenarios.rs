//! What clients of the raw block API do, over and over. An error ends a scenario, and is for the checker to judge.

use gridvault_api::{AdminApi, AdminCommand, BlockApi, Deletion, Pace, Result, RootRequest, Version};
use gridvault_block::{Compressed, Epoch, Home, Receipt};
use rand::prelude::*;

use super::{
    caller::Caller,
    tap::limited,
    tree::{Tree, noise},
};
use crate::record::{Event, now};

const BUSY_KEYS: u32 = 4;

impl Caller {
    /// Writes leaves of all sizes that no root will reach, and reads them while their receipts are honoured.
    pub async fn loose_blocks(&mut self) -> Result<()> {
        let most_bytes = if self.dice.random_ratio(1, 40) { (1 << 20) - 16 } else { 16 << 10 };
        let mut trees = vec![self.shared_tree(0)];
        for _ in 0..self.dice.random_range(1..4) {
            trees.push(Tree::new(self.account.salt, noise(&self.fresh_name(), most_bytes), Vec::new()));
        }
        let receipts = self.store_all(&trees).await?;
        self.pause(0..200).await;
        self.walk(receipts.iter().map(|receipt| receipt.address).collect(), &mut Default::default()).await
    }

    /// Adds, replaces or deletes versions of a key that others are changing too.
    pub async fn busy_writer(&mut self) -> Result<()> {
        let number = self.dice.random_range(0..BUSY_KEYS);
        let key = self.key(&format!("busy/{number}"))?;
        let newest = self.newest(&key).await?;
        let delete =
            [None, None, newest.map(Deletion::Only), newest.map(Deletion::Through)][self.dice.random_range(0..4)];
        let mut retain = None;
        if delete.is_none() || self.dice.random() {
            let children = vec![self.shared_tree(1), self.fresh_tree(0)];
            retain = Some(self.store(&Tree::new(self.account.salt, Default::default(), children)).await?);
        }
        let request = self.request(&key, retain, delete);
        self.send_badly(&request).await
    }

    /// Sends a root request as a poor network would.
    pub async fn send_badly(&mut self, request: &RootRequest) -> Result<()> {
        if self.dice.random_ratio(1, 10) {
            // Hang up in mid-call. It may land all the same.
            let gateway = self.any_gateway();
            tokio::select! { _ = gateway.commit(Vec::new(), request.clone(), &|| true) => {}, () = self.pause(0..10) => {} }
        } else {
            self.send(request).await?;
        }
        if self.dice.random_ratio(1, 8) {
            // Deliver it again, late. It must neither make a second version nor delete a newer one.
            self.pause(0..3000).await;
            self.send(request).await?;
        }
        Ok(())
    }

    /// Asks one gateway, once: a leader that has been deposed is most likely to answer through its own.
    pub async fn busy_reader(&mut self) -> Result<()> {
        let number = self.dice.random_range(0..BUSY_KEYS);
        let key = self.key(&format!("busy/{number}"))?;
        let root = self.any_gateway().look_up(key.clone(), None).await?;
        match self.dice.random_range(0..6) {
            0 => self.list(key.as_str()).await.map(drop),
            1 => self.look_up(&key, Some(Version(root.version.0.saturating_sub(1).max(1)))).await.map(drop),
            2 => self.read_tree(root.address).await,
            _ => Ok(()),
        }
    }

    /// Deletes a tree and brings it back, at each stage of its collection. `is_tardy` uses the receipt at the last
    /// moment, or too late, without renewing it.
    pub async fn revenant(&mut self, is_tardy: bool) -> Result<()> {
        let key = self.fresh_name().parse()?;
        let height = self.dice.random_range(0..4);
        let tree = self.fresh_tree(height);
        let receipt = self.store(&tree).await?;
        if self.dice.random_ratio(3, 4) {
            let root = self.retain(&key, receipt).await?;
            self.sleep_epochs(0..3).await;
            self.delete(&key, Deletion::Only(root.version)).await?;
        }
        self.sleep_epochs(0..6).await;
        let mut receipt = self.store(&tree).await?;
        if is_tardy {
            receipt = self.linger(receipt).await?;
        }
        // It stays to the end, so that the final read misses whatever was collected from under it.
        self.retain(&key, receipt).await?;
        self.read_tree(tree.address).await
    }

    /// Passes a receipt from epoch to epoch as late as can be: by renewal, or by putting a new parent over it.
    pub async fn linger(&mut self, mut receipt: Receipt) -> Result<Receipt> {
        loop {
            let epochs = [1, 1, 1, 1, 1, 2, 2, 3][self.dice.random_range(0..8)];
            self.wait_for_epoch(receipt.epoch.0 + epochs).await;
            if epochs == 1 {
                self.pause(0..1500).await;
                self.read_tree(receipt.address).await?;
            }
            let next = match self.dice.random_range(0..4) {
                0 => self.renew(&[receipt]).await?,
                1 => {
                    let child = Tree::of_receipt(&receipt);
                    let parent = Tree::new(self.account.salt, noise(&self.fresh_name(), 32), vec![child]);
                    let block = self.pack(&parent, vec![receipt]);
                    self.write(&[block]).await?
                }
                _ => return Ok(receipt),
            };
            receipt = next.first().copied().unwrap_or(receipt);
        }
    }

    pub async fn sleep_epochs(&mut self, epochs: std::ops::Range<u64>) {
        let until = self.load.epoch().0 + self.dice.random_range(epochs);
        self.wait_for_epoch(until).await;
        self.pause(0..1000).await;
    }

    /// Adds a tree that is never deleted, so that the grid grows and splits, and reads one from long ago.
    pub async fn archivist(&mut self) -> Result<()> {
        let key = self.fresh_name().parse()?;
        let children = vec![self.fresh_tree(2), self.fresh_tree(2), self.fresh_tree(1)];
        let receipt = self.store(&Tree::new(self.account.salt, Default::default(), children)).await?;
        let root = self.retain(&key, receipt).await?;
        self.load.archive.lock().push(root);
        self.pause(100..400).await;
        Ok(())
    }

    /// Needs no leader, so it goes on when writers cannot.
    pub async fn archive_reader(&mut self) -> Result<()> {
        let Some(root) = self.load.archive.lock().choose(&mut self.dice).cloned() else { return Ok(()) };
        self.read_tree(root.address).await
    }

    /// Tries to store what would make a tree wrong or partial (R1, R2).
    pub async fn forger(&mut self) -> Result<()> {
        let (leaf, absent) = (self.fresh_tree(0), self.fresh_tree(0));
        let genuine = self.store(&leaf).await?;
        let stolen = Receipt { address: absent.address, ..genuine };
        let salt = self.account.salt;
        let parent_of = |child: &Tree| Tree::new(salt, Default::default(), vec![child.clone()]);
        let mut wrong_bytes = self.pack(&absent, Vec::new());
        wrong_bytes.compressed = Compressed::raw(leaf.data.clone());
        let moved = Receipt { address: leaf.address.at(Home(leaf.address.home().0.map(|byte| !byte))), ..genuine };
        let postdated = Receipt { epoch: Epoch(genuine.epoch.0 + 1), ..genuine };
        let blocks = [
            ("a block under another's address", wrong_bytes),
            ("a parent with a forged receipt", self.pack(&parent_of(&absent), vec![stolen])),
            (
                "a parent of a block at a home that never had it",
                self.pack(&parent_of(&Tree::of_receipt(&moved)), vec![moved]),
            ),
            ("a parent with another child's receipt", self.pack(&parent_of(&absent), vec![genuine])),
            ("a parent with a postdated receipt", self.pack(&parent_of(&leaf), vec![postdated])),
        ];
        let (start, remote) = (now(), self.any_gateway().remote);
        for (what, block) in blocks {
            let answer = limited(remote.write(vec![block], Pace::Prompt)).await.map(drop);
            self.note(start, Event::Forgery { what: what.into(), answer });
        }
        let request = self.request(&self.key("forged")?, Some(stolen), None);
        let answer = limited(remote.commit(Vec::new(), request, &|| true)).await.map(drop);
        self.note(start, Event::Forgery { what: "a root with a forged receipt".into(), answer });
        let answer = limited(remote.renew(vec![stolen])).await.map(drop);
        self.note(start, Event::Forgery { what: "the renewal of a forged receipt".into(), answer });
        self.pause(1000..3000).await;
        Ok(())
    }

    /// Watches the grid, and now and then orders a collection or a scrub.
    pub async fn operator(&mut self) -> Result<()> {
        self.pause(500..1000).await;
        let gateway = self.any_gateway();
        match self.dice.random_range(0..60) {
            0 => gateway.execute(AdminCommand::Scrub).await.map(drop),
            roll @ 1..4 => gateway.execute(AdminCommand::Collect { audit: roll > 1 }).await.map(drop),
            _ => gateway.status().await.map(drop),
        }
    }
}
