//! An administrator sees every domain, and never has one chosen for it.

use std::{collections::BTreeSet, fs};

use gridvault_api::{BlockApi, Error, ListRequest, Placement};
use gridvault_block::Domain;
use gridvault_grpc::{ClientConfig, Remote};

use crate::harness::{Grid, Retrying};

/// The key `ledger` has version 1 in the default domain, 2 and 4 in `red`, and 3 in `blue`. Each holds its writer's name.
fn grid_with_one_key_in_three_domains() -> Grid {
    let grid = Grid::up("");
    grid.token("plain", "--role write");
    grid.token("red", "--role write --domain red");
    grid.token("blue", "--role write --domain blue");
    for name in ["plain", "red", "blue", "red"] {
        grid.command(&format!("--config {name}.toml put ledger")).feed(name.as_bytes()).succeeds();
    }
    grid
}

fn listed(grid: &Grid, flags: &str) -> Vec<String> {
    let roots = grid.run(&format!("ls --json {flags}")).json_lines();
    roots.iter().map(|root| format!("{} {}", root["domain"].as_str().unwrap_or("?"), root["version"])).collect()
}

#[test]
fn a_key_that_several_domains_have_is_listed_for_each_and_never_guessed() {
    let grid = grid_with_one_key_in_three_domains();
    let mut newest = listed(&grid, "");
    // The other domains come in the order of their numbers, which are random.
    newest[1..].sort();
    assert_eq!(newest, ["default 1", "blue 3", "red 4"]);
    assert!(grid.run("ls").succeeds().text().contains("(domain blue)"));
    for command in ["get", "rm", "verify", "files", "release", "lock --for 1h"] {
        for version in ["", "--version 1"] {
            assert!(grid.run(&format!("{command} ledger {version}")).exits(1).stderr.contains("--domain"));
        }
    }
    assert!(grid.run("restore ledger out").exits(1).stderr.contains("--domain"));
    assert_eq!(listed(&grid, "--versions").len(), 4);

    for (domain, writer) in [("default", "plain"), ("red", "red"), ("blue", "blue")] {
        assert_eq!(grid.run(&format!("get ledger --domain {domain}")).succeeds().stdout, writer.as_bytes());
    }
    assert_eq!(listed(&grid, "--versions --domain red"), ["red 2", "red 4"]);
    grid.run("get ledger --domain red --version 3").exits(3);
    grid.run("get ledger --domain green").exits(1);
    grid.run("release ledger --domain red").succeeds();
    grid.run_as("red", "get ledger --domain red").succeeds();
    for other in ["blue", "default", "green"] {
        grid.run_as("red", &format!("get ledger --domain {other}")).exits(77);
    }

    // A tenant cannot stop an administrator's own backups by taking their name.
    fs::create_dir_all(grid.path("folder/inner")).unwrap();
    fs::write(grid.path("folder/inner/file"), "data").unwrap();
    grid.run("backup ledger folder --replace").succeeds();
    grid.command("put ledger --replace --trust-pipe --domain blue").feed(&b"for blue"[..]).succeeds();
    assert_eq!(grid.run_as("blue", "get ledger").succeeds().stdout, b"for blue");
    grid.run("expire ledger --keep-last 1 --domain default").succeeds();
    assert_eq!(listed(&grid, "--versions"), ["red 2", "red 4", "default 5", "blue 6"]);

    // A domain keeps its name when no token bears it any more.
    grid.run("token revoke red").succeeds();
    grid.token("red", "--role read");
    grid.run("rm ledger --domain red").succeeds();
    let log = grid.run("log --domain red --json").json_lines();
    let (reads, changes): (Vec<_>, Vec<_>) = log.iter().partition(|line| line["act"]["read"].is_object());
    assert!(changes.len() == 1 && reads[0]["act"]["read"]["version"] == 4, "{log:?}");
    grid.run("rm ledger --domain default").succeeds();
    assert_eq!(grid.run("get ledger").succeeds().stdout, b"for blue");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn an_administrator_can_choose_a_domain_by_the_number_that_shows_if_it_has_no_name() {
    let grid = grid_with_one_key_in_three_domains();
    let blue =
        grid.gateway().look_up("ledger".parse().unwrap(), Some(gridvault_api::Version(3))).await.unwrap().domain.0;
    assert_eq!(grid.run(&format!("get ledger --domain #{blue}")).succeeds().stdout, b"blue");
    grid.run_as("red", &format!("get ledger --domain #{blue}")).exits(77);
    grid.run(&format!("put ledger /etc/passwd --domain #{}", blue ^ 1)).exits(1);
    grid.run(&format!("rm ledger --domain #{blue}")).succeeds();
    assert_eq!(listed(&grid, "--versions"), ["default 1", "red 2", "red 4"]);
}

#[test]
fn no_command_changes_two_domains() {
    let grid = Grid::up("");
    grid.token("boss", "--role admin");
    for domain in ["red", "blue"] {
        grid.token(domain, &format!("--role write --domain {domain}"));
        for key in ["db/dump", &format!("db/{domain}")].repeat(3) {
            grid.run_as("boss", &format!("put {key} --domain {domain} -- echo {domain}")).succeeds();
        }
    }
    let jobs = || grid.run("overdue --all --json").json_lines().iter().filter(|job| job["key"] == "db/dump").count();
    for command in [
        "expire db --keep-last 1",
        "expire db --keep-last 1 --together",
        "expire db --keep-last 1 --dry-run",
        "expire db/dump --keep-last 1",
        "rm db/dump",
        "rm db/dump --at now",
        "overdue --dismiss boss db/dump",
    ] {
        assert!(grid.run(command).exits(1).stderr.contains("--domain"), "{command}");
    }
    assert_eq!((listed(&grid, "--versions").len(), jobs()), (12, 2));

    grid.run("expire db/red --keep-last 2").succeeds();
    grid.run("expire db --keep-last 1 --domain blue").succeeds();
    grid.run("overdue --dismiss boss db/dump --domain blue").succeeds();
    let left = ["red", "blue"].map(|domain| listed(&grid, &format!("--versions --domain {domain}")).len());
    assert_eq!((left, jobs()), ([5, 2], 1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_api_neither_guesses_a_domain_nor_lets_a_tenant_choose_one() {
    let grid = grid_with_one_key_in_three_domains();
    let (admin, ledger) = (grid.gateway(), || "ledger".parse().unwrap());
    assert!(matches!(admin.look_up(ledger(), None).await, Err(Error::Invalid(_))));

    let (mut request, mut versions) = (ListRequest { limit: 1, ..ListRequest::default() }, Vec::new());
    while let Some(root) = admin.list(request.clone()).await.unwrap().roots.pop() {
        versions.push(root.version.0);
        request.after = Some((root.key, root.version));
    }
    let domain_of = async |config| grid.gateway_as(config).hello().await.unwrap().domain;
    let (red, blue) = (domain_of("red.toml").await, domain_of("blue.toml").await);
    assert_eq!(versions, if red < blue { [1, 4, 3] } else { [1, 3, 4] });

    let within = |config: &str, domain| {
        let pass = ClientConfig::read(&grid.path(config)).unwrap().credentials().unwrap();
        Retrying(Remote::new(&grid.endpoint(), &pass.within(domain), Default::default()).unwrap(), |_| false)
    };
    assert_eq!(within("grid/client.toml", blue).look_up(ledger(), None).await.unwrap().version.0, 3);
    for domain in [blue, Domain::SHARED] {
        assert!(matches!(within("red.toml", domain).look_up(ledger(), None).await, Err(Error::Denied(_))));
    }
    assert!(within("red.toml", Domain::ANY).0.look_up(ledger(), None).await.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_domain_has_the_grids_placement_until_an_administrator_gives_it_another() {
    let grid = Grid::up("--placement exact");
    grid.token("red", "--role write --domain red");
    let placements = |grid: &Grid, config: &str| -> Vec<_> {
        let domains = grid.run(&format!("--config {config} domain list --json")).json_lines();
        domains.iter().map(|it| format!("{} {}", it["domain"], it["placement"]).replace('"', "")).collect()
    };
    assert_eq!(placements(&grid, "grid/client.toml"), ["default exact", "red exact"]);
    assert_eq!(placements(&grid, "red.toml"), ["red exact"]);

    grid.run_as("red", "domain set red --placement grouped").exits(77);
    assert!(grid.run("domain set green --placement grouped").exits(1).stderr.contains("no domain named green"));
    grid.run("domain set red --placement scattered").exits(2);
    grid.run("domain set red --placement grouped").succeeds();
    assert!(grid.run("log --domain red").succeeds().text().contains("chose grouped placement"));

    grid.local("down").succeeds();
    grid.up_again();
    assert_eq!(placements(&grid, "grid/client.toml"), ["default exact", "red grouped"]);
    assert_eq!(grid.gateway_as("red.toml").hello().await.unwrap().placement, Placement::Grouped);
    assert_eq!(grid.gateway().hello().await.unwrap().placement, Placement::Exact);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_two_domains_have_the_same_salt_even_in_two_grids() {
    let mut salts = BTreeSet::new();
    for grid in [Grid::up("--nodes 12"), Grid::up("--nodes 12")] {
        let red = grid.token("red", "--role write --domain red");
        salts.extend([grid.salt().await, red.hello().await.unwrap().salt]);
    }
    assert_eq!(salts.len(), 4);
}
