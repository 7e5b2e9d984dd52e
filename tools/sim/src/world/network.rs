//! The simulated network. Calls can be delayed, reordered, lost in either direction, cut off by a partition, or
//! delivered long after the caller gave up.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    sync::{Arc, OnceLock},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use gridvault_platform::{Lane, MAX_MESSAGE_BYTES, Message, Network, Service, Unreachable};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{sleep, timeout},
};

use super::{Direction, Process, ProcessFault, Step, process::Inside};

const PACKET_BYTES: usize = 1400;

/// The probabilities of faults for each message. The default is a network without faults.
#[derive(Clone, Copy, Debug, Default)]
pub struct MessageFaults {
    /// It takes up to half a second, or now and then as long as any caller waits.
    pub slow: f64,
    pub lost: f64,
    /// The call fails, and is delivered all the same, up to a minute later.
    pub late: f64,
}

/// Why a call has no reply. A request may have been handled in either case.
#[derive(Clone, Copy, Debug)]
pub enum Miss {
    /// The connection was refused or reset.
    Reset,
    /// Only a deadline would tell the caller.
    Silence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Leg {
    Request,
    Reply,
}

/// Picks calls by their receiver and their request.
type Picker = Box<dyn Fn(&str, &[u8]) -> bool + Send>;

/// Says how much longer one leg of a call is to take, given its request.
type Delayer = Box<dyn Fn(Leg, &[u8]) -> Option<Duration> + Send>;

/// Is shown a request and its reply.
type Observer = Box<dyn Fn(&Bytes, &Bytes) + Send + Sync>;

/// For each kind of request, the calls that were answered, and the bytes that went both ways.
pub type Traffic = BTreeMap<u8, (u64, u64)>;

type Listener = (Arc<Process>, Arc<dyn Service>);

/// The network. A process's name is also its endpoint.
#[derive(Default)]
pub struct SimNetwork {
    listeners: Mutex<BTreeMap<String, Listener>>,
    message_faults: Mutex<MessageFaults>,
    /// Every message between two of the grid's processes queues for between half of this many milliseconds and all of them.
    congestion: Mutex<u64>,
    /// Each cut loses what goes from one of its first set to one of its second.
    cuts: Mutex<BTreeMap<u64, [BTreeSet<String>; 2]>>,
    holds: Mutex<Vec<(Leg, Picker)>>,
    /// The machines that send and get no message of more than [`PACKET_BYTES`].
    narrowed: Mutex<BTreeSet<String>>,
    /// The machines that lose packets, with the time for which that holds up a message of several.
    lossy: Mutex<BTreeMap<String, Duration>>,
    delayer: Mutex<Option<Delayer>>,
    traffic: Mutex<Traffic>,
    /// For each kind of request, the bytes of all replies so far.
    replied: Mutex<BTreeMap<u8, u64>>,
    observer: OnceLock<Observer>,
    /// The machines whose own calls are lost. They answer the calls of others.
    barred: Mutex<BTreeSet<String>>,
    /// The machines that nobody can call.
    uncallable: Mutex<BTreeSet<String>>,
    mended: Notify,
    flushed: Notify,
}

impl SimNetwork {
    pub fn listen(&self, process: &Arc<Process>, service: Arc<dyn Service>) {
        let before = self.listeners.lock().insert(process.name.clone(), (process.clone(), service));
        drop(before);
    }

    /// From now on, calls to `endpoint` reach whatever listens as `other`.
    pub fn redirect(&self, endpoint: &str, other: &str) {
        let listener = self.listeners.lock()[other].clone();
        let before = self.listeners.lock().insert(endpoint.to_owned(), listener);
        drop(before);
    }

    /// Shows `observer` every request that is handled, with its reply. A network has only one observer.
    pub fn observe(&self, observer: impl Fn(&Bytes, &Bytes) + Send + Sync + 'static) {
        assert!(self.observer.set(Box::new(observer)).is_ok());
    }

    pub(super) fn is_listening(&self, name: &str) -> bool {
        self.listeners.lock().contains_key(name)
    }

    /// Services hold the world that holds them, so neither is freed until this is called.
    pub fn unplug(&self) {
        let listeners = std::mem::take(&mut *self.listeners.lock());
        drop(listeners);
    }

