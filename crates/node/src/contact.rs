//! What a node does while it gets no heartbeats: it registers with the coordinators, and gossips with other nodes for a
//! newer map.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use gridvault_protocol::{detector::timeouts::SILENT, map::NodeId};
use gridvault_wire::control::{Register, SavedMap};
use tokio::time::Instant;

use crate::Node;

const REGISTER_EVERY: Duration = Duration::from_millis(250);
const WARN_EVERY: Duration = Duration::from_secs(30);
const GOSSIP_WITH: usize = 2;

impl Node {
    /// Meanwhile the coordinators are told which folders the node waits for, so that the status can name them.
    pub(crate) async fn until_a_disk_is_mounted(&self) {
        let tell = async {
            loop {
                self.coordinators.ask_all(&Register(self.report()), SILENT).await;
                tokio::time::sleep(REGISTER_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            () = self.disk_mounted.notified() => {}
            () = tell => {}
        }
    }

    pub(crate) async fn stay_registered(self: Arc<Self>) {
        let mut warned_at: Option<Instant> = None;
        loop {
            self.coordinators.until_lost().await;
            self.rpc.set_suspects(&[]);
            // Heartbeats would begin these, and the next status needs their outcomes.
            self.begin_test_reads();
            let answers = self.coordinators.ask_all(&Register(self.report()), SILENT).await;
            for answer in &answers {
                if let Err(gridvault_wire::Fault::Level(unspoken)) = answer {
                    _ = self.coordinators.unspoken.set(*unspoken);
                }
            }
            let ungoverned = answers.iter().flatten().flatten().next().filter(|_| self.coordinators.active().is_none());
            let before = self.coordinators.note_ungoverned(ungoverned);
            if let Some(ungoverned) = ungoverned.filter(|now| before.as_ref() != Some(now)) {
                tracing::warn!("{}", ungoverned.advice);
            }
            // Without this warning, a wrong address, certificate or version would be reported nowhere.
            let is_refused = answers.iter().any(|answer| matches!(answer, Err(gridvault_wire::Fault::Refused(_))));
            *self.coordinators.is_refused.lock() = is_refused;
            if (is_refused || answers.iter().all(Result::is_err))
                && warned_at.is_none_or(|at| at.elapsed() > WARN_EVERY)
            {
                warned_at = Some(Instant::now());
                for (coordinator, fault) in self
                    .config
                    .coordinators
                    .iter()
                    .zip(answers)
                    .filter_map(|(name, answer)| Some((name, answer.err()?)))
                {
                    tracing::warn!(coordinator, "cannot register: {fault}");
                }
            }
            tokio::time::sleep(REGISTER_EVERY).await;
        }
    }

    /// Without a coordinator, nodes ask each other for the newest map. The last coordinator may have died after
    /// telling only some nodes of a new term, and that supernode would otherwise keep waiting for the rest.
    pub(crate) async fn gossip(self: Arc<Self>) {
        loop {
            self.map.newer_than(0).await;
            self.coordinators.until_lost().await;
            let map = self.map.newer_than(0).await;
            let pick = |_| map.nodes.keys().nth(self.host.random() as usize % map.nodes.len().max(1));
            let request = SavedMap { asker: self.map.acceptor() };
            let ask = async |node: &NodeId| {
                if let Ok(Some(newer)) = self.rpc.ask(*node, &request, SILENT).await {
                    gridvault_protocol::mark("a map that came from another node");
                    self.map.offer(newer);
                }
            };
            let asked: Vec<_> = (0..GOSSIP_WITH).filter_map(pick).map(ask).collect();
            futures::future::join(join_all(asked), tokio::time::sleep(REGISTER_EVERY)).await;
        }
    }
}
