
#[test]
fn a_slow_backup_replaces_none_that_began_after_it() {
    let grid = Grid::up("--nodes 12");
    grid.run("put db -- echo sunday").succeeds();
    // Nothing shows when a backup has learnt the time. But it asks before it reads, and reads only a little ahead.
    grid.shell(
        "gridvault put db --replace -- sh -c 'head -c 20M /dev/urandom; touch begun; until test -e go; do sleep 0.1; done' &
         until test -e begun; do sleep 0.1; done
         gridvault put other -- echo other && sleep 1 && gridvault put db -- echo tuesday; touch go; wait $!",
    )
    .succeeds();
    assert_eq!(grid.versions("db"), [2, 3]);
}
