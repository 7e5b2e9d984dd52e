//! Finding bases: the earlier backups that a new one can build on.
//!
//! Keys are spread over the supernodes by their hashes, so a key tells nothing of where last night's is. Instead, the
//! gateway that writes a large backup's root leaves a hint under each of the key's stems. A later key with one of those
//! stems finds the hint, and looks up the key that it names. Hints are only advice, so no call fails for one.
//! An unfinished root leaves its hint under a stem of its own, so that it displaces none of a version.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::{join_all, join3};
use gridvault_api::{Grant, Key, Kind, ListRequest, Listing, MAX_BASES, MAX_LISTING_BYTES, Result, Root, Shelf, Stems};
use gridvault_block::Address;
use gridvault_protocol::map::Leader;
use gridvault_wire::leader::{AddHint, FindHints, List, LookUp, LookUpAndList};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use super::router::Router;

/// How long a root's reply waits for its hints: about one failover. A leader that is only busy still adds the hint.
const ADD_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a search waits for busy leaders. A backup without its base would add far more to their load.
const FIND_TIMEOUT: Duration = Duration::from_secs(10);
/// A key that is used again finds its own versions. So only one in this many leaves hints for other keys, before those expire.
const VERSIONS_PER_HINT: u64 = 32;
/// So many tokens may have left a key unfinished, and each still finds its own root.
const MAX_UNFINISHED: u32 = 16;

/// Rate limits the hints under each stem that leaves out a number. All the keys of a fleet or of a bucket may share such a
/// stem, and every commit in the grid would then go through one leader. Any of those keys serves as a base.
#[derive(Default)]
pub struct HintLimiter {
    /// When each stem's hints so far will have been earned.
    earned_at: Mutex<BTreeMap<Address, Instant>>,
}

impl HintLimiter {
    const ONE_EVERY: Duration = Duration::from_secs(10);
    const BURST: u32 = 32;
    const MAX_STEMS: usize = 4096;

    fn allows(&self, stem: Address) -> bool {
        let (mut stems, now) = (self.earned_at.lock(), Instant::now());
        if stems.len() >= Self::MAX_STEMS {
            stems.clear();
        }
        let earned_at = stems.entry(stem).or_insert(now);
        let is_allowed = *earned_at < now + Self::BURST * Self::ONE_EVERY;
        if is_allowed {
            *earned_at = now.max(*earned_at) + Self::ONE_EVERY;
        }
        is_allowed
    }
}

/// Call this only once the root is written, so that failed backups do not displace the hint of the last good one.
pub async fn add_hints(router: &Router, limiter: &HintLimiter, by: &Arc<Grant>, root: &Root, is_large: bool) {
    // A directory of any size spares its successor the reading of unchanged files.
    if !(is_large || root.facts.kind == Kind::Directory) {
        return;
    }
    let Stems { timeless, numberless, unfinished } = Stems::of(root.domain, &root.key);
    let add = async |stem| drop(timeout(ADD_TIMEOUT, add_hint(router, by, stem, &root.key, root.time_ms)).await);
    let is_news = is_large && root.version.0 % VERSIONS_PER_HINT == 1;
    let is_due = |stem: &Address| root.facts.has_mounts_and_no_place() || is_news && limiter.allows(*stem);
    let stems = if root.is_unfinished() {
        Vec::from_iter(unfinished)
    } else {
        timeless.into_iter().chain(numberless.into_iter().filter(is_due)).collect()
    };
    join_all(stems.into_iter().map(add)).await;
}

async fn add_hint(router: &Router, by: &Arc<Grant>, stem: Address, key: &Key, time_ms: u64) -> Result<()> {
    let request = |leader| AddHint { leader, by: by.clone(), stem, key: key.clone(), time_ms };
    router.retries().run(|| router.ask_leader_of(stem, request)).await
}

impl super::Gateway {
    pub(crate) async fn add_hint(&self, stem: Address, key: &Key, time_ms: u64) -> Result<()> {
        add_hint(&self.router, &self.grant, stem, key, time_ms).await
    }
}

/// Fails only if the key's own supernode does not answer, which would fail the backup anyway.
pub async fn find(router: &Router, grant: &Grant, key: &Key) -> Result<Vec<Root>> {
    // An administrator sees every domain, but can build only on blocks of the one that it writes to.
    let by = Arc::new(grant.clone().within(grant.domain)?);
    let Stems { timeless, numberless, unfinished } = Stems::of(by.domain, key);
    let search = Search { router, by, key, deadline: Instant::now() + FIND_TIMEOUT };
    let earlier = timeout_at(search.deadline, search.unfinished_under(unfinished));
    let (own, mut bases, earlier) = join3(search.own(), search.under_each(timeless), earlier).await;
    let (own, unfinished) = own?;
    if let Some(own) = own {
        // The key's own version may be the older one, as when keys are named for the days of the week.
        bases.insert(bases.iter().take_while(|base| base.time_ms > own.time_ms).count(), own);
    }
    let earlier = earlier.ok().flatten().filter(|it| bases.iter().all(|base| base.time_ms <= it.time_ms));
    // The stems without a number may well lead to another host's backup, so they are the last resort.
    if bases.is_empty() {
        bases = search.under_each(numberless).await;
    }
    bases.truncate(MAX_BASES);
    Ok(unfinished.or(earlier).into_iter().chain(bases).collect())
}

struct Search<'a> {
    router: &'a Router,
    by: Arc<Grant>,
    key: &'a Key,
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
        for key in &self.other_keys_under(stem).await {
            // An older key must not pass for the last because that one cannot be looked up.
            if let Some(root) = self.newest(key).await.ok()? {
                return Some(root);
            }
        }
        None
    }

    async fn other_keys_under(&self, stem: Address) -> Vec<Key> {
        let request = |leader| FindHints { leader, by: self.by.clone(), stem };
        let keys = self.router.retries().run(|| self.router.ask_leader_of(stem, request)).await;
        keys.into_iter().flatten().filter(|key| key != self.key).collect()
    }

    /// The key's newest version, and what the caller's token has left under it.
    async fn own(&self) -> Result<(Option<Root>, Option<Root>)> {
        let look_up = |leader| LookUp { leader, by: self.by.clone(), key: self.key.clone(), version: None };
        let request = |leader| LookUpAndList(look_up(leader), self.list_unfinished(leader, self.key));
        let (newest, listing) =
            self.router.retries().run(|| self.router.ask_leader_of(self.key.address(), request)).await?;
        Ok((newest, self.left_in(listing, self.key)))
    }

    fn list_unfinished(&self, leader: Leader, key: &Key) -> List {
        let (prefix, shelf) = (key.to_string(), Shelf::Unfinished);
        let request = ListRequest { prefix, all_versions: true, limit: MAX_UNFINISHED, shelf, ..Default::default() };
        List { leader, by: self.by.clone(), request, max_bytes: MAX_LISTING_BYTES as u32 }
    }

    fn left_in(&self, listing: Listing, key: &Key) -> Option<Root> {
        listing.roots.into_iter().find(|root| root.key == *key && root.token == self.by.serial)
    }

    async fn unfinished_under(&self, stem: Option<Address>) -> Option<Root> {
        let key = &self.other_keys_under(stem?).await.into_iter().next()?;
        let list = |leader| self.list_unfinished(leader, key);
        let listing = self.router.retries().run(|| self.router.ask_leader_of(key.address(), list)).await.ok()?;
        self.left_in(listing, key)
    }
}
