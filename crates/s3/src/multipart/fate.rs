//! Decides once whether an upload is completed or aborted, however many endpoints try, and wherever they stall.
//!
//! An upload's record and its object are different keys, so no one step can change both. A completion therefore first
//! notes in the record, by compare-and-swap, the id of the root request that it is about to send: its *claim*. Whoever
//! finds a claim cancels that request, and so learns either that it has made the object or that it never will (R2).
//! Only then may the record be claimed again or deleted, by compare-and-swap too.

use gridvault_api::{self as api, Condition, Deletion, Role, Root, Serial, Version};
use gridvault_client::{Change, Error, RequestName};
use parking_lot::Mutex;
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

use super::Upload;
use crate::{
    caller::Caller,
    errors::{InS3Terms, conflict},
    names::UploadName,
    object::Object,
    record::Record,
};

/// The record of an upload that somebody has tried to complete.
#[derive(Serialize, Deserialize)]
struct Claimed {
    upload: Upload,
    /// The token that began the upload. The request is sent by the token that wrote this record.
    owner: Serial,
    request: RequestName,
}

impl Record for Claimed {
    const MAGIC: &[u8; 4] = b"gvc\x01";
}

/// An upload's record, claimed or not.
pub struct Recorded {
    pub upload: Upload,
    pub root: Root,
    owner: Serial,
    claim: Option<RequestName>,
}

impl Recorded {
    pub fn of(root: Root) -> Option<Self> {
        match Claimed::of(&root) {
            Some(Claimed { upload, owner, request }) => Some(Self { upload, root, owner, claim: Some(request) }),
            None => Some(Self { upload: Upload::of(&root)?, owner: root.token, root, claim: None }),
        }
    }

    pub async fn look_up(caller: &Caller, name: &UploadName) -> S3Result<Option<Self>> {
        caller.may(Role::Append, name.object.as_str())?;
        let found = caller.records_client.look_up(&name.record()?, None).await.if_found()?.and_then(Self::of);
        if found.as_ref().is_some_and(|found| found.owner != caller.grant.serial) {
            // Another token's upload needs the write role: aborting it, or completing it with fewer parts, destroys
            // data.
            caller.may(Role::Write, name.object.as_str())?;
        }
        Ok(found)
    }

    pub async fn find(caller: &Caller, name: &UploadName) -> S3Result<Self> {
        Self::look_up(caller, name).await?.ok_or_else(|| s3_error!(NoSuchUpload))
    }

    /// The object that the upload has become. After `None`, it becomes one only if this record is claimed again.
    pub async fn settle(&self, caller: &Caller, name: &UploadName) -> S3Result<Option<Object>> {
        let Some(request) = self.claim else { return Ok(None) };
        match caller.client_with_the_ids_of(self.root.token).cancel(&name.object, request).await {
            // The grid has forgotten the request, or revoked its token. It accepts the request no more either.
            Err(Error::Refused(api::Error::Expired | api::Error::Denied(_))) => {
                Object::newest_that(caller, &name.object, |it| it.description.upload.as_ref() == Some(&name.id)).await
            }
            made => Ok(made.s3()?.map(Object::from)),
        }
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
        let (Recorded { upload, root, owner, .. }, version) = (self.recorded, self.version());
        let change = Change {
            delete: Some(Deletion::Through(version)),
            only_if: Some(Condition::Newest(version)),
            ..caller.record_change(&root.key, &Claimed { upload: upload.clone(), owner: *owner, request }).await?
        };
        *self.version.lock() =
            caller.records_client.change(&root.key, change).await.s3()?.ok_or_else(conflict)?.version;
        Ok(())
    }
}
