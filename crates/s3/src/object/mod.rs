//! S3 objects. An object is one version of a key, with its S3 metadata in that root's metadata and annotation.

pub mod copy;
pub mod delete;
pub mod description;
mod history;
pub mod lock;
pub mod read;
pub mod write;

use gridvault_api::{Amendment, Condition, Key, Root, Version};
use gridvault_client::Change;
use hyper::{HeaderMap, header::HeaderValue};
use s3s::{
    S3Error, S3Result,
    dto::{ETag, ETagCondition},
    s3_error,
};

use self::description::{Annotation, Description};
use crate::{
    bucket::{self, Versioning},
    caller::Caller,
    errors::{InS3Terms, MAX_ATTEMPTS, busy},
    names,
    record::Record,
    retention::Holds,
};

/// The version id of the object that writes replace while versioning is not enabled.
pub const NULL: &str = "null";

#[derive(Clone)]
pub struct Object {
    pub root: Root,
    pub description: Description,
    /// Whether its bucket is known to have versioning, enabled or suspended.
    is_among_versions: bool,
}

impl From<Root> for Object {
    fn from(root: Root) -> Self {
        let mut description = Description::of(&root).unwrap_or_else(|| Description::of_a_backup(&root));
        if let Some(Annotation { tags, holds, is_legal_copied }) = Annotation::of(&root) {
            (description.tags, description.holds) = (tags, Holds { is_legal_copied, ..holds });
        }
        description.holds.is_legal_copied |= description.holds.is_legal() && root.is_copy() && !root.has_own_hold;
        // If the grid no longer holds the version that long, the holds were lifted outside S3, as by `gridvault
        // release`.
        if description.holds.until_ms() > root.held_until_ms {
            description.holds = Default::default();
        }
        Self { description, root, is_among_versions: false }
    }
}

/// The annotation and the hold for a copy that has a hold of its own: its original's tags, and the holds of both. With
/// `may_lift`, it loses a legal hold that it had only from its original, once that has none.
pub fn merged_annotation(original: &Root, copy: &Root, may_lift: bool) -> (bytes::Bytes, u64) {
    let [theirs, ours] = [original, copy].map(|root| Object::from(root.clone()).description);
    let mut holds = ours.holds;
    holds.governed_until_ms = holds.governed_until_ms.max(theirs.holds.governed_until_ms);
    let mut held_until_ms = copy.held_until_ms;
    if may_lift && holds.is_legal_copied && !theirs.holds.is_legal() {
        (holds.legal, holds.is_legal_copied, held_until_ms) = (Some(false), false, holds.governed_until_ms);
    } else if theirs.holds.legal > holds.legal {
        // Nothing would remember a hold that was set through the block API, so a legal hold on top of that stays.
        let is_legal_copied = theirs.holds.is_legal() && copy.held_until_ms <= holds.governed_until_ms;
        holds = Holds { legal: theirs.holds.legal, is_legal_copied, ..holds };
    }
    let is_ours_to_change = copy.annotation.is_empty() || Annotation::of(copy).is_some();
    let is_due = is_ours_to_change && (&theirs.tags, holds) != (&ours.tags, ours.holds);
    let merged = Annotation::new(theirs.tags, holds).encode().ok().filter(|_| is_due);
    merged.map_or((copy.annotation.clone(), copy.held_until_ms), |merged| (merged, held_until_ms))
}

impl Object {
    /// Looks up the given version, or else the newest. The result may be a delete marker.
    pub async fn look_up(caller: &Caller, key: &Key, version_id: Option<&str>) -> S3Result<Option<Self>> {
        let version = match version_id {
            None => None,
            Some(NULL) => return Self::null_version(caller, key).await,
            Some(number) => Some(parse_version(number)?),
        };
        Ok(caller.client.look_up(key, version).await.if_found()?.map(Self::from))
    }

    pub async fn null_version(caller: &Caller, key: &Key) -> S3Result<Option<Self>> {
        Self::newest_that(caller, key, |object| object.description.is_null()).await
    }

    pub async fn newest_that(caller: &Caller, key: &Key, fits: impl Fn(&Self) -> bool) -> S3Result<Option<Self>> {
        let mut newest = None;
        let consider = |root| {
            let rivals = Some(Self::from(root)).filter(&fits).into_iter().chain(newest.take());
            newest = rivals.max_by_key(|object| object.root.order());
        };
        history::for_each_version(caller, key, consider).await?;
        Ok(newest)
    }

