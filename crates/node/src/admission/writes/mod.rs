//! The policy by which writes are admitted.
//!
//! - A large write for one supernode waits at that supernode's leader, and any other at its gateway (see [`Stage`]).
//! - Seats and running writes together fill the node's [`Window`], whose size follows the measured delay.
//! - Tokens take turns, and so do the streams of a token. Once the window is full, a second is open only to the tokens
//!   whose recent [`Usage`] is light, so they do not wait for the greedy ones.
//! - Small writes have a queue and a window's worth of their own, so a small backup does not wait for a crowd.
//! - An overdue write leaves the window, and instead holds back further writes to the supernodes that it waits for. So
//!   a stalled supernode, or a client that never uses its seat, holds up the others for a moment at most.

#[cfg(test)]
mod tests;
mod usage;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridvault_api::{AdmitOutcome, Error, Result, Serial, TRANSFER_TIMEOUT};
use gridvault_block::Address;
use gridvault_protocol::{limits::Limits, prefix::Prefix};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use self::{
    usage::Usage,
    window::{UsualDelay, Window},
};
use super::queue::{Admitted, Call, ENTRIES_PER_CALL, LONGEST_WAIT, Policy, Queue, SharedQueue, Waiter};
use crate::fair_queue::Flow;

/// A waiting client is answered this often.
const ANSWER_EVERY: Duration = Duration::from_secs(5);
/// Overdue writes still take memory. Nothing is admitted while there are this many of the largest windows of them. A
/// token is held back once its own are a third of what is left, which for one token alone is at a quarter.
const MAX_OVERDUE_WINDOWS: usize = 16;
/// A token's seats are not honoured while it has this many of the largest windows of running writes.
const MAX_RUNNING_WINDOWS: usize = MAX_OVERDUE_WINDOWS / 2;
/// A crowded leader's writes are both more and slower, so its window grows faster than its share: up to three times.
const CROWDING_POWER: f64 = 1.6;
/// A node is *crowded* if it leads more than this many times the mean share of the addresses.
pub const CROWDED_LEADER: f64 = 1.5;
/// A crowded node is behind once this many large writes wait at it.
const SHORT_BACKLOG: usize = 2;
/// Any node is far behind once this many do. Gateways at whose own node no write waits then relieve it.
pub const LONG_BACKLOG: u32 = 4;
/// The longest that the last nodes to finish a rush of writes are taken to lag behind the first.
const RUSH_ENDS_WITHIN: Duration = Duration::from_secs(20);
/// The most streams that a node turns away under one map.
const MAX_TURNED_AWAY: usize = 1024;
/// A token's usage is that among about this many of the largest windows of writes.
const USAGE_WINDOWS: usize = 2;

/// Which part a node has in admitting a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The gateway alone admits a write that is small, seatless or for several supernodes. Holding seats of some
    /// leaders while waiting for others would leave them idle.
    Gateway,
    /// The leader admits the rest. It sees all that is meant for it, so no number of gateways can crowd it, and a
    /// token gets the same share however many gateways it uses.
    Leader,
    /// Their gateway then only bounds how many of them it carries at once, by the largest window.
    Forwarding,
    /// The same, and the gateway verifies and erasure codes the write, to relieve its leader, if it has the time.
    Relieving,
    /// Like `Forwarding`, for a token that is light at the leader. A lone client would be the heaviest user of its own
    /// gateway, so such a write does not count towards its usage there.
    Hastening,
}

/// The writes of each class have a queue and a limit of their own.
const CLASSES: usize = 3;
const LARGE: usize = 0;
const SMALL: usize = 1;
const FORWARDED: usize = 2;

/// A write, as far as admission needs to know it.
#[derive(Clone)]
pub struct Claim {
    pub stage: Stage,
    pub flow: Flow,
    /// The address of the first block, by which a write finds its seat.
    pub first: Option<Address>,
    pub cost: usize,
    /// Those that have yet to store their blocks.
    pub supernodes: BTreeSet<Prefix>,
}

impl Call for Claim {
    fn flow(&self) -> Flow {
        self.flow
    }

    fn first(&self) -> Option<Address> {
        self.first
    }

    fn entries(&self) -> usize {
        ENTRIES_PER_CALL + self.supernodes.len()
    }
}

