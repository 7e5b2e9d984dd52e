//! Relaying and bundling requests, so that a gateway reaches the leaders of a large grid through a few neighbours.
//!
//! Among hundreds of nodes, each block of a client's call would be a packet to a node of its own, on a connection of
//! its own. So the nodes are laid out in a square, by their numbers. A request goes along its gateway's row to the
//! leader's column, and then down that. What goes the same way at about the same time is bundled.
//!
//! Safety does not depend on relaying. The leader sees the very request that the gateway made, and a request that does
//! not get through is sent again directly.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use gridvault_platform::{Host, Lane};
use gridvault_protocol::map::{Map, NodeId};
use gridvault_wire::{
    Fault, Request,
    relay::{Asks, Parcel, PassAsks, PassWrites, Replies, Writes},
};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use crate::{NodeConfig, beat::Beat, local_map::LocalMap, rpc::Rpc};

const TIMEOUT: Duration = Duration::from_secs(30);
const MAX_BUNDLE_BYTES: usize = 1 << 20;
/// Bundles to one neighbour are this many round trips apart. That is next to nothing on a grid with time to spare, and
/// on one that is short of it, it saves most of the packets.
const GAP_IN_ROUND_TRIPS: u32 = 24;
const LONGEST_GAP: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Leg {
    First,
    Last,
}

/// What the requests in one bundle share: the neighbour that they go to, the leg of their route, and their lane.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Way(NodeId, Leg, Lane);

type Waiting = VecDeque<(Parcel, oneshot::Sender<Option<Bytes>>)>;

pub struct Relay {
    host: Arc<dyn Host>,
    map: Arc<LocalMap>,
    rpc: Arc<Rpc>,
    beat: Arc<Beat>,
    /// This node's name.
    name: String,
    fewest_nodes: usize,
    square: Mutex<Option<Square>>,
    /// Each has a task that empties it. What bounds them is the admission of the calls that wait for their replies.
    ways: Mutex<BTreeMap<Way, Waiting>>,
    /// Of last legs that wait for no disk, smoothed.
    round_trip: Mutex<Duration>,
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
        let own = map.nodes.iter().rev().find(|(_, member)| member.info.name == name).map(|(node, _)| *node);
        let leaders = map.supernodes.values().filter_map(|supernode| Some(supernode.leader()?.0)).collect();
        Self { map_version: map.version, side: (map.nodes.len() as u32).isqrt() + 1, own, leaders }
    }

    /// If the corner between the two nodes is missing, the opposite one will do.
    fn first_step(&self, to: NodeId, is_shunned: impl Fn(NodeId) -> bool) -> Option<(NodeId, Leg)> {
        let own = self.own.filter(|own| *own != to)?;
        let corner =
            |row: NodeId, column: NodeId| NodeId((row.0 - row.0 % self.side).saturating_add(column.0 % self.side));
        let is_usable = |node: &NodeId| *node == own || (self.leaders.contains(node) && !is_shunned(*node));
        let corner = [corner(own, to), corner(to, own)].into_iter().find(is_usable)?;
        Some(if corner == own || corner == to { (to, Leg::Last) } else { (corner, Leg::First) })
    }
}

impl Relay {
    pub fn new(
        config: &NodeConfig,
        host: Arc<dyn Host>,
        map: Arc<LocalMap>,
        rpc: Arc<Rpc>,
        beat: Arc<Beat>,
    ) -> Arc<Self> {
        let (name, fewest_nodes) = (config.info.name.clone(), config.relay_from_nodes);
        let (square, ways, round_trip) = Default::default();
        Arc::new(Self { host, map, rpc, beat, name, fewest_nodes, square, ways, round_trip })
    }

    /// `None` if the request had better be sent directly. It may have been handled even so.
    pub async fn ask<R: Request>(self: &Arc<Self>, to: NodeId, request: &R) -> Option<Result<R::Reply, Fault>> {
        let (neighbour, leg) = self.first_step(to)?;
        let parcel = Parcel { to, request: gridvault_wire::encode_request(request).ok()? };
        Some(gridvault_wire::decode_reply::<R>(&self.post(Way(neighbour, leg, R::LANE), parcel).await?))
    }

    pub async fn pass_on(self: &Arc<Self>, lane: Lane, parcels: Vec<Parcel>) -> Replies {
        join_all(parcels.into_iter().map(|parcel| self.post(Way(parcel.to, Leg::Last, lane), parcel))).await
    }

    /// The grid is large, and so short of time that packets are what everyone waits for.
    pub fn is_strained(&self) -> bool {
        self.gap() == LONGEST_GAP
    }

