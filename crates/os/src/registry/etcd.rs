//! The registry in etcd. Each registry key is an etcd key, and its revision is etcd's `mod_revision`.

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

use self::proto::{Compare, PutRequest, RangeRequest, RequestOp, TxnRequest, compare::Target, kv_client::KvClient};

mod proto {
    tonic::include_proto!("etcdserverpb");
}

/// The timeout for one member, after which the next is asked.
const TIMEOUT: Duration = Duration::from_secs(1);

/// Talks to one member of an etcd cluster at a time, and moves to the next when that one fails.
pub struct EtcdRegistry {
    members: Vec<Endpoint>,
    prefix: String,
    tls: Connector,
    current: Mutex<Current>,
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
        Ok(Self { members, prefix: prefix.into(), tls, current: Mutex::new(Current { turn: 0, channel }) })
    }

    fn key(&self, key: &str) -> Bytes {
        format!("{}{key}", self.prefix).into()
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
            failures.push(format!("{}: {why}", self.member(turn).uri()));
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

fn channel(member: &Endpoint, tls: &Connector) -> Channel {
    let tls = tls.clone();
    member.connect_with_connector_lazy(tower::service_fn(move |to: Uri| {
        let tls = tls.clone();
        async move {
            let socket = TcpStream::connect(to.authority().map_or("", |authority| authority.as_str())).await?;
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
        let range = RangeRequest { key: self.key(key) };
        let (mut reply, _) = self.ask(range, |mut client, request| async move { client.range(request).await }).await?;
        Ok(reply.kvs.pop().map(|entry| (Revision(entry.mod_revision as u64), entry.value)))
    }

    async fn swap(
        &self,
        key: &str,
        expected: Option<Revision>,
        value: Bytes,
    ) -> Result<Option<Revision>, RegistryError> {
        let key = self.key(key);
        let mod_revision = Some(expected.map_or(0, |Revision(revision)| revision as i64));
        let txn = TxnRequest {
            compare: vec![Compare { target: Target::Mod.into(), key: key.clone(), mod_revision }],
            success: vec![RequestOp { request_put: Some(PutRequest { key, value }) }],
        };
        // A retry is safe, since only one copy of the transaction can find the expected revision.
        match self.ask(txn, |mut client, request| async move { client.txn(request).await }).await? {
            (reply, _) if reply.succeeded => match reply.header {
                Some(header) => Ok(Some(Revision(header.revision as u64))),
                None => Err(RegistryError("etcd's reply has no revision".into())),
            },
            // The comparison may have failed because an earlier attempt succeeded, so the outcome is unknown.
            (_, Some(earlier_failure)) => Err(earlier_failure),
            (_, None) => Ok(None),
        }
    }
}
