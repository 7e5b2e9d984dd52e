//! Tests of the gRPC client and server: a remote gateway behaves like a local one, and fails promptly when it cannot.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use gridvault_api::{Action, Completeness, Facts, IsAwaited, Kind, Pace, QueryIntent, SignedTime, WriteOrder, *};
use gridvault_block::{Address, Block, Child, Compressed, Domain, Epoch, Height, Receipt, Salt, Subtree};
use gridvault_grpc::{ClientCredentials, Remote, Traffic, proto};
use gridvault_tls::{Acceptor, Authority, Connector, Credentials, Subject, client_config};
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinHandle,
    time::sleep,
};

/// The root request with this id goes on until its client hangs up.
const ENDLESS: RequestId = RequestId([0xee; 16]);

/// A gateway that derives each reply from its request, so that a field that is lost in either direction shows.
#[derive(Default)]
struct Mirror {
    failure: Option<Error>,
    writes_held: watch::Sender<bool>,
    writes: AtomicUsize,
    /// Reads that have reserved memory for their replies. `writes_held` blocks them too.
    reads: AtomicUsize,
    /// Root requests and admin commands that have begun. `writes_held` blocks them too.
    changes: AtomicUsize,
    /// Root requests whose clients had hung up by their end.
    unawaited: AtomicUsize,
    postponements: AtomicUsize,
    /// The postponement with this number, counting from 1, is never answered.
    held_postponement: usize,
}

/// A receipt in which every number has its longest encoding.
fn receipt(address: Address) -> Receipt {
    let subtree = Subtree { height: Height(32), bytes: u64::MAX };
    Receipt { address, domain: Domain(u32::MAX), subtree, epoch: Epoch(u64::MAX - 1), mac: [9; 16] }
}

fn facts() -> Facts {
    let order = Some(WriteOrder { epoch: Epoch(1), boot: 2, uptime_ms: 3 });
    Facts {
        completeness: Completeness::Incomplete,
        has_files: Some(false),
        order,
        doubt: Some(Doubt::MountUnchecked),
        is_disowned: true,
        has_no_mounts: true,
        has_no_dead_bytes: true,
        mount_above: 2,
        missing_mounts: [7, 8].into(),
        ..Facts::of(Kind::Directory)
    }
}

fn root_telling(key: Key, question: impl std::fmt::Debug) -> Root {
    let metadata = format!("{question:?}").into();
    Root {
        series: "stated".parse().unwrap(),
        was_locked_on_arrival: true,
        address: key.address(),
        key,
        version: Version(1),
        bytes: 2,
        time_ms: 3,
        id: gridvault_api::VersionId([8; 16]),
        began_ms: 1,
        by_append: true,
        has_own_hold: true,
        was_locked_later: true,
        facts: facts(),
        metadata,
        domain: Domain(4),
        salt: Salt([4; 16]),
        token: gridvault_api::Serial(5),
        locked_until_ms: 6,
        held_until_ms: 7,
        annotation: "noted".into(),
        arrived_ms: 8,
        behind: Some(gridvault_api::Behind { version: Version(9), rank: 10 }),
    }
}

fn block(bytes: usize, children: usize) -> NewBlock {
    let address = Address([bytes as u8; 32]);
    NewBlock { address, children: vec![receipt(address); children], compressed: Compressed::raw(vec![5; bytes].into()) }
}

fn heaviest_write() -> Vec<NewBlock> {
    vec![block(MAX_WRITE_BYTES / 4 - 96, 0); 4]
}

#[async_trait]
impl BlockApi for Mirror {
    gridvault_api::plain_calls! {
        admit, admit_read, reads_are_moving, check, bases, time, ticket, void_tickets,
        take_leader_calls, link_counts
    }

    async fn hello(&self) -> Result<GridInfo> {
        self.failure.clone().map_or(
            Ok(GridInfo {
                requires_secret: false,
                domain: Domain(1),
                grid: 7,
                other_salts: Vec::new(),
                salt: Salt([1; 16]),
                placement: Default::default(),
                loss_suspected: true,
                lacks_lists: true,
                slow_gateways: vec!["slow:1".into()],
                gateway: "this:1".into(),
                abandoned: Vec::new(),
                down: vec![gridvault_block::Home([1, 2])..=gridvault_block::Home([3, 255])],
                epoch: Epoch(2),
                gateways: vec!["a:1".into()],
            }),
            Err,
        )
    }

