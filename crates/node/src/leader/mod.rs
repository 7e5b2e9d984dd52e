//! The leader of one supernode, for one term.
//!
//! One of a supernode's 12 peers leads it. The leader puts all writes in order, replicates them to the peers, and
//! answers only from state that all 12 have on disk (R2, R4). It decides no failover: it never replaces a peer or
//! ends its own term. It reports what it sees to the coordinator, and [`Leaders`] drops it when the map has a new term.
//!
//! | Requests | From | Answered in |
//! |---|---|---|
//! | `Query`, `Announce`, `Admit`, `Write`, `Renew`, `Locate` | Gateways, about blocks | `requests/blocks.rs` |
//! | `Vouch` | Gateways that check a tree | `vouching.rs` |
//! | `WriteRoot`, `LookUp`, `List`, `ListConfirmed` | Gateways, about roots | `requests/roots.rs` |
//! | `TakeTicket`, `VoidTickets`, `Rely` | Gateways, for clients that must stop late root requests | `tickets.rs` |
//! | `Issue`, `ReadTokens`, `ReadDomains`, `ReadIdleDomains`, `FreeDomains`, `NameDomain` | Gateways, about access tokens | `requests/access.rs` |
//! | `StoreAuditEvents`, `ReadAuditEvents` | Gateways, about the audit log | `requests/access.rs` |
//! | `Suspect`, `Unreadable` | Readers that found a corrupt fragment, or too few good ones | [`Reach`] |
//! | `ReadUsage`, `ReadNames` | The coordinator, about what domains hold | This file |
//! | `Flush` | Gateways that remove a domain | [`Sequencer`] |
//! | `AskRelease` | Disks that want to delete files | [`Reconciler`] |
//! | `Step`, `Conclude`, `Pull` | The coordinator and other leaders, for garbage collection | [`Collector`] |
//!
//! A write goes from `coding.rs`, which verifies and erasure-codes its blocks, to the [`Sequencer`], which puts them
//! into a batch (`batch.rs`) and has the peers store that batch (`peers.rs`). The sequencer then publishes the new
//! state on the [`Chain`], and the write is answered with receipts.

mod batch;
mod chain;
pub mod clock;
mod coding;
mod holders;
mod leaders;
mod level;
mod peers;
mod pins;
mod queue;
mod reach;
mod reconciler;
mod requests;
mod round;
mod sequencer;
pub mod tickets;
mod vouching;

use std::sync::Arc;

use gridvault_block::Epoch;
use gridvault_platform::Host;
use gridvault_protocol::{
    detector::timeouts::SILENT,
    health::Event,
    limits::Limits,
    map::{Position, Supernode},
    names::{Edition, Names},
    region::Region,
    report::{ChainReport, Condition, Contents},
    state::State,
    usage::Sums,
};
use gridvault_wire::{
    Fault,
    leader::{AskRelease, Release, Suspect, Unreadable},
    names::ReadNames,
    round::{Conclude, Conclusion, Step},
    usage::UsageNews,
};
use parking_lot::Mutex;

pub use self::leaders::Leaders;
use self::{
    chain::{Chain, Snapshot},
    clock::Clock,
    queue::Receiver,
    reach::Reach,
    reconciler::Reconciler,
    round::Collector,
    sequencer::Sequencer,
};
use crate::{
    Node, admission::Admission, budget::Budget, expected::Expected, local_map::LocalMap, peer::Peer, rpc::Rpc,
    tasks::Tasks, wait::SharedCheck,
};

