//! Which grid a node belongs to. A spare may have been in another grid, and the disks do not tell which of them is the
//! spare. So a node goes by its disks while they agree, and by its coordinators once they do not.
//!
//! R8: a disk that has files of supernodes is mounted only if it is known to be of the node's grid. Every grid numbers its
//! terms, batches and containers alike, so another grid's files would pass for the node's own.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use gridvault_protocol::map::{DiskId, GridId, Map};
use gridvault_wire::control::SavedMap;

use crate::{Node, peer::Recovered};

const TIMEOUT: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_secs(1);
const OF_NO_KNOWN_GRID: &str = "it has lost its map, and no coordinator knows it, so its files may be another grid's. If \
    they are this grid's, they may be last copies: copy the folder `grid` of another disk into it, and restart this \
    node. Otherwise empty it and run `gridvault disk init` on it";

impl Node {
    /// `grids` are those of the disks that were read as the node started.
    pub(super) async fn choose_grid(&self, grids: Vec<GridId>) {
        if grids.iter().all(|grid| *grid == grids[0]) {
            return;
        }
        tracing::warn!(
            "this node's disks belong to several grids, so it waits for a coordinator to say which is its own; take \
             out the drive that has been in another grid"
        );
        loop {
            if let Some(grid) = self.coordinators_grid().await {
                self.map.bind(grid);
                return;
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
    }

    /// Fails with `NotConnected` for a disk whose grid is not known, which a later try may find out.
    pub(super) async fn unless_foreign(&self, disk: Recovered) -> io::Result<Recovered> {
        let refusal = match (&disk.grids()[..], disk.id_if_used()) {
            ([], None) => return Ok(disk),
            ([], Some(id)) if self.grid_that_names(id).await.is_some_and(|grid| self.map.bind(grid)) => {
                return Ok(disk);
            }
            ([], Some(_)) => io::Error::new(ErrorKind::NotConnected, OF_NO_KNOWN_GRID),
            ([grid], _) if self.map.bind(*grid) => return Ok(disk),
            ([grid], _) => {
                self.refused_grids.lock().push(*grid);
                io::Error::other("it belongs to another grid than this node does")
            }
            _ => io::Error::other("it has files of another grid too; was one disk copied over another?"),
        };
        disk.discard();
        Err(refusal)
    }

    async fn grid_that_names(&self, disk: DiskId) -> Option<GridId> {
        let if_named = |map: Arc<Map>| map.names_disk(disk).then_some(map.grid);
        match self.map().and_then(if_named) {
            None => self.coordinators_map(TIMEOUT).await.and_then(if_named),
            own => own,
        }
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
        Some(self.coordinators_map(TIMEOUT).await?.grid)
    }

    pub(super) async fn coordinators_map(&self, timeout: Duration) -> Option<Arc<Map>> {
        self.coordinators.ask_active(&SavedMap { asker: Default::default() }, timeout).await.ok()?
    }
}
