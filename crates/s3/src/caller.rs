//! Authentication and authorization. A token's id and secret serve as S3's access key and secret key, and the endpoint
//! calls the grid as that token.

use std::{
    collections::BTreeMap,
    ops::Deref,
    sync::{Arc, OnceLock, atomic::AtomicU8},
    time::Duration,
};

use async_trait::async_trait;
use futures::stream;
use gridvault_api::{AdminCommand, AdminReply, Grant, Key, RESERVED_KEYS, Retention, Role, Serial, Token, TokenKey};
use gridvault_block::Domain;
use gridvault_client::Client;
use hyper::{
    HeaderMap,
    header::{CONTENT_LENGTH, HeaderValue, TRANSFER_ENCODING},
};
use parking_lot::Mutex;
use s3s::{
    S3Result,
    access::{S3Access, S3AccessContext},
    auth::{S3Auth, SecretKey},
    dto::Owner,
    s3_error,
};
use tokio::time::Instant;

use crate::{
    Connect, MAX_XML_BYTES,
    errors::InS3Terms,
    http::{Head, Permit, Sent, SharedBody, Verified, check_document, check_head},
    memory::{Memory, RequestMemory},
    record::Record,
    revocation::Watcher,
};

/// The most idle tokens whose connections are kept.
const MAX_IDLE: usize = 256;
/// Clients for each token. A client sticks to one gateway, so several spread a busy token's load.
const LANES: usize = 4;
/// The memory reserved for a request that is not streamed: enough for a page of a listing, or a small XML body.
const REQUEST_BYTES: u64 = 1 << 20;
/// The memory reserved for each byte of an XML body. A reply may repeat it, and escaping makes a quote six bytes.
const PER_DOCUMENT_BYTE: u64 = 6;

/// The sender of one request.
pub struct Caller {
    lane: Arc<Lane>,
    /// The earliest moment at which it may have sent that.
    pub sent: Instant,
    pub grid_level: Arc<AtomicU8>,
}

impl Deref for Caller {
    type Target = Lane;

    fn deref(&self) -> &Lane {
        &self.lane
    }
}

/// A token, with its clients of the grid. They all carry the token's grid, serial number and domain,
/// so they work in no other grid, and stop working when it is revoked.
pub struct Lane {
    pub grant: Grant,
    /// The client for objects. The grid limits it to the token's role and prefix, whatever the endpoint does.
    pub client: Client,
    /// The client for writing a version under a legal hold, which exceeds any lock limit. Use it only after
    /// [`Self::may_lock_for`].
    pub legal_hold_client: Client,
    /// The client for the endpoint's own records, under reserved keys. Use it only after [`Self::may`].
    pub records_client: Client,
    /// The client, with an administrator's role, that amends tags and holds. Use it only after [`Self::may`].
    pub amend_client: Client,
    /// The client that sees all keys of the domain. Use it only to learn whether a bucket exists.
    pub domain_client: Client,
    pub memory: Memory,
    watcher: Arc<Watcher>,
    connect: ConnectAs,
}

/// Makes a client of the grid with a token for the grant.
type ConnectAs = Arc<dyn Fn(&Grant) -> Client + Send + Sync>;

impl Lane {
    fn new(grant: &Grant, connect: &ConnectAs, memory: Memory, watcher: Arc<Watcher>) -> Self {
        let client = |role, prefix: &str| connect(&Grant { role, prefix: prefix.into(), ..grant.clone() });
        // Cap the role: an administrator would also see other domains' objects, and apply its own buckets' settings to
        // them.
        let role = grant.role.min(Role::Write);
        Self {
            client: client(role, &grant.prefix),
            legal_hold_client: connect(&Grant { role, longest_lock: None, ..grant.clone() }),
            records_client: client(Role::Write, RESERVED_KEYS),
            amend_client: client(Role::Admin, ""),
            domain_client: client(Role::Read, ""),
            grant: grant.clone(),
            memory,
            watcher,
            connect: connect.clone(),
        }
    }

    /// A client whose root requests share their ids with those of another token. Use it only to cancel one.
    pub fn client_with_the_ids_of(&self, serial: Serial) -> Client {
        (self.connect)(&Grant { serial, role: Role::Write, ..self.grant.clone() })
    }

    /// Checks that the token has `role` for `key`, which may also be a prefix.
    pub fn may(&self, role: Role, key: &str) -> S3Result<()> {
        let allowed = self.grant.require(role, "do that").and_then(|()| self.grant.may_name(key));
        allowed.map_err(|why| s3_error!(AccessDenied, "{why}"))
    }

