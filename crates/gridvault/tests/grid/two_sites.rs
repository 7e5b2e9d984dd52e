//! What each of two sites keeps for itself: its tenants' contracts, their privacy, and what it has deleted.

use std::{fs, thread};

use gridvault_api::{
    AdminApi, AdminCommand, AdminReply, BlockApi, Facts, QueryIntent, RequestId, Retention, RootRequest, SiteCommand,
    Version,
};
use serde_json::Value;

use crate::{
    harness::{Grid, Outcome, wait_until},
    second_site::two_grids,
};

const SETTINGS: &str = "sync --to second.toml --settings";
const SYNC_BACK: &str = "--config second.toml sync --to first.toml";

pub fn sh(grid: &Grid, script: &str) -> Outcome {
    grid.shell(&format!("set -e; {script}")).succeeds()
}

/// Makes `NAME.toml`.
pub fn add_client(grid: &Grid, name: &str, role: &str, domain: &str) {
    let flags = format!("--role {role} --domain {domain} --standby second.toml --out {name}.toml");
    grid.run(&format!("token create {name} {flags}")).succeeds();
}

fn contract(grid: &Grid, domain: &str) -> [Value; 4] {
    let line = grid.run("domain list --json").json_lines().into_iter().find(|it| it["domain"] == domain).unwrap();
    ["quota_bytes", "lock_for_seconds", "policies", "requires_secret"].map(|field| line.get(field).unwrap().clone())
}

/// The ID of what a sync leaves waiting.
fn waiting(grid: &Grid, sync: &str) -> String {
    let said = grid.run(sync).exits(1).stderr;
    said.split("`--accept ").nth(1).and_then(|rest| rest.split('`').next()).unwrap_or_else(|| panic!("{said}")).into()
}

#[test]
fn a_new_tenant_keeps_its_contract_whichever_way_the_settings_are_synced() {
    let (first, second) = two_grids();
    sh(&first, &format!("gridvault put old -- echo x; gridvault {SETTINGS}; gridvault {SYNC_BACK}"));
    second.run("token create own --role append --domain own").succeeds();
    second.run("domain set own --quota 1GiB --keep-daily 14 --require-secret").succeeds();
    let agreed = contract(&second, "own");
    first.run(SYNC_BACK).succeeds();
    let said = first.run(SETTINGS).stderr;
    assert!(!said.contains("--accept"), "{said}");
    assert_eq!(contract(&second, "own"), agreed);
}

#[test]
fn a_tenant_without_twins_keeps_following_after_a_sync_back() {
    let (first, second) = two_grids();
    sh(
        &first,
        "gridvault token create db --role write --domain acme >db.toml; gridvault --config db.toml put db -- echo x",
    );
    first.run("domain set acme --keep-last 2").succeeds();
    first.run(&format!("{SETTINGS} --accept {}", waiting(&first, SETTINGS))).succeeds();
    second.run("put db --domain acme -- echo y").succeeds();
    first.run("domain set acme --keep-last 100").succeeds();
    let agreed = contract(&first, "acme");
    first.run(&format!("{SYNC_BACK} --settings")).succeeds();
    first.run(SETTINGS).succeeds();
    assert_eq!([&first, &second].map(|grid| contract(grid, "acme")), [agreed.clone(), agreed]);
}

#[test]
fn a_domain_that_no_sync_has_made_follows_once_that_is_accepted_and_never_both_ways() {
    let (first, second) = two_grids();
    sh(&first, &format!("gridvault put db -- echo x; gridvault sync --to second.toml; gridvault {SYNC_BACK}"));
    first.run("domain set default --quota 1GiB").succeeds();
    let back = format!("{SYNC_BACK} --settings");
    for sync in [SETTINGS, &back] {
        let said = first.run(sync).exits(1).stderr;
        assert!(said.contains("--domain") && !said.contains("--accept"), "{said}");
    }
    let one = format!("{SETTINGS} --domain default");
    first.run(&format!("{one} --accept {}", waiting(&first, &one))).succeeds();
    first.run("domain set default --quota 2GiB").succeeds();
    first.run(&back).succeeds();
    first.run(SETTINGS).succeeds();
    assert_eq!([&first, &second].map(|grid| contract(grid, "default")[0].as_u64()), [Some(2 << 30); 2]);
}

