//! Who may do what.

use std::{fmt, pin::Pin, str::FromStr, sync::Arc, time::Duration};

use gridvault_block::Domain;
use serde::{Deserialize, Serialize};

use crate::{Error, Gateway, Key, RESERVED_KEYS, Result, is_under};

/// The name of [`Domain::SHARED`], which holds every token that was not given another domain.
pub const DEFAULT_DOMAIN: &str = "default";

/// Each may do all that those before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// See the status and the metrics, and no key.
    Watch,
    /// Look up, list and read.
    Read,
    /// Add versions, and lock them.
    Append,
    /// Delete versions that are not locked.
    Write,
    /// Give orders, and see into every domain.
    Admin,
}

impl Role {
    pub const ALL: [Self; 5] = [Self::Watch, Self::Read, Self::Append, Self::Write, Self::Admin];

    pub fn name(self) -> &'static str {
        match self {
            Self::Watch => "watch",
            Self::Read => "read",
            Self::Append => "append",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Role {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        let role = Self::ALL.into_iter().find(|role| role.name() == name);
        role.ok_or_else(|| Error::Invalid("the roles are watch, read, append, write and admin".into()))
    }
}

/// A token's number. Unlike its name, it is never used again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Serial(pub u32);

/// What the bearer of a token may do. The token carries it, so no node has to look it up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub serial: Serial,
    pub name: String,
    pub role: Role,
    /// Only keys under this, as [`is_under`] has it.
    pub prefix: String,
    pub domain: Domain,
    /// How far ahead it may lock or hold a version, if there is a limit.
    pub longest_lock: Option<Duration>,
    /// The most that its roots and its recent root requests may weigh in one supernode, if there is a limit.
    pub room_bytes: Option<u64>,
}

impl Grant {
    /// The administrator that a grid begins with. It is also every caller of a grid that asks for no tokens.
    pub fn founder() -> Self {
        Self {
            serial: Serial(0),
            name: "admin".into(),
            role: Role::Admin,
            prefix: String::new(),
            domain: Domain::SHARED,
            longest_lock: None,
            room_bytes: None,
        }
    }

    /// Whoever holds the authority's secrets. No name leads to it, so it cannot be revoked, and it is never handed out.
    pub fn authority() -> Self {
        Self { serial: Serial(u32::MAX), name: "(authority)".into(), ..Self::founder() }
    }

    /// The domain whose blocks and roots it can see.
    pub fn readable(&self) -> Domain {
        if self.role == Role::Admin { Domain::ANY } else { self.domain }
    }

    /// The grant of a caller who asks to act in one domain. An administrator becomes a writer of that domain, and sees
    /// no other. Any other token can name only its own.
    pub fn within(self, domain: Domain) -> Result<Self> {
        if domain == Domain::ANY {
            return Err(Error::Invalid(format!("no domain has the number {}", domain.0)));
        }
        if domain != self.domain {
            self.require(Role::Admin, "act in another domain")?;
        }
        Ok(Self { role: self.role.min(Role::Write), domain, ..self })
    }

    /// `act` completes "may not ...".
    pub fn require(&self, role: Role, act: &str) -> Result<()> {
        match self.role >= role {
            true => Ok(()),
            false => {
                Err(Error::Denied(format!("the token {} has the role {}, and may not {act}", self.name, self.role)))
            }
        }
    }

    /// For a key, or the beginning of one.
    pub fn may_name(&self, key: &str) -> Result<()> {
        match is_under(key, &self.prefix) {
            true => Ok(()),
            false => Err(Error::Denied(format!("the token {} is only for keys under {:?}", self.name, self.prefix))),
        }
    }

    pub fn may_retain(&self, key: &Key) -> Result<()> {
        self.require(Role::Append, "store backups")?;
        self.may_change(key)
    }

    pub fn may_delete(&self, key: &Key) -> Result<()> {
        self.require(Role::Write, "delete backups")?;
        self.may_change(key)
    }

    /// For a lock or a hold that would last this long from now.
    pub fn may_lock_for(&self, length: Duration) -> Result<()> {
        let Some(longest) = self.longest_lock.filter(|longest| length > *longest) else { return Ok(()) };
        let (name, hours) = (&self.name, longest.as_secs() / 3600);
        let limit = if hours < 48 { format!("{} s", longest.as_secs()) } else { format!("{} days", hours / 24) };
        Err(Error::Denied(format!("the token {name} may lock for {limit} at most; see `token create --longest-lock`")))
    }

    fn may_change(&self, key: &Key) -> Result<()> {
        if key.is_reserved() && !self.prefix.starts_with(RESERVED_KEYS) {
            self.require(Role::Admin, "change reserved keys")?;
        }
        self.may_name(key.as_str())
    }

    /// The grid's status counts everybody's blocks, so it is not for those who are confined to their own.
    pub fn may_watch(&self) -> Result<()> {
        match self.prefix.is_empty() && self.domain == Domain::SHARED {
            true => Ok(()),
            false => Err(Error::Denied(format!(
                "the token {} is confined to a prefix or a domain, and may not see the grid's status",
                self.name
            ))),
        }
    }
}

/// The way into a node, for whatever serves clients on its behalf.
pub trait Gate: Send + Sync + 'static {
    /// `None` if the caller has shown no token, which is enough only if the grid asks for none.
    fn authenticate(&self, token: Option<&str>) -> Result<Grant>;

    /// Ends once the token has been revoked.
    fn revocation(&self, serial: Serial) -> Pin<Box<dyn Future<Output = ()> + Send>>;

    /// Refuses all that `grant` does not allow, and everything once it has been revoked. Cheap to make.
    fn gateway(&self, grant: Grant) -> Arc<dyn Gateway>;
}

/// Lets everybody through to one gateway.
pub struct OpenGate(pub Arc<dyn Gateway>);

impl Gate for OpenGate {
    fn authenticate(&self, _: Option<&str>) -> Result<Grant> {
        Ok(Grant::founder())
    }

    fn revocation(&self, _: Serial) -> Pin<Box<dyn Future<Output = ()> + Send>> {
        Box::pin(std::future::pending())
    }

    fn gateway(&self, _: Grant) -> Arc<dyn Gateway> {
        self.0.clone()
    }
}
