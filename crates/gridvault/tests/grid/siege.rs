//! Strangers, and clients with a good token and bad intentions, on every port at once.

use std::{io, sync::Arc, time::Duration};

use futures::future::join_all;
use gridvault_api::{BlockApi, Error};
use gridvault_grpc::ClientConfig;
use gridvault_os::TcpNetwork;
use gridvault_platform::{Lane, Network};
use gridvault_tls::{Acceptor, Authority, Connector, Credentials, Stream, Subject, client_config};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::harness::{Grid, MIB, data, recipe};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

/// Speaks HTTP/2 by hand, to say what no library would.
struct Enemy {
    tls: Connector,
    authorization: String,
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn message(declared_bytes: u32, bytes: &[u8]) -> Vec<u8> {
    [&[0], &declared_bytes.to_be_bytes()[..], bytes].concat()
}

impl Enemy {
    fn new(config: &ClientConfig) -> Self {
        let tls = Connector(Some(client_config(config.authority.as_ref().unwrap(), &["h2"]).unwrap()));
        Self { tls, authorization: format!("Bearer {}", config.token.as_ref().unwrap().text().expose()) }
    }

    /// The `number`th call on a connection.
    fn call(&self, number: u32, method: &str, body: &[u8], is_complete: bool) -> Vec<u8> {
        let path = format!("/gridvault.v1.Blocks/{method}");
        let headers = [
            (":method", "POST"),
            (":scheme", "http"),
            (":path", &path),
            ("content-type", "application/grpc"),
            ("authorization", &self.authorization),
        ];
        let literal = |(name, value): (&str, &str)| {
            assert!(value.len() < 127, "a longer one needs more than a byte for its length");
            [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
        };
        let stream = 2 * number + 1;
        [frame(1, 4, stream, &headers.map(literal).concat()), frame(0, is_complete.into(), stream, body)].concat()
    }

    /// Says this, and then neither reads nor hangs up.
    async fn say(&self, endpoint: &str, bytes: &[u8]) -> io::Result<Stream<TcpStream>> {
        let mut stream = self.tls.connect(TcpStream::connect(endpoint).await?).await?;
        let saying = async { stream.write_all(bytes).await.and(stream.flush().await) };
        let _ = timeout(Duration::from_secs(1), saying).await;
        Ok(stream)
    }
}

fn endpoints_of(grid: &Grid, name: &str) -> Vec<String> {
    let rows = grid.local("ls --json").json();
    let row = rows.as_array().unwrap().iter().find(|row| row["name"] == name).unwrap();
    serde_json::from_value(row["endpoints"].clone()).unwrap()
}

fn memory_bytes(grid: &Grid, name: &str) -> u64 {
    grid.status().nodes.iter().find(|node| node.name == name).unwrap().usage.peak_memory_bytes
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn garbage_slow_and_oversized_requests_on_every_port_harm_no_other_client() {
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files).unwrap();
    let grid = Grid::up("");
    let gateway = grid.endpoint();
    grid.token("enemy", "--role append");
    let enemy = Enemy::new(&ClientConfig::read(&grid.path("enemy.toml")).unwrap());
    // The victim cannot go elsewhere.
    grid.token("victim", "--role append");
    let victim = ClientConfig::read(&grid.path("victim.toml")).unwrap();
    let victim = ClientConfig { gateways: vec![gateway.clone()], discover: false, ..victim };
    std::fs::write(grid.path("victim.toml"), victim.text().unwrap()).unwrap();
    grid.command("--config enemy.toml put large").feed(recipe(0, 32 * MIB).stream()).succeeds();
    let memory_before = memory_bytes(&grid, "node-01");

    // Nonsense inside TLS, on every port, from someone who has a token.
    let s3 = std::fs::read_to_string(grid.path("grid/s3.env")).unwrap();
    let s3 = s3.lines().find_map(|line| line.strip_prefix("AWS_ENDPOINT_URL=")?.split('/').nth(2)).unwrap().to_owned();
    let ports: Vec<_> =
        ["node-01", "coordinator-1"].iter().flat_map(|name| endpoints_of(&grid, name)).chain([s3]).collect();
    let call = |method, body: &[u8]| [PREFACE, &enemy.call(0, method, body, true)].concat();
    let whole = call("Query", &message(34, &[&[0x0a, 32][..], &[7; 32]].concat()));
    let mut inputs = vec![
        vec![0xff; 100_000],
        data(recipe(0, MIB)),
        [PREFACE, &data(recipe(1, MIB))].concat(),
        call("Write", &message(1000, b"cut short")),
        call("Write", &message(u32::MAX, b"")),
        call("Write", &message(4, &[0xff; 4])),
        call("Query", &message(3, &[0x0a, 1, 7])),
        call("Query", &[message(0, b""), message(4 << 20, b"a second message")].concat()),
        call("LookUp", &message(0, b"")),
        call("WriteRoot", &message(0, b"")),
        call("NoSuchMethod", &message(0, b"")),
    ];
    inputs.extend((0..whole.len()).step_by(7).map(|length| whole[..length].to_vec()));
    // Only with a member's certificate does it get as far as the peers' own framing.
    let member = Credentials::load(&grid.path("grid/config/node-02")).unwrap();
    let member = Enemy { tls: Connector(member.peer_client_config(&[]).ok()), authorization: String::new() };
    let mut open = Vec::new();
    for (port, speaker) in ports.iter().flat_map(|port| [(port, &enemy), (port, &member)]) {
        open.extend(join_all(inputs.iter().map(|input| speaker.say(port, input))).await.into_iter().flatten());
    }

    // More calls that never end, or whose replies are never read, than the gateway has room for.
    let own = grid.gateway_as("enemy.toml");
    let large = own.look_up("large".parse().unwrap(), None).await.unwrap();
    let top = own.read(vec![large.address]).await.unwrap().remove(0);
    let addresses = [&[0x0a, 32][..], &top.children[0].address.0].concat().repeat(400);
    for (method, body, is_complete) in [
        ("Write", message(4 << 20, &[0; 10_000]), false),
        ("Query", message(4 << 20, b""), false),
        ("WriteRoot", Vec::new(), false),
        ("List", message(4 << 20, b""), false),
        ("Read", message(addresses.len() as u32, &addresses), true),
        ("Read", message(4 << 20, b""), false),
    ] {
        let calls: Vec<_> = (0..64).flat_map(|number| enemy.call(number, method, &body, is_complete)).collect();
        let calls = [PREFACE, &calls].concat();
        open.extend(join_all((0..16).map(|_| enemy.say(&gateway, &calls))).await.into_iter().map(Result::unwrap));
    }

    // More strangers who say nothing than any handshake limiter holds.
    let mut silent = Vec::new();
    for port in &ports {
        for _ in 0..(most_files / 8).min(1200) {
            silent.push(TcpStream::connect(port).await.unwrap());
        }
    }

    let victim = |line: &str| grid.command(&format!("--config victim.toml --timeout 60s {line}"));
    victim("put unharmed").feed(recipe(2, 16 * MIB).stream()).succeeds();
    assert!(victim("get unharmed").run().succeeds().stdout == data(recipe(2, 16 * MIB)));
    assert_eq!(victim("ls --json").run().json_lines().len(), 2);
    for port in [&ports[2], &ports[4], &ports[5]] {
        assert!(answers_http(port).await, "{port}");
    }
    let overloaded = own.query(Vec::new()).await;
    assert!(matches!(overloaded, Err(Error::Overloaded)), "the enemy has not used up its own room: {overloaded:?}");
    assert!(memory_bytes(&grid, "node-01") < memory_before + 512 * MIB);
    assert!(grid.processes().iter().all(|process| process.pid.is_some()));
    drop((open, silent));
    grid.settle();
}

#[tokio::test]
async fn only_members_of_the_grid_get_through_to_peers_coordinators_and_etcd() {
    let grid = Grid::up("--etcd");
    let client = ClientConfig::read(&grid.path("grid/client.toml")).unwrap();
    let (ours, theirs) = (grid.path("grid/config/node-02"), grid.path("theirs"));
    Authority::create(&grid.path("another")).unwrap().issue("node-02", &[], Subject::Member, &theirs).unwrap();
    // The impostor trusts this grid, so that it is the grid that has to refuse.
    std::fs::copy(ours.join("authority.pem"), theirs.join("authority.pem")).unwrap();

    for protocols in [&[][..], &["h2"]] {
        let holding =
            |folder| Connector(Some(Credentials::load(folder).unwrap().peer_client_config(protocols).unwrap()));
        for (who, tls) in [
            ("a member", holding(&ours)),
            ("a member of another grid", holding(&theirs)),
            ("an administrator", Connector(Some(without_certificate(holding(&ours).0.unwrap(), &client)))),
            ("somebody without TLS", Connector(None)),
        ] {
            for name in if protocols.is_empty() { &["node-01", "coordinator-1"][..] } else { &["etcd-1"] } {
                let (port, tls) = (endpoints_of(&grid, name).remove(0), tls.clone());
                let is_answered = match protocols {
                    [] => {
                        let network: Arc<dyn Network> = TcpNetwork::with_tls(tls, Acceptor::default());
                        network.call(&port, Lane::Control, "anything".into()).await.is_ok()
                    }
                    _ => speaks_http2(Enemy { tls, authorization: String::new() }, &port).await,
                };
                assert_eq!(is_answered, who == "a member", "{who}, at {name}");
            }
        }
    }
    grid.assert_restores(&[grid.back_up("afterwards", recipe(1, MIB))]);
}

async fn speaks_http2(caller: Enemy, port: &str) -> bool {
    let request = [PREFACE, &caller.call(0, "Hello", &message(0, b""), true)].concat();
    let (Ok(mut stream), mut header) = (caller.say(port, &request).await, [0; 9]) else { return false };
    stream.read_exact(&mut header).await.is_ok() && header[3] == 4
}

/// A member's settings, with only what a client has.
fn without_certificate(member: Arc<rustls::ClientConfig>, client: &ClientConfig) -> Arc<rustls::ClientConfig> {
    let mut config = Arc::unwrap_or_clone(member);
    let own = client_config(client.authority.as_ref().unwrap(), &[]).unwrap();
    config.client_auth_cert_resolver = own.client_auth_cert_resolver.clone();
    Arc::new(config)
}

/// Monitoring and S3 both take plain HTTP from this machine.
async fn answers_http(port: &str) -> bool {
    let (mut socket, mut reply) = (TcpStream::connect(port).await.unwrap(), [0; 5]);
    socket.write_all(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n").await.unwrap();
    // Less than a silent stranger is given, or a port that strangers had blocked would pass by outwaiting them.
    matches!(timeout(Duration::from_secs(5), socket.read_exact(&mut reply)).await, Ok(Ok(_))) && reply == *b"HTTP/"
}
