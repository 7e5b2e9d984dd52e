//! A thread pool for blocking jobs, which grows on demand and shrinks when idle.

use std::{
    collections::VecDeque,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    thread,
    time::Duration,
};

use gridvault_platform::Job;
use parking_lot::{Condvar, Mutex, MutexGuard};

/// A thread that has had no job for this long ends, and gives back its stack and its buffers.
const LINGER: Duration = Duration::from_secs(10);

/// A bounded number of threads, each started only when a job would otherwise have to wait.
///
/// Submitting never blocks. The queue is bounded indirectly: jobs come from requests, and admission control limits
/// those.
pub(crate) struct Pool(Arc<Shared>);

struct Shared {
    name: &'static str,
    most_threads: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    bulk_jobs: VecDeque<Job>,
    is_bulks_turn: bool,
    threads: usize,
    /// What each idle thread waits on. The last to fall idle is woken first, since its buffers are still in the cache.
    /// The threads that a peak has left over can then end.
    idle: Vec<Arc<Condvar>>,
}

impl State {
    fn next_job(&mut self) -> Option<Job> {
        let is_bulk = self.jobs.is_empty() || (self.is_bulks_turn && !self.bulk_jobs.is_empty());
        self.is_bulks_turn = !is_bulk;
        if is_bulk { self.bulk_jobs.pop_front() } else { self.jobs.pop_front() }
    }
}

impl Pool {
    pub fn new(name: &'static str, most_threads: usize) -> Self {
        let most_threads = most_threads.max(1);
        Self(Arc::new(Shared { name, most_threads, state: Mutex::default() }))
    }

    pub fn submit(&self, job: Job) {
        self.enqueue(|state| state.jobs.push_back(job));
    }

    /// Bulk jobs have their own queue, which takes turns with that of the other jobs.
    pub fn submit_bulk(&self, job: Job) {
        self.enqueue(|state| state.bulk_jobs.push_back(job));
    }

    fn enqueue(&self, push: impl FnOnce(&mut State)) {
        let mut state = self.0.state.lock();
        push(&mut state);
        let idle = state.idle.pop();
        let needs_thread = idle.is_none() && state.threads < self.0.most_threads;
        state.threads += usize::from(needs_thread);
        drop(state);
        idle.inspect(|job_ready| _ = job_ready.notify_one());
        if needs_thread {
            self.start_thread();
        }
    }

    fn start_thread(&self) {
        let shared = self.0.clone();
        if let Err(error) = thread::Builder::new().name(self.0.name.into()).spawn(move || shared.work()) {
            let mut state = self.0.state.lock();
            state.threads -= 1;
            assert!(state.threads > 0, "cannot start any {} thread: {error}", self.0.name);
        }
    }
}

impl Shared {
    fn work(&self) {
        let (job_ready, mut state) = (Arc::new(Condvar::new()), self.state.lock());
        loop {
            while let Some(job) = state.next_job() {
                // A panic is caught because the S3 endpoint keeps running after one, and a thread that died here would
                // still be counted.
                MutexGuard::unlocked(&mut state, || drop(catch_unwind(AssertUnwindSafe(job))));
            }
            state.idle.push(job_ready.clone());
            // This condition variable has no spurious wake-ups. A thread that has been taken off the list is counted on.
            if job_ready.wait_for(&mut state, LINGER).timed_out()
                && let Some(place) = state.idle.iter().position(|it| Arc::ptr_eq(it, &job_ready))
            {
                state.idle.remove(place);
                state.threads -= 1;
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn blocked_jobs_get_a_thread_each_up_to_the_bound() {
        let pool = Pool::new("test", 3);
        let all_running = Arc::new(Barrier::new(3));
        let (done, finished) = mpsc::channel();
        for _ in 0..9 {
            let (all_running, done) = (all_running.clone(), done.clone());
            pool.submit(Box::new(move || done.send(all_running.wait().is_leader()).unwrap()));
            assert!(pool.0.state.lock().threads <= 3);
        }
        assert_eq!(finished.iter().take(9).filter(|leader| *leader).count(), 3);
    }

    #[test]
    fn a_job_does_not_wait_for_all_the_bulk_jobs_before_it() {
        let (pool, (done, finished), (go, gate)) = (Pool::new("test", 1), mpsc::channel(), mpsc::channel());
        let job = |name: char| -> Job {
            let done = done.clone();
            Box::new(move || done.send(name).unwrap())
        };
        pool.submit(Box::new(move || gate.recv().unwrap()));
        "abc".chars().for_each(|name| pool.submit_bulk(job(name)));
        "XY".chars().for_each(|name| pool.submit(job(name)));
        go.send(()).unwrap();
        assert_eq!(String::from_iter(finished.iter().take(5)), "aXbYc");
    }

    #[test]
    fn a_job_that_panics_does_not_take_its_thread_with_it() {
        let (pool, (done, finished)) = (Pool::new("test", 1), mpsc::channel());
        pool.submit(Box::new(|| panic!("on purpose")));
        pool.submit(Box::new(move || done.send(()).unwrap()));
        finished.recv_timeout(Duration::from_secs(60)).unwrap();
    }
}
