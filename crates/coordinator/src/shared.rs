//! What the active coordinator's loop shares with its tasks.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridvault_api::AuditEventId;
use gridvault_platform::Network;
use gridvault_protocol::{
    map::{Map, NodeId},
    status::Bulletin,
    trend::Trend,
};
use gridvault_wire::Fault;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, watch},
    time::sleep,
};
use tokio_util::sync::CancellationToken;

use crate::{
    Coordinator, history::History, lost_jobs::Life, names::Directory, roll_call::RollCalls, usage::Books, watch::Watch,
};

pub const TICK: Duration = Duration::from_millis(100);
const MAX_DELIVERIES: usize = 64;

pub struct Shared {
    pub coordinator: Arc<Coordinator>,
    /// The author id of this run's generation of maps, drawn at random.
    pub author: u64,
    /// Committed maps only.
    pub maps: watch::Sender<Arc<Map>>,
    pub history: Mutex<History>,
    pub watch: Mutex<Watch>,
    pub trend: Mutex<Trend>,
    pub bulletin: Mutex<Bulletin>,
    pub roll_calls: RollCalls,
    pub books: Books,
    pub directory: Directory,
    /// The audit events that have last been stored in a chain, and so may leave the map.
    pub logged: Mutex<BTreeSet<AuditEventId>>,
    /// The entries of the map's `lacking_jobs` whose jobs have all arrived, and which so may leave it.
    pub handed_over: Mutex<BTreeSet<Life>>,
    /// Wakes the main loop for an immediate step.
    pub wake: Notify,
    /// Has every node sent a heartbeat at once, to name the first suspect to its witnesses, or to tell gateways of a change that concerns backups.
    pub suspected: Notify,
    /// Limits how many whole maps are being sent at once.
    pub deliveries: Semaphore,
    /// Lets one preview be computed at a time.
    pub previews: Arc<Semaphore>,
    pub over: CancellationToken,
}

impl Shared {
    pub fn new(coordinator: Arc<Coordinator>, map: Arc<Map>, author: u64) -> Self {
        Self {
            coordinator,
            author,
            maps: watch::Sender::new(map),
            history: Mutex::default(),
            watch: Mutex::new(Watch::new(author)),
            trend: Mutex::default(),
            bulletin: Mutex::default(),
            roll_calls: RollCalls::default(),
            books: Books::default(),
            directory: Directory::default(),
            logged: Mutex::default(),
            handed_over: Mutex::default(),
            wake: Notify::new(),
            suspected: Notify::new(),
            deliveries: Semaphore::new(MAX_DELIVERIES),
            previews: Arc::new(Semaphore::new(1)),
            over: CancellationToken::new(),
        }
    }

    pub fn map(&self) -> Arc<Map> {
        self.maps.borrow().clone()
    }

    /// R8: no member has refused this coordinator's maps.
    pub fn governs(&self) -> bool {
        self.watch.lock().objection.is_none()
    }

    /// A copy of the watch, so that heartbeats need not wait for the lock during a scan of every slot.
    pub fn snapshot(&self) -> Watch {
        self.watch.lock().clone()
    }

    /// Clears the bulletin when the loop cannot update it. Otherwise nodes would keep announcing an outage that is
    /// over.
    pub fn withdraw_bulletin(&self) {
        *self.bulletin.lock() = Bulletin::default();
    }

    pub fn network(&self) -> &dyn Network {
        &*self.coordinator.platform.network
    }

    /// Waits for a call only as long as its receiver answers probes.
    pub async fn unless_down<T>(&self, node: NodeId, call: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
        let down = async {
            while !self.watch.lock().is_down(node) {
                sleep(TICK).await;
            }
        };
        tokio::select! {
            biased;
            () = down => Err(Fault::Unreachable("the node is down".into())),
            reply = call => reply,
        }
    }

    /// The task ends when the loop does.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let over = self.over.clone();
        self.coordinator.platform.host.spawn(async move { _ = over.run_until_cancelled(task).await });
    }
}
