//! A supernode's part of the log of deletions and administrative acts.
//!
//! A deletion and its entry are one record, so there is never one without the other. The log is bounded without a
//! clock: when it is full, the token that takes up most of it loses its oldest entry. Nobody can flush out what
//! somebody else has done by doing more.

use gridvault_api::{Act, Deed, DeedId, MAX_DEEDS, Order, Serial};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{OFFICE, filtered};
use crate::prefix::Prefix;

const MAX_BYTES: u64 = 8 << 20;

/// A token's orders are kept apart from its deletions, which are far more.
type Account = (Serial, bool);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Deeds {
    #[serde(deserialize_with = "super::read_map")]
    deeds: OrdMap<(Account, DeedId), Deed>,
    #[serde(deserialize_with = "super::read_map")]
    account_bytes: OrdMap<Account, u64>,
    bytes: u64,
}

impl Deeds {
    /// The first page of those that follow `after`.
    pub fn page(&self, after: DeedId) -> Vec<Deed> {
        let mut later: Vec<_> = self.deeds.values().filter(|deed| deed.id > after).collect();
        later.sort_unstable_by_key(|deed| deed.id);
        later.into_iter().take(MAX_DEEDS).cloned().collect()
    }

    /// Does nothing if it is there already.
    pub(super) fn add(&mut self, deed: Deed) {
        let (account, bytes) = ((deed.serial, deed.act.key().is_some()), weight(&deed));
        if self.deeds.insert((account, deed.id), deed).is_none() {
            let charged = self.account_bytes.entry(account).or_default();
            (*charged, self.bytes) = (charged.saturating_add(bytes), self.bytes.saturating_add(bytes));
        }
        while self.bytes > MAX_BYTES && self.evict().is_some() {}
    }

    fn evict(&mut self) -> Option<()> {
        let (&fullest, &charged) = self.account_bytes.iter().max_by_key(|(_, bytes)| **bytes)?;
        let (&oldest, _) = self.deeds.get_next(&(fullest, DeedId::default()))?;
        let bytes = weight(&self.deeds.remove(&oldest)?);
        self.account_bytes.insert(fullest, charged.saturating_sub(bytes));
        self.bytes = self.bytes.saturating_sub(bytes);
        Some(())
    }

    pub(super) fn narrow(&mut self, prefix: Prefix) {
        let ours = |deed: &Deed| prefix.contains(&deed.act.key().map_or(OFFICE, |key| key.address()));
        let kept = filtered(&std::mem::take(self).deeds, |_, deed| ours(deed));
        kept.into_iter().for_each(|(_, deed)| self.add(deed));
    }
}

fn weight(deed: &Deed) -> u64 {
    let text = match &deed.act {
        Act::Ordered(Order::CreateToken(token)) => token.name.len() + token.prefix.len(),
        act => act.key().map_or(0, |key| key.as_str().len()),
    };
    (128 + deed.by.len() + text) as u64
}

#[cfg(test)]
mod tests {
    use gridvault_api::Version;
    use gridvault_block::Domain;

    use super::*;

    #[test]
    fn a_flood_of_deletions_flushes_out_only_its_own() {
        let deed = |serial, time_ms| {
            let act =
                Act::Thwarted { key: "k".repeat(2000).parse().unwrap(), domain: Domain::SHARED, version: Version(1) };
            Deed { id: DeedId { time_ms, nonce: 0 }, by: "someone".into(), serial: Serial(serial), act }
        };
        let mut deeds = Deeds::default();
        deeds.add(deed(1, 1));
        (2..10_000).for_each(|time_ms| deeds.add(deed(2, time_ms)));
        let page = deeds.page(DeedId::default());
        assert!(deeds.bytes <= MAX_BYTES && page[0] == deed(1, 1) && page[1].id.time_ms > 5000);
    }
}
