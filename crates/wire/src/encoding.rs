//! Turns requests and replies into postcard's bytes and back, without copying their large fields.

use bytes::{BufMut, Bytes, BytesMut};
use gridvault_block::zero_copy;
use gridvault_platform::{MAX_MESSAGE_BYTES, Message};
use postcard::ser_flavors::Flavor;
use serde::{Serialize, de::DeserializeOwned};

use crate::Fault;

pub fn encode(value: &impl Serialize) -> Result<Message, Fault> {
    // The message is measured first, since growing a buffer of some megabytes would copy it several times.
    let Size { length, copied } = postcard::serialize_with_flavor(value, Size::default()).map_err(malformed)?;
    // R19: the receiver of an oversized message would drop the connection, and every other call in flight on it.
    if length > MAX_MESSAGE_BYTES {
        return Err(Fault::Malformed(format!("it has {length} bytes, and the limit is {MAX_MESSAGE_BYTES}")));
    }
    let parts = Parts { done: Vec::new(), copied: BytesMut::with_capacity(copied) };
    postcard::serialize_with_flavor(value, parts).map_err(malformed)
}

pub fn decode<T: DeserializeOwned>(message: &Bytes) -> Result<T, Fault> {
    zero_copy::from(message, |bytes| postcard::from_bytes(bytes)).map_err(malformed)
}

fn malformed(error: postcard::Error) -> Fault {
    Fault::Malformed(error.to_string())
}

#[derive(Default)]
struct Size {
    length: usize,
    copied: usize,
}

impl Flavor for Size {
    type Output = Self;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.length += bytes.len();
        self.copied += zero_copy::owner_of(bytes).map_or(bytes.len(), |_| 0);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Self> {
        Ok(self)
    }
}

struct Parts {
    done: Vec<Bytes>,
    /// What follows the last shared field.
    copied: BytesMut,
}

impl Flavor for Parts {
    type Output = Message;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.copied.put_u8(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match zero_copy::owner_of(bytes) {
            Some(field) => self.done.extend([self.copied.split().freeze(), field]),
            None => self.copied.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<Message> {
        self.done.push(self.copied.freeze());
        Ok(Message(self.done))
    }
}

#[cfg(test)]
mod tests {
    use gridvault_block::Compressed;

    use super::*;

    #[test]
    fn large_fields_are_shared_and_the_bytes_are_postcards_own() {
        let block = |length: usize| Compressed::raw((0..length).map(|at| (at % 251) as u8).collect());
        let value = (7u8, [0, 70_000, 1, 4095, 4096, 1 << 20, 9].map(block), "end");
        let message = encode(&value).unwrap();
        let is_shared = |block: &Compressed| message.0.iter().any(|part| std::ptr::eq(&**part, &*block.bytes));
        assert_eq!(value.1.each_ref().map(is_shared), [false, true, false, false, true, true, false]);
        assert_eq!(message.joined(), postcard::to_stdvec(&value).unwrap());
    }

    #[test]
    fn r19_shared_fields_count_towards_the_limit() {
        let blocks = vec![Compressed::raw(vec![0; 1 << 20].into()); MAX_MESSAGE_BYTES >> 20];
        assert!(encode(&&blocks[1..]).is_ok() && encode(&blocks).is_err());
    }
}
