//! Placement after failures: stand-ins, hand-backs, previous owners and suspected loss.

use std::time::Duration;

use gridvault_api::Health;

use super::*;
use crate::map::{GENERATION, Term};

fn owners(map: &Map) -> Vec<Holder> {
    map.slots().map(|slot| slot.owner).collect()
}

/// The owners of the first supernode's slots, but for its leader.
fn followers(grid: &Grid) -> Vec<(u8, NodeId)> {
    let first = grid.first();
    (0..).zip(first.slots.iter().map(|slot| slot.owner.node)).filter(|(index, _)| *index != first.leader).collect()
}

/// The disks of the nodes that own none of the first supernode's slots.
fn spares(grid: &Grid) -> Vec<Holder> {
    let first = grid.first();
    let others = grid.up.iter().filter(|(node, _)| first.slots.iter().all(|slot| slot.owner.node != **node));
    others.map(|(&node, report)| Holder { node, disk: report.disks[0].id }).collect()
}

fn first_survey(grid: &mut Grid) -> &mut Survey {
    let prefix = grid.first().prefix;
    let chain = grid.up.values_mut().flat_map(|node| &mut node.leading).find(|chain| chain.prefix == prefix);
    chain.and_then(|chain| chain.survey.as_mut()).unwrap()
}

#[test]
fn a_node_that_comes_back_gets_its_slots_back_and_nothing_else_moves() {
    let mut grid = Grid::new(alike(0..24));
    let before = owners(&grid.map);
    let report = grid.kill(NodeId(5));
    assert_eq!((grid.status().health, grid.status().writable), (Health::Degraded, false));
    grid.fail_over();
    grid.work();
    grid.release(false);
    assert_eq!((grid.status().margin.nodes, grid.status().writable), (2, true));
    assert!(plan(&grid.map, &grid.health_view()).moves.is_empty());

    grid.restart(NodeId(5), report);
    grid.on_probation.insert(Holder { node: NodeId(5), disk: DiskId(5) });
    grid.fail_over();
    assert_eq!(grid.status().nodes[5].slots, 0);
    grid.on_probation.clear();
    grid.settle();
    assert_eq!(owners(&grid.map), before);
}

#[test]
fn r12_no_repair_waits_for_a_disk_that_has_come_back_in_a_node_with_another_slot() {
    let mut grid = Grid::new(alike(0..16));
    let [(index, from), (_, to), ..] = followers(&grid)[..] else { unreachable!() };
    let mut report = grid.kill(from);
    grid.fail_over();
    grid.up.get_mut(&to).unwrap().disks.append(&mut report.disks);
    grid.restart(from, report);
    grid.fail_over();
    assert_eq!(grid.first().slots[usize::from(index)].absent_owner.map(|it| it.node), Some(to));
    grid.release(false);
    assert_eq!(grid.first().slots[usize::from(index)].absent_owner, None);
}

#[test]
fn the_status_tells_of_the_wait_for_an_absent_owner_that_is_back_and_full() {
    let mut grid = Grid::new(alike(0..16));
    let report = grid.kill(NodeId(5));
    grid.fail_over();
    grid.restart(NodeId(5), report);
    grid.disk(NodeId(5)).full = true;
    grid.fail_over();
    grid.work();
    assert_eq!(grid.status().repair_wait_seconds, grid.map.settings.rebuild_after.as_secs());
}

#[test]
fn a_dead_node_is_rebuilt_on_many_and_then_no_longer_missed() {
    let mut grid = Grid::new(alike(0..64));
    let before = owners(&grid.map);
    grid.kill(NodeId(0));
    grid.settle();
    let descendants = owners(&grid.map).into_iter().zip(before).filter(|(now, before)| now != before);
    assert_eq!(descendants.map(|(now, _)| now.node).collect::<BTreeSet<_>>().len(), 12);
    assert_eq!(grid.status().health, Health::Healthy);
}

