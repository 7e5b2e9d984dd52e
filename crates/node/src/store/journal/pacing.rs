//! Paces bulk commits while the journal's previous segment is being flushed.
//!
//! A flush syncs hundreds of files, which takes a slow disk many seconds, and the current segment must not outgrow its
//! limit meanwhile. Filling the segment at full speed would then stop every commit, fences included, until the flush
//! was over. So the flush hands out the segment's space as it goes. Bulk commits wait a little each, which admission
//! control sees as delay, and other commits do not wait.

use tokio::sync::watch;

/// How many more bytes bulk commits may add to the segment.
pub struct Pacing(watch::Sender<i64>);

impl Default for Pacing {
    fn default() -> Self {
        Self(watch::Sender::new(i64::MAX))
    }
}

impl Pacing {
    pub async fn until_room(&self) {
        drop(self.0.subscribe().wait_for(|room| *room > 0).await);
    }

    pub(super) fn reset(&self, room: u64) {
        self.0.send_replace(room.try_into().unwrap_or(i64::MAX));
    }

    pub(super) fn add(&self, bytes: i64) {
        self.0.send_modify(|room| *room = room.saturating_add(bytes));
    }
}
