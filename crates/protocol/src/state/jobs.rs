//! A supernode's part of the record of [jobs](gridvault_api::Job): their latest backups, and the runs that made none.
//!
//! The record that writes a root also notes it here, so a backup pays no call for that. A job whose keys have dates has
//! a part in each supernode that has had one of them, and [`crate::last_night`] puts the parts together.

use std::{sync::Arc, time::Duration};

use gridvault_api::{Backup, Error, Expectation, Facts, JobRecord, Key, Kind, Level, Result, Root, Run, Serial};
use gridvault_block::{Address, Domain};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use super::{ADMIN_ADDRESS, SiteChange, SiteTable};
use crate::{prefix::Prefix, usage::is_a_backup};

/// Some 400 jobs with short keys. Beyond this, those that a token has used least lately become one, its [`OTHERS`].
const TOKEN_BYTES: u64 = 128 << 10;
const OTHERS: &str = "* (too many jobs to name)";
/// Some 200,000 parts. An abandonment fetches them in one message, beside the tokens.
const MAX_SALVAGED_BYTES: usize = 24 << 20;
/// The newest, the one that it is compared with, and one to show that this was not the job's first.
const BACKUPS_KEPT: usize = 3;
/// What is dated further ahead than this was dated by wrong clocks.
const CLOCK_SLACK_MS: u64 = 3_600_000;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JobId {
    /// Its [series](gridvault_api::Series), unless a policy joins its keys with others.
    pub name: Arc<str>,
    pub domain: Domain,
    pub token: Serial,
}

/// Something that is known of a job. Parts can be added up in any order, and any number of times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobPart {
    pub id: JobId,
    /// The address of its latest key, with which it stays in a split.
    pub home: Address,
    /// The newest first.
    #[serde(with = "crate::stored::backups")]
    pub backups: Vec<Backup>,
    pub run: Option<Run>,
    /// When the job was first heard of.
    pub first_ms: u64,
    /// An administrator has said that the job has ended, if nothing is heard of it after this time.
    pub dismissed_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobChange {
    Add(JobPart),
    /// It is refused unless the token's expectation is still that of `was_set_ms`, so a late copy undoes nothing.
    Expect {
        token: Serial,
        every: Option<Duration>,
        was_set_ms: u64,
    },
    /// What another site knows. Unlike in `Add`, its backups do not end a run of this site.
    Copy(JobPart),
    Site(SiteChange),
}

impl JobChange {
    /// About what it takes in a map.
    pub fn bytes(&self) -> usize {
        postcard::experimental::serialized_size(self).unwrap_or(0)
    }

    /// The level that a log must have taken before it may have this change.
    pub fn level(&self) -> Level {
        if let Self::Site(SiteChange::Follow(_)) = self { Level::THIRTEEN } else { Level::FIRST }
    }

    /// The address whose supernode takes the change.
    pub fn home(&self) -> Address {
        if let Self::Add(part) | Self::Copy(part) = self { part.home } else { ADMIN_ADDRESS }
    }
}

impl From<JobRecord> for JobPart {
    fn from(JobRecord { token, domain, name, home, mut backups, run, first_ms, dismissed_ms }: JobRecord) -> Self {
        backups.truncate(BACKUPS_KEPT);
        Self { id: JobId { name: name.into(), domain, token }, home, backups, run, first_ms, dismissed_ms }
    }
}

impl From<JobPart> for JobRecord {
    fn from(JobPart { id, home, backups, run, first_ms, dismissed_ms }: JobPart) -> Self {
        Self {
            token: id.token,
            domain: id.domain,
            name: id.name.to_string(),
            home,
            backups,
            run,
            first_ms,
            dismissed_ms,
        }
    }
}

impl JobPart {
    pub fn blank(id: JobId, home: Address) -> Self {
        Self { id, home, backups: Vec::new(), run: None, first_ms: u64::MAX, dismissed_ms: 0 }
    }

    pub fn of_run(id: JobId, home: Address, run: Run) -> Self {
        Self { first_ms: run.began_ms, run: Some(run), ..Self::blank(id, home) }
    }

    /// What a new root says of its job, if it is a backup. `joint` is that job's name, if a policy joins its key with others.
    pub(super) fn of_backup(root: &Root, joint: Option<&str>) -> Option<Self> {
        (is_a_backup(root) && !root.is_a_record() && !root.is_delete_marker() && !is_less_than_a_snapshot(root)).then(
            || {
                let mut part = Self::of_root(root);
                part.id.name = joint.map_or(part.id.name, Arc::from);
                part
            },
        )
    }

