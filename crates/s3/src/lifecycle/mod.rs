//! A bucket's lifecycle rules: getting and setting them. They are part of the bucket's record, and so end with the bucket.

pub mod apply;
mod due;

use std::collections::BTreeSet;

use s3s::{S3Result, dto::*, s3_error};
use serde::{Deserialize, Serialize};

use crate::{bucket, caller::Caller, errors::InS3Terms};

/// The rules' share of a bucket's record.
const MAX_BYTES: usize = 7 << 10;
const MAX_ID_BYTES: usize = 255;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    id: Option<String>,
    is_enabled: bool,
    prefix: String,
    expiry_days: Option<u32>,
    /// Whether a delete marker goes once it hides nothing.
    drops_lone_markers: Option<bool>,
    noncurrent_days: Option<u32>,
    /// So many noncurrent versions stay, however old.
    noncurrent_kept: Option<u32>,
    upload_days: Option<u32>,
}

impl Rule {
    pub fn disable(&mut self) {
        self.is_enabled = false;
    }

    fn applies_to(&self, name: &str) -> bool {
        self.is_enabled && name.starts_with(&self.prefix)
    }

    /// The allow-list has refused every element that is not read here.
    fn given(rule: LifecycleRule) -> S3Result<Self> {
        let positive = |number: i32| {
            u32::try_from(number)
                .ok()
                .filter(|it| *it > 0)
                .ok_or_else(|| s3_error!(InvalidArgument, "days and counts must be positive"))
        };
        let needed =
            |days: Option<i32>| positive(days.ok_or_else(|| s3_error!(MalformedXML, "an action lacks its days"))?);
        let is_enabled = match rule.status.as_str() {
            ExpirationStatus::ENABLED => true,
            ExpirationStatus::DISABLED => false,
            _ => return Err(s3_error!(MalformedXML, "the status must be Enabled or Disabled")),
        };
        let prefix = match (rule.prefix, rule.filter) {
            (Some(prefix), None) => prefix,
            (None, Some(filter)) => filter.prefix.unwrap_or_default(),
            _ => return Err(s3_error!(MalformedXML, "a rule has either a Filter or a Prefix")),
        };
        let (expiration, noncurrent) = (rule.expiration.unwrap_or_default(), rule.noncurrent_version_expiration);
        let rule = Self {
            id: rule.id,
            is_enabled,
            prefix,
            expiry_days: expiration.days.map(positive).transpose()?,
            drops_lone_markers: expiration.expired_object_delete_marker,
            noncurrent_days: noncurrent.as_ref().map(|it| needed(it.noncurrent_days)).transpose()?,
            noncurrent_kept: noncurrent.and_then(|it| it.newer_noncurrent_versions).map(positive).transpose()?,
            upload_days: rule
                .abort_incomplete_multipart_upload
                .map(|it| needed(it.days_after_initiation))
                .transpose()?,
        };
        if rule.expiry_days.or(rule.noncurrent_days).or(rule.upload_days).is_none() && rule.drops_lone_markers.is_none()
        {
            return Err(s3_error!(InvalidRequest, "a rule needs an action"));
        }
        if rule.id.as_ref().is_some_and(|id| id.len() > MAX_ID_BYTES) {
            return Err(s3_error!(InvalidArgument, "a rule's ID has at most {MAX_ID_BYTES} bytes"));
        }
        Ok(rule)
    }
}

impl From<Rule> for LifecycleRule {
    fn from(rule: Rule) -> Self {
        let [days, noncurrent_days, newer_noncurrent_versions, days_after_initiation] =
            [rule.expiry_days, rule.noncurrent_days, rule.noncurrent_kept, rule.upload_days]
                .map(|it| it.map(|it| it as i32));
        let expiration =
            LifecycleExpiration { date: None, days, expired_object_delete_marker: rule.drops_lone_markers };
        let status = if rule.is_enabled { ExpirationStatus::ENABLED } else { ExpirationStatus::DISABLED };
        Self {
            id: rule.id,
            status: ExpirationStatus::from_static(status),
            filter: Some(LifecycleRuleFilter { prefix: Some(rule.prefix), ..Default::default() }),
            expiration: Some(expiration).filter(|it| *it != LifecycleExpiration::default()),
            noncurrent_version_expiration: noncurrent_days
                .map(|_| NoncurrentVersionExpiration { noncurrent_days, newer_noncurrent_versions }),
            abort_incomplete_multipart_upload: days_after_initiation
                .map(|_| AbortIncompleteMultipartUpload { days_after_initiation }),
            prefix: None,
            transitions: None,
            noncurrent_version_transitions: None,
        }
    }
}

pub async fn put(caller: &Caller, input: PutBucketLifecycleConfigurationInput) -> S3Result<()> {
    let given = input.lifecycle_configuration.map(|it| it.rules).filter(|rules| !rules.is_empty());
    let given = given.ok_or_else(|| s3_error!(MalformedXML, "a lifecycle needs a rule"))?;
    let rules = given.into_iter().map(Rule::given).collect::<S3Result<Vec<_>>>()?;
    let mut ids = BTreeSet::new();
    if !rules.iter().filter_map(|rule| rule.id.as_ref()).all(|id| ids.insert(id)) {
        return Err(s3_error!(InvalidArgument, "two rules have the same ID"));
    }
    if !postcard::to_extend(&rules, Vec::new()).is_ok_and(|bytes| bytes.len() <= MAX_BYTES) {
        return Err(s3_error!(InvalidRequest, "the rules, with their IDs and prefixes, take over {MAX_BYTES} bytes"));
    }
    set(caller, &input.bucket, &rules).await
}

/// Takes the role `write`, since the rules delete.
pub async fn set(caller: &Caller, bucket: &str, rules: &[Rule]) -> S3Result<()> {
    let set = |settings: &mut bucket::Settings| {
        settings.lifecycle = rules.into();
        Ok(())
    };
    bucket::configure(caller, bucket, set).await?;
    // Even if nothing has changed, since an earlier attempt may have ended right here.
    caller.client.void_tickets().await.s3()
}

pub async fn get(caller: &Caller, bucket: &str) -> S3Result<GetBucketLifecycleConfigurationOutput> {
    let rules = bucket::settings(caller, bucket).await?.lifecycle;
    if rules.is_empty() {
        return Err(s3_error!(NoSuchLifecycleConfiguration));
    }
    Ok(GetBucketLifecycleConfigurationOutput {
        rules: Some(rules.into_iter().map(Into::into).collect()),
        ..Default::default()
    })
}
