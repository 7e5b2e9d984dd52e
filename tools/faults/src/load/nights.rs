//! Night after night of one large stream, through the client library, so that each backup builds on a base.

use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::StreamExt;
use gridvault_api::{Answer, BlockApi, Deletion, Key, QueryIntent, Result, Root};
use gridvault_block::Block;
use gridvault_client::{Chunking, Options, Piece, PutOptions};
use rand::prelude::*;

use super::{
    access::{Lesser, found},
    caller::Caller,
    tap::limited,
};
use crate::record::{Event, Need, now};

/// One for each combination of two placements, one key or dated keys, and small or standard leaves.
pub const SERIES: u32 = 8;
const FIRST_PIECES: usize = 40;
const KEPT_NIGHTS: usize = 3;
/// How long a gateway may take to learn of a loss that the status shows: ten heartbeats.
const NEWS_SPREADS_IN: Duration = Duration::from_secs(2);

/// The last part of a night's key.
pub fn night_name(is_dated: bool, night: u32) -> String {
    let (year, month, day) = (2027 + night / (12 * 28), night / 28 % 12 + 1, night % 28 + 1);
    if is_dated { format!("dump-{year}-{month:02}-{day:02}.sql") } else { "dump.sql".into() }
}

pub struct Series {
    caller: Caller,
    is_dated: bool,
    options: Options,
    piece_bytes: usize,
    night: u32,
    pieces: Vec<Bytes>,
    /// The versions that no deletion has been sent for, oldest first.
    live: Vec<Root>,
}

impl Caller {
    pub async fn series(&mut self, lesser: &Lesser, number: u32) -> Result<()> {
        let mut series = Series::new(Caller::new(&self.load, self.name.clone()), lesser, number);
        loop {
            // Whatever went wrong is in the record.
            let _ = series.change().await;
            self.pause(2000..6000).await;
        }
    }
}

impl Series {
    pub fn new(mut caller: Caller, lesser: &Lesser, number: u32) -> Self {
        caller.account = lesser.placed[number as usize % 2].clone();
        // Either stream is longer than its window, and long enough for the grid to keep a hint.
        let small = Options { chunking: Chunking::new(4 << 10, 16), window_bytes: 2 << 20, ..Options::default() };
        let (options, piece_bytes) = if number & 4 == 0 { (small, 80 << 10) } else { (Options::default(), 1 << 20) };
        let is_dated = number & 2 != 0;
        let mut series =
            Self { caller, is_dated, options, piece_bytes, night: 0, pieces: Vec::new(), live: Vec::new() };
        // Half of the first night is the same on all machines, which send it at once.
        for index in 0..FIRST_PIECES {
            let common = format!("{}image/{index}", series.caller.load.prefix);
            let piece = if index < FIRST_PIECES / 2 { sparse(&common, piece_bytes) } else { series.fresh_piece() };
            series.pieces.push(piece);
        }
        series
    }

    fn fresh_piece(&mut self) -> Bytes {
        sparse(&self.caller.fresh_name(), self.piece_bytes)
    }

    fn any_place(&mut self) -> usize {
        self.caller.dice.random_range(0..self.pieces.len())
    }

    fn next_key(&mut self) -> Result<Key> {
        self.night += 1;
        self.caller.key(&format!("{}/{}", self.caller.name, night_name(self.is_dated, self.night)))
    }

    /// A night in which some pieces are new, some gone and some moved. One night in four deletes all earlier versions
    /// half way through its stream, and may wait there until their trees could have been collected.
    async fn change(&mut self) -> Result<()> {
        let (run, from, to) =
            ([0, 1, 1, 2, 8][self.caller.dice.random_range(0..5)], self.any_place(), self.any_place());
        for _ in 0..run {
            let piece = self.fresh_piece();
            self.pieces.insert(to, piece);
        }
        self.pieces.drain(from..from + run);
        let (from, to) = (self.any_place(), self.any_place());
        self.pieces[from.min(to)..=from.max(to)].rotate_left(1);

        let is_retiring = self.caller.dice.random_ratio(1, 4);
        let kept = if is_retiring { 0 } else { KEPT_NIGHTS - 1 };
        let mut retired: Vec<_> = self.live.drain(..self.live.len().saturating_sub(kept)).collect();
        let (middle, mut retirer) =
            (self.caller.dice.random_range(1..self.pieces.len()), self.caller.deputy(self.night));
        let (before, after) = self.pieces.split_at(middle);
        let data = |pieces: &[Bytes]| futures::stream::iter(pieces.to_vec()).map(Piece::Data);
        let retire = async move {
            while let Some(root) = retired.pop() {
                let _ = retirer.delete(&root.key, Deletion::Only(root.version)).await;
            }
            if is_retiring {
                retirer.sleep_epochs(0..8).await;
            }
            Piece::Data(Bytes::new())
        };
        self.back_up(data(before).chain(futures::stream::once(retire)).chain(data(after))).await?;
        if let Some(older) = self.live.first().filter(|_| self.live.len() > 1) {
            self.caller.restore(older).await;
        }
        Ok(())
    }

