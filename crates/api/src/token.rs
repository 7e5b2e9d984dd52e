//! Access tokens. A token has the form `ID.SECRET`: the id is a [`Grant`] in base 32, and the secret is the grid's MAC
//! of the id. In a token that a grid has issued, that grid's number follows the grant.

use std::{fmt, str::FromStr, time::Duration};

use data_encoding::{BASE32_NOPAD, HEXLOWER};
use gridvault_block::ReceiptKey;
use serde::{Deserialize, Serialize};

use crate::{Error, Grant, MAX_KEY_BYTES, Result, Role, Serial};

const FORMAT: u8 = 1;
const MAX_NAME_BYTES: usize = 64;
const SECRET_BYTES: usize = 20;

/// A string that is hidden in debug output, so that it is not logged by accident.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Secret(String);

impl Secret {
    pub fn new(text: String) -> Self {
        Self(text)
    }

    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// A client's credential. Its two halves also serve as the access key id and the secret access key in S3.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Secret", into = "Secret")]
pub struct Token {
    pub id: String,
    pub secret: Secret,
}

impl Token {
    /// Decodes the grant in a token's id, without verifying it. Only a node has the key to verify it.
    pub fn stated_grant(id: &str) -> Result<Grant> {
        Ok(Self::decode(id)?.0)
    }

    /// The only grid that the token is for. `None` in the authority's own, and in some tokens of the grids that
    /// formed without `gridvault coordinator form`.
    pub fn stated_grid(&self) -> Option<u64> {
        Self::decode(&self.id).ok()?.1
    }

    /// Decodes the grant and the grid in a token's id, without verifying them.
    pub fn decode(id: &str) -> Result<(Grant, Option<u64>)> {
        let bytes = BASE32_NOPAD.decode(id.as_bytes()).map_err(|_| not_ours())?;
        let [FORMAT, fields @ ..] = &bytes[..] else { return Err(not_ours()) };
        let (grant, grid) = postcard::take_from_bytes(fields).map_err(|_| not_ours())?;
        Ok((grant, grid.try_into().ok().map(u64::from_le_bytes)))
    }

    pub fn text(&self) -> Secret {
        Secret(format!("{}.{}", self.id, self.secret.0))
    }
}

impl FromStr for Token {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (id, secret) = text.split_once('.').ok_or_else(not_ours)?;
        Ok(Self { id: id.into(), secret: Secret(secret.into()) })
    }
}

impl TryFrom<Secret> for Token {
    type Error = Error;

    fn try_from(text: Secret) -> Result<Self> {
        text.0.parse()
    }
}

impl From<Token> for Secret {
    fn from(token: Token) -> Self {
        token.text()
    }
}

fn not_ours() -> Error {
    Error::Denied("the token was not issued by this grid".into())
}

/// The secret with which a grid signs its tokens. Every node has it, and no client.
#[derive(Clone)]
pub struct TokenKey(pub [u8; 32]);

impl TokenKey {
    /// A token that names no grid. A new grid serves it only if the grant is [the authority's](Grant::authority).
    pub fn sign(&self, grant: &Grant) -> Token {
        self.sign_fields(grant)
    }

    /// A token for one grid.
    pub fn sign_for(&self, grid: u64, grant: &Grant) -> Token {
        self.sign_fields(&(grant, grid.to_le_bytes()))
    }

    fn sign_fields(&self, fields: &impl Serialize) -> Token {
        let bytes = postcard::to_extend(fields, vec![FORMAT]).expect("a grant has only plain fields");
        let id = BASE32_NOPAD.encode(&bytes);
        Token { secret: self.secret_of(&id), id }
    }

    /// Replaces the request's number by a MAC of the whole request and its sender, which is what the grid stores and
    /// logs. A retry is given the token's secret again, so nothing that can be read later may pass for a retry.
    pub fn blind(&self, sender: Serial, token: NewToken) -> NewToken {
        let key = blake3::derive_key("gridvault 2027-01-05 requests for tokens", &self.0);
        let bytes = postcard::to_extend(&(sender, &token), Vec::new()).expect("a request has only plain fields");
        let mac = blake3::keyed_hash(&key, &bytes);
        NewToken { request: u64::from_le_bytes(std::array::from_fn(|at| mac.as_bytes()[at])), ..token }
    }

    /// The key that signs a grid's receipts, from the one in its map.
    pub fn receipt_key(&self, of_map: &ReceiptKey) -> ReceiptKey {
        ReceiptKey(blake3::derive_key("gridvault 2027-01-08 receipts", [self.0, of_map.0].as_flattened()))
    }

