//! A crowd of readers: a whole site is restored at once, from slow disks, while up to three nodes fail.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::{join, try_join_all};
use gridvault_protocol::{QUORUM, SLOTS};
use tokio::time::sleep;

use crate::{
    Check,
    grid::{Grid, within},
    user::{HEALING_TIME, User, key},
    world::{DiskFault, ProcessFault},
};

/// What all readers restore together. They are many and each reads little, or the other way round.
const TOTAL_BYTES: usize = 600_000;
/// A reader may wait far longer than this for its turn, but never without progress.
const TIMEOUT: Duration = Duration::from_secs(30);

/// P1: however many restore at once, each of them finishes.
pub async fn crowd(grid: &Arc<Grid>, user: &User) -> Check {
    let dice = &grid.world.dice;
    user.wait_until_settled().await?;
    let count = dice.scale(30..=300) as usize;
    let content = Bytes::from(dice.bytes(TOTAL_BYTES / count));
    let root = user.back_up(&key("the crowd's"), &content).await;
    let root = root.map_err(|error| format!("P4: a settled grid took no backup: {error}"))?;

    let slowness = DiskFault::Sluggish(dice.scale(100..=1_500));
    tracing::info!("{count} readers, from disks that are {slowness:?}");
    grid.nodes().iter().flat_map(|node| grid.disks(node)).for_each(|disk| disk.set_fault(Some(slowness)));
    let restore = async |number| {
        let restored = User::new(grid, &format!("reader{number}"), TIMEOUT).restore(&root).await;
        restored.map_err(|error| format!("P1: one of {count} restores at once has failed: {error}"))
    };
    let failures = async {
        for node in dice.several(dice.within(0..=SLOTS - QUORUM), grid.nodes()) {
            sleep(dice.millis(1..=3_000)).await;
            let fault = dice.pick([ProcessFault::Kill, ProcessFault::PowerOff, ProcessFault::Freeze]);
            fault.into_iter().for_each(|fault| grid.strike(&node, fault));
        }
    };
    let restores = within(2 * HEALING_TIME, "a crowd of restores", try_join_all((0..count).map(restore)));
    join(restores, failures).await.0?;
    grid.calm();
    Ok(())
}
