//! The rules by which formats 5 to 11 decided a root request, at each replay. They resemble today's, and share none with
//! them on purpose: today's are free to change.

use std::time::Duration;

use gridvault_api::{
    Act, AuditEvent, AuditEventId, Behind, Deletion, Error, Facts, Grant, Key, Kind, Origin, Result, Role, Root,
    Serial, Series, Until, Version, VersionId, VersionName, marks::marked_bytes,
};
use gridvault_block::{Domain, Epoch};

use super::{
    Format,
    eleven::{Amendment11, Record11, Request11, Retention11},
    jobs, untyped,
};
use crate::state::{
    Outcome, Roots, State,
    roots::{Answer, Burial, DeletedRun, Effect, Named},
};

const MAX_CHANGE_BYTES: u64 = 256 << 20;
const TWO_PROBATIONS_MS: u64 = 14 * 24 * 3600 * 1000;
const MAX_KEPT_NUMBER: Version = Version(1 << 52);
const NUMBER_COUNTS_FOR_MS: u64 = 10 * 60 * 1000;

pub(super) fn replay(state: &mut State, record: &Record11, format: Format) -> Outcome {
    state.converts_through = state.position;
    let (epoch, request, by) = (state.epoch(), &record.request, &record.by);
    let mut replay = Replay { roots: &mut state.roots, record, request, key: &request.key, by, format };
    let doomed = replay.doomed().next().cloned();
    let earlier = replay.roots.requests.answer(&request.key, by.serial, request.id).cloned();
    let is_a_new_backup = request.retain.is_some() && earlier.is_none();
    let outcome = earlier.map(Outcome::from).or_else(|| expiry_of(request, epoch));
    let outcome = outcome.unwrap_or_else(|| replay.decide_and_remember(doomed.is_some()).into());
    match (&outcome, doomed) {
        _ if format == Format::Untyped => {}
        (Outcome::Rooted(Some(root)), _) if is_a_new_backup => {
            if let Some(part) = jobs::part_of(root, record.joint_job.as_deref()) {
                replay.add(Effect::NoteJob { part: part.into(), time_ms: record.time_ms });
            }
        }
        (_, Some(doomed)) => replay.end_job(&doomed),
        _ => {}
    }
    outcome
}

fn expiry_of(request: &Request11, now: Epoch) -> Option<Outcome> {
    if !now.honours(request.epoch.next()) || request.epoch > now.next() {
        return Some(Outcome::Expired);
    }
    let is_honoured =
        now.honours(request.epoch) && request.retain.as_ref().is_none_or(|it| now.honours(it.receipt.epoch));
    (!is_honoured).then_some(Outcome::Refused(Error::NeverApplied))
}

struct Replay<'a> {
    roots: &'a mut Roots,
    record: &'a Record11,
    request: &'a Request11,
    key: &'a Key,
    by: &'a Grant,
    format: Format,
}

