//! The public port: any bytes as a request to the real server, and as a reply to the real client, over loopback.

use std::{
    convert::Infallible,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use gridvault_api::{AdminApi, AdminCommand, BlockApi, ListRequest, QueryIntent, RequestId, RootRequest, Status};
use gridvault_block::{Address, Block, Domain, Epoch, ReceiptKey, Subtree};
use gridvault_grpc::{Remote, proto};
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::{
    HeaderMap, Request, Response,
    body::{Frame, Incoming},
    client::conn::http2::{SendRequest, handshake},
    server::conn::http2::Builder,
    service::service_fn,
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use prost::Message;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Runtime,
};

use crate::canned::Canned;

const METHODS: [&str; 14] = [
    "Blocks/Hello",
    "Blocks/Query",
    "Blocks/Write",
    "Blocks/Renew",
    "Blocks/Postpone",
    "Blocks/Read",
    "Blocks/WriteRoot",
    "Blocks/Commit",
    "Blocks/LookUp",
    "Blocks/List",
    "Operator/Status",
    "Operator/Execute",
    "Blocks/Bases",
    "Blocks/Derive",
];

struct Ends {
    runtime: Runtime,
    to_server: SendRequest<Full<Bytes>>,
    client: Remote,
}

/// What the client is told next: a body, and a gRPC code.
static REPLY: Mutex<(Bytes, u8)> = Mutex::new((Bytes::new(), 0));

static ENDS: LazyLock<Ends> = LazyLock::new(|| {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (to_server, client) = runtime.block_on(async {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        socket.set_nodelay(true).unwrap();
        tokio::spawn(gridvault_grpc::serve(
            listener,
            Arc::new(gridvault_api::OpenGate(Arc::new(Canned::default()))),
            Default::default(),
        ));
        let (to_server, connection) = handshake(TokioExecutor::new(), TokioIo::new(socket)).await.unwrap();
        tokio::spawn(connection);

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client =
            Remote::new(&listener.local_addr().unwrap().to_string(), &Default::default(), Arc::default()).unwrap();
        tokio::spawn(pose_as_gateway(listener));
        (to_server, client)
    });
    Ends { runtime, to_server, client }
});

async fn pose_as_gateway(listener: TcpListener) {
    let answer = async |request: Request<Incoming>| {
        if request.uri().path().ends_with("/Pulse") {
            let beat = async |()| {
                tokio::time::sleep(Duration::from_millis(400)).await;
                Some((Ok(Frame::data(Bytes::from_static(&[0; 5]))), ()))
            };
            return Ok(Response::new(StreamBody::new(futures::stream::unfold((), beat)).boxed_unsync()));
        }
        _ = request.collect().await;
        let (body, code) = REPLY.lock().clone();
        let trailers = HeaderMap::from_iter([("grpc-status".parse().unwrap(), u16::from(code).into())]);
        Ok::<_, Infallible>(Response::new(
            Full::new(body).with_trailers(std::future::ready(Some(Ok(trailers)))).boxed_unsync(),
        ))
    };
    while let Ok((socket, _)) = listener.accept().await {
        socket.set_nodelay(true).unwrap();
        tokio::spawn(Builder::new(TokioExecutor::new()).serve_connection(TokioIo::new(socket), service_fn(answer)));
    }
}

pub fn run(input: &[u8]) {
    let [method, manner, message @ ..] = input else { return };
    // With an odd manner, the input brings the message's header too.
    let header = [&[0][..], &(message.len() as u32).to_be_bytes()].concat();
    let body = Bytes::from([if manner % 2 == 0 { &header[..] } else { &[] }, message].concat());
    let (method, Ends { runtime, to_server, client }) = (usize::from(*method) % METHODS.len(), &*ENDS);
    *REPLY.lock() = (body.clone(), manner / 8);
    runtime.block_on(async {
        let request = Request::post(format!("http://gateway/gridvault.v1.{}", METHODS[method]));
        let request = request.header("content-type", "application/grpc").body(Full::new(body)).unwrap();
        let reply = to_server.clone().send_request(request).await.expect("a bad request costs only itself");
        _ = reply.collect().await;

        let (addresses, key) = (vec![Address([0; 32])], "key".parse().unwrap());
        match method {
            0 => drop(client.hello().await),
            1 if manner & 2 != 0 => drop(client.query(addresses, QueryIntent::Announce).await),
            1 => drop(client.query(addresses, QueryIntent::Find).await),
            2 => drop(client.write(Vec::new(), gridvault_api::Pace::Bulk).await),
            3 => drop(client.renew(Vec::new()).await),
            4 => drop(client.postpone(Epoch::FIRST).await),
            5 => drop(client.read(addresses, &|_| Ok(())).await),
            6 => {
                let request = RootRequest::new(
                    RequestId([0; 16]),
                    Epoch::FIRST,
                    key,
                    gridvault_api::Deletion::Only(Default::default()),
                );
                drop(client.commit(Vec::new(), request, &|| true).await);
            }
            7 => drop(client.look_up(key, None).await),
            8 => drop(client.list(ListRequest::default()).await),
            9 => drop(client.status().await),
            10 => drop(client.execute(AdminCommand::Scrub).await),
            11 => drop(client.bases(key).await),
            _ => {
                let subtree = Subtree::leaf(1);
                let receipt = ReceiptKey([0; 32]).sign(addresses[0], Domain::SHARED, subtree, Epoch::FIRST);
                drop(client.derive(receipt, vec![Block { children: vec![receipt.child()], data: Bytes::new() }]).await);
            }
        }
    });
}

pub fn seeds() -> Vec<Vec<u8>> {
    use proto::*;
    let (address, short, key) = (Bytes::from(vec![7; 32]), Bytes::from(vec![9; 16]), String::from("key"));
    let receipt =
        Receipt { address: address.clone(), domain: 1, height: 1, subtree_bytes: 1, epoch: 1, mac: short.clone() };
    let compressed = Some(Compressed { codec: 1, data_bytes: 16, payload: short.clone() });
    let (addresses, receipts) = (vec![address.clone()], vec![receipt.clone()]);
    let block = NewBlock { address: address.clone(), children: receipts.clone(), compressed: compressed.clone() };
    let root = Root {
        key: key.clone(),
        version: 1,
        address,
        subtree_bytes: 1,
        time_ms: 1,
        metadata: short.clone(),
        salt: vec![1; 16].into(),
        ..Root::default()
    };
    let facts = Some(Facts { kind: 1, leading_mark_bytes: 1, trailing_mark_bytes: 1, ..Facts::default() });
    let began = Some(TimeReply { time_ms: 1, mac: short.clone(), ..Default::default() });
    let retain =
        Some(Retention { receipt: Some(receipt.clone()), facts, metadata: short.clone(), began, ..Default::default() });
    let delete = Some(write_root_request::Delete::Only(1));
    let after = Some(list_request::After { key: key.clone(), version: 1, domain: Some(0) });
    let document = |json: &str| Document { json: json.into() }.encode_to_vec();
    let status = Status { nodes: vec![Default::default()], supernodes: vec![Default::default()], ..Default::default() };
    let children = vec![Child { address: addresses[0].clone(), height: 0, subtree_bytes: 4 }];
    let blocks = vec![proto::Block { children: children.clone(), data: short.clone() }];
    let messages = [
        (12, DeriveRequest { blocks, receipt: Some(receipt.clone()) }.encode_to_vec()),
        (12, DeriveReply { macs: short.clone(), declined: false }.encode_to_vec()),
        (
            0,
            HelloReply {
                requires_secret: false,
                domain: 1,
                salt: vec![1; 16].into(),
                placement: 1,
                other_salts: vec![vec![2; 16].into()],
                grid: 7,
                loss_suspected: false,
                lacks_lists: false,
                slow_gateways: Vec::new(),
                gateway: String::new(),
                abandoned: Vec::new(),
                down: Vec::new(),
                epoch: 1,
                gateways: vec!["a:1".into()],
            }
            .encode_to_vec(),
        ),
        (1, QueryRequest { addresses: addresses.clone(), will_write: true, is_probe: false }.encode_to_vec()),
        (
            1,
            QueryReply {
                answers: vec![query_reply::Answer { receipt: Some(receipt), expected: false, stalled: false }],
            }
            .encode_to_vec(),
        ),
        (2, WriteRequest { blocks: vec![block], bulk: true }.encode_to_vec()),
        (3, RenewRequest { receipts }.encode_to_vec()),
        (4, PostponeRequest { oldest: 1, span: 1 }.encode_to_vec()),
        (5, ReadReply { blocks: vec![StoredBlock { children: children.clone(), compressed }] }.encode_to_vec()),
        (
            6,
            WriteRootRequest { id: short, epoch: 1, key: key.clone(), retain, delete, ..Default::default() }
                .encode_to_vec(),
        ),
        (
            10,
            document(
                r#"{"create_token": {"request": 1, "name": "t", "role": "write", "longest_lock": {"secs": 1, "nanos": 1}}}"#,
            ),
        ),
        (10, document(r#"{"read_log": {"after": {"time_ms": 1, "nonce": 1}}}"#)),
        (10, document(r#"{"token": "AEAAK.00"}"#)),
        (7, root.encode_to_vec()),
        (8, ListRequest { prefix: key, all_versions: true, after, limit: 1, ..Default::default() }.encode_to_vec()),
        (8, ListReply { roots: vec![root], more: true, ..Default::default() }.encode_to_vec()),
        (9, document(&serde_json::to_string(&status).unwrap())),
        (10, document(r#"{"preview": {"add": 1, "drain": ["n"]}}"#)),
        (10, document(r#"{"collected": {"epoch": 1}}"#)),
    ];
    messages.map(|(method, message)| [vec![method, 0], message].concat()).into()
}
