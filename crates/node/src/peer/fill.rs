//! Filling: rebuilding one container file on this disk, for a repair, a scrub, a move, a split or compaction.
//!
//! Each missing fragment comes from its cheapest source: this disk, a previous owner of the slot, or Reed-Solomon
//! decoding from nine other slots. Fragments are never recompressed, and each is verified against the payload that the
//! chain names for it (R9). The file is replaced atomically, so a crash leaves either the old file or the new file.
//!
//! A repair that cannot get every fragment keeps those that it got, and marks where the first is missing: a *gap*. If
//! the old file had bad sectors, that file is kept too, since they may yet be read.
//!
//! After four losses a container's 9+3 blocks cannot be decoded, and its 8+4 blocks can. The file then goes on with only
//! those, at their old offsets. So their repair takes no room on the other disks. See [`Extent`].

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use gridvault_platform::Host;
use gridvault_protocol::{
    QUORUM, SLOTS,
    erasure::Encoded,
    manifest::{ContainerId, Location},
    map::{Holder, Supernode, Term},
    survey::{NEARLY_FULL_PERCENT, Room},
};
use gridvault_wire::{
    Fault,
    peer::{Fill, Filled, Shard, Urgency, Wanted},
};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

use super::{
    checks::{Checks, Known},
    claims::Claims,
    containers::{check_place, container_file, own_file},
    extent::{Extent, Step},
    fragments::read_fragments,
    has_reached, scrub_pass, supernode_of,
    sweep::Sweeper,
    take_over::{adopt, unverified_spans},
};
use crate::{
    Node,
    budget::{Budget, rest},
    failed_reads::prompt_surveys,
    gateway::Meter,
    gather::{BlockReader, Purpose},
    local_map::LocalMap,
    rpc::Rpc,
    store::{Edit, FileName, Reservation, Salvaged, Store, Volume},
};

/// The limit is for each urgency, so that the most endangered containers never queue behind the rest.
const FILLS_AT_ONCE: usize = 3;
/// So many [quick copies](Filler::is_a_quick_copy) count as one fill.
const COPIES_A_FILL: usize = 3;
/// A disk with this much room cannot run short by the copies that are under way.
const ROOMY_PERCENT: u8 = 25;
/// A previous owner that has answered so lately is taken to be up.
const ANSWERED_WITHIN: Duration = Duration::from_secs(5);
/// Longer than a step of a fill waits for other disks.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(60);

/// Tells fills that are slow from fills that hang. A leader waits for the former however long they take, and meanwhile
/// begins no more of their kind on any disk. So it must not be told to wait for the latter (R13).
struct Progress {
    last_step: Mutex<Instant>,
    /// Each fill that waits for the budget holds a clone.
    waiting: Arc<()>,
}

impl Progress {
    fn note_step(&self) {
        *self.last_step.lock() = Instant::now();
    }

    /// Means something only while a fill is under way.
    fn check(&self) -> Result<(), Fault> {
        let is_moving = Arc::strong_count(&self.waiting) > 1 || self.last_step.lock().elapsed() < LONGEST_STANDSTILL;
        is_moving.then_some(()).ok_or_else(|| Fault::NotNow("the disk's fills are stalled".into()))
    }
}

/// A lock for each key that is in use.
struct Locks<K>(Mutex<BTreeMap<K, Weak<tokio::sync::Mutex<()>>>>);

impl<K: Ord> Locks<K> {
    fn new() -> Self {
        Self(Mutex::default())
    }

    fn lock_of(&self, key: K) -> Arc<tokio::sync::Mutex<()>> {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(key, Arc::downgrade(&lock));
        lock
    }
}

/// The file as it is being put together, in memory.
struct Image {
    slot: usize,
    /// See [`Fill::absent`].
    absent: [bool; SLOTS],
    wanted: Vec<Wanted>,
    bytes: Vec<u8>,
    /// Indexes into `wanted`.
    missing: Vec<usize>,
    changed: bool,
    /// Whether it has a fragment that the old file lacked.
    has_gained: bool,
    /// Of the old file.
    old: Extent,
    /// What the leader has asked for.
    asked: Extent,
    /// Whether the old file has marks, and goes on further than this fill. The leader cannot know how far.
    stops_short: bool,
    /// Whether the disk has a file that it failed to read, for a reason that may be transient. Bad sectors do not
    /// count.
    unread: bool,
    /// The old file, if it has bad sectors.
    with_bad_sectors: Option<FileName>,
    /// See [`Volume::side_files`].
    earlier_files: Vec<FileName>,
    /// Whether a damaged block might have been decoded, had every owner answered.
    in_doubt: bool,
    /// The same for an undamaged block, which the leader must then not take for lost. Absent owners do not count.
    is_put_off: bool,
    /// Previous owners that did not answer during a decoding. They are not asked again, since waiting for them at every
    /// step would outlast the leader's timeout.
    silent: BTreeSet<Holder>,
}

