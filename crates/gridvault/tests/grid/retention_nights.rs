//! Nights of backups under retention, with the slips that nights have. None of them costs a good version.

use std::thread;

use gridvault_api::BlockApi;

use crate::harness::Grid;

/// Each version, with what it restores.
fn contents(grid: &Grid) -> String {
    let read = |line: &serde_json::Value| {
        let key = line["key"].as_str().unwrap();
        let got = grid.run(&format!("get {key} --version {}", line["version"])).succeeds();
        format!("{key}={}", String::from_utf8_lossy(&got.stdout).trim())
    };
    Vec::from_iter(grid.run("ls --versions --json").json_lines().iter().map(read)).join(" ")
}

#[test]
fn nights_of_backups_under_policies_leave_what_the_rules_keep_and_every_last_good_version() {
    let grid = Grid::up("--nodes 13");
    grid.token("laptop", "--role append --domain default");
    grid.run("domain set default --keep-last 2").succeeds();
    grid.run("domain set default --prefix dated --together --keep-last 2").succeeds();
    let victim = &grid.peers(0)[..1];
    for night in 1..=4 {
        let lines = [
            format!("gridvault put sound -- echo {night}"),
            format!("echo {night} | gridvault put piped --trust-pipe"),
            format!("gridvault put replaced --replace -- echo {night}"),
            format!("gridvault put dated/{night} -- echo {night}"),
            match night {
                1 => "gridvault put failing -- echo whole".into(),
                _ => format!("! sh -c 'echo half{night}; exit 1' | gridvault put failing --replace"),
            },
        ];
        thread::scope(|scope| {
            lines.iter().for_each(|line| drop(scope.spawn(|| grid.shell(line).succeeds())));
            grid.run_as("laptop", &format!("put laptop -- echo {night}")).succeeds();
        });
        if night == 3 {
            grid.kill(victim);
            grid.run("gc").succeeds();
            grid.start(victim);
        }
    }
    grid.run("gc --audit").succeeds();
    assert_eq!(
        contents(&grid),
        "dated/3=3 dated/4=4 failing=whole failing=half2 failing=half3 failing=half4 laptop=1 laptop=2 laptop=3 laptop=4 piped=3 \
         piped=4 replaced=4 sound=3 sound=4"
    );
}

#[test]
fn thirty_nights_of_honest_backups_leave_just_what_the_policy_keeps() {
    let grid = Grid::up("--nodes 12");
    grid.token("sealer", "--role write --domain default");
    grid.token("laptop", "--role append --domain default");
    grid.shell("gridvault secret create secret && mkdir tree sealed-tree dated-tree").succeeds();
    grid.run("domain set default --keep-last 7").succeeds();
    for prefix in ["dated", "dated-tree", "numbered"] {
        grid.run(&format!("domain set default --prefix {prefix} --together --keep-last 7")).succeeds();
    }
    let kinds = [
        "gridvault put file file",
        "gridvault put stdin <file",
        "gridvault put command -- cat file",
        "cat file | gridvault put trusted --trust-pipe",
        &format!("{} 'cat; gridvault put cron -- cat - file; true'", crate::traps::CRON),
        r"printf 'first\nlast\n' | while read name; do gridvault put $name -- cat file; done",
        "gridvault put dated/2027-01-NIGHT file",
        "gridvault put numbered/NIGHT --series numbered file",
        "cp file tree; gridvault backup tree tree",
        "cp file dated-tree; gridvault backup dated-tree/2027-01-NIGHT dated-tree",
        "gridvault --config sealer.toml --secret secret put sealed file",
        "cp file sealed-tree; gridvault --config sealer.toml --secret secret backup sealed-tree sealed-tree",
        "gridvault --config laptop.toml put laptop file",
    ];
    // Or the first plain backups would find that another token has sealed.
    grid.shell("gridvault put first --unsealed -- echo; gridvault --config laptop.toml put laptop --unsealed -- echo")
        .succeeds();
    for night in 1..=30 {
        grid.shell(&format!("echo {night} >file")).succeeds();
        let lines = kinds.map(|line| line.replace("NIGHT", &format!("{night:02}")));
        thread::scope(|scope| lines.iter().for_each(|line| drop(scope.spawn(|| grid.shell(line).succeeds()))));
        if night % 10 == 0 {
            grid.run("gc").succeeds();
        }
    }
    // An append token's versions displace others only after a week.
    grid.run("expire laptop --keep-last 7 --now").succeeds();
    let listed = grid.run("ls --versions --json").json_lines();
    let series = |line: &serde_json::Value| line["key"].as_str().unwrap().split('/').next().unwrap().to_owned();
    let all = Vec::from_iter(listed.chunk_by(|one, next| series(one) == series(next)));
    assert_eq!(all.len(), kinds.len() + 1);
    for versions in all {
        let (key, number) = (versions[0]["key"].as_str().unwrap(), &versions[0]["version"]);
        assert_eq!(versions.len(), 7, "{key}");
        let is_the_24th = key.ends_with("24") || *number == if ["first", "laptop"].contains(&key) { 25 } else { 24 };
        assert!(is_the_24th, "{key} begins with version {number}");
    }
}

