//! R22: a supernode that has lost six disks for good is started again, empty, and the rest of the grid goes on.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{
    AdminCommand, AdminReply, Error, Grant, Health, NewBlock, NewToken, Pace, RequestId, Retention, Role, Root,
    RootRequest, Status, Token,
};
use gridvault_block::{Block, Compressed, Receipt};
use gridvault_protocol::{abandonment::KEEP_ORPHANS, prefix::Prefix};
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    control::SavedMap,
    round::{Conclude, Step},
};

use crate::{key, leaf, parent_of};

const A_WHILE: Duration = Duration::from_secs(5);
const GC: AdminCommand = AdminCommand::Collect { audit: true };

/// Two supernodes that share no node. The first has the tokens.
fn two_supernodes(seed: u64) -> SimGrid {
    let mut shape = Shape { nodes: 24, ..Shape::default() };
    shape.settings.slots_per_node = 1;
    let grid = SimGrid::new(seed, shape);
    assert_eq!(grid.map().supernodes.len(), 2);
    grid
}

fn first() -> Prefix {
    "0".parse().unwrap()
}

/// A key of the first supernode, or of the other.
fn name(stem: &str, is_in_first: bool) -> String {
    (0..).map(|n| format!("{stem}{n}")).find(|it| first().contains(&key(it).address()) == is_in_first).unwrap()
}

fn back_up(grid: &SimGrid, stem: &str, is_in_first: bool) -> (Root, Bytes) {
    let content = grid.data(12_000);
    (grid.back_up(&name(stem, is_in_first), &content), content)
}

/// Returns the peers of the first supernode that are off.
fn lose(grid: &SimGrid, count: usize) -> Vec<String> {
    let lost = grid.peers().split_off(12 - count);
    grid.expect_losses(true);
    grid.strike(&lost, ProcessFault::PowerOff);
    grid.wait(A_WHILE);
    lost
}

fn wait_for_the_recount(grid: &SimGrid) {
    grid.wait_for_map(|map| map.collection.epoch >= map.collection.requested);
    let is_healthy = |status: &Status| status.supernodes.iter().all(|it| it.health == Health::Healthy);
    grid.wait_for_status(|status| status.settled && status.writable && is_healthy(status));
}

fn abandon(grid: &SimGrid, lost: &[String]) {
    grid.abandon(first()).unwrap();
    grid.forget_accepting_loss(lost);
    wait_for_the_recount(grid);
}

#[track_caller]
fn assert_gone(grid: &SimGrid, root: &Root) {
    let found = grid.restore(root.key.as_str());
    assert!(found.as_ref().is_err_and(|why| why.contains("no backup named") && why.contains("abandoned")), "{found:?}");
    assert!(grid.restore_last_known(root.key.as_str()).is_err_and(|why| why.contains("has no backup")));
}

/// Rounds are ordinary again, an audit agrees, and the grid has exactly what its roots reach.
#[track_caller]
fn assert_all_is_as_before(grid: &SimGrid) {
    grid.destroy(&Vec::from_iter(grid.nodes().into_iter().filter(|node| !grid.is_running(node))));
    grid.execute(AdminCommand::FreeOrphans);
    assert!(!grid.carry_out(GC).lacks_abandoned_blocks);
    grid.expect_losses(false);
    grid.collect();
    assert!(!grid.map().collection.audit_failed);
    grid.restore_all().unwrap();
}

#[test]
fn r22_it_is_refused_while_seven_disks_answer_in_whichever_node_and_a_preview_changes_nothing() {
    let grid = two_supernodes(7);
    let (root, content) = back_up(&grid, "here", true);
    assert!(grid.abandon(first()).is_err_and(|why| why.contains("12 of that supernode's 12 disks answer")));
    assert!(grid.abandon(Prefix::ALL).is_err_and(|why| why.contains("no supernode has that prefix")));
    grid.cut(&grid.peers()[6..], &grid.coordinators());
    for _ in 0..10 {
        grid.wait(Duration::from_secs(1));
        assert!(grid.abandon(first()).is_err(), "only the coordinator misses them");
    }
    grid.calm();
    grid.settle();
    let lost = lose(&grid, 6);
    let preview = AdminCommand::PreviewAbandon { prefix: "0".into() };
    let Ok(AdminReply::WouldAbandon(cost)) = order(&grid, &Grant::founder(), preview) else { panic!("no preview") };
    assert_eq!((cost.missing.len(), cost.roots.unwrap().named), (6, vec![root.key.clone()]));

    grid.copy_into_new_node(&lost[0]);
    grid.destroy(&lost[..1]);
    grid.wait(A_WHILE);
    let late = grid.try_execute(AdminCommand::Abandon { prefix: "0".into(), term: cost.term });
    assert!(late.is_err_and(|why| why.contains("7 of that supernode's 12 disks answer")));
    grid.revive(&lost[1..]);
    assert_eq!(grid.restore(root.key.as_str()), Ok(content));
    assert!(grid.inspect_set_aside().is_none());
}

