//! Real, busy PostgreSQL servers that archive their log and recover by the commands of docs/postgresql.md.
//! `PGBIN` chooses the folder of another PostgreSQL's programs.

mod damage;
mod timelines;

use std::{
    fs,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use tempfile::TempDir;

use crate::{
    harness::{Grid, Outcome, wait_until},
    jobs::RECIPES,
};

const PAGE: &str = include_str!("../../../../../docs/postgresql.md");
/// The time in the page's example.
const MOMENT: &str = "2027-01-12 14:30";

/// A folder that the user `postgres` can reach, with the program, the hook, its token, and a data folder for each server.
struct Host<'a> {
    grid: &'a Grid,
    folder: TempDir,
}

/// It listens only on a socket in the folder of its name.
struct Server<'a> {
    host: &'a Host<'a>,
    name: &'a str,
}

impl<'a> Host<'a> {
    /// `None` unless this is root, which the page's job needs.
    fn new(grid: &'a Grid, token_options: &str) -> Option<Self> {
        if !rustix::process::geteuid().is_root() {
            eprintln!("skipped: the page's job needs root");
            return None;
        }
        let host = Self { grid, folder: TempDir::new().unwrap() };
        let token = format!("db1 --role append --domain acme --prefix db1/ --expect-every 26h {token_options}");
        host.as_root(&format!(
            "cp $0 {RECIPES}/../hooks/postgresql-wal .
             gridvault token create {token} --out gridvault.toml
             gridvault token create janitor --role write --domain acme --prefix db1/ --out janitor.toml
             chown -R postgres ."
        ))
        .succeeds();
        Some(host)
    }

    fn path(&self) -> &Path {
        self.folder.path()
    }

    fn as_root(&self, script: &str) -> Outcome {
        let here = self.path().display();
        // Debian keeps the server's programs off the path.
        let programs = std::env::var("PGBIN").unwrap_or("$(ls -d /usr/lib/postgresql/*/bin | tail -n 1)".into());
        self.grid.shell(&format!("set -e; cd {here}; export TZ=UTC PATH={here}:{programs}:$PATH:/usr/sbin\n{script}"))
    }

    /// The page's first block of a language under a heading, with this host's paths.
    fn block(&self, heading: &str, language: &str) -> String {
        let section = PAGE.split(&format!("\n## {heading}\n")).nth(1).unwrap();
        let block = section.split(&format!("```{language}\n")).nth(1).unwrap().split("```").next().unwrap();
        let here = self.path().to_str().unwrap();
        block.replace("/usr/share/gridvault/hooks", here).replace("/etc/postgresql", here)
    }

    fn server(&'a self, name: &'a str) -> Server<'a> {
        self.as_root(&format!("install -d -o postgres -m 700 {name} {name}/data")).succeeds();
        Server { host: self, name }
    }

    fn new_server(&'a self, name: &'a str) -> Server<'a> {
        self.new_server_with(name, "")
    }

    /// A new system with the table `orders`, and these lines as if by `ALTER SYSTEM`. Small segments make for many files.
    fn new_server_with(&'a self, name: &'a str, altered: &str) -> Server<'a> {
        let server = self.server(name);
        let settings = self.block("Archive", "ini");
        server
            .shell(&format!(
                "initdb --no-sync --auth=trust --wal-segsize=1 .
                 cat >>postgresql.conf <<'END'\nlisten_addresses = ''\nfsync = off\n{settings}END
                 cat >>postgresql.auto.conf <<'END'\n{altered}\nEND"
            ))
            .succeeds();
        server.start();
        server.sql("create table orders (id serial, note text)");
        server
    }

    /// Follows "Restore", with one passage replaced.
    fn recover_with(&'a self, name: &'a str, moment: Option<&str>, edit: [&str; 2]) -> Server<'a> {
        let steps = self.block("Restore", "sh").replace(edit[0], edit[1]);
        let steps = match moment {
            Some(moment) => steps.replace(MOMENT, moment),
            None => {
                let steps = steps.replace(&format!(" --at \"{MOMENT}\""), "");
                Vec::from_iter(steps.lines().filter(|line| !line.contains(MOMENT))).join("\n")
            }
        };
        let server = self.server(name);
        server.shell(&steps).succeeds();
        server.start();
        server
    }

    fn recover(&'a self, name: &'a str, moment: Option<&str>) -> Server<'a> {
        self.recover_with(name, moment, ["", ""])
    }

    fn files(&self) -> Vec<String> {
        let listed = self.grid.run("ls db1/wal --versions --json").json_lines();
        Vec::from_iter(listed.iter().map(|it| it["key"].as_str().unwrap().to_owned()))
    }

    fn expire(&self, rule: &str) -> Outcome {
        let commands = self.block("Retention", "sh").replace("--keep-within 14d", rule);
        self.as_root(&format!("export GRIDVAULT_CONFIG=janitor.toml\n{commands}"))
    }
}

