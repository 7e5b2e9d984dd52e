//! Strangers, and clients with a good token and bad intentions, on every port at once.

use std::{io, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use gridvault_api::{AdminApi, AdminCommand, BlockApi, Error, QueryIntent};
use gridvault_grpc::{ClientConfig, Remote};
use gridvault_os::TcpNetwork;
use gridvault_platform::{Lane, Network};
use gridvault_tls::{Acceptor, Authority, Connector, Credentials, Stream, Subject, client_config};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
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
        let service = if method == "Execute" { "Operator" } else { "Blocks" };
        let path = format!("/gridvault.v1.{service}/{method}");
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
    let top = own.read(vec![large.address], &|_| Ok(())).await.unwrap().remove(0);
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
    let overloaded = own.query(Vec::new(), QueryIntent::Find).await;
    assert!(matches!(overloaded, Err(Error::Overloaded)), "the enemy has not used up its own room: {overloaded:?}");
    assert!(memory_bytes(&grid, "node-01") < memory_before + 512 * MIB);
    assert!(grid.processes().iter().all(|process| process.pid.is_some()));
    drop((open, silent));
    grid.settle();
}

/// A grid, an enemy with this role, and how far the memory of the enemy's gateway has grown.
fn besiege(role: &str) -> (Grid, Enemy, impl Fn(&Grid) -> u64 + use<>) {
    let grid = Grid::up("");
    grid.token("enemy", &format!("--role {role}"));
    let enemy = Enemy::new(&ClientConfig::read(&grid.path("enemy.toml")).unwrap());
    let before = memory_bytes(&grid, "node-01");
    (grid, enemy, move |grid: &Grid| memory_bytes(grid, "node-01") - before)
}

/// Reads up to the first frame of this kind, and returns its flags.
async fn receive(stream: &mut Stream<TcpStream>, kind: u8) -> io::Result<u8> {
    let mut header = [0xff; 9];
    while header[3] != kind {
        stream.read_exact(&mut header).await?;
        stream.read_exact(&mut vec![0; u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize]).await?;
    }
    Ok(header[4])
}

#[tokio::test]
async fn a_call_that_waits_holds_no_more_than_it_has_sent_of_its_body() {
    let (grid, enemy, growth) = besiege("append");
    // Eight writes use up the connection's share, so the others wait.
    let writes = (0..16).flat_map(|number| enemy.call(number, "Write", &message((4 << 20) - 5, b""), false));
    let mut stream = enemy.say(&grid.endpoint(), &[PREFACE, &Vec::from_iter(writes)].concat()).await.unwrap();
    // HTTP/2 ignores frames of an unknown kind, and counts them against no window.
    let piece = |number: u32| [frame(0, 0, 2 * (number % 16) + 1, b"x"), frame(0xfa, 0, 0, &[0; 16_000])].concat();
    for number in 0..32_000 {
        stream.write_all(&piece(number)).await.unwrap();
    }
    assert!(growth(&grid) < 64 * MIB, "{}", growth(&grid));
}

#[tokio::test]
async fn connections_that_hold_half_a_frame_take_little_memory() {
    let (grid, enemy, growth) = besiege("watch");
    let (gateway, hello) = (grid.endpoint(), [PREFACE, &enemy.call(0, "Hello", &message(0, b""), true)].concat());
    let mut open = Vec::new();
    for frame_bytes in [16 << 10, 512 << 10].repeat(300) {
        let mut stream = enemy.say(&gateway, &hello).await.unwrap();
        receive(&mut stream, 0).await.unwrap();
        // The gateway may hang up instead.
        drop(stream.write_all(&frame(0xfa, 0, 0, &vec![1; frame_bytes])[..frame_bytes]).await);
        open.push(stream);
    }
    assert!(growth(&grid) < 80 * MIB, "{}", growth(&grid));
}

#[tokio::test]
async fn connections_that_fill_their_tables_of_headers_take_little_memory() {
    let (grid, enemy, growth) = besiege("watch");
    let hello = |number| enemy.call(number, "Hello", &message(0, b""), true);
    // Each call enters its authority into the table, from a buffer of its own.
    let call = |number: u32| [frame(0xfa, 0, 0, &[0; 16_000]), frame(1, 5, 2 * number + 1, b"\x83\x87\x84\x41\x01a")];
    let (gateway, calls) = (grid.endpoint(), Vec::from_iter((1..100).flat_map(call).flatten().chain(hello(100))));
    let mut open = Vec::new();
    for _ in 0..150 {
        let mut stream = enemy.say(&gateway, PREFACE).await.unwrap();
        for bytes in [&hello(0), &calls] {
            stream.write_all(bytes).await.and(stream.flush().await).unwrap();
            receive(&mut stream, 0).await.unwrap();
        }
        open.push(stream);
    }
    assert!(growth(&grid) < 64 * MIB, "{}", growth(&grid));
}