pub struct Leader {
    /// The term's peers, and the state that they have acknowledged.
    chain: Arc<Chain>,
    /// Commits all changes to the chain, in batches.
    sequencer: Arc<Sequencer>,
    /// Repairs, scrubs, compacts and checkpoints in the background.
    reconciler: Reconciler,
    /// Takes part in garbage collection.
    collector: Arc<Collector>,
    /// Knows which blocks can be read.
    reach: Arc<Reach>,
    /// Asks the disks whether they still work, for the writers that rely on stored blocks.
    holders_check: SharedCheck,
    /// Dates roots and checks locks by the peers' clocks.
    clock: Clock,
    /// The latest time that this leader has chosen for a step of a trail.
    last_step_ms: Mutex<u64>,
    /// What the coordinator was last told of the domains' usage.
    told: Mutex<Sums>,
    /// What was last reported, and the position of the state that it describes.
    contents: Mutex<Option<(Position, Contents)>>,
    /// See [`ChainReport::retained`].
    pub(crate) retained: Mutex<Epoch>,
    /// The sequencer has stopped, and so will write no closing batch.
    cannot_close: Mutex<bool>,
    /// The loops of the sequencer, the reconciler and the collector, which all end with the term.
    tasks: Tasks,

    // Shared with the rest of the node.
    host: Arc<dyn Host>,
    map: Arc<LocalMap>,
    rpc: Arc<Rpc>,
    limits: Limits,
    admission: Arc<Admission>,
    budget: Arc<Budget>,
    expected: Arc<Expected>,
}

impl Leader {
    /// Starts leading `supernode` from `disk`. `before` is the leader of the previous term, if it ran on this node.
    fn start(node: &Arc<Node>, disk: Arc<Peer>, supernode: Supernode, before: Option<&Self>) -> Arc<Self> {
        let (tasks, clock) = (Tasks::new(node.host.clone()), Clock::new(node, &supernode));
        let (reach, chain) = (Arc::new(Reach::new(node, &supernode)), Arc::new(Chain::new(node, disk, supernode)));
        let (sequencer, queue) = Sequencer::new(node, tasks.clone(), chain.clone(), reach.clone());
        let sequencer = Arc::new(sequencer);
        let reconciler = Reconciler::new(node, chain.clone(), sequencer.clone(), reach.clone());
        let collector = Collector::new(node, chain.clone(), sequencer.clone(), before.map(|before| &*before.collector));
        let leader = Arc::new(Self {
            chain,
            sequencer,
            reconciler,
            collector: Arc::new(collector),
            reach,
            holders_check: SharedCheck::default(),
            clock,
            last_step_ms: Mutex::default(),
            told: Mutex::default(),
            contents: Mutex::default(),
            retained: Mutex::default(),
            cannot_close: Mutex::default(),
            tasks,
            host: node.host.clone(),
            map: node.map.clone(),
            rpc: node.rpc.clone(),
            limits: node.config.limits,
            admission: node.admission.clone(),
            budget: node.budget.clone(),
            expected: node.expected.clone(),
        });
        leader.tasks.spawn(leader.clone().lead(before.and_then(|before| before.chain.snapshot()), queue));
        leader.tasks.spawn_aside(leader.clone().reconcile());
        leader.tasks.spawn(leader.clone().follow_epochs());
        leader.tasks.spawn(leader.clone().follow_level());
        leader.tasks.spawn_aside(node.clone().keep_retention(leader.clone()));
        leader.tasks.spawn(node.clone().keep_trails(leader.clone()));
        leader
    }

    /// Opens the term, and commits batches until that fails. From then on the term is broken, and takes no writes.
    async fn lead(self: Arc<Self>, before: Option<Snapshot>, queue: Receiver) {
        let lead = async {
            let state = self.chain.open(before).await?;
            self.reconciler.wake();
            let Supernode { prefix, term, .. } = self.chain.supernode;
            tracing::debug!(?prefix, %term, "the term is open");
            self.sequencer.run(state, queue, || self.reconciler.wake()).await
        };
        let ended = lead.await;
        *self.cannot_close.lock() = ended.is_err();
        self.chain.peers.mark_broken(&ended.err().unwrap_or(Fault::Fenced));
    }

    async fn reconcile(self: Arc<Self>) {
        self.reconciler.run().await;
    }

    /// A new epoch kills blocks, which leaves the reconciler containers to compact.
    async fn follow_epochs(self: Arc<Self>) {
        self.collector.follow_epochs(|| self.reconciler.wake()).await;
    }

