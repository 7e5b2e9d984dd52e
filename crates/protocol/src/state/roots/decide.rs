//! The rules of root requests. Only a leader follows them: it [decides](Roots::decide) each request at its place in a
//! batch, and the log holds the [`Decision`]. So a change here alters what no log means.

use std::{sync::Arc, time::Duration};

use gridvault_api::{
    Act, Action, Amendment, AuditEvent, AuditEventId, Deletion, Displacement, Error, Facts, Grant, Kind, Result,
    Retention, Role, Root, RootRequest, Serial, Series, Until, Version, expiry::PROBATION, precedence::last_rival,
};
use gridvault_block::{Epoch, Salt};

use super::{
    Roots, copies,
    effects::{Answer, Decision, DeletedRun, Effect, Named},
    tombstones::Burial,
};
use crate::{
    limits::MAX_PROPOSAL_BYTES,
    state::{JobPart, Outcome, Requests, requests::weight},
};

/// A run takes under 32 bytes of a record (R19).
const MAX_DELETED_RUNS: usize = MAX_PROPOSAL_BYTES / 32;
/// Commits of one machine that were made within so long of each other may land in either order.
const AT_ONCE_WITHIN_MS: u64 = 1000;
/// How many of a key's last versions a commit is compared with, so that its cost does not grow with the key.
const MAX_OVERTAKERS: usize = 64;

/// What a leader knows of a request besides its content: who sent it, when, and what the map says.
#[derive(Clone, Debug)]
pub struct Stamp {
    pub by: Arc<Grant>,
    /// The salt of the request's tree, which is one of those of that grant's domain.
    pub salt: Salt,
    /// The time by the leader's clock, unless that clock is far from its peers'.
    pub time_ms: u64,
    /// A new version's age counts from this, if it is after `time_ms`, as it is while the wall clocks are behind.
    pub arrived_ms: u64,
    /// The time by the clocks of most peers, so that one wrong clock cannot expire a lock. Set only for requests that
    /// involve a lock.
    pub agreed_ms: Option<u64>,
    /// A copy from this grid is one of its own versions, which a sync has returned.
    pub grid: u64,
    /// The name of the key's job, if a policy joins it with other keys.
    pub joint_job: Option<String>,
}

impl Default for Stamp {
    fn default() -> Self {
        let (by, salt) = (Grant::founder().into(), Salt::default());
        Self { by, salt, time_ms: 0, arrived_ms: 0, agreed_ms: None, grid: 0, joint_job: None }
    }
}

impl Stamp {
    /// The time by which locks are judged. With no agreed time, every lock stands.
    fn lock_time_ms(&self) -> u64 {
        self.agreed_ms.unwrap_or(0)
    }

    /// The time at which a lock or a hold ends, or an error if the sender may not set one so long. A duration counts from
    /// the time that most peers agree on, so that one slow clock cannot shorten it.
    fn end_of(&self, until: Until) -> Result<u64> {
        let now_ms = self.agreed_ms.ok_or_else(|| Error::Invalid("a lock needs an agreed time".into()))?;
        let end_ms = until.end_ms(now_ms);
        self.by.may_lock_for(Duration::from_millis(end_ms.saturating_sub(now_ms))).map(|()| end_ms)
    }
}

