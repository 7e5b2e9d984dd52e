//! Clients with a token of each of two grids, by the steps of docs/standby.md.

use std::{collections::BTreeSet, fs, thread};

use serde_json::Value;

use crate::{
    harness::{Grid, MIB, Outcome, data, recipe, wait_until},
    second_site::two_grids,
};

const GUIDE: &str = include_str!("../../../../docs/standby.md");
const TURNS: &str = "turning to the standby";

fn step(number: usize) -> &'static str {
    GUIDE.split("```sh\n").nth(1 + number).unwrap().split("```").next().unwrap()
}

/// Each tenant has a folder and a cache of its own, and its keys lie under `$own`.
fn as_tenant(grid: &Grid, tenant: &str, script: &str) -> Outcome {
    let (kind, _) = tenant.split_once('-').unwrap();
    grid.shell(&format!(
        "set -e; cd {tenant}; export GRIDVAULT_CONFIG=$PWD/client.toml XDG_CACHE_HOME=$PWD/cache; own={kind}\n{script}"
    ))
}

fn each<T: Send, R: Send>(items: impl IntoIterator<Item = T>, work: impl Fn(T) -> R + Sync) -> Vec<R> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| work(item))));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn ids(grid: &Grid) -> BTreeSet<String> {
    let versions = grid.run("ls --versions --json").json_lines();
    versions.iter().map(|it| format!("{} {} {} {}", it["domain"], it["key"], it["id"], it["address"])).collect()
}

/// The three backups of a night. While the file `gate` exists, the dump stops halfway and the disk's hook waits.
const BACKUPS: [&str; 3] = [
    "gridvault put $own/db --json --rerun -- sh -c 'head -c 3M dump; touch dump.began; while test -e ../gate; do sleep .1; done; tail -c +3145729 dump'",
    "gridvault put $own/vm --json --export-with ../hook",
    "gridvault backup $own/etc tree --json",
];
const HOOK: &str = concat!(
    "#!/bin/bash\n",
    env!("CARGO_MANIFEST_DIR"),
    "/../../packaging/hooks/qemu disk.qcow2 | { read -r line; touch disk.began
    while test -e ../gate; do sleep .1; done; echo \"$line\"; }; exit ${PIPESTATUS[0]}"
);

fn change(grid: &Grid, tenant: &str, night: u64) {
    for source in 1..=3 {
        fs::write(grid.path(&format!("{tenant}/new-{source}")), data(recipe(10 * night + source, MIB / 2))).unwrap();
    }
    let script = format!(
        "dd if=new-1 of=dump bs=512K seek={night} conv=notrunc status=none; cp new-2 tree/night-{night}; rm -f *.began
        qemu-io -f qcow2 -c 'write -s new-3 {night}M 512k' disk.qcow2"
    );
    as_tenant(grid, tenant, &script).succeeds();
}

fn assert_restores(grid: &Grid, tenant: &str, flags: &str) {
    let script = format!(
        "gridvault get $own/db {flags} | cmp - dump; gridvault get $own/vm restored {flags}; qemu-img compare -f raw restored disk.qcow2
        rm -rf etc restored; gridvault restore $own/etc etc {flags}; diff -r tree etc"
    );
    as_tenant(grid, tenant, &script).succeeds();
}

