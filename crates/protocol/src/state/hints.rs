//! Hints: the keys that were last written under each [stem](gridvault_api::Stems), so that a backup with a new key can find
//! last night's without a listing.
//!
//! A hint names a key, and no version or tree. So it protects nothing from garbage collection, and may outlive its
//! backup: whoever follows it looks the key up. Losing a hint is never wrong. Each token has hints and a quota of its
//! own, so that none can push out another's.

use std::ops::RangeInclusive;

use gridvault_api::{Grant, Key, Serial, is_under};
use gridvault_block::Address;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use super::requests::weight;

/// A search reads this many hints of other tokens at most, since thousands of tokens may share a stem.
const MAX_SEARCHED: usize = 32;

/// What a table of [`Hints`] holds under a stem: a key, or the step of a [trail](super::Trails).
pub trait Noted: Clone + Send + Sync + 'static {
    /// A token keeps this many keys under a stem.
    const KEYS_PER_STEM: usize;
    /// Hints are dropped at this age.
    const LIFETIME_MS: u64;

    fn key(&self) -> &Key;
}

impl Noted for Key {
    /// The second is for when the newest backup has been deleted.
    const KEYS_PER_STEM: usize = 2;
    /// It is over that of a quarterly backup.
    const LIFETIME_MS: u64 = 100 * 86_400_000;

    fn key(&self) -> &Key {
        self
    }
}

/// Says that `token` wrote a version of `key` at `time_ms`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hint<N = Key> {
    pub stem: Address,
    pub token: Serial,
    pub time_ms: u64,
    pub key: N,
}

type Id = (Address, Serial, u64);

/// A checkpoint stores the hints a page at a time, so the tables are not serialized here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Hints<N: Noted = Key> {
    #[serde(skip)]
    keys: OrdMap<Id, N>,
    #[serde(skip)]
    by_age: OrdSet<(Serial, u64, Address)>,
    #[serde(skip)]
    token_bytes: OrdMap<Serial, u64>,
    #[serde(skip)]
    bytes: u64,
    /// The time of the hint that was added last. A replay has no clock, so this stands for the present.
    latest_ms: u64,
}

impl<N: Noted> Default for Hints<N> {
    fn default() -> Self {
        Self { keys: OrdMap::new(), by_age: OrdSet::new(), token_bytes: OrdMap::new(), bytes: 0, latest_ms: 0 }
    }
}

impl Hints {
    /// The most that a token's hints may take in one supernode.
    pub fn quota_bytes(grant: &Grant) -> u64 {
        grant.side_room_bytes() / 4
    }

    /// The keys under a stem that the caller may read: its own, the newest first, and then one of another token, which
    /// serves a token that has just replaced that one.
    pub fn find(&self, by: &Grant, stem: Address) -> Vec<Key> {
        let own = self.under(by, stem, by.serial..=by.serial);
        let newest_other = self.of_others(by, stem, MAX_SEARCHED).max_by_key(|(time_ms, _)| *time_ms);
        own.chain(newest_other).map(|(_, key)| key.clone()).collect()
    }
}

impl<N: Noted> Hints<N> {
    /// What these tokens have under a stem and the caller may read, with its times. Each token's newest comes first.
    pub(super) fn under(
        &self,
        by: &Grant,
        stem: Address,
        tokens: RangeInclusive<Serial>,
    ) -> impl Iterator<Item = (u64, &N)> {
        self.keys.range(ids(stem, tokens)).rev().filter_map(|it| readable(by, it))
    }

    /// Like [`Self::under`], for the other tokens. It looks at so many hints at `most`, those of the latest tokens.
    pub(super) fn of_others(&self, by: &Grant, stem: Address, most: usize) -> impl Iterator<Item = (u64, &N)> {
        let all = self.keys.range(ids(stem, Serial(0)..=Serial(u32::MAX))).rev().take(most);
        all.filter(|((_, token, _), _)| *token != by.serial).filter_map(|it| readable(by, it))
    }

