//! What a careless operator types does the safe thing, or is refused.

use std::fs;

use crate::harness::{Grid, MIB, recipe};

#[test]
fn a_backup_does_not_store_the_grid_that_it_goes_to() {
    let grid = Grid::up("");
    grid.run("token create home --role append --out home.toml").succeeds();
    // Another grid's folder is data like any other.
    fs::create_dir(grid.path("other")).unwrap();
    fs::copy(grid.path("grid/grid.json"), grid.path("other/grid.json")).unwrap();
    fs::write(grid.path("other/client.toml"), "gateways = ['elsewhere:1']").unwrap();
    assert!(grid.run("--config home.toml backup home .").succeeds().stderr.contains("left out"));
    let files = grid.run("files home --json").json_lines();
    let paths = Vec::from_iter(files.iter().map(|file| file["path"].as_str().unwrap()));
    assert_eq!(paths, ["grid", "home.toml", "other", "other/client.toml", "other/grid.json"]);
    assert!(grid.run("backup itself grid").exits(1).stderr.contains("left out"));
}

#[test]
fn a_prefix_that_is_a_name_does_not_reach_a_longer_name() {
    let grid = Grid::up("");
    let keys = ["web1", "web1-old/etc", "web1/etc", "web10", "web10/etc"];
    keys.iter().chain(&keys).for_each(|key| drop(grid.run(&format!("put {key} /etc/passwd")).succeeds()));

    for (name, prefix, reached) in [
        ("name", "web1", &["web1", "web1/etc"][..]),
        ("folder", "web1/", &["web1/etc"]),
        ("stem", "web1-", &["web1-old/etc"]),
    ] {
        grid.token(name, &format!("--role write --prefix {prefix} --domain default"));
        let listed = grid.run_as(name, "ls --json").json_lines();
        assert_eq!(Vec::from_iter(listed.iter().map(|root| root["key"].as_str().unwrap())), reached);
        for key in keys {
            let code = if reached.contains(&key) { 0 } else { 77 };
            ["get", "put"].iter().for_each(|verb| drop(grid.run_as(name, &format!("{verb} {key}")).exits(code)));
        }
    }
    grid.run_as("name", "rm web10/etc").exits(77);

    assert!(grid.run("expire web1 --keep-last 1").succeeds().stderr.contains("alone"));
    assert_eq!(keys.map(|key| grid.versions(key).len()), [1, 3, 1, 2, 2]);
}

#[test]
fn a_refused_rm_names_the_lock_that_ends_last() {
    let grid = Grid::up("--nodes 12");
    for length in ["1h", "30d", "2h"] {
        grid.run(&format!("put ledger --allow-empty --lock-for {length}")).succeeds();
    }
    for (line, version) in [("rm ledger", 2), ("rm ledger --version 1", 1)] {
        let said = grid.run(line).exits(77).stderr;
        assert!(said.contains(&format!("version {version} is locked until")), "{said}");
    }
    assert_eq!(grid.versions("ledger").len(), 3);
}

#[test]
fn minutes_are_not_mistaken_for_months() {
    let grid = Grid::up("");
    let said = grid.run("put ledger --allow-empty --lock-for 6m").succeeds().stderr;
    assert!(said.contains("minutes") && said.contains("locked until"), "{said}");
    for line in
        ["put ledger --allow-empty --lock-for", "lock ledger --for", "token create t --role append --longest-lock"]
    {
        for length in ["6M", "1y6m", "2y5m7d", "3m15d", "6m12h", "1w2m"] {
            assert!(grid.run(&format!("{line} {length}")).exits(2).stderr.contains("6months"));
        }
    }
    assert!(grid.run("expire ledger --keep-within 6m").exits(2).stderr.contains("6months"));
    for length in ["7min", "7m30s", "1h30m", "1d2h3m", "6months", "1y6months"] {
        assert!(!grid.run(&format!("lock ledger --for {length} --timeout 5m")).succeeds().stderr.contains("warning"));
    }
}