#[test]
fn r22_healed_blocks_outlive_later_rounds_and_deletions_whenever_in_a_round_the_supernode_was_lost() {
    for moment in 0..4 {
        let grid = two_supernodes(7 + moment);
        let (gone, _) = back_up(&grid, "gone", true);
        let shared = grid.data(20_000);
        let night = |day: usize| Bytes::from([&shared[..], &grid.data(1_000 + day)].concat());
        let mut kept = Vec::from_iter((0..4).map(|day| grid.back_up(&name(&format!("day{day}-"), false), &night(day))));
        grid.collect();
        kept.push(back_up(&grid, "uncounted", false).0);
        let off_site = grid.copy_off_site(&kept);
        match moment {
            0 => {}
            1 => grid.hold(Leg::Request, |_, step: Step| step.levels.len() == 2 && step.leader.prefix == first()),
            2 => grid.hold(Leg::Request, |_, Conclude(step)| step.leader.prefix == first()),
            _ => grid.hold(Leg::Request, |_, Conclude(step)| step.leader.prefix != first()),
        }
        if moment > 0 {
            grid.execute(GC);
            grid.wait(Duration::from_secs(4));
        }
        let lost = lose(&grid, 6);
        grid.abandon(first()).unwrap();
        grid.let_go();
        grid.forget_accepting_loss(&lost);
        wait_for_the_recount(&grid);
        assert_gone(&grid, &gone);
        assert!(grid.status().lacks_abandoned_blocks && kept.iter().any(|root| grid.read(root).is_err()));

        // The next backup of the same data is whole, and so is not what keeps the healed blocks afterwards.
        let next = grid.back_up(&name("next", true), &night(9));
        assert_eq!(grid.read(&next), Ok(()));
        kept.iter().for_each(|root| _ = grid.heal_from(&off_site, root));
        [&next, &kept[0], &kept[2]].iter().for_each(|root| grid.delete(root.key.as_str()));
        assert_all_is_as_before(&grid);
        assert_eq!(grid.restore_all(), Ok(3));
        grid.assert_reached("a recount that passes over a missing block");
        grid.assert_reached("an abandoned supernode");
    }
}

#[test]
fn r22_collection_resumes_while_blocks_are_missing_and_orphans_stay_for_thirty_days() {
    let grid = two_supernodes(7);
    (0..4).for_each(|day| drop(back_up(&grid, &format!("gone{day}-"), true)));
    let broken = Vec::from_iter((0..4).map(|day| back_up(&grid, &format!("broken{day}-"), false).0));
    abandon(&grid, &lose(&grid, 6));
    let before = grid.status().blocks;
    grid.delete(back_up(&grid, "brief", true).0.key.as_str());
    let status = grid.carry_out(GC);
    assert_eq!((status.blocks, status.lacks_abandoned_blocks), (before, true));

    broken.iter().for_each(|root| grid.delete(root.key.as_str()));
    grid.carry_out(GC);
    let status = grid.carry_out(GC);
    assert!(status.blocks > 0 && !status.lacks_abandoned_blocks && !status.collection.audit_failed);
    grid.set_clock_error(&grid.coordinators(), KEEP_ORPHANS.as_millis() as i64);
    assert_eq!(grid.carry_out(GC).blocks, status.blocks, "one wrong clock frees nothing");
    grid.set_clock_error(&grid.nodes(), KEEP_ORPHANS.as_millis() as i64);
    grid.wait(A_WHILE);
    grid.execute(AdminCommand::ConfirmClocks { time_ms: grid.status().clock.unwrap().wall_ms });
    let status = grid.carry_out(GC);
    assert_eq!((status.blocks, status.collection.orphans_kept_until_ms), (0, None));
}

