//! The registry in etcd. Each registry key is an etcd key, and its revision is etcd's `mod_revision`.
//!
//! The map of a very large grid is more than etcd takes in one request. So the key holds only the first MiB of a value,
//! and the rest lies in *parts*, which are named for the value's hash. A swap writes its parts first. Then one
//! transaction changes the key, records the parts' name beside it, and deletes all other parts. Each of those steps
//! takes effect only if the key still has the expected revision, so no rival can have deleted a part in between.
//!
//! etcd keeps every old value until it is compacted, and refuses all writes once they fill its quota. Its own compaction
//! goes by time, in which a large grid may write any amount. So whoever writes also compacts, by the bytes written.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use gridvault_platform::{Registry, RegistryError, Revision};
use gridvault_tls::Connector;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tonic::{
    Request, Response, Status,
    metadata::MetadataValue,
    transport::{Channel, Endpoint, Uri},
};
use xxhash_rust::xxh3::xxh3_128;

use self::proto::{
    CompactionRequest, Compare, DeleteRangeRequest, PutRequest, RangeRequest, RangeResponse, RequestOp, ResponseHeader,
    TxnRequest, compare::Target, kv_client::KvClient, request_op::Request as Operation,
};

mod proto {
    tonic::include_proto!("etcdserverpb");
}

/// The timeout for one member, after which the next is asked.
const TIMEOUT: Duration = Duration::from_secs(1);
/// By default, etcd refuses a request of over 1.5 MiB.
const PART_BYTES: usize = 1 << 20;
/// etcd is left between this much history and twice as much. Its usual quota is 2 GiB.
const HISTORY_BYTES: usize = 16 << 20;

/// Talks to one member of an etcd cluster at a time, and moves to the next when that one fails.
pub struct EtcdRegistry {
    members: Vec<Endpoint>,
    prefix: String,
    tls: Connector,
    current: Mutex<Current>,
    history: Mutex<History>,
}

/// What this process has written since `revision`, up to which it will compact next.
#[derive(Default)]
struct History {
    revision: Option<Revision>,
    bytes: usize,
}

#[derive(Clone)]
struct Current {
    /// The number of failovers so far, which selects the member.
    turn: usize,
    channel: Channel,
}

impl EtcdRegistry {
    /// Members are `host:port`; only `tls` decides on TLS. Grids that share a cluster need different prefixes.
    ///
    /// Must be called inside a tokio runtime. It connects when first used.
    pub fn new(members: &[String], prefix: &str, tls: Connector) -> Result<Self, RegistryError> {
        let members = members.iter().map(|member| endpoint(member)).collect::<Result<Vec<_>, _>>()?;
        let channel = channel(members.first().ok_or_else(|| RegistryError("no etcd member is given".into()))?, &tls);
        let current = Mutex::new(Current { turn: 0, channel });
        Ok(Self { members, prefix: prefix.into(), tls, current, history: Mutex::default() })
    }

    fn key(&self, key: &str) -> String {
        format!("{}{key}", self.prefix)
    }

    async fn range(&self, from: String, to: String, revision: i64) -> Result<RangeResponse, RegistryError> {
        let range = RangeRequest { key: from.into(), range_end: to.into(), revision };
        Ok(self.ask(range, |mut client, request| async move { client.range(request).await }).await?.0)
    }

    /// Carries out the operations in one transaction, and returns its revision. `None` if `key` has another revision
    /// than `expected`.
    async fn commit_if_unchanged(
        &self,
        key: &str,
        expected: i64,
        operations: Vec<Operation>,
    ) -> Result<Option<Revision>, RegistryError> {
        let key = key.to_owned().into();
        let txn = TxnRequest {
            compare: vec![Compare { target: Target::Mod.into(), key, mod_revision: Some(expected) }],
            success: operations.into_iter().map(|operation| RequestOp { request: Some(operation) }).collect(),
        };
        // A retry is safe: once one copy of a transaction has changed the key, no other finds the expected revision.
        match self.ask(txn, |mut client, request| async move { client.txn(request).await }).await? {
            (reply, _) if reply.succeeded => Ok(Some(Revision(revision_in(reply.header)? as u64))),
            // The comparison may have failed because an earlier attempt succeeded, so the outcome is unknown.
            (_, Some(earlier_failure)) => Err(earlier_failure),
            (_, None) => Ok(None),
        }
    }

    /// Compacts in the background if enough has been written by `now`. If that fails, the next compaction makes up for it.
    fn compact_if_due(&self, now: Revision) {
        let mut history = self.history.lock();
        let Revision(revision) = *history.revision.get_or_insert(now);
        if history.bytes >= HISTORY_BYTES {
            *history = History { revision: Some(now), bytes: 0 };
            let mut client = KvClient::new(self.current.lock().channel.clone());
            let request = CompactionRequest { revision: revision as i64 };
            tokio::spawn(async move { drop(tokio::time::timeout(10 * TIMEOUT, client.compact(request)).await) });
        }
    }

