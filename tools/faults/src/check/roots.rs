//! P2: each key behaves like one copy, and each root request is applied at most once.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::{Deletion, Error, Version};

use super::{
    Report, Rule,
    linear::{self, Action, Change, Step},
};
use crate::record::{Entry, Event, Id, Locks, NEVER, SeenRoot, SentRoot, Time};

/// The time in which a root was certainly live: from when it was first seen until a deletion of it was first sent.
pub struct Life<'a> {
    pub root: &'a SeenRoot,
    pub from: Time,
    pub until: Time,
}

/// All attempts that bore one id.
struct Request<'a> {
    sent: &'a SentRoot,
    entry: usize,
    start: Time,
    acknowledged: Time,
    /// Every attempt had a final refusal, or the last was told that none was applied. So it must have had no effect.
    is_refused: bool,
    /// It was refused for the state of its key, after which no attempt may take effect.
    refusal: Option<Step>,
}

impl Request<'_> {
    fn may_have_acted(&self) -> bool {
        !self.is_refused && self.refusal.is_none()
    }
}

/// What an error says of the key, if it is one that the state of a key can be the reason for.
pub fn refusal(sent: &SentRoot, error: &Error) -> Option<Action> {
    match (error, sent.locks) {
        (Error::Conflict, _) => sent.only_if.map(Action::Conflict),
        (Error::Denied(_), _) => sent.delete.map(Action::Locked),
        (Error::NotFound(_), Some(Locks::Old(version))) => Some(Action::Has(version, false)),
        _ => None,
    }
}

#[derive(Default)]
struct History<'a> {
    requests: BTreeMap<Id, Request<'a>>,
    /// Each version as it was first seen, with the entry in which it was.
    versions: BTreeMap<Version, (&'a SeenRoot, usize)>,
    reads: Vec<Step>,
}

pub fn check<'a>(entries: &'a [Entry], report: &mut Report) -> Vec<Life<'a>> {
    let mut keys: BTreeMap<&str, History> = BTreeMap::new();
    let mut by_end: Vec<_> = entries.iter().enumerate().collect();
    by_end.sort_by_key(|(_, entry)| entry.end);
    for &(index, entry) in &by_end {
        for root in roots_in(&entry.event) {
            let (first, _) = *keys.entry(&root.key).or_default().versions.entry(root.version).or_insert((root, index));
            if first != root {
                report.add(Rule::Roots, index, format!("one version is both {first:?} and {root:?}"));
            }
        }
        match &entry.event {
            Event::WriteRoot { request, answer } => {
                keys.entry(&request.key).or_default().add_attempt(request, answer, index, entry, report);
            }
            Event::LookUp { key, version, answer } => {
                let found = match answer {
                    Ok(root) if root.key == *key && version.is_none_or(|asked| asked == root.version) => {
                        Some(root.version)
                    }
                    Ok(root) => {
                        report.add(Rule::Roots, index, format!("asked for {key} {version:?}, and got {root:?}"));
                        continue;
                    }
                    Err(Error::NotFound(_)) => None,
                    Err(_) => continue,
                };
                let action = version.map_or(Action::Newest(found), |asked| Action::Has(asked, found.is_some()));
                let step = Step { start: entry.start, end: entry.end, action, entry: index };
                keys.entry(key).or_default().reads.push(step);
            }
            _ => {}
        }
    }
    // A listing also speaks of the keys that it leaves out, so it waits until all keys are known.
    for (index, entry) in by_end {
        if let Event::List { prefix, answer: Ok(roots) } = &entry.event {
            add_listing(&mut keys, prefix, roots, index, entry, report);
        }
    }

    let mut lives = Vec::new();
    for (key, history) in keys {
        lives.extend(history.lives(entries));
        if let Err(stuck) = linear::search(history.steps(entries, report)) {
            let (action, live) = (&stuck.step.action, &stuck.live);
            let result = if stuck.gave_up { "the search gave up before it explained" } else { "no order explains" };
            report.add(Rule::Roots, stuck.step.entry, format!("{key}: {result} {action:?}; live were {live:?}"));
        }
    }
    lives
}

fn roots_in(event: &Event) -> Vec<&SeenRoot> {
    match event {
        Event::WriteRoot { answer: Ok(Some(root)), .. } | Event::LookUp { answer: Ok(root), .. } => vec![root],
        Event::List { answer: Ok(roots), .. } => roots.iter().collect(),
        Event::Bases { answer: Ok(bases), .. } => bases.iter().map(|(root, _)| root).collect(),
        _ => Vec::new(),
    }
}

fn add_listing<'a>(
    keys: &mut BTreeMap<&'a str, History<'a>>,
    prefix: &'a str,
    roots: &[SeenRoot],
    index: usize,
    entry: &Entry,
    report: &mut Report,
) {
    let is_ordered = roots.is_sorted_by(|a, b| (&a.key, a.version) < (&b.key, b.version));
    if !is_ordered || roots.iter().any(|root| !root.key.starts_with(prefix)) {
        return report.add(Rule::Answers, index, format!("the listing of {prefix} is out of order or out of range"));
    }
    for (key, history) in keys.range_mut(prefix..).take_while(|(key, _)| key.starts_with(prefix)) {
        let listed = roots[roots.partition_point(|root| root.key.as_str() < *key)..].iter();
        let action = Action::All(listed.take_while(|root| root.key == *key).map(|root| root.version).collect());
        history.reads.push(Step { start: entry.start, end: entry.end, action, entry: index });
    }
}