#[test]
fn r22_lost_orphans_leave_the_grid_degraded_and_not_unavailable() {
    for is_recorded in [false, true] {
        let grid = two_supernodes(7);
        (0..16).for_each(|day| drop(back_up(&grid, &format!("gone{day}-"), true)));
        abandon(&grid, &lose(&grid, 6));
        grid.carry_out(AdminCommand::Scrub);
        grid.wait(4 * A_WHILE);
        let others =
            grid.status().supernodes.into_iter().max_by_key(|it| it.compressed_bytes).unwrap().peers.split_off(8);
        if is_recorded {
            // A few flipped bits could be mended, by trying them all.
            (0..500).for_each(|offset| grid.flip(&others, "container", offset));
            grid.execute(AdminCommand::Scrub);
        } else {
            grid.destroy(&others);
            grid.forget_accepting_loss(&others);
        }
        let status = grid.wait_for_status(|status| status.weak_blocks > 0 && status.health == Health::Degraded);
        assert_eq!(status.lost_blocks, 0);
        assert_all_is_as_before(&grid);
    }
}

#[test]
fn r22_a_backup_that_is_open_meanwhile_is_refused_at_once_or_whole() {
    for lull in [6, 8, 40] {
        let grid = two_supernodes(lull);
        let (content, name) = (grid.data(60_000), name("open", false));
        let open = grid.begin_back_up(&name, &content, Duration::from_secs(lull));
        grid.wait(Duration::from_secs(2));
        abandon(&grid, &lose(&grid, 6));
        match grid.finish(open) {
            Ok(root) => assert_eq!(grid.read(&root), Ok(())),
            Err(error) => assert!(error.is_expired(), "{error}"),
        }
        let map = grid.map();
        let took = Duration::from_millis(map.collection.opened_ms - map.abandonments.all()[0].time_ms);
        assert!(took < map.settings.postpone_at_most, "it went on trying to renew a lost block's receipt");
        grid.back_up(&name, &content);
        assert_all_is_as_before(&grid);
    }
}

fn write(grid: &SimGrid, block: &NewBlock) -> Receipt {
    grid.call(&grid.peers()[0], async |gateway| gateway.write(vec![block.clone()], Pace::Prompt).await).unwrap()[0]
}

fn pass_an_epoch(grid: &SimGrid, count: i64) {
    let epoch = grid.epoch();
    grid.set_clock_error(&grid.coordinators(), count * 5 * 3_600_000);
    grid.wait_for_map(|map| map.collection.epoch > epoch);
    grid.wait(Duration::from_secs(1));
}

/// Only its parent's touch protects the child, and that touch is lost.
#[test]
fn r22_a_receipt_that_was_derived_from_a_lost_block_is_still_good() {
    let grid = two_supernodes(7);
    let leaves = std::iter::repeat_with(|| grid.data(100)).map(|data| leaf(&data, Compressed::raw(data.clone())));
    let child =
        { leaves }.find(|it| !first().contains(&it.address) && first().contains(&crate::address_above(it))).unwrap();
    let stored = write(&grid, &child);
    let mut parent = write(&grid, &parent_of(stored));
    for count in 1..=3 {
        pass_an_epoch(&grid, count);
        parent = grid.call(&grid.peers()[0], async |gateway| gateway.renew(vec![parent]).await).unwrap()[0];
    }
    let block = Block { children: vec![stored.child()], data: Bytes::new() };
    let derived = grid.call(&grid.peers()[0], async |gateway| gateway.derive(parent, vec![block]).await);
    let derived = derived.unwrap().unwrap()[0];

    lose(&grid, 6);
    grid.hold(Leg::Request, move |_, step: Step| step.epoch > derived.epoch);
    grid.abandon(first()).unwrap();
    grid.wait_for_map(|map| map.collection.epoch > derived.epoch);
    grid.wait(Duration::from_secs(1));
    let (retain, name) = (Retention::from_marks(derived, Bytes::new()), name("late", false));
    let request = RootRequest::new(RequestId([1; 16]), grid.epoch(), key(&name), retain);
    grid.call(&grid.peers()[0], async |gateway| gateway.commit(Vec::new(), request, &|| true).await).unwrap();
    grid.let_go();
    assert!(!grid.carry_out(GC).collection.audit_failed);
    assert!(crate::read(&grid, &grid.peers()[0], child.address).is_ok());
}