    async fn query(&self, addresses: Vec<Address>, _: QueryIntent) -> Result<Vec<Answer>> {
        Ok(addresses.into_iter().map(|address| (address.0[0] % 2 == 0).then(|| receipt(address)).into()).collect())
    }

    async fn write(&self, blocks: Vec<NewBlock>, _: Pace) -> Result<Vec<Receipt>> {
        self.writes.fetch_add(1, SeqCst);
        self.writes_held.subscribe().wait_for(|held| !held).await.unwrap();
        let tell = |new: NewBlock| {
            let children: Vec<_> = new.children.iter().chain([&receipt(new.address)]).map(Receipt::child).collect();
            receipt(Address::of(
                Salt::default().of_domain(Domain(new.compressed.data_bytes)),
                &children,
                &new.compressed.bytes,
            ))
        };
        Ok(blocks.into_iter().map(tell).collect())
    }

    async fn renew(&self, receipts: Vec<Receipt>) -> Result<Vec<Receipt>> {
        Ok(receipts)
    }

    async fn derive(&self, receipt: Receipt, blocks: Vec<Block>) -> Result<Option<Vec<Receipt>>> {
        let derive = |child: &Child| Receipt {
            address: child.address,
            subtree: child.subtree,
            mac: [child.address.0[0]; 16],
            ..receipt
        };
        Ok(blocks
            .iter()
            .all(|block| block.data.is_empty())
            .then(|| blocks.iter().flat_map(|block| &block.children).map(derive).collect()))
    }

    async fn postpone(&self, oldest: Epoch) -> Result<Epoch> {
        if self.postponements.fetch_add(1, SeqCst) + 1 == self.held_postponement {
            std::future::pending::<()>().await;
        }
        Ok(oldest.next())
    }

    async fn read(&self, addresses: Vec<Address>, reserve: Reserve<'_>) -> Result<Vec<StoredBlock>> {
        reserve(9 << 20)?;
        self.reads.fetch_add(1, SeqCst);
        self.writes_held.subscribe().wait_for(|held| !held).await.unwrap();
        let payloads =
            [Compressed::new(&vec![0; 9000].into())].into_iter().chain(vec![block(1 << 20, 0).compressed; 9]);
        let children: Vec<_> = addresses.iter().map(|address| receipt(*address).child()).collect();
        Ok(payloads.map(|compressed| StoredBlock { children: children.clone(), compressed }).collect())
    }

    async fn commit(
        &self,
        blocks: Vec<NewBlock>,
        mut request: RootRequest,
        is_awaited: IsAwaited<'_>,
    ) -> Result<Option<Root>> {
        gridvault_api::write_carried(self, blocks, &mut request).await?;
        self.changes.fetch_add(1, SeqCst);
        self.writes_held.subscribe().wait_for(|held| !held).await.unwrap();
        let (id, made) =
            (request.id, Ok(request.retention().is_some().then(|| root_telling(request.key.clone(), request))));
        while id == ENDLESS && is_awaited() {
            sleep(Duration::from_millis(5)).await;
        }
        self.unawaited.fetch_add((!is_awaited()).into(), SeqCst);
        made
    }

    async fn look_up(&self, key: Key, version: Option<Version>) -> Result<Root> {
        Ok(root_telling(key, version))
    }

    async fn list(&self, request: ListRequest) -> Result<Listing> {
        let root = root_telling("k".parse()?, request);
        let digest = gridvault_api::Digest { deleted: 1, first_lock_ms: 2, ..gridvault_api::Digest::of(&root, false) };
        Ok(Listing { roots: vec![root], more: true, digests: [(gridvault_api::Day(3), digest)].into_iter().collect() })
    }
}

#[async_trait]
impl AdminApi for Mirror {
    async fn status(&self) -> Result<Status> {
        Ok(Status { blocks: u64::MAX, nodes: vec![NodeStatus::default()], ..Status::default() })
    }

    async fn execute(&self, command: AdminCommand) -> Result<AdminReply> {
        self.changes.fetch_add(1, SeqCst);
        self.writes_held.subscribe().wait_for(|held| !held).await.unwrap();
        Ok(AdminReply::Drained { node: format!("{command:?}") })
    }
}

