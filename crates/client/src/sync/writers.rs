//! What a sync knows of the tokens that have written at its source, beyond what their versions say (R25).
//!
//! A client with a standby has a token of each grid, and a revocation at either may reach the other late. So the copies of
//! its versions await their source, whatever its role, and no run vouches for them while either grid has stopped it.

use std::{collections::BTreeMap, time::Duration};

use futures::future::try_join4;
use gridvault_api::{self as api, Root, Serial, Sites};
use tokio::time::timeout;

use crate::{Client, Error, Result};

/// A source that has too few clocks to tell the time may still have all its blocks.
const TIME_WITHIN: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub struct Writers {
    /// The source's time before the rest was asked, by which its probations end. 0 if it could not tell.
    pub(super) heard_ms: u64,
    /// The source's tokens that have a twin, and whether either of the two is revoked or suspended.
    is_stopped: BTreeMap<Serial, bool>,
}

impl Client {
    /// Asks this grid and the `target` of its sync. The token must cover `prefix`.
    pub async fn writers(&self, target: &Client, prefix: &str) -> Result<Writers> {
        let heard_ms = time_of(self, prefix).await;
        let here = async {
            match self.unless_down(sites_of(self)).await? {
                None | Some(Err(Error::TimedOut(_))) => Ok(None),
                sites => sites.transpose(),
            }
        };
        let (from, to, here, there) = try_join4(self.grid_info(), target.grid_info(), here, sites_of(target)).await?;
        // A source that cannot tell of its revocations ends no probation.
        let heard_ms = if here.is_some() { heard_ms } else { 0 };
        Ok(Writers::new(heard_ms, (from.grid, &here.unwrap_or_default()), (to.grid, &there)))
    }
}

impl Writers {
    fn new(heard_ms: u64, (from, source): (u64, &Sites), (to, target): (u64, &Sites)) -> Self {
        // Either grid may have forgotten a pair, with a revoked token's record.
        let by_source = source.twins.iter().map(|(own, twin)| (*own, (twin.grid == to).then_some(twin.serial)));
        let by_target = target
            .twins
            .iter()
            .filter(|(_, twin)| twin.grid == from)
            .map(|(theirs, twin)| (twin.serial, Some(*theirs)));
        let mut is_stopped = BTreeMap::new();
        for (own, theirs) in by_source.chain(by_target) {
            *is_stopped.entry(own).or_default() |=
                source.has_stopped(own) || theirs.is_some_and(|it| target.has_stopped(it));
        }
        Self { heard_ms, is_stopped }
    }

    /// Gives the source's versions, or their tombstones, the doubts that their writers deserve.
    pub(super) fn doubt(&self, roots: &mut [Root]) {
        for root in roots.iter_mut().filter(|root| !root.is_copy()) {
            if let Some(is_stopped) = self.is_stopped.get(&root.token) {
                root.by_append = true;
                root.facts.awaits_source |= is_stopped;
            }
        }
    }
}

/// Any key's peers will do.
async fn time_of(source: &Client, prefix: &str) -> u64 {
    let Ok(key) = prefix.parse().or_else(|_| "sync".parse()) else { return 0 };
    timeout(TIME_WITHIN, source.grid_time(&key)).await.map_or(0, |told| told.map_or(0, |time| time.earliest_ms))
}

async fn sites_of(client: &Client) -> Result<Sites> {
    match client.sites().await {
        // A release that does not know the command has no twins.
        Err(Error::Refused(api::Error::Invalid(_))) => Ok(Sites::default()),
        sites => sites,
    }
}