    pub fn set_message_faults(&self, message_faults: MessageFaults) {
        tracing::info!("{message_faults:?}");
        *self.message_faults.lock() = message_faults;
    }

    pub fn congest(&self, milliseconds: u64) {
        *self.congestion.lock() = milliseconds;
    }

    /// Stops messages in one direction, until [`Self::mend`] is given the number returned.
    pub fn cut(&self, from: &[String], to: &[String]) -> u64 {
        let mut cuts = self.cuts.lock();
        let number = cuts.last_key_value().map_or(0, |(last, _)| last + 1);
        tracing::info!("Cut {number}: {from:?} to {to:?}");
        cuts.insert(number, [from, to].map(|side| side.iter().cloned().collect()));
        number
    }

    pub fn mend(&self, cut: u64) {
        tracing::info!("Mend {cut}");
        self.cuts.lock().remove(&cut);
        self.mended.notify_waiters();
    }

    /// Loses all large messages between these machines and the grid's others, as a wrong MTU would.
    pub fn narrow(&self, machines: &[String]) {
        self.narrowed.lock().extend(machines.iter().cloned());
    }

    fn is_too_large(&self, ends: [&str; 2], bytes: usize) -> bool {
        bytes > PACKET_BYTES
            && ends[0] != ends[1]
            && ends.iter().any(|end| self.narrowed.lock().contains(*end))
            && ends.iter().all(|end| self.is_listening(end))
    }

    /// Delays all large messages between these machines and the grid's others, as packets that are sent again would.
    pub fn lose_packets(&self, machines: &[String], delay: Duration) {
        self.lossy.lock().extend(machines.iter().map(|machine| (machine.clone(), delay)));
    }

    fn time_to_resend(&self, ends: [&str; 2], bytes: usize) -> Option<Duration> {
        let delay = ends.iter().find_map(|end| self.lossy.lock().get(*end).copied())?;
        (bytes > PACKET_BYTES && ends[0] != ends[1] && ends.iter().all(|end| self.is_listening(end))).then_some(delay)
    }

    /// Keeps one leg of some calls back, until [`Self::let_go`].
    pub fn hold(&self, leg: Leg, picks: impl Fn(&str, &[u8]) -> bool + Send + 'static) {
        self.holds.lock().push((leg, Box::new(picks)));
    }

    /// Loses every call that these machines make, as a firewall on the way out would.
    pub fn bar_calls_of(&self, machines: &[String]) {
        self.barred.lock().extend(machines.iter().cloned());
    }

    pub fn bar_calls_to(&self, machines: &[String]) {
        self.uncallable.lock().extend(machines.iter().cloned());
    }

    pub fn let_go(&self) {
        self.holds.lock().clear();
        self.mended.notify_waiters();
    }

    /// Sets or removes the rule by which chosen calls are delayed. [`Self::calm`] cuts the running delays short.
    pub fn delay(&self, delayer: Option<Delayer>) {
        *self.delayer.lock() = delayer;
    }

    fn is_held(&self, leg: Leg, to: &str, request: &[u8]) -> bool {
        self.holds.lock().iter().any(|(held, picks)| *held == leg && picks(to, request))
    }

    /// Ends all partitions, holds and message faults, and delivers at once the duplicates that are still in flight. A
    /// message that is merely slow takes its time.
    pub fn calm(&self) {
        self.set_message_faults(MessageFaults::default());
        self.barred.lock().clear();
        self.uncallable.lock().clear();
        self.congest(0);
        self.cuts.lock().clear();
        self.narrowed.lock().clear();
        self.lossy.lock().clear();
        self.let_go();
        self.flushed.notify_waiters();
    }

    /// All since the last time.
    pub fn take_traffic(&self) -> Traffic {
        std::mem::take(&mut self.traffic.lock())
    }

    pub fn bytes_replied(&self, kind: u8) -> u64 {
        self.replied.lock().get(&kind).copied().unwrap_or(0)
    }

    fn count(&self, kind: u8, request_bytes: usize, reply_bytes: usize) {
        *self.replied.lock().entry(kind).or_default() += reply_bytes as u64;
        let mut traffic = self.traffic.lock();
        let (calls, total) = traffic.entry(kind).or_default();
        (*calls, *total) = (*calls + 1, *total + (request_bytes + reply_bytes) as u64);
    }

