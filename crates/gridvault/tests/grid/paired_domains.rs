//! Which domain of the second grid an administrator's `sync` copies a domain into.

use crate::{
    harness::{Grid, wait_until},
    second_site::two_grids,
};

const SYNC: &str = "sync --to second.toml --deletions";
const SYNC_BACK: &str = "--config second.toml sync --to first.toml";
const UNDELETE: &str = "--config second.toml sync --to first.toml --again";

/// The tenant's one backup has its name for a key.
fn add_tenant(grid: &Grid, tenant: &str, domain: &str) {
    grid.run(&format!("token create {tenant} --role append --domain {domain} --out {tenant}.toml")).succeeds();
    grid.run(&format!("--config {tenant}.toml put {tenant} -- echo {tenant}")).succeeds();
}

pub fn while_down(grid: &Grid, script: &str) {
    grid.local("down").succeeds();
    grid.shell(script).succeeds();
    grid.local("up").succeeds();
}

fn keys(grid: &Grid, domain: &str) -> Vec<serde_json::Value> {
    grid.run(&format!("ls --json --domain {domain}")).json_lines().iter().map(|line| line["key"].clone()).collect()
}

#[test]
fn tenants_with_one_name_stay_apart_and_a_domain_without_its_name_comes_back() {
    let (first, second) = two_grids();
    add_tenant(&first, "former", "acme");
    first.run(SYNC).succeeds();
    first.run("domain rm acme").succeeds();
    first.run(UNDELETE).succeeds();
    assert_eq!(keys(&first, "acme"), ["former"]);

    first.run("domain rm acme").succeeds();
    add_tenant(&first, "new", "acme");
    assert!(first.run("sync --to second.toml").exits(1).stderr.contains("--copies-from"));
    assert!(first.run(SYNC_BACK).exits(1).stderr.contains("--copies-from"));
    second.run("token create new --role read --domain acme-new").succeeds();
    first.run("--config second.toml domain set acme-new --copies-from new.toml").succeeds();
    first.run("--config second.toml token create former --role read --domain acme --out there.toml").succeeds();
    first.run("domain set acme-old --copies-from there.toml").succeeds();
    first.run(UNDELETE).succeeds();
    first.run(SYNC).succeeds();
    assert_eq!([keys(&first, "acme-old"), keys(&second, "acme")], [["former"]; 2]);
    assert_eq!([keys(&first, "acme"), keys(&second, "acme-new")], [["new"]; 2]);

    first.run("domain rm acme-old").succeeds();
    assert!(first.run(SYNC).succeeds().stderr.contains("of which acme holds copies"));
    assert!(keys(&second, "acme").is_empty());

    add_tenant(&first, "ours", "shop");
    add_tenant(&second, "theirs", "shop");
    first.run(SYNC).exits(1);
    assert_eq!(keys(&second, "shop"), ["theirs"]);
}

#[test]
fn a_tenant_who_comes_after_a_rollback_gets_none_of_a_lost_ones_copies() {
    let (first, second) = two_grids();
    while_down(&first, "cp -a grid/data snapshot");
    add_tenant(&first, "former", "acme");
    first.shell("gridvault put \"it's late\" -- echo late").succeeds();
    first.run(SYNC).succeeds();
    while_down(&first, "rm -r grid/data; mv snapshot grid/data");
    add_tenant(&first, "new", "beta");

    let said = first.run(SYNC).exits(1).stderr;
    assert_eq!(keys(&second, "default"), ["it's late"]);
    first.shell(said.split('`').find(|part| part.contains(" rm --domain default")).unwrap()).succeeds();
    assert!(keys(&second, "default").is_empty());
    first.run(SYNC_BACK).succeeds();
    for grid in [&first, &second] {
        assert_eq!([keys(grid, "beta"), keys(grid, "acme")], [["new"], ["former"]]);
    }
}

#[test]
fn a_sync_back_from_a_domain_of_another_name_returns_only_what_was_copied_to_it() {
    let (first, second) = two_grids();
    add_tenant(&first, "ours", "acme");
    add_tenant(&second, "theirs", "vault");
    first.run("--config second.toml domain set vault --copies-from ours.toml").succeeds();
    first.run(SYNC).succeeds();
    first.run("rm ours").succeeds();
    assert!(first.run(UNDELETE).exits(77).stderr.contains("--copies-from"));
    assert_eq!(keys(&first, "acme"), ["ours"]);
}