#[test]
fn a_leader_stays_unless_it_must_go_and_with_no_spare_node_the_term_is_read_only() {
    let mut grid = Grid::new(alike(0..12));
    let (before, follower) = (grid.first(), followers(&grid)[0].1);
    grid.kill(follower);
    grid.fail_over();
    assert_eq!(grid.first().leader, before.leader);
    grid.kill(before.leading_slot().owner.node);
    grid.fail_over();
    let after = grid.first();
    assert!(after.leader().is_some_and(|(node, _)| grid.up.contains_key(&node)));
    assert_eq!(after.slots.iter().filter(|slot| slot.mount.is_none()).count(), 2);
}

#[test]
fn a_wiped_node_is_rebuilt_in_place() {
    for has_stand_ins in [false, true] {
        let mut grid = Grid::new(alike(0..16));
        let mut report = grid.kill(NodeId(2));
        if has_stand_ins {
            grid.fail_over();
        }
        report.disks[0].id = DiskId(1000);
        grid.restart(NodeId(2), report);
        assert_ne!(grid.status().health, Health::Healthy);
        grid.release(false);
        grid.fail_over();
        assert_eq!(grid.status().nodes[2].slots, 12);
        grid.settle();
        refresh(&mut grid.map, &grid.up);
        assert_eq!(grid.map.nodes[&NodeId(2)].disks.keys().collect::<Vec<_>>(), [&DiskId(1000)]);
    }
}

#[test]
fn a_slow_peer_is_not_replaced_while_three_slots_are_behind() {
    let mut grid = Grid::new(alike(0..20));
    let slow = followers(&grid).iter().take(4).map(|(index, _)| *index).collect();
    grid.end_terms([(grid.first().prefix, Cause { slow, ..Cause::default() })]);
    assert_eq!(grid.first().slots.iter().filter(|slot| slot.absent_owner.is_some()).count(), 3);
}

#[test]
fn a_full_disk_is_relieved_only_by_one_with_real_room() {
    let mut grid = Grid::new(alike(0..16));
    grid.compressed_bytes = 16 * TB * 9 / 10 * 9 / 12;
    grid.work();
    grid.disk(NodeId(0)).full = true;
    grid.fail_over();
    assert_eq!(grid.moved, 0.0);
    grid.add(alike(16..18));
    grid.fail_over();
    assert!(grid.status().nodes[0].slots == 0 && grid.status().nodes[16].slots > 0);
}

#[test]
fn r13_a_disk_that_is_half_used_and_yet_nearly_full_relieves_none() {
    // Below 90% a disk stands in for a full one, and takes only its new writes.
    for (limit_percent, stands_in) in [(54, false), (60, true)] {
        let mut grid = Grid::new(alike(0..16));
        grid.compressed_bytes = 16 * TB / 2 * 9 / 12;
        grid.work();
        // The rest of each disk is kept free for copies of its metadata.
        grid.up.values_mut().for_each(|report| report.disks[0].limit_bytes = TB * limit_percent / 100);
        let homes = |grid: &Grid| Vec::from_iter(grid.map.slots().map(|slot| slot.home()));
        let before = homes(&grid);
        grid.disk(NodeId(0)).full = true;
        grid.fail_over();
        assert_eq!((grid.moved > 0.0, homes(&grid)), (stands_in, before));
    }
}

#[test]
fn r13_a_slot_that_is_stuck_on_a_full_disk_goes_to_an_added_node_for_good() {
    let mut grid = Grid::new(alike(0..16));
    grid.compressed_bytes = 16 * TB * 9 / 10 * 9 / 12;
    grid.work();
    let (index, node) = followers(&grid)[0];
    let (index, prefix) = (usize::from(index), grid.first().prefix);
    grid.kill(node);
    grid.fail_over();
    grid.map.supernodes[&prefix].slots[index].absent_owner = None;
    let owner = grid.first().slots[index].owner;
    grid.disk(owner.node).full = true;
    grid.add(alike(16..18));
    grid.work();
    grid.fail_over();
    grid.work();
    let health_view = grid.health_view();
    let planned_change = plan(&grid.map, &health_view).planned_changes(&grid.map, &health_view).remove(&prefix);
    grid.end_terms([(prefix, Cause { planned_change, ..Cause::default() })]);
    let slot = &grid.first().slots[index];
    assert!(slot.owner.node >= NodeId(16) && slot.absent_owner.is_none() && slot.previous_owners.contains(&owner));
}

