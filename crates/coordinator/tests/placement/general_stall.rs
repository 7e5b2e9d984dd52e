//! When many nodes seem slow, new terms would only add to the load.

use gridvault_protocol::map::Supernode;

use crate::{SECOND, owned_by, stage::Stage};

#[tokio::test(start_paused = true)]
async fn a_general_stall_is_waited_out_and_then_costs_no_innocent_leader_its_place() {
    let (stage, slow) = (Stage::formed(24, &["a"]).await, ["n1", "n2", "n3", "n4"]);
    let before = stage.map().unwrap();
    let is_slow = |node| slow.contains(&&*before.nodes[&node].info.name);
    let is_held_up = |one: &&Supernode| one.slots.iter().any(|slot| is_slow(slot.owner.node));
    let innocent = || before.supernodes.values().filter(is_held_up).filter(|it| !is_slow(it.leading_slot().owner.node));
    assert!(innocent().count() > 10);

    slow.iter().for_each(|name| stage.direct(name, |node| node.slow = true));
    let waited = stage.until(|map| innocent().all(|old| map.supernodes[&old.prefix].term > old.term)).await;
    assert!(waited > 9 * SECOND, "{waited:?}");
    let after = stage.map().unwrap();
    for old in innocent() {
        assert_eq!(after.supernodes[&old.prefix].leading_slot().owner, old.leading_slot().owner);
    }
}

#[tokio::test(start_paused = true)]
async fn one_slow_node_after_another_is_a_general_stall_from_the_seventh_on() {
    let stage = Stage::formed(100, &["a"]).await;
    for number in 1..=7 {
        let name = &format!("n{number}");
        let owned = owned_by(&stage.map().unwrap(), name);
        stage.direct(name, |node| node.straggles = true);
        let waited = stage.until(|map| owned_by(map, name) < owned).await;
        assert!(if number < 7 { waited < 2 * SECOND } else { waited > 9 * SECOND }, "{name} had {waited:?}");
        stage.direct(name, |node| node.straggles = false);
    }
}