    /// Checks that the token may set a retention of this length, in either mode.
    pub fn may_lock_for(&self, length_ms: u64) -> S3Result<()> {
        self.grant.may_lock_for(Duration::from_millis(length_ms)).map_err(|why| s3_error!(AccessDenied, "{why}"))
    }

    /// For how long the domain locks every new version, if it does.
    pub async fn lock_of_domain(&self) -> S3Result<Option<Duration>> {
        let AdminReply::Domains(domains) = self.domain_client.execute(AdminCommand::ListDomains).await.s3()? else {
            return Err(s3_error!(InternalError));
        };
        Ok(domains.values().find(|it| it.number == self.grant.domain).and_then(|it| it.settings.lock_for))
    }

    pub fn may_see_bucket(&self, bucket: &str) -> S3Result<()> {
        self.may(Role::Read, &self.narrowed(format!("{bucket}/")))
    }

    /// Narrows `prefix` to the token's own prefix, if that lies within it.
    pub fn narrowed(&self, prefix: String) -> String {
        if self.grant.prefix.starts_with(&prefix) { self.grant.prefix.clone() } else { prefix }
    }

    /// The owner that replies name. All that a token can see belongs to its domain.
    pub fn owner(&self) -> Owner {
        Owner { id: Some(format!("{:064x}", self.grant.domain.0)), display_name: Some(self.grant.name.clone()) }
    }

    fn check_expected_owner(&self, headers: &HeaderMap) -> S3Result<()> {
        let names = ["x-amz-expected-bucket-owner", "x-amz-source-expected-bucket-owner"];
        let is_owner = |expected: &HeaderValue| self.owner().id.is_some_and(|id| *expected == id);
        match names.into_iter().filter_map(|name| headers.get(name)).all(is_owner) {
            true => Ok(()),
            false => Err(s3_error!(AccessDenied, "the bucket's owner is not the expected one")),
        }
    }

    /// Waits for a body that may trickle for hours, but not after its token has been revoked.
    pub async fn until_revoked<T>(&self, reading: impl Future<Output = S3Result<T>>) -> S3Result<T> {
        let watch = self.watcher.watch(&self.records_client);
        tokio::select! {
            biased;
            read = reading => read,
            denied = watch.until_refused() => Err(denied),
        }
    }

    /// Reserves what a request needs for its body, its work and its reply. Streamed operations and copies have no
    /// document and only a short reply, and reserve when they know the size of their data.
    async fn reserve_for(&self, operation: &str, headers: &HeaderMap, memory: &RequestMemory) -> S3Result<()> {
        let length = headers.get(CONTENT_LENGTH).and_then(|length| length.to_str().ok()?.parse().ok());
        let length = if headers.contains_key(TRANSFER_ENCODING) { u64::MAX } else { length.unwrap_or(0) };
        let bytes = REQUEST_BYTES + PER_DOCUMENT_BYTE * length.min(MAX_XML_BYTES as u64);
        memory.hold(match operation {
            "GetObject" | "HeadObject" | "PutObject" | "UploadPart" | "CopyObject" | "UploadPartCopy" => return Ok(()),
            "CompleteMultipartUpload" => self.memory.reserve_with_transfer(u64::MAX, bytes).await?,
            _ => self.memory.reserve(bytes).await?,
        });
        Ok(())
    }

    /// A retention that stores `record` as the metadata of a root with no data.
    pub async fn record_retention(&self, key: &Key, record: &(impl Record + Sync)) -> S3Result<Retention> {
        let (metadata, receipt) = (record.encode()?, self.records_client.store(key, stream::empty()).await.s3()?);
        Ok(Retention { metadata, ..Retention::of(receipt) })
    }
}

pub struct Secrets(pub TokenKey);

#[async_trait]
impl S3Auth for Secrets {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        Token::stated_grant(access_key).map_err(|_| s3_error!(InvalidAccessKeyId, "that is not a token's id"))?;
        Ok(self.0.secret_of(access_key).expose().into())
    }
}

/// Gives each signed request its [`Caller`].
pub struct Callers {
    key: TokenKey,
    connect: Arc<Connect>,
    grid: Arc<OnceLock<u64>>,
    grid_level: Arc<AtomicU8>,
    memory: Memory,
    by_access_key: Mutex<BTreeMap<String, Vec<Arc<Lane>>>>,
}