impl Server<'_> {
    fn home(&self) -> String {
        self.host.path().join(self.name).display().to_string()
    }

    /// As `postgres`, in the data folder.
    fn shell(&self, script: &str) -> Outcome {
        let home = self.home();
        let file = tempfile::NamedTempFile::new_in(&home).unwrap();
        fs::write(&file, script).unwrap();
        let file = file.path().display();
        self.host.as_root(&format!(
            "chown postgres {file}; cd {home}/data
             runuser -u postgres -- env -i PATH=$PATH TZ=UTC HOME={home} PGHOST={home} bash -e {file}"
        ))
    }

    fn try_sql(&self, statements: &str) -> Outcome {
        self.shell(&format!("psql -XAtq -v ON_ERROR_STOP=1 <<'END'\n{statements}\nEND"))
    }

    fn sql(&self, statements: &str) -> String {
        self.try_sql(statements).succeeds().text().trim().to_owned()
    }

    /// Returns once it has opened, or has stopped.
    fn start(&self) {
        self.start_until("not pg_is_in_recovery()");
    }

    fn start_until(&self, condition: &str) {
        self.shell("rm -f ../ended; { postgres -D . -k $HOME || true; touch ../ended; } </dev/null >>../log 2>&1 &")
            .succeeds();
        wait_until("the server opens or stops", || {
            self.has_ended() || self.try_sql(&format!("select {condition}")).text() == "t\n"
        });
    }

    /// A copy of its data folder, with all that it has committed so far. Both are left stopped.
    fn copy_to<'a>(&'a self, name: &'a str) -> Server<'a> {
        self.stop("immediate");
        let copy = self.host.server(name);
        copy.shell(&format!("cp -a {}/data/. .", self.home())).succeeds();
        copy
    }

    fn has_ended(&self) -> bool {
        Path::new(&self.home()).join("ended").exists()
    }

    fn stop(&self, mode: &str) {
        self.shell(&format!("pg_ctl stop -D . -W -m {mode}")).succeeds();
        wait_until("the server stops", || self.has_ended());
    }

    fn log(&self) -> String {
        fs::read_to_string(format!("{}/log", self.home())).unwrap_or_default()
    }

    #[track_caller]
    fn assert_has_stopped_for(&self, why: &str) {
        assert!(self.has_ended() && self.log().contains(why), "{}", self.log());
        assert!(!self.log().contains("ready to accept connections"), "{}", self.log());
    }

    #[track_caller]
    fn rows(&self) -> u64 {
        assert!(!self.has_ended(), "{}", self.log());
        self.sql("select count(*) from orders").parse().unwrap()
    }

    /// Commits 1,000 rows, and ends their segment. Returns its name.
    fn order(&self) -> String {
        self.sql(
            "insert into orders (note) select md5(random()::text) from generate_series(1, 1000);
             select pg_walfile_name(pg_switch_wal())",
        )
    }

    fn wait_for_the_archive(&self) {
        // A reload ends the minute for which the archiver rests after three failures.
        let waiting = "select count(*) from pg_reload_conf(), pg_ls_archive_statusdir() where name like '%.ready'";
        wait_until("the log is archived", || self.sql(waiting) == "0");
    }

    fn archive_an_order(&self) -> String {
        let segment = self.order();
        self.wait_for_the_archive();
        segment
    }

    fn wait_for_its_log_to_say(&self, words: &str) {
        wait_until(words, || self.log().contains(words));
    }

    /// A time after all that it has done so far.
    fn now(&self) -> String {
        self.sql("select to_char(now() + '1s', 'YYYY-MM-DD HH24:MI:SS') || pg_sleep(1)::text")
    }

    fn try_base_backup(&self) -> Outcome {
        fs::write(self.host.path().join("base.toml"), self.host.block("Archive", "toml")).unwrap();
        self.host.as_root(&format!("PGHOST={} gridvault --config gridvault.toml job base.toml", self.home()))
    }

    fn base_backup(&self) {
        self.try_base_backup().succeeds();
        self.wait_for_the_archive();
    }

    /// Meanwhile the server fills segments, and recycles them at checkpoints.
    fn busy_base_backup(&self) {
        let is_done = AtomicBool::new(false);
        let outcome = thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    self.archive_an_order();
                    self.sql("checkpoint");
                }
            });
            let outcome = self.try_base_backup();
            is_done.store(true, Ordering::Relaxed);
            outcome
        });
        outcome.succeeds();
    }

    fn take_over(&self) {
        self.sql(&self.host.block("Restore", "sql"));
    }
}

