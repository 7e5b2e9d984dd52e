//! One page of a listing of backups. Keys are spread by their hashes, so every supernode is asked for its part, and
//! the sorted parts are merged. A patient listing asks only those that the coordinator [cannot rule out](gridvault_protocol::names).
//!
//! Each supernode is first asked for about twice its even share of a page. The few whose parts stop before the end of
//! the page are then asked for a whole page.
//!
//! The shares take two calls for each node, however many supernodes it has: one to confirm their terms (R7), and one to
//! list. A supernode that this leaves out, as when its term is changing, is asked alone, and confirms its own term.
//! If it has no leader, its peers answer.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, stream};
use gridvault_api::{Error, Grant, Key, ListRequest, Listing, MAX_KEY_BYTES, MAX_LISTING_BYTES, Result, Shelf};
use gridvault_protocol::{
    SLOTS,
    map::{NodeId, Supernode},
    prefix::Prefix,
};
use gridvault_wire::{
    leader::{List, ListConfirmed, Share},
    names::{FindKeys, PATIENCE},
};

use super::{confirm::confirmed_supernodes, leaderless::Asker, router::Router};

/// How many nodes or supernodes are asked at once for shares of a page, and how many for a whole page.
const SHARES_AT_ONCE: usize = 64;
const PAGES_AT_ONCE: usize = 4;
/// Added to each supernode's share of a page, so that few supernodes have to be asked again.
const SPARE_ROOTS: usize = 8;
const SPARE_BYTES: usize = 4 << 10;

/// What the supernodes have answered. It holds about two pages at most, however many supernodes there are.
struct Parts {
    request: ListRequest,
    /// If set, only the supernodes that overlap these have anything to say.
    only: Option<Vec<Prefix>>,
    /// If a supernode splits after it has answered, its part covers its children.
    by_prefix: BTreeMap<Prefix, Listing>,
    /// Roots that sort after the horizon may have been dropped, since a whole page came before them.
    horizon: Option<(Key, u64)>,
    /// An upper bound on the size of the parts.
    bytes: usize,
}

pub async fn list_page(router: &Router, grant: &Arc<Grant>, request: &ListRequest) -> Result<Listing> {
    if request.prefix.len() > MAX_KEY_BYTES {
        let bytes = request.prefix.len();
        return Err(Error::Invalid(format!("a prefix of {bytes} bytes is over the limit of {MAX_KEY_BYTES}")));
    }
    let size = request.page_size();
    let mut parts = Parts::new(request.clone());
    if request.older_than.is_some() && !(request.for_one_key && request.all_versions) {
        return Err(Error::Invalid("older_than needs for_one_key and all_versions".into()));
    }
    if request.for_one_key {
        parts.only = Some(vec![Prefix::of(&Key::try_from(request.prefix.clone())?.address())]);
        ask_remaining(router, grant, &mut parts, request, 1, |_| (size, MAX_LISTING_BYTES)).await?;
        return parts.page();
    }
    let share = |supernode: &Supernode| {
        let of = |whole: usize, spare| whole.min((2.0 * whole as f64 * supernode.prefix.share()) as usize + spare);
        (of(size, SPARE_ROOTS), of(MAX_LISTING_BYTES, SPARE_BYTES))
    };
    parts.only = few_supernodes(router, grant, request).await;
    if let Some(count) = parts.only.as_ref().map(|only| only.len().max(1)) {
        gridvault_protocol::mark("a listing that asks only some supernodes");
        let share = |_: &Supernode| (size, MAX_LISTING_BYTES.min(2 * MAX_LISTING_BYTES / count + SPARE_BYTES));
        ask_remaining(router, grant, &mut parts, request, SHARES_AT_ONCE, share).await?;
    } else {
        ask_nodes(router, grant, &mut parts, request, share).await?;
        ask_remaining(router, grant, &mut parts, request, SHARES_AT_ONCE, share).await?;
    }
    parts.drop_short_parts();
    ask_remaining(router, grant, &mut parts, request, PAGES_AT_ONCE, |_| (size, MAX_LISTING_BYTES)).await?;
    parts.page()
}