    /// A night that only adds. Its pieces are cut apart, so that it has every leaf of all the nights before it.
    pub async fn grow(&mut self) -> Result<()> {
        let place = self.any_place();
        for _ in 0..[1, 8][self.caller.dice.random_range(0..2)] {
            let piece = self.fresh_piece();
            self.pieces.insert(place, piece);
        }
        let pieces = self.pieces.clone().into_iter().flat_map(|piece| [Piece::Data(piece), Piece::Cut]);
        self.back_up(futures::stream::iter(pieces)).await
    }

    /// R10: holds a receipt for last night's top while `loss` happens. No gateway may then vouch for that tree, by a
    /// hit or by derived receipts.
    pub async fn tempt_after<T>(&mut self, loss: impl Future<Output = Result<T>>) -> anyhow::Result<()> {
        let (caller, top) = (&mut self.caller, self.live.last().context("no night was backed up")?.address);
        let hits =
            caller.retry(Need::Write, |tap| async move { tap.query(vec![top], QueryIntent::Find).await }).await?;
        let mut receipt = hits.iter().find_map(Answer::receipt).copied().context("last night's top is no hit")?;
        let blocks = caller.retry(Need::Read, |tap| async move { tap.read(vec![top], &|_| Ok(())).await }).await?;
        let children = blocks.into_iter().flat_map(|block| block.children).collect();
        let block = Block { children, data: Bytes::new() };

        let keep_renewed = async {
            loop {
                receipt = caller.renew(&[receipt]).await.ok().and_then(|mut new| new.pop()).unwrap_or(receipt);
                caller.pause(200..400).await;
            }
        };
        let loss_is_known = async {
            loss.await?;
            tokio::time::sleep(NEWS_SPREADS_IN).await;
            Result::<()>::Ok(())
        };
        tokio::select! { outcome = loss_is_known => outcome?, () = keep_renewed => {} }

        for (_, gateway) in caller.account.gateways.iter() {
            let start = now();
            let hit = limited(gateway.query(vec![top], QueryIntent::Find))
                .await
                .map(|hits| hits.iter().any(|hit| hit.receipt().is_some()));
            let derived = limited(gateway.derive(receipt, vec![block.clone()])).await.map(|derived| derived.is_some());
            for (what, answer) in [("a query for a pointer block", hit), ("a derivation", derived)] {
                let what = format!("{what} while blocks were lost");
                caller.note(start, Event::Forgery { what, answer: answer.and_then(found) });
            }
        }
        Ok(())
    }

    /// Backs up `source`, which has tonight's pieces, and restores it.
    async fn back_up(&mut self, source: impl futures::Stream<Item = Piece> + Send) -> Result<()> {
        let (key, start) = (self.next_key()?, now());
        let options = PutOptions { metadata: self.caller.tag(&self.pieces), ..PutOptions::default() };
        let outcome = self.caller.client_with(self.options).put_pieces(&key, source.map(Ok), options).await;
        if let Some(root) = self.caller.note_backup(start, &key, outcome) {
            self.caller.restore(&root).await;
            self.live.push(root);
        }
        Ok(())
    }
}

/// About `bytes` bytes that compress some thirty times, so that long streams leave the grid small.
fn sparse(name: &str, bytes: usize) -> Bytes {
    let mut source = blake3::Hasher::new().update(name.as_bytes()).finalize_xof();
    let mut data = vec![0; bytes + usize::from(blake3::hash(name.as_bytes()).as_bytes()[0])];
    data.chunks_exact_mut(512).for_each(|chunk| source.fill(&mut chunk[..12]));
    data.into()
}
