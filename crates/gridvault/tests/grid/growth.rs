//! Nodes come and go, and supernodes split, while backups run.

use std::fs;

use gridvault_api::{BlockApi, NewBlock, Pace};
use gridvault_block::{Address, Compressed, Home};

use crate::harness::{Grid, MIB, data, recipe, wait_until};

#[test]
fn added_nodes_take_their_share() {
    let grid = Grid::up("");
    let mut backups = vec![grid.back_up("large", recipe(0, 128 * MIB))];
    backups.extend(grid.under_load(|_| {
        grid.local("add 8").succeeds();
        wait_until("they have slots", || grid.status().nodes.iter().filter(|node| node.slots > 0).count() == 24);
    }));
    grid.settle();
    let nodes = grid.status().nodes;
    let mean = nodes.iter().map(|node| node.used_bytes).sum::<u64>() / 24;
    assert!(nodes.iter().all(|node| (mean / 2..mean * 3 / 2).contains(&node.used_bytes)), "{nodes:?}");
    grid.kill(&grid.peers(0)[..3]);
    grid.assert_restores(&backups[..4]);
}

#[test]
fn nothing_depends_on_a_drained_node() {
    let grid = Grid::up("");
    let backups = grid.back_up_several("night", 0);
    let peers = grid.peers(0);
    grid.under_load(|_| drop(grid.run(&format!("node drain {}", peers[0])).succeeds()));
    grid.settle();
    assert!(grid.status().supernodes.iter().all(|supernode| !supernode.peers.contains(&peers[0])));
    grid.kill(&peers[..4]);
    grid.assert_restores(&backups);
}

#[test]
fn supernodes_split_as_they_grow_even_while_nodes_die() {
    let grid = Grid::up("--split-at 2MiB --rebuild-after 1s");
    let supernodes = grid.status().supernodes.len();
    let mut large = None;
    grid.under_load(|_| {
        large = Some(grid.back_up("large", recipe(0, 128 * MIB)));
        wait_until("some have split", || grid.status().supernodes.len() > supernodes);
        grid.kill(&grid.peers(0)[..3]);
    });
    grid.settle();
    let large = large.unwrap();
    assert_eq!(grid.back_up("again", large.recipe).summary["new_bytes"], 0);
    grid.run("gc --audit").succeeds();
    grid.assert_restores(&[large]);
}

#[test]
fn a_client_that_aims_everything_at_one_home_splits_it_while_other_backups_go_on() {
    let grid = Grid::up("--split-at 8MiB --container-size 1MiB");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let (gateway, salt, aimed) = (grid.gateway(), runtime.block_on(grid.salt()), data(recipe(0, 48 * MIB)));
    let leaf = |data: &[u8]| NewBlock {
        address: Address::of(salt, &[], data).at(Home([0xff; 2])),
        children: Vec::new(),
        compressed: Compressed::raw(data.to_vec().into()),
    };
    let leaves: Vec<_> = aimed.chunks(64 << 10).map(leaf).collect();
    let crowded = || grid.status().supernodes.into_iter().filter(|it| it.prefix.starts_with(&"1".repeat(16)));
    grid.under_load(|load| {
        for bundle in leaves.chunks(32) {
            runtime.block_on(gateway.write(bundle.to_vec(), Pace::Bulk)).unwrap();
        }
        wait_until("the home has split", || crowded().count() >= 4);
        load.goes_on();
    });
    grid.settle();
    assert!(crowded().all(|supernode| supernode.compressed_bytes <= 10 * MIB) && crowded().count() <= 16);

    // The gateway that this test talks to is spared.
    let spared = &grid.names("node")[0];
    grid.kill(&Vec::from_iter(crowded().next().unwrap().peers.into_iter().filter(|peer| peer != spared).take(3)));
    for bundle in leaves.chunks(32) {
        let read =
            runtime.block_on(gateway.read(bundle.iter().map(|leaf| leaf.address).collect(), &|_| Ok(()))).unwrap();
        assert!(read.iter().map(|block| &block.compressed).eq(bundle.iter().map(|leaf| &leaf.compressed)));
    }
}

#[test]
fn a_rolling_restart_fails_no_backup_and_ends_with_the_grid_whole() {
    let grid = Grid::up("");
    let (backups, names) = (grid.back_up_several("night", 0), grid.peers(0)[..5].join(" "));
    let (program, dir) = (env!("CARGO_BIN_EXE_gridvault"), grid.path("grid"));
    let before: Vec<_> = grid.processes().into_iter().map(|process| process.pid).collect();
    grid.under_load(|_| {
        let roll = format!("node roll {names} -- {program} local restart {{}} --dir {}", dir.display());
        grid.run(&roll).succeeds();
    });
    let after = grid.processes().into_iter().map(|process| process.pid);
    assert_eq!(after.zip(before).filter(|(after, before)| after != before).count(), 5);
    grid.kill(&grid.peers(0)[..3]);
    grid.assert_restores(&backups);
}

