//! Reaching the leaders of a large grid through a few neighbours.
//!
//! Among hundreds of nodes, each block that a client asks for is a packet to a node of its own. So the nodes are laid
//! out in a square, by their numbers. A request goes along its gateway's row to the leader's column, and then down
//! that. A node then talks to two rows' worth of others, and what goes the same way at the same time is bundled.
//!
//! Nothing rests on it: a request that does not get through is sent again directly.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use gridvault_platform::{Lane, switch};
use gridvault_protocol::map::{Map, NodeId};
use gridvault_wire::{
    Fault, Request,
    relay::{Asks, Parcel, PassAsks, PassWrites, Replies, Writes},
};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until, timeout},
};

use crate::context::Context;

const PATIENCE: Duration = Duration::from_secs(30);
const MOST_BUNDLE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Leg {
    Row,
    Column,
}

/// To a neighbour.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Way(NodeId, Leg, Lane);

type Waiting = VecDeque<(Parcel, oneshot::Sender<Option<Bytes>>)>;

pub struct Relay {
    name: String,
    square: Mutex<Option<Square>>,
    /// Each has a task that empties it. What bounds them is that requests are admitted by count.
    ways: Mutex<BTreeMap<Way, Waiting>>,
}

struct Square {
    map_version: u64,
    side: u32,
    own: Option<NodeId>,
    /// The map has no better sign that a node is up.
    leaders: BTreeSet<NodeId>,
}

impl Square {
    fn of(map: &Map, name: &str) -> Self {
        let own = map.nodes.iter().rev().find(|(_, member)| member.card.name == name).map(|(node, _)| *node);
        let leaders = map.supernodes.values().filter_map(|supernode| Some(supernode.leader()?.0)).collect();
        Self { map_version: map.version, side: (map.nodes.len() as u32).isqrt() + 1, own, leaders }
    }
}

impl Relay {
    pub fn new(name: String) -> Self {
        Self { name, square: Mutex::default(), ways: Mutex::default() }
    }
}

impl Context {
    /// `None` if the request had better be sent directly.
    pub async fn ask_by_relay<R: Request>(self: &Arc<Self>, to: NodeId, request: &R) -> Option<Result<R::Reply, Fault>> {
        if switch!("XR", 0) < if R::LANE == Lane::Ask { 1 } else { 2 } {
            return None;
        }
        let (neighbour, leg) = self.first_leg(to)?;
        let parcel = Parcel { to, request: gridvault_wire::encode_request(request).ok()? };
        Some(gridvault_wire::decode_reply::<R>(&self.post(Way(neighbour, leg, R::LANE), parcel).await?))
    }

    pub async fn pass_on(self: &Arc<Self>, lane: Lane, parcels: Vec<Parcel>) -> Result<Replies, Fault> {
        Ok(join_all(parcels.into_iter().map(|parcel| self.post(Way(parcel.to, Leg::Column, lane), parcel))).await)
    }

    fn first_leg(&self, to: NodeId) -> Option<(NodeId, Leg)> {
        let (map, mut square) = (self.map().ok()?, self.relay.square.lock());
        square.take_if(|square| square.map_version != map.version);
        let Square { side, own, leaders, .. } = square.get_or_insert_with(|| Square::of(&map, &self.relay.name));
        let (own, side) = (own.filter(|own| *own != to)?, *side);
        let corner = |row: NodeId, column: NodeId| NodeId(row.0 / side * side + column.0 % side);
        let is_usable = |node: &NodeId| *node == own || (leaders.contains(node) && !self.shunned.contains(*node));
        let corner = [corner(own, to), corner(to, own)].into_iter().find(is_usable)?;
        Some(if corner == own { (to, Leg::Column) } else { (corner, Leg::Row) })
    }

    async fn post(self: &Arc<Self>, way: Way, parcel: Parcel) -> Option<Bytes> {
        let (answer, reply) = oneshot::channel();
        let open = || {
            self.host.spawn(self.clone().keep_sending(way));
            Waiting::new()
        };
        self.relay.ways.lock().entry(way).or_insert_with(open).push_back((parcel, answer));
        reply.await.ok()?
    }

    /// What comes while a bundle is under way goes into the next. So an idle grid holds nothing back, and the busier a
    /// node is, the fewer packets it is sent.
    async fn keep_sending(self: Arc<Self>, way: Way) {
        while let Some((bundle, is_all)) = self.take_bundle(way) {
            let began = Instant::now();
            let sending = self.host.detach(self.clone().send(way, bundle));
            if is_all {
                drop(timeout(Duration::from_millis(switch!("XW", 50)), sending).await);
                if switch!("XH", 0) > 0 {
                    sleep_until(began + Duration::from_millis(switch!("XH", 0))).await;
                }
            }
        }
    }

    fn take_bundle(&self, way: Way) -> Option<(Waiting, bool)> {
        let mut ways = self.relay.ways.lock();
        let Some(waiting) = ways.get_mut(&way).filter(|waiting| !waiting.is_empty()) else {
            ways.remove(&way);
            return None;
        };
        let mut bytes = 0;
        let fits = |(parcel, _): &&(Parcel, _)| {
            bytes += parcel.request.len();
            bytes <= MOST_BUNDLE_BYTES
        };
        let count = waiting.iter().take_while(fits).count().max(1);
        Some((waiting.drain(..count).collect(), waiting.is_empty()))
    }

    async fn send(self: Arc<Self>, Way(node, leg, lane): Way, bundle: Waiting) {
        let (parcels, answers): (Vec<_>, Vec<_>) = bundle.into_iter().unzip();
        let ask = async {
            match (leg, lane) {
                (Leg::Row, Lane::Ask) => self.ask(node, &PassAsks(parcels), PATIENCE).await,
                (Leg::Row, _) => self.ask(node, &PassWrites(parcels), PATIENCE).await,
                (Leg::Column, Lane::Ask) => self.ask(node, &Asks(parcels), PATIENCE).await,
                (Leg::Column, _) => self.ask(node, &Writes(parcels), PATIENCE).await,
            }
        };
        let replies = tokio::select! {
            biased;
            replies = ask => replies,
            fault = self.until_silent(node) => Err(fault),
        };
        match replies {
            Ok(replies) => answers.into_iter().zip(replies).for_each(|(answer, reply)| drop(answer.send(reply))),
            Err(_) => self.shunned.add(node),
        }
    }
}
