//! `DeleteObject` and `DeleteObjects`: deletes versions, or adds a delete marker on top of those that must stay.

use futures::{StreamExt, stream};
use gridvault_api::{Action, Amendment, Condition, Deletion, Key, Role};
use gridvault_client::Change;
use s3s::{S3Result, dto::*, s3_error};

use super::{
    NULL, Object,
    description::Description,
    history::History,
    lock::Protection,
    write::{Draft, WriteCondition},
};
use crate::{
    bucket::{self, Settings, Versioning},
    caller::Caller,
    errors::{InS3Terms, MAX_ATTEMPTS},
    names,
};

const MAX_IN_A_BATCH: usize = 1000;
const AT_ONCE: usize = 64;

struct DeleteRequest {
    name: String,
    version_id: Option<String>,
    condition: WriteCondition,
    bypasses_governance: bool,
}

pub async fn one(caller: &Caller, input: DeleteObjectInput) -> S3Result<DeleteObjectOutput> {
    let settings = settings_to_delete(caller, &input.bucket, vec![&input.key]).await?;
    let deletion = DeleteRequest {
        name: input.key,
        version_id: input.version_id,
        condition: input.if_match.map(WriteCondition::Matching).unwrap_or_default(),
        bypasses_governance: input.bypass_governance_retention == Some(true),
    };
    let deleted = deletion.run(caller, &input.bucket, &settings).await?;
    let version_id = deleted.version_id.or(deleted.delete_marker_version_id);
    Ok(DeleteObjectOutput { delete_marker: deleted.delete_marker, version_id, ..Default::default() })
}

pub async fn batch(caller: &Caller, input: DeleteObjectsInput) -> S3Result<DeleteObjectsOutput> {
    let DeleteObjectsInput { bucket, delete: Delete { objects, quiet }, bypass_governance_retention, .. } = input;
    if objects.len() > MAX_IN_A_BATCH {
        return Err(s3_error!(MalformedXML, "a batch has at most {MAX_IN_A_BATCH} objects"));
    }
    let names = objects.iter().map(|object| &*object.key).collect();
    let (bucket, settings) = (&bucket, &settings_to_delete(caller, &bucket, names).await?);
    let deletions = stream::iter(objects).map(|ObjectIdentifier { key, version_id, e_tag, .. }| async move {
        let condition = e_tag.map(ETagCondition::ETag).map(WriteCondition::Matching).unwrap_or_default();
        let bypasses_governance = bypass_governance_retention == Some(true);
        let deletion = DeleteRequest { name: key, version_id, condition, bypasses_governance };
        deletion.run(caller, bucket, settings).await.map_err(|error| Error {
            code: Some(error.code().as_str().into()),
            message: error.message().map(Into::into),
            key: Some(deletion.name),
            version_id: deletion.version_id,
        })
    });
    let (mut deleted, mut errors) = (Vec::new(), Vec::new());
    for outcome in deletions.buffered(AT_ONCE).collect::<Vec<_>>().await {
        match outcome {
            Ok(done) => deleted.extend((quiet != Some(true)).then_some(done)),
            Err(error) => errors.push(error),
        }
    }
    Ok(DeleteObjectsOutput { deleted: Some(deleted), errors: Some(errors), ..Default::default() })
}

/// The bucket's settings. If the token may not even see the bucket, the audit log is told what it has tried to delete.
async fn settings_to_delete(caller: &Caller, bucket: &str, names: Vec<&str>) -> S3Result<Settings> {
    if caller.may_see_bucket(bucket).is_err() {
        let keys = Vec::from_iter(names.into_iter().filter_map(|name| names::object(bucket, name).ok()));
        let report = |key| async move { caller.client.report_refused_deletion(&key).await };
        stream::iter(keys).for_each_concurrent(AT_ONCE, report).await;
    }
    bucket::settings(caller, bucket).await
}

