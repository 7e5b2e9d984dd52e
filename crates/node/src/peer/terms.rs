//! A peer's part in terms: joining one, taking its batches in order, and refusing it once fenced (R4, R5, R7).

use std::{sync::Arc, time::Duration};

use gridvault_protocol::{
    frame,
    limits::MAX_MANIFEST_BYTES,
    manifest::Link,
    map::{Map, Position, Supernode},
    prefix::Prefix,
};
use gridvault_wire::{
    Fault,
    control::{Adopt, Fence},
    peer::{Append, Confirm, Fragments, Join, Joined, Room, Shard},
};

use super::{
    MAP_TIMEOUT, Peer, STALL_TIMEOUT,
    containers::{check_place, own_file},
    has_reached,
    log::log_file,
    replica::{Promise, Replica},
    supernode_of,
};
use crate::{
    store::{DirectWrite, Edit},
    wait::within,
};

const CLOSING_POLL: Duration = Duration::from_millis(3);
/// This share of a container's size makes a direct write: 128 KiB by default, which costs as much to write as a sync
/// does.
const DIRECT_WRITE_SHARE: u64 = 512;

impl Peer {
    pub async fn join(self: Arc<Self>, Join(shard): Join) -> Result<Joined, Fault> {
        let replica = self.replica(shard.prefix);
        let join = async {
            self.await_saved_map(&shard).await;
            while self.awaits_closing(&shard) {
                tokio::time::sleep(CLOSING_POLL).await;
            }
            let (write_lock, peer, replica) =
                (replica.write_lock.clone().lock_owned().await, self.clone(), replica.clone());
            // Read under the write lock, since a sweep deletes the promise on the strength of the saved map.
            let map = self.saved_map.borrow().clone().ok_or(Fault::Misdirected)?;
            // Copying a long log outlasts this request. The leader asks again, and meanwhile sees it make progress.
            let enter = async move {
                let _write_lock = write_lock;
                peer.enter_term(&replica, &map, shard).await
            };
            self.host.detach(enter).await
        };
        match tokio::time::timeout(MAP_TIMEOUT, join).await {
            Ok(entered) => entered.map(|()| Joined::Done),
            Err(_) => Ok(Joined::Copying { copied_bytes: replica.notes.lock().copied_bytes }),
        }
    }

    /// Waits until this disk has saved a map with the shard's term, or a later one.
    async fn await_saved_map(&self, shard: &Shard) {
        drop(self.saved_map.subscribe().wait_for(|map| map.as_ref().is_some_and(|map| has_reached(map, shard))).await);
    }

    /// Whether the term before is being handed over, and its closing batch is still on its way to this disk.
    fn awaits_closing(&self, shard: &Shard) -> bool {
        let Some(map) = self.saved_map.borrow().clone() else { return false };
        let Ok(Supernode { start, predecessor: Some(before), .. }) = supernode_of(&map, shard) else { return false };
        before.slots.iter().any(|slot| slot.owner == shard.holder) && self.last_of_heirs(before.prefix) < *start
    }

    /// The furthest that this disk has followed a chain, into the children of a split too.
    fn last_of_heirs(&self, chain: Prefix) -> Position {
        let replicas = self.replicas.lock();
        let heirs = replicas.range(chain..).take_while(|(prefix, _)| chain.covers(**prefix));
        heirs.map(|(_, replica)| replica.last()).max().unwrap_or_default()
    }

    async fn enter_term(&self, replica: &Replica, map: &Map, shard: Shard) -> Result<(), Fault> {
        match replica.check_joined(shard.term) {
            Err(Fault::Misdirected) => {}
            joined_or_fenced => return joined_or_fenced,
        }
        let supernode = supernode_of(map, &shard)?;
        let ours =
            supernode.slots.get(usize::from(shard.slot)).is_some_and(|slot| slot.mount == Some(self.store.mount));
        // Having joined this term before and left it, the disk has lost batches that it said were durable.
        if !ours || replica.promise() == Promise::joined(shard.term) {
            return Err(Fault::Misdirected);
        }

        let holders = Shard::all_of(supernode).map(|shard| shard.holder);
        let sources: Vec<_> = holders.filter_map(|holder| Some((holder, map.endpoint(holder.node)?.into()))).collect();
        self.catch_up(replica, shard.holder, supernode.start, &sources).await?;

        // Whatever lies past the start is void (R5).
        let log = replica.log().through(supernode.start).ok_or(Fault::Misdirected)?;
        let promise = Promise::joined(shard.term);
        let mut edits = replica.edits_to_promise(promise);
        edits.push(Edit::SetLength { name: log_file(shard.prefix), length: log.bytes() });
        self.store.commit(edits).await?;
        let mut notes = replica.notes.lock();
        (notes.promise, notes.log, notes.joined, notes.sealed) = (promise, log, Some(shard.term), None);
        Ok(())
    }

