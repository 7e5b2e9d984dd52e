//! Zstandard compression of a block's data.

use std::{cell::RefCell, sync::Mutex};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::{
    bulk::{Compressor, Decompressor},
    zstd_safe::{DCtx, InBuffer, OutBuffer, ResetDirective},
};

use crate::{BadBlock, MAX_DATA_BYTES};

const ZSTD_LEVEL: i32 = 1;
/// The largest window of a new block's frame, as a power of two. RFC 8878 asks every decoder to support this much.
const MAX_WINDOW_LOG: u8 = 23;
/// A new block's frame may have four zstd blocks, and one more for so many bytes of its data. Each can make the decoder
/// build its tables anew, which takes as long as decoding a few KiB.
const BYTES_PER_ZSTD_BLOCK: usize = 1024;
/// The flag of a frame that states its size in place of a window.
const SINGLE_SEGMENT: u8 = 0x20;
/// Zstd takes a prefix that begins like this for a dictionary. A frame counts back from the prefix's end, so its writer may
/// leave the first byte out, and its reader may put one before it.
const DICTIONARY_MAGIC: [u8; 4] = zstd::zstd_safe::MAGIC_DICTIONARY.to_le_bytes();

/// The compressors that are not in use, each with a buffer for its output. Creating one costs about as much as compressing a
/// block. One for each thread would take half a MiB of each, though few threads compress at once.
static COMPRESSORS: Mutex<Vec<(Compressor<'static>, Vec<u8>)>> = Mutex::new(Vec::new());

thread_local! {
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
    static STREAM_DECODER: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Codec {
    Raw,
    Zstd,
    /// The bytes are the data of a packed leaf, which begins with a [`crate::Header`].
    Packed,
}

/// A block's data as it is sent and stored. The address is computed from the uncompressed data, so it does not depend
/// on how the block was compressed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compressed {
    pub codec: Codec,
    /// The length of the data once decompressed.
    pub data_bytes: u32,
    #[serde(with = "crate::zero_copy")]
    pub bytes: Bytes,
}

impl Compressed {
    /// Compresses `data`, or leaves it raw if that saves nothing.
    pub fn new(data: &Bytes) -> Self {
        match frame_of(data, |zstd, frame| zstd.compress_to_buffer(data, frame).is_ok()) {
            Some(bytes) if bytes.len() < data.len() => {
                Self { codec: Codec::Zstd, bytes: bytes.into(), ..Self::raw(data.clone()) }
            }
            _ => Self::raw(data.clone()),
        }
    }

    pub fn raw(data: Bytes) -> Self {
        Self { codec: Codec::Raw, data_bytes: data.len().try_into().unwrap_or(u32::MAX), bytes: data }
    }

    /// Whether its writer says that it is sealed. Nobody without the secret can tell whether that is so.
    pub fn is_sealed(&self) -> bool {
        self.codec == Codec::Packed && crate::Header::read(&self.bytes).is_ok_and(|header| header.is_sealed)
    }

    pub fn packed(data: Bytes) -> Self {
        Self { codec: Codec::Packed, ..Self::raw(data) }
    }

    /// Decompresses a block that may be stored already, and so takes any zstd. Never allocates more than
    /// [`MAX_DATA_BYTES`], so a decompression bomb is harmless.
    pub fn decompress(&self) -> Result<Bytes, BadBlock> {
        self.decompress_with(|data| {
            Ok(DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(&self.bytes, data)).is_ok())
        })
    }

    /// Decompresses a block that is being written. The grid keeps its first writer's bytes for everybody, so they must
    /// be one ordinary frame, which any reader decodes in time proportional to its data.
    pub fn decompress_new(&self) -> Result<Bytes, BadBlock> {
        self.decompress_with(|data| {
            check_frame(&self.bytes, self.data_bytes as usize).map_err(BadBlock::UnusualFrame)?;
            // Neither an offset nor a zstd block can then be too large for a streaming reader, which takes two more copies.
            if self.bytes[4] & SINGLE_SEGMENT != 0 && self.data_bytes <= zstd::zstd_safe::BLOCKSIZE_MAX {
                return Ok(DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(&self.bytes, data)).is_ok());
            }
            Ok(STREAM_DECODER.with_borrow_mut(|zstd| decode_as_stream(zstd, &self.bytes, data)))
        })
    }

    /// One zstd frame of `data`, which may refer to `prefix` as if that came before it.
    pub fn frame_after(prefix: &[u8], data: &[u8]) -> Option<Vec<u8>> {
        let prefix = &prefix[usize::from(prefix.starts_with(&DICTIONARY_MAGIC))..];
        frame_of(data, |zstd, frame| zstd.context_mut().compress_using_dict(frame, data, prefix, ZSTD_LEVEL).is_ok())
    }

    /// The data of such a frame, which must be an ordinary one of just so many bytes.
    pub fn unframe_after(prefix: &[u8], frame: &[u8], data_bytes: usize) -> Option<Vec<u8>> {
        check_frame(frame, data_bytes).ok().filter(|()| data_bytes <= MAX_DATA_BYTES)?;
        let disguised = prefix.starts_with(&DICTIONARY_MAGIC).then(|| [&[0], prefix].concat());
        let (mut data, prefix) = (Vec::with_capacity(data_bytes), disguised.as_deref().unwrap_or(prefix));
        STREAM_DECODER.with_borrow_mut(|zstd| zstd.decompress_using_dict(&mut data, frame, prefix)).ok()?;
        Some(data).filter(|data| data.len() == data_bytes)
    }

    /// `decode` fills a buffer that has the declared capacity, and returns whether it has succeeded.
    fn decompress_with(&self, decode: impl FnOnce(&mut Vec<u8>) -> Result<bool, BadBlock>) -> Result<Bytes, BadBlock> {
        let declared = self.data_bytes as usize;
        let largest = declared.max(self.bytes.len());
        if largest > MAX_DATA_BYTES {
            return Err(BadBlock::TooLarge(largest));
        }
        let data = match self.codec {
            Codec::Raw | Codec::Packed => Some(self.bytes.clone()),
            Codec::Zstd => {
                let mut data = Vec::with_capacity(declared);
                decode(&mut data)?.then(|| data.into())
            }
        };
        data.filter(|data| data.len() == declared).ok_or(BadBlock::WillNotDecompress(declared))
    }
}

