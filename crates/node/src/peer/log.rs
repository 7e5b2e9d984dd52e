//! One disk's copy of a chain's replicated log. The file has a frame that names the checkpoint which the log follows
//! (its *base*), if any, and then one frame for the manifest of each batch.

use std::{collections::BTreeSet, io, ops::Range, sync::Arc};

use gridvault_platform::MAX_MESSAGE_BYTES;
use gridvault_protocol::{
    checkpoint::{Checkpoint, ReadAt, Run},
    frame::{self, Corrupt},
    limits::{MAX_MANIFEST_BYTES, PIECE_BYTES},
    manifest::{Link, Manifest},
    map::Position,
    nearby::read_each,
    prefix::Prefix,
    state::State,
};

use crate::store::{ChainFile, FileName, Volume};

// A log is copied in messages of one piece, and the rest of the frame in which that piece ends.
const _: () = assert!(PIECE_BYTES + MAX_MANIFEST_BYTES <= MAX_MESSAGE_BYTES / 2);

/// The in-memory index of a log: where each batch lies in the file. The default is a log that has no file yet.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Log {
    pub base: Option<Checkpoint>,
    /// Each position that the log contains, beginning with that of its base, and the offset at which its frame ends.
    ends: Arc<Vec<(Position, u64)>>,
    /// Whether the file goes on, in what seem to be bad sectors. They may yet be read, and may have acknowledged batches.
    pub has_unread_rest: bool,
}

pub fn log_file(chain: Prefix) -> FileName {
    FileName::Chain(chain, ChainFile::Log)
}

pub fn run_file(chain: Prefix, id: u64) -> FileName {
    FileName::Chain(chain, ChainFile::Run(id))
}

pub fn run_reader(volume: &Volume, chain: Prefix) -> impl ReadAt {
    move |run: &Run, offset, length| volume.read(run_file(chain, run.id), offset, length)
}

impl Log {
    /// A log with no batches, and its file's bytes.
    pub fn after(base: Option<Checkpoint>) -> (Self, Vec<u8>) {
        let header = frame::encode(&base);
        let start = base.as_ref().map(|base| base.position).unwrap_or_default();
        (Self { base, ends: vec![(start, header.len() as u64)].into(), has_unread_rest: false }, header)
    }

    /// Reads the file up to its first bad frame. A corrupt log thus looks like a log that is behind.
    ///
    /// A read error that may be transient is returned instead. If all peers took such an error for the end of the log,
    /// their term would end there, and the acknowledged batches after it would be cut off (R5).
    pub fn load(volume: &Volume, chain: Prefix) -> io::Result<Self> {
        let (length, mut has_bad_sectors) = (volume.length(log_file(chain)).unwrap_or(0), false);
        let log = Self::parse(length, |offset, length| {
            let salvaged = volume.salvage(log_file(chain), offset, length)?;
            has_bad_sectors |= salvaged.has_bad_sectors;
            Ok(salvaged.bytes)
        })?;
        Ok(Self { has_unread_rest: has_bad_sectors && log.bytes() < length, ..log })
    }

    fn parse(length: u64, read: impl FnMut(u64, usize) -> io::Result<Vec<u8>>) -> io::Result<Self> {
        let mut frames = frame::Reader::new(read, 0..length, PIECE_BYTES, MAX_MANIFEST_BYTES);
        let Some(base) = frames.take()? else { return Ok(Self::default()) };
        let (mut log, _) = Self::after(base);
        while let Some(link) = frames.take()?
            && log.follow(link, frames.offset()).is_ok()
        {}
        Ok(log)
    }

    /// Indexes frames that are appended to the log. Fails at the first frame that is corrupt or does not follow the
    /// frame before it.
    pub fn extend(&mut self, mut frames: &[u8]) -> Result<(), Corrupt> {
        let end = self.bytes() + frames.len() as u64;
        while !frames.is_empty() {
            let link = frame::take(&mut frames)?;
            self.follow(link, end - frames.len() as u64)?;
        }
        Ok(())
    }

    fn follow(&mut self, link: Link, end_offset: u64) -> Result<(), Corrupt> {
        let links_up = self.exists() && link.previous == self.last() && link.position > link.previous;
        if !links_up || end_offset.saturating_sub(self.bytes()) > MAX_MANIFEST_BYTES as u64 {
            return Err(Corrupt);
        }
        self.push(link.position, end_offset);
        Ok(())
    }

    pub fn push(&mut self, position: Position, end_offset: u64) {
        Arc::make_mut(&mut self.ends).push((position, end_offset));
    }

    pub fn exists(&self) -> bool {
        !self.ends.is_empty()
    }