    pub(crate) fn of_root(root: &Root) -> Self {
        let (id, home) =
            (JobId { name: root.series.as_str().into(), domain: root.domain, token: root.token }, root.key.address());
        let Root { time_ms, version, began_ms, bytes, .. } = *root;
        if root.is_incomplete() || root.facts.doubt.is_some() {
            let why = root.facts.doubt.map_or("is incomplete".into(), |doubt| format!("is in doubt: {doubt}"));
            let failure = Some(format!("version {version} {why}"));
            return Self::of_run(id, home, Run { heard_ms: time_ms, failure, began_ms });
        }
        let Facts { new_percent, is_unproved, .. } = root.facts;
        let backups = vec![Backup { time_ms, version, began_ms, bytes, new_percent, is_unproved }];
        Self { backups, first_ms: began_ms, ..Self::blank(id, home) }
    }

    /// When the job was last heard of.
    pub fn heard_ms(&self) -> u64 {
        let of_backups = self.backups.iter().map(|backup| backup.time_ms);
        of_backups.chain(self.run.as_ref().map(|run| run.heard_ms)).max().unwrap_or(0)
    }

    /// A part that dismisses all that this one tells.
    pub(super) fn dismissal(&self) -> Self {
        Self { dismissed_ms: self.used_ms(), ..Self::blank(self.id.clone(), self.home) }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.backups.extend(&other.backups);
        self.backups.sort_unstable_by(|a, b| b.cmp(a));
        self.backups.dedup();
        self.backups.truncate(BACKUPS_KEPT);
        self.run = self.run.take().max(other.run.clone());
        self.first_ms = self.first_ms.min(other.first_ms);
        self.dismissed_ms = self.dismissed_ms.max(other.dismissed_ms);
    }

    /// Leaves out what wrong clocks have dated ahead, since it would hide all that happens until then.
    pub fn as_of(&self, now_ms: u64) -> Self {
        let (mut part, latest_ms) = (self.clone(), now_ms.saturating_add(CLOCK_SLACK_MS));
        part.backups.retain(|backup| backup.time_ms <= latest_ms);
        part.run.take_if(|run| run.heard_ms > latest_ms);
        part.dismissed_ms = if part.dismissed_ms > latest_ms { 0 } else { part.dismissed_ms };
        part
    }

    /// Its latest backup is lost with its supernode, so the job has failed until it makes another.
    fn abandoned(&self) -> Self {
        let failure = Some("its last backup was lost when a supernode was abandoned".into());
        let lost = self.backups.first().map(|last| Run { heard_ms: last.time_ms, failure, began_ms: last.began_ms });
        Self { run: self.run.clone().max(lost), ..self.clone() }
    }

    /// Keeps what makes a job overdue or failed, but not its name.
    fn among_others(&self) -> Self {
        let backups = Vec::from_iter(self.backups.first().map(|last| Backup { new_percent: None, ..*last }));
        Self { id: JobId { name: OTHERS.into(), ..self.id.clone() }, backups, dismissed_ms: 0, ..self.clone() }
    }

    pub(crate) fn used_ms(&self) -> u64 {
        self.heard_ms().max(self.dismissed_ms)
    }

    fn bytes(&self) -> u64 {
        let failure = self.run.as_ref().and_then(|run| run.failure.as_ref());
        (288 + self.id.name.len() + failure.map_or(0, String::len)) as u64
    }
}

/// Whether this is one of the objects that restic also writes in a run that fails, or that only checks or prunes. It ends each
/// backup with one under `snapshots/`.
fn is_less_than_a_snapshot(root: &Root) -> bool {
    let mut parts = root.key.as_str().rsplit('/');
    let [name, folder, above] = [(); 3].map(|()| parts.next().unwrap_or_default());
    matches!(root.facts.kind, Kind::Object | Kind::NullObject)
        && name.len() == 64
        && name.bytes().all(|digit| digit.is_ascii_hexdigit())
        && (["locks", "index", "keys"].contains(&folder) && !above.is_empty()
            || above == "data" && folder == &name[..2])
}

