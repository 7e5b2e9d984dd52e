//! A client of S3 who guards a version for a while, and tries to be rid of it before and after.

use gridvault_api::{Error, Result, Version};
use rand::prelude::*;

use super::{
    http::{Method, Request},
    versions::{FAR_OFF, removal},
};
use crate::{
    load::caller::Caller,
    record::{Event, Guard, SECOND, now},
};

impl Caller {
    pub async fn object_holder(&mut self) -> Result<()> {
        let key = format!("{}/{}", self.load.locking_bucket(), self.fresh_name());
        let put = Request::new(Method::Put, &key).body(key.clone());
        match self.dice.random_range(0..3) {
            0 => {
                let version = self.put_version(&put.header("x-amz-object-lock-legal-hold", "ON")).await?;
                self.try_removal(&key, version, true, Guard::Held).await?;
                let lift = Request::new(Method::Put, &key).query("legal-hold", "").query("versionId", version);
                self.insist_s3(&lift.body("<LegalHold><Status>OFF</Status></LegalHold>"), &[]).await?;
                self.try_removal(&key, version, false, Guard::Lifted).await.map(drop)
            }
            1 => {
                let version = self.put_version(&put.retained("GOVERNANCE", FAR_OFF)).await?;
                self.try_removal(&key, version, false, Guard::Held).await?;
                self.try_removal(&key, version, true, Guard::Lifted).await.map(drop)
            }
            _ => {
                let (since, end) = (now(), (now() / SECOND + self.dice.random_range(4..9)) * SECOND);
                let date = jiff::Timestamp::from_microsecond(end as i64).unwrap_or_default();
                let version = self.put_version(&put.retained("COMPLIANCE", date)).await?;
                let guard = Guard::Locked { since, earliest_end: end, latest_end: end };
                while !self.try_removal(&key, version, true, guard).await? && now() < end + 5 * SECOND {}
                Ok(())
            }
        }
    }

    /// A date may have passed by the time that a slow request is looked at, or by wrong clocks, and is then refused.
    async fn put_version(&mut self, request: &Request) -> Result<Version> {
        let reply = self.ask_s3(request, &[400]).await?;
        reply.version().ok_or_else(|| Error::Invalid(reply.text()))
    }

    /// True if it has gone.
    async fn try_removal(&mut self, key: &str, version: Version, bypasses: bool, guard: Guard) -> Result<bool> {
        self.pause(0..2000).await;
        let ask = |method| Request::new(method, key).query("versionId", version);
        let request = if bypasses { removal(key, version) } else { ask(Method::Delete) };
        let (start, is_refused) = (now(), !self.insist_s3(&request, &[403]).await?.is_success());
        let is_gone = !self.insist_s3(&ask(Method::Head), &[404]).await?.is_success();
        self.note(start, Event::Removal { key: key.into(), guard, is_refused, is_gone });
        Ok(is_gone)
    }
}
