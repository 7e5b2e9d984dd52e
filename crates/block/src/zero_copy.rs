//! Zero-copy serialization, for `#[serde(with)]`: a large byte field shares its memory with the message that it is sent
//! or received in. Use it only for short-lived fields, since each keeps its whole message in memory.
//!
//! Serde passes slices around, and does not know which [`Bytes`] owns one. So the owner is kept in a thread-local.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serializer};

/// A shorter field is cheaper to copy than to send as a part of its own.
const LEAST_SHARED_BYTES: usize = 4096;

thread_local! {
    static MESSAGE: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
    static FIELD: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

pub fn serialize<S: Serializer>(field: &Bytes, to: S) -> Result<S::Ok, S::Error> {
    FIELD.set(field.clone());
    let outcome = to.serialize_bytes(field);
    FIELD.take();
    outcome
}

/// The field that is being serialized, if `slice` is all of it, and is worth sharing.
#[inline]
pub fn owner_of(slice: &[u8]) -> Option<Bytes> {
    if slice.len() < LEAST_SHARED_BYTES {
        return None;
    }
    FIELD.with_borrow(|field| std::ptr::eq(slice, &**field).then(|| field.clone()))
}

/// Runs `decode`, during which the marked fields share the memory of `message`.
pub fn from<T>(message: &Bytes, decode: impl FnOnce(&[u8]) -> T) -> T {
    let outer = MESSAGE.replace(message.clone());
    let decoded = decode(message);
    MESSAGE.set(outer);
    decoded
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
    let slice = <&[u8]>::deserialize(from)?;
    Ok(MESSAGE.with_borrow(|message| {
        let (outer, inner) = (message.as_ptr_range(), slice.as_ptr_range());
        let is_within = outer.start <= inner.start && inner.end <= outer.end;
        if is_within { message.slice_ref(slice) } else { Bytes::copy_from_slice(slice) }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Compressed;

    #[test]
    fn compressed_bytes_are_shared_with_their_message_if_it_is_known_and_copied_if_not() {
        let compressed = Compressed::raw("ledger".into());
        let message = Bytes::from(postcard::to_stdvec(&compressed).unwrap());
        let decode = |bytes: &[u8]| postcard::from_bytes::<Compressed>(bytes).unwrap();
        let (shared, copied) = (from(&message, decode), decode(&message));
        assert!(shared == compressed && message.as_ptr_range().contains(&shared.bytes.as_ptr()));
        assert!(copied == compressed && !message.as_ptr_range().contains(&copied.bytes.as_ptr()));
    }
}
