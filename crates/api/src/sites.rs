//! What a grid knows of another site: which of its tokens have a twin there, and how far syncs from there have come.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_block::{Address, Domain, Salt};
use serde::{Deserialize, Serialize};

use crate::{Backup, DomainChange, Error, Facts, Key, Level, Result, Role, Root, Run, Serial, Token};

/// The audit log stores these, so a new variant goes at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SiteCommand {
    /// Note that a client has both this token and one of another grid.
    Pair { name: String, serial: Serial, twin: Twin },
    /// Refuse the writes of tokens that have twins, or take them again. It needs a ticket.
    Suspend { serials: Vec<Serial>, is_suspended: bool },
    /// Change the settings of several domains: all, or none. It needs a ticket.
    SetDomains(Vec<(Domain, Vec<DomainChange>)>),
    /// The reply is [`Sites`]. It needs only the read role.
    Read,
    /// A `copy` token may send marks for its own domain, without `has_jobs` or `in_step`.
    NoteSync(Vec<SyncMark>),
    /// Ask for a number for each domain that has versions. It changes with any of them, or its lock, hold or annotation.
    ListFingerprints,
    /// List what is known of the jobs of the tokens that have twins.
    ListJobs,
    /// Add what another grid knows of such jobs.
    CopyJobs(Vec<JobRecord>),
    /// State whose copy a domain is.
    Follow(Following),
    /// Refuse the writes of tokens that have twins, each as of a time that has passed. It needs a ticket.
    SuspendSince(Vec<(Serial, u64)>),
    /// The reply is [`Ties`].
    ReadTies,
}

/// Says which domain of another grid a domain follows, and so takes its contract from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Following {
    pub domain: Domain,
    /// With this, the domain is made and named in the same step.
    pub name: Option<String>,
    /// The salt of the other domain, which tells its grid and its number there. `None` to follow none.
    pub source: Option<Salt>,
    /// What it has followed so far, so that a late copy of the command undoes nothing.
    pub was: Option<Salt>,
}

/// The reply to [`SiteCommand::ReadTies`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ties {
    /// See [`Following::source`].
    pub followed: BTreeMap<Domain, Salt>,
    /// Since when each revoked or suspended token has been so.
    pub stopped_ms: BTreeMap<Serial, u64>,
}

impl SiteCommand {
    /// The most marks or jobs in one command.
    pub const MAX_ITEMS: usize = 1000;
    /// The most domains in one command. The map carries its audit event for a while.
    pub const MAX_DOMAINS: usize = 64;

    /// The first level that has the command.
    pub fn level(&self) -> Level {
        match self {
            Self::Follow(_) | Self::SuspendSince(_) | Self::ReadTies => Level::THIRTEEN,
            _ => Level::FIRST,
        }
    }

    pub fn needs_a_ticket(&self) -> bool {
        matches!(self, Self::Suspend { .. } | Self::SuspendSince(_) | Self::SetDomains(_))
    }
}

/// A token of another grid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Twin {
    pub grid: u64,
    pub serial: Serial,
    /// Whether the client goes to that grid first.
    pub is_home: bool,
}

impl Twin {
    /// Refuses a role that no client of two sites has.
    pub fn check(role: Role) -> Result<()> {
        match role {
            Role::Read | Role::Append | Role::Write => Ok(()),
            _ => Err(Error::Invalid(format!(
                "a token with the role {role} has no standby; it takes read, append or write"
            ))),
        }
    }
}

/// How far the syncs from one domain of another grid have come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncMark {
    /// The domain that holds the copies. A mark for [`Domain::ANY`] dates all of its grid's that are `in_step`.
    pub domain: Domain,
    pub grid: u64,
    /// The salt of the source's domain, or for `ANY` that of its grid.
    pub source: Salt,
    /// When the last sync that left nothing out began, by this grid's clocks. 0 if there has been none.
    pub time_ms: u64,
    /// Whether that sync has also copied the records of jobs, as only one between administrators does.
    pub has_jobs: bool,
    pub in_step: Option<InStep>,
}

/// Says when a sync need not look at a domain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InStep {
    /// A hash of both domains as that sync left them.
    pub state: u64,
    /// When a probation ends, by the source's clocks.
    pub until_ms: u64,
    /// Whether that sync followed deletions, and whether it returned versions.
    pub deletions: bool,
    pub returns: bool,
}

/// The reply to [`SiteCommand::Read`]. Only an administrator is told of other domains. A `read` or `copy` token, which may
/// be a sync's, is told of the twins that may have written what it reads, and any other only of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sites {
    pub twins: BTreeMap<Serial, Twin>,
    /// Each has the time that holds for it.
    pub marks: Vec<SyncMark>,
    /// Also those that [`crate::AdminCommand::ListTokens`] no longer has.
    pub revoked: BTreeSet<Serial>,
    /// The tokens that may only read.
    pub suspended: BTreeSet<Serial>,
}

impl Sites {
    /// Whether the token may not write any more.
    pub fn has_stopped(&self, token: Serial) -> bool {
        self.revoked.contains(&token) || self.suspended.contains(&token)
    }

