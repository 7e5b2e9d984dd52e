//! A fake grid: the block API over an in-memory map, with faults injected at chosen calls. It lets tests put the client
//! in exact corner cases and count what it sends. The simulator tests the client against real nodes.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use futures::future::BoxFuture;
use gridvault_api::{AdmitOutcome, Pace, WriteIntent, *};
use gridvault_block::{Address, Block, Compressed, Domain, Epoch, Home, Receipt, ReceiptKey, Salt, Subtree};
use gridvault_client::{Chunking, Client, Options};
use gridvault_platform::{Host, Job, ProcessUsage};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::slow_links::Link;

const KEY: ReceiptKey = ReceiptKey([1; 32]);
pub const WINDOW_BYTES: usize = 64 << 10;

pub enum Fault {
    None,
    Refuse(Error),
    LoseReply,
    Hang,
    DelayRequest(Duration),
    DelayReply(Duration),
}

type Faults = Box<dyn FnMut(&mut State, &str, &str) -> Fault + Send>;

#[derive(Default)]
pub struct State {
    pub epoch: Epoch,
    pub blocks: BTreeMap<Address, (StoredBlock, Subtree)>,
    pub roots: Vec<Root>,
    pub calls: Vec<&'static str>,
    pub commands: Vec<AdminCommand>,
    pub asked: Vec<Address>,
    pub is_grouped: bool,
    pub requires_secret: bool,
    /// By their advertised endpoints, such as `a.example`, which are not those of a client's configuration.
    pub slow_gateways: Vec<String>,
    /// Announcements are answered as stalled for the homes before this one.
    pub stalled_below: Home,
    /// No write gets a turn.
    pub is_stalled: bool,
    /// The next answers to writes that ask for a turn.
    pub turns: VecDeque<AdmitOutcome>,
    pub written: Vec<Address>,
    /// Each write that has succeeded, with the name of its gateway.
    pub writes: Vec<(String, Vec<NewBlock>)>,
    pub read: Vec<Address>,
    /// When each write or read was left unanswered.
    pub hung_transfers: Vec<Instant>,
    /// The oldest epoch in the last `postpone`.
    pub postponed: Epoch,
    /// Writes are answered with receipts for other blocks.
    pub misnames: bool,
    /// No write is admitted.
    pub is_revoked: bool,
    /// The delay before a write takes effect.
    pub write_time: Duration,
    pub read_time: Duration,
    /// The link that all writes and reads share, if it is slow.
    pub link: Option<Arc<Link>>,
    /// No receipts are derived.
    pub suspects_a_loss: bool,
    /// Whether `hello` says so. It need not, since a loss may come at any time.
    pub tells_of_a_loss: bool,
    pub announced: BTreeSet<Address>,
    /// The epoch of the newest receipt that was given for each block, derived receipts aside.
    promised: BTreeMap<Address, Epoch>,
    versions: u64,
    answered: BTreeMap<RequestId, Option<Root>>,
    faults: Option<Faults>,
}

#[derive(Clone, Default)]
pub struct Grid(Arc<Mutex<State>>);

impl Grid {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    /// Injects faults. `faults` is called with the gateway's name and the call's name.
    pub fn fail(&self, faults: impl FnMut(&mut State, &str, &str) -> Fault + Send + 'static) {
        self.state().faults = Some(Box::new(faults));
    }

    /// A client that is configured with gateway `a`, and can discover `b` and `c`.
    pub fn client(&self) -> Client {
        self.client_number(0)
    }

    /// Clients with different numbers draw different random numbers.
    pub fn client_number(&self, number: u64) -> Client {
        self.client_on(OneThread { draws: (number << 32).into(), shuffles_jobs: false })
    }

    /// Its jobs overtake one another, as they do on several cores.
    pub fn client_with_shuffled_jobs(&self, number: u64) -> Client {
        self.client_on(OneThread { draws: (number << 32).into(), shuffles_jobs: true })
    }

    fn client_on(&self, host: OneThread) -> Client {
        let grid = self.clone();
        let options = Options { chunking: Chunking::new(256, 4), window_bytes: WINDOW_BYTES, ..Options::default() };
        let connect = move |name: &str| Ok(Arc::new(Door { grid: grid.clone(), name: name.into() }) as _);
        Client::new(Arc::new(host), vec!["a".into()], connect, options)
    }

    /// Stores a block as a hostile client might.
    pub fn plant(&self, block: Block) -> Address {
        let address = block.address(Salt::default());
        let stored = StoredBlock { children: block.children, compressed: Compressed::new(&block.data) };
        self.state().blocks.insert(address, (stored, Subtree::leaf(0)));
        address
    }
}

