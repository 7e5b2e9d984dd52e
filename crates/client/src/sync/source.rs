//! The grid that is copied from. It may have lost a supernode, which must not hold up the versions that can do without it.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use gridvault_api::{Key, StoredBlock};
use gridvault_block::Home;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    Client, Error, Result,
    get::fetch::{Wanted, read_some},
    session::Session,
};

const ASK_EVERY: Duration = Duration::from_secs(2);
/// A supernode that has had too few peers for this long is not waited for. The next run will try again.
const GIVE_UP_AFTER: Duration = Duration::from_secs(20);

pub(super) struct Source {
    pub client: Client,
    /// The homes of the supernodes that are not waited for.
    given_up: watch::Sender<Vec<RangeInclusive<Home>>>,
}

impl Source {
    pub fn new(client: &Client) -> Self {
        Self { client: client.clone(), given_up: watch::Sender::default() }
    }

    /// Keeps track of the supernodes that are down. Returns only once no gateway answers.
    pub async fn watch(&self) -> Error {
        let mut down_since = BTreeMap::new();
        loop {
            sleep(ASK_EVERY).await;
            let down = match self.client.grid_info().await {
                Ok(info) => info.down.into_iter().map(RangeInclusive::into_inner),
                Err(error) => return error,
            };
            down_since = down.map(|homes| (homes, down_since.remove(&homes).unwrap_or_else(Instant::now))).collect();
            let long_down = down_since.iter().filter(|(_, since)| since.elapsed() >= GIVE_UP_AFTER);
            self.given_up.send_replace(long_down.map(|((first, last), _)| *first..=*last).collect());
        }
    }

    /// Returns once a supernode has been given up whose homes are `needed`.
    async fn until_given_up(&self, needed: impl Fn(&RangeInclusive<Home>) -> bool) {
        drop(self.given_up.subscribe().wait_for(|given_up| given_up.iter().any(&needed)).await);
    }

    /// Waits for a call that needs every supernode. `None` if it is given up.
    pub async fn unless_down<T>(&self, call: impl Future<Output = Result<T>>) -> Result<Option<T>> {
        self.unless_given_up(|_| true, call).await
    }

    /// The same for a call that needs only the supernode of `key`.
    pub async fn unless_key_is_down<T>(&self, key: &Key, call: impl Future<Output = Result<T>>) -> Result<Option<T>> {
        self.unless_given_up(|homes| homes.contains(&key.address().home()), call).await
    }

    async fn unless_given_up<T>(
        &self,
        needed: impl Fn(&RangeInclusive<Home>) -> bool,
        call: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        tokio::select! {
            biased;
            () = self.until_given_up(needed) => Ok(None),
            outcome = call => if let Err(Error::TimedOut(_)) = outcome { Ok(None) } else { outcome.map(Some) },
        }
    }

    /// Reads blocks as they are stored. Fails as `Broken` if any cannot be had.
    pub async fn read(&self, session: &Session, wanted: &[Wanted]) -> Result<Vec<StoredBlock>> {
        let mut blocks = Vec::new();
        while blocks.len() < wanted.len() {
            let unread = Vec::from_iter(&wanted[blocks.len()..]);
            let read = tokio::select! {
                biased;
                () = self.until_given_up(|homes| unread.iter().any(|it| homes.contains(&it.0.home()))) => {
                    return Err(Error::Broken("one of its blocks lies in a supernode that is down".into()));
                }
                read = read_some(session, &unread) => read,
            };
            match read {
                Err(Error::TimedOut(why)) => return Err(Error::Broken(format!("a block cannot be read: {why}"))),
                read => blocks.extend(read?.into_iter().take(unread.len())),
            }
        }
        Ok(blocks)
    }
}
