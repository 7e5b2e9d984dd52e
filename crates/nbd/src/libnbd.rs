//! Safe bindings for the little of libnbd that a backup needs.
//!
//! libnbd's own Rust bindings are not published as a crate. The library is loaded when it is first needed, so the
//! program builds without it, and runs without it on every machine that backs up no disk over NBD.

// Calling C takes `unsafe`. All of this crate's is in this file.
#![allow(unsafe_code)]

use std::{
    ffi::{CStr, CString, c_char, c_int, c_void},
    io,
    ops::Range,
    ptr, slice,
    sync::LazyLock,
    time::Duration,
};

use libloading::Library;

/// A `struct nbd_handle *`.
type Raw = *mut c_void;

/// The layout of all of libnbd's callback types.
#[repr(C)]
struct Callback<F> {
    function: Option<F>,
    user_data: *mut c_void,
    free: Option<unsafe extern "C" fn(*mut c_void)>,
}

type OnExtents = unsafe extern "C" fn(*mut c_void, *const c_char, u64, *mut u32, usize, *mut c_int) -> c_int;
type OnCompletion = unsafe extern "C" fn(*mut c_void, *mut c_int) -> c_int;
const NO_CALLBACK: Callback<OnCompletion> = Callback { function: None, user_data: ptr::null_mut(), free: None };

macro_rules! functions {
    ($($name:ident($($argument:ty),*) -> $result:ty;)*) => {
        struct Functions {
            $($name: unsafe extern "C" fn($($argument),*) -> $result,)*
            _library: Library,
        }

        fn load() -> Result<Functions, libloading::Error> {
            // SAFETY: the signatures are those of libnbd.h, and the library's ABI has been stable since version 1.0.
            unsafe {
                let library = Library::new("libnbd.so.0")?;
                Ok(Functions { $($name: *library.get(stringify!($name))?,)* _library: library })
            }
        }
    };
}

functions! {
    nbd_create() -> Raw;
    nbd_close(Raw) -> ();
    nbd_get_error() -> *const c_char;
    nbd_set_uri_allow_local_file(Raw, bool) -> c_int;
    nbd_get_strict_mode(Raw) -> u32;
    nbd_set_strict_mode(Raw, u32) -> c_int;
    nbd_add_meta_context(Raw, *const c_char) -> c_int;
    nbd_can_meta_context(Raw, *const c_char) -> c_int;
    nbd_get_size(Raw) -> i64;
    nbd_get_block_size(Raw, c_int) -> i64;
    nbd_poll(Raw, c_int) -> c_int;
    nbd_aio_connect_uri(Raw, *const c_char) -> c_int;
    nbd_aio_is_connecting(Raw) -> c_int;
    nbd_aio_disconnect(Raw, u32) -> c_int;
    nbd_aio_pread(Raw, *mut u8, usize, u64, Callback<OnCompletion>, u32) -> i64;
    nbd_aio_block_status(Raw, u64, u64, Callback<OnExtents>, Callback<OnCompletion>, u32) -> i64;
    nbd_aio_command_completed(Raw, u64) -> c_int;
}

static LIBNBD: LazyLock<Result<Functions, libloading::Error>> = LazyLock::new(load);

#[derive(Clone, Debug)]
pub enum Command {
    Read(Range<u64>),
    BlockStatus(Range<u64>),
}

/// The server's answer. A read fills only `data`, and a block status only `statuses`.
#[derive(Default)]
pub struct Reply {
    pub data: Vec<u8>,
    pub statuses: Vec<Status>,
}

/// What one metadata context says about consecutive extents from `offset` on.
pub struct Status {
    pub context: Vec<u8>,
    pub offset: u64,
    /// Each extent's length and flags.
    pub extents: Vec<[u32; 2]>,
}

/// A connection, and its commands in flight. Each has a tag, which is returned with its reply.
pub struct Connection<T> {
    lib: &'static Functions,
    raw: Raw,
    timeout: Duration,
    /// With each cookie, the reply that libnbd is writing to. It is freed only once the command has completed, or the
    /// handle is closed.
    in_flight: Vec<(u64, *mut Reply, T)>,
}