impl Roots {
    /// Returns the decision to log, and the roots as it will leave them. It is valid only as the next change to these
    /// roots, in this `epoch`. `is_full` says whether any peer's disk is full.
    ///
    /// The error is an outcome to answer with, without logging anything. So a log grows only by what some token is
    /// charged for.
    pub fn decide(
        &self,
        request: &RootRequest,
        stamp: &Stamp,
        epoch: Epoch,
        is_full: bool,
    ) -> Result<(Decision, Self), Box<Outcome>> {
        let (key, by) = (&request.key, &*stamp.by);
        if let Some(outcome) = self.retry_or_expired(request, by, epoch) {
            return Err(outcome.into());
        }
        let first_doomed = self.versions_to_delete(by, request).next();
        let blank = || Draft { roots: self.clone(), effects: Vec::new(), thwarted: None, request, stamp };
        let (mut draft, reply) = match blank().complete() {
            Ok((draft, root)) => (draft, Ok(root)),
            Err(refusal) => {
                let (mut draft, Refusal { why, thwarted }) = (blank(), *refusal);
                thwarted.into_iter().for_each(|act| draft.audit(act));
                (draft, Err(why))
            }
        };
        let changed = reply.as_ref().is_ok_and(|root| root.is_some() || first_doomed.is_some());
        if !(changed && self.frees_space(by, request)) {
            self.requests.check_request_quota(by, changed, is_full).map_err(Outcome::Refused)?;
        }
        match (&reply, first_doomed) {
            (Ok(Some(root)), _) if request.retention().is_some() => draft.note_job(root),
            (Ok(_), Some(deleted)) => draft.end_job(deleted),
            _ => {}
        }
        // The larger of the request, and of its answer, which lies in memory and in checkpoints.
        let answer_bytes = reply.as_ref().ok().and_then(Option::as_ref).map_or(0, Root::variable_bytes);
        let bytes = weight(key, request.variable_bytes().max(answer_bytes));
        let reply = reply.map(|root| root.as_ref().map(Named::of));
        let answer = Answer { token: by.serial, id: request.id, epoch: request.epoch, changed, bytes, reply };
        let Draft { mut roots, effects, .. } = draft;
        drop(roots.remember(key, &answer));
        Ok((Decision { key: key.clone(), effects, answer }, roots))
    }

    /// Tells whether [`Self::decide`] would log the request. It tries only the one version that decides that, so its cost
    /// does not depend on how many versions the request names. Thousands of copies of a request may arrive before one is
    /// logged.
    pub fn screen_on_arrival(
        &self,
        request: &RootRequest,
        stamp: &Stamp,
        epoch: Epoch,
        is_full: bool,
    ) -> Result<(), Box<Outcome>> {
        let locked = self.first_locked(&stamp.by, request, stamp.lock_time_ms());
        let deciding = locked.or_else(|| self.versions_to_delete(&stamp.by, request).next()).map(Deletion::of);
        let mut narrowed = request.clone();
        if let Action::Delete(deletion) = &mut narrowed.action {
            *deletion = deciding.unwrap_or(*deletion);
        } else if let Some(retention) = narrowed.retention_mut() {
            retention.replaces = deciding;
        }
        self.decide(&narrowed, stamp, epoch, is_full).map(drop)
    }

    /// The outcome of a request that must not be decided, because it is a retry or has expired.
    fn retry_or_expired(&self, request: &RootRequest, by: &Grant, epoch: Epoch) -> Option<Outcome> {
        if let Some(answer) = self.requests.answer(&request.key, by.serial, request.id) {
            crate::mark("a retried root");
            return Some(answer.clone().into());
        }
        let receipt_honoured = request.retention().is_none_or(|retention| epoch.honours(retention.receipt.epoch));
        // A request from the far future would have to be remembered for ever.
        if !Requests::remembers(request.epoch, epoch) || request.epoch > epoch.next() {
            return Some(Outcome::Expired);
        }
        (!receipt_honoured || !epoch.honours(request.epoch)).then_some(Outcome::Refused(Error::NeverApplied))
    }

    /// Whether the request, if it succeeds, only deletes versions, or lifts a hold so that one can be deleted.
    pub fn frees_space(&self, by: &Grant, request: &RootRequest) -> bool {
        match &request.action {
            Action::Delete(_) | Action::Displace(_) => true,
            Action::Amend(amendment) | Action::ReleaseAndDelete(amendment) => {
                let root = self.look_up(by, &request.key, Some(amendment.version));
                amendment.held_until_ms == 0 && root.is_some_and(|root| root.held_until_ms > 0)
            }
            Action::Retain(_) | Action::Lock { .. } => false,
        }
    }
}

/// A decision in the making. Its roots change only by its effects, so a replay of those comes to the same.
struct Draft<'a> {
    roots: Roots,
    effects: Vec<Effect>,
    /// The deletion that a lock or a hold has stopped.
    thwarted: Option<Act>,
    request: &'a RootRequest,
    stamp: &'a Stamp,
}