impl Claim {
    /// Whether a seat for this claim will do for `write`.
    fn covers(&self, write: &Self) -> bool {
        (self.stage == Stage::Leader) == (write.stage == Stage::Leader) && self.cost >= write.cost
    }
}

/// The supernodes that have refused a running write. They are not stalled, and may well take other tokens' writes.
type Refused = BTreeSet<Prefix>;

pub type Admission = SharedQueue<Writes>;

pub struct Writes {
    queue: Queue<Claim, Refused>,
    relieving: Arc<Semaphore>,
    limits: Limits,
    window: Window,
    usual_delays: [UsualDelay; CLASSES],
    /// See [`Admission::note_leading`].
    weight: f64,
    /// While the node is crowded, the streams that it has sent to other gateways.
    turned_away: Option<BTreeSet<u64>>,
    usage: [Usage; CLASSES],
    last_success: Option<Instant>,
    last_far_behind: Option<Instant>,
}

/// A running write's part of the window.
pub struct Permit {
    admission: Arc<Admission>,
    number: u64,
    pub stage: Stage,
    /// The time that the write had taken before it began here.
    earlier_delay: Duration,
}

impl Admission {
    pub fn new(limits: Limits) -> Self {
        Self::with(Writes {
            queue: Queue::new(CLASSES),
            relieving: Arc::new(Semaphore::new(1)),
            limits,
            window: Window::new(limits.write_window_bytes),
            usual_delays: Default::default(),
            weight: 1.0,
            turned_away: None,
            usage: Default::default(),
            last_success: None,
            last_far_behind: None,
        })
    }

    /// Notes how many times the mean share of the address space this node leads. After a failover some node may lead
    /// twice as much as the others, and with the same window its writes would be finished long after all the rest.
    pub fn note_leading(&self, shares: f64) {
        let mut state = self.state.lock();
        state.weight = shares.clamp(1.0, 2.0).powf(CROWDING_POWER);
        state.turned_away = (shares > CROWDED_LEADER).then(BTreeSet::new);
    }

    pub fn note_disks(&self, disks: usize) {
        self.state.lock().window.disks = disks.max(1);
    }

    /// Whether to send a stream of bundles to another gateway, because this node is crowded and behind, and needs its
    /// cores for leading. A stream that comes back may know no other gateway, and is served.
    pub fn turns_away(&self, stream: u64) -> bool {
        let Writes { turned_away: Some(streams), queue, .. } = &mut *self.state.lock() else { return false };
        queue.waiting(LARGE).count() >= SHORT_BACKLOG && streams.len() < MAX_TURNED_AWAY && streams.insert(stream)
    }

    /// Waits a while for a seat, unless the write already has one.
    pub async fn ask(&self, claim: Claim) -> Result<AdmitOutcome> {
        if self.state.lock().queue.seat_for(&claim, |it| it.covers(&claim) && it.flow == claim.flow).is_some() {
            return Ok(AdmitOutcome::Granted);
        }
        let began = Instant::now();
        if self.backlog() >= LONG_BACKLOG {
            self.state.lock().last_far_behind = Some(began);
        }
        if self.wait(claim.clone(), ANSWER_EVERY).await?.is_some() {
            return Ok(AdmitOutcome::Granted);
        }
        let state = self.state.lock();
        let is_moving = state.last_success >= Some(began) && !state.occupancy().holds_back(state.class(&claim), &claim);
        Ok(if is_moving { AdmitOutcome::Queued } else { AdmitOutcome::Stalled })
    }

    /// The supernodes that overdue writes are waiting for, and to which no write of this token would be admitted.
    pub fn stalled_for(&self, token: Option<Serial>) -> BTreeSet<Prefix> {
        let stalled = self.state.lock().occupancy().stalled.into_iter();
        stalled.filter(|(_, refused, _)| refused.is_none() || *refused == token).map(|(prefix, ..)| prefix).collect()
    }

    /// Whether the token has lately written less than three quarters as much through this node as the mean.
    pub fn is_very_light(&self, token: Serial) -> bool {
        self.state.lock().usage[LARGE].is_under(Some(token), 3)
    }

    /// How many large writes wait for their turn at this node.
    pub fn backlog(&self) -> u32 {
        self.state.lock().queue.waiting(LARGE).count() as u32
    }