#[test]
fn a_previous_owner_is_kept_until_a_survey_of_this_term_finds_its_slot_whole() {
    let mut grid = Grid::new(alike(0..16));
    let (index, node) = followers(&grid)[0];
    let kept = |grid: &mut Grid| {
        grid.release(true);
        !grid.first().slots[usize::from(index)].previous_owners.is_empty()
    };
    grid.kill(node);
    grid.fail_over();
    assert!(kept(&mut grid), "the survey is of the term before");
    let spoilers: [&dyn Fn(&mut Survey); 4] = [
        &|survey| survey.check_pending = true,
        &|survey| survey.lost_blocks = 1,
        &|survey| survey.caught_up.fill(false),
        &|survey| survey.caught_up[usize::from(index)] = false,
    ];
    for spoil in spoilers {
        grid.work();
        grid.up.values_mut().flat_map(|node| &mut node.leading).flat_map(|chain| &mut chain.survey).for_each(spoil);
        assert!(kept(&mut grid));
    }
    grid.work();
    assert!(!kept(&mut grid));
}

#[test]
fn a_loss_is_suspected_before_any_leader_has_looked_and_by_the_next_coordinator_too() {
    let mut grid = Grid::new(alike(0..20));
    let mut losses = Losses::new(&grid.map);
    for (lost, (_, node)) in (1..=4).zip(followers(&grid)) {
        let name = grid.kill(node).info.name;
        assert_eq!(losses.review(&grid.map, &grid.health_view()), lost == 4);
        let health_view = grid.health_view();
        forget(&mut grid.map, &health_view, &name, true).unwrap();
    }
    grid.fail_over();
    grid.release(false);
    grid.map.loss_suspected = Losses::new(&grid.map).review(&grid.map, &grid.health_view());
    assert!(grid.map.loss_suspected);

    let mut losses = Losses::new(&grid.map);
    assert!(losses.review(&grid.map, &grid.health_view()));
    grid.work();
    assert!(!losses.review(&grid.map, &grid.health_view()));
}

#[test]
fn fragments_under_a_new_mount_do_not_count_until_they_are_checked() {
    let mut grid = Grid::new(alike(0..12));
    for (restarted, (_, node)) in (1..=4).zip(followers(&grid)) {
        grid.disk(node).mount.0 += 1;
        assert_eq!(grid.status().supernodes[0].fragments, 12 - restarted);
    }
    // Nothing says that they are gone, and nothing may be risked on their being there.
    assert_eq!((grid.status().health, grid.status().margin.nodes), (Health::Degraded, 0));
    let (_, restarted) = followers(&grid)[0];
    let (name, health_view) = (grid.kill(restarted).info.name, grid.health_view());
    assert!(matches!(forget(&mut grid.map, &health_view, &name, false), Err(Refusal::WouldLoseData { .. })));
}

#[test]
fn only_the_first_end_recorded_stands() {
    let mut grid = Grid::new(alike(0..12));
    let (first, health_view) = (grid.first(), grid.health_view());
    let mut layout = Layout::new(&grid.map, &health_view);
    for number in [7, 8] {
        let end = Position { term: first.term, number };
        end_term(&mut grid.map, &health_view, &mut layout, (first.prefix, first.term), end, &Cause::default());
    }
    assert_eq!((grid.first().term, grid.first().start.number), (Term(2), 7));
}