async fn listen() -> (TcpListener, String) {
    // This is not the address that connections come from, since one of those could take the port of a stopped gateway.
    let listener = TcpListener::bind("127.0.23.81:0").await.unwrap();
    let endpoint = listener.local_addr().unwrap().to_string();
    (listener, endpoint)
}

async fn serve(mirror: &Arc<Mirror>) -> (String, JoinHandle<std::io::Result<()>>) {
    let (listener, endpoint) = listen().await;
    (
        endpoint,
        tokio::spawn(gridvault_grpc::serve(
            listener,
            Arc::new(gridvault_api::OpenGate(mirror.clone())),
            Default::default(),
        )),
    )
}

fn remote(endpoint: &str) -> Remote {
    Remote::new(endpoint, &Default::default(), Arc::default()).unwrap()
}

async fn writes_reach(mirror: &Mirror, count: usize) {
    while mirror.writes.load(SeqCst) < count {
        sleep(Duration::from_millis(5)).await;
    }
}

/// A proxy for one connection to `gateway`. It forwards the client's bytes slowly, and freezes when told to.
async fn slow_link(gateway: String, mut frozen: watch::Receiver<bool>) -> String {
    let (listener, endpoint) = listen().await;
    tokio::spawn(async move {
        let (mut client, _) = listener.accept().await.unwrap();
        let mut gateway = TcpStream::connect(gateway).await.unwrap();
        let ((mut from_client, mut to_client), (mut from_gateway, mut to_gateway)) = (client.split(), gateway.split());
        let trickle = async {
            let mut piece = [0; 4096];
            while let Ok(length @ 1..) = from_client.read(&mut piece).await {
                to_gateway.write_all(&piece[..length]).await.unwrap();
                sleep(Duration::from_millis(15)).await;
            }
        };
        tokio::select! {
            () = trickle => {}
            _ = tokio::io::copy(&mut from_gateway, &mut to_client) => {}
            _ = frozen.wait_for(|frozen| *frozen) => {}
        }
        std::future::pending::<()>().await;
    });
    endpoint
}