impl Callers {
    pub fn new(
        key: TokenKey,
        connect: Connect,
        grid: Arc<OnceLock<u64>>,
        grid_level: Arc<AtomicU8>,
        memory: Memory,
    ) -> Self {
        Self { key, connect: connect.into(), grid, grid_level, memory, by_access_key: Mutex::default() }
    }

    fn connect_to(&self, grid: Option<u64>) -> ConnectAs {
        let (key, connect) = (self.key.clone(), self.connect.clone());
        Arc::new(move |grant| connect(grid.map_or_else(|| key.sign(grant), |grid| key.sign_for(grid, grant))))
    }

    /// Makes the callers as which the endpoint applies a domain's lifecycle rules.
    pub fn for_retention(&self) -> impl Fn(Domain) -> Caller + Send + Sync + use<> {
        let (key, connect, grid, memory) =
            (self.key.clone(), self.connect.clone(), self.grid.clone(), self.memory.clone());
        let own =
            Self { key, connect, grid, grid_level: self.grid_level.clone(), memory, by_access_key: Mutex::default() };
        move |domain| {
            let connect = own.connect_to(own.grid.get().copied());
            let lane = Lane::new(&Grant::retention(domain), &connect, own.memory.for_another_token(), Arc::default());
            Caller { lane: lane.into(), sent: Instant::now(), grid_level: own.grid_level.clone() }
        }
    }

    /// Returns the token's lane that has the fewest requests in progress.
    fn lane(&self, access_key: &str) -> S3Result<Arc<Lane>> {
        let (grant, grid) = Token::decode(access_key).map_err(|_| s3_error!(InvalidAccessKeyId))?;
        // The grid would refuse it too, but only as a gateway that is down does. A retry may reach another endpoint.
        if grid.zip(self.grid.get()).is_some_and(|(named, own)| named != *own) {
            return Err(s3_error!(ServiceUnavailable, "this endpoint serves another grid than the token's"));
        }
        let mut callers = self.by_access_key.lock();
        if let Some(lane) = callers.get(access_key).into_iter().flatten().min_by_key(|lane| Arc::strong_count(lane)) {
            return Ok(lane.clone());
        }
        let is_idle = |lanes: &Vec<Arc<Lane>>| lanes.iter().all(|lane| Arc::strong_count(lane) == 1);
        if callers.len() >= MAX_IDLE && callers.values().filter(|lanes| is_idle(lanes)).count() >= MAX_IDLE {
            callers.retain(|_, lanes| !is_idle(lanes) || rand::random());
        }
        let connect = self.connect_to(grid);
        let (memory, watcher) = (self.memory.for_another_token(), Arc::<Watcher>::default());
        let lanes = [(); LANES].map(|()| Arc::new(Lane::new(&grant, &connect, memory.clone(), watcher.clone())));
        Ok(callers.entry(access_key.to_owned()).or_insert(lanes.into())[0].clone())
    }
}

#[async_trait]
impl S3Access for Callers {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let (head, sent): (Arc<Head>, Arc<Verified>) = (extension(request)?, extension(request)?);
        let operation = &*request.s3_op().name().to_owned();
        let body_kind = check_head(operation, &head, &sent.headers)?;
        let (lane, grid_level) = (self.lane(&sent.access_key)?, self.grid_level.clone());
        let caller = Arc::new(Caller { lane, sent: extension::<Sent>(request)?.0, grid_level });
        caller.grant.require(Role::Read, "use S3").map_err(|why| s3_error!(AccessDenied, "{why}"))?;
        caller.check_expected_owner(&sent.headers)?;

        // Until the grid has accepted the token, the request gets no connection, no memory and none of its body.
        let watch = caller.watcher.watch(&caller.records_client);
        watch.check().await?;
        extension::<Arc<Permit>>(request)?.take(caller.grant.serial, &watch)?;
        let (memory, body): (RequestMemory, SharedBody) = (extension(request)?, extension(request)?);
        caller.until_revoked(caller.reserve_for(operation, &sent.headers, &memory)).await?;
        body.accept();
        request.extensions_mut().insert(caller.clone());
        caller.until_revoked(check_document(operation, body_kind, &sent.headers, &body)).await
    }
}

/// Something that the HTTP server has attached to the request.
fn extension<T: Clone + Send + Sync + 'static>(request: &mut S3AccessContext<'_>) -> S3Result<T> {
    request.extensions_mut().get().cloned().ok_or_else(|| s3_error!(InternalError))
}