    pub fn is_cut(&self, from: &str, to: &str) -> bool {
        from != to && self.cuts.lock().values().any(|[senders, deaf]| senders.contains(from) && deaf.contains(to))
    }
}

impl Process {
    /// Sends a request to the process named `to`. On arrival, `answer` gives that process and its work on the request.
    ///
    /// The request is on its way as soon as this returns, whether or not anybody waits for the reply.
    pub fn exchange<T, F, A>(self: &Arc<Self>, to: &str, answer: A) -> impl Future<Output = Result<T, Miss>>
    where
        A: FnOnce() -> Option<(Arc<Process>, F)> + Send + 'static,
        T: Send + 'static,
        F: Future<Output = T> + Send,
    {
        self.send(to, self.world.dice.chance(self.message_faults(to).late), answer)
    }

    /// With the probability of a late request, delivers a duplicate of a request that has already been sent.
    pub fn echo<T, F, A>(self: &Arc<Self>, to: &str, answer: A)
    where
        A: FnOnce() -> Option<(Arc<Process>, F)> + Send + 'static,
        T: Send + 'static,
        F: Future<Output = T> + Send,
    {
        if self.world.dice.chance(self.message_faults(to).late) {
            drop(self.send(to, true, answer));
        }
    }

    #[expect(clippy::disallowed_methods, reason = "a message in flight outlives its sender")]
    fn send<T, F, A>(self: &Arc<Self>, to: &str, late: bool, answer: A) -> impl Future<Output = Result<T, Miss>>
    where
        A: FnOnce() -> Option<(Arc<Process>, F)> + Send + 'static,
        T: Send + 'static,
        F: Future<Output = T> + Send,
    {
        let (reply, replied) = oneshot::channel();
        let (sender, receiver) = (self.clone(), to.to_owned());
        let delivery = async move {
            let world = &sender.world;
            if late {
                drop(timeout(world.dice.millis(100..=60_000), world.wires.flushed.notified()).await);
            }
            let outcome = async {
                let is_barred = world.wires.barred.lock().contains(&sender.name)
                    || world.wires.uncallable.lock().contains(&receiver);
                if sender.name != receiver && is_barred {
                    return Err(Miss::Silence);
                }
                sender.travel(&sender.name, &receiver).await?;
                let (process, work) = answer().ok_or(Miss::Reset)?;
                let done = process.clone().run(work).await;
                match process.struck() {
                    Some(ProcessFault::PowerOff) => Err(Miss::Silence),
                    Some(ProcessFault::Kill) => Err(Miss::Reset),
                    Some(ProcessFault::Freeze) | None => done.ok_or(Miss::Reset),
                }
            };
            drop(reply.send(outcome.await));
        };
        if !self.is_dead() {
            tokio::spawn(delivery);
        }
        async move {
            if late {
                return Err(self.lose().await);
            }
            let outcome = replied.await.unwrap_or(Err(Miss::Silence));
            self.travel(to, &self.name).await?;
            outcome
        }
    }

    fn message_faults(&self, to: &str) -> MessageFaults {
        if self.name == to { MessageFaults::default() } else { *self.world.wires.message_faults.lock() }
    }

    async fn travel(&self, from: &str, to: &str) -> Result<(), Miss> {
        let (dice, wires) = (&self.world.dice, &self.world.wires);
        let message_faults = self.message_faults(if from == self.name { to } else { from });
        let congestion = *wires.congestion.lock();
        if congestion > 0 && from != to && [from, to].iter().all(|end| wires.is_listening(end)) {
            sleep(dice.millis(congestion / 2..=congestion)).await;
        }
        if dice.chance(message_faults.slow) {
            sleep(dice.millis(if dice.chance(0.1) { 500..=8_000 } else { 2..=500 })).await;
        } else if dice.chance(0.5) {
            sleep(dice.millis(1..=2)).await;
        }
        if dice.chance(message_faults.lost) {
            return Err(self.lose().await);
        }
        // A connection that outlives a cut delivers afterwards what it was given meanwhile.
        while wires.is_cut(from, to) {
            if dice.chance(0.5) {
                return Err(Miss::Silence);
            }
            wires.mended.notified().await;
        }
        Ok(())
    }

