//! A peer's side of a [lookup without a leader](gridvault_protocol::leaderless): it testifies to its term, and answers
//! from the roots in its own checkpoint and log. Nothing here writes, so it works on a disk that is full or has failed.

use std::{collections::BTreeMap, io, sync::Arc};

use gridvault_api::Error;
use gridvault_platform::Host;
use gridvault_protocol::{
    frame::Corrupt,
    leaderless::{Newest, Standing},
    map::{Mount, Position},
    placement::Remains,
    prefix::Prefix,
    state::RootState,
};
use gridvault_wire::{
    Fault,
    peer::{AtPeer, Salvage, TellEnd, Testified, Testify},
};
use parking_lot::Mutex;

use super::{
    STALL_TIMEOUT,
    log::{Log, run_reader},
    read_queue::ReadQueue,
    replica::{Promise, Replica},
    replicas::Replicas,
};
use crate::{
    Node,
    local_map::LocalMap,
    question::Question,
    store::{Store, Volume},
    wait::within,
};

/// The roots that a chain's last question was answered from. Locked while they are being read.
type Cached = Arc<tokio::sync::Mutex<Option<RootState>>>;

pub struct Deputy {
    host: Arc<dyn Host>,
    map: Arc<LocalMap>,
    store: Arc<Store>,
    replicas: Arc<Replicas>,
    reads: Arc<ReadQueue>,
    cache: Mutex<BTreeMap<Prefix, Cached>>,
}

impl Deputy {
    pub(super) fn new(node: &Node, store: &Arc<Store>, replicas: &Arc<Replicas>, reads: &Arc<ReadQueue>) -> Self {
        Self {
            host: node.host.clone(),
            map: node.map.clone(),
            store: store.clone(),
            replicas: replicas.clone(),
            reads: reads.clone(),
            cache: Mutex::default(),
        }
    }

    /// Frees the cache with each new map, which is how a supernode gets a leader again.
    pub(super) async fn keep_forgetting(self: Arc<Self>) {
        let mut version = 0;
        loop {
            version = self.map.newer_than(version).await.version;
            self.cache.lock().clear();
        }
    }

    /// Says where the log ends, unless this node or this disk knows of a later term.
    pub fn testify(&self, Testify { shard, start, by }: Testify) -> Result<Testified, Fault> {
        let map = self.map.current()?;
        map.access.admits(&by)?;
        // The map counts as well as the promises, since a disk deletes those of a chain that it has left.
        let is_named = map.supernodes.get(&shard.prefix).is_some_and(|it| (it.term, it.start) == (shard.term, start));
        let is_later = |replica: &Arc<Replica>| {
            replica.chain.overlaps(shard.prefix) && replica.promise().term.max(replica.last().term) > shard.term
        };
        if !is_named || self.replicas.all().iter().any(is_later) {
            return Err(Fault::Misdirected);
        }
        let unread = self.replicas.get(shard.prefix).ok().filter(|replica| replica.has_unread_rest());
        if self.store.volume.life().may_hide_commits() || unread.is_some() {
            // Without a coordinator, no fence has it read again.
            unread.into_iter().for_each(|replica| self.host.spawn(replica.read_rest_of_log(self.store.clone())));
            return Err(Fault::Disk("it cannot read all of its log".into()));
        }
        let standing = match self.replicas.get(shard.prefix).map(|replica| replica.promise()) {
            Ok(promise) if promise == Promise::fenced(shard.term) => Standing::Fenced,
            Ok(promise) if promise == Promise::joined(shard.term) => Standing::Joined,
            _ => Standing::NotJoined,
        };
        Ok(Testified { last: self.end_of(shard.prefix), standing, mount: self.store.mount })
    }

    /// Says where the log ends, which proves nothing about the supernode.
    pub fn tell_end(&self, TellEnd { prefix, by, .. }: TellEnd) -> Result<(Position, Mount), Fault> {
        self.map.current()?.access.admits(&by)?;
        Ok((self.end_of(prefix), self.store.mount))
    }