#[test]
fn a_revocation_counts_at_the_standby_from_when_it_was_made() {
    let (first, second) = two_grids();
    add_client(&first, "db", "append", "acme");
    first.run("token revoke db").succeeds();
    // The standby has heard by hand, and later.
    second.run("token revoke db").succeeds();
    first.run(SETTINGS).succeeds();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let [here, there] = [&first, &second].map(|grid| {
        let reply =
            runtime.block_on(async { grid.gateway().execute(AdminCommand::Sites(SiteCommand::ReadTies)).await });
        let Ok(AdminReply::Ties(ties)) = reply else { panic!("{reply:?}") };
        Vec::from_iter(ties.stopped_ms.into_values())
    });
    assert!(there.len() == 1 && there <= here, "{here:?} {there:?}");
}

#[test]
fn accept_puts_its_changes_in_force_or_fails() {
    let ((first, second), third) = (two_grids(), Grid::up("--nodes 12"));
    sh(
        &first,
        "gridvault token create db --role append --domain acme >db.toml; gridvault --config db.toml put db -- echo x",
    );
    first.run("domain set acme --quota 1GiB --keep-daily 14").succeeds();
    let id = waiting(&first, SETTINGS);
    first.run(&format!("{SETTINGS} --accept {id}")).succeeds();

    let onward = format!("sync --to {} --settings", third.path("grid/client.toml").display());
    second.run(&format!("{onward} --accept {}", waiting(&second, &onward))).succeeds();
    assert_eq!(contract(&third, "acme"), contract(&first, "acme"));

    first.run("domain set acme --quota 1MiB").succeeds();
    let id = waiting(&first, SETTINGS);
    first.run("domain set acme --quota 1GiB").succeeds();
    assert!(first.run(&format!("{SETTINGS} --accept {id}")).exits(1).stderr.contains("nothing is accepted"));
}

#[test]
fn a_standby_refuses_plain_text_at_once_and_takes_it_again_only_when_that_is_accepted() {
    let (first, _second) = two_grids();
    add_client(&first, "db", "append", "acme");
    let plain = || first.run("--config db.toml put db --standby -- echo plain");
    first.run("domain set acme --require-secret").succeeds();
    first.run(SETTINGS).succeeds();
    plain().exits(77);
    first.run("domain set acme --require-secret=false").succeeds();
    let id = waiting(&first, SETTINGS);
    plain().exits(77);
    first.run(&format!("{SETTINGS} --accept {id}")).succeeds();
    wait_until("every gateway has heard", || plain().code == Some(0));
}

#[test]
fn no_twin_shares_its_domain_with_the_copies_of_another_tenant() {
    let ((first, second), third) = (two_grids(), Grid::up("--nodes 12"));
    second.run("token create copier --role copy --domain vault").succeeds();
    for tenant in ["acme", "globex", "initech"] {
        first.run(&format!("token create {tenant} --role append --domain {tenant} --out {tenant}.toml")).succeeds();
    }
    let take = |domain: &str, tenant: &str| {
        first.run(&format!("--config second.toml domain set {domain} --copies-from {tenant}.toml"))
    };
    take("vault", "acme").succeeds();
    take("vault", "globex").succeeds();
    let refused = first.run("token create web --role append --domain acme --standby second.toml").exits(1);
    assert!(refused.stderr.contains("other domains too"), "{}", refused.stderr);

    add_client(&first, "shop", "append", "shop");
    take("shop", "initech").exits(1);
    take("shop", "shop").succeeds();

    // Nor are the default domains of two grids joined unasked.
    first.run("token create host --role append --standby second.toml --out host.toml").succeeds();
    third.run("put ledger -- echo theirs").succeeds();
    third.run(&format!("sync --to {}", second.path("grid/client.toml").display())).exits(77);
    first.run("--config host.toml get ledger --standby").exits(3);
}

#[test]
fn whoever_comes_second_takes_the_domain_that_the_first_has_made_at_the_standby() {
    let (first, _second) = two_grids();
    let first = &first;
    for tenant in ["acme", "globex", "initech"] {
        thread::scope(|scope| {
            for client in 0..4 {
                scope.spawn(move || add_client(first, &format!("{tenant}-{client}"), "append", tenant));
            }
        });
    }
}