/// All that is left of a request that is refused. Its draft is gone, with whatever effects that had.
struct Refusal {
    why: Error,
    thwarted: Option<Act>,
}

impl Draft<'_> {
    fn complete(mut self) -> Result<(Self, Option<Root>), Box<Refusal>> {
        match self.carry_out() {
            Ok(root) => Ok((self, root)),
            Err(why) => Err(Refusal { why, thwarted: self.thwarted }.into()),
        }
    }

    fn add(&mut self, effect: Effect) {
        self.roots.take_effect(&self.request.key, &effect);
        self.effects.push(effect);
    }

    fn put(&mut self, root: &Root) {
        self.add(Effect::Put(root.clone().into()));
    }

    fn look_up(&self, version: Option<Version>) -> Option<&Root> {
        self.roots.look_up(&self.stamp.by, &self.request.key, version)
    }

    fn carry_out(&mut self) -> Result<Option<Root>> {
        let (request, by) = (self.request, &*self.stamp.by);
        if let Some(why) = &request.refusal {
            return Err(Error::clone(why));
        }
        if request.only_if.is_some_and(|condition| !condition.holds(|version| self.look_up(version))) {
            return Err(Error::Conflict);
        }
        if !self.roots.frees_space(by, request) {
            self.roots.requests.check_change_quota(by, self.roots.bytes_of(by.serial))?;
        }
        match &request.action {
            Action::Retain(retention) => self.retain(retention).map(Some),
            Action::Delete(_) => self.delete().map(|()| None),
            Action::Displace(displacement) => self.displace(displacement).map(|()| None),
            Action::Lock { version, until } => self.extend_lock(*version, *until).map(Some),
            Action::Amend(amendment) => self.amend(amendment).map(Some),
            Action::ReleaseAndDelete(release) => self.release_and_delete(release).map(|()| None),
        }
    }

    fn retain(&mut self, retention: &Retention) -> Result<Root> {
        let mut root = self.new_root(retention)?;
        let (key, domain) = (root.key.clone(), root.domain);
        if let Some(there) = self.same_version(&root)? {
            crate::mark("a version that is copied twice");
            self.drop_predecessor_of(&root);
            return Ok(there);
        }
        if self.is_overtaken(&root) {
            crate::mark("a commit that a later one has overtaken");
            return Err(Error::Conflict);
        }
        self.delete()?;
        if root.is_unfinished() {
            let last_of_key = self.roots.unfinished_of(&key).next_back().map(|it| it.version);
            root.version = Version(self.roots.last_unfinished.max(last_of_key.unwrap_or_default()).0.saturating_add(1));
        }
        if let Some(origin) = &retention.facts.origin {
            let others = || self.roots.versions_of(&key).values().filter(|it| it.domain == domain);
            root = copies::as_copy(root, (origin, retention.neighbours), self.stamp.grid, others);
        }
        self.drop_predecessor_of(&root);
        self.put(&root);
        let Root { version, held_until_ms: until_ms, .. } = root;
        if key.configured_bucket().is_some() && !root.is_unfinished() {
            self.audit(Act::Configured { key: key.clone(), domain, version });
        }
        if until_ms > 0 {
            self.audit(Act::Held { key, domain, version, until_ms });
        }
        Ok(root)
    }

    /// R2: whether the machine that made `new` has made a later version of the key while `new` was on its way. Its client may
    /// have given up long ago. One that still waits makes a new request.
    fn is_overtaken(&self, new: &Root) -> bool {
        let is_a_backup = matches!(new.facts.kind, Kind::Stream | Kind::Directory) && !new.is_unfinished();
        let Some(order) = new.facts.order.filter(|it| it.boot != 0 && is_a_backup && !new.is_copy()) else {
            return false;
        };
        let versions = self.roots.versions_of(&new.key).range(Version(0)..=Version(u64::MAX)).rev();
        // A virtual machine that is set back keeps its boot and counts again, so the dates must agree.
        let meanwhile = versions.take(MAX_OVERTAKERS).filter(|it| (new.began_ms..=new.time_ms).contains(&it.time_ms));
        let mut orders = meanwhile.filter(|it| it.domain == new.domain).filter_map(|it| it.facts.order);
        orders.any(|it| it.boot == order.boot && it.uptime_ms.saturating_sub(order.uptime_ms) > AT_ONCE_WITHIN_MS)
    }

    /// The root as it is if it becomes its key's newest version.
    fn new_root(&self, retention: &Retention) -> Result<Root> {
        let (key, stamp, Retention { receipt, facts, .. }) = (&self.request.key, self.stamp, retention);
        let is_copy = facts.origin.is_some();
        let locked_until_ms = retention.lock.map_or(Ok(0), |until| stamp.end_of(until))?;
        let held_until_ms = match retention.held_until_ms {
            // A copy keeps even a legal hold, which has no end. An administrator can lift it.
            time_ms if time_ms == 0 || is_copy => time_ms,
            time_ms => stamp.end_of(Until::At { time_ms })?,
        };
        let has_returned =
            facts.origin.as_ref().is_some_and(|it| self.roots.is_a_deleted_original(key, receipt.domain, it.id));
        Ok(Root {
            key: key.clone(),
            series: retention.series.clone().unwrap_or_else(|| Series::of(key, facts.kind)),
            version: Version(self.roots.last_version(key).0.saturating_add(1)),
            id: self.request.version_id(stamp.by.serial),
            address: receipt.address,
            bytes: receipt.subtree.bytes,
            time_ms: stamp.time_ms,
            began_ms: retention.began.map_or(stamp.time_ms, |began| began.time_ms),
            facts: Facts {
                has_deltas: receipt.subtree.height.has_deltas(),
                is_disowned: facts.is_disowned && is_copy,
                is_unproved: facts.is_unproved || has_returned,
                awaits_source: facts.awaits_source && is_copy,
                ..facts.clone()
            },
            metadata: retention.metadata.clone(),
            annotation: retention.annotation.clone(),
            domain: receipt.domain,
            salt: stamp.salt,
            token: stamp.by.serial,
            by_append: stamp.by.role < Role::Write,
            locked_until_ms,
            held_until_ms,
            has_own_hold: held_until_ms > 0 && !is_copy,
            was_locked_later: false,
            was_locked_on_arrival: locked_until_ms > 0,
            arrived_ms: stamp.time_ms.max(stamp.arrived_ms),
            behind: None,
        })
    }

    /// If `new` is a copy, the version that has its id already. Fails if no such copy may be made.
    fn same_version(&self, new: &Root) -> Result<Option<Root>> {
        let Some(origin) = &new.facts.origin else { return Ok(None) };
        let others = || self.roots.versions_of(&new.key).values().filter(|root| root.domain == new.domain);
        match others().rfind(|root| root.id == origin.id) {
            Some(root) if root.address != new.address => {
                Err(Error::Invalid(format!("version {} has the same id, and other content", root.version)))
            }
            // A copied record could turn off the versioning of a bucket that is in use here.
            None if new.key.is_reserved() && others().any(|root| !root.is_copy()) => {
                Err(Error::Denied("this bucket has settings of its own here".into()))
            }
            same => Ok(same.cloned()),
        }
    }

    /// Drops the unfinished root that the writer of `new` has left. So a token has one at most, for each key and domain.
    fn drop_predecessor_of(&mut self, new: &Root) {
        let old = self.roots.unfinished_of(&new.key).find(|old| (old.token, old.domain) == (new.token, new.domain));
        if let Some(number) = old.map(|old| old.version) {
            self.add(Effect::DropUnfinished(number));
        }
    }

    fn displace(&mut self, displacement: &Displacement) -> Result<()> {
        let (key, by) = (&self.request.key, &*self.stamp.by);
        if displacement.successors.iter().any(|name| self.roots.find(by, key, name).is_none()) {
            crate::mark("a deletion whose successor is gone");
            return Err(Error::Conflict);
        }
        if displacement.ignores_proof {
            self.roots.check_proof(by.domain, key, &displacement.successors)?;
        }
        self.check_markers(displacement)?;
        self.delete()
    }

    /// R24: no deleter brings a deleted object back. Only a mirror may, to follow its source in undoing that deletion, and
    /// it then names the version that is to show.
    fn check_markers(&self, displacement: &Displacement) -> Result<()> {
        let (key, by) = (&self.request.key, &*self.stamp.by);
        let doomed = Vec::from_iter(self.roots.versions_to_delete(by, self.request));
        let markers = doomed.iter().filter(|root| root.is_delete_marker());
        let Some(marker) = markers.max_by_key(|root| root.order()) else { return Ok(()) };
        let stays = |root: &&Root| {
            root.domain == by.domain && doomed.binary_search_by_key(&root.version, |it| it.version).is_err()
        };
        let top = self.roots.versions_of(key).older_than(Version(u64::MAX)).find(stays);
        let uncovered = top.filter(|top| top.order() < marker.order() && !top.is_delete_marker());
        match uncovered.filter(|top| !(displacement.is_copied && displacement.successors.contains(&top.name()))) {
            Some(top) => Err(Error::Denied(format!(
                "version {} is a delete marker, and must stay for as long as it hides version {}",
                marker.version, top.version
            ))),
            None => Ok(()),
        }
    }

    /// Deletes a version in spite of its hold. If its lock forbids that, the hold stays too.
    fn release_and_delete(&mut self, release: &Amendment) -> Result<()> {
        let locked = self.look_up(Some(release.version)).filter(|it| it.locked_until_ms > self.stamp.lock_time_ms());
        if let Some(locked) = locked.map(|root| Root { held_until_ms: 0, ..root.clone() }) {
            return Err(self.thwarted_by(&locked));
        }
        self.amend(release)?;
        self.delete()
    }

    fn thwarted_by(&mut self, locked: &Root) -> Error {
        self.thwarted = Some(Act::Thwarted { key: locked.key.clone(), domain: locked.domain, version: locked.version });
        locked.refusal()
    }

    /// Deletes the versions that the request names, if it names any.
    fn delete(&mut self) -> Result<()> {
        let (request, by, before) = (self.request, &*self.stamp.by, self.roots.clone());
        if let Some(locked) = before.first_locked(by, request, self.stamp.lock_time_ms()) {
            return Err(self.thwarted_by(locked));
        }
        let doomed = Vec::from_iter(before.versions_to_delete(by, request));
        let Some(&first) = doomed.first() else { return Ok(()) };
        if first.is_unfinished() {
            if first.token != by.serial {
                by.require(Role::Write, "free what another token has left unfinished")?;
            }
            self.add(Effect::DropUnfinished(first.version));
            return Ok(());
        }
        if request.displacement().is_some_and(|it| !it.is_copied) {
            self.check_rivals(&doomed)?;
        }
        let runs = self.runs_of(&doomed);
        if runs.len() > MAX_DELETED_RUNS {
            return Err(Error::Invalid(
                "these are too many versions for one deletion; delete the older half first".into(),
            ));
        }
        self.add(Effect::Delete { domain: first.domain, time_ms: self.stamp.time_ms, runs });
        self.audit_deletion(&doomed);
        Ok(())
    }

    /// R23: no judge, however old its program, deletes what may be the newest version and leaves its rival.
    fn check_rivals(&self, doomed: &[&Root]) -> Result<()> {
        let stays = |root: &&Root| {
            root.domain == doomed[0].domain && doomed.binary_search_by_key(&root.version, |it| it.version).is_err()
        };
        let staying = Vec::from_iter(self.roots.versions_of(&self.request.key).values().filter(stays));
        match last_rival(doomed.iter().copied(), staying.into_iter()) {
            Some(rival) => Err(Error::Invalid(format!(
                "two grids have written this key, and version {} may be newer than all that would stay; first back the \
                 key up again, or remove the version that is not wanted",
                rival.version
            ))),
            None => Ok(()),
        }
    }

    /// `doomed` are versions of one domain, in the order of their numbers.
    fn runs_of(&self, doomed: &[&Root]) -> Vec<DeletedRun> {
        let live = self.roots.versions_of(&self.request.key);
        let are_one_run = |one: &&Root, next: &&Root| {
            let mut between = live.range(one.version..=next.version).filter(|root| root.domain == one.domain);
            one.version < next.version && self.burial_of(one) == self.burial_of(next) && between.nth(2).is_none()
        };
        let run = |run: &[&Root]| DeletedRun {
            first: run[0].version,
            last: run[run.len() - 1].version,
            burial: self.burial_of(run[0]),
        };
        doomed.chunk_by(are_one_run).map(run).collect()
    }

    /// How a deleted version is remembered (R23).
    fn burial_of(&self, root: &Root) -> Option<Burial> {
        let follows_its_original = self.request.displacement().is_some_and(|it| it.is_copied);
        // A version that a sync back has returned, and that is deleted again, is to be returned again.
        let as_original =
            follows_its_original || root.facts.origin.as_ref().is_none_or(|it| it.grid == self.stamp.grid);
        // A copy's probation begins later than its original's, so the original's counts twice.
        let is_recent = u128::from(self.stamp.time_ms.saturating_sub(root.arrived_ms)) < 2 * PROBATION.as_millis();
        // The revocation of a sync's token says nothing of the versions that it has passed on. A signed version has a
        // writer with a twin, whose copies await their source whatever its role.
        let is_suspect =
            root.facts.is_disowned || (root.by_append || root.facts.signature.is_some()) && !root.is_copy();
        // No other record is ever copied, and those of uploads come and go by the thousand.
        let may_be_copied = !root.key.is_reserved() || root.key.configured_bucket().is_some();
        (may_be_copied || !as_original).then_some(Burial { as_original, notes_writer: is_recent && is_suspect })
    }

    fn audit_deletion(&mut self, deleted: &[&Root]) {
        let (request, domain) = (self.request, deleted[0].domain);
        // Uploads and their parts come and go by the thousand, and would push the deletions of backups out of the log. A
        // bucket's record that is replaced is logged as that.
        let is_replaced = request.retention().is_some_and(|it| it.receipt.domain == domain);
        if request.key.is_reserved() && (request.key.configured_bucket().is_none() || is_replaced) {
            return;
        }
        // A displacement spares versions between those that it deletes, so each run of numbers has its own event.
        let is_whole = request.displacement().is_none();
        let runs = deleted.chunk_by(|one, next| is_whole || one.version.0.abs_diff(next.version.0) == 1);
        for (run, place) in runs.zip(0..) {
            let (first, last, versions) = (run[0].version, run[run.len() - 1].version, run.len() as u64);
            let bytes = run.iter().fold(0, |sum: u64, root| sum.saturating_add(root.bytes));
            self.audit_at(place, Act::Deleted { key: request.key.clone(), domain, first, last, versions, bytes });
        }
    }

    fn extend_lock(&mut self, version: Version, until: Until) -> Result<Root> {
        let (key, until_ms) = (self.request.key.clone(), self.stamp.end_of(until)?);
        let root = self.look_up(Some(version));
        let root = root.ok_or_else(|| Error::NotFound(format!("there is no version {version} of {key}")))?;
        self.stamp.by.may_protect(root)?;
        if until_ms < root.locked_until_ms {
            return Err(Error::Denied(format!("the lock lasts until {}, and cannot be shortened", root.lock_ends())));
        }
        let root = Root { locked_until_ms: until_ms, was_locked_later: true, ..root.clone() };
        self.put(&root);
        self.audit(Act::Locked { key, domain: root.domain, version, until_ms });
        Ok(root)
    }

    fn amend(&mut self, amendment: &Amendment) -> Result<Root> {
        let Amendment { version, was, was_held_until_ms, annotation, held_until_ms, is_copied, disowns, vouches } =
            amendment.clone();
        let old = self.look_up(Some(version)).filter(|root| root.annotation == was);
        let old = old.filter(|root| was_held_until_ms.is_none_or(|was| was == root.held_until_ms));
        let old = old.filter(|root| !(is_copied && root.has_own_hold && held_until_ms < root.held_until_ms));
        let (old, by) = (old.ok_or(Error::Conflict)?.clone(), &self.stamp.by);
        match by.role {
            Role::Copy | Role::DomainAdmin if !old.is_copy() => by.require(Role::Admin, "amend a version")?,
            Role::Copy if held_until_ms < old.held_until_ms => by.require(Role::Admin, "shorten a hold")?,
            _ => {}
        }
        let has_own_hold = if is_copied { old.has_own_hold } else { held_until_ms > 0 };
        let mut root = Root { annotation, held_until_ms, has_own_hold, ..old.clone() };
        root.facts.is_disowned |= disowns && old.is_copy();
        root.facts.awaits_source &= !vouches;
        self.put(&root);
        if root.annotation != old.annotation {
            self.audit(Act::Annotated { key: old.key.clone(), domain: root.domain, version });
        }
        if held_until_ms != old.held_until_ms {
            self.audit(Act::Held { key: old.key, domain: root.domain, version, until_ms: held_until_ms });
        }
        Ok(root)
    }

    fn note_job(&mut self, root: &Root) {
        // An administrator's sync copies the job of a client that has a standby, which must not count twice.
        let has_its_own_job =
            root.is_copy() && root.facts.signature.is_some() && self.stamp.by.role >= Role::DomainAdmin;
        if let Some(part) = JobPart::of_backup(root, self.stamp.joint_job.as_deref()).filter(|_| !has_its_own_job) {
            self.add(Effect::NoteJob { part: part.into(), time_ms: self.stamp.time_ms });
        }
    }

    /// Ends the job whose key has lost its last version. A stolen token must not be able to silence the alarm that way.
    fn end_job(&mut self, deleted: &Root) {
        let (by, domain) = (&self.stamp.by, deleted.domain);
        let may_end_a_job = by.role >= Role::DomainAdmin || by.serial == Serial::RETENTION;
        let is_last = || self.roots.look_up(&Grant::retention(domain), &deleted.key, None).is_none();
        // What is displaced has a successor in its series, with which it is yet to be compared. Only a mirror's may have none.
        let goes_on = self.request.displacement().is_some_and(|it| !it.is_copied);
        if may_end_a_job && !goes_on && matches!(deleted.facts.kind, Kind::Stream | Kind::Directory) && is_last() {
            for name in self.stamp.joint_job.clone().into_iter().chain([deleted.series.to_string()]) {
                // A standby may know of the job too, and so may the supernodes of its earlier keys.
                let is_known_elsewhere = deleted.facts.signature.is_some() || name != deleted.key.as_str();
                let ending = self
                    .roots
                    .jobs
                    .ending(&name, domain, &deleted.key)
                    .filter(|_| is_known_elsewhere && !deleted.is_copy());
                let dismissals = Vec::from_iter(ending.map(JobPart::dismissal));
                self.add(Effect::EndJob { name, domain });
                for part in dismissals {
                    self.add(Effect::NoteJob { part: part.into(), time_ms: self.stamp.time_ms });
                }
            }
        }
    }

    fn audit(&mut self, act: Act) {
        self.audit_at(0, act);
    }

    /// `place` counts the request's events of this kind.
    fn audit_at(&mut self, place: u64, act: Act) {
        // Not the request's id alone, with which a client could make one entry overwrite another.
        // A request may make two entries, of which one is for the hold, and a third for a bucket's record.
        let seed = [
            &self.request.key.address().0[..],
            &self.stamp.by.serial.0.to_le_bytes(),
            &self.request.id.0,
            &[u8::from(matches!(act, Act::Held { .. })) + 2 * u8::from(matches!(act, Act::Configured { .. }))],
        ]
        .concat();
        let nonce = blake3::hash(&seed).as_bytes().first_chunk().copied().map_or(0, u64::from_le_bytes);
        let id = AuditEventId { time_ms: self.stamp.time_ms, nonce: nonce.wrapping_add(place) };
        self.add(Effect::Audit(AuditEvent::new(id, &self.stamp.by, act).into()));
    }
}
