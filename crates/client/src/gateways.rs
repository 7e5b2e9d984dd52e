//! Gateway discovery, load balancing and failover: which gateway a client talks to, and when it moves to another.

use std::{collections::VecDeque, ops::RangeInclusive, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, WeakShared, select_ok},
};
use gridvault_api::{self as api, Gateway};
use gridvault_block::{Epoch, Home, Salt};
use gridvault_platform::Host;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

/// The most discovered gateways to remember. This is plenty for failover, and keeps thousands of clients in one process
/// small.
const MAX_LEARNT: usize = 32;
/// How many gateways a failover tries concurrently.
const TRIED_AT_ONCE: usize = 8;
/// The delay between the starts of those tries, which favours the gateways at the front of the queue.
const HEAD_START: Duration = Duration::from_millis(50);
/// The timeout for finding a live gateway. The transport detects a dead gateway far sooner, but on a saturated network
/// a handshake with a live gateway takes seconds.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(8);
/// A gateway may be on a starved machine if a call has waited this long, and a `hello` then takes [`LATE_HELLO`].
pub(crate) const LATE_CALL: Duration = Duration::from_secs(1);
const LATE_HELLO: Duration = Duration::from_millis(250);
/// The same if so many replies in a row have taken this long.
const LATE_REPLIES: u32 = 2;
const LATE_REPLY: Duration = Duration::from_millis(150);
/// The pauses between such checks grow by [`LATE_HELLO`] each time, up to this.
const LONGEST_CHECK_PAUSE: Duration = Duration::from_secs(8);
const EXPIRED_AGAIN_WITHIN: Duration = Duration::from_secs(5);

type Connect = Arc<dyn Fn(&str) -> api::Result<Arc<dyn Gateway>> + Send + Sync>;
/// The first candidate that answers, with its place in the queue and its advertised endpoint.
/// `None` if none answers or fails in time.
type Search = BoxFuture<'static, Option<api::Result<(usize, Arc<dyn Gateway>, String)>>>;

pub(crate) struct Gateways {
    host: Arc<dyn Host>,
    connect: Connect,
    known: Arc<Known>,
    state: Mutex<State>,
}

/// The endpoints of the grid's gateways. Clients with different tokens can share this, so that each can fail over to
/// gateways that another has discovered.
struct Known {
    /// The endpoints from the client's configuration.
    given: Vec<String>,
    /// The endpoints that the grid reported most recently.
    learnt: Mutex<Vec<String>>,
}

#[derive(Default)]
struct State {
    /// The front gateway is in use, and the most recently failed is at the back. The initial order is random, which
    /// spreads clients over the grid, also when they leave a dead gateway.
    queue: VecDeque<String>,
    /// The connection to the front gateway. No others are kept, since one process may hold thousands of clients.
    connection: Option<Arc<dyn Gateway>>,
    /// What the grid calls the front gateway, once that has told. The queue may have any name that leads to it.
    advertised: Option<String>,
    turn: Turn,
    /// The client has just moved to the front gateway, and does not know yet whether it is alive.
    untried: bool,
    /// This turn's search for a live gateway. Every call that waits for it drives it. A lock would not do: its holder
    /// may be a call that is not being polled, such as one in a stream that waits for room, and all others would hang.
    search: Option<WeakShared<Search>>,
    /// How many gateways have failed to answer `hello` since the last reply from any gateway.
    unanswered: usize,
    /// When a call in this turn was last refused as expired.
    expired_at: Option<Instant>,
    /// The last turn that ended because its gateway was slow. Its calls are not waited for.
    fled: Option<Turn>,
    /// How many replies in a row have been late.
    late_replies: u32,
    /// When this turn's gateway may next be checked for slowness, and the pause before that.
    next_check: Option<(Instant, Duration)>,
    has_learnt: bool,
    /// The salts of the domain, its own first. Empty until a `hello` has told them.
    salts: Vec<Salt>,
    /// What the last `hello` said, and when, unless that gateway has been left. It may have been cut off for long.
    faults: Option<(Faults, Option<Instant>)>,
    epoch: Epoch,
}

impl State {
    fn next_turn(&mut self) {
        self.turn.0 += 1;
        (self.connection, self.expired_at, self.search, self.untried) = (None, None, None, true);
        (self.advertised, self.next_check, self.late_replies) = (None, None, 0);
        self.faults.iter_mut().for_each(|(_, when)| *when = None);
    }
}

