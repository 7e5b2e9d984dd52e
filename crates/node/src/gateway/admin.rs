//! The operator's calls.

use std::{collections::BTreeMap, time::Duration};

use async_trait::async_trait;
use futures::future::join_all;
use gridvault_api::{AdminApi, Error, Order, Result, Status, Ticket};
use gridvault_protocol::{
    map::{Map, NodeId},
    report::NodeReport,
};
use gridvault_wire::control::Probe;

use super::{Gateway, route::Retries};

const PROBE_PATIENCE: Duration = Duration::from_secs(1);

#[async_trait]
impl AdminApi for Gateway {
    async fn status(&self) -> Result<Status> {
        Retries::new(&self.context).run(|| self.status_once()).await
    }

    async fn order(&self, order: Order) -> Result<Ticket> {
        self.obey(order).await
    }
}

impl Gateway {
    async fn status_once(&self) -> Result<Status> {
        let asked = self.context.map()?;
        let reports: BTreeMap<_, _> =
            join_all(asked.nodes.keys().map(|node| self.probe(&asked, *node))).await.into_iter().flatten().collect();
        // Reports are judged by the map that they were made under, or a newer one.
        let newest = reports.values().filter_map(|report| report.map).map(|(_, version)| version).max().unwrap_or(0);
        let newer = tokio::time::timeout(PROBE_PATIENCE, self.context.map_where(|map| map.version >= newest));
        // One that came while a silent node was awaited would make all the others seem to lag. It counts only if it has
        // changed a supernode, since that may have given a slot to the silent one.
        let stands = asked.version >= newest && self.context.map()?.supernodes == asked.supernodes;
        let map = if stands { Some(asked.clone()) } else { newer.await.ok() };
        let map = map.filter(|map| map.nodes.keys().eq(asked.nodes.keys()));
        let map = map.ok_or_else(|| Error::Unavailable("this node's map is out of date".into()))?;
        Ok(self.context.host.compute(move || gridvault_protocol::status::status(&map, &reports)).await)
    }

    async fn probe(&self, map: &Map, node: NodeId) -> Option<(NodeId, NodeReport)> {
        let report = self.context.ask(node, &Probe::default(), PROBE_PATIENCE).await.ok()?;
        // Another process may have been given a dead node's port.
        let same_grid = report.map.is_none_or(|(grid, _)| grid == map.grid);
        (same_grid && report.card.name == map.nodes.get(&node)?.card.name).then_some((node, report))
    }
}