fn order(grid: &SimGrid, by: &Grant, command: AdminCommand) -> Result<AdminReply, Error> {
    grid.call_as(&grid.peers()[0], by.clone(), async |gateway| gateway.execute_with_ticket(command).await)
}

fn tenant(grid: &SimGrid, name: &str, domain: &str) -> Grant {
    let ((prefix, longest_lock, room_bytes), domain) = (Default::default(), Some(domain.into()));
    let token = NewToken { request: 1, name: name.into(), role: Role::Write, prefix, domain, longest_lock, room_bytes };
    let reply = order(grid, &Grant::founder(), AdminCommand::CreateToken(token));
    let Ok(AdminReply::Token(token)) = reply else { panic!("{reply:?} is not a token") };
    Token::stated_grant(&token.id).unwrap()
}

fn is_admitted(grid: &SimGrid, grant: &Grant) -> bool {
    match grid.bases(grant, "any") {
        Err(Error::Denied(_)) => false,
        other => other.map(|_| true).unwrap(),
    }
}

#[test]
fn r22_no_token_domain_or_version_number_is_used_again_though_the_last_log_is_old() {
    let grid = two_supernodes(7);
    let early = tenant(&grid, "early", "acme");
    grid.wait(A_WHILE);
    let (peers, name) = (grid.peers(), name("nightly", true));
    let past = grid.snapshot(&peers[..1]);
    let late = tenant(&grid, "late", "globex");
    let old = grid.back_up(&name, &grid.data(100));
    lose(&grid, 12);
    grid.roll_back(past);
    grid.revive(&peers[..1]);
    grid.wait(A_WHILE);
    assert_eq!(grid.abandon(first()).unwrap().tokens_kept, Some(2));
    wait_for_the_recount(&grid);

    let new = tenant(&grid, "new", "initech");
    assert!(new.serial > late.serial && ![early.domain, late.domain].contains(&new.domain));
    assert_eq!(tenant(&grid, "colleague", "acme").domain, early.domain);
    assert_eq!([&early, &late, &new].map(|grant| is_admitted(&grid, grant)), [true, false, true]);
    grid.execute(AdminCommand::RevokeToken { name: "early".into(), serial: None });
    assert!(grid.map().admits(&early).is_err());
    let second = grid.back_up(&name, &grid.data(100));
    assert!(second.version > old.version);

    // Once more, and with no log left at all.
    grid.revive(&peers);
    grid.wait(A_WHILE);
    grid.settle();
    lose(&grid, 12);
    assert_eq!(grid.abandon(first()).map(|cost| (cost.roots, cost.tokens_kept)), Ok((None, Some(1))));
    grid.wait(A_WHILE);
    let newest = tenant(&grid, "newest", "initech");
    assert!(![early.domain, late.domain, new.domain].contains(&newest.domain) && !is_admitted(&grid, &new));
    grid.calm();
    assert!(grid.back_up(&name, &grid.data(100)).version > second.version);
}

#[test]
fn r22_the_status_is_unavailable_for_as_long_as_a_version_lacks_an_abandoned_block() {
    let grid = two_supernodes(7);
    let (broken, _) = back_up(&grid, "kept", false);
    abandon(&grid, &lose(&grid, 6));
    assert!(grid.read(&broken).is_err());
    assert_eq!([grid.status().health, grid.carry_out(GC).health], [Health::Unavailable; 2]);
    grid.delete(broken.key.as_str());
    assert_eq!(grid.carry_out(GC).health, Health::Healthy);
}

