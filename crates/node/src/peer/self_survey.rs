//! A peer's side of a [self-survey](gridvault_protocol::self_survey). It loads a supernode's whole index, which can take
//! longer than anybody waits. So a disk does one at a time, and keeps the outcome for the next request.

use std::{collections::BTreeMap, io, sync::Arc};

use gridvault_api::Parity;
use gridvault_protocol::{
    frame::Corrupt,
    manifest::ContainerId,
    map::Position,
    prefix::Prefix,
    self_survey::fragments_to_verify,
    state::State,
    survey::{DiskState, Held},
};
use gridvault_wire::{
    Fault,
    peer::{Shard, SurveyItself, TakeInventory},
};

use super::{
    Peer, STALL_TIMEOUT,
    fragments::has_fragments,
    log::{Log, run_reader},
};
use crate::store::Volume;

/// The last outcome for each slot of a supernode.
pub(super) type Outcomes = Arc<tokio::sync::Mutex<BTreeMap<(Prefix, u8), Outcome>>>;

pub(super) struct Outcome {
    last: Position,
    files: BTreeMap<ContainerId, Held>,
    has_passed: bool,
}

impl Peer {
    pub async fn survey_itself(&self, SurveyItself(shard): SurveyItself) -> Result<Option<Position>, Fault> {
        let turn = tokio::time::timeout(STALL_TIMEOUT, self.self_surveys.clone().lock_owned()).await;
        let mut outcomes = turn.map_err(|_| Fault::Queued { has_moved: false })?;
        let logs = self.replicas.lineage(shard.prefix).into_iter().map(|replica| (replica.chain, replica.log()));
        let Some((chain, log)) = logs.max_by_key(|(_, log)| log.last()) else { return Ok(None) };
        let inventory = self.inventory.take_inventory(TakeInventory(shard)).await?;
        if inventory.disk != DiskState::Working {
            return Ok(None);
        }
        let (slot, last, files) = ((shard.prefix, shard.slot), log.last(), inventory.containers);
        if let Some(outcome) = outcomes.get(&slot).filter(|it| it.last == last && it.files == files) {
            return Ok(outcome.has_passed.then_some(last));
        }
        let survey = move |volume: &Volume| {
            // A log that cannot be read is no evidence, and no reason to fail the disk.
            let Ok(has_passed) = passes(volume, shard, chain, &log, &files) else { return Ok(None) };
            outcomes.insert(slot, Outcome { last, files, has_passed });
            Ok(has_passed.then_some(last))
        };
        self.store.run(survey).await
    }
}

fn passes(
    volume: &Volume,
    shard: Shard,
    chain: Prefix,
    log: &Log,
    files: &BTreeMap<ContainerId, Held>,
) -> io::Result<bool> {
    let needs_nine = |state: &State| state.clone().narrowed(shard.prefix).index.weakest_parity() == Some(Parity::Three);
    let base = log.base.as_ref().map(|base| base.load(&run_reader(volume, chain))).transpose()?;
    // The last batch may yet be voided, and may be the one that converts the last blocks.
    let certain = log.through(log.latest().nth(1).unwrap_or(log.last())).ok_or(Corrupt)?;
    let before = certain.replay(volume, chain, base.unwrap_or_default())?;
    let state = log.replay(volume, chain, before.clone())?.narrowed(shard.prefix);
    let unproven = if needs_nine(&before) || needs_nine(&state) { None } else { fragments_to_verify(&state, files) };
    Ok(unproven.is_some_and(|unproven| !has_fragments(volume, shard.prefix, shard.slot, &unproven).contains(&false)))
}