#[test]
fn a_rolling_restart_waits_for_a_node_whose_command_has_returned_before_it_stopped() {
    let grid = Grid::up("");
    grid.settle();
    let names = &grid.peers(0)[..2];
    let asked = |name: &String| grid.path(&format!("reboot-{name}"));
    let roll = |wait| format!("node roll --wait {wait} {} -- touch reboot-{{}}", names.join(" "));
    wait_until("a roll gets as far as its first node", || {
        grid.run(&roll("2s")).exits(75);
        asked(&names[0]).exists()
    });
    assert!(!asked(&names[1]).exists());

    fs::remove_file(asked(&names[0])).unwrap();
    let mut rolling = grid.command(&roll("5m")).spawn();
    for name in names {
        wait_until("the node is asked to restart", || asked(name).exists());
        assert!(rolling.try_wait().unwrap().is_none());
        grid.local(&format!("restart {name}")).succeeds();
    }
    assert!(rolling.wait().unwrap().success());
}

#[test]
fn a_rolling_restart_stops_once_a_node_that_it_has_restarted_dies_or_lacks_a_disk() {
    let kill = "kill -KILL $(gridvault local ls --dir grid --json | jq '.[] | select(.name == \"node-01\").pid')";
    for (harm, said) in [(kill, "node-01 has gone down"), ("rm -r grid/data/node-02/disk-2/*", "node-02 has fewer")] {
        let grid = Grid::up("--nodes 14 --disks-per-node 2 --rebuild-after 1s");
        grid.settle();
        let restart = format!("touch rolled-$1; [ $1 != node-02 ] || {harm}; gridvault local restart $1 --dir grid");
        fs::write(grid.path("restart"), restart).unwrap();
        let stopped = grid.shell("gridvault node roll node-01 node-02 node-03 -- sh restart {}").exits(1);
        assert!(stopped.stderr.contains(said) && !grid.path("rolled-node-03").exists(), "{}", stopped.stderr);
    }
}

#[test]
fn a_rolling_restart_names_the_nodes_that_it_has_left_out() {
    let grid = Grid::up("--nodes 13 --rebuild-after 1s");
    let dead = &grid.names("node")[..1];
    grid.kill(dead);
    wait_until("the node is missed", || grid.status().nodes_up() == 12);
    let said = grid.run("node roll -- false").exits(1).stderr;
    assert!(said.contains(&format!("will not be restarted: {}\n", dead[0])), "{said}");
}

#[test]
fn a_node_that_was_given_up_is_not_called_drained_while_its_data_is_missed() {
    let grid = Grid::up("--nodes 13");
    let dead = &grid.peers(0)[..2];
    grid.back_up("monday", recipe(1, MIB));
    grid.settle();
    grid.kill(dead);
    wait_until("a node is given up", || grid.run(&format!("node forget {}", dead[0])).code == Some(0));
    assert!(grid.run(&format!("node drain {}", dead[0])).exits(1).stderr.contains("given up"));
}

#[test]
fn a_drain_that_needs_a_node_which_is_down_is_refused_until_that_is_back() {
    let grid = Grid::up("--nodes 13");
    let dead = &grid.names("node")[..1];
    grid.kill(dead);
    assert!(grid.run("node drain node-02 --no-wait").exits(1).stderr.contains("bring back node-01"));
    assert!(grid.status().nodes.iter().all(|node| !node.draining));
    grid.start(dead);
    grid.settle();
    grid.run("node drain node-02").succeeds();
}

#[test]
fn a_drain_that_would_cost_the_margin_of_hosts_asks_first() {
    let grid = Grid::up("--nodes 16 --hosts 4 --slots-per-node 1");
    let nodes = grid.status().nodes;
    let names = Vec::from_iter(nodes.iter().filter(|node| node.host == nodes[0].host).map(|node| &node.name));
    let preview = grid.run(&format!("node preview --drain {} --drain {}", names[0], names[1])).succeeds();
    assert!(preview.text().contains("the margin of hosts would be 0"));
    grid.run(&format!("node drain {}", names[0])).succeeds();
    assert!(grid.run(&format!("node drain {}", names[1])).exits(1).stderr.contains("--accept-no-margin"));
    grid.settle();
    assert_eq!(grid.status().margin.hosts, 1);
    grid.run(&format!("node drain {} --accept-no-margin", names[1])).succeeds();
    grid.settle();
    assert_eq!(grid.status().margin.hosts, 0);
}

#[test]
fn a_rolling_restart_does_not_begin_without_a_coordinator() {
    let grid = Grid::up("");
    grid.kill(&grid.names("coordinator"));
    wait_until("the nodes miss it", || grid.status().coordinator.is_none());
    assert!(grid.run("node roll --wait 1s -- touch restarted").exits(75).stderr.contains("no coordinator"));
    assert!(!grid.path("restarted").exists());
}

#[test]
fn after_growth_the_disks_hold_twelve_fragments_of_every_block_and_nothing_else() {
    let grid = Grid::up("--split-at 2MiB --rebuild-after 1s");
    grid.back_up("large", recipe(0, 64 * MIB));
    let dead = grid.peers(0)[..2].to_vec();
    grid.under_load(|_| {
        grid.local("add 6").succeeds();
        grid.kill(&dead);
    });
    grid.settle();
    grid.local("down").succeeds();
    let live = grid.names("node").into_iter().filter(|name| !dead.contains(name));
    let disks: Vec<_> = live.map(|name| grid.folder_of(&name).join("disk-1").display().to_string()).collect();
    let fragment_count = grid.run(&format!("inspect {}", disks.join(" "))).succeeds().json();
    assert!(
        fragment_count["blocks"].as_u64() > Some(1000) && fragment_count["supernodes"].as_u64() > Some(16),
        "{fragment_count}"
    );
    grid.run(&format!("inspect {}", disks[1..].join(" "))).exits(1);
}