// SAFETY, for the calls below: `raw` is a live handle until `drop`, libnbd copies the strings that it is given, and the
// memory that a command writes to is kept as `in_flight` says.
impl<T> Connection<T> {
    /// Connects, and asks for these metadata contexts. `timeout` limits each wait for the server.
    pub fn open(uri: &str, contexts: &[&str], timeout: Duration) -> io::Result<Self> {
        let advice = |error| io::Error::other(format!("NBD needs libnbd (on Debian: apt install libnbd0): {error}"));
        let lib = LIBNBD.as_ref().map_err(advice)?;
        let raw = unsafe { (lib.nbd_create)() };
        if raw.is_null() {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        let connection = Self { lib, raw, timeout, in_flight: Vec::new() };
        // The URI is the user's own, so it may name files with TLS credentials.
        connection.check(unsafe { (lib.nbd_set_uri_allow_local_file)(raw, true) })?;
        // A size that is no multiple of the least block has an end that only an unaligned request reaches.
        const STRICT_ALIGN: u32 = 0x10;
        connection.check(unsafe { (lib.nbd_set_strict_mode)(raw, (lib.nbd_get_strict_mode)(raw) & !STRICT_ALIGN) })?;
        for context in contexts {
            connection.check(unsafe { (lib.nbd_add_meta_context)(raw, CString::new(*context)?.as_ptr()) })?;
        }
        connection.check(unsafe { (lib.nbd_aio_connect_uri)(raw, CString::new(uri)?.as_ptr()) })?;
        while unsafe { (lib.nbd_aio_is_connecting)(raw) } == 1 {
            connection.poll()?;
        }
        Ok(connection)
    }

    pub fn has_context(&self, context: &str) -> io::Result<bool> {
        Ok(self.check(unsafe { (self.lib.nbd_can_meta_context)(self.raw, CString::new(context)?.as_ptr()) })? == 1)
    }

    pub fn size(&self) -> io::Result<u64> {
        self.check(unsafe { (self.lib.nbd_get_size)(self.raw) })
    }

    /// The least and the greatest size of a read. Either is 0 if the server has not said.
    pub fn block_sizes(&self) -> io::Result<(u64, u64)> {
        const MINIMUM: c_int = 0;
        const MAXIMUM: c_int = 2;
        let size = |kind| self.check(unsafe { (self.lib.nbd_get_block_size)(self.raw, kind) });
        Ok((size(MINIMUM)?, size(MAXIMUM)?))
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    /// Sends a command without waiting for its reply.
    pub fn start(&mut self, command: Command, tag: T) -> io::Result<()> {
        let reply = Box::into_raw(Box::<Reply>::default());
        // The command is listed first, so that its reply is freed even if it cannot be sent. No cookie is 0.
        self.in_flight.push((0, reply, tag));
        let cookie = match command {
            Command::Read(Range { start, end }) => unsafe {
                let data = &mut (*reply).data;
                *data = vec![0; (end - start) as usize];
                (self.lib.nbd_aio_pread)(self.raw, data.as_mut_ptr(), data.len(), start, NO_CALLBACK, 0)
            },
            Command::BlockStatus(Range { start, end }) => {
                let callback =
                    Callback { function: Some(on_extents as OnExtents), user_data: reply.cast(), free: None };
                unsafe { (self.lib.nbd_aio_block_status)(self.raw, end - start, start, callback, NO_CALLBACK, 0) }
            }
        };
        let last = self.in_flight.len() - 1;
        self.in_flight[last].0 = self.check(cookie)?;
        Ok(())
    }

    /// Waits for a command to complete. Once this or `start` has failed, the connection is of no more use.
    pub fn next_reply(&mut self) -> io::Result<(T, Reply)> {
        loop {
            for (index, (cookie, ..)) in self.in_flight.iter().enumerate() {
                if self.check(unsafe { (self.lib.nbd_aio_command_completed)(self.raw, *cookie) })? == 1 {
                    let (_, reply, tag) = self.in_flight.remove(index);
                    return Ok((tag, *unsafe { Box::from_raw(reply) }));
                }
            }
            self.poll()?;
        }
    }

    /// Closes the connection, and returns the tags of the commands that got no reply.
    pub fn abandon(mut self) -> Vec<T> {
        self.close()
    }

    fn close(&mut self) -> Vec<T> {
        let raw = std::mem::take(&mut self.raw);
        if !raw.is_null() {
            // Saying goodbye spares the server's log a complaint. It does not wait, and may fail.
            unsafe { (self.lib.nbd_aio_disconnect)(raw, 0) };
            unsafe { (self.lib.nbd_close)(raw) };
        }
        let free = |(_, reply, tag)| {
            drop(unsafe { Box::<Reply>::from_raw(reply) });
            tag
        };
        self.in_flight.drain(..).map(free).collect()
    }

    fn poll(&self) -> io::Result<()> {
        let timeout_ms = self.timeout.as_millis().try_into().unwrap_or(c_int::MAX);
        match self.check(unsafe { (self.lib.nbd_poll)(self.raw, timeout_ms) })? {
            0 => Err(io::Error::other(format!("the NBD server has been silent for {:?}", self.timeout))),
            _ => Ok(()),
        }
    }

    /// Turns a negative result into the error that libnbd has just noted for this thread.
    fn check(&self, result: impl Into<i64>) -> io::Result<u64> {
        u64::try_from(result.into()).map_err(|_| match unsafe { (self.lib.nbd_get_error)() } {
            message if message.is_null() => io::Error::other("libnbd has failed"),
            message => io::Error::other(unsafe { CStr::from_ptr(message) }.to_string_lossy().into_owned()),
        })
    }
}

impl<T> Drop for Connection<T> {
    fn drop(&mut self) {
        self.close();
    }
}

/// A server answers once for each context, and a backup asks for three.
const MAX_STATUSES: usize = 3;

/// Copies one context's extents into the command's [`Reply`].
unsafe extern "C" fn on_extents(
    reply: *mut c_void,
    context: *const c_char,
    offset: u64,
    entries: *mut u32,
    count: usize,
    _error: *mut c_int,
) -> c_int {
    // SAFETY: `reply` is that of a command in flight, which nothing else touches. libnbd passes a string, and an array
    // of `count` numbers.
    let statuses = unsafe { &mut (*reply.cast::<Reply>()).statuses };
    if count > 0 && statuses.len() < MAX_STATUSES {
        let (context, entries) = unsafe { (CStr::from_ptr(context), slice::from_raw_parts(entries, count)) };
        statuses.push(Status { context: context.to_bytes().into(), offset, extents: entries.as_chunks().0.into() });
    }
    0
}
