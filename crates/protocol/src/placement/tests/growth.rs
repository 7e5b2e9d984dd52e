//! Placement as a grid forms, grows and shrinks: balance, spread and how much data moves.

use super::*;

/// Adds `added` to a grid, and compares what moved with the least that any even balance would have to move.
fn check_growth(start: impl IntoIterator<Item = NodeReport>, added: impl IntoIterator<Item = NodeReport>) -> Grid {
    let capacity = |grid: &Grid| grid.status().nodes.iter().map(|node| node.capacity_bytes as f64).sum::<f64>();
    let mut grid = Grid::new(start);
    assert!(grid.status().settled && grid.fullest() <= 1.1, "formed with {}", grid.fullest());
    let (nodes, before) = (grid.up.len(), capacity(&grid));
    grid.add(added);
    let least = SLOTS as f64 * (1.0 - before / capacity(&grid));
    grid.settle();
    let (fullest, moved, supernodes) = (grid.fullest(), grid.moved / least, grid.map.supernodes.len());
    println!("{nodes} to {} nodes: {supernodes} supernodes, fullest {fullest:.3}, moved {moved:.3}", grid.up.len());
    assert!(fullest <= 1.1 && (0.7..=1.25).contains(&moved));
    grid
}

#[test]
fn a_grid_of_any_size_grows_evenly_and_moves_little() {
    for (from, to) in
        [(12, 13), (12, 24), (13, 14), (16, 17), (16, 19), (24, 28), (24, 64), (31, 33), (240, 241), (240, 280)]
    {
        check_growth(alike(0..from), alike(from..to));
    }
}

#[test]
fn a_thousand_nodes_of_three_sizes_in_racks_grow_evenly() {
    let nodes = |numbers: std::ops::Range<u64>| numbers.map(|n| node(n, n / 20, [8, 12, 20][n as usize % 3] * TB));
    let grid = check_growth(nodes(0..860), nodes(860..1000));
    assert_eq!(grid.status().margin.racks, 3);
}

#[test]
fn the_disks_of_one_node_are_filled_evenly_too() {
    let with_disks = |numbers: std::ops::Range<u64>| {
        alike(numbers).map(|mut report| {
            let disk = report.disks[0];
            report.disks = (0..5).map(|index| DiskReport { id: DiskId(disk.id.0 * 5 + index), ..disk }).collect();
            report
        })
    };
    check_growth(with_disks(0..18), with_disks(18..21));
}

#[test]
fn a_grid_that_is_83_percent_full_can_split_and_grow() {
    let mut grid = Grid::new(alike(0..16));
    grid.compressed_bytes = 16 * TB * 83 / 100 * 9 / 12;
    grid.add(alike(16..19));
    grid.settle();
    assert!(grid.map.supernodes.len() > 16 && grid.fullest() <= 1.1);
}

#[test]
fn r13_disks_without_room_do_not_split_just_to_be_level() {
    let splits = |percent: u64| {
        let mut grid = Grid::new(alike(0..16));
        (grid.compressed_bytes, grid.map.settings.slots_per_node) = (16 * TB * percent / 100 * 9 / 12, 10);
        grid.add(alike(16..18).map(|mut crowded| {
            crowded.disks[0].limit_bytes = 0;
            crowded
        }));
        grid.work();
        plan(&grid.map, &grid.health_view()).splits.len()
    };
    assert_eq!((splits(50) > 0, splits(90)), (true, 0));
}

#[test]
fn equal_supernodes_do_not_all_split_at_once() {
    let mut grid = Grid::new(alike(0..64));
    grid.map.settings.split_at_bytes = 1 << 30;
    grid.compressed_bytes = 64 << 30;
    grid.settle();
    assert!((80..112).contains(&grid.map.supernodes.len()));
    assert_eq!(grid.map.supernodes.keys().map(|prefix| prefix.share()).sum::<f64>(), 1.0);
    assert_eq!(grid.moved, 0.0);
}

#[test]
fn leaders_are_spread_over_new_nodes() {
    let grid = check_growth(alike(0..16), alike(16..32));
    let leaders: BTreeSet<_> = grid.status().supernodes.into_iter().map(|supernode| supernode.leader).collect();
    assert!(leaders.len() >= 26, "only {} nodes lead", leaders.len());
}

#[test]
fn a_fourth_rack_lets_the_grid_survive_any_one() {
    let mut grid = Grid::new((0..18).map(|n| node(n, n % 3, TB)));
    assert_eq!(grid.status().margin.racks, 0);
    grid.add((18..23).map(|n| node(n, 3, TB)));
    grid.settle();
    let margin = grid.status().margin;
    assert_eq!((margin.nodes, margin.hosts, margin.racks), (3, 3, 1));
}

