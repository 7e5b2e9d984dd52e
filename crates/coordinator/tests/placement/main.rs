//! Tests of the coordinator's timeouts, backoff and rate limits. All times here are virtual.

mod general_stall;
mod stage;

use std::{sync::Arc, time::Duration};

use gridvault_api::{AdminCommand, AdminReply};
use gridvault_block::Epoch;
use gridvault_coordinator::{RebuildError, rebuild};
use gridvault_protocol::map::{GENERATION, Map};
use stage::Stage;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);

fn owned_by(map: &Map, name: &str) -> usize {
    map.slots().filter(|slot| map.nodes[&slot.owner.node].info.name == name).count()
}

#[tokio::test(start_paused = true)]
async fn a_killed_node_is_replaced_at_once_and_has_its_slots_back_soon_after_a_restart() {
    let stage = Stage::formed(16, &["a"]).await;
    for _ in 0..5 {
        stage.direct("n3", |node| node.dead = true);
        assert!(stage.until(|map| owned_by(map, "n3") == 0).await < SECOND / 2);
        stage.direct("n3", |node| (node.dead, node.mount) = (false, node.mount + 1));
        let back = |map: &Map| owned_by(map, "n3") == 12 && map.slots().all(|slot| slot.previous_owners.is_empty());
        assert!(stage.until(back).await < 2 * SECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_node_is_replaced_within_two_seconds_and_rebuilt_only_much_later() {
    let stage = Stage::formed(16, &["a"]).await;
    stage.cut("*", "n3");
    assert!(stage.until(|map| owned_by(map, "n3") == 0).await < 3 * SECOND / 2);
    assert!(stage.until(|map| map.slots().all(|slot| slot.absent_owner.is_none())).await > 595 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_slow_plan_holds_back_moves_and_no_failover() {
    let stage = Stage::formed(16, &["a"]).await;
    stage.0.lock().computing = 5 * SECOND;
    sleep(2 * SECOND).await;
    stage.execute(AdminCommand::Drain { node: "n1".into() }).await.unwrap();
    let before = owned_by(&stage.map().unwrap(), "n1");
    stage.direct("n3", |node| node.dead = true);
    assert!(stage.until(|map| owned_by(map, "n3") == 0).await < SECOND / 2);
    stage.direct("n3", |node| (node.dead, node.mount) = (false, node.mount + 1));
    assert!(stage.until(|map| owned_by(map, "n1") < before).await > 3 * SECOND);
    stage.until(|map| owned_by(map, "n1") == 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_large_grid_that_grows_hands_over_few_terms_at_once_and_a_failover_waits_for_none() {
    let (stage, most) = (Stage::formed(96, &["a"]).await, std::cell::Cell::new(0));
    let handovers = |map: &Map| {
        let now = map.supernodes.values().filter(|supernode| supernode.predecessor.is_some()).count();
        most.set(now.max(most.get()));
        now
    };
    (0..16).for_each(|_| stage.add_node());
    stage.until(|map| handovers(map) > 0).await;
    stage.direct("n3", |node| node.dead = true);
    assert!(stage.until(|map| owned_by(map, "n3") == 0).await < SECOND / 2);
    stage.until(|map| handovers(map) == 0 && (96..112).all(|new| owned_by(map, &format!("n{new}")) >= 10)).await;
    assert!(most.get() <= 15, "{most:?}");
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_stays_slow_is_tried_a_few_times_with_one_slot_and_then_not_for_an_hour() {
    let stage = Stage::formed(16, &["a"]).await;
    let terms = || stage.map().unwrap().supernodes.values().map(|it| it.term.0).sum::<u64>();
    stage.direct("n3", |node| node.slow = true);
    stage.until(|map| owned_by(map, "n3") == 0).await;
    let before = terms();
    let rebuilt_after = stage.until(|map| map.slots().all(|slot| slot.absent_owner.is_none())).await;
    assert!(rebuilt_after.abs_diff(600 * SECOND) < 10 * SECOND && terms() <= before + 2 * 5, "{rebuilt_after:?}");
    sleep(10 * SECOND).await;
    let before = terms();
    sleep(3000 * SECOND).await;
    assert_eq!(terms(), before);
    stage.until(|map| owned_by(map, "n3") > 0).await;
}

#[tokio::test(start_paused = true)]
async fn at_most_a_tenth_of_the_disks_stay_sidelined_and_fewer_if_room_is_short() {
    for (percent_full, staying) in [(50, 2), (88, 1), (94, 0)] {
        let (stage, names) = (Stage::formed(20, &["a"]).await, ["n1", "n2", "n3"]);
        stage.0.lock().used_bytes = (1 << 40) / 100 * percent_full;
        names.iter().for_each(|name| stage.direct(name, |node| node.straggles = true));
        stage.until(|map| names.iter().all(|name| owned_by(map, name) == 0)).await;
        stage.until(|map| map.slots().all(|slot| slot.absent_owner.is_none())).await;
        names.iter().for_each(|name| stage.direct(name, |node| node.straggles = false));
        sleep(250 * SECOND).await;
        let now = names.map(|name| owned_by(&stage.map().unwrap(), name));
        assert_eq!(now.iter().filter(|slots| **slots == 0).count(), staying, "at {percent_full}%");
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_blackout_the_last_nodes_to_start_keep_their_slots() {
    let stage = Stage::formed(16, &["a"]).await;
    stage.stop("a");
    stage.0.lock().nodes.values_mut().for_each(|node| (node.dead, node.mount) = (true, 1));
    stage.start("a");
    for number in 0..16 {
        sleep(SECOND / 4).await;
        stage.direct(&format!("n{number}"), |node| node.dead = false);
    }
    stage.until(|map| map.slots().all(|slot| slot.mount.is_some_and(|mount| mount.0 == 1))).await;
    assert!(stage.map().unwrap().supernodes.values().all(|supernode| supernode.term.0 == GENERATION));
    assert!(stage.map().unwrap().slots().all(|slot| slot.previous_owners.is_empty()));
}

#[tokio::test(start_paused = true)]
async fn a_standby_takes_over_from_a_dead_coordinator() {
    let stage = Stage::formed(16, &["a", "b"]).await;
    let active = stage.0.lock().nodes["n0"].coordinator.clone().unwrap();
    stage.stop(&active);
    stage.direct("n3", |node| node.dead = true);
    assert!(stage.until(|map| owned_by(map, "n3") == 0).await < 2 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_is_cut_off_blames_nobody_and_makes_way() {
    let stage = Stage::formed(16, &["a", "b"]).await;
    let active = stage.0.lock().nodes["n0"].coordinator.clone().unwrap();
    stage.cut(&active, "*");
    sleep(5 * SECOND).await;
    assert_ne!(stage.0.lock().nodes["n0"].coordinator, Some(active));
    assert_eq!(stage.0.lock().fences, 0);
    stage.until(|map| !map.loss_suspected).await;
}

#[tokio::test(start_paused = true)]
async fn nothing_is_fenced_while_the_registry_could_not_take_the_next_term() {
    let stage = Stage::formed(16, &["a"]).await;
    stage.0.lock().registry_down = true;
    stage.direct("n3", |node| node.dead = true);
    sleep(20 * SECOND).await;
    assert_eq!(stage.0.lock().fences, 0);
    stage.0.lock().registry_down = false;
    stage.until(|map| owned_by(map, "n3") == 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_registry_that_is_lost_or_old_is_not_used_until_it_is_rebuilt() {
    for emptied in [false, true] {
        let stage = Stage::formed(16, &["a"]).await;
        let rebuilt = || {
            rebuild(stage.platform("operator"), Arc::new(stage.clone()), vec!["n9".into()], false, Default::default())
        };
        let backup = stage.0.lock().registry.clone();
        stage.execute(AdminCommand::SetBudget { bytes_per_second: 7 }).await.unwrap();
        sleep(SECOND).await;

        stage.0.lock().registry = if emptied { Default::default() } else { backup };
        let last = stage.map();
        (0..4).for_each(|number| stage.direct(&format!("n{number}"), |node| node.dead = true));
        sleep(20 * SECOND).await;
        assert_eq!((stage.map(), stage.0.lock().fences), (last, 0));
        assert!(matches!(rebuilt().await, Err(RebuildError::TooFewAnswers(_))));

        stage.direct("n0", |node| node.dead = false);
        rebuilt().await.unwrap();
        stage.until(|map| owned_by(map, "n3") == 0 && map.settings.budget_bytes_per_second == 7).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_is_not_ready_while_nodes_wait_for_a_rebuild_that_went_into_another_registry() {
    let stage = Stage::formed(16, &["a"]).await;
    let rebuild_into = |registry| {
        rebuild(stage.platform("operator"), Arc::new(registry), vec!["n9".into()], false, Default::default())
    };
    assert!(stage.is_ready("a"));

    rebuild_into(Stage::default()).await.unwrap();
    sleep(5 * SECOND).await;
    assert!(!stage.is_ready("a"));

    rebuild_into(stage.clone()).await.unwrap();
    sleep(10 * SECOND).await;
    assert!(stage.is_ready("a"));
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_is_not_ready_before_its_registry_has_answered() {
    let stage = Stage::formed(12, &["a"]).await;
    stage.0.lock().registry_down = true;
    stage.start("b");
    for _ in 0..100 {
        assert!(!stage.is_ready("b"));
        sleep(SECOND / 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_coordinator_is_ready_while_the_registry_refuses_writes() {
    let stage = Stage::formed(12, &["a", "b"]).await;
    stage.0.lock().registry_full = true;
    // First while one of them still has the lease, and then long after it has stepped down.
    for seconds in [3, 60] {
        sleep(seconds * SECOND).await;
        assert!(!stage.is_ready("a") && !stage.is_ready("b"), "after {seconds} s");
    }
    stage.0.lock().registry_full = false;
    sleep(10 * SECOND).await;
    assert!(stage.is_ready("a") && stage.is_ready("b"));
}

#[tokio::test(start_paused = true)]
async fn an_audit_that_disagrees_stops_killing_before_the_next_epoch_and_until_one_agrees() {
    let stage = Stage::formed(12, &["a"]).await;
    stage.0.lock().audit_disagrees = true;
    assert_eq!(
        stage.execute(AdminCommand::Collect { audit: true }).await,
        Ok(AdminReply::Collected { epoch: Epoch(6) })
    );
    stage.until(|map| map.collection.epoch >= Epoch(3)).await;
    assert!(stage.map().unwrap().collection.audit_failed);
    stage.until(|map| map.collection.audited == Epoch(6) && map.collection.audit_failed).await;

    stage.0.lock().audit_disagrees = false;
    stage.execute(AdminCommand::Collect { audit: false }).await.unwrap();
    stage.until(|map| !map.collection.audit_failed).await;
}

#[tokio::test(start_paused = true)]
async fn an_aborted_round_counts_as_a_failed_audit_keeps_its_epoch_and_is_tried_again_only_much_later() {
    let stage = Stage::formed(12, &["a"]).await;
    stage.0.lock().round_aborts = true;
    stage.execute(AdminCommand::Collect { audit: false }).await.unwrap();
    stage.until(|map| map.collection.audit_failed).await;
    sleep(SECOND).await;
    let (epoch, steps) = (stage.map().unwrap().collection.epoch, stage.0.lock().steps);
    sleep(500 * SECOND).await;
    assert_eq!((stage.map().unwrap().collection.epoch, stage.0.lock().steps), (epoch, steps));

    stage.0.lock().round_aborts = false;
    sleep(100 * SECOND).await;
    stage.until(|map| !map.collection.audit_failed && map.collection.epoch == map.collection.requested).await;
}

#[tokio::test(start_paused = true)]
async fn an_open_backup_postpones_an_epoch_but_not_for_ever() {
    let stage = Stage::formed(16, &["a"]).await;
    stage.direct("n3", |node| node.oldest_receipt = Some(Epoch(1)));
    sleep(SECOND).await;
    stage.execute(AdminCommand::Collect { audit: false }).await.unwrap();
    assert!(stage.until(|map| map.collection.epoch == Epoch(2)).await < SECOND);
    assert!(stage.until(|map| map.collection.epoch == Epoch(3)).await >= 30 * SECOND);

    stage.direct("n3", |node| node.dead = true);
    let moving = stage.until(|map| map.collection.epoch == Epoch(4)).await;
    assert!((6 * SECOND..7 * SECOND).contains(&moving), "its client had {moving:?} to find another gateway");
}

#[tokio::test(start_paused = true)]
async fn a_saturated_network_is_not_taken_for_dead_nodes_but_three_late_nodes_excuse_nobody() {
    let stage = Stage::formed(16, &["a"]).await;
    let delay = |nodes: std::ops::Range<u32>, delay| {
        nodes.for_each(|number| stage.direct(&format!("n{number}"), |node| node.delay = delay));
    };
    let version = stage.map().unwrap().version;
    delay(0..16, SECOND / 2);
    sleep(2 * SECOND).await;
    delay(0..2, 3 * SECOND);
    sleep(20 * SECOND).await;
    assert_eq!(stage.map().unwrap().version, version);

    delay(0..16, Duration::ZERO);
    delay(0..3, SECOND / 2);
    sleep(15 * SECOND).await;
    stage.cut("*", "n9");
    assert!(stage.until(|map| owned_by(map, "n9") == 0).await < 3 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn stragglers_that_make_a_general_stall_are_replaced_all_the_same() {
    let (stage, names) = (Stage::formed(24, &["a"]).await, ["n1", "n2", "n3", "n4"]);
    names.iter().for_each(|name| stage.direct(name, |node| node.straggles = true));
    let replaced = stage.until(|map| names.iter().any(|name| owned_by(map, name) == 0)).await;
    assert!((9 * SECOND..13 * SECOND).contains(&replaced), "{replaced:?}");
}