#[tokio::test]
async fn every_call_is_answered_as_it_would_be_in_place() {
    let near = Arc::new(Mirror::default());
    let far = remote(&serve(&near).await.0);
    macro_rules! same {
        ($method:ident($($argument:expr),*)) => {
            assert!(far.$method($(Clone::clone(&$argument)),*).await == near.$method($(Clone::clone(&$argument)),*).await, stringify!($method))
        };
    }
    let addresses: Vec<_> = (0..MAX_ADDRESSES).map(|number| Address([number as u8; 32])).collect();
    let key: Key = "nightly/größe".parse().unwrap();
    same!(hello());
    same!(query(addresses, QueryIntent::Find));
    same!(write(heaviest_write(), Pace::Bulk));
    same!(write(vec![block(0, 1023); MAX_WRITE_BYTES / block(0, 1023).weight()], Pace::Bulk));
    same!(write(Vec::new(), Pace::Bulk));
    for data in ["", "declined"] {
        let children = addresses[..1024].iter().map(|address| receipt(*address).child()).collect();
        let blocks = vec![Block { children, data: data.into() }; MAX_DERIVED / 1024];
        same!(derive(receipt(addresses[9]), blocks));
    }
    same!(renew(vec![receipt(addresses[1])]));
    same!(postpone(Epoch(7)));
    let (reserve, is_awaited): (Reserve, IsAwaited) = (&|_| Ok(()), &|| true);
    same!(read(addresses, reserve));
    let began = Some(SignedTime { time_ms: 1, mac: [2; 16], late_ms: 3 });
    let origin =
        gridvault_api::Origin { grid: 1, id: VersionId([3; 16]), version: Version(2), began_ms: 4, time_ms: 5 };
    let until = gridvault_api::Until::At { time_ms: 9 };
    let typed = Retention {
        series: "stated".parse().ok(),
        receipt: receipt(addresses[2]),
        facts: Facts { origin: Some(origin.into()), ..facts() },
        metadata: "note".into(),
        began,
        salt: Some(Salt([6; 16])),
        annotation: "tags".into(),
        neighbours: gridvault_api::Neighbours { older: Version(7), newer: Version(8) },
        replaces: Some(Deletion::Through(Version(4))),
        lock: Some(until),
        held_until_ms: 9,
    };
    let amendment = Amendment {
        version: Version(2),
        was: "a".into(),
        was_held_until_ms: Some(0),
        annotation: "b".into(),
        held_until_ms: 3,
        disowns: true,
        vouches: true,
        is_copied: true,
    };
    let [old, new, other] = [1, 2, 3].map(|n| VersionName { version: Version(n.into()), id: VersionId([n; 16]) });
    let displacement = Displacement {
        versions: vec![old],
        successors: vec![new],
        is_copied: true,
        ignores_proof: false,
        successors_elsewhere: vec![(key.clone(), other)],
        versions_elsewhere: vec![(key.clone(), old)],
    };
    for action in [
        Action::from(Retention::of(receipt(addresses[2]))),
        typed.into(),
        Deletion::Only(Version(0)).into(),
        Deletion::Through(Version(4)).into(),
        Deletion::Unfinished(Version(1)).into(),
        displacement.into(),
        Action::Lock { version: Version(8), until },
        amendment.clone().into(),
        Action::ReleaseAndDelete(amendment),
    ] {
        let annotated = Condition::Annotated { newest: Version(4), version: Version(3), hash: [5; 32] };
        for only_if in [None, Some(Condition::Absent), Some(Condition::Newest(Version(4))), Some(annotated)] {
            let ticket = only_if.map(|_| gridvault_api::RootTicket(u64::MAX));
            let plain = RootRequest::new(RequestId([3; 16]), Epoch(5), key.clone(), action.clone());
            let request = RootRequest { only_if, ticket, ..plain };
            same!(commit(Vec::new(), request, is_awaited));
        }
    }
    same!(look_up(key, None));
    same!(look_up(key, Some(Version(0))));
    same!(list(ListRequest::default()));
    let after = Some((key, Version(2)));
    same!(list(ListRequest {
        is_patient: true,
        older_than: Some(Version(7)),
        prefix: "n".into(),
        all_versions: true,
        after: after.clone(),
        after_domain: Some(Domain(0)),
        limit: 3,
        partial: true,
        last_known: true,
        for_one_key: true,
        shelf: gridvault_api::Shelf::Unfinished,
        days: [gridvault_api::Day(9)].into()
    }));
    same!(status());
    same!(execute(AdminCommand::Collect { audit: true }));
}

#[tokio::test]
async fn errors_come_through_unchanged() {
    let text = || "100% größe\n".repeat(500);
    let with_text = [Error::Invalid, Error::NotFound, Error::Denied, Error::Lost, Error::Unavailable];
    let without = [Error::Expired, Error::NeverApplied, Error::Conflict, Error::Overloaded, Error::Full];
    for error in with_text.map(|kind| kind(text())).into_iter().chain(without) {
        let (endpoint, _) = serve(&Arc::new(Mirror { failure: Some(error.clone()), ..Mirror::default() })).await;
        assert_eq!(remote(&endpoint).hello().await, Err(error));
    }
}

#[tokio::test]
async fn an_error_that_quotes_a_long_request_is_cut_short() {
    let failure = Some(Error::Invalid("ö".repeat(30_000)));
    let (endpoint, _) = serve(&Arc::new(Mirror { failure, ..Mirror::default() })).await;
    assert!(remote(&endpoint).hello().await == Err(Error::Invalid("ö".repeat(4096) + "...")));
}