    fn gap(&self) -> Duration {
        LONGEST_GAP.min(*self.round_trip.lock() * GAP_IN_ROUND_TRIPS)
    }

    fn note_round_trip(&self, time: Duration) {
        let mut round_trip = self.round_trip.lock();
        *round_trip = (*round_trip * 7 + time.min(LONGEST_GAP)) / 8;
    }

    fn first_step(&self, to: NodeId) -> Option<(NodeId, Leg)> {
        let map = self.map.current().ok().filter(|map| map.nodes.len() >= self.fewest_nodes)?;
        let is_shunned = |node| self.rpc.shunned.contains(node);
        let mut square = self.square.lock();
        square.take_if(|square| square.map_version != map.version);
        square.get_or_insert_with(|| Square::of(&map, &self.name)).first_step(to, is_shunned)
    }

    async fn post(self: &Arc<Self>, way: Way, parcel: Parcel) -> Option<Bytes> {
        let (answer, reply) = oneshot::channel();
        let open = || {
            self.host.spawn(self.clone().keep_sending(way));
            Waiting::new()
        };
        self.ways.lock().entry(way).or_insert_with(open).push_back((parcel, answer));
        reply.await.ok()?
    }

    async fn keep_sending(self: Arc<Self>, way: Way) {
        while let Some((bundle, is_all)) = self.take_bundle(way) {
            self.host.spawn(self.clone().send(way, bundle));
            if is_all {
                sleep(self.gap()).await;
            }
        }
    }

    /// Also says whether that is all that was waiting. With nothing there, the way is closed.
    fn take_bundle(&self, way: Way) -> Option<(Waiting, bool)> {
        let mut ways = self.ways.lock();
        let Some(waiting) = ways.get_mut(&way).filter(|waiting| !waiting.is_empty()) else {
            ways.remove(&way);
            return None;
        };
        let mut bytes = 0;
        let fits = |(parcel, _): &&(Parcel, _)| {
            bytes += parcel.request.len();
            bytes <= MAX_BUNDLE_BYTES
        };
        let count = waiting.iter().take_while(fits).count().max(1);
        Some((waiting.drain(..count).collect(), waiting.is_empty()))
    }

    async fn send(self: Arc<Self>, Way(node, leg, lane): Way, bundle: Waiting) {
        let (parcels, answers): (Vec<_>, Vec<_>) = bundle.into_iter().unzip();
        let began = Instant::now();
        let ask = async {
            match (leg, lane) {
                (Leg::First, Lane::Ask) => self.rpc.ask(node, &PassAsks(parcels), TIMEOUT).await,
                (Leg::First, _) => self.rpc.ask(node, &PassWrites(parcels), TIMEOUT).await,
                (Leg::Last, Lane::Ask) => self.rpc.ask(node, &Asks(parcels), TIMEOUT).await,
                (Leg::Last, _) => self.rpc.ask(node, &Writes(parcels), TIMEOUT).await,
            }
        };
        let replies = tokio::select! {
            biased;
            replies = ask => replies,
            fault = self.rpc.until_silent(node) => Err(fault),
        };
        let Ok(replies) = replies else {
            gridvault_protocol::mark("a bundle that did not get through");
            return self.rpc.shunned.add(node);
        };
        if (leg, lane) == (Leg::Last, Lane::Ask) {
            self.note_round_trip(began.elapsed());
            self.beat.note_strain(self.is_strained());
        }
        answers.into_iter().zip(replies).for_each(|(answer, reply)| drop(answer.send(reply)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn square(own: u32) -> Square {
        Square { map_version: 0, side: 10, own: Some(NodeId(own)), leaders: (0..95).map(NodeId).collect() }
    }

    #[test]
    fn a_gateway_talks_only_to_its_row_and_its_column() {
        for (own, to) in (0..95).flat_map(|own| (0..95).map(move |to| (own, to))).filter(|(own, to)| own != to) {
            let (NodeId(next), leg) = square(own).first_step(NodeId(to), |_| false).unwrap();
            let in_line = |a: u32, b: u32| a / 10 == b / 10 || a % 10 == b % 10;
            assert!(next < 95 && in_line(own, next) && in_line(next, to) && (leg == Leg::Last) == (next == to));
        }
    }

    #[test]
    fn a_corner_that_is_shunned_is_gone_round() {
        let step = |shunned: &[u32]| square(12).first_step(NodeId(57), |node| shunned.contains(&node.0));
        assert_eq!(step(&[]), Some((NodeId(17), Leg::First)));
        assert_eq!(step(&[17]), Some((NodeId(52), Leg::First)));
        assert_eq!(step(&[17, 52]), None);
    }
}
