//! Nodes and disks that are neither well nor dead must hold up nothing for good.

use std::time::Duration;

use gridvault_api::{AdminCommand, Health, NewBlock, Pace};
use gridvault_block::{Block, Compressed, Salt};
use gridvault_protocol::limits::Limits;
use gridvault_sim::{DiskFault, Hardware, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::{CheckpointStep, Checkpointing, Fill};

const MINUTE: Duration = Duration::from_secs(60);

/// At this budget, a pass takes about five minutes.
fn slowly_scrubbed_grid() -> SimGrid {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    (shape.settings.scrub_every, shape.settings.container_bytes) = (MINUTE, 16 << 10);
    shape.settings.budget_bytes_per_second = 4_000;
    let grid = SimGrid::new(7, shape);
    grid.back_up("monday", &grid.data(500_000));
    grid
}

#[test]
fn scrubs_go_on_though_a_node_restarts_more_often_than_one_takes() {
    let grid = slowly_scrubbed_grid();
    let (node, pass) = (&grid.peers()[5..6], || grid.map().scrub.pass);
    let first = pass();
    (0..30).for_each(|_| grid.wait(MINUTE));
    assert!(pass() > first + 3, "scrubs were to follow one another while no node restarts");
    let scrubbed = grid.status().scrubbed;
    assert!(scrubbed > first + 3, "of {} passes that overlap, only {scrubbed} are said to be complete", pass());

    // The node must not have finished its part of the pass already.
    let before = pass() + 1;
    grid.wait_for_map(|map| map.scrub.pass == before);
    let keep_restarting = || {
        for _ in 0..30 {
            grid.strike(node, ProcessFault::Kill);
            grid.revive(node);
            grid.wait(MINUTE);
        }
    };
    keep_restarting();
    assert!(pass() > before, "no scrub has begun in 30 minutes");

    grid.rot_containers(&grid.peers()[8..9]);
    keep_restarting();
    grid.watch_fragments(Duration::from_millis(100));
}

#[test]
fn rot_is_mended_though_another_node_restarts_before_it_has_checked_its_files() {
    for seed in 1..=6 {
        let mut shape = Shape { nodes: 12, ..Shape::default() };
        (shape.settings.scrub_every, shape.settings.container_bytes) = (MINUTE, 16 << 10);
        shape.settings.budget_bytes_per_second = 4_000;
        let grid = SimGrid::new(seed, shape);
        grid.back_up("monday", &grid.data(500_000));
        (0..30).for_each(|_| grid.wait(MINUTE));

        let node = &grid.peers()[5..6];
        let keep_restarting = || {
            for _ in 0..30 {
                grid.strike(node, ProcessFault::Kill);
                grid.revive(node);
                grid.wait(MINUTE);
            }
        };
        keep_restarting();
        grid.rot_containers(&grid.peers()[8..9]);
        keep_restarting();
        grid.watch_fragments(Duration::from_millis(100));
    }
}

/// Also returns the peers. Those from the sixth on have their fragments of the block.
fn grid_with_a_lost_block() -> (SimGrid, Vec<String>) {
    let mut shape = Shape { nodes: 15, hardware: Some(Hardware::HARD_DISK), ..Shape::default() };
    shape.settings.container_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    let peers = grid.peers();
    // The second write confirms the first.
    for data in [grid.data(900), grid.data(0)] {
        let address = Block::leaf(data.clone()).address(Salt::default());
        let block = NewBlock { address, children: Vec::new(), compressed: Compressed::raw(data) };
        grid.call(&peers[0], async |gateway| gateway.write(vec![block], Pace::Prompt).await).unwrap();
    }
    grid.settle();
    grid.wait(Duration::from_secs(3));
    grid.spoil(&peers[1..5], "container", 0);
    grid.execute(AdminCommand::Scrub);
    grid.wait(MINUTE);
    assert_eq!(grid.status().lost_blocks, 1);
    (grid, peers)
}

#[test]
fn looks_at_a_lost_block_do_not_keep_a_previous_owner_reading_its_bad_sector() {
    let (grid, peers) = grid_with_a_lost_block();
    let ailing = &peers[5..6];
    grid.strike(ailing, ProcessFault::PowerOff);
    grid.wait_for_map(|_| !grid.peers().contains(&ailing[0]));
    grid.spoil(ailing, "container", 0);
    (0..=grid.map().settings.rebuild_after.as_secs() / 60).for_each(|_| grid.wait(MINUTE));
    let before = grid.times_reached("a bad sector");
    grid.revive(ailing);
    grid.inject_disk_fault(ailing, DiskFault::SlowToFail(100));
    grid.wait(5 * MINUTE);
    let (proofs, term) = (grid.times_reached("a bad sector"), grid.supernode().term);
    assert!(proofs > before && !grid.peers().contains(&ailing[0]));

    (0..20).for_each(|_| grid.wait(MINUTE));
    assert_eq!((grid.times_reached("a bad sector"), grid.supernode().term), (proofs, term));
}

#[test]
fn a_drain_ends_though_a_lost_block_lies_in_a_sector_that_takes_minutes_to_prove_bad() {
    let (grid, peers) = grid_with_a_lost_block();
    // An owner would write its file anew, and so be rid of the sector.
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.execute(AdminCommand::Drain { node: peers[5].clone() });
    grid.wait_for_map(|_| !grid.peers().contains(&peers[5]));
    grid.spoil(&peers[5..6], "container", 0);
    grid.inject_disk_fault(&peers[5..6], DiskFault::SlowToFail(7_000));
    grid.let_go();
    let is_drained_a_minute_later = |_| {
        grid.wait(MINUTE);
        grid.status().nodes.iter().any(|it| it.name == peers[5] && it.drained)
    };
    assert!((0..30).any(is_drained_a_minute_later));
}

#[test]
fn r13_a_disk_that_hangs_while_it_seals_a_checkpoint_holds_up_no_repair() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let peers = grid.peers();
    grid.hold(Leg::Request, |_, Checkpointing(_, step)| matches!(step, CheckpointStep::Seal(_)));
    let root = grid.back_up("monday", &grid.data(100_000));
    grid.wait(Duration::from_secs(5));
    grid.assert_reached("a held request");
    grid.inject_disk_fault(&peers[5..6], DiskFault::Stalled);
    grid.let_go();
    grid.wait(MINUTE);

    let (term, leaf) = (grid.supernode().term, grid.first_leaf(&root));
    // The leaf need not be the first in its container.
    assert!((0..32).any(|sector| {
        grid.spoil(&peers[1..2], "container", sector * 512);
        !grid.holders_of(leaf).contains(&peers[1])
    }));
    assert!(grid.restore("monday").is_ok());
    grid.wait(10 * MINUTE);
    assert_eq!((grid.holders_of(leaf).len(), grid.supernode().term), (12, term));
}

