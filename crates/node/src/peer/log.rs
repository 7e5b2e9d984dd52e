//! One disk's copy of a chain's manifests: a frame that names the checkpoint it follows, if any, then one per batch.

use std::{io, ops::Range};

use gridvault_platform::MAX_MESSAGE_BYTES;
use gridvault_protocol::{
    checkpoint::{Checkpoint, PIECE_BYTES},
    frame::{self, Corrupt},
    manifest::{Link, Manifest},
    map::Position,
    prefix::Prefix,
    state::State,
};

use crate::store::{ChainFile, FileName, Volume};

const MAX_HEADER_BYTES: usize = 256;

/// Where each batch lies in the file. The default is a log whose file is yet to be written.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Log {
    pub base: Option<Checkpoint>,
    /// Each position that the log passes through, from that of its base, with the offset at which its frame ends.
    ends: Vec<(Position, u64)>,
}

pub fn log_file(chain: Prefix) -> FileName {
    FileName::Chain(chain, ChainFile::Log)
}

pub fn checkpoint_file(chain: Prefix, position: Position) -> FileName {
    FileName::Chain(chain, ChainFile::Checkpoint(position.number))
}

impl Log {
    /// A log with no batches, and its file's bytes.
    pub fn after(base: Option<Checkpoint>) -> (Self, Vec<u8>) {
        let header = frame::encode(&base);
        let start = base.map(|base| base.position).unwrap_or_default();
        (Self { base, ends: vec![(start, header.len() as u64)] }, header)
    }

    /// Reads as much of the file as is whole. A log that has rotted is taken for one that is behind.
    pub fn load(volume: &Volume, chain: Prefix) -> Self {
        let Some(length) = volume.length(log_file(chain)) else { return Self::default() };
        let read = |offset: u64, most: usize| {
            volume
                .read(log_file(chain), offset, length.saturating_sub(offset).min(most as u64) as usize)
                .unwrap_or_default()
        };
        let Ok(base) = frame::decode::<Option<Checkpoint>>(&read(0, MAX_HEADER_BYTES)) else { return Self::default() };
        if base.is_some_and(|base| volume.length(checkpoint_file(chain, base.position)) != Some(base.bytes)) {
            return Self::default();
        }
        let (mut log, _) = Self::after(base);
        let mut piece_bytes = PIECE_BYTES;
        while log.bytes() < length && piece_bytes <= MAX_MESSAGE_BYTES {
            let before = log.bytes();
            let _ = log.extend(&read(before, piece_bytes));
            // The next frame is bad, or else longer than a piece.
            if log.bytes() == before {
                piece_bytes *= 8;
            }
        }
        log
    }

    /// Notes frames that follow the last, up to the first that is bad or does not link up.
    pub fn extend(&mut self, mut frames: &[u8]) -> Result<(), Corrupt> {
        let end = self.bytes() + frames.len() as u64;
        while !frames.is_empty() {
            let link: Link = frame::take(&mut frames)?;
            if !self.exists() || link.previous != self.last() || link.position <= link.previous {
                return Err(Corrupt);
            }
            self.push(link.position, end - frames.len() as u64);
        }
        Ok(())
    }

    pub fn push(&mut self, position: Position, end_offset: u64) {
        self.ends.push((position, end_offset));
    }

    pub fn exists(&self) -> bool {
        !self.ends.is_empty()
    }

    pub fn last(&self) -> Position {
        self.latest().next().unwrap_or_default()
    }

    /// Its positions, from the newest back.
    pub fn latest(&self) -> impl Iterator<Item = Position> {
        self.ends.iter().rev().map(|(position, _)| *position)
    }

    pub fn bytes(&self) -> u64 {
        self.ends.last().map_or(0, |(_, end)| *end)
    }

    pub fn contains(&self, position: Position) -> bool {
        self.index_of(position).is_some()
    }

    /// The same log, ending at `position`.
    pub fn through(&self, position: Position) -> Option<Self> {
        Some(Self { base: self.base, ends: self.ends[..=self.index_of(position)?].to_vec() })
    }

    /// The frames after one position and through another, or those of them that begin within `most_bytes`.
    pub fn span(&self, after: Position, through: Position, most_bytes: u64) -> Option<Range<u64>> {
        let ends = self.ends.get(self.index_of(after)?..=self.index_of(through)?)?;
        let (_, start) = *ends.first()?;
        let (_, end) = ends.iter().find(|(_, end)| end - start >= most_bytes).or(ends.last())?;
        Some(start..*end)
    }

    fn index_of(&self, position: Position) -> Option<usize> {
        self.ends.binary_search_by_key(&position, |(position, _)| *position).ok()
    }

    /// Hands each manifest after `after` to `visit`, having checked that it is the one that this log expects.
    pub fn scan(
        &self,
        volume: &Volume,
        chain: Prefix,
        mut after: Position,
        mut visit: impl FnMut(&Manifest),
    ) -> io::Result<()> {
        while after != self.last() {
            let span = self.span(after, self.last(), 1 << 20).ok_or(Corrupt)?;
            let bytes = volume.read(log_file(chain), span.start, (span.end - span.start) as usize)?;
            let mut frames = &bytes[..];
            loop {
                let manifest: Manifest = frame::take(&mut frames)?;
                if manifest.link.previous != after || !self.contains(manifest.link.position) {
                    return Err(Corrupt.into());
                }
                visit(&manifest);
                after = manifest.link.position;
                if frames.is_empty() {
                    break;
                }
            }
        }
        Ok(())
    }

    /// The state at the end of the log. One that is `known` to have been reached on the way saves loading it all.
    pub fn replay(&self, volume: &Volume, chain: Prefix, known: Option<State>) -> io::Result<State> {
        let mut state = match (known.filter(|known| self.contains(known.position)), self.base) {
            (Some(known), _) => known,
            (None, Some(base)) => base.load(checkpoint_reader(volume, chain, base))?,
            (None, None) => State::default(),
        };
        self.scan(volume, chain, state.position, |manifest| drop(state.apply(manifest)))?;
        Ok(state)
    }

    pub fn verify(&self, volume: &Volume, chain: Prefix) -> io::Result<()> {
        self.base.map_or(Ok(()), |base| base.verify(checkpoint_reader(volume, chain, base)))?;
        // Batches may have been appended since this copy of the log was taken.
        let whole = Self::load(volume, chain).through(self.last()).is_some_and(|on_disk| on_disk == *self);
        if whole { Ok(()) } else { Err(Corrupt.into()) }
    }
}

pub fn checkpoint_reader(
    volume: &Volume,
    chain: Prefix,
    checkpoint: Checkpoint,
) -> impl Fn(u64, usize) -> io::Result<Vec<u8>> {
    move |offset, length| volume.read(checkpoint_file(chain, checkpoint.position), offset, length)
}
