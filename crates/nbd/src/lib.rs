//! Reads a disk, its holes and its dirty bitmap from an NBD server, such as QEMU (`docs/disks.md`).
//!
//! libnbd speaks the protocol. One thread owns the connection, and keeps all the requests that it is given in flight.
//! There is never a second connection, since `qemu-nbd` by default takes only one, and exits when that ends.

mod libnbd;

use std::{
    convert::Infallible,
    io,
    ops::Range,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, Sender, channel},
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use gridvault_client::{Disk, Extents};
use tokio::sync::oneshot;

use crate::libnbd::{Command, Connection, Reply, Status};

const ALLOCATION_CONTEXT: &str = "base:allocation";
/// The flag for an extent that reads as zeros. The one for a hole does not promise that.
const STATE_ZERO: u32 = 2;
const STATE_DIRTY: u32 = 1;
/// The protocol's limit on a read, for a server that states none.
const DEFAULT_MAX_READ_BYTES: u64 = 32 << 20;
/// A goodbye waits for nothing, so a thread that takes longer is still waiting for a silent server's reply.
const LONGEST_GOODBYE: Duration = Duration::from_secs(2);

type ReplyTo = oneshot::Sender<io::Result<Reply>>;

/// An export of an NBD server.
pub struct Export {
    /// The caller's read-ahead limits how much this holds. Dropping it ends the connection.
    commands: Sender<(Command, ReplyTo)>,
    about: About,
    read_bytes: AtomicU64,
    /// It comes after `commands`, and so is dropped after them.
    _thread: Leaving,
}

/// Waits, when it is dropped, for the connection's thread to close the connection. libnbd aborts the program if it is in use
/// while that exits.
struct Leaving(Mutex<Receiver<Infallible>>);

impl Drop for Leaving {
    fn drop(&mut self) {
        _ = self.0.get_mut().map(|thread| thread.recv_timeout(LONGEST_GOODBYE));
    }
}

/// What the handshake has settled.
struct About {
    bytes: u64,
    min_read_bytes: u64,
    max_read_bytes: u64,
    has_allocation: bool,
    bitmap: Option<String>,
}

impl Export {
    /// Connects, and asks for the dirty bitmap of this name. [`Disk::bitmap`] then says whether the server has it. Any
    /// request fails once the server has been silent for `timeout`.
    pub async fn connect(uri: &str, bitmap: Option<&str>, timeout: Duration) -> io::Result<Self> {
        let (uri, bitmap) = (uri.to_owned(), bitmap.map(str::to_owned));
        let ((commands, received), (connected, about)) = (channel(), oneshot::channel());
        let (running, has_left) = channel();
        thread::Builder::new().name("nbd".into()).spawn(move || {
            let _running = running;
            match handshake(&uri, bitmap, timeout) {
                Ok((connection, about)) => {
                    drop(connected.send(Ok(about)));
                    serve(connection, &received);
                }
                Err(error) => drop(connected.send(Err(error))),
            }
        })?;
        let about = about.await.map_err(io::Error::other)??;
        Ok(Self { commands, about, read_bytes: AtomicU64::new(0), _thread: Leaving(has_left.into()) })
    }

    /// How much data has been asked of the server.
    pub fn read_bytes(&self) -> u64 {
        self.read_bytes.load(Relaxed)
    }

    fn start(&self, command: Command) -> impl Future<Output = io::Result<Reply>> + use<> {
        let (reply_to, reply) = oneshot::channel();
        drop(self.commands.send((command, reply_to)));
        let About { bytes, min_read_bytes, .. } = self.about;
        // One refusal fails all requests, so any of them may be the first to be reported.
        let explain = move |error: io::Error| match bytes % min_read_bytes {
            0 => error,
            _ => io::Error::other(format!(
                "{error}; the server may refuse the disk's end, since its size of {bytes} bytes is no multiple of its least \
                 block of {min_read_bytes}"
            )),
        };
        async move {
            reply.await.map_err(|_| io::Error::other("the connection to the NBD server has failed"))?.map_err(explain)
        }
    }

    /// Describes `range`. The server may answer for only a part of it, and a different part for each context.
    async fn block_status(&self, range: Range<u64>) -> io::Result<Extents> {
        let bitmap = self.about.bitmap.as_deref().map(bitmap_context);
        let allocation = self.about.has_allocation.then_some(ALLOCATION_CONTEXT);
        let (mut extents, mut start) = (Extents::default(), range.start);
        while start < range.end && (bitmap.is_some() || allocation.is_some()) {
            let statuses = self.start(Command::BlockStatus(start..range.end)).await?.statuses;
            let holes = allocation.map(|context| status_of(&statuses, context, start)).transpose()?;
            let dirty = bitmap.as_ref().map(|context| status_of(&statuses, context, start)).transpose()?;
            let end = holes.into_iter().chain(dirty).map(end_of).fold(range.end, u64::min);
            extents.holes.extend(those(holes, |flags| flags & STATE_ZERO != 0, end));
            extents.dirty.extend(those(dirty, |flags| flags & STATE_DIRTY != 0, end));
            start = end;
        }
        extents.dirty.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            last.end = if touches { last.end.max(next.end) } else { last.end };
            touches
        });
        Ok(extents)
    }
}

