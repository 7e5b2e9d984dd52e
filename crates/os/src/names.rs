//! Looks host names up, and keeps a grid working while that is slow or fails.
//!
//! With one silent name server, the system's resolver takes 5 s for every lookup, which is longer than any timeout of a
//! grid. So a lookup goes on though its caller gives up, and the name's last addresses are used meanwhile.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, LazyLock},
    time::Duration,
};

use futures::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

/// A lookup has this long, from its start, before the name's last addresses are used.
const PATIENCE: Duration = Duration::from_millis(100);

type Lookup = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, Arc<io::Error>>>>;

#[derive(Clone)]
struct Name {
    latest: Lookup,
    began: Instant,
    /// From the last lookup that succeeded before the latest.
    known: Option<Vec<SocketAddr>>,
}

#[derive(Default)]
struct Names(Mutex<HashMap<String, Name>>);

/// The addresses of `host:port`. Only a name that this process has never found takes as long as the resolver does, so
/// call this outside the timeout for connecting.
pub async fn resolve(endpoint: &str) -> io::Result<Vec<SocketAddr>> {
    static NAMES: LazyLock<Names> = LazyLock::new(Names::default);
    if let Ok(address) = endpoint.parse() {
        return Ok(vec![address]);
    }
    let look_up = || {
        let endpoint = endpoint.to_owned();
        let lookup = tokio::task::spawn_blocking(move || endpoint.to_socket_addrs().map(Vec::from_iter));
        async { lookup.await? }.boxed()
    };
    NAMES.resolve(endpoint, look_up).await
}

impl Names {
    /// A name has one lookup under way at a time.
    async fn resolve(
        &self,
        endpoint: &str,
        look_up: impl Fn() -> BoxFuture<'static, io::Result<Vec<SocketAddr>>>,
    ) -> io::Result<Vec<SocketAddr>> {
        let begin = |known| Name { latest: look_up().map_err(Arc::new).boxed().shared(), began: Instant::now(), known };
        let renew = |name: &mut Name| {
            if let Some(outcome) = tokio::task::unconstrained(name.latest.clone()).now_or_never() {
                *name = begin(outcome.ok().or(name.known.take()));
            }
        };
        let Name { latest, began, known } =
            self.0.lock().entry(endpoint.into()).and_modify(renew).or_insert_with(|| begin(None)).clone();
        match known {
            Some(known) => Ok(timeout_at(began + PATIENCE, latest).await.ok().and_then(Result::ok).unwrap_or(known)),
            None => latest.await.map_err(|error| io::Error::new(error.kind(), error)),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    const SLOW: Duration = Duration::from_secs(5);

    /// The port stands for the address. A lookup without one fails.
    async fn port(names: &Names, answer: Option<u16>, takes: Duration) -> Option<u16> {
        let look_up = || {
            let answer = answer.map(|port| vec![SocketAddr::from(([127, 0, 0, 1], port))]);
            sleep(takes).map(|()| answer.ok_or(io::ErrorKind::NotFound.into())).boxed()
        };
        Some(timeout(SLOW / 2, names.resolve("name:1", look_up)).await.ok()?.ok()?[0].port())
    }

    #[tokio::test(start_paused = true)]
    async fn a_name_follows_its_lookups_and_keeps_its_addresses_while_those_are_slow_or_fail() {
        let names = &Names::default();
        assert_eq!(port(names, None, Duration::ZERO).await, None);
        assert_eq!(port(names, Some(1), SLOW).await, None, "its caller gives up, and the lookup goes on");
        sleep(SLOW).await;
        assert_eq!(port(names, Some(2), SLOW).await, Some(1));
        assert_eq!(port(names, Some(9), Duration::ZERO).await, Some(1), "no second lookup begins meanwhile");
        sleep(SLOW).await;
        assert_eq!(port(names, None, Duration::ZERO).await, Some(2));
        assert_eq!(port(names, Some(3), PATIENCE / 2).await, Some(3));
    }
}