#[test]
fn r22_disks_that_return_keep_their_files_and_bring_no_key_back() {
    let grid = two_supernodes(7);
    let gone = Vec::from_iter((0..3).map(|day| back_up(&grid, &format!("gone{day}-"), true).0));
    grid.settle();
    grid.wait(A_WHILE);
    let peers = grid.peers();
    let containers = |node, folder| Vec::from_iter(grid.contents(node, folder).into_values());
    let before = Vec::from_iter(peers.iter().map(|node| containers(node, "chains/p0/container")));
    let lost = lose(&grid, 6);
    abandon(&grid, &lost);
    grid.revive(&lost);
    grid.wait(A_WHILE);
    grid.lose_and_rebuild_registry();
    back_up(&grid, "afterwards", true);
    assert_all_is_as_before(&grid);
    gone.iter().for_each(|root| assert_gone(&grid, root));
    for (node, before) in peers.iter().zip(before) {
        assert!(!before.is_empty() && before == containers(node, "set-aside/1/chains/p0/container"), "{node}");
        assert_eq!(grid.contents(node, "set-aside/1/chains/p0/log").len(), 1);
        assert!(grid.contents(node, "set-aside/2").is_empty());
    }
}

#[test]
fn r22_a_gateway_that_has_not_heard_of_it_calls_no_lost_key_absent() {
    let grid = two_supernodes(7);
    let (gone, _) = back_up(&grid, "gone", true);
    let stale = grid.nodes().into_iter().find(|node| !grid.peers().contains(node)).unwrap();
    lose(&grid, 6);
    (0..6).for_each(|_| grid.add_node());
    grid.wait(A_WHILE);
    let (uninformed, old) = (stale.clone(), grid.supernode());
    grid.hold_maps(move |to, _| to == uninformed);
    grid.hold(Leg::Request, |_, _: SavedMap| true);
    grid.abandon(first()).unwrap();
    grid.wait(A_WHILE);
    let found = grid.finish(grid.begin_look_up_at(&stale, &gone.key));
    assert!(found.as_ref().is_err_and(|why| why.is_retryable() || why.may_be_abandoned()), "{found:?}");

    // Nor would it if the old leader led again.
    let leader = old.at(grid.supernode().leading_slot().mount.unwrap());
    let look_up = gridvault_wire::leader::LookUp { leader, by: Grant::founder().into(), key: gone.key, version: None };
    assert!(grid.ask(&grid.peers()[0], &look_up).is_err());
}

#[test]
fn r22_a_crash_at_any_step_abandons_it_once_or_not_at_all() {
    for (step, after_ms) in [0, 20, 150, 260, 280, 330, 450, 900, 4_000].into_iter().enumerate() {
        let grid = two_supernodes(step as u64);
        let acme = tenant(&grid, "early", "acme");
        let ((gone, _), (kept, _)) = (back_up(&grid, "gone", true), back_up(&grid, "kept", false));
        let off_site = grid.copy_off_site(std::slice::from_ref(&kept));
        let lost = lose(&grid, 6);
        grid.destroy(&lost);
        let command = grid.begin_abandon(first());
        grid.wait(Duration::from_millis(after_ms));
        grid.blackout();
        grid.wait_for_map(|map| !map.abandonments.all().is_empty());
        grid.wait(Duration::from_millis(4 * step as u64));
        let victims = [grid.coordinators(), grid.peers()[..1].to_vec(), grid.peers()][step % 3].clone();
        grid.strike(&victims, ProcessFault::PowerOff);
        grid.wait(Duration::from_secs(2));
        grid.revive(&victims);
        grid.finish(command).unwrap();
        grid.forget_accepting_loss(&lost);
        grid.lose_and_rebuild_registry();
        wait_for_the_recount(&grid);

        assert_eq!(grid.map().abandonments.all().len(), 1);
        assert_gone(&grid, &gone);
        assert_eq!(tenant(&grid, "colleague", "acme").domain, acme.domain);
        grid.heal_from(&off_site, &kept);
        assert_all_is_as_before(&grid);
    }
}

/// Both children of a split have the same peers, and share their parent's containers. Only one is abandoned.
#[test]
fn r22_a_sibling_is_whole_when_the_disks_return_however_far_the_split_had_got() {
    for after_ms in [0, 10, 30, 100, 1_000] {
        let mut shape = Shape { nodes: 18, ..Shape::default() };
        shape.settings.split_at_bytes = 100_000;
        let grid = SimGrid::new(after_ms, shape);
        let backups = [true, false].map(|is_in_first| back_up(&grid, "small", is_in_first).0);
        let off_site = grid.copy_off_site(&backups[1..]);
        let filler = grid.begin_back_up(&name("filler", true), &grid.data(70_000), Duration::ZERO);
        grid.wait_for_map(|map| map.supernodes.len() > 1);
        filler.abort();
        grid.wait(Duration::from_millis(after_ms));
        let lost = lose(&grid, 6);
        grid.abandon(first()).unwrap();
        grid.wait(A_WHILE);
        grid.revive(&lost);
        wait_for_the_recount(&grid);
        assert_gone(&grid, &backups[0]);
        assert_eq!(grid.status().lost_blocks, 0);
        grid.heal_from(&off_site, &backups[1]);
        assert_all_is_as_before(&grid);
        assert_eq!(grid.read(&backups[1]), Ok(()));
    }
}

