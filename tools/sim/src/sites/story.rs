//! A random run of two grids. Both are written to, under the same keys, and sync to each other, while both have faults and
//! collect garbage, and the syncs are killed.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures::future::{join, join3};
use gridvault_api::{Deletion, Root, Until, precedence::rival_of};
use gridvault_client::{Error, PutOptions, SyncOptions, Synced};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{Site, Sites, expect};
use crate::{
    grid::Shape,
    nemesis::{Fault, Nemesis},
    user::key,
    world::{Dice, ProcessFault},
};

const LENGTH: Duration = Duration::from_secs(90);
pub(super) const FAULTS: [Fault; 7] = [
    Fault::Strike(ProcessFault::Kill),
    Fault::Strike(ProcessFault::PowerOff),
    Fault::Strike(ProcessFault::Freeze),
    Fault::StrikeCoordinator,
    Fault::Partition,
    Fault::FlakyNetwork,
    Fault::SlowDisk,
];

/// Every backup that has been begun, by the tag in its metadata.
#[derive(Default)]
struct Story(Mutex<BTreeMap<Bytes, Backup>>);

#[derive(Clone)]
struct Backup {
    content: Bytes,
    /// Once it is acknowledged.
    root: Option<Root>,
    may_be_deleted: bool,
}

impl Sites {
    /// Panics if a promise of `sync` is broken.
    pub fn run_at_random(seed: u64) {
        let (mut shape, dice) = (Shape { nodes: 14, ..Shape::default() }, Dice::new(seed));
        shape.settings.epoch_every = dice.millis(2_000..=20_000);
        shape.settings.postpone_at_most = dice.millis(1_000..=20_000);
        shape.settings.split_at_bytes = dice.scale(100_000..=2_000_000);
        shape.settings.container_bytes = 64 << 10;
        shape.settings.checkpoint_after_bytes = 64 << 10;
        (shape.leaf_bytes, shape.window_bytes) = (1024, dice.scale(16_000..=4_000_000) as usize);
        Self::new(seed, shape).run(async |first, second| {
            let story = Story::default();
            join(story.live(first, second), story.live(second, first)).await;
            story.check_the_end(first, second).await;
        });
    }
}

impl Story {
    async fn live(&self, site: &Site, other: &Site) {
        let (nemesis, dice) = (Nemesis::new(&site.grid, vec!["user".into()]), &site.grid.world.dice);
        let faults = async {
            while let Some(fault) = dice.pick(FAULTS).filter(|_| !nemesis.calm.is_cancelled()) {
                expect(nemesis.inflict(fault).await);
                sleep(dice.millis(500..=20_000)).await;
            }
        };
        let work = async {
            drop(timeout(LENGTH, join3(self.write(site), self.sync(site, other), self.read(site))).await);
            nemesis.calm.cancel();
        };
        join(faults, work).await;
        site.grid.calm();
        expect(site.operator.wait_until_settled().await);
    }

    /// Each backup is an edit of an earlier one of either site. Some are locked, and some are soon deleted.
    async fn write(&self, site: &Site) {
        let dice = &site.grid.world.dice;
        loop {
            let mut content = dice.pick(self.0.lock().values()).map_or(Vec::new(), |earlier| earlier.content.to_vec());
            let at = dice.within(0..=content.len());
            content.splice(at..content.len().min(at + 8000), dice.bytes(dice.scale(1..=40_000) as usize - 1));
            let (content, tag) = (Bytes::from(content), Bytes::from(self.0.lock().len().to_string()));
            let may_be_deleted = dice.chance(0.3);
            self.0.lock().insert(tag.clone(), Backup { content: content.clone(), root: None, may_be_deleted });
            let lock = dice.chance(0.2).then_some(Until::After(10 * LENGTH));
            let (key, options) = (
                key(&dice.within(1..=3).to_string()),
                PutOptions { metadata: tag.clone(), lock, ..PutOptions::default() },
            );
            let root = site.client.put_bytes(&key, content.clone(), options).await.ok().map(|stored| stored.root);
            self.0.lock().insert(tag, Backup { content, root: root.clone(), may_be_deleted });
            sleep(dice.millis(200..=10_000)).await;
            if let Some(root) = root.filter(|_| may_be_deleted) {
                drop(site.client.delete(&key, Deletion::of(&root)).await);
            }
        }
    }