#[test]
fn a_revocation_and_a_ban_on_plain_text_reach_the_standby_while_a_long_sync_runs() {
    let (first, _second) = two_grids();
    add_client(&first, "db", "write", "acme");
    add_client(&first, "web", "append", "shop");
    sh(&first, "gridvault put large -- head -c 64M /dev/urandom; gridvault put small -- echo x");
    let log = first.path("sync.log");
    let follow = first.command(&format!("{SETTINGS} --follow --every 200ms --limit 64KiB --json"));
    let mut follower = follow.writing_to(fs::File::create(&log).unwrap()).spawn();
    wait_until("the run is copying", || fs::read_to_string(&log).unwrap().contains("small"));
    first.run("token revoke db").succeeds();
    wait_until("the twin is stopped", || first.run("--config db.toml put db --standby -- echo junk").code == Some(77));
    first.run("domain set shop --require-secret").succeeds();
    wait_until("plain text is refused", || first.run("--config web.toml put web --standby -- echo x").code == Some(77));
    follower.kill().and_then(|()| follower.wait()).unwrap();
    assert!(!fs::read_to_string(&log).unwrap().contains("large"));
}

#[test]
fn a_sync_back_brings_home_what_the_standby_took_and_what_was_deleted_only_if_asked() {
    let (first, _second) = two_grids();
    add_client(&first, "db", "write", "acme");
    for night in ["monday", "tuesday"] {
        sh(
            &first,
            &format!("gridvault --config db.toml put db --replace -- echo {night}; gridvault sync --to second.toml"),
        );
    }
    first.run("--config db.toml put db --standby -- echo wednesday").succeeds();
    let count = || first.run("ls --versions --json").json_lines().len();
    for _ in 0..2 {
        let said = first.run(SYNC_BACK).succeeds().stderr;
        assert!(said.contains("Left out 1 version") && said.contains("--again") && count() == 2, "{said}");
    }
    first.run(&format!("{SYNC_BACK} --again")).succeeds();
    assert_eq!((count(), first.run("get db").succeeds().stdout), (3, b"wednesday\n".into()));
}

#[test]
fn no_sync_skips_a_domain_that_has_changed_at_the_target_during_the_run_before() {
    let (first, second) = two_grids();
    add_client(&first, "db", "write", "acme");
    sh(&first, "gridvault --config db.toml put db -- echo monday; gridvault sync --to second.toml");
    first.run("--config db.toml put other --standby -- echo x").succeeds();
    second.run("put large -- head -c 4M /dev/urandom").succeeds();
    let log = first.path("sync.log");
    let slow = first.command(&format!("{SYNC_BACK} --limit 512KiB --json"));
    let mut slow = slow.writing_to(fs::File::create(&log).unwrap()).spawn();
    wait_until("acme has been listed", || fs::read_to_string(&log).unwrap().contains("other"));
    first.run("--config db.toml rm db").succeeds();
    assert!(slow.wait().unwrap().success());
    assert_eq!(first.run(&format!("{SYNC_BACK} --json")).json_lines().pop().unwrap()["left"], 1);
}

#[test]
fn a_job_that_ends_with_its_key_ends_at_the_standby_too() {
    let (first, second) = two_grids();
    add_client(&first, "host", "append", "acme");
    let has_job = |grid: &Grid| grid.run("overdue --all --json").text().contains("\"old\"");
    sh(&first, "gridvault --config host.toml put old -- echo x; gridvault sync --to second.toml");
    assert!(has_job(&second));
    sh(&first, "gridvault rm old --domain acme; gridvault sync --to second.toml");
    assert!(!has_job(&first) && !has_job(&second));
    sh(&first, "gridvault --config host.toml put old -- echo again; gridvault sync --to second.toml");
    assert!(has_job(&first) && has_job(&second));
}

#[test]
fn a_backup_turns_with_the_exclusions_that_a_pipe_gave_and_a_command_before_it_starts() {
    let (first, _second) = two_grids();
    add_client(&first, "web", "append", "acme");
    sh(&first, "mkdir -p tree/private; echo key >tree/private/key; head -c 12M /dev/urandom >tree/large");
    let backup = "gridvault --config web.toml backup web tree --limit 512KiB --timeout 15s";
    thread::scope(|scope| {
        let backup = scope.spawn(|| sh(&first, &format!("echo /private | {backup} --exclude-from /dev/stdin")));
        let stored =
            || first.run("domain list --json").json_lines().iter().any(|it| it["stored_bytes"].as_u64() > Some(0));
        wait_until("the backup is under way", stored);
        // The gateways go on answering, but no supernode takes a write.
        first.kill(&first.names("node")[..2]);
        let said = first.run("--config web.toml put db --timeout 15s -- echo dump").succeeds().stderr;
        assert!([said, backup.join().unwrap().stderr].iter().all(|said| said.contains("turning to the standby")));
    });
    let files = first.run("--config web.toml files web --standby").succeeds().text();
    assert!(files.contains("large") && !files.contains("private"), "{files}");
}