    /// Like [`Self::look_up`], but a missing object or a delete marker is the error that S3 gives for it.
    pub async fn find(caller: &Caller, bucket: &str, name: &str, version_id: Option<&str>) -> S3Result<Self> {
        let key = names::object(bucket, name)?;
        let (found, versioning) =
            futures::join!(Self::look_up(caller, &key, version_id), bucket::versioning(caller, bucket));
        let (found, versioning) = (found?, versioning?);
        if let (Some(newest), None) = (&found, version_id) {
            caller.client.confirm_as_newest(&newest.root, false).await.s3()?;
        }
        match found {
            Some(marker) if marker.description.is_delete_marker => Err(marker.refusal_of_a_marker(version_id)),
            Some(object) => Ok(Self { is_among_versions: versioning != Versioning::Never, ..object }),
            None => {
                bucket::settings(caller, bucket).await?;
                Err(if version_id.is_some() { s3_error!(NoSuchVersion) } else { s3_error!(NoSuchKey) })
            }
        }
    }

    fn refusal_of_a_marker(&self, asked_for: Option<&str>) -> S3Error {
        let mut error = if asked_for.is_some() { s3_error!(MethodNotAllowed) } else { s3_error!(NoSuchKey) };
        let mut headers = HeaderMap::new();
        headers.insert("x-amz-delete-marker", HeaderValue::from_static("true"));
        if let Ok(id) = self.version_id().try_into() {
            headers.insert("x-amz-version-id", id);
        }
        error.set_headers(headers);
        error
    }

    pub fn version_id(&self) -> String {
        self.numbered().unwrap_or_else(|| NULL.into())
    }

    /// The version id in a reply about an object that was found. It names a null version only if the bucket has versioning.
    pub fn stated_id(&self) -> Option<String> {
        if self.is_among_versions { Some(self.version_id()) } else { self.numbered() }
    }

    /// The version id in the reply to a write, which leaves it out for a null version.
    pub fn numbered(&self) -> Option<String> {
        (!self.description.is_null()).then(|| self.root.version.to_string())
    }

    /// Whether it displaces no other version, so that a copy of its data must not either (R25).
    pub fn is_in_doubt(&self) -> bool {
        !self.root.facts.is_sound() || self.root.lacks_proof() || self.root.facts.is_disowned
    }

    pub fn etag(&self) -> ETag {
        self.description.etag.into()
    }

    pub fn matches(&self, condition: &ETagCondition) -> bool {
        condition.as_etag().is_none_or(|etag| etag.weak_cmp(&self.etag()))
    }

    /// Changes the object's tags and holds atomically, and sets the grid's hold on the version to match. `None` if the
    /// version has changed or gone since it was looked up.
    pub async fn try_to_amend(
        &self,
        caller: &Caller,
        only_if: Option<Condition>,
        edit: impl Fn(&Self) -> S3Result<Description>,
    ) -> S3Result<Option<Self>> {
        let (description, Root { key, version, annotation, .. }) = (edit(self)?, &self.root);
        // To ask for a hold that has only been copied makes it this grid's own.
        let is_hold_copied = self.root.is_copy() && !self.root.has_own_hold && description.holds.until_ms() > 0;
        if description == self.description && !is_hold_copied {
            return Ok(Some(self.clone()));
        }
        if !annotation.is_empty() && Annotation::of(&self.root).is_none() {
            return Err(s3_error!(InvalidObjectState, "this would replace an annotation that another program made"));
        }
        // S3 must not lift a hold that was set through the block API.
        let foreign = Some(self.root.held_until_ms).filter(|&until| until > self.description.holds.until_ms());
        let amendment = Amendment {
            is_copied: false,
            disowns: false,
            vouches: false,
            version: *version,
            was: annotation.clone(),
            was_held_until_ms: Some(self.root.held_until_ms),
            annotation: Annotation::new(description.tags.clone(), description.holds).encode()?,
            held_until_ms: description.holds.until_ms().max(foreign.unwrap_or(0)),
        };
        let change = caller.fenced(key, Change { only_if, ..amendment.into() }).await?;
        Ok(caller.amend_client.change(key, change).await.unless_conflict()?.flatten().map(Self::from))
    }

    /// Keeps trying with this very version. False if it has been deleted.
    pub async fn amend(mut self, caller: &Caller, edit: impl Fn(&Self) -> S3Result<Description>) -> S3Result<bool> {
        for _ in 0..MAX_ATTEMPTS {
            if self.try_to_amend(caller, None, &edit).await?.is_some() {
                return Ok(true);
            }
            match caller.client.look_up(&self.root.key, Some(self.root.version)).await.if_found()? {
                Some(root) => self = root.into(),
                None => return Ok(false),
            }
        }
        Err(busy())
    }
}

pub fn parse_version(id: &str) -> S3Result<Version> {
    id.parse().map(Version).map_err(|_| s3_error!(InvalidArgument, "that is not a version's id"))
}
