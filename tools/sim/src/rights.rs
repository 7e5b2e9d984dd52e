//! A reference model of authorization: what each token may do, written from `docs/security.md`. It shares no code with
//! the gateway's guard, which it checks.

use gridvault_api::{
    AdminCommand, Deletion, Grant, Key, Kind, NewToken, RESERVED_KEYS, Role, RootRequest, Token, Until,
};
use gridvault_block::Domain;

/// Whether a token has the right to a call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Right {
    Yes,
    No,
    /// The guard lets it through, and the grid's state may still deny it, as a lock does.
    Depends,
}

impl Right {
    pub fn only_if(allowed: bool) -> Self {
        if allowed { Self::Yes } else { Self::No }
    }
}

pub fn grant_of(token: &Token) -> Grant {
    Token::stated_grant(&token.id).expect("even a forged token of the simulator states a grant")
}

pub fn sees(grant: &Grant, domain: Domain) -> bool {
    grant.role == Role::Admin || grant.domain == domain
}

pub fn may_name(grant: &Grant, key: &Key) -> bool {
    reaches(&grant.prefix, key.as_str())
}

/// A prefix that ends in a letter or a digit is a whole name: `db` reaches `db` and `db/1`, and not `db2`.
fn reaches(prefix: &str, name: &str) -> bool {
    match prefix.ends_with(char::is_alphanumeric) {
        true => name == prefix || name.starts_with(&format!("{prefix}/")),
        false => name.starts_with(prefix),
    }
}

pub fn to_list(grant: &Grant, prefix: &str) -> Right {
    Right::only_if(grant.role >= Role::Read && (reaches(&grant.prefix, prefix) || grant.prefix.starts_with(prefix)))
}

pub fn to_watch(grant: &Grant) -> Right {
    Right::only_if(grant.prefix.is_empty() && grant.domain == Domain::SHARED)
}

pub fn to_order(grant: &Grant, command: &AdminCommand) -> Right {
    let may = match command {
        AdminCommand::ReportJob(report) => grant.role >= Role::Append && may_name(grant, &report.key),
        AdminCommand::BeginPlain { key, .. } => grant.role >= Role::Append && may_name(grant, key),
        AdminCommand::ListLeaders => grant.role >= Role::Append,
        AdminCommand::ReadTrail(_) => grant.role >= Role::Read,
        _ => grant.role == Role::Admin,
    };
    if may { Right::Depends } else { Right::No }
}

pub fn to_write_root(grant: &Grant, request: &RootRequest) -> Right {
    let (key, retain, delete) = (&request.key, request.retention(), request.deletion());
    let (lock, amend) = (request.lock(), request.amendment());
    let role = if amend.is_some() || (key.is_reserved() && !grant.prefix.starts_with(RESERVED_KEYS)) {
        Role::Admin
    } else if delete.is_some_and(|it| !matches!(it, Deletion::Unfinished(_)))
        || retain.is_some_and(|it| it.facts.kind == Kind::DeleteMarker)
    {
        Role::Write
    } else {
        Role::Append
    };
    if grant.role < role || !may_name(grant, key) {
        Right::No
    } else if delete.is_some() || lock.is_some() || amend.is_some() || may_exceed_a_limit(grant, request) {
        Right::Depends
    } else {
        Right::Yes
    }
}

/// Whether the request may be denied for the token's quota or its longest lock, whatever the key's versions are.
pub fn may_exceed_a_limit(grant: &Grant, request: &RootRequest) -> bool {
    let too_long = |longest| request.lock().is_some_and(|it| !matches!(it, Until::After(time) if time <= longest));
    grant.room_bytes.is_some_and(|room| room < NewToken::SMALL_ROOM_BYTES) || grant.longest_lock.is_some_and(too_long)
}
