//! S3 Object Lock (WORM). The grid enforces all of it, so it also binds clients that bypass the endpoint.
//!
//! Compliance mode is a retention lock, which nobody can lift. Governance mode and legal holds are a hold, which an
//! administrator can lift. Every date is judged by the grid's time, since this endpoint's clock may be wrong. A
//! retention begins at the later of the grid's two times, and ends by the earlier.

use std::time::Duration;

use gridvault_api::{self as api, Action, GridTime, Key, Role, Until};
use gridvault_client::Error;
use hyper::HeaderMap;
use s3s::{S3Result, dto::*, s3_error};
use serde::{Deserialize, Serialize};

use super::{Object, description::Description};
use crate::{
    bucket::{self, Settings, Versioning},
    caller::Caller,
    errors::{InS3Terms, MAX_ATTEMPTS, busy},
    record::{milliseconds, timestamp},
    retention::{DefaultLock, Holds, Mode},
    vigil::SAME_CLOCK_MS,
};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// The retention and the legal hold that a write asks for.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Protection {
    retention: Option<(Mode, u64)>,
    legal_hold: Option<bool>,
}

impl Protection {
    pub fn given(headers: &HeaderMap) -> S3Result<Self> {
        let text = |name: &str| headers.get(name).map(|value| value.to_str().unwrap_or_default());
        let until =
            text("x-amz-object-lock-retain-until-date").map(|it| Timestamp::parse(TimestampFormat::DateTime, it));
        let until = until.transpose().map_err(|_| s3_error!(InvalidArgument, "the retention's date is not one"))?;
        let legal_hold = text("x-amz-object-lock-legal-hold").map(is_on).transpose()?;
        Ok(Self { retention: retention(text("x-amz-object-lock-mode"), until)?, legal_hold })
    }

    /// Checks a write as it begins. Its retention may well have ended by the time that it commits.
    pub async fn check(self, caller: &Caller, key: &Key, bucket: &Settings) -> S3Result<()> {
        let time = time_if(self.retention.is_some(), caller, key).await?;
        check_future(self.retention, time.earliest_ms)?;
        self.at(time.latest_ms, caller, bucket).map(drop)
    }

    /// The lock and the holds that a new version gets in this bucket. Fails if the caller may not set them.
    pub async fn within(self, caller: &Caller, key: &Key, bucket: &Settings) -> S3Result<(Option<Until>, Holds)> {
        let is_governed = bucket.default_lock.is_some_and(|lock| lock.mode == Mode::Governance);
        self.at(time_if(self.retention.is_some() || is_governed, caller, key).await?.latest_ms, caller, bucket)
    }

    fn at(self, now_ms: u64, caller: &Caller, bucket: &Settings) -> S3Result<(Option<Until>, Holds)> {
        if self.retention.is_some() || self.legal_hold.is_some() {
            check_enabled(bucket)?;
        }
        // A legal hold has no end, so it would take an `append` token past its longest lock.
        if self.legal_hold == Some(true) {
            caller.grant.require(Role::Write, "set a legal hold").map_err(|why| s3_error!(AccessDenied, "{why}"))?;
        }
        let asked_ms = self.retention.map(|(_, until_ms)| until_ms.saturating_sub(now_ms));
        caller.may_lock_for(asked_ms.or(bucket.default_lock.map(|lock| lock.days() * DAY_MS)).unwrap_or(0))?;
        let (until, governed_until_ms) = match (self.retention, bucket.default_lock) {
            (Some((Mode::Compliance, until_ms)), _) => (Some(Until::At { time_ms: until_ms }), 0),
            (Some((Mode::Governance, until_ms)), _) => (None, until_ms),
            (None, Some(lock @ DefaultLock { mode: Mode::Compliance, .. })) => {
                (Some(Until::After(Duration::from_millis(lock.days() * DAY_MS))), 0)
            }
            (None, Some(lock)) => (None, now_ms.saturating_add(lock.days() * DAY_MS)),
            (None, None) => (None, 0),
        };
        Ok((until, Holds { governed_until_ms, legal: self.legal_hold, is_legal_copied: false }))
    }
}

fn retention(mode: Option<&str>, until: Option<Timestamp>) -> S3Result<Option<(Mode, u64)>> {
    match (mode, until.as_ref().map(milliseconds)) {
        (None, None) => Ok(None),
        (Some(mode), Some(until_ms)) => Ok(Some((Mode::named(mode)?, until_ms))),
        _ => Err(s3_error!(InvalidArgument, "a retention has a mode and a date")),
    }
}

