//! An encoded catalog on [`Tape`]s, as a backup reads last night's and writes its own.

use std::io;

use bytes::Bytes;

use crate::{
    Encoded, Entry, Error, Problem, Result,
    catalog::{Decoder, Encoder, UNDECODABLE, decode_missing},
    hashes::Hashes,
    omissions::Omissions,
    tape::Tape,
};

const CHUNK_BYTES: usize = if cfg!(test) { 50 } else { 256 << 10 };
/// A place is one number.
const MAX_PLACE_BYTES: usize = 10;

/// Like [`Encoded`].
#[derive(Default)]
pub(crate) struct Spooled {
    pub entries: Spool,
    pub places: Spool,
    pub contents_bytes: u64,
    /// Only for writing.
    pub omissions: Option<Omissions>,
    pub hashes: Hashes,
}

#[derive(Clone, Default)]
pub(crate) struct Spool {
    pub chunks: Tape<Bytes>,
    pub bytes: u64,
}

impl Spool {
    pub fn push(&mut self, bytes: Vec<u8>) {
        self.bytes += bytes.len() as u64;
        let bytes = Bytes::from(bytes);
        bytes.chunks(CHUNK_BYTES).for_each(|chunk| self.chunks.push(&bytes.slice_ref(chunk)));
    }
}

/// Encodes entries that come one by one.
#[derive(Default)]
pub(crate) struct Spooler {
    encoder: Encoder,
    spooled: Spooled,
    pub hashes: Hashes,
}

impl Spooler {
    pub fn new(hashes: Hashes) -> Self {
        Self { hashes, ..Self::default() }
    }

    pub fn push(&mut self, entry: &Entry) {
        self.encoder.push(entry);
        if self.encoder.encoded.entries.len() >= CHUNK_BYTES {
            self.spooled.append(std::mem::take(&mut self.encoder.encoded));
        }
    }

    pub fn finish<'a>(mut self, contents_bytes: u64, missing: impl IntoIterator<Item = &'a Problem>) -> Spooled {
        missing.into_iter().for_each(|problem| self.encoder.encoded.add_missing(problem));
        self.spooled.append(Encoded { contents_bytes, ..self.encoder.encoded });
        Spooled { hashes: self.hashes, ..self.spooled }
    }
}

/// The part of a spool that is being decoded.
struct Window<I> {
    chunks: I,
    bytes: Vec<u8>,
    /// The offset at which it ends.
    end: u64,
}

impl<I: Iterator<Item = io::Result<Bytes>>> Window<I> {
    /// Keeps the last `unused` bytes, and reads on until it has `wanted` or the spool ends.
    fn advance(&mut self, unused: usize, wanted: usize) -> io::Result<()> {
        self.bytes.drain(..self.bytes.len() - unused);
        while self.bytes.len() < wanted
            && let Some(chunk) = self.chunks.next().transpose()?
        {
            self.end += chunk.len() as u64;
            self.bytes.extend_from_slice(&chunk);
        }
        Ok(())
    }
}

impl Spooled {
    pub fn append(&mut self, Encoded { entries, places, contents_bytes }: Encoded) {
        self.entries.push(entries);
        self.places.push(places);
        self.contents_bytes = contents_bytes;
    }

    /// Decodes and validates the entries. `visit` is also given the decoder, and how many bytes of the entries and of the
    /// places that has used. Returns what the backup could not read.
    pub fn for_each(&self, mut visit: impl FnMut(Entry, &Decoder, [u64; 2]) -> Result<()>) -> Result<Vec<Problem>> {
        let window = |spool: &Spool| Window { chunks: spool.chunks.read(), bytes: Vec::new(), end: 0 };
        let (mut entries, mut places) = (window(&self.entries), window(&self.places));
        let (mut state, mut unused, mut wanted) = (Decoder::new(&[], &[], self.contents_bytes), [0, 0], 1);
        loop {
            entries.advance(unused[0], wanted)?;
            places.advance(unused[1], MAX_PLACE_BYTES)?;
            let has_all = [entries.end == self.entries.bytes, places.end == self.places.bytes];
            let mut decoder = state.going_on_with(&entries.bytes, &places.bytes);
            wanted = 1;
            while (has_all[0] || !decoder.entries.is_empty()) && (has_all[1] || decoder.places.len() >= MAX_PLACE_BYTES)
            {
                match decoder.next() {
                    Some(Err(Error::Malformed(UNDECODABLE))) if !has_all[0] => {
                        wanted = 2 * decoder.entries.len();
                        break;
                    }
                    Some(entry) => {
                        let used =
                            [entries.end - decoder.entries.len() as u64, places.end - decoder.places.len() as u64];
                        visit(entry?, &decoder, used)?;
                    }
                    None => {
                        places.advance(decoder.places.len(), usize::MAX)?;
                        return decode_missing(&places.bytes);
                    }
                }
            }
            unused = [decoder.entries.len(), decoder.places.len()];
            state = decoder.going_on_with(&[], &[]);
        }
    }
}
