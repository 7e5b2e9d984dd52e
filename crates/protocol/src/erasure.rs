//! Reed-Solomon erasure coding, 9+3 or 8+4, of one block or of a stripe of blocks.
//!
//! The code is systematic, over GF(2^8), with ISA-L's Cauchy matrix. The compressed bytes are padded with zeros and cut
//! into nine or eight equal columns, from which the parity columns are computed. A fragment is a column and its checksum.

mod salvage;
mod stored;
mod stripe;

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::{Bytes, BytesMut};
use gridvault_api::Parity;
use gridvault_block::{Codec, Compressed};
use rusty_erasure::{Coder, DecodePlan, Matrix};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

pub use self::{
    salvage::Remains,
    stripe::{MAX_STRIPE_LENGTH, Piece, Stripe, encode_stripe, likeliest_copy},
};
use crate::{
    SLOTS,
    checksum::{xxh3_64, xxh3_64_with_seed},
};

pub(crate) const CHECKSUM_BYTES: usize = 4;

fn coder(parity: Parity) -> &'static Coder {
    static CODERS: [OnceLock<Coder>; 2] = [const { OnceLock::new() }; 2];
    CODERS[parity as usize].get_or_init(|| {
        let matrix = Matrix::cauchy(parity.data_fragments(), parity.fragments());
        matrix.and_then(rusty_erasure::coder).expect("9+3 and 8+4 are valid codes")
    })
}

/// The cached decoding matrix for a set of fragments. Making one costs more than decoding a block, and there are under
/// 800 ways to lack up to four slots.
fn decode_plan(parity: Parity, present: [bool; SLOTS]) -> Option<&'static DecodePlan> {
    static PLANS: [OnceLock<Option<Box<DecodePlan>>>; 2 << SLOTS] = [const { OnceLock::new() }; 2 << SLOTS];
    let pattern = present.iter().fold(parity as usize, |bits, present| bits << 1 | usize::from(*present));
    let missing = || (0..parity.data_fragments()).filter(|&slot| !present[slot]).collect::<Vec<_>>();
    PLANS[pattern].get_or_init(|| coder(parity).decode_plan(&present, &missing()).ok().map(Box::new)).as_deref()
}

/// Identifies one compressed form of a block. Two clients may compress a block differently, so a fragment verifies only
/// against the payload that it was cut from, and fragments of different forms cannot be mixed (R9).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payload {
    pub codec: Codec,
    pub parity: Parity,
    pub data_bytes: u32,
    pub compressed_bytes: u32,
    pub digest: u64,
    /// Set if the block has been erasure coded together with its neighbours.
    pub stripe: Option<Stripe>,
}

impl Payload {
    fn of(compressed: &Compressed, parity: Parity) -> Self {
        let Compressed { codec, data_bytes, ref bytes } = *compressed;
        Self { codec, parity, data_bytes, compressed_bytes: bytes.len() as u32, digest: xxh3_64(bytes), stripe: None }
    }

    /// The length of each of its fragments, which a striped block shares with its neighbours.
    pub fn fragment_bytes(&self) -> u32 {
        self.stripe.map_or(self.share_bytes(), Stripe::length)
    }

    /// How much of each of a container's files is due to this block.
    pub fn share_bytes(&self) -> u32 {
        self.compressed_bytes.div_ceil(self.parity.data_fragments() as u32) + CHECKSUM_BYTES as u32
    }

    /// The length of what its fragments were cut from: its compressed bytes, or its whole stripe.
    pub fn content_bytes(&self) -> usize {
        self.stripe.map_or(self.compressed_bytes as usize, |_| self.column_bytes() * self.parity.data_fragments())
    }

    /// How many fragments [`Self::decode`] needs. An empty payload, such as that of a stream's pointer block, needs
    /// none. So it is read without asking any disk, and repair can always make its fragments again.
    pub fn fragments_needed(&self) -> usize {
        if self.compressed_bytes == 0 { 0 } else { self.parity.data_fragments() }
    }