#[test]
fn r10_a_commit_that_walks_a_large_tree_may_take_longer_than_the_timeout() {
    let grid = two_supernodes(7);
    back_up(&grid, "broken", false);
    abandon(&grid, &lose(&grid, 6));
    assert!(grid.status().lacks_abandoned_blocks);
    let monday = [grid.back_up("monday", &grid.data(700_000))];
    let top = grid.heal_from(&grid.copy_off_site(&monday), &monday[0]);
    grid.congest(500);
    let (root, took) = grid.retain_again("tuesday", top);
    assert!(took > Duration::from_secs(30), "the walk is too short to show anything: {took:?}");
    assert_eq!(root.map(|root| root.address), Ok(top.address));
}

#[test]
fn r22_coordinators_that_miss_most_owners_and_pass_the_lease_around_still_abandon() {
    let grid = SimGrid::new(7, Shape { nodes: 21, coordinators: 3, ..Shape::default() });
    let (gone, _) = back_up(&grid, "gone", true);
    lose(&grid, 9);
    grid.wait(12 * A_WHILE);
    grid.abandon(Prefix::ALL).unwrap();
    back_up(&grid, "afterwards", true);
    assert_gone(&grid, &gone);
}

#[test]
fn r22_disks_that_return_with_a_later_map_and_later_splits_bring_no_old_history_back() {
    let grid = crate::majorities::grid_of(15, 0);
    let stale = &grid.peers()[9..];
    grid.strike(stale, ProcessFault::PowerOff);
    crate::majorities::back_up_more(&grid, 30);
    let (gone, _) = back_up(&grid, "gone", true);
    assert!(grid.map().supernodes.len() > 1);
    let others = lose(&grid, 12);
    crate::majorities::rebuild_with(&grid, stale);
    (0..9).for_each(|_| grid.add_node());
    grid.wait(A_WHILE);
    grid.abandon(Prefix::ALL).unwrap();
    wait_for_the_recount(&grid);
    back_up(&grid, "afterwards", true);

    grid.revive(&others);
    grid.wait(4 * A_WHILE);
    grid.lose_and_rebuild_registry();
    grid.wait(4 * A_WHILE);
    assert_all_is_as_before(&grid);
    assert_gone(&grid, &gone);
    assert_eq!(grid.restore_all(), Ok(1));
    assert!(others.iter().all(|node| !grid.contents(node, "set-aside/1/chains/p1").is_empty()));
}

/// A simulated link takes as much room as a copy, so these disks cannot set their files aside.
#[test]
fn r22_disks_without_room_to_set_their_files_aside_keep_them_and_the_grid_goes_on() {
    let mut shape = Shape { nodes: 24, disk_bytes: 1 << 20, leaf_bytes: 16 << 10, ..Shape::default() };
    (shape.settings.slots_per_node, shape.settings.container_bytes) = (1, 64 << 10);
    let grid = SimGrid::new(7, shape);
    let nights =
        (0..).map_while(|night| grid.try_back_up(&name(&format!("{night}-"), false), &grid.data(400_000)).ok());
    let (nights, peers) = (Vec::from_iter(nights), grid.peers());
    let files = || Vec::from_iter(peers[..6].iter().map(|node| grid.contents(node, "chains/p0/")));
    let lost = lose(&grid, 6);
    let before = files();
    for stopped in grid.status().supernodes.iter().filter(|it| it.stopped) {
        grid.abandon(stopped.prefix.parse().unwrap()).unwrap();
    }
    grid.forget_accepting_loss(&lost);
    nights.iter().for_each(|root| grid.delete(root.key.as_str()));
    grid.execute(AdminCommand::FreeOrphans);
    grid.carry_out(GC);
    assert_eq!(grid.carry_out(GC).blocks, 0);
    for (before, after) in before.iter().zip(files()) {
        // A file may have grown by what was still in the journal.
        let changed = before.iter().filter(|(path, bytes)| !after.get(*path).is_some_and(|it| it.starts_with(bytes)));
        let changed = Vec::from_iter(changed.map(|(path, bytes)| (path, bytes.len(), after.get(path).map(Vec::len))));
        assert!(changed.is_empty() && before.len() > 10, "{changed:?} of {}", before.len());
    }
    back_up(&grid, "afterwards", true);
}

