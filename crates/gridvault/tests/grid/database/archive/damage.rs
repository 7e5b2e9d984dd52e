//! Segments that PostgreSQL would take for the end of the log, or for a part of its own.

use super::{Grid, Host, Server};

impl Server<'_> {
    /// The segment that `commit` names goes bad in `pg_wal`, before it is archived.
    fn archive_with_damage(&self, commit: impl FnOnce() -> String) -> String {
        self.stop("fast");
        self.shell("echo \"archive_command = ''\" >>postgresql.auto.conf").succeeds();
        self.start();
        let segment = commit();
        self.shell(&format!("printf 'sixteen bad ones' | dd of=pg_wal/{segment} bs=1 seek=5000 conv=notrunc"))
            .succeeds();
        self.take_over();
        self.archive_an_order();
        segment
    }

    /// Writes a record of over three segments. Returns the name of one that lies wholly inside it.
    fn write_a_long_record(&self) -> String {
        let last = self.sql("select pg_walfile_name(pg_logical_emit_message(true, 'long', repeat('x', 3500000)))");
        format!("{:024X}", u128::from_str_radix(&last, 16).unwrap() - 1)
    }
}

#[test]
fn a_recovery_stops_at_a_damaged_record_also_if_that_spans_segments() {
    let grid = Grid::up("--nodes 12");
    let Some(host) = Host::new(&grid, "") else { return };
    let real = host.new_server("real");
    real.base_backup();
    real.write_a_long_record();
    real.archive_an_order();
    assert!(!real.log().contains("damaged"), "{}", real.log());

    let segment = real.archive_with_damage(|| real.order());
    host.recover("short", None).assert_has_stopped_for(&format!("db1/wal/{segment} is damaged"));
    assert!(real.log().contains(&format!("{segment} is damaged")), "{}", real.log());
    assert_eq!(host.recover_with("accepted", None, ["%p", &format!("%p --accept {segment}")]).rows(), 1000);

    real.base_backup();
    real.archive_with_damage(|| real.write_a_long_record());
    host.recover("long", None).assert_has_stopped_for("is damaged");
}

#[test]
fn a_recovery_stops_if_the_sites_have_segments_of_two_servers_under_one_name() {
    let (grid, standby) = (Grid::up("--nodes 12"), Grid::up("--nodes 12"));
    let option = format!("--standby {}", standby.path("grid/client.toml").display());
    let Some(host) = Host::new(&grid, &option) else { return };
    let real = host.new_server_with("real", "autovacuum = off");
    real.base_backup();
    real.archive_an_order();
    let clone = real.copy_to("clone");
    grid.local("down").succeeds();
    real.start();
    let segment = real.archive_an_order();
    real.stop("immediate");
    grid.up_again();

    // This token has no standby, so the clone cannot meet the real server's file.
    clone.shell("sed -i s/gridvault.toml/janitor.toml/ postgresql.conf").succeeds();
    clone.start();
    clone.sql("delete from orders");
    assert_eq!(clone.archive_an_order(), segment);
    clone.stop("immediate");
    host.recover("spliced", None).assert_has_stopped_for("at the standby differ");
    grid.run(&format!("rm db1/wal/{segment}")).succeeds();
    assert_eq!(host.recover("mended", None).rows(), 2000);
}
