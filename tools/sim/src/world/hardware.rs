//! The queues of a machine whose cores, link and disks have a finite speed.
//!
//! Each of them is a [`Resource`] that serves its users in turns, as a scheduler or a disk's elevator does. What is
//! first come, first served on a real machine is so here too: the messages on one connection, and the jobs of one pool
//! of threads. A process without [`Hardware`] has no queues, and only random delays.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    mem::take,
    sync::Arc,
    task::{Wake, Waker},
    time::Duration,
};

use gridvault_platform::Lane;
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};

/// The resolution of tokio's timers. Shorter work is not waited for, but still delays the work behind it.
const TICK: Duration = Duration::from_millis(1);
/// As many as a real disk has.
const DISK_THREADS: usize = 16;

/// The speed of one machine.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hardware {
    pub cores: usize,
    /// The CPU time to send or to receive a message, whatever its size.
    pub message_time: Duration,
    /// How fast one core sends or receives.
    pub copy_bytes_per_second: u64,
    /// How fast one core hashes and erasure codes.
    pub coding_bytes_per_second: u64,
    /// In each direction.
    pub link_bytes_per_second: u64,
    /// A sync, a rename, a removal and a read of a container each take one operation. Other reads hit the page cache.
    pub disk_iops: u64,
    pub disk_bytes_per_second: u64,
    /// Whether a disk job's result stays hidden until its time has passed. Otherwise a task that something else wakes sees
    /// it early, and one such sync makes a node take the disk for an SSD.
    ///
    /// Off in the tests whose limits were set without it. Set it to test turns and the budget of time (journal 4130).
    pub has_exact_disk_times: bool,
}

fn time_for(amount: u64, per_second: u64) -> Duration {
    Duration::from_nanos(amount.saturating_mul(1_000_000_000) / per_second)
}

/// Identical servers with one round-robin queue.
struct Resource {
    /// When each server will have done the turns that are booked.
    free_at: Mutex<Vec<Instant>>,
    booked: Mutex<Duration>,
    turn: Duration,
}

impl Resource {
    fn new(servers: usize, turn: Duration) -> Self {
        Self { free_at: Mutex::new(vec![Instant::now(); servers]), booked: Mutex::default(), turn }
    }

    /// Queues `time` of work in one piece, and returns when it will be done.
    fn book(&self, not_before: Instant, time: Duration) -> Instant {
        *self.booked.lock() += time;
        let mut servers = self.free_at.lock();
        let free_at = servers.iter_mut().min().expect("a resource has a server");
        *free_at = not_before.max(*free_at) + time;
        *free_at
    }

    async fn spend(&self, mut time: Duration) {
        let mut done = Instant::now();
        while !time.is_zero() {
            let turn = time.min(self.turn);
            time -= turn;
            done = self.book(done, turn);
            // Waking in the tick in which the turn ends leaves the server no idle time before the next turn.
            if done >= Instant::now() + TICK {
                sleep_until(done - TICK + Duration::from_nanos(1)).await;
            }
        }
    }
}

/// A resource behind a pool of threads, which take jobs in order.
pub(super) struct Pool {
    resource: Resource,
    threads: Semaphore,
    /// The cost of what has been done and not yet queued for.
    owed: Mutex<Duration>,
}

impl Pool {
    fn new(resource: Resource, threads: usize) -> Self {
        Self { resource, threads: Semaphore::new(threads), owed: Mutex::default() }
    }

    pub fn of_disk(hardware: &Hardware) -> Self {
        Self::new(Resource::new(1, time_for(1, hardware.disk_iops).max(TICK)), DISK_THREADS)
    }

    pub fn charge(&self, time: Duration) {
        *self.owed.lock() += time;
    }

    /// Queues what was charged outside any job. Nobody waits for it, but it delays the others.
    pub fn settle(&self) {
        let owed = take(&mut *self.owed.lock());
        if !owed.is_zero() {
            self.resource.book(Instant::now(), owed);
        }
    }

    /// What a job costs is known only when it has run, and by then it has sent its result. So the tasks that it wakes
    /// are held back until the cost is paid. A task that something else wakes meanwhile sees the result early.
    pub async fn run<T>(&self, job: impl FnOnce() -> T) -> T {
        let _thread = self.threads.acquire().await;
        self.settle();
        HELD.set(Some(Vec::new()));
        let result = job();
        let (held, owed) = (HELD.take(), take(&mut *self.owed.lock()));
        self.resource.spend(owed).await;
        held.into_iter().flatten().for_each(Waker::wake);
        result
    }
}

thread_local! {
    /// While a job runs, the tasks that it has woken.
    static HELD: RefCell<Option<Vec<Waker>>> = const { RefCell::new(None) };
}

/// A task's waker, whose effect [`Pool::run`] can delay.
pub(super) struct Delayable(pub Waker);

