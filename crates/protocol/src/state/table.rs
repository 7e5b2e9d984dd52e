//! The in-memory table of the deduplication index: about 56 bytes a block, with cheap copy-on-write snapshots.
//!
//! The address space is cut into segments of one or two thousand entries. A segment is a large immutable page, plus a
//! small page with its recent changes. A change replaces the small page, and occasionally merges the two. Older
//! snapshots keep the pages that they had, and share the rest. So the cost of a change does not grow with the table.

use std::{
    fmt,
    ops::{Bound, RangeBounds},
};

use gridvault_block::Address;
use imbl::OrdMap;

use super::{Entry, EpochState, page::Page};
use crate::{
    prefix::Prefix,
    rows::{Row, leading, overlay},
    usage::{Amounts, Tally},
};

const MAX_SEGMENT_ROWS: usize = 2048;
const MAX_RECENT_ROWS: usize = 48;
/// After a new epoch begins, a segment is rebuilt if one row in this many is dead or needlessly marked.
const WASTE_WORTH_COMPACTING: usize = 16;
/// Each segment is rebuilt at most once in this many epochs, since older snapshots keep its old pages in memory.
const COMPACTION_TURNS: usize = 4;

#[derive(Clone, Default)]
pub struct Table {
    /// Keyed by the lowest leading address bits that each covers. The first segment also covers everything below it.
    segments: OrdMap<u64, Segment>,
    epoch_state: EpochState,
    /// Segments that may be worth rebuilding. Each batch handles one, since all at once would stall writes for seconds.
    to_compact: imbl::Vector<u64>,
}

#[derive(Clone, Default)]
struct Segment {
    base: Page,
    recent: Page,
    /// A Bloom filter with one bit for each recent row. It spares most lookups the recent page and two cache misses.
    filter: [u64; 4],
}

/// The entries of some range of addresses, ready to be part of a table.
#[derive(Default)]
pub struct Segments {
    segments: Vec<(u64, Segment)>,
    /// Filled in only by [`Self::load`].
    pub(super) usage: Tally,
}

impl Segments {
    /// Like [`Self::pack`], for rows that the index has not counted yet.
    pub(crate) fn load(rows: Vec<Row>, epoch_state: EpochState) -> Self {
        let mut usage = Tally::default();
        for entry in rows.iter().filter_map(|(_, bytes)| Entry::read(bytes, epoch_state)) {
            usage.add(entry.shape.domain, Amounts::of_block(&entry));
        }
        Self { usage, ..Self::pack(rows, epoch_state) }
    }

    /// Builds segments from sorted rows, leaving out killed entries and clearing expired marks.
    pub(crate) fn pack(mut rows: Vec<Row>, epoch_state: EpochState) -> Self {
        let (mut rewritten, mut places) = (Vec::new(), Vec::new());
        for (index, (_, bytes)) in rows.iter_mut().enumerate().filter(|(_, (_, bytes))| Entry::is_marked(bytes)) {
            match Entry::read(bytes, epoch_state) {
                None => *bytes = &[],
                Some(entry) if entry.needs_mark() => {}
                Some(entry) => {
                    let start = rewritten.len();
                    entry.write(epoch_state.epoch, &mut rewritten);
                    places.push((index, start..rewritten.len()));
                }
            }
        }
        let mut rows: Vec<Row> = rows;
        places.into_iter().for_each(|(index, place)| rows[index].1 = &rewritten[place]);
        rows.retain(|(_, bytes)| (1..=u8::MAX.into()).contains(&bytes.len()));

        let (mut segments, mut rest) = (Vec::new(), &rows[..]);
        let each = rows.len().div_ceil(rows.len().div_ceil(MAX_SEGMENT_ROWS).max(1));
        while let Some((first, _)) = rest.first() {
            let last = leading(&rest[each.min(rest.len()) - 1].0);
            let own;
            (own, rest) = rest.split_at(rest.partition_point(|(address, _)| leading(address) <= last));
            segments.push((leading(first), Segment { base: Page::new(own), ..Segment::default() }));
        }
        Self { segments, usage: Tally::default() }
    }
}

impl Segment {
    #[inline]
    fn get(&self, address: &Address) -> Option<&[u8]> {
        let (word, bit) = filter_bit(address);
        let recent = if self.filter[word] & bit != 0 { self.recent.get(address) } else { None };
        recent.or_else(|| self.base.get(address))
    }

    fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        overlay(self.base.rows(), self.recent.rows())
    }

    fn marked(&self) -> impl Iterator<Item = Row<'_>> {
        overlay(self.base.marked(), self.recent.rows()).filter(|(_, bytes)| Entry::is_marked(bytes))
    }
}

