//! Admission control for the peer protocol: limits the requests that a process handles at once in each lane.

use std::sync::Arc;

use bytes::Bytes;
use gridvault_platform::{Lane, Message, Service};
use tokio::sync::Semaphore;

/// The lanes, in the order of their numbers on the wire.
pub const LANES: [Lane; 9] = [
    Lane::Control,
    Lane::Read,
    Lane::Copy,
    Lane::Append,
    Lane::Ask,
    Lane::Write,
    Lane::Background,
    Lane::Admit,
    Lane::SmallWrite,
];

pub fn number(lane: Lane) -> usize {
    match lane {
        Lane::Control => 0,
        Lane::Read => 1,
        Lane::Copy => 2,
        Lane::Append => 3,
        Lane::Ask => 4,
        Lane::Write => 5,
        Lane::Background => 6,
        Lane::Admit => 7,
        Lane::SmallWrite => 8,
    }
}

/// The most requests that a lane handles at once, and the most bytes in them.
fn limits(lane: Lane) -> (usize, usize) {
    match lane {
        // These requests are short and their replies long, so it is the count that bounds the memory.
        Lane::Read => (512, 64 << 20),
        Lane::Copy => (128, 64 << 20),
        // Large, so that requests that wait for one stalled disk leave space for the node's other disks.
        Lane::Append => (8192, 256 << 20),
        // Twice what one leader lets wait, so that a crowded supernode leaves space for the node's other leaders.
        Lane::Write | Lane::SmallWrite => (16_384, 256 << 20),
        Lane::Admit => (65_536, 64 << 20),
        Lane::Control | Lane::Ask | Lane::Background => (4096, 64 << 20),
    }
}

/// A service, and the remaining capacity of each of its lanes.
pub struct Lanes {
    service: Arc<dyn Service>,
    capacity: [Arc<Semaphore>; LANES.len()],
}

impl Lanes {
    pub fn new(service: Arc<dyn Service>) -> Self {
        Self { service, capacity: LANES.map(|lane| Arc::new(Semaphore::new(limits(lane).1))) }
    }

    /// Waits for capacity in the lane (backpressure), and then handles the request in a task of its own.
    pub async fn dispatch(&self, lane: Lane, request: Bytes, deliver: impl FnOnce(Message) + Send + 'static) {
        // Charging every request at least an equal share of the bytes bounds their count as well.
        let (most_requests, most_bytes) = limits(lane);
        let charge = request.len().clamp(most_bytes / most_requests, most_bytes);
        let capacity = self.capacity[number(lane)].clone().acquire_many_owned(charge as u32).await;
        let service = self.service.clone();
        tokio::spawn(async move {
            deliver(service.handle(request).await);
            drop(capacity);
        });
    }
}
