//! What callers are told of a supernode that has lost six disks for good, and is started again, empty.

use serde::{Deserialize, Serialize};

use crate::{Error, GridInfo, Key};

/// Ends the message of a `NotFound` that may stand for a loss.
const NOTICE: &str = "; it may have been lost when its supernode was abandoned";

/// A supernode that an operator has abandoned. Every key and block that it had until then is gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abandoned {
    /// The address prefix in binary, such as `0110`.
    pub prefix: String,
    /// By the coordinator's clock, in milliseconds since 1970.
    pub time_ms: u64,
}

impl Abandoned {
    pub fn had(&self, key: &Key) -> bool {
        let bits = key.address().0.into_iter().flat_map(|byte| (0..8).rev().map(move |bit| b'0' + (byte >> bit & 1)));
        self.prefix.bytes().zip(bits).all(|(ours, theirs)| ours == theirs)
    }
}

impl GridInfo {
    /// When the key's supernode was last abandoned. A version from before then is absent though nobody has deleted it.
    pub fn abandoned_ms(&self, key: &Key) -> Option<u64> {
        self.abandoned.iter().filter(|it| it.had(key)).map(|it| it.time_ms).max()
    }
}

impl Error {
    /// Like `NotFound`, for a key whose supernode has been abandoned.
    pub fn not_found_or_abandoned(what: &str) -> Self {
        Self::NotFound(format!("{what}{NOTICE}"))
    }

    pub fn may_be_abandoned(&self) -> bool {
        matches!(self, Self::NotFound(what) if what.ends_with(NOTICE))
    }
}

/// What [`crate::AdminCommand::Abandon`] would lose.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbandonCost {
    /// The supernode's term, which the command must name.
    pub term: u64,
    /// The nodes of the supernode's disks that do not answer.
    pub missing: Vec<String>,
    /// As the longest log that is left has them. `None` if there is no such log.
    pub roots: Option<LostRoots>,
    /// Set if the supernode keeps the tokens: how many of them that log has. All others are revoked.
    pub tokens_kept: Option<u64>,
    /// The caller's own token is among those others.
    pub revokes_the_caller: bool,
}

/// The backups whose keys lie in one supernode.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRoots {
    pub keys: u64,
    pub versions: u64,
    /// Those of the versions that are locked or held.
    pub locked: u64,
    /// As many of the keys as fit into [`Self::MAX_NAMED_BYTES`].
    pub named: Vec<Key>,
}

impl LostRoots {
    pub const MAX_NAMED_BYTES: usize = 1_000_000;
}