    /// Whether adding the hint would change anything. A leader logs no other, so retries do not make its log grow.
    pub fn is_news(&self, hint: &Hint<N>, quota_bytes: u64) -> bool {
        let (id, mut next) = ((hint.stem, hint.token, hint.time_ms), self.clone());
        next.add(hint.clone(), quota_bytes);
        !self.keys.contains_key(&id) && next.keys.contains_key(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = Hint<N>> {
        self.keys.iter().map(|(&(stem, token, time_ms), key)| Hint { stem, token, time_ms, key: key.clone() })
    }

    /// Roughly the memory that the hints take.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Adds a hint, and drops the token's oldest ones that no longer fit under the stem or into its quota.
    pub(super) fn add(&mut self, hint: Hint<N>, quota_bytes: u64) {
        let Hint { stem, token, time_ms, .. } = hint;
        self.latest_ms = time_ms;
        self.insert(hint);
        let (mut kept, under_stem) = (Vec::new(), self.keys.clone());
        for (id, key) in under_stem.range(ids(stem, token..=token)).rev() {
            let key = key.key();
            if kept.len() < N::KEYS_PER_STEM && !kept.contains(&key) { kept.push(key) } else { self.remove(*id) }
        }
        while self.token_bytes.get(&token).is_some_and(|bytes| *bytes > quota_bytes)
            && let Some(&(_, time_ms, stem)) = self.by_age.get_next(&(token, 0, Address([0; 32])))
        {
            self.remove((stem, token, time_ms));
        }
    }

    pub(super) fn insert(&mut self, Hint { stem, token, time_ms, key }: Hint<N>) {
        self.remove((stem, token, time_ms));
        *self.token_bytes.entry(token).or_default() += weight(key.key(), 0);
        self.bytes += weight(key.key(), 0);
        self.by_age.insert((token, time_ms, stem));
        self.keys.insert((stem, token, time_ms), key);
    }

    pub(super) fn remove(&mut self, id @ (stem, token, time_ms): Id) {
        let Some(key) = self.keys.remove(&id) else { return };
        self.by_age.remove(&(token, time_ms, stem));
        self.bytes -= weight(key.key(), 0);
        self.token_bytes.extend(self.token_bytes.get(&token).map(|bytes| (token, bytes - weight(key.key(), 0))));
        if self.token_bytes.get(&token) == Some(&0) {
            self.token_bytes.remove(&token);
        }
    }

    /// Empties the tables, and yields all that [`Self::insert`] needs to fill them again.
    pub fn take(&mut self) -> impl Iterator<Item = Hint<N>> + Send + use<N> {
        let taken = std::mem::replace(self, Self { latest_ms: self.latest_ms, ..Self::default() });
        taken.keys.into_iter().map(|((stem, token, time_ms), key)| Hint { stem, token, time_ms, key })
    }

    /// Drops the hints whose stems do not pass `keep`, and those that have expired.
    pub(super) fn retain(&mut self, keep: impl Fn(&Address) -> bool) {
        let oldest_ms = self.latest_ms.saturating_sub(N::LIFETIME_MS);
        let dropped = self.keys.keys().filter(|(stem, _, time_ms)| !keep(stem) || *time_ms < oldest_ms);
        dropped.copied().collect::<Vec<_>>().into_iter().for_each(|id| self.remove(id));
    }
}

fn readable<'a, N: Noted>(by: &Grant, (id, noted): (&Id, &'a N)) -> Option<(u64, &'a N)> {
    is_under(noted.key().as_str(), &by.prefix).then_some((id.2, noted))
}

fn ids(stem: Address, tokens: RangeInclusive<Serial>) -> RangeInclusive<Id> {
    (stem, *tokens.start(), 0)..=(stem, *tokens.end(), u64::MAX)
}

#[cfg(test)]
mod tests {
    use gridvault_api::Stems;
    use gridvault_block::Domain;