impl Drop for Server<'_> {
    fn drop(&mut self) {
        self.shell("pg_ctl stop -D . -m immediate");
    }
}

#[test]
fn a_busy_server_recovers_to_a_moment_and_to_the_end_through_a_trial_an_outage_and_retention() {
    let grid = Grid::up("--nodes 12");
    let Some(host) = Host::new(&grid, "") else { return };
    let first = host.new_server("first");
    first.busy_base_backup();
    first.archive_an_order();
    let (rows, moment) = (first.rows(), first.now());
    first.archive_an_order();
    let (later_rows, later_moment) = (first.rows(), first.now());

    let trial = host.recover("trial", Some(&moment));
    assert_eq!(trial.rows(), rows);
    trial.order();
    trial.try_base_backup().exits(1);
    trial.stop("fast");
    assert_eq!(host.files().iter().find(|key| key.contains("/00000002")), None);

    // The server stops while the grid is away, and catches up afterwards.
    grid.local("down").succeeds();
    first.order();
    first.stop("fast");
    grid.up_again();
    first.start();
    first.archive_an_order();
    first.stop("immediate");
    assert_eq!(host.recover("whole", None).rows(), later_rows + 2000);

    let second = host.recover("second", Some(&moment));
    second.take_over();
    assert_eq!(second.sql("select count(*) from pg_file_settings where sourcefile like '%auto.conf'"), "0");
    second.archive_an_order();
    assert_eq!(host.recover("across", None).rows(), rows + 1000);
    assert_eq!(host.recover("undone", Some(&later_moment)).rows(), later_rows);

    // The first base backup keeps all the log that follows it, until it goes itself.
    second.busy_base_backup();
    second.archive_an_order();
    host.expire("--keep-last 1").succeeds();
    assert_eq!(host.recover("old", Some(&later_moment)).rows(), later_rows);
    host.expire("--keep-last 1 --now").succeeds();
    let rows = second.rows();
    second.stop("immediate");
    assert_eq!(host.recover("third", None).rows(), rows);
    let label = fs::read_to_string(host.path().join("third/data/backup_label.old")).unwrap();
    let oldest = host.files().into_iter().find_map(|key| Some(key.strip_prefix("db1/wal/")?.to_owned())).unwrap();
    assert!(label.lines().next().unwrap().contains(&oldest), "{oldest} {label}");
}

