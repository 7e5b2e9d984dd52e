//! Decides once whether an upload is completed or aborted, however many endpoints try, and wherever they stall.
//!
//! An upload's record and its object are different keys, so no one step can change both. A completion therefore first
//! notes in the record, by compare-and-swap, the id of the root request that it is about to send: its *claim*. Whoever
//! finds a claim cancels that request, and so learns either that it has made the object or that it never will (R2).
//! Only then may the record be claimed again or deleted, by compare-and-swap too.

use gridvault_api::{self as api, Condition, Deletion, Retention, Role, Root, Serial, Version};
use gridvault_client::{Change, Error, RequestName};
use parking_lot::Mutex;
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

use super::Upload;
use crate::{
    caller::Caller,
    errors::{InS3Terms, conflict},
    fence::deletions_after,
    names::UploadName,
    object::{Object, description::FirstDescription},
    record::Record,
};

/// How long the lack of a tombstone is believed. A supernode forgets one after some 150,000 later deletions.
const TOMBSTONES_LAST_MS: u64 = 4 * 3_600_000;

/// An upload's record.
#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    pub upload: Upload,
    /// The token that began the upload. A claimed request is sent by the token that wrote this record.
    owner: Serial,
    claim: Option<RequestName>,
    pub began_on: BeganOn,
}

/// The key's object when an upload began.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum BeganOn {
    NotRecorded,
    Object(Option<Version>),
}

impl State {
    pub fn new(caller: &Caller, upload: Upload, object: Option<Version>) -> Self {
        Self { upload, owner: caller.grant.serial, claim: None, began_on: BeganOn::Object(object) }
    }
}

impl Record for State {
    const MAGIC: &[u8; 4] = b"gvu\x02";
}

/// The first format of a record with a claim. One without is a bare [`Upload`]. Both are only read.
#[derive(Serialize, Deserialize)]
pub struct Claimed {
    upload: Upload<FirstDescription>,
    owner: Serial,
    request: RequestName,
}

impl Record for Claimed {
    const MAGIC: &[u8; 4] = b"gvc\x01";
}

/// What has become of an upload that still has its record.
pub enum Fate {
    /// It becomes an object only if its record is claimed again.
    Open,
    Completed(Box<Object>),
    /// It may have become an object that has since been deleted or overwritten, so it must never become one again.
    Unknown,
}

impl Fate {
    fn completed(object: Object) -> Self {
        Self::Completed(object.into())
    }
}

/// An upload's record, with the root that holds it.
pub struct Recorded {
    pub state: State,
    pub root: Root,
}

impl Recorded {
    pub fn of(root: Root) -> Option<Self> {
        let old = |upload, owner, claim| State { upload, owner, claim, began_on: BeganOn::NotRecorded };
        let state = State::of(&root)
            .or_else(|| Claimed::of(&root).map(|it| old(it.upload.into(), it.owner, Some(it.request))))
            .or_else(|| Upload::of(&root).map(|upload| old(upload.into(), root.token, None)))?;
        Some(Self { state, root })
    }

    pub async fn look_up(caller: &Caller, name: &UploadName) -> S3Result<Option<Self>> {
        caller.may(Role::Append, name.object.as_str())?;
        let found = caller.records_client.look_up(&name.record()?, None).await.if_found()?.and_then(Self::of);
        if found.as_ref().is_some_and(|found| found.state.owner != caller.grant.serial) {
            // Another token's upload needs the write role: aborting it, or completing it with fewer parts, destroys
            // data.
            caller.may(Role::Write, name.object.as_str())?;
        }
        Ok(found)
    }

    pub async fn find(caller: &Caller, name: &UploadName) -> S3Result<Self> {
        Self::look_up(caller, name).await?.ok_or_else(|| s3_error!(NoSuchUpload))
    }

