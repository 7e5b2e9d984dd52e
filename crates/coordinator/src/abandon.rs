//! `supernode abandon` (R22): asks the disks that are left what the supernode had, and then has the map start it again.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use gridvault_api::{AdminReply, Error, Serial};
use gridvault_protocol::{
    map::{Holder, Map, Slot, Term},
    placement::{self, NotAbandoned, Remains},
    prefix::Prefix,
};
use gridvault_wire::{Fault, ask, peer::Salvage};
use tokio::{sync::watch, time::Instant};

use crate::{admin_commands::Answer, lost_jobs, schedule::Schedule, shared::Shared, watch::Watch};

/// For a disk to read a supernode's roots.
const READ_TIMEOUT: Duration = Duration::from_secs(120);
/// For how long what the disks have said serves the retries of a command.
const FINDINGS_LAST: Duration = Duration::from_secs(10);

type Findings = Result<Option<Arc<Remains>>, Error>;

/// The one reading of logs that is under way, or whose findings no command has taken yet.
#[derive(Default)]
pub struct Salvaging(Option<Reading>);

struct Reading {
    of: (Prefix, Term),
    /// It is for no mere preview, and so puts the jobs in the registry.
    saves_jobs: bool,
    findings: watch::Receiver<Option<(Findings, Instant)>>,
}

/// A command about one supernode. Without a `term` it is a preview.
pub struct Order<'a> {
    pub prefix: &'a str,
    pub term: Option<u64>,
    pub caller: Option<Serial>,
}

impl Salvaging {
    /// Applies the order to the draft. `None` if it has to wait.
    pub fn carry_out(&mut self, shared: &Arc<Shared>, map: &mut Map, watch: &Watch, order: Order) -> Option<Answer> {
        let Order { prefix, term, caller } = order;
        let refused = |why: NotAbandoned| Some(Err(Error::Invalid(why.to_string())));
        let mut done = map.abandonments.all().iter().filter(|it| it.prefix.to_string() == prefix);
        if term.is_some_and(|term| done.any(|it| it.term.life() > Term(term).life())) {
            return Some(Ok(AdminReply::Collected { epoch: map.collection.requested }));
        }
        let health_view = watch.health_view(map);
        let old = match placement::stopped_supernode(map, &health_view, prefix, None) {
            Ok(old) if term.is_none_or(|term| term == old.term.0) => (old.prefix, old.term),
            Ok(_) => return Some(Err(Error::Invalid("that supernode has gone on since the preview".into()))),
            Err(why) => return refused(why),
        };
        // R8: terms are numbered by the generation, so this coordinator must have begun its own.
        if map.lineage.author != shared.author {
            return None;
        }
        let remains = match self.take_findings(shared, old, term.is_some())? {
            Ok(remains) => remains,
            Err(error) => return Some(Err(error)),
        };
        let (mut next, now_ms) =
            (map.clone(), map.time.beside(shared.coordinator.platform.host.wall_clock_ms()).latest_ms());
        match placement::abandon(&mut next, &health_view, prefix, remains.as_deref(), caller, now_ms) {
            Err(why) => refused(why),
            Ok(cost) if term.is_none() => Some(Ok(AdminReply::WouldAbandon(cost))),
            Ok(_) if !watch.has_quorum(&next, &next.supernodes[&old.0]) => None,
            Ok(cost) => {
                tracing::warn!(prefix = ?old.0, missing = ?cost.missing, "abandoning a supernode");
                gridvault_protocol::mark("an abandoned supernode");
                *map = next;
                Some(Ok(Schedule::request_collection(map, false)))
            }
        }
    }

    /// `None` while the logs are being read.
    fn take_findings(&mut self, shared: &Arc<Shared>, of: (Prefix, Term), saves_jobs: bool) -> Option<Findings> {
        if let Some(reading) = &self.0 {
            let (findings, at) = reading.findings.borrow().clone()?;
            if self.0.take().is_some_and(|it| (it.of, it.saves_jobs) == (of, saves_jobs))
                && at.elapsed() < FINDINGS_LAST
            {
                return Some(findings);
            }
        }
        let ((done, findings), task_shared) = (watch::channel(None), shared.clone());
        shared.spawn(async move {
            let findings = longest_log(&task_shared, of).await;
            if saves_jobs && let Ok(Some(remains)) = &findings {
                lost_jobs::save(&task_shared, (of.0, of.1.life()), remains).await;
            }
            _ = done.send(Some((findings, Instant::now())));
        });
        self.0 = Some(Reading { of, saves_jobs, findings });
        None
    }
}

/// Fails if a node that is up does not answer, since the tokens that only its log has would be revoked.
async fn longest_log(shared: &Shared, (prefix, term): (Prefix, Term)) -> Findings {
    let map = shared.map();
    let slots =
        map.overlapping(prefix).flat_map(|it| it.slots.iter().chain(it.predecessor.iter().flat_map(|it| &it.slots)));
    let is_up = |holder: &Holder| shared.watch.lock().reports.contains_key(&holder.node);
    let salvage = async |holder: Holder| {
        let Some(member) = map.nodes.get(&holder.node) else { return Ok(None) };
        let request = Salvage { holder, prefix, life: term.life() };
        let asked = ask(shared.network(), &member.info.peer_endpoint, &request, READ_TIMEOUT);
        match shared.unless_down(holder.node, asked).await {
            Ok(remains) => Ok(remains),
            // The node lacks that disk, or cannot read it.
            Err(Fault::Misdirected | Fault::Disk(_)) => Ok(None),
            Err(fault) => Err(Error::Unavailable(format!(
                "{} does not say what its log has: {fault}. If that lasts, stop the node",
                member.info.name
            ))),
        }
    };
    let holders = BTreeSet::from_iter(slots.flat_map(Slot::holders).filter(is_up));
    let logs = join_all(holders.into_iter().map(salvage)).await.into_iter().collect::<Result<Vec<_>, _>>()?;
    Ok(logs.into_iter().flatten().max_by_key(|remains| remains.last).map(Arc::new))
}
