//! The access tokens that have been issued, and the names of the deduplication domains.
//!
//! One supernode keeps them all, so that names and serial numbers are unique. Checking a token does not need this
//! table.

use std::collections::BTreeSet;

use gridvault_api::{DEFAULT_DOMAIN, Error, Grant, Issued, NewToken, Result, Role, Serial};
use gridvault_block::{Address, Domain};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use super::filtered;

/// The supernode that contains this address keeps the tokens, and the audit log of admin commands.
pub const ADMIN_ADDRESS: Address = Address([0; 32]);

/// Enough for about 60,000 tokens with short prefixes. All are in one supernode's memory, and are listed in one reply.
const MAX_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredTokens")]
pub struct Tokens {
    /// The latest token with each name, and the id of the request that created it.
    named: OrdMap<String, (u64, Issued)>,
    domains: OrdMap<String, Domain>,
    last: Serial,
    /// These two follow from the others. A new leader replays every issue in its log, so none may scan the table.
    #[serde(skip)]
    prefix_bytes: usize,
    #[serde(skip)]
    domain_numbers: OrdSet<Domain>,
}

#[derive(Deserialize)]
struct StoredTokens {
    #[serde(deserialize_with = "super::read_map")]
    named: OrdMap<String, (u64, Issued)>,
    #[serde(deserialize_with = "super::read_map")]
    domains: OrdMap<String, Domain>,
    last: Serial,
}

impl From<StoredTokens> for Tokens {
    fn from(StoredTokens { named, domains, last }: StoredTokens) -> Self {
        let prefix_bytes = named.values().map(|(_, issued)| issued.grant.prefix.len()).sum();
        let domain_numbers = domains.values().copied().collect();
        Self { named, domains, last, prefix_bytes, domain_numbers }
    }
}

impl Default for Tokens {
    fn default() -> Self {
        let founder = Issued { grant: Grant::founder(), domain: None, created_ms: 0, revoked: false };
        let last = founder.grant.serial;
        let domains = OrdMap::unit(DEFAULT_DOMAIN.into(), Domain::SHARED);
        StoredTokens { named: OrdMap::unit(founder.grant.name.clone(), (0, founder)), domains, last }.into()
    }
}

impl Tokens {
    /// The latest token with this name. It may have been revoked, which only the map records.
    pub fn named(&self, name: &str) -> Option<&Issued> {
        self.named.get(name).map(|(_, issued)| issued)
    }

    pub fn all(&self) -> impl Iterator<Item = &Issued> {
        self.named.values().map(|(_, issued)| issued)
    }

    /// Every domain, by name. A domain outlives its tokens.
    pub fn domains(&self) -> impl Iterator<Item = (&str, Domain)> {
        self.domains.iter().map(|(name, domain)| (name.as_str(), *domain))
    }

    /// Up to two domains that have a client's token. Administrators and watchers are no tenants.
    pub fn tenants(&self, revoked: &BTreeSet<Serial>) -> BTreeSet<Domain> {
        let grants = self.all().map(|issued| &issued.grant).filter(|grant| !revoked.contains(&grant.serial));
        let mut domains = grants.filter(|it| !matches!(it.role, Role::Admin | Role::Watch)).map(|grant| grant.domain);
        let first = domains.next();
        first.into_iter().chain(domains.find(|other| Some(*other) != first)).collect()
    }

    /// The approximate memory that the tokens and the names of the domains take.
    fn bytes(&self) -> usize {
        256 * self.named.len() + self.prefix_bytes + 128 * self.domains.len()
    }

    /// The refusal of a token for which there is no room.
    pub fn full() -> Error {
        let advice = "revoke tokens, and delete the backups of domains that are no longer needed";
        Error::Invalid(format!("the grid has as many tokens or domains as it can store; {advice}"))
    }

    /// Even at the size limit, an administrator's token can take a revoked token's name, since that adds nothing.
    fn has_room_for(&self, new: &NewToken, replaces: bool) -> bool {
        (replaces && new.prefix.is_empty() && new.domain.is_none()) || self.bytes() <= MAX_BYTES
    }

    pub fn has_no_room_for_domain(&self, new: &NewToken, most: usize) -> bool {
        new.domain.as_ref().is_some_and(|name| !self.domains.contains_key(name)) && self.domains.len() >= most
    }

