//! A grid member's certificate and keys, and the TLS configurations that are built from them.

use std::{
    io,
    path::Path,
    sync::{Arc, LazyLock},
};

use gridvault_api::TokenKey;
use rustls::{
    ClientConfig, ConfigBuilder, DEFAULT_VERSIONS, RootCertStore, ServerConfig, SupportedProtocolVersion,
    client::{Resumption, WantsClientCert},
    crypto::{CryptoProvider, aws_lc_rs, ring},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{NoServerSessionStorage, WebPkiClientVerifier, danger::ClientCertVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};

use crate::{
    AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, TOKEN_KEY_FILE,
    files::{about, read_public, read_secret},
};

/// The cipher suites, cheapest first. TLS 1.2 is there for etcd 3.4 and for older S3 clients.
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    use aws_lc_rs::{cipher_suite::*, kx_group};
    let cheapest =
        if is_ring_faster() { ring::cipher_suite::TLS13_AES_128_GCM_SHA256 } else { TLS13_AES_128_GCM_SHA256 };
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            cheapest,
            TLS13_AES_256_GCM_SHA384,
            TLS13_CHACHA20_POLY1305_SHA256,
            TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
            TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
        ],
        kx_groups: vec![kx_group::X25519, kx_group::X25519MLKEM768, kx_group::SECP256R1],
        ..aws_lc_rs::default_provider()
    })
});

/// AWS-LC uses the vector AES instructions only with AVX-512, and ring only with AVX2. Either is then twice as fast as the
/// other (journal 3922).
fn is_ring_faster() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

#[derive(Clone)]
pub struct Credentials {
    authority: String,
    own: Arc<SingleCertAndKey>,
    dns_names: Vec<String>,
    token_key: TokenKey,
}

impl Credentials {
    /// Loads a folder that [`crate::Authority::issue`] has written.
    pub fn load(folder: &Path) -> io::Result<Self> {
        let (authority, certificate) = (folder.join(AUTHORITY_FILE), folder.join(CERTIFICATE_FILE));
        let (authority, certificate) = (read_public(&authority)?, read_public(&certificate)?);
        let (key, token_key) = (read_secret(&folder.join(KEY_FILE))?, read_secret(&folder.join(TOKEN_KEY_FILE))?);
        let parse = || {
            roots(&authority)?;
            // The parser's own message could quote the key.
            let key = PrivateKeyDer::from_pem_slice(&key).map_err(|_| io::Error::other("its key is damaged"))?;
            let own = CertifiedKey::from_der(certificates(&certificate)?, key, &PROVIDER).map_err(io::Error::other)?;
            let token_key = token_key.try_into().map_err(|_| io::Error::other("its key for tokens is damaged"))?;
            let parsed = webpki::EndEntityCert::try_from(own.end_entity_cert().map_err(io::Error::other)?);
            let dns_names = parsed.map_err(io::Error::other)?.valid_dns_names().map(String::from).collect();
            Ok(Self { authority, own: Arc::new(own.into()), dns_names, token_key: TokenKey(token_key) })
        };
        parse().map_err(|error| about("use", folder, error))
    }

    /// The authority's certificate, in PEM.
    pub fn authority(&self) -> &str {
        &self.authority
    }

    /// The names for which the certificate was issued, wildcards included.
    pub fn dns_names(&self) -> &[String] {
        &self.dns_names
    }

    pub fn token_key(&self) -> &TokenKey {
        &self.token_key
    }

    /// The configuration of a gateway's port, which asks for no client certificate. `protocols` are ALPN names, such as
    /// `h2`.
    pub fn server_config(&self, protocols: &[&str]) -> io::Result<Arc<ServerConfig>> {
        self.serve(WebPkiClientVerifier::no_client_auth(), &[&TLS13], protocols)
    }

    /// The configuration of a port for other people's HTTP clients, of which some know only TLS 1.2.
    pub fn http_server_config(&self) -> io::Result<Arc<ServerConfig>> {
        self.serve(WebPkiClientVerifier::no_client_auth(), DEFAULT_VERSIONS, &["http/1.1"])
    }

    /// The configuration of a port that only the grid's members may call (mutual TLS).
    pub fn peer_server_config(&self) -> io::Result<Arc<ServerConfig>> {
        let members = WebPkiClientVerifier::builder_with_provider(roots(&self.authority)?, PROVIDER.clone());
        self.serve(members.build().map_err(io::Error::other)?, &[&TLS13], &[])
    }

    /// The configuration for calling another member, or etcd.
    pub fn peer_client_config(&self, protocols: &[&str]) -> io::Result<Arc<ClientConfig>> {
        Ok(finish(trusting(&self.authority)?.with_client_cert_resolver(self.own.clone()), protocols))
    }

    fn serve(
        &self,
        callers: Arc<dyn ClientCertVerifier>,
        versions: &[&'static SupportedProtocolVersion],
        protocols: &[&str],
    ) -> io::Result<Arc<ServerConfig>> {
        let builder = ServerConfig::builder_with_provider(PROVIDER.clone()).with_protocol_versions(versions);
        let mut config =
            builder.map_err(io::Error::other)?.with_client_cert_verifier(callers).with_cert_resolver(self.own.clone());
        config.alpn_protocols = protocols.iter().map(|protocol| protocol.as_bytes().into()).collect();
        // Session resumption is off: connections are long-lived, and the next is usually to another node.
        (config.send_tls13_tickets, config.session_storage) = (0, Arc::new(NoServerSessionStorage {}));
        Ok(Arc::new(config))
    }
}

/// A short name for the authority with this certificate, however its PEM is laid out.
pub fn fingerprint(authority: &str) -> String {
    blake3::hash(String::from_iter(authority.split_whitespace()).as_bytes()).to_hex()[..32].into()
}

/// The configuration of a client, which trusts only this CA certificate.
pub fn client_config(authority: &str, protocols: &[&str]) -> io::Result<Arc<ClientConfig>> {
    Ok(finish(trusting(authority)?.with_no_client_auth(), protocols))
}

fn trusting(authority: &str) -> io::Result<ConfigBuilder<ClientConfig, WantsClientCert>> {
    let builder = ClientConfig::builder_with_provider(PROVIDER.clone()).with_safe_default_protocol_versions();
    Ok(builder.map_err(io::Error::other)?.with_root_certificates(roots(authority)?))
}

fn finish(mut config: ClientConfig, protocols: &[&str]) -> Arc<ClientConfig> {
    config.alpn_protocols = protocols.iter().map(|protocol| protocol.as_bytes().into()).collect();
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

fn roots(authority: &str) -> io::Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    certificates(authority)?.into_iter().try_for_each(|root| roots.add(root)).map_err(io::Error::other)?;
    Ok(Arc::new(roots))
}

fn certificates(pem: &str) -> io::Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>();
    all.ok().filter(|all| !all.is_empty()).ok_or_else(|| io::Error::other("a certificate is missing or damaged"))
}
