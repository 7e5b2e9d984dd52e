//! The S3 port: any request, properly signed, to the real endpoint, over a grid whose roots have any metadata.
//!
//! The parts of an input are the method and the path, the query, the headers, the body, and that metadata.

use std::{
    net::SocketAddr,
    sync::{Arc, LazyLock},
    time::{Duration, SystemTime},
};

use async_trait::async_trait;
use bytes::Bytes;
use gridvault_api::*;
use gridvault_block::{Address, Block, Compressed, Domain, Epoch, Receipt, ReceiptKey, Subtree};
use gridvault_client::{Client, Options};
use gridvault_os::OsHost;
use hmac::{Hmac, KeyInit, Mac};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::Runtime,
};

use crate::input::{join, split};

const KEY: TokenKey = TokenKey([1; 32]);
const DATA: &[u8] = b"every object's data";
static METADATA: Mutex<Bytes> = Mutex::new(Bytes::new());

static ENDPOINT: LazyLock<(Runtime, SocketAddr)> = LazyLock::new(|| {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let address = runtime.block_on(async {
        let (host, listener) = (OsHost::current(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let client = Client::new(host, vec!["any".into()], |_| Ok(Arc::new(Agreeable)), Options::default());
        let endpoint = gridvault_s3::Endpoint {
            certified_names: Default::default(),
            token_key: KEY,
            connect: Box::new(move |_| client.clone()),
            grid: Default::default(),
            grid_level: Arc::new(gridvault_api::Level::NEWEST.0.into()),
            tls: Default::default(),
            memory_bytes: 1 << 30,
            abandon_after: Duration::MAX,
            dns_name: Some("s3".into()),
        };
        let address = listener.local_addr().unwrap();
        tokio::spawn(endpoint.serve(listener));
        address
    });
    (runtime, address)
});

pub fn run(input: &[u8]) {
    let [line, query, headers, body, metadata] = split(input)[..] else { return };
    *METADATA.lock() = Bytes::copy_from_slice(metadata);
    let [line, query, headers] = [line, query, headers].map(String::from_utf8_lossy);
    let request = [signed(&line, &query, &headers, body.len()).as_bytes(), body].concat();
    let (runtime, address) = &*ENDPOINT;
    runtime.block_on(async {
        let mut socket = TcpStream::connect(address).await.unwrap();
        socket.set_zero_linger().unwrap();
        if socket.write_all(&request).await.is_ok() {
            // A request that promises more than it has is rightly waited for.
            _ = tokio::time::timeout(Duration::from_millis(200), socket.read_to_end(&mut Vec::new())).await;
        }
    });
}

/// The signature is right if the path and the query are already in their canonical form.
fn signed(line: &str, query: &str, headers: &str, body_bytes: usize) -> String {
    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    let time = humantime::format_rfc3339_seconds(SystemTime::now()).to_string().replace(['-', ':'], "");
    let (Token { id, secret }, scope) = (KEY.sign(&Grant::founder()), format!("{}/r/s3/aws4_request", &time[..8]));
    let usual =
        format!("host:h\nx-amz-date:{time}\nx-amz-content-sha256:UNSIGNED-PAYLOAD\ncontent-length:{body_bytes}");
    let headers: std::collections::BTreeMap<_, _> =
        usual.lines().chain(headers.lines()).filter_map(|header| header.split_once(':')).collect();
    let names = headers.keys().copied().collect::<Vec<_>>().join(";");
    let listed: String = headers.iter().map(|(name, value)| format!("{name}:{value}\n")).collect();
    let canonical = [&line.replacen(' ', "\n", 1), query, &listed, &names, headers["x-amz-content-sha256"]].join("\n");
    let text = format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{}", hex(&Sha256::digest(canonical)));
    let sign = |key: Vec<u8>, text: &str| {
        Hmac::<Sha256>::new_from_slice(&key).unwrap().chain_update(text).finalize().into_bytes().to_vec()
    };
    let signature = hex(&scope.split('/').chain([&*text]).fold(format!("AWS4{}", secret.expose()).into(), sign));
    let authorization =
        format!("AWS4-HMAC-SHA256 Credential={id}/{scope}, SignedHeaders={names}, Signature={signature}");
    format!("{line}?{query} HTTP/1.1\n{listed}connection:close\nauthorization:{authorization}\n\n")
        .replace('\n', "\r\n")
}

/// Has every key, and takes every change.
struct Agreeable;

fn root(key: Key) -> Root {
    let metadata = match key.as_str().split('/').nth(2).filter(|_| key.is_reserved()) {
        Some("buckets") => Bytes::from_static(b"gvb\x01\0\x01\x01\0"),
        Some("parts") => [&b"gvp\x01"[..], &[0; 17]].concat().into(),
        _ => METADATA.lock().clone(),
    };
    let (domain, bytes, token) = (Domain::SHARED, DATA.len() as u64, Serial(0));
    let (version, address) = (Version(1), Address::of(Default::default(), &[], DATA));
    let (facts, metadata) = gridvault_api::marks::unmark(metadata);
    Root { version, address, bytes, time_ms: u64::MAX, facts, metadata, domain, token, ..Root::blank(key) }
}

#[async_trait]
impl BlockApi for Agreeable {
    gridvault_api::plain_calls! {
        admit, admit_read, reads_are_moving, check, bases,
        take_leader_calls, link_counts
    }

    async fn hello(&self) -> Result<GridInfo> {
        Ok(GridInfo {
            requires_secret: false,
            domain: Domain::SHARED,
            grid: 7,
            other_salts: Vec::new(),
            salt: Default::default(),
            placement: Default::default(),
            loss_suspected: false,
            lacks_lists: false,
            slow_gateways: Vec::new(),
            gateway: String::new(),
            abandoned: Vec::new(),
            down: Vec::new(),
            epoch: Epoch::FIRST,
            gateways: Vec::new(),
        })
    }

    async fn query(&self, addresses: Vec<Address>, _: QueryIntent) -> Result<Vec<Answer>> {
        let sign = |address| ReceiptKey([0; 32]).sign(address, Domain::SHARED, Subtree::leaf(0), Epoch::FIRST);
        Ok(addresses.into_iter().map(sign).map(Answer::Stored).collect())
    }

    async fn write(&self, _: Vec<NewBlock>, _: Pace) -> Result<Vec<Receipt>> {
        unreachable!("every block is a hit")
    }

    async fn renew(&self, receipts: Vec<Receipt>) -> Result<Vec<Receipt>> {
        Ok(receipts)
    }

    async fn derive(&self, _: Receipt, _: Vec<Block>) -> Result<Option<Vec<Receipt>>> {
        Ok(None)
    }

    async fn postpone(&self, oldest: Epoch) -> Result<Epoch> {
        Ok(oldest)
    }

    async fn read(&self, addresses: Vec<Address>, _: Reserve<'_>) -> Result<Vec<StoredBlock>> {
        Ok(vec![StoredBlock { children: Vec::new(), compressed: Compressed::raw(DATA.into()) }; addresses.len()])
    }

    async fn commit(&self, blocks: Vec<NewBlock>, mut request: RootRequest, _: IsAwaited<'_>) -> Result<Option<Root>> {
        gridvault_api::write_carried(self, blocks, &mut request).await?;
        Ok(Some(root(request.key)))
    }

    async fn ticket(&self, _: Key) -> Result<gridvault_api::RootTicket> {
        Ok(gridvault_api::RootTicket(0))
    }

    async fn void_tickets(&self) -> Result<()> {
        Ok(())
    }

    async fn time(&self, _: Key) -> Result<gridvault_api::GridTime> {
        Ok(Default::default())
    }

    async fn look_up(&self, key: Key, _: Option<Version>) -> Result<Root> {
        Ok(root(key))
    }

    async fn list(&self, request: ListRequest) -> Result<Listing> {
        let keys = ["00001", "a/b", "ü"].into_iter().filter_map(|rest| (request.prefix.clone() + rest).parse().ok());
        let is_due = |key: &Key| request.after.as_ref().is_none_or(|(after, _)| key > after);
        Ok(Listing { roots: keys.filter(is_due).map(root).collect(), ..Listing::default() })
    }
}

#[async_trait]
impl AdminApi for Agreeable {
    async fn status(&self) -> Result<Status> {
        unreachable!("the endpoint does not ask")
    }

    async fn execute(&self, _: AdminCommand) -> Result<AdminReply> {
        unreachable!("the endpoint gives none")
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let object = [&b"gvo\x01"[..], &[0; 19], b"\x01\0\x04abcd\0\x01\x07expires\x01x\0\x01\x02\x09\0"].concat();
    let upload = [&b"gvu\x01"[..], &object[4..], &[0; 4]].concat();
    let (id, part) = (format!("uploadId={:032}", 0), format!("partNumber=1&uploadId={:032}", 0));
    let parts = format!(
        "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>\"{:032}\"</ETag></Part></CompleteMultipartUpload>",
        0
    );
    let lock = "x-amz-object-lock-mode:GOVERNANCE\nx-amz-object-lock-retain-until-date:2999-01-01T00:00:00Z";
    let trailer = "x-amz-content-sha256:STREAMING-UNSIGNED-PAYLOAD-TRAILER\nx-amz-decoded-content-length:4\nx-amz-trailer:x-amz-checksum-crc32";
    let retention =
        "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>2999-01-01T00:00:00Z</RetainUntilDate></Retention>";
    let lifecycle = "<LifecycleConfiguration><Rule><ID>r</ID><Filter><Prefix>a</Prefix></Filter><Status>Enabled</Status>\
        <Expiration><Days>30</Days></Expiration><NoncurrentVersionExpiration><NoncurrentDays>7</NoncurrentDays>\
        <NewerNoncurrentVersions>2</NewerNoncurrentVersions></NoncurrentVersionExpiration></Rule></LifecycleConfiguration>";
    let requests = [
        ("PUT /bkt", "lifecycle=", "", lifecycle),
        ("GET /bkt", "lifecycle=", "", ""),
        ("DELETE /bkt", "lifecycle=", "", ""),
        ("GET /", "max-buckets=1", "", ""),
        ("GET /bkt", "delimiter=%2F&encoding-type=url&list-type=2&max-keys=2&prefix=a&start-after=a", "", ""),
        ("GET /bkt", "key-marker=a%2Fb&max-keys=1&version-id-marker=null&versions=", "", ""),
        ("GET /bkt", "key-marker=a&upload-id-marker=0&uploads=", "", ""),
        ("POST /bkt", "delete=", "", "<Delete><Object><Key>a</Key><VersionId>1</VersionId></Object></Delete>"),
        ("GET /bkt/a", "", "range:bytes=1-5\nif-modified-since:Mon, 04 Jan 2027 00:00:00 GMT", ""),
        ("GET /bkt/a", "partNumber=2&response-expires=Mon%2C%2004%20Jan%202027%2000%3A00%3A00%20GMT", "", ""),
        ("HEAD /a", "versionId=1", "host:bkt.s3\nx-amz-checksum-mode:ENABLED", ""),
        ("PUT /bkt/a", "", &format!("{lock}\nx-amz-tagging:a=b\nif-match:*"), "text"),
        ("PUT /bkt/a", "", trailer, "4\r\ntext\r\n0\r\nx-amz-checksum-crc32:O4unxw==\r\n\r\n"),
        ("PUT /bkt/a", "", "x-amz-copy-source:bkt/b?versionId=1\nx-amz-checksum-algorithm:SHA1", ""),
        ("PUT /bkt/a", "retention=", "", retention),
        ("DELETE /bkt/a", "", "", ""),
        ("POST /bkt/a", "uploads=", "x-amz-checksum-algorithm:CRC32\nx-amz-checksum-type:FULL_OBJECT", ""),
        ("PUT /bkt/a", &part, "x-amz-copy-source:bkt/b\nx-amz-copy-source-range:bytes=1-5", ""),
        ("GET /bkt/a", &id, "", ""),
        ("POST /bkt/a", &id, "", &parts),
    ];
    let seed = |(line, query, headers, body): (&str, &str, &str, &str)| {
        let metadata = if query.contains("uploadId") { &upload } else { &object };
        join([line.as_bytes(), query.as_bytes(), headers.as_bytes(), body.as_bytes(), metadata].map(Vec::from))
    };
    requests.map(seed).into()
}