#[test]
fn a_rebuilt_map_reuses_no_term_that_the_lost_one_may_have_given_out() {
    let mut grid = Grid::new(alike(0..12));
    grid.map.version = GENERATION + 5;
    grid.end_terms([(grid.first().prefix, Cause::default())]);
    assert_eq!(grid.first().term, Term(GENERATION));
}

#[test]
fn forgotten_disks_count_as_fenced_only_if_an_intact_peer_answers() {
    let start = Position { term: Term(3), number: 40 };
    let ending = Ending { term: Term(4), start, quorum: 9, forgotten: 4 };
    let mut answers = vec![Fenced { last: Position { number: 30, ..start }, ..Fenced::default() }; 8];
    assert_eq!(ending.end(&answers), None);
    answers[0].last = Position { term: Term(4), number: 41 };
    assert_eq!(ending.end(&answers), Some(answers[0].last));
    assert_eq!(ending.end(&answers[..4]), None);
    assert!(!ending.is_durable(answers[0].last, 5, 3) && ending.is_durable(answers[0].last, 8, 0));
}

#[test]
fn r5_a_majority_of_logs_will_do_only_for_a_term_that_has_added_nothing() {
    let start = Position { term: Term(3), number: 40 };
    let ending = Ending { term: Term(4), start, quorum: 9, forgotten: 0 };
    assert!(ending.is_durable(start, 7, 0));
    assert!(!ending.is_durable(start, 6, 0) && !ending.is_durable(start, 8, 1));
    assert!(!ending.is_durable(Position::first_of(Term(4)), 8, 0));
}

#[test]
fn a_batch_is_left_out_only_if_a_quorum_lacks_it_and_it_was_never_acknowledged() {
    let ending = Ending { term: Term(4), start: Position { term: Term(3), number: 40 }, quorum: 9, forgotten: 0 };
    let end = |having: usize, lacking: usize, same_mount: bool| {
        let answer = |number| Fenced { last: Position { term: Term(4), number }, same_mount, ..Fenced::default() };
        ending.end(&[vec![answer(43); having], vec![answer(42); lacking]].concat()).map(|end| end.number)
    };
    assert_eq!([end(1, 11, true), end(3, 9, true)], [Some(42); 2]);
    assert_eq!([end(1, 8, true), end(4, 8, true), end(1, 11, false)], [Some(43); 3]);
}

#[test]
fn one_mount_that_has_not_taken_a_batch_is_enough_to_leave_it_out() {
    let at = |term, number| Position { term: Term(term), number };
    let ending = Ending { term: Term(4), start: at(3, 40), quorum: 9, forgotten: 0 };
    let end = |last, taken| {
        let mut answers = vec![Fenced { last: at(4, 43), same_mount: true, taken: at(4, 43), ..Fenced::default() }; 9];
        answers[0] = Fenced { last, taken, ..answers[0] };
        ending.end(&answers).map(|end| end.number)
    };
    // It may have copied the batch in an earlier attempt.
    assert_eq!([end(at(4, 42), at(4, 42)), end(at(4, 43), at(4, 42))], [Some(42); 2]);
    // It has dropped a corrupt batch, or has been mounted again.
    assert_eq!([end(at(4, 42), at(4, 43)), end(at(4, 42), Position::default())], [Some(43); 2]);
}

#[test]
fn a_closing_batch_is_left_out_only_if_a_quorum_lacks_it() {
    let ending = Ending { term: Term(4), start: Position { term: Term(3), number: 40 }, quorum: 9, forgotten: 0 };
    let (before, closing) = (Position { term: Term(4), number: 50 }, closing_position(ending.term));
    let end = |lacking: usize| {
        let answer = |slot| {
            let last = if slot < lacking { before } else { closing };
            Fenced { last, same_mount: true, taken: last, ..Fenced::default() }
        };
        ending.end(&(0..12).map(answer).collect::<Vec<_>>())
    };
    assert_eq!([8, 9].map(end), [Some(closing), Some(before)]);
}

