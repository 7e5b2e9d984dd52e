//! The history of a run: every request to a gateway and its reply, recorded outside the grid for the checkers.
//!
//! Each backup has a unique tag as its root's metadata, so any root that turns up can be traced to its backup.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

use bytes::Bytes;
use gridvault_api::{Grant, Key, NewBlock, RequestId, Root, RootRequest, Serial, Until, Version};
use gridvault_block::{Address, Domain, Epoch};
use gridvault_protocol::abandonment::Abandonment;
use parking_lot::Mutex;

use crate::{
    Check,
    history::{Action, Change, Moment, Operation, Refusal, Tick, is_linearizable},
    rights,
    world::World,
};

/// Locks keep their time while at most this many nodes have wrong clocks.
const MAX_WRONG_CLOCKS: usize = 4;

pub struct Transcript(Mutex<Records>);

struct Records {
    /// Keys that an operator has made the grid go on without. Their histories are not checked.
    cut_off: BTreeSet<Key>,
    /// With the moment at which a registry took each.
    abandonments: Vec<(Abandonment, Moment)>,
    world: Arc<World>,
    now: Tick,
    backups: BTreeMap<Bytes, Backup>,
    requests: BTreeMap<(Serial, RequestId), Asked>,
    reads: Vec<(Key, Operation)>,
    blocks: BTreeMap<Address, (Domain, Vec<Address>)>,
    leaf_bytes_sent: u64,
    /// How often each client has been given derived receipts.
    derivations: BTreeMap<String, u64>,
    /// The tokens whose revocation has been ordered, whatever came of that.
    revoked: BTreeSet<Serial>,
    beyond_the_promise: bool,
}

#[derive(Default)]
struct Backup {
    /// `None` for a tree that was made block by block.
    content: Option<Bytes>,
    request: Option<(Serial, RequestId)>,
    /// Once anybody has seen it, with the longest lock that it was seen with.
    root: Option<Root>,
    /// The client has told its user that there is no root.
    denied: bool,
}

struct Asked {
    by: Grant,
    request: RootRequest,
    oldest: Epoch,
    began: Tick,
    ended: Option<(Moment, Result<(), Refusal>)>,
    /// The true time of the first attempt.
    began_ms: u64,
    /// When the lock that it asked for ends, if it has been answered.
    locked_until_ms: Option<u64>,
}

impl Transcript {
    pub fn new(world: &Arc<World>) -> Self {
        let (now, backups, requests, reads, blocks, leaf_bytes_sent, revoked, beyond_the_promise) = Default::default();
        let world = world.clone();
        Self(Mutex::new(Records {
            cut_off: BTreeSet::new(),
            abandonments: Vec::new(),
            world,
            now,
            backups,
            requests,
            reads,
            blocks,
            leaf_bytes_sent,
            derivations: BTreeMap::new(),
            revoked,
            beyond_the_promise,
        }))
    }

    pub fn tick(&self) -> Tick {
        let mut records = self.0.lock();
        records.now += 1;
        records.now
    }

    /// Returns the tag of a new backup.
    pub fn begin_backup(&self, content: Option<Bytes>) -> Bytes {
        let tag = Bytes::from(format!("backup {}", self.tick()));
        self.0.lock().backups.insert(tag.clone(), Backup { content, ..Backup::default() });
        tag
    }

    pub fn deny_backup(&self, tag: &Bytes) {
        self.0.lock().backups.entry(tag.clone()).or_default().denied = true;
    }

    pub fn content_of(&self, root: &Root) -> Option<Bytes> {
        self.0.lock().backups.get(&tag_in(&root.metadata))?.content.clone()
    }

    pub fn blocks_sent(&self, domain: Domain, blocks: &[NewBlock]) {
        let children = |block: &NewBlock| block.children.iter().map(|child| child.address).collect();
        self.0.lock().blocks.extend(blocks.iter().map(|block| (block.address, (domain, children(block)))));
    }

    /// Notes the leaves that a client has put on the wire, each time that it does.
    pub fn count_sent(&self, blocks: &[NewBlock]) {
        let leaves = blocks.iter().filter(|block| block.children.is_empty());
        self.0.lock().leaf_bytes_sent += leaves.map(|leaf| leaf.compressed.bytes.len() as u64).sum::<u64>();
    }

    pub fn leaf_bytes_sent(&self) -> u64 {
        self.0.lock().leaf_bytes_sent
    }

    pub fn note_derivation(&self, client: &str) {
        *self.0.lock().derivations.entry(client.into()).or_default() += 1;
    }

