//! The registry in etcd. Each registry key is an etcd key, and its revision is etcd's `mod_revision`.
//!
//! The map of a very large grid is more than etcd takes in one request. So the key holds only the first MiB of a value,
//! and the rest lies in *parts*, which are named for the value's hash. A swap writes its parts first. Then one
//! transaction changes the key, records the parts' name beside it, and deletes all other parts. Each of those steps
//! takes effect only if the key still has the expected revision, so no rival can have deleted a part in between.
//!
//! etcd keeps every old value until it is compacted, and refuses all writes once they fill its quota. Its own compaction
//! goes by time, in which a large grid may write any amount. So whoever writes also compacts, by the bytes written.

use std::{collections::BTreeMap, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::try_join_all, stream::FuturesUnordered};
use gridvault_platform::{Registry, RegistryError, Revision};
use gridvault_tls::Connector;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::{
    net::TcpStream,
    time::{Instant, timeout_at},
};
use tonic::{
    Request, Response, Status,
    metadata::MetadataValue,
    transport::{Channel, Endpoint, Uri},
};
use xxhash_rust::xxh3::xxh3_128;

use self::proto::{
    CompactionRequest, Compare, DeleteRangeRequest, PutRequest, RangeRequest, RangeResponse, RequestOp, ResponseHeader,
    TxnRequest, TxnResponse, compare::Target, kv_client::KvClient, request_op::Request as Operation,
};

mod proto {
    tonic::include_proto!("etcdserverpb");
}

/// A request that has had no reply for this long is also sent to the next member. The first copy is still awaited, since
/// nothing tells a dead member from one whose disk is busy.
const ASK_NEXT_AFTER: Duration = Duration::from_secs(1);
/// What etcd allows itself for a request, with its default settings.
const TIMEOUT: Duration = Duration::from_secs(7);
/// By default, etcd refuses a request of over 1.5 MiB.
const PART_BYTES: usize = 1 << 20;
/// etcd is left between this much history and twice as much. Its usual quota is 2 GiB.
const HISTORY_BYTES: usize = 16 << 20;

/// Talks to one member of an etcd cluster, and moves to another if that one answers sooner.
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
    member: usize,
    channel: Channel,
}

impl EtcdRegistry {
    /// Members are `host:port`; only `tls` decides on TLS. Grids that share a cluster need different prefixes.
    ///
    /// Must be called inside a tokio runtime. It connects when first used.
    pub fn new(members: &[String], prefix: &str, tls: Connector) -> Result<Self, RegistryError> {
        let members = members.iter().map(|member| endpoint(member)).collect::<Result<Vec<_>, _>>()?;
        let channel = channel(members.first().ok_or_else(|| RegistryError("no etcd member is given".into()))?, &tls);
        let current = Mutex::new(Current { member: 0, channel });
        Ok(Self { members, prefix: prefix.into(), tls, current, history: Mutex::default() })
    }

    fn key(&self, key: &str) -> String {
        format!("{}{key}", self.prefix)
    }

    async fn range(&self, from: String, to: String, revision: i64) -> Result<RangeResponse, RegistryError> {
        let range = RangeRequest { key: from.into(), range_end: to.into(), revision };
        self.ask(range, |mut client, request| async move { client.range(request).await }, |_| true).await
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
        // Copies are safe: once one copy of a transaction has changed the key, no other finds the expected revision.
        let reply = self.ask(txn, |mut client, request| async move { client.txn(request).await }, |it| it.succeeded);
        let TxnResponse { succeeded, header } = reply.await?;
        succeeded.then(|| Ok(Revision(revision_in(header)? as u64))).transpose()
    }

    /// Compacts in the background if enough has been written by `now`. If that fails, the next compaction makes up for it.
    fn compact_if_due(&self, now: Revision) {
        let mut history = self.history.lock();
        let Revision(revision) = *history.revision.get_or_insert(now);
        if history.bytes >= HISTORY_BYTES {
            *history = History { revision: Some(now), bytes: 0 };
            let mut client = KvClient::new(self.current.lock().channel.clone());
            let request = CompactionRequest { revision: revision as i64 };
            tokio::spawn(async move { drop(tokio::time::timeout(TIMEOUT, client.compact(request)).await) });
        }
    }

    /// Sends a request to one member after another, until one replies or all have failed.
    ///
    /// A reply that is not `final_alone` may be the effect of another copy of the request. So it counts only once all
    /// copies have had such a reply.
    async fn ask<M: Clone, R, F: Future<Output = Result<Response<R>, Status>>>(
        &self,
        message: M,
        call: impl Fn(KvClient<Channel>, Request<M>) -> F,
        final_alone: impl Fn(&R) -> bool,
    ) -> Result<R, RegistryError> {
        let send = |to: Current| {
            let mut request = Request::new(message.clone());
            // With this header, a member that is partitioned from the others fails at once.
            request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
            let client = KvClient::new(to.channel.clone()).max_decoding_message_size(usize::MAX);
            call(client, request).map(|reply| (to, reply))
        };
        let (first, began) = (self.current.lock().clone(), Instant::now());
        let (mut last_asked, mut deadline, mut doubtful) = (first.member, began + TIMEOUT, None);
        let (mut copies, mut failures) = (FuturesUnordered::from_iter([send(first)]), BTreeMap::new());
        while !copies.is_empty() && Instant::now() < deadline {
            match timeout_at(deadline.min(Instant::now() + ASK_NEXT_AFTER), copies.select_next_some()).await {
                Ok((from, Ok(reply))) => {
                    *self.current.lock() = from;
                    if final_alone(reply.get_ref()) {
                        return Ok(reply.into_inner());
                    }
                    // A copy that has had an effect is answered at about the same time.
                    (doubtful, deadline) = (Some(reply.into_inner()), deadline.min(Instant::now() + began.elapsed()));
                }
                Ok((from, Err(status))) => _ = failures.insert(from.member, status.message().to_owned()),
                Err(_) => {}
            }
            let mut in_turn = (1..=self.members.len()).map(|step| (last_asked + step) % self.members.len());
            if let Some(member) = in_turn.find(|it| doubtful.is_none() && !failures.contains_key(it)) {
                last_asked = member;
                copies.push(send(self.connect(member)));
            }
        }
        match doubtful {
            Some(reply) if copies.is_empty() && failures.is_empty() => return Ok(reply),
            Some(_) if failures.is_empty() => return Err(RegistryError("a write may have taken effect".into())),
            Some(_) => {}
            None => {
                *self.current.lock() = self.connect(last_asked);
                for member in 0..self.members.len() {
                    failures.entry(member).or_insert_with(|| format!("no reply within {TIMEOUT:?}"));
                }
            }
        }
        let named = failures.iter().map(|(member, why)| format!("{}: {why}", address(self.members[*member].uri())));
        Err(RegistryError(Vec::from_iter(named).join("; ")))
    }

    /// Always a new connection, as an old one may be half dead.
    fn connect(&self, member: usize) -> Current {
        Current { member, channel: channel(&self.members[member], &self.tls) }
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
    Ok(endpoint.connect_timeout(ASK_NEXT_AFTER))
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
        let write_part = |(number, part): (usize, &[u8])| {
            let part = put(format!("{key}\0{name}{number:06}"), value.slice_ref(part));
            self.commit_if_unchanged(&key, expected, vec![part])
        };
        let writes = Vec::from_iter(value.chunks(PART_BYTES).enumerate().map(write_part));
        if try_join_all(writes).await?.contains(&None) {
            return Ok(None);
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