/// The supernodes that may have a part, if it takes fewer calls to ask each of them than to ask every node. That is never so
/// for a listing of several pages.
async fn few_supernodes(router: &Router, grant: &Grant, request: &ListRequest) -> Option<Vec<Prefix>> {
    let (map, coordinators) = (router.map.current().ok()?, &router.coordinators);
    if !request.is_patient || request.after.is_some() || request.shelf != Shelf::Versions {
        return None;
    }
    let find = FindKeys { grid: map.grid, readable: grant.readable(), prefix: request.prefix.clone() };
    let found = tokio::select! {
        biased;
        () = coordinators.until_lost() => None,
        found = coordinators.ask_active(&find, coordinators.stretched(2 * PATIENCE)) => found.ok(),
    };
    found.filter(|found| found.len() * SLOTS <= 2 * map.nodes.len())
}

/// Asks each node once for the parts of all its leaders whose terms are confirmed. Failures only leave parts missing.
async fn ask_nodes(
    router: &Router,
    grant: &Arc<Grant>,
    parts: &mut Parts,
    request: &ListRequest,
    limits: impl Fn(&Supernode) -> (usize, usize),
) -> Result<()> {
    let (map, mut by_node) = (router.map.current()?, BTreeMap::<NodeId, Vec<Share>>::new());
    for supernode in confirmed_supernodes(router, &map).await {
        let (Some((node, leader)), (limit, max_bytes)) = (supernode.leader(), limits(supernode)) else { continue };
        let share = Share { leader, term: supernode.term, limit: limit as u32, max_bytes: max_bytes as u32 };
        by_node.entry(node).or_default().push(share);
    }
    let ask = async |(node, shares): (NodeId, Vec<Share>)| {
        let leaders: Vec<_> = shares.iter().map(|share| share.leader).collect();
        let list = ListConfirmed { by: grant.clone(), request: request.clone(), shares };
        let answer = router.ask_leaders(node, &leaders, &list).await;
        leaders.into_iter().zip(answer.unwrap_or_default())
    };
    let asks: Vec<_> = by_node.into_iter().map(ask).collect();
    let mut answers = stream::iter(asks).buffer_unordered(SHARES_AT_ONCE);
    while let Some(answer) = answers.next().await {
        answer.filter_map(|(leader, part)| Some((leader.prefix, part?))).for_each(|(of, part)| parts.insert(of, part));
    }
    Ok(())
}

/// Asks each supernode that has no part yet, for as many roots and bytes as `limits` gives. A retry keeps the parts
/// that have arrived, since in a large grid some term is always changing.
async fn ask_remaining(
    router: &Router,
    grant: &Arc<Grant>,
    parts: &mut Parts,
    request: &ListRequest,
    at_once: usize,
    limits: impl Fn(&Supernode) -> (usize, usize),
) -> Result<()> {
    // The first round may be long in a large grid, and counts as waiting only if this gateway may be cut off.
    let mut retries = parts.by_prefix.is_empty().then(|| router.retries());
    let asker = Asker::new(router, grant);
    loop {
        let map = router.map.current()?;
        let unheard = map.supernodes.values().filter(|it| !parts.covers(it.prefix));
        let unheard =
            unheard.filter(|it| parts.only.as_ref().is_none_or(|only| only.iter().any(|one| one.overlaps(it.prefix))));
        let ask = async |supernode: &Supernode, (limit, max_bytes): (usize, usize)| {
            let request = ListRequest { limit: limit as u32, ..request.clone() };
            let list =
                |leader| List { leader, by: grant.clone(), request: request.clone(), max_bytes: max_bytes as u32 };
            let answer = match request.last_known {
                true => asker.ask_last_known(&map, supernode, list).await,
                false => asker.ask(&map, supernode, list).await,
            };
            (supernode.prefix, answer)
        };
        let asks: Vec<_> = unheard.map(|supernode| ask(supernode, limits(supernode))).collect();
        let (mut answers, mut failure) = (stream::iter(asks).buffer_unordered(at_once), None);
        while let Some((prefix, answer)) = answers.next().await {
            match answer {
                Err(error) if !request.partial => failure = Some(error),
                answer => parts.insert(prefix, answer.unwrap_or_default()),
            }
        }
        let Some(error) = failure else { return Ok(()) };
        retries.get_or_insert_with(|| router.retries()).pause(error).await?;
    }
}

impl Parts {
    fn new(request: ListRequest) -> Self {
        Self { request, only: None, by_prefix: BTreeMap::new(), horizon: None, bytes: 0 }
    }

    fn covers(&self, prefix: Prefix) -> bool {
        prefix.lineage().any(|own| self.by_prefix.contains_key(&own))
    }

