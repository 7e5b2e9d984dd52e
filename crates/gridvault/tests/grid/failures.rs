//! Machines fail, and the night goes on.

use gridvault_api::Health;

use crate::harness::{Grid, MIB, Signal, data, recipe, wait_until, wipe};

fn active_coordinator(grid: &Grid, other_than: &[String]) -> [String; 1] {
    let mut active = None;
    wait_until("a coordinator is active", || {
        active = grid.status().coordinator.filter(|name| !other_than.contains(name));
        active.is_some()
    });
    [active.unwrap()]
}

#[test]
fn killing_nodes_and_the_active_coordinator_fails_no_backup() {
    let grid = Grid::up("--etcd");
    grid.under_load(|load| {
        let (peers, coordinator) = (grid.peers(0), active_coordinator(&grid, &[]));
        grid.kill(&peers[..1]);
        load.goes_on();
        // Together, so that the failover falls to a coordinator that has yet to take over.
        grid.kill(&[coordinator[0].clone(), peers[1].clone()]);
        load.goes_on();
        grid.kill(&peers[2..3]);
        load.goes_on();
        grid.start(&peers[..3]);
        grid.start(&coordinator);
    });
    grid.settle();
}

#[test]
fn freezing_nodes_and_the_active_coordinator_fails_no_backup() {
    let grid = Grid::up("--etcd");
    grid.under_load(|load| {
        let (peers, coordinator) = (grid.peers(0), active_coordinator(&grid, &[]));
        grid.signal(&peers[..1], Signal::SIGSTOP);
        load.goes_on();
        grid.signal(&[coordinator[0].clone(), peers[5].clone()], Signal::SIGSTOP);
        load.goes_on();
        // They wake up as a leader and a coordinator that have been deposed, and do not know it.
        grid.signal(&[coordinator[0].clone(), peers[0].clone(), peers[5].clone()], Signal::SIGCONT);
    });
    grid.settle();
}

#[test]
fn a_crash_of_the_whole_grid_under_load_fails_no_backup() {
    let grid = Grid::up("");
    grid.under_load(|_| {
        grid.kill_all();
        grid.up_again();
    });
    grid.settle();
}

#[test]
fn reads_and_writes_go_on_without_coordinators_or_a_quorum_of_etcd() {
    let grid = Grid::up("--etcd");
    grid.settle();
    for (absent, first_client) in [(grid.names("coordinator"), 0), (grid.names("etcd")[..2].to_vec(), 10)] {
        grid.kill(&absent);
        grid.assert_restores(&grid.back_up_several("night", first_client));
        grid.start(&absent);
    }
    // Failover works again.
    grid.kill(&grid.peers(0)[..1]);
    grid.assert_restores(&grid.back_up_several("night", 20));
}

#[test]
fn a_block_acknowledged_with_one_node_down_survives_three_more() {
    let grid = Grid::up("");
    let peers = grid.peers(0);
    grid.kill(&peers[3..4]);
    let backups = grid.back_up_several("night", 0);
    grid.kill(&peers[..3]);
    grid.assert_restores(&backups);
}

#[test]
fn a_dead_node_is_rebuilt_elsewhere_so_that_three_more_may_die() {
    let grid = Grid::up("--rebuild-after 1s");
    let backups = grid.back_up_several("night", 0);
    let peers = grid.peers(0);
    grid.kill(&peers[..1]);
    grid.settle();
    assert!(grid.status().supernodes.iter().all(|supernode| !supernode.peers.contains(&peers[0])));
    grid.kill(&peers[1..4]);
    grid.assert_restores(&backups);
}

#[test]
fn failures_during_a_repair_lose_nothing() {
    let grid = Grid::up("--rebuild-after 1s");
    let backups = grid.under_load(|load| {
        for peer in grid.peers(0)[..3].chunks(1) {
            grid.kill(peer);
            wait_until("its slots have a new owner", || {
                grid.status().supernodes.iter().any(|it| it.moving_slots > 0) || !grid.peers(0).contains(&peer[0])
            });
            load.goes_on();
        }
    });
    grid.settle();
    grid.kill(&grid.peers(0)[..1]);
    grid.assert_restores(&backups[..4]);
}

#[test]
fn beyond_three_losses_reads_fail_and_new_backups_heal_what_they_upload() {
    let grid = Grid::up("");
    let monday = grid.back_up("ledger", recipe(0, 32 * MIB));
    let lost = &grid.peers_of_the_fullest_supernode()[..4];
    grid.kill(lost);

    let outcome = grid.run("get ledger --timeout 5s");
    assert!(matches!(outcome.code, Some(1 | 75)) && data(monday.recipe).starts_with(&outcome.stdout));
    assert_eq!(grid.status().health, Health::Unavailable);

    lost.iter().for_each(|node| drop(grid.run(&format!("node forget {node} --accept-data-loss")).succeeds()));
    assert!(grid.run("verify").exits(1).text().contains("ledger"));
    grid.run("get ledger out").exits(1);
    assert!(!grid.path("out").exists());

    let tuesday = grid.back_up("ledger", monday.recipe);
    grid.assert_restores(&[tuesday, monday]);
    grid.settle();
    grid.run("verify").succeeds();
}

