//! A peer's side of replication and failover: joining a term, appending its batches in order, and being fenced.
//!
//! A batch is acknowledged only when all 12 peers have it durably (R4). To end a term, the coordinator fences its
//! peers, which then refuse its batches, and has them adopt the longest of their logs (R5). A leader asks a quorum of
//! peers to confirm its term before it answers a lookup (R7).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridvault_platform::Host;
use gridvault_protocol::{
    QUORUM, SLOTS, frame, invariant,
    limits::MAX_MANIFEST_BYTES,
    manifest::Link,
    map::{Map, Position, Supernode, Term},
    prefix::Prefix,
};
use gridvault_wire::{
    Fault,
    control::{Adopt, Fence, LogEnd},
    peer::{Append, Confirm, Fragments, FreeSpace, IsAppending, Join, Joined, Shard},
};

use super::{
    MAP_TIMEOUT, STALL_TIMEOUT,
    catch_up::CatchUp,
    checks::Checks,
    containers::{check_place, own_file},
    failovers::Failovers,
    log::log_file,
    replica::{Promise, Replica, ReplicaStatus},
    replicas::Replicas,
    saved_map::SavedMap,
    scrub_pass, supernode_of,
    sweep::Sweeper,
};
use crate::{
    Node,
    budget::Budget,
    local_map::LocalMap,
    store::{DirectWrite, Edit, Store},
    wait::within,
};

const CLOSING_POLL: Duration = Duration::from_millis(3);
/// Fragments of at least `1 / N` of a container's size may bypass the journal. By default that is 128 KiB, which costs
/// about as much to write as a sync does.
const DIRECT_WRITE_SHARE: u64 = 512;

pub struct Terms {
    host: Arc<dyn Host>,
    map: Arc<LocalMap>,
    budget: Arc<Budget>,
    store: Arc<Store>,
    replicas: Arc<Replicas>,
    saved_map: Arc<SavedMap>,
    checks: Arc<Checks>,
    sweeper: Arc<Sweeper>,
    catch_up: CatchUp,
    pub failovers: Failovers,
}

impl Terms {
    pub(super) fn new(
        node: &Node,
        store: &Arc<Store>,
        replicas: &Arc<Replicas>,
        saved_map: &Arc<SavedMap>,
        checks: &Arc<Checks>,
        sweeper: &Arc<Sweeper>,
    ) -> Self {
        Self {
            host: node.host.clone(),
            map: node.map.clone(),
            budget: node.budget.clone(),
            store: store.clone(),
            replicas: replicas.clone(),
            saved_map: saved_map.clone(),
            checks: checks.clone(),
            sweeper: sweeper.clone(),
            catch_up: CatchUp::new(node, store),
            failovers: Failovers::default(),
        }
    }

    /// Makes this disk's log end at the term's start, and promises to take the term's batches.
    pub async fn join(self: Arc<Self>, Join(shard): Join) -> Result<Joined, Fault> {
        let replica = self.replicas.get_or_create(shard.prefix);
        let join = async {
            self.saved_map.wait_for_term(&shard).await;
            while self.awaits_closing(&shard) {
                tokio::time::sleep(CLOSING_POLL).await;
            }
            let (write_lock, terms, replica) =
                (replica.write_lock.clone().lock_owned().await, self.clone(), replica.clone());
            // Read under the write lock, since a sweep deletes the promise on the strength of the saved map.
            let map = self.saved_map.latest().ok_or(Fault::Misdirected)?;
            // Detached, since copying a long log outlasts this request. The leader asks again, and sees the progress.
            let enter = async move {
                let _write_lock = write_lock;
                terms.enter_term(&replica, &map, shard).await
            };
            self.host.detach(enter).await
        };
        match tokio::time::timeout(MAP_TIMEOUT, join).await {
            Ok(entered) => entered.map(|()| Joined::Done),
            Err(_) => Ok(Joined::Copying { copied_bytes: replica.status.lock().copied_bytes }),
        }
    }