#[test]
fn a_log_of_an_earlier_term_does_not_testify_against_a_batch_because_their_numbers_match() {
    let at = |term, number| Position { term: Term(term), number };
    let ending = Ending { term: Term(4), start: at(3, 40), quorum: 9, forgotten: 0 };
    let is_kept = |others, last| {
        let answers = [vec![others; 9], vec![last]].concat();
        let answers = answers.into_iter().map(|last| Fenced { last, same_mount: true, ..Fenced::default() });
        ending.end(&answers.collect::<Vec<_>>()) == Some(last)
    };
    assert!(is_kept(at(3, 6), at(4, 7)) && is_kept(Position::default(), at(4, 1)));
    assert!(!is_kept(ending.start, at(4, 1)) && !is_kept(closing_position(Term(3)), at(4, 1)));
}

#[test]
fn a_slot_of_format_4_is_read_as_it_was_written() {
    let owner = Holder { node: NodeId(1), disk: DiskId(2) };
    for mount in [None, Some(Mount(3))] {
        let old = crate::frame::encode(&(owner, mount, Vec::<Holder>::new(), Vec::<DiskId>::new(), None::<Holder>));
        assert_eq!(crate::frame::decode(&old), Ok(crate::map::Slot::new(owner, mount)));
    }
}

#[test]
fn r8_an_owner_that_the_last_survey_found_short_does_not_count_in_a_term_that_has_no_survey_yet() {
    let mut grid = Grid::new(alike(0..12));
    for survey in grid.up.values_mut().flat_map(|node| &mut node.leading).flat_map(|chain| &mut chain.survey) {
        survey.spreads[0][4] = None;
    }
    assert_eq!(grid.status().margin.nodes, 2);
    grid.end_terms(Vec::from_iter(grid.map.supernodes.keys().map(|prefix| (*prefix, Cause::default()))));
    assert_eq!(grid.status().margin.nodes, 2);
    grid.map.loss_suspected = true;
    assert_eq!(grid.status().margin.nodes, 0);
}

#[test]
#[ignore = "known issue: a copied configuration takes the name of a node that restarts"]
fn a_machine_with_other_disks_takes_the_name_of_a_node_that_is_down_only_once_that_is_forgotten() {
    let mut grid = Grid::new(alike(0..13));
    let mut twin = grid.kill(NodeId(3));
    (twin.info.peer_endpoint, twin.map, twin.disks[0].id) = ("elsewhere:1".into(), None, DiskId(99));
    assert!(admit(&mut grid.map, &twin, |_| false).is_err());
    let health_view = grid.health_view();
    forget(&mut grid.map, &health_view, "n3", false).unwrap();
    assert_eq!(admit(&mut grid.map, &twin, |_| false), Ok(NodeId(3)));
}

#[test]
fn strangers_and_doubles_are_refused_and_a_live_node_is_not_forgotten() {
    let mut grid = Grid::new(alike(0..12));
    let mut double = node(3, 0, TB);
    double.info.peer_endpoint = "elsewhere:1".into();
    assert!(matches!(admit(&mut grid.map, &double, |_| true), Err(Refusal::NameInUse(_))));
    assert_eq!(admit(&mut grid.map, &double, |_| false), Ok(NodeId(3)));
    double.info.name = "renamed".into();
    let copy = admit(&mut grid.map, &double, |_| false).unwrap();
    grid.up.insert(copy, double);
    assert!(matches!(refresh(&mut grid.map, &grid.up)[..], [Refusal::DiskInUse { .. }]));
    assert!(grid.map.nodes[&copy].disks.is_empty());
    assert!(grid.map.slots().flat_map(|slot| slot.holders()).all(|it| it.node != copy && !grid.map.is_forgotten(it)));
    let stranger = NodeReport { map: Some((GridId(2), 1)), ..node(99, 0, TB) };
    assert!(matches!(admit(&mut grid.map, &stranger, |_| false), Err(Refusal::OtherGrid(_))));
    let health_view = grid.health_view();
    assert!(matches!(forget(&mut grid.map, &health_view, "n1", true), Err(Refusal::StillUp(_))));
}