/// Identifies one period of using one gateway, so that when many calls fail there together, the client fails over only
/// once.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Turn(u64);

impl Gateways {
    pub fn new(host: Arc<dyn Host>, given: Vec<String>, connect: Connect) -> Self {
        Self::knowing(host, Arc::new(Known { given, learnt: Mutex::default() }), connect)
    }

    /// The same set of gateways, with separate connections.
    pub fn sibling(&self, connect: Connect) -> Self {
        Self::knowing(self.host.clone(), self.known.clone(), connect)
    }

    fn knowing(host: Arc<dyn Host>, known: Arc<Known>, connect: Connect) -> Self {
        let mut endpoints = known.given.clone();
        shuffle(&*host, &mut endpoints);
        Self { host, connect, known, state: Mutex::new(State { queue: endpoints.into(), ..State::default() }) }
    }

    /// A copy that starts at the gateway `steps` places further down the queue, so that a restore can use several
    /// gateways. `None` if there are not that many.
    pub fn rotated(&self, steps: usize) -> Option<Self> {
        let first = self.state.lock().queue.get(steps)?.clone();
        Some(self.starting_at(first))
    }

    /// A copy that tries `first`, and goes on to the others unless that answers at once.
    pub fn starting_at(&self, first: String) -> Self {
        let state = self.state.lock();
        let mut queue = state.queue.clone();
        queue.retain(|endpoint| *endpoint != first);
        queue.push_front(first);
        let state = State { queue, untried: true, has_learnt: true, salts: state.salts.clone(), ..State::default() };
        let (host, connect, known) = (self.host.clone(), self.connect.clone(), self.known.clone());
        Self { host, connect, known, state: Mutex::new(state) }
    }

    /// After a failover, tries the next few gateways concurrently and takes the first that answers. Detecting a dead
    /// gateway takes over a second, and when a rack has failed there may be several in a row.
    pub async fn find_live_gateway(&self) {
        let (turn, search) = {
            let mut state = self.state.lock();
            if !state.untried {
                return;
            }
            let running = state.search.as_ref().and_then(WeakShared::upgrade);
            let search = running.unwrap_or_else(|| self.search(&state.queue).shared());
            state.search = search.downgrade();
            (state.turn, search)
        };
        let first = search.await;
        let mut state = self.state.lock();
        if state.turn == turn && std::mem::take(&mut state.untried) {
            match first {
                Some(Ok((place, gateway, advertised))) => {
                    state.queue.rotate_left(place);
                    (state.connection, state.advertised, state.unanswered) = (Some(gateway), Some(advertised), 0);
                }
                Some(Err(api::Error::Unavailable(_))) => {
                    let tried = state.queue.len().min(TRIED_AT_ONCE);
                    state.queue.rotate_left(tried);
                    state.unanswered = state.unanswered.saturating_add(tried);
                }
                _ => {}
            }
        }
    }

    fn search(&self, queue: &VecDeque<String>) -> Search {
        let greetings = queue.iter().take(TRIED_AT_ONCE).cloned().enumerate().map(|(place, endpoint)| {
            let connect = self.connect.clone();
            Box::pin(async move {
                if place > 0 {
                    sleep(HEAD_START * place as u32).await;
                }
                let gateway = connect(&endpoint)?;
                let info = gateway.hello().await?;
                if info.slow_gateways.contains(&info.gateway) {
                    sleep(HEAD_START * TRIED_AT_ONCE as u32).await;
                }
                Ok((place, gateway, info.gateway))
            })
        });
        let first = select_ok(greetings).map(|first| first.map(|(found, _)| found));
        timeout(SEARCH_TIMEOUT, first).map(Result::ok).boxed()
    }

    pub fn answered(&self) {
        self.state.lock().unanswered = 0;
    }

    /// The number of known gateways, if all of them have been tried and none answered.
    pub fn all_unreachable(&self) -> Option<usize> {
        let state = self.state.lock();
        (state.unanswered >= state.queue.len()).then_some(state.queue.len())
    }

    pub fn current(&self) -> (Turn, api::Result<Arc<dyn Gateway>>) {
        let state = &mut *self.state.lock();
        let Some(endpoint) = state.queue.front() else {
            return (state.turn, Err(api::Error::Invalid("no gateway is configured".into())));
        };
        if let Some(gateway) = &state.connection {
            return (state.turn, Ok(gateway.clone()));
        }
        let gateway = (self.connect)(endpoint);
        state.connection = gateway.clone().ok();
        (state.turn, gateway)
    }

