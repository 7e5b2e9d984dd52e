//! R13: the budget of background work, such as repair, rebalancing and scrubbing.
//!
//! What is scarce is each disk's time. Work is charged that by `store/load.rs`, and [`rest`]s between its pieces.
//!
//! The operator's rate in bytes only caps what a node's link and cores are given, whichever node asked for the work. That
//! is a leaky bucket: work runs up a debt that drains at the rate, and waits while the debt is more than its urgency
//! allows. A scheduled scrub has a bucket on each disk, so it takes no longer on a node with many disks.
//!
//! While a [crowd](crate::crowd) writes, each disk has another for its fills, unless they are urgent. A repair reads nine
//! disks at once, and would move several times the bytes of all backups, whose calls wait behind them (journal 5753).
//!
//! Work that backups are waiting for is not limited at all.

use std::{sync::Arc, time::Duration};

use futures::future::select_all;
use gridvault_protocol::{
    limits::Limits,
    maintenance::Load,
    map::{Map, Settings},
};
use gridvault_wire::peer::Urgency;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, watch},
    time::Instant,
};

use crate::crowd::Crowd;

/// The part of the budget that is left while the node is taking backups.
const SHARE_WHILE_BUSY: f64 = 1.0 / 3.0;
/// What is left to a disk's fills while a crowd writes: this share of its part of the budget.
const SHARE_IN_A_CROWD: f64 = 1.0 / 12.0;
/// They have at least so many pieces a second, which is about a tenth of what a hard disk can write.
const PIECES_IN_A_CROWD: usize = 16;
/// How long a node counts as busy after a client's write. This must outlast a stall, or background work would speed up
/// just when it has stalled the backups.
const BUSY_FOR: Duration = Duration::from_secs(3);
/// A change of the budget is noticed this soon, even by work that is already waiting.
const LONGEST_SLEEP: Duration = Duration::from_millis(250);
/// Each recoding holds all 12 files of a container in memory, so a node has only these turns. Each is for work of at least
/// this urgency, so that none waits only for work that rests far longer.
const RECODINGS: [Urgency; 3] = [Urgency::Low, Urgency::Normal, Urgency::Awaited];
/// A node has those turns once for so many disks. Small disks are filled one after another, and large ones all at once.
const DISKS_PER_RECODING: usize = 6;

pub struct Budget {
    map: watch::Receiver<Option<Arc<Map>>>,
    busy_until: Arc<Mutex<Instant>>,
    account: Arc<Mutex<Account>>,
    scrub_account: Mutex<Account>,
    crowd_account: Mutex<Account>,
    disks: usize,
    recodings: Arc<[Semaphore; RECODINGS.len()]>,
}

struct Account {
    debt_bytes: f64,
    as_of: Instant,
}

impl Account {
    fn new() -> Mutex<Self> {
        Mutex::new(Self { debt_bytes: 0.0, as_of: Instant::now() })
    }

    /// Drains the debt at `rate`, and adds `cost` if what is left is within the credit. Or else returns how long to wait.
    fn try_charge(&mut self, cost: f64, rate: f64, credit_seconds: f64) -> Option<Duration> {
        let now = Instant::now();
        self.debt_bytes = (self.debt_bytes - (now - self.as_of).as_secs_f64() * rate).max(0.0);
        self.as_of = now;

        let excess_seconds = self.debt_bytes / rate - credit_seconds;
        if excess_seconds > 0.0 {
            return Some(Duration::try_from_secs_f64(excess_seconds).unwrap_or(Duration::MAX));
        }
        self.debt_bytes += cost;
        None
    }
}

impl Budget {
    pub fn new(map: watch::Receiver<Option<Arc<Map>>>, disks: usize) -> Self {
        let busy_until = Arc::new(Mutex::new(Instant::now()));
        let recodings = Arc::new(std::array::from_fn(|_| Semaphore::new(disks.div_ceil(DISKS_PER_RECODING).max(1))));
        let [account, scrub_account, crowd_account] = [(); 3].map(|()| Account::new());
        Self { map, busy_until, account: Arc::new(account), scrub_account, crowd_account, disks, recodings }
    }