#[test]
fn r22_a_full_quota_keeps_no_version_from_being_healed() {
    let grid = two_supernodes(7);
    let kept = [back_up(&grid, "kept", false).0];
    let off_site = grid.copy_off_site(&kept);
    let changes = vec![gridvault_api::DomainChange::QuotaBytes(Some(1))];
    grid.execute(AdminCommand::SetDomain { domain: "default".into(), number: None, changes });
    abandon(&grid, &lose(&grid, 6));
    assert!(grid.read(&kept[0]).is_err());
    grid.heal_from(&off_site, &kept[0]);
    assert_eq!(grid.read(&kept[0]), Ok(()));
    let mut leaves = std::iter::repeat_with(|| grid.data(100)).map(|data| leaf(&data, Compressed::raw(data.clone())));
    let elsewhere = Vec::from_iter(leaves.find(|leaf| !first().contains(&leaf.address)));
    let node = grid.nodes().into_iter().find(|node| grid.is_running(node)).unwrap();
    let written = grid.call(&node, async |gateway| gateway.write(elsewhere, Pace::Prompt).await);
    assert!(matches!(written, Err(Error::Denied(_))));
}

#[test]
fn the_preview_names_hundreds_of_keys_to_the_last() {
    let (grid, prefix) = (two_supernodes(7), first());
    let keys = (0..).map(|number| format!("key-{number}"));
    let keys = keys.filter(|key| prefix.homes().contains(&key.parse::<gridvault_api::Key>().unwrap().address().home()));
    keys.take(600).for_each(|key| drop(grid.back_up(&key, &"data".into())));
    lose(&grid, 6);
    let preview = AdminCommand::PreviewAbandon { prefix: prefix.to_string() };
    let reply = order(&grid, &Grant::founder(), preview);
    let Ok(AdminReply::WouldAbandon(cost)) = reply else { panic!("{reply:?}") };
    assert_eq!(cost.roots.unwrap().named.len(), 600);
}

/// Each token has two of its three homes in one supernode. Some keep the third, and some only a root.
#[test]
fn r22_no_guard_takes_what_an_abandoned_home_has_forgotten_for_never() {
    use gridvault_api::{Homes, Sealer, Serial};
    use gridvault_wire::trails::MarkSealer;

    let grid = two_supernodes(7);
    // An abandonment revokes the lower numbers, which the lost supernode may have issued.
    let serials = (30_000_000..).map(Serial).filter(|it| first().contains(&Homes::of_token(*it).0[0]));
    let tokens = Vec::from_iter(serials.take(2).map(|serial| Grant { serial, role: Role::Append, ..Grant::founder() }));
    let missed = Homes::of_token(tokens[1].serial).0[2];
    grid.hold(Leg::Request, move |_, it: MarkSealer| it.home == missed);
    for (by, is_in_first) in tokens.iter().zip([true, false]) {
        grid.put_until(by, true, &name("sealed", is_in_first), grid.data(100), None, Default::default());
    }
    // The request that is held dies with its gateway.
    grid.blackout();
    grid.settle();
    grid.let_go();
    let lost = lose(&grid, 6);
    abandon(&grid, &lost);
    let node = grid.nodes().into_iter().find(|node| !lost.contains(node)).unwrap();
    for by in tokens {
        let command = AdminCommand::BeginPlain { key: key("plain"), is_meant: false };
        let reply = grid.call_as(&node, by, async |gateway| gateway.execute(command).await);
        assert!(matches!(reply, Ok(AdminReply::HasSealed(Some(Sealer::ThisToken)))), "{reply:?}");
    }
}