    /// Whether `fragment` belongs to this payload and this slot, and is not corrupt.
    pub fn verifies(&self, slot: usize, fragment: &[u8]) -> bool {
        let column = fragment.split_at_checked(self.column_bytes());
        column.is_some_and(|(column, checksum)| checksum == self.checksum(slot, column))
    }

    /// The first that verifies of a disk's `copies` of a fragment, which lie end to end.
    pub fn good_copy(&self, slot: usize, copies: &Bytes) -> Option<Bytes> {
        let good = copies.chunks(self.fragment_bytes() as usize).find(|copy| self.verifies(slot, copy));
        good.map(|copy| copies.slice_ref(copy))
    }

    /// Puts the block together from verified fragments, if there are enough.
    pub fn decode(&self, fragments: &[Option<Bytes>; SLOTS]) -> Option<Compressed> {
        self.block_in(self.decode_content(fragments)?)
    }

    /// Like [`Self::decode`], for all that the fragments were cut from.
    pub fn decode_content(&self, fragments: &[Option<Bytes>; SLOTS]) -> Option<Bytes> {
        let content = self.unverified_content(fragments)?;
        let digest = xxh3_64(&content);
        (self.stripe.map_or(digest, |_| Stripe::shorten(digest)) == self.content_digest()).then_some(content)
    }

    fn unverified_content(&self, fragments: &[Option<Bytes>; SLOTS]) -> Option<Bytes> {
        crate::note_coding(self.content_bytes());
        let (width, data) = (self.column_bytes(), self.parity.data_fragments());
        let columns = fragments.each_ref().map(|fragment| fragment.as_ref()?.get(..width));
        let mut bytes = Vec::with_capacity(width * data);
        for column in &columns[..data] {
            match column {
                Some(column) => bytes.extend_from_slice(column),
                None => bytes.resize(bytes.len() + width, 0),
            }
        }
        if self.fragments_needed() > 0 && columns[..data].contains(&None) {
            let gaps = bytes.chunks_mut(width).zip(columns).filter(|(_, column)| column.is_none());
            recover(self.parity, columns, gaps.map(|(gap, _)| gap).collect())?;
        }
        bytes.truncate(self.content_bytes());
        Some(bytes.into())
    }

    /// Takes the block out of what [`Self::decode_content`] gave.
    pub fn block_in(&self, content: Bytes) -> Option<Compressed> {
        match self.place_in_stripe() {
            Some(place) => self.join(&[content.slice_ref(content.get(place)?)]),
            None => Some(self.block_of(content)),
        }
    }

    fn block_of(&self, bytes: Bytes) -> Compressed {
        Compressed { codec: self.codec, data_bytes: self.data_bytes, bytes }
    }

    fn content_digest(&self) -> u64 {
        self.stripe.map_or(self.digest, Stripe::digest)
    }

    fn column_bytes(&self) -> usize {
        self.fragment_bytes() as usize - CHECKSUM_BYTES
    }

    fn checksum(&self, slot: usize, column: &[u8]) -> [u8; CHECKSUM_BYTES] {
        // A tiny block's columns are as wide with either parity, so that goes into the seed too.
        let seed = self.content_digest().wrapping_add((slot + SLOTS * self.parity as usize) as u64);
        (xxh3_64_with_seed(column, seed) as u32).to_le_bytes()
    }
}

/// Computes the missing data columns, in the order of their slots, if enough of the `columns` are there.
fn recover(parity: Parity, columns: [Option<&[u8]>; SLOTS], mut gaps: Vec<&mut [u8]>) -> Option<()> {
    let plan = decode_plan(parity, columns.map(|column| column.is_some()))?;
    for part in vector_parts(gaps.first()?.len()) {
        let sources = columns.map(|column| Some(&column?[part.clone()]));
        let mut gaps = Vec::from_iter(gaps.iter_mut().map(|gap| &mut gap[part.clone()]));
        coder(parity).recover_with(plan, &sources, &mut gaps).ok()?;
    }
    Some(())
}

/// The twelve fragments of a payload.
#[derive(Clone, Debug)]
pub struct Encoded {
    pub payload: Payload,
    /// For each slot, the fragments of all the blocks that were coded together.
    rows: Arc<[Bytes; SLOTS]>,
    /// Where this block's begin.
    offset: usize,
}

