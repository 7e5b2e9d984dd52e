//! The requests that create, delete, lock and amend versions.

use std::time::Duration;

use bytes::Bytes;
use gridvault_block::{Epoch, Receipt, Salt};
use serde::{Deserialize, Serialize};

use crate::{
    Completeness, Displacement, Error, Facts, Key, Kind, MAX_METADATA_BYTES, Result, Root, Serial, Series, SignedTime,
    Version, VersionId, marks,
};

/// The idempotency key of a root request. The client draws it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub [u8; 16]);

/// One atomic change to the versions of a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootRequest {
    /// Every retry repeats `id` and `epoch`. The grid remembers the id until that epoch expires (R14).
    pub id: RequestId,
    /// The grid's epoch just before the first attempt.
    pub epoch: Epoch,
    pub key: Key,
    pub action: Action,
    /// A precondition, checked at the request's place in the log. If it fails, nothing is done and the reply is
    /// [`Error::Conflict`].
    pub only_if: Option<Condition>,
    /// The answer that the grid has already decided on. No client can set this. See [`Self::doom`].
    pub refusal: Option<Box<Error>>,
    /// A further precondition: that this ticket is still valid.
    pub ticket: Option<RootTicket>,
}

/// What a root request does. While a lock or a hold lasts, a request that would delete its version is refused as a whole,
/// whoever sends it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Makes a version, and returns it.
    Retain(Box<Retention>),
    Delete(Deletion),
    Displace(Box<Displacement>),
    /// Locks a version, and returns it. It is refused if it would shorten the version's lock.
    Lock {
        version: Version,
        until: Until,
    },
    /// Returns the version. An administrator may amend any, and a `copy` token a copy, if that shortens no hold.
    Amend(Amendment),
    /// Deletes the version of an amendment that only lifts its hold. Both happen, or neither.
    ReleaseAndDelete(Amendment),
}

impl From<Retention> for Action {
    fn from(retention: Retention) -> Self {
        Self::Retain(retention.into())
    }
}

impl From<Deletion> for Action {
    fn from(deletion: Deletion) -> Self {
        Self::Delete(deletion)
    }
}

impl From<Displacement> for Action {
    fn from(displacement: Displacement) -> Self {
        Self::Displace(displacement.into())
    }
}

impl From<Amendment> for Action {
    fn from(amendment: Amendment) -> Self {
        Self::Amend(amendment)
    }
}

/// See [`crate::BlockApi::ticket`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootTicket(pub u64);

/// Its top bit says whether it lapses, the next 31 are its generation, and the rest tell its leader when it was issued.
impl RootTicket {
    /// How long one that [lapses](Self::lapsing) is valid.
    pub const LASTS: Duration = Duration::from_secs(3);
    const LAPSES: u64 = 1 << 63;

    pub fn new(generation: u32, issued_ms: u32) -> Self {
        Self((u64::from(generation) << 32 | u64::from(issued_ms)) & !Self::LAPSES)
    }

    /// The same ticket, but it is also void once it is older than [`Self::LASTS`]. Only at level 13 do all leaders know that.
    pub fn lapsing(self) -> Self {
        Self(self.0 | Self::LAPSES)
    }

    pub fn lapses(self) -> bool {
        self == self.lapsing()
    }

    pub fn issued_ms(self) -> u32 {
        self.0 as u32
    }

    /// Whether one leader has issued both, and has voided none in between.
    pub fn is_of_the_generation_of(self, other: Self) -> bool {
        self.lapsing().0 >> 32 == other.lapsing().0 >> 32
    }
}

impl RootRequest {
    /// A request without preconditions.
    pub fn new(id: RequestId, epoch: Epoch, key: Key, action: impl Into<Action>) -> Self {
        Self { id, epoch, key, action: action.into(), only_if: None, refusal: None, ticket: None }
    }

    /// The same request, to do something else.
    pub fn with(self, action: impl Into<Action>) -> Self {
        Self { action: action.into(), ..self }
    }

    pub fn retention(&self) -> Option<&Retention> {
        if let Action::Retain(retention) = &self.action { Some(retention) } else { None }
    }

    pub fn retention_mut(&mut self) -> Option<&mut Retention> {
        if let Action::Retain(retention) = &mut self.action { Some(retention) } else { None }
    }

    /// What it deletes by number. A displacement goes by ids.
    pub fn deletion(&self) -> Option<Deletion> {
        match &self.action {
            Action::Retain(retention) => retention.replaces,
            Action::Delete(deletion) => Some(*deletion),
            Action::ReleaseAndDelete(release) => Some(Deletion::Only(release.version)),
            Action::Displace(_) | Action::Lock { .. } | Action::Amend(_) => None,
        }
    }

    pub fn displacement(&self) -> Option<&Displacement> {
        if let Action::Displace(displacement) = &self.action { Some(displacement) } else { None }
    }

    pub fn amendment(&self) -> Option<&Amendment> {
        if let Action::Amend(it) | Action::ReleaseAndDelete(it) = &self.action { Some(it) } else { None }
    }