/// A checkpoint stores these as rows.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Jobs {
    parts: OrdMap<JobId, Arc<JobPart>>,
    by_age: OrdSet<(Serial, u64, Domain, Arc<str>)>,
    token_bytes: OrdMap<Serial, u64>,
    /// Empty except in the supernode that keeps the tokens.
    pub expectations: OrdMap<Serial, Expectation>,
    /// Likewise.
    pub sites: SiteTable,
    /// See [`crate::manifest::Record::RecallJobs`].
    pub are_recalled: bool,
}

impl Jobs {
    pub fn parts(&self) -> impl Iterator<Item = &Arc<JobPart>> {
        self.parts.values()
    }

    pub(super) fn into_parts(self) -> impl Iterator<Item = Arc<JobPart>> {
        self.parts.into_iter().map(|(_, part)| part)
    }

    /// Returns false for a copy of a change of expectation that has been made.
    pub(super) fn change(&mut self, change: &JobChange, time_ms: u64) -> Result<bool> {
        match *change {
            JobChange::Add(ref part) => self.add(part.clone(), time_ms),
            JobChange::Copy(ref part) => {
                let mut part = part.as_of(time_ms);
                self.remove(&part.id).inspect(|old| part.absorb(&old.as_of(time_ms)));
                self.add(part, time_ms);
            }
            JobChange::Site(ref change) => self.sites.change(change, time_ms),
            JobChange::Expect { token, every, was_set_ms } => {
                let old = self.expectations.get(&token).copied().unwrap_or_default();
                if old.set_ms != was_set_ms {
                    let raced = || Error::Invalid("somebody else has just changed what is expected of it".into());
                    return (old.every == every).then_some(false).ok_or_else(raced);
                }
                let set_ms = time_ms.max(was_set_ms.saturating_add(1));
                self.expectations.insert(token, Expectation { every, set_ms });
            }
        }
        Ok(true)
    }

    pub(crate) fn has(&self, id: &JobId) -> bool {
        self.parts.contains_key(id)
    }

    /// The changes that would carry these jobs through an abandonment: the schedules and twins, and then the parts that were used
    /// least lately.
    pub fn as_changes(&self) -> Vec<JobChange> {
        let expected = self.expectations.iter().filter(|(_, it)| it.every.is_some());
        let expected = expected.map(|(&token, it)| JobChange::Expect { token, every: it.every, was_set_ms: 0 });
        let expected = expected.chain(self.sites.pairs().map(JobChange::Site));
        let mut parts = Vec::from_iter(self.parts());
        // A job whose keys vary has parts in other supernodes too.
        parts.sort_by_key(|part| (part.id.name.contains('*'), part.used_ms()));
        let mut bytes = 0;
        let fits = |change: &JobChange| {
            bytes += change.bytes();
            bytes <= MAX_SALVAGED_BYTES
        };
        expected.chain(parts.into_iter().map(|part| JobChange::Add(part.abandoned()))).take_while(fits).collect()
    }

    /// Those parts of a job whose latest key is `key`.
    pub(super) fn ending(&self, name: &str, domain: Domain, key: &Key) -> impl Iterator<Item = &JobPart> {
        let (id, home) = (|number| JobId { name: name.into(), domain, token: Serial(number) }, key.address());
        self.parts.range(id(0)..=id(u32::MAX)).map(|(_, part)| &**part).filter(move |part| part.home == home)
    }

    /// Drops the parts that are [`Self::ending`].
    pub(super) fn end(&mut self, name: &str, domain: Domain, key: &Key) {
        let gone = Vec::from_iter(self.ending(name, domain, key).map(|part| part.id.clone()));
        gone.iter().for_each(|id| drop(self.remove(id)));
    }

    pub(crate) fn add(&mut self, mut part: JobPart, now_ms: u64) {
        if let Some(old) = self.remove(&part.id) {
            let mut old = old.as_of(now_ms);
            // The order of the log says that this run is over, whatever the clocks say.
            old.run.take_if(|_| !part.backups.is_empty());
            part.absorb(&old);
        }
        let token = part.id.token;
        self.insert(part.into());
        while self.token_bytes.get(&token).is_some_and(|bytes| *bytes > TOKEN_BYTES) {
            let own = || self.by_age.range((token, 0, Domain(0), "".into())..).take_while(|it| it.0 == token);
            // An administrator has others in each domain, and in the end those must go too.
            let Some((_, _, domain, name)) = own().find(|it| *it.3 != *OTHERS).or(own().next()).cloned() else {
                return;
            };
            let gone = self.remove(&JobId { name, domain, token });
            if let Some(gone) = gone.filter(|it| *it.id.name != *OTHERS && it.dismissed_ms < it.heard_ms()) {
                let mut others = gone.among_others();
                self.remove(&others.id).inspect(|earlier| others.absorb(earlier));
                self.insert(others.into());
            }
        }
    }

