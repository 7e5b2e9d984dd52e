//! Finding bases: the earlier backups that a new one can build on.
//!
//! Keys are spread over the supernodes by their hashes, so a key tells nothing of where last night's is. Instead, the
//! gateway that writes a large backup's root leaves a hint under each of the key's stems. A later key with one of those
//! stems finds the hint, and looks up the key that it names. Hints are only advice, so no call fails for one.
//! An unfinished root leaves its hint under a stem of its own, so that it displaces none of a version.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::{join, join_all, join4};
use gridvault_api::{Grant, Key, Kind, ListRequest, MAX_BASES, MAX_LISTING_BYTES, Result, Root, Serial, Shelf, Stems};
use gridvault_block::Address;
use gridvault_wire::leader::{AddHint, FindHints, List, LookUp};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use super::{list::list_page, router::Router};

/// How long a root's reply waits for its hints: about one failover. A leader that is only busy still adds the hint.
const ADD_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a search waits for busy leaders. A backup without its base would add far more to their load.
const FIND_TIMEOUT: Duration = Duration::from_secs(10);
/// So many tokens may have left a key unfinished, and each still finds its own root.
const MAX_UNFINISHED: u32 = 16;

/// Rate limits the hints under each stem that leaves out a number. All the keys of a fleet or of a bucket may share such a
/// stem, and every commit in the grid would then go through one leader. Any of those keys serves as a base.
#[derive(Default)]
pub struct HintLimiter {
    /// When each stem's hints so far will have been earned, those of all tokens or of one.
    earned_at: Mutex<BTreeMap<(Address, Option<Serial>), Instant>>,
}

impl HintLimiter {
    const ONE_EVERY: Duration = Duration::from_secs(10);
    const BURST: u32 = 32;
    const MAX_STEMS: usize = 4096;

    fn allows(&self, stem: Address, token: Option<Serial>) -> bool {
        let (mut stems, now) = (self.earned_at.lock(), Instant::now());
        if stems.len() >= Self::MAX_STEMS {
            stems.clear();
        }
        let earned_at = stems.entry((stem, token)).or_insert(now);
        let is_allowed = *earned_at < now + Self::BURST * Self::ONE_EVERY;
        if is_allowed {
            *earned_at = now.max(*earned_at) + Self::ONE_EVERY;
        }
        is_allowed
    }
}

fn stem_for_unfinished(series: Option<Address>, timeless: &[Address]) -> Option<Address> {
    series.or(timeless.first().copied()).map(|stem| Address(stem.0.map(|byte| !byte)))
}

/// Call this only once the root is written, so that failed backups do not displace the hint of the last good one.
pub async fn add_hints(router: &Router, limiter: &HintLimiter, by: &Arc<Grant>, root: &Root, is_large: bool) {
    // However small these are, the next backup must find them: to miss a mount, or a secret.
    let is_sealed = root.facts.seal.is_some();
    if !(is_large || is_sealed || root.facts.kind == Kind::Directory) {
        return;
    }
    let Stems { timeless, numberless, series, sealed_kin } = Stems::of(root.domain, &root.key);
    let add = async |stem| {
        let request = |leader| AddHint { leader, by: by.clone(), stem, key: root.key.clone(), time_ms: root.time_ms };
        drop(timeout(ADD_TIMEOUT, router.retries().run(|| router.ask_leader_of(stem, request))).await);
    };
    let mut stems = if !is_large && series.is_none() {
        Vec::new()
    } else if root.is_unfinished() {
        Vec::from_iter(stem_for_unfinished(series, &timeless))
    } else {
        timeless.into_iter().chain(numberless.into_iter().filter(|stem| limiter.allows(*stem, None))).collect()
    };
    // A token with a prefix can use no other's hint.
    stems
        .extend(sealed_kin.filter(|stem| is_sealed && !root.is_unfinished() && limiter.allows(*stem, Some(by.serial))));
    join_all(stems.into_iter().map(add)).await;
}

