//! The grid's certificate authority (CA). Its key signs the members' certificates, and the token key is derived from
//! it. No running process needs the CA's key.

use std::{io, path::Path};

use gridvault_api::TokenKey;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};

use crate::{
    AUTHORITY_FILE, AUTHORITY_KEY_FILE, CERTIFICATE_FILE, KEY_FILE, SERVER_NAME, TOKEN_KEY_FILE,
    files::{about, read_public, read_secret, write_secret},
};

pub struct Authority {
    key: KeyPair,
    certificate: String,
}

/// Who a certificate is issued to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    /// One of the grid's own daemons.
    Member,
    /// An etcd server, which does not get the token key.
    Etcd,
}

impl Authority {
    pub fn exists(folder: &Path) -> bool {
        folder.join(AUTHORITY_KEY_FILE).exists()
    }

    pub fn create(folder: &Path) -> io::Result<Self> {
        if Self::exists(folder) {
            return Err(io::Error::other(format!("there is an authority in {} already", folder.display())));
        }
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(io::Error::other)?;
        let certificate = own_params(&key).self_signed(&key).map_err(io::Error::other)?.pem();
        write_secret(&folder.join(AUTHORITY_FILE), &certificate)?;
        write_secret(&folder.join(AUTHORITY_KEY_FILE), key.serialize_pem())?;
        Ok(Self { key, certificate })
    }

    pub fn open(folder: &Path) -> io::Result<Self> {
        let path = folder.join(AUTHORITY_KEY_FILE);
        let key = KeyPair::from_pem(&String::from_utf8_lossy(&read_secret(&path)?));
        let key = key.map_err(|error| about("use", &path, io::Error::other(error)))?;
        Ok(Self { key, certificate: read_public(&folder.join(AUTHORITY_FILE))? })
    }

    /// The CA's public certificate, in PEM.
    pub fn certificate(&self) -> &str {
        &self.certificate
    }

    pub fn token_key(&self) -> TokenKey {
        TokenKey(blake3::derive_key("gridvault 2027-01-04 token key", self.key.serialized_der()))
    }

    /// Writes new credentials into `folder`. `hosts` are the extra names and addresses for the certificate, which
    /// programs other than Gridvault will check.
    pub fn issue(&self, name: &str, hosts: &[String], subject: Subject, folder: &Path) -> io::Result<()> {
        let names: Vec<_> = std::iter::once(SERVER_NAME.to_owned()).chain(hosts.iter().cloned()).collect();
        let mut params = CertificateParams::new(names).map_err(io::Error::other)?;
        params.distinguished_name = named(name);
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(io::Error::other)?;
        let certificate = params.signed_by(&key, &Issuer::new(own_params(&self.key), &self.key));

        write_secret(&folder.join(AUTHORITY_FILE), &self.certificate)?;
        write_secret(&folder.join(CERTIFICATE_FILE), certificate.map_err(io::Error::other)?.pem())?;
        if subject == Subject::Member {
            write_secret(&folder.join(TOKEN_KEY_FILE), self.token_key().0)?;
        }
        write_secret(&folder.join(KEY_FILE), key.serialize_pem())
    }
}

/// Certificates are valid from 1975 to 4096, so that a wrong clock or a forgotten renewal cannot partition a grid.
fn own_params(key: &KeyPair) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = named(&format!("Gridvault {}", &blake3::hash(key.public_key_raw()).to_hex()[..12]));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

fn named(name: &str) -> DistinguishedName {
    let mut distinguished = DistinguishedName::new();
    distinguished.push(DnType::CommonName, name);
    distinguished
}