fn check_future(retention: Option<(Mode, u64)>, now_ms: u64) -> S3Result<()> {
    match retention.is_none_or(|(_, until_ms)| until_ms > now_ms) {
        true => Ok(()),
        false => Err(s3_error!(InvalidArgument, "a retention's date must be in the future")),
    }
}

/// Spares the grid a call for the usual write, to which the time does not matter.
async fn time_if(matters: bool, caller: &Caller, key: &Key) -> S3Result<GridTime> {
    if matters { caller.client.grid_time(key).await.s3() } else { Ok(GridTime::default()) }
}

fn is_on(status: &str) -> S3Result<bool> {
    match status {
        ObjectLockLegalHoldStatus::ON => Ok(true),
        ObjectLockLegalHoldStatus::OFF => Ok(false),
        _ => Err(s3_error!(MalformedXML, "a legal hold is ON or OFF")),
    }
}

fn check_enabled(bucket: &Settings) -> S3Result<()> {
    bucket.has_object_lock.then_some(()).ok_or_else(|| s3_error!(InvalidRequest, "the bucket has no Object Lock"))
}

impl Object {
    pub fn retention(&self) -> ObjectLockRetention {
        let (locked, governed) = (self.root.locked_until_ms, self.description.holds.governed_until_ms);
        let mode = if locked >= governed { Mode::Compliance } else { Mode::Governance };
        let until_ms = Some(locked.max(governed)).filter(|&until_ms| until_ms > 0);
        ObjectLockRetention { mode: until_ms.map(|_| mode.name()), retain_until_date: until_ms.map(timestamp) }
    }
}

/// Finds an object, and fails unless its bucket has Object Lock.
pub async fn lockable(caller: &Caller, bucket: &str, name: &str, version_id: Option<&str>) -> S3Result<Object> {
    check_enabled(&bucket::settings(caller, bucket).await?)?;
    Object::find(caller, bucket, name, version_id).await
}

pub async fn set_retention(caller: &Caller, input: PutObjectRetentionInput) -> S3Result<()> {
    until_it_finds_a_version(|| try_to_set_retention(caller, &input)).await
}

pub async fn set_legal_hold(caller: &Caller, input: PutObjectLegalHoldInput) -> S3Result<()> {
    until_it_finds_a_version(|| try_to_set_legal_hold(caller, &input)).await
}

/// An attempt says false if the version that it found was then deleted. That may have uncovered an older one.
async fn until_it_finds_a_version<Attempt: Future<Output = S3Result<bool>>>(
    attempt: impl Fn() -> Attempt,
) -> S3Result<()> {
    for _ in 0..MAX_ATTEMPTS {
        if attempt().await? {
            return Ok(());
        }
    }
    Err(busy())
}

async fn try_to_set_retention(caller: &Caller, input: &PutObjectRetentionInput) -> S3Result<bool> {
    let object = lockable(caller, &input.bucket, &input.key, input.version_id.as_deref()).await?;
    caller.may(Role::Append, object.root.key.as_str())?;
    caller.grant.may_protect(&object.root).map_err(|why| s3_error!(AccessDenied, "{why}"))?;
    let ObjectLockRetention { mode, retain_until_date } = input.retention.clone().unwrap_or_default();
    let retention = retention(mode.as_ref().map(ObjectLockRetentionMode::as_str), retain_until_date)?;
    let GridTime { earliest_ms: now_ms, latest_ms, .. } = caller.client.grid_time(&object.root.key).await.s3()?;
    check_future(retention, now_ms)?;
    let (mode, until_ms) = retention.unwrap_or((Mode::Governance, 0));
    caller.may_lock_for(until_ms.saturating_sub(latest_ms))?;
    let locked_until_ms = object.root.locked_until_ms;
    if locked_until_ms > now_ms
        && (until_ms < locked_until_ms
            || mode != Mode::Compliance && !has_only_its_domains_lock(caller, &object).await?)
    {
        return Err(s3_error!(AccessDenied, "a retention in compliance mode can only be extended"));
    }
    let bypasses = input.bypass_governance_retention == Some(true) && caller.grant.role == Role::Admin;
    let govern = |object: &Object| {
        let holds = object.description.holds;
        if holds.governed_until_ms > until_ms && !bypasses {
            return Err(s3_error!(AccessDenied, "only an administrator who bypasses governance can shorten it"));
        }
        if mode == Mode::Compliance && holds.governed_until_ms > now_ms.max(locked_until_ms) && !bypasses {
            return Err(s3_error!(AccessDenied, "only an administrator who bypasses governance can change its mode"));
        }
        // In compliance mode the hold is dropped, because the lock takes its place.
        let governed_until_ms = if mode == Mode::Governance { until_ms } else { 0 };
        Ok(Description { holds: Holds { governed_until_ms, ..holds }, ..object.description.clone() })
    };
    govern(&object)?;
    if mode == Mode::Compliance {
        let lock = Action::Lock { version: object.root.version, until: Until::At { time_ms: until_ms } };
        match caller.client.change(&object.root.key, caller.fenced(&object.root.key, lock.into()).await?).await {
            Err(Error::Refused(api::Error::Conflict | api::Error::NotFound(_))) => return Ok(false),
            locked => drop(locked.s3()?),
        }
    }
    object.amend(caller, govern).await
}