#[tokio::test]
async fn connections_that_have_sent_many_small_frames_take_little_memory() {
    let (grid, enemy, growth) = besiege("watch");
    let (gateway, mut open) = (grid.endpoint(), Vec::new());
    for (frame_bytes, frames) in [(1, 25_000), (256, 4000)].repeat(10) {
        let mut stream = enemy.say(&gateway, PREFACE).await.unwrap();
        for number in 0..8 {
            // The call stays open, so nothing is answered before the last one.
            let pieces = frame(0, 0, 2 * number + 1, &vec![0; frame_bytes]).repeat(frames);
            let call = [enemy.call(number, "Hello", &message(1 << 20, b""), false), pieces].concat();
            stream.write_all(&call).await.unwrap();
        }
        let resets = Vec::from_iter((0..8).flat_map(|number| frame(3, 0, 2 * number + 1, &[0, 0, 0, 8])));
        let last = [resets, enemy.call(8, "Hello", &message(0, b""), true)].concat();
        stream.write_all(&last).await.and(stream.flush().await).unwrap();
        receive(&mut stream, 0).await.unwrap();
        open.push(stream);
    }
    assert!(growth(&grid) < 64 * MIB, "{}", growth(&grid));
}

/// Has a connection keep as much as it can inside the HTTP/2 library, with no call open. `None` if it is refused.
async fn bloated_connection(enemy: &Enemy, gateway: &str) -> Option<Stream<TcpStream>> {
    let hello = |number| enemy.call(number, "Hello", &message(0, b""), true);
    let mut stream = enemy.say(gateway, PREFACE).await.ok()?;
    // Each authority that enters the table of headers keeps alive the buffer that it was read into.
    let pin = |number: u32| [frame(0xfa, 0, 0, &[0; 16_000]), frame(1, 5, 2 * number + 1, b"\x83\x87\x84\x41\x01a")];
    // The tables of streams and frames never shrink.
    let calls = (10..260).flat_map(|number| enemy.call(number, "Hello", &message(9, b""), false));
    let resets = (10..260).flat_map(|number| frame(3, 0, 2 * number + 1, &[0, 0, 0, 8]));
    let burst = (260..500).flat_map(|number| frame(1, 5, 2 * number + 1, b"\x83\x87\x84"));
    let bytes = Vec::from_iter((1..8).flat_map(pin).flatten().chain(calls).chain(resets).chain(burst));
    stream.write_all(&hello(0)).await.and(stream.flush().await).ok()?;
    // The reply to a refused call ends with its headers.
    (receive(&mut stream, 1).await.ok()? & 1 == 0).then_some(())?;
    let (half_a_frame, ping) = (&frame(0xfa, 0, 0, &[0; 16 << 10])[..16 << 10], frame(6, 0, 0, &[0; 8]));
    stream.write_all(&[&bytes, &ping, half_a_frame].concat()).await.and(stream.flush().await).ok()?;
    receive(&mut stream, 6).await.ok().map(|_| stream)
}

#[tokio::test]
async fn all_the_idle_connections_that_a_token_may_have_take_no_more_than_its_share_of_memory() {
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files).unwrap();
    let (grid, enemy, growth) = besiege("watch");
    let (gateway, mut open) = (grid.endpoint(), Vec::new());
    while let Some(stream) = bloated_connection(&enemy, &gateway).await.filter(|_| open.len() < 4096) {
        open.push(stream);
    }
    assert!(open.len() >= 1000, "only {} connections were served", open.len());
    assert!(growth(&grid) < 600 * MIB, "{} connections take {}", open.len(), growth(&grid));
}

