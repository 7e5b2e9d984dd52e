//! Keeps each supernode's [`Names`], and tells gateways where a listing has to look.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use gridvault_protocol::{
    names::{Edition, Names, proven_edition},
    prefix::Prefix,
    report::Condition,
};
use gridvault_wire::{
    Fault, ask,
    names::{FindKeys, PATIENCE, ReadNames},
};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

use crate::shared::Shared;

/// A supernode whose names have changed is asked by every listing for up to this long.
const READ_EVERY: Duration = Duration::from_secs(2);
const READS_AT_ONCE: usize = 32;
const TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// The memory for the names of all supernodes, and of one.
const MAX_BYTES: usize = 512 << 20;
const MAX_SUPERNODE_BYTES: usize = 512 << 10;
/// Each search looks at every supernode, and must not hold up the heartbeats.
const SEARCHES_AT_ONCE: usize = 64;

pub struct Directory {
    names: Mutex<BTreeMap<Prefix, (Edition, Names)>>,
    searches: Semaphore,
}

impl Default for Directory {
    fn default() -> Self {
        Self { names: Mutex::default(), searches: Semaphore::new(SEARCHES_AT_ONCE) }
    }
}

pub async fn keep_names(shared: Arc<Shared>) {
    loop {
        read_changed(&shared).await;
        sleep(READ_EVERY).await;
    }
}

async fn read_changed(shared: &Shared) {
    let (map, kept) = (&shared.map(), &shared.directory.names);
    let changed: Vec<_> = {
        let (watch, mut kept) = (shared.watch.lock(), kept.lock());
        kept.retain(|prefix, _| map.supernodes.contains_key(prefix));
        let open = watch.reports.values().flat_map(|it| &it.leading).filter(|it| it.condition == Condition::Open);
        let changed = open.filter(|it| kept.get(&it.prefix).is_none_or(|known| known.0 != (it.term, it.name_changes)));
        changed
            .filter_map(|chain| map.supernodes.get(&chain.prefix).filter(|it| it.term == chain.term)?.leader())
            .collect()
    };
    let max_bytes = MAX_SUPERNODE_BYTES.min(MAX_BYTES / map.supernodes.len().max(1)) as u32;
    let read = |(node, leader)| async move {
        let request = ReadNames { leader, max_bytes };
        let call = ask(shared.network(), map.endpoint(node).unwrap_or_default(), &request, TIMEOUT);
        if let Ok(names) = shared.unless_down(node, call).await {
            kept.lock().insert(leader.prefix, names);
        }
    };
    stream::iter(changed).for_each_concurrent(READS_AT_ONCE, read).await;
}

pub async fn find_keys(shared: &Shared, FindKeys { grid, readable, prefix }: FindKeys) -> Result<Vec<Prefix>, Fault> {
    let (asked, began) = (shared.watch.lock().now(), Instant::now());
    let _turn = shared.directory.searches.acquire().await;
    let all_have_answered = || {
        let watch = shared.watch.lock();
        watch.reports.keys().all(|&node| watch.is_down(node) || watch.report_since(node, asked).is_some())
    };
    while began.elapsed() < PATIENCE && !all_have_answered() {
        sleep(LOOK_EVERY).await;
    }
    let map = shared.map();
    if grid != map.grid || !shared.governs() {
        return Err(Fault::NotNow("this coordinator does not govern that grid".into()));
    }
    let (watch, kept) = (shared.watch.lock(), shared.directory.names.lock());
    let may_have = map.supernodes.values().filter(|supernode| {
        kept.get(&supernode.prefix).is_none_or(|(edition, names)| {
            names.may_have(readable, &prefix)
                || Some(*edition) != proven_edition(&map, supernode, |node| watch.report_since(node, asked))
        })
    });
    Ok(may_have.map(|supernode| supernode.prefix).collect())
}
