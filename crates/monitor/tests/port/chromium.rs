//! Opens a page in a real browser. The tests of `crates/gridvault` use this file too.

use std::{fs, os::unix::fs::MetadataExt, path::Path, process::Command};

const QUIET: &str = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking \
                     --disable-component-update --disable-sync --hide-scrollbars";

pub fn add_options(chromium: &mut Command, profile: &Path) {
    chromium.args(QUIET.split_whitespace()).arg(format!("--user-data-dir={}", profile.display()));
    // As root, it will not start otherwise.
    chromium.args((fs::metadata(profile).unwrap().uid() == 0).then_some("--no-sandbox"));
}

/// Returns the document as its scripts have left it. Any script's error fails the test. It takes no picture, since
/// `--screenshot` now and then hangs on a busy machine.
pub fn open(address: &str) -> String {
    let profile = tempfile::tempdir().unwrap();
    // A browser that hangs would otherwise hold up the whole run.
    let mut chromium = Command::new("timeout");
    chromium.args(["--kill-after=10s", "5m", "chromium"]);
    add_options(&mut chromium, profile.path());
    // Virtual time stands still while a request is under way.
    chromium.args(["--virtual-time-budget=1000", "--window-size=1400,1400", "--enable-logging=stderr", "--dump-dom"]);
    chromium.arg(address);
    let output = chromium.output().expect("chromium is installed, as scripts/test would see to");
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && !log.contains(":CONSOLE"), "{}: {log}", output.status);
    String::from_utf8(output.stdout).unwrap()
}
