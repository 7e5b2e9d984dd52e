//! A simulated process: a set of tasks that are frozen, resumed and killed together.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    future::poll_fn,
    panic::{AssertUnwindSafe, catch_unwind},
    pin::pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures::future::BoxFuture;
use gridvault_platform::{Host, Job, Platform, ProcessUsage};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Direction, Hardware, World,
    hardware::{Delayable, Queues},
};

/// The clock moves only when every task waits, so a task that never does would hang the run.
const MAX_POLLS_IN_ONE_INSTANT: u32 = 1_000_000;

const STARVED_TURN: Duration = Duration::from_millis(3);

thread_local! {
    static CURRENT: RefCell<Option<Arc<Process>>> = const { RefCell::new(None) };
    static POLLS: Cell<(Duration, u32)> = const { Cell::new((Duration::ZERO, 0)) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessFault {
    /// Its calls wait, and it carries on later as if nothing had happened.
    Freeze,
    /// Its connections are reset, and what it has written stays in the machine's cache.
    Kill,
    /// Nothing answers for it. Its disks must lose their caches too.
    PowerOff,
}

pub struct Process {
    pub name: String,
    pub world: Arc<World>,
    pub(super) queues: Option<Queues>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    struck: Option<ProcessFault>,
    /// While it is starved: for how long, at most, it waits for a core, and when it next gets one.
    starved: Option<(u64, Instant)>,
    clock_error_ms: i64,
    tasks: BTreeMap<u64, Waker>,
    tasks_started: u64,
}

impl Process {
    pub fn new(world: &Arc<World>, name: &str) -> Arc<Self> {
        Self::on(world, name, None)
    }

    /// A process with a machine to itself. Without `hardware`, that machine is never busy.
    pub fn on(world: &Arc<World>, name: &str, hardware: Option<Hardware>) -> Arc<Self> {
        let queues = hardware.map(Queues::new);
        Arc::new(Self { name: name.to_owned(), world: world.clone(), queues, state: Mutex::default() })
    }

    /// Takes the time to send or receive one of a client's messages, which share their connection in turns.
    pub async fn transfer(&self, direction: Direction, bytes: usize) {
        if let Some(queues) = &self.queues {
            queues.transfer(direction, bytes).await;
        }
    }

    pub(super) fn charge_coding(&self, bytes: u64) {
        *self.world.bytes_coded.lock() += bytes;
        self.queues.iter().for_each(|queues| queues.charge_coding(bytes));
    }

    /// The process whose task is running.
    pub fn current() -> Option<Arc<Self>> {
        CURRENT.with_borrow(Clone::clone)
    }

    pub fn platform(self: &Arc<Self>) -> Platform {
        let inside = Arc::new(Inside(self.clone()));
        Platform { host: inside.clone(), network: inside }
    }

    pub fn struck(&self) -> Option<ProcessFault> {
        self.state.lock().struck
    }

    pub fn is_running(&self) -> bool {
        self.struck().is_none()
    }

    pub fn is_dead(&self) -> bool {
        matches!(self.struck(), Some(ProcessFault::Kill | ProcessFault::PowerOff))
    }

    /// A task that is running just now runs on until it waits, but a dead process reaches no disk and no wire.
    pub fn strike(&self, fault: ProcessFault) {
        if !self.is_dead() {
            tracing::info!("{fault:?} {}", self.name);
            self.set(Some(fault));
        }
    }

    pub fn resume(&self) {
        if self.struck() == Some(ProcessFault::Freeze) {
            tracing::info!("Resume {}", self.name);
            self.set(None);
        }
    }

    /// The process runs only in brief turns, which are between half of this many milliseconds apart and all of them. Zero
    /// ends that.
    pub fn starve(&self, milliseconds: u64) {
        self.state.lock().starved = (milliseconds > 0).then(|| (milliseconds, Instant::now()));
    }

    /// When a starved process may run again, unless that is now.
    fn next_turn(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        let (most, turn) = state.starved.as_mut()?;
        if Instant::now() > *turn + STARVED_TURN {
            *turn = Instant::now() + Duration::from_millis(self.world.dice.within(*most / 2..=*most));
        }
        Some(*turn).filter(|turn| *turn > Instant::now())
    }

    pub fn clock_error_ms(&self) -> i64 {
        self.state.lock().clock_error_ms
    }

    pub fn set_clock_error(&self, milliseconds: i64) {
        self.state.lock().clock_error_ms = milliseconds;
        let mut clocks = self.world.clocks.lock();
        clocks.ever_wrong.extend((milliseconds != 0).then(|| self.name.clone()));
        clocks.most_behind_ms = clocks.most_behind_ms.max(milliseconds.min(0).unsigned_abs());
    }

    #[expect(clippy::disallowed_methods, reason = "this is the simulated `Host` itself")]
    pub fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.clone().run(task));
    }

    /// Runs `task` as part of this process. The result is `None` if the process dies first.
    pub async fn run<T>(self: Arc<Self>, task: impl Future<Output = T>) -> Option<T> {
        let _enrolled = poll_fn(|context| Poll::Ready(Enrolled::new(&self, context.waker()))).await;
        let (mut task, mut until_turn) = (pin!(task), None);
        poll_fn(|context| {
            match self.struck() {
                Some(ProcessFault::Freeze) => return Poll::Pending,
                Some(ProcessFault::Kill | ProcessFault::PowerOff) => return Poll::Ready(None),
                None => self.count_poll(),
            }
            if let Some(turn) = self.next_turn()
                && until_turn.insert(Box::pin(sleep_until(turn))).as_mut().poll(context).is_pending()
            {
                return Poll::Pending;
            }
            // tokio runs tasks in the order in which they woke, which real cores do not.
            if self.world.dice.chance(0.1) {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            let outer = CURRENT.replace(Some(self.clone()));
            let delayable = self.queues.as_ref().map(|_| Waker::from(Arc::new(Delayable(context.waker().clone()))));
            let context = &mut Context::from_waker(delayable.as_ref().unwrap_or(context.waker()));
            let polled = catch_unwind(AssertUnwindSafe(|| task.as_mut().poll(context)));
            self.queues.iter().for_each(|queues| queues.cores.settle());
            CURRENT.set(outer);
            polled.map(|poll| poll.map(Some)).unwrap_or_else(|panic| {
                let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
                self.world.fail(format!("{} panicked: {}", self.name, message.unwrap_or("no message")));
                Poll::Ready(None)
            })
        })
        .await
    }

    fn set(&self, struck: Option<ProcessFault>) {
        let mut state = self.state.lock();
        state.struck = struck;
        state.tasks.values().for_each(Waker::wake_by_ref);
    }

    fn count_poll(&self) {
        let (now, (then, polls)) = (self.world.now(), POLLS.get());
        POLLS.set((now, if now == then { polls + 1 } else { 0 }));
        if now == then && polls > MAX_POLLS_IN_ONE_INSTANT {
            self.world.fail(format!("{} spins without waiting", self.name));
        }
    }
}

/// Lets a process wake a task, to end or resume it, for as long as the task lives.
struct Enrolled<'a>(&'a Process, u64);

