//! What happens in each workload, phase by phase.

mod nights;
mod overload;
mod small;

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Result, ensure};
use gridvault_api::{AdminCommand, Key, Root};
use parking_lot::Mutex;

use crate::{Recipe, Run, backups, dice::Dice, population, totals::Totals};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Workload {
    FirstNight,
    Night,
    OneStream,
    Small,
    Restore,
    Overload,
}

impl Workload {
    pub const ALL: [Self; 6] =
        [Self::FirstNight, Self::Night, Self::OneStream, Self::Small, Self::Restore, Self::Overload];

    pub fn name(self) -> &'static str {
        match self {
            Self::FirstNight => "first-night",
            Self::Night => "night",
            Self::OneStream => "one-stream",
            Self::Small => "small",
            Self::Restore => "restore",
            Self::Overload => "overload",
        }
    }

    /// The key and the stream of each backup of the first night; or of the first `count` small ones.
    pub fn backups(self, seed: u64, count: u64, bytes: u64) -> Vec<(Key, Recipe)> {
        let clients = match self {
            Self::Small => return (0..count).map(|number| small::backup(seed, number)).collect(),
            Self::FirstNight | Self::OneStream => population::clients(seed, count, bytes, false),
            Self::Night | Self::Restore => population::clients(seed, count, bytes, true),
            Self::Overload => overload::recipes(seed, count, bytes),
        };
        clients.into_iter().map(|recipe| (self.key(seed, recipe.client), recipe)).collect()
    }

    fn key(self, seed: u64, number: u64) -> Key {
        format!("{}{}/{number}", prefix(seed), self.name()).parse().expect("it is short, and not empty")
    }
}

/// All keys of a run begin with this.
fn prefix(seed: u64) -> String {
    format!("bench/{seed}/")
}

impl Run {
    /// Goes on after a backup or a restore has failed, and returns an error at the end.
    pub async fn perform(mut self, workload: Workload) -> Result<()> {
        self.meeting.agree(true).await?;
        let newest = match workload {
            Workload::Small => self.small().await?,
            Workload::Overload => self.overload().await?,
            _ => self.nights(workload).await?,
        };
        if self.settings.collect {
            self.collect().await?;
        }
        let (name, roots) = match workload {
            Workload::Restore => ("restore-aged", newest),
            _ => ("check", self.sample(newest)),
        };
        self.restore(name, &roots).await?;
        self.finish(&roots).await
    }

    /// Restores and compares every version that runs with this seed have left, of which there must be `expected`.
    pub async fn check(mut self, expected: Option<usize>) -> Result<()> {
        self.meeting.agree(true).await?;
        let (seed, shard) = (self.settings.seed, self.settings.shard);
        let roots = self.observer.list_all(&prefix(seed), true).await?;
        let found = roots.len();
        ensure!(found > 0, "the grid has no backups from a run with the seed {seed}");
        let ours: Vec<_> = (0..).zip(roots).filter(|(number, _)| shard.has(*number)).map(|(_, root)| root).collect();
        self.restore("check", &ours).await?;
        self.finish(&ours).await?;
        let expected = expected.unwrap_or(found);
        ensure!(found == expected, "the grid has {found} backups from that run, not {expected}");
        Ok(())
    }

    async fn finish(mut self, restored: &[Root]) -> Result<()> {
        if let Some(command) = self.settings.degrade.clone() {
            self.shell(Some(command), "restore-degraded").await?;
            self.restore("restore-degraded", restored).await?;
        }
        ensure!(self.failures == 0, "{} backups or restores failed, or were wrong", self.failures);
        Ok(())
    }

    /// This shard's largest, and its part of the sample.
    fn sample(&self, mut roots: Vec<Root>) -> Vec<Root> {
        roots.sort_by(|a, b| (b.bytes, &b.key).cmp(&(a.bytes, &a.key)));
        let wanted = self.settings.sample.div_ceil(self.settings.shard.count as usize).saturating_add(1);
        let (mut dice, mut chosen) = (Dice::new(self.settings.seed), BTreeSet::from([0]));
        while chosen.len() < wanted.min(roots.len()) {
            chosen.insert(dice.below(roots.len() as u64));
        }
        (0..).zip(roots).filter(|(index, _)| chosen.contains(index)).map(|(_, root)| root).collect()
    }

    /// Each client restores the largest backup that is left, until none is.
    async fn restore(&mut self, name: &str, roots: &[Root]) -> Result<()> {
        self.shell(self.settings.before_restore.clone(), name).await?;
        let mut queue = roots.to_vec();
        queue.sort_by_key(|root| root.bytes);
        let queue = Arc::new(Mutex::new(queue));
        let mut jobs = Vec::new();
        for _ in 0..self.settings.clients.div_ceil(self.settings.shard.count).min(roots.len() as u64) {
            let (client, queue) = (self.client(), queue.clone());
            jobs.push(async move {
                let (mut totals, next) = (Totals::default(), || queue.lock().pop());
                while let Some(root) = next() {
                    backups::restore(&client, &root, &mut totals).await;
                }
                ((), totals)
            });
        }
        self.phase(name, jobs).await.map(drop)
    }

    async fn collect(&mut self) -> Result<()> {
        let client = self.observer.clone();
        let collect = async move {
            let admin_reply = client.execute(AdminCommand::Collect { audit: false }).await?;
            client.wait_for(&admin_reply, |_| ()).await
        };
        let job = self.settings.shard.leads().then_some(async { (collect.await.map(drop), Totals::default()) });
        let (outcomes, _) = self.phase("collect", Vec::from_iter(job)).await?;
        Ok(outcomes.into_iter().collect::<Result<(), _>>()?)
    }
}