    pub async fn settle(&self, caller: &Caller, name: &UploadName) -> S3Result<Fate> {
        let Some(request) = self.state.claim else { return Ok(Fate::Open) };
        match caller.client_with_the_ids_of(self.root.token).cancel(&name.object, request).await {
            // The grid has forgotten the request, or revoked its token. It accepts the request no more either.
            Err(Error::Refused(why))
                if why == api::Error::Expired || why == api::Error::revoked(&caller.grant.name) =>
            {
                let is_it = |it: &Object| it.description.is_of_upload(&name.id);
                match Object::newest_that(caller, &name.object, is_it).await? {
                    Some(made) => Ok(Fate::completed(made)),
                    None => self.fate_without_an_object(caller, name).await,
                }
            }
            // It remembers that it has refused the request, for a quota or a lock.
            Err(Error::Refused(api::Error::Denied(_))) => Ok(Fate::Open),
            made => Ok(made.s3()?.map(Object::from).map_or(Fate::Open, Fate::completed)),
        }
    }

    /// An object that was made and is gone has left a tombstone. `gc` makes the grid forget a request within seconds, but not that.
    async fn fate_without_an_object(&self, caller: &Caller, name: &UploadName) -> S3Result<Fate> {
        let BeganOn::Object(began_on) = self.state.began_on else { return Ok(Fate::Unknown) };
        let now_ms = caller.client.grid_time(&name.object).await.s3()?.latest_ms;
        let is_recent = now_ms.saturating_sub(self.root.arrived_ms) < TOMBSTONES_LAST_MS;
        let is_open = is_recent && deletions_after(&caller.client, &name.object, began_on).await?.is_empty();
        Ok(if is_open { Fate::Open } else { Fate::Unknown })
    }

    /// Takes back a claim whose request has failed, so that the upload stays open when the grid forgets that request.
    pub async fn reopen(&self, caller: &Caller, name: &UploadName) -> S3Result<()> {
        if self.state.claim.is_some() && matches!(self.settle(caller, name).await?, Fate::Open) {
            self.replace(caller, self.root.version, &State { claim: None, ..self.state.clone() }).await?;
        }
        Ok(())
    }

    /// Replaces the record, unless it is no longer at `version`. Returns its new version.
    async fn replace(&self, caller: &Caller, version: Version, record: &State) -> S3Result<Version> {
        let replaces = Some(Deletion::Through(version));
        let retention = Retention { replaces, ..caller.record_retention(&self.root.key, record).await? };
        let change = Change { only_if: Some(Condition::Newest(version)), ..retention.into() };
        Ok(caller.records_client.change(&self.root.key, change).await.s3()?.ok_or_else(conflict)?.version)
    }
}

/// One completion's claims on a record that it has settled.
pub struct Claimant<'a> {
    recorded: &'a Recorded,
    /// The record's version, as this completion found it or last wrote it.
    version: Mutex<Version>,
}

impl<'a> Claimant<'a> {
    pub fn new(recorded: &'a Recorded) -> Self {
        Self { recorded, version: recorded.root.version.into() }
    }

    pub fn version(&self) -> Version {
        *self.version.lock()
    }

    /// Fails if somebody else has claimed or ended the upload. Any request that was claimed before must have failed.
    pub async fn claim(&self, caller: &Caller, request: RequestName) -> S3Result<()> {
        let claimed = State { claim: Some(request), ..self.recorded.state.clone() };
        *self.version.lock() = self.recorded.replace(caller, self.version(), &claimed).await?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checksum::Algorithm;

    #[test]
    fn an_upload_that_the_first_release_began_is_read() {
        let metadata = [&b"gvu\x01"[..], &[0; 21], b"\x01\x01a\x01b\0\0\0\0\0\0\x01\x04\x01"].concat().into();
        let upload = Recorded::of(Root { metadata, ..Root::blank("upload".parse().unwrap()) }).unwrap().state.upload;
        assert_eq!(upload.description.tags, [("a".into(), "b".into())]);
        assert!(upload.algorithm == Some(Algorithm::Sha256) && upload.is_composite);
    }
}
