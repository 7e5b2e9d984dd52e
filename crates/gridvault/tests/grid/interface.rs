//! The names, fields and exit codes that scripts rely on.

use std::{
    fs::{self, File, Permissions},
    os::unix::fs::{PermissionsExt, symlink},
};

use serde_json::Value;

use crate::harness::{Grid, MIB, data, recipe};

#[track_caller]
fn assert_fields(object: &Value, fields: &str) {
    for field in fields.split(' ') {
        assert!(object.get(field).is_some(), "no `{field}` in {object}");
    }
}

#[test]
fn json_has_the_documented_fields() {
    let grid = Grid::up("");
    let backup = grid.back_up("a/b", recipe(0, MIB));
    grid.back_up("other", recipe(1, 10));
    assert_fields(&backup.summary, "key version address bytes new_bytes sent_bytes received_bytes calls");

    let listed = grid.run("ls a/ --json").json_lines();
    assert_eq!(listed.len(), 1);
    assert_fields(&listed[0], "key version bytes time");
    assert!(listed[0]["key"] == "a/b" && listed[0]["bytes"] == MIB && listed[0]["version"] == backup.version);

    let status = grid.run("status --json --wait 4m").json();
    assert_fields(&status, "health settled epoch blocks logical_bytes stored_bytes nodes supernodes");
    assert!(status["health"] == "healthy" && status["settled"] == true && status["logical_bytes"] == MIB + 10);
    assert_eq!(status["nodes"].as_array().unwrap().len(), 16);
    assert_fields(&status["nodes"][0], "name up used_bytes capacity_bytes");
    for supernode in status["supernodes"].as_array().unwrap() {
        assert_fields(supernode, "prefix leader peers");
        let peers = supernode["peers"].as_array().unwrap();
        assert_eq!(peers.iter().map(Value::as_str).collect::<std::collections::BTreeSet<_>>().len(), 12);
        assert!(peers.contains(&supernode["leader"]));
    }

    assert_fields(&grid.local("ls --json").json()[0], "name role pid dir");
    assert_eq!((grid.names("node").len(), grid.names("coordinator").len()), (16, 1));
}

#[test]
fn versions_stay_until_they_are_deleted_and_are_never_reused() {
    let grid = Grid::up("");
    let [first, second, third] = [0, 1, 2].map(|client| grid.back_up("key", recipe(client, 1000)));
    assert_eq!(grid.versions("key"), [first.version, second.version, third.version]);
    assert_eq!(grid.run("ls --json").json_lines().len(), 1);
    assert_eq!(grid.run("get key").succeeds().stdout, data(third.recipe));

    grid.run(&format!("rm key --version {}", third.version)).succeeds();
    grid.run(&format!("get key --version {}", third.version)).exits(3);
    assert_eq!(grid.run("get key").succeeds().stdout, data(second.recipe));
    grid.assert_restores(&[first]);

    let replacement =
        grid.command("put key --replace --trust-pipe --json").feed(&b"new"[..]).json()["version"].as_u64().unwrap();
    assert_eq!(grid.versions("key"), [replacement]);
    grid.run("rm key").succeeds();
    grid.run("get key").exits(3);
    assert!(third.version < replacement && replacement < grid.back_up("key", recipe(3, 1)).version);
}

#[test]
fn files_and_ranges_come_back() {
    let grid = Grid::up("");
    let bytes = data(recipe(0, 20 * MIB));
    fs::write(grid.path("in"), &bytes).unwrap();
    assert!(grid.run("put key in").succeeds().stdout.len() < 1000);
    grid.run("get key out").succeeds();
    assert!(fs::read(grid.path("out")).unwrap() == bytes);
    for (first, last) in [(0, 0), (1, 70_000), (5_000_000, 15_000_000), (bytes.len() - 1, bytes.len() - 1)] {
        assert!(grid.run(&format!("get key --range {first}-{last}")).succeeds().stdout == bytes[first..=last]);
    }
    grid.run("verify key").succeeds();
    grid.run("verify").succeeds();
}

#[test]
fn a_restore_harms_nothing_that_its_file_was_or_leads_to() {
    let grid = Grid::up("");
    grid.command("put key").feed(&b"data"[..]).succeeds();
    let get_into = |line, stdout: File| grid.command(line).writing_to(stdout).spawn().wait().unwrap().code();

    fs::write(grid.path("program"), "").unwrap();
    fs::set_permissions(grid.path("program"), Permissions::from_mode(0o4700)).unwrap();
    grid.run("get key program").succeeds();
    assert_eq!(fs::metadata(grid.path("program")).unwrap().permissions().mode() & 0o7777, 0o700);

    let both = File::create(grid.path("both")).unwrap();
    for _ in 0..2 {
        assert_eq!(get_into("get key /dev/fd/1", both.try_clone().unwrap()), Some(0));
    }
    assert_eq!(fs::read(grid.path("both")).unwrap(), b"datadata");

    // As `/dev/stderr` does, this may lead to a file that has no name.
    symlink("/proc/self/fd/1", grid.path("link")).unwrap();
    assert_eq!(get_into("get key link", tempfile::tempfile().unwrap()), Some(1));
    assert!(grid.path("link").is_symlink());

    assert!(grid.run("get key folder/").exits(1).stderr.contains("names a directory"));
}

#[test]
fn a_configuration_may_come_through_a_pipe_and_is_not_lost_in_one() {
    let grid = Grid::up("");
    let config = grid.run("token create piped --role write").succeeds().stdout;
    fs::create_dir(grid.path("folder")).unwrap();
    for line in ["backup key folder --allow-empty", "ls", "rm key"] {
        grid.command(&format!("{line} --config /dev/stdin")).feed(&config[..]).succeeds();
    }

    let (_, unread) = std::io::pipe().unwrap();
    let status = grid.command("token create lost --role read").writing_to(unread).spawn().wait().unwrap();
    assert_eq!(status.code(), Some(1));
}

#[test]
fn exit_codes_say_what_to_do() {
    let grid = Grid::up("");
    grid.back_up("key", recipe(0, MIB));
    for line in ["get missing", "get missing out", "get key --version 999", "rm missing", "verify missing"] {
        assert!(!grid.run(line).exits(3).stderr.is_empty());
    }
    for line in ["put", "frobnicate", "get key --range nonsense", "ls --timeout soon", "bench night --shard 2/2"] {
        grid.run(line).exits(2);
    }
    for line in ["token revoke missing", "node drain missing"] {
        grid.run(line).exits(1);
    }
    assert!(grid.run("put key no-such-file").exits(1).stderr.contains("no-such-file"));

    for line in ["ls", "get key", "s3 env", "local up --dir grid"] {
        let full = File::options().write(true).open("/dev/full").unwrap();
        assert_eq!(grid.command(line).writing_to(full).spawn().wait().unwrap().code(), Some(1), "{line}");
    }

    // With 11 nodes, nothing can be acknowledged.
    let nodes = grid.names("node");
    grid.kill(&nodes[..5]);
    grid.command("put key --timeout 2s").feed(recipe(1, MIB).stream()).exits(75);
    grid.run("status --wait 1s").exits(75);

    grid.local("down").succeeds();
    for line in ["get key out", "ls", "rm key", "status"] {
        grid.run(&format!("{line} --timeout 1s")).exits(75);
    }
    assert!(!grid.path("out").exists());
}