fn filter_bit(Address([.., last]): &Address) -> (usize, u64) {
    (usize::from(last / 64), 1 << (last % 64))
}

impl Table {
    pub fn epoch_state(&self) -> EpochState {
        self.epoch_state
    }

    /// Adds segments to a table that is being loaded.
    pub fn add(&mut self, Segments { segments, .. }: Segments) {
        self.segments.extend(segments);
    }

    #[inline]
    pub fn get(&self, address: &Address) -> Option<Entry> {
        let (_, segment) = self.segment_of(leading(address))?;
        Entry::read(segment.get(address)?, self.epoch_state)
    }

    pub fn range(&self, addresses: impl RangeBounds<Address>) -> impl Iterator<Item = (Address, Entry)> {
        let bounds = (addresses.start_bound().cloned(), addresses.end_bound().cloned());
        let rows = self.segments_of(bounds).flat_map(|(_, segment)| segment.rows());
        self.read(rows.filter(move |(address, _)| bounds.contains(address)))
    }

    /// The entries that were touched recently, have a pending round result or are condemned, and some that used to.
    pub fn marked(&self) -> impl Iterator<Item = (Address, Entry)> {
        self.read(self.segments.values().flat_map(Segment::marked))
    }

    pub fn memory_bytes(&self) -> usize {
        self.pages().map(|(_, bytes)| bytes as usize).sum()
    }

    pub fn pages(&self) -> impl Iterator<Item = (u64, u64)> {
        self.segments
            .iter()
            .map(|(key, segment)| (*key, (segment.base.memory_bytes() + segment.recent.memory_bytes()) as u64))
    }

    /// The entries must be in the order of their addresses, with none twice.
    pub fn put(&mut self, mut entries: &[(Address, Entry)]) {
        while let [(first, _), others @ ..] = entries {
            let key = self.segment_of(leading(first)).map_or(0, |(key, _)| *key);
            let next =
                others.first().and_then(|_| self.segments.range((Bound::Excluded(key), Bound::Unbounded)).next());
            let own;
            (own, entries) = entries.split_at(match next {
                Some((next, _)) => entries.partition_point(|(address, _)| leading(address) < *next),
                None => entries.len(),
            });
            self.put_into(key, own);
        }
    }

    fn put_into(&mut self, key: u64, entries: &[(Address, Entry)]) {
        let (mut bytes, mut ends) = (Vec::with_capacity(32 * entries.len()), Vec::with_capacity(entries.len()));
        for (_, entry) in entries {
            let start = bytes.len();
            entry.write(self.epoch_state.epoch, &mut bytes);
            ends.push(start..bytes.len());
        }
        let segment = self.segments.entry(key).or_default();
        let mut recent = Vec::with_capacity(segment.recent.len() + entries.len());
        let new = entries.iter().zip(ends).map(|((address, _), place)| (*address, &bytes[place]));
        recent.extend(overlay(segment.recent.rows(), new));
        if recent.len() <= MAX_RECENT_ROWS {
            segment.recent = Page::new(&recent);
            entries.iter().map(|(address, _)| filter_bit(address)).for_each(|(word, bit)| segment.filter[word] |= bit);
        } else {
            let mut rows = Vec::with_capacity(segment.base.len() + recent.len());
            rows.extend(overlay(segment.base.rows(), recent));
            let packed = Segments::pack(rows, self.epoch_state);
            self.replace(key, packed);
        }
    }

    /// Enters a later epoch, and calls `killed` with each entry that this kills.
    pub fn advance(&mut self, epoch_state: EpochState, mut killed: impl FnMut(Address, Entry)) {
        let sparing = EpochState { epoch: epoch_state.epoch, ..self.epoch_state };
        self.epoch_state = epoch_state;
        let mortal = |segment: &&Segment| segment.base.may_have_condemned() || segment.recent.may_have_condemned();
        let rows = self.segments.values().filter(mortal).flat_map(Segment::marked);
        for (address, bytes) in rows.filter(|(_, bytes)| Entry::may_be_condemned(bytes)) {
            // Report only the entries that this advance kills. Those killed earlier are absent under `sparing` too.
            if Entry::read(bytes, epoch_state).is_none()
                && let Some(dead) = Entry::read(bytes, sparing)
            {
                killed(address, dead);
            }
        }
        // Segments are left over only if the chain has had few batches, so finishing them here delays nobody.
        while self.compact_one() {}
        let turn = (epoch_state.epoch.0 % COMPACTION_TURNS as u64) as usize;
        self.to_compact = self.segments.keys().copied().skip(turn).step_by(COMPACTION_TURNS).collect();
    }