impl Image {
    /// Starts from the fragments that this disk already has, on its device. `head` has been read from its `file`.
    fn from_disk(volume: &Volume, request: Fill, file: Option<FileName>, head: Salvaged) -> Result<Self, Fault> {
        let Fill { shard, container, length, parity_four, wanted, recoded, absent, .. } = request;
        // Bytes that nobody asked for stay too: a block may have been healed into them since the leader looked.
        let read = file.map_or(Ok(Salvaged::default()), |file| volume.salvage_more(file, head, usize::MAX));
        if let Some(shortage) = read.as_ref().err().filter(|error| crate::store::is_resource_exhaustion(error)) {
            return Err(Fault::NotNow(format!("the node cannot read a file just now: {shortage}")));
        }
        let (unread, Salvaged { mut bytes, has_bad_sectors }) = (read.is_err(), read.unwrap_or_default());
        let asked = Extent { end: length, gap: None, parity_four };
        let mut changed = bytes.len() < asked.for_parity_four() as usize;
        let old = file.map(|file| Extent::of(volume, file)).unwrap_or_default();
        let stops_short = (old.gap.is_some() && length < old.end) || asked.for_parity_four() < old.parity_four;
        bytes.resize(bytes.len().max(asked.for_parity_four() as usize), 0);
        let row = &mut bytes[length as usize - recoded.row.len()..length as usize];
        changed |= *row != recoded.row;
        row.copy_from_slice(&recoded.row);

        let slot = usize::from(shard.slot);
        let present = |Wanted { from, offset, .. }: &Wanted| {
            let fragment =
                bytes.get(*offset as usize..).and_then(|rest| rest.get(..from.payload.fragment_bytes() as usize));
            fragment.is_some_and(|fragment| from.payload.verifies(slot, fragment))
        };
        let missing = (0..wanted.len()).filter(|&index| !present(&wanted[index])).collect();
        let (has_gained, in_doubt, is_put_off, silent) = Default::default();
        let earlier_files = file.into_iter().flat_map(|file| volume.side_files(file)).collect();
        let mut image = Self {
            slot,
            absent,
            wanted,
            bytes,
            missing,
            changed,
            has_gained,
            old,
            asked,
            stops_short,
            unread,
            with_bad_sectors: file.filter(|_| has_bad_sectors),
            earlier_files,
            in_doubt,
            is_put_off,
            silent,
        };

        for file in image.earlier_files.clone() {
            image.take_from(volume, file);
        }
        if image.wanted.iter().any(|wanted| wanted.from.container != container) {
            let missing = std::mem::take(&mut image.missing);
            let sources: Vec<_> = missing.iter().map(|&index| image.wanted[index].from).collect();
            image.missing = image.take(&missing, read_fragments(volume, shard.prefix, shard.slot, &sources));
        }
        Ok(image)
    }

    /// Takes what it can of the missing fragments from an earlier file of the container.
    fn take_from(&mut self, volume: &Volume, file: FileName) {
        let missing = std::mem::take(&mut self.missing);
        let read = |&index: &usize| {
            let Wanted { from, offset, .. } = self.wanted[index];
            volume.read(file, offset.into(), from.payload.fragment_bytes() as usize).ok().map(Bytes::from)
        };
        let fragments = Vec::from_iter(missing.iter().map(read));
        self.missing = self.take(&missing, fragments);
    }

    /// The files that may have fragments which this image lacks, and that would be lost once it is installed as `own`.
    /// An inherited file stays only until it is released.
    fn files_to_keep(&self, own: FileName) -> Vec<FileName> {
        let chain_of = |file| if let FileName::Chain(chain, _) = file { Some(chain) } else { None };
        let inherited = self.earlier_files.iter().copied().filter(|file| chain_of(*file) != chain_of(own));
        inherited.chain(self.with_bad_sectors).collect()
    }

    /// Puts in the fragments that verify, and returns the indexes that are still missing.
    fn take(&mut self, indexes: &[usize], fragments: impl IntoIterator<Item = Option<Bytes>>) -> Vec<usize> {
        let mut fragments = fragments.into_iter();
        let mut take = |index: usize| {
            let Wanted { from, offset, .. } = self.wanted[index];
            let fragment = from.payload.good_copy(self.slot, &fragments.next()??)?;
            let place = offset as usize..offset as usize + fragment.len();
            self.bytes.resize(self.bytes.len().max(place.end), 0);
            self.bytes[place].copy_from_slice(&fragment);
            (self.changed, self.has_gained) = (true, true);
            Some(())
        };
        indexes.iter().copied().filter(|&index| take(index).is_none()).collect()
    }

    /// Takes the next `step_bytes` or so of the missing fragments.
    fn step(&mut self, step_bytes: usize) -> Vec<usize> {
        let mut bytes = 0;
        let fits = |index: &&usize| {
            let fits = bytes < step_bytes;
            bytes += self.wanted[**index].from.payload.fragment_bytes() as usize;
            fits
        };
        let count = self.missing.iter().take_while(fits).count();
        self.missing.drain(..count).collect()
    }

