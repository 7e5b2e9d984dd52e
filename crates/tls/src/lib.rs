//! Who belongs to a grid, and TLS between those who do and their clients. See `docs/security.md`.
//!
//! An [`Authority`] issues [`Credentials`] to the grid's members. Members show them to one another and to clients.
//! Clients have no certificate, only a token, and so can never open the peer protocol.

mod authority;
mod credentials;
mod files;
mod handshake_limiter;
mod stream;

pub use authority::{Authority, Subject};
pub use credentials::{Credentials, client_config};
pub use files::{read_secret, write_new_secret, write_secret};
pub use handshake_limiter::{Guest, HandshakeLimiter};
pub use stream::{Acceptor, Connector, Stream};

/// Every member's certificate bears this name, and it is the one that the grid's own programs check. Any member will
/// do for any other, so addresses may change without new certificates.
pub const SERVER_NAME: &str = "gridvault";

/// The files of an authority's folder and of a member's.
pub const AUTHORITY_FILE: &str = "authority.pem";
pub const CERTIFICATE_FILE: &str = "certificate.pem";
pub const KEY_FILE: &str = "key.pem";
const AUTHORITY_KEY_FILE: &str = "authority-key.pem";
const TOKEN_KEY_FILE: &str = "token.key";
