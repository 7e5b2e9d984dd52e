//! Reads a pipe on a dedicated thread, so that the pipe's writer is not held up.
//!
//! A fast writer fills even an enlarged pipe in half a millisecond. That is less than one job of a `put` takes to chunk
//! its portion and wake the next job.

use std::{
    fs::File,
    io::{self, PipeReader, PipeWriter, Read},
    sync::mpsc::sync_channel,
    thread,
    time::Duration,
};

use bytes::Bytes;
use nix::{
    errno::Errno,
    fcntl::{FcntlArg, SpliceFFlags, fcntl, splice, tee},
};

const PIECES_AHEAD: usize = 1;
/// The most that one read takes: half of the pipe, so that the writer can fill the other half meanwhile.
const MAX_TEE_BYTES: usize = 512 << 10;
const PAUSE: Duration = Duration::from_micros(100);

/// Reads `pipe` in pieces of up to `most_bytes`. The caller must have enlarged it with `console::widen_pipe`.
pub fn pieces(pipe: File, most_bytes: usize) -> io::Result<impl Iterator<Item = io::Result<Bytes>> + Send> {
    let (sender, receiver) = sync_channel(PIECES_AHEAD);
    let pieces = gridvault_os::pieces(TeeReader::new(pipe)?, most_bytes);
    // The end of the input is sent as a message too, so that the death of the thread cannot be mistaken for it.
    let mut messages = pieces.map(Some).chain([None]);
    thread::Builder::new().name("pipe".into()).spawn(move || messages.try_for_each(|message| sender.send(message)))?;
    Ok(std::iter::from_fn(move || receiver.recv().unwrap_or_else(|error| Some(Err(io::Error::other(error))))).fuse())
}

/// Reads a pipe without holding its lock during the copy.
///
/// The kernel holds a pipe's lock while it copies, so reader and writer would take turns, and spin meanwhile. This
/// reader uses `tee` to share the pages with a private pipe, copies from there, and only then discards them from the
/// writer's pipe. Moving the pages would be simpler, but a writer that uses `vmsplice` may reuse them as soon as they
/// have left its pipe.
struct TeeReader {
    pipe: File,
    own: (PipeReader, PipeWriter),
    null: File,
}

impl TeeReader {
    fn new(pipe: File) -> io::Result<Self> {
        let own = io::pipe()?;
        // If this fails, each read just takes less.
        let _ = fcntl(&own.0, FcntlArg::F_SETPIPE_SZ(2 * MAX_TEE_BYTES as i32));
        Ok(Self { pipe, own, null: File::options().write(true).open("/dev/null")? })
    }
}

impl Read for TeeReader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = tee(&self.pipe, &self.own.1, into.len().min(MAX_TEE_BYTES), SpliceFFlags::empty())?;
        self.own.0.read_exact(&mut into[..bytes])?;
        let mut left = bytes;
        while left > 0 {
            match splice(&self.pipe, None, &self.null, None, left, SpliceFFlags::empty()) {
                Ok(0) => return Err(io::Error::other("something else is reading the same pipe")),
                Ok(taken) => left -= taken,
                Err(Errno::EINTR) => {}
                Err(errno) => return Err(errno.into()),
            }
        }
        // After a short read, let data accumulate. `tar` and `pg_dump` write a few KiB at a time, and would otherwise
        // have to wake this thread for each write.
        if (1..into.len().min(MAX_TEE_BYTES / 2)).contains(&bytes) {
            thread::sleep(PAUSE);
        }
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::{io::Write, os::fd::OwnedFd};

    use super::*;

    #[test]
    fn every_byte_of_a_pipe_comes_once_and_in_order() {
        let data: Vec<u8> = (0..9_000_001).map(|place: u32| (place % 251) as u8).collect();
        for write_bytes in [777, 128 << 10, 4 << 20] {
            let (reader, mut writer) = io::pipe().unwrap();
            let pieces = pieces(OwnedFd::from(reader).into(), 2 << 20).unwrap();
            thread::scope(|scope| {
                let data = &data;
                scope.spawn(move || data.chunks(write_bytes).for_each(|part| writer.write_all(part).unwrap()));
                assert!(pieces.collect::<io::Result<Vec<_>>>().unwrap().concat() == *data);
            });
        }
    }
}
