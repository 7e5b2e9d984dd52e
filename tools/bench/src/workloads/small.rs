//! Many small backups: first as fast as the grid takes them, then at a fixed rate.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::Result;
use gridvault_api::{Key, Root};
use gridvault_client::Client;
use tokio::time::Instant;

use super::Workload;
use crate::{Recipe, Run, Shard, backups, population, totals::Totals};

pub(super) fn backup(seed: u64, number: u64) -> (Key, Recipe) {
    let (key, recipe) = population::small(seed, number);
    (Workload::Small.key(seed, key), recipe)
}

/// Hands out one shard's backups of one phase to whichever client is free.
struct Schedule {
    seed: u64,
    shard: Shard,
    /// Keeps the phases from sharing data.
    first_number: u64,
    duration: Duration,
    /// Between one backup and the next. `None` for as fast as possible.
    gap: Option<Duration>,
    started: OnceLock<Instant>,
    handed_out: AtomicU64,
}

impl Schedule {
    /// The next backup's number, once it is due, and the time from which its latency counts.
    async fn next(&self) -> Option<(u64, Instant)> {
        let started = *self.started.get_or_init(Instant::now);
        let turn = self.handed_out.fetch_add(1, Ordering::Relaxed);
        let mut due = self.gap.map_or_else(Instant::now, |gap| started + gap.mul_f64(turn as f64));
        if due >= started + self.duration {
            return None;
        }
        // A backup that finds every client busy is late, and that counts. The coarseness of the timer does not.
        if due > Instant::now() {
            tokio::time::sleep_until(due).await;
            due = Instant::now();
        }
        Some((self.first_number + turn * self.shard.count + self.shard.index, due))
    }

    /// Returns the client's largest backup and its last.
    async fn serve(self: Arc<Self>, client: Client) -> (Vec<Root>, Totals) {
        let mut totals = Totals::default();
        let (mut largest, mut last): (Option<Root>, Option<Root>) = (None, None);
        while let Some((number, due)) = self.next().await {
            let (key, recipe) = backup(self.seed, number);
            let Some(root) = backups::back_up(&client, &key, recipe, Default::default(), due, &mut totals).await else {
                continue;
            };
            let is_largest = largest.as_ref().is_none_or(|largest| root.bytes > largest.bytes);
            *(if is_largest { &mut largest } else { &mut last }) = Some(root);
        }
        (largest.into_iter().chain(last).collect(), totals)
    }
}

impl Run {
    /// Returns some of the backups, the largest among them.
    pub(super) async fn small(&mut self) -> Result<Vec<Root>> {
        let (seed, shard) = (self.settings.seed, self.settings.shard);
        let duration = self.settings.duration.unwrap_or(Duration::from_secs(10));
        let ours = (0..self.settings.clients).filter(|client| shard.has(*client));
        let clients = ours.map(|_| self.client()).collect::<Vec<_>>();
        let jobs = |first_number, gap| {
            let (started, handed_out) = Default::default();
            let schedule = Arc::new(Schedule { seed, shard, first_number, duration, gap, started, handed_out });
            clients.iter().map(|client| schedule.clone().serve(client.clone())).collect()
        };

        let (mut roots, top) = self.phase("top-rate", jobs(0, None)).await?;
        // The leading shard has counted the backups of all, and every other only its own.
        let shards_counted = if shard.leads() { shard.count } else { 1 };
        let rate = match self.settings.rate {
            Some(rate) => rate as f64 / shard.count as f64,
            None => top.completed_per_second() / 2.0 / shards_counted as f64,
        };
        let gap = Duration::try_from_secs_f64(rate.recip()).unwrap_or(duration);
        roots.extend(self.phase("fixed-rate", jobs(1 << 40, Some(gap))).await?.0);
        Ok(roots.concat())
    }
}
