//! How records, messages and index entries hold a [`Payload`]. Flags say what it has beyond plain 9+3.

use std::{fmt, num::NonZeroU64};

use gridvault_api::Parity;
use gridvault_block::{Codec, MAX_DATA_BYTES};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, SeqAccess, Visitor},
};

use super::{Payload, Stripe};

/// A payload's first byte has its codec in these bits, and its flags above them.
const CODEC_BITS: u8 = 3;
const PARITY_FOUR: u8 = 4;
const STRIPED: u8 = 8;

impl Payload {
    pub(crate) fn flags(&self) -> u8 {
        (u8::from(self.parity == Parity::Four) * PARITY_FOUR) | (u8::from(self.stripe.is_some()) * STRIPED)
    }

    pub(crate) fn stored_stripe(&self) -> Option<[u8; 8]> {
        self.stripe.map(|stripe| stripe.0.get().to_le_bytes())
    }

    /// Whether a [`Self::stored_stripe`] goes with these flags.
    pub(crate) fn has_stripe(flags: u8) -> bool {
        flags & STRIPED != 0
    }

    /// `None` if some flag is unknown, or the block cannot be part of that stripe.
    #[inline]
    pub(crate) fn with_flags(mut self, flags: u8, stripe: Option<[u8; 8]>) -> Option<Self> {
        self.parity = if flags & PARITY_FOUR == 0 { Parity::Three } else { Parity::Four };
        if let Some(stored) = stripe {
            let stripe = Stripe(NonZeroU64::new(u64::from_le_bytes(stored))?);
            let fits = self.compressed_bytes > 0 && stripe.shares_before() + self.share_bytes() <= stripe.length();
            self.stripe = Some(fits.then_some(stripe)?);
        }
        (flags & !(PARITY_FOUR | STRIPED) == 0).then_some(self)
    }
}

impl Serialize for Payload {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let always =
            (self.codec as u8 | self.flags(), self.data_bytes, self.compressed_bytes, self.digest.to_le_bytes());
        match self.stored_stripe() {
            Some(stripe) => (always, stripe).serialize(to),
            None => (always,).serialize(to),
        }
    }
}

impl<'de> Deserialize<'de> for Payload {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, PayloadVisitor)
    }
}

struct PayloadVisitor;

impl<'de> Visitor<'de> for PayloadVisitor {
    type Value = Payload;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a payload")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Payload, A::Error> {
        let impossible = || de::Error::custom("no block has such a payload");
        let (form, data_bytes, compressed_bytes, digest): (u8, _, u32, _) =
            parts.next_element()?.ok_or_else(impossible)?;
        let stripe = if Payload::has_stripe(form) { Some(parts.next_element()?.ok_or_else(impossible)?) } else { None };
        let codec =
            *[Codec::Raw, Codec::Zstd, Codec::Packed].get(usize::from(form & CODEC_BITS)).ok_or_else(impossible)?;
        // Buffers are allocated from this length before any checksum can be verified.
        if compressed_bytes as usize > MAX_DATA_BYTES {
            return Err(impossible());
        }
        let digest = u64::from_le_bytes(digest);
        let plain = Payload { codec, parity: Parity::Three, data_bytes, compressed_bytes, digest, stripe: None };
        plain.with_flags(form & !CODEC_BITS, stripe).ok_or_else(impossible)
    }
}