#[test]
fn a_token_with_a_prefix_must_be_told_whose_data_it_may_guess_at() {
    let grid = Grid::up("--nodes 12");
    assert!(grid.run("token create nosy --role append --prefix nosy/").exits(2).stderr.contains("--domain"));
    assert!(!grid.run("token list").succeeds().text().contains("nosy"));
    grid.run("put payroll -- seq 100000").succeeds();
    for (name, domain, learns) in [("nosy", "nosy", false), ("peer", "default", true)] {
        grid.token(name, &format!("--role append --prefix {name}/ --domain {domain}"));
        let guess = grid.run(&format!("--config {name}.toml put {name}/guess --json -- seq 100000")).json();
        assert_eq!(guess["new_bytes"] == 0, learns);
    }
}

#[test]
fn a_misspelt_setting_of_a_client_is_refused() {
    let grid = Grid::up("--nodes 12");
    let said =
        grid.shell("{ echo 'discovr = false'; cat grid/client.toml; } >typo.toml; gridvault --config typo.toml ls");
    assert!(said.exits(1).stderr.contains("discovr"));
}

/// Runs its argument as cron does: in a new session, with an empty pipe for its stdin.
pub const CRON: &str = r#"/usr/bin/python3 -c 'import subprocess, sys; subprocess.run(sys.argv[1], shell=True, input=b"", start_new_session=True, check=True)'"#;

#[test]
fn r25_a_command_is_unproved_if_it_has_read_a_pipe_to_its_end_and_only_then() {
    let grid = Grid::up("--nodes 12");
    let session = "setsid --wait sh -c";
    let lines = [
        (true, "{ seq 99999; exit 1; } | gridvault put KEY -- gzip".to_owned()),
        (true, "false | gridvault put KEY -- gzip".into()),
        (
            true,
            "{ until test -e KEY; do sleep 0.1; done; exit 1; } | gridvault put KEY -- sh -c 'touch KEY; gzip'".into(),
        ),
        (true, "bash -c 'gridvault put KEY -- cat <(seq 9)'".into()),
        (true, format!("{CRON} 'false | gridvault put KEY -- gzip'")),
        (true, format!("false | {session} 'cat; gridvault put KEY -- gzip; true'")),
        (false, "seq 9 | gridvault put KEY --trust-pipe -- gzip".into()),
        (false, "gridvault put KEY -- gzip </etc/passwd".into()),
        (false, "bash -c 'gridvault put KEY -- dd if=/etc/passwd of=/dev/stdout' | cat".into()),
        (false, "bash -c 'gridvault put KEY -- echo >(cat)'".into()),
        // As under ssh, under a program that closes its child's stdin, and under cron with a command such as ssh.
        (false, "until test -e KEY; do sleep 0.1; done | { gridvault put KEY -- seq 9; touch KEY; }".into()),
        (false, "true | { cat; gridvault put KEY -- seq 9; }".into()),
        (false, format!("{CRON} 'cat; gridvault put KEY -- gzip; true'")),
    ];
    for (number, (is_unproved, line)) in lines.into_iter().enumerate() {
        let key = format!("k{number}x");
        let said = grid.shell(&line.replace("KEY", &key)).succeeds().stderr;
        assert_eq!(grid.run(&format!("ls {key} --json")).json()["unproved"], is_unproved, "{line}");
        assert_eq!(said.contains("--trust-pipe"), is_unproved, "{line}: {said}");
        for reader in ["get", "verify"].iter().filter(|_| number == 0 || number == 6) {
            assert_eq!(grid.run(&format!("{reader} {key}")).succeeds().stderr.contains("unproved"), is_unproved);
        }
    }
    grid.shell("seq 9 | gridvault put k6x --replace -- gzip").exits(1);
    assert_eq!(grid.versions("k6x"), [1, 2]);

    grid.shell(r"printf 'a\nb\nc\n' | while read name; do gridvault put loop/$name -- echo $name; done").succeeds();
    let stored = grid.run("ls loop/ --json").json_lines();
    assert_eq!(Vec::from_iter(stored.iter().map(|it| it["unproved"] == true)), [false; 3]);
}

