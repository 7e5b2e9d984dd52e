//! An S3-compatible endpoint, with multipart uploads, versioning and Object Lock. See `docs/s3.md`.
//!
//! The endpoint is a stateless client of the grid: the object `o` in the bucket `b` is the key `b/o`, and buckets and
//! multipart uploads are roots under reserved keys. Any number of endpoints may serve one grid. The `s3s` library
//! parses requests and checks their signatures.

mod body;
mod bucket;
mod caller;
mod checksum;
mod errors;
mod fence;
mod http;
mod lifecycle;
mod listing;
mod memory;
mod multipart;
mod names;
mod object;
mod operations;
mod record;
mod retention;
mod revocation;
mod vigil;

use std::{
    convert::Infallible,
    sync::{Arc, OnceLock, atomic::AtomicU8},
    time::Duration,
};

use gridvault_api::{Grant, Key, Root, Token, TokenKey};
use gridvault_client::Client;
use gridvault_tls::Acceptor;
use s3s::{
    config::{S3Config, StaticConfigProvider},
    service::S3ServiceBuilder,
};
use tokio::net::TcpListener;

pub use crate::{
    bucket::deletes_a_bucket,
    names::{PARTS, UPLOADS},
    object::merged_annotation,
    retention::{DefaultLock, Mode},
};
use crate::{
    caller::{Callers, Secrets},
    memory::Memory,
    object::description::Description,
    record::Record,
    vigil::Vigil,
};

/// The region that clients assume by default. Requests may be signed for others too.
pub const REGION: &str = "us-east-1";
/// Enough to name ten thousand parts with their checksums, or a thousand of the longest keys.
const MAX_XML_BYTES: usize = 4 << 20;

/// Makes a client of the grid for a token. The client must not connect until it is used.
pub type Connect = Box<dyn Fn(Token) -> Client + Send + Sync>;

pub struct Endpoint {
    /// The key that signs tokens. S3 signatures are checked by recomputing them, which needs every token's secret.
    pub token_key: TokenKey,
    pub connect: Connect,
    /// The grid that those clients keep to, once one of them has reached it.
    pub grid: Arc<OnceLock<u64>>,
    /// That grid's level, or 0 until it is known.
    pub grid_level: Arc<AtomicU8>,
    pub tls: Acceptor,
    /// Memory for the data of all requests together. It also decides how many connections there may be.
    pub memory_bytes: u64,
    /// How long a multipart upload may go without a new part.
    pub abandon_after: Duration,
    /// The endpoint's own name, under which `BUCKET.NAME` names a bucket. Path-style addressing always works.
    pub dns_name: Option<String>,
    /// The names in the machine's certificate. They and `dns_name` are the only dotted names that it answers to.
    pub certified_names: Vec<String>,
}

impl Endpoint {
    pub async fn serve(self, listener: TcpListener) -> Infallible {
        let sweeper = (self.connect)(self.token_key.sign(&Grant::authority()));
        let mut config = S3Config::default();
        config.xml_max_body_size = MAX_XML_BYTES;
        let config = Arc::new(StaticConfigProvider::new(Arc::new(config)));
        let [mut verifying, mut parsing] = [(); 2].map(|()| {
            let mut service = S3ServiceBuilder::new(operations::Operations);
            service.set_config(config.clone());
            service.set_auth(Secrets(self.token_key.clone()));
            service.set_host(http::Hosts::new(self.dns_name.as_deref(), &self.certified_names));
            service
        });
        let callers =
            Callers::new(self.token_key, self.connect, self.grid, self.grid_level, Memory::new(self.memory_bytes));
        let caller_in = callers.for_retention();
        parsing.set_access(callers);
        verifying.set_route(http::Relay(parsing.build()));
        let vigil = Arc::new(Vigil::default());
        tokio::select! {
            never = http::serve(listener, self.tls, verifying.build(), vigil.clone(), self.memory_bytes) => never,
            never = vigil.keep(sweeper.clone()) => never,
            never = multipart::sweep::sweep_for_ever(sweeper, caller_in, self.abandon_after) => never,
        }
    }
}

/// Whether this version is an S3 delete marker, as opposed to an empty backup.
pub fn is_delete_marker(root: &Root) -> bool {
    root.bytes == 0 && Description::of(root).is_some_and(|description| description.is_delete_marker)
}

/// Where the settings lie of the bucket that has this key, if a bucket can have it.
pub fn key_of_bucket_record(key: &Key) -> Option<Key> {
    let (bucket, _) = key.as_str().split_once('/').filter(|(bucket, _)| s3s::path::check_bucket_name(bucket))?;
    names::bucket(bucket).ok()
}

pub fn default_lock_in(record: &Root) -> Option<DefaultLock> {
    bucket::settings_in(record)?.default_lock
}

/// The object and the id of the open multipart upload that `root` belongs to, if it does to any.
pub fn upload_of(root: &Root) -> Option<(Key, String)> {
    let of_part = || names::UploadName::of_part(&root.key).map(|(upload, _)| upload);
    names::UploadName::of_record(&root.key).or_else(of_part).map(|upload| (upload.object, upload.id))
}