    /// The new file's extent, given the undamaged fragments that it lacks. It counts at least as far as the old file did,
    /// and further only as far as this fill has looked.
    fn extent(&self, lacking: &[Wanted]) -> Extent {
        let (Self { old, asked, .. }, length) = (self, self.bytes.len() as u32);
        let end_of = |it: &Wanted| it.offset.saturating_add(it.from.payload.fragment_bytes());
        let is_among_all = |it: &&Wanted| asked.parity_four <= asked.end || end_of(it) <= asked.end;
        let looked = self.wanted.iter().filter(is_among_all).map(end_of).fold(asked.end, u32::max);
        let end = looked.max(old.end).min(length);
        let gap = lacking.iter().filter(is_among_all).map(|it| it.offset).min().or(old.gap.map(|_| looked));
        let plain = Extent { end, gap: gap.map(|gap| gap.max(old.for_all())).filter(|gap| *gap < end), parity_four: 0 };
        let parity_four = lacking.iter().map(|it| it.offset).fold(asked.parity_four, u32::min);
        let parity_four = parity_four.max(old.parity_four).min(length);
        if parity_four > plain.for_all() { Extent { parity_four, ..plain } } else { plain }
    }
}

struct NewFile {
    bytes: Vec<u8>,
    extent: Extent,
    /// Set if the old file was rotten or could not be read. The new one then counts only once the disk has read it back.
    read_back: bool,
    /// See [`Image::files_to_keep`].
    keep: Vec<FileName>,
}

pub struct Filler {
    host: Arc<dyn Host>,
    map: Arc<LocalMap>,
    rpc: Arc<Rpc>,
    budget: Arc<Budget>,
    meter: Arc<Meter>,
    block_reader: Arc<BlockReader>,
    store: Arc<Store>,
    claims: Arc<Claims>,
    checks: Arc<Checks>,
    sweeper: Arc<Sweeper>,
    /// Missing fragments are fetched about this many bytes at a time. Decoding them reads nine times as much.
    /// Each step costs each source a seek, which takes as long as reading a MiB.
    step_bytes: usize,
    /// One queue for each urgency.
    turns: [Semaphore; Urgency::Awaited as usize + 1],
    /// Fills of the same file run one after another, so that none can undo what another has mended.
    file_locks: Locks<FileName>,
    /// The requests that are being served. A leader that repeats one must not double the work.
    requests: Locks<(FileName, Term, Urgency)>,
    progress: Progress,
}

impl Filler {
    pub(super) fn new(
        node: &Node,
        store: &Arc<Store>,
        claims: &Arc<Claims>,
        checks: &Arc<Checks>,
        sweeper: &Arc<Sweeper>,
    ) -> Self {
        Self {
            host: node.host.clone(),
            map: node.map.clone(),
            rpc: node.rpc.clone(),
            budget: node.budget.for_a_disk(),
            meter: node.meter.clone(),
            block_reader: node.block_reader.clone(),
            store: store.clone(),
            claims: claims.clone(),
            checks: checks.clone(),
            sweeper: sweeper.clone(),
            step_bytes: 2 * node.config.limits.piece_bytes,
            turns: std::array::from_fn(|_| Semaphore::new(FILLS_AT_ONCE * COPIES_A_FILL)),
            file_locks: Locks::new(),
            requests: Locks::new(),
            progress: Progress { last_step: Mutex::new(Instant::now()), waiting: Arc::default() },
        }
    }