    /// Connections to the next few gateways, for cross-checking what the current gateway said.
    pub fn others(&self) -> (Turn, Vec<Arc<dyn Gateway>>) {
        let state = self.state.lock();
        let next = state.queue.iter().skip(1).take(TRIED_AT_ONCE);
        (state.turn, next.filter_map(|endpoint| (self.connect)(endpoint).ok()).collect())
    }

    /// Connections to three other gateways, chosen at random. If only one endpoint is known, there is a new connection
    /// to that, since its name may resolve to several.
    pub fn some_others(&self) -> (Turn, Vec<Arc<dyn Gateway>>) {
        let state = self.state.lock();
        let mut others = Vec::from_iter(state.queue.iter().skip(usize::from(state.queue.len() > 1)).cloned());
        shuffle(&*self.host, &mut others);
        (state.turn, others.iter().take(3).filter_map(|endpoint| (self.connect)(endpoint).ok()).collect())
    }

    /// Fails over to the next gateway. If only one endpoint is known, this reconnects, since its name may resolve to
    /// several.
    pub fn failed(&self, turn: Turn) {
        let mut state = self.state.lock();
        if state.turn != turn {
            return;
        }
        let Some(failed) = state.queue.pop_front() else { return };
        let learnt = self.known.learnt.lock();
        let new: Vec<_> = learnt.iter().filter(|it| **it != failed && !state.queue.contains(it)).cloned().collect();
        state.queue.extend(new.into_iter().chain([failed]));
        state.queue.retain(|endpoint| learnt.contains(endpoint) || self.known.given.contains(endpoint));
        state.next_turn();
    }

    /// Leaves an overloaded gateway. If there is no other, the connection is kept, since reconnecting would add to the
    /// load.
    pub fn overloaded(&self, turn: Turn) {
        if self.state.lock().queue.len() > 1 {
            self.failed(turn);
        }
    }

    /// Asks a gateway for the grid's state, and notes what the grid calls it.
    pub async fn greet(&self, gateway: Arc<dyn Gateway>) -> api::Result<api::GridInfo> {
        let info = gateway.hello().await?;
        let mut state = self.state.lock();
        if state.connection.as_ref().is_some_and(|front| Arc::ptr_eq(front, &gateway)) {
            state.advertised = Some(info.gateway.clone());
        }
        Ok(info)
    }

    /// Leaves the gateway in use if the grid has called it `slow`, and some other is known that is not.
    pub fn avoid(&self, slow: &[String]) {
        let mut state = self.state.lock();
        let is_at_one = state.queue.front().into_iter().chain(&state.advertised).any(|it| slow.contains(it));
        if let Some(behind) = state.queue.iter().skip(1).position(|it| is_at_one && !slow.contains(it)) {
            state.queue.rotate_left(1 + behind);
            state.fled = Some(state.turn);
            state.next_turn();
        }
    }

    /// Runs beside a late call, and returns once its gateway has been left for being slow.
    pub async fn until_found_slow(self: &Arc<Self>, turn: Turn) {
        while self.state.lock().fled != Some(turn) {
            self.check_if_due(turn);
            sleep(LATE_HELLO / 2).await;
        }
    }

    /// A busy grid is late with writes and quick with queries. A starved gateway is late with all, though perhaps with none
    /// by much.
    pub fn note_reply(self: &Arc<Self>, turn: Turn, took: Duration) {
        let mut state = self.state.lock();
        state.late_replies = if took >= LATE_REPLY { state.late_replies.saturating_add(1) } else { 0 };
        let are_all_late = state.late_replies >= LATE_REPLIES;
        drop(state);
        if are_all_late {
            self.check_if_due(turn);
        }
    }

    /// The check outlasts the call that has prompted it.
    fn check_if_due(self: &Arc<Self>, turn: Turn) {
        if self.begin_check(turn) {
            let gateways = self.clone();
            self.host.spawn(async move { _ = gateways.check().await });
        }
    }

    /// Leaves the gateway if the grid calls it slow. A starved gateway keeps answering, and may be seconds late even with the
    /// news of that, so another is asked.
    async fn check(&self) -> Option<()> {
        let gateway = self.current().1.ok()?;
        let mut info = timeout(LATE_HELLO, gateway.hello()).await;
        // One that has just had a turn on its core is quick, and its news is old.
        if let Ok(Ok(first)) = &info {
            self.avoid(&first.slow_gateways);
            sleep(HEAD_START).await;
            info = timeout(LATE_HELLO, gateway.hello()).await;
        }
        if info.is_err() {
            info = timeout(LATE_CALL, self.any_other()?.hello()).await;
        }
        self.avoid(&info.ok()?.ok()?.slow_gateways);
        Some(())
    }

