//! Tests that both registries, the folder and etcd, keep the same contract. They need `etcd` on the path.

use std::{
    cell::Cell,
    net::TcpListener,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::future::join_all;
use gridvault_os::{EtcdRegistry, FileRegistry};
use gridvault_platform::{Registry, Revision};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tempfile::{TempDir, tempdir};

/// Retries until the registry answers. A registry may fail at any time, and on a busy machine etcd does.
async fn get(registry: &dyn Registry, key: &str) -> Option<(Revision, Bytes)> {
    let started = Instant::now();
    loop {
        match registry.get(key).await {
            Ok(register) => return register,
            Err(error) => assert!(started.elapsed() < Duration::from_secs(60), "{error}"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Swaps until it has an answer, which is `None` if it was refused and so did not happen.
async fn swap(registry: &dyn Registry, key: &str, expected: Option<Revision>, value: &Bytes) -> Option<Revision> {
    let mut in_doubt = false;
    loop {
        match registry.swap(key, expected, value.clone()).await {
            Ok(None) if in_doubt => return get(registry, key).await.filter(|now| now.1 == value).map(|now| now.0),
            Ok(outcome) => return outcome,
            Err(_) => drop(get(registry, key).await),
        }
        in_doubt = true;
    }
}

async fn keeps_the_contract(registry: &dyn Registry, key: &str) {
    let [one, other, large] = [Bytes::new(), "other".into(), vec![7; 1 << 20].into()];
    assert_eq!(get(registry, key).await, None);
    assert_eq!(swap(registry, key, Some(Revision(1)), &one).await, None);

    let first = swap(registry, key, None, &large).await.unwrap();
    assert_eq!(get(registry, key).await, Some((first, large)));
    assert_eq!(get(registry, &format!("{key}/")).await, None);
    assert_eq!(swap(registry, key, None, &other).await, None);

    let second = swap(registry, key, Some(first), &one).await.unwrap();
    let third = swap(registry, key, Some(second), &one).await.unwrap();
    assert!(first != second && second != third && third != first);
    assert_eq!(swap(registry, key, Some(second), &other).await, None);
    assert_eq!(get(registry, key).await, Some((third, one)));

    let rivals: Vec<Bytes> = (0..16).map(|rival| vec![rival].into()).collect();
    let outcomes = join_all(rivals.iter().map(|value| swap(registry, key, Some(third), value))).await;
    let winners: Vec<_> = outcomes.into_iter().zip(rivals).filter_map(|(won, value)| Some((won?, value))).collect();
    assert_eq!(winners, [get(registry, key).await.unwrap()]);
}

#[tokio::test]
async fn the_embedded_registry_keeps_the_contract_and_its_values() {
    let folder = tempdir().unwrap();
    let registry = FileRegistry::open(folder.path()).unwrap();
    keeps_the_contract(&registry, "../map").await;
    let before = get(&registry, "../map").await;
    drop(registry);
    assert_eq!(get(&FileRegistry::open(folder.path()).unwrap(), "../map").await, before);
}

#[tokio::test]
async fn a_damaged_register_is_an_error_and_not_an_empty_one() {
    let folder = tempdir().unwrap();
    FileRegistry::open(folder.path()).unwrap().swap("map", None, "value".into()).await.unwrap();
    let path = folder.path().join("map.register");
    let sound = std::fs::read(&path).unwrap();
    let registry = FileRegistry::open(folder.path()).unwrap();
    for at in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped, &sound[..at]] {
            std::fs::write(&path, damaged).unwrap();
            assert!(registry.get("map").await.is_err() && registry.swap("map", None, "new".into()).await.is_err());
        }
    }
}

#[tokio::test]
async fn a_register_of_another_format_is_not_taken_for_a_damaged_one() {
    let (folder, checked) = (tempdir().unwrap(), [99]);
    let file = [&b"gvreg"[..], &xxhash_rust::xxh3::xxh3_64(&checked).to_le_bytes(), &checked].concat();
    std::fs::write(folder.path().join("map.register"), file).unwrap();
    let error = FileRegistry::open(folder.path()).unwrap().get("map").await.unwrap_err().to_string();
    assert!(error.contains("its format is version 99") && error.ends_with("upgrade this program"), "{error}");
}

#[tokio::test]
async fn a_silent_member_is_named_without_a_scheme_that_it_was_not_given() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent.local_addr().unwrap().to_string();
    let registry = EtcdRegistry::new(&[format!("https://{address}")], "/test/", Default::default()).unwrap();
    let error = registry.get("map").await.unwrap_err().to_string();
    assert!(error.contains(&address) && !error.contains("http://"), "{error}");
}

#[tokio::test]
async fn etcd_keeps_the_contract_with_any_one_member_frozen_or_dead() {
    let etcd = Etcd::start();
    let registry = EtcdRegistry::new(&etcd.endpoints, "/test/", Default::default()).unwrap();
    keeps_the_contract(&registry, "all up").await;
    for member in 0..3 {
        etcd.signal(member, Signal::SIGSTOP);
        keeps_the_contract(&registry, &format!("{member} frozen")).await;
        etcd.signal(member, Signal::SIGCONT);
    }
    etcd.signal(0, Signal::SIGKILL);
    keeps_the_contract(&EtcdRegistry::new(&etcd.endpoints, "/test/", Default::default()).unwrap(), "one dead").await;
    assert_eq!(
        get(&EtcdRegistry::new(&etcd.endpoints, "/another grid/", Default::default()).unwrap(), "all up").await,
        None
    );

    etcd.signal(1, Signal::SIGKILL);
    assert!(registry.get("all up").await.is_err(), "a minority must not answer");
}

#[tokio::test]
async fn etcd_holds_values_that_are_too_large_for_one_request_and_never_shows_a_mixture() {
    let etcd = Etcd::start();
    let registry = &EtcdRegistry::new(&etcd.endpoints, "/test/", Default::default()).unwrap();
    let large = |first: u8| Bytes::from_iter((0..2_500_000).map(|at| first + (at / 100_000) as u8));
    let mut now = (swap(registry, "map", None, &large(0)).await.unwrap(), large(0));
    // A value is followed by itself, by rivals, and by a small one.
    for rivals in [vec![large(0)], vec![large(1), large(2), large(3)], vec!["small".into()]] {
        let is_over = Cell::new(false);
        let swapping = async {
            let outcomes = join_all(rivals.iter().map(|value| swap(registry, "map", Some(now.0), value))).await;
            is_over.set(true);
            outcomes
        };
        let reading = async {
            while !is_over.get() {
                let (_, value) = get(registry, "map").await.unwrap();
                assert!(value == now.1 || rivals.contains(&value));
            }
        };
        let (outcomes, ()) = tokio::join!(swapping, reading);
        let winners: Vec<_> = outcomes.into_iter().zip(rivals).filter_map(|(won, it)| Some((won?, it))).collect();
        assert_eq!(swap(registry, "map", Some(now.0), &large(9)).await, None);
        now = get(registry, "map").await.unwrap();
        assert!(winners == [now.clone()]);
    }
}

#[tokio::test]
async fn old_maps_do_not_fill_etcd_however_seldom_it_compacts_by_itself() {
    let etcd = Etcd::start_with(&["--quota-backend-bytes=100000000"]);
    let registry = &EtcdRegistry::new(&etcd.endpoints, "/test/", Default::default()).unwrap();
    let mut revision = None;
    for number in 0..150 {
        let map = vec![number; 1_000_000].into();
        let swapped = tokio::time::timeout(Duration::from_secs(60), swap(registry, "map", revision, &map)).await;
        revision = swapped.unwrap_or_else(|_| panic!("etcd takes no more after {number} maps"));
        assert!(revision.is_some());
    }
}

struct Etcd {
    members: Vec<Child>,
    endpoints: Vec<String>,
    _folder: TempDir,
}

impl Etcd {
    fn start() -> Self {
        Self::start_with(&[])
    }

    fn start_with(flags: &[&str]) -> Self {
        let folder = tempdir().unwrap();
        // An address that nobody else uses, so that the ports stay free until etcd binds them.
        let ports = [(); 3].map(|()| TcpListener::bind("127.0.23.79:0").unwrap());
        let endpoints = Vec::from(ports.map(|port| port.local_addr().unwrap().to_string()));
        let start = |(number, endpoint)| {
            Command::new("etcd")
                .arg(format!("--name={number}"))
                .arg(format!("--listen-client-urls=http://{endpoint}"))
                .arg(format!("--advertise-client-urls=http://{endpoint}"))
                .arg(format!("--listen-peer-urls=unix://localhost:{number}"))
                .arg(format!("--initial-advertise-peer-urls=unix://localhost:{number}"))
                .arg("--initial-cluster=1=unix://localhost:1,2=unix://localhost:2,3=unix://localhost:3")
                .args(flags)
                .current_dir(&folder)
                .stderr(Stdio::null())
                .spawn()
                .expect("etcd is needed; on Debian it is in etcd-server")
        };
        Self { members: (1..).zip(&endpoints).map(start).collect(), endpoints, _folder: folder }
    }

    fn signal(&self, member: usize, signal: Signal) {
        kill(Pid::from_raw(self.members[member].id() as i32), signal).unwrap();
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        for member in &mut self.members {
            let _ = member.kill().and_then(|()| member.wait());
        }
    }
}

#[tokio::test]
async fn a_file_at_the_last_revision_can_still_be_swapped() {
    let (folder, revision) = (tempdir().unwrap(), u64::MAX.to_le_bytes());
    let checked = [&[1][..], &revision].concat();
    let file = [&b"gvreg"[..], &xxhash_rust::xxh3::xxh3_64(&checked).to_le_bytes(), &checked].concat();
    std::fs::write(folder.path().join("map.register"), file).unwrap();
    let registry = FileRegistry::open(folder.path()).unwrap();
    assert_eq!(registry.swap("map", Some(Revision(u64::MAX)), Bytes::new()).await.unwrap(), Some(Revision(0)));
}
