//! What happens to the grid during the night.

use std::{sync::Arc, time::Duration};

use gridvault_api::{AdminCommand, Grant};
use gridvault_sim::world::{Process, ProcessFault};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    args::{Event, Timed},
    grid::{Grid, node_name},
};

pub fn begin(grid: &Arc<Grid>, start: Instant) {
    for Timed { event, second } in grid.args.events.iter().copied() {
        let grid = grid.clone();
        tokio::spawn(async move {
            sleep_until(start + Duration::from_secs(second)).await;
            happen(&grid, event).await;
        });
    }
    if grid.args.stolen > 0.0 {
        for (number, (process, _)) in grid.nodes.lock().values().enumerate() {
            let share = grid.args.stolen * if number % 10 == 0 { 3.0 } else { 1.0 };
            // The end of a spell must not end the node's freeze.
            let is_last = number + 1 == grid.args.shape.nodes;
            let freezes = grid.args.time_of(Event::Freeze).filter(|_| is_last).map(|after| start + after);
            let until = freezes.unwrap_or(start + Duration::from_secs(1 << 20));
            tokio::spawn(steal_time(process.clone(), share, until));
        }
    }
}

/// The bad nodes are the last four, as in `night-apart`.
async fn happen(grid: &Arc<Grid>, event: Event) {
    let nodes = grid.args.shape.nodes;
    let node = |back: usize| grid.nodes.lock()[&node_name(nodes - back)].0.clone();
    match event {
        Event::Gc => {
            if let Err(error) = grid.client(&Grant::founder()).execute(AdminCommand::Collect { audit: false }).await {
                println!("gc failed: {error}");
            }
        }
        Event::Starve => [4, 3].into_iter().for_each(|back| node(back).starve(400)),
        Event::Kill => node(2).strike(ProcessFault::Kill),
        Event::Freeze => node(1).strike(ProcessFault::Freeze),
        Event::Grow => (nodes..nodes * 7 / 6).for_each(|number| grid.start_node(number, &grid.add_disks(number))),
        // These belong to the clients' timetable.
        Event::Crowd | Event::Surge | Event::Calm => {}
    }
}

async fn steal_time(process: Arc<Process>, share: f64, until: Instant) {
    loop {
        let (dice, running_per_stolen) = (&process.world.dice, (1.0 / share - 1.0).max(0.0));
        let spell = dice.millis(20..=200);
        sleep(spell.mul_f64(running_per_stolen * dice.within(0.0..2.0))).await;
        if Instant::now() + spell >= until {
            return;
        }
        process.strike(ProcessFault::Freeze);
        sleep(spell).await;
        process.resume();
    }
}
