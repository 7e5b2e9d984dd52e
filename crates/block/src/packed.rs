//! What a grid knows of a *packed leaf*: a block whose data only a client can turn into content, because it is sealed, or
//! a delta, or both. A delta's children are its *bases*. docs/secrets.md has the format.

use crate::{BadBlock, MAX_DATA_BYTES};

/// The most bases of one delta.
pub const MAX_BASES: usize = 16;
/// The longest chain of deltas.
pub const MAX_DEPTH: u8 = 8;

const FORMAT: u8 = 1;
const SEALED: u8 = 1;
const LIST: u8 = 2;

/// The open start of a packed leaf's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub is_sealed: bool,
    /// The leaf's size in its stream, on its writer's word. It is 0 for a list, and for nothing else.
    pub bytes: u32,
}

impl Header {
    pub const BYTES: usize = 6;

    pub fn is_list(self) -> bool {
        self.bytes == 0
    }

    pub fn read(data: &[u8]) -> Result<Self, BadBlock> {
        let unknown = BadBlock::BadlyPacked("has a header of an unknown format");
        let Some(written @ [_, flags, size @ ..]) = data.first_chunk::<{ Self::BYTES }>() else { return Err(unknown) };
        let header = Self { is_sealed: flags & SEALED != 0, bytes: u32::from_le_bytes(*size) };
        match header.bytes as usize {
            _ if header.to_bytes() != *written => Err(unknown),
            bytes if bytes > MAX_DATA_BYTES => Err(BadBlock::TooLarge(bytes)),
            _ => Ok(header),
        }
    }

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let [a, b, c, d] = self.bytes.to_le_bytes();
        [FORMAT, (u8::from(self.is_sealed) * SEALED) | (u8::from(self.is_list()) * LIST), a, b, c, d]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_has_one_spelling() {
        assert_eq!(Header::read(&[1, 1, 0, 0, 16, 0, 9]), Ok(Header { is_sealed: true, bytes: 1 << 20 }));
        assert_eq!(Header::read(&[1, 2, 0, 0, 0, 0]), Ok(Header { is_sealed: false, bytes: 0 }));
        for bad in [[2, 1, 1, 0, 0, 0], [1, 5, 1, 0, 0, 0], [1, 3, 1, 0, 0, 0], [1, 1, 0, 0, 0, 0], [1, 1, 1, 0, 16, 0]]
        {
            assert!(Header::read(&bad).is_err() && Header::read(&bad[..5]).is_err(), "{bad:?}");
        }
    }
}
