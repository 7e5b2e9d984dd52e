//! One run on many machines. They need no link to one another: they meet through keys in the grid that they measure.
//!
//! Shard 0 begins each step by writing a key. The others answer with their tallies, which it adds up and removes.

use std::{str::FromStr, time::Duration};

use anyhow::Result;
use gridvault_api::Key;
use gridvault_client::{Client, PutOptions};
use serde::{Serialize, de::DeserializeOwned};

use crate::totals::Totals;

const POLL_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Shard {
    pub index: u64,
    pub count: u64,
}

impl Shard {
    pub fn has(self, client: u64) -> bool {
        client % self.count == self.index
    }

    /// It meters the grid, runs the operator's commands, and reports for all.
    pub fn leads(self) -> bool {
        self.index == 0
    }
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse =
            |(index, count): (&str, &str)| Some(Self { index: index.parse().ok()?, count: count.parse().ok()? });
        let shard = text.split_once('/').and_then(parse).filter(|shard| shard.index < shard.count);
        shard.ok_or("expected a shard and their number, from 0/4 to 3/4 for example")
    }
}

pub(crate) struct Meeting {
    client: Client,
    shard: Shard,
    seed: u64,
    step: u64,
}

impl Meeting {
    pub fn new(client: Client, shard: Shard, seed: u64) -> Self {
        Self { client, shard, seed, step: 0 }
    }

    /// Waits for every shard, and returns what the leading one said.
    pub async fn agree(&mut self, word: bool) -> Result<bool> {
        let word = self.begin(word).await?;
        self.end(Totals::default()).await?;
        Ok(word)
    }

    pub async fn begin(&mut self, word: bool) -> Result<bool> {
        self.step += 1;
        match self.shard {
            Shard { count: 1, .. } => Ok(word),
            Shard { index: 0, .. } => self.say(&word).await.map(|()| word),
            Shard { .. } => self.hear(0).await,
        }
    }

    /// The leading shard gets the sum of all tallies, and the others get their own back.
    pub async fn end(&mut self, mut totals: Totals) -> Result<Totals> {
        if !self.shard.leads() {
            self.say(&totals).await?;
        } else if self.shard.count > 1 {
            for other in 1..self.shard.count {
                totals.add_beside(self.hear(other).await?);
            }
            let keys = (0..self.shard.count).map(|shard| self.key(shard)).collect::<Result<Vec<_>>>()?;
            futures::future::try_join_all(keys.iter().map(|key| self.client.remove(key, None))).await?;
        }
        Ok(totals)
    }

    async fn say(&self, message: &impl Serialize) -> Result<()> {
        let message = serde_json::to_vec(message)?;
        self.client.put_bytes(&self.key(self.shard.index)?, message, PutOptions::default()).await?;
        Ok(())
    }

    async fn hear<T: DeserializeOwned>(&self, shard: u64) -> Result<T> {
        let key = self.key(shard)?;
        loop {
            match self.client.look_up(&key, None).await {
                Err(error) if error.is_not_found() => tokio::time::sleep(POLL_EVERY).await,
                found => return Ok(serde_json::from_slice(&self.client.get_bytes(&found?).await?)?),
            }
        }
    }

    fn key(&self, shard: u64) -> Result<Key> {
        Ok(format!("bench-meeting/{}/{}/{shard}", self.seed, self.step).parse()?)
    }
}