    pub fn secret_of(&self, id: &str) -> Secret {
        Secret(HEXLOWER.encode(&blake3::keyed_hash(&self.0, id.as_bytes()).as_bytes()[..SECRET_BYTES]))
    }

    /// Checks the token's MAC and returns its grant. The caller must check in the map whether the token is revoked.
    pub fn verify(&self, token: &Token) -> Result<Grant> {
        // Hashes are compared in constant time.
        let hash = |secret: &Secret| blake3::hash(secret.0.as_bytes());
        if hash(&self.secret_of(&token.id)) == hash(&token.secret) {
            Token::stated_grant(&token.id)
        } else {
            Err(not_ours())
        }
    }
}

impl fmt::Debug for TokenKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TokenKey(..)")
    }
}

/// An administrator's request to create a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewToken {
    /// An idempotency key: drawn at random, and the same in every retry. Keep it secret, since a retry gets the token.
    pub request: u64,
    pub name: String,
    pub role: Role,
    #[serde(default)]
    pub prefix: String,
    /// The name of a deduplication domain. Tokens with the same name share a domain, and tokens with none share
    /// [`gridvault_block::Domain::SHARED`].
    #[serde(default)]
    pub domain: Option<String>,
    /// See [`Grant::longest_lock`]. `None` for the default.
    #[serde(default)]
    pub longest_lock: Option<Duration>,
    /// See [`Grant::room_bytes`]. `None` for the default.
    #[serde(default)]
    pub room_bytes: Option<u64>,
}

impl NewToken {
    /// The default metadata quota: about three million roots with short keys in each supernode. The gateway fills it in.
    pub const USUAL_ROOM_BYTES: u64 = 1 << 30;
    /// The quota of a token whose record names none, as in the logs of formats 5 to 9.
    pub const SMALL_ROOM_BYTES: u64 = 64 << 20;
    /// The default lock limit for every role but admin. Nobody can lift a lock, so this bounds how long data that was
    /// written with a stolen token must be kept. It is long enough to lock a yearly backup until the next one is made.
    pub const USUAL_LONGEST_LOCK: Duration = Duration::from_secs(400 * 24 * 3600);

    /// Validates the name of a token or of a domain.
    pub fn check_name(name: &str) -> Result<()> {
        let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.@:+/".contains(&byte);
        match (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(plain) {
            true => Ok(()),
            false => Err(Error::Invalid(format!(
                "the name of a token or a domain is 1 to {MAX_NAME_BYTES} letters, digits and -_.@:+/"
            ))),
        }
    }

    pub fn check(&self) -> Result<()> {
        std::iter::once(&self.name).chain(&self.domain).try_for_each(|name| Self::check_name(name))?;
        let why = if self.prefix.len() > MAX_KEY_BYTES {
            format!("a prefix has at most {MAX_KEY_BYTES} bytes")
        } else if !Role::ALL.contains(&self.role) {
            "no token can have that role".into()
        } else if self.role == Role::Admin && (!self.prefix.is_empty() || self.domain.is_some()) {
            "an administrator can make any token, and so cannot be confined; use the role write".into()
        } else if self.role == Role::Watch && (!self.prefix.is_empty() || self.domain.is_some()) {
            "the status is of the whole grid, so the role watch takes no prefix or domain".into()
        } else {
            return Ok(());
        };
        Err(Error::Invalid(why))
    }
}

/// The grid's record of a token that it has issued. The secret is not stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued {
    pub grant: Grant,
    /// The name of `grant.domain`.
    pub domain: Option<String>,
    pub created_ms: u64,
    pub revoked: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: TokenKey = TokenKey([1; 32]);

    #[test]
    fn a_token_cannot_be_changed_or_taken_to_another_grid() {
        let grant = Grant { role: Role::Append, prefix: "db/".into(), ..Grant::founder() };
        let token: Token = KEY.sign(&grant).text().expose().parse().unwrap();
        assert_eq!(KEY.verify(&token), Ok(grant));
        assert!(TokenKey([2; 32]).verify(&token).is_err());
        assert!(KEY.verify(&Token { id: KEY.sign(&Grant::founder()).id, ..token.clone() }).is_err());
        assert!(KEY.verify(&Token { secret: Secret::new(String::new()), ..token.clone() }).is_err());
        assert!(!format!("{token:?}").contains(token.secret.expose()));
    }

    #[test]
    fn a_token_names_its_grid_or_none() {
        let (any, one) = (KEY.sign(&Grant::founder()), KEY.sign_for(7, &Grant::founder()));
        assert_eq!((any.stated_grid(), one.stated_grid(), KEY.verify(&one)), (None, Some(7), Ok(Grant::founder())));
        assert!(KEY.verify(&Token { id: any.id, ..one }).is_err());
    }
}
