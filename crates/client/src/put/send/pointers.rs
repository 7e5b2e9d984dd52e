//! Gathers the pointer blocks of several waves into one write.
//!
//! A wave has a few KiB of them, and a write costs 12 disks a sync however little it holds.

use std::time::Duration;

use futures::{Stream, stream};
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{Instant, timeout_at},
};

use crate::{Options, put::tree::Wave};

/// The longest that a pointer block waits for others.
const LINGER: Duration = Duration::from_secs(5);
/// Those that wait take at most about `1 / N` of a wave's share of the window, which is 400 MiB of the stream.
const SHARE_OF_A_WAVE: usize = 8;

/// Merges `waves`, whose leaves have been written.
pub(super) fn gathered(options: Options, waves: UnboundedReceiver<Wave>) -> impl Stream<Item = Wave> {
    let enough = options.wave_permits() / SHARE_OF_A_WAVE;
    stream::unfold(waves, move |mut waves| async move {
        let (mut all, due) = (waves.recv().await?, Instant::now() + LINGER);
        while all.share.as_ref().is_none_or(|share| share.num_permits() < enough)
            && let Ok(Some(Wave { parents, share, .. })) = timeout_at(due, waves.recv()).await
        {
            all.parents.extend(parents);
            match (&mut all.share, share) {
                (Some(held), Some(share)) => held.merge(share),
                (held, share) => *held = held.take().or(share),
            }
        }
        Some((all, waves))
    })
}