    pub fn derivations(&self, client: &str) -> u64 {
        self.0.lock().derivations.get(client).copied().unwrap_or(0)
    }

    pub fn first_leaf(&self, top: Address) -> Address {
        let records = self.0.lock();
        let first_child = |parent: &Address| records.blocks.get(parent)?.1.first().copied();
        std::iter::successors(Some(top), first_child).last().unwrap_or(top)
    }

    pub fn domain_of(&self, address: &Address) -> Option<Domain> {
        self.0.lock().blocks.get(address).map(|(domain, _)| *domain)
    }

    pub fn revocation_ordered(&self, token: Serial) {
        self.0.lock().revoked.insert(token);
    }

    pub fn clocks_are_right(&self) -> bool {
        self.0.lock().clocks_are_right()
    }

    pub fn may_be_revoked(&self, token: Serial) -> bool {
        let records = self.0.lock();
        let mut lost = records.abandonments.iter().flat_map(|(it, _)| &it.lost_tokens);
        records.revoked.contains(&token) || lost.any(|lost| lost.contains(&token))
    }

    pub fn note_abandonments(&self, all: &[Abandonment]) {
        for it in all {
            if !self.0.lock().abandonments.iter().any(|(known, _)| (known.prefix, known.term) == (it.prefix, it.term)) {
                let moment = self.moment();
                self.0.lock().abandonments.push((it.clone(), moment));
            }
        }
    }

    pub fn root_asked(&self, by: &Grant, request: &RootRequest) {
        let began = self.tick();
        let records = &mut *self.0.lock();
        let (id, began_ms) = ((by.serial, request.id), records.world.wall_clock_ms());
        records.requests.entry(id).or_insert_with(|| {
            if let Some(retention) = request.retention() {
                records.backups.entry(tag_in(&retention.metadata)).or_default().request = Some(id);
            }
            Asked {
                by: by.clone(),
                request: request.clone(),
                oldest: request.epoch,
                began,
                ended: None,
                began_ms,
                locked_until_ms: None,
            }
        });
    }

    /// The oldest epoch in any attempt of a request so far, given that of the latest. All attempts get one answer (R2).
    pub fn oldest_epoch_of(&self, by: &Grant, request: &RootRequest, own: Option<Epoch>) -> Option<Epoch> {
        let mut records = self.0.lock();
        let asked = records.requests.get_mut(&(by.serial, request.id))?;
        asked.oldest = asked.oldest.min(own?);
        Some(asked.oldest)
    }

    /// For an answer that is final: no other attempt of the request may get another.
    pub fn root_answered(&self, by: &Grant, request: &RootRequest, answer: Result<Option<&Root>, Refusal>) -> Check {
        if let Ok(root) = answer {
            let named = locked_by(request).or(request.amendment().map(|it| it.version));
            let fits = match named {
                Some(_) => root.map(|root| root.version) == named,
                None => root.map(|root| &root.metadata) == request.retention().map(|it| &it.metadata),
            };
            if !fits {
                return Err(format!("P2: {request:?} was answered with {root:?}"));
            }
            root.map_or(Ok(()), |root| self.saw(by, &request.key, root))?;
        }
        let now = self.moment();
        let records = &mut *self.0.lock();
        let clocks_are_right = records.clocks_are_right();
        let Some(asked) = records.requests.get_mut(&(by.serial, request.id)) else { return Ok(()) };
        let (_, first) = *asked.ended.get_or_insert((now, answer.map(drop)));
        if first != answer.map(drop) {
            return Err(format!("R2: {request:?} was answered with both {first:?} and {answer:?}"));
        }
        let (Ok(Some(root)), Some(lock)) = (answer, request.lock()) else { return Ok(()) };
        let longest_ms = by.longest_lock.map_or(u64::MAX, |longest| longest.as_millis() as u64);
        let fair = lock_end(lock, if clocks_are_right { asked.began_ms } else { 0 }, now.latest_ms);
        if !fair.contains(&root.locked_until_ms) || root.locked_until_ms > now.latest_ms.saturating_add(longest_ms) {
            return Err(format!("{lock:?} of {by:?} should end within {fair:?}, and made {root:?}"));
        }
        asked.locked_until_ms = Some(root.locked_until_ms);
        Ok(())
    }

    /// Those that have been sent so far, with their senders.
    pub fn root_requests(&self) -> Vec<(Grant, RootRequest)> {
        self.0.lock().requests.values().map(|asked| (asked.by.clone(), asked.request.clone())).collect()
    }