#[test]
fn a_recovery_stops_at_a_gap_a_wrong_prefix_or_a_second_version_and_an_archive_has_one_server() {
    let grid = Grid::up("--nodes 12");
    let Some(host) = Host::new(&grid, "") else { return };
    let real = host.new_server("real");
    real.archive_an_order();
    real.base_backup();
    grid.run("overdue --problems").succeeds();
    let [_, middle, last] = [(); 3].map(|()| real.archive_an_order());
    real.stop("immediate");

    let stranger = host.new_server("stranger");
    stranger.order();
    stranger.wait_for_its_log_to_say("another server's archive");
    wait_until("the job has failed", || grid.run("overdue --problems").text().contains("another server's archive"));
    stranger.sql(
        "alter system set archive_command = 'postgresql-wal archive db1/other %f %p --config ../../gridvault.toml'",
    );
    stranger.archive_an_order();
    stranger.stop("fast");
    let files = grid.run("ls --versions").text();
    host.as_root("postgresql-wal expire db1/other db1/base --config janitor.toml").exits(1);
    host.as_root("postgresql-wal expire db1/wal db1/bass --config janitor.toml").exits(1);
    host.as_root("postgresql-wal expire db1/wal db1/base --config gridvault.toml").exits(77);
    assert_eq!(grid.run("ls --versions").text(), files);

    host.recover_with("empty", None, ["db1/wal", "db1/log"]).assert_has_stopped_for("no segment lies under");
    host.recover_with("other", None, ["db1/wal", "db1/other"]).assert_has_stopped_for("another server's archive");
    host.as_root(&format!("head -c 1M /dev/zero >junk; gridvault --config gridvault.toml put db1/wal/{last} junk"))
        .succeeds();
    host.recover("rival", None).assert_has_stopped_for("differ");
    grid.run(&format!("rm db1/wal/{middle}")).succeeds();
    host.recover("gap", None).assert_has_stopped_for(&format!("db1/wal/{middle} is missing"));
    assert_eq!(host.recover_with("accepted", None, ["%p", &format!("%p --accept {middle}")]).rows(), 2000);
}

#[test]
fn a_recovery_asks_which_server_was_the_real_one_if_a_copy_has_archived() {
    let grid = Grid::up("--nodes 12");
    let Some(host) = Host::new(&grid, "") else { return };
    let real = host.new_server("real");
    real.base_backup();
    real.archive_an_order();
    real.stop("immediate");
    // PostgreSQL itself never archives the history of this timeline.
    let copy = host.recover_with("copy", None, ["archive_command = ''", "archive_mode = off"]);
    copy.sql("alter system reset archive_mode");
    copy.stop("fast");
    copy.start();
    copy.archive_an_order();
    copy.stop("immediate");
    assert_eq!(host.recover("failover", None).rows(), 2000);

    real.start();
    real.archive_an_order();
    real.archive_an_order();
    assert!(grid.run("overdue --problems").exits(1).text().contains("two servers archive"));
    real.stop("immediate");
    host.recover("latest", None).assert_has_stopped_for("recovery_target_timeline = '0x1'");
    assert_eq!(host.recover_with("chosen", None, ["\nEND", "\nrecovery_target_timeline = '0x1'\nEND"]).rows(), 3000);
}

