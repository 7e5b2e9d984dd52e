//! The whole test, for about a minute, on real processes.

use std::{fs, path::Path, process::Command};

#[test]
fn a_real_grid_keeps_its_promises_under_load_and_faults() {
    // Cargo builds only this package's own program for its tests. Building `gridvault` for its own tests gives the very
    // program that they may be running now, and not one with other features in its place.
    let checker = Path::new(env!("CARGO_BIN_EXE_gridvault-faults"));
    let mut build = Command::new(env!("CARGO"));
    build.args(["build", "--quiet", "--workspace", "--test", "grid"]);
    // Cargo sets these for a test. A dependency's build script watches them, and all would be built anew.
    let is_set_for_tests =
        |name: &String| ["CARGO_PKG_", "CARGO_MANIFEST_", "OUT_DIR"].iter().any(|it| name.starts_with(it));
    for name in std::env::vars().map(|(name, _)| name).filter(is_set_for_tests) {
        build.env_remove(name);
    }
    let profile = checker.parent().and_then(Path::file_name).unwrap();
    if profile != "debug" {
        build.arg("--profile").arg(profile);
    }
    assert!(build.status().unwrap().success());

    let folder = tempfile::tempdir().unwrap();
    // There is time for only a few bouts, so they go to the faults that can lose data.
    let mut run = Command::new(checker);
    run.args(["run", "--seconds", "40", "--faults", "kill,empty,old,freeze,partition,eleven,coordinator"]);
    let status = run.args(["--busy", "--dir"]).arg(folder.path()).status().unwrap();
    assert!(status.success(), "the record and the logs are kept in {}", folder.keep().display());
    let faults = fs::read_to_string(folder.path().join("faults.txt")).unwrap();
    let killed = faults.split_whitespace().any(|word| ["kill", "empty", "old"].contains(&word));
    assert!(killed, "a run that kills no node proves little:\n{faults}");
}