    fn begin_check(&self, turn: Turn) -> bool {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let (due, pause) = state.next_check.unwrap_or((now, LATE_HELLO));
        let is_due = state.turn == turn && state.queue.len() > 1 && due <= now;
        if is_due {
            // After a calm time the pauses begin anew.
            let pause = if now > due + pause { LATE_HELLO } else { pause };
            let pause = (pause + LATE_HELLO).min(LONGEST_CHECK_PAUSE);
            state.next_check = Some((now + pause, pause));
        }
        is_due
    }

    fn any_other(&self) -> Option<Arc<dyn Gateway>> {
        let state = self.state.lock();
        let place = self.host.random() as usize % state.queue.len().saturating_sub(1).max(1);
        (self.connect)(state.queue.get(1 + place)?).ok()
    }

    /// The configured endpoints, followed by the discovered ones.
    pub fn all(&self) -> Vec<String> {
        let (given, mut learnt) = (&self.known.given, self.known.learnt.lock().clone());
        learnt.retain(|endpoint| !given.contains(endpoint));
        learnt.sort();
        given.iter().cloned().chain(learnt).collect()
    }

    /// Notes an `Expired` error, and fails over if it is the second in quick succession.
    ///
    /// A single expiry probably means that the receipts waited through an outage, and the next gateway may be dead too.
    /// A second one right afterwards means that this gateway is cut off from the coordinator, and hands out stale
    /// receipts.
    pub fn expired(&self, turn: Turn, attempted: Instant) {
        let mut state = self.state.lock();
        if state.turn != turn {
            return;
        }
        let before = state.expired_at.replace(Instant::now());
        drop(state);
        if before.is_some_and(|before| before <= attempted && attempted - before < EXPIRED_AGAIN_WITHIN) {
            self.failed(turn);
        }
    }

    /// Records the endpoints that the grid has reported. The first time, the client may also move to one of them.
    pub fn learn(&self, mut endpoints: Vec<String>) {
        *self.known.learnt.lock() = endpoints.iter().take(MAX_LEARNT).cloned().collect();
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.has_learnt, true) {
            return;
        }
        endpoints.retain(|endpoint| !state.queue.contains(endpoint));
        shuffle(&*self.host, &mut endpoints);
        // If all clients were given the same few gateways, most must move for the load to be even.
        let moves = self.host.random() as usize % (endpoints.len() + state.queue.len()).max(1) < endpoints.len();
        endpoints.truncate(MAX_LEARNT);
        if moves && let Some(chosen) = endpoints.pop() {
            state.queue.push_front(chosen);
            state.next_turn();
        }
        state.queue.extend(endpoints);
    }

    pub fn salts(&self) -> Vec<Salt> {
        self.state.lock().salts.clone()
    }

    pub fn set_salts(&self, salts: Vec<Salt>) {
        self.state.lock().salts = salts;
    }

    /// `None` unless a `hello` has said so within `max_age`.
    pub fn faults(&self, max_age: Duration) -> Option<Faults> {
        let (faults, when) = self.state.lock().faults.clone()?;
        (when.map_or(Duration::MAX, |when| when.elapsed()) <= max_age).then_some(faults)
    }

    pub fn set_faults(&self, faults: Faults) {
        self.state.lock().faults = Some((faults, Some(Instant::now())));
    }

    /// The latest epoch that the grid is known to have reached.
    pub fn epoch(&self) -> Epoch {
        self.state.lock().epoch
    }

    pub fn saw_epoch(&self, epoch: Epoch) {
        let mut state = self.state.lock();
        state.epoch = state.epoch.max(epoch);
    }
}

/// What is wrong with the grid, as far as a backup can do something about it. See [`gridvault_api::GridInfo`].
#[derive(Clone, Default)]
pub(crate) struct Faults {
    pub loss_suspected: bool,
    pub lacks_lists: bool,
    pub requires_secret: bool,
    pub placement: api::Placement,
    pub down: Vec<RangeInclusive<Home>>,
}

fn shuffle(host: &dyn Host, endpoints: &mut [String]) {
    for last in (1..endpoints.len()).rev() {
        endpoints.swap(last, host.random() as usize % (last + 1));
    }
}