    pub(super) fn insert(&mut self, part: Arc<JobPart>) {
        self.remove(&part.id);
        let JobId { name, domain, token } = part.id.clone();
        *self.token_bytes.entry(token).or_default() += part.bytes();
        self.by_age.insert((token, part.used_ms(), domain, name));
        self.parts.insert(part.id.clone(), part);
    }

    fn remove(&mut self, id: &JobId) -> Option<Arc<JobPart>> {
        let part = self.parts.remove(id)?;
        self.by_age.remove(&(id.token, part.used_ms(), id.domain, id.name.clone()));
        let left = self.token_bytes.remove(&id.token).map(|bytes| bytes - part.bytes());
        self.token_bytes.extend(left.filter(|bytes| *bytes > 0).map(|bytes| (id.token, bytes)));
        Some(part)
    }

    pub(super) fn narrow(&mut self, prefix: Prefix) {
        let whole = std::mem::take(self);
        self.are_recalled = whole.are_recalled;
        if prefix.contains(&ADMIN_ADDRESS) {
            (self.expectations, self.sites) = (whole.expectations.clone(), whole.sites.clone());
        }
        whole.into_parts().filter(|part| prefix.contains(&part.home)).for_each(|part| self.insert(part));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        migrate::recall_jobs,
        state::{Roots, State, roots::Effect},
    };

    impl Jobs {
        fn note_root(&mut self, root: &Root, joint: Option<&str>, now_ms: u64) {
            self.add(JobPart::of_backup(root, joint).unwrap(), now_ms);
        }
    }

    #[test]
    fn joined_keys_push_out_no_job_and_versions_from_before_the_record_make_jobs() {
        let root = |key: &str, time_ms| Root { time_ms, began_ms: time_ms, ..Root::blank(key.parse().unwrap()) };
        let mut jobs = Jobs::default();
        jobs.note_root(&root("dump", 10), None, 10);
        (20..2000)
            .for_each(|time_ms| jobs.note_root(&root(&format!("wal/{time_ms}"), time_ms), Some("wal/*"), time_ms));
        let mut roots = Roots::default();
        for old in [root("dump", 1), root("stopped", 2), root("wal/20", 20)] {
            roots.take_effect(&old.key.clone(), &Effect::Put(old.into()));
        }
        roots.jobs = jobs;
        recall_jobs(&mut roots);
        let known = Vec::from_iter(roots.jobs.parts().map(|part| (&*part.id.name, part.heard_ms())));
        assert_eq!(known, [("dump", 10), ("stopped", 2), ("wal/*", 1999)]);
    }

    #[test]
    fn a_flood_of_keys_pushes_out_only_its_own_and_the_rest_outlasts_checkpoints_and_splits() {
        let mut state = State::default();
        for number in 0..2000 {
            let (token, blank) = (Serial(number.min(1)), Root::blank(format!("k{number}").parse().unwrap()));
            state.roots.jobs.note_root(&Root { token, time_ms: number.into(), ..blank }, None, number.into());
        }
        let expect = JobChange::Expect { token: Serial(1), every: Some(Duration::MAX), was_set_ms: 0 };
        assert_eq!(state.roots.jobs.change(&expect, 7), Ok(true));
        let jobs = state.roots.jobs.clone();
        let has = |name: &str| jobs.parts().any(|part| *part.id.name == *name);
        assert!(has("k0") && !has("k1") && has("k1999") && has(OTHERS) && jobs.token_bytes[&Serial(1)] <= TOKEN_BYTES);

        state.take_rows().for_each(|row| state.restore(row));
        assert_eq!(state.roots.jobs, jobs);
        let [low, high] = Prefix::ALL.children().unwrap().map(|half| state.clone().narrowed(half).roots.jobs);
        assert_eq!(low.parts.len() + high.parts.len(), jobs.parts.len());
        assert_eq!((low.expectations, high.expectations.len()), (jobs.expectations, 0));
    }
}
