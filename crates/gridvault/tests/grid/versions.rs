//! What comes from another release is named as such, and left alone.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
    sync::Arc,
};

use bytes::Bytes;
use gridvault_os::{FileRegistry, TcpNetwork};
use gridvault_platform::{Message, Registry, Service};
use gridvault_protocol::frame;
use gridvault_wire::{Incoming, reject};
use serde_json::Value;
use tempfile::tempdir;

const NODE: &str = "node run --disk . --peer-listen 127.0.0.1:0 --gateway-listen 127.0.0.1:0";

/// Runs a daemon until it logs a message with these words. Every line of its log must be JSON.
async fn complaint(folder: &Path, line: &str, words: &'static str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gridvault"));
    command.args(line.split(' ')).args(["--insecure", "--log-format=json"]).current_dir(folder);
    let mut daemon = command.stderr(Stdio::piped()).spawn().unwrap();
    let log = BufReader::new(daemon.stderr.take().unwrap()).lines();
    let mut messages = log.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap()["message"].to_string());
    let found = tokio::task::spawn_blocking(move || messages.find(|message| message.contains(words)));
    let found = tokio::time::timeout(crate::harness::TIMEOUT, found).await;
    daemon.kill().and_then(|()| daemon.wait()).unwrap();
    found.unwrap().unwrap().expect("the daemon has ended without saying so")
}

#[tokio::test]
async fn a_disk_of_another_format_is_not_touched() {
    let (folder, identity) = (tempdir().unwrap(), frame::encode_twice(&99u32));
    fs::write(folder.path().join("identity"), &identity).unwrap();
    let said = complaint(folder.path(), NODE, "cannot start the node").await;
    assert!(said.contains("the disk's format is version 99") && said.contains("upgrade this program"), "{said}");
    assert_eq!(fs::read(folder.path().join("identity")).unwrap(), identity);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[tokio::test]
async fn a_map_of_another_format_is_not_replaced() {
    let (folder, map) = (tempdir().unwrap(), Bytes::from_static(&[99, 1, 2, 3]));
    FileRegistry::open(folder.path()).unwrap().swap("map", None, map.clone()).await.unwrap();
    let said = complaint(folder.path(), "coordinator run --folder . --listen 127.0.0.1:0", "the map").await;
    assert!(said.contains("its format is version 99"), "{said}");
    assert_eq!(FileRegistry::open(folder.path()).unwrap().get("map").await.unwrap().unwrap().1, map);
}

/// Hears each request as if it had come from a later release.
struct OlderCoordinator;

#[async_trait::async_trait]
impl Service for OlderCoordinator {
    async fn handle(self: Arc<Self>, request: Bytes) -> Message {
        reject(Incoming::parse([&[99], &request[1..]].concat().into(), &Default::default()).err().unwrap())
    }
}

#[tokio::test]
async fn a_node_of_another_protocol_says_why_it_cannot_join() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let line = format!("{NODE} --coordinator {address}");
    tokio::spawn(async move { TcpNetwork::new().serve(listener, address, Arc::new(OlderCoordinator)).await });
    let folder = tempdir().unwrap();
    let mut init = Command::new(env!("CARGO_BIN_EXE_gridvault"));
    assert!(init.args(["disk", "init", "--force"]).arg(folder.path()).output().unwrap().status.success());
    let said = complaint(folder.path(), &line, "cannot register").await;
    assert!(said.contains("version 99 of the peer protocol"), "{said}");
}
