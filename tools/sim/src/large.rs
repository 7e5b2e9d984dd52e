//! A scalability test: takes one grid of any size through backups, failures, growth and garbage collection, and counts
//! the messages of each stage.
//!
//! Random runs find races, and are small so that there can be many. This finds costs that grow with the square of the
//! size.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use gridvault_api::AdminCommand;
use gridvault_protocol::map::{GENERATION, Settings};
use gridvault_wire::{Request, control::*, leader::*, peer::*, round::*};
use tokio::time::{Instant, sleep};
use tracing::level_filters::LevelFilter;

use crate::{
    Check,
    grid::{Grid, Shape},
    rig::Rig,
    run::collect_exactly,
    user::{User, key},
    world::{ProcessFault, Traffic},
};

const TIMEOUT: Duration = Duration::from_secs(60);
const BACKUPS: usize = 16;

/// What one stage took.
#[derive(Debug)]
pub struct Stage {
    pub name: &'static str,
    pub virtual_time: Duration,
    pub maps: u64,
    pub traffic: Traffic,
}

/// Hands each stage to `report` as it ends. Every check of a random run applies.
// Were it generic, each caller would compile a whole run again.
pub fn run_large(
    seed: u64,
    nodes: usize,
    slots_per_node: u32,
    log: LevelFilter,
    report: &mut dyn FnMut(Stage),
) -> Check {
    let settings = Settings { slots_per_node, rebuild_after: Duration::from_secs(2), ..Settings::default() };
    let rig = Rig::new(seed, Shape { nodes, racks: 12, settings, ..Shape::default() }, log);
    rig.run(live(&rig.grid, report))
}

async fn live(grid: &Arc<Grid>, mut report: impl FnMut(Stage)) -> Check {
    let (user, dice) = (User::new(grid, "checker", TIMEOUT), &grid.world.dice);
    let (mut began, mut version) = (Instant::now(), 0);
    let mut end = |name| {
        let now = grid.map().map_or(0, |map| map.version % GENERATION);
        let (virtual_time, traffic) = (began.elapsed(), grid.world.wires.take_traffic());
        report(Stage { name, virtual_time, maps: now - version, traffic });
        (began, version) = (Instant::now(), now);
    };

    user.wait_until_settled().await?;
    end("forming");
    night(grid).await?;
    sleep(Duration::from_secs(22)).await;
    end("a night, and the quiet after it");
    sleep(Duration::from_secs(30)).await;
    end("idle");
    user.roots().await?;
    end("listing");
    user.client.status().await.map_err(|error| error.to_string())?;
    end("status");

    grid.destroy(&dice.pick(grid.nodes()).unwrap_or_default());
    night(grid).await?;
    user.wait_until_settled().await?;
    end("a night while a node dies, and its repair");

    for _ in 0..grid.shape.nodes / 6 {
        grid.add_node();
    }
    let (collect, kills) = (user.carry_out(AdminCommand::Collect { audit: false }), async {
        sleep(Duration::from_secs(3)).await;
        let victims = dice.several(2, grid.nodes());
        victims.iter().for_each(|node| grid.strike(node, ProcessFault::PowerOff));
        night(grid).await?;
        grid.calm();
        Ok(())
    });
    futures::future::try_join(collect, kills).await?;
    user.wait_until_settled().await?;
    end("a night while a sixth more nodes join, two fail, and collection runs");

    for number in (0..BACKUPS).step_by(2) {
        user.client.remove(&key(&format!("machine{number}")), None).await.map_err(|error| error.to_string())?;
    }
    collect_exactly(&user).await?;
    end("collection, with an audit");

    dice.several(3, grid.nodes()).iter().for_each(|node| grid.strike(node, ProcessFault::PowerOff));
    user.restore_all().await?;
    end("restoring all, with three nodes down");
    grid.transcript.check_histories()
}

/// A night's backups: new data from each machine, about one block for each node in all.
async fn night(grid: &Arc<Grid>) -> Check {
    let back_up = async |number| {
        let (name, bytes) = (format!("machine{number}"), 256 * grid.shape.nodes / BACKUPS + 2000);
        let (user, content) = (User::new(grid, &name, TIMEOUT), Bytes::from(grid.world.dice.bytes(bytes)));
        user.back_up(&key(&name), &content).await.map_err(|error| format!("P4: {name} was not backed up: {error}"))
    };
    try_join_all((0..BACKUPS).map(back_up)).await.map(drop)
}

impl Stage {
    /// The calls of one kind, and the bytes in them and in their replies.
    pub fn of<R: Request>(&self) -> (u64, u64) {
        self.traffic.get(&R::KIND).copied().unwrap_or_default()
    }
}

impl std::fmt::Display for Stage {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        writeln!(f, "{}: {:.1?}, {} maps", self.name, self.virtual_time, self.maps)?;
        for (&kind, (calls, bytes)) in &self.traffic {
            writeln!(f, "  {:<14}{calls:>10} calls {:>10} kB", name_of(kind), bytes / 1000)?;
        }
        Ok(())
    }
}

fn name_of(kind: u8) -> String {
    macro_rules! among {
        ($($request:ident)*) => { [$(($request::KIND, stringify!($request))),*] };
    }
    let names = among!(Register Submit Probe Deltas SavedMap Fence Adopt Step Conclude Pull Join Confirm ConfirmAll TakeInventory Fill Sweep Ping List ListConfirmed AskRelease);
    names.iter().find(|(known, _)| *known == kind).map_or(format!("kind {kind}"), |(_, name)| name.to_string())
}