/// What `compress` writes into a buffer that has room for any frame of `data`, if it succeeds. The result has no spare room.
fn frame_of(data: &[u8], compress: impl FnOnce(&mut Compressor, &mut Vec<u8>) -> bool) -> Option<Vec<u8>> {
    let idle = COMPRESSORS.lock().ok()?.pop();
    let (mut zstd, mut buffer) = idle.or_else(|| Some((Compressor::new(ZSTD_LEVEL).ok()?, Vec::new())))?;
    buffer.clear();
    buffer.reserve(zstd::zstd_safe::compress_bound(data.len()));
    let frame = compress(&mut zstd, &mut buffer).then(|| buffer.clone());
    COMPRESSORS.lock().ok()?.push((zstd, buffer));
    frame
}

/// Walks the headers of a frame and of its blocks (RFC 8878), and decodes nothing.
fn check_frame(bytes: &[u8], data_bytes: usize) -> Result<(), &'static str> {
    const NOT_ONE: &str = "are not exactly one zstd frame";
    let [0x28, 0xb5, 0x2f, 0xfd, flags, window, ..] = *bytes else { return Err(NOT_ONE) };
    // A single segment has no window of its own: it is as large as the data.
    let (has_window, has_checksum) = (flags & SINGLE_SEGMENT == 0, flags & 4 != 0);
    if has_window && window > (MAX_WINDOW_LOG - 10) << 3 {
        return Err("need a zstd window of over 8 MiB");
    }
    let dictionary_bytes = [0, 1, 2, 4][usize::from(flags & 3)];
    let size_bytes = [usize::from(!has_window), 2, 4, 8][usize::from(flags >> 6)];
    let mut at = 5 + usize::from(has_window) + dictionary_bytes + size_bytes;
    for _ in 0..4 + data_bytes / BYTES_PER_ZSTD_BLOCK {
        let Some(&[low, middle, high]) = bytes.get(at..at + 3) else { return Err(NOT_ONE) };
        let (is_last, is_run) = (low & 1 == 1, (low >> 1) & 3 == 1);
        at += 3 + if is_run { 1 } else { u32::from_le_bytes([low, middle, high, 0]) as usize >> 3 };
        if is_last {
            return if at + 4 * usize::from(has_checksum) == bytes.len() { Ok(()) } else { Err(NOT_ONE) };
        }
    }
    Err("have more than one zstd block for each KiB of data")
}