#[test]
fn five_nodes_that_are_down_are_given_up_only_on_request_and_bring_their_backups_back() {
    let grid = Grid::up("");
    let backups = grid.back_up_several("monday", 0);
    let down = &grid.peers_of_the_fullest_supernode()[..5];
    grid.kill(down);
    wait_until("the loss is seen", || grid.status().health == Health::Unavailable);
    assert!(!grid.run("status").text().contains("forget"));

    for node in down {
        assert!(grid.run(&format!("node forget {node}")).exits(1).text().contains("--accept-data-loss"));
    }
    for node in down {
        assert!(
            grid.run(&format!("node forget {node} --accept-data-loss")).succeeds().text().contains("Keep the disks")
        );
        // To ask again, as a client does whose reply was lost, makes the node no less needed.
        assert!(grid.run(&format!("node forget {node}")).exits(1).text().contains("--accept-data-loss"));
        assert!(
            grid.run(&format!("node forget {node} --accept-data-loss")).succeeds().text().contains("Keep the disks")
        );
    }
    grid.local("add 1").succeeds();
    wait_until("the grid has moved on without them", || grid.status().writable && grid.status().lost_blocks > 0);

    grid.start(down);
    grid.settle();
    grid.assert_restores(&backups);
    grid.run("verify").succeeds();
}

#[test]
fn what_root_rebuilds_in_a_folder_that_a_group_may_write_is_open_to_that_group_alone() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let grid = Grid::up("--nodes 12");
    let coordinator = grid.names("coordinator");
    grid.kill(&coordinator);
    let script = format!(
        r#"set -e; chmod 755 .
        node=$(sed -n 's/^peer.listen = "\(.*\)"/\1/p' grid/config/node-01.toml)
        for mode in 2775 775 755 777 1775 750; do
            install -d -g 600 -m $mode $mode
            if [ $mode = 750 ]; then setfacl -m u:501:rwx $mode; fi
            gridvault coordinator rebuild grid/config/{}.toml --folder $mode --node $node >&2 ||
                echo $mode refused $(ls -A $mode)
            for group in 600 601; do
                setpriv --reuid 500 --regid $group --clear-groups sh -c "test -e $mode/map.register && : <>$mode/map.register" && echo $mode $group
            done
        done; true"#,
        coordinator[0]
    );
    let said = String::from_utf8(grid.shell(&script).succeeds().stdout).unwrap();
    assert_eq!(said, "2775 600\n775 600\n777 refused\n1775 refused\n750 refused\n");

    // A file that the coordinator has left says who it is.
    let node = &grid.processes().into_iter().find(|it| it.name == "node-01").unwrap().endpoints[0];
    grid.shell("touch 777/lease.register").succeeds();
    grid.run(&format!("coordinator rebuild grid/config/coordinator-1.toml --folder 777 --node {node}")).succeeds();
}

#[test]
fn a_lost_registry_is_rebuilt_from_the_nodes() {
    let grid = Grid::up("");
    let mut backups = grid.back_up_several("monday", 0);
    let coordinator = grid.names("coordinator");
    grid.kill(&coordinator);
    wipe(&grid.folder_of(&coordinator[0]));

    grid.local("rebuild").succeeds();
    grid.start(&coordinator);
    // Only a coordinator with a map can replace a leader.
    grid.kill(&grid.peers(0)[..1]);
    backups.extend(grid.back_up_several("tuesday", 10));
    grid.assert_restores(&backups);
}

#[test]
fn a_grid_goes_on_while_the_first_of_two_name_servers_is_silent() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/name-servers/test-first-is-down.py");
    let grid = Grid::up("--nodes 12");
    grid.local("down").succeeds();
    let Some(outcome) = grid.shell_with_mounts(&format!("'{script}' --restart --etcd >&2")) else { return };
    outcome.succeeds();
}

#[test]
fn what_no_quorum_can_name_is_read_with_last_known_but_not_with_a_revoked_token() {
    let grid = Grid::up("--nodes 12");
    let script = "mkdir in; echo text >in/file; gridvault backup home in; gridvault put ledger -- echo old
        gridvault put ledger-2 -- echo other; gridvault put ledger -- echo new
        gridvault token create gone --role read --out gone.toml; gridvault token revoke gone";
    grid.shell(&format!("set -e; {script}")).succeeds();
    grid.settle();
    grid.kill(&grid.names("coordinator"));
    grid.kill(&grid.names("node")[..4]);

    for line in ["get ledger", "ls", "files home", "restore home out"] {
        assert!(grid.run(&format!("{line} --timeout 8s")).exits(75).stderr.contains("--last-known"), "{line}");
    }
    let listed = grid.run("ls --last-known --json").json_lines();
    assert_eq!(Vec::from_iter(listed.iter().map(|root| &root["key"])), ["home", "ledger", "ledger-2"]);
    // Eight fragments are too few for the data, but each command names the version that it is after.
    let second = format!("ledger version {}, of 2", listed[1]["version"]);
    for (line, named) in
        [("get ledger", &*second), ("files home", "home version"), ("restore home out", "home version")]
    {
        assert!(grid.run(&format!("{line} --last-known --timeout 8s")).stderr.contains(named), "{line}");
    }
    grid.run("get ledge --last-known").exits(3);
    grid.run("get ledger --version 999 --last-known").exits(3);
    grid.run("--config gone.toml ls --last-known").exits(77);

    grid.start(&grid.names("node")[..1]);
    assert_eq!(grid.run("get ledger --last-known").succeeds().stdout, b"new\n");
}
