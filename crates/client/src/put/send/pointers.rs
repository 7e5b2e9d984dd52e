//! Gathers the pointer blocks of several waves, and of several levels, into one write.
//!
//! A wave has a few KiB of them, and a write costs 12 disks a sync however little it holds.

use std::{collections::BTreeSet, time::Duration};

use futures::{Stream, stream};
use gridvault_api::{MAX_ADDRESSES, MAX_WRITE_BYTES};
use gridvault_block::{Epoch, Receipt};
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{Instant, timeout_at},
};

use crate::{
    Options,
    put::{
        place::placed::Placed,
        tree::{Parent, Wave},
    },
    upload::{Outgoing, Upload},
};

/// The longest that a pointer block waits for others.
const LINGER: Duration = Duration::from_secs(20);
/// Those that wait take at most about `1 / N` of a wave's share of the window, which is 400 MiB of the stream.
const SHARE_OF_A_WAVE: usize = 8;
/// The epoch of a blank receipt, which must not pass for one that has expired.
const NEVER_OLD: Epoch = Epoch(u64::MAX);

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

/// Adds to `blocks` those of the `higher` ones whose children either have receipts, or are among them and at the same home (R1).
/// It waits for no other child, since the write that has that one may be waiting for these.
pub(super) fn add_higher(upload: &Upload<'_>, blocks: &mut Vec<Outgoing>, higher: &[Parent]) {
    let (client, mut earlier) = (upload.client(), BTreeSet::from_iter(blocks.iter().map(Outgoing::address)));
    let mut weight: usize = blocks.iter().map(Outgoing::weight).sum();
    for Parent { block_ref, children, .. } in
        higher.iter().filter(|parent| parent.block_ref.state().receipt().is_none())
    {
        let receipt = |Placed { child, block_ref: of_child, .. }: &Placed| {
            let is_earlier = earlier.contains(&child.address) && child.address.home() == block_ref.address.home();
            of_child.state().receipt().or(is_earlier.then(|| Receipt::blank(*child, NEVER_OLD)))
        };
        let Some(children) = children.iter().map(receipt).collect() else { continue };
        let block = Outgoing::pointer(block_ref.address, children);
        weight += block.weight();
        // More would be split into calls that overtake each other.
        if weight > client.options.write_bytes.min(MAX_WRITE_BYTES) || blocks.len() >= MAX_ADDRESSES {
            return;
        }
        earlier.insert(block_ref.address);
        blocks.push(block);
    }
}
