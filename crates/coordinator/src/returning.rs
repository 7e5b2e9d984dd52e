//! The coordinator's word that a loss stands. Only it knows of every disk that has come back, since the node of such a
//! disk may be in no map yet (R20).

use std::time::Duration;

use gridvault_api::Error;
use gridvault_protocol::{health::is_returning, placement::admit, report::NodeReport};
use gridvault_wire::{Fault, control::ConfirmLoss};

use crate::shared::Shared;

/// A node that gets no heartbeats registers several times in this.
pub const ALL_REGISTER_WITHIN: Duration = Duration::from_secs(1);

pub async fn confirm_loss(shared: &Shared, ConfirmLoss { prefix, holders }: ConfirmLoss) -> Result<(), Fault> {
    if shared.watch.lock().has_just_woken() {
        tokio::time::sleep(ALL_REGISTER_WITHIN).await;
    }
    let (registered, map, governs) = (shared.coordinator.registrations.with_unswept(), shared.map(), shared.governs());
    let watch = shared.watch.lock();
    if !governs || !watch.knows_all(&map) {
        return Err(Fault::NotNow("this coordinator does not govern the grid yet".into()));
    }
    let is_up = |node| watch.reports.contains_key(&node);
    let may_join = |it: &&NodeReport| it.objection(&map).is_none() && admit(&mut (*map).clone(), it, is_up).is_ok();
    let stands = map.supernodes.get(&prefix).is_some_and(|supernode| {
        let is_returning = |report: &&NodeReport| is_returning(report, supernode, &map, is_up);
        supernode.holders().all(|holder| holders.contains(&holder))
            && !watch.reports.values().any(|report| is_returning(&report))
            && !registered.iter().filter(is_returning).any(|report| may_join(&report))
    });
    stands.then_some(()).ok_or_else(|| Error::Unavailable("a disk that has come back is being taken in".into()).into())
}
