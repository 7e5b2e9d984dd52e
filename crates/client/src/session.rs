//! Retries. The calls of one operation share a session, and give up only when none of them gets anywhere.

use std::{collections::VecDeque, pin::pin, sync::Arc, time::Duration};

use gridvault_api::{self as api, Gateway, TRANSFER_TIMEOUT};
use gridvault_block::{Domain, Epoch};
use tokio::time::{Instant, sleep, timeout};

use crate::{Client, Error, Result, progress::Counter};

/// So many times is something tried whose receipts keep expiring.
pub(crate) const MAX_TRIES: usize = 4;
pub(crate) const POSTPONE_EVERY: Duration = Duration::from_secs(1);
/// How often a call that is waiting looks at the clock.
const TICK: Duration = Duration::from_millis(500);
/// The transport notices a dead or frozen gateway far sooner, and a gateway gives up by itself. This catches one that
/// is alive but stuck. It doubles each time it passes, in case the link is merely slow.
const FIRST_ATTEMPT_LIMIT: Duration = Duration::from_secs(15);
/// Most failures are one gateway's own, so the next few are tried at once.
const RETRIES_AT_ONCE: u32 = 2;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// Space is not freed quickly, and each attempt sends the blocks again.
const PAUSE_WHEN_FULL: Duration = Duration::from_secs(2);
/// A write that is turned away has already cost its gateway a MiB. Thousands that came back at once would leave it no
/// time for those that it has admitted.
const FIRST_PAUSE_WHEN_OVERLOADED: Duration = Duration::from_millis(500);
const LONGEST_PAUSE_WHEN_OVERLOADED: Duration = Duration::from_secs(16);

pub(crate) struct Session {
    pub client: Client,
    successes: Counter,
    longest_wait_us: Counter,
}

impl Session {
    pub fn new(client: &Client) -> Self {
        Self { client: client.clone(), successes: Counter::default(), longest_wait_us: Counter::default() }
    }

    /// See [`Gateways::beside`](crate::gateways::Gateways::beside).
    pub fn beside(&self, steps: usize) -> Option<Self> {
        let gateways = Arc::new(self.client.gateways.beside(steps)?);
        Some(Self::new(&Client { gateways, ..self.client.clone() }))
    }

    /// Repeats `attempt` until it succeeds, fails for good, or the timeout passes without progress.
    pub async fn call<T, F>(&self, attempt: impl FnMut(Arc<dyn Gateway>) -> F) -> Result<T>
    where
        F: Future<Output = api::Result<T>>,
    {
        self.repeat(FIRST_ATTEMPT_LIMIT, attempt).await
    }

    /// The same for a call that carries blocks. To begin it again would only add to whatever has made it slow.
    pub async fn transfer<T, F>(&self, attempt: impl FnMut(Arc<dyn Gateway>) -> F) -> Result<T>
    where
        F: Future<Output = api::Result<T>>,
    {
        // Whoever has set a short timeout must still get to try another gateway.
        self.repeat((self.client.options.timeout / 4).clamp(FIRST_ATTEMPT_LIMIT, TRANSFER_TIMEOUT), attempt).await
    }

    /// The first attempt is given up after `limit`.
    async fn repeat<T, F>(&self, mut limit: Duration, mut attempt: impl FnMut(Arc<dyn Gateway>) -> F) -> Result<T>
    where
        F: Future<Output = api::Result<T>>,
    {
        let gateways = &self.client.gateways;
        let started = Instant::now();
        let mut deadline = ProgressDeadline::new(self.client.options.timeout, self.successes.get());
        let mut causes = Causes::default();
        let mut setbacks = Setbacks::default();
        loop {
            gateways.find_a_live_one().await;
            let (turn, gateway) = gateways.current();
            let attempted = Instant::now();
            let reply = gateway.map(&mut attempt);
            let mut reply = pin!(async { reply?.await });
            let failure = loop {
                match timeout(TICK, &mut reply).await {
                    Ok(Ok(value)) => {
                        self.successes.add(1);
                        gateways.answered();
                        self.longest_wait_us.raise_to(started.elapsed().as_micros() as u64);
                        return Ok(value);
                    }
                    Ok(Err(failure)) => break failure,
                    Err(_) if deadline.has_run_out(self.successes.get()) => {
                        gateways.failed(turn);
                        return Err(Error::TimedOut(self.cause(&causes)));
                    }
                    Err(_) if attempted.elapsed() >= limit => {
                        limit = limit.saturating_mul(2);
                        break no_answer();
                    }
                    Err(_) => self.report_wait(&causes, &deadline),
                }
            };
            if failure == api::Error::Expired {
                gateways.expired(turn, attempted);
            }
            if !failure.is_retryable() {
                return Err(Error::Refused(failure));
            }
            tracing::debug!(%failure, ?setbacks, "a call failed");
            match failure {
                api::Error::Full => gateways.answered(),
                api::Error::Overloaded => gateways.overloaded(turn),
                _ => gateways.failed(turn),
            }
            causes.add(&failure);
            if deadline.has_run_out(self.successes.get()) || self.is_grid_unreachable(deadline.waited) {
                return Err(Error::TimedOut(self.cause(&causes)));
            }
            self.report_wait(&causes, &deadline);
            // In short naps, so that a long pause counts towards the timeout.
            let mut pause = self.pause(&failure, &mut setbacks);
            while !pause.is_zero() && !deadline.has_run_out(self.successes.get()) {
                let nap = pause.min(TICK);
                sleep(nap).await;
                pause -= nap;
            }
        }
    }