    pub fn looked_up(&self, by: &Grant, began: Tick, key: &Key, asked: Option<Version>, found: Option<&Root>) -> Check {
        found.map_or(Ok(()), |root| self.saw(by, key, root))?;
        self.read(by, began, key, Action::LookUp { asked, found: found.cloned() });
        Ok(())
    }

    pub fn found_ambiguous(&self, by: &Grant, began: Tick, key: &Key) {
        self.read(by, began, key, Action::Ambiguous);
    }

    /// `roots` are all the live versions of all keys that `by` may see.
    pub fn listed(&self, by: &Grant, began: Tick, prefix: &str, roots: &[Root]) -> Check {
        roots.iter().try_for_each(|root| self.saw(by, &root.key, root))?;
        for key in self.keys().iter().filter(|key| rights::may_name(by, key) && key.as_str().starts_with(prefix)) {
            self.read(by, began, key, Action::List(roots.iter().filter(|root| root.key == *key).cloned().collect()));
        }
        Ok(())
    }

    /// Whether a deletion of this version may have succeeded, so that its blocks may be gone. Never true of a locked
    /// version, nor of a version that only other domains have tried to delete.
    pub fn may_be_deleted(&self, root: &Root) -> bool {
        let records = self.0.lock();
        let deletes = |Asked { by, request, ended, .. }: &Asked| {
            request.key == root.key
                && request.deletion().is_some_and(|delete| delete.names(root.version))
                && rights::sees(by, root.domain)
                && ended.is_none_or(|(_, answer)| answer.is_ok())
        };
        records.is_abandoned(root)
            || (root.locked_until_ms <= records.latest_ms() && records.requests.values().any(deletes))
    }

    pub fn certainly_live(&self) -> Vec<Root> {
        self.roots_seen().into_iter().filter(|root| !self.may_be_deleted(root)).collect()
    }

    /// All but those that have gone with an abandoned supernode.
    pub fn roots_seen(&self) -> Vec<Root> {
        let records = self.0.lock();
        records
            .backups
            .values()
            .filter_map(|backup| backup.root.clone())
            .filter(|it| !records.is_abandoned(it))
            .collect()
    }

    /// More than 3 nodes have been destroyed, so that blocks may be lost.
    pub fn is_beyond_the_promise(&self) -> bool {
        self.0.lock().beyond_the_promise
    }

    pub fn set_beyond_the_promise(&self, beyond: bool) {
        self.0.lock().beyond_the_promise = beyond;
    }

    /// The blocks that `roots` reach: a plain mark phase, with which garbage collection has to agree.
    pub fn reachable_from(&self, roots: &[Root]) -> BTreeSet<Address> {
        let records = self.0.lock();
        let (mut reached, mut edge) = (BTreeSet::new(), roots.iter().map(|root| root.address).collect::<Vec<_>>());
        while let Some(address) = edge.pop() {
            if reached.insert(address) {
                edge.extend(records.blocks.get(&address).into_iter().flat_map(|(_, children)| children));
            }
        }
        reached
    }

    pub fn expect_cut_off(&self, key: Key) {
        self.0.lock().cut_off.insert(key);
    }

    pub fn check_histories(&self) -> Check {
        let keys = self.keys();
        let records = self.0.lock();
        if let Some((tag, _)) = records.backups.iter().find(|(_, backup)| backup.denied && backup.root.is_some()) {
            return Err(format!("P2: {tag:?} has a root, though its client said that none was written"));
        }
        keys.difference(&records.cut_off).try_for_each(|key| {
            let history = records.history(key);
            if is_linearizable(&history) {
                return Ok(());
            }
            history.iter().for_each(|operation| tracing::error!("{operation:?}"));
            Err(format!("P2: the history of {key} is not linearizable"))
        })
    }

    fn keys(&self) -> BTreeSet<Key> {
        self.0.lock().requests.values().map(|asked| asked.request.key.clone()).collect()
    }

    fn moment(&self) -> Moment {
        let tick = self.tick();
        Moment { tick, latest_ms: self.0.lock().latest_ms() }
    }

    fn read(&self, by: &Grant, began: Tick, key: &Key, action: Action) {
        let ended = Some(self.moment());
        self.0.lock().reads.push((key.clone(), Operation { by: by.clone(), began, ended, action }));
    }

