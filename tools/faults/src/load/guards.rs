//! Clients whose root requests are guarded, by a condition or by a lock.

use std::time::Duration;

use gridvault_api::{Action, BlockApi, Condition, Deletion, Error, Result, RootRequest, Until};
use rand::prelude::*;

use super::caller::Caller;

/// Far more than clocks jump by.
const LOCK_FOR: Duration = Duration::from_secs(20 * 365 * 86400);

impl Caller {
    /// Changes a key that others are changing too, but only if it is still as it was seen.
    ///
    /// No other scenario writes this key. So a version that lands unseen stops all writers until one has seen it, and
    /// the checker knows every version that can be the reason for a conflict.
    pub async fn contender(&mut self) -> Result<()> {
        let key = self.key("contended")?;
        let tree = self.shared_tree(0);
        let receipt = self.store(&tree).await?;
        let newest = self.newest(&key).await?;
        let delete = [None, newest.map(Deletion::Only), newest.map(Deletion::Through)][self.dice.random_range(0..3)];
        let retain = (delete.is_none() || self.dice.random()).then_some(receipt);
        let request = RootRequest { only_if: Some(Condition::still(newest)), ..self.request(&key, retain, delete) };
        self.pause(0..20).await;
        self.send_badly(&request).await
    }

    /// Locks the newer of two versions, perhaps while it is being deleted, and then tries to be rid of it.
    pub async fn keeper(&mut self) -> Result<()> {
        let key = self.fresh_name().parse()?;
        let trees = [self.fresh_tree(0), self.fresh_tree(1)];
        let older = self.store(&trees[0]).await?;
        self.retain(&key, older).await?;
        let (receipt, is_born_locked) = (self.store(&trees[1]).await?, self.dice.random_ratio(1, 3));
        let request = self.locking_request(&key, receipt, is_born_locked.then_some(Until::After(LOCK_FOR)));
        let Some(root) = self.send(&request).await? else { return Ok(()) };
        let (only, through) = (Some(Deletion::Only(root.version)), Some(Deletion::Through(root.version)));
        if is_born_locked {
            let lock = Action::Lock { version: root.version, until: Until::After(Duration::from_millis(1)) };
            let (request, gateway) = (self.request_to(&key, |_| lock), self.any_gateway().remote);
            self.trespass("a lock to be shortened", gateway.commit(Vec::new(), request, &|| true)).await;
        } else {
            let locking =
                self.request_to(&key, |_| Action::Lock { version: root.version, until: Until::After(LOCK_FOR) });
            let (deleting, mut rival) = (self.request(&key, None, only), self.companion());
            // Either may win.
            let _ = tokio::join!(self.send(&locking), rival.send(&deleting));
        }
        for (retains, delete) in [(false, only), (true, through), (false, through)] {
            self.sleep_epochs(0..2).await;
            let retain = if retains { Some(self.store(&trees[0]).await?) } else { None };
            let request = self.request(&key, retain, delete);
            match self.send_badly(&request).await {
                Ok(()) | Err(Error::Denied(_)) => self.list(key.as_str()).await?,
                Err(error) => return Err(error),
            };
        }
        self.read_tree(root.address).await
    }
}