#[test]
fn a_pipe_displaces_nothing_and_both_put_and_the_morning_check_say_so() {
    let grid = Grid::up("--nodes 12");
    grid.run("domain set default --keep-last 1").succeeds();
    assert!(!grid.run("put db -- seq 100").succeeds().stderr.contains("warning"));
    for is_flagged in [false, true] {
        assert!(grid.shell("{ seq 60; exit 1; } | gridvault put db").succeeds().stderr.contains("--trust-pipe"));
        assert_eq!(grid.run("overdue --problems").exits(is_flagged.into()).text().contains("piling up"), is_flagged);
    }
    grid.run("gc").succeeds();
    assert!(grid.run("expire db --keep-last 1 --now").succeeds().stderr.contains("--trust-unproved"));
    let listed = grid.run("ls --versions --json").json_lines();
    assert_eq!(Vec::from_iter(listed.iter().map(|line| &line["unproved"])), [false, true, true]);

    assert!(!grid.shell("seq 100 | gridvault put db --trust-pipe").succeeds().stderr.contains("warning"));
    grid.shell("gridvault gc && gridvault overdue --problems").succeeds();
    assert_eq!(grid.versions("db"), [4]);
}

#[test]
fn expire_judges_again_if_the_version_that_it_was_to_keep_is_removed() {
    let grid = Grid::up("--nodes 12");
    // The verdict on so long a key overfills a pipe, so `expire` waits before it deletes.
    let key = "k".repeat(2000);
    grid.shell(&format!("seq 40 | xargs -I@ gridvault put {key} -- echo @")).succeeds();
    let removal = format!("read -r verdict; gridvault rm {key} --version 40; cat >/dev/null");
    grid.shell(&format!("{{ gridvault expire {key} --keep-last 1 && touch done; }} | {{ {removal}; }}")).succeeds();
    assert_eq!(grid.versions(&key), [39]);
    assert!(grid.path("done").exists());
}

#[test]
fn rules_that_are_set_at_once_all_hold_and_zero_drops_one() {
    let grid = Grid::up("--nodes 12");
    let rules = ["last 1", "hourly 2", "daily 3", "weekly 4", "monthly 5", "yearly 6", "within 7h"];
    thread::scope(|scope| {
        rules.iter().for_each(|rule| {
            let line = format!("domain set default --keep-{rule}");
            let grid = &grid;
            scope.spawn(move || grid.run(&line).succeeds());
        })
    });
    let counts = Vec::from_iter(rules[..6].iter().map(|rule| format!("--keep-{rule}"))).join(" ") + " --timezone";
    assert!(grid.run("domain set default --keep-within 0").succeeds().stderr.contains(&counts));
    assert!(grid.run("log").succeeds().text().contains(&counts));
    grid.run("expire db --keep-within 0").exits(1);
}

#[test]
fn a_prefix_names_a_key_that_begins_with_it_and_is_not_under_it() {
    let grid = Grid::up("--nodes 12");
    for key in ["db", "db.sql", "web/1", "web/2", "web/3", "web2", "mail/1"] {
        grid.run(&format!("put {key} -- echo data")).succeeds();
    }
    let said = |prefix| grid.run(&format!("domain set default --prefix {prefix} --keep-all")).succeeds().stderr;
    assert!(said("db").contains("db.sql") && said("web").contains("web2") && !said("mail").contains("warning"));
}

