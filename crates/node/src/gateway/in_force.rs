//! Waiting until a rule that the map has taken is in force, so that a command succeeds only once its rule holds.
//!
//! Leaders enforce the rules, or turn away what a gateway has checked by older ones. So a rule holds once every leader has
//! it, and a dead node holds up no command. Gateways that are in reach are waited for too, so that their answers are right.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::{join_all, ready};
use gridvault_api::{Error, Result, Serial};
use gridvault_protocol::{
    QUORUM,
    map::{Map, Membership, NodeId},
    state::ADMIN_ADDRESS,
};
use gridvault_wire::{
    Fault, Request,
    access::{AwaitMap, AwaitRevocation, Flush},
    control::SavedMap,
};

use super::router::{Router, supernode_of};

const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(5);
const NODE_TIMEOUT: Duration = Duration::from_secs(3);
/// How often the nodes are asked whether they have saved a revocation. Each time they wait for their disks.
const REVOCATION_POLLS: usize = 4;
const MAX_NAMED: usize = 12;

type Answers = BTreeMap<NodeId, Result<(), Fault>>;

/// Who must confirm a rule, besides the nodes that are in reach.
#[derive(Clone, Copy)]
pub enum Needed {
    Leaders,
    /// For a rule against plain text, which any node could be sent, and a leader that has been replaced could still write
    /// to its own disk.
    AllNodes,
}

impl Needed {
    fn nodes(self, map: &Map) -> BTreeSet<NodeId> {
        match self {
            Self::Leaders => map.writing_leaders().collect(),
            Self::AllNodes => members(map).collect(),
        }
    }

    fn advice(self) -> &'static str {
        match self {
            Self::Leaders => "Give the command again once every supernode has a leader that is in reach",
            Self::AllNodes => "Bring such a node back, or `gridvault node forget` it, and give the command again",
        }
    }
}

fn members(map: &Map) -> impl Iterator<Item = NodeId> {
    map.nodes.iter().filter(|(_, member)| member.membership != Membership::Forgotten).map(|(node, _)| *node)
}

impl Router {
    /// The coordinator's present map.
    pub async fn newest_map(&self) -> Result<Arc<Map>> {
        let newer = self.coordinators.ask_active(&SavedMap { asker: self.map.acceptor() }, COORDINATOR_TIMEOUT).await?;
        Ok(newer.map_or_else(|| self.map.current(), Ok)?)
    }

    /// Returns once no request that begins later can go by older settings than the coordinator's present ones.
    pub async fn until_settings_hold(&self, needed: Needed) -> Result<()> {
        let Map { grid, version, .. } = *self.newest_map().await?;
        self.ask_everywhere(AwaitMap { grid, version }, needed, "setting").await.map(drop)
    }

    /// Returns once every leader and every reachable node refuses the token, and so many of the peers that keep the tokens
    /// have saved that on a disk that no other node can confirm it, and no rebuild of the registry can miss it.
    pub async fn until_revoked(&self, serial: Serial) -> Result<()> {
        // Slow disks are waited for here, since each retry by the client is one more entry in the audit log.
        for _ in 0..REVOCATION_POLLS {
            let request = AwaitRevocation { grid: self.map.current()?.grid, serial };
            let answers = self.ask_everywhere(request, Needed::Leaders, "revocation").await?;
            let map = self.map.current()?;
            let keepers = supernode_of(&map, &ADMIN_ADDRESS)?.slots.iter().map(|slot| slot.owner.node);
            if keepers.filter(|node| answers.get(node) != Some(&Ok(()))).count() < QUORUM {
                return Ok(());
            }
        }
        Err(Error::Unavailable("most peers that keep the tokens may not have saved the revocation".into()))
    }

    /// Returns once each root request either shows in listings, or will be judged by the coordinator's present map.
    pub async fn flush_roots(&self) -> Result<()> {
        let Map { grid, version, .. } = *self.newest_map().await?;
        self.tell_all_leaders(|leader| Flush { leader, after: AwaitMap { grid, version } }).await
    }

    /// Each member's answer. Fails unless those that are `needed`, and all that are up, have the map with this `news`.
    async fn ask_everywhere(&self, request: impl Request<Reply = ()>, needed: Needed, news: &str) -> Result<Answers> {
        let ask = async |node: NodeId| (node, self.rpc.ask(node, &request, NODE_TIMEOUT).await);
        let answers = Answers::from_iter(join_all(members(&*self.map.current()?).map(ask)).await);
        let check = || {
            let map = self.map.current()?;
            let mut lagging = needed.nodes(&map);
            // A node that has joined since has only ever had newer maps.
            lagging.retain(|node| !matches!(answers.get(node), None | Some(Ok(()) | Err(Fault::Disk(_)))));
            lagging.extend(answers.iter().filter(|it| matches!(it.1, Err(Fault::NotNow(_)))).map(|it| *it.0));
            if lagging.is_empty() {
                return Ok(());
            }
            let names = lagging.iter().take(MAX_NAMED).filter_map(|node| Some(&*map.nodes.get(node)?.info.name));
            let (names, more) =
                (Vec::from_iter(names).join(", "), if lagging.len() > MAX_NAMED { " and others" } else { "" });
            let advice = needed.advice();
            Err(Error::Unavailable(format!("the {news} is recorded, but may not yet hold at {names}{more}. {advice}")))
        };
        // A leader that has died is soon replaced.
        self.retries().run_unexplained(|| ready(check())).await.map(|()| answers)
    }
}