impl DeleteRequest {
    async fn run(&self, caller: &Caller, bucket: &str, settings: &Settings) -> S3Result<DeletedObject> {
        let key = names::object(bucket, &self.name)?;
        // A delete marker needs the write role too. It destroys nothing, but hides a backup from whoever restores the
        // newest.
        if let Err(denied) = caller.may(Role::Write, key.as_str()) {
            caller.client.report_refused_deletion(&key).await;
            return Err(denied);
        }
        let deleted = match self.version_id.is_none() && settings.versioning != Versioning::Never {
            true => self.hide(caller, &key, settings).await.map(Some)?,
            false => self.delete(caller, &key, settings).await?,
        };
        let marker = deleted.filter(|object| object.description.is_delete_marker);
        Ok(DeletedObject {
            key: Some(self.name.clone()),
            version_id: self.version_id.clone(),
            delete_marker: marker.is_some().then_some(true),
            delete_marker_version_id: marker.map(|marker| marker.version_id()),
        })
    }

    /// Writes a delete marker, which replaces what any other write would.
    async fn hide(&self, caller: &Caller, key: &Key, settings: &Settings) -> S3Result<Object> {
        let receipt = caller.client.store(key, stream::empty()).await.s3()?;
        let description = Description { is_delete_marker: true, ..Description::default() };
        let (key, protection, condition) = (key.clone(), Protection::default(), self.condition.clone());
        Draft { key, description, protection, condition, on_top_of: None, blocks: Vec::new(), is_unproved: false }
            .commit(caller, settings, receipt)
            .await
    }

    /// Deletes the version, or all that S3 wrote. Returns the object that was there, or the marker that hides the rest.
    async fn delete(&self, caller: &Caller, key: &Key, settings: &Settings) -> S3Result<Option<Object>> {
        for _ in 0..MAX_ATTEMPTS {
            let found = Object::look_up(caller, key, self.version_id.as_deref()).await?;
            self.condition.check(found.as_ref())?;
            let Some(object) = found else { return Ok(None) };
            // Versioning may have been enabled since the request began, in which case this version must be kept.
            let mut ticket = None;
            if self.version_id.is_none() {
                let (versioning, taken) = bucket::versioning_with_ticket(caller, key).await?;
                if versioning != Versioning::Never {
                    let now = bucket::settings(caller, names::bucket_of(key)).await?;
                    return self.hide(caller, key, &now).await.map(Some);
                }
                ticket = Some(taken);
            }
            let version = object.root.version;
            let (delete, only_if) = match self.version_id.as_deref() {
                None => match History::up_to(caller, &object.root).await? {
                    history if history.has_backups || history.has_locks() => {
                        return self.hide(caller, key, settings).await.map(Some);
                    }
                    // Conditional even if this request is not. A write that came in between may have been conditional,
                    // and then cannot be ordered after this deletion.
                    history => match history.deletion_of_all() {
                        Some(all) => (all, Some(Condition::Newest(version))),
                        None => continue,
                    },
                },
                Some(NULL) if History::up_to(caller, &object.root).await?.nulls.len() > 1 => {
                    return Err(s3_error!(InvalidRequest, "several versions were written as null; list their ids"));
                }
                Some(_) => (Deletion::Only(version), None),
            };
            let amend = self.bypass(caller, &object);
            let client = if amend.is_some() { &caller.amend_client } else { &caller.client };
            // A number names the same version however late it comes.
            let is_timeless = self.version_id.as_deref().is_some_and(|id| id != NULL) && amend.is_none();
            let action = amend.map_or(Action::Delete(delete), Action::ReleaseAndDelete);
            let change = Change { only_if, ticket, ..action.into() };
            let change = if is_timeless { change } else { caller.fenced(key, change).await? };
            if client.change(key, change).await.unless_conflict()?.is_some() {
                return Ok(Some(object));
            }
        }
        Err(self.condition.defeat())
    }

    /// Lifts a hold that is nothing but a retention in governance mode. The grid does so only if it deletes the version.
    fn bypass(&self, caller: &Caller, Object { root, description, .. }: &Object) -> Option<Amendment> {
        let is_governed =
            !description.holds.is_legal() && (1..=description.holds.until_ms()).contains(&root.held_until_ms);
        let may_bypass = self.bypasses_governance && caller.grant.role == Role::Admin && self.version_id.is_some();
        let release = Amendment { was_held_until_ms: Some(root.held_until_ms), ..Amendment::hold(root, 0) };
        (is_governed && may_bypass).then_some(release)
    }
}
