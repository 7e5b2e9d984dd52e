//! Crash points: faults that wait for a step of some protocol, and hit the process that takes it.

use gridvault_wire::{
    Request,
    leader::AskRelease,
    peer::{Append, Checkpointing, Compare, CopyFragments, Fill, Join, ReadLog, ReadRun, Sweep},
};
use tokio::time::sleep;

use super::Nemesis;
use crate::world::{DiskFault, Leg, ProcessFault, Step};

/// The steps of a split or a move, and of the rewrites and releases that follow.
pub fn growth_steps() -> Vec<Step> {
    let kinds = [
        Join::KIND,
        Compare::KIND,
        ReadLog::KIND,
        ReadRun::KIND,
        Append::KIND,
        Fill::KIND,
        CopyFragments::KIND,
        Sweep::KIND,
        AskRelease::KIND,
    ];
    let marks = ["a term that is handed over", "a rewritten container", "a released container"];
    let mut steps = vec![Step::Swapped, Step::Disk("rename"), Step::Disk("remove")];
    steps.extend(kinds.into_iter().flat_map(|kind| [Step::Sent(kind), Step::Handled(kind)]));
    steps.extend(marks.map(|mark| Step::Mark(mark.into())));
    steps
}

impl Nemesis {
    pub(super) async fn strike_at_any_step(&self) {
        let fault = self.any_process_fault();
        if let Some(victim) = self.ambush(fault).await {
            self.strike(&[victim], fault).await;
        }
    }

    pub(super) async fn black_out_at_any_step(&self) {
        if self.ambush(ProcessFault::PowerOff).await.is_some() {
            self.strike(&self.grid.machines(), ProcessFault::PowerOff).await;
        }
    }

    pub(super) async fn strike_while_growing(&self) {
        let (grid, dice) = (&self.grid, self.dice());
        let fault = self.any_process_fault();
        if let Some(victim) = self.ambush_at(dice.several(1, growth_steps()), 4, fault).await {
            let everyone = fault == ProcessFault::PowerOff && dice.chance(0.3);
            self.strike(&if everyone { grid.machines() } else { vec![victim] }, fault).await;
        }
    }

    pub(super) async fn hold_checkpoints(&self) {
        let (grid, dice) = (&self.grid, self.dice());
        grid.world.wires.hold(Leg::Request, |_, request| request.get(1) == Some(&Checkpointing::KIND));
        self.pause().await;
        grid.world.wires.let_go();
        let fault = if dice.chance(0.5) { ProcessFault::Kill } else { ProcessFault::PowerOff };
        let step =
            if dice.chance(0.7) { Step::Mark("a trim that leaves a long log".into()) } else { Step::Disk("rename") };
        if let Some(victim) = self.ambush_at(vec![step], 12, fault).await {
            self.strike(&if dice.chance(0.5) { grid.machines() } else { vec![victim] }, fault).await;
        }
    }

    pub(super) async fn tear_direct_writes(&self) {
        let (grid, dice) = (&self.grid, self.dice());
        let disks: Vec<_> = grid.nodes().iter().flat_map(|node| grid.disks(node)).collect();
        let turn = |from, to| disks.iter().filter(|it| it.fault() == from).for_each(|it| it.set_fault(to));
        turn(None, Some(DiskFault::Quick));
        for _ in 0..3 {
            self.calm.run_until_cancelled(sleep(dice.millis(500..=2_000))).await;
            if let Some(victim) = self.ambush_at(vec![Step::Disk("direct_write")], 64, ProcessFault::PowerOff).await {
                let everyone = dice.chance(0.3);
                self.strike(&if everyone { grid.machines() } else { vec![victim] }, ProcessFault::PowerOff).await;
            }
        }
        turn(Some(DiskFault::Quick), None);
    }

    async fn ambush(&self, fault: ProcessFault) -> Option<String> {
        let (world, dice) = (&self.grid.world, self.dice());
        let mut steps = world.steps_seen();
        // A step that is taken only once in a run has to be expected before it is seen.
        steps.extend((0..4).map(|_| Step::Handled(dice.within(1..64))));
        self.ambush_at(dice.several(3, steps), 16, fault).await
    }

    /// Waits until one of `steps` is taken, skipping fewer than `first` occurrences, and strikes the process that took
    /// it.
    async fn ambush_at(&self, steps: Vec<Step>, first: u64, fault: ProcessFault) -> Option<String> {
        let (world, dice) = (&self.grid.world, self.dice());
        let mut traps: Vec<_> =
            steps.into_iter().map(|step| world.ambush(step, dice.scale(1..=first) - 1, fault)).collect();
        let sprung = self.spent.run_until_cancelled(futures::future::select_all(traps.iter_mut())).await;
        let victim = sprung.and_then(|(victim, ..)| victim.ok());
        let others = traps.iter_mut().filter_map(|trap| trap.try_recv().ok());
        others.for_each(|other| {
            self.grid.strike(&other.name, fault);
            self.grid.revive(&other.name);
        });
        victim.inspect(|_| self.inspect()).map(|victim| victim.name.clone())
    }
}
