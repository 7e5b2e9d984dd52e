//! Backups of data that the grid has already, during an outage beyond P1 that spares the leader. Such a backup writes
//! next to nothing, so no failed write stops it, and some are open before the outage. A backup that asks to commit during
//! the outage may be refused, but once acknowledged it must be readable at once.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    future::{BoxFuture, join, join_all},
    stream,
};
use gridvault_api::Key;
use gridvault_client::{LastCheck, PutOptions};
use gridvault_protocol::{QUORUM, SLOTS, map::Slot};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    Check,
    grid::Grid,
    nights::first_night,
    outage::wait_for_all_nodes,
    user::{User, key},
    world::{DiskFault, ProcessFault},
};

/// Checks R6 and R10, that a writer relies on no block that is out of reach. `checker` must have a long timeout.
pub async fn back_up_old_data_in_an_outage(grid: &Arc<Grid>, checker: &User) -> Check {
    let dice = &grid.world.dice;
    // With spare nodes, the other supernodes can still take roots.
    for _ in grid.nodes().len()..dice.within(16..=18) {
        grid.add_node();
    }
    wait_for_all_nodes(grid, checker).await?;
    checker.wait_until_settled().await?;
    let (mut backups, mut leaves) = (Vec::new(), Vec::new());
    for content in [dice.bytes(100).into(), dice.bytes(1500).into(), first_night(dice)] {
        let name = format!("old data of {} bytes", content.len());
        let root = checker.back_up(&key(&name), &content).await;
        let root = root.map_err(|error| format!("P4: a settled grid took no backup: {error}"))?;
        leaves.push(grid.transcript.first_leaf(root.address));
        backups.extend([&name, &format!("copy of {name}")].map(|name| (key(name), content.clone())));
    }
    checker.wait_until_settled().await?;

    let map = grid.map().ok_or("there is no map")?;
    let supernode = dice.pick(leaves).and_then(|leaf| map.supernode_of(&leaf)).ok_or("a leaf has no supernode")?;
    let name = |slot: &Slot| map.nodes[&slot.owner.node].info.name.clone();
    let followers = supernode.slots.iter().map(name).filter(|node| *node != name(supernode.leading_slot()));
    let away = dice.several(SLOTS - QUORUM + 1, followers);

    // These have all their receipts before the outage, and ask to commit during it.
    let (has_failed, on_failure) = watch::channel(false);
    let stay_open = async |(name, content): &(Key, Bytes)| {
        is_refused_or_readable(checker, &key(&format!("open {name}")), content, Some(on_failure.clone())).await
    };
    let open_backups = join_all(backups.iter().map(stay_open));
    let outage = async {
        sleep(dice.millis(1..=3_000)).await;
        grid.world.mark("fault: an outage that spares the leader");
        grid.transcript.set_beyond_the_promise(true);
        let fault = dice.pick([None, Some(ProcessFault::Kill), Some(ProcessFault::Freeze)]).flatten();
        let fail = |node: &String| match fault {
            Some(fault) => grid.strike(node, fault),
            None => grid.disks(node).iter().for_each(|disk| disk.set_fault(Some(DiskFault::Dead))),
        };
        // Those that fail first may get stand-ins, which have no fragments yet.
        let (first, last) = away.split_at(if dice.chance(0.5) { 0 } else { dice.within(1..away.len()) });
        first.iter().for_each(fail);
        sleep(dice.millis(100..=5_000)).await;
        if dice.chance(0.2) {
            grid.coordinators().iter().for_each(|name| grid.strike(name, ProcessFault::Kill));
        }
        last.iter().for_each(fail);
        has_failed.send_replace(true);
        // In the very moment of the failure, and again when the grid has had time to notice.
        for pause in [Duration::ZERO, dice.millis(1_000..=40_000)] {
            sleep(pause).await;
            let checks = backups.iter().map(|(key, content)| is_refused_or_readable(checker, key, content, None));
            join_all(checks).await.into_iter().collect::<Check>()?;
        }
        Check::Ok(fault)
    };
    let (open_backups, fault) = join(open_backups, outage).await;
    open_backups.into_iter().collect::<Check>()?;

    if fault?.is_none() {
        away.iter().for_each(|node| grid.strike(node, ProcessFault::PowerOff));
    }
    grid.calm();
    wait_for_all_nodes(grid, checker).await?;
    checker.wait_until_settled().await?;
    grid.transcript.set_beyond_the_promise(false);
    Ok(())
}

/// Holds a backup back, with all its blocks stored, until the value is true.
#[derive(Debug)]
struct Until(watch::Receiver<bool>);

impl LastCheck for Until {
    fn run(self: Arc<Self>) -> BoxFuture<'static, io::Result<()>> {
        let mut is_time = self.0.clone();
        Box::pin(async move { is_time.wait_for(|is_time| *is_time).await.map(drop).map_err(io::Error::other) })
    }
}

async fn is_refused_or_readable(
    checker: &User,
    key: &Key,
    content: &Bytes,
    until: Option<watch::Receiver<bool>>,
) -> Check {
    let hasty = User::new(&checker.grid, "hasty", Duration::from_secs(5));
    let options = PutOptions { last_check: until.map(|it| Arc::new(Until(it)) as _), ..PutOptions::default() };
    let backing_up = hasty.put(key, content, stream::iter([Ok(content.clone())]), options);
    let Ok(Ok(root)) = timeout(Duration::from_secs(30), backing_up).await else { return Ok(()) };
    checker.grid.world.mark("a backup of old data that is acknowledged during an outage");
    let restored = checker.restore(&root).await;
    restored.map_err(|error| format!("R10: {key} was acknowledged during an outage, and cannot be read: {error}"))
}