impl Replay<'_> {
    fn add(&mut self, effect: Effect) {
        self.roots.take_effect(self.key, &effect);
    }

    fn version(&self, version: Version) -> Option<&Root> {
        self.roots.look_up(self.by, self.key, Some(version))
    }

    fn of_domain(&self, domain: Domain) -> impl DoubleEndedIterator<Item = &Root> {
        self.roots.versions_of(self.key).values().filter(move |root| root.domain == domain)
    }

    fn find(&self, name: &VersionName) -> Option<&Root> {
        self.version(name.version).filter(|root| root.id == name.id && root.domain == self.by.domain)
    }

    /// What the request would delete.
    fn doomed(&self) -> Box<dyn Iterator<Item = &Root> + '_> {
        let live = self.roots.versions_of(self.key);
        match self.request.delete {
            Some(Deletion::Only(only)) => Box::new(self.version(only).into_iter()),
            Some(Deletion::Through(last)) => {
                let domain = self.version(last).map_or(self.by.domain, |root| root.domain);
                let late = self.version(last).into_iter().flat_map(|root| live.late_behind(root));
                Box::new(live.range(Version(0)..=last).filter(move |root| root.domain == domain).chain(late))
            }
            Some(Deletion::Unfinished(number)) => {
                Box::new(self.roots.unfinished(self.by, self.key, number).into_iter())
            }
            None => Box::new(self.request.displace.iter().flat_map(|it| &it.versions).filter_map(|it| self.find(it))),
        }
    }

    fn decide_and_remember(&mut self, deletes: bool) -> Result<Option<Root>> {
        let (request, reply) = (self.request, self.decide());
        let changed = reply.as_ref().is_ok_and(|root| root.is_some() || deletes);
        let retained =
            request.retain.iter().map(|it| marked_bytes(&it.facts.clone().into(), &it.metadata) + it.annotation.len());
        let amended = request.amend.iter().map(|it| it.as_in_ten.was.len() + it.as_in_ten.annotation.len());
        let displaced = request.displace.iter().map(|it| 24 * (it.versions.len() + it.successors.len()));
        let key_bytes = self.key.as_str().len();
        let asked = key_bytes + retained.chain(amended).chain(displaced).sum::<usize>();
        let answered = reply.as_ref().ok().and_then(Option::as_ref).map_or(0, Root::variable_bytes);
        let (bytes, reply) =
            ((256 + key_bytes + asked.max(answered)) as u64, reply.map(|it| it.as_ref().map(Named::of)));
        let answer = Answer { token: self.by.serial, id: request.id, epoch: request.epoch, changed, bytes, reply };
        self.roots.remember(self.key, &answer)
    }

    fn decide(&mut self) -> Result<Option<Root>> {
        let request = self.request;
        if let Some(why) = &request.refusal {
            return Err(Error::clone(why));
        }
        let holds = request.only_if.is_none_or(|it| it.holds(|version| self.roots.look_up(self.by, self.key, version)));
        if !holds || request.displace.iter().flat_map(|it| &it.successors).any(|name| self.find(name).is_none()) {
            return Err(Error::Conflict);
        }
        self.check_quota()?;
        match (&request.amend, request.delete) {
            (Some(release), Some(_)) => return self.release_and_delete(release).map(|()| None),
            (Some(amendment), None) => return self.amend(amendment).map(Some),
            (None, _) => {}
        }
        let locked_until_ms = request.lock.map_or(Ok(0), |lock| self.end_of(lock.until))?;
        match (request.lock.and_then(|lock| lock.version), &request.retain) {
            (Some(version), _) => self.extend_lock(version, locked_until_ms).map(Some),
            (None, Some(retention)) => self.retain(retention, locked_until_ms).map(Some),
            (None, None) => self.delete().map(|()| None),
        }
    }

    fn check_quota(&self) -> Result<()> {
        let (request, Grant { name, serial, room_bytes, .. }) = (self.request, self.by);
        let frees_space = match request.amend.as_ref().map(|it| &it.as_in_ten).filter(|it| it.held_until_ms == 0) {
            Some(release) => self.version(release.version).is_some_and(|root| root.held_until_ms > 0),
            None => request.retain.is_none() && (request.delete.is_some() || request.displace.is_some()),
        };
        let change_bytes = self.roots.requests.bytes_of(*serial, true);
        match room_bytes {
            _ if frees_space => Ok(()),
            Some(room) if self.roots.bytes_of(*serial).saturating_add(change_bytes) > *room => {
                Err(Error::Denied(format!(
                    "the token {name} has used up its quota for roots; delete some, or use a token with a larger --room"
                )))
            }
            None if change_bytes > MAX_CHANGE_BYTES => Err(Error::Denied(format!(
                "the token {name} has made too many changes in three epochs; `gridvault gc` begins new ones"
            ))),
            _ => Ok(()),
        }
    }

    fn end_of(&self, until: Until) -> Result<u64> {
        let now_ms = self.record.agreed_ms.ok_or_else(|| Error::Invalid("a lock needs an agreed time".into()))?;
        let end_ms = until.end_ms(now_ms);
        self.by.may_lock_for(Duration::from_millis(end_ms.saturating_sub(now_ms))).map(|()| end_ms)
    }

    fn retain(&mut self, retention: &Retention11, locked_until_ms: u64) -> Result<Root> {
        let (key, mut root) = (self.key, self.new_root(retention, locked_until_ms)?);
        let (domain, origin) = (root.domain, root.facts.origin.clone());
        let predecessor = self.roots.unfinished_of(key).find(|old| (old.token, old.domain) == (root.token, domain));
        let predecessor = predecessor.map(|old| Effect::DropUnfinished(old.version));
        if let Some(there) = origin.as_ref().map_or(Ok(None), |origin| self.same_version(&root, origin))? {
            predecessor.into_iter().for_each(|effect| self.add(effect));
            return Ok(there);
        }
        self.delete()?;
        let last_unfinished = self.roots.last_unfinished;
        if root.is_unfinished() {
            let of_key = self.roots.unfinished_of(key).next_back().map_or(Version(0), |it| it.version);
            let last = if self.format == Format::Eleven { of_key.max(last_unfinished) } else { of_key };
            root.version = Version(last.0.saturating_add(1));
        } else if let Some(origin) = &origin {
            root = self.as_copy(root, origin, retention);
        }
        predecessor.into_iter().chain([Effect::Put(root.clone().into())]).for_each(|effect| self.add(effect));
        if self.format != Format::Eleven {
            self.roots.last_unfinished = last_unfinished;
        }
        let Root { version, held_until_ms: until_ms, .. } = root;
        if key.configured_bucket().is_some() && !root.is_unfinished() {
            self.audit(0, Act::Configured { key: key.clone(), domain, version });
        }
        if until_ms > 0 && !root.is_unfinished() {
            self.audit(0, Act::Held { key: key.clone(), domain, version, until_ms });
        }
        Ok(root)
    }

    fn new_root(&self, retention: &Retention11, locked_until_ms: u64) -> Result<Root> {
        let (&Self { record, request, key, by, .. }, receipt) = (self, retention.receipt);
        let facts = Facts::from(retention.facts.clone());
        let is_copy = facts.origin.is_some();
        let held_until_ms = match request.held_until_ms {
            time_ms if time_ms == 0 || is_copy => time_ms,
            time_ms => self.end_of(Until::At { time_ms })?,
        };
        let parts =
            [&request.id.0[..], &request.epoch.0.to_le_bytes(), &by.serial.0.to_le_bytes(), key.as_str().as_bytes()];
        let root = Root {
            series: Series::of(key, facts.kind),
            version: Version(self.roots.last_version(key).0.saturating_add(1)),
            id: VersionId::from_parts("gridvault version id", &parts),
            address: receipt.address,
            bytes: receipt.subtree.bytes,
            time_ms: record.time_ms,
            began_ms: retention.began.map_or(record.time_ms, |began| began.time_ms),
            facts: Facts {
                has_deltas: receipt.subtree.height.has_deltas(),
                is_disowned: facts.is_disowned && is_copy,
                ..facts
            },
            metadata: retention.metadata.clone(),
            annotation: retention.annotation.clone(),
            domain: receipt.domain,
            salt: record.salt,
            token: by.serial,
            by_append: by.role < Role::Write,
            locked_until_ms,
            held_until_ms,
            has_own_hold: held_until_ms > 0 && !is_copy,
            arrived_ms: record.time_ms.max(record.arrived_ms),
            ..Root::blank(key.clone())
        };
        // A checkpoint of the earlier formats has less, and a log must give the same.
        Ok(match self.format {
            Format::Eleven => root,
            Format::Ten => Root { has_own_hold: held_until_ms > 0, by_append: by.role == Role::Append, ..root },
            Format::Untyped => untyped::fill_in(root),
        })
    }

    fn same_version(&self, new: &Root, origin: &Origin) -> Result<Option<Root>> {
        match self.of_domain(new.domain).rfind(|root| root.id == origin.id) {
            Some(root) if root.address != new.address => {
                Err(Error::Invalid(format!("version {} has the same id, and other content", root.version)))
            }
            None if self.key.is_reserved() && self.of_domain(new.domain).any(|root| !root.is_copy()) => {
                Err(Error::Denied("this bucket has settings of its own here".into()))
            }
            same => Ok(same.cloned()),
        }
    }

    /// Gives a copy its number and its place, on which the outcomes of later requests depend.
    fn as_copy(&self, new: Root, origin: &Origin, Retention11 { neighbours, .. }: &Retention11) -> Root {
        let (now_ms, domain, is_eleven) = (new.time_ms, new.domain, self.format == Format::Eleven);
        let others = || self.of_domain(domain);
        let copy = Root {
            version: if origin.version <= MAX_KEPT_NUMBER { origin.version.max(new.version) } else { new.version },
            id: origin.id,
            time_ms: origin.time_ms,
            began_ms: origin.began_ms,
            by_append: true,
            ..new
        };
        let placed_ms = |root: &Root| root.time_ms.min(root.arrived_ms);
        let seems_newer = |other: &Root| match other.facts.origin.as_deref() {
            Some(theirs) if theirs.grid == origin.grid => {
                theirs.version > origin.version
                    && (copy.time_ms <= other.time_ms || !is_eleven)
                    && placed_ms(&copy) <= other.arrived_ms.saturating_add(NUMBER_COUNTS_FOR_MS)
            }
            _ => !other.is_marker_of_a_rule() && (placed_ms(other), other.id) > (placed_ms(&copy), copy.id),
        };
        let last_older =
            others().filter(|other| !seems_newer(other) && !other.is_marker_of_a_rule()).map(Root::order).max();
        let is_misdated = |other: &Root| is_eleven && placed_ms(other) > now_ms && Some(other.order()) < last_older;
        let [older, newer] = neighbours.map(|number| others().find(|it| it.version == number));
        let is_newer = |other: &&Root| {
            newer.is_some_and(|newer| other.order() >= newer.order())
                || Some(other.order()) > older.map(Root::order) && seems_newer(other) && !is_misdated(other)
        };
        let behind = others().filter(is_newer).map(Root::order).min().map(|next| {
            let previous = others().map(Root::order).filter(|it| *it < next && it.0.version == next.0.version).max();
            let rank = placed_ms(&copy).max(previous.map_or(0, |it| it.0.rank));
            Behind { version: next.0.version, rank: rank.min(next.0.rank.saturating_sub(1)) }
        });
        Root { behind, ..copy }
    }

    fn delete(&mut self) -> Result<()> {
        let (key, request, now_ms) = (self.key, self.request, self.record.agreed_ms.unwrap_or(0));
        let locked = self.doomed().find(|root| root.is_locked(now_ms)).cloned();
        if let Some(locked) = locked {
            return Err(self.thwarted_by(&locked));
        }
        let doomed = Vec::from_iter(self.doomed().cloned());
        let Some(first @ &Root { domain, .. }) = doomed.first() else { return Ok(()) };
        if first.is_unfinished() {
            if first.token != self.by.serial {
                self.by.require(Role::Write, "free what another token has left unfinished")?;
            }
            self.add(Effect::DropUnfinished(first.version));
            return Ok(());
        }
        let run = |root: &Root| DeletedRun { first: root.version, last: root.version, burial: self.burial_of(root) };
        self.add(Effect::Delete { domain, time_ms: self.record.time_ms, runs: doomed.iter().map(run).collect() });
        let is_replaced = request.retain.as_ref().is_some_and(|it| it.receipt.domain == domain);
        if !key.is_reserved() || key.configured_bucket().is_some() && !is_replaced {
            let runs =
                doomed.chunk_by(|one, next| request.displace.is_none() || one.version.0.abs_diff(next.version.0) == 1);
            for (run, place) in runs.zip(0..) {
                let (first, last, versions) = (run[0].version, run[run.len() - 1].version, run.len() as u64);
                let bytes = run.iter().fold(0, |sum: u64, root| sum.saturating_add(root.bytes));
                self.audit(place, Act::Deleted { key: key.clone(), domain, first, last, versions, bytes });
            }
        }
        Ok(())
    }

    fn burial_of(&self, root: &Root) -> Option<Burial> {
        let is_copy = root.is_copy() && !self.request.displace.as_ref().is_some_and(|it| it.is_copied);
        let has_returned = root.facts.origin.as_ref().is_some_and(|origin| origin.grid == self.record.grid);
        let is_recent = self.record.time_ms.saturating_sub(root.arrived_ms) < TWO_PROBATIONS_MS;
        let notes_writer = is_recent && (root.facts.is_disowned || root.by_append && !root.is_copy());
        (is_copy || !self.key.is_reserved() || self.key.configured_bucket().is_some())
            .then_some(Burial { as_original: !is_copy || has_returned, notes_writer })
    }

    fn thwarted_by(&mut self, locked: &Root) -> Error {
        self.audit(0, Act::Thwarted { key: self.key.clone(), domain: locked.domain, version: locked.version });
        locked.refusal()
    }

    fn release_and_delete(&mut self, release: &Amendment11) -> Result<()> {
        let now_ms = self.record.agreed_ms.unwrap_or(0);
        let locked = self.version(release.as_in_ten.version).filter(|root| root.locked_until_ms > now_ms);
        if let Some(locked) = locked.map(|root| Root { held_until_ms: 0, ..root.clone() }) {
            return Err(self.thwarted_by(&locked));
        }
        self.amend(release)?;
        self.delete()
    }

    fn extend_lock(&mut self, version: Version, until_ms: u64) -> Result<Root> {
        let (key, by) = (self.key, self.by);
        let root =
            self.version(version).ok_or_else(|| Error::NotFound(format!("there is no version {version} of {key}")))?;
        if root.token != by.serial && !(by.role == Role::Copy && root.is_copy()) {
            by.require(Role::Write, "lock or hold what another token wrote")?;
        }
        if until_ms < root.locked_until_ms {
            return Err(Error::Denied(format!("the lock lasts until {}, and cannot be shortened", root.lock_ends())));
        }
        let root = Root { locked_until_ms: until_ms, was_locked_later: self.format == Format::Eleven, ..root.clone() };
        self.add(Effect::Put(root.clone().into()));
        self.audit(0, Act::Locked { key: key.clone(), domain: root.domain, version, until_ms });
        Ok(root)
    }

    fn amend(&mut self, Amendment11 { as_in_ten: new, is_copied, disowns }: &Amendment11) -> Result<Root> {
        let (key, version, held_until_ms) = (self.key, new.version, new.held_until_ms);
        let old = self.version(version).filter(|root| root.annotation == new.was);
        let old = old.filter(|root| new.was_held_until_ms.is_none_or(|was| was == root.held_until_ms));
        let old = old.filter(|root| !(*is_copied && root.has_own_hold && held_until_ms < root.held_until_ms));
        let old = old.ok_or(Error::Conflict)?.clone();
        match self.by.role {
            Role::Copy | Role::DomainAdmin if !old.is_copy() => self.by.require(Role::Admin, "amend a version")?,
            Role::Copy if held_until_ms < old.held_until_ms => self.by.require(Role::Admin, "shorten a hold")?,
            _ => {}
        }
        let has_own_hold = if *is_copied { old.has_own_hold } else { held_until_ms > 0 };
        let mut root = Root { annotation: new.annotation.clone(), held_until_ms, has_own_hold, ..old.clone() };
        root.facts.is_disowned |= *disowns && old.is_copy();
        self.add(Effect::Put(root.clone().into()));
        if root.annotation != old.annotation {
            self.audit(0, Act::Annotated { key: key.clone(), domain: root.domain, version });
        }
        if held_until_ms != old.held_until_ms {
            self.audit(0, Act::Held { key: key.clone(), domain: root.domain, version, until_ms: held_until_ms });
        }
        Ok(root)
    }

    fn end_job(&mut self, &Root { domain, ref facts, ref series, .. }: &Root) {
        let may_end_a_job = self.by.role >= Role::DomainAdmin || self.by.serial == Serial::RETENTION;
        if may_end_a_job
            && matches!(facts.kind, Kind::Stream | Kind::Directory)
            && self.of_domain(domain).next().is_none()
        {
            for name in self.record.joint_job.clone().into_iter().chain([series.to_string()]) {
                self.add(Effect::EndJob { name, domain });
            }
        }
    }

    fn audit(&mut self, place: u64, act: Act) {
        let kind = u8::from(matches!(act, Act::Held { .. })) + 2 * u8::from(matches!(act, Act::Configured { .. }));
        let seed = [&self.key.address().0[..], &self.by.serial.0.to_le_bytes(), &self.request.id.0, &[kind]].concat();
        let nonce = blake3::hash(&seed).as_bytes().first_chunk().copied().map_or(0, u64::from_le_bytes);
        let id = AuditEventId { time_ms: self.record.time_ms, nonce: nonce.wrapping_add(place) };
        self.add(Effect::Audit(AuditEvent::new(id, self.by, act).into()));
    }
}