#[test]
fn a_pipe_replaces_nothing_unless_it_is_trusted() {
    let grid = Grid::up("--nodes 12");
    grid.run("put dump -- seq 400000").succeeds();
    for line in [
        "{ seq 1000; exit 1; } | gridvault put dump --replace",
        "mkfifo fifo; seq 9 >fifo & gridvault put dump fifo --replace",
    ] {
        assert!(grid.shell(line).exits(1).stderr.contains("--trust-pipe"));
    }
    assert_eq!(grid.versions("dump"), [1, 2, 3]);
    assert!(grid.run("ls dump --json").json()["distrusted"].is_string());
    grid.run("expire dump --keep-last 1").succeeds();
    assert_eq!(grid.versions("dump"), [1, 2, 3]);
    grid.run("expire dump --keep-last 1 --trust-unproved").succeeds();
    assert_eq!(grid.versions("dump"), [1, 3]);
    grid.shell("gridvault get dump >got && seq 9 | cmp - got").succeeds();
    grid.shell("seq 400000 >whole; gridvault get dump --version 1 | cmp - whole").succeeds();
    for (line, version) in [
        ("seq 5 | gridvault put dump --replace --trust-pipe", 4),
        ("gridvault put dump --replace <whole", 5),
        ("seq 5 | gridvault put dump --replace -- seq 6", 6),
    ] {
        grid.shell(line).succeeds();
        assert_eq!(grid.versions("dump"), [version]);
    }
}

#[test]
fn a_new_token_replaces_no_file() {
    let grid = Grid::up("");
    let administrator = fs::read(grid.path("grid/client.toml")).unwrap();
    grid.run("token create reader --role read --out grid/client.toml").exits(1);
    grid.run("authority create grid").exits(1);
    assert_eq!(fs::read(grid.path("grid/client.toml")).unwrap(), administrator);
    grid.run("token create reader --role read --out tokens/reader.toml").succeeds();
    grid.run("--config tokens/reader.toml ls").succeeds();
}

#[test]
fn a_version_may_be_given_as_ls_prints_it() {
    let grid = Grid::up("");
    grid.run("put ledger --allow-empty").succeeds();
    assert!(grid.run("ls").succeeds().text().contains(" v1 "));
    for command in ["get", "verify", "release", "rm"] {
        grid.run(&format!("{command} ledger --version v1")).succeeds();
    }
}

#[test]
fn json_comes_as_one_value_a_line() {
    let grid = Grid::up("");
    for line in ["status", "local ls --dir grid", "token list", "bench night --size 1MiB", "ls"] {
        assert!(!grid.run(&format!("{line} --json")).json_lines().is_empty(), "{line}");
    }
    assert!(grid.run("status --json").json()["supernodes"][0]["term"].is_u64());
}

#[test]
fn what_get_and_restore_write_into_keeps_its_owner_and_its_mode() {
    let grid = Grid::up("");
    grid.shell("mkdir -m 755 in && echo new > in/file && gridvault put file in/file && gridvault backup dir in")
        .succeeds();
    // Only root can give a file away.
    grid.shell("mkdir out && echo old > old && { chown 1234:5678 out old; chmod 1777 out; chmod 666 old; }").succeeds();
    let describe = || grid.shell("stat -c '%n %u %g %a' old out").succeeds().text();
    let before = describe();
    grid.shell("umask 022; gridvault get file old && gridvault restore dir out && cmp old out/file").succeeds();
    assert_eq!(describe(), before);
}

#[test]
fn a_get_that_is_hung_up_on_or_killed_leaves_no_partial_file_unless_it_runs_under_nohup_and_finishes() {
    let grid = Grid::up("");
    grid.back_up("monday", recipe(1, 64 * MIB));
    let interrupt = |prefix: &str, signal: &str| {
        let begun = r#"until ls -l /proc/$!/fd | grep -q "$(pwd -P)/out/" || [ -e out/file ]; do :; done"#;
        let get = format!("rm -rf out; mkdir out; {prefix} gridvault get monday out/file");
        String::from_utf8(grid.shell(&format!("{get} & {begun}; kill -{signal} $!; wait; ls -A out")).succeeds().stdout)
            .unwrap()
    };
    assert!(!interrupt("", "HUP").contains("partial"));
    assert!(!interrupt("", "KILL").contains("partial"));
    assert_eq!(interrupt("nohup", "HUP"), "file\n");
}

#[test]
fn a_secret_that_is_printed_into_a_file_is_private() {
    let script = r#"
        gridvault secret create key; gridvault secret print key >paper; gridvault s3 env >keys; stat -c %a paper keys"#;
    crate::odd_files::assert_prints(script, "600 600");
}