#[test]
fn a_grid_is_not_healthy_until_adopted_blocks_have_been_looked_at() {
    let mut grid = Grid::new(alike(0..12));
    assert_eq!(grid.status().health, Health::Healthy);
    let chain = grid.up.values_mut().flat_map(|report| &mut report.leading).next().unwrap();
    chain.survey.as_mut().unwrap().check_pending = true;
    assert_eq!((grid.status().health, grid.status().settled), (Health::Degraded, false));
}

#[test]
fn giving_a_node_up_is_said_to_cost_only_its_own_fragments_in_a_term_that_nobody_has_joined_yet() {
    let mut grid = Grid::new(alike(0..12));
    for survey in grid.up.values_mut().flat_map(|node| &mut node.leading).flat_map(|chain| &mut chain.survey) {
        survey.unjoined = (0..12).collect();
    }
    let (_, node) = followers(&grid)[0];
    let name = grid.kill(node).info.name;
    let health_view = grid.health_view();
    assert_eq!(forget(&mut grid.map, &health_view, &name, false).map(|cost| cost.fewest_fragments), Ok(11));
}

#[test]
fn r20_giving_a_node_up_is_said_to_cost_its_fragments_though_another_has_a_copy_of_its_disk() {
    let mut grid = Grid::new(alike(0..12));
    let [(_, dead), (_, other), ..] = followers(&grid)[..] else { panic!("a supernode has 12 peers") };
    let report = grid.kill(dead);
    grid.up.get_mut(&other).unwrap().disks.push(report.disks[0]);
    let health_view = grid.health_view();
    assert!(health_view.has_spare(report.disks[0].id));
    let cost = forget(&mut grid.map, &health_view, &report.info.name, false);
    assert_eq!(cost.map(|cost| cost.fewest_fragments), Ok(11));
}

#[test]
fn a_term_that_few_peers_have_joined_yet_is_not_reported_as_a_loss() {
    let mut grid = Grid::new(alike(0..12));
    for survey in grid.up.values_mut().flat_map(|node| &mut node.leading).flat_map(|chain| &mut chain.survey) {
        survey.unjoined = (2..12).collect();
        survey.caught_up[2..].fill(false);
    }
    assert_eq!(grid.status().health, Health::Degraded);
}

#[test]
fn a_peer_that_is_cut_off_is_replaced_though_three_slots_are_behind() {
    let mut grid = Grid::new(alike(0..20));
    let slow: Vec<u8> = followers(&grid).iter().take(4).map(|(index, _)| *index).collect();
    grid.cut_off.insert(grid.first().slots[usize::from(slow[3])].owner.node);
    // R8: one term replaces three at most.
    for (slow, replaced) in [(slow.clone(), 3), (slow[3..].to_vec(), 4)] {
        grid.end_terms([(grid.first().prefix, Cause { slow, ..Cause::default() })]);
        assert_eq!(grid.first().slots.iter().filter(|slot| slot.absent_owner.is_some()).count(), replaced);
    }
}

/// Under load all supernodes wait for the busiest disk, so one slot too many on it slows the whole grid.
#[test]
fn in_a_small_grid_no_disk_stands_in_twice_while_others_need_not_at_all() {
    for dead in 0..16 {
        let mut grid = Grid::new(alike(0..16));
        grid.kill(NodeId(dead));
        grid.fail_over();
        let most = grid.status().nodes.iter().map(|node| node.slots).max();
        assert_eq!(most, Some(13), "without node {dead}");
    }
}