#[test]
fn r19_repairs_wait_for_no_overdue_checkpoint_that_hangs_while_it_is_written_or_sealed() {
    for is_sealing in [false, true] {
        let limits = Limits { log_backlog_bytes: 8 << 10, ..Limits::default() };
        let mut shape = Shape { nodes: 12, limits, ..Shape::default() };
        shape.settings.checkpoint_after_bytes = 1 << 10;
        let grid = SimGrid::new(7, shape);
        let (peers, root) = (grid.peers(), grid.back_up("monday", &grid.data(4_000)));
        grid.settle();
        grid.hold(Leg::Request, move |_, Checkpointing(_, step)| matches!(step, CheckpointStep::Seal(_)) == is_sealing);
        assert!((0..40).any(|day| grid.try_back_up(&day.to_string(), &grid.data(4_000)).is_err()));

        let leaf = grid.first_leaf(&root);
        grid.spoil(&peers[1..2], "container", 0);
        assert!(grid.restore("monday").is_ok());
        // Sooner than a checkpoint is given up.
        grid.wait(Duration::from_secs(40));
        assert!(grid.holders_of(leaf).contains(&peers[1]));
    }
}

#[test]
fn a_disk_that_is_slow_only_to_read_stops_no_backup_restore_repair_or_collection() {
    for (ailing, milliseconds) in [(0, 300), (0, 30_000), (5, 300), (5, 30_000)] {
        let grid = SimGrid::new(7, Shape { hardware: Some(Hardware::HARD_DISK), ..Shape::default() });
        let (peers, ledger) = (grid.peers(), grid.data(100_000));
        grid.back_up("monday", &ledger);
        grid.settle();
        grid.inject_disk_fault(&peers[ailing..=ailing], DiskFault::SlowReads(milliseconds));
        let case = format!("with reads of {milliseconds} ms at peer {ailing}");
        assert!(grid.restore("monday") == Ok(ledger.clone()), "{case}");
        for content in [ledger.clone(), grid.data(100_000)] {
            assert!(grid.try_back_up("tuesday", &content).is_ok(), "{case}");
        }
        let epoch = grid.epoch();
        grid.execute(AdminCommand::Collect { audit: true });
        grid.destroy(&peers[8..9]);
        grid.wait(Duration::from_secs(5));
        grid.forget(&peers[8..9]);
        let has_recovered_a_minute_later = |_| {
            grid.wait(MINUTE);
            grid.status().health == Health::Healthy && grid.epoch().0 >= epoch.0 + 5
        };
        assert!((0..20).any(has_recovered_a_minute_later), "{case}: {:?} in {}", grid.status().health, grid.epoch());
    }
}

#[test]
fn backups_go_on_though_the_leaders_disk_is_very_slow_to_read() {
    let limits = Limits { log_backlog_bytes: 8 << 10, ..Limits::default() };
    let mut shape = Shape { hardware: Some(Hardware::HARD_DISK), limits, ..Shape::default() };
    shape.settings.checkpoint_after_bytes = 1 << 10;
    let grid = SimGrid::new(7, shape);
    grid.back_up("monday", &grid.data(4_000));
    grid.inject_disk_fault(&grid.peers()[..1], DiskFault::SlowReads(30_000));
    let failed = (0..20).filter(|day| grid.try_back_up(&day.to_string(), &grid.data(4_000)).is_err()).count();
    assert!(failed <= 1, "{failed} of 20 backups have failed");
}