#[test]
fn the_first_node_of_a_new_rack_gets_only_its_share() {
    check_growth((0..60).map(|n| node(n, n % 3, TB)), [node(60, 3, TB)]);
}

#[test]
fn a_drained_node_is_left_with_nothing() {
    let mut grid = Grid::new(alike(0..16));
    drain(&mut grid.map, "n3").unwrap();
    assert!(!grid.status().nodes[3].drained && !grid.status().settled);
    grid.settle();
    assert!(grid.status().nodes[3].drained && grid.fullest() <= 1.1);
    assert!(grid.moved <= 1.25 * SLOTS as f64 / 16.0);

    let mut smallest = Grid::new(alike(0..12));
    assert_eq!(drain(&mut smallest.map, "n3"), Err(Refusal::TooFewLeft("n3".into())));
}

#[test]
fn a_drain_does_not_wait_for_a_disk_that_stays_slow() {
    let mut grid = Grid::new(alike(0..16));
    grid.add(alike(16..17));
    grid.on_probation.insert(Holder { node: NodeId(16), disk: DiskId(16) });
    drain(&mut grid.map, "n3").unwrap();
    let plan = plan(&grid.map, &grid.health_view());
    let leaving = plan.moves.iter().filter(|step| step.from.node == NodeId(3));
    assert_eq!(leaving.count() as u32, grid.status().nodes[3].slots);
    assert!(plan.moves.iter().all(|step| step.to.node != NodeId(16)));
}

#[test]
fn a_degraded_supernode_is_neither_split_nor_moved() {
    let mut grid = Grid::new(alike(0..12));
    grid.add(alike(12..20));
    grid.kill(NodeId(0));
    grid.fail_over();
    grid.work();
    let health_view = grid.health_view();
    let plan = plan(&grid.map, &health_view);
    assert!(!plan.is_empty() && plan.planned_changes(&grid.map, &health_view).is_empty());
}

#[test]
fn a_preview_says_what_will_move() {
    let mut grid = Grid::new(alike(0..24));
    grid.compressed_bytes = 9 * TB;
    grid.work();
    let preview = preview(&grid.map, &grid.up, 17, &["n1".into()]).unwrap();
    grid.add(alike(24..41));
    drain(&mut grid.map, "n1").unwrap();
    assert!(grid.status().planned.moves > 0 && grid.status().seconds_left > Some(0));
    grid.settle();
    assert_eq!((preview.planned.splits as usize, preview.stranded_slots), (grid.map.supernodes.len() - 32, 0));
    assert!((0.9..1.1).contains(&(preview.planned.bytes as f64 / (grid.moved * TB as f64))));
    assert!((30..=33).contains(&preview.fullest_percent));
}

#[test]
fn a_node_that_has_been_drained_is_not_even_the_last_resort() {
    let mut grid = Grid::new(alike(0..13));
    drain(&mut grid.map, "n3").unwrap();
    grid.settle();
    assert!(grid.status().nodes[3].drained);
    grid.kill(NodeId(0));
    grid.fail_over();
    assert_eq!(grid.status().nodes[3].slots, 0);
}

#[test]
fn a_new_grid_shares_out_the_slots_that_restores_read() {
    let grid = Grid::new(alike(0..16));
    let read = |node| {
        let slots = grid.map.supernodes.values().flat_map(|supernode| &supernode.slots[..crate::QUORUM]);
        slots.filter(|slot| slot.owner.node == node).count()
    };
    assert!(grid.map.nodes.keys().all(|node| (8..=10).contains(&read(*node))));
}

#[test]
fn a_supernode_whose_leader_has_not_reported_is_not_taken_for_empty() {
    let mut grid = Grid::new(alike(0..24));
    grid.compressed_bytes = 9 * TB;
    grid.work();
    assert_eq!(grid.status().unreported_supernodes, 0);
    grid.up.values_mut().find_map(|report| report.leading.pop()).unwrap();
    assert_eq!(grid.status().unreported_supernodes, 1);
    assert!(preview(&grid.map, &grid.up, 0, &["n1".into()]).is_err());
}

#[test]
fn a_second_drain_does_not_count_on_a_node_that_is_down() {
    let mut grid = Grid::new(alike(0..14));
    grid.kill(NodeId(0));
    let health_view = grid.health_view();
    let outcomes = [1, 2, 1].map(|node| {
        let name = grid.map.nodes[&NodeId(node)].info.name.clone();
        drain_if_there_is_room(&mut grid.map, &health_view, &name).is_ok()
    });
    assert_eq!(outcomes, [true, false, true]);
}

