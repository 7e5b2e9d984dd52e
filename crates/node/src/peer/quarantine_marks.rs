//! Disks of formats 8 and 9 may have empty files that mark the containers in which a read had failed (R10).

use std::sync::Arc;

use crate::{
    Node,
    store::{ChainFile, FileName, Store},
    tasks::Tasks,
};

/// Has the node report each mark from now on, and deletes the marks once the map has noted them.
pub(super) fn move_to_the_map(node: &Node, store: &Arc<Store>, tasks: &Tasks) {
    let mark = |name| match name {
        FileName::Chain(prefix, ChainFile::Quarantine(container, _)) => Some((name, prefix, container)),
        _ => None,
    };
    let marks = Vec::from_iter(store.volume.names().into_iter().filter_map(mark));
    if marks.is_empty() {
        return;
    }
    marks.iter().for_each(|&(_, prefix, container)| node.unnoted.lock().add(prefix, container));
    let (unnoted, map, store) = (node.unnoted.clone(), node.map.clone(), store.clone());
    tasks.spawn(async move {
        for (name, prefix, container) in marks {
            let is_noted = |map: &_| {
                let mut unnoted = unnoted.lock();
                unnoted.follow(map);
                !unnoted.contains(prefix, container)
            };
            map.wait_until(is_noted).await;
            // A mark that stays costs only another check, after the next mount.
            drop(store.remove(name).await);
        }
    });
}
