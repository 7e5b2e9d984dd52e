//! The etcd members of a local grid.

use std::{
    ffi::OsString,
    io::{Read, Write},
    net::TcpStream,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use gridvault_tls::{AUTHORITY_FILE, CERTIFICATE_FILE, Credentials, KEY_FILE, SERVER_NAME};
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use serde_json::{Value, json};

use super::grid::{Grid, Member, PEER_PORT, Role};

/// How long to retry, since etcd refuses a membership change until its members have been connected for five seconds.
const REJOIN_TIMEOUT: Duration = Duration::from_secs(30);

pub fn command(grid: &Grid, member: &Member) -> Vec<OsString> {
    let cluster: Vec<_> = grid.with_role(Role::Etcd).map(|other| format!("{}={}", other.name, socket(other))).collect();
    let scheme = if grid.is_secure() { "https" } else { "http" };
    let flags = [
        format!("--name={}", member.name),
        format!("--listen-client-urls={scheme}://{}", member.endpoint(PEER_PORT)),
        format!("--advertise-client-urls={scheme}://{}", member.endpoint(PEER_PORT)),
        format!("--listen-peer-urls={}", socket(member)),
        format!("--initial-advertise-peer-urls={}", socket(member)),
        format!("--initial-cluster={}", cluster.join(",")),
        // etcd uses this flag only if the member's folder is empty.
        format!("--initial-cluster-state={}", if is_rejoining(grid, member) { "existing" } else { "new" }),
        // Each revision is a whole map, and only the last is ever read.
        "--auto-compaction-mode=periodic".into(),
        "--auto-compaction-retention=1m".into(),
        "--snapshot-count=1000".into(),
        format!("--max-request-bytes={}", 10 << 20),
        // Half of etcd's defaults, which are meant for a real network.
        "--heartbeat-interval=50".into(),
        "--election-timeout=500".into(),
        "--logger=zap".into(),
    ];
    let program = ["etcd".into(), "--data-dir".into(), grid.data(member).into()];
    let files = [("--trusted-ca-file", AUTHORITY_FILE), ("--cert-file", CERTIFICATE_FILE), ("--key-file", KEY_FILE)];
    let tls = grid.credentials(member).into_iter().flat_map(|folder| {
        let files = files.into_iter().flat_map(move |(flag, file)| [flag.into(), folder.join(file).into()]);
        files.chain(["--client-cert-auth".into()])
    });
    program.into_iter().chain(flags.map(OsString::from)).chain(tls).collect()
}

/// A member's peer URL. Members record these permanently, so they are Unix sockets in the working folder, which no
/// other program can take. etcd wants even those to look like `host:port`.
fn socket(member: &Member) -> String {
    format!("unix://localhost:{}", member.index + 1)
}

fn has_data(grid: &Grid, member: &Member) -> bool {
    grid.data(member).join("member/wal").read_dir().is_ok_and(|mut files| files.next().is_some())
}

fn running_with_data(grid: &Grid) -> impl Iterator<Item = &Member> {
    grid.with_role(Role::Etcd).filter(|other| other.pid().is_some() && has_data(grid, other))
}

/// Whether the member has lost its folder, while the cluster has carried on without it.
fn is_rejoining(grid: &Grid, member: &Member) -> bool {
    member.process.is_some() && !has_data(grid, member) && running_with_data(grid).count() >= 2
}

/// Checks that etcd is installed. A member that has lost its data may rejoin only as a new member, so it is first
/// removed from the cluster and added again.
pub fn prepare(grid: &Grid, member: &Member) -> anyhow::Result<()> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let installed = std::env::split_paths(&path).any(|folder| folder.join("etcd").is_file());
    ensure!(installed, "etcd is not installed; on Debian, run `apt-get install etcd-server`");
    let Some(other) = running_with_data(grid).next().filter(|_| is_rejoining(grid, member)) else { return Ok(()) };
    let credentials = grid.with_role(Role::Coordinator).find_map(|coordinator| grid.credentials(coordinator));
    let tls = credentials.map(|folder| Credentials::load(&folder)?.peer_client_config(&["http/1.1"])).transpose()?;
    let post = |action: &str, request: &Value| post(&other.endpoint(PEER_PORT), tls.clone(), action, request);
    let started = Instant::now();
    loop {
        match replace_member(post, &socket(member)) {
            Err(_) if started.elapsed() < REJOIN_TIMEOUT => std::thread::sleep(Duration::from_millis(250)),
            outcome => return outcome.with_context(|| format!("etcd will not take {} back", member.name)),
        }
    }
}

fn replace_member(post: impl Fn(&str, &Value) -> anyhow::Result<Value>, socket: &str) -> anyhow::Result<()> {
    let listed = post("list", &json!({}))?;
    for old in listed["members"].as_array().into_iter().flatten().filter(|old| old["peerURLs"][0] == socket) {
        post("remove", &json!({ "ID": old["ID"] }))?;
    }
    post("add", &json!({ "peerURLs": [socket] })).map(drop)
}

/// Calls etcd's membership API. HTTP/1.0 keeps this simple: the reply is all that arrives before the connection closes.
fn post(endpoint: &str, tls: Option<Arc<ClientConfig>>, action: &str, request: &Value) -> anyhow::Result<Value> {
    let (stream, body) = (TcpStream::connect(endpoint)?, request.to_string());
    stream.set_read_timeout(Some(Duration::from_secs(10)))?;
    let head = format!("POST /v3/cluster/member/{action} HTTP/1.0\r\nContent-Length: {}\r\n\r\n", body.len());
    let reply = match tls {
        Some(tls) => {
            exchange(StreamOwned::new(ClientConnection::new(tls, SERVER_NAME.try_into()?)?, stream), head + &body)
        }
        None => exchange(stream, head + &body),
    }?;
    let (head, body) = reply.split_once("\r\n\r\n").context("etcd's reply is cut short")?;
    ensure!(head.split(' ').nth(1) == Some("200"), "{}", body.trim());
    Ok(serde_json::from_str(body)?)
}

fn exchange(mut stream: impl Read + Write, request: String) -> std::io::Result<String> {
    stream.write_all(request.as_bytes())?;
    stream.flush()?;
    std::io::read_to_string(stream)
}