#[test]
fn a_full_disk_in_a_level_grid_gives_one_slot_to_a_disk_that_has_room_if_there_is_one() {
    for others_have_room in [true, false] {
        let mut grid = Grid::new(alike(0..16));
        grid.settle();
        let full = grid.first().slots[0].owner;
        for node in Vec::from_iter(grid.up.keys().copied()) {
            let disk = grid.disk(node);
            disk.full = node == full.node;
            if disk.full || !others_have_room {
                disk.used_bytes = disk.limit_bytes;
            }
        }
        let givers = Vec::from_iter(plan(&grid.map, &grid.health_view()).moves.iter().map(|step| step.from));
        assert_eq!(givers, Vec::from_iter(others_have_room.then_some(full)));
    }
}

/// Its 16 supernodes are too few for the 3 nodes that have just joined, and the old disks are so full.
fn grown_grid(percent: u64) -> Grid {
    let mut grid = Grid::new(alike(0..16));
    grid.compressed_bytes = 16 * TB * percent / 100 * 9 / 12;
    grid.add(alike(16..19));
    grid.work();
    grid
}

#[test]
fn r13_on_nearly_full_disks_moves_go_before_splits() {
    let begins_a_split = |percent| {
        let grid = grown_grid(percent);
        let changes = plan(&grid.map, &grid.health_view()).planned_changes(&grid.map, &grid.health_view());
        assert!(changes.values().any(|it| matches!(it, PlannedChange::Move(_))));
        changes.values().any(|it| *it == PlannedChange::Split)
    };
    assert_eq!([50, 80].map(begins_a_split), [true, false]);
}

#[test]
fn r13_the_fullest_disk_gives_a_slot_away_first() {
    for fullest in Vec::from_iter(grown_grid(80).up.into_keys().take(16)) {
        let mut grid = grown_grid(80);
        grid.disk(fullest).used_bytes += TB / 20;
        assert_eq!(plan(&grid.map, &grid.health_view()).moves[0].from.node, fullest);
    }
}

#[test]
fn r13_where_room_is_short_the_disks_that_have_the_most_stand_in() {
    let mut grid = Grid::new(alike(0..64));
    grid.compressed_bytes = 64 * TB * 78 / 100 * 9 / 12;
    grid.work();
    let nodes = Vec::from_iter(grid.up.keys().copied());
    nodes.iter().step_by(2).for_each(|node| grid.disk(*node).used_bytes += TB / 20);
    grid.kill(nodes[0]);
    grid.fail_over();
    let stand_ins = Vec::from_iter(grid.map.slots().filter(|it| it.absent_owner.is_some()).map(|it| it.owner.node));
    assert!(!stand_ins.is_empty() && nodes.iter().step_by(2).all(|fuller| !stand_ins.contains(fuller)));
}

#[test]
fn splits_alone_move_no_leader() {
    let mut grid = Grid::new(alike(0..48));
    let some = Vec::from_iter(grid.map.supernodes.keys().copied().step_by(5));
    let split = Cause { planned_change: Some(PlannedChange::Split), ..Cause::default() };
    grid.end_terms(some.into_iter().map(|prefix| (prefix, split.clone())));
    grid.work();
    assert_eq!(plan(&grid.map, &grid.health_view()).leaders, BTreeMap::new());
}

#[test]
fn no_leader_is_planned_for_a_sidelined_disk_that_has_its_slots() {
    let mut grid = Grid::new(alike(0..16));
    let idle = grid.first().leading_slot().owner;
    for prefix in Vec::from_iter(grid.map.supernodes.keys().copied()) {
        let supernode = grid.map.supernodes.get_mut(&prefix).unwrap();
        let others = (0..).zip(&supernode.slots).filter(|(_, slot)| slot.owner != idle);
        supernode.leader = others.min_by_key(|(_, slot)| slot.owner).unwrap().0;
    }
    grid.work();
    let is_to_lead = |grid: &Grid| {
        let leaders = plan(&grid.map, &grid.health_view()).leaders;
        leaders.iter().any(|(prefix, slot)| grid.map.supernodes[prefix].slots[usize::from(*slot)].owner == idle)
    };
    assert!(is_to_lead(&grid));
    let sideline =
        Sideline { mount: Mount(0), since_ms: 0, back_through: Some(grid.first().prefix), is_starved: false };
    grid.map.sidelined.insert(idle, sideline);
    assert!(!is_to_lead(&grid));
}

#[test]
fn a_preview_plans_as_if_a_sidelined_disk_had_its_slots_back() {
    let mut grid = Grid::new(alike(0..13));
    grid.compressed_bytes = 3 * TB;
    let (slow, report) = (Holder { node: NodeId(3), disk: DiskId(3) }, grid.kill(NodeId(3)));
    grid.fail_over();
    grid.up.insert(slow.node, report);
    grid.map.sidelined.insert(slow, Sideline { mount: Mount(0), since_ms: 0, back_through: None, is_starved: false });
    grid.work();
    for name in ["n3", "n4"] {
        let preview = preview(&grid.map, &grid.up, 0, &[name.into()]).unwrap();
        assert!(preview.stranded_slots == 0 && preview.planned.bytes > TB / 4, "{name}: {preview:?}");
    }
}

