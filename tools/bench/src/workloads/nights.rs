//! Clients that all back up at once, night after night.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use anyhow::Result;
use gridvault_api::{Deletion, Key, Root, rfc3339};
use gridvault_client::{Client, MemoryCache, PutOptions};
use tokio::time::{Instant, sleep};

use super::{Workload, prefix};
use crate::{Recipe, Run, backups, dice::Dice, run::Measured, totals::Totals};

/// The date of the first night with dated keys: 30 December 2026, so that even a short run has a new year in it.
const FIRST_NIGHT_MS: u64 = 1_798_588_800_000;

/// A machine with something to back up.
struct Machine {
    client: Client,
    key: Key,
    recipe: Recipe,
    /// Stands for the folder in which `put` keeps its cache.
    cache: MemoryCache,
    /// Its backups that have not expired, the oldest first.
    kept: VecDeque<Root>,
}

impl Machine {
    async fn back_up(mut self, night: u32, keep: usize, dated_keys: bool, whole: bool) -> (Self, Totals) {
        let (recipe, mut totals) = (Recipe { night, ..self.recipe }, Totals::default());
        let key = if dated_keys { dated(&self.key, night) } else { self.key.clone() };
        let options =
            PutOptions { cache: Some(std::sync::Arc::new(self.cache.clone())), whole, ..PutOptions::default() };
        self.kept.extend(backups::back_up(&self.client, &key, recipe, options, Instant::now(), &mut totals).await);
        let expired = self.kept.drain(..self.kept.len().saturating_sub(keep));
        let last_expired: BTreeMap<_, _> = expired.map(|root| (root.key, root.version)).collect();
        for (key, version) in last_expired {
            if let Err(error) = self.client.delete(&key, Deletion::Through(version)).await {
                tracing::error!("version {version} of {key} did not expire: {error}");
                totals.failed += 1;
            }
        }
        (self, totals)
    }
}

/// Appends `@` and the night's date to a key.
fn dated(key: &Key, night: u32) -> Key {
    let time = rfc3339(FIRST_NIGHT_MS + u64::from(night) * 86_400_000);
    format!("{key}@{}", &time[.."YYYY-MM-DD".len()]).parse().expect("it is short, and not empty")
}

fn newest(machines: &[Machine]) -> Vec<Root> {
    machines.iter().filter_map(|machine| machine.kept.back().cloned()).collect()
}

impl Run {
    /// Returns each machine's newest backup.
    pub(super) async fn nights(&mut self, workload: Workload) -> Result<Vec<Root>> {
        let mut machines = self.machines(workload).await?;
        let (started, keep, dated_keys) = (Instant::now(), self.settings.keep, self.settings.dated_keys);
        let mut later_nights: Option<Measured> = None;
        for (night, done) in (self.settings.from_night..u32::MAX).zip(1..) {
            let (spread_ms, whole) = (self.spread_ms(night), self.settings.whole);
            let job = |machine: Machine| async move {
                if spread_ms > 0 {
                    let mut dice = Dice::new(machine.recipe.seed).fork(machine.recipe.client);
                    sleep(Duration::from_millis(dice.below(spread_ms))).await;
                }
                machine.back_up(night, keep, dated_keys, whole).await
            };
            let jobs = machines.into_iter().map(job).collect();
            let measured;
            (machines, measured) = self.phase(&format!("night-{night}"), jobs).await?;
            match &mut later_nights {
                _ if night == 0 && workload == Workload::Restore => {
                    self.restore("restore-fresh", &newest(&machines)).await?;
                }
                _ if night == 0 => {}
                Some(sum) => sum.add_after(measured),
                None => later_nights = Some(measured),
            }
            let more = match self.settings.duration {
                Some(duration) => self.meeting.agree(started.elapsed() < duration).await?,
                None => done < self.settings.nights,
            };
            if !more {
                break;
            }
        }
        if let Some(sum) = later_nights {
            self.report("later-nights", &sum);
        }
        Ok(newest(&machines))
    }

    /// The time over which a night's backups begin, each at a random moment.
    fn spread_ms(&self, night: u32) -> u64 {
        let rate = self.settings.offered_bytes_per_second.filter(|_| night > 0);
        rate.and_then(|rate| self.settings.bytes.saturating_mul(1000).checked_div(rate)).unwrap_or(0)
    }

    async fn machines(&self, workload: Workload) -> Result<Vec<Machine>> {
        let settings = &self.settings;
        let mut earlier: BTreeMap<String, VecDeque<Root>> = BTreeMap::new();
        if settings.from_night > 0 {
            for root in self.observer.list_all(&prefix(settings.seed), true).await? {
                let undated = root.key.as_str().split('@').next().unwrap_or_default();
                earlier.entry(undated.to_owned()).or_default().push_back(root);
            }
        }
        let mut machines = Vec::new();
        for (key, recipe) in workload.backups(settings.seed, settings.clients, settings.bytes) {
            if settings.shard.has(recipe.client) {
                let kept = earlier.remove(key.as_str()).unwrap_or_default();
                machines.push(Machine { cache: MemoryCache::default(), client: self.client(), key, recipe, kept });
            }
        }
        Ok(machines)
    }
}
