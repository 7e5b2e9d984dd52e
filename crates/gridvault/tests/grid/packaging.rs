//! The Debian package, and the files that go into it.

use std::{fs, path::Path, process::Command};

use tempfile::TempDir;

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Returns what it printed.
#[track_caller]
fn sh(folder: &Path, script: &str) -> String {
    let mut shell = Command::new("bash");
    shell.args(["-euo", "pipefail", "-c", script]).current_dir(folder);
    let output = shell.env("SOURCE", SOURCE).env("PROGRAM", env!("CARGO_BIN_EXE_gridvault")).output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{script}\n{said}");
    said
}

#[test]
fn the_alerts_fire_when_they_should() {
    sh(
        &Path::new(SOURCE).join("packaging/prometheus"),
        "promtool check rules alerts.yml; promtool test rules alerts.test.yml",
    );
}

#[test]
fn a_log_has_times_unless_it_goes_straight_to_systemd() {
    let folder = TempDir::new().unwrap();
    let first_word = |stream: &str| {
        let fails_with_a_warning = r#""$PROGRAM" node run --insecure --disk /dev/null 2>log || true"#;
        sh(
            folder.path(),
            &format!("touch log; JOURNAL_STREAM={stream} {fails_with_a_warning}; awk '{{ print $1; exit }}' log"),
        )
    };
    assert_eq!(first_word("$(stat -c %d:%i log)"), "WARN\n");
    assert!(first_word("1:2").ends_with("Z\n"), "it was inherited from a service that started this one");
}

#[test]
fn the_package_has_a_program_with_its_units_manual_and_completions() {
    let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let sh = |script| sh(folder.path(), script);
    sh(r#"dpkg-deb --raw-extract "$("$SOURCE/scripts/package" "$PROGRAM" .)" ."#);
    sh("md5sum --quiet --check DEBIAN/md5sums; grep -q '^Depends: .*libc6' DEBIAN/control");
    sh(
        "./gridvault-*-linux-* --version; cd usr/share/gridvault; test -f examples/python/recover.py -a -f docs/format.md",
    );
    assert!(sh("cat DEBIAN/conffiles").contains("/etc/gridvault/node.toml"));
    assert!(sh("zcat usr/share/man/man1/gridvault.1.gz").contains("EXIT STATUS"));
    assert!(sh("zcat usr/share/man/man1/gridvault-node-run.1.gz").contains(r"\-\-disk"));

    let complete = "source usr/share/bash-completion/completions/gridvault; COMP_WORDS=(gridvault node dr) COMP_CWORD=2
                    _gridvault gridvault dr node; echo ${COMPREPLY[*]}";
    assert_eq!(sh(complete), "drain\n");

    sh(
        "cp usr/share/gridvault/jobs/directory.toml etc/gridvault/jobs/%i.toml; rm lib/systemd/system/gridvault-job@.timer",
    );
    sh("grep -q node-%i.toml lib/systemd/system/gridvault-node@.service; cp etc/gridvault/node{,-%i}.toml");
    for unit in fs::read_dir(folder.path().join("lib/systemd/system")).unwrap() {
        let unit = fs::read_to_string(unit.unwrap().path()).unwrap();
        let start = unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
        let start = start.replace(" /", " ./").replace("$GRIDVAULT_SYNC", "");
        for operators_own in unit.lines().filter_map(|line| line.strip_prefix("AssertPathExists=/")) {
            fs::write(folder.path().join(operators_own), "").unwrap();
        }
        self::sh(folder.path(), &format!("test -f {}; .{start} --help", start.rsplit(' ').next().unwrap()));
    }
}
