//! Verifying a backup by reading all its blocks.

use std::collections::BTreeSet;

use gridvault_api::Root;

use super::fetch::read;
use crate::{Client, Error, Progress, Result, session::Session};

const BLOCKS_AT_ONCE: usize = 32;

impl Client {
    /// Reads and checks every block under `root`. A stream must also be one that [`Client::get`] can restore.
    pub async fn verify(&self, root: &Root, progress: &Progress) -> Result<()> {
        let mut download = self.get(root, 0..root.bytes);
        loop {
            match download.next().await {
                Ok(Some(bytes)) => progress.done.add(bytes.len() as u64),
                Ok(None) if root.bytes > 0 => return Ok(()),
                // The download of an empty stream reads no block, so it has verified nothing.
                Ok(None) | Err(Error::NotAStream) => return self.verify_any_tree(root, progress).await,
                Err(error) => return Err(error),
            }
        }
    }

    async fn verify_any_tree(&self, root: &Root, progress: &Progress) -> Result<()> {
        let session = Session::new(self);
        let salt = root.salt;
        let mut unread = vec![(root.address, None)];
        // Each pointer block is visited once: a few that share their children can form more paths than could ever be
        // walked.
        let mut pointers = BTreeSet::new();
        while !unread.is_empty() {
            let wanted = unread.split_off(unread.len().saturating_sub(BLOCKS_AT_ONCE));
            for ((address, _), block) in wanted.iter().zip(read(&session, salt, &wanted).await?) {
                if block.children.is_empty() {
                    progress.done.add(block.data.len() as u64);
                } else if pointers.insert(*address) {
                    unread.extend(block.children.into_iter().map(|child| (child.address, None)));
                }
            }
        }
        Ok(())
    }
}
