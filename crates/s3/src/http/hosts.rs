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

/// For an endpoint that has not been told its name: refuses a request whose host and path name two different buckets.
pub async fn check_host_is_no_bucket(caller: &Caller, headers: &HeaderMap, path: &S3Path) -> S3Result<()> {
    let host = as_dns_compares(headers.get(HOST).and_then(|host| host.to_str().ok()).unwrap_or_default());
    let Some((label, rest)) = host.split_once('.') else { return Ok(()) };
    let may_be_meant = check_bucket_name(label) && host.parse::<Ipv4Addr>().is_err();
    if may_be_meant && path.get_bucket_name() != Some(label) && bucket::exists(caller, label).await? {
        return Err(s3_error!(
            InvalidRequest,
            "the host {host} may mean the bucket {label}, or the endpoint itself. Start the endpoint with \
             --dns-name {rest} for the former, or with --dns-name {host} for the latter"
        ));
    }
    Ok(())
}

fn as_dns_compares(host: &str) -> String {
    host.split(':').next().unwrap_or_default().trim_end_matches('.').to_ascii_lowercase()
}