    /// Leaves out the log's last batch, which may be void: a later term may have given a token's number to another.
    pub async fn salvage(&self, Salvage { prefix, life, .. }: Salvage) -> Result<Option<Remains>, Fault> {
        let is_usable = |replica: &Arc<Replica>| {
            let last = replica.last();
            last != Position::default() && last.term.life() == life && replica.has_base(&self.store.volume)
        };
        let Some(replica) = self.replicas.lineage(prefix).into_iter().filter(is_usable).max_by_key(|it| it.last())
        else {
            return Ok(None);
        };
        let now_ms = self.map.current()?.recorded_time().beside(self.host.wall_clock_ms()).earliest_ms();
        let read = move |volume: &Volume| {
            let log = replica.log();
            // Any leader's first batch of a term has the same effect.
            let certain = log.latest().nth(1).filter(|_| log.last().number > 1).unwrap_or(log.last());
            let state = read_roots(volume, replica.chain, &log, None, certain)?.narrowed(prefix);
            Ok(Some(Remains::new(log.last(), &state, now_ms)))
        };
        self.reads.run(read).await
    }

    fn end_of(&self, prefix: Prefix) -> Position {
        self.replicas.lineage(prefix).iter().map(|replica| replica.last()).max().unwrap_or_default()
    }

    /// Answers as of the newest batch, unless that batch is in doubt and makes a difference.
    pub async fn answer<Q: Question>(&self, AtPeer { newest, question }: AtPeer<Q>) -> Result<Q::Reply, Fault> {
        let (map, prefix) = (self.map.current()?, question.addressee().prefix);
        let Newest { position, is_final } = newest;
        let ask = move |state: RootState| {
            let state = state.narrowed(prefix);
            question.answer(state.roots(), state.tokens(), &map.access)
        };
        if position == Position::default() {
            return Ok(ask(RootState::default())?);
        }
        let has_it = |replica: &Arc<Replica>| replica.log().contains(position) && replica.has_base(&self.store.volume);
        let replica = self.replicas.lineage(prefix).into_iter().find(has_it).ok_or(Fault::Misdirected)?;
        let cached = self.cache.lock().entry(replica.chain).or_default().clone();
        let mut cached = within(STALL_TIMEOUT, "a disk to read its roots", cached.lock_owned()).await?;
        let read = move |volume: &Volume| {
            let log = replica.log().through(position).ok_or(Corrupt)?;
            // A checkpoint has only acknowledged batches.
            let previous = log.latest().nth(1).unwrap_or(position);
            let without = read_roots(volume, replica.chain, &log, cached.take(), previous)?;
            *cached = Some(without.clone());
            let answer = ask(read_roots(volume, replica.chain, &log, Some(without.clone()), position)?);
            Ok((is_final || answer == ask(without)).then_some(answer))
        };
        let Some(answer) = self.reads.run(read).await? else {
            gridvault_protocol::mark("a lookup that is in doubt");
            let why = "a supernode has no leader, and only a coordinator can decide whether its last write, on which \
                       the answer depends, took effect";
            return Err(Error::Unavailable(why.into()).into());
        };
        Ok(answer?)
    }
}

/// The roots as of `position`. The replay begins at `known` if the log passes through that on its way.
fn read_roots(
    volume: &Volume,
    chain: Prefix,
    log: &Log,
    known: Option<RootState>,
    position: Position,
) -> io::Result<RootState> {
    let known = known.filter(|known| known.position() <= position && log.contains(known.position()));
    let mut state = match (known, &log.base) {
        (Some(known), _) => known,
        (None, Some(base)) => {
            let read = run_reader(volume, chain);
            RootState::from(base.rest(&base.open(&read)?, &read)?)
        }
        (None, None) => RootState::default(),
    };
    log.scan(volume, chain, state.position(), position, |manifest| state.apply(manifest))?;
    Ok(state)
}
