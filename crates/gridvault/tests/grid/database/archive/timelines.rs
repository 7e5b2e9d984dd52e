//! Recoveries from an archive whose log has forked.

use super::{Grid, Host, Server};

/// Nothing commits but the test.
const QUIET: &str = "autovacuum = off";

impl Server<'_> {
    /// Starts a copy as a replica that has lost its primary, and promotes it.
    fn promote(&self) {
        self.shell("touch standby.signal").succeeds();
        self.start_until("pg_is_in_recovery()");
        assert_eq!(self.sql("select pg_promote(true, 600)"), "t");
    }
}

impl<'a> Host<'a> {
    fn recover_on(&'a self, name: &'a str, moment: Option<&str>, timeline: &str) -> Server<'a> {
        self.recover_with(name, moment, ["\nEND", &format!("\nrecovery_target_timeline = {timeline}\nEND")])
    }
}

#[test]
fn a_recovery_does_not_follow_a_deposed_primary_unless_its_timeline_is_named() {
    let grid = Grid::up("--nodes 12");
    let Some(host) = Host::new(&grid, "") else { return };
    let old = host.new_server_with("old", QUIET);
    old.base_backup();
    old.archive_an_order();
    let new = old.copy_to("new");
    // The new primary archives late, so only its log tells since when it has been in use.
    new.shell("echo \"archive_command = ''\" >>postgresql.auto.conf").succeeds();
    new.promote();
    new.order();
    let moment = new.now();
    new.order();
    old.start();
    old.archive_an_order();
    new.take_over();
    new.wait_for_the_archive();

    host.recover("page", Some(&moment)).assert_has_stopped_for("recovery_target_timeline = '0x2'");
    host.recover_on("endless", None, "current").assert_has_stopped_for("recovery_target_timeline = '0x2'");
    assert_eq!(host.recover_on("named", Some(&moment), "'0x1'").rows(), 1000);
}

#[test]
fn a_recovery_to_a_moment_does_not_follow_a_timeline_that_began_later_and_lacks_commits_before_it() {
    let grid = Grid::up("--nodes 12");
    let Some(host) = Host::new(&grid, "") else { return };
    let first = host.new_server_with("first", QUIET);
    first.base_backup();
    first.archive_an_order();
    let second = first.copy_to("second");
    second.promote();
    second.archive_an_order();
    let early = second.now();
    second.archive_an_order();
    let wanted = second.now();
    second.archive_an_order();
    second.stop("immediate");
    let third = host.recover_on("third", Some(&early), "'0x2'");
    assert_eq!(third.rows(), 2000);
    third.take_over();
    third.archive_an_order();

    for (name, timeline) in [("current", "current"), ("latest", "latest"), ("wrong", "3")] {
        host.recover_on(name, Some(&wanted), timeline).assert_has_stopped_for("recovery_target_timeline = '0x2'");
    }
    assert_eq!(host.recover_on("right", Some(&wanted), "'0x2'").rows(), 3000);
    assert_eq!(host.recover_on("harmless", Some(&early), "latest").rows(), 2000);
    assert_eq!(host.recover_on("its-end", None, "'0x2'").rows(), 4000);
}

#[test]
fn a_recovery_stops_if_a_replica_was_promoted_that_lagged_within_a_segment() {
    let grid = Grid::up("--nodes 12");
    let Some(host) = Host::new(&grid, "") else { return };
    let old = host.new_server_with("old", QUIET);
    old.base_backup();
    old.archive_an_order();
    old.sql("insert into orders values (0)");
    let new = old.copy_to("new");
    old.start();
    let segment = old.archive_an_order();
    old.stop("immediate");
    new.promote();
    let entry = new.archive_an_order();
    assert_eq!(entry[8..], segment[8..]);

    host.recover("page", None).assert_has_stopped_for("timeline 2 lacks");
    assert_eq!(host.recover_on("first", None, "'0x1'").rows(), 2001);
    assert_eq!(host.recover_with("second", None, ["%p", &format!("%p --accept {entry}")]).rows(), 2001);
}

#[test]
fn the_hook_stops_postgresql_12_if_the_log_ends_before_its_target() {
    let grid = Grid::up("--nodes 12");
    let Some(host) = Host::new(&grid, "") else { return };
    let real = host.new_server("real");
    real.base_backup();
    real.archive_an_order();
    real.stop("immediate");
    let late = host.recover("late", Some("2100-01-01 00:00"));
    late.assert_has_stopped_for("target was reached");

    // Later versions stop by themselves, and may ask for a segment that they turn out not to need. So the hook is shown a 12.
    let ask = "postgresql-wal restore db1/wal 0000000100000001000000FF pg_wal/next --config ../../gridvault.toml";
    late.shell(&format!("echo 13 >PG_VERSION; {ask}")).exits(1);
    assert!(late.shell(&format!("echo 12 >PG_VERSION; {ask}")).exits(126).stderr.contains("target was reached"));
    late.shell(&format!("sed -i /recovery_target_time/d postgresql.auto.conf; {ask}")).exits(1);
}