/// All clients wait out the one minute of silence together.
#[test]
fn the_night_goes_on_at_the_standby_when_the_first_site_dies_in_it_and_both_end_up_with_every_version() {
    let (first, second) = two_grids();
    let (controls, tenants) = (["plain-control", "sealed-control"], ["plain-1", "sealed-1", "plain-2", "sealed-2"]);
    let everybody = || controls.into_iter().chain(tenants);
    // A backup makes deltas only against what it has written itself, so the three sources have nothing in common.
    (1..=3)
        .for_each(|source| fs::write(first.path(&format!("content-{source}")), data(recipe(source, 6 * MIB))).unwrap());
    fs::write(first.path("hook.new"), HOOK).unwrap();
    first.shell("install hook.new hook && gridvault secret create secret").succeeds();
    for tenant in everybody() {
        // Two clients share each domain, and only one of them seals.
        let (kind, domain) = tenant.split_once('-').unwrap();
        let script = format!(
            "set -e; mkdir -p {tenant}/tree; cd {tenant}; cp ../content-1 dump; split -b 100K ../content-2 tree/
            qemu-img convert -O qcow2 ../content-3 disk.qcow2
            gridvault token create {tenant} --role append --domain {domain} --prefix {kind}/ --expect-every 26h \
                --standby ../second.toml --out client.toml
            if test {kind} = sealed; then echo 'secret = \"../secret\"' >>client.toml; fi"
        );
        first.shell(&script).succeeds();
    }
    let run = |tenant: &str, script: &str| as_tenant(&first, tenant, script);
    let night = |tenant| each(BACKUPS, |backup| run(tenant, backup));
    let sync = "--config first.toml sync --to second.toml --settings";
    // On some file systems, a new file's times are believed only once two backups have seen them.
    for _ in 0..2 {
        each(everybody(), |tenant| night(tenant).into_iter().for_each(|backup| drop(backup.succeeds())));
    }
    first.run(sync).succeeds();
    assert_eq!(ids(&first), ids(&second));
    let jobs = |grid: &Grid| {
        let jobs = grid.run("overdue --all --json").stdout;
        let jobs = serde_json::Deserializer::from_slice(&jobs).into_iter::<Value>().map(Result::unwrap);
        BTreeSet::from_iter(
            jobs.map(|it| ["token", "key", "last", "state", "overdue"].map(|field| it[field].to_string())),
        )
    };
    assert_eq!((jobs(&second).len(), jobs(&second)), (18, jobs(&first)));

    everybody().for_each(|tenant| change(&first, tenant, 2));
    let at_home = each(controls, |tenant| Vec::from_iter(night(tenant).into_iter().map(Outcome::json)));
    fs::write(first.path("gate"), "").unwrap();
    let pipe = "{ head -c 3M dump; touch pipe.began; while test -e ../gate; do sleep .1; done; cat dump; }";
    let has_begun = |name: &str| first.path(&format!("{name}.began")).exists();
    let (midway, cut_pipes, later) = thread::scope(|scope| {
        let midway = scope.spawn(|| each(tenants, |tenant| each(&BACKUPS[..2], |backup| run(tenant, backup))));
        let cut_pipes = scope.spawn(|| {
            each([("pipe", "--trust-pipe"), ("filter", "--rerun -- cat"), ("stateful", "")], |(name, how)| {
                let source = pipe.replace("pipe", name);
                match how {
                    "" => run("plain-1", &format!("gridvault put plain/{name} -- sh -c '{source}'")),
                    _ => run("plain-1", &format!("{source} | gridvault put plain/{name} {how}")),
                }
            })
        });
        wait_until("all are midway", || {
            tenants.iter().all(|it| has_begun(&format!("{it}/dump")) && has_begun(&format!("{it}/disk")))
                && has_begun("plain-1/pipe")
                && has_begun("plain-1/filter")
                && has_begun("plain-1/stateful")
        });
        first.kill_all();
        fs::remove_file(first.path("gate")).unwrap();
        let unread_pipe = scope.spawn(|| run("plain-2", "cat dump | gridvault put plain/pipe --trust-pipe"));
        let later = each(tenants, |tenant| run(tenant, BACKUPS[2]));
        assert!(unread_pipe.join().unwrap().succeeds().stderr.contains(TURNS));
        (midway.join().unwrap(), cut_pipes.join().unwrap(), later)
    });
    cut_pipes.into_iter().for_each(|it| assert!(it.exits(75).stderr.contains("cannot turn to the standby")));
    for (number, (midway, later)) in midway.into_iter().zip(later).enumerate() {
        let turned =
            midway.into_iter().chain([later]).inspect(|it| assert!(it.stderr.contains(TURNS), "{}", it.stderr));
        let nights = [&Vec::from_iter(turned.map(Outcome::json)), &at_home[number % 2]];
        println!("{nights:?}");
        // A disk's sample is drawn at random, so reads are compared for the night as a whole. A stream is read whole.
        let read = |it: &Value| it["read_bytes"].as_u64().or(it["bytes"].as_u64()).unwrap();
        let [turned, control] = nights.map(|night| night.iter().map(read).sum::<u64>());
        assert!(turned * 5 <= control * 6 && control < 10 * MIB, "{turned} bytes are read, and at home {control}");
        for (turned, control) in nights[0].iter().zip(nights[1]) {
            let [turned, control] = [turned, control].map(|summary| summary["new_bytes"].as_u64().unwrap());
            assert!(turned * 5 <= control * 6, "{turned} bytes are new, and at home {control}");
        }
    }
    let refused = run("plain-1", "gridvault get plain/db --timeout 1s").exits(75);
    assert!(refused.stderr.contains("--standby"), "{}", refused.stderr);
    assert!(run("plain-1", "gridvault ls --standby").succeeds().stderr.contains("last complete sync began"));
    run("plain-1", "gridvault get plain/filter --standby").exits(3);
    run("plain-2", "gridvault get plain/pipe --standby | cmp - dump").succeeds();
    each(tenants, |tenant| assert_restores(&first, tenant, "--standby"));

    first.up_again();
    first.shell(step(3)).succeeds();
    // No sync has yet told the standby of the controls' last night.
    let has_turned = |job: &[String; 5]| job[3].contains("done") && !job[0].contains("control");
    let done = |grid| BTreeSet::from_iter(jobs(grid).into_iter().filter(has_turned));
    assert_eq!((done(&first).len(), done(&first)), (13, done(&second)));
    each(everybody(), |tenant| assert_restores(&first, tenant, ""));
    each(tenants, |tenant| {
        change(&first, tenant, 3);
        for backup in night(tenant) {
            assert!(!backup.stderr.contains(TURNS), "{}", backup.stderr);
            assert!(backup.json()["read_bytes"].as_u64().unwrap_or(0) < 3 * MIB);
        }
    });
    first.run(sync).succeeds();
    assert_eq!((ids(&first).len(), ids(&first)), (3 * (3 * controls.len() + 4 * tenants.len()) + 1, ids(&second)));
    each(tenants, |tenant| assert_restores(&first, tenant, "--standby"));
}