impl Wake for Delayable {
    fn wake(self: Arc<Self>) {
        HELD.with_borrow_mut(|held| match held {
            Some(held) => held.push(self.0.clone()),
            None => self.0.wake_by_ref(),
        });
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    In,
    Out,
}

/// One direction of the connection to or from a process, for the requests or the replies of one lane.
pub(super) type Connection = (String, Lane, super::Leg, Direction);

/// The cores and the link of a process's machine.
pub(super) struct Queues {
    pub hardware: Hardware,
    pub cores: Pool,
    /// Bulk jobs join the pool's queue only a few at a time, so that they take turns with the other jobs.
    pub bulk_turns: Semaphore,
    /// By [`Direction`].
    link: [Resource; 2],
    connections: Mutex<BTreeMap<Connection, Arc<Semaphore>>>,
}

impl Queues {
    pub fn new(hardware: Hardware) -> Self {
        Self {
            hardware,
            cores: Pool::new(Resource::new(hardware.cores, TICK), hardware.cores),
            bulk_turns: Semaphore::new(hardware.cores),
            link: [(); 2].map(|()| Resource::new(1, TICK)),
            connections: Mutex::default(),
        }
    }

    /// The time for which the cores have worked so far.
    pub fn cpu_time(&self) -> Duration {
        let Resource { free_at, booked, .. } = &self.cores.resource;
        booked.lock().saturating_sub(free_at.lock().iter().map(|free_at| *free_at - Instant::now()).sum())
    }

    pub fn charge_coding(&self, bytes: u64) {
        self.cores.charge(time_for(bytes, self.hardware.coding_bytes_per_second));
    }

    /// Takes a message through the link and a core.
    pub async fn transfer(&self, direction: Direction, bytes: usize) {
        let Hardware { message_time, copy_bytes_per_second, link_bytes_per_second, .. } = self.hardware;
        let link = self.link[direction as usize].spend(time_for(bytes as u64, link_bytes_per_second));
        let core = self.cores.resource.spend(message_time + time_for(bytes as u64, copy_bytes_per_second));
        futures::future::join(link, core).await;
    }

    /// The same, behind the earlier messages on its connection.
    pub async fn transfer_on(&self, connection: Connection, bytes: usize) {
        // Data is scaled down in a simulation, and rates with it. Reports and maps are not, so their size is left out.
        let (direction, bytes) = (connection.3, if connection.1 == Lane::Control { 0 } else { bytes });
        let order = self.connections.lock().entry(connection).or_insert_with(|| Arc::new(Semaphore::new(1))).clone();
        let _first = order.acquire().await;
        self.transfer(direction, bytes).await;
    }

    pub fn is_transferring(&self, connection: &Connection) -> bool {
        self.connections.lock().get(connection).is_some_and(|order| order.available_permits() == 0)
    }
}

impl Hardware {
    pub(super) fn disk_time(&self, operations: u64, bytes: usize) -> Duration {
        time_for(operations, self.disk_iops) + time_for(bytes as u64, self.disk_bytes_per_second)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join, join_all};

    use super::{
        super::{Process, SimDisk, World},
        *,
    };

    const HARDWARE: Hardware = Hardware {
        cores: 2,
        message_time: Duration::from_micros(100),
        copy_bytes_per_second: 1_000_000,
        coding_bytes_per_second: 1_000_000,
        link_bytes_per_second: 10_000_000,
        disk_iops: 100,
        disk_bytes_per_second: 1_000_000,
        has_exact_disk_times: false,
    };

    async fn millis(work: impl Future) -> u128 {
        let began = Instant::now();
        work.await;
        began.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn messages_that_are_shorter_than_a_tick_add_up() {
        let queues = Queues::new(HARDWARE);
        assert_eq!(millis(join_all((0..2000).map(|_| queues.transfer(Direction::In, 0)))).await, 100);
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_message_waits_for_a_large_one_only_on_the_same_connection() {
        let queues = Queues::new(Hardware { cores: 1, ..HARDWARE });
        let send = |lane, bytes| {
            millis(queues.transfer_on((String::new(), lane, super::super::Leg::Request, Direction::Out), bytes))
        };
        let (large, (behind, beside)) =
            join(send(Lane::Write, 500_000), join(send(Lane::Write, 1), send(Lane::Read, 1))).await;
        assert!(large == 500 && behind == 500 && beside < 5, "{large}, {behind} and {beside} ms");
    }

    #[tokio::test(start_paused = true)]
    async fn a_disk_job_is_answered_when_its_operations_have_had_their_turns() {
        let world = World::new(1);
        let process = Process::on(&world, "node", Some(HARDWARE));
        let disk = SimDisk::new(&world, "disk".into(), 1 << 30).mount(&process);
        let job = |syncs| {
            let (disk, (done, answered)) = (disk.clone(), tokio::sync::oneshot::channel());
            let write = move |files: &dyn gridvault_platform::Files| {
                files.write("file", 0, &[0; 10_000])?;
                (0..syncs).try_for_each(|_| files.sync("file"))
            };
            process.spawn(async move { drop(done.send(disk.run(write).await)) });
            millis(answered)
        };
        assert_eq!(job(1).await, 20);
        let (long, short) = join(job(99), job(1)).await;
        assert!(long == 1020 && short <= 40, "{long} and {short} ms");
    }
}