#[tokio::test]
async fn errors_that_are_never_read_take_little_memory() {
    let (grid, enemy, growth) = besiege("read");
    // The error quotes the string, and escapes each of its bytes twice.
    let json = format!(r#"{{"set_budget": {{"bytes_per_second": "{}"}}}}"#, "\x7f".repeat(16_000));
    let document = [&[0x0a, json.len() as u8 | 0x80, (json.len() >> 7) as u8], json.as_bytes()].concat();
    let command = message(document.len() as u32, &document);
    // The last bytes come together, so that the gateway is still reading when it has to answer.
    let (start, end) = command.split_at(command.len() - 1);
    let starts = (0..128).flat_map(|number| enemy.call(number, "Execute", start, false));
    let calls = Vec::from_iter(starts.chain((0..128).flat_map(|number| frame(0, 1, 2 * number + 1, end))));
    let (gateway, mut open) = (grid.endpoint(), Vec::new());
    for _ in 0..24 {
        let mut stream = enemy.say(&gateway, PREFACE).await.unwrap();
        drop(stream.write_all(&calls).await.and(stream.flush().await));
        drop(receive(&mut stream, 1).await);
        // This takes its turn after the commands.
        drop(grid.gateway_as("enemy.toml").list(Default::default()).await);
        open.push(stream);
    }
    assert!(growth(&grid) < 96 * MIB, "{}", growth(&grid));
}

#[tokio::test]
async fn a_call_that_its_role_forbids_is_refused_before_its_body_has_come() {
    let (grid, enemy, _) = besiege("watch");
    for method in ["Write", "Query", "Read", "List", "WriteRoot", "Execute"] {
        let call = [PREFACE, &enemy.call(0, method, &message(1000, b""), false)].concat();
        let mut stream = enemy.say(&grid.endpoint(), &call).await.unwrap();
        // Sooner than the gateway gives up a request that has stopped arriving.
        let refused = timeout(Duration::from_secs(25), receive(&mut stream, 1)).await;
        assert!(matches!(refused, Ok(Ok(_))), "{method}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stolen_administrator_can_neither_hold_off_its_revocation_nor_keep_a_gateway_afterwards() {
    const PATIENCE: Duration = Duration::from_secs(60);
    let (grid, thief, _) = besiege("admin");
    grid.token("door", "--role watch");
    // The connections belong to a token that stays valid.
    let door = Enemy::new(&ClientConfig::read(&grid.path("door.toml")).unwrap());
    let commands = (1..100).flat_map(|number| thief.call(number, "Execute", &message(1000, b""), false));
    let calls = [PREFACE, &door.call(0, "Hello", &message(0, b""), true), &Vec::from_iter(commands)].concat();
    let founder = ClientConfig::read(&grid.path("grid/client.toml")).unwrap();
    for gateway in &founder.gateways {
        for _ in 0..8 {
            let mut stream = door.say(gateway, &calls).await.unwrap();
            tokio::spawn(async move {
                while stream.write_all(&frame(0xfa, 0, 0, &[0; 1000])).await.and(stream.flush().await).is_ok() {
                    sleep(Duration::from_secs(1)).await;
                }
            });
        }
    }
    let honest = |gateway: &str| Remote::new(gateway, &founder.credentials().unwrap(), Arc::default()).unwrap();
    for gateway in founder.gateways.iter().map(|gateway| honest(gateway)) {
        // A listing that is merely slow proves nothing, so only a full queue counts. The listings stay in it, since an
        // early one may have a place that the thief was refused.
        let filled = async {
            let mut listings = FuturesUnordered::new();
            loop {
                listings.push(gateway.list(Default::default()));
                if let Ok(Some(Err(Error::Overloaded))) = timeout(Duration::from_secs(1), listings.next()).await {
                    break;
                }
            }
        };
        timeout(PATIENCE, filled).await.expect("the thief has not filled the gateway");
    }

    grid.run("token revoke enemy --authority grid/authority --timeout 60s").succeeds();
    let honest = honest(&grid.endpoint());
    let list = async || timeout(Duration::from_secs(5), honest.list(Default::default())).await;
    let served = async { while !matches!(list().await, Ok(Ok(_))) {} };
    timeout(PATIENCE, served).await.expect("the revoked token's calls still fill the gateway");
}

#[tokio::test]
async fn previews_do_not_queue_at_the_coordinator() {
    let grid = Grid::up("");
    let pass = ClientConfig::read(&grid.path("grid/client.toml")).unwrap().credentials().unwrap();
    let gateway = Remote::new(&grid.endpoint(), &pass, Arc::default()).unwrap();
    let answers = join_all((0..64).map(|_| gateway.execute(AdminCommand::Preview { add: 1000, drain: vec![] }))).await;
    assert!(answers.iter().any(|answer| matches!(answer, Err(Error::Overloaded))));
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

#[tokio::test]
async fn only_the_monitoring_port_speaks_an_older_tls() {
    let grid = Grid::up("");
    let authority = ClientConfig::read(&grid.path("grid/client.toml")).unwrap().authority.unwrap();
    let provider = client_config(&authority, &[]).unwrap().crypto_provider().clone();
    let old = rustls::ClientConfig::builder_with_provider(provider).with_protocol_versions(&[&rustls::version::TLS12]);
    // It trusts nobody, so a handshake that gets as far as a certificate fails there.
    let old = old.unwrap().with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
    let old = Connector(Some(old.into()));
    for name in ["node-01", "coordinator-1"] {
        let ports = endpoints_of(&grid, name);
        for port in &ports {
            let error = old.connect(TcpStream::connect(port).await.unwrap()).await.err().unwrap().to_string();
            let expected = if Some(port) == ports.last() { "UnknownIssuer" } else { "ProtocolVersion" };
            assert!(error.contains(expected), "{name}, {port}: {error}");
        }
    }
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
