//! The envelope of all that is kept on disk besides fragments: a length, a checksum and a postcard body.

use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const HEADER_BYTES: usize = 16;

/// Bytes that were torn, have rotted, or are not what they should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the stored bytes are corrupt")]
pub struct Corrupt;

impl From<Corrupt> for std::io::Error {
    fn from(corrupt: Corrupt) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, corrupt)
    }
}

pub fn append(to: &mut Vec<u8>, value: &impl Serialize) {
    append_with(to, |to| {
        postcard::to_io(value, to).expect("our own types serialize, and a vector takes any write");
    });
}

/// Appends a frame around whatever `write` appends.
pub fn append_with(to: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = to.len();
    to.extend([0; HEADER_BYTES]);
    write(to);
    let (header, body) = to[start..].split_at_mut(HEADER_BYTES);
    let length = body.len() as u64;
    header[..8].copy_from_slice(&length.to_le_bytes());
    header[8..].copy_from_slice(&xxh3_64_with_seed(body, length).to_le_bytes());
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut frame = Vec::new();
    append(&mut frame, value);
    frame
}

/// Decodes the frame at the front of `bytes`, or only its leading fields, and moves `bytes` past all of it.
pub fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Corrupt> {
    let mut rest = *bytes;
    let value = postcard::from_bytes(take_body(&mut rest)?).map_err(|_| Corrupt)?;
    *bytes = rest;
    Ok(value)
}

/// Checks the frame at the front of `bytes`, and moves `bytes` past it.
pub fn take_body<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Corrupt> {
    let (length, rest) = bytes.split_first_chunk().ok_or(Corrupt)?;
    let (checksum, rest) = rest.split_first_chunk().ok_or(Corrupt)?;
    let length = u64::from_le_bytes(*length);
    let (body, rest) = rest.split_at_checked(length.try_into().map_err(|_| Corrupt)?).ok_or(Corrupt)?;
    if xxh3_64_with_seed(body, length) != u64::from_le_bytes(*checksum) {
        return Err(Corrupt);
    }
    *bytes = rest;
    Ok(body)
}

pub fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, Corrupt> {
    take(&mut bytes)
}

/// Two copies, for the small files whose loss would cost a whole disk its identity.
pub fn encode_twice(value: &impl Serialize) -> Vec<u8> {
    encode(value).repeat(2)
}

pub fn decode_either<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Corrupt> {
    decode(bytes).or_else(|_| decode(&bytes[bytes.len() / 2..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_torn_rotten_or_blank_frame_decodes() {
        let frame = encode(&"ledger");
        assert_eq!(decode::<String>(&frame).as_deref(), Ok("ledger"));
        assert_eq!(decode::<()>(&[0; 64]), Err(Corrupt));
        for at in 0..frame.len() {
            let mut rotten = encode_twice(&"ledger");
            rotten[at] ^= 0x80;
            assert_eq!(decode::<String>(&frame[..at]), Err(Corrupt));
            assert_eq!(decode::<String>(&rotten), Err(Corrupt));
            assert_eq!(decode_either::<String>(&rotten).as_deref(), Ok("ledger"));
        }
    }
}
