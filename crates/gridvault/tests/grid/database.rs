//! A real PostgreSQL server, dumped on two nights, and the hook for its log.

mod archive;

use std::{
    fs,
    os::unix::{fs::chown, process::CommandExt},
    path::PathBuf,
    process::{Child, Command, Stdio},
};

use tempfile::TempDir;

use crate::harness::{Grid, Signal, send, wait_until};

const NOBODY: u32 = 65534;

struct Server {
    folder: TempDir,
    process: Option<Child>,
}

impl Server {
    /// It listens only on a socket in its own folder.
    fn start() -> Self {
        let mut server = Self { folder: TempDir::new().unwrap(), process: None };
        if rustix::process::geteuid().is_root() {
            chown(server.folder.path(), Some(NOBODY), Some(NOBODY)).unwrap();
        }
        run(server.program("initdb").args(["--no-sync", "--auth=trust", "--username=test", "data"]));
        let mut postgres = server.program("postgres");
        postgres.args(["-D", "data", "-F", "-c", "listen_addresses=", "-k"]).arg(server.folder.path());
        server.process = Some(postgres.stderr(Stdio::null()).spawn().unwrap());
        wait_until("PostgreSQL is up", || server.program("pg_isready").output().unwrap().status.success());
        server
    }

    fn program(&self, name: &str) -> Command {
        // Debian keeps the server's programs off the path.
        let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
        let programs =
            versions.map(|version| version.path().join("bin")).filter(|bin| bin.join("initdb").exists()).max();
        let mut command = Command::new(programs.map_or(PathBuf::from(name), |programs| programs.join(name)));
        command.current_dir(&self.folder).env_clear().env("PGHOST", self.folder.path()).env("PGUSER", "test");
        // The server refuses to run as root.
        if rustix::process::geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }

    fn sql(&self, database: &str, statements: &str) -> String {
        run(self.program("psql").args(["-XAtq", "-v", "ON_ERROR_STOP=1", database, "-c", statements]))
    }

    /// Of all rows and indexes, whatever their order on disk.
    fn digest(&self, database: &str) -> String {
        self.sql(
            database,
            "select count(*), md5(string_agg(orders::text, '' order by id)) from orders;
             select count(*), md5(string_agg(customers::text, '' order by id)) from customers;
             select indexdef from pg_indexes where schemaname = 'public' order by 1",
        )
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Some(process) = &mut self.process {
            send(process.id(), Signal::SIGINT);
            let _ = process.wait();
        }
    }
}

#[track_caller]
fn run(command: &mut Command) -> String {
    let output = command.output().expect("scripts/test installs PostgreSQL");
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_dump_of_postgresql_deduplicates_and_restores_to_an_equal_database() {
    let (grid, server) = (Grid::up(""), Server::start());
    let orders = |range| {
        format!(
            "insert into orders select n, 1 + n % 5000, '2026-01-01'::date + n / 1000, n % 977, md5(n::text) || md5((-n)::text)
             from generate_series({range}) n;"
        )
    };
    server.sql("postgres", "create database shop");
    server.sql(
        "shop",
        "create table customers (id int primary key, name text);
         create table orders (id int primary key, customer int, day date, price numeric, note text);
         insert into customers select n, 'customer ' || n from generate_series(1, 5000) n",
    );
    server.sql("shop", &orders("1, 200000"));
    let back_up = || {
        let mut dump = server.program("pg_dump").arg("shop").stdout(Stdio::piped()).spawn().unwrap();
        let summary = grid.command("put db/shop --json").feed(dump.stdout.take().unwrap()).json();
        assert!(dump.wait().unwrap().success());
        (summary, server.digest("shop"))
    };
    let monday = back_up();
    server.sql("shop", &orders("200001, 202000"));
    server.sql(
        "shop",
        "update orders set note = 'shipped' where id between 150000 and 150500 or id % 50000 = 7;
         delete from orders where id < 1000;
         update customers set name = 'renamed' where id = 42",
    );
    let tuesday = back_up();
    assert_ne!(monday.1, tuesday.1);
    let [bytes, new_bytes] = ["bytes", "new_bytes"].map(|field| tuesday.0[field].as_u64().unwrap());
    println!("{new_bytes} of {bytes} bytes were new");
    assert!(bytes > 15_000_000 && new_bytes < bytes / 10);

    for (summary, digest) in [monday, tuesday] {
        let database = format!("restored_{}", summary["version"]);
        server.sql("postgres", &format!("create database {database}"));
        let mut get = grid.command(&format!("get db/shop --version {}", summary["version"])).spawn();
        run(server.program("psql").args(["-Xq", "-v", "ON_ERROR_STOP=1", &database]).stdin(get.stdout.take().unwrap()));
        assert!(get.wait().unwrap().success());
        assert_eq!(server.digest(&database), digest);
    }
}

#[test]
fn the_recipe_for_postgresql_brings_databases_and_roles_to_a_new_server() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: the recipe needs root");
    }
    let (grid, old, new) = (Grid::up("--nodes 12"), Server::start(), Server::start());
    old.sql("postgres", "create role clerk");
    old.sql("postgres", "create database shop owner clerk");
    old.sql(
        "shop",
        "create table customers as select n id, md5(n::text) as name from generate_series(1, 500) n;
         create table orders (id int primary key); insert into orders values (7)",
    );
    let at = |server: &Server, line: &str| {
        grid.shell(&format!(
            "export PGHOST={} PGUSER=test PATH=$PATH:/usr/sbin; chmod 755 $PGHOST; {line}",
            server.folder.path().display()
        ))
    };
    let job = format!("gridvault job {}/postgresql.toml", crate::jobs::RECIPES);
    at(&old, &job).succeeds();
    at(&old, &format!("PGUSER=stranger {job}")).exits(1);
    at(&new, "gridvault get $(hostname)/postgresql | runuser -u postgres -- psql -X postgres").succeeds();
    assert_eq!(new.digest("shop"), old.digest("shop"));
    assert_eq!(new.sql("shop", "select datdba::regrole from pg_database where datname = 'shop'"), "clerk\n");
}

#[test]
fn the_hook_for_postgresqls_log_overwrites_nothing_and_tells_a_failure_from_the_end() {
    let grid = Grid::up("--nodes 12");
    let hook = |arguments: &str| grid.shell(&format!("{}/../hooks/postgresql-wal {arguments}", crate::jobs::RECIPES));
    grid.shell("echo first >first; echo other >other").succeeds();
    for name in ["000000010000000000000001", "000000010000000000000001", "02.history"] {
        hook(&format!("archive db1/wal {name} first")).succeeds();
        hook(&format!("archive db1/wal {name} other")).exits(1);
        hook(&format!("restore db1/wal {name} back && cmp back first && rm back")).succeeds();
    }
    assert_eq!(grid.run("ls db1/wal/ --versions --json").succeeds().text().lines().count(), 1);
    hook("restore db1/wal 000000010000000000000002 back").exits(1);
    hook("restore db1/wal 0001 back --config missing.toml").exits(126);
    hook("archive db1/wal 0002 first --config missing.toml").exits(1);
}
