//! Backups that are stopped, and go on from their unfinished roots.

use std::{io, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::ready, stream};
use gridvault_api::{Deletion, Key, Root, RootRequest};
use gridvault_client::{Error, PutOptions};
use tokio::time::{sleep, timeout};

use crate::{Check, user::User};

#[derive(Clone, Copy, Debug)]
pub enum Stop {
    /// The source stalls, and the client is killed after this long.
    Killed(Duration),
    SourceFails,
}

pub fn resumable() -> PutOptions {
    PutOptions { is_resumable: true, ..PutOptions::default() }
}

/// Such a request is no part of its key's history. If it had any effect on the versions, that would lack a cause.
pub fn concerns_no_version(request: &RootRequest) -> bool {
    matches!(request.action, gridvault_api::Action::Delete(Deletion::Unfinished(_)))
        || request.retention().is_some_and(|it| it.is_unfinished())
}

/// Begins a backup, which gets no further than `start`.
pub async fn stopped(user: &User, key: &Key, start: Bytes, stop: Stop, options: PutOptions) {
    let start = stream::once(ready(Ok(start)));
    let outcome = match stop {
        Stop::Killed(after) => timeout(after, user.client.put(key, start.chain(stream::pending()), options)).await,
        Stop::SourceFails => {
            let failure = stream::once(ready(Err(io::ErrorKind::UnexpectedEof.into())));
            Ok(user.client.put(key, start.chain(failure), options).await)
        }
    };
    if !matches!(outcome, Err(_) | Ok(Err(Error::Input(_) | Error::Refused(_) | Error::TimedOut(_)))) {
        user.grid.world.fail(format!("a backup of {key} that was stopped has ended with {outcome:?}"));
    }
}

/// Often tries `content` a few times in vain.
pub async fn perhaps_stopped(user: &User, key: &Key, content: &Bytes) {
    let (grid, dice) = (&user.grid, &user.grid.world.dice);
    while dice.chance(0.4) {
        let stop = if dice.chance(0.5) { Stop::Killed(dice.millis(200..=8_000)) } else { Stop::SourceFails };
        let options = PutOptions { cache: Some(grid.caches.for_a_backup(&grid.world)), ..resumable() };
        stopped(user, key, content.slice(..dice.within(content.len() / 2..=content.len())), stop, options).await;
    }
}

pub async fn unfinished(user: &User) -> Check<Vec<Root>> {
    let listed = user.client.list_unfinished("").try_collect().await;
    listed.map_err(|error| format!("the unfinished roots cannot be listed: {error}"))
}

/// Frees what a random run has left unfinished, since the later checks count blocks by the versions alone.
pub async fn free_all(user: &User) -> Check {
    // The slowest message of the random run may be a root request.
    sleep(Duration::from_millis(8_100)).await;
    for root in unfinished(user).await? {
        let freeing = user.client.delete(&root.key, Deletion::of(&root));
        freeing.await.map_err(|error| format!("{root:?} cannot be freed: {error}"))?;
    }
    Ok(())
}