fn nodes_with_a_slow_disk(grid: &SimGrid) -> Vec<String> {
    grid.status().nodes.into_iter().filter(|node| !node.slow_folders.is_empty()).map(|node| node.name).collect()
}

#[test]
fn a_disk_that_is_slow_to_read_or_hangs_is_replaced_and_named_until_it_is_well() {
    let usual = [(0, 500), (5, 500), (5, 2_500), (0, 100_000), (5, 100_000)].map(|case| (case, false));
    for ((ailing, milliseconds), waits_a_day) in usual.into_iter().chain([((0, 100_000), true), ((5, 100_000), true)]) {
        let mut shape = Shape { hardware: Some(Hardware::HARD_DISK), ..Shape::default() };
        if waits_a_day {
            shape.settings.rebuild_after = 24 * 60 * MINUTE;
        }
        let (grid, may_be_rebuilt) = (SimGrid::new(7, shape), milliseconds == 100_000 && !waits_a_day);
        let (ailing, ledger) = (&grid.peers()[ailing..=ailing], grid.data(100_000));
        grid.back_up("monday", &ledger);
        grid.settle();
        grid.inject_disk_fault(ailing, DiskFault::SlowReads(milliseconds));
        let case = format!("with reads of {milliseconds} ms at {ailing:?}");
        assert!(grid.restore("monday") == Ok(ledger.clone()), "{case}");
        grid.wait(MINUTE / 2);
        for _ in 0..20 {
            assert!(!grid.peers().contains(&ailing[0]), "{case}");
            assert_eq!(nodes_with_a_slow_disk(&grid), ailing, "{case}");
            grid.wait(MINUTE / 4);
        }

        grid.calm();
        // A device that hung has yet to finish the reads that it began. Unless the grid waits, its slot is rebuilt by then.
        let is_back_a_minute_later = |_| {
            grid.wait(MINUTE);
            (grid.peers().contains(&ailing[0]) || may_be_rebuilt) && nodes_with_a_slow_disk(&grid).is_empty()
        };
        assert!((0..60).any(is_back_a_minute_later), "{case}");
    }
}

#[test]
fn no_disk_is_replaced_for_the_queues_of_many_restores() {
    let grid = SimGrid::new(7, Shape { hardware: Some(Hardware::HARD_DISK), ..Shape::default() });
    (0..40).for_each(|day| drop(grid.back_up(&day.to_string(), &grid.data(100_000))));
    grid.settle();
    let term = grid.supernode().term;
    for _ in 0..10 {
        assert_eq!(grid.restore_all(), Ok(40));
    }
    assert_eq!((grid.supernode().term, nodes_with_a_slow_disk(&grid)), (term, Vec::new()));
}

#[test]
fn a_node_that_passes_only_small_messages_gets_its_slot_back_only_once_it_is_well() {
    let grid = SimGrid::new(7, Shape::default());
    grid.back_up("sunday", &grid.data(60_000));
    let narrowed = &grid.peers()[5..6];
    grid.narrow(narrowed);
    while grid.peers().contains(&narrowed[0]) {
        grid.back_up("monday", &grid.data(20_000));
    }
    let term = grid.supernode().term;
    for _ in 0..20 {
        grid.wait(Duration::from_secs(10));
        grid.back_up("tuesday", &grid.data(20_000));
    }
    assert_eq!(grid.supernode().term, term, "it has stalled writes again");
    grid.calm();
    grid.wait_for_map(|_| grid.peers().contains(&narrowed[0]));
}

/// A peer that is merely slow would stay, for the sake of the margin.
#[test]
fn a_peer_that_lets_no_write_through_is_replaced_though_three_slots_are_behind() {
    for (peer, is_stalled) in [(0, true), (5, true), (5, false)] {
        let mut shape = Shape { nodes: 17, ..Shape::default() };
        shape.settings.rebuild_after = 60 * MINUTE;
        let grid = SimGrid::new(7, shape);
        let (peers, ledger) = (grid.peers(), grid.data(20_000));
        grid.back_up("monday", &ledger);
        grid.strike(&peers[1..4], ProcessFault::Kill);
        grid.back_up("tuesday", &grid.data(20_000));

        let ailing = &peers[peer..=peer];
        if is_stalled {
            grid.inject_disk_fault(ailing, DiskFault::Stalled)
        } else {
            grid.narrow(ailing)
        }
        grid.back_up("wednesday", &grid.data(20_000));
        assert!(!grid.peers().contains(&ailing[0]), "peer {peer}, stalled: {is_stalled}");
        grid.calm();
        grid.settle();
        assert_eq!(grid.restore("monday"), Ok(ledger));
    }
}
