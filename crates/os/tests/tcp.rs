//! Tests of the TCP transport between the processes of a grid.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use gridvault_os::TcpNetwork;
use gridvault_platform::{Lane, MAX_MESSAGE_BYTES, Message, Network, Service};
use gridvault_tls::{Acceptor, Authority, Connector};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinHandle,
};

/// The greeting for the write lane.
const GREETING: &[u8] = b"gvpeer\0\x01\x05";

/// Echoes requests, but holds those that begin with `H` until it is opened.
#[derive(Default)]
struct Echo {
    open: watch::Sender<bool>,
    held: AtomicUsize,
}

#[async_trait]
impl Service for Echo {
    async fn handle(self: Arc<Self>, request: Bytes) -> Message {
        if request.starts_with(b"H") {
            self.held.fetch_add(1, SeqCst);
            self.open.subscribe().wait_for(|open| *open).await.unwrap();
        }
        // Many parts, and some of them empty.
        let parts = request.chunks(request.len() / 1500 + 7).flat_map(|part| [request.slice_ref(part), Bytes::new()]);
        Message(parts.collect())
    }
}

struct Peer {
    endpoint: String,
    echo: Arc<Echo>,
    network: Arc<TcpNetwork>,
    server: JoinHandle<()>,
}

impl Peer {
    async fn at(address: &str) -> Self {
        let listener = TcpListener::bind(address).await.unwrap();
        let endpoint = listener.local_addr().unwrap().to_string();
        let (network, echo) = (TcpNetwork::new(), Arc::new(Echo::default()));
        let parts = (network.clone(), endpoint.clone(), echo.clone());
        let server = tokio::spawn(async move { parts.0.serve(listener, parts.1, parts.2).await });
        Self { endpoint, echo, network, server }
    }

    async fn start() -> Self {
        Self::at("127.0.0.1:0").await
    }

    async fn holds(&self, requests: usize) {
        while self.echo.held.load(SeqCst) < requests {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    async fn answers(&self, lane: Lane) {
        assert_eq!(TcpNetwork::new().call(&self.endpoint, lane, "ping".into()).await.unwrap(), "ping");
    }
}

fn header(length: u32) -> Vec<u8> {
    [&length.to_le_bytes()[..], &[0; 8]].concat()
}

#[tokio::test]
async fn each_of_many_calls_gets_its_own_reply() {
    let peer = Peer::start().await;
    let lengths = (0..2000).chain([256 << 10, (256 << 10) + 1, 3 << 20, MAX_MESSAGE_BYTES]);
    let requests: Vec<Bytes> = lengths.map(|length| (0..length).map(|at| (at % 251) as u8).collect()).collect();
    for network in [TcpNetwork::new(), peer.network.clone()] {
        let replies =
            join_all(requests.iter().map(|body| network.call(&peer.endpoint, Lane::Write, body.clone().into()))).await;
        assert!(replies.into_iter().map(Result::unwrap).eq(requests.clone()));
    }
}

#[tokio::test]
async fn a_full_lane_takes_no_more_and_blocks_no_other() {
    let (peer, network) = (Peer::start().await, TcpNetwork::new());
    let request = Bytes::from(vec![b'H'; 16 << 20]);
    let writes = join_all((0..24).map(|_| network.call(&peer.endpoint, Lane::Write, request.clone().into())));
    let meanwhile = async {
        peer.holds(16).await;
        for lane in [Lane::Control, Lane::Read, Lane::Copy, Lane::Append, Lane::Ask, Lane::Background] {
            network.call(&peer.endpoint, lane, "ping".into()).await.unwrap();
        }
        assert_eq!(peer.echo.held.load(SeqCst), 16);
        peer.echo.open.send_replace(true);
    };
    assert!(tokio::join!(writes, meanwhile).0.iter().all(Result::is_ok));
}

#[tokio::test]
async fn calls_fail_when_a_peer_dies_and_work_when_it_is_back() {
    // An address that nobody else uses, so that its port stays free while it is dead.
    let (peer, network) = (Peer::at("127.0.23.80:0").await, TcpNetwork::new());
    let kill = peer.holds(1).map(|()| peer.server.abort());
    assert!(tokio::join!(network.call(&peer.endpoint, Lane::Ask, "H".into()), kill).0.is_err());
    assert!(network.call(&peer.endpoint, Lane::Ask, "ping".into()).await.is_err());
    let peer = Peer::at(&peer.endpoint).await;
    assert_eq!(network.call(&peer.endpoint, Lane::Ask, "ping".into()).await.unwrap(), "ping");
}

#[tokio::test]
async fn a_call_that_is_dropped_before_it_is_sent_leaves_nothing_behind() {
    let (peer, network) = (Peer::start().await, TcpNetwork::new());
    let request = Bytes::from(vec![b'H'; 100]);
    assert!(network.call(&peer.endpoint, Lane::Ask, request.clone().into()).now_or_never().is_none());
    assert!(request.is_unique());
    network.call(&peer.endpoint, Lane::Ask, "ping".into()).await.unwrap();
    assert_eq!(peer.echo.held.load(SeqCst), 0);
}

#[tokio::test]
async fn garbage_ends_its_own_connection_and_no_more() {
    let peer = Peer::start().await;
    for garbage in
        [b"GET / HTTP/1.1\r\n\r\n".to_vec(), b"gvpeer\0\x01\xff".to_vec(), [GREETING, &header(u32::MAX)].concat()]
    {
        let mut socket = TcpStream::connect(&peer.endpoint).await.unwrap();
        socket.write_all(&garbage).await.unwrap();
        assert!(socket.read_u8().await.is_err());
        peer.answers(Lane::Write).await;
    }
}

#[tokio::test]
async fn callers_that_freeze_in_mid_frame_take_no_room_in_the_lane() {
    let peer = Peer::start().await;
    let mut frozen = Vec::new();
    for _ in 0..8 {
        let mut socket = TcpStream::connect(&peer.endpoint).await.unwrap();
        socket
            .write_all(&[GREETING, &header(MAX_MESSAGE_BYTES as u32), b"the rest never comes"].concat())
            .await
            .unwrap();
        frozen.push(socket);
    }
    peer.answers(Lane::Write).await;
}

#[tokio::test]
async fn a_caller_of_another_version_is_told_ours_and_tells_its_user() {
    let (listener, network) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), TcpNetwork::new());
    let endpoint = listener.local_addr().unwrap().to_string();
    let mut caller = TcpStream::connect(&endpoint).await.unwrap();
    tokio::spawn(async move { TcpNetwork::new().serve(listener, endpoint, Arc::new(Echo::default())).await });
    caller.write_all(b"gvpeer\0\x63\x05 and a request").await.unwrap();
    let mut refusal = Vec::new();
    caller.read_to_end(&mut refusal).await.unwrap();
    assert_eq!(refusal[..8], GREETING[..8]);