    /// Waits until one of the node's leaders may recode a container. The turn ends when the result is dropped.
    pub async fn turn_to_recode(&self, urgency: Urgency) -> impl Send {
        // Without backups, work hardly rests.
        let urgency = if self.is_busy() { urgency } else { urgency.max(Urgency::Normal) };
        let open = self.recodings.iter().zip(RECODINGS).filter(|(_, least)| urgency >= *least);
        select_all(open.map(|(turn, _)| Box::pin(turn.acquire()))).await.0
    }

    /// The same budget, with buckets of its own for scheduled scrubs and for fills in a crowd.
    pub fn for_a_disk(&self) -> Arc<Self> {
        let (map, busy_until, account) = (self.map.clone(), self.busy_until.clone(), self.account.clone());
        let (scrub_account, crowd_account, recodings) = (Account::new(), Account::new(), self.recodings.clone());
        Arc::new(Self { map, busy_until, account, scrub_account, crowd_account, disks: self.disks, recodings })
    }

    /// Notes that a backup is being served, which slows background work for a while.
    pub fn yield_to_clients(&self) {
        *self.busy_until.lock() = Instant::now() + BUSY_FOR;
    }

    /// How long ago the node stopped being busy, or else started.
    pub fn idle_for(&self) -> Duration {
        self.busy_until.lock().elapsed()
    }

    pub fn is_busy(&self) -> bool {
        Instant::now() < *self.busy_until.lock()
    }

    /// Waits until work of this urgency may go ahead, and then charges for its `bytes`.
    pub async fn spend(&self, bytes: usize, urgency: Urgency) {
        wait_for(|| self.try_spend(bytes, urgency)).await;
    }

    /// Like [`Self::spend`], for a fill of this budget's disk.
    pub async fn spend_on_a_fill(&self, bytes: usize, urgency: Urgency, crowd: &Crowd, limits: &Limits) {
        let in_a_crowd = || {
            let share = SHARE_IN_A_CROWD * self.full_rate() / self.disks.max(1) as f64;
            let rate = share.max((PIECES_IN_A_CROWD * limits.piece_bytes) as f64);
            self.crowd_account.lock().try_charge(bytes as f64, rate, 0.0)
        };
        if matches!(urgency, Urgency::Deferrable | Urgency::Normal) {
            wait_for(|| crowd.is_writing().then(in_a_crowd).flatten()).await;
        }
        self.spend(bytes, urgency).await;
    }

    fn full_rate(&self) -> f64 {
        let configured = self.map.borrow().as_ref().map(|map| map.settings.budget_bytes_per_second);
        configured.unwrap_or(Settings::default().budget_bytes_per_second).max(1) as f64
    }

    /// Charges for `bytes`, or else returns how long to wait.
    fn try_spend(&self, bytes: usize, urgency: Urgency) -> Option<Duration> {
        // More urgent work pays less for each byte, and may continue at a debt that stops less urgent work.
        let (price, credit_seconds) = match urgency {
            Urgency::Low => (8.0, 0.0),
            Urgency::Deferrable | Urgency::Normal => (1.0, 0.05),
            Urgency::High => (0.5, 0.1),
            Urgency::Critical => (0.1, 0.2),
            Urgency::Awaited => return None,
        };
        let account = if urgency == Urgency::Low { &self.scrub_account } else { &*self.account };
        let rate = if self.is_busy() { self.full_rate() * SHARE_WHILE_BUSY } else { self.full_rate() };
        account.lock().try_charge(bytes as f64 * price, rate, credit_seconds)
    }
}

/// Tries until there is nothing more to wait for.
async fn wait_for(try_to_charge: impl Fn() -> Option<Duration>) {
    while let Some(wait) = try_to_charge() {
        tokio::time::sleep(wait.clamp(Duration::from_millis(1), LONGEST_SLEEP)).await;
    }
}

/// Waits as a disk's `load` demands. Whoever has read another node's disk rests afterwards, so that no request is kept
/// waiting there, and taken for a sign of a slow node.
pub async fn rest(load: Load, urgency: Urgency) {
    let rest = load.rest(urgency);
    if rest >= Duration::from_millis(1) {
        gridvault_protocol::mark("background work that rests");
        tokio::time::sleep(rest).await;
    }
}

