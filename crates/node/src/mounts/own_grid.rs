//! Which grid a node belongs to. A spare may have been in another grid, and the disks do not tell which of them is the
//! spare. So a node goes by its disks while they agree, and by its coordinators once they do not.

use std::{io, time::Duration};

use gridvault_protocol::map::GridId;
use gridvault_wire::control::SavedMap;

use crate::{Node, peer::Recovered};

const TIMEOUT: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_secs(1);

impl Node {
    /// `grids` are those of the disks that were read as the node started.
    pub(super) async fn choose_grid(&self, grids: Vec<GridId>) -> Option<GridId> {
        if grids.iter().all(|grid| *grid == grids[0]) {
            return grids.first().copied();
        }
        tracing::warn!(
            "this node's disks belong to several grids, so it waits for a coordinator to say which is its own; take \
             out the drive that has been in another grid"
        );
        loop {
            if let Some(grid) = self.coordinators_grid().await {
                return Some(grid);
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
    }

    pub(super) fn unless_foreign(&self, disk: Recovered, grid: Option<GridId>) -> io::Result<Recovered> {
        let its_grid = disk.grid();
        disk.unless_foreign_to(grid).inspect_err(|_| self.refused_grids.lock().extend(its_grid))
    }

    /// Returns once it is known that a spare, which was there first, has made this node refuse a disk of its own grid.
    /// A node's grid never changes, so it must then be started again.
    pub async fn until_misled(&self) {
        loop {
            tokio::time::sleep(ASK_EVERY).await;
            let refused = self.refused_grids.lock().clone();
            if !refused.is_empty()
                && self.coordinators.active().is_none()
                && self.coordinators_grid().await.is_some_and(|grid| refused.contains(&grid))
            {
                return;
            }
        }
    }

    pub(super) async fn coordinators_grid(&self) -> Option<GridId> {
        Some(self.coordinators.ask_active(&SavedMap { asker: Default::default() }, TIMEOUT).await.ok()??.grid)
    }
}
