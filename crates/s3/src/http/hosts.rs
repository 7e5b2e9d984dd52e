//! Whether a request's bucket is in its host's name. If that were missed, the first folder of its key would be taken for
//! the bucket, and the request would act on another bucket's object.

use std::net::Ipv4Addr;

use hyper::{HeaderMap, header::HOST};
use s3s::{
    S3Result,
    host::{S3Host, VirtualHost},
    path::{S3Path, check_bucket_name},
    s3_error,
};

use crate::{bucket, caller::Caller};

/// Virtual-hosted-style addressing: a host `BUCKET.NAME` names a bucket, and `NAME` is the endpoint itself. So is an
/// address, or a name without a dot, since no bucket can be part of those.
pub struct BucketsAsHosts(pub String);

impl S3Host for BucketsAsHosts {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        let [host, own] = [host, &self.0].map(as_dns_compares);
        let bucket = host.strip_suffix(&own).and_then(|rest| rest.strip_suffix('.')).map(str::to_owned);
        if bucket.is_none() && host != own && host.contains('.') {
            return Err(s3_error!(InvalidRequest, "this host may hold a bucket's name; use {own}, or an address"));
        }
        Ok(bucket.into_iter().fold(VirtualHost::new(&self.0), VirtualHost::with_bucket))
    }
}

/// An endpoint that has not been told its name. It reads every request in path style, so it must refuse those that may
/// be meant otherwise.
pub struct PathsOnly {
    certified_names: Vec<String>,
}

impl PathsOnly {
    pub fn new(certified_names: &[String]) -> Self {
        // Every certificate has that name, and no S3 client is given it.
        let chosen = certified_names.iter().filter(|name| *name != gridvault_tls::SERVER_NAME);
        Self { certified_names: chosen.map(|name| as_dns_compares(name)).collect() }
    }

    /// Refuses a host `BUCKET.REST` if there is such a bucket, or if `REST` is known as a name of the endpoint: from its
    /// certificate, or because the bucket that the path names was made through it.
    pub async fn check(&self, caller: &Caller, headers: &HeaderMap, path: &S3Path, only_reads: bool) -> S3Result<()> {
        let Some(host) = &host_name(headers) else { return Ok(()) };
        let readings = host.match_indices('.').map(|(dot, _)| (&host[..dot], &host[dot + 1..]));
        let readings = Vec::from_iter(readings.filter(|(bucket, _)| check_bucket_name(bucket)));
        let made_through = match path.get_bucket_name() {
            Some(bucket) if !readings.is_empty() => bucket::made_through(caller, bucket).await?,
            _ => None,
        };
        let is_own = |name: &str| self.certified_names.iter().chain(&made_through).any(|own| own == name);
        for (bucket, rest) in readings {
            let lies_under_own = !self.certified_names.contains(host) && (is_own(rest) || is_own(&format!("*.{rest}")));
            // As in `backup.example.net/backup/`.
            let is_a_namesake = path.get_bucket_name() == Some(bucket);
            // To rule a bucket out takes every supernode, and a read must not need them all.
            let is_settled = (is_a_namesake || only_reads) && is_own(host) && !is_own(rest);
            if lies_under_own || !is_settled && bucket::exists(caller, bucket).await? {
                return Err(s3_error!(
                    InvalidRequest,
                    "the host {host} may mean the bucket {bucket}, or the endpoint itself. Start the endpoint with \
                     --dns-name {rest} for the former, or with --dns-name {host} for the latter"
                ));
            }
        }
        Ok(())
    }
}

/// The name by which a request has reached the endpoint, unless it has used an address.
pub fn host_name(headers: &HeaderMap) -> Option<String> {
    const MAX_NAME_BYTES: usize = 253;
    let host = as_dns_compares(headers.get(HOST)?.to_str().ok()?);
    (host.len() <= MAX_NAME_BYTES && !host.starts_with('[') && host.parse::<Ipv4Addr>().is_err()).then_some(host)
}

fn as_dns_compares(host: &str) -> String {
    host.split(':').next().unwrap_or_default().trim_end_matches('.').to_ascii_lowercase()
}