    fn insert(&mut self, prefix: Prefix, part: Listing) {
        // Drop the parts of the supernode's children, in case a rebuilt map has undone a split.
        let covered = self.by_prefix.range(prefix..).map(|(it, _)| *it).take_while(|it| prefix.covers(*it));
        covered.collect::<Vec<_>>().iter().for_each(|child| drop(self.by_prefix.remove(child)));
        self.bytes += part.bytes();
        self.by_prefix.insert(prefix, part);
        if self.bytes > 2 * MAX_LISTING_BYTES {
            self.trim();
        }
    }

    /// Drops the roots that lie beyond a whole page.
    fn trim(&mut self) {
        self.horizon = self.end_of_page();
        if let Some((key, place)) = &self.horizon {
            for part in self.by_prefix.values_mut() {
                let kept = part.roots.partition_point(|root| self.request.place_of(root) <= (key, *place));
                if kept < part.roots.len() {
                    *part = Listing { roots: part.roots.drain(..kept).collect(), ..Listing::default() };
                }
            }
        }
        self.bytes = self.by_prefix.values().map(Listing::bytes).sum();
    }

    /// Drops each part that stops before the page would, so that its supernode is asked for a whole page.
    fn drop_short_parts(&mut self) {
        let end = self.end_of_page();
        let end = end.as_ref().map(|(key, place)| (key, *place));
        self.by_prefix.retain(|_, part| {
            !part.more || end.is_some() && part.roots.last().map(|root| self.request.place_of(root)) >= end
        });
    }

    /// The last root that the page can have, if enough roots have arrived to tell.
    fn end_of_page(&self) -> Option<(Key, u64)> {
        let page = self.merged();
        let is_whole = page.roots.len() == self.request.page_size() || page.bytes() >= MAX_LISTING_BYTES;
        let last = page.roots.last().filter(|_| is_whole).map(|root| (root.key.clone(), self.request.place_of(root).1));
        last.into_iter().chain(self.horizon.clone()).min()
    }

    fn merged(&self) -> Listing {
        let mut roots: Vec<_> = self.by_prefix.values().flat_map(|part| &part.roots).collect();
        roots.sort_unstable_by_key(|root| self.request.place_of(root));
        Listing::page_of(roots, self.request.page_size(), MAX_LISTING_BYTES)
    }

    fn page(&self) -> Result<Listing> {
        // If roots were deleted meanwhile, the page could now run past the end of what is known of some supernode.
        let ends = self
            .by_prefix
            .values()
            .filter(|part| part.more)
            .filter_map(|part| part.roots.last().map(|root| self.request.place_of(root)));
        let cut = ends.chain(self.horizon.as_ref().map(|(key, place)| (key, *place))).min();
        let mut page = self.merged();
        page.roots.retain(|root| cut.is_none_or(|cut| self.request.place_of(root) <= cut));
        page.more |= cut.is_some();
        page.digests = self.by_prefix.values().flat_map(|part| part.digests.0.clone()).collect();
        match page.roots.is_empty() && page.more {
            // The client would have no root to continue from, and would take the listing for complete.
            true => Err(Error::Unavailable("a page's backups were all deleted while it was being listed".into())),
            false => Ok(page),
        }
    }
}

#[cfg(test)]
mod tests {
    use gridvault_api::{Root, Version};

    use super::*;

    #[test]
    fn the_parts_of_many_supernodes_take_about_two_pages_and_give_the_first() {
        let root = |number: usize| Root {
            version: Version(1),
            metadata: vec![0; 8 << 10].into(),
            ..Root::blank(format!("{number:04}").parse().unwrap())
        };
        let mut parts = Parts::new(ListRequest::default());
        for (index, prefix) in Prefix::ALL.parts(9).into_iter().enumerate() {
            let first = index * 37 % 512;
            parts.insert(
                prefix,
                Listing { roots: vec![root(first), root(first + 512)], more: index % 2 == 0, ..Listing::default() },
            );
            assert!(parts.by_prefix.values().map(Listing::bytes).sum::<usize>() <= 2 * MAX_LISTING_BYTES);
        }
        parts.drop_short_parts();
        let all: Vec<_> = (0..1024).map(root).collect();
        assert!(parts.page() == Ok(Listing::page_of(&all, 1000, MAX_LISTING_BYTES)));
    }
}
