//! A domain's settings, which every node has in its map, and its usage.

use std::{collections::BTreeMap, fmt, time::Duration};

use gridvault_block::{Domain, Salt};
use jiff::tz::TimeZoneDatabase;
use serde::{Deserialize, Serialize};

use crate::{
    Error, Grant, Kind, MAX_KEY_BYTES, Result, RootRequest,
    expiry::{NamedRules, Policy, TimeZone},
};

/// The most prefixes of one domain that have a policy.
pub const MAX_POLICIES: usize = 1000;
/// A new block is hashed with one salt of its domain after another, until its address fits.
const MAX_OTHER_SALTS: usize = 15;

/// What an administrator has chosen for a domain. The default limits nothing, demands nothing and deletes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DomainSettings {
    pub quota_bytes: Option<u64>,
    /// Every new version is locked for at least this long.
    pub lock_for: Option<Duration>,
    /// By key prefix. The empty prefix stands for the whole domain.
    pub policies: BTreeMap<String, KeptPolicy>,
    /// The salts of other grids' domains, of which this one may hold copies.
    pub other_salts: Vec<Salt>,
    /// Every new leaf and version must be sealed.
    pub requires_secret: bool,
    /// That of new blocks. Compaction converts the others.
    pub parity: Parity,
}

/// How many of a block's 12 fragments may be lost. Each stored block has its own, whatever its domain has chosen since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Parity {
    /// Reed-Solomon 9+3.
    #[default]
    Three,
    /// Reed-Solomon 8+4, which takes an eighth more disk.
    Four,
}

impl Parity {
    pub const fn fragments(self) -> usize {
        match self {
            Self::Three => 3,
            Self::Four => 4,
        }
    }

    /// Any so many fragments give the block back.
    pub const fn data_fragments(self) -> usize {
        12 - self.fragments()
    }
}

impl fmt::Display for Parity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}+{}", self.data_fragments(), self.fragments())
    }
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
    Policy {
        prefix: String,
        policy: Option<KeptPolicy>,
    },
    /// Adds to `other_salts`. None is ever taken away, since blocks may have it.
    CopiesOf(Salt),
    RequiresSecret(bool),
    /// Drops all settings, even the salts. Only a gateway sends it, for a removed domain that has no block left.
    Reset,
    Parity(Parity),
    /// Changes only what it names of a policy. The audit log has the [`Self::Policy`] that results.
    Rules(PolicyEdit),
}

/// See [`DomainChange::Rules`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PolicyEdit {
    pub prefix: String,
    /// Whether to drop all the rules that the policy has.
    pub keep_all: bool,
    pub rules: NamedRules,
    /// A new policy that names none has that of its domain's, or else UTC.
    pub timezone: Option<String>,
    pub together: Option<bool>,
}

impl DomainSettings {
    /// Makes the change, unless it is invalid.
    pub fn change(&mut self, change: DomainChange) -> Result<()> {
        match change {
            DomainChange::CopiesOf(salt) if self.other_salts.contains(&salt) => {}
            DomainChange::CopiesOf(_) if self.other_salts.len() >= MAX_OTHER_SALTS => {
                return Err(Error::Invalid(format!("a domain can hold copies of {MAX_OTHER_SALTS} others at most")));
            }
            DomainChange::CopiesOf(salt) => self.other_salts.push(salt),
            DomainChange::Reset => *self = Self::default(),
            DomainChange::QuotaBytes(bytes) => self.quota_bytes = bytes,
            DomainChange::RequiresSecret(requires) => self.requires_secret = requires,
            DomainChange::Parity(parity) => self.parity = parity,
            DomainChange::LockFor(length) => self.lock_for = length.filter(|length| !length.is_zero()),
            DomainChange::Policy { prefix, policy: None } => drop(self.policies.remove(&prefix)),
            DomainChange::Policy { prefix, policy: Some(policy) } => self.set_policy(prefix, policy)?,
            DomainChange::Rules(edit) => self.edit_policy(edit)?,
        }
        Ok(())
    }

    /// The lock that the domain demands for the version that `request` makes, if that is a backup.
    pub fn lock_of(&self, request: &RootRequest) -> Option<Duration> {
        let retention = request.retention()?;
        let is_backup = !retention.is_unfinished() && retention.facts.kind != Kind::DeleteMarker;
        self.lock_for.filter(|_| is_backup && !request.key.is_reserved())
    }

    /// Whether `request` makes a plain backup, and the domain takes none. S3's delete markers and the settings of its
    /// buckets are no backups: without them, nothing that S3 had stored could be deleted, or kept.
    pub fn refuses_as_plain(&self, request: &RootRequest) -> bool {
        self.requires_secret
            && request.retention().is_some_and(|it| it.facts.is_plain_version())
            && !request.only_hides_or_configures()
    }

    /// Without the policies that concern none of the viewer's keys, since their prefixes are other clients' names.
    pub fn shown_to(&self, viewer: &Grant) -> Self {
        let mut shown = self.clone();
        shown.policies.retain(|prefix, _| viewer.covers(prefix) || crate::is_under(&viewer.prefix, prefix));
        shown
    }

    /// The keys that retention takes for one series are one job too, however they are named.
    pub fn joint_job_name(&self, name: &str) -> Option<String> {
        let (prefix, policy) = self.policies.iter().rfind(|(prefix, _)| crate::is_under(name, prefix))?;
        policy.together.then(|| format!("{prefix}{}*", if prefix.ends_with(char::is_alphanumeric) { "/" } else { "" }))
    }