    /// Rebuilds one more of this epoch's segments, if that is worthwhile. Returns false if none is left.
    pub fn compact_one(&mut self) -> bool {
        let Some(key) = self.to_compact.pop_back() else { return false };
        if let Some(segment) = self.segments.get(&key).cloned() {
            let is_waste =
                |(_, bytes): &Row| Entry::read(bytes, self.epoch_state).is_none_or(|entry| !entry.needs_mark());
            if segment.marked().filter(is_waste).count() * WASTE_WORTH_COMPACTING > segment.base.len() {
                self.replace(key, Segments::pack(segment.rows().collect(), self.epoch_state));
            }
        }
        true
    }

    /// A table with only the entries under `prefix`.
    pub fn narrowed(&self, prefix: Prefix) -> Self {
        let (first, last) = prefix.addresses().into_inner();
        let segments = self.segments_of((Bound::Included(first), Bound::Included(last)));
        let mut narrowed =
            Self { segments: segments.map(|(key, segment)| (*key, segment.clone())).collect(), ..self.clone() };
        let edges = [narrowed.segments.get_min(), narrowed.segments.get_max().filter(|_| narrowed.segments.len() > 1)];
        for (key, segment) in edges.map(Option::<&_>::cloned).into_iter().flatten() {
            let rows = segment.rows().filter(|(address, _)| prefix.contains(address));
            narrowed.replace(key, Segments::pack(rows.collect(), self.epoch_state));
        }
        narrowed
    }

    /// Replaces one segment. Its key may rise to its first row, or it may vanish. Either way the previous segment
    /// covers the gap, which has no rows.
    fn replace(&mut self, key: u64, segments: Segments) {
        self.segments.remove(&key);
        self.add(segments);
    }

    #[inline]
    fn segment_of(&self, leading: u64) -> Option<(&u64, &Segment)> {
        self.segments.get_prev(&leading).or_else(|| self.segments.get_min().map(|(key, segment)| (key, segment)))
    }

    fn segments_of(&self, (first, last): (Bound<Address>, Bound<Address>)) -> impl Iterator<Item = (&u64, &Segment)> {
        let key = |bound| match bound {
            Bound::Included(address) | Bound::Excluded(address) => {
                Some(self.segment_of(leading(&address)).map_or(0, |(key, _)| *key))
            }
            Bound::Unbounded => None,
        };
        let last = key(last).unwrap_or(u64::MAX);
        self.segments.range(key(first).unwrap_or(0)..).take_while(move |(key, _)| **key <= last)
    }

    fn read<'a>(&self, rows: impl Iterator<Item = Row<'a>>) -> impl Iterator<Item = (Address, Entry)> {
        let epoch_state = self.epoch_state;
        rows.filter_map(move |(address, bytes)| Some((address, Entry::read(bytes, epoch_state)?)))
    }
}

/// A table is serialized as only its epoch state. A checkpoint stores the entries separately.
impl From<EpochState> for Table {
    fn from(epoch_state: EpochState) -> Self {
        Self { epoch_state, ..Self::default() }
    }
}

impl serde::Serialize for Table {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.epoch_state.serialize(to)
    }
}

impl<'de> serde::Deserialize<'de> for Table {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        EpochState::deserialize(from).map(Self::from)
    }
}

/// Compares the entries, regardless of how they are divided into pages.
impl PartialEq for Table {
    fn eq(&self, other: &Self) -> bool {
        self.epoch_state == other.epoch_state && self.range(..).eq(other.range(..))
    }
}

impl fmt::Debug for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entry(&"epoch_state", &self.epoch_state).entries(self.range(..)).finish()
    }
}

#[cfg(test)]
mod tests {
    use gridvault_block::Height;

    use std::collections::BTreeMap;

    use gridvault_block::{Domain, Epoch, Salt, Subtree};
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::{
        manifest::{RefCount, Shape},
        state::{
            Touches,
            tests::{at, container},
        },
    };

    struct Dice(u64);

    impl Dice {
        /// Of any magnitude.
        fn number(&mut self) -> u64 {
            self.0 += 1;
            let bits = xxh3_64(&self.0.to_le_bytes());
            bits >> (bits % 64)
        }

        fn ref_count(&mut self) -> RefCount {
            let condemned = self.number().is_multiple_of(7).then(|| Epoch(self.number() % 20));
            RefCount { count: self.number(), counted: self.number().is_multiple_of(2), condemned }
        }

        /// Some share their first 8 bytes, or all but their last.
        fn address(&mut self) -> Address {
            let number = self.number() % 30_000;
            let mut address = Address::of(Salt::default(), &[], &(number / 2).to_le_bytes());
            address.0[31] ^= (number % 2) as u8;
            if number % 200 < 2 {
                address.0[..8].fill(0x40);
            }
            address
        }

