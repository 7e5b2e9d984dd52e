use std::{
    collections::BTreeMap,
    convert::Infallible,
    io::{self, IoSlice},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::Notify,
};

use super::frame::Frame;

/// A write stops gathering frames at either of these. What it has gathered can no longer be withdrawn.
const BATCH_FRAMES: usize = 256;
const BATCH_BYTES: usize = 1 << 20;

/// The frames that are waiting for one connection.
#[derive(Default)]
pub struct SendQueue {
    waiting: Mutex<Waiting>,
    filled: Notify,
    drained: Notify,
}

#[derive(Default)]
struct Waiting {
    /// By place in the queue.
    frames: BTreeMap<u64, Frame>,
    next_place: u64,
    bytes: usize,
}

/// Counts its overhead too, so that a bound on bytes holds for empty frames as well.
fn weight(frame: &Frame) -> usize {
    frame.body.len() + 2 * size_of::<Frame>()
}

impl SendQueue {
    /// Returns its place.
    pub fn push(&self, frame: Frame) -> u64 {
        let mut waiting = self.waiting.lock();
        let place = waiting.next_place;
        waiting.next_place += 1;
        waiting.bytes += weight(&frame);
        waiting.frames.insert(place, frame);
        drop(waiting);
        self.filled.notify_one();
        place
    }

    /// Does nothing if it is already on its way.
    pub fn withdraw(&self, place: u64) {
        let mut waiting = self.waiting.lock();
        waiting.bytes -= waiting.frames.remove(&place).as_ref().map_or(0, weight);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.lock().frames.is_empty()
    }

    /// For one waiter at a time.
    pub async fn drained_to(&self, bytes: usize) {
        while self.waiting.lock().bytes > bytes {
            self.drained.notified().await;
        }
    }

    /// Writes frames as they come, straight from their own buffers, until the connection fails.
    pub async fn send(&self, mut to: impl AsyncWrite + Unpin) -> io::Result<Infallible> {
        loop {
            let batch = self.take_batch();
            if batch.is_empty() {
                self.filled.notified().await;
                continue;
            }
            self.drained.notify_one();
            let mut slices: Vec<_> =
                batch.iter().flat_map(|(header, frame)| [IoSlice::new(header), IoSlice::new(&frame.body)]).collect();
            let mut unsent = &mut slices[..];
            while !unsent.is_empty() {
                match to.write_vectored(unsent).await? {
                    0 => return Err(io::ErrorKind::WriteZero.into()),
                    sent => IoSlice::advance_slices(&mut unsent, sent),
                }
            }
            to.flush().await?;
        }
    }

    fn take_batch(&self) -> Vec<([u8; 12], Frame)> {
        let mut waiting = self.waiting.lock();
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while batch.len() < BATCH_FRAMES
            && bytes < BATCH_BYTES
            && let Some((_, frame)) = waiting.frames.pop_first()
        {
            bytes += weight(&frame);
            batch.push((frame.header(), frame));
        }
        waiting.bytes -= bytes;
        batch
    }
}
