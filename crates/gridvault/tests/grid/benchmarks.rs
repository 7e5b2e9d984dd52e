//! `gridvault bench` keeps working, and keeps its fields, so that any two versions can be compared.

use serde_json::Value;

use crate::harness::{Grid, MIB, data, recipe};

fn names(report: &Value) -> Vec<&str> {
    report["phases"].as_array().unwrap().iter().map(|phase| phase["name"].as_str().unwrap()).collect()
}

#[test]
fn every_workload_runs_and_reports_its_phases() {
    let grid = Grid::up("");
    for (flags, phases) in [
        ("first-night --size 32MiB", "night-0 check"),
        ("night --size 32MiB --nights 3", "night-0 night-1 night-2 later-nights check"),
        ("one-stream --size 32MiB", "night-0 night-1 later-nights check"),
        ("small --clients 4 --duration 1s", "top-rate fixed-rate check"),
        (
            "restore --size 32MiB --nights 2 --before-restore true --degrade true",
            "night-0 restore-fresh night-1 later-nights restore-aged restore-degraded",
        ),
    ] {
        let report = grid.run(&format!("bench {flags} --json")).json();
        assert_eq!(names(&report).join(" "), phases);
        let figures = "/bytes_per_second /seconds_per_gb/p99 /latency_seconds/median /clients/cpu_seconds_per_gb \
            /clients/peak_memory_bytes /clients/sent_bytes /grid/cpu_seconds_per_gb /grid/peak_memory_bytes \
            /grid/new_packed_bytes /grid/disk_written_bytes /grid/stored_bytes /calls_per_gb \
            /grid/batches /grid/node_calls /grid/context_switches";
        for figure in figures.split_whitespace() {
            assert!(report["phases"][0].pointer(figure).and_then(Value::as_f64) > Some(0.0), "{figure} of {report}");
        }
    }
}

#[test]
fn an_overload_offers_no_more_than_it_is_told_to_and_reports_its_probes() {
    let report = Grid::up("").run("bench overload --clients 4 --size 32MiB --offer 32MiB --json").json();
    assert_eq!(names(&report), ["overload", "check"]);
    let figure = |name: &str| report["phases"][0].pointer(name).and_then(Value::as_f64).expect(name);
    assert_eq!([figure("/completed"), figure("/logical_bytes")], [4.0, (32 * MIB) as f64]);
    assert!(figure("/seconds") >= 1.0, "{report}");
    for name in ["/lookup_seconds/p99", "/small_backup_seconds/worst", "/grid/terms_ended", "/grid/unavailable"] {
        assert!(figure(name) >= 0.0);
    }
}

#[test]
fn a_later_night_spreads_its_starts_over_the_time_that_its_offer_takes() {
    let report =
        Grid::up("").run("bench night --seed 1 --clients 20 --size 2MiB --nights 2 --offer 2MiB --json").json();
    assert_eq!(report["phases"][1]["completed"], 20);
    assert!(report["phases"][1]["seconds"].as_f64() >= Some(0.7), "{report}");
}

#[test]
fn shards_run_one_workload_between_them() {
    let grid = Grid::up("");
    let shard = |index| {
        grid.run(&format!("bench night --seed 1 --clients 10 --size 32MiB --nights 3 --shard {index}/3 --json"))
    };
    let reports = std::thread::scope(|scope| {
        [0, 1, 2].map(|index| scope.spawn(move || shard(index).json())).map(|shard| shard.join().unwrap())
    });
    assert_eq!(reports.map(|report| report["phases"][0]["completed"].as_u64().unwrap()), [10, 3, 3]);
    assert_eq!(grid.run("ls --json").json_lines().len(), 10);

    grid.run("bench night --seed 1 --clients 10 --size 32MiB --from-night 3 --nights 1 --keep 1").succeeds();
    grid.run("bench check --seed 1 --expect 10").succeeds();
    grid.run("bench check --seed 1 --expect 11").exits(1);
}

#[test]
fn dated_keys_are_deleted_as_they_expire() {
    let grid = Grid::up("");
    grid.run("bench night --seed 1 --clients 1 --size 8MiB --nights 3 --dated-keys").succeeds();
    grid.run("bench night --seed 1 --clients 1 --size 8MiB --nights 1 --dated-keys --from-night 3").succeeds();
    let keys: Vec<_> = grid.run("ls --json").json_lines().iter().map(|root| root["key"].clone()).collect();
    assert_eq!(keys, ["bench/1/night/0@2027-01-01", "bench/1/night/0@2027-01-02"]);
}

#[test]
fn other_tools_can_be_given_the_same_streams() {
    let grid = Grid::up("");
    assert!(grid.run("bench stream --seed 1 --client 5 --size 3MiB").succeeds().stdout == data(recipe(5, 3 * MIB)));

    grid.run("bench night --seed 2 --clients 3 --size 8MiB --nights 2").succeeds();
    let plan = grid.run("bench plan night --seed 2 --clients 3 --size 8MiB").succeeds().text();
    assert_eq!(plan.lines().count(), 3);
    for (key, flags) in plan.lines().map(|line| line.split_once(' ').unwrap()) {
        let stream = grid.run(&format!("bench stream {flags} --night 1")).succeeds().stdout;
        assert!(grid.run(&format!("get {key}")).succeeds().stdout == stream);
    }
}
