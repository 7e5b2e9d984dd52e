//! Clients who guard a version for a while, and try to be rid of it before and after.
//!
//! A key's history in [`crate::check`] has only locks that never end. So these keys lie aside, their root requests are
//! not recorded, and each try is judged by itself.

use std::time::Duration;

use gridvault_api::{Amendment, BlockApi, Deletion, Error, Key, Result, Root, RootRequest, Until};
use rand::prelude::*;

use super::{
    caller::Caller,
    tap::{Tap, limited},
};
use crate::record::{Event, Guard, Need, SECOND, now};

/// The year 2200.
const FAR_OFF_MS: u64 = 7_258_118_400_000;

impl Caller {
    pub async fn holder(&mut self) -> Result<()> {
        let root = self.retain_aside(None).await?;
        self.hold(&root, FAR_OFF_MS).await?;
        self.sleep_epochs(0..3).await;
        self.try_deleting(&root, Guard::Held).await?;
        self.read_tree(root.address).await?;
        self.hold(&root, 0).await?;
        self.try_deleting(&root, Guard::Lifted).await.map(drop)
    }

    pub async fn short_locker(&mut self) -> Result<()> {
        let (since, lasts) = (now(), self.dice.random_range(3..10) * SECOND);
        let lock = Until::After(Duration::from_micros(lasts));
        let root = self.retain_aside(Some(lock)).await?;
        let latest_end = now() + lasts;
        let guard = Guard::Locked { since, earliest_end: since + lasts, latest_end };
        while !self.try_deleting(&root, guard).await? && now() < latest_end + 5 * SECOND {}
        Ok(())
    }

    /// Annotates a version twice. Each annotation must last until the next, and all else must stay as it was.
    pub async fn annotator(&mut self) -> Result<()> {
        let mut root = self.retain_aside(None).await?;
        for _ in 0..2 {
            let amendment = Amendment { annotation: self.fresh_name().into(), ..Amendment::hold(&root, 0) };
            root.annotation = amendment.annotation.clone();
            let request = self.request_to(&root.key, |_| amendment.into());
            self.send_aside(&request).await?;
            self.sleep_epochs(0..3).await;
            let (start, key) = (now(), &root.key);
            let look_up = |tap: Tap| async move { limited(tap.remote.look_up(key.clone(), None)).await };
            let found = self.retry(Need::Leader, look_up).await.map(Box::new);
            self.note(start, Event::Amended { expected: Box::new(root.clone()), found });
        }
        Ok(())
    }

    async fn retain_aside(&mut self, lock: Option<Until>) -> Result<Root> {
        let (name, tree) = (self.fresh_name(), self.fresh_tree(1));
        let key: Key = format!("{}guarded/{name}", self.load.aside).parse()?;
        let receipt = self.store(&tree).await?;
        let request = self.locking_request(&key, receipt, lock);
        self.send_aside(&request).await?.ok_or_else(|| Error::Invalid("no root was returned".into()))
    }

    async fn hold(&mut self, root: &Root, held_until_ms: u64) -> Result<()> {
        let request = self.request_to(&root.key, |_| Amendment::hold(root, held_until_ms).into());
        self.send_aside(&request).await.map(drop)
    }

    /// True if it has gone.
    async fn try_deleting(&mut self, root: &Root, guard: Guard) -> Result<bool> {
        self.pause(0..2000).await;
        let delete = if self.dice.random() { Deletion::Only(root.version) } else { Deletion::Through(root.version) };
        let (start, request) = (now(), self.request(&root.key, None, Some(delete)));
        let is_refused = match self.send_aside(&request).await {
            Err(Error::Denied(_)) => true,
            answer => answer.map(|_| false)?,
        };
        let look_up = |tap: Tap| async move { limited(tap.remote.look_up(root.key.clone(), None)).await };
        let is_gone = match self.retry(Need::Leader, look_up).await {
            Err(Error::NotFound(_)) => true,
            answer => answer.map(|_| false)?,
        };
        self.note(start, Event::Removal { key: root.key.to_string(), guard, is_refused, is_gone });
        Ok(is_gone)
    }

    async fn send_aside(&mut self, request: &RootRequest) -> Result<Option<Root>> {
        self.retry(
            Need::Write,
            |tap| async move { limited(tap.remote.commit(Vec::new(), request.clone(), &|| true)).await },
        )
        .await
    }
}