    /// The change in full, given that these settings have come of it.
    pub fn result_of(&self, change: &DomainChange) -> DomainChange {
        let DomainChange::Rules(PolicyEdit { prefix, .. }) = change else { return change.clone() };
        DomainChange::Policy { prefix: prefix.clone(), policy: self.policies.get(prefix).cloned() }
    }

    fn edit_policy(&mut self, PolicyEdit { prefix, keep_all, rules, timezone, together }: PolicyEdit) -> Result<()> {
        let (old, names_a_rule) = (self.policies.get(&prefix), rules != NamedRules::default());
        if old.is_none() && !names_a_rule && !keep_all {
            return Err(Error::Invalid("there is no such policy yet; name a rule, such as --keep-daily 14".into()));
        }
        let keep = rules.over(old.filter(|_| !keep_all).map(|old| old.keep).unwrap_or_default());
        if keep == Policy::default() && names_a_rule {
            return Err(Error::Invalid("that would leave no rule; --keep-all lets nothing expire".into()));
        }
        let usual_zone = old.or(self.policies.get("")).map_or("UTC", |policy| &policy.timezone);
        let timezone = timezone.unwrap_or(usual_zone.into());
        let together = together.unwrap_or(old.is_some_and(|old| old.together));
        self.set_policy(prefix, KeptPolicy { keep, timezone, together })
    }

    fn set_policy(&mut self, prefix: String, policy: KeptPolicy) -> Result<()> {
        // In a machine's own database, a name such as `localtime` may mean another zone on each node.
        if self.policies.get(&prefix).is_none_or(|old| old.timezone != policy.timezone) {
            policy.zone_in(&TimeZoneDatabase::bundled())?;
        }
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
    /// The machine's own rules are the more recent. But it may lack a name that the grid has accepted.
    pub fn zone(&self) -> Result<TimeZone> {
        self.zone_in(jiff::tz::db()).or_else(|_| self.zone_in(&TimeZoneDatabase::bundled()))
    }

    fn zone_in(&self, database: &TimeZoneDatabase) -> Result<TimeZone> {
        let zone = database.get(&self.timezone).ok().filter(|zone| !zone.is_unknown());
        zone.ok_or_else(|| Error::Invalid("that time zone is unknown; name one such as Europe/Berlin".into()))
    }
}

/// What a domain holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DomainUsage {
    /// This and the next two leave out reserved keys and unfinished backups.
    pub keys: u64,
    pub versions: u64,
    pub logical_bytes: u64,
    /// Its blocks after compression and before parity, from their arrival until they are collected.
    pub stored_bytes: u64,
    /// The entries of those blocks and their pointers, which all 12 peers keep.
    pub index_bytes: u64,
    /// The records of its versions, which all 12 peers keep.
    pub root_bytes: u64,
    /// The part of `stored_bytes` that is coded 8+4.
    pub parity_four_bytes: u64,
}

impl DomainUsage {
    /// The part of `stored_bytes` that has another parity than `chosen`.
    pub fn unconverted_bytes(&self, chosen: Parity) -> u64 {
        match chosen {
            Parity::Three => self.parity_four_bytes,
            Parity::Four => self.stored_bytes.saturating_sub(self.parity_four_bytes),
        }
    }

    /// What counts against the quota.
    pub fn charged_bytes(&self) -> u64 {
        self.stored_bytes.saturating_add(self.index_bytes)
    }
}

/// One domain, as the metrics show it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DomainFigures {
    pub name: String,
    pub number: Domain,
    pub usage: DomainUsage,
    pub quota_bytes: Option<u64>,
}

/// The reply to [`crate::AdminCommand::ListUsage`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageList {
    /// A domain that holds nothing is left out.
    pub domains: BTreeMap<Domain, DomainUsage>,
    /// Whether every supernode has reported. If not, the figures may be old or too low.
    pub complete: bool,
}

impl UsageList {
    pub fn of(&self, domain: Domain) -> DomainUsage {
        self.domains.get(&domain).copied().unwrap_or_default()
    }
}

/// A domain without a quota that holds much of a grid which it shares. Were it to lock the rest too, nobody could make
/// room for the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crowding {
    pub domain: String,
    /// Of the grid's capacity.
    pub percent: u32,
}

impl Crowding {
    pub const WARNS_AT_PERCENT: u32 = 40;
    /// From here on, the domain gets no new lock beyond [`Self::LONGEST_LOCK`].
    pub const LIMITS_AT_PERCENT: u32 = 50;
    pub const LONGEST_LOCK: Duration = Duration::from_secs(30 * 24 * 3600);
}

impl fmt::Display for Crowding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { domain, percent } = self;
        write!(
            f,
            "the domain {domain} holds {percent}% of the grid, and has no quota. Beyond half, it gets no new lock of over \
             30 days; `gridvault domain set {domain} --quota SIZE` allows those"
        )
    }
}

impl RootRequest {
    /// Whether all that it stores is a delete marker, or a bucket's settings.
    pub fn only_hides_or_configures(&self) -> bool {
        let configures = self.key.configured_bucket().is_some();
        let retention = self.retention().filter(|it| it.receipt.subtree.bytes == 0);
        retention.is_some_and(|it| configures || it.facts.kind == Kind::DeleteMarker)
    }
}
