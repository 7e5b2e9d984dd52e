//! Stripes: neighbouring blocks that are erasure coded as one, so that each lies on one or two disks and not on nine.
//!
//! A stripe's fragment is as long as its blocks' own fragments would be together. So striping changes no container's
//! length, and each block still accounts for its [share](Payload::share_bytes) of that.

use std::{num::NonZeroU64, ops::Range};

use bytes::Bytes;
use gridvault_api::Parity;
use gridvault_block::Compressed;

use super::{CHECKSUM_BYTES, Encoded, Payload, recover};
use crate::{SLOTS, checksum::xxh3_64};

const LENGTH_BITS: u32 = 19;
/// The longest fragment of a stripe.
pub const MAX_STRIPE_LENGTH: u32 = (1 << LENGTH_BITS) - 1;

/// A block's place in its stripe. From the low bits up: the length of the stripe's fragments, the shares of the blocks
/// before this one, and the high bits of the digest of the stripe's content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stripe(pub(super) NonZeroU64);

impl Stripe {
    pub(super) fn length(self) -> u32 {
        self.0.get() as u32 & MAX_STRIPE_LENGTH
    }

    pub(crate) fn shares_before(self) -> u32 {
        (self.0.get() >> LENGTH_BITS) as u32 & MAX_STRIPE_LENGTH
    }

    pub(super) fn digest(self) -> u64 {
        Self::shorten(self.0.get())
    }

    pub(super) fn shorten(digest: u64) -> u64 {
        digest & u64::MAX << (2 * LENGTH_BITS)
    }
}

/// The part of a striped block that lies in one slot's fragment. It has no checksum of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    pub slot: u8,
    /// From the start of the fragment.
    pub offset: u32,
    pub length: u32,
}

impl Piece {
    /// Takes the piece from its own slot, or else decodes it from the same stretch of enough others.
    pub fn decode(&self, parity: Parity, stretches: &[Option<Bytes>; SLOTS]) -> Option<Bytes> {
        let (slot, width) = (usize::from(self.slot), self.length as usize);
        stretches[slot].clone().or_else(|| {
            crate::note_coding(width * parity.data_fragments());
            let columns = stretches.each_ref().map(|stretch| stretch.as_ref()?.get(..width));
            let gaps_before = |slot: usize| columns[..slot].iter().filter(|column| column.is_none()).count();
            let mut gaps = vec![vec![0; width]; gaps_before(parity.data_fragments())];
            recover(parity, columns, gaps.iter_mut().map(Vec::as_mut_slice).collect())?;
            Some(gaps.swap_remove(gaps_before(slot)).into())
        })
    }
}

/// Chooses among a disk's unverified `copies` of `length` bytes, which lie end to end. Bad sectors leave zeros.
pub fn likeliest_copy(copies: &Bytes, length: u32) -> Option<Bytes> {
    let best = copies.chunks_exact(length as usize).min_by(|a, b| count_zeros(a).cmp(&count_zeros(b)));
    best.map(|copy| copies.slice_ref(copy))
}

pub(super) fn count_zeros(bytes: &[u8]) -> usize {
    bytes.iter().filter(|byte| **byte == 0).count()
}

impl Payload {
    /// Where a striped block's bytes lie, in their order. Any other block has no pieces.
    pub fn pieces(&self) -> impl Iterator<Item = Piece> + use<> {
        let (Range { start, end }, width) = (self.place_in_stripe().unwrap_or_default(), self.column_bytes().max(1));
        (start / width..end.div_ceil(width)).map(move |slot| {
            let (from, to) = (start.saturating_sub(slot * width), width.min(end - slot * width));
            Piece { slot: slot as u8, offset: from as u32, length: (to - from) as u32 }
        })
    }

    /// Puts the block together from its [`Self::pieces`]. `None` if any of them is corrupt.
    pub fn join(&self, pieces: &[Bytes]) -> Option<Compressed> {
        // Even one piece is copied, or the block would keep a whole reply or stripe in memory.
        let bytes = pieces.concat();
        (xxh3_64(&bytes) == self.digest).then(|| self.block_of(bytes.into()))
    }

    /// The block's bytes among the stripe's content.
    pub(super) fn place_in_stripe(&self) -> Option<Range<usize>> {
        let start = self.stripe?.shares_before() as usize * self.parity.data_fragments();
        Some(start..start + self.compressed_bytes as usize)
    }
}

