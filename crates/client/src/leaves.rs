//! Turns a source into hashed leaves, on as many cores as it can feed.

use std::{io, pin::Pin, sync::Arc};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use gridvault_block::{Address, Domain};
use tokio::sync::oneshot;

use crate::{Client, Error, Progress, Result, chunking::Cutter};

/// Enough cores to hash as fast as one can read.
const MOST_JOBS: usize = 8;

/// A source, read one job's worth at a time.
pub(crate) struct Input<'a> {
    source: Pin<Box<dyn Stream<Item = io::Result<Bytes>> + Send + 'a>>,
    /// What is left of a piece that was too large for one job.
    rest: Bytes,
    job_bytes: usize,
    progress: Arc<Progress>,
}

#[derive(Clone)]
pub(crate) struct Portion {
    pieces: Vec<Bytes>,
    pub is_last: bool,
}

impl<'a> Input<'a> {
    pub fn new(
        source: impl Stream<Item = io::Result<Bytes>> + Send + 'a,
        job_bytes: usize,
        progress: Arc<Progress>,
    ) -> Self {
        Self { source: Box::pin(source.fuse()), rest: Bytes::new(), job_bytes, progress }
    }

    pub async fn next(&mut self) -> Result<Portion> {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        while bytes < self.job_bytes {
            if self.rest.is_empty() {
                let Some(piece) = self.source.next().await else { return Ok(Portion { pieces, is_last: true }) };
                self.rest = piece.map_err(Error::Input)?;
                self.progress.read.add(self.rest.len() as u64);
                continue;
            }
            let piece = self.rest.split_to(self.rest.len().min(self.job_bytes));
            bytes += piece.len();
            pieces.push(piece);
        }
        Ok(Portion { pieces, is_last: false })
    }
}

pub(crate) struct Leaf {
    pub address: Address,
    pub data: Bytes,
}

/// The leaves of `first` and of all that follows it in `input`, in order.
pub(crate) fn leaves<'a>(
    client: &'a Client,
    domain: Domain,
    first: Portion,
    input: &'a mut Input<'_>,
) -> impl Stream<Item = Result<Vec<Leaf>>> + Send + 'a {
    let (chunking, window_bytes) = (client.options.chunking, client.options.window_bytes);
    let start = Some((Cutter::new(chunking), Some(first), input));
    let jobs = stream::try_unfold(start, move |state| async move {
        let Some((cutter, first, input)) = state else { return Ok(None) };
        let portion = match first {
            Some(first) => first,
            None => input.next().await?,
        };
        let is_last = portion.is_last;
        let (cutter, hashed) = start_job(client, domain, cutter, portion).await?;
        Ok(Some((hashed, (!is_last).then_some((cutter, None, input)))))
    });
    jobs.try_buffered((window_bytes / 4 / chunking.job_bytes()).clamp(1, MOST_JOBS))
}

/// Each cut depends on the one before, but cutting is quick. So a job hands the cutter on as soon as it has cut, and
/// then hashes what is now in its core's cache while the next job starts.
async fn start_job(
    client: &Client,
    domain: Domain,
    mut cutter: Cutter,
    portion: Portion,
) -> Result<(Cutter, impl Future<Output = Result<Vec<Leaf>>> + use<>)> {
    let (hand_on, handed_on) = oneshot::channel();
    let (finish, finished) = oneshot::channel();
    client.host.compute_boxed(Box::new(move || {
        let mut cut = Vec::new();
        portion.pieces.into_iter().for_each(|piece| cutter.push(piece, &mut cut));
        if portion.is_last {
            cutter.finish(&mut cut);
        }
        if hand_on.send(cutter).is_ok() {
            drop(finish.send(hash(domain, cut)));
        }
    }));
    let abandoned = |_| Error::Input(io::Error::other("the process is ending"));
    Ok((handed_on.await.map_err(abandoned)?, async move { finished.await.map_err(abandoned) }))
}

fn hash(domain: Domain, cut: Vec<Bytes>) -> Vec<Leaf> {
    let mut leaves: Vec<Leaf> = Vec::with_capacity(cut.len());
    for data in cut {
        let address = match leaves.last() {
            // Comparing is far cheaper than hashing, and a run of one byte gives the same leaf again and again.
            Some(last) if last.data == data => last.address,
            _ => Address::of(domain, &[], &data),
        };
        leaves.push(Leaf { address, data });
    }
    leaves
}