/// Decodes a frame as a streaming reader does. Given a whole frame at once, zstd takes a shortcut that does not enforce
/// the frame's window, so the first byte goes in alone.
fn decode_as_stream(zstd: &mut DCtx, frame: &[u8], data: &mut Vec<u8>) -> bool {
    let (mut output, (first, rest)) = (OutBuffer::around(data), frame.split_at(frame.len().min(1)));
    zstd.reset(ResetDirective::SessionOnly).is_ok()
        && zstd.decompress_stream(&mut output, &mut InBuffer::around(first)).is_ok()
        && zstd.decompress_stream(&mut output, &mut InBuffer::around(rest)) == Ok(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_is_only_text_even_if_it_looks_like_a_dictionary() {
        let data = [&DICTIONARY_MAGIC[..], blake3::hash(b"row").as_bytes()].concat();
        for prefix in [data.clone(), [&DICTIONARY_MAGIC, &data[..]].concat(), [b"other", &data[..]].concat()] {
            let frame = Compressed::frame_after(&prefix, &data).unwrap();
            assert_eq!(Compressed::unframe_after(&prefix, &frame, data.len()).as_ref(), Some(&data));
            let (mut other_reader, mut read) = (DCtx::create(), Vec::with_capacity(data.len()));
            other_reader.ref_prefix(&prefix).and_then(|_| other_reader.decompress(&mut read, &frame)).unwrap();
            assert_eq!(read, data);
        }
    }

    #[test]
    fn data_comes_back_whether_or_not_it_compresses() {
        for (data, codec) in [(vec![], Codec::Raw), (vec![1, 2, 3], Codec::Raw), (vec![0; 9000], Codec::Zstd)] {
            let compressed = Compressed::new(&data.clone().into());
            assert_eq!((compressed.codec, compressed.decompress()), (codec, Ok(data.into())));
        }
    }

    #[test]
    fn what_stock_encoders_make_is_accepted_as_new() {
        let word = |number: u32| format!("{} ", number.wrapping_mul(2_654_435_761) % (1 + number / 64 % 5000));
        let text = Vec::from_iter((0..).flat_map(|number| word(number).into_bytes()).take(MAX_DATA_BYTES));
        for (level, length) in
            [-5, 1, 3, 19].into_iter().flat_map(|it| [0, 1, 300, 128 << 10, 1 << 20].map(|n| (it, n)))
        {
            let mut streaming = zstd::Encoder::new(Vec::new(), level).unwrap();
            streaming.include_checksum(true).unwrap();
            std::io::Write::write_all(&mut streaming, &text[..length]).unwrap();
            for bytes in [streaming.finish().unwrap(), zstd::bulk::compress(&text[..length], level).unwrap()] {
                let compressed = Compressed { codec: Codec::Zstd, data_bytes: length as u32, bytes: bytes.into() };
                assert!(compressed.decompress_new().unwrap() == text[..length], "{length} bytes at level {level}");
                let short = Compressed { data_bytes: length as u32 ^ 1, ..compressed };
                assert!(short.decompress_new().is_err());
            }
        }
    }

    #[test]
    fn unusual_frames_are_refused_as_new_and_stay_readable() {
        let runs = |window_log: u8, count: u32, length: u32| {
            let run = |left| [&(length << 3 | 2 | u32::from(left == 0)).to_le_bytes()[..3], b"a"].concat();
            [vec![0x28, 0xb5, 0x2f, 0xfd, 0, (window_log - 10) << 3], (0..count).rev().flat_map(run).collect()].concat()
        };
        let of = |bytes: Vec<u8>| Compressed { codec: Codec::Zstd, data_bytes: 4096, bytes: bytes.into() };
        assert!(of(runs(23, 8, 512)).decompress_new().is_ok());
        let skippable = vec![0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0];
        for (what, bytes) in [
            ("many blocks", runs(20, 16, 256)),
            ("two frames", runs(20, 1, 2048).repeat(2)),
            ("a skippable frame first", [skippable.clone(), runs(20, 1, 4096)].concat()),
            ("a skippable frame last", [runs(20, 1, 4096), skippable].concat()),
            ("a huge window", runs(31, 1, 4096)),
        ] {
            let compressed = of(bytes);
            assert!(compressed.decompress_new().is_err(), "{what}");
            assert_eq!(compressed.decompress(), Ok(vec![b'a'; 4096].into()), "{what}");
        }
    }

    #[test]
    fn a_frame_that_reaches_back_beyond_its_window_is_refused_as_new() {
        let mut data = vec![0; 16 << 10];
        blake3::Hasher::new().finalize_xof().fill(&mut data);
        let (data, mut encoder) = (Bytes::from(data.repeat(2)), zstd::Encoder::new(Vec::new(), 3).unwrap());
        for piece in data.chunks(1024) {
            std::io::Write::write_all(&mut encoder, piece).and(std::io::Write::flush(&mut encoder)).unwrap();
        }
        let mut bytes = encoder.finish().unwrap();
        // The window becomes 2 KiB.
        bytes[5] = 1 << 3;
        let compressed = Compressed { codec: Codec::Zstd, bytes: bytes.into(), ..Compressed::raw(data.clone()) };
        assert!(compressed.decompress() == Ok(data.clone()) && compressed.decompress_new() != Ok(data));
    }

    #[test]
    fn a_bomb_is_refused_whatever_it_declares() {
        let bomb = Compressed::new(&vec![0; 64 << 20].into());
        assert_eq!(bomb.decompress(), Err(BadBlock::TooLarge(64 << 20)));
        assert_eq!(Compressed { data_bytes: 100, ..bomb }.decompress(), Err(BadBlock::WillNotDecompress(100)));
    }
}