    /// The end of the lock that it sets, on a new version or an old one.
    pub fn lock(&self) -> Option<Until> {
        if let Action::Lock { until, .. } = self.action { Some(until) } else { self.retention()?.lock }
    }

    /// Refuses what is over a limit, or makes no sense.
    pub fn check(&self) -> Result<()> {
        match &self.action {
            Action::Retain(retention) => retention.check(),
            Action::Delete(_) | Action::Lock { .. } => Ok(()),
            Action::Displace(_) if self.only_if.is_some() || self.ticket.is_some_and(RootTicket::lapses) => {
                invalid("a displacement takes no precondition but a ticket that does not lapse")
            }
            Action::Displace(displacement) => displacement.check(&self.key),
            Action::ReleaseAndDelete(it) if it.held_until_ms > 0 || it.was != it.annotation => {
                invalid("an amendment that comes with a deletion only lifts the hold")
            }
            Action::Amend(it) | Action::ReleaseAndDelete(it) => check_lengths([it.was.len(), it.annotation.len()]),
        }
    }

    /// Has the leader refuse it. The grid answers all requests of one id alike (R2), so it then gets the answer of an earlier
    /// attempt, or else every later one is refused for the same reason.
    pub fn doom(&mut self, why: Error) {
        self.refusal.get_or_insert(why.into());
        // A refusal for an expired receipt would not be remembered, and another attempt may have a newer receipt.
        if let Action::Retain(retention) = &mut self.action {
            retention.receipt.epoch = self.epoch;
        }
    }

    /// Whether it deletes versions, or writes one for which S3 would hide or overlook them. A copy may hide,
    /// as its original did.
    pub fn displaces_versions(&self) -> bool {
        let hides = self.retention().is_some_and(|retention| match retention.facts.kind {
            _ if retention.facts.origin.is_some() => false,
            Kind::DeleteMarker => true,
            Kind::NullObject => self.only_if != Some(Condition::Absent),
            Kind::Stream | Kind::Directory | Kind::Object => false,
        });
        hides
            || self.displacement().is_some()
            || matches!(self.deletion(), Some(Deletion::Only(_) | Deletion::Through(_)))
    }

    /// The id of the version that this request makes, if `token` sends it. A writer knows it before it sends.
    pub fn version_id(&self, token: Serial) -> VersionId {
        let parts = [&self.id.0[..], &self.epoch.0.to_le_bytes(), &token.0.to_le_bytes(), self.key.as_str().as_bytes()];
        VersionId::from_parts("gridvault version id", &parts)
    }

    /// The total length of the fields that have no fixed size.
    pub fn variable_bytes(&self) -> usize {
        let rest = match &self.action {
            Action::Retain(retention) => retention.metadata_bytes() + retention.annotation.len(),
            Action::Delete(_) | Action::Lock { .. } => 0,
            Action::Displace(displacement) => displacement.charged_bytes(),
            Action::Amend(it) | Action::ReleaseAndDelete(it) => it.was.len() + it.annotation.len(),
        };
        self.key.as_str().len() + rest
    }
}

fn invalid(why: &str) -> Result<()> {
    Err(Error::Invalid(why.into()))
}

fn check_lengths(lengths: [usize; 2]) -> Result<()> {
    match lengths.into_iter().any(|bytes| bytes > MAX_METADATA_BYTES) {
        true => invalid(&format!("a root's metadata or annotation is over the limit of {MAX_METADATA_BYTES} bytes")),
        false => Ok(()),
    }
}

/// Changes a version's annotation and its hold, but never its tree, its metadata or its lock. Each change is logged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    pub version: Version,
    /// The expected current annotation (compare-and-swap). If the version has another, the reply is
    /// [`Error::Conflict`].
    pub was: Bytes,
    /// The expected current hold, if the amendment depends on it.
    pub was_held_until_ms: Option<u64>,
    pub annotation: Bytes,
    /// See [`Root::held_until_ms`].
    pub held_until_ms: u64,
    /// It passes on what another grid has. If it would shorten a version's [own hold](Root::has_own_hold), the reply is
    /// [`Error::Conflict`].
    pub is_copied: bool,
    /// Sets [`Facts::is_disowned`] in a copy, for good.
    pub disowns: bool,
    /// Clears [`Facts::awaits_source`].
    pub vouches: bool,
}

impl Amendment {
    /// Sets the hold on a version, or with 0 lifts it, and keeps its annotation.
    pub fn hold(root: &Root, held_until_ms: u64) -> Self {
        let (was, annotation) = (root.annotation.clone(), root.annotation.clone());
        Self {
            version: root.version,
            was,
            was_held_until_ms: None,
            annotation,
            held_until_ms,
            is_copied: false,
            disowns: false,
            vouches: false,
        }
    }
}

/// A precondition on a key's newest live version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Absent,
    Newest(Version),
    /// Like `Newest`, and `version` is live too, with an annotation that has this BLAKE3 hash. An amendment makes no new
    /// version, so whoever carries an annotation over to one needs this in order not to undo it.
    Annotated {
        newest: Version,
        version: Version,
        hash: [u8; 32],
    },
}

