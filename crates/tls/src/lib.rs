//! The grid's certificate authority, and TLS among its members and with its clients. See `docs/security.md`.
//!
//! An [`Authority`] issues [`Credentials`] to the grid's members, which present them to each other and to clients.
//! Clients have only a token and no certificate, so they can never use the peer protocol.

mod authority;
mod credentials;
mod files;
mod handshake_limiter;
mod stream;

pub use authority::{Authority, Subject};
pub use credentials::{Credentials, client_config, fingerprint};
pub use files::{read_secret, read_small, read_small_text, write_new_secret, write_secret};
pub use handshake_limiter::{HandshakeLimiter, PendingHandshake};
pub use stream::{Acceptor, Connector, Stream};

/// The name in every member's certificate, and the only name that Gridvault's own programs check. Members are
/// interchangeable, so their addresses may change without new certificates.
pub const SERVER_NAME: &str = "gridvault";

/// The file names in an authority's folder and in a member's folder.
pub const AUTHORITY_FILE: &str = "authority.pem";
pub const CERTIFICATE_FILE: &str = "certificate.pem";
pub const KEY_FILE: &str = "key.pem";
const AUTHORITY_KEY_FILE: &str = "authority-key.pem";
const TOKEN_KEY_FILE: &str = "token.key";
