//! Drains a pipe without holding its writer up.
//!
//! A fast writer fills even a wide pipe in half a millisecond, which is less than one job of a put takes to cut its
//! portion and wake the next. So a pipe has a thread that does nothing but read it.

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
/// Half of the pipe, so that the writer has the other half to fill meanwhile.
const MAX_LENT_BYTES: usize = 512 << 10;
const PAUSE: Duration = Duration::from_micros(100);

/// The pipe must have been widened.
pub fn pieces(pipe: File, most_bytes: usize) -> io::Result<impl Iterator<Item = io::Result<Bytes>> + Send> {
    let (sender, receiver) = sync_channel(PIECES_AHEAD);
    let pieces = gridvault_os::pieces(Lent::new(pipe)?, most_bytes);
    // The end is sent too, so that the thread's own end cannot pass for it.
    let mut messages = pieces.map(Some).chain([None]);
    thread::Builder::new().name("pipe".into()).spawn(move || messages.try_for_each(|message| sender.send(message)))?;
    Ok(std::iter::from_fn(move || receiver.recv().unwrap_or_else(|error| Some(Err(io::Error::other(error))))).fuse())
}

/// The kernel holds a pipe's lock while it copies, so its two ends would take turns, and spin meanwhile. This lends the
/// pages to a pipe of our own, copies from that, and only then takes them out of the writer's. Moving them would be
/// simpler, but a writer that uses `vmsplice` may fill its pages again as soon as they have left.
struct Lent {
    pipe: File,
    own: (PipeReader, PipeWriter),
    null: File,
}

impl Lent {
    fn new(pipe: File) -> io::Result<Self> {
        let own = io::pipe()?;
        // A narrow one only takes less at a time.
        let _ = fcntl(&own.0, FcntlArg::F_SETPIPE_SZ(2 * MAX_LENT_BYTES as i32));
        Ok(Self { pipe, own, null: File::options().write(true).open("/dev/null")? })
    }
}

impl Read for Lent {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = tee(&self.pipe, &self.own.1, into.len().min(MAX_LENT_BYTES), SpliceFFlags::empty())?;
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
        // `tar` and `pg_dump` write a few KiB at a time, and would have to wake us for each.
        if (1..into.len().min(MAX_LENT_BYTES / 2)).contains(&bytes) {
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
