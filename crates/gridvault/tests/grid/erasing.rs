//! `gc --erase` exits 0 only if no version keeps the bytes of a deleted one.

use std::process::Stdio;

use crate::{
    alerts::Running,
    harness::{Grid, copy_folder, wait_until},
    odd_files::assert_prints,
};

/// `erase` prints its exit code, the versions that it names, and whether the disks still have the word `CARD-4111`.
const ERASE: &str = r#"
        erase() {
            gridvault gc --erase >named 2>said && echo 0 || { echo $?; grep -q -e --read-all said; }
            cat named said >&2; sed -E 's/^(\S+) version ([0-9]+):.*/\1@\2/' named
            grep -rq CARD-4111 grid/data && echo there || echo gone
        }
        small_files() {
            mkdir in; head -c 1000000 /dev/urandom | split -b 2000 - in/; head -c 1M /dev/urandom >in/large
            for n in {1..9}; do { head -c 999 /dev/urandom; printf CARD-4111; head -c 999 /dev/urandom; } >in/${n/#/b}-card; done
            sleep 0.1
        }"#;

#[test]
fn a_version_whose_deltas_keep_a_deleted_ones_bytes_is_named() {
    let script = r#"
        stamp() { for page in $(seq 0 10 2040); do printf $1 | dd of=db bs=4K seek=$page conv=notrunc status=none; done; }
        head -c 8M /dev/urandom >db; stamp CARD-4111; gridvault put db db
        stamp 000000000; gridvault put db db; stamp 111111111; gridvault put db db; gridvault put db db
        gridvault put other -- echo 1; gridvault rm other; erase
        gridvault rm db --version 1; erase
        gridvault put db db --read-all; for n in 2 3 4; do gridvault rm db --version $n; done; erase
        gridvault get db | cmp - db"#;
    assert_prints(&format!("{ERASE}{script}"), "0 there 1 db@2 db@3 db@4 there 0 gone");
}

#[test]
fn so_is_one_that_keeps_deleted_small_files_under_another_dates_key() {
    let script = r#"
        small_files; gridvault backup tree/2027-01-01 in; gridvault backup tree/2027-01-02 in
        rm in/*-card; gridvault backup tree/2027-01-03 in
        gridvault rm tree/2027-01-01; erase
        gridvault rm tree/2027-01-02; erase
        gridvault backup tree/2027-01-04 in --read-all; erase
        gridvault rm tree/2027-01-03; erase"#;
    assert_prints(&format!("{ERASE}{script}"), "0 there 1 tree/2027-01-03@1 there 1 tree/2027-01-03@1 there 0 gone");
}

/// An index lies among the contents of a large catalog's version, and belongs to no file.
#[test]
fn a_directory_is_not_named_for_its_index() {
    let script = r#"
        small_files; (cd in; seq -f %0100.0f 4000 | xargs touch); sleep 0.1; gridvault backup tree in
        rm in/*-card; gridvault backup tree in; erase"#;
    assert_prints(&format!("{ERASE}{script}"), "0 there");
}

/// The administrator has no secret, and the disks show no word.
#[test]
fn a_sealed_directory_is_named_unless_its_writer_has_found_no_dead_bytes() {
    let script = r#"
        gridvault secret create key >&2; night() { gridvault --secret key backup tree in "$@"; }
        small_files; night; night; gridvault rm tree --version 1; erase
        rm in/*-card; night; gridvault rm tree --version 2; erase
        night --replace; erase"#;
    assert_prints(&format!("{ERASE}{script}"), "0 gone 1 tree@3 gone 0 gone");
}

#[test]
fn a_backup_that_runs_on_a_deleted_base_fails_the_erasure_until_it_has_ended() {
    let script = r#"
        stamp() { for page in $(seq 0 100 8000); do printf $1 | dd of=db bs=4K seek=$page conv=notrunc status=none; done; }
        head -c 32M /dev/urandom >db; stamp CARD-4111; gridvault put db db; stamp 000000000
        blocks() { gridvault status --json | grep -oP '"blocks": ?\K\d+' | sed -n 1p; }
        before=$(blocks); mkfifo go
        gridvault put db -- sh -c 'cat db; head -c 64M /dev/urandom; cat go; false' 2>/dev/null & backup=$!
        until (($(blocks) > before + 100)); do sleep 0.2; done
        gridvault rm db
        gridvault gc --erase 2>said || echo $?
        cat said >&2; grep -c 'a backup by the token' said; grep -rq CARD-4111 grid/data && echo there
        echo >go; wait $backup || true; erase"#;
    assert_prints(&format!("{ERASE}{script}"), "1 1 there 0 gone");
}

#[test]
fn the_original_of_a_copied_drive_that_another_node_has_is_named() {
    let grid = Grid::up("--nodes 12");
    let (both, original) = (["node-01", "node-02"].map(String::from), grid.path("original"));
    grid.shell("{ head -c 999 /dev/urandom; printf CARD-4111; } | gridvault put ledger").succeeds();
    grid.kill(&both);
    copy_folder(&grid.folder_of(&both[0]).join("disk-1"), &original);
    grid.start(&both[..1]);
    let add = format!("sed 's|^disks = .|&{original:?}, |' grid/config/node-02.toml >grid/config/with-it.toml");
    grid.shell(&add).succeeds();
    let _node = Running(grid.command("node run grid/config/with-it.toml").logging_to(Stdio::null()).spawn());
    wait_until("the node has both", || grid.status().nodes.iter().any(|node| node.up && node.mounts.len() == 2));
    grid.settle();
    grid.run("rm ledger").succeeds();
    let said = grid.run("gc --erase").exits(1).stderr;
    assert!(said.contains("original on node-02 was not erased"), "{said}");
}
