//! Each token is refused all that it may not do, through the raw API as well as the command line.
//!
//! Commands block the test's thread, so connections need another, or the gateway would take them for dead.

use std::{
    fs,
    io::Write,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use gridvault_api::{
    Action, AdminApi, AdminCommand, Amendment, Answer, AuditEventId, BlockApi, Condition, Deletion, Displacement,
    Error, Grant, Key, ListRequest, NewBlock, NewToken, Pace, QueryIntent, RequestId, Retention, Role, Root,
    RootRequest, Serial, Token, TokenKey, Until, Version,
};
use gridvault_block::{Block, Compressed, Receipt, Salt};
use gridvault_grpc::{ClientConfig, Remote};

use crate::harness::{Grid, MIB, Outcome, Retrying, TIMEOUT, data, recipe, wait_until};

const HOUR: Until = Until::After(Duration::from_secs(3600));

impl Grid {
    /// Its configuration goes to `NAME.toml`.
    pub fn token(&self, name: &str, flags: &str) -> Retrying {
        let config = self.run(&format!("token create {name} {flags}")).succeeds().stdout;
        fs::write(self.path(&format!("{name}.toml")), config).unwrap();
        self.gateway_as(&format!("{name}.toml"))
    }

    pub fn run_as(&self, name: &str, line: &str) -> Outcome {
        let line = line.strip_prefix("put ").map_or(line.into(), |rest| format!("put --trust-pipe {rest}"));
        self.command(&format!("--config {name}.toml {line}")).feed(&b"some bytes"[..])
    }

    fn keys_of(&self, name: &str) -> Vec<String> {
        let lines = self.run_as(name, "ls --json --versions").json_lines();
        lines.iter().map(|root| format!("{} {}", root["key"].as_str().unwrap(), root["version"])).collect()
    }
}

fn key(name: &str) -> Key {
    name.parse().unwrap()
}

fn block(salt: Salt, data: &'static str, children: &[Receipt]) -> Vec<NewBlock> {
    let block = Block { data: data.into(), children: children.iter().map(Receipt::child).collect() };
    let address = block.address(salt);
    vec![NewBlock { address, children: children.to_vec(), compressed: Compressed::raw(block.data) }]
}

fn request(name: &str, receipt: Receipt, action: impl Into<Action>) -> RootRequest {
    RootRequest::new(RequestId(rand::random()), receipt.epoch, key(name), action)
}

fn retention(name: &str, receipt: Receipt) -> RootRequest {
    request(name, receipt, Retention::of(receipt))
}

fn refusal<T>(outcome: Result<T, Error>) -> Option<Error> {
    outcome.err()
}

fn is_denied<T>(outcome: Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Denied(_)))
}