#[tokio::test]
async fn malformed_requests_are_invalid_and_do_no_harm() {
    let (endpoint, _) = serve(&Arc::default()).await;
    let socket = TokioIo::new(TcpStream::connect(&endpoint).await.unwrap());
    let (mut sender, driver) = hyper::client::conn::http2::handshake(TokioExecutor::new(), socket).await.unwrap();
    tokio::spawn(driver);
    let no_data = proto::NewBlock { address: vec![0; 32].into(), ..Default::default() };
    for (call, message) in [
        ("Blocks/Query", proto::QueryRequest { addresses: vec!["short".into()], ..Default::default() }.encode_to_vec()),
        ("Blocks/Write", proto::WriteRequest { blocks: vec![no_data], bulk: false }.encode_to_vec()),
        ("Blocks/Renew", proto::RenewRequest { receipts: vec![Default::default()] }.encode_to_vec()),
        ("Blocks/WriteRoot", Vec::new()),
        ("Blocks/LookUp", Vec::new()),
        // The reply has a late copy, which this caller would take for the newest version.
        ("Blocks/List", proto::ListRequest { all_versions: true, ..Default::default() }.encode_to_vec()),
        ("Blocks/Read", vec![0xff; 20]),
        ("Operator/Execute", proto::Document { json: "[".repeat(10_000) }.encode_to_vec()),
    ] {
        let body = Bytes::from([&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat());
        let request = hyper::Request::post(format!("http://{endpoint}/gridvault.v1.{call}"));
        let reply = sender.send_request(request.body(http_body_util::Full::new(body)).unwrap()).await.unwrap();
        let code = tonic::Status::from_header_map(reply.headers()).map(|status| status.code());
        assert_eq!(code, Some(tonic::Code::InvalidArgument), "{call}");
    }
    let gateway = remote(&endpoint);
    assert!(matches!(gateway.write(vec![block(1 << 20, 0); 9], Pace::Prompt).await, Err(Error::Invalid(_))));
    assert!(gateway.hello().await.is_ok());
}

#[tokio::test]
async fn a_client_of_another_version_is_told_which_is_served() {
    let (endpoint, _) = serve(&Arc::default()).await;
    let socket = TokioIo::new(TcpStream::connect(&endpoint).await.unwrap());
    let (mut sender, driver) = hyper::client::conn::http2::handshake(TokioExecutor::new(), socket).await.unwrap();
    tokio::spawn(driver);
    let request = hyper::Request::post(format!("http://{endpoint}/gridvault.v2.Blocks/Hello"));
    let reply = sender.send_request(request.body(http_body_util::Empty::<Bytes>::new()).unwrap()).await.unwrap();
    let status = tonic::Status::from_header_map(reply.headers()).unwrap();
    assert!(status.code() == tonic::Code::Unimplemented && status.message().contains("only version 1"), "{status}");
}

#[tokio::test]
async fn too_many_writes_wait_and_hold_up_nothing_else() {
    // A connection's share is 32 MiB.
    only_so_many_writes_begin(8, heaviest_write()[..2].to_vec()).await;
    only_so_many_writes_begin(4, heaviest_write()).await;
}

async fn only_so_many_writes_begin(count: usize, write: Vec<NewBlock>) {
    let mirror = Arc::new(Mirror { writes_held: watch::Sender::new(true), ..Mirror::default() });
    let (endpoint, _) = serve(&mirror).await;
    let (greedy, modest) = (remote(&endpoint), remote(&endpoint));
    let meanwhile = async {
        writes_reach(&mirror, count).await;
        greedy.hello().await.unwrap();
        let release = async {
            writes_reach(&mirror, count + 1).await;
            greedy.hello().await.unwrap();
            assert_eq!(mirror.writes.load(SeqCst), count + 1);
            mirror.writes_held.send_replace(false);
        };
        tokio::join!(modest.write(write.clone(), Pace::Bulk), release).0.unwrap();
    };
    let (outcomes, ()) = tokio::join!(join_all((0..40).map(|_| greedy.write(write.clone(), Pace::Bulk))), meanwhile);
    assert!(outcomes.iter().all(Result::is_ok));
}

#[tokio::test]
async fn a_dead_gateway_is_unavailable_until_it_is_back() {
    let mirror = Arc::new(Mirror { writes_held: watch::Sender::new(true), ..Mirror::default() });
    let (endpoint, server) = serve(&mirror).await;
    let gateway = remote(&endpoint);
    let kill = async {
        writes_reach(&mirror, 1).await;
        server.abort();
    };
    assert!(matches!(tokio::join!(gateway.write(Vec::new(), Pace::Bulk), kill).0, Err(Error::Unavailable(_))));
    assert!(matches!(gateway.hello().await, Err(Error::Unavailable(_))));
    tokio::spawn(gridvault_grpc::serve(
        TcpListener::bind(&endpoint).await.unwrap(),
        Arc::new(gridvault_api::OpenGate(mirror)),
        Default::default(),
    ));
    gateway.hello().await.unwrap();
}

#[tokio::test]
async fn a_slow_link_is_waited_for_and_a_frozen_gateway_is_not() {
    let (freeze, frozen) = watch::channel(false);
    let traffic = Arc::new(Traffic::default());
    let gateway =
        Remote::new(&slow_link(serve(&Arc::default()).await.0, frozen).await, &Default::default(), traffic.clone())
            .unwrap();
    // This takes over twice as long as a gateway may be silent.
    gateway.write(vec![block(1 << 20, 0)], Pace::Prompt).await.unwrap();
    assert!((1 << 20..(1 << 20) + 4096).contains(&traffic.sent_bytes()));

    freeze.send_replace(true);
    let outcomes = join_all((0..8).map(|_| gateway.write(heaviest_write(), Pace::Bulk))).await;
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Err(Error::Unavailable(_)))));
    // The kernel still accepts connections for a process that is frozen.
    assert!(matches!(gateway.hello().await, Err(Error::Unavailable(_))));
}