    /// Asks each member at most once. Returns the first reply, with the last failure before it, if any.
    async fn ask<M: Clone, R, F: Future<Output = Result<Response<R>, Status>>>(
        &self,
        message: M,
        call: impl Fn(KvClient<Channel>, Request<M>) -> F,
    ) -> Result<(R, Option<RegistryError>), RegistryError> {
        let mut failures = Vec::new();
        for _ in &self.members {
            let Current { turn, channel } = self.current.lock().clone();
            let mut request = Request::new(message.clone());
            // With this header, a member that is partitioned from the others fails at once.
            request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
            let client = KvClient::new(channel).max_decoding_message_size(usize::MAX);
            let why = match tokio::time::timeout(TIMEOUT, call(client, request)).await {
                Ok(Ok(reply)) => return Ok((reply.into_inner(), failures.pop().map(RegistryError))),
                Ok(Err(status)) => status.message().to_owned(),
                Err(_) => format!("no reply within {TIMEOUT:?}"),
            };
            failures.push(format!("{}: {why}", address(self.member(turn).uri())));
            let mut current = self.current.lock();
            if current.turn == turn {
                // Always open a new connection, as an old one may be half dead.
                *current = Current { turn: turn + 1, channel: self::channel(self.member(turn + 1), &self.tls) };
            }
        }
        Err(RegistryError(failures.join("; ")))
    }

    fn member(&self, turn: usize) -> &Endpoint {
        &self.members[turn % self.members.len()]
    }
}

/// A member's `host:port`. Its URI's scheme is `http` even with TLS, which [`channel`] adds beneath it.
fn address(member: &Uri) -> &str {
    member.authority().map_or("", |authority| authority.as_str())
}

fn channel(member: &Endpoint, tls: &Connector) -> Channel {
    let tls = tls.clone();
    member.connect_with_connector_lazy(tower::service_fn(move |to: Uri| {
        let tls = tls.clone();
        async move {
            let addresses = crate::resolve(address(&to)).await?;
            let socket = TcpStream::connect(&addresses[..]).await?;
            socket.set_nodelay(true)?;
            tls.connect(socket).await.map(TokioIo::new)
        }
    }))
}

fn endpoint(member: &str) -> Result<Endpoint, RegistryError> {
    let address = member.strip_prefix("http://").or(member.strip_prefix("https://")).unwrap_or(member);
    let endpoint = Endpoint::from_shared(format!("http://{address}")).ok().filter(|_| !address.contains("://"));
    let endpoint = endpoint.ok_or_else(|| RegistryError(format!("an etcd member is host:port, not {member:?}")))?;
    Ok(endpoint.connect_timeout(TIMEOUT))
}

#[async_trait]
impl Registry for EtcdRegistry {
    async fn get(&self, key: &str) -> Result<Option<(Revision, Bytes)>, RegistryError> {
        let key = self.key(key);
        let RangeResponse { header, kvs } = self.range(key.clone(), format!("{key}\0\0"), 0).await?;
        let Some(head) = kvs.first().filter(|head| head.key == key) else { return Ok(None) };
        let mut value = head.value.to_vec();
        if let Some(name) = kvs.get(1) {
            let parts = format!("{key}\0{}", String::from_utf8_lossy(&name.value));
            // At the same revision, since a swap may have deleted these parts by now.
            let parts = self.range(parts.clone(), parts + "~", revision_in(header)?).await?;
            parts.kvs.iter().for_each(|part| value.extend(&part.value));
        }
        Ok(Some((Revision(head.mod_revision as u64), value.into())))
    }

    async fn swap(
        &self,
        key: &str,
        expected: Option<Revision>,
        mut value: Bytes,
    ) -> Result<Option<Revision>, RegistryError> {
        let (key, expected) = (self.key(key), expected.map_or(0, |Revision(revision)| revision as i64));
        let put = |key: String, value| Operation::Put(PutRequest { key: key.into(), value });
        let delete = |from: String, to: String| {
            Operation::DeleteRange(DeleteRangeRequest { key: from.into(), range_end: to.into() })
        };
        self.history.lock().bytes += value.len();
        let name = format!("{:032x}-", xxh3_128(&value));
        let mut operations = vec![put(key.clone(), value.split_to(value.len().min(PART_BYTES)))];
        for (number, part) in value.chunks(PART_BYTES).enumerate() {
            let part = put(format!("{key}\0{name}{number:06}"), value.slice_ref(part));
            if self.commit_if_unchanged(&key, expected, vec![part]).await?.is_none() {
                return Ok(None);
            }
        }
        if value.is_empty() {
            operations.push(delete(format!("{key}\0"), format!("{key}\x01")));
        } else {
            operations.push(delete(format!("{key}\0\0"), format!("{key}\0{name}")));
            operations.push(delete(format!("{key}\0{name}~"), format!("{key}\x01")));
            operations.push(put(format!("{key}\0"), name.into()));
        }
        Ok(self.commit_if_unchanged(&key, expected, operations).await?.inspect(|now| self.compact_if_due(*now)))
    }
}

fn revision_in(header: Option<ResponseHeader>) -> Result<i64, RegistryError> {
    header.map(|header| header.revision).ok_or_else(|| RegistryError("etcd's reply has no revision".into()))
}
