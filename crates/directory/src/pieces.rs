//! Carries a stream from the thread that produces it to the put that stores it.

use std::io;

use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use gridvault_client::Piece;
use tokio::sync::mpsc;

use crate::{Result, spooled::Spooled};

/// Only an explicit `None` ends the stream, so that a failure is never taken for its end.
pub(crate) struct Sender(mpsc::Sender<Option<Vec<Piece>>>);

pub(crate) fn channel() -> (Sender, BoxStream<'static, io::Result<Piece>>) {
    let (sender, receiver) = mpsc::channel::<Option<Vec<Piece>>>(2);
    let pieces = stream::unfold(receiver, |mut receiver| async move {
        let pieces = match receiver.recv().await {
            Some(pieces) => pieces?.into_iter().map(Ok).collect(),
            None => vec![Err(io::ErrorKind::UnexpectedEof.into())],
        };
        Some((stream::iter(pieces), receiver))
    });
    (Sender(sender), pieces.flatten().boxed())
}

impl Sender {
    /// Fails if the put has ended, which then knows why.
    pub async fn send(&self, pieces: Vec<Piece>) -> io::Result<()> {
        self.0.send(Some(pieces)).await.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    pub fn blocking_send(&self, pieces: Vec<Piece>) -> io::Result<()> {
        self.0.blocking_send(Some(pieces)).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    /// Ends the stream with its catalog. This blocks.
    pub fn end_with(self, catalog: Spooled) -> Result<()> {
        catalog.into_checked_pieces()?.try_for_each(|piece| self.blocking_send(vec![piece?]))?;
        Ok(self.0.blocking_send(None).map_err(|_| io::Error::from(io::ErrorKind::BrokenPipe))?)
    }
}
