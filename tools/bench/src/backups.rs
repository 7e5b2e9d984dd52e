//! One backup or one restore, as a client does it. Neither returns an error: a failure is a result, and is counted.

use std::{io, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use gridvault_api::{Key, Root};
use gridvault_client::{Client, PutOptions, Stored};
use gridvault_platform::Host;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Recipe,
    process::timed,
    totals::{Completion, Totals},
};

/// Its time counts from `due`.
pub(crate) async fn back_up(
    client: &Client,
    key: &Key,
    recipe: Recipe,
    options: PutOptions,
    due: Instant,
    totals: &mut Totals,
) -> Option<Root> {
    let data_cpu = Arc::new(Mutex::new(Duration::ZERO));
    let source = Source { stream: recipe.stream(), cpu: data_cpu.clone() };
    let pieces = gridvault_os::pieces(source, client.options().piece_bytes());
    let options = PutOptions { metadata: options_for(recipe).metadata, ..options };
    let outcome = client.put_blocking(key, pieces, options).await;
    totals.data_cpu += *data_cpu.lock();
    count(outcome, key, recipe, due, totals)
}

/// The same from a source that takes at least `reading_time`, at an even pace. `host` makes the data.
pub(crate) async fn back_up_paced(
    client: &Client,
    host: Arc<dyn Host>,
    key: &Key,
    recipe: Recipe,
    reading_time: Duration,
    totals: &mut Totals,
) -> Option<Root> {
    let (began, data_cpu, host) = (Instant::now(), Arc::new(Mutex::new(Duration::ZERO)), &host);
    let source = Source { stream: recipe.stream(), cpu: data_cpu.clone() };
    let pieces = gridvault_os::pieces(source, client.options().piece_bytes());
    let paced = futures::stream::unfold((pieces, 0), |(mut pieces, read)| async move {
        tokio::time::sleep_until(began + reading_time.mul_f64(read as f64 / recipe.bytes.max(1) as f64)).await;
        let (piece, pieces) = host.compute(move || Some((pieces.next()?, pieces))).await?;
        let read = read + piece.as_ref().map_or(0, |piece| piece.len());
        Some((piece, (pieces, read)))
    });
    let outcome = client.put(key, paced, options_for(recipe)).await;
    totals.data_cpu += *data_cpu.lock();
    count(outcome, key, recipe, began, totals)
}

fn options_for(recipe: Recipe) -> PutOptions {
    let metadata = serde_json::to_vec(&recipe).expect("a recipe is only numbers").into();
    PutOptions { metadata, ..PutOptions::default() }
}

fn count(
    outcome: gridvault_client::Result<Stored>,
    key: &Key,
    recipe: Recipe,
    due: Instant,
    totals: &mut Totals,
) -> Option<Root> {
    match outcome {
        Ok(stored) => {
            totals.completed.push(Completion { bytes: stored.bytes, took: due.elapsed() });
            totals.new_bytes += stored.new_bytes;
            totals.longest_stall = totals.longest_stall.max(stored.longest_wait);
            Some(stored.root)
        }
        Err(error) => {
            tracing::error!("the backup of {key} failed on night {}: {:#}", recipe.night, anyhow::Error::from(error));
            totals.failed += 1;
            None
        }
    }
}

/// Stands for the file that `put` would read.
struct Source {
    stream: crate::Stream,
    cpu: Arc<Mutex<Duration>>,
}

impl io::Read for Source {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        timed(&mut self.cpu.lock(), || self.stream.read(out))
    }
}

/// Looks the version up afresh, restores it, and compares it with the stream that its root names.
pub(crate) async fn restore(client: &Client, root: &Root, totals: &mut Totals) {
    let started = Instant::now();
    let name = format!("version {} of {}", root.version, root.key);
    match first_difference(client, root, totals).await {
        Ok(None) => totals.completed.push(Completion { bytes: root.bytes, took: started.elapsed() }),
        Ok(Some(offset)) => {
            tracing::error!("{name} came back WRONG, from byte {offset}");
            totals.wrong += 1;
        }
        Err(error) => {
            tracing::error!("the restore of {name} failed: {error:#}");
            totals.failed += 1;
        }
    }
}

async fn first_difference(client: &Client, root: &Root, totals: &mut Totals) -> Result<Option<u64>> {
    let recipe: Recipe = serde_json::from_slice(&root.metadata).context("the bench did not write it")?;
    let mut comparison = Comparison { stream: recipe.stream(), expected: Vec::new(), offset: 0 };
    let mut waiting_since = Instant::now();
    let root = client.look_up(&root.key, Some(root.version)).await?;
    let mut download = client.get(&root, 0..root.bytes);
    while let Some(bytes) = download.next().await? {
        totals.longest_stall = totals.longest_stall.max(waiting_since.elapsed());
        if !comparison.goes_on_with(&bytes, &mut totals.data_cpu) {
            return Ok(Some(comparison.offset));
        }
        waiting_since = Instant::now();
    }
    Ok((comparison.offset != recipe.length()).then_some(comparison.offset))
}

struct Comparison {
    stream: crate::Stream,
    expected: Vec<u8>,
    /// So many bytes were right.
    offset: u64,
}

impl Comparison {
    fn goes_on_with(&mut self, bytes: &[u8], data_cpu: &mut Duration) -> bool {
        timed(data_cpu, || {
            self.expected.resize(self.expected.len().max(bytes.len()), 0);
            let length = self.stream.fill(&mut self.expected[..bytes.len()]);
            let expected = &self.expected[..length];
            let same = expected == bytes;
            self.offset +=
                if same { length } else { expected.iter().zip(bytes).take_while(|(a, b)| a == b).count() } as u64;
            same
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_byte_or_one_too_many_is_found() {
        let recipe = Recipe { seed: 1, client: 0, night: 0, bytes: 10_000, image: false };
        let compare = |bytes: &[u8]| {
            let mut comparison = Comparison { stream: recipe.stream(), expected: Vec::new(), offset: 0 };
            let same = bytes.chunks(3000).all(|part| comparison.goes_on_with(part, &mut Duration::default()));
            (same, comparison.offset)
        };
        let mut bytes = vec![0; 10_001];
        recipe.stream().fill(&mut bytes);
        assert_eq!(compare(&bytes[..10_000]), (true, 10_000));
        assert_eq!(compare(&bytes), (false, 10_000));
        bytes[7777] ^= 1;
        assert_eq!(compare(&bytes), (false, 7777));
    }
}
