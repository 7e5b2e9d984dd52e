//! The operator's calls.

use std::{collections::BTreeMap, time::Duration};

use async_trait::async_trait;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use gridvault_api::{AdminApi, Error, Order, Result, Status, Ticket};
use gridvault_protocol::{
    map::{Map, NodeId},
    report::NodeReport,
};
use gridvault_wire::{
    Fault,
    control::{Probe, Submit},
};

use super::{Gateway, route::Retries};

const PROBE_PATIENCE: Duration = Duration::from_secs(1);
const ORDER_PATIENCE: Duration = Duration::from_secs(5);

#[async_trait]
impl AdminApi for Gateway {
    async fn status(&self) -> Result<Status> {
        Retries::new(&self.context).run(|| self.status_once()).await
    }

    async fn order(&self, order: Order) -> Result<Ticket> {
        let request = Submit(order);
        let mut answers = FuturesUnordered::new();
        for coordinator in &self.coordinators {
            answers.push(gridvault_wire::ask(&*self.context.network, coordinator, &request, ORDER_PATIENCE));
        }
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(ticket) => return Ok(ticket),
                Err(Fault::Refused(error)) => return Err(error),
                Err(_) => {}
            }
        }
        Err(Error::Unavailable("no coordinator is active".into()))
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
