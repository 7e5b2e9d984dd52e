//! A transfer that is slow is neither given up nor repeated, and one that is lost is repeated soon.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use gridvault_api::NewBlock;
use gridvault_block::{Address, Compressed, Salt};
use gridvault_sim::{Hardware, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    Request,
    peer::{Append, Checkpointing, ReadLog},
};

use crate::{interrupt_write, is_offered, leaf, receipt, write};

/// Returns a grid, and a block whose manifest takes its leader's link for about a second.
fn grid_and_wide_block() -> (SimGrid, NewBlock) {
    let hardware = Some(Hardware { link_bytes_per_second: 40_000, ..Hardware::HARD_DISK });
    let grid = SimGrid::new(7, Shape { hardware, ..Shape::default() });
    let (data, gateway) = (grid.data(100), &grid.peers()[0]);
    let child = leaf(&data, Compressed::raw(data.clone()));
    write(&grid, gateway, &child).unwrap();
    let children = vec![receipt(&grid, gateway, child.address); 1_000];
    let address = Address::of(Salt::default(), &Vec::from_iter(children.iter().map(|it| it.child())), &[]);
    (grid, NewBlock { address, children, compressed: Compressed::raw(Bytes::new()) })
}

/// Counts the requests that arrive from now on, and that pass `counts`.
fn count<R: Request>(grid: &SimGrid, counts: impl Fn(R) -> bool + Send + 'static) -> impl Fn() -> usize {
    let count = Arc::new(AtomicUsize::new(0));
    let counter = count.clone();
    grid.hold(Leg::Request, move |_, request| {
        counter.fetch_add(counts(request).into(), Relaxed);
        false
    });
    move || count.load(Relaxed)
}

#[test]
fn a_term_ends_though_all_its_peers_must_copy_a_large_last_batch_from_one() {
    let (grid, block) = grid_and_wide_block();
    let (term, source) = (grid.supernode().term, grid.supernode().leading_slot().owner);
    interrupt_write(&grid, &block, 11);
    let reads = count(&grid, move |read: ReadLog| read.holder == source && read.end.term == term);
    grid.wait_for_map(|_| grid.supernode().term > term);
    assert_eq!(reads(), 11);
}

#[test]
fn a_batch_that_is_long_on_its_way_is_sent_once() {
    let (grid, block) = grid_and_wide_block();
    // A coordinator would try another leader.
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    let appends = count(&grid, |append: Append| append.manifest.len() > 10_000);
    let (leader, address) = (grid.peers().remove(0), block.address);
    drop(grid.begin_write_at(&leader, vec![block]));
    grid.wait(Duration::from_secs(60));
    assert!(is_offered(&grid, &leader, address));
    assert_eq!(appends(), 12);
}

#[test]
fn batches_pass_a_checkpoint_that_is_long_on_its_way() {
    let hardware = Some(Hardware { link_bytes_per_second: 40_000, ..Hardware::HARD_DISK });
    let mut shape = Shape { hardware, ..Shape::default() };
    shape.settings.checkpoint_after_bytes = 48 << 10;
    let grid = SimGrid::new(7, shape);
    let pieces = count(&grid, |_: Checkpointing| true);
    let term = grid.supernode().term;
    for day in 0..1_000 {
        grid.back_up(&day.to_string(), &grid.data(1_000));
        if grid.has_reached("a checkpoint") {
            break;
        }
    }
    assert!(pieces() > 0);
    grid.assert_reached("a checkpoint");
    assert_eq!(grid.supernode().term, term);
}

#[test]
fn a_piece_of_the_log_that_does_not_come_over_an_idle_link_is_asked_for_again() {
    let (grid, block) = grid_and_wide_block();
    interrupt_write(&grid, &block, 11);
    let reads = count(&grid, |_: ReadLog| true);
    grid.hold(Leg::Request, |_, _: ReadLog| true);
    grid.wait(Duration::from_secs(10));
    assert!(reads() > 11);
}