/// No client has chosen compliance mode for such an object, so it may get a longer retention in either mode.
async fn has_only_its_domains_lock(caller: &Caller, Object { root, .. }: &Object) -> S3Result<bool> {
    let length = Duration::from_millis(root.locked_until_ms.saturating_sub(root.arrived_ms + SAME_CLOCK_MS));
    Ok(!root.was_locked_later && caller.lock_of_domain().await?.is_some_and(|demanded| length <= demanded))
}

async fn try_to_set_legal_hold(caller: &Caller, input: &PutObjectLegalHoldInput) -> S3Result<bool> {
    let object = lockable(caller, &input.bucket, &input.key, input.version_id.as_deref()).await?;
    let is_on = is_on(input.legal_hold.as_ref().and_then(|hold| hold.status.as_ref()).map_or("", |it| it.as_str()))?;
    let hold = |object: &Object| {
        let holds = object.description.holds;
        let role = if holds.is_legal() && !is_on { Role::Admin } else { Role::Write };
        caller.may(role, object.root.key.as_str())?;
        let holds = Holds { legal: Some(is_on), is_legal_copied: false, ..holds };
        Ok(Description { holds, ..object.description.clone() })
    };
    object.amend(caller, hold).await
}

pub async fn configure(caller: &Caller, input: PutObjectLockConfigurationInput) -> S3Result<()> {
    let ObjectLockConfiguration { object_lock_enabled, rule } = input.object_lock_configuration.unwrap_or_default();
    if object_lock_enabled.is_none_or(|it| it.as_str() != ObjectLockEnabled::ENABLED) {
        return Err(s3_error!(MalformedXML, "Object Lock can only be Enabled"));
    }
    let empty = || s3_error!(MalformedXML, "a rule needs a DefaultRetention; to remove the default, send no rule");
    let default_lock = rule.map(|rule| DefaultLock::given(rule.default_retention.ok_or_else(empty)?)).transpose()?;
    // Other tokens' writes will apply the default, so without this check it would bypass the caller's own limit.
    caller.may_lock_for(default_lock.map_or(0, |lock| lock.days() * DAY_MS))?;
    let set = |settings: &mut Settings| {
        if settings.versioning != Versioning::Enabled {
            return Err(s3_error!(InvalidBucketState, "Object Lock needs versioning to be enabled"));
        }
        (settings.has_object_lock, settings.default_lock) = (true, default_lock);
        Ok(())
    };
    bucket::configure(caller, &input.bucket, set).await
}

pub async fn configuration(caller: &Caller, bucket: &str) -> S3Result<ObjectLockConfiguration> {
    let settings = bucket::settings(caller, bucket).await?;
    if !settings.has_object_lock {
        return Err(s3_error!(ObjectLockConfigurationNotFoundError));
    }
    let default_retention = settings.default_lock.map(|DefaultLock { mode, days, years }| DefaultRetention {
        mode: Some(mode.name()),
        days: days.map(Into::into),
        years: years.map(Into::into),
    });
    Ok(ObjectLockConfiguration {
        object_lock_enabled: Some(ObjectLockEnabled::from_static(ObjectLockEnabled::ENABLED)),
        rule: default_retention.map(|it| ObjectLockRule { default_retention: Some(it) }),
    })
}