    /// Whether the previous term is being handed over, and this disk has yet to take the closing batch from its leader.
    ///
    /// A copy that the disk has adopted after a fence does not count. Another rescue may have left the batch out on this
    /// disk's word, so the disk waits until the map says where the term starts (R5).
    fn awaits_closing(&self, shard: &Shard) -> bool {
        let Some(map) = self.saved_map.latest() else { return false };
        let Ok(Supernode { start, predecessor: Some(before), .. }) = supernode_of(&map, shard) else { return false };
        before.slots.iter().any(|slot| slot.owner == shard.holder)
            && !self.replicas.get(before.prefix).is_ok_and(|replica| replica.status.lock().taken >= *start)
    }

    async fn enter_term(&self, replica: &Replica, map: &Map, shard: Shard) -> Result<(), Fault> {
        match replica.check_joined(shard.term) {
            Err(Fault::Misdirected) => {}
            joined_or_fenced => return joined_or_fenced,
        }
        let supernode = supernode_of(map, &shard)?;
        let ours =
            supernode.slots.get(usize::from(shard.slot)).is_some_and(|slot| slot.mount == Some(self.store.mount));
        // A disk that has joined this term before, and left it, has lost batches that it reported as durable.
        if !ours || replica.promise() == Promise::joined(shard.term) {
            return Err(Fault::Misdirected);
        }

        self.keep_old_files(map, supernode).await?;
        // Only the peers of a term that is handed over get its closing batch. While that is on its way, to ask any other
        // holder would mean waiting for one that is sidelined or frozen.
        let holders = match &supernode.predecessor {
            Some(before) => {
                Vec::from_iter(BTreeSet::from_iter(before.slots.iter().chain(&supernode.slots).map(|it| it.owner)))
            }
            None => Vec::from_iter(Shard::all_of(supernode).map(|shard| shard.holder)),
        };
        let sources: Vec<_> =
            holders.into_iter().filter_map(|holder| Some((holder, map.endpoint(holder.node)?.into()))).collect();
        self.catch_up.copy_through(replica, shard.holder, supernode.start, &sources).await?;

        // Batches past the term's start were never acknowledged, and are cut off (R5).
        let log = replica.log().through(supernode.start).ok_or(Fault::Misdirected)?;
        invariant!(
            "R5",
            log.last() == supernode.start,
            "a log would be cut at {:?}, not at its term's start",
            log.last()
        );
        let promise = Promise::joined(shard.term);
        let mut edits = replica.edits_to_promise(promise);
        edits.push(Edit::SetLength { name: log_file(shard.prefix), length: log.bytes() });
        self.store.commit(edits).await?;
        let mut status = replica.status.lock();
        (status.promise, status.log, status.joined, status.sealed) = (promise, log, Some(shard.term), None);
        Ok(())
    }

    /// R20: a disk that has missed a whole term may have the last copies of blocks that have been rewritten since. Only its
    /// own log says where they lie, and as an owner it is about to lose that log, and those containers.
    async fn keep_old_files(&self, map: &Map, supernode: &Supernode) -> Result<(), Fault> {
        let last =
            self.replicas.lineage(supernode.prefix).iter().map(|replica| replica.last()).max().unwrap_or_default();
        let has_containers = supernode.prefix.lineage().any(|chain| !self.store.volume.containers_of(chain).is_empty());
        // A term begins before any survey can have found a loss.
        let behind = supernode.slots.iter().filter(|slot| slot.unproven || slot.mount.is_none()).count();
        let may_have_lost_blocks = map.loss_suspected || behind > SLOTS - QUORUM;
        if may_have_lost_blocks && has_containers && last != Position::default() && last.term < supernode.start.term {
            self.store.keep_before_rejoining(supernode.prefix, last.term).await?;
        }
        Ok(())
    }