#[test]
fn r12_a_previous_owner_stays_while_its_successor_has_yet_to_pass_on_another_slot() {
    let mut grid = Grid::new(alike(0..13));
    let (first, followers) = (grid.first(), followers(&grid));
    let [left, taken] = [0, 1].map(|at| usize::from(followers[at].0));
    let is_spare = |node: &NodeId| first.slots.iter().all(|slot| slot.owner.node != *node);
    let spare = grid.up.keys().copied().find(is_spare).unwrap();
    let spare = Holder { node: spare, disk: grid.disk(spare).id };
    let slots = &mut grid.map.supernodes.get_mut(&first.prefix).unwrap().slots;
    succession::transfer_slot(&mut slots[left], spare);
    succession::transfer_slot(&mut slots[taken], first.slots[left].owner);
    // A stand-in is not filled.
    slots[left].absent_owner = Some(first.slots[left].owner);
    grid.work();
    grid.release(false);
    assert_eq!(grid.first().slots[taken].previous_owners, [first.slots[taken].owner]);

    grid.release(true);
    grid.work();
    grid.release(true);
    assert!(grid.first().slots.iter().all(|slot| slot.previous_owners.is_empty()));
}

#[test]
fn r12_a_previous_owner_takes_a_second_slot_only_if_that_lets_writes_go_on() {
    for (slow, hung, full, is_taken) in
        [(1, 0, 0, false), (1, 1, 0, true), (0, 0, 1, true), (2, 2, 0, false), (0, 0, 2, false), (1, 1, 1, false)]
    {
        let mut grid = Grid::new(alike(0..13));
        let (first, followers) = (grid.first(), followers(&grid));
        let is_spare = |node: &NodeId| first.slots.iter().all(|slot| slot.owner.node != *node);
        let spare = grid.up.keys().copied().find(is_spare).unwrap();
        let spare = Holder { node: spare, disk: grid.disk(spare).id };
        let (left, previous_owner) = followers[10];
        let slots = &mut grid.map.supernodes.get_mut(&first.prefix).unwrap().slots;
        succession::transfer_slot(&mut slots[usize::from(left)], spare);
        followers[5..5 + full].iter().for_each(|(_, node)| grid.disk(*node).full = true);
        let [slow, hung] = [slow, hung].map(|count| Vec::from_iter(followers[..count].iter().map(|it| it.0)));
        let cause = Cause { slow, hung, ..Cause::default() };

        let mut health_view = grid.health_view();
        // As the detector does with every disk that it finds slow.
        health_view.on_probation.extend(cause.slow.iter().map(|index| first.slots[usize::from(*index)].owner));
        let next = successor(&grid.map, &health_view, &Layout::new(&grid.map, &health_view), &grid.first(), &cause);
        assert_eq!(next.slots.iter().any(|slot| slot.owner.node == previous_owner), is_taken, "{cause:?}, {full} full");
    }
}

#[test]
fn r13_a_stand_in_gives_its_slot_back_to_a_full_disk_only_if_it_has_no_room_to_join() {
    for (is_full, has_joined, waited_ms, is_given_back) in
        [(true, false, 2000, true), (true, false, 0, false), (true, true, 2000, false), (false, false, 2000, false)]
    {
        let mut grid = Grid::new(alike(0..13));
        let (prefix, (index, node)) = (grid.first().prefix, followers(&grid)[0]);
        let owner = |grid: &Grid| grid.first().slots[usize::from(index)].owner.node;
        let report = grid.kill(node);
        grid.fail_over();
        grid.restart(node, report);
        grid.work();
        let stand_in = owner(&grid);
        (grid.disk(node).full, grid.disk(stand_in).full) = (true, is_full);
        let chain = grid.up.values_mut().flat_map(|node| &mut node.leading).find(|it| it.prefix == prefix).unwrap();
        chain.awaited.push((index, Duration::from_millis(waited_ms)));
        chain.survey.as_mut().unwrap().unjoined.extend((!has_joined).then_some(index));

        grid.fail_over();
        assert_eq!(owner(&grid) == node, is_given_back, "full: {is_full}, joined: {has_joined}, after {waited_ms} ms");
    }
}