/// A proxy that carries 32 KB/s in each direction, behind the large buffers of its sockets.
async fn narrow_link(gateway: String) -> String {
    async fn trickle(mut from: impl AsyncReadExt + Unpin, mut to: impl AsyncWriteExt + Unpin) {
        let mut piece = [0; 1600];
        while let Ok(length @ 1..) = from.read(&mut piece).await
            && to.write_all(&piece[..length]).await.is_ok()
        {
            sleep(Duration::from_millis(50)).await;
        }
    }
    let (listener, endpoint) = listen().await;
    tokio::spawn(async move {
        let (client, gateway) = (listener.accept().await.unwrap().0, TcpStream::connect(gateway).await.unwrap());
        let ((from_client, to_client), (from_gateway, to_gateway)) = (client.into_split(), gateway.into_split());
        tokio::select! {
            () = trickle(from_client, to_gateway) => {}
            () = trickle(from_gateway, to_client) => {}
        }
    });
    endpoint
}

#[tokio::test]
async fn bytes_that_cross_a_slow_link_are_counted_as_they_move_and_the_pulse_is_not() {
    let mirror = Arc::new(Mirror { writes_held: watch::Sender::new(true), ..Mirror::default() });
    let (endpoint, _server) = serve(&mirror).await;
    let congested_bytes = |gateway: &Remote| gateway.link_counts().unwrap().congested_bytes;
    let stuck = remote(&endpoint);
    let _ = tokio::time::timeout(Duration::from_secs(3), stuck.write(Vec::new(), Pace::Bulk)).await;
    assert_eq!(congested_bytes(&stuck), 0);

    mirror.writes_held.send_replace(false);
    for writes in [false, true] {
        let gateway = remote(&narrow_link(endpoint.clone()).await);
        tokio::select! {
            outcome = gateway.write(heaviest_write(), Pace::Bulk), if writes => panic!("{outcome:?}"),
            outcome = gateway.read(Vec::new(), &|_| Ok(())), if !writes => panic!("{:?}", outcome.err()),
            () = async { while congested_bytes(&gateway) < 50_000 { sleep(Duration::from_millis(20)).await } } => {}
        }
    }
}

/// The answer to a ping takes minutes here, since it waits behind the request.
#[tokio::test]
async fn a_gateway_keeps_a_client_whose_bytes_are_moving() {
    let gateway = remote(&narrow_link(serve(&Arc::default()).await.0).await);
    let calls = async {
        tokio::select! {
            outcome = gateway.write(heaviest_write(), Pace::Bulk) => outcome.err(),
            outcome = gateway.read(Vec::new(), &|_| Ok(())) => outcome.err(),
        }
    };
    let outcome = tokio::time::timeout(Duration::from_secs(35), calls).await;
    assert!(outcome.is_err(), "{outcome:?}");
}

#[tokio::test]
async fn a_postponement_lasts_while_the_next_is_held_up_and_ends_with_its_backup() {
    let mirror = Arc::new(Mirror::default());
    let (endpoint, _server) = serve(&mirror).await;
    let postponements = || mirror.postponements.load(SeqCst);
    let far = remote(&narrow_link(endpoint.clone()).await);
    far.postpone(Epoch(7)).await.unwrap();
    tokio::select! {
        biased;
        () = sleep(Duration::from_secs(60)) => panic!("the postponement was forgotten"),
        _ = far.write(heaviest_write(), Pace::Bulk) => panic!("the write has ended"),
        _ = async { sleep(Duration::from_secs(1)).await; drop(far.postpone(Epoch(7)).await); std::future::pending::<()>().await } => {}
        () = async { while postponements() < 4 { sleep(Duration::from_millis(20)).await } } => {}
    }
    drop(far);

    let near = remote(&endpoint);
    near.postpone(Epoch(7)).await.unwrap();
    for _ in 0..20 {
        let before = postponements();
        sleep(Duration::from_secs(4)).await;
        if postponements() == before {
            return;
        }
    }
    panic!("the postponement was never withdrawn");
}