impl Serialize for Encoded {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        (self.payload, std::array::from_fn::<_, SLOTS, _>(|slot| Self::row(&[self], slot))).serialize(to)
    }
}

/// Checks the length, on which [`Encoded::fragment`] relies.
impl<'de> Deserialize<'de> for Encoded {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Fragment(#[serde(with = "gridvault_block::zero_copy")] Bytes);

        let (payload, fragments) = <(Payload, [Fragment; SLOTS])>::deserialize(from)?;
        match fragments.iter().all(|fragment| fragment.0.len() == payload.fragment_bytes() as usize) {
            true => Ok(Self { payload, rows: fragments.map(|fragment| fragment.0).into(), offset: 0 }),
            false => Err(de::Error::custom("the fragments do not fit their payload")),
        }
    }
}

impl Encoded {
    pub fn new(compressed: &Compressed, parity: Parity) -> Self {
        Self::of_content(Payload::of(compressed, parity), &compressed.bytes)
    }

    /// Makes a payload's fragments again, from what [`Payload::decode_content`] gave.
    pub fn of_content(payload: Payload, content: &[u8]) -> Self {
        let mut rows = Rows::of_length(payload.fragment_bytes() as usize);
        rows.add_content(payload, content);
        rows.finish().next().expect("one block has been added")
    }

    pub fn fragment(&self, slot: usize) -> &[u8] {
        &self.rows[slot][self.offset..self.end()]
    }

    /// One slot's fragments of `blocks`, end to end. Nothing is copied if the blocks were coded together, in this order.
    pub fn row(blocks: &[&Self], slot: usize) -> Bytes {
        let follows = |pair: &[&Self]| Arc::ptr_eq(&pair[0].rows, &pair[1].rows) && pair[0].end() == pair[1].offset;
        match blocks.first().zip(blocks.last()).filter(|_| blocks.windows(2).all(follows)) {
            Some((first, last)) => first.rows[slot].slice(first.offset..last.end()),
            None => Vec::from_iter(blocks.iter().map(|block| block.fragment(slot))).concat().into(),
        }
    }

    fn end(&self) -> usize {
        self.offset + self.payload.fragment_bytes() as usize
    }
}

/// One buffer into which a write's blocks are coded. It has a row for each slot, which is what that slot's peer appends
/// to its container.
#[derive(Default)]
pub struct Rows {
    rows: [BytesMut; SLOTS],
    payloads: Vec<Payload>,
}

impl Rows {
    /// With room for exactly these blocks.
    pub fn for_blocks<'a>(blocks: impl IntoIterator<Item = (&'a Compressed, Parity)>) -> Self {
        Self::of_length(row_bytes(blocks))
    }

    fn of_length(length: usize) -> Self {
        let mut buffer = BytesMut::with_capacity(SLOTS * length);
        Self { rows: std::array::from_fn(|_| take_room(&mut buffer, length)), payloads: Vec::new() }
    }

    /// Takes the room of the next blocks out of empty rows, so that another thread can code them.
    pub fn part_for<'a>(&mut self, blocks: impl IntoIterator<Item = (&'a Compressed, Parity)>) -> Self {
        let length = row_bytes(blocks);
        Self { rows: self.rows.each_mut().map(|row| take_room(row, length)), payloads: Vec::new() }
    }

    /// Nothing is copied if full parts are put back in their order.
    pub fn append(&mut self, part: Self) {
        self.rows.iter_mut().zip(part.rows).for_each(|(row, more)| row.unsplit(more));
        self.payloads.extend(part.payloads);
    }

    pub fn add(&mut self, compressed: &Compressed, parity: Parity) {
        self.add_content(Payload::of(compressed, parity), &compressed.bytes);
    }

    fn add_content(&mut self, payload: Payload, content: &[u8]) {
        crate::note_coding(content.len());
        let (width, parity) = (payload.column_bytes(), payload.parity);
        let mut columns = content.chunks(width.max(1));
        let mut fragments = self.rows.each_mut().map(|row| {
            let start = row.len();
            row.extend_from_slice(columns.next().unwrap_or_default());
            row.resize(start + payload.fragment_bytes() as usize, 0);
            &mut row[start..]
        });
        for part in vector_parts(width) {
            let [data @ .., ninth, a, b, c] = fragments.each_mut().map(|fragment| &mut fragment[part.clone()]);
            let data = data.map(|column| &*column);
            let coded = match parity {
                Parity::Four => coder(parity).encode(&data, &mut [ninth, a, b, c]),
                Parity::Three => {
                    let data: [_; 9] = std::array::from_fn(|slot| data.get(slot).copied().unwrap_or(ninth));
                    coder(parity).encode(&data, &mut [a, b, c])
                }
            };
            coded.expect("there are 12 columns of one length");
        }
        for (slot, fragment) in fragments.into_iter().enumerate() {
            let (column, checksum) = fragment.split_at_mut(width);
            checksum.copy_from_slice(&payload.checksum(slot, column));
        }
        self.payloads.push(payload);
    }

    /// The blocks, in the order in which they were added.
    pub fn finish(self) -> impl Iterator<Item = Encoded> {
        let (rows, mut offset) = (Arc::new(self.rows.map(BytesMut::freeze)), 0);
        self.payloads.into_iter().map(move |payload| {
            let encoded = Encoded { payload, rows: rows.clone(), offset };
            offset = encoded.end();
            encoded
        })
    }
}