    /// What must be [freed](Self::free) before `new` is issued: the revoked tokens if the table is full, and the next
    /// serial numbers if an earlier version of the program has let them be revoked in advance.
    pub fn in_the_way_of(&self, new: &NewToken, revoked: &BTreeSet<Serial>) -> Vec<Serial> {
        let mut serials = Vec::from_iter(self.next_serials().take_while(|serial| revoked.contains(serial)));
        if !self.has_room_for(new, self.named(&new.name).is_some()) {
            serials.extend(self.all().map(|issued| issued.grant.serial).filter(|serial| revoked.contains(serial)));
        }
        serials
    }

    /// The highest serial number that has been given out or skipped.
    pub(crate) fn last(&self) -> Serial {
        self.last
    }

    pub(crate) fn skipping_through(self, serial: Serial) -> Self {
        Self { last: self.last.max(serial), ..self }
    }

    fn next_serials(&self) -> impl Iterator<Item = Serial> + use<> {
        (self.last.0.saturating_add(1)..Serial::RETENTION.0).map(Serial)
    }

    /// The domains that have no token but those that are `revoked`. The default domain is never idle.
    pub fn idle_domains(&self, revoked: &BTreeSet<Serial>) -> Vec<Domain> {
        let live = self.all().map(|issued| &issued.grant).filter(|grant| !revoked.contains(&grant.serial));
        let in_use: BTreeSet<_> = live.map(|grant| grant.domain).chain([Domain::SHARED]).collect();
        self.domains.values().copied().filter(|domain| !in_use.contains(domain)).collect()
    }

    /// A token that is dropped stays revoked, and no serial number is ever used again.
    pub(super) fn free(&mut self, revoked: &[Serial], domains: &[Domain]) {
        let revoked = BTreeSet::from_iter(revoked.iter().copied());
        self.last = self.next_serials().take_while(|serial| revoked.contains(serial)).last().unwrap_or(self.last);
        self.named = filtered(&self.named, |_, (_, issued)| !revoked.contains(&issued.grant.serial));
        let idle: BTreeSet<_> = self.idle_domains(&revoked).into_iter().filter(|it| domains.contains(it)).collect();
        let domains = filtered(&self.domains, |_, domain| !idle.contains(domain));
        *self = StoredTokens { named: self.named.clone(), domains, last: self.last }.into();
    }

    /// Gives a domain its name, unless either is taken.
    pub(super) fn name(&mut self, name: &str, domain: Domain) -> Result<()> {
        let is_new = !self.domains.contains_key(name) && !self.domain_numbers.contains(&domain);
        if !is_new && let Some((other, _)) = self.domains().find(|it| (it.0 == name) != (it.1 == domain)) {
            return Err(Error::Invalid(format!("the domain {other} has that name or that number")));
        }
        if self.bytes() > MAX_BYTES {
            return Err(Self::full());
        }
        self.domains.insert(name.into(), domain);
        self.domain_numbers.insert(domain);
        Ok(())
    }

