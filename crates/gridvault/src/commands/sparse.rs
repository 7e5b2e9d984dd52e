//! Sparse files: `put` does not read their holes, and `get` makes holes of zeros.

use std::{
    fs::File,
    io::{self, IoSlice, Seek, SeekFrom, Write},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use gridvault_client::{Disk, Extents};
use gridvault_os::{HOLE_BLOCK_BYTES, MIN_HOLE_BYTES, UncachedFile, runs_of_zeros};
use tokio::task::spawn_blocking;

use super::steady::Steady;

static ZEROS: [u8; 256 << 10] = [0; _];

/// A file to be stored.
pub struct SparseFile {
    pub input: Arc<UncachedFile>,
    pub steady: Arc<Steady>,
}

impl Disk for SparseFile {
    fn bytes(&self) -> u64 {
        self.steady.bytes
    }

    fn bitmap(&self) -> Option<&str> {
        None
    }

    fn extents(&self, range: Range<u64>) -> BoxFuture<'_, io::Result<Extents>> {
        let (input, steady) = (self.input.clone(), self.steady.clone());
        let finding = spawn_blocking(move || {
            // If the file system cannot say where the holes are, they are read.
            let holes = gridvault_os::holes(&input, range).unwrap_or_default();
            // Whatever has been cut off the file looks like a hole.
            steady.check(input.file()).map(|()| Extents { holes, dirty: Vec::new() })
        });
        Box::pin(async { finding.await? })
    }

    fn read(&self, Range { start, end }: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        let (input, steady) = (self.input.clone(), self.steady.clone());
        let reading = spawn_blocking(move || steady.read(&input, start, (end - start) as usize));
        Box::pin(async { reading.await? })
    }
}

/// What a restore writes to, which decides what becomes of long runs of zeros.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Destination {
    /// A pipe, or whatever stdout is. Zeros are written.
    Stream,
    /// An empty file. Zeros are skipped.
    NewFile,
    /// A block device, or a file, that holds old data. It is told to zero the range, and if it cannot, zeros are written.
    Device,
}

/// Writes a restore from front to back.
pub struct SparseWriter {
    pub file: File,
    destination: Destination,
    /// How many bytes it has been given.
    pub position: u64,
    /// How many of the last of those are zeros that have not been written yet.
    zeros: u64,
}

impl SparseWriter {
    pub fn new(file: File, destination: Destination) -> Self {
        Self { file, destination, position: 0, zeros: 0 }
    }

    pub fn write(&mut self, pieces: &[Bytes]) -> io::Result<()> {
        let mut slices = Vec::new();
        for piece in pieces {
            if self.destination == Destination::Stream {
                slices.extend((!piece.is_empty()).then(|| IoSlice::new(piece)));
                self.position += piece.len() as u64;
                continue;
            }
            for (is_zeros, run) in runs_of_zeros(piece, self.position) {
                if is_zeros {
                    self.zeros += run.len() as u64;
                } else {
                    self.end_zeros(&mut slices)?;
                    slices.push(IoSlice::new(run));
                }
                self.position += run.len() as u64;
            }
        }
        self.write_slices(&mut slices)
    }

    /// Leaves what lies before `position` as it is.
    pub fn skip_to(&mut self, position: u64) -> io::Result<()> {
        self.flush()?;
        self.position = self.file.seek(SeekFrom::Start(position))?;
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        let mut slices = Vec::new();
        self.end_zeros(&mut slices)?;
        self.write_slices(&mut slices)
    }

    pub fn finish(mut self) -> io::Result<File> {
        self.flush()?;
        if self.destination == Destination::NewFile {
            self.file.set_len(self.position)?;
        }
        Ok(self.file)
    }

    /// Makes a hole of the pending zeros as far as it can, and adds the others to `slices`.
    fn end_zeros(&mut self, slices: &mut Vec<IoSlice>) -> io::Result<()> {
        let mut start = self.position - std::mem::take(&mut self.zeros);
        let hole = start.next_multiple_of(HOLE_BLOCK_BYTES)..self.position - self.position % HOLE_BLOCK_BYTES;
        if hole.start + MIN_HOLE_BYTES <= hole.end && self.clear(&hole) {
            self.add_zeros(slices, hole.start - start)?;
            self.write_slices(slices)?;
            start = self.file.seek(SeekFrom::Start(hole.end))?;
        }
        self.add_zeros(slices, self.position - start)
    }

    /// Returns whether `range` now reads as zeros.
    fn clear(&self, range: &Range<u64>) -> bool {
        self.destination == Destination::NewFile || gridvault_os::punch_hole(&self.file, range.clone()).is_ok()
    }

    fn add_zeros(&mut self, slices: &mut Vec<IoSlice>, mut bytes: u64) -> io::Result<()> {
        while bytes > ZEROS.len() as u64 {
            slices.push(IoSlice::new(&ZEROS));
            self.write_slices(slices)?;
            bytes -= ZEROS.len() as u64;
        }
        slices.extend((bytes > 0).then(|| IoSlice::new(&ZEROS[..bytes as usize])));
        Ok(())
    }

    /// Writes all the slices, and empties the list.
    fn write_slices(&mut self, slices: &mut Vec<IoSlice>) -> io::Result<()> {
        let mut unwritten = &mut slices[..];
        while !unwritten.is_empty() {
            match self.file.write_vectored(unwritten) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(bytes) => IoSlice::advance_slices(&mut unwritten, bytes),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        slices.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn any_mix_of_zeros_and_data_is_written_exactly() {
        let mut dice = StdRng::seed_from_u64(1);
        for round in 0..200 {
            let mut piece = || Bytes::from(vec![dice.random_range(0..2); dice.random_range(0..300_000 >> (round % 8))]);
            let pieces: Vec<_> = (0..round % 13).map(|_| piece()).collect();
            let data = pieces.concat();
            for destination in [Destination::Stream, Destination::NewFile, Destination::Device] {
                let mut file = tempfile::tempfile().unwrap();
                if destination == Destination::Device {
                    file.write_all(&vec![7; data.len()]).and_then(|()| file.rewind()).unwrap();
                }
                let mut writer = SparseWriter::new(file, destination);
                pieces.chunks(3).for_each(|pieces| writer.write(pieces).unwrap());
                let (mut file, mut written) = (writer.finish().unwrap(), Vec::new());
                file.rewind().and_then(|()| file.read_to_end(&mut written)).unwrap();
                assert!(written == data, "round {round}");
            }
        }
    }
}