    /// What the coordinator needs to know to decide on failovers, splits and moves.
    fn report(&self) -> ChainReport {
        let snapshot = self.chain.snapshot();
        let condition = match &snapshot {
            _ if self.chain.peers.refusals() != 0 => Condition::Refused(self.chain.peers.refusals()),
            _ if self.chain.peers.is_broken() => Condition::Broken,
            Some(Snapshot { open: true, .. }) => Condition::Open,
            _ => Condition::Opening,
        };
        let acknowledged = snapshot.as_ref().filter(|it| it.open).map(|it| it.state.position).unwrap_or_default();
        let level = snapshot.as_ref().filter(|it| it.open).map(|it| it.state.level);
        let name_changes = snapshot.as_ref().map_or(0, |it| it.state.roots.name_changes());
        let owes_steps = snapshot.as_ref().is_some_and(|it| it.state.trails.are_behind());
        let (contents, survey) =
            (snapshot.map(|snapshot| self.contents_of(&snapshot.state)), self.reconciler.last_survey());
        ChainReport {
            prefix: self.chain.supernode.prefix,
            term: self.chain.supernode.term,
            condition,
            acknowledged,
            name_changes,
            retained: *self.retained.lock(),
            owes_steps,
            level,
            awaited: self.chain.peers.awaited(SILENT),
            contents,
            survey,
        }
    }

    /// Summing up takes a pass over all containers, which a heartbeat must not repeat while nothing is written.
    fn contents_of(&self, state: &State) -> Contents {
        let mut last = self.contents.lock();
        last.take_if(|(position, _)| *position != state.position);
        last.get_or_insert_with(|| (state.position, state.contents())).1
    }

    pub fn has_a_full_disk(&self) -> bool {
        self.chain.peers.any_full()
    }

    pub(crate) async fn open_state(&self) -> Arc<State> {
        self.chain.snapshot_where(|snapshot| snapshot.open).await.state
    }

    fn read_usage(&self, known: Position) -> Result<UsageNews, Fault> {
        let state = self.chain.snapshot().filter(|snapshot| snapshot.open).ok_or_else(sequencer::not_writable)?.state;
        let sums = Sums::of(&state);
        let told = std::mem::replace(&mut *self.told.lock(), sums.clone());
        Ok(UsageNews {
            news: sums.news(told, known),
            tenants: state.tokens.tenants(&self.map.current()?.access.revoked),
        })
    }

    pub fn read_names(&self, ReadNames { max_bytes, .. }: ReadNames) -> Result<(Edition, Names), Fault> {
        let state = self.chain.snapshot().filter(|snapshot| snapshot.open).ok_or_else(sequencer::not_writable)?.state;
        Ok(((self.chain.supernode.term, state.roots.name_changes()), state.roots.names(max_bytes as usize)))
    }

    pub async fn flush(&self) -> Result<(), Fault> {
        self.sequencer.flush().await
    }

    pub async fn suspect(&self, request: Suspect) -> Result<(), Fault> {
        self.reach.handle(Event::BadFragments(&request.files));
        Ok(())
    }

    pub async fn note_unreadable(&self, Unreadable { reads, .. }: Unreadable) -> Result<bool, Fault> {
        let state = self.chain.state().await?;
        self.reach.handle(Event::ReadFailed(&state, &reads));
        let health = self.reach.read();
        Ok(reads.iter().all(|read| health.has_taken_in(&state, read)))
    }

    pub async fn release(&self, request: AskRelease) -> Result<Release, Fault> {
        self.reconciler.release(request).await
    }

    pub async fn step(&self, request: Step) -> Result<Region, Fault> {
        self.chain.disk.store.watched(self.collector.step(request)).await
    }

    pub async fn conclude(&self, request: Conclude) -> Result<Conclusion, Fault> {
        self.chain.disk.store.watched(self.collector.conclude(request)).await
    }
}
