//! Clients who fight over the versions of one object, in a bucket with Object Lock.

use gridvault_api::{Result, Version};
use rand::prelude::*;
use serde::Deserialize;

use super::http::{Method, Request, content, etag_id, etag_of};
use crate::{
    load::{Load, caller::Caller, tree::noise},
    record::{Event, Id, Outcome, VersionCall, now},
};

/// Far beyond what clocks jump by. All locks end then, so none would shorten another.
pub const FAR_OFF: &str = "2200-01-01T00:00:00Z";

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listing {
    #[serde(default)]
    version: Vec<Listed>,
    #[serde(default)]
    delete_marker: Vec<Listed>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listed {
    version_id: u64,
    e_tag: Option<String>,
}

fn key(load: &Load, folder: u64) -> String {
    format!("{}/{folder}/object", load.locking_bucket())
}

/// As hard as an administrator can try.
pub fn removal(key: &str, version: Version) -> Request {
    Request::new(Method::Delete, key).query("versionId", version).header("x-amz-bypass-governance-retention", true)
}

impl Request {
    pub fn retained(self, mode: &str, until: impl ToString) -> Self {
        self.header("x-amz-object-lock-mode", mode).header("x-amz-object-lock-retain-until-date", until)
    }
}

impl Caller {
    pub async fn version_user(&mut self) -> Result<()> {
        self.pause(0..200).await;
        let (folder, roll) = (self.load.folder(), self.dice.random_range(0..20));
        let key = key(&self.load, folder);
        match roll {
            0..7 => return self.add_version(&key, roll).await,
            7..10 => return self.get_version(&key, None).await,
            _ => {}
        }
        // The newest few, so that clients meet.
        let versions = self.list_versions(folder).await?;
        let Some(&(version, etag)) = versions.iter().rev().take(3).choose(&mut self.dice) else { return Ok(()) };
        match (roll, etag) {
            (10..13, Some(_)) => self.get_version(&key, Some(version)).await,
            (13..15, Some(_)) => {
                let rule = format!("<Mode>COMPLIANCE</Mode><RetainUntilDate>{FAR_OFF}</RetainUntilDate>");
                let request = Request::new(Method::Put, &key).query("retention", "").query("versionId", version);
                let request = request.body(format!("<Retention>{rule}</Retention>"));
                self.change_version(&key, &request, 404, |outcome| VersionCall::Lock { version, outcome }).await
            }
            _ => {
                let request = removal(&key, version);
                self.change_version(&key, &request, 403, |outcome| VersionCall::Remove { version, outcome }).await
            }
        }
    }

    /// Adds a delete marker if `roll` is 0, and a locked version if it is 1.
    async fn add_version(&mut self, key: &str, roll: u32) -> Result<()> {
        let (body, is_locked) = (noise(&self.fresh_name(), 4 << 10), roll == 1);
        let content = (roll != 0).then(|| content(&etag_of(&body), &body));
        let request = match roll {
            0 => Request::new(Method::Delete, key),
            1 => Request::new(Method::Put, key).body(body).retained("COMPLIANCE", FAR_OFF),
            _ => Request::new(Method::Put, key).body(body),
        };
        let event =
            |version| Event::Version { key: key.into(), call: VersionCall::Add { content, is_locked, version } };
        let pending = self.begin(event(None));
        let version = self.ask_s3(&request, &[]).await?.version();
        pending.finish(event(Some(version.ok_or_else(|| self.malformed("a new version has no id"))?)));
        Ok(())
    }

    async fn change_version(
        &mut self,
        key: &str,
        request: &Request,
        refusal: u16,
        call: impl Fn(Outcome) -> VersionCall,
    ) -> Result<()> {
        let event = |outcome| Event::Version { key: key.into(), call: call(outcome) };
        let pending = self.begin(event(Outcome::Unknown));
        let outcome = self.ask_s3(request, &[refusal]).await?.outcome();
        pending.finish(event(outcome));
        Ok(())
    }

    async fn get_version(&mut self, key: &str, asked: Option<Version>) -> Result<()> {
        let request = asked.iter().fold(Request::new(Method::Get, key), |get, asked| get.query("versionId", asked));
        let (start, reply) = (now(), self.ask_s3(&request, &[404]).await?);
        let mut found = None;
        if reply.is_success() || reply.header("x-amz-delete-marker") == "true" {
            found = Some((reply.version().ok_or_else(|| self.malformed("a version has no id"))?, reply.content()));
        }
        self.note(start, Event::Version { key: key.into(), call: VersionCall::Get { asked, found } });
        Ok(())
    }

    /// Oldest first.
    async fn list_versions(&mut self, folder: u64) -> Result<Vec<(Version, Option<Id>)>> {
        let request = Request::new(Method::Get, &self.load.locking_bucket());
        let request = request.query("versions", "").query("prefix", format!("{folder}/"));
        let (start, reply) = (now(), self.ask_s3(&request, &[]).await?);
        let Listing { version, delete_marker } = self.parse_s3(&reply)?;
        let line = |line: &Listed| (Version(line.version_id), line.e_tag.as_deref().map(etag_id));
        let mut versions: Vec<_> = version.iter().chain(&delete_marker).map(line).collect();
        versions.sort_unstable();
        let call = VersionCall::List { versions: versions.clone() };
        self.note(start, Event::Version { key: key(&self.load, folder), call });
        Ok(versions)
    }

    pub(super) async fn read_versions(&mut self, folder: u64) -> Result<()> {
        let key = key(&self.load, folder);
        for (version, _) in self.list_versions(folder).await?.into_iter().filter(|(_, etag)| etag.is_some()) {
            self.get_version(&key, Some(version)).await?;
        }
        Ok(())
    }
}