/// Runs a step of work that backups may come to wait for. Once it `is_awaited`, the step is begun again without a budget,
/// so it must be safe to cancel and to repeat.
pub async fn hurried_once<F: Future>(
    is_awaited: impl Fn() -> bool,
    urgency: Urgency,
    step: impl Fn(Urgency) -> F,
) -> F::Output {
    let until_awaited = async {
        while !is_awaited() {
            tokio::time::sleep(LONGEST_SLEEP).await;
        }
    };
    tokio::select! {
        biased;
        () = until_awaited => step(Urgency::Awaited).await,
        done = step(urgency) => done,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long it takes, to the nearest tenth of a second, to do a second's worth of work.
    async fn tenths(urgency: Urgency, is_busy: bool) -> u64 {
        let (budget, began) = (Budget::new(watch::channel(None).1, 1), Instant::now());
        for _ in 0..1000 {
            if is_busy {
                budget.yield_to_clients();
            }
            budget.spend(Settings::default().budget_bytes_per_second as usize / 1000, urgency).await;
        }
        while budget.account.lock().debt_bytes > 0.0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
            budget.spend(0, Urgency::Normal).await;
        }
        (began.elapsed().as_secs_f64() * 10.0).round() as u64
    }

    #[tokio::test(start_paused = true)]
    async fn r13_the_more_urgent_pay_less_and_all_give_way_to_backups() {
        assert_eq!(tenths(Urgency::Normal, false).await, 10);
        assert_eq!(tenths(Urgency::High, false).await, 5);
        assert_eq!(tenths(Urgency::Critical, false).await, 1);
        assert_eq!(tenths(Urgency::Normal, true).await, 30);
        assert_eq!(tenths(Urgency::Awaited, true).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn r13_in_a_crowd_each_disk_fills_slowly_unless_that_is_urgent() {
        let seconds = async |tokens: u32, urgency: Urgency| {
            let (node, crowd, began) = (Budget::new(watch::channel(None).1, 2), Crowd::default(), Instant::now());
            let fill = async |disk: Arc<Budget>| {
                for _ in 0..160 {
                    node.yield_to_clients();
                    (0..tokens).for_each(|token| crowd.note(gridvault_api::Serial(token)));
                    disk.spend_on_a_fill(1 << 20, urgency, &crowd, &Limits::default()).await;
                }
            };
            tokio::join!(fill(node.for_a_disk()), fill(node.for_a_disk()));
            began.elapsed().as_secs_f64().round() as u64
        };
        assert_eq!(seconds(8, Urgency::Normal).await, 5);
        assert_eq!(seconds(100, Urgency::Normal).await, 10);
        assert_eq!(seconds(100, Urgency::Deferrable).await, 10);
        assert_eq!(seconds(100, Urgency::High).await, 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_node_recodes_three_containers_at_most_and_lesser_work_never_has_all_the_turns() {
        use Urgency::*;
        use futures::FutureExt;
        let budget = Budget::new(watch::channel(None).1, 1);
        budget.yield_to_clients();
        let turns =
            [Deferrable, Deferrable, High, Normal, Awaited, Awaited].map(|it| budget.turn_to_recode(it).now_or_never());
        assert_eq!(turns.each_ref().map(Option::is_some), [true, false, true, false, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn r13_a_node_that_is_always_busy_and_repairing_scrubs_twelve_disks_of_20_tb_in_a_month() {
        const SAMPLE: u32 = 100_000;
        let node = Budget::new(watch::channel(None).1, 1);
        let scrub = async |disk: Arc<Budget>| {
            for _ in 0..20_000_000 / SAMPLE {
                disk.spend(1_000_000, Urgency::Low).await;
            }
        };
        let repair = async {
            loop {
                node.yield_to_clients();
                node.spend(1 << 20, Urgency::Normal).await;
            }
        };
        let began = Instant::now();
        tokio::select! {
            biased;
            () = repair => {}
            _ = futures::future::join_all((0..12).map(|_| scrub(node.for_a_disk()))) => {}
        }
        let days = (began.elapsed() * SAMPLE).as_secs() / (24 * 3600);
        assert!((20..30).contains(&days), "{days}");
    }
}