    /// Durably appends one batch: its manifest to the log, and this slot's fragments to their container.
    pub async fn append(
        &self,
        Append { shard, manifest, fragments, pace }: Append,
        rest: Duration,
    ) -> Result<FreeSpace, Fault> {
        check_place(&shard, fragments.as_ref().map_or(0, |fragments| fragments.offset))?;
        if manifest.len() > MAX_MANIFEST_BYTES {
            return Err(Fault::Malformed(format!("a manifest of {} bytes could not be read back", manifest.len())));
        }
        let link: Link = frame::decode(&manifest).map_err(|corrupt| Fault::Malformed(corrupt.to_string()))?;
        let replica = self.replicas.get(shard.prefix)?;
        // Time out, or the retries of a batch for a stalled disk would fill the lane that the node's other disks need.
        let _write_lock = within(STALL_TIMEOUT, "the disk", replica.write_lock.lock()).await?;
        replica.check_joined(shard.term)?;
        // A disk that was away when its term ended was never fenced, and may be deleting that term's files by now.
        let map = self.map.current()?;
        if supernode_of(&map, &shard).is_err() && map.closing(shard.prefix, shard.term).is_none() {
            return Err(Fault::Fenced);
        }
        let offset = {
            let mut status = replica.status.lock();
            match status.log.last() {
                last if last >= link.position => {
                    status.taken = status.taken.max(link.position);
                    return Ok(self.free_space());
                }
                last if last == link.previous => status.log.bytes(),
                _ => return Err(Fault::Misdirected),
            }
        };

        // The manifest counts too, since with tiny blocks it outweighs the fragments. A batch without fragments may use
        // the reserve (R13).
        let _reservation = match &fragments {
            Some(fragments) => Some(self.store.reserve_for_batch(fragments.bytes.len() + manifest.len())?),
            None => self.store.reserve_for_log_commit(manifest.len(), false)?,
        };
        let end = offset + manifest.len() as u64;
        let mut edits = vec![Edit::Write { name: log_file(shard.prefix), offset, bytes: manifest }];
        let (mut direct_write, _client) = (None, fragments.as_ref().map(|_| self.store.serve_a_client()));
        if let Some(Fragments { container, offset, bytes }) = fragments {
            self.budget.yield_to_clients();
            self.store.note_inflow(bytes.len());
            if offset == 0 {
                self.checks.note(&shard, container, scrub_pass(&self.map));
            }
            let name = own_file(&shard, container);
            match bytes.len() as u64 >= map.settings.container_bytes / DIRECT_WRITE_SHARE {
                true => direct_write = Some(DirectWrite { name, offset: offset.into(), bytes }),
                false => edits.push(Edit::Write { name, offset: offset.into(), bytes }),
            }
        }
        // All of the supernode's writers wait for a term's first batch.
        let rest = if link.position == Position::first_of(shard.term) { Duration::ZERO } else { rest };
        self.store.commit_batch(edits, direct_write, pace, rest).await?;
        self.failovers.note_batch(shard.prefix, || self.store.timing().delay);
        let mut status = replica.status.lock();
        status.log.push(link.position, end);
        status.taken = status.taken.max(link.position);
        Ok(self.free_space())
    }

    /// Lets the leader that runs on this disk acknowledge a batch, unless the disk has been fenced. So the disk's answer
    /// to a fence can say exactly which batch was the term's last to be acknowledged (R5).
    pub fn acknowledge(&self, prefix: Prefix, batch: Position) -> Result<(), Fault> {
        let replica = self.replicas.get(prefix)?;
        let mut status = replica.status.lock();
        if status.promise != Promise::joined(batch.term) {
            return Err(Fault::Fenced);
        }
        status.acknowledged = batch;
        Ok(())
    }

    pub fn is_appending(&self, IsAppending(shard): IsAppending) -> Result<bool, Fault> {
        Ok(self.replicas.get(shard.prefix)?.write_lock.try_lock().is_err())
    }

    /// Tells a leader whether its term is still current here (R7). This needs no disk access: a fence that is still
    /// being written has not been answered, so no later term rests on it.
    pub fn confirm(&self, Confirm(shard): Confirm) -> Result<(), Fault> {
        match self.replicas.get(shard.prefix)?.promise().cmp(&Promise::joined(shard.term)) {
            std::cmp::Ordering::Less => Err(Fault::NotNow("the peer has not joined the term".into())),
            std::cmp::Ordering::Equal => Ok(()),
            std::cmp::Ordering::Greater => Err(Fault::Fenced),
        }
    }