/// Every call that there is, with the least role that may make it, and its error if it had one.
async fn try_everything(
    gateway: &Retrying,
    salt: Salt,
    leaf: Receipt,
    name: &str,
) -> Vec<(&'static str, Role, Option<Error>)> {
    let (first, all) = (Version(1), Deletion::Through(Version(u64::MAX)));
    let until = Until::At { time_ms: 1 };
    let lock = |version| request(name, leaf, Action::Lock { version, until });
    let amend = Amendment {
        is_copied: false,
        disowns: false,
        vouches: false,
        version: first,
        was_held_until_ms: None,
        was: Bytes::new(),
        annotation: Bytes::new(),
        held_until_ms: 0,
    };
    let marker = Retention::from_marks(leaf, "gvo\x01\x01".into());
    let root = async |request| refusal(gateway.commit(Vec::new(), request, &|| true).await);
    let mut tried = vec![
        ("hello", Role::Watch, refusal(gateway.hello().await)),
        ("status", Role::Watch, refusal(gateway.status().await)),
        ("read", Role::Read, refusal(gateway.read(vec![leaf.address], &|_| Ok(())).await)),
        ("look up", Role::Read, refusal(gateway.look_up(key(name), None).await)),
        ("list", Role::Read, refusal(gateway.list(ListRequest::default()).await)),
        ("announce", Role::Append, refusal(gateway.query(vec![leaf.address], QueryIntent::Announce).await)),
        ("query", Role::Append, refusal(gateway.query(vec![leaf.address], QueryIntent::Find).await)),
        ("announce", Role::Append, refusal(gateway.query(vec![leaf.address], QueryIntent::Announce).await)),
        ("write", Role::Append, refusal(gateway.write(block(salt, "new", &[]), Pace::Prompt).await)),
        ("derive", Role::Append, refusal(gateway.derive(leaf, Vec::new()).await)),
        ("renew", Role::Append, refusal(gateway.renew(vec![leaf]).await)),
        ("postpone", Role::Append, refusal(gateway.postpone(leaf.epoch).await)),
        ("retain", Role::Append, root(retention(name, leaf)).await),
        (
            "retain and lock",
            Role::Append,
            root(request(name, leaf, Retention { lock: Some(until), ..Retention::of(leaf) })).await,
        ),
        ("lock its own", Role::Append, root(lock(Version(2))).await),
        ("lock another's", Role::Write, root(lock(first)).await),
        ("amend", Role::Admin, root(request(name, leaf, amend)).await),
        ("reserved key", Role::Admin, root(retention(".gridvault/test", leaf)).await),
        ("delete marker", Role::Write, root(request(name, leaf, marker)).await),
        ("delete one", Role::Write, root(request(name, leaf, Deletion::Only(first))).await),
        (
            "replace",
            Role::Write,
            root(request(name, leaf, Retention { replaces: Some(all), ..Retention::of(leaf) })).await,
        ),
        ("delete all", Role::Write, root(request(name, leaf, all)).await),
    ];
    let (prefix, name, node) = (String::new(), format!("made-for-{name}"), || "no-such-node".to_owned());
    let token = NewToken {
        request: 1,
        name: name.clone(),
        role: Role::Admin,
        prefix,
        domain: None,
        longest_lock: None,
        room_bytes: None,
    };
    for command in [
        AdminCommand::Scrub,
        AdminCommand::Drain { node: node() },
        AdminCommand::Forget { node: node(), accept_data_loss: true },
        AdminCommand::SetBudget { bytes_per_second: 100 << 20 },
        AdminCommand::Preview { add: 1, drain: Vec::new() },
        AdminCommand::CreateToken(token),
        AdminCommand::RevokeToken { name, serial: None },
        AdminCommand::ListTokens,
        AdminCommand::SetPlacement { domain: "default".into(), number: None, placement: Default::default() },
        AdminCommand::ReadLog { after: AuditEventId::default() },
        AdminCommand::Collect { audit: false },
    ] {
        tried.push(("an order", Role::Admin, refusal(gateway.execute(command).await)));
    }
    tried
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn each_role_is_refused_all_that_it_may_not_do() {
    let grid = Grid::up("");
    let admin = grid.gateway();
    let leaf = admin.write(block(grid.salt().await, "leaf", &[]), Pace::Prompt).await.unwrap()[0];
    admin.commit(Vec::new(), retention("kept", leaf), &|| true).await.unwrap();

    let config = ClientConfig::read(&grid.path("grid/client.toml")).unwrap();
    let reader: Token = {
        grid.token("honest", "--role read");
        ClientConfig::read(&grid.path("honest.toml")).unwrap().token.unwrap()
    };
    let promoted = Token { id: config.token.clone().unwrap().id, ..reader };
    for token in [None, Some(TokenKey([0; 32]).sign(&Grant::founder())), Some(promoted), "a.b".parse().ok()] {
        fs::write(grid.path("forged.toml"), ClientConfig { token, ..config.clone() }.text().unwrap()).unwrap();
        for (call, _, refusal) in try_everything(&grid.gateway_as("forged.toml"), grid.salt().await, leaf, "kept").await
        {
            assert!(matches!(refusal, Some(Error::Denied(_))), "{call} without a good token: {refusal:?}");
        }
        grid.run_as("forged", "get kept").exits(77);
    }

    for role in Role::ALL {
        let name = format!("is-{role}");
        let gateway = grid.token(&name, &format!("--role {role}"));
        admin.commit(Vec::new(), retention(&name, leaf), &|| true).await.unwrap();
        for (call, least, refusal) in try_everything(&gateway, grid.salt().await, leaf, &name).await {
            assert_eq!(matches!(refusal, Some(Error::Denied(_))), role < least, "{role}, {call}: {refusal:?}");
        }
        let survives = admin.look_up(key(&name), Some(Version(1))).await.is_ok();
        assert_eq!(survives, role < Role::Write, "{role}");
    }

    let lines = [
        (Role::Watch, "status"),
        (Role::Read, "ls"),
        (Role::Read, "get cli"),
        (Role::Read, "verify cli"),
        (Role::Append, "put cli"),
        (Role::Append, "lock cli --for 1ms"),
        (Role::Write, "expire cli --keep-last 1"),
        (Role::Write, "put cli --replace"),
        (Role::Write, "rm cli"),
        (Role::Admin, "release kept"),
        (Role::Admin, "verify"),
        (Role::Admin, "gc"),
        (Role::Admin, "budget 100MiB"),
        (Role::Admin, "node drain node-01"),
        (Role::Admin, "node forget node-01"),
        (Role::Admin, "token create another --role admin"),
        (Role::Admin, "token revoke honest"),
        (Role::Admin, "token list"),
        (Role::Admin, "log"),
    ];
    for role in [Role::Watch, Role::Read, Role::Append, Role::Write] {
        grid.run_as("is-admin", "put cli --allow-empty").succeeds();
        for (least, line) in lines {
            grid.run_as(&format!("is-{role}"), line).exits(if role < least { 77 } else { 0 });
        }
    }
    grid.run_as("is-append", "rm absent").exits(77);
    admin.look_up(key("kept"), None).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nothing_crosses_a_prefix_or_a_domain() {
    let grid = Grid::up("");
    let confined = grid.token("db", "--role write --prefix db/ --domain default");
    let leaf = confined.write(block(grid.salt().await, "leaf", &[]), Pace::Prompt).await.unwrap()[0];
    grid.gateway().commit(Vec::new(), retention("dbx", leaf), &|| true).await.unwrap();
    for (call, least, refusal) in try_everything(&confined, grid.salt().await, leaf, "dbx").await {
        let names_no_key =
            ["hello", "read", "list", "query", "announce", "write", "derive", "renew", "postpone"].contains(&call);
        assert_eq!(matches!(refusal, Some(Error::Denied(_))), !names_no_key, "{call} ({least}): {refusal:?}");
    }
    grid.run_as("db", "put db/a --allow-empty").succeeds();
    for line in ["put dbx", "get dbx", "get absent", "rm dbx", "ls dbx", "status"] {
        grid.run_as("db", line).exits(77);
    }
    assert_eq!(grid.keys_of("db"), ["db/a 1"]);

    let [red, blue] = ["red", "blue"].map(|name| grid.token(name, &format!("--role write --domain {name}")));
    grid.token("red-too", "--role append --domain red");
    grid.token("shared", "--role write");
    let new_bytes = |name: &str, key: &str| {
        let put = grid.command(&format!("--config {name}.toml put {key} --json")).feed(recipe(1, MIB).stream());
        put.json()["new_bytes"].as_u64().unwrap()
    };
    let everything = new_bytes("shared", "plain");
    assert_eq!([new_bytes("red", "r"), new_bytes("blue", "b"), new_bytes("red-too", "r")], [everything, everything, 0]);
    assert_eq!(grid.keys_of("red"), ["r 1", "r 2"]);
    assert_eq!(grid.keys_of("shared"), ["db/a 1", "dbx 1", "plain 1"]);
    for (name, line) in [("blue", "get r"), ("blue", "rm r"), ("blue", "get r --version 1"), ("shared", "get r")] {
        grid.run_as(name, line).exits(3);
    }
    grid.run_as("blue", "status").exits(77);

    let [of_red, of_blue] = [red.hello().await.unwrap(), blue.hello().await.unwrap()];
    let secret = red.write(block(of_red.salt, "secret", &[]), Pace::Prompt).await.unwrap()[0];
    let own = blue.write(block(of_blue.salt, "secret", &[]), Pace::Prompt).await.unwrap()[0];
    assert_ne!(secret.address, own.address);
    assert_eq!(blue.query(vec![secret.address], QueryIntent::Find).await, Ok(vec![Answer::Missing]));
    let unwritten = block(of_red.salt, "unwritten", &[])[0].address;
    red.query(vec![unwritten], QueryIntent::Announce).await.unwrap();
    assert_eq!(blue.query(vec![secret.address, unwritten], QueryIntent::Announce).await, Ok(vec![Answer::Missing; 2]));
    assert!(matches!(blue.read(vec![secret.address], &|_| Ok(())).await, Err(Error::NotFound(_))));
    for stolen in [secret, Receipt { domain: of_blue.domain, ..secret }] {
        assert!(matches!(blue.derive(stolen, Vec::new()).await, Err(Error::Invalid(_))));
        assert!(matches!(blue.renew(vec![stolen]).await, Err(Error::Invalid(_))));
        assert!(matches!(blue.write(block(of_blue.salt, "", &[stolen]), Pace::Prompt).await, Err(Error::Invalid(_))));
        assert!(matches!(blue.commit(Vec::new(), retention("loot", stolen), &|| true).await, Err(Error::Invalid(_))));
    }
    for guess in ["secret", "not stored"] {
        assert!(matches!(blue.write(block(of_red.salt, guess, &[]), Pace::Prompt).await, Err(Error::Invalid(_))));
    }

    // Under the same name, another domain neither hides a backup nor deletes it.
    for name in ["r", "plain"] {
        let all = Deletion::Through(Version(u64::MAX));
        blue.commit(Vec::new(), request(name, own, Retention { replaces: Some(all), ..Retention::of(own) }), &|| true)
            .await
            .unwrap();
    }
    assert_eq!(grid.keys_of("red"), ["r 1", "r 2"]);
    for restored in [grid.run_as("red", "get r"), grid.run("get plain --domain default"), grid.run("get b")] {
        assert!(restored.succeeds().stdout == data(recipe(1, MIB)));
    }
    grid.run("rm b").succeeds();
    grid.run_as("blue", "get b").exits(3);

    // Nor does it have an administrator delete it unawares.
    grid.run("expire r --keep-last 2").exits(1);
    grid.run("expire r --keep-last 2 --together").exits(1);
    grid.run("expire r --keep-last 2 --together --domain red").succeeds();
    grid.run_as("red", "put r --allow-empty").succeeds();
    grid.run("put r --allow-empty --replace --trust-pipe").succeeds();
    assert_eq!(grid.keys_of("red"), ["r 1", "r 2", "r 4"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_lock_binds_everybody_until_it_ends() {
    let grid = Grid::up("");
    let client = grid.token("client", "--role append --longest-lock 2h --room 64KiB");
    grid.run_as("client", "put ledger --allow-empty").succeeds();
    grid.run_as("client", "put ledger --allow-empty --lock-for 1h").succeeds();
    grid.run_as("client", "put ledger --allow-empty --lock-for 3h").exits(77);
    grid.kill_all();
    grid.up_again();

    for line in ["rm ledger", "rm ledger --version 2", "put ledger --replace --trust-pipe", "lock ledger --for 1s"] {
        grid.command(line).feed(&b"ransom"[..]).exits(77);
    }
    let admin = grid.gateway();
    let leaf = admin.write(block(grid.salt().await, "leaf", &[]), Pace::Prompt).await.unwrap()[0];
    let locked = Version(2);
    let before = admin.look_up(key("ledger"), Some(locked)).await.unwrap();
    let amend = Amendment { annotation: "junk".into(), ..Amendment::hold(&before, 0) };
    let after = admin.commit(Vec::new(), request("ledger", leaf, amend), &|| true).await.unwrap();
    assert_eq!(after, Some(Root { annotation: "junk".into(), ..before }));
    let log = String::from_utf8(grid.run("log --by admin").succeeds().stdout).unwrap();
    assert!(log.contains("changed the annotation of ledger version 2"), "{log}");
    let lift = Action::Lock { version: locked, until: Until::At { time_ms: 0 } };
    assert!(is_denied(admin.commit(Vec::new(), request("ledger", leaf, lift), &|| true).await));
    assert!(is_denied(admin.commit(Vec::new(), request("ledger", leaf, Deletion::Only(locked)), &|| true).await));
    let extension = Action::Lock { version: locked, until: HOUR };
    client.commit(Vec::new(), request("ledger", leaf, extension), &|| true).await.unwrap();
    assert_eq!(grid.keys_of("client"), ["ledger 1", "ledger 2"]);

    grid.run_as("client", "put ledger --allow-empty").succeeds();
    grid.run("expire ledger --keep-last 1 --now").succeeds();
    grid.run("gc").succeeds();
    assert_eq!(grid.keys_of("client"), ["ledger 2", "ledger 3"]);
    assert_eq!(grid.run("get ledger --version 2").succeeds().stdout, b"some bytes");

    grid.run_as("client", "put brief --allow-empty --lock-for 1s").succeeds();
    wait_until("the lock has ended", || grid.run("rm brief").code == Some(0));

    // Roots cannot be piled up without end, and others are not kept out by the attempt.
    let leaf = client.write(block(grid.salt().await, "leaf", &[]), Pace::Prompt).await.unwrap()[0];
    let retain = Retention::from_marks(leaf, vec![0; 8 << 10].into());
    let mut taken = 0;
    while !is_denied(client.commit(Vec::new(), request("pile", leaf, retain.clone()), &|| true).await) {
        taken += 1;
        assert!(taken <= 8);
    }
    admin.commit(Vec::new(), retention("pile", leaf), &|| true).await.unwrap();
}

#[test]
fn a_token_that_is_given_no_limit_cannot_lock_for_years() {
    let grid = Grid::up("");
    grid.run("token create client --role append --out client.toml").succeeds();
    grid.run_as("client", "put ledger --allow-empty --lock-for 365d").succeeds();
    assert!(grid.run_as("client", "put ledger --allow-empty --lock-for 36500d").exits(77).stderr.contains("400 days"));
    grid.run_as("client", "lock ledger --for 36500d").exits(77);
    grid.run("lock ledger --for 36500d").succeeds();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_refused_deletion_is_logged_for_a_reader_too_and_wherever_it_names_the_key() {
    let grid = Grid::up("--nodes 12");
    grid.token("reader", "--role read");
    grid.run_as("reader", "rm by-read").exits(77);
    let confined = grid.token("confined", "--role write --domain default --prefix own/");
    let leaf = confined.write(block(grid.salt().await, "leaf", &[]), Pace::Prompt).await.unwrap()[0];
    let mut names = Vec::new();
    for _ in 0..2 {
        names.push(confined.commit(Vec::new(), retention("own/db", leaf), &|| true).await.unwrap().unwrap().name());
    }
    let (versions, successors, foreign) = (vec![names[0]], vec![names[1]], vec![(key("foreign"), names[0])]);
    for displace in [
        Displacement {
            successors,
            versions_elsewhere: foreign.clone(),
            versions: versions.clone(),
            ..Default::default()
        },
        Displacement { versions, successors_elsewhere: foreign, ..Default::default() },
    ] {
        let request = request("own/db", leaf, displace);
        assert!(matches!(confined.commit(Vec::new(), request, &|| true).await, Err(Error::Denied(_))));
    }
    for name in ["by-read", "foreign", "own/db"] {
        wait_until(name, || grid.run("log").succeeds().text().contains(&format!("failed to delete {name}:")));
    }
}

#[test]
fn an_administrators_search_of_a_tenants_versions_is_logged_with_its_key() {
    let grid = Grid::up("--nodes 12");
    grid.token("tenant", "--role append --domain acme");
    grid.shell("mkdir tree; touch tree/salaries; gridvault --config tenant.toml backup payroll tree").succeeds();
    grid.run("files payroll salaries --versions --domain acme").succeeds();
    wait_until("the read is logged", || grid.run("log").succeeds().text().contains("read payroll"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn refused_deletions_take_no_more_than_a_tokens_room_however_many_come_at_once() {
    let grid = Grid::up("");
    let enemy = grid.token("enemy", "--role write --room 64KiB");
    let leaf = enemy.write(block(grid.salt().await, "leaf", &[]), Pace::Prompt).await.unwrap()[0];
    let name = "k".repeat(2000);
    enemy.commit(Vec::new(), retention(&name, leaf), &|| true).await.unwrap();
    // Not repeated: a request that finds no room is told to try again, and those answers are counted.
    let delete = |only_if| {
        enemy
            .0
            .commit(Vec::new(), RootRequest { only_if, ..request(&name, leaf, Deletion::Only(Version(1))) }, &|| true)
    };
    let answers = futures::future::join_all((0..200).map(|_| delete(Some(Condition::Absent)))).await;
    // Each conflict is remembered, with its key.
    let conflicts = answers.iter().filter(|answer| **answer == Err(Error::Conflict)).count();
    let retryable = answers.iter().filter(|answer| answer.as_ref().is_err_and(Error::is_retryable)).count();
    assert!((1..=32).contains(&conflicts) && conflicts + retryable == 200, "{conflicts} and {retryable}");
    assert_eq!(delete(None).await, Ok(None));
    grid.run(&format!("get {name}")).exits(3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn what_a_small_request_can_make_the_grid_hold_or_decompress_is_bounded() {
    let grid = Grid::up("");
    let client = grid.token("client", "--role append");
    let is_invalid = |error: Option<Error>| matches!(error, Some(Error::Invalid(_)));
    let prefixed = |bytes| ListRequest { prefix: "p".repeat(bytes), ..ListRequest::default() };
    assert_eq!(refusal(client.list(prefixed(2048)).await), None);
    assert!(is_invalid(refusal(client.list(prefixed(2049)).await)));

    let zeros = Block { data: vec![0; 1 << 20].into(), children: Vec::new() };
    let (address, compressed) = (zeros.address(grid.salt().await), Compressed::new(&zeros.data));
    let zeros = NewBlock { address, children: Vec::new(), compressed };
    let leaf = client.write(vec![zeros.clone(); 16], Pace::Prompt).await.unwrap()[0];
    assert!(is_invalid(refusal(client.write(vec![zeros; 17], Pace::Prompt).await)));

    let revocation = AdminCommand::RevokeToken { name: "n".repeat(100_000), serial: Some(Serial(999)) };
    assert!(is_invalid(refusal(grid.gateway().execute(revocation).await)));

    // Some keys have so many versions that their supernodes must be asked twice for one page.
    let retain = Retention::from_marks(leaf, vec![0; 8 << 10].into());
    for name in (0..400).map(|number| format!("pile/{:03}", if number % 2 == 0 { number } else { number % 4 })) {
        client.commit(Vec::new(), request(&name, leaf, retain.clone()), &|| true).await.unwrap();
    }
    let (mut request, mut listed) = (ListRequest { all_versions: true, ..ListRequest::default() }, Vec::new());
    loop {
        let page = client.list(request.clone()).await.unwrap();
        assert!(page.roots.len() <= 64, "a page has {} roots of 8 KiB", page.roots.len());
        listed.extend(page.roots.into_iter().map(|root| (root.key, root.version)));
        request.after = listed.last().cloned();
        if !page.more {
            break;
        }
    }
    assert!(listed.len() == 400 && listed.is_sorted_by(|one, next| one < next));
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_revoked_token_is_ended_on_every_node_and_all_is_on_record() {
    let grid = Grid::up("");
    grid.token("thief", "--role write");
    grid.run("token create thief --role read").exits(1);
    grid.run_as("thief", "put loot --allow-empty").succeeds();
    grid.run_as("thief", "rm loot").succeeds();
    let config = ClientConfig::read(&grid.path("thief.toml")).unwrap();
    let connect = |endpoint: &String| Remote::new(endpoint, &config.credentials().unwrap(), Arc::default()).unwrap();
    let open: Vec<_> = config.gateways.iter().map(connect).collect();
    for gateway in &open {
        gateway.hello().await.unwrap();
    }
    let (mut backup, before) = (grid.command("--config thief.toml put open").spawn(), grid.status().blocks);
    backup.stdin.as_mut().unwrap().write_all(&data(recipe(1, 64 * MIB))).unwrap();
    wait_until("the backup is under way", || grid.status().blocks > before);

    grid.run("token revoke thief").succeeds();
    for gateway in &open {
        // The first call may find only that its connection has been closed.
        assert!(gateway.hello().await.is_err());
        while !is_denied(gateway.hello().await.inspect(|_| panic!("a revoked token was let in"))) {}
    }
    wait_until("the backup has ended, with its input still open", || backup.try_wait().unwrap().is_some());
    assert_eq!(backup.wait().unwrap().code(), Some(77));

    // The name can be used again, and a lost registry does not bring the old token back.
    fs::rename(grid.path("thief.toml"), grid.path("old.toml")).unwrap();
    grid.token("thief", "--role read");
    grid.kill(&grid.names("coordinator"));
    crate::harness::wipe(&grid.folder_of("coordinator-1"));
    grid.local("rebuild").succeeds();
    grid.kill_all();
    grid.up_again();
    grid.run_as("old", "ls").exits(77);
    grid.run_as("thief", "ls").succeeds();

    grid.run("token revoke admin").exits(1);
    grid.run("token create heir --role admin --authority grid/authority --out heir.toml").succeeds();
    grid.run_as("heir", "token revoke admin").succeeds();
    grid.run("ls").exits(77);
    let log = String::from_utf8(grid.run_as("heir", "log").succeeds().stdout).unwrap();
    let audit_events = log.lines().map(|line| line.split_whitespace().skip(1).collect::<Vec<_>>().join(" "));
    assert_eq!(
        audit_events.filter(|audit_event| !audit_event.contains("s3")).collect::<Vec<_>>(),
        [
            "admin created the write token thief",
            "thief deleted loot version 1 (10 B)",
            "admin revoked the token thief",
            "admin created the read token thief",
            "(authority) created the admin token heir",
            "heir revoked the token admin",
        ]
    );

    // The authority needs no token to revoke the last administrator.
    grid.run("token revoke heir --authority grid/authority").succeeds();
    grid.run_as("heir", "ls").exits(77);

    let is_private = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o077 == 0;
    for path in ["heir.toml", "grid/client.toml", "grid/authority", "grid/config", "grid/data/node-01", "grid/logs"] {
        assert!(is_private(&grid.path(path)), "{path}");
    }
    let secret = config.token.unwrap().secret;
    for path in ["grid/logs", "grid/data"].iter().flat_map(|folder| files_under(&grid.path(folder))) {
        let text = String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).into_owned();
        assert!(!text.contains(secret.expose()) && !text.contains("PRIVATE KEY"), "{}", path.display());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_full_grid_keeps_its_reserve_and_tells_no_domain_of_another() {
    let grid = Grid::up("--node-capacity 16MiB");
    let enemy = grid.token("enemy", "--role append --domain enemy");
    let salt = enemy.hello().await.unwrap().salt;
    let own = enemy.write(block(salt, "own", &[]), Pace::Prompt).await.unwrap()[0];
    let admin = grid.gateway();
    let mut secrets = admin.write(block(grid.salt().await, "secret", &[]), Pace::Prompt).await.unwrap();
    for _ in 0..30 {
        secrets.extend(
            admin.write(block(grid.salt().await, "", &secrets[secrets.len() - 1..]), Pace::Prompt).await.unwrap(),
        );
    }
    let is_full = async |address| {
        let guess = NewBlock { address, ..block(salt, "guess", &[]).remove(0) };
        enemy.write(vec![guess], Pace::Prompt).await == Err(Error::Full)
    };
    // One refusal does not show that the grid stays full: journals are emptied, and full disks get stand-ins. So it is
    // filled further, until a secret has been guessed at while its supernode was full.
    let (mut asked, mut fillings) = (0, 1..);
    let began = Instant::now();
    while asked == 0 {
        assert!(began.elapsed() < TIMEOUT, "the grid never stayed full");
        // On a slow machine it may give up before the grid is full, and for another reason.
        let put = grid.command("--config enemy.toml put rubbish --timeout 3s");
        let rubbish = recipe(100 + fillings.next().unwrap(), 1024 * MIB);
        if !put.feed(rubbish.stream()).exits(75).stderr.contains("full") {
            continue;
        }
        for secret in &secrets {
            let mut neighbour = secret.address;
            neighbour.0[31] ^= 1;
            if let [true, alike, true] =
                [is_full(neighbour).await, is_full(secret.address).await, is_full(neighbour).await]
            {
                assert!(alike, "the refusal gave away that another domain has the block");
                asked += 1;
            }
        }
    }

    let retain = Retention::from_marks(own, vec![0; 8 << 10].into());
    let pile = |number: u32| request(&format!("pile/{}", number / 16), own, retain.clone());
    let mut taken = 0;
    while enemy.commit(Vec::new(), pile(taken), &|| true).await != Err(Error::Full) {
        taken += 1;
        assert!(taken < 500, "roots are taken without end");
    }
    grid.run("token revoke enemy").succeeds();
    grid.run("expire pile/ --keep-last 1 --now").succeeds();
    grid.run("gc").succeeds();
    grid.assert_restores(&[grid.back_up("afterwards", recipe(2, 16 * MIB))]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_planted_directory_of_endless_repetitions_stops_neither_expire_nor_verify() {
    let grid = Grid::up("");
    for _ in 0..3 {
        grid.command("put db --trust-pipe").feed(&b"some bytes"[..]).succeeds();
    }
    let (hostile, salt) = (grid.token("hostile", "--role append --prefix planted --domain default"), grid.salt().await);
    let mut top = hostile.write(block(salt, "\0", &[]), Pace::Prompt).await.unwrap()[0];
    for children in [1; 24].into_iter().chain([1024, 1024, 16]) {
        top = hostile.write(block(salt, "", &vec![top; children]), Pace::Prompt).await.unwrap()[0];
    }
    for _ in 0..2 {
        let retain = Retention::from_marks(top, gridvault_directory::MARK.into());
        hostile.commit(Vec::new(), request("planted", top, retain), &|| true).await.unwrap();
    }
    grid.command("expire --keep-last 1 --now").argument("").run().succeeds();
    assert_eq!(grid.versions("db"), [3]);
    assert!(grid.run("verify planted").exits(1).text().contains("malformed"));
}

#[test]
fn the_authority_finds_the_heir_of_a_thief_without_a_token() {
    let grid = Grid::up("");
    grid.token("stolen", "--role admin");
    grid.run_as("stolen", "token create heir --role admin").succeeds();
    grid.run_as("stolen", "token revoke admin").succeeds();
    for line in ["token list", "log --by stolen"] {
        grid.run(line).exits(77);
        assert!(grid.run(&format!("{line} --authority grid/authority")).succeeds().text().contains("heir"), "{line}");
    }
}
