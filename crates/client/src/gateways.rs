//! Which gateway a client talks to, and what it has learnt from them.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::future::select_ok;
use gridvault_api::{self as api, Gateway};
use gridvault_block::{Domain, Epoch};
use gridvault_platform::Host;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

/// Plenty to fail over to. Thousands of clients in one process need not each remember a thousand nodes.
const MAX_LEARNT: usize = 32;
const TRIED_AT_ONCE: usize = 8;
const HEAD_START: Duration = Duration::from_millis(50);
/// The transport gives a dead one up far sooner. On a saturated network, a handshake with a live one takes seconds.
const LONGEST_LOOK: Duration = Duration::from_secs(8);
const EXPIRED_AGAIN_WITHIN: Duration = Duration::from_secs(5);

type Connect = Arc<dyn Fn(&str) -> api::Result<Arc<dyn Gateway>> + Send + Sync>;

pub(crate) struct Gateways {
    host: Arc<dyn Host>,
    connect: Connect,
    known: Arc<Known>,
    state: Mutex<State>,
    /// Held by the one call that looks for a live gateway on behalf of all.
    looking: tokio::sync::Mutex<()>,
}

/// The grid's gateways. Clients that bear different tokens can share this, and so fail over to what another has learnt.
struct Known {
    given: Vec<String>,
    /// Those that the grid named last.
    learnt: Mutex<Vec<String>>,
}

#[derive(Default)]
struct State {
    /// The first is in use, and those that failed last come last. The order starts random, which spreads clients
    /// over the grid, and also spreads those of a dead gateway.
    queue: VecDeque<String>,
    /// To the first. Connections to the others are not kept, since one process may hold thousands of clients.
    connection: Option<Arc<dyn Gateway>>,
    turn: Turn,
    /// The client has just moved, and does not know whether the first is alive.
    untried: bool,
    /// How many gateways have failed to answer a greeting since any last answered anything.
    unanswered: usize,
    /// When a call in this turn was last refused as expired.
    expired_at: Option<Instant>,
    has_learnt: bool,
    domain: Option<Domain>,
    epoch: Epoch,
}

impl State {
    fn next_turn(&mut self) {
        self.turn.0 += 1;
        (self.connection, self.expired_at, self.untried) = (None, None, true);
    }
}

/// Names one spell at one gateway, so that many calls that fail there together move the client on only once.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Turn(u64);

impl Gateways {
    pub fn new(host: Arc<dyn Host>, given: Vec<String>, connect: Connect) -> Self {
        Self::knowing(host, Arc::new(Known { given, learnt: Mutex::default() }), connect)
    }

    /// The same gateways, through other connections.
    pub fn sibling(&self, connect: Connect) -> Self {
        Self::knowing(self.host.clone(), self.known.clone(), connect)
    }

    fn knowing(host: Arc<dyn Host>, known: Arc<Known>, connect: Connect) -> Self {
        let mut endpoints = known.given.clone();
        shuffle(&*host, &mut endpoints);
        Self {
            host,
            connect,
            known,
            looking: Default::default(),
            state: Mutex::new(State { queue: endpoints.into(), ..State::default() }),
        }
    }

    /// Another way into the same grid, which begins at the gateway `steps` after this one's, if that answers at once.
    pub fn beside(&self, steps: usize) -> Option<Self> {
        let state = self.state.lock();
        let mut queue = state.queue.clone();
        let first = queue.remove(steps)?;
        queue.push_front(first);
        let state = State { queue, untried: true, has_learnt: true, domain: state.domain, ..State::default() };
        let (host, connect, known) = (self.host.clone(), self.connect.clone(), self.known.clone());
        Some(Self { host, connect, known, looking: Default::default(), state: Mutex::new(state) })
    }

    /// After a move, takes the first of the next few gateways to answer. Finding out that one is dead takes over a
    /// second, and when a rack has failed there may be several in a row.
    pub async fn find_a_live_one(&self) {
        if !self.state.lock().untried {
            return;
        }
        let _looking = self.looking.lock().await;
        let (turn, candidates): (_, Vec<_>) = match &*self.state.lock() {
            state if state.untried => (state.turn, state.queue.iter().take(TRIED_AT_ONCE).cloned().collect()),
            _ => return,
        };
        let tried = candidates.len();
        let greetings = candidates.into_iter().enumerate().map(|(place, endpoint)| {
            Box::pin(async move {
                if place > 0 {
                    sleep(HEAD_START * place as u32).await;
                }
                let gateway = (self.connect)(&endpoint)?;
                gateway.hello().await.map(|_| (place, gateway))
            })
        });
        let first = timeout(LONGEST_LOOK, select_ok(greetings.collect::<Vec<_>>())).await;
        let mut state = self.state.lock();
        if state.turn == turn {
            state.untried = false;
            match first {
                Ok(Ok(((place, gateway), _))) => {
                    state.queue.rotate_left(place);
                    (state.connection, state.unanswered) = (Some(gateway), 0);
                }
                Ok(Err(api::Error::Unavailable(_))) => {
                    state.queue.rotate_left(tried);
                    state.unanswered = state.unanswered.saturating_add(tried);
                }
                _ => {}
            }
        }
    }

    pub fn answered(&self) {
        self.state.lock().unanswered = 0;
    }

    /// How many gateways are known, if every one of them has been tried in vain.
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

    /// The next few, for a second opinion on what was said in this turn.
    pub fn others(&self) -> (Turn, Vec<Arc<dyn Gateway>>) {
        let state = self.state.lock();
        let next = state.queue.iter().skip(1).take(TRIED_AT_ONCE);
        (state.turn, next.filter_map(|endpoint| (self.connect)(endpoint).ok()).collect())
    }

    /// Moves on to the next gateway. If only one is known, that means a new connection: its name may stand for several.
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

    /// Moves on too, but keeps the connection if there is no other gateway: a new one would add to the load.
    pub fn overloaded(&self, turn: Turn) {
        if self.state.lock().queue.len() > 1 {
            self.failed(turn);
        }
    }

    /// Those that were given, and then the others that the grid has named.
    pub fn all(&self) -> Vec<String> {
        let (given, mut learnt) = (&self.known.given, self.known.learnt.lock().clone());
        learnt.retain(|endpoint| !given.contains(endpoint));
        learnt.sort();
        given.iter().cloned().chain(learnt).collect()
    }

    /// Receipts that expire once have probably waited out a failure, and the next gateway may be dead too. If it
    /// happens again at once, this gateway is cut off from the coordinator, and hands out receipts that are stale.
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

    pub fn domain(&self) -> Option<Domain> {
        self.state.lock().domain
    }

    pub fn set_domain(&self, domain: Domain) {
        self.state.lock().domain = Some(domain);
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

fn shuffle(host: &dyn Host, endpoints: &mut [String]) {
    for last in (1..endpoints.len()).rev() {
        endpoints.swap(last, host.random() as usize % (last + 1));
    }
}