    /// Takes the time to send or receive a message of `bytes` on a connection with the process named `other`.
    ///
    /// A real connection has a task of its own. A call that its caller is not polling must not hold up the others.
    async fn transfer_on(self: &Arc<Self>, other: &str, lane: Lane, leg: Leg, direction: Direction, bytes: usize) {
        if self.queues.is_none() || other == self.name {
            return;
        }
        let (process, connection) = (self.clone(), (other.to_owned(), lane, leg, direction));
        let (transfer, done) = async move {
            if let Some(queues) = &process.queues {
                queues.transfer_on(connection, bytes).await;
            }
        }
        .remote_handle();
        #[expect(clippy::disallowed_methods, reason = "it ends when the call is dropped")]
        tokio::spawn(transfer);
        done.await;
    }

    async fn lose(&self) -> Miss {
        sleep(Duration::from_millis(1)).await;
        if self.world.dice.chance(0.7) { Miss::Reset } else { Miss::Silence }
    }
}

#[async_trait]
impl Network for Inside {
    async fn call(&self, to: &str, lane: Lane, request: Message) -> Result<Bytes, Unreachable> {
        let request = request.joined();
        let (world, endpoint) = (self.0.world.clone(), to.to_owned());
        assert!(request.len() <= MAX_MESSAGE_BYTES, "a request of {} bytes", request.len());
        let kind = request.get(1).copied().unwrap_or_default();
        self.0.transfer_on(to, lane, Leg::Request, Direction::Out, request.len()).await;
        let caller = self.0.clone();
        let call = self.0.exchange(to, move || {
            let (process, service) = world.wires.listeners.lock().get(&endpoint)?.clone();
            Some((process.clone(), async move {
                let pass = async |leg, bytes| {
                    while world.wires.is_too_large([&caller.name, &endpoint], bytes) {
                        world.wires.mended.notified().await;
                    }
                    let delay = world.wires.delayer.lock().as_ref().and_then(|delayer| delayer(leg, &request));
                    if let Some(delay) = delay.or(world.wires.time_to_resend([&caller.name, &endpoint], bytes)) {
                        drop(timeout(delay, world.wires.flushed.notified()).await);
                    }
                    while world.wires.is_held(leg, &endpoint, &request) {
                        world.mark(if leg == Leg::Request { "a held request" } else { "a held reply" });
                        world.wires.mended.notified().await;
                    }
                };
                pass(Leg::Request, request.len()).await;
                process.transfer_on(&caller.name, lane, Leg::Request, Direction::In, request.len()).await;
                world.trace((&endpoint, &request));
                let reply = service.handle(request.clone()).await.joined();
                world.trace(&reply);
                world.wires.observer.get().inspect(|observer| observer(&request, &reply));
                world.wires.count(kind, request.len(), reply.len());
                world.step(&process, Step::Handled(kind));
                process.transfer_on(&caller.name, lane, Leg::Reply, Direction::Out, reply.len()).await;
                pass(Leg::Reply, reply.len()).await;
                reply
            }))
        });
        self.0.world.step(&self.0, Step::Sent(kind));
        match call.await {
            Ok(reply) => {
                self.0.transfer_on(to, lane, Leg::Reply, Direction::In, reply.len()).await;
                Ok(reply)
            }
            Err(Miss::Reset) => Err(Unreachable { to: to.to_owned(), why: "connection reset".into() }),
            Err(Miss::Silence) => pending().await,
        }
    }

    fn reply_in_transit(&self, to: &str, lane: Lane) -> Option<Duration> {
        let (caller, wires) = (&self.0, &self.0.world.wires);
        let is_transferring = |end: &Process, other: &str, direction| {
            let connection = (other.to_owned(), lane, Leg::Reply, direction);
            end.queues.as_ref().is_some_and(|queues| queues.is_transferring(&connection))
        };
        let (sender, _) = wires.listeners.lock().get(to)?.clone();
        let is_sending = sender.is_running() && !wires.is_cut(to, &caller.name) && !wires.is_cut(&caller.name, to);
        let is_arriving = is_transferring(caller, to, Direction::In)
            || is_sending && is_transferring(&sender, &caller.name, Direction::Out);
        is_arriving.then_some(Duration::ZERO)
    }
}