/// Fails only if the key's own supernode does not answer, which would fail the backup anyway.
pub async fn find(router: &Router, grant: &Grant, key: &Key) -> Result<Vec<Root>> {
    // An administrator sees every domain, but can build only on blocks of the one that it writes to.
    let by = Arc::new(grant.clone().within(grant.domain)?);
    let Stems { timeless, numberless, series, sealed_kin } = Stems::of(by.domain, key);
    let search = Search { router, by, key, series, deadline: Instant::now() + FIND_TIMEOUT };
    let earlier = timeout_at(search.deadline, search.unfinished_under(stem_for_unfinished(series, &timeless)));
    let unfinished = timeout_at(search.deadline, search.unfinished(key));
    let (own, mut bases, unfinished, earlier) =
        join4(search.newest(key), search.under_each(timeless), unfinished, earlier).await;
    if let Some(own) = own? {
        // The key's own version may be the older one, as when keys are named for the days of the week.
        bases.insert(bases.iter().take_while(|base| base.time_ms > own.time_ms).count(), own);
    }
    let earlier = earlier.ok().flatten().filter(|it| bases.iter().all(|base| base.time_ms <= it.time_ms));
    // The stems without a number may well lead to another host's backup, so they are the last resort.
    let numberless = if bases.is_empty() { numberless } else { Vec::new() };
    // The first key of a series must learn of sealed kin, since its writer may have forgotten the secret.
    let sealed_kin = sealed_kin.filter(|_| !bases.iter().any(|base| base.key.differs_only_in_moment(key)));
    let (others, mut sealed) = join(search.under_each(numberless), search.under_each(Vec::from_iter(sealed_kin))).await;
    bases.extend(others);
    bases.truncate(MAX_BASES - sealed.len());
    sealed.retain(|root| !bases.contains(root));
    bases.extend(sealed);
    Ok(unfinished.ok().flatten().or(earlier).into_iter().chain(bases).collect())
}

struct Search<'a> {
    router: &'a Router,
    by: Arc<Grant>,
    key: &'a Key,
    series: Option<Address>,
    deadline: Instant,
}

impl Search<'_> {
    async fn newest(&self, key: &Key) -> Result<Option<Root>> {
        let request = |leader| LookUp { leader, by: self.by.clone(), key: key.clone(), version: None };
        self.router.retries().run(|| self.router.ask_leader_of(key.address(), request)).await
    }

    /// At most one backup for each stem, in the order of the stems, and none twice.
    async fn under_each(&self, stems: Vec<Address>) -> Vec<Root> {
        let searches = stems.into_iter().map(|stem| timeout_at(self.deadline, self.under(stem)));
        let mut bases = Vec::new();
        for root in join_all(searches).await.into_iter().flatten().flatten() {
            if !bases.contains(&root) {
                bases.push(root);
            }
        }
        bases
    }

    /// The newest version of the first key under the stem that has one, apart from the key that is being written.
    async fn under(&self, stem: Address) -> Option<Root> {
        let keys = self.other_keys_under(stem).await;
        for key in &keys {
            // An older key must not pass for the last because that one cannot be looked up.
            if let Some(root) = self.newest(key).await.ok()? {
                return Some(root);
            }
        }
        if keys.len() > 1 && Some(stem) == self.series { self.last_of_series().await } else { None }
    }

    /// For when the nights that the hints name have all been deleted. It asks every supernode.
    async fn last_of_series(&self) -> Option<Root> {
        let prefix = self.key.before_moment()?.into();
        let mut request = ListRequest { prefix, partial: true, is_patient: true, ..Default::default() };
        let mut last = None;
        loop {
            let page = list_page(self.router, &self.by, &request).await.ok()?;
            let has_more = page.roots.last().filter(|_| page.more).map(|root| request.resume_after(root)).is_some();
            let series = page.roots.into_iter().filter(|root| root.key.differs_only_in_moment(self.key));
            last = series.chain(last).max_by_key(|root| root.time_ms);
            if !has_more {
                return last;
            }
        }
    }

    async fn other_keys_under(&self, stem: Address) -> Vec<Key> {
        let request = |leader| FindHints { leader, by: self.by.clone(), stem };
        let keys = self.router.retries().run(|| self.router.ask_leader_of(stem, request)).await;
        keys.into_iter().flatten().filter(|key| key != self.key).collect()
    }

    /// What the caller's token has left under `key`.
    async fn unfinished(&self, key: &Key) -> Option<Root> {
        let (prefix, shelf) = (key.to_string(), Shelf::Unfinished);
        let request = ListRequest { prefix, all_versions: true, limit: MAX_UNFINISHED, shelf, ..Default::default() };
        let max_bytes = MAX_LISTING_BYTES as u32;
        let list = |leader| List { leader, by: self.by.clone(), request: request.clone(), max_bytes };
        let listing = self.router.retries().run(|| self.router.ask_leader_of(key.address(), list)).await.ok()?;
        listing.roots.into_iter().find(|root| root.key == *key && root.token == self.by.serial)
    }

    async fn unfinished_under(&self, stem: Option<Address>) -> Option<Root> {
        self.unfinished(self.other_keys_under(stem?).await.first()?).await
    }
}