    fn is_grid_unreachable(&self, waited: Duration) -> bool {
        waited >= self.client.options.unreachable_timeout && self.client.gateways.all_unreachable().is_some()
    }

    fn report_wait(&self, causes: &Causes, deadline: &ProgressDeadline<u64>) {
        (self.client.options.on_wait)(&self.cause(causes), deadline.waited);
    }

    /// What best explains why a call is getting nowhere.
    fn cause(&self, causes: &Causes) -> api::Error {
        match (causes.commonest(), self.client.gateways.all_unreachable()) {
            (api::Error::Unavailable(example), Some(known)) => api::Error::Unavailable(format!(
                "no gateway answers, of the {known} known ({example}); start the nodes, or add some that are up to \
                 `gateways` in the client's configuration"
            )),
            (cause, _) => cause,
        }
    }

    /// How long to wait after one more failure.
    fn pause(&self, failure: &api::Error, setbacks: &mut Setbacks) -> Duration {
        let count = if *failure == api::Error::Overloaded { &mut setbacks.overloads } else { &mut setbacks.others };
        let earlier = std::mem::replace(count, count.saturating_add(1));
        let doubled = |first: Duration, times: u32| first * (1 << times.min(16));
        let longest = match failure {
            api::Error::Full => PAUSE_WHEN_FULL,
            api::Error::Overloaded => doubled(FIRST_PAUSE_WHEN_OVERLOADED, earlier).min(LONGEST_PAUSE_WHEN_OVERLOADED),
            _ if earlier < RETRIES_AT_ONCE => return Duration::ZERO,
            _ => doubled(FIRST_PAUSE, earlier - RETRIES_AT_ONCE).min(LONGEST_PAUSE),
        };
        // Clients that failed together should not come back together.
        longest * (50 + (self.client.host.random() % 51) as u32) / 100
    }

    /// The longest that any call took to succeed, with its retries.
    pub fn longest_wait(&self) -> Duration {
        Duration::from_micros(self.longest_wait_us.get())
    }

    /// Also brings the client's idea of the epoch up to date.
    pub async fn hello(&self) -> Result<Domain> {
        let grid_info = self.call(|gateway| async move { gateway.hello().await }).await?;
        let gateways = &self.client.gateways;
        gateways.saw_epoch(grid_info.epoch);
        gateways.set_domain(grid_info.domain);
        if self.client.options.discover {
            gateways.learn(grid_info.gateways);
        }
        Ok(grid_info.domain)
    }

    /// Asks the grid to wait with the round that would expire `oldest`. That is a courtesy of the grid's, so its
    /// failure ends nothing, unless the token has been revoked.
    pub async fn postpone(&self, oldest: Epoch) -> Result<()> {
        match self.call(|gateway| async move { gateway.postpone(oldest).await }).await {
            Ok(epoch) => self.client.gateways.saw_epoch(epoch),
            Err(revoked @ Error::Refused(api::Error::Denied(_))) => return Err(revoked),
            Err(_) => {}
        }
        Ok(())
    }

    pub async fn domain(&self) -> Result<Domain> {
        match self.client.gateways.domain() {
            Some(domain) => Ok(domain),
            None => self.hello().await,
        }
    }
}

/// How often a call has failed.
#[derive(Debug, Default)]
struct Setbacks {
    overloads: u32,
    others: u32,
}

/// The latest failures of a call. Each dead gateway fails in its own words, but what ails the grid is told by all the
/// others, so the commonest failure says more than the last.
#[derive(Default)]
struct Causes(VecDeque<api::Error>);

impl Causes {
    const MAX: usize = 16;

    fn add(&mut self, failure: &api::Error) {
        if self.0.len() == Self::MAX {
            self.0.pop_front();
        }
        self.0.push_back(failure.clone());
    }

    fn commonest(&self) -> api::Error {
        let times = |failure: &&api::Error| self.0.iter().filter(|other| other == failure).count();
        self.0.iter().max_by_key(times).cloned().unwrap_or_else(no_answer)
    }
}

fn no_answer() -> api::Error {
    api::Error::Unavailable("the gateway has not answered".into())
}

/// A reply that does not answer each question is no answer.
pub(crate) fn one_each<T>(questions: usize, answers: Vec<T>) -> api::Result<Vec<T>> {
    if answers.len() == questions {
        Ok(answers)
    } else {
        Err(api::Error::Unavailable(format!("the gateway gave {} answers to {questions} questions", answers.len())))
    }
}

/// Measures the time since a mark of progress last changed.
pub(crate) struct ProgressDeadline<Mark> {
    timeout: Duration,
    mark: Mark,
    pub waited: Duration,
    looked: Instant,
}

impl<Mark: PartialEq> ProgressDeadline<Mark> {
    /// A longer gap between two looks means that this process was asleep, which is not the grid's fault.
    const LONGEST_GAP: Duration = Duration::from_secs(5);

    pub fn new(timeout: Duration, mark: Mark) -> Self {
        Self { timeout, mark, waited: Duration::ZERO, looked: Instant::now() }
    }

    pub fn has_run_out(&mut self, mark: Mark) -> bool {
        if mark != self.mark {
            *self = Self::new(self.timeout, mark);
            return false;
        }
        let now = Instant::now();
        self.waited += Self::LONGEST_GAP.min(now - self.looked);
        self.looked = now;
        self.waited >= self.timeout
    }
}