    async fn sync(&self, source: &Site, target: &Site) {
        let dice = &source.grid.world.dice;
        loop {
            let options = SyncOptions { deletions: dice.chance(0.5), returns: false, ..SyncOptions::default() };
            match timeout(dice.millis(20..=60_000), source.sync_to(target, &options)).await {
                Ok(Ok(reports)) => reports.iter().for_each(|synced| self.check_report(synced)),
                Ok(Err(Error::TimedOut(_) | Error::InDoubt(_))) | Err(_) => {}
                Ok(Err(error)) => panic!("a sync failed for good: {error}"),
            }
            sleep(dice.millis(100..=5_000)).await;
        }
    }

    fn check_report(&self, synced: &Synced) {
        match synced {
            Synced::Deleted(root) | Synced::Locked(root) => assert!(self.of(root).may_be_deleted, "{synced:?}"),
            // Blocks may be out of reach, and receipts may expire in an outage.
            Synced::Failed(_, error) => assert!(matches!(error, Error::Broken(_)) || error.is_expired(), "{synced:?}"),
            _ => {}
        }
    }

    /// A version is whole from the moment at which it is listed.
    async fn read(&self, site: &Site) {
        loop {
            let listed = site.client.list_all("", true).await.unwrap_or_default();
            if let Some(root) = listed.iter().max_by_key(|root| root.arrived_ms) {
                match site.client.get_bytes(root).await {
                    Ok(content) => assert!(content == self.of(root).content, "{root:?} has other content"),
                    Err(Error::TimedOut(_)) => {}
                    Err(error) => assert!(self.of(root).may_be_deleted, "{root:?}: {error}"),
                }
            }
            sleep(site.grid.world.dice.millis(500..=8_000)).await;
        }
    }

    fn of(&self, root: &Root) -> Backup {
        self.0.lock()[&root.metadata].clone()
    }

    /// After one sync each way, both grids have the same versions, each once, and they outlast a collection.
    async fn check_the_end(&self, first: &Site, second: &Site) {
        // Requests that are still on their way expire.
        join(first.collect(), second.collect()).await;
        let options = SyncOptions { deletions: true, returns: false, ..SyncOptions::default() };
        for (source, target) in [(first, second), (second, first)] {
            let reports = source.sync_to(target, &options).await.expect("a sync without faults");
            assert!(!reports.iter().any(|it| matches!(it, Synced::Failed(..) | Synced::Unlisted)), "{reports:?}");
            reports.iter().for_each(|synced| self.check_report(synced));
        }
        let essence = |root: &Root| (root.key.clone(), root.id, root.address, root.time_ms, root.locked_until_ms);
        let acknowledged =
            self.0.lock().values().filter(|it| !it.may_be_deleted).flat_map(|it| it.root.clone()).collect::<Vec<_>>();
        let mut kept = Vec::new();
        for site in [first, second] {
            site.collect().await;
            let mut roots = site.versions().await;
            roots.sort_by_key(|root| (root.key.clone(), root.order()));
            for root in &roots {
                assert!(site.client.get_bytes(root).await.expect("a restore") == self.of(root).content, "{root:?}");
            }
            for of_key in roots.chunk_by(|a, b| a.key == b.key) {
                assert!(of_key.is_sorted_by_key(|root| root.time_ms), "the order is not that of the dates: {of_key:?}");
                let (newest, last) = (site.client.look_up(&of_key[0].key, None).await.ok(), &of_key[of_key.len() - 1]);
                assert_eq!(
                    newest,
                    Some(if rival_of(last, of_key.iter()).is_some() { last.as_contested() } else { last.clone() })
                );
            }
            let mut essences = Vec::from_iter(roots.iter().map(essence));
            essences.sort();
            assert!(essences.is_sorted_by(|a, b| a < b), "a version is there twice: {roots:?}");
            acknowledged.iter().for_each(|root| assert!(essences.contains(&essence(root)), "{root:?} is missing"));
            kept.push(essences);
        }
        assert_eq!(kept[0], kept[1]);
    }
}