#[test]
fn a_client_with_a_standby_reads_the_newest_that_it_has_stored_at_either_site() {
    let (first, second) = two_grids();
    add_client(&first, "db", "write", "acme");
    let client = |line: &str| first.run(&format!("--config db.toml {line}"));
    let get = |flags: &str| String::from_utf8(client(&format!("get db {flags}")).succeeds().stdout).unwrap();
    client("put db -- echo monday").succeeds();
    first.run("sync --to second.toml").succeeds();
    client("put db --standby -- echo tuesday").succeeds();
    assert_eq!(["", "--first-site", "--version 1"].map(get), ["tuesday\n", "monday\n", "monday\n"]);
    sh(
        &first,
        "export GRIDVAULT_CONFIG=db.toml; mkdir tree mnt; echo x >tree/file; gridvault backup etc tree --standby
        gridvault restore etc back; diff -r tree back; gridvault files etc | grep file; gridvault verify etc",
    );
    let listed = client("ls --json").json_lines();
    let listed = Vec::from_iter(listed.iter().map(|it| format!("{} {} {}", it["key"], it["domain"], it["at_standby"])));
    assert_eq!(listed, [r#""db" "acme" true"#, r#""etc" "acme" true"#]);
    assert!(client("lock db --for 1d").exits(1).stderr.contains("--standby"));
    assert!(client("mount mnt").exits(1).stderr.contains("--first-site"));

    // Neither a version of another writer counts, nor an older one, nor one that the first site has deleted.
    second.token("other", "--role append --domain acme");
    second.run("put db --domain acme -- echo forged").succeeds();
    assert_eq!(get(""), "tuesday\n");
    client("put db -- echo wednesday").succeeds();
    assert_eq!(get(""), "wednesday\n");
    // Nor does Monday's, if another token stores it anew with its signature.
    let monday = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let standby = second.gateway_as("other.toml");
        let old = standby.look_up("db".parse().unwrap(), Some(Version(1))).await.unwrap();
        let answers = standby.query(vec![old.address], QueryIntent::Find).await.unwrap();
        let facts = Facts { origin: None, order: None, ..old.facts };
        let (metadata, salt) = (old.metadata, Some(old.salt));
        let retention = Retention { facts, metadata, salt, ..Retention::of(*answers[0].receipt().unwrap()) };
        let request = RootRequest::new(RequestId([7; 16]), retention.receipt.epoch, old.key, retention);
        standby.commit(Vec::new(), request, &|| true).await.unwrap().unwrap()
    });
    assert!(monday.facts.signature.is_some());
    assert_eq!(get(""), "wednesday\n");
    client("put gone -- echo mistake").succeeds();
    first.run("sync --to second.toml").succeeds();
    client("rm gone").succeeds();
    client("get gone").exits(3);

    second.kill_all();
    assert!(client("get db --timeout 5s").exits(75).stderr.contains("--first-site"));
    client("put db -- echo thursday").succeeds();
    assert_eq!(["--first-site", "--version 3"].map(get), ["thursday\n"; 2]);
}

#[test]
fn no_time_chooses_a_version_while_the_standby_has_one_from_the_future() {
    let (first, second) = two_grids();
    add_client(&first, "db", "append", "acme");
    second.local("down").succeeds();
    second.shell(&crate::clocks::with_clock("+2h", "local up --dir grid")).succeeds();
    sh(
        &first,
        "export GRIDVAULT_CONFIG=db.toml; gridvault put db -- echo monday; gridvault put db --standby -- echo tuesday",
    );
    let refused = first.shell("gridvault --config db.toml get db --at \"$(date -d 10min '+%F %T')\"").exits(1);
    assert!(refused.stderr.contains("a clock was wrong"), "{}", refused.stderr);
}