#[tokio::test]
async fn a_connection_that_falls_silent_soon_postpones_nothing() {
    let mirror = Arc::new(Mirror::default());
    let ((gateway, _server), (listener, endpoint)) = (serve(&mirror).await, listen().await);
    let far = remote(&endpoint);
    let postponed = tokio::spawn(async move { far.postpone(Epoch(7)).await.map(|_| far) });
    let (mut client, mut server) = (listener.accept().await.unwrap().0, TcpStream::connect(gateway).await.unwrap());
    // From here on both sockets stay open, and carry nothing.
    let _far = tokio::select! {
        outcome = tokio::io::copy_bidirectional(&mut client, &mut server) => panic!("{outcome:?}"),
        far = postponed => far.unwrap().unwrap(),
    };
    tokio::time::pause();
    sleep(Duration::from_secs(30)).await;
    let so_far = mirror.postponements.load(SeqCst);
    sleep(Duration::from_secs(60)).await;
    assert!(so_far > 5 && mirror.postponements.load(SeqCst) == so_far, "{so_far}");
}

#[tokio::test]
async fn a_backup_that_ends_withdraws_no_postponement_of_another_on_its_connection() {
    let mirror = Arc::new(Mirror { held_postponement: 1, ..Mirror::default() });
    let (endpoint, _server) = serve(&mirror).await;
    let gateway = remote(&endpoint);
    let postponed = async |times| {
        while mirror.postponements.load(SeqCst) < times {
            sleep(Duration::from_millis(20)).await;
        }
    };
    let another_ends = async {
        postponed(1).await;
        gateway.postpone(Epoch(7)).await.unwrap();
        postponed(4).await;
    };
    tokio::select! {
        () = sleep(Duration::from_secs(60)) => panic!("the postponement was withdrawn"),
        outcome = gateway.postpone(Epoch(7)) => panic!("{outcome:?}"),
        () = another_ends => {}
    }
}

#[tokio::test]
async fn a_connection_is_made_in_the_end_though_a_round_trip_takes_seconds() {
    let ((listener, endpoint), (gateway, _server)) = (listen().await, serve(&Arc::default()).await);
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut gateway = TcpStream::connect(&gateway).await.unwrap();
            tokio::spawn(async move {
                sleep(Duration::from_millis(2500)).await;
                tokio::io::copy_bidirectional(&mut client, &mut gateway).await
            });
        }
    });
    let gateway = remote(&endpoint);
    for _ in 0..20 {
        if gateway.hello().await.is_ok() {
            return;
        }
    }
    panic!("every attempt was given up too soon");
}

#[tokio::test]
async fn a_read_is_charged_for_its_reply_before_that_is_fetched() {
    let mirror = Arc::new(Mirror::default());
    mirror.writes_held.send_replace(true);
    let (endpoint, _server) = serve(&mirror).await;
    let remote = remote(&endpoint);
    let mut reads: FuturesUnordered<_> = (0..100).map(|_| remote.read(vec![Address([1; 32])], &|_| Ok(()))).collect();
    tokio::select! {
        first = reads.next() => assert_eq!(first, Some(Err(Error::Overloaded))),
        () = async { while mirror.reads.load(SeqCst) < 100 { sleep(Duration::from_millis(5)).await } } => {
            panic!("900 MiB were being fetched at once");
        }
    }
}