    pub async fn fill(&self, request: Fill) -> Result<Filled, Fault> {
        let Fill { shard, container, length, urgency, .. } = request;
        let (length, leaves_room) = (length.max(request.parity_four), request.recoded.leaves_room);
        check_place(&shard, request.wanted.iter().map(|wanted| wanted.offset).fold(length, u32::max))?;
        if request.recoded.row.len() > request.length as usize {
            return Err(Fault::Malformed("the fragments are longer than their file".into()));
        }
        let serving = self.requests.lock_of((own_file(&shard, container), shard.term, urgency));
        let Ok(_serving) = serving.try_lock() else {
            return self.progress.check().and(Err(Fault::Queued { has_moved: false }));
        };
        if request.is_reminder() {
            return Err(Fault::Misdirected);
        }
        // A rewrite counts twice, since it reads every byte and writes it again.
        let rewrite = request.sources().any(|source| source != container);
        // The budget is spent before the lock is taken: a scrub may wait for its budget as long as any repair runs, and
        // must not hold a repair up (R13).
        let permits = if !rewrite && self.is_a_quick_copy(&request) { 1 } else { COPIES_A_FILL };
        let bytes = (length as usize).saturating_mul(1 + usize::from(rewrite));
        let _turn = self.take_turn(&shard, permits, bytes, urgency).await?;
        let lock = self.file_locks.lock_of(own_file(&shard, container));
        let _lock = lock.lock().await;
        let (supernode, pass) = (self.claims.claim(&shard).await?, scrub_pass(&self.map));

        if leaves_room && self.store.free_percent() < NEARLY_FULL_PERCENT {
            return Err(Fault::NotNow("the disk's last room is for backups".into()));
        }
        let (share, last_resorts) = (self.share_of_room(&request), request.last_resorts.clone());
        let takes_over = request.takes_over.clone();
        let file = container_file(&self.store.volume, shard.prefix, container, shard.slot);
        let head = self.read_head(file, urgency).await.unwrap_or_default();
        let read = self.store.run(move |volume| Ok(Image::from_disk(volume, request, file, head)));
        let mut image = self.store.in_background(urgency, read).await??;
        let lacks_undamaged = image.missing.iter().any(|&index| !image.wanted[index].damaged);
        let known = self.checks.of_file(&shard, container);
        if !shard.is_owners(&supernode) {
            // A previous owner only verifies, and so cannot tell whether its rot has cost a block.
            let has_rotted = |it: Wanted| it.from.end() <= image.old.for_all() && !(it.damaged && known.has_holes);
            if !image.unread && image.missing.iter().any(|&index| has_rotted(image.wanted[index])) {
                self.distrust(known, pass).await;
            }
            match image.missing[..] {
                [] => self.checks.note(&shard, container, pass),
                _ if lacks_undamaged => self.note_rot(&shard, container, file).await,
                _ => self.checks.note_good_but_for_damaged(&shard, container, pass),
            }
            return Ok(Filled { was_rotten: lacks_undamaged, ..Filled::default() });
        }
        let lacked_damaged = image.missing.iter().filter(|&&index| image.wanted[index].damaged).count();
        // The leader asks for these whether or not they fit. They must not be fetched again and again in vain.
        let is_unplanned = image.old.gap.is_some() || image.wanted.iter().any(|wanted| wanted.damaged);
        // A term's unconfirmed last batch lies beyond the container's length.
        let end_of = |it: &Wanted| it.offset as usize + it.from.payload.fragment_bytes() as usize;
        let bytes = image.missing.iter().map(|&index| end_of(&image.wanted[index])).fold(image.bytes.len(), usize::max);
        if is_unplanned && (image.changed || bytes > image.bytes.len()) && bytes as u64 > share(self.store.room()) {
            drop(self.store.reserve_for_container(bytes, &share).await?);
        }
        let was_there = image.old.for_all() >= image.asked.end && image.old.for_parity_four() >= length.max(1);
        let was_rotten = was_there && lacks_undamaged;
        if was_rotten {
            let (chain, disk) = (shard.prefix, self.store.disk.label());
            if image.unread {
                tracing::warn!(?chain, ?container, disk, "a file cannot be read, so its fragments are fetched anew");
            } else {
                tracing::warn!(?chain, ?container, disk, "mending rotten fragments");
                gridvault_protocol::mark("a rotten fragment");
            }
            self.note_rot(&shard, container, file).await;
        }

        let mut unreadable = Vec::new();
        let mut previous_owners: Vec<_> =
            Shard::all_of(&supernode).filter(|other| other.slot == shard.slot && *other != shard).collect();
        let all_previous_owners = previous_owners.clone();
        previous_owners.retain(|it| image.missing.is_empty() || !last_resorts.contains(&it.holder));
        let mut consulted: BTreeSet<_> = previous_owners.iter().map(|previous_owner| previous_owner.holder).collect();
        while !image.missing.is_empty() {
            self.progress.note_step();
            let step = image.step(self.step_bytes);
            let copy = self.copy_from_previous_owners(&mut image, step, &mut previous_owners, &mut consulted, urgency);
            let step = self.within_term(&shard, copy).await?;
            match self.within_term(&shard, self.decode(&mut image, &step, &shard, urgency)).await?? {
                Some(lacking) => unreadable.extend(lacking),
                None => unreadable.extend(step.into_iter().chain(std::mem::take(&mut image.missing))),
            }
            if rewrite && image.is_put_off {
                break;
            }
        }
        for previous_owner @ Shard { holder, .. } in all_previous_owners {
            if !unreadable.is_empty()
                && !image.is_put_off
                && !consulted.contains(&holder)
                && !image.silent.contains(&holder)
                && self.copy_last_copies(&mut image, &mut unreadable, previous_owner, urgency).await
            {
                consulted.insert(holder);
            }
        }

        let was_whole = known.checked.is_some() && !known.has_holes;
        let has_rotted = |it: &Wanted| end_of(it) <= image.old.for_all() as usize && (was_whole || !it.damaged);
        if !rewrite && !image.unread && !image.is_put_off && unreadable.iter().any(|at| has_rotted(&image.wanted[*at]))
        {
            self.distrust(known, pass).await;
        }
        let lacking = Vec::from_iter(unreadable.iter().map(|&index| image.wanted[index]).filter(|it| !it.damaged));
        let mut taken_over = Vec::new();
        for holder in takes_over.into_iter().filter(|it| lacking.is_empty() && consulted.contains(it)) {
            let taking = self.take_over(&mut image, &unreadable, Shard { holder, ..shard }, container, urgency);
            taken_over.extend(self.within_term(&shard, taking).await?.map(|()| holder));
        }
        let extent = image.extent(&lacking);
        let is_whole = unreadable.is_empty() && !image.stops_short;
        let keep = if is_whole { Vec::new() } else { image.files_to_keep(own_file(&shard, container)) };
        let store = async {
            if lacking.is_empty() {
                // Do not replace an unread file by one that may lack some of its fragments: the next read may succeed (R11).
                if image.unread && (!unreadable.is_empty() || image.stops_short) {
                    return Err(Fault::NotNow("a file that cannot be read may have last copies".into()));
                }
                if image.changed || extent != image.old || (is_whole && image.with_bad_sectors.is_some()) {
                    // A survey that sees the new file before this fill has ended must not take it for an unverified one.
                    if is_whole && container_file(&self.store.volume, shard.prefix, container, shard.slot).is_none() {
                        self.checks.note(&shard, container, pass);
                    }
                    let read_back = was_rotten || image.unread || !keep.is_empty();
                    let new = NewFile { bytes: image.bytes, extent, read_back, keep };
                    self.install(&shard, container, new, share, urgency).await?;
                }
                for file in self.store.volume.side_files(own_file(&shard, container)) {
                    if is_whole || self.store.volume.length(file) == Some(0) {
                        self.store.remove(file).await?;
                    }
                }
                match unreadable[..] {
                    [] => self.checks.note(&shard, container, pass),
                    _ => self.checks.note_with_holes(&shard, container, pass),
                }
            } else if image.has_gained && !rewrite && !image.unread {
                gridvault_protocol::mark("a repair that keeps part of a container");
                if !was_rotten {
                    self.checks.forget(shard.prefix, container, shard.slot);
                }
                let new = NewFile { bytes: image.bytes, extent, read_back: was_rotten || !keep.is_empty(), keep };
                self.install(&shard, container, new, share, urgency).await?;
            }
            Ok(())
        };
        if let Err(fault) = store.await {
            // What the fill has found out holds even if the rot must stay, and moves and verdicts wait for that. The
            // inventory shows the rot. But no leader may take a damaged block's fragment for stored.
            let has_gained_damaged = unreadable.len() - lacking.len() < lacked_damaged;
            if has_gained_damaged || !was_rotten || !self.checks.of_file(&shard, container).awaits_room {
                return Err(fault);
            }
        }
        if image.is_put_off {
            return Err(Fault::NotNow("too few of the other owners answered".into()));
        }
        Ok(Filled {
            unreadable: unreadable.into_iter().map(|index| index as u32).collect(),
            was_rotten,
            in_doubt: image.in_doubt,
            silent: image.silent,
            consulted,
            taken_over,
        })
    }

