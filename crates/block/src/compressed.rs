//! Zstandard compression of a block's data.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::{BadBlock, MAX_DATA_BYTES};

const ZSTD_LEVEL: i32 = 1;

thread_local! {
    // Each thread reuses its zstd contexts, because creating one costs about as much as compressing a block.
    static COMPRESSOR: RefCell<Option<Compressor<'static>>> = RefCell::new(Compressor::new(ZSTD_LEVEL).ok());
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Codec {
    Raw,
    Zstd,
}

/// A block's data as it is sent and stored. The address is computed from the uncompressed data, so it does not depend
/// on how the block was compressed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compressed {
    pub codec: Codec,
    /// The length of the data once decompressed.
    pub data_bytes: u32,
    #[serde(deserialize_with = "crate::zero_copy::bytes")]
    pub bytes: Bytes,
}

impl Compressed {
    /// Compresses `data`, or leaves it raw if that saves nothing.
    pub fn new(data: &Bytes) -> Self {
        match COMPRESSOR.with_borrow_mut(|compressor| compressor.as_mut()?.compress(data).ok()) {
            Some(bytes) if bytes.len() < data.len() => {
                Self { codec: Codec::Zstd, bytes: bytes.into(), ..Self::raw(data.clone()) }
            }
            _ => Self::raw(data.clone()),
        }
    }

    pub fn raw(data: Bytes) -> Self {
        Self { codec: Codec::Raw, data_bytes: data.len().try_into().unwrap_or(u32::MAX), bytes: data }
    }

    /// Never allocates more than [`MAX_DATA_BYTES`], so a decompression bomb is harmless.
    pub fn decompress(&self) -> Result<Bytes, BadBlock> {
        let declared = self.data_bytes as usize;
        let largest = declared.max(self.bytes.len());
        if largest > MAX_DATA_BYTES {
            return Err(BadBlock::TooLarge(largest));
        }
        let data = match self.codec {
            Codec::Raw => Some(self.bytes.clone()),
            Codec::Zstd => {
                let mut data = Vec::with_capacity(declared);
                let outcome = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(&self.bytes, &mut data));
                outcome.ok().map(|_| data.into())
            }
        };
        data.filter(|data| data.len() == declared).ok_or(BadBlock::WillNotDecompress(declared))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_comes_back_whether_or_not_it_compresses() {
        for (data, codec) in [(vec![], Codec::Raw), (vec![1, 2, 3], Codec::Raw), (vec![0; 9000], Codec::Zstd)] {
            let compressed = Compressed::new(&data.clone().into());
            assert_eq!((compressed.codec, compressed.decompress()), (codec, Ok(data.into())));
        }
    }

    #[test]
    fn a_bomb_is_refused_whatever_it_declares() {
        let bomb = Compressed::new(&vec![0; 64 << 20].into());
        assert_eq!(bomb.decompress(), Err(BadBlock::TooLarge(64 << 20)));
        assert_eq!(Compressed { data_bytes: 100, ..bomb }.decompress(), Err(BadBlock::WillNotDecompress(100)));
    }
}