#[tokio::test]
async fn a_read_stays_charged_until_it_ends_though_its_client_has_hung_up() {
    let mirror = Arc::new(Mirror { writes_held: watch::Sender::new(true), ..Mirror::default() });
    let (endpoint, _server) = serve(&mirror).await;
    let remote = remote(&endpoint);
    for begun in 1.. {
        assert!(begun < 100, "900 MiB were being fetched at once");
        tokio::select! {
            refused = remote.read(vec![Address([1; 32])], &|_| Ok(())) => {
                assert_eq!(refused, Err(Error::Overloaded));
                break;
            }
            () = async { while mirror.reads.load(SeqCst) < begun { sleep(Duration::from_millis(5)).await } } => {}
        }
    }
    mirror.writes_held.send_replace(false);
    while remote.read(vec![Address([1; 32])], &|_| Ok(())).await.is_err() {
        sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test]
async fn a_root_request_or_a_command_stays_charged_until_it_ends_though_its_client_has_hung_up() {
    // A connection has 32 MiB for each kind of call.
    for (is_command, most) in [(true, 16), (false, 1024)] {
        let mirror = Arc::new(Mirror { writes_held: watch::Sender::new(true), ..Mirror::default() });
        let (endpoint, _server) = serve(&mirror).await;
        let remote = remote(&endpoint);
        let request =
            RootRequest::new(RequestId([1; 16]), Epoch(1), "key".parse().unwrap(), Deletion::Only(Version(1)));
        let call = async || match is_command {
            true => remote.execute(AdminCommand::Scrub).await.map(drop),
            false => remote.commit(Vec::new(), request.clone(), &|| true).await.map(drop),
        };
        let until_begun = async |count| {
            while mirror.changes.load(SeqCst) < count {
                tokio::task::yield_now().await;
            }
        };
        for begun in 1..=most {
            tokio::select! {
                ended = call() => panic!("{ended:?}"),
                () = until_begun(begun) => {}
            }
        }
        tokio::select! {
            ended = call() => panic!("{ended:?}"),
            () = until_begun(most + 1) => panic!("more calls are at work than are charged for"),
            () = sleep(Duration::from_millis(500)) => {}
        }
        mirror.writes_held.send_replace(false);
        call().await.unwrap();
    }
}

#[tokio::test]
async fn a_root_request_learns_that_its_client_has_hung_up() {
    let mirror = Arc::new(Mirror::default());
    let (endpoint, _server) = serve(&mirror).await;
    let (remote, request) = (
        remote(&endpoint),
        RootRequest::new(RequestId([1; 16]), Epoch(1), "k".parse().unwrap(), Deletion::Only(Version(1))),
    );
    remote.commit(Vec::new(), request.clone(), &|| true).await.unwrap();
    assert_eq!(mirror.unawaited.load(SeqCst), 0);

    let until = async |counter: &AtomicUsize, count| {
        while counter.load(SeqCst) < count {
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        ended = remote.commit(Vec::new(), RootRequest { id: ENDLESS, ..request }, &|| true) => panic!("{ended:?}"),
        () = until(&mirror.changes, 2) => {}
    }
    tokio::time::timeout(Duration::from_secs(120), until(&mirror.unawaited, 1)).await.unwrap();
}

#[tokio::test]
async fn a_gateway_that_dies_is_not_blamed_on_tls() {
    let folder = tempfile::tempdir().unwrap();
    let authority = Authority::create(&folder.path().join("grid")).unwrap();
    authority.issue("n1", &[], Subject::Member, &folder.path().join("n1")).unwrap();
    let acceptor =
        Acceptor(Some(Credentials::load(&folder.path().join("n1")).unwrap().server_config(&["h2"]).unwrap()));
    let connector = Connector(Some(client_config(authority.certificate(), &["h2"]).unwrap()));
    let credentials = ClientCredentials::new(connector, &"id.secret".parse().unwrap());

    for dies_in_handshake in [true, false] {
        let (listener, endpoint) = listen().await;
        let gateway = Remote::new(&endpoint, &credentials, Arc::default()).unwrap();
        let die = async {
            let mut socket = listener.accept().await.unwrap().0;
            if !dies_in_handshake {
                let mut calls = h2::server::handshake(acceptor.accept(&mut socket).await.unwrap()).await.unwrap();
                calls.accept().await.unwrap().unwrap();
            }
            // Closing a socket that has unread bytes would reset it, which is another error.
            socket.shutdown().await.unwrap();
            socket
        };
        let (outcome, _socket) = tokio::join!(gateway.hello(), die);
        let said = outcome.unwrap_err().to_string();
        assert!(said.ends_with(&format!("{endpoint}: it closed the connection")), "{said}");
    }
}
