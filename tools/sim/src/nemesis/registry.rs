//! Registry faults (R8): lost, outdated and duplicate registries, and the rebuilds by which an operator recovers from
//! them.

use std::{sync::Arc, time::Duration};

use gridvault_api::Program;
use gridvault_coordinator::rebuild;
use tokio::time::{sleep, timeout};

use super::Nemesis;
use crate::{
    grid::Grid,
    user::User,
    world::{ProcessFault, Registers, SimRegistry},
};

const STATUS_EVERY: Duration = Duration::from_secs(3);
/// A gateway listens for silent nodes for up to 10 s before it says that data is unavailable.
const STATUS_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Mishaps {
    /// Snapshots of the grid's registry and of stray registries, from various times.
    snapshots: Vec<Registers>,
    stray_coordinators: usize,
    is_watched: bool,
}

impl Nemesis {
    /// Loses the registry and rebuilds it. One rebuild must be enough, so no operator is set to watch the status.
    pub(super) async fn lose_registry(&self) {
        self.keep_snapshot(&self.grid.registry);
        self.grid.lose_registry();
        self.pause().await;
        // Several operators may be at it at once.
        while !try_to_rebuild(&self.operator, &self.grid.registry, self.calm.is_cancelled() && all_run(&self.grid))
            .await
        {
            sleep(Duration::from_secs(1)).await;
        }
    }

    pub(super) async fn restore_old_registry(&self) {
        self.begin_mishap();
        self.pause().await;
        self.keep_snapshot(&self.grid.registry);
        self.grid.restore_registry(self.any_snapshot());
    }

    pub(super) async fn rebuild_carelessly(&self) {
        self.begin_mishap();
        let (grid, dice) = (&self.grid, self.dice());
        let registry = if dice.chance(0.6) { grid.stray_registry(Registers::new()) } else { grid.registry.clone() };
        let interrupted_after = if dice.chance(0.3) { dice.millis(1..=100) } else { Duration::from_secs(60) };
        drop(timeout(interrupted_after, try_to_rebuild(&self.operator, &registry, dice.chance(0.3))).await);
        grid.note_that_orders_may_be_lost();
        self.keep_snapshot(&registry);
    }

    pub(super) async fn run_second_coordinator(&self) {
        self.begin_mishap();
        let (grid, dice, wires) = (&self.grid, self.dice(), &self.grid.world.wires);
        let registry =
            grid.stray_registry(if dice.chance(0.6) { grid.registry.snapshot() } else { self.any_snapshot() });
        let name = {
            let mut mishaps = self.mishaps.lock();
            mishaps.stray_coordinators += 1;
            format!("stray{}", mishaps.stray_coordinators)
        };
        let mut cuts = Vec::new();
        if dice.chance(0.7) {
            let theirs = dice.several(dice.within(1..=grid.nodes().len()), grid.nodes());
            let ours: Vec<_> = grid.nodes().into_iter().filter(|node| !theirs.contains(node)).collect();
            cuts.extend([wires.cut(&grid.coordinators(), &theirs), wires.cut(std::slice::from_ref(&name), &ours)]);
            if dice.chance(0.5) {
                cuts.extend([wires.cut(&theirs, &ours), wires.cut(&ours, &theirs)]);
            }
        }
        let process = grid.start_stray_coordinator(&name, registry.clone());
        self.pause().await;
        cuts.into_iter().for_each(|cut| wires.mend(cut));
        self.pause().await;
        process.strike(ProcessFault::Kill);
        grid.note_that_orders_may_be_lost();
        self.keep_snapshot(&registry);
    }

    /// From the first mishap to the end of the run, an operator rebuilds the registry whenever the status says to.
    fn begin_mishap(&self) {
        self.keep_snapshot(&self.grid.registry);
        if std::mem::replace(&mut self.mishaps.lock().is_watched, true) {
            return;
        }
        let operator = User::new(&self.grid, "watcher", STATUS_TIMEOUT);
        operator.process.clone().spawn(async move {
            let grid = &operator.grid;
            loop {
                sleep(STATUS_EVERY).await;
                if let Ok(Some(ungoverned)) = operator.client.status().await.map(|status| status.ungoverned) {
                    grid.world.mark(&format!("fault: a coordinator governed nothing: {:?}", ungoverned.reason));
                    try_to_rebuild(&operator, &grid.registry, all_run(grid)).await;
                }
            }
        });
    }

    fn keep_snapshot(&self, registry: &SimRegistry) {
        self.mishaps.lock().snapshots.push(registry.snapshot());
    }

    fn any_snapshot(&self) -> Registers {
        self.dice().pick(&self.mishaps.lock().snapshots).cloned().unwrap_or_default()
    }
}

/// Whether every node that still exists is running. If so, an operator may force a rebuild without the others.
fn all_run(grid: &Grid) -> bool {
    grid.nodes().iter().all(|node| grid.gateway(node).is_some() && grid.process(node).is_running())
}

async fn try_to_rebuild(operator: &User, registry: &Arc<SimRegistry>, force: bool) -> bool {
    let User { grid, process, .. } = operator;
    tracing::info!(force, is_stray = !Arc::ptr_eq(registry, &grid.registry), "Rebuild");
    let outcome = rebuild(process.platform(), registry.connect(process), grid.nodes(), force, Program::default()).await;
    grid.note_that_orders_may_be_lost();
    tracing::info!("the rebuild has ended: {:?}", outcome.as_ref().map(|map| map.id()));
    outcome.is_ok()
}