/// Erasure codes `blocks` as one stripe, or as a plain block if there is only one. Returns the fragments that they share,
/// and each block's payload. Several blocks must all have data, and their shares must fit in [`MAX_STRIPE_LENGTH`].
pub fn encode_stripe(blocks: &[Compressed], parity: Parity) -> (Encoded, Vec<Payload>) {
    let mut payloads = Vec::from_iter(blocks.iter().map(|block| Payload::of(block, parity)));
    if let [only] = blocks {
        return (Encoded::of_content(payloads[0], &only.bytes), payloads);
    }
    let length: u32 = payloads.iter().map(Payload::share_bytes).sum();
    let is_possible = length <= MAX_STRIPE_LENGTH && blocks.iter().all(|block| !block.bytes.is_empty());
    crate::invariant!("R11", is_possible, "no stripe can hold these {} blocks", blocks.len());

    let mut content = vec![0; (length as usize - CHECKSUM_BYTES) * parity.data_fragments()];
    let mut before = 0;
    for (payload, block) in payloads.iter_mut().zip(blocks) {
        payload.stripe = NonZeroU64::new(u64::from(before) << LENGTH_BITS | u64::from(length)).map(Stripe);
        content[payload.place_in_stripe().unwrap_or_default()].copy_from_slice(&block.bytes);
        before += payload.share_bytes();
    }
    let digest = Stripe::shorten(xxh3_64(&content));
    payloads.iter_mut().flat_map(|payload| &mut payload.stripe).for_each(|stripe| stripe.0 |= digest);
    (Encoded::of_content(payloads[0], &content), payloads)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stripes of 2 to 21 blocks, of any size up to 4 KiB.
    fn stripes() -> impl Iterator<Item = (Vec<Compressed>, Encoded, Vec<Payload>)> {
        (0..40u64).map(|seed| {
            let draw = |of: u64| xxh3_64(&(seed << 32 | of).to_le_bytes());
            let bytes = |at: u64| (0..=draw(at) % (2 << (draw(at + 99) % 12))).map(move |it| draw(at << 16 | it) as u8);
            let blocks = Vec::from_iter((0..2 + seed / 2).map(|at| Compressed::raw(bytes(at).collect())));
            let (encoded, payloads) = encode_stripe(&blocks, [Parity::Three, Parity::Four][seed as usize % 2]);
            (blocks, encoded, payloads)
        })
    }

    /// The same stretch of each fragment, but for `count` slots from `first` on, in steps of five.
    fn without(encoded: &Encoded, range: Range<u32>, first: usize, count: usize) -> [Option<Bytes>; SLOTS] {
        std::array::from_fn(|slot| {
            let stretch = &encoded.fragment(slot)[range.start as usize..range.end as usize];
            (0..count).all(|lost| (first + 5 * lost) % SLOTS != slot).then(|| Bytes::copy_from_slice(stretch))
        })
    }

    #[test]
    fn each_block_comes_back_from_its_pieces_or_from_whole_fragments_with_any_slots_lost() {
        for (blocks, encoded, payloads) in stripes() {
            let parity = encoded.payload.parity;
            for (first, count) in (0..SLOTS).flat_map(|it| [(it, 0), (it, 1), (it, parity.fragments())]) {
                let fragments = without(&encoded, 0..encoded.payload.fragment_bytes(), first, count);
                for (block, payload) in blocks.iter().zip(&payloads) {
                    let read = |it: Piece| {
                        it.decode(parity, &without(&encoded, it.offset..it.offset + it.length, first, count))
                    };
                    let pieces: Option<Vec<_>> = payload.pieces().map(read).collect();
                    assert_eq!(payload.join(&pieces.unwrap()).as_ref(), Some(block));
                    assert_eq!(payload.decode(&fragments).as_ref(), Some(block));
                }
            }
        }
    }

    #[test]
    fn a_stripe_takes_the_room_of_its_blocks_and_any_of_them_can_rebuild_it() {
        for (blocks, encoded, payloads) in stripes() {
            let alone = blocks.iter().map(|block| Encoded::new(block, encoded.payload.parity).fragment(0).len());
            assert_eq!(encoded.fragment(0).len(), alone.sum::<usize>());
            for (slot, payload) in (0..SLOTS).zip(payloads.iter().cycle()) {
                let content = payload.decode_content(&without(&encoded, 0..payload.fragment_bytes(), slot, 3)).unwrap();
                assert_eq!(Encoded::of_content(*payload, &content).fragment(slot), encoded.fragment(slot));
                assert!(payload.verifies(slot, encoded.fragment(slot)));
            }
        }
    }

    #[test]
    fn r9_nothing_corrupt_and_nothing_of_another_stripe_is_taken() {
        for (mut blocks, encoded, payloads) in stripes() {
            blocks[0].bytes = blocks[0].bytes.iter().map(|byte| byte ^ 1).collect();
            assert_eq!(payloads[0].join(&[blocks[0].bytes.clone()]), None);
            let (other, _) = encode_stripe(&blocks, encoded.payload.parity);
            assert!((0..SLOTS).all(|slot| !payloads[1].verifies(slot, other.fragment(slot))));
        }
    }

    #[test]
    fn a_stored_payload_keeps_its_stripe_unless_it_does_not_fit_in_that() {
        let again = |payload: &Payload| postcard::from_bytes::<Payload>(&postcard::to_stdvec(payload).unwrap()).ok();
        for payload in stripes().flat_map(|(.., payloads)| payloads) {
            assert_eq!(again(&payload), Some(payload));
            assert_eq!(again(&Payload { compressed_bytes: 1 << 20, ..payload }), None);
            assert_eq!(again(&Payload { compressed_bytes: 0, ..payload }), None);
        }
    }
}