impl Condition {
    /// The condition that the newest version is still `newest`, as an earlier lookup found it.
    pub fn still(newest: Option<Version>) -> Self {
        newest.map_or(Self::Absent, Self::Newest)
    }

    /// The condition that the newest version is still `newest`, and that `root` has not been deleted or annotated anew.
    pub fn still_with(newest: Version, root: &Root) -> Self {
        Self::Annotated { newest, version: root.version, hash: blake3::hash(&root.annotation).into() }
    }

    /// `look_up` finds a live version of the key, or for `None` the newest.
    pub fn holds<'a>(self, look_up: impl Fn(Option<Version>) -> Option<&'a Root>) -> bool {
        let newest = look_up(None).map(|root| root.version);
        match self {
            Self::Absent | Self::Newest(_) => self == Self::still(newest),
            Self::Annotated { version, .. } => {
                newest.zip(look_up(Some(version))).is_some_and(|(newest, root)| self == Self::still_with(newest, root))
            }
        }
    }
}

/// The tree that a root request keeps as a new version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// The receipt for the top block of the tree.
    pub receipt: Receipt,
    pub facts: Facts,
    /// It must lie under the token's prefix. `None` for [`Series::of`] the key.
    pub series: Option<Series>,
    /// Opaque bytes that are returned with the root.
    pub metadata: Bytes,
    /// What [`crate::BlockApi::time`] told this token about this key when the backup began.
    pub began: Option<SignedTime>,
    /// The salt of the tree, which must be one of the domain's. `None` for the domain's own.
    pub salt: Option<Salt>,
    /// Only a copy may come with one.
    pub annotation: Bytes,
    /// It counts only for a copy.
    pub neighbours: Neighbours,
    /// Versions that are deleted in the same step.
    pub replaces: Option<Deletion>,
    pub lock: Option<Until>,
    /// The end of the new version's hold, or 0 for none. [`crate::Grant::longest_lock`] limits holds as well as locks.
    pub held_until_ms: u64,
}

/// The versions of this grid between which a copy is known to belong: after `older` and all before that, and before `newer`
/// and all after that. They place it, whatever the dates say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Neighbours {
    /// Each is 0 if there is none.
    pub older: Version,
    pub newer: Version,
}

impl Retention {
    /// A complete stream without metadata.
    pub fn of(receipt: Receipt) -> Self {
        Self {
            receipt,
            facts: Facts::default(),
            series: None,
            metadata: Bytes::new(),
            began: None,
            salt: None,
            annotation: Bytes::new(),
            neighbours: Neighbours::default(),
            replaces: None,
            lock: None,
            held_until_ms: 0,
        }
    }

    pub fn is_unfinished(&self) -> bool {
        self.facts.completeness == Completeness::Unfinished
    }

    /// What a writer means who states no facts, and may have put marks into the metadata.
    pub fn from_marks(receipt: Receipt, marked: Bytes) -> Self {
        let (facts, metadata) = marks::unmark(marked);
        Self { facts, metadata, ..Self::of(receipt) }
    }

    fn check(&self) -> Result<()> {
        if self.is_unfinished() && (self.replaces.is_some() || self.lock.is_some() || self.held_until_ms > 0) {
            return invalid("an unfinished root deletes nothing, and cannot be locked or held");
        }
        match self.facts.origin {
            Some(_) if self.replaces.is_some() => invalid("a copy deletes nothing"),
            None if !self.annotation.is_empty() => invalid("only a copy comes with an annotation"),
            _ => check_lengths([self.metadata_bytes(), self.annotation.len()]).and_then(|()| self.facts.check()),
        }
    }

    /// The length that [`MAX_METADATA_BYTES`] limits.
    pub fn metadata_bytes(&self) -> usize {
        marks::marked_bytes(&self.facts, &self.metadata)
    }
}

/// When a lock ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Until {
    /// This long from now, by the grid's clocks rather than the client's.
    After(Duration),
    /// In milliseconds since 1970.
    At { time_ms: u64 },
}

impl Until {
    pub fn end_ms(self, now_ms: u64) -> u64 {
        match self {
            Self::After(length) => now_ms.saturating_add(length.as_millis().try_into().unwrap_or(u64::MAX)),
            Self::At { time_ms } => time_ms,
        }
    }
}

/// The versions to delete. The client names versions that it has seen, so a delayed request cannot delete a newer
/// backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deletion {
    Only(Version),
    /// That version, those with lower numbers, and the copies that are older than it.
    Through(Version),
    /// The unfinished root with this number. Its own token may delete it, whatever its role.
    Unfinished(Version),
}

impl Deletion {
    /// The deletion of this root alone.
    pub fn of(root: &Root) -> Self {
        match root.facts.completeness {
            Completeness::Unfinished => Self::Unfinished(root.version),
            Completeness::Complete | Completeness::Incomplete => Self::Only(root.version),
        }
    }

    pub fn names(self, version: Version) -> bool {
        match self {
            Self::Only(only) => version == only,
            Self::Through(highest) => version <= highest,
            Self::Unfinished(_) => false,
        }
    }
}