    /// Durably promises to take no more batches of `term`, and returns where this disk's log ends (R5).
    pub async fn fence(&self, Fence { holder, prefix, term }: Fence) -> Result<LogEnd, Fault> {
        // A promise must not run ahead of the saved map, or a registry rebuilt from the saved maps would have a term
        // that nobody can end.
        within(2 * MAP_TIMEOUT, "the map", self.saved_map.wait_for_term(&Shard { holder, prefix, term, slot: 0 }))
            .await?;
        let replica = self.replicas.get_or_create(prefix);
        let _write_lock = replica.write_lock.lock().await;
        let promise = Promise::fenced(term);
        // In a handover, a disk that has the closing batch may have joined the next term, which fences this term too.
        let map = self.map.current()?;
        let closing = map.closing(prefix, term);
        // Only a coordinator with a rival registry fences a term that this node's map lacks. That coordinator must not
        // count this disk towards its quorum (R8).
        if !may_end(&map, &replica, term) && closing.is_none() {
            return Err(Fault::Fenced);
        }
        if replica.promise() == promise || (replica.promise() > promise && closing.is_none()) {
            // This is a repeated fence. The last attempt to end the term may have failed because only this disk has the
            // last batch, and cannot read it. The error may be transient, so the batch is kept, but the disk gives no
            // answer, so that the term can end without it.
            replica.rot_at_end(&self.store).await?;
        }
        if replica.promise() < promise {
            self.failovers.note_fence(prefix);
            self.store.commit(replica.edits_to_promise(promise)).await?;
            replica.status.lock().promise = promise;
            // A late fence may have brought back a chain that was swept.
            if self.map.current()?.supernodes.get(&prefix).is_none_or(|supernode| supernode.term > term) {
                self.sweeper.schedule(prefix);
            }
        }
        let replicas = if closing.is_some() { self.replicas.descendants(prefix) } else { vec![replica.clone()] };
        // R22: that a child has started over is no sign that the handover was finished.
        let lasts = replicas.iter().map(|replica| replica.last()).filter(|last| last.term.life() <= term.life());
        let last = lasts.max().unwrap_or_default();
        let mut may_be_longer = false;
        for replica in replicas.into_iter().filter(|replica| replica.has_unread_rest()) {
            gridvault_protocol::mark("a fenced log that may be longer than it seems");
            may_be_longer = true;
            // If the term cannot end on this answer, the fence is repeated.
            self.host.spawn(replica.read_rest_of_log(self.store.clone()));
        }
        let ReplicaStatus { taken, acknowledged, .. } = *replica.status.lock();
        let taken = if acknowledged.term == term { acknowledged } else { taken };
        // A failed disk may show batches that are not durable.
        let end = LogEnd { last, taken, may_be_longer };
        self.store.volume.failure().map_or(Ok(end), |failure| Err(Fault::Disk(failure.to_string())))
    }

    /// Makes a fenced disk's log reach the end that the coordinator has chosen for the term (R5).
    pub async fn adopt(&self, Adopt { holder, prefix, term, end, sources, level }: Adopt) -> Result<(), Fault> {
        let replica = self.replicas.get(prefix)?;
        // An old copy of a disk may name the term, and be from before that took the level.
        self.saved_map.wait_for_level(level).await?;
        let _write_lock = replica.write_lock.lock().await;
        let is_left_out = replica.promise() > Promise::fenced(term) && may_end(&*self.map.current()?, &replica, term);
        if replica.promise() != Promise::fenced(term) && !is_left_out {
            let has_moved_on = replica.promise() > Promise::fenced(term) && replica.status.lock().log.contains(end);
            return if has_moved_on { Ok(()) } else { Err(Fault::Fenced) };
        }
        // A term may end before a disk that has come back joins it. Its log then no longer looks old when it joins the next.
        let map = self.map.current()?;
        for supernode in map.descendants(prefix) {
            self.keep_old_files(&map, supernode).await?;
        }
        replica.drop_rotten_end(&self.store, end).await?;
        self.catch_up.copy_through(&replica, holder, end, &sources).await
    }

    fn free_space(&self) -> FreeSpace {
        FreeSpace { spare_bytes: self.store.spare_bytes() }
    }
}

/// Whether the disk can take part in ending `term`, which its node's map must name: as the current term, or as one that
/// is being handed over.
///
/// The disk may have promised itself to a later term all the same: to the successor in the handover, or to a term that
/// a rebuild of the registry has left out (R8). That promise fences `term` too. But a disk that has a batch of the
/// later term refuses, since all 12 peers had then joined that term, and it may have acknowledged something.
fn may_end(map: &Map, replica: &Replica, term: Term) -> bool {
    let is_named = map.supernodes.get(&replica.chain).is_some_and(|supernode| supernode.term == term)
        || map.closing(replica.chain, term).is_some();
    is_named && replica.promise() != Promise::UNKNOWN && replica.last().term <= term
}