    pub async fn append(self: Arc<Self>, Append { shard, manifest, fragments, pace }: Append) -> Result<Room, Fault> {
        check_place(&shard, fragments.as_ref().map_or(0, |fragments| fragments.offset))?;
        if manifest.len() > MAX_MANIFEST_BYTES {
            return Err(Fault::Malformed(format!("a manifest of {} bytes could not be read back", manifest.len())));
        }
        let link: Link = frame::decode(&manifest).map_err(|corrupt| Fault::Malformed(corrupt.to_string()))?;
        let replica = self.known_replica(shard.prefix)?;
        // A batch that is sent again and again to a stalled disk must not fill the lane that its other disks need.
        let _write_lock = within(STALL_TIMEOUT, "the disk", replica.write_lock.lock()).await?;
        replica.check_joined(shard.term)?;
        // A disk that was away when its term ended was never fenced, and may be deleting that term's files by now.
        let map = self.map.current()?;
        if supernode_of(&map, &shard).is_err() && map.closing(shard.prefix, shard.term).is_none() {
            return Err(Fault::Fenced);
        }
        let offset = {
            let log = &replica.notes.lock().log;
            match log.last() {
                last if last >= link.position => return Ok(self.room()),
                last if last == link.previous => log.bytes(),
                _ => return Err(Fault::Misdirected),
            }
        };

        // With tiny blocks the manifest outweighs the fragments. A batch of records alone may use the reserve (R13).
        let _room = match &fragments {
            Some(fragments) => self.store.reserve_for_batch(fragments.bytes.len() + manifest.len())?,
            None => self.store.reserve_for_log(manifest.len())?,
        };
        let end = offset + manifest.len() as u64;
        let mut edits = vec![Edit::Write { name: log_file(shard.prefix), offset, bytes: manifest }];
        let mut direct_write = None;
        if let Some(Fragments { container, offset, bytes }) = fragments {
            self.budget.yield_to_clients();
            if offset == 0 {
                self.checks.note(&shard, container, self.scrub_pass());
            }
            let name = own_file(&shard, container);
            match bytes.len() as u64 >= map.settings.container_bytes / DIRECT_WRITE_SHARE {
                true => direct_write = Some(DirectWrite { name, offset: offset.into(), bytes }),
                false => edits.push(Edit::Write { name, offset: offset.into(), bytes }),
            }
        }
        self.store.commit_batch(edits, direct_write, pace).await?;
        replica.notes.lock().log.push(link.position, end);
        Ok(self.room())
    }

    /// Waits for no disk. A fence that is still being written has not been answered, so no later term rests on it.
    pub async fn confirm(self: Arc<Self>, Confirm(shard): Confirm) -> Result<(), Fault> {
        match self.known_replica(shard.prefix)?.promise().cmp(&Promise::joined(shard.term)) {
            std::cmp::Ordering::Less => Err(Fault::NotNow("the peer has not joined the term".into())),
            std::cmp::Ordering::Equal => Ok(()),
            std::cmp::Ordering::Greater => Err(Fault::Fenced),
        }
    }

    pub async fn fence(self: Arc<Self>, Fence { holder, prefix, term }: Fence) -> Result<Position, Fault> {
        // A promise must not outrun the saved map, or a registry rebuilt from that would have a term that nobody can
        // end.
        within(2 * MAP_TIMEOUT, "the map", self.await_saved_map(&Shard { holder, prefix, term, slot: 0 })).await?;
        let replica = self.replica(prefix);
        let _write_lock = replica.write_lock.lock().await;
        let promise = Promise::fenced(term);
        // In a handover, a disk that has the closing batch may have joined the next term, which fences this one too.
        let map = self.map.current()?;
        let closing = map.closing(prefix, term);
        // R8: only a coordinator with another registry fences a term that this node's map lacks. It must not count us.
        let is_named = map.supernodes.get(&prefix).is_some_and(|supernode| supernode.term == term);
        if (replica.promise() > promise || !is_named) && closing.is_none() {
            return Err(Fault::Fenced);
        }
        if replica.promise() == promise {
            // The last attempt may have failed because only this disk has the last batch, and cannot read it. That may
            // pass, so the batch is kept, but the term must be able to end without it.
            self.has_rotten_end(&replica).await?;
        }
        if replica.promise() < promise {
            self.store.commit(replica.edits_to_promise(promise)).await?;
            replica.notes.lock().promise = promise;
            // A late fence may have brought back a chain that was swept.
            if self.map.current()?.supernodes.get(&prefix).is_none_or(|supernode| supernode.term > term) {
                self.sweeper.nudge(prefix);
            }
        }
        // A failed disk may show batches that are not durable.
        let last = if closing.is_some() { self.last_of_heirs(prefix) } else { replica.last() };
        self.store.volume.failure().map_or(Ok(last), |failure| Err(Fault::Disk(failure.to_string())))
    }

    pub async fn adopt(self: Arc<Self>, Adopt { holder, prefix, term, end, sources }: Adopt) -> Result<(), Fault> {
        let replica = self.known_replica(prefix)?;
        let _write_lock = replica.write_lock.lock().await;
        if replica.promise() != Promise::fenced(term) {
            let has_moved_on = replica.promise() > Promise::fenced(term) && replica.notes.lock().log.contains(end);
            return if has_moved_on { Ok(()) } else { Err(Fault::Fenced) };
        }
        self.drop_rotten_end(&replica, end).await?;
        self.catch_up(&replica, holder, end, &sources).await
    }

    fn room(&self) -> Room {
        Room { spare_bytes: self.store.spare_bytes() }
    }
}