    use super::*;

    const STEM: Address = Address([7; 32]);

    fn token(serial: u32, prefix: &str) -> Grant {
        Grant { serial: Serial(serial), prefix: prefix.into(), ..Grant::founder() }
    }

    fn hint(token: u32, time_ms: u64, key: &str) -> Hint {
        Hint { stem: STEM, token: Serial(token), time_ms, key: key.parse().unwrap() }
    }

    fn hints_of(added: &[Hint]) -> Hints {
        let mut hints = Hints::default();
        added.iter().for_each(|hint| hints.add(hint.clone(), u64::MAX));
        hints
    }

    fn found(hints: &Hints, by: &Grant) -> Vec<String> {
        hints.find(by, STEM).iter().map(Key::to_string).collect()
    }

    #[test]
    fn twelve_thousand_hosts_with_one_token_each_find_their_last_night_even_in_one_supernode() {
        let (by, mut hints, mut time_ms) = (token(1, ""), Hints::default(), 0);
        let key = |host: u32, date: &str| format!("host-{host:05}/db-{date}.sql").parse::<Key>().unwrap();
        let dates = ["2026-12-30", "2026-12-31", "2027-01-01", "2027-01-02"];
        for (night, date) in dates.into_iter().enumerate() {
            for host in 0..12_000 {
                let Stems { timeless, numberless, .. } = Stems::of(Domain::SHARED, &key(host, date));
                let last_night = night.checked_sub(1).map(|night| key(host, dates[night]));
                assert_eq!(hints.find(&by, timeless[0]).first(), last_night.as_ref());
                time_ms += 1;
                for stem in [timeless, numberless].concat() {
                    hints.add(Hint { stem, token: by.serial, time_ms, key: key(host, date) }, Hints::quota_bytes(&by));
                }
            }
        }
    }

    #[test]
    fn a_stem_keeps_its_two_newest_keys_whatever_the_order_of_arrival() {
        let hints = hints_of(&[hint(1, 2, "b"), hint(1, 4, "c"), hint(1, 1, "a"), hint(1, 3, "c")]);
        assert_eq!(found(&hints, &token(1, "")), ["c", "b"]);
        let is_news = [hint(1, 4, "c"), hint(1, 1, "a"), hint(1, 5, "c")].map(|it| hints.is_news(&it, u64::MAX));
        assert_eq!(is_news, [false, false, true]);
    }

    #[test]
    fn a_token_finds_the_hints_of_others_after_its_own_and_only_under_its_prefix() {
        let hints = hints_of(&[hint(1, 1, "db/1"), hint(2, 2, "db/2"), hint(3, 3, "web/3")]);
        assert_eq!(found(&hints, &token(1, "")), ["db/1", "web/3"]);
        assert_eq!(found(&hints, &token(4, "db")), ["db/2"]);
    }

    #[test]
    fn r19_a_flood_of_hints_stays_within_its_tokens_quota_and_pushes_out_no_others() {
        let (mut hints, quota_bytes) = (hints_of(&[hint(1, 0, "honest")]), 10_000);
        let honest_bytes = hints.bytes();
        for time_ms in 1..1000 {
            let stem = Address(blake3::hash(&u64::to_le_bytes(time_ms)).into());
            hints.add(Hint { stem, ..hint(2, time_ms, "flood") }, quota_bytes);
            hints.add(hint(2, time_ms, &time_ms.to_string()), quota_bytes);
        }
        assert!(hints.bytes() <= honest_bytes + quota_bytes);
        assert_eq!(found(&hints, &token(1, "")), ["honest", "999"]);
    }

    #[test]
    fn old_hints_expire_and_leave_nothing_behind() {
        let new = hint(2, Key::LIFETIME_MS + 1, "new");
        let mut hints = hints_of(&[hint(1, 0, "old"), new.clone()]);
        hints.retain(|_| true);
        assert_eq!(hints, hints_of(&[new]));
    }
}
