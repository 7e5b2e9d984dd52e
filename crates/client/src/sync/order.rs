//! Gives a copy the place among its key's versions that it has at the source. The target knows only dates, which wrong
//! clocks may have spoilt.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use gridvault_api::{Neighbours, Root, Version, VersionId};
use gridvault_block::Domain;

use super::Run;
use crate::{Client, Result};

/// The default leaves all to the dates.
#[derive(Default)]
pub(super) struct Order {
    /// Of each of the source's versions.
    places: BTreeMap<VersionId, usize>,
    /// The target's numbers of those that it has, by their places.
    shared: BTreeMap<usize, Version>,
}

impl Order {
    pub fn neighbours_of(&self, root: &Root) -> Neighbours {
        let Some(place) = self.places.get(&root.id) else { return Neighbours::default() };
        let [older, newer] = [self.shared.range(..place).next_back(), self.shared.range(place + 1..).next()]
            .map(|nearest| nearest.map_or(Version(0), |(_, number)| *number));
        Neighbours { older, newer }
    }

    pub fn note_at_target(&mut self, root: &Root) {
        self.shared.extend(self.places.get(&root.id).map(|place| (*place, root.version)));
    }
}

impl Run<'_> {
    /// The order of the key whose `missing` versions are about to be copied.
    pub async fn order_of(&self, missing: &[&Root]) -> Result<Order> {
        let list = async |client: &Client, domain: Domain| {
            let mut roots: Vec<Root> = client.list_one(&missing[0].key, true).try_collect().await?;
            roots.retain(|root| root.domain == domain);
            roots.sort_by_key(Root::order);
            Ok(roots)
        };
        let at_source = list(&self.source.client, self.from.domain);
        let at_source = self.source.unless_key_is_down(&missing[0].key, at_source).await?.unwrap_or_default();
        if at_source.len() <= 1 {
            return Ok(Order::default());
        }
        let mut order = Order { places: at_source.iter().map(|root| root.id).zip(0..).collect(), ..Order::default() };
        list(self.target, self.to.domain).await?.iter().for_each(|root| order.note_at_target(root));
        Ok(order)
    }
}
