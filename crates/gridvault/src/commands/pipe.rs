//! Drains a pipe without holding its writer up.
//!
//! A fast writer fills even a wide pipe in half a millisecond, which is less than one job of a put takes to cut its
//! portion and wake the next. So a pipe has a thread that does nothing but read it.

use std::{
    fs::File,
    io::{self, Read},
    sync::mpsc::sync_channel,
    thread,
    time::Duration,
};

use bytes::Bytes;

const PIECES_AHEAD: usize = 1;
const LITTLE_BYTES: usize = 32 << 10;
const PAUSE: Duration = Duration::from_micros(250);

/// The pipe must have been widened.
pub fn pieces(pipe: File, most_bytes: usize) -> io::Result<impl Iterator<Item = io::Result<Bytes>> + Send> {
    let (sender, receiver) = sync_channel(PIECES_AHEAD);
    let pieces = gridvault_os::pieces(Unhurried { pipe, was_little: false }, most_bytes);
    // The end is sent too, so that the thread's own end cannot pass for it.
    let mut messages = pieces.map(Some).chain([None]);
    thread::Builder::new().name("pipe".into()).spawn(move || messages.try_for_each(|message| sender.send(message)))?;
    Ok(std::iter::from_fn(move || receiver.recv().unwrap_or_else(|error| Some(Err(io::Error::other(error))))).fuse())
}

/// `tar` and `pg_dump` write a few KiB at a time, and would have to wake us for each. For them the pipe is left to fill.
struct Unhurried {
    pipe: File,
    was_little: bool,
}

impl Read for Unhurried {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let bytes = self.pipe.read(into)?;
        let is_little = bytes > 0 && bytes < LITTLE_BYTES.min(into.len());
        if std::mem::replace(&mut self.was_little, is_little) && is_little {
            thread::sleep(PAUSE);
        }
        Ok(bytes)
    }
}
