//! Checksummed framing for everything on disk except fragments: a length, a checksum and a postcard body.

use std::{io, ops::Range};

use serde::{Serialize, de::DeserializeOwned};

use crate::checksum::xxh3_64_with_seed;

pub const HEADER_BYTES: usize = 16;

/// A frame is torn, fails its checksum, or does not decode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the stored bytes are corrupt")]
pub struct Corrupt;

impl From<Corrupt> for io::Error {
    fn from(corrupt: Corrupt) -> Self {
        Self::new(io::ErrorKind::InvalidData, corrupt)
    }
}

pub fn append(to: &mut Vec<u8>, value: &impl Serialize) {
    append_salted(to, value, 0);
}

/// Appends a frame that passes its checksum only for a reader with the same `salt`. Plain frames have the salt 0.
pub fn append_salted(to: &mut Vec<u8>, value: &impl Serialize, salt: u64) {
    append_body(to, salt, |to| {
        postcard::to_io(value, to).expect("our own types serialize, and a vector takes any write");
    });
}

/// Appends a frame around whatever `write` appends.
pub fn append_with(to: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    append_body(to, 0, write);
}

fn append_body(to: &mut Vec<u8>, salt: u64, write: impl FnOnce(&mut Vec<u8>)) {
    let start = to.len();
    to.extend([0; HEADER_BYTES]);
    write(to);
    let (header, body) = to[start..].split_at_mut(HEADER_BYTES);
    let length = body.len() as u64;
    header[..8].copy_from_slice(&length.to_le_bytes());
    header[8..].copy_from_slice(&xxh3_64_with_seed(body, length ^ salt).to_le_bytes());
}

/// The length of the body that `value` would make.
pub fn body_bytes(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("our own types serialize")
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
    take_salted_body(bytes, 0)
}

fn take_salted_body<'a>(bytes: &mut &'a [u8], salt: u64) -> Result<&'a [u8], Corrupt> {
    let (length, rest) = bytes.split_first_chunk().ok_or(Corrupt)?;
    let (checksum, rest) = rest.split_first_chunk().ok_or(Corrupt)?;
    let length = u64::from_le_bytes(*length);
    let (body, rest) = rest.split_at_checked(length.try_into().map_err(|_| Corrupt)?).ok_or(Corrupt)?;
    if xxh3_64_with_seed(body, length ^ salt) != u64::from_le_bytes(*checksum) {
        return Err(Corrupt);
    }
    *bytes = rest;
    Ok(body)
}

pub fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, Corrupt> {
    take(&mut bytes)
}

/// Reads the frames in a stretch of a file, with no more than one frame and one piece in memory.
pub struct Reader<R> {
    /// Reads the file, given an offset and a length.
    read: R,
    unread: Range<u64>,
    buffer: Vec<u8>,
    /// How much of the buffer has been handed out.
    taken: usize,
    piece_bytes: usize,
    max_frame_bytes: usize,
    salt: u64,
}

impl<R: FnMut(u64, usize) -> io::Result<Vec<u8>>> Reader<R> {
    /// `max_frame_bytes` must be the limit that the file's writer keeps to: a longer frame is taken for a corrupt one.
    pub fn new(read: R, span: Range<u64>, piece_bytes: usize, max_frame_bytes: usize) -> Self {
        Self { read, unread: span, buffer: Vec::new(), taken: 0, piece_bytes, max_frame_bytes, salt: 0 }
    }

    /// See [`append_salted`].
    pub fn salted(self, salt: u64) -> Self {
        Self { salt, ..self }
    }

    /// Where in the file the next frame begins.
    pub fn offset(&self) -> u64 {
        self.unread.start - (self.buffer.len() - self.taken) as u64
    }

    /// Decodes the next frame, or only its leading fields. `None` at the end, and at a frame that is corrupt.
    pub fn take<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let length = self.buffered(HEADER_BYTES)?.first_chunk().map(|length| u64::from_le_bytes(*length));
        let length = length.and_then(|length| usize::try_from(length).ok()?.checked_add(HEADER_BYTES));
        let Some(length) = length.filter(|length| *length <= self.max_frame_bytes) else { return Ok(None) };
        let salt = self.salt;
        let body = take_salted_body(&mut self.buffered(length)?, salt).ok();
        let value = body.and_then(|body| postcard::from_bytes(body).ok());
        self.taken += if value.is_some() { length } else { 0 };
        Ok(value)
    }

    /// Like [`Self::take`], and passes over bytes that are no frame. What it finds may lie inside another frame's body,
    /// where anybody who has stored data could have put it.
    pub fn search<T: DeserializeOwned>(&mut self) -> io::Result<Option<(u64, T)>> {
        while self.buffered(HEADER_BYTES)?.len() >= HEADER_BYTES {
            let offset = self.offset();
            match self.take()? {
                Some(value) => return Ok(Some((offset, value))),
                None => self.taken += 1,
            }
        }
        Ok(None)
    }

    /// The bytes from [`Self::offset`] on: at least `wanted` of them, if the stretch has so many.
    fn buffered(&mut self, wanted: usize) -> io::Result<&[u8]> {
        let missing = wanted.saturating_sub(self.buffer.len() - self.taken);
        let left = self.unread.end.saturating_sub(self.unread.start);
        if missing > 0 && missing as u64 <= left {
            let piece = (self.read)(self.unread.start, left.min(missing.max(self.piece_bytes) as u64) as usize)?;
            self.unread.start += piece.len() as u64;
            self.buffer.drain(..std::mem::take(&mut self.taken));
            self.buffer.extend(piece);
        }
        Ok(&self.buffer[self.taken..])
    }
}

/// Encodes two copies, for the small files whose corruption would cost a whole disk its identity.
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
    fn a_reader_needs_no_more_than_a_frame_at_once_and_stops_at_one_that_is_too_long() {
        let file: Vec<u8> = [3, 0, 40, 7, 41, 5].iter().flat_map(|length| encode(&"x".repeat(*length))).collect();
        let max_frame_bytes = encode(&"x".repeat(40)).len();
        for piece_bytes in 1..=max_frame_bytes {
            let read = |offset: u64, length: usize| {
                assert!(length <= max_frame_bytes);
                Ok(file[offset as usize..][..length].to_vec())
            };
            let mut reader = Reader::new(read, 0..file.len() as u64, piece_bytes, max_frame_bytes);
            let texts = std::iter::from_fn(|| reader.take::<String>().unwrap());
            assert_eq!(texts.map(|text| text.len()).collect::<Vec<_>>(), [3, 0, 40, 7]);
            assert_eq!(reader.offset(), 4 * (HEADER_BYTES as u64 + 1) + 50);
        }
    }

    #[test]
    fn a_search_finds_every_frame_that_a_stretch_of_damage_has_spared() {
        let frames = Vec::from_iter((0..9).map(|number| encode(&vec![number; 7 * number])));
        let whole = frames.concat();
        for (start, length) in (0..whole.len()).flat_map(|start| [1, 16, 90].map(|length| (start, length))) {
            let mut file = whole.clone();
            file[start..whole.len().min(start + length)].fill(0);
            let read = |offset: u64, length| Ok(file[offset as usize..][..length].to_vec());
            let mut reader = Reader::new(read, 0..file.len() as u64, start % 50, 100);
            let found = std::iter::from_fn(|| reader.search::<Vec<usize>>().unwrap().map(|(_, it)| encode(&it)));
            let spared = frames.iter().filter(|frame| file.windows(frame.len()).any(|it| it == &frame[..]));
            assert!(found.eq(spared.cloned()), "{length} bytes at {start}");
        }
    }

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
