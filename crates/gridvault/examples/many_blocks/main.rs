//! Gives a grid tens or hundreds of millions of tiny blocks, and checks it. `scripts/bench/many-blocks` drives this.
//!
//! A real client's leaves are 64 KiB, and no disk here holds that many of those. These are 9 bytes, and take as much of
//! the index, of the log and of a round as any other.

mod plant;
mod trees;

use std::{
    ops::Range,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use gridvault_api::{Answer, BlockApi, NewBlock, Pace, QueryIntent, RequestId, Retention, RootRequest};
use gridvault_block::{Block, Compressed, Receipt};
use gridvault_grpc::{ClientConfig, Remote};

use crate::trees::{BACKUP_BLOCKS, FAN_OUT, Tree};

#[derive(Parser)]
struct Args {
    /// The folder of a local grid
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write backups of so many blocks in all, through the gateways. Those that are there already only get their roots
    Fill { blocks: u64 },
    /// Lay the same blocks on the disks of a stopped grid, with its 12 copies of each checkpoint as links to one file
    Plant { blocks: u64 },
    /// Lay so many containers of 8 MiB into each supernode of a stopped grid, as links to one file for each slot
    PlantContainers { containers: u32 },
    /// Ask for a sample of those blocks and of others, and read some back
    Check { blocks: u64 },
    /// Write and ask without pause for so many seconds, and say how long the longest wait was
    Pulse { seconds: u64 },
}

type Reply<'a, T> = BoxFuture<'a, gridvault_api::Result<T>>;

struct Grid(Vec<Remote>);

impl Grid {
    /// Goes from one gateway to the next for as long as the error may pass.
    async fn call<'a, T>(&'a self, first: u64, call: impl Fn(&'a Remote) -> Reply<'a, T>) -> Result<T> {
        let (began, mut gateways) = (Instant::now(), self.0.iter().cycle().skip(first as usize % self.0.len()));
        loop {
            match call(gateways.next().expect("there is a gateway")).await {
                Err(error) if error.is_retryable() && began.elapsed().as_secs() < 120 => {}
                outcome => return Ok(outcome?),
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    async fn write(&self, number: u64, blocks: &[Block], children: &[Receipt], pace: Pace) -> Result<Vec<Receipt>> {
        let mut children = children.chunks(FAN_OUT as usize);
        let new = |block: &Block| NewBlock {
            address: block.address(trees::salt()),
            children: children.next().unwrap_or_default().to_vec(),
            compressed: Compressed::raw(block.data.clone()),
        };
        let blocks: Vec<_> = blocks.iter().map(new).collect();
        self.call(number, |gateway| gateway.write(blocks.clone(), pace)).await
    }

    async fn write_tree(&self, number: u64) -> Result<Receipt> {
        let Tree { leaves, pointers, top } = Tree::new(number);
        let leaves = self.write(number, &leaves, &[], Pace::Bulk).await?;
        let pointers = self.write(number, &pointers, &leaves, Pace::Bulk).await?;
        Ok(self.write(number, &[top], &pointers, Pace::Bulk).await?[0])
    }

    async fn back_up(&self, backup: u64) -> Result<()> {
        let top = tokio::task::spawn_blocking(move || trees::top_of(backup, drop)).await?;
        let address = top.address(trees::salt());
        let receipt = match self.call(backup, |gateway| gateway.query(vec![address], QueryIntent::Find)).await?[0] {
            Answer::Stored(receipt) => receipt,
            _ => {
                let trees = stream::iter(trees::trees_of(backup)).map(|tree| self.write_tree(tree)).buffered(8);
                self.write(backup, &[top], &trees.try_collect::<Vec<_>>().await?, Pace::Bulk).await?[0]
            }
        };
        let request = RootRequest::new(
            RequestId(rand::random()),
            receipt.epoch,
            format!("many-blocks/{backup}").parse()?,
            Retention::of(receipt),
        );
        self.call(backup, |gateway| gateway.commit(Vec::new(), request.clone(), &|| true)).await.map(drop)
    }

    /// Asks for one tree that is stored and for one that is not, and reads the first back if told to.
    async fn check(&self, stored: Range<u64>, read: bool) -> Result<()> {
        let number = rand::random_range(stored.clone());
        for (number, is_stored) in [(number, true), (number + stored.end, false)] {
            let Tree { leaves, pointers, .. } = Tree::new(number);
            for blocks in [leaves, pointers] {
                let addresses: Vec<_> = blocks.iter().map(|block| block.address(trees::salt())).collect();
                let receipts = self.call(number, |gateway| gateway.query(addresses.clone(), QueryIntent::Find)).await?;
                ensure!(
                    receipts.iter().all(|answer| answer.receipt().is_some() == is_stored),
                    "tree {number} is misjudged"
                );
                if read && is_stored {
                    let found =
                        self.call(number, |gateway| gateway.read(addresses[..64].to_vec(), &|_| Ok(()))).await?;
                    ensure!(found.len() == 64, "tree {number} came back short");
                    for (block, address) in found.into_iter().zip(addresses) {
                        block.verify(trees::salt(), address)?;
                    }
                }
            }
        }
        Ok(())
    }

    async fn pulse(&self, seconds: u64) -> Result<()> {
        let (began, mut longest) = (Instant::now(), Duration::ZERO);
        while began.elapsed().as_secs() < seconds {
            // Enough to meet every supernode.
            let blocks: Vec<_> = (0..256).map(|_| trees::leaf(rand::random::<u64>() | 1 << 63)).collect();
            let (asked, old) = (Instant::now(), vec![trees::leaf(0).address(trees::salt())]);
            self.write(0, &blocks, &[], Pace::Prompt).await?;
            let hit = self.call(0, |gateway| gateway.query(old.clone(), QueryIntent::Find)).await?[0];
            ensure!(hit.receipt().is_some(), "an old block is reported missing");
            longest = longest.max(asked.elapsed());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        println!("the longest wait for a write and a query was {longest:.2?}");
        Ok(())
    }
}

/// Runs `work` for each number below `count`, each in a task of its own.
async fn for_each<F>(count: u64, at_once: usize, work: impl Fn(u64) -> F) -> Result<()>
where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let mut tasks = stream::iter(0..count).map(|number| tokio::spawn(work(number))).buffer_unordered(at_once);
    while let Some(outcome) = tasks.next().await {
        outcome??;
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let (Args { dir, command }, began) = (Args::parse(), Instant::now());
    let config = ClientConfig::read(&dir.join("client.toml"))?;
    let connect = |endpoint: &String| Ok(Remote::new(endpoint, &config.credentials()?, Default::default())?);
    let grid: &Grid = Box::leak(Box::new(Grid(config.gateways.iter().map(connect).collect::<Result<_>>()?)));
    if !matches!(command, Command::Plant { .. } | Command::PlantContainers { .. }) {
        _ = trees::SALT.set(grid.call(0, |gateway| gateway.hello()).await?.salt);
    }
    match command {
        Command::Fill { blocks } => {
            let backups = blocks.div_ceil(BACKUP_BLOCKS);
            for_each(backups, 8, |backup| grid.back_up(backup)).await?;
            println!("{} blocks have roots after {:.1?}", backups * BACKUP_BLOCKS, began.elapsed());
        }
        Command::Plant { blocks } => {
            plant::plant(&dir, blocks.div_ceil(BACKUP_BLOCKS))?;
            println!("planted in {:.1?}", began.elapsed());
        }
        Command::PlantContainers { containers } => plant::plant_containers(&dir, containers)?,
        Command::Check { blocks } => {
            let (stored, samples) = (0..blocks.div_ceil(BACKUP_BLOCKS) * FAN_OUT, 500);
            for_each(samples, 16, |sample| grid.check(stored.clone(), sample.is_multiple_of(10))).await?;
            let (asked, read) = (samples * 2 * FAN_OUT * (FAN_OUT + 1), samples / 10 * 128);
            println!("{asked} answers and {read} blocks were right, in {:.1?}", began.elapsed());
        }
        Command::Pulse { seconds } => grid.pulse(seconds).await?,
    }
    Ok(())
}
