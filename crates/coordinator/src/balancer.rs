//! Runs the rebalancing planner off the main loop. Planning for a grid that has just grown is slow, and must not delay
//! a failover.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridvault_protocol::{
    map::Map,
    placement::{self, HealthView, Plan, PlannedChange},
    prefix::Prefix,
};
use tokio::{
    sync::oneshot::{self, error::TryRecvError},
    time::Instant,
};

use crate::shared::Shared;

/// The wait after a node joins. Nodes tend to arrive together, and slots should move only once.
const AFTER_JOIN: Duration = Duration::from_secs(2);
const EVERY: Duration = Duration::from_millis(300);
/// A plan looks at every slot, so in a large grid they are further apart.
const PAUSE_PER_SUPERNODE: Duration = Duration::from_micros(250);

pub struct Balancer {
    next_at: Instant,
    /// The plan being computed, with the map that it is based on.
    plan: Option<(Arc<Map>, oneshot::Receiver<Plan>)>,
}

impl Balancer {
    pub fn new() -> Self {
        Self { next_at: Instant::now(), plan: None }
    }

    pub fn members_changed(&mut self) {
        self.next_at = Instant::now() + AFTER_JOIN;
    }

    /// If a plan has just finished, returns its changes for the supernodes whose terms have not changed since.
    /// Otherwise starts the next plan.
    ///
    /// It never does both at once, since the next plan must see the effect of these changes.
    pub fn planned_changes(
        &mut self,
        shared: &Arc<Shared>,
        map: &Arc<Map>,
        health_view: &HealthView,
    ) -> BTreeMap<Prefix, PlannedChange> {
        let mut planned_changes = BTreeMap::new();
        let Some((planned, mut plan)) = self.plan.take() else {
            self.begin(shared, map, health_view);
            return planned_changes;
        };
        match plan.try_recv() {
            Err(TryRecvError::Empty) => self.plan = Some((planned, plan)),
            Ok(plan) if planned.nodes == map.nodes && !plan.is_empty() => {
                let term = |map: &Map, prefix: &Prefix| map.supernodes.get(prefix).map(|supernode| supernode.term);
                planned_changes = plan.planned_changes(map, health_view);
                planned_changes.retain(|prefix, _| term(&planned, prefix) == term(map, prefix));
            }
            Ok(_) | Err(TryRecvError::Closed) => self.begin(shared, map, health_view),
        }
        planned_changes
    }

    fn begin(&mut self, shared: &Arc<Shared>, map: &Arc<Map>, health_view: &HealthView) {
        if Instant::now() < self.next_at {
            return;
        }
        let (done, plan) = oneshot::channel();
        let pause = EVERY.max(PAUSE_PER_SUPERNODE * map.supernodes.len() as u32);
        (self.next_at, self.plan) = (Instant::now() + pause, Some((map.clone(), plan)));
        let (woken, map, health_view) = (shared.clone(), map.clone(), health_view.clone());
        shared.coordinator.platform.host.compute_boxed(Box::new(move || {
            let plan = placement::plan(&map, &health_view);
            let is_news = !plan.is_empty();
            if done.send(plan).is_ok() && is_news {
                woken.wake.notify_one();
            }
        }));
    }
}
