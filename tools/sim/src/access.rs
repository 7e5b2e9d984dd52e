//! The access-control workload of a random run (tokens, locks, holds and conditional writes), and the checks on it
//! afterwards.
//!
//! Any user may try any activity. The user's `Link` checks that calls without the right are denied, and the
//! linearizability check covers the rest.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures::{future::join, stream};
use gridvault_api::{
    self as api, Act, AdminCommand, AdminReply, Amendment, AuditEventId, BlockApi, Condition, Deletion, Key, NewToken,
    Retention, Role, Root, Token, Until,
};
use gridvault_client::{Change, Error, PutOptions};
use tokio::time::sleep;

use crate::{
    Check,
    user::{User, key},
    workload::{store, trickle},
    world::Dice,
};

/// Every key of a random run begins with one of these.
pub const PREFIXES: [&str; 2] = ["db/", "db2/"];

/// A node that starts with a wrong clock goes on from the map's record of the time, which is no older than this.
const RECORD_AGE_MS: u64 = 3_600_000;

#[derive(Clone, Copy, Debug)]
pub enum AccessActivity {
    BackUpLocked,
    /// Locks a version, whether or not that would shorten its lock.
    Lock,
    /// Sets, changes or lifts a hold.
    Hold,
    Amend,
    /// Two requests at once retain or delete, each only if the key's newest version is still the one that was seen.
    RaceOnACondition,
    /// Makes a token, and revokes it while a backup is using it.
    Revoke,
}

impl AccessActivity {
    pub const ALL: [Self; 6] =
        [Self::BackUpLocked, Self::Lock, Self::Hold, Self::Amend, Self::RaceOnACondition, Self::Revoke];

    pub async fn perform(self, user: &User, key: &Key, content: Bytes) -> Result<(), Error> {
        let dice = &user.grid.world.dice;
        match self {
            Self::BackUpLocked => {
                let options =
                    PutOptions { replace: dice.chance(0.3), lock: Some(any_end(user)), ..PutOptions::default() };
                user.client
                    .reporting(
                        &key.clone().into(),
                        user.put(key, &content, stream::iter([Ok(content.clone())]), options),
                    )
                    .await?;
            }
            Self::Lock => {
                let Some(root) = any_backup(user).await else { return Ok(()) };
                user.client.lock(&root.key, root.version, any_end(user)).await?;
            }
            Self::Hold | Self::Amend => {
                let Some(root) = any_backup(user).await else { return Ok(()) };
                let mut amendment = Amendment::hold(&root, root.held_until_ms);
                amendment.was_held_until_ms = dice.chance(0.5).then_some(root.held_until_ms);
                if let Self::Amend = self {
                    amendment.annotation = dice.bytes(dice.within(0..4)).into();
                } else {
                    let soon_ms = user.grid.world.wall_clock_ms() + dice.scale(100..=60_000);
                    amendment.held_until_ms = dice.pick([0, soon_ms, u64::MAX]).unwrap_or_default();
                }
                user.client.change(&root.key, amendment).await?;
            }
            Self::RaceOnACondition => drop(join(change_if_unchanged(user, key), change_if_unchanged(user, key)).await),
            Self::Revoke => {
                let new = any_token(dice, format!("doomed{}", user.grid.transcript.tick()));
                let bearer = user.with_token(issue(user, NewToken { role: Role::Write, ..new }).await?);
                let backup = bearer.back_up_from(key, &content, trickle(dice, &content, 2_000), dice.chance(0.3));
                let revocation = async {
                    sleep(dice.millis(1..=2_000)).await;
                    revoke(user, &bearer).await
                };
                if let (Err(Error::Refused(api::Error::Denied(_))), Ok(())) = join(backup, revocation).await {
                    user.grid.world.mark("a token revoked during a backup");
                }
                bearer.client.remove(key, None).await?;
            }
        }
        Ok(())
    }
}

/// A random token of any role but admin. There are few domains, so that tokens share them.
pub fn any_token(dice: &Dice, name: String) -> NewToken {
    let roles = [Role::Watch, Role::Read, Role::Append, Role::Append, Role::Write, Role::Write, Role::Write];
    let role = dice.pick(roles).unwrap_or(Role::Write);
    let confined = |chance| role != Role::Watch && dice.chance(chance);
    NewToken {
        request: dice.any(),
        name,
        role,
        prefix: dice.pick(PREFIXES.into_iter().chain(["db"])).filter(|_| confined(0.3)).unwrap_or_default().into(),
        domain: dice.pick(["acme", "globex"]).filter(|_| confined(0.7)).map(Into::into),
        longest_lock: dice.chance(0.3).then(|| dice.millis(1_000..=100_000)),
        room_bytes: None,
    }
}

pub async fn issue(administrator: &User, token: NewToken) -> Result<Token, Error> {
    match administrator.client.execute(AdminCommand::CreateToken(token)).await? {
        AdminReply::Token(token) => Ok(token),
        other => panic!("{other:?} is not a token"),
    }
}

pub async fn revoke(administrator: &User, bearer: &User) -> Result<(), Error> {
    let serial = bearer.grant.serial;
    administrator.grid.transcript.revocation_ordered(serial);
    let serial = administrator.grid.world.dice.chance(0.5).then_some(serial);
    administrator.client.execute(AdminCommand::RevokeToken { name: bearer.grant.name.clone(), serial }).await.map(drop)
}

