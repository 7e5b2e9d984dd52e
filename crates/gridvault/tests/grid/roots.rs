//! What a root's plain fields promise: the grid decides by them alone, and a writer cannot choose those that are the
//! grid's word.

use gridvault_api::{
    BlockApi, Error, Facts, Key, Kind, NewBlock, Pace, RequestId, Retention, Root, RootRequest, SignedTime,
};
use gridvault_block::{Block, Compressed, Receipt};

use crate::harness::{Grid, Retrying};

fn key(name: &str) -> Key {
    name.parse().unwrap()
}

async fn empty_tree(grid: &Grid, gateway: &Retrying) -> Receipt {
    let block = Block { data: Default::default(), children: Vec::new() };
    let (address, compressed) = (block.address(grid.salt().await), Compressed::raw(block.data));
    gateway.write(vec![NewBlock { address, children: Vec::new(), compressed }], Pace::Prompt).await.unwrap()[0]
}

async fn write(gateway: &Retrying, name: &str, retention: Retention) -> Result<Root, Error> {
    Ok(gateway
        .commit(
            Vec::new(),
            RootRequest::new(RequestId(rand::random()), retention.receipt.epoch, key(name), retention),
            &|| true,
        )
        .await?
        .unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_s_kind_decides_who_may_write_it_and_its_metadata_does_not() {
    let grid = Grid::up("--nodes 12");
    grid.run("put db -- echo precious").succeeds();
    let appender = grid.token("appender", "--role append");
    let plain = Retention::of(empty_tree(&grid, &appender).await);

    for kind in [Kind::DeleteMarker, Kind::NullObject] {
        let hiding = Retention { facts: Facts::of(kind), metadata: "harmless".into(), ..plain.clone() };
        assert!(matches!(write(&appender, "db", hiding).await, Err(Error::Denied(_))));
    }
    assert_eq!(grid.versions("db"), [1]);

    let lookalike = [&b"gvo\x01\x01"[..], &[0; 32]].concat();
    let root = write(&appender, "db", Retention { metadata: lookalike.clone().into(), ..plain }).await.unwrap();
    assert_eq!((root.facts.kind, root.by_append, &root.metadata[..]), (Kind::Stream, true, &lookalike[..]));
    assert_eq!(grid.run("ls --json").json()["delete_marker"], false);
    assert!(!appender.look_up(key("db"), Some(gridvault_api::Version(1))).await.unwrap().by_append);
}

#[tokio::test(flavor = "multi_thread")]
async fn when_a_backup_began_is_the_grid_s_word() {
    let grid = Grid::up("--nodes 12");
    let (appender, other) = (grid.token("appender", "--role append"), grid.token("other", "--role append"));
    let plain = Retention::of(empty_tree(&grid, &appender).await);
    let begun = |time| Retention { began: Some(time), ..plain.clone() };
    let time = appender.0.time(key("db")).await.unwrap().signed;

    let backdated = SignedTime { time_ms: time.time_ms - 1, ..time };
    for (gateway, name, time) in [(&appender, "db", backdated), (&appender, "web", time), (&other, "db", time)] {
        assert!(matches!(write(gateway, name, begun(time)).await, Err(Error::Invalid(_))));
    }
    assert!(grid.run("ls").succeeds().stdout.is_empty());

    let (proved, unproved) = (write(&appender, "db", begun(time)).await, write(&appender, "db", plain.clone()).await);
    let (proved, unproved) = (proved.unwrap(), unproved.unwrap());
    assert_eq!((proved.began_ms, unproved.began_ms), (time.time_ms, unproved.time_ms));
    assert_ne!(proved.id, unproved.id);

    for (late_ms, counted_ms) in [(7, 7), (u64::MAX, 3_600_000)] {
        let late = write(&appender, "db", begun(SignedTime { late_ms, ..time })).await.unwrap();
        assert_eq!(late.began_ms, time.time_ms - counted_ms);
        assert_eq!(late.facts.is_unproved, late_ms > counted_ms);
    }

    grid.run("put slow --allow-empty -- sleep 2").succeeds();
    let slow = appender.look_up(key("slow"), None).await.unwrap();
    assert!(slow.began_ms < slow.time_ms, "{slow:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_root_stores_its_series_which_lies_under_its_token_s_prefix_and_a_copy_keeps_it() {
    let (grid, second) = (Grid::up("--nodes 12"), Grid::up("--nodes 12"));
    let appender = grid.token("appender", "--role append --prefix web1 --domain default");
    let plain = Retention::of(empty_tree(&grid, &appender).await);
    let stating = |series: &str| Retention { series: Some(series.parse().unwrap()), ..plain.clone() };
    for series in ["web2/db", "web10", ".gridvault/web1"] {
        assert!(matches!(write(&appender, "web1/night-1", stating(series)).await, Err(Error::Denied(_))), "{series}");
    }
    write(&appender, "web1/2027-01-04", plain.clone()).await.unwrap();
    let unproved = Retention { facts: Facts { is_unproved: true, ..Facts::default() }, ..stating("web1/db") };
    write(&appender, "web1/night-1", unproved).await.unwrap();

    grid.run(&format!("sync --to {}", second.path("grid/client.toml").display())).succeeds();
    for site in [&grid, &second] {
        let reader = site.token("reader", "--role read --domain default");
        for (name, series, is_unproved) in [("web1/2027-01-04", "web1/*", false), ("web1/night-1", "web1/db", true)] {
            let root = reader.look_up(key(name), None).await.unwrap();
            assert_eq!((root.series.as_str(), root.facts.is_unproved), (series, is_unproved));
        }
    }
}
