//! Giving the grid an order, and waiting until it has been carried out.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_api::{self as api, AdminCommand, AdminReply, Gateway, Status};
use tokio::time::{sleep, timeout};

use crate::{
    Client, Error, Result,
    session::{ProgressDeadline, Session},
};

/// Each status is a question to every node, so a long wait asks less and less often.
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const OPINION_TIMEOUT: Duration = Duration::from_secs(15);

impl Client {
    /// If the gateway may be cut off, others are asked too, and the one that hears the most nodes is believed.
    pub async fn status(&self) -> Result<Status> {
        let status = Session::new(self).call(|gateway| async move { gateway.view().await }).await?;
        if !status.may_be_cut_off() {
            return Ok(status);
        }
        let (turn, others) = self.gateways.others();
        let ask = async |gateway: Arc<dyn Gateway>| timeout(OPINION_TIMEOUT, gateway.view()).await.ok()?.ok();
        let (mut opinions, mut best) = (others.into_iter().map(ask).collect::<FuturesUnordered<_>>(), status);
        while let Some(opinion) = opinions.next().await {
            if let Some(opinion) = opinion.filter(|opinion| opinion.nodes_up() > best.nodes_up()) {
                self.gateways.failed(turn);
                best = opinion;
            }
            if !best.may_be_cut_off() {
                break;
            }
        }
        Ok(best)
    }

    pub async fn execute(&self, command: AdminCommand) -> Result<AdminReply> {
        let command = &command;
        Session::new(self).call(|gateway| async move { gateway.execute(command.clone()).await }).await
    }

    /// Returns the first status in which the ticket is done, and shows `watch` each one up to it.
    pub async fn wait_for(&self, admin_reply: &AdminReply, mut watch: impl FnMut(&Status)) -> Result<Status> {
        self.wait_unless(admin_reply, |status| {
            watch(status);
            false
        })
        .await
    }

    /// The same, but also returns a status of which `is_hopeless` is true.
    pub async fn wait_unless(
        &self,
        admin_reply: &AdminReply,
        mut is_hopeless: impl FnMut(&Status) -> bool,
    ) -> Result<Status> {
        let mut deadline = ProgressDeadline::new(self.options.timeout, None);
        let mut pause = FIRST_PAUSE;
        loop {
            let status = self.status().await?;
            if is_hopeless(&status) || admin_reply.is_done(&status) {
                return Ok(status);
            }
            if deadline.has_run_out(Some(marks(admin_reply, &status))) {
                let why = status.obstacle.map_or("see `gridvault status`".into(), |obstacle| obstacle.to_string());
                let why = format!("the order stands, but is making no progress; {why}");
                return Err(Error::TimedOut(api::Error::Unavailable(why)));
            }
            if let Some(obstacle) = status.obstacle {
                (self.options.on_wait)(&obstacle, deadline.waited);
            } else if status.coordinator.is_none() {
                (self.options.on_wait)(&api::Obstacle::Coordinator, deadline.waited);
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 5 / 4);
        }
    }
}

/// The figures that move while the grid works on a ticket.
fn marks(admin_reply: &AdminReply, status: &Status) -> Vec<u64> {
    let collection = &status.collection;
    match admin_reply {
        AdminReply::Done
        | AdminReply::Forgotten(_)
        | AdminReply::Previewed(_)
        | AdminReply::Token(_)
        | AdminReply::Tokens(_)
        | AdminReply::AuditEvents(_) => Vec::new(),
        AdminReply::Domains(_) => Vec::new(),
        AdminReply::Collected { epoch } if status.epoch <= *epoch => {
            vec![status.epoch.0, collection.round_results.into(), collection.garbage_bytes, status.pending_bytes]
        }
        // Later rounds come and go whether or not this one's compaction is stuck.
        AdminReply::Collected { .. } => vec![collection.compacted.0, collection.garbage_bytes, status.pending_bytes],
        AdminReply::Scrubbed { .. } => {
            vec![status.scrubbed, status.nodes.iter().map(|node| node.usage.disk_reads).sum()]
        }
        AdminReply::Drained { node } => {
            let draining = status.nodes.iter().filter(|other| other.name == *node);
            draining.flat_map(|node| [node.slots.into(), node.used_bytes]).chain([status.pending_bytes]).collect()
        }
    }
}