#[test]
fn nothing_that_a_thief_does_at_the_first_site_harms_the_standby_until_its_administrator_accepts_it() {
    let (first, second) = two_grids();
    let sh = |script: &str| first.shell(&format!("set -e; {script}"));
    sh(step(0)).succeeds();
    let sync = |flags: &str| first.run(&format!("--config first.toml sync --to second.toml --settings --json {flags}"));
    let waiting = |outcome: Outcome| {
        let lines = outcome.exits(1).stdout;
        let lines = serde_json::Deserializer::from_slice(&lines).into_iter::<Value>().map(Result::unwrap);
        Vec::from_iter(lines.filter_map(|line| line["accept"].as_str().map(String::from)))
    };
    let contract = |grid: &Grid| {
        let acme = grid.run("domain list --json").json_lines().into_iter().find(|it| it["domain"] == "acme").unwrap();
        ["quota_bytes", "lock_for_seconds", "policies", "requires_secret"].map(|field| acme.get(field).unwrap().clone())
    };
    sh("gridvault --config db1.toml put db1/dump -- echo monday; gridvault --config db1.toml put db1/dump -- echo tuesday")
        .succeeds();
    let id = waiting(sync("")).remove(0);
    sh(&step(1).replace("ID", &id)).succeeds();
    assert_eq!(contract(&first), contract(&second));
    first.run("domain set acme --quota 200GiB --keep-daily 30").succeeds();
    sync("").succeeds();
    let agreed = contract(&second);
    assert_eq!(contract(&first), agreed);
    // No setting goes back, and a skipped domain is looked at again once a version has changed.
    first.run("--config second.toml sync --to first.toml --settings").succeeds();
    first.run("lock db1/dump --domain acme --for 9d").succeeds();
    assert_eq!(sync("").json_lines().pop().unwrap()["updated"], 1);

    sh(step(2)).succeeds();

    first.run("--config db1.toml rm db1/dump --standby").exits(77);
    first.run("domain set acme --quota 1KiB --lock-for 100years --keep-daily 1").succeeds();
    let shown = waiting(sync(""));
    first.run("token revoke db1").succeeds();
    assert_eq!((shown.len(), waiting(sync(&format!("--accept {}", shown[0]))).len()), (3, 4));
    assert_eq!(contract(&second), agreed);
    // A refusal is no silence.
    assert!(!first.run("--config db1.toml put db1/dump -- echo x").exits(77).stderr.contains(TURNS));
    first.run("--config db1.toml put db1/dump --standby -- echo x").exits(77);
    assert_eq!(first.run("--config db1.toml get db1/dump --standby").succeeds().stdout, b"tuesday\n");
    second.run("token resume db1").succeeds();
    first.run("--config db1.toml put db1/dump --standby -- echo wednesday").succeeds();

    sync(&format!("--accept {}", waiting(sync(""))[0])).succeeds();
    assert_eq!(contract(&first), contract(&second));
    first.run("--config db1.toml get db1/dump --standby").exits(77);
    // Nor does a lock on a version get past the standby's administrator, on a new copy or on an old one.
    sh("gridvault put old -- echo 1; gridvault sync --to second.toml --settings
        gridvault lock old --for 100years; gridvault put new --lock-for 100years -- echo 2")
    .succeeds();
    let locks =
        |grid: &Grid| ["old", "new"].map(|key| grid.run(&format!("ls {key} --json")).json()["locked_until"].clone());
    assert_eq!(sync("").exits(1).stderr.matches("over 400 days").count(), 2);
    let ([old, new], [_, asked]) = (locks(&second), locks(&first));
    assert!(old.is_null() && new.is_string() && new.as_str() < asked.as_str(), "{old} {new}");
    first.run("sync --to second.toml").succeeds();
    assert_eq!(locks(&first), locks(&second));
    // No claim to hold its copies reaches the contract of a tenant who is only at the standby.
    sh("gridvault --config second.toml token create solo --role read --domain solo --out solo.toml
        gridvault --config second.toml domain set solo --quota 1GiB
        gridvault token create evil --role read --domain solo; gridvault domain set solo --copies-from solo.toml")
    .succeeds();
    assert_eq!([(); 2].map(|()| waiting(sync("")).len()), [0, 0]);
    let solo = second.run("domain list --json").json_lines().into_iter().find(|it| it["domain"] == "solo").unwrap();
    assert_eq!(solo["quota_bytes"], 1 << 30);
    // The name is taken at the standby alone, so the first site must keep no token either.
    second.run("token create taken --role read").succeeds();
    first.run("token create taken --role append --standby second.toml").exits(1);
    first.run("token create taken --role append").succeeds();
}