    /// Whether this node has lately been far behind, and now leads no large write at all. A rush is then ending, and
    /// the nodes that still have writes are the last.
    pub fn has_caught_up(&self) -> bool {
        let state = self.state.lock();
        let is_led = |it: &Admitted<Claim, _>| it.claim.stage == Stage::Leader && state.class(&it.claim) == LARGE;
        state.last_far_behind.is_some_and(|at| at.elapsed() < RUSH_ENDS_WITHIN)
            && state.queue.waiting(LARGE).count() == 0
            && !state.queue.admitted.values().any(is_led)
    }

    /// Begins a write at its gateway: at once if it has a seat, and otherwise when its turn comes.
    pub async fn begin(self: &Arc<Self>, claim: Claim) -> Result<Permit> {
        if let Some(permit) = self.use_seat(&claim) {
            return Ok(permit);
        }
        // Without its address, the seat that this write gets cannot be taken by another.
        let nameless = Claim { first: None, ..claim.clone() };
        let number = self.wait(nameless, LONGEST_WAIT).await?.ok_or(Error::Overloaded)?;
        Ok(self.start(&mut self.state.lock(), number, claim))
    }

    /// Begins a write at its leader. If an earlier leader gave it its seat, it does not wait a second time.
    pub fn begin_at_once(self: &Arc<Self>, claim: Claim, at_gateway: Duration) -> Permit {
        let mut permit = self.use_seat(&claim).unwrap_or_else(|| {
            let state = &mut *self.state.lock();
            let number = state.queue.take_number();
            self.start(state, number, claim)
        });
        permit.earlier_delay = at_gateway;
        permit
    }

    fn use_seat(self: &Arc<Self>, write: &Claim) -> Option<Permit> {
        let state = &mut *self.state.lock();
        // A token could otherwise hoard seats, and use them all at once.
        let running =
            state.queue.admitted.values().filter(|it| it.running.is_some() && it.claim.flow.token == write.flow.token);
        if running.map(|it| it.claim.cost).sum::<usize>() >= MAX_RUNNING_WINDOWS * state.limits.write_window_bytes {
            return None;
        }
        let (number, seat) = state.queue.seat_for(write, |it| it.covers(write))?;
        let claim = Claim { stage: seat.stage, ..write.clone() };
        Some(self.start(state, number, claim))
    }

    fn start(self: &Arc<Self>, state: &mut Writes, number: u64, claim: Claim) -> Permit {
        let stage = claim.stage;
        state.queue.start(number, claim, Refused::new());
        Permit { admission: self.clone(), number, stage, earlier_delay: Duration::ZERO }
    }
}

impl Permit {
    /// The turn to code this write for its leader, unless another has it. A gateway with many clients may be short of
    /// cores though no write waits at its own node, and a queue for them would hold the seats of all the leaders.
    pub fn turn_to_relieve(&self) -> Option<OwnedSemaphorePermit> {
        (self.stage == Stage::Relieving)
            .then(|| self.admission.state.lock().relieving.clone().try_acquire_owned().ok())
            .flatten()
    }

    pub fn note_reply(&self, supernode: Prefix, is_stored: bool) {
        let mut state = self.admission.state.lock();
        let Some(Admitted { claim, running: Some(refused), .. }) = state.queue.admitted.get_mut(&self.number) else {
            return;
        };
        match is_stored {
            true => claim.supernodes.remove(&supernode),
            false => refused.insert(supernode),
        };
    }

    pub fn finish(self, failure: Option<&Error>) {
        self.admission.state.lock().finish(self.number, self.earlier_delay, failure);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.admission.state.lock();
        state.queue.admitted.remove(&self.number);
        state.admit_waiters();
    }
}

/// What the admitted writes hold at one moment.
#[derive(Default)]
struct Occupancy {
    in_window: [usize; CLASSES],
    overdue_bytes: BTreeMap<Option<Serial>, usize>,
    /// The supernodes that overdue writes wait for, with the token if only that token is being refused, and the class.
    stalled: BTreeSet<(Prefix, Option<Serial>, usize)>,
}

impl Occupancy {
    /// A write counts for its class's `limit` at most, or one seat could take the room that is left for other tokens.
    fn add(&mut self, class: usize, limit: usize, claim: &Claim) {
        self.in_window[class] += claim.cost.min(limit);
    }

    /// A large write may be overdue only for the cores that it needs, so it holds back no small one.
    fn holds_back(&self, class: usize, Claim { flow, supernodes, .. }: &Claim) -> bool {
        let mut stalled = self.stalled.iter().filter(|(.., of)| class != SMALL || *of == SMALL);
        stalled.any(|(prefix, token, _)| (token.is_none() || *token == flow.token) && supernodes.contains(prefix))
    }
}

