//! The leader of one term of one supernode.
//!
//! It orders the chain, one batch at a time, and answers only from state that 12 disks have acknowledged (R2, R4). It
//! never replaces a peer or ends its own term: it reports what it sees, and is dropped when the map moves on.
//!
//! Requests come in by `blocks`, `roots`, `access` and `round`. Whatever changes the state is proposed to the
//! `sequencer`, which makes a `batch` of it and has `peers` store that. Beside all this runs the `reconciler`.

mod access;
mod backlog;
mod batch;
mod blocks;
mod lateness;
mod peers;
mod pins;
mod reconciler;
mod roots;
mod roster;
mod round;
mod sequencer;
mod wait;

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use gridvault_api::Pace;
use gridvault_block::Address;
use gridvault_platform::Host;
use gridvault_protocol::{
    SLOTS,
    checkpoint::Children,
    limits::Limits,
    manifest::{Link, Manifest, Record},
    map::{Position, Supernode},
    report::{ChainReport, Condition},
    state::{Recount, State},
};
use gridvault_wire::{Fault, peer::Shard};
use tokio::sync::watch;

pub use self::roster::Roster;
use self::{
    access::Witnessed,
    peers::Peers,
    pins::Pins,
    reconciler::Reconciler,
    round::Rounds,
    sequencer::{Queue, Sequencer},
};
use crate::{
    Node,
    beat::Beat,
    budget::Budget,
    coordinator_link::CoordinatorLink,
    expected::Expected,
    local_map::LocalMap,
    peer::Peer,
    rpc::Rpc,
    tasks::Tasks,
    wait::{first_where, within},
};

/// How long a request waits for a term that is still opening, before its gateway is told to try again.
const OPENING_TIMEOUT: Duration = Duration::from_millis(500);
/// Writers wait while the child of a split counts its blocks, so that is done in 16 parts, on as many cores as there
/// are.
const RECOUNT_HALVINGS: u32 = 4;

pub struct Leader {
    host: Arc<dyn Host>,
    map: Arc<LocalMap>,
    coordinators: Arc<CoordinatorLink>,
    rpc: Arc<Rpc>,
    budget: Arc<Budget>,
    beat: Arc<Beat>,
    expected: Arc<Expected>,
    limits: Limits,
    tasks: Tasks,
    /// As it was when the term began. Only `previous_owners` and `home` may have changed in the map since.
    supernode: Supernode,
    /// The one that it leads from, which has the children of pointer blocks.
    disk: Arc<Peer>,
    peers: Peers,
    chain: watch::Sender<Option<Chain>>,
    sequencer: Sequencer,
    pins: Pins,
    reconciler: Reconciler,
    rounds: Arc<Rounds>,
    witnessed: Witnessed,
}

/// What a leader knows of its chain. A leader that stays hands it on to its next term.
#[derive(Clone)]
struct Chain {
    state: Arc<State>,
    /// The term's first batch is acknowledged, and so is every batch in `state`.
    ///
    /// Before that, `state` is the end of the term before, which the map has made final, plus that first batch. Any
    /// leader would write one to the same effect, so it is safe to look up, repair and release by it.
    open: bool,
}

fn not_writable() -> Fault {
    Fault::NotNow(format!(
        "a supernode is waiting for peers that are down or late, since writing needs all {SLOTS}; see `gridvault status`"
    ))
}

impl Leader {
    fn start(node: &Node, disk: Arc<Peer>, supernode: Supernode, before: Option<&Self>) -> Arc<Self> {
        // R18: the same addresses, frozen by an advance that was acknowledged, give the same round. No need to replay
        // it.
        let same = |it: &&Self| it.supernode.prefix == supernode.prefix && it.chain().is_some_and(|chain| chain.open);
        // Its temporary file is on the disk that it was led from.
        let rounds = before.filter(same).filter(|before| Arc::ptr_eq(&before.disk, &disk));
        let rounds = rounds.map(|before| before.rounds.clone()).unwrap_or_default();
        let before = before.and_then(Self::chain);
        let tasks = Tasks::new(node.host.clone());
        let (sequencer, queue) = Sequencer::new();
        let peers = Peers::new(node, &supernode);
        let (chain, pins, reconciler) = (watch::Sender::new(None), Pins::default(), Reconciler::default());
        let leader = Arc::new(Self {
            host: node.host.clone(),
            map: node.map.clone(),
            coordinators: node.coordinators.clone(),
            rpc: node.rpc.clone(),
            budget: node.budget.clone(),
            beat: node.beat.clone(),
            expected: node.expected.clone(),
            limits: node.config.limits,
            tasks,
            supernode,
            disk,
            peers,
            chain,
            sequencer,
            pins,
            reconciler,
            rounds,
            witnessed: Witnessed::default(),
        });
        leader.tasks.spawn(leader.clone().lead(before, queue));
        leader.tasks.spawn(leader.clone().reconcile());
        leader.tasks.spawn(leader.clone().follow_epochs());
        leader
    }