    /// Checks what never changes about a version. The rest is left to the key's history.
    fn saw(&self, by: &Grant, key: &Key, root: &Root) -> Check {
        if !rights::sees(by, root.domain) || !rights::may_name(by, &root.key) {
            return Err(format!("{by:?} was shown {root:?}, which is not its own"));
        }
        let records = &mut *self.0.lock();
        let unasked = || format!("P2: nobody asked for {root:?} under {key}");
        let backup = records.backups.get_mut(&tag_in(&root.metadata)).ok_or_else(unasked)?;
        let Asked { by: writer, request, .. } =
            backup.request.and_then(|id| records.requests.get(&id)).ok_or_else(unasked)?;
        let address = request.retention().map(|retention| retention.receipt.address);
        if (&request.key, key, address) != (&root.key, &root.key, Some(root.address))
            || (writer.domain, writer.serial) != (root.domain, root.token)
        {
            return Err(unasked());
        }
        let mut root = Root { annotation: Bytes::new(), held_until_ms: 0, has_own_hold: false, ..root.clone() };
        (root.facts.is_disowned, root.was_locked_later) = (false, false);
        let first = backup.root.get_or_insert_with(|| root.clone());
        first.locked_until_ms = first.locked_until_ms.max(root.locked_until_ms);
        match *first == (Root { locked_until_ms: first.locked_until_ms, ..root.clone() }) {
            true => Ok(()),
            false => Err(format!("P2: one backup made both {first:?} and {root:?}")),
        }
    }
}

/// A backup's tag is its metadata, which may be sealed.
fn tag_in(metadata: &Bytes) -> Bytes {
    crate::user::SECRET.open_metadata(metadata).map_or(metadata.clone(), |unsealed| unsealed.metadata)
}

impl Records {
    fn is_abandoned(&self, root: &Root) -> bool {
        self.abandonments
            .iter()
            .any(|(it, _)| it.prefix.contains(&root.key.address()) && root.version <= it.version_floor)
    }

    fn clocks_are_right(&self) -> bool {
        self.world.wrong_clocks().iter().filter(|name| name.starts_with("node")).count() <= MAX_WRONG_CLOCKS
    }

    /// The latest time that the grid may believe it to be. Even the wrongest clocks do not end a hold without an end.
    fn latest_ms(&self) -> u64 {
        if self.clocks_are_right() { self.world.wall_clock_ms() } else { u64::MAX - 1 }
    }

    fn history(&self, key: &Key) -> Vec<Operation> {
        let writes = self.requests.iter().filter(|(_, asked)| asked.request.key == *key).map(|(id, asked)| {
            let request = &asked.request;
            let (delete, only_if, amend) = (request.deletion(), request.only_if, request.amendment().cloned());
            let retain = request.retention().map(|retention| tag_in(&retention.metadata));
            let backup = retain.as_ref().and_then(|tag| self.backups.get(tag)).filter(|it| it.request == Some(*id));
            let made = backup.and_then(|backup| Some(backup.root.as_ref()?.version));
            let earliest_ms = if self.clocks_are_right() { asked.began_ms } else { 0 };
            let end = |until| asked.locked_until_ms.map_or(lock_end(until, earliest_ms, u64::MAX), |end| end..=end);
            let lock = request.lock().map(|until| (locked_by(request), end(until)));
            let order = request.retention().and_then(|it| it.facts.order).filter(|it| it.boot != 0);
            let uptime = order.map(|it| (it.boot, it.uptime_ms));
            let change = Change { retains: retain.is_some(), uptime, delete, only_if, lock, amend };
            let action = match asked.ended {
                Some((_, Err(why))) => Action::Refused { change, why },
                _ => Action::Write { change, made },
            };
            Operation { by: asked.by.clone(), began: asked.began, ended: asked.ended.map(|(at, _)| at), action }
        });
        let reads = self.reads.iter().filter(|(other, _)| other == key).map(|(_, read)| read.clone());
        let abandonments = self.abandonments.iter().filter(|(it, _)| it.prefix.contains(&key.address()));
        let abandonments = abandonments.map(|&(_, at)| Operation {
            by: Grant::founder(),
            began: at.tick - 1,
            ended: Some(at),
            action: Action::Abandoned,
        });
        let mut history: Vec<_> = writes.chain(reads).chain(abandonments).collect();
        history.sort_by_key(|operation| operation.began);
        history
    }
}

/// When a lock may end that was set between these two times.
fn lock_end(until: Until, earliest_ms: u64, latest_ms: u64) -> RangeInclusive<u64> {
    match until {
        Until::At { time_ms } => time_ms..=time_ms,
        Until::After(length) => {
            let after = |time_ms: u64| time_ms.saturating_add(length.as_millis() as u64);
            after(earliest_ms)..=after(latest_ms)
        }
    }
}

/// The version that the request locks, unless it is a new one.
fn locked_by(request: &RootRequest) -> Option<gridvault_api::Version> {
    if let gridvault_api::Action::Lock { version, .. } = request.action { Some(version) } else { None }
}