/// On a grid without faults, every gateway refuses a token as soon as its revocation has been acknowledged.
pub async fn check_revocation(administrator: &User) -> Check {
    administrator.wait_until_settled().await?;
    let (grid, failed) = (&administrator.grid, |error| format!("a token could not be made and revoked: {error}"));
    let token = issue(administrator, any_token(&grid.world.dice, "last".into())).await.map_err(failed)?;
    let bearer = administrator.with_token(token);
    revoke(administrator, &bearer).await.map_err(failed)?;
    let members = grid.map().into_iter().flat_map(|map| map.nodes.values().cloned().collect::<Vec<_>>());
    for node in members.map(|member| member.info.name).filter(|node| grid.nodes().contains(node)) {
        match bearer.link(&node).look_up(key("db/key0"), None).await {
            Err(error) if error.is_retryable() || matches!(error, api::Error::Denied(_)) => {}
            answer => return Err(format!("{node} has answered a revoked token: {answer:?}")),
        }
    }
    Ok(())
}

/// Lifts all holds, and skips to the time at which the last lock ends, so that all of `roots` can be deleted.
pub async fn end_locks(administrator: &User, roots: &[Root]) -> Check {
    let grid = &administrator.grid;
    for root in roots.iter().filter(|root| root.held_until_ms > 0) {
        let change = Amendment::hold(root, 0);
        let lifted = administrator.client.change(&root.key, change).await;
        lifted.map_err(|error| format!("the hold on {root:?} could not be lifted: {error}"))?;
    }
    if let Some(last_ms) = roots.iter().map(|root| root.locked_until_ms).max().filter(|end_ms| *end_ms > 0) {
        grid.nodes().iter().for_each(|node| grid.process(node).set_clock_error(0));
        // Only five slow clocks can set the guarded time back, and so delay a lock's end.
        let delay_ms = if grid.transcript.clocks_are_right() { 0 } else { grid.world.most_behind_ms() + RECORD_AGE_MS };
        grid.world.skip_to(last_ms.saturating_add(delay_ms));
    }
    Ok(())
}

/// On a grid at rest, the domains' usage is that of `roots`, and adds up to the grid's.
pub async fn check_usage(administrator: &User, roots: &[Root]) -> Check {
    let status = administrator.wait_until_settled().await?;
    let reply = administrator.client.execute(AdminCommand::ListUsage).await;
    let Ok(AdminReply::Usage(usage)) = reply else { return Err(format!("the usage cannot be read: {reply:?}")) };
    let agrees = |domain| {
        let own = || roots.iter().filter(move |root| root.domain == domain && !root.key.is_reserved());
        let keys = BTreeSet::from_iter(own().map(|root| &root.key)).len() as u64;
        let told = usage.of(domain);
        (told.keys, told.versions, told.logical_bytes)
            == (keys, own().count() as u64, own().map(|root| root.bytes).fold(0, u64::saturating_add))
    };
    let stored_bytes: u64 = usage.domains.values().map(|usage| usage.stored_bytes).sum();
    let mut domains = roots.iter().map(|root| root.domain).chain(usage.domains.keys().copied());
    let is_right = usage.complete && stored_bytes == status.compressed_bytes && domains.all(agrees);
    is_right
        .then_some(())
        .ok_or_else(|| format!("{usage:?} is not that of {} bytes and {roots:?}", status.compressed_bytes))
}

/// Checks, after every version has been deleted, that the audit log has an entry for each deletion.
pub async fn check_log(administrator: &User) -> Check {
    let (mut unlogged, mut after) = (administrator.grid.transcript.roots_seen(), AuditEventId::default());
    while let Some(first) = unlogged.first() {
        let page = administrator.client.execute(AdminCommand::ReadLog { after }).await;
        let Ok(AdminReply::AuditEvents(audit_events)) = page else {
            return Err(format!("the log cannot be read: {page:?}"));
        };
        after =
            audit_events.last().ok_or_else(|| format!("{first:?} has been deleted, and the log does not say so"))?.id;
        for audit_event in audit_events {
            let Act::Deleted { key, domain, first, last, .. } = audit_event.act else { continue };
            unlogged
                .retain(|root| (&root.key, root.domain) != (&key, domain) || !(first..=last).contains(&root.version));
        }
    }
    Ok(())
}

/// A random end for a lock. Some locks end during the random run, and some outlast it.
fn any_end(user: &User) -> Until {
    let world = &user.grid.world;
    let length = Duration::from_millis(world.dice.scale(100..=1_000_000));
    let time_ms = world.wall_clock_ms() + length.as_millis() as u64;
    if world.dice.chance(0.5) { Until::After(length) } else { Until::At { time_ms } }
}

/// A random backup. Never a tree that was built block by block: after a disaster those cannot be healed, and must stay
/// deletable.
async fn any_backup(user: &User) -> Option<Root> {
    let roots = user.roots().await.ok()?;
    user.grid.world.dice.pick(roots.into_iter().filter(|root| user.grid.transcript.content_of(root).is_some()))
}

async fn change_if_unchanged(user: &User, key: &Key) -> Result<(), Error> {
    let (dice, transcript) = (&user.grid.world.dice, &user.grid.transcript);
    let receipt = store(user, vec![dice.within(0..4); 300].into(), Vec::new()).await.map_err(Error::Refused)?;
    let newest = match user.client.look_up(key, None).await {
        Err(error) if error.is_not_found() => None,
        found => Some(found?.version),
    };
    let delete = newest.filter(|_| dice.chance(0.5)).map(Deletion::Only);
    let change = match delete.filter(|_| !dice.chance(0.5)) {
        Some(deletion) => Change::from(deletion),
        None => Retention { replaces: delete, ..Retention::from_marks(receipt, transcript.begin_backup(None)) }.into(),
    };
    let change = Change { only_if: Some(Condition::still(newest)), ..change };
    user.client.change(key, change).await.map(drop)
}