impl SentRoot {
    fn makes(&self, root: &SeenRoot) -> bool {
        let is_same = |(top, tag): &(crate::record::Held, String)| top.id == root.top && *tag == root.tag;
        self.key == root.key && self.retain.as_ref().is_some_and(is_same)
    }

    fn is_answered_by(&self, root: Option<&SeenRoot>) -> bool {
        match (self.locks, root) {
            (Some(Locks::Old(version)), _) => root.is_some_and(|root| root.key == self.key && root.version == version),
            (_, Some(root)) => self.makes(root),
            (_, None) => self.retain.is_none(),
        }
    }
}

impl<'a> History<'a> {
    fn add_attempt(
        &mut self,
        sent: &'a SentRoot,
        answer: &Result<Option<SeenRoot>, Error>,
        index: usize,
        entry: &Entry,
        report: &mut Report,
    ) {
        let (start, end) = (entry.start, entry.end);
        let new = Request { sent, entry: index, start, acknowledged: NEVER, is_refused: true, refusal: None };
        let request = self.requests.entry(sent.id).or_insert(new);
        request.start = request.start.min(entry.start);
        request.is_refused &= answer.as_ref().is_err_and(|error| !error.is_retryable());
        request.is_refused |= matches!(answer, Err(Error::NeverApplied));
        match answer {
            Ok(root) => {
                request.acknowledged = request.acknowledged.min(end);
                if !sent.is_answered_by(root.as_ref()) {
                    report.add(Rule::Roots, index, format!("{sent:?} was answered with {root:?}"));
                }
            }
            Err(error) if request.refusal.is_none() => {
                request.refusal = refusal(sent, error).map(|action| Step { start, end, action, entry: index });
            }
            Err(_) => {}
        }
    }

    fn lives(&self, entries: &[Entry]) -> Vec<Life<'a>> {
        // When each version was first named, alone or as the highest of many.
        let (mut only, mut through) = (BTreeMap::new(), BTreeMap::new());
        for request in self.requests.values().filter(|request| request.may_have_acted()) {
            let first = match request.sent.delete {
                Some(Deletion::Only(version)) => only.entry(version).or_insert(NEVER),
                Some(Deletion::Through(version)) => through.entry(version).or_insert(NEVER),
                None | Some(Deletion::Unfinished(_)) => continue,
            };
            *first = request.start.min(*first);
        }
        let (mut lives, mut from_above) = (Vec::new(), NEVER);
        for (version, &(root, seen)) in self.versions.iter().rev() {
            from_above = through.split_off(version).into_values().fold(from_above, Time::min);
            let until = only.get(version).map_or(from_above, |&named| from_above.min(named));
            lives.push(Life { root, from: entries[seen].end, until });
        }
        lives
    }

    fn steps(self, entries: &[Entry], report: &mut Report) -> Vec<Step> {
        let mut by_tag: BTreeMap<&str, Vec<_>> = BTreeMap::new();
        for &(root, seen) in self.versions.values() {
            by_tag.entry(&root.tag).or_default().push((root, seen));
        }
        let (mut steps, mut explained) = (self.reads, BTreeSet::new());
        for request in self.requests.values() {
            if let Some(refusal) = &request.refusal {
                // An earlier attempt may have been the one that was refused.
                steps.push(Step { start: request.start, ..refusal.clone() });
                if request.acknowledged != NEVER {
                    report.add(Rule::Roots, refusal.entry, format!("{:?} was both done and refused", request.sent));
                }
            }
            if request.is_refused && request.acknowledged != NEVER {
                report.add(Rule::Roots, request.entry, format!("{:?} was both done and never applied", request.sent));
            }
            if !request.may_have_acted() {
                continue;
            }
            let tagged = request.sent.retain.as_ref().and_then(|(_, tag)| by_tag.get(tag.as_str()));
            let made = tagged.into_iter().flatten().find(|(root, _)| request.sent.makes(root));
            // If nobody ever saw its version, then only its deletion can have shown.
            let adds = made.map(|(root, _)| root.version).filter(|version| explained.insert(*version));
            let seen = made.filter(|_| adds.is_some()).map_or(NEVER, |&(_, seen)| entries[seen].end);
            let locks = request.sent.locks.and_then(|locks| match locks {
                Locks::New => adds,
                Locks::Old(version) => Some(version),
            });
            let action =
                Action::Change(Change { adds, deletes: request.sent.delete, locks, only_if: request.sent.only_if });
            steps.push(Step {
                start: request.start,
                end: request.acknowledged.min(seen),
                action,
                entry: request.entry,
            });
        }
        for (root, seen) in self.versions.values().filter(|(root, _)| !explained.contains(&root.version)) {
            report.add(Rule::Roots, *seen, format!("{root:?} was never asked for, was refused, or was made twice"));
        }
        steps
    }
}
