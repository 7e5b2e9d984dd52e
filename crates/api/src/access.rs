//! Authentication and authorization: roles, the grant that a token carries, and the permission checks on it.

use std::{cmp::Ordering, fmt, pin::Pin, str::FromStr, sync::Arc, time::Duration};

use gridvault_block::Domain;
use serde::{Deserialize, Serialize};

use crate::{BUCKET_KEYS, Error, Gateway, Key, RESERVED_KEYS, Result, Root, is_under};

/// The name of [`Domain::SHARED`], which holds every token that was not given another domain.
pub const DEFAULT_DOMAIN: &str = "default";

/// What a token may do. Each role includes the permissions of those that compare as less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// See the status and the metrics, but no keys or data.
    Watch,
    /// Look up, list and read.
    Read,
    /// Add versions, and lock those that it has added.
    Append,
    /// Delete versions that are not locked.
    Write,
    /// Run admin commands, and read in every domain.
    Admin,
    /// Between `Append` and `Write`: add copies of another grid's versions, with their ids and dates.
    Copy,
    /// Between `Write` and `Admin`: an administrator who acts in one domain. No token has it. See [`Grant::within`].
    DomainAdmin,
}

impl Ord for Role {
    fn cmp(&self, other: &Self) -> Ordering {
        let rank = |role: &Self| match role {
            Self::Watch => 0,
            Self::Read => 1,
            Self::Append => 2,
            Self::Copy => 3,
            Self::Write => 4,
            Self::DomainAdmin => 5,
            Self::Admin => 6,
        };
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Role {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Role {
    /// The roles that a token can have.
    pub const ALL: [Self; 6] = [Self::Watch, Self::Read, Self::Append, Self::Copy, Self::Write, Self::Admin];

    pub fn name(self) -> &'static str {
        match self {
            Self::Watch => "watch",
            Self::Read => "read",
            Self::Append => "append",
            Self::Copy => "copy",
            Self::Write => "write",
            Self::Admin | Self::DomainAdmin => "admin",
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
        role.ok_or_else(|| Error::Invalid("the roles are watch, read, append, copy, write and admin".into()))
    }
}

/// A token's serial number. A token's name can be reused, but its serial number never is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Serial(pub u32);

impl Serial {
    /// No token has this number. A grid that lists it as revoked serves no token that names no grid.
    pub const NAMELESS: Self = Self(u32::MAX - 1);
    /// That of [`Grant::retention`]. All tokens have lower numbers.
    pub const RETENTION: Self = Self(u32::MAX - 2);
}

/// The permissions of a token. They are encoded in the token itself, so no node has to look them up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub serial: Serial,
    pub name: String,
    pub role: Role,
    /// The token may use only the keys under this prefix. See [`is_under`].
    pub prefix: String,
    pub domain: Domain,
    /// How far into the future the token may lock or hold a version. `None` means no limit.
    pub longest_lock: Option<Duration>,
    /// The token's metadata quota in each supernode, for its roots and its recent root requests. `None` means no limit.
    pub room_bytes: Option<u64>,
}

impl Grant {
    /// The grant of a grid's first administrator. If a grid requires no tokens, every caller gets this grant.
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

    /// The grant of whoever holds the certificate authority's secrets. It is never issued as a token, and cannot be
    /// revoked, because tokens are revoked by name and its name is not registered.
    pub fn authority() -> Self {
        Self { serial: Serial(u32::MAX), name: "(authority)".into(), ..Self::founder() }
    }

    /// The grant by which the grid applies a domain's retention policy. It is never issued as a token.
    pub fn retention(domain: Domain) -> Self {
        Self { serial: Serial::RETENTION, name: "(retention)".into(), role: Role::Write, domain, ..Self::founder() }
    }

    /// The token's limit in each supernode on what is no version: remembered refusals, and hints.
    pub fn side_room_bytes(&self) -> u64 {
        self.room_bytes.unwrap_or(u64::MAX).min(crate::NewToken::SMALL_ROOM_BYTES)
    }

    /// The domain whose blocks and roots this grant can read.
    pub fn readable(&self) -> Domain {
        if self.role == Role::Admin { Domain::ANY } else { self.domain }
    }

    /// Narrows the grant for a caller who asks to act in one domain. An administrator then gives no admin commands,
    /// and sees no other domain. Any other token may name only its own domain.
    pub fn within(self, domain: Domain) -> Result<Self> {
        if domain == Domain::ANY {
            return Err(Error::Invalid(format!("no domain has the number {}", domain.0)));
        }
        if domain != self.domain {
            self.require(Role::Admin, "act in another domain")?;
        }
        Ok(Self { role: self.role.min(Role::DomainAdmin), domain, ..self })
    }

    /// Fails unless the grant has at least `role`. `act` completes the error message "may not ...".
    pub fn require(&self, role: Role, act: &str) -> Result<()> {
        match self.role >= role {
            true => Ok(()),
            false => {
                Err(Error::Denied(format!("the token {} has the role {}, and may not {act}", self.name, self.role)))
            }
        }
    }

    /// Fails unless the grant may lock or hold a version that already exists. A stolen `append` token must not be
    /// able to keep other tokens' backups from expiring. A `copy` token looks after its predecessors' copies too.
    pub fn may_protect(&self, root: &Root) -> Result<()> {
        if root.token == self.serial || self.role == Role::Copy && root.is_copy() {
            Ok(())
        } else {
            self.require(Role::Write, "lock or hold what another token wrote")
        }
    }

    /// Whether `key`, which may also be a key prefix, lies under the grant's prefix. A bucket's record goes with any part of
    /// its bucket.
    pub fn covers(&self, key: &str) -> bool {
        let meets_bucket = |bucket| {
            let objects = format!("{bucket}/");
            is_under(&objects, &self.prefix) || self.prefix.starts_with(&objects)
        };
        is_under(key, &self.prefix) || key.strip_prefix(BUCKET_KEYS).is_some_and(meets_bucket)
    }

    pub fn may_name(&self, key: &str) -> Result<()> {
        match self.covers(key) {
            true => Ok(()),
            false => Err(Error::Denied(format!("the token {} is only for keys under {:?}", self.name, self.prefix))),
        }
    }

    pub fn may_retain(&self, key: &Key) -> Result<()> {
        self.require(Role::Append, "store backups")?;
        self.may_change(key)
    }

    /// A copy states its own date, and false dates steer retention. So the role `write` is not enough.
    pub fn may_copy(&self, key: &Key) -> Result<()> {
        if self.role != Role::Copy {
            self.require(Role::DomainAdmin, "store copies, which takes the role copy")?;
        }
        match key.as_str().strip_prefix(BUCKET_KEYS) {
            Some(bucket) => self.may_name(&format!("{bucket}/")),
            None => self.may_change(key),
        }
    }

    pub fn may_delete(&self, key: &Key) -> Result<()> {
        self.require(Role::Write, "delete backups")?;
        self.may_change(key)
    }

    /// Fails unless the grant allows a lock or a hold that lasts for `length` from now.
    pub fn may_lock_for(&self, length: Duration) -> Result<()> {
        let Some(longest) = self.longest_lock.filter(|longest| length > *longest) else { return Ok(()) };
        let (name, hours) = (&self.name, longest.as_secs() / 3600);
        let limit = if hours < 48 { format!("{} s", longest.as_secs()) } else { format!("{} days", hours / 24) };
        Err(Error::Denied(format!("the token {name} may lock for {limit} at most; see `token create --longest-lock`")))
    }

    fn may_change(&self, key: &Key) -> Result<()> {
        if key.is_reserved() && !self.prefix.starts_with(RESERVED_KEYS) {
            // A mirror acts in one domain, and deletes the copies of a bucket's former records.
            let role = if key.as_str().starts_with(BUCKET_KEYS) { Role::DomainAdmin } else { Role::Admin };
            self.require(role, "change reserved keys")?;
        }
        self.may_name(key.as_str())
    }

    /// The domain whose name and figures the status, the metrics and the page may show. A client's token learns no more
    /// there than from `domain list`.
    pub fn watched(&self) -> Domain {
        if self.role == Role::Watch && self.may_watch().is_ok() { Domain::ANY } else { self.readable() }
    }

    /// Fails unless the grant may see the grid's status. The status counts every tenant's blocks, so tokens that are
    /// confined to a prefix or a domain may not see it.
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

/// A node's authentication entry point. A server, such as the gRPC server, uses it to turn a token into a gateway.
pub trait Gate: Send + Sync + 'static {
    /// Verifies a token and returns its grant. `token` is `None` if the caller sent none, which is accepted only if the
    /// grid requires no tokens.
    fn authenticate(&self, token: Option<&str>) -> Result<Grant>;

    /// Returns a future that completes once the token's connections must be closed: it has been revoked, or a second
    /// grid has come or gone, so that every token must be checked again.
    fn revocation(&self, serial: Serial) -> Pin<Box<dyn Future<Output = ()> + Send>>;

    /// A number that tells this grid from every other.
    fn grid(&self) -> Option<u64> {
        None
    }

    /// Returns a gateway that refuses whatever `grant` does not allow, and every request once the token has been
    /// revoked. This call is cheap.
    fn gateway(&self, grant: Grant) -> Arc<dyn Gateway>;
}

/// A gate without authentication: every caller gets the same gateway, as an administrator.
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
