//! What a working disk looks into from time to time: the files that it keeps in case of a loss, and whose id it has.

use gridvault_api::Health;
use gridvault_protocol::map::Holder;
use gridvault_wire::control::Probe;

use super::PROBE_TIMEOUT;
use crate::{Node, peer::Peer};

impl Node {
    /// Frees the files from before a disk joined again once no block is lost (R20), and its unread segments
    /// once every block has 12 fragments (R11). Stops the disk if a new mount could read more of those.
    pub(super) async fn review_kept_files(&self, disk: &Peer) {
        let store = &disk.store;
        store.look_for_set_aside_files().await;
        let (has_segments, files) = (store.has_unread_segments(), store.rejoined_files());
        if !has_segments && files.is_empty() {
            return;
        }
        let status = self.gateway().status().await.ok().filter(|status| status.loss_ruled_out);
        // A failure is remembered by the volume.
        if !files.is_empty() && status.is_some() {
            drop(store.free_rejoined_files(files).await);
        }
        if has_segments && status.is_some_and(|status| status.health == Health::Healthy) {
            drop(store.free_unread_segments().await);
        }
        if has_segments {
            store.stop_if_more_can_be_read().await;
        }
    }

    /// R20: gives a disk an id of its own if a block may be lost, and another node is using a disk with the same id. The
    /// disk in use may be an old copy of this one. Under a new id, this one offers its fragments as any stray does.
    ///
    /// If the other node is down, the disk keeps its id, with which it can take the other's place.
    pub(super) async fn renew_if_locked_out(&self, disk: &Peer) {
        let Some(map) = self.map().filter(|map| map.loss_suspected) else { return };
        let is_elsewhere = |it: &Holder| map.nodes[&it.node].info.name != self.config.info.name;
        let Some(other) = map.holder_of(disk.store.id).filter(is_elsewhere) else { return };
        let Ok(report) = self.rpc.ask(other.node, &Probe::default(), PROBE_TIMEOUT).await else { return };
        // With different maps, each of the two nodes might take its own disk for the spare one.
        let agrees = report.is_from(other.node, &map) && report.map == Some((map.grid, map.version));
        let is_in_use = agrees && report.disks.iter().any(|it| it.id == other.disk && !it.failed);
        if is_in_use {
            tracing::warn!(disk = disk.store.disk.label(), "a copy of another node's disk gets a new id");
            gridvault_protocol::mark("a copy of a disk that becomes a disk of its own");
            drop(disk.store.renew_id().await);
        }
    }
}