#[test]
fn r8_fragments_that_a_previous_owner_has_shown_do_not_count_under_its_next_mount() {
    let mut grid = Grid::new(alike(0..13));
    let (first, index) = (grid.first(), usize::from(followers(&grid)[0].0));
    let previous_owner = spares(&grid)[0];
    grid.map.supernodes.get_mut(&first.prefix).unwrap().slots[index].previous_owners.push(previous_owner);
    let mount = grid.disk(previous_owner.node).mount;
    first_survey(&mut grid).spreads[0][index] = Some((previous_owner, mount));
    assert_eq!(grid.status().supernodes[0].fragments, 12);
    grid.disk(previous_owner.node).mount.0 += 1;
    assert_eq!(grid.status().supernodes[0].fragments, 11);
}

#[test]
fn r20_three_previous_owners_keep_a_slow_owner_in_its_slot_unless_they_are_superseded() {
    for are_superseded in [false, true] {
        let mut grid = Grid::new(alike(0..20));
        let (prefix, followers) = (grid.first().prefix, followers(&grid));
        for (&(index, _), previous_owner) in followers[..3].iter().zip(spares(&grid)) {
            let slots = &mut grid.map.supernodes.get_mut(&prefix).unwrap().slots;
            slots[usize::from(index)].previous_owners.push(previous_owner);
            first_survey(&mut grid).superseded.extend(are_superseded.then_some((index, previous_owner)));
        }
        let (index, slow) = followers[3];
        grid.end_terms([(prefix, Cause { slow: vec![index], ..Cause::default() })]);
        assert_eq!(grid.first().slots[usize::from(index)].owner.node != slow, are_superseded);
    }
}

#[test]
fn a_host_may_fail_with_backups_going_on_only_if_twelve_nodes_and_a_coordinator_are_left() {
    for (hosts, coordinator, may_lose) in [(4, Some("c1"), 0), (5, Some("c1"), 1), (5, None, 0)] {
        let on_a_host = |(number, mut node): (u64, NodeReport)| {
            (node.info.host, node.coordinator) = (format!("h{}", number / 3), coordinator.map(Into::into));
            node
        };
        let status = Grid::new((0..).zip(alike(0..3 * hosts)).map(on_a_host)).status();
        assert_eq!((status.margin.hosts, status.write_margin.hosts), (1, may_lose), "{hosts} hosts");
    }
}

#[test]
fn a_last_batch_leaves_the_margin_unknown_if_too_few_disks_have_it_or_it_cannot_be_read() {
    for (is_short, unreadable_blocks, margin) in [(false, 0, 3), (true, 0, 0), (false, 1, 0)] {
        let mut grid = Grid::new(alike(0..12));
        let survey = first_survey(&mut grid);
        (survey.undecided, survey.has_short_batch, survey.unconfirmed_blocks) = (true, is_short, unreadable_blocks);
        assert_eq!((grid.status().margin.nodes, grid.status().margin_unknown), (margin, margin == 0));
    }
}

#[test]
fn the_margin_of_writes_leaves_out_a_node_that_no_coordinator_reaches() {
    let mut grid = Grid::new(alike(0..13));
    assert_eq!(grid.status().write_margin.nodes, 1);
    grid.up.get_mut(&NodeId(5)).unwrap().coordinator = None;
    assert_eq!(grid.status().write_margin.nodes, 0);
}

#[test]
fn the_margin_of_writes_counts_only_the_failures_whose_repair_has_room() {
    for (percent_full, nodes, hosts) in [(40, 3, 1), (66, 3, 1), (72, 0, 0)] {
        let on_a_host = |(number, mut node): (u64, NodeReport)| {
            node.info.host = format!("h{}", number / 4);
            node
        };
        let mut grid = Grid::new((0..).zip(alike(0..16)).map(on_a_host));
        grid.compressed_bytes = 16 * TB * percent_full / 100 * 9 / 12;
        grid.work();
        let margin = grid.status().write_margin;
        assert_eq!((margin.nodes, margin.hosts), (nodes, hosts), "at {percent_full}%");
    }
}
