//! A domain's settings. They are kept in the map, so every node has them without asking.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Error, MAX_KEY_BYTES, Result,
    expiry::{Policy, TimeZone},
};

/// The most prefixes of one domain that have a policy.
pub const MAX_POLICIES: usize = 1000;

/// What an administrator has chosen for a domain. The default limits nothing, demands nothing and deletes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DomainSettings {
    pub quota_bytes: Option<u64>,
    /// Every new version is locked for at least this long.
    pub lock_for: Option<Duration>,
    /// By key prefix. The empty prefix stands for the whole domain.
    pub policies: BTreeMap<String, KeptPolicy>,
}

/// A retention policy that the grid applies by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptPolicy {
    /// Without any rule, it keeps everything.
    pub keep: Policy,
    /// The name of the zone in which its hours and days begin.
    pub timezone: String,
    /// Whether all its keys are one series.
    pub together: bool,
}

/// One change of [`DomainSettings`]. The audit log stores these, so a new variant goes at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DomainChange {
    QuotaBytes(Option<u64>),
    LockFor(Option<Duration>),
    Policy { prefix: String, policy: Option<KeptPolicy> },
}

impl DomainSettings {
    /// Makes the change, unless it is invalid.
    pub fn change(&mut self, change: DomainChange) -> Result<()> {
        match change {
            DomainChange::QuotaBytes(bytes) => self.quota_bytes = bytes,
            DomainChange::LockFor(length) => self.lock_for = length.filter(|length| !length.is_zero()),
            DomainChange::Policy { prefix, policy: None } => drop(self.policies.remove(&prefix)),
            DomainChange::Policy { prefix, policy: Some(policy) } => self.set_policy(prefix, policy)?,
        }
        Ok(())
    }

    fn set_policy(&mut self, prefix: String, policy: KeptPolicy) -> Result<()> {
        policy.zone()?;
        if prefix.len() > MAX_KEY_BYTES {
            return Err(Error::Invalid(format!("the prefix is over the limit of {MAX_KEY_BYTES} bytes")));
        }
        if policy.together && prefix.is_empty() {
            return Err(Error::Invalid("only the keys under a prefix can be one series, not a whole domain's".into()));
        }
        if self.policies.len() >= MAX_POLICIES && !self.policies.contains_key(&prefix) {
            return Err(Error::Invalid(format!("a domain can have policies for {MAX_POLICIES} prefixes at most")));
        }
        self.policies.insert(prefix, policy);
        Ok(())
    }
}

impl KeptPolicy {
    pub fn zone(&self) -> Result<TimeZone> {
        let zone = TimeZone::get(&self.timezone).ok().filter(|zone| !zone.is_unknown());
        zone.ok_or_else(|| Error::Invalid("that time zone is unknown; name one such as Europe/Berlin".into()))
    }
}