#[test]
fn the_log_turns_to_the_standby_and_a_recovery_reads_both_sites() {
    let (grid, standby) = (Grid::up("--nodes 12"), Grid::up("--nodes 12"));
    let option = format!("--standby {}", standby.path("grid/client.toml").display());
    let Some(host) = Host::new(&grid, &option) else { return };
    let real = host.new_server("real");
    real.base_backup();
    real.archive_an_order();
    grid.local("down").succeeds();
    let segment = real.archive_an_order();
    real.stop("immediate");
    grid.up_again();
    grid.run(&format!("get db1/wal/{segment}")).exits(3);
    assert_eq!(host.recover("both", None).rows(), 2000);

    standby.local("down").succeeds();
    let one = host.recover_with("one", None, ["db1/base", "db1/base --first-site"]);
    one.assert_has_stopped_for("the standby is silent");
    one.shell("sed -i 's/%p/%p --first-site/' postgresql.auto.conf").succeeds();
    one.start();
    assert_eq!(one.rows(), 1000);
}

#[test]
fn an_archive_that_names_no_owner_recovers_and_takes_only_its_own_server() {
    let grid = Grid::up("--nodes 12");
    let Some(host) = Host::new(&grid, "") else { return };
    // As the hook and the page of 1870718e left them.
    let config = "--config ../../gridvault.toml";
    let command = format!("gridvault put db1/wal/%f %p --series db1/wal {config}");
    let real =
        host.new_server_with("real", &format!("archive_command = '{command}'\nrecovery_target_time = '2001-01-01'"));
    real.shell(&format!("gridvault put db1/base {config} -- pg_basebackup -D - -Ft -X fetch -c fast")).succeeds();
    real.archive_an_order();
    assert_eq!(host.recover("before", None).rows(), 1000);

    let stranger = host.new_server("stranger");
    stranger.order();
    stranger.wait_for_its_log_to_say("another server's archive");
    real.take_over();
    real.archive_an_order();
    host.expire("--keep-last 1").succeeds();
    assert_eq!(host.recover("after", None).rows(), 2000);
}

#[test]
fn a_server_that_was_recovered_before_it_got_its_secret_recovers_with_that_alone() {
    let grid = Grid::up("--nodes 12");
    let Some(host) = Host::new(&grid, "") else { return };
    let first = host.new_server("first");
    first.base_backup();
    first.stop("immediate");
    let second = host.recover("second", None);
    second.take_over();
    second.archive_an_order();
    host.as_root(r#"gridvault secret create key; chown postgres key; sed -i '1i secret = "key"' gridvault.toml"#)
        .succeeds();
    second.base_backup();
    second.archive_an_order();
    assert_eq!(host.recover("sealed", None).rows(), 2000);
}

#[test]
fn of_two_hooks_that_archive_one_name_at_once_only_one_succeeds() {
    let grid = Grid::up("--nodes 12");
    let hook = |arguments: String| grid.shell(&format!("{RECIPES}/../hooks/postgresql-wal {arguments}"));
    grid.shell("head -c 4M /dev/urandom >server; head -c 4M /dev/urandom >clone").succeeds();
    for name in (1..=5).map(|number| format!("0000000100000000{number:08X}")) {
        let taken = thread::scope(|scope| {
            let (hook, name) = (&hook, &name);
            let archive = |file| scope.spawn(move || (file, hook(format!("archive db1/wal {name} {file}")).code));
            let outcomes = ["server", "clone"].map(archive).map(|thread| thread.join().unwrap());
            Vec::from_iter(outcomes.into_iter().filter(|(_, code)| *code == Some(0)).map(|(file, _)| file))
        });
        assert_eq!(taken.len(), 1);
        hook(format!("restore db1/wal {name} back && cmp back {}", taken[0])).succeeds();
    }
}

#[test]
fn a_token_that_cannot_reach_the_histories_archives_nothing() {
    let grid = Grid::up("--nodes 12");
    grid.shell("echo log >file; gridvault token create db1 --role append --domain acme --prefix db1 --out db1.toml")
        .succeeds();
    let refused = grid.shell(&format!("{RECIPES}/../hooks/postgresql-wal archive db1 0001 file --config db1.toml"));
    assert!(refused.exits(77).stderr.contains("db1-history/"));
    assert_eq!(grid.run("ls").succeeds().text(), "");
}