    async fn lead(self: Arc<Self>, before: Option<Chain>, queue: Queue) {
        let (joined, loaded) = tokio::join!(biased; self.peers.join_all(), self.load(before));
        let open = async {
            let (state, first) = loaded?;
            joined?;
            self.peers.append_to_all(&first, None, Pace::Prompt).await?;
            self.chain.send_replace(Some(Chain { state: state.clone(), open: true }));
            self.reconciler.wake();
            tracing::debug!(prefix = ?self.supernode.prefix, term = %self.supernode.term, "the term is open");
            self.sequence(state, queue).await
        };
        let Err(fault) = open.await;
        self.peers.give_up(&fault);
    }

    /// Publishes the state with which the term begins, and returns it with the term's first batch.
    async fn load(&self, before: Option<Chain>) -> Result<(Arc<State>, Manifest), Fault> {
        let Supernode { prefix, term, start, leader, ref slots, .. } = self.supernode;
        let shard = self.peers.joined(leader).await?;
        let previous_acknowledged = before.as_ref().is_some_and(|chain| chain.open && chain.state.position == start);
        let known = before.map(|chain| Arc::unwrap_or_clone(chain.state));
        let mut state = self
            .disk
            .state_reader
            .load_state(shard, start, known)
            .await
            .inspect_err(|fault| self.peers.give_up(fault))?;

        let peers = Box::new(slots.each_ref().map(|slot| slot.owner));
        let link = Link { position: Position { term, number: start.number + 1 }, previous: start };
        let first = Manifest { link, records: vec![Record::BeginTerm { prefix, peers, previous_acknowledged }] };
        let recount = |part| {
            let index = state.index.clone();
            self.host.compute(move || index.recount(part))
        };
        let parts = if prefix == state.prefix { Vec::new() } else { prefix.parts(RECOUNT_HALVINGS) };
        let parts = join_all(parts.into_iter().map(recount)).await;
        let apply = move || {
            state.apply_recounted(&first, parts.into_iter().reduce(Recount::and));
            (Arc::new(state), first)
        };
        let (state, first) = self.host.compute(apply).await;
        self.chain.send_replace(Some(Chain { state: state.clone(), open: false }));
        Ok((state, first))
    }

    fn own_shard(&self) -> Shard {
        self.peers.shards[usize::from(self.supernode.leader) % SLOTS]
    }

    /// Of pointer blocks, from this leader's own disk.
    async fn children(&self, addresses: &[Address]) -> Result<Vec<Option<Children>>, Fault> {
        match addresses {
            [] => Ok(Vec::new()),
            _ => self
                .disk
                .state_reader
                .children(self.own_shard(), addresses.into())
                .await
                .map_err(|fault| self.failed_to_read(fault)),
        }
    }

    /// A disk that cannot read its log has dropped it, and left the term. Others can still answer.
    fn failed_to_read(&self, fault: Fault) -> Fault {
        if let Fault::Disk(_) = fault {
            self.peers.give_up(&fault);
        }
        Fault::NotNow(format!("the leader cannot read its own disk: {fault}"))
    }

    fn chain(&self) -> Option<Chain> {
        self.chain.borrow().clone()
    }

    /// The chain now if it passes `test`, or else as soon as it does.
    async fn chain_where(&self, test: impl Fn(&Chain) -> bool) -> Chain {
        first_where(&self.chain, test).await
    }

    /// For reading, which a term allows before all 12 have joined it.
    async fn state(&self) -> Result<Arc<State>, Fault> {
        Ok(within(OPENING_TIMEOUT, "the leader to load its state", self.chain_where(|_| true)).await?.state)
    }

    /// The supernode as the map has it now, unless the term has ended.
    fn in_map(&self) -> Result<Supernode, Fault> {
        let (map, ours) = (self.map.current()?, &self.supernode);
        map.supernodes.get(&ours.prefix).filter(|mapped| mapped.term == ours.term).cloned().ok_or(Fault::Fenced)
    }

    fn report(&self) -> ChainReport {
        let chain = self.chain();
        let condition = match &chain {
            _ if self.peers.is_broken() => Condition::Broken,
            Some(Chain { open: true, .. }) => Condition::Open,
            _ => Condition::Opening,
        };
        let (contents, survey) = (chain.map(|chain| chain.state.contents()), self.reconciler.survey());
        ChainReport {
            prefix: self.supernode.prefix,
            term: self.supernode.term,
            condition,
            laggards: self.peers.laggards(),
            stragglers: self.peers.stragglers(),
            isolated: self.peers.is_isolated(),
            contents,
            survey,
        }
    }
}
