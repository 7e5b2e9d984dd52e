//! Clients that all start at once and offer new data at a set rate, whether or not the grid can take it. Meanwhile
//! probes measure what the grid's other users see.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures::{FutureExt, future::try_join_all};
use gridvault_api::{Key, Root};
use gridvault_client::Client;
use gridvault_os::OsHost;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, interval},
};

use super::Workload;
use crate::{Recipe, Run, backups, totals::Totals};

const LOOK_UP_EVERY: Duration = Duration::from_millis(50);
const LOOKUPS_PER_SMALL_BACKUP: u64 = 5;
const SMALL_BYTES: u64 = 256 << 10;
/// The number of clients that probe, each through a gateway of its own choice, and of keys that they look up.
const PROBERS: u64 = 16;
/// The probes' streams and keys are numbered from here, above those of any client.
const FIRST_PROBE: u64 = 1 << 40;

/// Streams of equal size, so that the load is steady until the end.
pub(super) fn recipes(seed: u64, count: u64, total_bytes: u64) -> Vec<Recipe> {
    (0..count).map(|client| Recipe { seed, client, night: 0, bytes: total_bytes / count, image: false }).collect()
}

async fn back_up_a_little(client: &Client, seed: u64, number: u64, totals: &mut Totals) -> Key {
    let recipe = Recipe { seed, client: FIRST_PROBE + number, night: 0, bytes: SMALL_BYTES, image: false };
    let (key, mut own) = (Workload::Overload.key(seed, recipe.client), Totals::default());
    backups::back_up(client, &key, recipe, Default::default(), Instant::now(), &mut own).await;
    totals.failed += own.failed;
    totals.small_backups.extend(own.completed.iter().map(|one| one.took));
    key
}

/// Starts probes at a steady rate, however long they take, until every sender of `writing` is gone.
async fn probe(probers: Vec<(Client, Key)>, seed: u64, mut writing: mpsc::Receiver<()>) -> Totals {
    let (mut probes, mut ticks) = (JoinSet::new(), interval(LOOK_UP_EVERY));
    for (number, (client, key)) in (PROBERS..).zip(probers.into_iter().cycle()) {
        let due = tokio::select! {
            _ = writing.recv() => break,
            due = ticks.tick() => due,
        };
        if number % LOOKUPS_PER_SMALL_BACKUP == 0 {
            let (client, mut totals) = (client.clone(), Totals::default());
            probes.spawn(async move {
                back_up_a_little(&client, seed, number, &mut totals).await;
                totals
            });
        }
        probes.spawn(async move {
            let found = client.look_up(&key, None).await;
            let failed = found.inspect_err(|error| tracing::error!("the lookup of {key} failed: {error}")).is_err();
            Totals { lookups: vec![due.elapsed()], failed: failed.into(), ..Totals::default() }
        });
    }
    let mut sum = Totals::default();
    probes.join_all().await.into_iter().for_each(|totals| sum.add_beside(totals));
    sum
}

impl Run {
    /// Returns this shard's backups.
    pub(super) async fn overload(&mut self) -> Result<Vec<Root>> {
        let (settings, host) = (self.settings.clone(), OsHost::current());
        let seconds = settings.offered_bytes_per_second.map_or(0.0, |rate| settings.bytes as f64 / rate as f64);
        let reading_time = Duration::try_from_secs_f64(seconds)?;
        let (writer, writing) = mpsc::channel(1);
        let mut jobs = Vec::new();
        for (key, recipe) in Workload::Overload.backups(settings.seed, settings.clients, settings.bytes) {
            if settings.shard.has(recipe.client) {
                let (client, host, writer) = (self.client(), Arc::clone(&host), writer.clone());
                let job = async move {
                    let (_writer, mut totals) = (writer, Totals::default());
                    (backups::back_up_paced(&client, host, &key, recipe, reading_time, &mut totals).await, totals)
                };
                jobs.push(job.boxed());
            }
        }
        drop(writer);
        if settings.shard.leads() {
            let prober = async |number| {
                let (client, mut totals) = (self.client(), Totals::default());
                let key = back_up_a_little(&client, settings.seed, number, &mut totals).await;
                ensure!(totals.failed == 0, "the grid takes no backup even before the load");
                Ok((client, key))
            };
            let probers = try_join_all((0..PROBERS).map(prober)).await?;
            jobs.push(probe(probers, settings.seed, writing).map(|totals| (None, totals)).boxed());
        }
        Ok(self.phase("overload", jobs).await?.0.into_iter().flatten().collect())
    }
}
