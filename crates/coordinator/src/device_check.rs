//! Fresh evidence for `node forget` (R20): which disks answer a read of their devices now, and which supernodes
//! can do with eight disks.
//!
//! Reports and surveys come from memory, so a drive that has died, hangs or was emptied looks sound until it is used.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::{join, join_all};
use gridvault_api::Parity;
use gridvault_protocol::{
    map::{Holder, Map, Mount, Supernode},
    placement::HealthView,
    prefix::Prefix,
    self_survey,
};
use gridvault_wire::{
    Fault, ask,
    peer::{Attest, Shard, SurveyItself},
};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use crate::shared::Shared;

/// It leaves time for the map to spread within a gateway's timeout. A disk that takes longer just does not count.
const TIMEOUT: Duration = Duration::from_secs(2);

pub struct DeviceCheck {
    pub began: Instant,
    answered: BTreeSet<(Holder, Mount)>,
    /// The supernodes that have passed a [`self_survey`], each with the holders that it rests on.
    self_surveyed: Vec<(Prefix, Vec<Holder>)>,
    /// Some holder is still at its self-survey, so a later check may do better.
    pub is_incomplete: bool,
}

impl DeviceCheck {
    /// Asks every disk that is thought to work, in the background.
    pub fn start(shared: &Arc<Shared>) -> oneshot::Receiver<Self> {
        let ((done, outcome), task_shared) = (oneshot::channel(), shared.clone());
        shared.spawn(async move { _ = done.send(Self::run(&task_shared).await) });
        outcome
    }

    async fn run(shared: &Shared) -> Self {
        let (began, map) = (Instant::now(), shared.map());
        let health_view = shared.snapshot().health_view(&map);
        let attest = async |holder: Holder| {
            let endpoint = &map.nodes.get(&holder.node)?.info.peer_endpoint;
            let request = Attest { holder, terms: Vec::new() };
            let attestation = shared.unless_down(holder.node, ask(shared.network(), endpoint, &request, TIMEOUT)).await;
            Some((holder, attestation.ok()?.mount))
        };
        let disks = Vec::from_iter(health_view.working_disks().map(|(holder, _)| holder));
        let in_doubt = map.supernodes.values().filter(|it| health_view.needs_a_self_survey(&map, it));
        let in_doubt = Vec::from_iter(in_doubt);
        let surveys = join_all(in_doubt.iter().map(|supernode| {
            let takes_writes = health_view.is_open(supernode) && health_view.all_serve(&supernode.slots);
            have_holders_survey(shared, &map, supernode, takes_writes)
        }));
        let (answered, surveys) = join(join_all(disks.into_iter().map(attest)), surveys).await;
        // A holder that was between two terms had nothing to show.
        let later_map = shared.map();
        let later_view = shared.snapshot().health_view(&later_map);
        let has_moved_on = |now: &Supernode| {
            let before = map.supernodes.get(&now.prefix).map(|it| (it.term, health_view.is_open(it)));
            before != Some((now.term, later_view.is_open(now)))
        };
        let mut outcomes = BTreeMap::from_iter(in_doubt.iter().map(|it| it.prefix).zip(surveys));
        for now in later_map.supernodes.values().filter(|it| has_moved_on(it)) {
            let has_passed = matches!(outcomes.get(&now.prefix), Some(Ok(Some(_))));
            if !has_passed && later_view.needs_a_self_survey(&later_map, now) {
                outcomes.insert(now.prefix, Err(StillAtWork));
            } else if !has_passed {
                outcomes.remove(&now.prefix);
            }
        }
        let surveys = Vec::from_iter(outcomes.into_values());
        Self {
            began,
            answered: answered.into_iter().flatten().collect(),
            is_incomplete: surveys.iter().any(Result::is_err) && !surveys.iter().any(|it| matches!(it, Ok(None))),
            self_surveyed: surveys.into_iter().flatten().flatten().collect(),
        }
    }

    /// Marks the disks that have not answered under their present mounts, and the supernodes that have passed.
    pub fn annotate(&self, health_view: &mut HealthView) {
        health_view.mark_unresponsive(|holder, disk| !self.answered.contains(&(holder, disk.mount)));
        self.self_surveyed.iter().for_each(|(prefix, owners)| health_view.note_self_survey(*prefix, owners));
    }
}

struct StillAtWork;

/// Gives the holders that have passed, if those are enough.
async fn have_holders_survey(
    shared: &Shared,
    map: &Map,
    supernode: &Supernode,
    takes_writes: bool,
) -> Result<Option<(Prefix, Vec<Holder>)>, StillAtWork> {
    let survey = async |shard @ Shard { holder, .. }: Shard| {
        let endpoint = &map.nodes.get(&holder.node).ok_or(Fault::Misdirected)?.info.peer_endpoint;
        let request = SurveyItself(shard);
        let asked = shared.unless_down(holder.node, ask(shared.network(), endpoint, &request, Duration::MAX));
        let end = timeout(TIMEOUT, asked).await.unwrap_or(Err(Fault::Queued { has_moved: false }))?;
        Ok(end.map(|end| (holder, (shard.slot, end))))
    };
    // A previous owner has all that its slot should, if the term that replaces it has never opened.
    let holders = Shard::all_of(supernode).filter(|it| !map.is_forgotten(it.holder));
    let answers = join_all(holders.map(survey)).await;
    let is_at_work = answers.iter().any(|answer| matches!(answer, Err(Fault::Queued { .. })));
    let (passed, ends): (Vec<_>, Vec<_>) = answers.into_iter().flatten().flatten().unzip();
    // The holders read their logs at different moments. While those grow, one that seems to be behind need not be.
    let slots = BTreeSet::from_iter(ends.iter().map(|(slot, _)| slot));
    let is_overtaken = takes_writes && slots.len() >= Parity::Four.data_fragments();
    match self_survey::are_enough(supernode, shared.watch.lock().acknowledged.of(supernode.prefix), &ends) {
        true => Ok(Some((supernode.prefix, passed))),
        false if is_at_work || is_overtaken => Err(StillAtWork),
        false => Ok(None),
    }
}