    /// Mending may wait for room or for the budget. So the `file` gets an empty side file, with which no later mount counts
    /// it before it has verified it (R8). The mark goes once the rot is mended.
    async fn note_rot(&self, shard: &Shard, container: ContainerId, file: Option<FileName>) {
        self.checks.note_rot(shard, container);
        if let Some(file) = file.filter(|file| self.store.volume.side_files(*file).is_empty())
            && let Ok(_reservation) = self.store.reserve_for_log_commit(1, true)
        {
            // A disk that can take no mark is failing, or has thousands. One that proves true has the whole slot verified.
            let name = self.store.volume.next_side_file(file);
            drop(self.store.commit(vec![Edit::SetLength { name, length: 0 }]).await);
        }
    }

    pub async fn distrust_after_failed_read(&self, shard: &Shard, containers: &[ContainerId]) {
        let known = containers.iter().map(|id| self.checks.of_file(shard, *id)).max_by_key(|known| known.checked);
        self.distrust(known.unwrap_or_default(), scrub_pass(&self.map)).await;
    }

    /// R10: has all of the disk's files verified again, because of rot in one of which this was `known`.
    async fn distrust(&self, known: Known, pass: u64) {
        // What the look at a distrusted disk turns up must not begin that look again.
        let is_news = known.checked.is_some() || !self.store.is_distrusted(pass);
        if is_news {
            self.checks.void_all();
        }
        self.store.distrust(pass).await;
        if is_news && let Ok(map) = self.map.current() {
            self.host.spawn(prompt_surveys(self.rpc.clone(), map, self.store.id));
        }
    }