#[test]
fn keep_all_names_the_policies_that_go_on_and_no_policy_goes_by_a_machines_own_zone() {
    let grid = Grid::up("--nodes 12");
    grid.run("domain set default --prefix logs --keep-last 1").succeeds();
    assert!(grid.run("domain set default --keep-all").succeeds().stderr.contains(r#"--prefix "logs""#));
    assert!(!grid.run("domain set default --prefix db --keep-all").succeeds().stderr.contains("warning"));
    grid.shell("! gridvault domain set default --keep-daily 1 --timezone localtime").succeeds();
}

#[test]
fn a_revocation_reaches_the_copies_that_were_made_before_it() {
    let (first, second) = (Grid::up("--nodes 12"), Grid::up("--nodes 12"));
    let sync = format!("sync --to {}", second.path("grid/client.toml").display());
    first.token("web", "--role append --domain default");
    first.run_as("web", "put db -- echo junk").succeeds();
    first.run(&sync).succeeds();
    let is_disowned = || {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let copy = runtime.block_on(async { second.gateway().look_up("db".parse().unwrap(), None).await });
        copy.unwrap().facts.is_disowned
    };
    assert!(!is_disowned());
    first.run("token revoke web").succeeds();
    first.run(&sync).succeeds();
    assert!(is_disowned());
}

#[test]
fn a_revocation_reaches_the_copies_of_versions_that_have_been_removed() {
    let (first, second) = (Grid::up("--nodes 12"), Grid::up("--nodes 12"));
    let sync = |from: &Grid, to: &Grid, prefix: &str| {
        from.run(&format!("sync {prefix} --to {}", to.path("grid/client.toml").display())).succeeds()
    };
    let facts = |key: &str| {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let copy = runtime.block_on(async { second.gateway().look_up(key.parse().unwrap(), None).await });
        copy.unwrap().facts
    };
    let written = [("thief", "before"), ("thief", "after"), ("thief", "returned"), ("web", "honest")];
    for token in ["thief", "web"] {
        first.token(token, "--role append --domain default");
    }
    for (token, key) in written {
        first.run_as(token, &format!("put {key} -- echo {key}")).succeeds();
    }
    sync(&first, &second, "");
    first.shell("gridvault rm before && gridvault rm honest && gridvault rm returned").succeeds();
    first.shell("gridvault token revoke thief && gridvault rm after").succeeds();
    sync(&second, &first, "returned --again");
    sync(&first, &second, "");
    assert_eq!(written.map(|(_, key)| facts(key).is_disowned), [true, true, false, false]);
    // The returned version bears the sync's token, so the revocation misses it. But nobody can vouch for its copy any more.
    assert!(facts("returned").awaits_source);
    assert_eq!(first.run("ls returned --json").json()["unproved"], true);
    assert!(!sync(&first, &second, "").stderr.contains("updated"));
}

#[test]
fn a_slow_backup_replaces_none_that_began_after_it() {
    let grid = Grid::up("--nodes 12");
    grid.run("put db -- echo sunday").succeeds();
    // A pipe holds far less, so the backup has begun once all of this is written.
    grid.shell(
        "gridvault put db --replace -- sh -c 'head -c 20M /dev/urandom; touch begun; until test -e go; do sleep 0.1; done' &
         until test -e begun; do sleep 0.1; done
         gridvault put other -- echo other && sleep 1 && gridvault put db -- echo tuesday; touch go; wait $!",
    )
    .succeeds();
    assert_eq!(grid.versions("db"), [2, 3]);
}

#[test]
fn a_backup_that_began_in_an_outage_replaces_none_that_began_after_it() {
    let grid = Grid::up("--nodes 12");
    grid.shell("mkdir srv; touch srv/ledger; gridvault backup srv srv").succeeds();
    grid.local("down").succeeds();
    grid.shell(
        "gridvault backup srv srv --replace 2>said &
         until test -s said; do sleep 0.1; done; kill -STOP $!; cat said >&2
         gridvault local up --dir grid && gridvault backup srv srv; kill -CONT $!; wait $!",
    )
    .succeeds();
    assert_eq!(grid.versions("srv"), [2, 3]);
}

#[test]
fn keep_last_spares_a_backup_that_overtook_one_which_began_in_an_outage() {
    let grid = Grid::up("--nodes 12");
    grid.local("down").succeeds();
    // A start is known to within a second or two.
    grid.shell(
        "gridvault put db -- sh -c 'echo monday; touch begun' &
         until test -e begun; do sleep 0.1; done; kill -STOP $!; sleep 3
         gridvault local up --dir grid && gridvault put db -- echo tuesday && gridvault status --wait 2m
         kill -CONT $!; wait $!",
    )
    .succeeds();
    grid.run("expire db --keep-last 1").succeeds();
    assert_eq!(grid.versions("db"), [1, 2]);
}
