//! One page of a listing. Keys are spread by their hashes, so every supernode has to be asked.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use gridvault_api::{Error, Key, ListRequest, Listing, MAX_KEY_BYTES, MAX_LISTING_BYTES, Result, Root, Version};
use gridvault_protocol::{map::Supernode, prefix::Prefix};
use gridvault_wire::leader::List;

use super::{Gateway, retries::Retries};

/// How many supernodes are asked at once for their share of a page, and how many for a whole one.
const SHARES_AT_ONCE: usize = 64;
const PAGES_AT_ONCE: usize = 4;
/// Asked for beyond twice a supernode's even share of a page, so that few have to be asked again.
const SPARE_ROOTS: usize = 8;
const SPARE_BYTES: usize = 4 << 10;

/// What the supernodes have answered. It holds about two pages at most, however many of them there are.
struct Parts {
    page_size: usize,
    /// One that has split since speaks for its children.
    by_prefix: BTreeMap<Prefix, Listing>,
    /// Roots after this one may have been dropped, since there was a whole page before them.
    horizon: Option<(Key, Version)>,
    /// No less than the parts hold.
    bytes: usize,
}

impl Gateway {
    pub(super) async fn list_page(&self, request: &ListRequest) -> Result<Listing> {
        if request.prefix.len() > MAX_KEY_BYTES {
            let bytes = request.prefix.len();
            return Err(Error::Invalid(format!("a prefix of {bytes} bytes is over the limit of {MAX_KEY_BYTES}")));
        }
        let size = request.page_size();
        let mut parts = Parts::new(size);
        let share = |supernode: &Supernode| {
            let of = |whole: usize, spare| whole.min((2.0 * whole as f64 * supernode.prefix.share()) as usize + spare);
            (of(size, SPARE_ROOTS), of(MAX_LISTING_BYTES, SPARE_BYTES))
        };
        self.fill_in(&mut parts, request, SHARES_AT_ONCE, share).await?;
        parts.drop_short_parts();
        self.fill_in(&mut parts, request, PAGES_AT_ONCE, |_| (size, MAX_LISTING_BYTES)).await?;
        parts.page()
    }

    /// Asks the supernodes that have no part, each for as many roots and bytes as `limits` says. In a large grid some
    /// term is always changing, so what has come is kept.
    async fn fill_in(
        &self,
        parts: &mut Parts,
        request: &ListRequest,
        at_once: usize,
        limits: impl Fn(&Supernode) -> (usize, usize),
    ) -> Result<()> {
        let mut retries = None;
        loop {
            let map = self.map.current()?;
            let unheard = map.supernodes.values().filter(|it| !parts.covers(it.prefix));
            let ask = async |supernode: &Supernode, (limit, max_bytes): (usize, usize)| {
                let request = ListRequest { limit: limit as u32, ..request.clone() };
                let list = |leader| List { leader, by: self.grant.clone(), request, max_bytes: max_bytes as u32 };
                (supernode.prefix, self.ask_leader(supernode, list).await)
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
            retries.get_or_insert_with(|| Retries::new(self)).pause(error).await?;
        }
    }
}

impl Parts {
    fn new(page_size: usize) -> Self {
        Self { page_size, by_prefix: BTreeMap::new(), horizon: None, bytes: 0 }
    }

    fn covers(&self, prefix: Prefix) -> bool {
        prefix.lineage().any(|own| self.by_prefix.contains_key(&own))
    }

    fn insert(&mut self, prefix: Prefix, part: Listing) {
        // Those of its children, if a rebuilt map has undone a split.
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
        if let Some((key, version)) = &self.horizon {
            for part in self.by_prefix.values_mut() {
                let kept = part.roots.partition_point(|root| order(root) <= (key, *version));
                if kept < part.roots.len() {
                    *part = Listing { roots: part.roots.drain(..kept).collect(), more: false };
                }
            }
        }
        self.bytes = self.by_prefix.values().map(Listing::bytes).sum();
    }

    /// Drops each part that stops before the page would, so that its supernode is asked for a whole one.
    fn drop_short_parts(&mut self) {
        let end = self.end_of_page();
        let end = end.as_ref().map(|(key, version)| (key, *version));
        self.by_prefix.retain(|_, part| !part.more || end.is_some() && part.roots.last().map(order) >= end);
    }

    /// The last root that the page can have, if enough have come to tell.
    fn end_of_page(&self) -> Option<(Key, Version)> {
        let mut page = self.merged();
        let is_whole = page.roots.len() == self.page_size || page.bytes() >= MAX_LISTING_BYTES;
        let last = page.roots.pop().filter(|_| is_whole).map(|root| (root.key, root.version));
        last.into_iter().chain(self.horizon.clone()).min()
    }

    fn merged(&self) -> Listing {
        let mut roots: Vec<_> = self.by_prefix.values().flat_map(|part| &part.roots).collect();
        roots.sort_unstable_by_key(|root| order(root));
        Listing::page_of(roots, self.page_size, MAX_LISTING_BYTES)
    }

    fn page(&self) -> Result<Listing> {
        // If roots were deleted meanwhile, the page could now run past the end of what is known of some supernode.
        let ends = self.by_prefix.values().filter(|part| part.more).filter_map(|part| part.roots.last().map(order));
        let cut = ends.chain(self.horizon.as_ref().map(|(key, version)| (key, *version))).min();
        let mut page = self.merged();
        page.roots.retain(|root| cut.is_none_or(|cut| order(root) <= cut));
        page.more |= cut.is_some();
        match page.roots.is_empty() && page.more {
            // Its reader would have no root to go on from, and would take the listing for complete.
            true => Err(Error::Unavailable("a page's backups were all deleted while it was being listed".into())),
            false => Ok(page),
        }
    }
}

fn order(root: &Root) -> (&Key, Version) {
    (&root.key, root.version)
}

#[cfg(test)]
mod tests {
    use gridvault_block::{Address, Domain};

    use super::*;

    #[test]
    fn the_parts_of_many_supernodes_take_about_two_pages_and_give_the_first() {
        let root = |number: usize| Root {
            key: format!("{number:04}").parse().unwrap(),
            version: Version(1),
            address: Address([0; 32]),
            bytes: 0,
            time_ms: 0,
            metadata: vec![0; 8 << 10].into(),
            annotation: Default::default(),
            domain: Domain::SHARED,
            token: Default::default(),
            locked_until_ms: 0,
            held_until_ms: 0,
        };
        let mut parts = Parts::new(1000);
        for (index, prefix) in Prefix::ALL.parts(9).into_iter().enumerate() {
            let first = index * 37 % 512;
            parts.insert(prefix, Listing { roots: vec![root(first), root(first + 512)], more: index % 2 == 0 });
            assert!(parts.by_prefix.values().map(Listing::bytes).sum::<usize>() <= 2 * MAX_LISTING_BYTES);
        }
        parts.drop_short_parts();
        let all: Vec<_> = (0..1024).map(root).collect();
        assert!(parts.page() == Ok(Listing::page_of(&all, 1000, MAX_LISTING_BYTES)));
    }
}