    /// Creates a token. A name can be reused only if it still belongs to the token with the serial number `revoked`.
    /// A new domain gets the `number` if that is free, and otherwise its token's.
    pub(super) fn issue(
        &mut self,
        new: &NewToken,
        revoked: Option<Serial>,
        created_ms: u64,
        number: Option<Domain>,
    ) -> Result<Grant> {
        match self.named.get(&new.name) {
            Some((request, made)) if *request == new.request && made.created_ms > 0 => return Ok(made.grant.clone()),
            Some((_, other)) if Some(other.grant.serial) != revoked => {
                return Err(Error::Invalid(format!("there is a token named {} already; revoke it first", new.name)));
            }
            _ => {}
        }
        if !self.has_room_for(new, revoked.is_some()) {
            return Err(Self::full());
        }
        let is_free = |serial: &Serial| !self.domain_numbers.contains(&Domain(serial.0));
        let Serial(serial) =
            self.next_serials().find(is_free).ok_or(Error::Invalid("no more tokens can be made".into()))?;
        self.last = Serial(serial);
        let number = number.filter(|number| is_free(&Serial(number.0))).unwrap_or(Domain(serial));
        let domain = new.domain.clone().map(|name| *self.domains.entry(name).or_insert(number));
        self.domain_numbers.extend(domain);
        let grant = Grant {
            serial: self.last,
            name: new.name.clone(),
            role: new.role,
            prefix: new.prefix.clone(),
            domain: domain.unwrap_or(Domain::SHARED),
            longest_lock: new.longest_lock.or((new.role != Role::Admin).then_some(NewToken::USUAL_LONGEST_LOCK)),
            room_bytes: new.room_bytes.or((new.role != Role::Admin).then_some(NewToken::SMALL_ROOM_BYTES)),
        };
        let issued = Issued { grant: grant.clone(), domain: new.domain.clone(), created_ms, revoked: false };
        let replaced = self.named.insert(new.name.clone(), (new.request, issued));
        self.prefix_bytes = self.prefix_bytes + new.prefix.len() - replaced.map_or(0, |(_, it)| it.grant.prefix.len());
        Ok(grant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_that_is_read_back_is_the_same_after_any_changes() {
        let (mut tokens, mut dice) = (Tokens::default(), 1u64);
        let mut below = |bound: u64| {
            dice = dice.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (dice >> 33) % bound
        };
        for request in 0..2000 {
            let (name, domain) = (below(30).to_string(), below(20).to_string());
            let (bearer, number) = (tokens.named(&name).map(|it| it.grant.serial), Domain(below(2000) as u32));
            match below(5) {
                0 => tokens.free(bearer.as_slice(), &Vec::from_iter(tokens.domains().map(|it| it.1))),
                1 => drop(tokens.name(&domain, number)),
                kind => {
                    let (prefix, domain) = ("p".repeat(below(9) as usize), (kind > 2).then_some(domain));
                    let new = NewToken {
                        request,
                        name,
                        role: Role::Append,
                        prefix,
                        domain,
                        longest_lock: None,
                        room_bytes: None,
                    };
                    tokens.issue(&new, bearer, 1, Some(number)).unwrap();
                }
            }
            assert_eq!(postcard::from_bytes::<Tokens>(&postcard::to_stdvec(&tokens).unwrap()).unwrap(), tokens);
            assert_eq!(tokens.domain_numbers.len(), tokens.domains.len());
        }
    }

    #[test]
    fn tokens_cannot_be_made_without_end_but_a_revoked_one_can_be_replaced() {
        let token = |request: u64, prefix: String| NewToken {
            request,
            name: request.to_string(),
            role: Role::Append,
            prefix,
            domain: None,
            longest_lock: None,
            room_bytes: None,
        };
        let mut tokens = Tokens::default();
        assert!((0..10_000).any(|number| tokens.issue(&token(number, "p".repeat(2048)), None, 1, None).is_err()));
        let descendant = NewToken { name: "0".into(), role: Role::Admin, ..token(10_000, String::new()) };
        assert!(tokens.issue(&descendant, Some(Serial(1)), 1, None).is_ok());
    }

    #[test]
    fn a_domain_that_is_named_again_shares_neither_its_name_nor_its_number() {
        let mut tokens = Tokens::default();
        for (name, number, is_named) in [("acme", 1, true), ("acme", 1, true), ("acme", 2, false), ("beta", 1, false)] {
            assert_eq!(tokens.name(name, Domain(number)).is_ok(), is_named);
        }
        let (name, prefix, domain) = ("web1".into(), String::new(), Some("beta".into()));
        let new = NewToken { request: 1, name, role: Role::Read, prefix, domain, longest_lock: None, room_bytes: None };
        assert_eq!(tokens.issue(&new, None, 1, None).unwrap().domain, Domain(2));
    }

    #[test]
    fn a_full_table_takes_new_tokens_in_the_room_of_revoked_ones() {
        let token = |name: &str| {
            let (name, prefix, domain) = (name.into(), "p".repeat(2048), Some("acme".into()));
            NewToken { request: 1, name, role: Role::Append, prefix, domain, longest_lock: None, room_bytes: None }
        };
        let mut tokens = Tokens::default();
        assert!((0..10_000).any(|number| tokens.issue(&token(&number.to_string()), None, 1, None).is_err()));
        for (serial, name) in [(1, "0"), (2, "a new client")] {
            let (revoked, last) = ([Serial(serial)].into(), tokens.last);
            assert_eq!(tokens.issue(&token("one more"), None, 1, None), Err(Tokens::full()));
            tokens.free(&tokens.in_the_way_of(&token(name), &revoked), &[Domain(1)]);
            let grant = tokens.issue(&token(name), None, 1, None).unwrap();
            assert_eq!((grant.serial.0, grant.domain), (last.0 + 1, Domain(1)));
        }
    }
}