    /// Whether the fill is part of a move that somebody waits for, onto a disk with room. It spends nearly all its time in the
    /// queue of a busy previous owner, so three at once would leave a new disk idle while the old ones fill up.
    fn is_a_quick_copy(&self, &Fill { shard, container, urgency, .. }: &Fill) -> bool {
        let Ok(map) = self.map.current() else { return false };
        let slot = supernode_of(&map, &shard).ok().and_then(|it| it.slots.get(usize::from(shard.slot)));
        let source = slot.and_then(|slot| slot.previous_owners.last().filter(|_| slot.moved_from.is_some()));
        urgency > Urgency::Deferrable
            && source.is_some_and(|it| {
                self.rpc.has_answered_within(it.node, ANSWERED_WITHIN) && !self.rpc.is_avoided(it.node)
            })
            && self.store.free_percent() >= ROOMY_PERCENT
            && container_file(&self.store.volume, shard.prefix, container, shard.slot).is_none()
    }

    /// Waits for a turn and for the budget, however long that takes, unless the term ends. A rewrite needs all 12
    /// owners, so one that gave up would waste the work of the rest. Each leader has only a few fills under way.
    async fn take_turn(
        &self,
        shard: &Shard,
        permits: usize,
        bytes: usize,
        urgency: Urgency,
    ) -> Result<SemaphorePermit<'_>, Fault> {
        if self.turns[urgency as usize].available_permits() < permits {
            self.progress.check()?;
        }
        let turn = async {
            let turn =
                self.turns[urgency as usize].acquire_many(permits as u32).await.map_err(|_| Fault::Misdirected)?;
            self.spend(bytes, urgency).await;
            self.store.rest(urgency).await;
            Ok(turn)
        };
        self.within_term(shard, turn).await?
    }

    async fn spend(&self, bytes: usize, urgency: Urgency) {
        let _waiting = self.progress.waiting.clone();
        self.budget.spend_on_a_fill(bytes, urgency, &self.meter.crowd, &self.store.limits).await;
        self.progress.note_step();
    }

    /// Gives up a wait for the budget when the term ends. The next term's fill of the same file may be more urgent.
    async fn within_term<T>(&self, shard: &Shard, work: impl Future<Output = T>) -> Result<T, Fault> {
        let has_ended = self.map.wait_until(|map| has_reached(map, shard) && supernode_of(map, shard).is_err());
        tokio::select! {
            biased;
            _ = has_ended => Err(Fault::Fenced),
            done = work => Ok(done),
        }
    }

    /// Picks the part of the disk's room that a fill may use (R13).
    fn share_of_room(&self, request: &Fill) -> impl Fn(Room) -> u64 + use<> {
        let Fill { shard, container, length, ref wanted, urgency, .. } = *request;
        let sources: BTreeSet<_> = request.sources().collect();
        let old = container_file(&self.store.volume, shard.prefix, container, shard.slot);
        let was_there =
            old.and_then(|file| self.store.volume.length(file)) >= Some(length.max(request.parity_four).into());
        let is_rewrite = sources.iter().any(|source| *source != container);
        let files = sources.iter().filter_map(|id| container_file(&self.store.volume, shard.prefix, *id, shard.slot));
        let files = files.filter(|file| !self.sweeper.keeps_for_others(*file, shard.prefix));
        let freed = files.filter_map(|file| self.store.volume.length(file)).sum();
        // Nothing is released until a term's last batch has been checked, so that must not wait behind all repairs.
        let has_damaged = wanted.iter().any(|wanted| wanted.damaged);
        let store = self.store.clone();
        move |room| match () {
            () if was_there => room.compaction,
            () if is_rewrite => room.for_rewrite(length.into(), freed),
            // Commits wait for this, also on a disk whose capacity has been set below what it holds.
            () if has_damaged && urgency == Urgency::Awaited => store.room_in_file_system().growth,
            () if has_damaged => room.growth,
            () => room.for_repair(urgency),
        }
    }

    /// Returns the indexes that are still missing. A previous owner that fails to answer is not asked again. Any
    /// previous owner that fails, or is skipped, is taken out of `consulted`.
    async fn copy_from_previous_owners(
        &self,
        image: &mut Image,
        mut missing: Vec<usize>,
        previous_owners: &mut Vec<Shard>,
        consulted: &mut BTreeSet<Holder>,
        urgency: Urgency,
    ) -> Vec<usize> {
        for previous_owner in previous_owners.clone() {
            if missing.is_empty() {
                break;
            }
            if self.rpc.is_avoided(previous_owner.holder.node) {
                consulted.remove(&previous_owner.holder);
                continue;
            }
            let locations = missing.iter().map(|&index| image.wanted[index].from).collect();
            match self.block_reader.copy_or_shun(previous_owner, locations, urgency).await {
                Some(fragments) => missing = image.take(&missing, fragments),
                None => {
                    previous_owners.retain(|other| *other != previous_owner);
                    consulted.remove(&previous_owner.holder);
                }
            }
        }
        missing
    }

    /// Asks a previous owner that was passed over as slow for the fragments that cannot be decoded, since it may have the
    /// last copies (R20). Leaves in `lacking` those that it does not have, and returns whether it answered for all.
    async fn copy_last_copies(
        &self,
        image: &mut Image,
        lacking: &mut Vec<usize>,
        from: Shard,
        urgency: Urgency,
    ) -> bool {
        image.missing = std::mem::take(lacking);
        while !image.missing.is_empty() {
            self.progress.note_step();
            let step = image.step(self.step_bytes);
            let locations = step.iter().map(|&index| image.wanted[index].from).collect();
            let Some(fragments) = self.block_reader.copy_patiently(from, locations, urgency).await else {
                lacking.extend(step.into_iter().chain(std::mem::take(&mut image.missing)));
                return false;
            };
            lacking.extend(image.take(&step, fragments));
        }
        true
    }

    /// Copies what a previous owner's file has where the image has no verified fragment. `None` unless that was all of it.
    async fn take_over(
        &self,
        image: &mut Image,
        unreadable: &[usize],
        from: Shard,
        container: ContainerId,
        urgency: Urgency,
    ) -> Option<()> {
        let unreadable = BTreeSet::from_iter(unreadable);
        let verified = image.wanted.iter().enumerate().filter(|(index, _)| !unreadable.contains(index));
        let places =
            verified.map(|(_, it)| it.offset as usize..it.offset as usize + it.from.payload.fragment_bytes() as usize);
        for span in unverified_spans(from, container, places, image.bytes.len(), self.step_bytes) {
            self.progress.note_step();
            let theirs = self.block_reader.copy_verbatim(from.holder, span, urgency).await?;
            image.changed |= adopt(&mut image.bytes[span.offset as usize..][..theirs.len()], &theirs)?;
        }
        gridvault_protocol::mark("a file that is taken over whole");
        Some(())
    }

    /// Rebuilds fragments by erasure decoding, and returns the indexes that cannot be decoded. Returns `None` if so
    /// many owners are silent that further steps would only wait for them too.
    async fn decode(
        &self,
        image: &mut Image,
        missing: &[usize],
        shard: &Shard,
        urgency: Urgency,
    ) -> Result<Option<Vec<usize>>, Fault> {
        if missing.is_empty() {
            return Ok(Some(Vec::new()));
        }
        let locations: Vec<_> = missing.iter().map(|&index| image.wanted[index].from).collect();
        let bytes = locations.iter().map(|location| location.payload.content_bytes()).sum();
        self.spend(bytes, urgency).await;
        let mut supernode: Supernode = self.claims.claim(shard).await?;
        for (slot, is_absent) in supernode.slots.iter_mut().zip(image.absent) {
            slot.previous_owners.retain(|previous_owner| !image.silent.contains(previous_owner));
            slot.mount.take_if(|_| is_absent);
        }
        let purpose = Purpose::Background(urgency);
        let reading = Default::default();
        let blocks = self.block_reader.gather_contents(&supernode, &locations, purpose, &reading).await;
        rest(reading.load(), urgency).await;

        let mut silent_owners = 0;
        for (block, &index) in blocks.iter().zip(missing) {
            let Err(shortfall) = block else { continue };
            image.silent.extend(shortfall.silent.iter().map(|shard| shard.holder));
            if !image.wanted[index].damaged && shortfall.might_be_met(|shard| shard.is_peers(&supernode)) {
                image.is_put_off = true;
                silent_owners =
                    silent_owners.max(shortfall.silent.iter().filter(|it| it.is_owners(&supernode)).count());
            }
            image.in_doubt |= shortfall.might_be_met(|shard| shard.is_owners(&supernode));
        }
        if silent_owners >= SLOTS - QUORUM && blocks.iter().all(Result::is_err) {
            return Ok(None);
        }
        let slot = image.slot;
        let recode = move |(block, at): (Result<Bytes, _>, Location)| {
            Some(Bytes::copy_from_slice(Encoded::of_content(at.payload, &block.ok()?).fragment(slot)))
        };
        let recode_all = move || blocks.into_iter().zip(locations).map(recode).collect::<Vec<_>>();
        Ok(Some(image.take(missing, self.host.compute_bulk(recode_all).await)))
    }

    async fn install(
        &self,
        shard: &Shard,
        container: ContainerId,
        NewFile { bytes, extent, read_back, keep }: NewFile,
        share: impl Fn(Room) -> u64,
        urgency: Urgency,
    ) -> Result<(), Fault> {
        if extent.parity_four > 0 {
            gridvault_protocol::mark("a file with only the 8+4 blocks of a container");
        }
        let steps = extent.steps(&self.store.volume, own_file(shard, container), bytes.len() as u32);
        let draft = self.store.draft();
        let reservation = self.store.reserve_for_container(bytes.len(), share).await;
        let reservation = reservation.inspect_err(|_| self.checks.note_lack_of_room(shard, container))?;
        let bytes = Bytes::from(bytes);
        self.write_draft(draft, &bytes, reservation, urgency).await?;
        if read_back && let Err(fault) = self.store.run(move |volume| volume.read_back(draft, &bytes)).await {
            self.store.remove(draft).await?;
            return Err(fault);
        }
        if let Err(fault) = self.install_with_marks(shard, container, draft, steps, keep).await {
            self.store.remove(draft).await?;
            return Err(fault);
        }
        // If the term has ended meanwhile, no leader may know of this file, so the sweeper has to ask about it.
        if self.claims.claim(shard).await.is_err() {
            self.sweeper.schedule(shard.prefix);
        }
        Ok(())
    }

    /// A hard disk reads all but the file's last piece ahead, so that no commit waits for all of it.
    async fn read_head(&self, file: Option<FileName>, urgency: Urgency) -> Option<Salvaged> {
        let (file, step_bytes) = (file.filter(|_| self.store.is_contended())?, self.step_bytes);
        let mut head = Salvaged::default();
        for _ in 1..self.store.volume.length(file)?.div_ceil(step_bytes as u64) {
            gridvault_protocol::mark("a file that is verified in pieces");
            let read = self.store.run(move |volume| volume.salvage_more(file, head, step_bytes));
            head = self.store.in_background(urgency, read).await.ok()?;
        }
        Some(head)
    }

    /// A hard disk gets the file in pieces, so that no commit waits for all of it.
    async fn write_draft(
        &self,
        draft: FileName,
        bytes: &Bytes,
        reservation: Reservation,
        urgency: Urgency,
    ) -> Result<(), Fault> {
        let (length, reservation) = (bytes.len().max(1), Arc::new(reservation));
        let piece_bytes = if self.store.is_contended() { self.step_bytes } else { length };
        for offset in (0..length).step_by(piece_bytes) {
            let (piece, reservation) =
                (bytes.slice(offset..bytes.len().min(offset + piece_bytes)), reservation.clone());
            let write = move |volume: &Volume| {
                let _reservation = reservation;
                volume.write(draft, offset as u64, &piece)?;
                volume.measure_space();
                // Each sync of a growing file costs a commit of the file system.
                if offset + piece_bytes < length { volume.write_out(&[draft]) } else { volume.sync(draft) }
            };
            self.store.in_background(urgency, self.store.run(write)).await?;
        }
        Ok(())
    }

    async fn install_with_marks(
        &self,
        shard: &Shard,
        container: ContainerId,
        draft: FileName,
        steps: Vec<Step>,
        keep: Vec<FileName>,
    ) -> Result<(), Fault> {
        let (file, mut _no_sweep) = (own_file(shard, container), None);
        if steps.len() > 1 || !keep.is_empty() {
            _no_sweep = Some(self.claims.hold_off_deletions().await);
        }
        self.keep_as_unread(file, keep).await?;
        for step in steps {
            match step {
                Step::Add(mark) => {
                    let empty = self.store.draft();
                    self.store.run(move |volume| volume.write(empty, 0, &[])).await?;
                    self.store.install(empty, mark).await?;
                }
                Step::Remove(mark) => self.store.remove(mark).await?,
                Step::Replace => self.store.install(draft, file).await?,
            }
        }
        Ok(())
    }

    /// Makes all of the `old` files side files of `own`, or none, so that fills which fail pile nothing up.
    async fn keep_as_unread(&self, own: FileName, old: Vec<FileName>) -> Result<(), Fault> {
        // A link may fail for a passing reason, and a child of a split needs all that it inherits in one fill.
        const TRIES: usize = 8;
        let mut drafts = Vec::new();
        for old in old {
            let draft = self.store.draft();
            drafts.push(draft);
            let link = move |volume: &Volume| {
                (1..TRIES).fold(volume.link(old, draft), |so_far, _| so_far.or_else(|_| volume.link(old, draft)))
            };
            if let Err(fault) = self.store.run(link).await {
                for draft in drafts {
                    self.store.remove(draft).await?;
                }
                return Err(fault);
            }
        }
        for draft in drafts {
            gridvault_protocol::mark("a file that is kept for what could not be read");
            self.store.install(draft, self.store.volume.next_side_file(own)).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use gridvault_protocol::{
        map::{DiskId, NodeId, Term},
        prefix::Prefix,
    };

    use super::*;

    #[test]
    fn a_fill_waits_for_another_of_the_same_file_and_not_for_a_siblings_of_the_same_number() {
        let (locks, holder) = (Locks::new(), Holder { node: NodeId(0), disk: DiskId(0) });
        let lock =
            |prefix| locks.lock_of(own_file(&Shard { holder, prefix, term: Term(2), slot: 0 }, ContainerId::default()));
        let [one, other] = Prefix::ALL.children().unwrap();
        let _filling = lock(one).try_lock_owned().unwrap();
        assert_eq!([one, other].map(|prefix| lock(prefix).try_lock().is_ok()), [false, true]);
    }
}