#[test]
fn a_domain_with_a_lost_ones_number_and_another_name_is_not_paired_with_its_copies() {
    let (first, second) = two_grids();
    while_down(&first, "cp -a grid/data snapshot");
    add_tenant(&first, "former", "acme");
    first.run(SYNC).succeeds();
    while_down(&first, "rm -r grid/data; mv snapshot grid/data");
    // This gives beta the lost number, as 0.2.0 did unasked.
    first.run("--config second.toml token create former --role read --domain acme --out there.toml").succeeds();
    first.run("domain set beta --copies-from there.toml").succeeds();
    add_tenant(&first, "new", "beta");
    for line in [SYNC, SYNC_BACK] {
        assert!(first.run(line).exits(1).stderr.contains("no version in common"));
    }
    assert_eq!([keys(&first, "beta"), keys(&second, "acme")], [["new"], ["former"]]);
}

#[test]
fn a_sync_back_brings_no_third_grids_backups_along() {
    let ((first, second), third) = (two_grids(), Grid::up("--nodes 12"));
    for (grid, key) in [(&first, "ours"), (&third, "theirs")] {
        grid.run(&format!("put {key} -- echo {key}")).succeeds();
        grid.run(&format!("sync --to {}", second.path("grid/client.toml").display())).succeeds();
    }
    first.run("rm ours").succeeds();
    assert!(first.run(UNDELETE).exits(77).stderr.contains("--copies-from"));
    assert_eq!(keys(&first, "default"), ["ours"]);
}

#[test]
fn a_site_that_is_rolled_back_to_before_it_took_copies_names_what_it_has_lost() {
    let (first, second) = two_grids();
    while_down(&second, "cp -a grid/data snapshot");
    first.run("put db -- echo monday").succeeds();
    first.run(SYNC).succeeds();
    second.run("put db -- echo tuesday").succeeds();
    first.run(SYNC_BACK).succeeds();
    while_down(&second, "rm -r grid/data; mv snapshot grid/data");
    assert!(first.run(&format!("{SYNC_BACK} --deletions")).exits(1).stderr.contains("no record of deleting"));
}

#[test]
fn a_mirror_over_its_quota_keeps_its_copies_and_names_those_that_would_make_room() {
    let (first, second) = two_grids();
    first.run("put monday -- head -c 4M /dev/urandom").succeeds();
    first.run(SYNC).succeeds();
    second.run("domain set default --quota 2MiB").succeeds();
    wait_until("the quota is in force", || {
        second.shell("head -c 9 /dev/urandom | gridvault put probe || true").succeeds().stderr.contains("not allowed")
    });
    first.run("put tuesday -- head -c 1M /dev/urandom").succeeds();
    first.run("rm monday").succeeds();
    let said = first.run(SYNC).exits(77).stderr;
    second.run("get monday").succeeds();
    first.shell(said.split('`').find(|part| part.contains(" rm --domain default")).unwrap()).succeeds();
    second.run("gc").succeeds();
    wait_until("the mirror has room", || {
        first.shell(&format!("gridvault {SYNC} || true")).succeeds().stderr.contains("Copied 1 version")
    });
}

#[test]
fn no_administrators_backup_or_copy_lands_in_a_domain_that_is_removed_meanwhile() {
    let grid = Grid::up("--nodes 12");
    add_tenant(&grid, "former", "acme");
    let script = "head -c 40M /dev/zero; gridvault domain rm acme >&2";
    let said = grid.shell(&format!("gridvault put --domain acme db -- sh -c '{script}'")).exits(77).stderr;
    assert!(said.contains("has been removed"), "{said}");
    assert!(grid.run("ls --json").json_lines().is_empty());
}

#[test]
fn a_mistyped_domain_is_not_made_at_the_target() {
    let (first, second) = two_grids();
    add_tenant(&first, "tenant", "acme");
    let sync = |domain: &str| first.run(&format!("--config tenant.toml sync --to second.toml --domain {domain}"));
    assert!(sync("acne").exits(1).stderr.contains("no domain named"));
    second.run("ls --domain acne").exits(1);
    sync("acme").succeeds();
    assert_eq!(keys(&second, "acme"), ["tenant"]);
}