impl State {
    pub fn leaves(&self) -> impl Iterator<Item = Address> {
        self.blocks.iter().filter(|(_, (block, _))| block.children.is_empty()).map(|(address, _)| *address)
    }

    /// The blocks under `tops`, and those themselves, whether or not they are still stored.
    pub fn under(&self, tops: impl IntoIterator<Item = Address>) -> BTreeSet<Address> {
        let (mut found, mut unvisited) = (BTreeSet::new(), Vec::from_iter(tops));
        while let Some(address) = unvisited.pop() {
            if let Some((block, _)) = self.blocks.get(&address).filter(|_| !found.contains(&address)) {
                unvisited.extend(block.children.iter().map(|child| child.address));
            }
            found.insert(address);
        }
        found
    }

    /// Begins the next epoch, and at once kills every block that neither a root nor an honoured receipt protects.
    pub fn collect_garbage(&mut self) {
        self.epoch = self.epoch.next();
        self.promised.retain(|_, epoch| self.epoch.honours(*epoch));
        let kept = self.under(self.roots.iter().map(|root| root.address).chain(self.promised.keys().copied()));
        self.blocks.retain(|address, _| kept.contains(address));
    }

    fn receipt(&mut self, address: Address) -> Option<Receipt> {
        let subtree = self.blocks.get(&address)?.1;
        self.promised.insert(address, self.epoch);
        Some(KEY.sign(address, Domain::SHARED, subtree, self.epoch))
    }

    fn honour(&self, receipt: &Receipt) -> Result<()> {
        assert!(KEY.issued(receipt, Domain::SHARED));
        if self.epoch.honours(receipt.epoch) { Ok(()) } else { Err(Error::Expired) }
    }

    fn store(&mut self, block: &NewBlock) -> Result<Receipt> {
        block.children.iter().try_for_each(|child| self.honour(child))?;
        let children = block.children.iter().map(Receipt::child).collect();
        let stored = StoredBlock { children, compressed: block.compressed.clone() };
        stored.clone().verify(Salt::default(), block.address)?;
        let subtree = Subtree::of_block(&stored.compressed, &stored.children)?;
        self.blocks.insert(block.address, (stored, subtree));
        self.written.push(block.address);
        Ok(self.receipt(block.address).unwrap())
    }

    fn write_root(&mut self, request: RootRequest) -> Result<Option<Root>> {
        let (retain, delete) = (request.retention().cloned(), request.deletion());
        let RootRequest { id, epoch, key, .. } = request;
        // As in a real grid, answers outlast their requests by one epoch.
        if !self.epoch.honours(epoch.next()) {
            return Err(Error::Expired);
        }
        if let Some(answer) = self.answered.get(&id) {
            return Ok(answer.clone());
        }
        if !self.epoch.honours(epoch) {
            return Err(Error::NeverApplied);
        }
        retain.iter().try_for_each(|retention| self.honour(&retention.receipt))?;
        self.roots.retain(|root| root.key != key || !delete.is_some_and(|delete| delete.names(root.version)));
        let root = retain.map(|Retention { receipt, facts, metadata, .. }| {
            self.versions += 1;
            let (address, bytes) = (receipt.address, receipt.subtree.bytes);
            let facts = gridvault_api::Facts { has_deltas: receipt.subtree.height.has_deltas(), ..facts };
            Root { version: Version(self.versions), address, bytes, facts, metadata, ..Root::blank(key) }
        });
        self.roots.extend(root.clone());
        self.answered.insert(id, root.clone());
        Ok(root)
    }
}

struct Door {
    grid: Grid,
    name: String,
}

impl Door {
    async fn carry(&self, bytes: usize) -> Result<()> {
        let link = self.grid.state().link.clone();
        let Some(link) = link else { return Ok(()) };
        link.carry(bytes).await
    }

    async fn serve<T>(&self, call: &'static str, answer: impl FnOnce(&mut State) -> Result<T>) -> Result<T> {
        tokio::time::sleep(Duration::from_millis(1)).await;
        let fault = {
            let state = &mut *self.grid.state();
            state.calls.push(call);
            let mut faults = state.faults.take();
            let fault = faults.as_mut().map_or(Fault::None, |faults| faults(state, &self.name, call));
            state.faults = faults;
            fault
        };
        if let Fault::DelayRequest(delay) = fault {
            tokio::time::sleep(delay).await;
        }
        let outcome = {
            let state = &mut *self.grid.state();
            match &fault {
                Fault::None | Fault::DelayRequest(_) | Fault::DelayReply(_) => Some(answer(state)),
                Fault::Refuse(error) => Some(Err(error.clone())),
                Fault::LoseReply => Some(answer(state).and(Err(Error::Unavailable("the reply was lost".into())))),
                Fault::Hang => {
                    state.hung_transfers.extend(matches!(call, "write" | "read").then(Instant::now));
                    None
                }
            }
        };
        tokio::time::sleep(if let Fault::DelayReply(delay) = fault { delay } else { Duration::from_millis(1) }).await;
        match outcome {
            Some(outcome) => outcome,
            None => std::future::pending().await,
        }
    }
}