        fn entry(&mut self) -> Entry {
            let mut location = at(container(self.number(), self.number() as u32), 0);
            (location.offset, location.payload.digest) = (self.number() as u32, self.number());
            (location.payload.data_bytes, location.payload.compressed_bytes) =
                (self.number() as u32, self.number() as u32 >> 12);
            let subtree = Subtree { height: Height(self.number() as u8), bytes: self.number() };
            if subtree.height.is_packed() {
                location.payload.codec = gridvault_block::Codec::Packed;
            }
            let striped = location.payload.with_flags(8, Some(self.number().to_le_bytes()));
            location.payload = striped.unwrap_or(location.payload);
            let children = self.number().is_multiple_of(2).then(|| [].into());
            let shape = (&Shape { domain: Domain(self.number() as u32), subtree, children }).into();
            let round_result = self.number().is_multiple_of(3).then(|| self.ref_count());
            Entry {
                shape,
                location,
                ref_count: self.ref_count(),
                round_result,
                touched: Touches::from_bits((0..3).map(|ago| u8::from(self.number().is_multiple_of(9)) << ago).sum()),
            }
        }
    }

    /// What an advance comes to, done to each entry at once.
    fn advance(model: &mut BTreeMap<Address, Entry>, ending: u64, kill: bool) -> Vec<Address> {
        let dies = |_: &Address, entry: &mut Entry| {
            let dies = kill
                && !entry.touched.now
                && entry.next_ref_count().condemned.is_some_and(|since| since.0 + 2 <= ending);
            let touched = Touches { now: false, last: entry.touched.now, before_last: entry.touched.last };
            *entry = Entry { ref_count: entry.next_ref_count(), round_result: None, touched, ..*entry };
            dies
        };
        model.extract_if(.., dies).map(|(address, _)| address).collect()
    }

    #[test]
    fn dead_rows_go_with_the_batches_after_an_advance_or_else_with_the_next() {
        let (mut dice, mut table) = (Dice(0), Table::default());
        let ref_count = RefCount { condemned: Some(Epoch::FIRST), ..RefCount::default() };
        let doomed =
            |_| (dice.address(), Entry { ref_count, round_result: None, touched: Touches::default(), ..dice.entry() });
        table.put(&Vec::from_iter((0..20_000).map(doomed).collect::<BTreeMap<_, _>>()));
        let advance = |table: &mut Table, epoch| {
            table.advance(EpochState { epoch: Epoch(epoch), last_kill: Some(Epoch(epoch - 1)) }, |_, _| ());
        };
        let before = table.memory_bytes();
        advance(&mut table, 4);
        assert_eq!((table.range(..).count(), table.memory_bytes()), (0, before));
        assert!(table.compact_one() && table.memory_bytes() < before);
        (5..40).for_each(|epoch| advance(&mut table, epoch));
        assert_eq!(table.memory_bytes(), 0);
    }

    #[test]
    fn a_table_and_its_older_copies_agree_with_plain_maps() {
        let (mut dice, mut table, mut model) = (Dice(0), Table::default(), BTreeMap::new());
        let mut copies = Vec::new();
        for epoch in 1..20 {
            for batch in 0..150 {
                let count = if batch == 0 { 1500 } else { dice.number() % 5 };
                let entries: BTreeMap<_, _> = (0..count).map(|_| (dice.address(), dice.entry())).collect();
                table.put(&Vec::from_iter(entries.clone()));
                model.extend(entries);
                if epoch % 2 == 0 {
                    table.compact_one();
                }
            }
            copies.push((table.clone(), model.clone()));
            let (kill, mut killed) = (epoch % 5 != 0, Vec::new());
            let last_kill = if kill { Some(Epoch(epoch)) } else { table.epoch_state.last_kill };
            table.advance(EpochState { epoch: Epoch(epoch + 1), last_kill }, |address, _| killed.push(address));
            assert_eq!(killed, advance(&mut model, epoch, kill));
            if epoch == 16 {
                let prefix: Prefix = "01".parse().unwrap();
                assert!(table.narrowed(prefix).range(..).eq(table.range(prefix.addresses())));
                table = table.narrowed(prefix);
                model.retain(|address, _| prefix.contains(address));
            }
        }
        assert!(copies.iter().any(|(table, _)| table.segments.len() > 3));
        for (table, model) in copies {
            assert!(table.range(..).eq(model.clone()));
            let needs_mark = |(_, entry): &(Address, Entry)| entry.needs_mark();
            assert!(table.marked().filter(needs_mark).eq(table.range(..).filter(needs_mark)));
            for address in (0..2000).map(|_| dice.address()) {
                assert_eq!(table.get(&address), model.get(&address).copied());
            }
        }
    }
}