fn row_bytes<'a>(blocks: impl IntoIterator<Item = (&'a Compressed, Parity)>) -> usize {
    blocks.into_iter().map(|(block, parity)| block.bytes.len().div_ceil(parity.data_fragments()) + CHECKSUM_BYTES).sum()
}

/// Takes the first `bytes` of an empty buffer's capacity.
fn take_room(buffer: &mut BytesMut, bytes: usize) -> BytesMut {
    let rest = buffer.split_off(bytes);
    std::mem::replace(buffer, rest)
}

/// Covers `0..width` with ranges of whole SIMD vectors, since the coder is many times slower on a partial vector. The
/// two ranges may overlap, which is harmless because each byte's parity is independent.
fn vector_parts(width: usize) -> impl Iterator<Item = Range<usize>> {
    const VECTOR_BYTES: usize = 64;
    let ragged = width % VECTOR_BYTES;
    let last = if ragged == 0 { 0..0 } else { width.saturating_sub(VECTOR_BYTES)..width };
    [0..width - ragged, last].into_iter().filter(|part| !part.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    const PARITIES: [Parity; 2] = [Parity::Three, Parity::Four];

    fn noise(length: usize) -> Compressed {
        Compressed::raw((0..length).map(|at| xxh3_64(&at.to_le_bytes()) as u8).collect())
    }

    fn without(encoded: &Encoded, lost: &[usize]) -> [Option<Bytes>; SLOTS] {
        std::array::from_fn(|slot| (!lost.contains(&slot)).then(|| Bytes::copy_from_slice(encoded.fragment(slot))))
    }

    #[test]
    fn every_way_to_lose_as_many_fragments_as_the_parity_decodes_and_none_to_lose_more() {
        for (parity, length) in
            PARITIES.into_iter().flat_map(|it| [1, 8, 9, 10, 575, 576, 577, 32_771].map(|n| (it, n)))
        {
            let (compressed, mut ways) = (noise(length), 0);
            let encoded = Encoded::new(&compressed, parity);
            for pattern in 0..1 << SLOTS {
                let lost = Vec::from_iter((0..SLOTS).filter(|slot| pattern >> slot & 1 == 1));
                if lost.len() == parity.fragments() {
                    assert_eq!(
                        encoded.payload.decode(&without(&encoded, &lost)).as_ref(),
                        Some(&compressed),
                        "{lost:?}"
                    );
                    ways += 1;
                } else if lost.len() == parity.fragments() + 1 {
                    assert_eq!(encoded.payload.decode(&without(&encoded, &lost)), None);
                }
            }
            assert_eq!(ways, if parity == Parity::Three { 220 } else { 495 });
        }
    }

    #[test]
    fn an_empty_block_needs_no_fragment() {
        for parity in PARITIES {
            assert_eq!(Encoded::new(&noise(0), parity).payload.decode(&Default::default()), Some(noise(0)));
        }
    }

    #[test]
    fn a_payload_keeps_its_parity_and_one_of_an_older_format_is_nine_and_three() {
        for (codec, parity) in
            [Codec::Raw, Codec::Zstd, Codec::Packed].into_iter().flat_map(|it| PARITIES.map(|p| (it, p)))
        {
            let payload = Payload { codec, parity, data_bytes: 300, compressed_bytes: 200, digest: 7, stripe: None };
            let mut stored = postcard::to_stdvec(&payload).unwrap();
            assert_eq!(postcard::from_bytes(&stored), Ok(payload));
            let older = postcard::to_stdvec(&(codec, 300u32, 200u32, 7u64.to_le_bytes())).unwrap();
            assert_eq!(stored == older, parity == Parity::Three);
            stored[0] |= 64;
            assert!(postcard::from_bytes::<Payload>(&stored).is_err());
        }
    }

    #[test]
    fn parity_is_that_of_isa_l() {
        let encoded = Encoded::new(&Compressed::raw("gridvault".into()), Parity::Three);
        assert_eq!([9, 10, 11].map(|slot| encoded.fragment(slot)[0]), [47, 27, 177]);
    }

    #[test]
    fn no_flipped_bit_verifies() {
        let encoded = Encoded::new(&noise(200), Parity::Three);
        for bit in 0..encoded.fragment(4).len() * 8 {
            let mut fragment = encoded.fragment(4).to_vec();
            fragment[bit / 8] ^= 1 << (bit % 8);
            assert!(!encoded.payload.verifies(4, &fragment));
        }
    }

    #[test]
    fn a_fragment_verifies_only_for_its_own_slot_and_packing() {
        let encoded = Encoded::new(&Compressed::raw(vec![0; 90].into()), Parity::Three);
        let mut repacked = vec![0; 90];
        repacked[89] = 1;
        let other = Encoded::new(&Compressed::raw(repacked.into()), Parity::Three);
        assert!(encoded.payload.verifies(0, encoded.fragment(0)));
        assert!(!encoded.payload.verifies(1, encoded.fragment(0)));
        assert!(!encoded.payload.verifies(0, other.fragment(0)));
        let [three, four] = PARITIES.map(|parity| Encoded::new(&noise(8), parity));
        assert!(!three.payload.verifies(8, four.fragment(8)));
    }

    #[test]
    fn blocks_that_are_coded_together_get_the_fragments_that_each_would_get_alone() {
        let block = |length: usize| Compressed::raw((0..length).map(|at| (at * 31 + length) as u8).collect());
        let blocks = [700, 0, 1, 9, 576, 40_001, 63].map(block);
        let blocks = blocks.each_ref().map(|block| (block, PARITIES[block.bytes.len() % 2]));
        for per_part in 1..=blocks.len() {
            let (mut room, mut all) = (Rows::for_blocks(blocks), Rows::default());
            for some in blocks.chunks(per_part) {
                let mut part = room.part_for(some.iter().copied());
                some.iter().for_each(|(block, parity)| part.add(block, *parity));
                all.append(part);
                all.append(room.part_for([]));
            }
            let (together, alone) = (Vec::from_iter(all.finish()), blocks.map(|(it, parity)| Encoded::new(it, parity)));
            for (slot, chosen) in
                (0..SLOTS).flat_map(|slot| [(slot, &[0, 1, 2, 3, 4, 5, 6][..]), (slot, &[0, 2, 5, 4])])
            {
                let row = Encoded::row(&Vec::from_iter(chosen.iter().map(|it| &together[*it])), slot);
                assert_eq!(row, Vec::from_iter(chosen.iter().map(|it| alone[*it].fragment(slot))).concat());
                assert_eq!(row.as_ptr() == together[0].fragment(slot).as_ptr(), chosen.len() == blocks.len());
            }
            let sent: Encoded = postcard::from_bytes(&postcard::to_stdvec(&together[5]).unwrap()).unwrap();
            assert!((0..SLOTS).all(|slot| sent.fragment(slot) == alone[5].fragment(slot)));
        }
    }
}