impl Writes {
    /// The size of the class's window.
    fn limit(&self, class: usize) -> usize {
        match class {
            FORWARDED => self.limits.write_window_bytes,
            LARGE => (self.window.bytes as f64 * self.weight) as usize,
            _ => self.window.bytes,
        }
    }

    fn occupancy(&self) -> Occupancy {
        let (mut occupancy, now) = (Occupancy::default(), Instant::now());
        for Admitted { claim, since, running } in self.queue.admitted.values() {
            let class = self.class(claim);
            if now - *since < self.usual_delays[class].overdue_after() {
                occupancy.add(class, self.limit(class), claim);
            } else if let Some(refused) = running {
                *occupancy.overdue_bytes.entry(claim.flow.token).or_default() += claim.cost;
                let stall = |prefix: &Prefix| (*prefix, claim.flow.token.filter(|_| refused.contains(prefix)), class);
                occupancy.stalled.extend(claim.supernodes.iter().map(stall));
            }
        }
        occupancy
    }

    fn finish(&mut self, number: u64, earlier_delay: Duration, failure: Option<&Error>) {
        let in_window = self.occupancy().in_window;
        let Some(Admitted { claim, since, .. }) = self.queue.admitted.remove(&number) else { return };
        match failure {
            None => {
                if self.class(&claim) != FORWARDED {
                    self.window.adjust(
                        claim.cost,
                        earlier_delay + since.elapsed(),
                        claim.cost.max(in_window[LARGE] + in_window[SMALL]),
                    );
                }
                self.usual_delays[self.class(&claim)].note(earlier_delay + since.elapsed());
                self.last_success = Some(Instant::now());
            }
            // The writes that would fail likewise are told now, or their clients would find out one turn at a time. If
            // nothing has succeeded meanwhile, this gateway may be cut off, and that goes for all writes.
            Some(error @ Error::Unavailable(_)) => {
                let is_general = self.last_success < Some(since);
                let is_alike =
                    |it: &Claim| it.flow.token == claim.flow.token && !it.supernodes.is_disjoint(&claim.supernodes);
                self.queue.dismiss(error, |Waiter { claim, .. }| {
                    claim.stage != Stage::Leader && (is_general || is_alike(claim))
                });
            }
            Some(_) => {}
        }
    }
}

impl Policy for Writes {
    type Claim = Claim;
    type Running = Refused;
    const TICK: Duration = Duration::from_millis(100);

    fn queue(&mut self) -> &mut Queue<Claim, Refused> {
        &mut self.queue
    }

    fn class(&self, claim: &Claim) -> usize {
        match claim.stage {
            Stage::Forwarding | Stage::Relieving | Stage::Hastening => FORWARDED,
            _ if self.limits.is_small_write(claim.cost) => SMALL,
            _ => LARGE,
        }
    }

    fn seat_times(&self) -> (Duration, Duration) {
        (self.usual_delays[LARGE].overdue_after(), TRANSFER_TIMEOUT)
    }

    /// Hands out seats while there is room. A write may overshoot the window, so that one of any size gets in.
    fn admit_waiters(&mut self) {
        if !self.queue.has_waiters() {
            return;
        }
        let mut occupancy = self.occupancy();
        let free_for_overdue = (MAX_OVERDUE_WINDOWS * self.limits.write_window_bytes)
            .saturating_sub(occupancy.overdue_bytes.values().sum());
        for class in 0..CLASSES {
            let (limit, usage) = (self.limit(class), &mut self.usage[class]);
            while occupancy.in_window[class] < 2 * limit {
                let has_room = |token| {
                    let overdue = occupancy.overdue_bytes.get(&token).copied().unwrap_or(0);
                    (occupancy.in_window[class] < limit || usage.is_light(token)) && 3 * overdue < free_for_overdue
                };
                let Some(claim) = self.queue.grant(class, has_room, |it| !occupancy.holds_back(class, it)) else {
                    break;
                };
                occupancy.add(class, limit, claim);
                if claim.stage != Stage::Hastening {
                    let horizon = USAGE_WINDOWS * self.limits.write_window_bytes;
                    usage.add(claim.flow.token, claim.cost, horizon);
                }
            }
        }
    }
}
