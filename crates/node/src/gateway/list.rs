//! One page of a listing. Keys are spread by their hashes, so every supernode has to be asked.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use gridvault_api::{Key, ListRequest, Listing, Result, Root, Version};
use gridvault_protocol::{map::Supernode, prefix::Prefix};
use gridvault_wire::leader::List;

use super::{Gateway, retries::Retries};

const LISTINGS_AT_ONCE: usize = 64;
/// Asked for beyond twice a supernode's even share of a page, so that few have to be asked again.
const SPARE_ROOTS: usize = 8;

/// What each supernode has answered. One that has split since speaks for its children.
type Parts = BTreeMap<Prefix, Listing>;

impl Gateway {
    pub(super) async fn list_page(&self, request: &ListRequest) -> Result<Listing> {
        let (size, mut parts) = (request.page_size(), Parts::new());
        let share = |supernode: &Supernode| (2.0 * size as f64 * supernode.prefix.share()) as usize + SPARE_ROOTS;
        self.fill_in(&mut parts, request, |supernode| share(supernode).min(size)).await?;

        // A part that stops before the page would is asked for a whole one.
        let page = merge(&parts, size);
        let end = page.roots.get(size - 1).map(order);
        parts.retain(|_, part| !part.more || end.is_some_and(|end| part.roots.last().map(order) >= Some(end)));
        self.fill_in(&mut parts, request, |_| size).await?;
        // If roots were retired meanwhile, the page could now run past the end of a part that was kept.
        let cut = parts.values().filter(|part| part.more).filter_map(|part| part.roots.last().map(order)).min();
        let mut page = merge(&parts, size);
        page.roots.retain(|root| cut.is_none_or(|cut| order(root) <= cut));
        Ok(page)
    }

    /// Asks the supernodes that have no part. In a large grid some term is always changing, so what has come is kept.
    async fn fill_in(
        &self,
        parts: &mut Parts,
        request: &ListRequest,
        limit: impl Fn(&Supernode) -> usize,
    ) -> Result<()> {
        let mut retries = None;
        loop {
            let map = self.context.map()?;
            let unheard = map.supernodes.values().filter(|it| !it.prefix.lineage().any(|own| parts.contains_key(&own)));
            let ask = async |supernode: &Supernode, limit: usize| {
                let request = ListRequest { limit: limit as u32, ..request.clone() };
                let list = |leader| List { leader, by: self.grant.clone(), request };
                (supernode.prefix, self.ask_leader(supernode, list).await)
            };
            let asks: Vec<_> = unheard.map(|supernode| ask(supernode, limit(supernode))).collect();
            let (mut answers, mut failure) = (stream::iter(asks).buffer_unordered(LISTINGS_AT_ONCE), None);
            while let Some((prefix, answer)) = answers.next().await {
                match answer {
                    Err(error) if !request.partial => failure = Some(error),
                    answer => {
                        // Those of its children, if a rebuilt map has undone a split.
                        let covered = parts.range(prefix..).map(|(it, _)| *it).take_while(|it| prefix.covers(*it));
                        covered.collect::<Vec<_>>().iter().for_each(|child| drop(parts.remove(child)));
                        parts.insert(prefix, answer.unwrap_or_default());
                    }
                }
            }
            let Some(error) = failure else { return Ok(()) };
            retries.get_or_insert_with(|| Retries::new(&self.context)).pause(error).await?;
        }
    }
}

fn order(root: &Root) -> (&Key, Version) {
    (&root.key, root.version)
}

fn merge(parts: &Parts, size: usize) -> Listing {
    let mut roots: Vec<_> = parts.values().flat_map(|part| &part.roots).collect();
    roots.sort_unstable_by_key(|root| order(root));
    let more = roots.len() > size || parts.values().any(|part| part.more);
    Listing { roots: roots.into_iter().take(size).cloned().collect(), more }
}
