//! A connection's send queue, which batches waiting frames into vectored writes.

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

/// The limits of one batch. A frame that is in a batch can no longer be withdrawn.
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
    /// Keyed by position in the queue.
    frames: BTreeMap<u64, Frame>,
    next_place: u64,
    bytes: usize,
}

/// A frame's size including its overhead, so that a limit on bytes also limits empty frames.
fn weight(frame: &Frame) -> usize {
    frame.body.length() + 2 * size_of::<Frame>()
}

impl SendQueue {
    /// Queues a frame, and returns its position for [`Self::withdraw`].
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

    /// Removes a frame from the queue. Returns false if the frame is already being sent.
    pub fn withdraw(&self, place: u64) -> bool {
        let mut waiting = self.waiting.lock();
        let frame = waiting.frames.remove(&place);
        waiting.bytes -= frame.as_ref().map_or(0, weight);
        frame.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.lock().frames.is_empty()
    }

    /// Waits until the queue holds at most `bytes`. Only one task may wait at a time.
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
            let mut slices = Vec::new();
            for (header, frame) in &batch {
                slices.push(IoSlice::new(header));
                slices.extend(frame.body.0.iter().filter(|part| !part.is_empty()).map(|part| IoSlice::new(part)));
            }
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
