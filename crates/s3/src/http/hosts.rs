//! Whether a request's bucket is in its host's name. If that were missed, the first folder of its key would be taken for
//! the bucket, and the request would act on another bucket's object. So a name that the endpoint was not told is refused.

use std::net::Ipv4Addr;

use s3s::{
    S3Result,
    host::{S3Host, VirtualHost},
    s3_error,
};

/// The names by which the endpoint may be reached, besides an address or a name without a dot, which hold no bucket.
pub struct Hosts {
    /// `BUCKET.NAME` names a bucket, and `NAME` is the endpoint itself.
    dns_name: Option<String>,
    /// Each of these is the endpoint itself.
    certified: Vec<String>,
}

impl Hosts {
    pub fn new(dns_name: Option<&str>, certified: &[String]) -> Self {
        // Every certificate has that name, and no S3 client is given it.
        let chosen = certified.iter().filter(|name| *name != gridvault_tls::SERVER_NAME);
        let chosen = Vec::from_iter(chosen.map(|name| as_dns_compares(name)));
        // A name under another one may have been certified as a bucket's.
        let has_one_reading = |name: &&String| chosen.iter().all(|other| part_before(name, other).is_none());
        Self {
            dns_name: dns_name.map(as_dns_compares),
            certified: chosen.iter().filter(has_one_reading).cloned().collect(),
        }
    }
}

impl S3Host for Hosts {
    fn parse_host_header<'a>(&'a self, header: &'a str) -> S3Result<VirtualHost<'a>> {
        let host = as_dns_compares(header);
        if let Some(name) = &self.dns_name
            && let Some(bucket) = part_before(&host, name)
        {
            return Ok(VirtualHost::new(name).with_bucket(bucket.to_owned()));
        }
        let is_own = self.dns_name.iter().chain(&self.certified).any(|name| *name == host);
        if is_own || !host.contains('.') || host.parse::<Ipv4Addr>().is_ok() {
            return Ok(VirtualHost::new(header));
        }
        Err(s3_error!(
            InvalidRequest,
            "the endpoint cannot tell whether this request's host is its own name, or begins with a bucket's. Use its \
             address, or start it with --dns-name and its own name"
        ))
    }
}

fn part_before<'a>(host: &'a str, name: &str) -> Option<&'a str> {
    host.strip_suffix(name)?.strip_suffix('.')
}

fn as_dns_compares(host: &str) -> String {
    host.split(':').next().unwrap_or_default().trim_end_matches('.').to_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bucket in the host, or an error if the host is refused.
    fn read(dns_name: Option<&str>, certified: &[&str], host: &str) -> Result<Option<String>, ()> {
        let hosts = Hosts::new(dns_name, &Vec::from_iter(certified.iter().map(ToString::to_string)));
        hosts.parse_host_header(host).map(|host| host.bucket().map(String::from)).map_err(drop)
    }

    #[test]
    fn a_dotted_host_is_the_endpoint_only_if_it_was_told_that_name() {
        let certified = ["gridvault", "s3.example.net", "*.s3.example.net", "n1.gridvault"];
        for host in ["s3.example.net", "S3.Example.net.:7413", "n1.gridvault", "n1", "10.0.0.1:1", "[::ffff:10.0.0.1]"]
        {
            assert_eq!(read(None, &certified, host), Ok(None), "{host}");
        }
        for host in ["logs.s3.example.net", "example.net", "logs.n1", "logs.10.0.0.1", "xs3.example.net"] {
            assert_eq!(read(None, &certified, host), Err(()), "{host}");
        }
    }

    #[test]
    fn only_the_dns_name_has_buckets_under_it() {
        let read = |host| read(Some("S3.example.net:7413"), &["n1.example.net", "logs.s3.example.net"], host);
        assert_eq!(read("My.Site.s3.example.net:1"), Ok(Some("my.site".into())));
        assert_eq!(read("logs.s3.example.net"), Ok(Some("logs".into())));
        assert_eq!([read("s3.example.net"), read("n1.example.net")], [Ok(None), Ok(None)]);
        assert_eq!(read("logs.n1.example.net"), Err(()));
    }

    #[test]
    fn a_certified_name_under_another_is_refused_until_it_is_the_dns_name() {
        let certified = ["example.net", "backup.example.net"];
        assert_eq!(read(None, &certified, "backup.example.net"), Err(()));
        assert_eq!(read(Some("backup.example.net"), &certified, "backup.example.net"), Ok(None));
    }
}
