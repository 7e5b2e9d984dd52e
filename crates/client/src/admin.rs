//! Getting the grid's status, sending admin commands, and waiting until they have been carried out.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use gridvault_api::{self as api, AdminCommand, AdminReply, Gateway, Serial, Status};
use tokio::time::{sleep, timeout};

use crate::{
    Client, Error, Result,
    session::{ProgressDeadline, Session},
};

/// Each status polls every node, so a long wait backs off from the first pause to the longest.
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const OTHER_GATEWAY_TIMEOUT: Duration = Duration::from_secs(15);

impl Client {
    /// Returns the grid's status. If the gateway may be cut off by a network partition, other gateways are asked too,
    /// and the status with the most nodes up wins.
    pub async fn status(&self) -> Result<Status> {
        let status = Session::new(self).call(|gateway| async move { gateway.view().await }).await?;
        if !status.may_be_cut_off() {
            return Ok(status);
        }
        let (turn, others) = self.gateways.others();
        let ask = async |gateway: Arc<dyn Gateway>| timeout(OTHER_GATEWAY_TIMEOUT, gateway.view()).await.ok()?.ok();
        let (mut opinions, mut best) = (others.into_iter().map(ask).collect::<FuturesUnordered<_>>(), status);
        let weight = |status: &Status| (!status.cannot_tell, status.nodes_up());
        while let Some(opinion) = opinions.next().await {
            if let Some(opinion) = opinion.filter(|opinion| weight(opinion) > weight(&best)) {
                self.gateways.failed(turn);
                best = opinion;
            }
            if !best.may_be_cut_off() {
                break;
            }
        }
        Ok(best)
    }

    pub async fn execute(&self, mut command: AdminCommand) -> Result<AdminReply> {
        // A copy of the request may be delivered late, when the name is another token's.
        if let AdminCommand::RevokeToken { name, serial: serial @ None } = &mut command {
            *serial = Some(self.serial_of(name).await?);
        }
        self.send(&command).await
    }

    async fn send(&self, command: &AdminCommand) -> Result<AdminReply> {
        Session::new(self).call(|gateway| async move { gateway.execute_with_ticket(command.clone()).await }).await
    }

    async fn serial_of(&self, name: &str) -> Result<Serial> {
        let AdminReply::Tokens(tokens) = self.send(&AdminCommand::ListTokens).await? else {
            return Err(Error::Refused(api::Error::Invalid("the grid did not answer with its tokens".into())));
        };
        let serial = tokens.iter().map(|token| &token.grant).find(|grant| grant.name == name).map(|grant| grant.serial);
        serial.ok_or_else(|| Error::Refused(api::Error::NotFound(format!("there is no token named {name}"))))
    }

    /// Polls the status until the command has finished, and returns that status. `watch` is called with every status.
    pub async fn wait_for(&self, admin_reply: &AdminReply, mut watch: impl FnMut(&Status)) -> Result<Status> {
        self.wait_unless(admin_reply, |status| {
            watch(status);
            false
        })
        .await
    }

    /// Like [`Self::wait_for`], but also stops at a status for which `is_hopeless` is true.
    pub async fn wait_unless(
        &self,
        admin_reply: &AdminReply,
        mut is_hopeless: impl FnMut(&Status) -> bool,
    ) -> Result<Status> {
        self.wait_until(admin_reply, |status| is_hopeless(status) || admin_reply.is_done(status)).await
    }

    /// Polls the status until it `is_over`, for as long as the command's work makes progress.
    pub async fn wait_until(
        &self,
        admin_reply: &AdminReply,
        mut is_over: impl FnMut(&Status) -> bool,
    ) -> Result<Status> {
        let mut deadline = ProgressDeadline::new(self.options.timeout, None);
        let mut pause = FIRST_PAUSE;
        loop {
            let status = self.status().await?;
            if is_over(&status) {
                return Ok(status);
            }
            if deadline.has_expired(Some(progress_marks(admin_reply, &status))) {
                let why = status.obstacle.map_or("see `gridvault status`".into(), |obstacle| obstacle.to_string());
                let why = format!("the command is still in effect, but is making no progress; {why}");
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

/// The figures that change while the grid works on a command. While they stand still, the timeout runs.
fn progress_marks(admin_reply: &AdminReply, status: &Status) -> Vec<u64> {
    let collection = &status.collection;
    match admin_reply {
        AdminReply::Done
        | AdminReply::Forgotten(_)
        | AdminReply::Previewed(_)
        | AdminReply::Token(_)
        | AdminReply::Tokens(_)
        | AdminReply::AuditEvents(_) => Vec::new(),
        AdminReply::Domains(_) | AdminReply::Usage(_) | AdminReply::Ticket(_) | AdminReply::WouldAbandon(_) => {
            Vec::new()
        }
        AdminReply::Jobs(_)
        | AdminReply::Steps(_)
        | AdminReply::HasSealed(_)
        | AdminReply::Leaders(_)
        | AdminReply::Sites(_)
        | AdminReply::Ties(_)
        | AdminReply::Fingerprints(_)
        | AdminReply::JobRecords(_)
        | AdminReply::Expectations(_)
        | AdminReply::Upgrade(_)
        | AdminReply::Merged(_) => Vec::new(),
        AdminReply::Level(level) => vec![status.supernodes.iter().filter(|it| it.level >= Some(*level)).count() as u64],
        AdminReply::Collected { epoch } if status.epoch <= *epoch => {
            vec![status.epoch.0, collection.round_results.into(), collection.garbage_bytes, status.pending_bytes]
        }
        // The epoch is left out, because later rounds go on even if this command's compaction is stuck.
        AdminReply::Collected { .. } => vec![collection.compacted.0, collection.garbage_bytes, status.pending_bytes],
        AdminReply::Scrubbed { .. } => {
            // Repair and compaction go first.
            let unscrubbed = status.nodes.iter().map(|node| node.unscrubbed_bytes);
            unscrubbed.chain([status.scrubbed, status.pending_bytes, collection.garbage_bytes]).collect()
        }
        AdminReply::Drained { node } => {
            let draining = status.nodes.iter().filter(|other| other.name == *node);
            draining.flat_map(|node| [node.slots.into(), node.used_bytes]).chain([status.pending_bytes]).collect()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scrub_makes_progress_by_what_it_has_left_to_read_and_not_by_any_read() {
        let marks = |disk_reads, unscrubbed_bytes| {
            let usage = api::Usage { disk_reads, ..Default::default() };
            let nodes = vec![api::NodeStatus { usage, unscrubbed_bytes, ..Default::default() }];
            progress_marks(&AdminReply::Scrubbed { pass: 1 }, &Status { nodes, ..Status::default() })
        };
        assert_eq!(marks(1, 500), marks(2, 500));
        assert_ne!(marks(1, 500), marks(1, 400));
    }
}