impl<'a> Enrolled<'a> {
    fn new(process: &'a Process, waker: &Waker) -> Self {
        let state = &mut *process.state.lock();
        state.tasks_started += 1;
        state.tasks.insert(state.tasks_started, waker.clone());
        Self(process, state.tasks_started)
    }
}

impl Drop for Enrolled<'_> {
    fn drop(&mut self) {
        self.0.state.lock().tasks.remove(&self.1);
    }
}

/// A process as its own code sees it.
pub(super) struct Inside(pub Arc<Process>);

impl Host for Inside {
    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        if !self.0.is_dead() {
            self.0.spawn(task);
        }
    }

    fn compute_boxed(&self, job: Job) {
        let (process, dice) = (self.0.clone(), &self.0.world.dice);
        let queued = dice.chance(0.2).then(|| dice.millis(1..=8));
        self.spawn_boxed(Box::pin(async move {
            if let Some(queues) = &process.queues {
                return queues.cores.run(job).await;
            }
            if let Some(queued) = queued {
                sleep(queued).await;
            }
            job();
        }));
    }

    fn compute_bulk_boxed(&self, job: Job) {
        if self.0.queues.is_none() {
            return self.compute_boxed(job);
        }
        let process = self.0.clone();
        self.spawn_boxed(Box::pin(async move {
            let Some(queues) = &process.queues else { return };
            let _turn = queues.bulk_turns.acquire().await;
            queues.cores.run(job).await;
        }));
    }

    fn wall_clock_ms(&self) -> u64 {
        self.0.world.wall_clock_ms().saturating_add_signed(self.0.state.lock().clock_error_ms)
    }

    fn uptime_ms(&self) -> u64 {
        self.0.world.wall_clock_ms()
    }

    fn random(&self) -> u64 {
        self.0.world.dice.any()
    }

    fn usage(&self) -> ProcessUsage {
        let cpu_ms = self.0.queues.as_ref().map_or(0, |queues| queues.cpu_time().as_millis() as u64);
        ProcessUsage { cpu_ms, ..ProcessUsage::default() }
    }
}