#[async_trait]
impl BlockApi for Door {
    gridvault_api::plain_calls! {
        admit_read, reads_are_moving, bases, time, ticket, void_tickets,
        take_leader_calls
    }

    async fn hello(&self) -> Result<GridInfo> {
        let gateways = ["a", "b", "c"].map(String::from).into();
        self.serve("hello", |state| {
            let placement = if state.is_grouped { Placement::Grouped } else { Placement::Exact };
            Ok(GridInfo {
                requires_secret: state.requires_secret,
                domain: Domain::SHARED,
                grid: 7,
                other_salts: Vec::new(),
                salt: Salt::default(),
                placement,
                loss_suspected: state.tells_of_a_loss,
                lacks_lists: false,
                slow_gateways: state.slow_gateways.clone(),
                gateway: format!("{}.example", self.name),
                abandoned: Vec::new(),
                down: Vec::new(),
                epoch: state.epoch,
                gateways,
            })
        })
        .await
    }

    async fn query(&self, addresses: Vec<Address>, intent: QueryIntent) -> Result<Vec<Answer>> {
        let receipts: Vec<_> = self
            .serve("query", |state| {
                state.asked.extend(&addresses);
                let suspects_a_loss = state.suspects_a_loss;
                let is_hit = |receipt: &Receipt| !receipt.subtree.height.has_children() || !suspects_a_loss;
                Ok(addresses.iter().map(|address| state.receipt(*address).filter(is_hit)).collect())
            })
            .await?;
        let mut state = self.grid.state();
        let answer = |(address, receipt): (Address, _)| match (intent, receipt) {
            (QueryIntent::Find, _) => Answer::from(receipt),
            _ if address.home() < state.stalled_below => Answer::Stalled,
            (QueryIntent::Announce, None) if !state.announced.insert(address) => Answer::Expected,
            (QueryIntent::Probe, None) if state.announced.contains(&address) => Answer::Expected,
            _ => Answer::from(receipt),
        };
        Ok(addresses.into_iter().zip(receipts).map(answer).collect())
    }

    async fn admit(&self, _: WriteIntent) -> Result<AdmitOutcome> {
        if self.grid.state().is_revoked {
            return Err(Error::Denied("the token has been revoked".into()));
        }
        let is_stalled = self.grid.state().is_stalled;
        let Some(outcome) = self.grid.state().turns.pop_front().or(is_stalled.then_some(AdmitOutcome::Stalled)) else {
            return Ok(AdmitOutcome::Granted);
        };
        tokio::time::sleep(Duration::from_secs(5)).await;
        Ok(outcome)
    }

    async fn write(&self, blocks: Vec<NewBlock>, _: Pace) -> Result<Vec<Receipt>> {
        assert!(blocks.iter().map(NewBlock::weight).sum::<usize>() <= MAX_WRITE_BYTES);
        self.carry(blocks.iter().map(NewBlock::weight).sum()).await?;
        let write_time = self.grid.state().write_time;
        tokio::time::sleep(write_time).await;
        let store = |state: &mut State, index: usize| {
            let mut block = blocks[index].clone();
            for child in block.children.iter_mut().filter(|child| child.is_blank()) {
                let is_it =
                    |earlier: &NewBlock| earlier.address == child.address && earlier.compressed.bytes.is_empty();
                assert!(blocks[..index].iter().any(is_it) && child.address.home() == block.address.home());
                *child = state.receipt(child.address).unwrap();
            }
            let receipt = state.store(&block)?;
            Ok(if state.misnames { Receipt { address: Address([0; 32]), ..receipt } } else { receipt })
        };
        let receipts =
            self.serve("write", |state| (0..blocks.len()).map(|index| store(state, index)).collect()).await?;
        self.grid.state().writes.push((self.name.clone(), blocks));
        Ok(receipts)
    }

    async fn renew(&self, receipts: Vec<Receipt>) -> Result<Vec<Receipt>> {
        let renew = |state: &mut State, old: &Receipt| state.honour(old).map(|()| state.receipt(old.address).unwrap());
        self.serve("renew", |state| receipts.iter().map(|old| renew(state, old)).collect()).await
    }

