//! Idempotency of root requests: the answers that a supernode remembers, and the quotas that keep a client from filling
//! its memory with them.
//!
//! Each answer is kept for longer than its request's epoch is honoured. So a retry makes no second version, and a
//! delayed duplicate cannot do what its sender was told had not been done (R2). It follows that no final answer may be
//! given unless it can be remembered. Each token has two quotas:
//!
//! - For requests that **changed** something. Beyond this quota they are refused, unless they free space. Deletions
//!   need no limit, since a version is deleted only once, and was charged when it was written.
//! - For requests that changed **nothing**, such as refusals. Beyond this quota they get an error that says to retry,
//!   which guarantees nothing and so need not be remembered.

use gridvault_api::{Error, Grant, Key, RequestId, Result, Root, Serial};
use gridvault_block::Epoch;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::roots::Answer;

/// The limit on remembered changes for a token that has no `room_bytes`: about a million in three epochs.
const MAX_CHANGE_BYTES: u64 = 256 << 20;
/// Each quota while a disk is full, so that the disk's reserve is left for freeing space (R13).
const MAX_BYTES_WHEN_FULL: u64 = 64 << 10;

/// Identifies a request. Ids are scoped to a token, or one token could read or preempt the answer to another's request.
pub(super) type Name = (Key, Serial, RequestId);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Requests {
    #[serde(deserialize_with = "super::read_map")]
    answers: OrdMap<Name, Answered>,
    #[serde(deserialize_with = "super::read_map")]
    account_bytes: OrdMap<Account, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Account {
    token: Serial,
    changed: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Answered<R = Root> {
    epoch: Epoch,
    account: Account,
    bytes: u64,
    answer: Result<Option<R>>,
}

impl<R: Into<Root>> Answered<R> {
    /// Takes an answer of an earlier disk format to today's.
    pub fn migrated(self) -> Answered {
        let Self { epoch, account, bytes, answer } = self;
        Answered { epoch, account, bytes, answer: answer.map(|root| root.map(R::into)) }
    }
}

impl Requests {
    /// Whether answers to requests of the epoch `asked_in` are still kept. They outlast the requests by one epoch, so a
    /// client that is still retrying when its request expires learns for certain whether it took effect.
    pub(super) fn remembers(asked_in: Epoch, now: Epoch) -> bool {
        now.honours(asked_in.next())
    }

    /// The remembered answer, if the request has been applied.
    pub fn answer(&self, key: &Key, token: Serial, id: RequestId) -> Option<&Result<Option<Root>>> {
        self.answers.get(&(key.clone(), token, id)).map(|answered| &answered.answer)
    }

    /// The token and the key of each request that is remembered.
    pub fn senders(&self) -> impl Iterator<Item = (Serial, &Key)> {
        self.answers.keys().map(|(key, token, _)| (*token, key))
    }

    pub(crate) fn bytes_of(&self, token: Serial, changed: bool) -> u64 {
        self.account_bytes.get(&Account { token, changed }).copied().unwrap_or(0)
    }

    /// Refuses a change by a token whose requests, with the `root_bytes` of its live versions, are over its limit.
    pub(super) fn check_change_quota(&self, by: &Grant, root_bytes: u64) -> Result<()> {
        let (name, change_bytes) = (&by.name, self.bytes_of(by.serial, true));
        match by.room_bytes {
            Some(room) if root_bytes.saturating_add(change_bytes) > room => Err(Error::Denied(format!(
                "the token {name} has used up its quota for roots; delete some, or use a token with a larger --room"
            ))),
            None if change_bytes > MAX_CHANGE_BYTES => Err(Error::Denied(format!(
                "the token {name} has made too many changes in three epochs; `gridvault gc` begins new ones"
            ))),
            _ => Ok(()),
        }
    }

    /// Fails with a retryable error if the token's quota for this kind of request (`changed` or not) is used up.
    pub(super) fn check_request_quota(&self, by: &Grant, changed: bool, is_full: bool) -> Result<()> {
        let bytes = self.bytes_of(by.serial, changed);
        if is_full && bytes > MAX_BYTES_WHEN_FULL {
            return Err(Error::Full);
        }
        if !changed && bytes > by.side_room_bytes() {
            crate::mark("a refusal that there is no room to remember");
            return Err(Error::Unavailable(format!(
                "too many requests of the token {} have been refused in three epochs, and this would be one more",
                by.name
            )));
        }
        Ok(())
    }

    /// `answer` is the `logged` reply, with the root that it names.
    pub(super) fn remember(&mut self, key: &Key, logged: &Answer, answer: Result<Option<Root>>) {
        let Answer { token, id, epoch, changed, bytes, reply: _ } = *logged;
        self.insert((key.clone(), token, id), Answered { epoch, account: Account { token, changed }, bytes, answer });
    }

    pub(super) fn insert(&mut self, id: Name, answered: Answered) {
        let charged = self.account_bytes.entry(answered.account).or_default();
        *charged = charged.saturating_add(answered.bytes);
        self.answers.insert(id, answered);
    }

    /// All that [`Self::insert`] needs to make the same table again.
    pub(super) fn into_answers(self) -> impl Iterator<Item = (Name, Answered)> {
        self.answers.into_iter()
    }

    /// Forgets the requests whose key and epoch do not pass `keep`.
    pub(super) fn retain(&mut self, keep: impl Fn(&Key, Epoch) -> bool) {
        for (id, answered) in std::mem::take(self).answers {
            if keep(&id.0, answered.epoch) {
                self.insert(id, answered);
            }
        }
    }
}

pub fn root_bytes(root: &Root) -> u64 {
    weight(&root.key, root.variable_bytes())
}

/// The bytes charged for a root or a request. The key counts twice: in a table's index, and in `variable_bytes`.
pub(super) fn weight(key: &Key, variable_bytes: usize) -> u64 {
    (256 + key.as_str().len() + variable_bytes) as u64
}