    /// The runs of the checkpoint that the log follows.
    pub fn runs(&self) -> &[Run] {
        self.base.as_ref().map_or(&[], |base| &base.runs)
    }

    /// Whether the disk has every run of the base. A stand-in takes batches before it has them.
    pub fn has_base(&self, volume: &Volume, chain: Prefix) -> bool {
        self.runs().iter().all(|run| volume.length(run_file(chain, run.id)) == Some(run.bytes))
    }

    pub fn start(&self) -> Position {
        self.base.as_ref().map(|base| base.position).unwrap_or_default()
    }

    pub fn last(&self) -> Position {
        self.latest().next().unwrap_or_default()
    }

    /// The log's positions, newest first.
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
        let ends = self.ends[..=self.index_of(position)?].to_vec().into();
        Some(Self { base: self.base.clone(), ends, has_unread_rest: false })
    }

    /// The byte range of the frames after one position and through another, cut short once it reaches `most_bytes`.
    pub fn span(&self, after: Position, through: Position, most_bytes: u64) -> Option<Range<u64>> {
        let ends = self.ends.get(self.index_of(after)?..=self.index_of(through)?)?;
        let (_, start) = *ends.first()?;
        let (_, end) = ends.iter().find(|(_, end)| end - start >= most_bytes).or(ends.last())?;
        Some(start..*end)
    }

    pub fn index_of(&self, position: Position) -> Option<usize> {
        self.ends.binary_search_by_key(&position, |(position, _)| *position).ok()
    }

    /// Hands each manifest between two positions to `visit`, after checking that it is the manifest that the index
    /// expects.
    pub fn scan(
        &self,
        volume: &Volume,
        chain: Prefix,
        mut after: Position,
        through: Position,
        mut visit: impl FnMut(&Manifest),
    ) -> io::Result<()> {
        while after != through {
            let span = self.span(after, through, PIECE_BYTES as u64).ok_or(Corrupt)?;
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

    /// Like [`Self::scan`], for the batches at these indexes.
    pub fn scan_some(
        &self,
        volume: &Volume,
        chain: Prefix,
        indexes: BTreeSet<u32>,
        mut visit: impl FnMut(&Manifest),
    ) -> io::Result<()> {
        let batch = |index: u32| match self.ends.get((index as usize).saturating_sub(1)..) {
            Some(&[(previous, start), (position, end), ..]) => Ok((Link { position, previous }, start..end)),
            _ => Err(Corrupt),
        };
        let (links, spans): (Vec<_>, Vec<_>) = indexes.into_iter().map(batch).collect::<Result<_, _>>()?;
        let read = |span: Range<u64>| volume.read(log_file(chain), span.start, (span.end - span.start) as usize);
        read_each(&spans, read, |index, mut bytes| {
            let manifest: Manifest = frame::take(&mut bytes)?;
            (manifest.link == links[index]).then(|| visit(&manifest)).ok_or(Corrupt.into())
        })
    }

    /// Replays the log onto `state`, whose position must be in the log.
    pub fn replay(&self, volume: &Volume, chain: Prefix, mut state: State) -> io::Result<State> {
        self.scan(volume, chain, state.position, self.last(), |manifest| drop(state.apply(manifest)))?;
        Ok(state)
    }

    /// Checks that the log file on the device matches this index. The base is not checked.
    pub fn verify(&self, volume: &Volume, chain: Prefix) -> io::Result<()> {
        volume.evict(log_file(chain));
        self.verify_by(|offset, length| volume.read(log_file(chain), offset, length))
    }

    fn verify_by(&self, read: impl Fn(u64, usize) -> io::Result<Vec<u8>>) -> io::Result<()> {
        // The caller must see why a read failed, since not every reason is the file's fault.
        let on_disk = Self::parse(self.bytes(), read)?;
        if self.exists() && on_disk == *self { Ok(()) } else { Err(Corrupt.into()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_cannot_be_read_for_want_of_memory_is_not_called_corrupt() {
        let (log, file) = Log::after(None);
        let kind_after = |read: io::Result<Vec<u8>>| {
            let read = |_, _| read.as_ref().cloned().map_err(|error| error.kind().into());
            log.verify_by(read).map_err(|error| error.kind())
        };
        assert_eq!(kind_after(Ok(file)), Ok(()));
        assert_eq!(kind_after(Ok(vec![0; 17])), Err(io::ErrorKind::InvalidData));
        assert_eq!(kind_after(Err(io::ErrorKind::OutOfMemory.into())), Err(io::ErrorKind::OutOfMemory));
    }
}