#[test]
fn r12_no_larger_server_gets_a_fourth_slot() {
    let server = |host: u64, nodes: u64, size: u64| {
        (0..nodes).map(move |number| {
            let mut report = node(100 * host + number, 0, size * TB);
            report.info.host = format!("h{host}");
            report
        })
    };
    for (nodes, added) in [(4, vec![(5, 4, 2)]), (4, vec![(5, 8, 4)]), (3, vec![(5, 9, 1), (6, 1, 4)])] {
        let mut grid = Grid::new((1..=4).flat_map(|host| server(host, nodes, 1)));
        grid.add(added.into_iter().flat_map(|(host, nodes, size)| server(host, nodes, size)));
        grid.settle();
        assert_eq!(grid.status().margin.hosts, 1);
    }
}

/// Grows 240 nodes by a sixth, with no more changes at once than the coordinator allows. Each is over before the next
/// begin. Returns the changes of each turn.
fn turns_of_growth(percent_full: u64) -> Vec<Vec<PlannedChange>> {
    let (mut grid, mut turns) = (Grid::new(alike(0..240)), Vec::new());
    grid.compressed_bytes = 240 * TB * percent_full / 100 * 9 / 12;
    grid.add(alike(240..280));
    while turns.len() < 200 {
        grid.work();
        grid.release(true);
        let health_view = grid.health_view();
        let changes = plan(&grid.map, &health_view).planned_changes(&grid.map, &health_view);
        if changes.is_empty() {
            assert!(grid.status().settled && grid.fullest() <= 1.1);
            return turns;
        }
        let (splits, others): (Vec<_>, Vec<_>) = changes.into_iter().partition(|it| it.1 == PlannedChange::Split);
        let begun = Vec::from_iter(splits.into_iter().take(2).chain(others).take(20));
        turns.push(begun.iter().map(|(_, change)| change.clone()).collect());
        grid.end_terms(
            begun.into_iter().map(|(it, change)| (it, Cause { planned_change: Some(change), ..Cause::default() })),
        );
    }
    panic!("the grid does not settle");
}

#[test]
fn most_terms_that_growth_ends_move_two_slots() {
    let moves = |change| if let PlannedChange::Move(moves) = change { Some(moves.len()) } else { None };
    let terms = Vec::from_iter(turns_of_growth(50).into_iter().flatten().filter_map(moves));
    let slots: usize = terms.iter().sum();
    assert!(slots > 400 && terms.len() * 10 < slots * 6, "{slots} slots in {} terms", terms.len());
}

#[test]
fn r13_on_nearly_full_disks_a_split_waits_only_for_the_moves_of_its_own_disks() {
    let has_both = |turn: &Vec<PlannedChange>| {
        turn.contains(&PlannedChange::Split) && turn.iter().any(|it| matches!(it, PlannedChange::Move(_)))
    };
    assert!(turns_of_growth(88).iter().any(has_both));
}

#[test]
fn r13_moves_that_do_not_end_keep_no_nearly_full_grid_from_getting_its_supernodes() {
    let mut grid = Grid::new(alike(0..256));
    grid.compressed_bytes = 256 * TB * 80 / 100 * 9 / 12;
    grid.add(alike(256..257));
    grid.map.settings.slots_per_node = 13;
    grid.work();
    let health_view = grid.health_view();
    let plan = plan(&grid.map, &health_view);
    let in_a_move = BTreeSet::from_iter(plan.moves.iter().map(|step| step.from));
    let must_wait = |it: &Prefix| grid.map.supernodes[it].slots.iter().any(|slot| in_a_move.contains(&slot.owner));
    assert!(plan.splits.len() > 20 && !in_a_move.is_empty() && !plan.splits.iter().any(must_wait));
}

#[test]
fn a_grid_settles_before_a_starved_node_without_slots_has_deleted_its_files() {
    let mut grid = Grid::new(alike(0..16));
    let (slow, report) = (Holder { node: NodeId(3), disk: DiskId(3) }, grid.kill(NodeId(3)));
    grid.settle();
    grid.up.insert(slow.node, NodeReport { sweep_due: true, ..report });
    let is_settled = [false, true].map(|is_starved| {
        grid.map.sidelined.insert(slow, Sideline { mount: Mount(0), since_ms: 0, back_through: None, is_starved });
        grid.work();
        grid.status().settled
    });
    assert_eq!(is_settled, [false, true]);
}
