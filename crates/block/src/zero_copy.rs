//! Zero-copy deserialization: large byte fields share the memory of the message that they arrived in.
//!
//! Serde can borrow a slice of its input, but does not know which [`Bytes`] owns that slice. So the owning message is
//! kept in a thread-local while it is decoded.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Deserializer};

thread_local! {
    static MESSAGE: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// Runs `decode`, during which fields that are marked with [`bytes()`] share the memory of `message`.
pub fn from<T>(message: &Bytes, decode: impl FnOnce(&[u8]) -> T) -> T {
    let outer = MESSAGE.replace(message.clone());
    let decoded = decode(message);
    MESSAGE.set(outer);
    decoded
}

/// A `deserialize_with` function. Use it only for short-lived fields, since each keeps its whole message in memory.
pub fn bytes<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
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
