//! Clients that all back up at once, night after night.

use std::collections::{BTreeMap, VecDeque};

use anyhow::Result;
use gridvault_api::{Deletion, Key, Root};
use gridvault_client::Client;
use tokio::time::Instant;

use super::{Workload, prefix};
use crate::{Recipe, Run, backups, run::Measured, totals::Totals};

/// A machine with something to back up.
struct Machine {
    client: Client,
    key: Key,
    recipe: Recipe,
    /// Its backups that have not expired, the oldest first.
    kept: VecDeque<Root>,
}

impl Machine {
    async fn back_up(mut self, night: u32, keep: usize) -> (Self, Totals) {
        let (recipe, mut totals) = (Recipe { night, ..self.recipe }, Totals::default());
        self.kept.extend(backups::back_up(&self.client, &self.key, recipe, Instant::now(), &mut totals).await);
        let expired = self.kept.len().saturating_sub(keep);
        let last_expired = self.kept.drain(..expired).next_back();
        if let Some(root) = last_expired
            && let Err(error) = self.client.delete(&self.key, Deletion::Through(root.version)).await
        {
            tracing::error!("version {} of {} did not expire: {error}", root.version, self.key);
            totals.failed += 1;
        }
        (self, totals)
    }
}

fn newest(machines: &[Machine]) -> Vec<Root> {
    machines.iter().filter_map(|machine| machine.kept.back().cloned()).collect()
}

impl Run {
    /// Returns each machine's newest backup.
    pub(super) async fn nights(&mut self, workload: Workload) -> Result<Vec<Root>> {
        let mut machines = self.machines(workload).await?;
        let (started, keep) = (Instant::now(), self.settings.keep);
        let mut later_nights: Option<Measured> = None;
        for (night, done) in (self.settings.from_night..u32::MAX).zip(1..) {
            let jobs = machines.into_iter().map(|machine| machine.back_up(night, keep)).collect();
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

    async fn machines(&self, workload: Workload) -> Result<Vec<Machine>> {
        let settings = &self.settings;
        let mut earlier: BTreeMap<Key, VecDeque<Root>> = BTreeMap::new();
        if settings.from_night > 0 {
            for root in self.observer.list_all(&prefix(settings.seed), true).await? {
                earlier.entry(root.key.clone()).or_default().push_back(root);
            }
        }
        let mut machines = Vec::new();
        for (key, recipe) in workload.backups(settings.seed, settings.clients, settings.bytes) {
            if settings.shard.has(recipe.client) {
                let kept = earlier.remove(&key).unwrap_or_default();
                machines.push(Machine { client: self.client(), key, recipe, kept });
            }
        }
        Ok(machines)
    }
}