impl Disk for Export {
    fn bytes(&self) -> u64 {
        self.about.bytes
    }

    fn bitmap(&self) -> Option<&str> {
        self.about.bitmap.as_deref()
    }

    fn extents(&self, range: Range<u64>) -> BoxFuture<'_, io::Result<Extents>> {
        Box::pin(self.block_status(range))
    }

    fn read(&self, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        let About { bytes, min_read_bytes, max_read_bytes, .. } = self.about;
        let start = range.start - range.start % min_read_bytes;
        let end = range.end.next_multiple_of(min_read_bytes).min(bytes);
        self.read_bytes.fetch_add(end - start, Relaxed);
        let starts = (start..end).step_by(max_read_bytes as usize);
        let reads: Vec<_> = starts.map(|at| self.start(Command::Read(at..end.min(at + max_read_bytes)))).collect();
        Box::pin(async move {
            let parts = try_join_all(reads).await?.into_iter().map(|reply| reply.data);
            let data = parts.reduce(|all, part| [all, part].concat()).unwrap_or_default();
            Ok(Bytes::from(data).slice((range.start - start) as usize..(range.end - start) as usize))
        })
    }
}

fn bitmap_context(name: &str) -> String {
    format!("qemu:dirty-bitmap:{name}")
}

fn handshake(uri: &str, bitmap: Option<String>, timeout: Duration) -> io::Result<(Connection<ReplyTo>, About)> {
    let context = bitmap.as_deref().map(bitmap_context);
    let contexts = Vec::from_iter([ALLOCATION_CONTEXT].into_iter().chain(context.as_deref()));
    let connection = Connection::open(uri, &contexts, timeout)?;
    let has_bitmap = context.as_ref().map_or(Ok(false), |context| connection.has_context(context))?;
    let (min_read_bytes, max_read_bytes) = connection.block_sizes()?;
    let about = About {
        bytes: connection.size()?,
        min_read_bytes: min_read_bytes.max(1),
        max_read_bytes: if max_read_bytes == 0 { DEFAULT_MAX_READ_BYTES } else { max_read_bytes },
        has_allocation: connection.has_context(ALLOCATION_CONTEXT)?,
        bitmap: bitmap.filter(|_| has_bitmap),
    };
    Ok((connection, about))
}

/// Runs commands until the export is dropped. The first error fails all commands, those still to come included.
fn serve(mut connection: Connection<ReplyTo>, commands: &Receiver<(Command, ReplyTo)>) {
    let mut run = || loop {
        if connection.is_idle() {
            let Ok((command, reply_to)) = commands.recv() else { return io::Result::Ok(()) };
            connection.start(command, reply_to)?;
        }
        commands.try_iter().try_for_each(|(command, reply_to)| connection.start(command, reply_to))?;
        let (reply_to, reply) = connection.next_reply()?;
        drop(reply_to.send(Ok(reply)));
    };
    if let Err(error) = run() {
        for reply_to in connection.abandon().into_iter().chain(commands.iter().map(|(_, reply_to)| reply_to)) {
            drop(reply_to.send(Err(io::Error::other(error.to_string()))));
        }
    }
}

/// A reply that leaves a context out is an error. It must never be taken to mean that nothing has changed.
fn status_of<'a>(statuses: &'a [Status], context: &str, offset: u64) -> io::Result<&'a Status> {
    let is_meant = |it: &&Status| it.context == context.as_bytes() && it.offset == offset && end_of(it) > offset;
    let silent = || io::Error::other(format!("the NBD server says nothing about {context} at byte {offset}"));
    statuses.iter().find(is_meant).ok_or_else(silent)
}

fn end_of(status: &Status) -> u64 {
    status.offset + status.extents.iter().map(|[length, _]| u64::from(*length)).sum::<u64>()
}

/// The extents whose flags are meant, up to the offset `end`.
fn those(status: Option<&Status>, is_meant: impl Fn(u32) -> bool, end: u64) -> impl Iterator<Item = Range<u64>> {
    let mut next = status.map_or(0, |status| status.offset);
    status.into_iter().flat_map(|status| &status.extents).filter_map(move |&[length, flags]| {
        let range = next..end.min(next + u64::from(length));
        next += u64::from(length);
        (is_meant(flags) && !range.is_empty()).then_some(range)
    })
}