    async fn derive(&self, receipt: Receipt, blocks: Vec<Block>) -> Result<Option<Vec<Receipt>>> {
        let derive = |state: &mut State| {
            state.honour(&receipt)?;
            Ok((!state.suspects_a_loss).then_some(KEY.derive(Salt::default(), &receipt, &blocks)?))
        };
        self.serve("derive", derive).await
    }

    async fn postpone(&self, oldest: Epoch) -> Result<Epoch> {
        self.serve("postpone", |state| {
            state.postponed = oldest;
            Ok(state.epoch)
        })
        .await
    }

    async fn read(&self, addresses: Vec<Address>, _: Reserve<'_>) -> Result<Vec<StoredBlock>> {
        let read = |state: &mut State, address: &Address| {
            state.read.push(*address);
            state.blocks.get(address).map(|(block, _)| block.clone()).ok_or(Error::NotFound("no such block".into()))
        };
        let read_time = self.grid.state().read_time;
        tokio::time::sleep(read_time).await;
        // The reply is cut short, as a real reply may be.
        let most = if self.grid.state().link.is_some() { 128 } else { 5 };
        let blocks: Vec<_> = self
            .serve("read", |state| addresses.iter().take(most).map(|address| read(state, address)).collect())
            .await?;
        self.carry(blocks.iter().map(|block| block.compressed.bytes.len()).sum()).await?;
        Ok(blocks)
    }

    fn link_counts(&self) -> Option<LinkCounts> {
        self.grid.state().link.as_ref().map(|link| link.counts())
    }

    async fn commit(&self, blocks: Vec<NewBlock>, mut request: RootRequest, _: IsAwaited<'_>) -> Result<Option<Root>> {
        gridvault_api::write_carried(self, blocks, &mut request).await?;
        self.serve("write_root", |state| state.write_root(request)).await
    }

    async fn look_up(&self, key: Key, version: Option<Version>) -> Result<Root> {
        let is_meant = |root: &&Root| root.key == key && version.is_none_or(|version| version == root.version);
        let missing = Error::NotFound("no such key".into());
        self.serve("look_up", |state| state.roots.iter().rfind(is_meant).cloned().ok_or(missing)).await
    }

    /// Looks only at the top blocks.
    async fn check(&self, tops: Vec<Address>, _: gridvault_api::IsAwaited<'_>) -> Result<()> {
        let is_whole = |state: &State| tops.iter().all(|top| state.blocks.contains_key(top));
        self.serve("check", |state| is_whole(state).then_some(()).ok_or(Error::Lost("a block is lost".into()))).await
    }

    /// All versions, two to a page.
    async fn list(&self, request: ListRequest) -> Result<Listing> {
        self.serve("list", |state| {
            let place = |root: &Root| Some((root.key.clone(), root.version));
            let mut roots: Vec<_> = state.roots.iter().filter(|root| place(root) > request.after).cloned().collect();
            roots.sort_by_key(place);
            Ok(Listing { more: roots.len() > 2, roots: roots.into_iter().take(2).collect(), ..Listing::default() })
        })
        .await
    }
}

#[async_trait]
impl AdminApi for Door {
    async fn status(&self) -> Result<Status> {
        self.serve("status", |state| Ok(Status { epoch: state.epoch, ..Status::default() })).await
    }

    async fn execute(&self, command: AdminCommand) -> Result<AdminReply> {
        if command == AdminCommand::ListTokens {
            let founder = Issued { grant: Grant::founder(), domain: None, created_ms: 0, revoked: false };
            return Ok(AdminReply::Tokens(vec![founder]));
        }
        if command == AdminCommand::ListLeaders {
            return Ok(AdminReply::Leaders(vec![(Home([0, 0]), "low".into()), (Home([128, 0]), "high".into())]));
        }
        self.grid.state().commands.push(command);
        Ok(AdminReply::Done)
    }
}

struct OneThread {
    draws: AtomicU64,
    shuffles_jobs: bool,
}

impl Host for OneThread {
    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn compute_boxed(&self, job: Job) {
        let turns = if self.shuffles_jobs { self.random() % 8 } else { 0 };
        tokio::spawn(async move {
            for _ in 0..turns {
                tokio::task::yield_now().await;
            }
            job();
        });
    }

    fn wall_clock_ms(&self) -> u64 {
        0
    }

    fn uptime_ms(&self) -> u64 {
        0
    }

    fn random(&self) -> u64 {
        let draw = self.draws.fetch_add(1, Ordering::Relaxed);
        xxhash_rust::xxh3::xxh3_64(&draw.to_le_bytes())
    }

    fn usage(&self) -> ProcessUsage {
        ProcessUsage::default()
    }
}
