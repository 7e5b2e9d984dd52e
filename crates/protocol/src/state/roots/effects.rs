//! What a log holds of a root request: its leader's [`Decision`]. Replaying one takes no rule, clock, map or token, so a
//! release with other rules derives the same state from the same log.
//!
//! These types are stored, and what they do here is part of the disk format. Rules belong in [`super::decide`].

use gridvault_api::{AuditEvent, Key, RequestId, Result, Root, Serial, Version};
use gridvault_block::{Domain, Epoch};
use serde::{Deserialize, Serialize};

use super::{History, Roots, tombstones::Burial};
use crate::state::JobPart;

/// All that comes of one root request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    pub key: Key,
    pub(crate) effects: Vec<Effect>,
    pub(crate) answer: Answer,
}

/// One change to the tables of [`Roots`], under its decision's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Effect {
    /// Stores a version or an unfinished root. One that has the same number already is replaced, and has the same tree.
    Put(Box<Root>),
    Delete {
        domain: Domain,
        time_ms: u64,
        runs: Vec<DeletedRun>,
    },
    DropUnfinished(Version),
    Audit(Box<AuditEvent>),
    NoteJob {
        part: Box<JobPart>,
        time_ms: u64,
    },
    /// Drops the parts of this job whose latest key is the decision's.
    EndJob {
        name: String,
        domain: Domain,
    },
}

/// All of a domain's live versions with these numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeletedRun {
    pub first: Version,
    pub last: Version,
    /// `None` if they leave no tombstones.
    pub burial: Option<Burial>,
}

/// What the request's sender is told, however often it asks (R2).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub token: Serial,
    pub id: RequestId,
    pub epoch: Epoch,
    /// Which of the token's two [quotas](super::Requests) is charged, and with how many bytes.
    pub changed: bool,
    pub bytes: u64,
    pub reply: Result<Option<Named>>,
}

/// A root of the decision's key, as the effects leave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Named {
    Version(Version),
    Unfinished(Version),
}

impl Named {
    pub fn of(root: &Root) -> Self {
        if root.is_unfinished() { Self::Unfinished(root.version) } else { Self::Version(root.version) }
    }
}

impl Roots {
    /// Returns the answer to the request.
    pub(in crate::state) fn apply(&mut self, Decision { key, effects, answer }: &Decision) -> Result<Option<Root>> {
        effects.iter().for_each(|effect| self.take_effect(key, effect));
        self.remember(key, answer)
    }

    pub(crate) fn take_effect(&mut self, key: &Key, effect: &Effect) {
        match effect {
            Effect::Put(root) if root.is_unfinished() => self.put_unfinished(root),
            Effect::Put(root) => self.put_version(Root::clone(root)),
            Effect::Delete { domain, time_ms, runs } => {
                runs.iter().for_each(|run| self.delete(key, *domain, *time_ms, run))
            }
            Effect::DropUnfinished(number) => self.drop_unfinished(key, *number),
            Effect::Audit(event) => self.audit_events.add(AuditEvent::clone(event)),
            Effect::NoteJob { part, time_ms } => self.jobs.add(JobPart::clone(part), *time_ms),
            Effect::EndJob { name, domain } => self.jobs.end(name, *domain, key),
        }
    }

    pub(crate) fn remember(&mut self, key: &Key, answer: &Answer) -> Result<Option<Root>> {
        let reply = answer.reply.clone().map(|named| match named? {
            Named::Version(number) => self.versions_of(key).get(&number).cloned(),
            Named::Unfinished(number) => self.unfinished.get(&(key.clone(), number)).cloned(),
        });
        self.requests.remember(key, answer, reply.clone());
        reply
    }

    fn put_version(&mut self, mut root: Root) {
        let history = self.history_to_fill(&mut root);
        let old = history.live.get(&root.version).cloned();
        history.last = history.last.max(root.version);
        history.live.insert(root.clone());
        match old {
            Some(old) => self.count(&old, -1),
            None => {
                self.unbury(&root);
                self.note_change(&root, 1);
            }
        }
        self.count(&root, 1);
    }

    /// The history that `root` is about to join. Its versions come to share one copy of their key, and of their series.
    pub(super) fn history_to_fill(&mut self, root: &mut Root) -> &mut History {
        self.keys.extend(self.emptied.remove_with_key(&root.key));
        if let Some((shared, _)) = self.keys.get_key_value(&root.key) {
            root.key = shared.clone();
        }
        let history = self.keys.entry(root.key.clone()).or_default();
        let known = history.live.values().next_back().map_or_else(|| root.key.clone().into(), |it| it.series.clone());
        if root.series == known {
            root.series = known;
        }
        history
    }

    fn delete(&mut self, key: &Key, domain: Domain, time_ms: u64, run: &DeletedRun) {
        let versions = self.versions_of(key).clone();
        for root in versions.range(run.first..=run.last).filter(|root| root.domain == domain) {
            self.keys.get_mut(key).into_iter().for_each(|history| history.live.remove(root.version));
            self.count(root, -1);
            self.note_change(root, -1);
            run.burial.inspect(|burial| self.bury(root, time_ms, *burial));
        }
        if self.keys.get(key).is_some_and(|history| history.live.is_empty()) {
            self.emptied.extend(self.keys.remove_with_key(key));
        }
    }

    fn put_unfinished(&mut self, root: &Root) {
        self.drop_unfinished(&root.key, root.version);
        self.last_unfinished = self.last_unfinished.max(root.version);
        self.unfinished.insert((root.key.clone(), root.version), root.clone());
        self.count(root, 1);
        self.note_change(root, 1);
    }

    fn drop_unfinished(&mut self, key: &Key, number: Version) {
        if let Some(root) = self.unfinished.remove(&(key.clone(), number)) {
            self.count(&root, -1);
            self.note_change(&root, -1);
        }
    }
}