    let later = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = later.local_addr().unwrap().to_string();
    refusal[7] = 99;
    let refuse = async {
        let (mut socket, _) = later.accept().await.unwrap();
        socket.write_all(&refusal).await.map(|()| socket)
    };
    let (_open, reply) = tokio::join!(refuse, network.call(&endpoint, Lane::Ask, "hello".into()));
    assert!(reply.unwrap_err().to_string().contains("its peer protocol is version 99"));
}

#[tokio::test]
async fn a_waiting_call_finds_out_that_its_connection_is_dead() {
    let (listener, network) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), TcpNetwork::new());
    let endpoint = listener.local_addr().unwrap().to_string();
    // Like a machine that has lost power since the request: it says nothing until it is sent something more.
    let forget = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.read_exact(&mut [0; GREETING.len() + 12 + "hello".len() + 1]).await.unwrap();
    };
    assert!(tokio::join!(forget, network.call(&endpoint, Lane::Ask, "hello".into())).1.is_err());
}

#[tokio::test]
async fn a_call_does_not_wait_for_ever_on_a_handshake_that_its_peer_has_forgotten() {
    let (listener, folder) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), tempfile::tempdir().unwrap());
    let endpoint = listener.local_addr().unwrap().to_string();
    let trust = gridvault_tls::client_config(Authority::create(folder.path()).unwrap().certificate(), &[]).unwrap();
    let network = TcpNetwork::with_tls(Connector(Some(trust)), Acceptor::default());
    let call = tokio::spawn(async move { network.call(&endpoint, Lane::Ask, "hello".into()).await });
    // Like a machine that lost power after the first handshake message. No keepalive frame can be sent before its
    // answer.
    let (mut socket, _) = listener.accept().await.unwrap();
    socket.read_u8().await.unwrap();
    tokio::time::pause();
    let reply = tokio::time::timeout(Duration::from_secs(30), call).await.expect("the link gives up");
    assert!(reply.unwrap().is_err());
}

#[tokio::test]
async fn a_keepalive_is_not_answered() {
    let peer = Peer::start().await;
    let mut caller = TcpStream::connect(&peer.endpoint).await.unwrap();
    caller.write_all(&[GREETING, &[0; 4], &[0xff; 8], &header(1), b"?"].concat()).await.unwrap();
    let mut reply = [0; 13];
    caller.read_exact(&mut reply).await.unwrap();
    assert_eq!(reply[..], [&header(1)[..], b"?"].concat());
}

#[tokio::test]
async fn a_link_takes_its_new_lanes_limits_and_changes_no_more_while_a_dropped_call_blocks_it() {
    let (peer, network, other) = (Peer::start().await, TcpNetwork::new(), TcpNetwork::new());
    network.call(&peer.endpoint, Lane::Ask, "ping".into()).await.unwrap();
    let filling = join_all((0..128).map(|_| other.call(&peer.endpoint, Lane::Copy, "H".into())));
    let meanwhile = async {
        peer.holds(128).await;
        let blocked = network.call(&peer.endpoint, Lane::Copy, "ping".into());
        assert!(tokio::time::timeout(Duration::from_millis(200), blocked).await.is_err());
        assert_eq!(network.call(&peer.endpoint, Lane::Ask, "ping".into()).await.unwrap(), "ping");
        peer.echo.open.send_replace(true);
    };
    assert!(tokio::join!(filling, meanwhile).0.iter().all(Result::is_ok));
}

#[tokio::test]
async fn one_link_serves_all_lanes_in_turn_and_is_still_open_the_next_night() {
    let (peer, network) = (Peer::start().await, TcpNetwork::new());
    let only_once = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = only_once.local_addr().unwrap().to_string();
    let mut onward = TcpStream::connect(&peer.endpoint).await.unwrap();
    tokio::spawn(async move {
        let (mut caller, _) = only_once.accept().await.unwrap();
        drop(only_once);
        tokio::io::copy_bidirectional(&mut caller, &mut onward).await
    });
    for lane in [Lane::Ask, Lane::Ask, Lane::Admit, Lane::Write, Lane::Ask, Lane::Control] {
        assert_eq!(network.call(&endpoint, lane, "ping".into()).await.unwrap(), "ping");
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(86_400)).await;
        tokio::time::resume();
    }
}
