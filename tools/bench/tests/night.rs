//! Runs the tests of `scripts/bench/night`, which are in Python and C.

use std::process::Command;

#[test]
fn the_emulated_hard_disk_charges_every_call_and_the_marks_judge_rightly() {
    let mut tests = Command::new("python3");
    tests.args(["-B", "-m", "unittest", "discover", "-s", "tests"]);
    assert!(tests.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/bench")).status().unwrap().success());
}