    /// For each domain and other grid, the time before which all that the grid had for that domain has been synced.
    pub fn synced_ms(&self, with_jobs: bool) -> BTreeMap<(Domain, u64), u64> {
        let mut times = BTreeMap::new();
        for &SyncMark { domain, grid, time_ms, has_jobs, .. } in &self.marks {
            let time_ms = if has_jobs || !with_jobs { time_ms } else { 0 };
            times.entry((domain, grid)).and_modify(|known| *known = time_ms.min(*known)).or_insert(time_ms);
        }
        times.retain(|_, time_ms| *time_ms > 0);
        times
    }
}

/// All that a grid knows of one job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRecord {
    pub token: Serial,
    pub domain: Domain,
    pub name: String,
    /// The address of its latest key.
    pub home: Address,
    /// The latest few, the newest first.
    pub backups: Vec<Backup>,
    /// The latest run that has failed or fallen silent.
    pub run: Option<Run>,
    pub first_ms: u64,
    pub dismissed_ms: u64,
}

impl JobRecord {
    /// Whether a grid that has the record `known` would learn anything from this one.
    pub fn adds_to(&self, known: &Self) -> bool {
        let is_news = |backup: &Backup| {
            !known.backups.contains(backup) && known.backups.last().is_none_or(|oldest| backup > oldest)
        };
        self.backups.iter().any(is_news) || self.run > known.run || self.dismissed_ms > known.dismissed_ms
    }
}

/// With this, a client that has two tokens signs its versions, and knows their copies for its own. It is derived from the
/// secrets of both, so neither grid has it, nor any other token.
#[derive(Clone)]
pub struct TwinKey([u8; 32]);

impl TwinKey {
    /// The order of the two does not matter.
    pub fn of(tokens: [&Token; 2]) -> Self {
        let mut secrets = tokens.map(|token| token.secret.expose());
        secrets.sort_unstable();
        Self(blake3::derive_key("gridvault 2027-01-10 twin tokens", secrets.join(".").as_bytes()))
    }

    /// Covers what a later backup or a restore believes of a version, and nothing that a grid or a sync assigns.
    pub fn sign(&self, Root { key, series, salt, address, bytes, facts, metadata, .. }: &Root) -> [u8; 16] {
        let Facts { kind, completeness, has_files, has_no_dead_bytes, seal, doubt, .. } = facts;
        let mounts = (facts.has_no_mounts, facts.mount_above, &facts.missing_mounts, facts.place, facts.mounts);
        let names: [&Key; 2] = [key, series.as_key()];
        let fields = (names, salt, address, bytes, metadata, kind, completeness, has_files, has_no_dead_bytes);
        let fields = postcard::to_extend(&(fields, seal, doubt, mounts), Vec::new()).expect("a vector has room");
        let mac = blake3::keyed_hash(&self.0, &fields);
        std::array::from_fn(|at| mac.as_bytes()[at])
    }

    pub fn has_signed(&self, root: &Root) -> bool {
        // The MACs are compared as integers, so the time taken does not reveal how many bytes matched.
        root.facts.signature.is_some_and(|mac| u128::from_ne_bytes(mac) == u128::from_ne_bytes(self.sign(root)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Completeness, Doubt, Origin, Version};

    #[test]
    fn a_signature_holds_for_a_true_copy_and_for_no_other_version_or_pair_of_tokens() {
        let [home, standby, other] = ["a.1", "b.2", "c.3"].map(|text| text.parse::<Token>().unwrap());
        let mut root = Root { bytes: 7, metadata: "stamps".into(), ..Root::blank("db".parse().unwrap()) };
        let key = TwinKey::of([&standby, &home]);
        assert!(!key.has_signed(&root));
        root.facts.signature = Some(TwinKey::of([&home, &standby]).sign(&root));

        let mut copy = Root { version: Version(9), token: Serial(4), domain: Domain(5), ..root.clone() };
        copy.facts.origin =
            Some(Origin { grid: 1, id: root.id, version: root.version, began_ms: 2, time_ms: 3 }.into());
        (copy.facts.awaits_source, copy.facts.has_deltas) = (true, true);
        assert!(key.has_signed(&copy));
        assert!(!TwinKey::of([&home, &other]).has_signed(&copy) && !TwinKey::of([&other, &standby]).has_signed(&copy));
        let forgeries: [fn(&mut Root); 9] = [
            |it| it.key = "other".parse().unwrap(),
            |it| it.series = "other".parse().unwrap(),
            |it| it.address.0[31] ^= 1,
            |it| it.salt.0[0] ^= 1,
            |it| it.bytes += 1,
            |it| it.metadata = "others".into(),
            |it| it.facts.completeness = Completeness::Incomplete,
            |it| it.facts.doubt = Some(Doubt::KeptChanging),
            |it| it.facts.has_no_mounts = true,
        ];
        for forge in forgeries {
            let mut forged = copy.clone();
            forge(&mut forged);
            assert!(!key.has_signed(&forged));
        }
    }
}
