//! Gathers the frames of a long request into few system calls.
//!
//! A gateway takes frames of only 16 KiB, and `h2` flushes after each. That would be a system call, two TLS records and a
//! wake-up of the gateway for every quarter of a block. So a flush of a full frame is put off until `h2` next reads, which
//! it does first whenever its task runs, and the task is woken for that.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll},
};

use tokio::io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf};

/// A small call may wait behind this much, even on a slow link.
const BUFFER_BYTES: usize = 128 << 10;
const FULL_FRAME_BYTES: usize = 16 << 10;

pub struct Corked<S> {
    stream: BufWriter<S>,
    owes_a_flush: bool,
}

impl<S: AsyncWrite> Corked<S> {
    pub fn new(stream: S) -> Self {
        Self { stream: BufWriter::with_capacity(BUFFER_BYTES, stream), owes_a_flush: false }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Corked<S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if self.owes_a_flush {
            self.owes_a_flush = Pin::new(&mut self.stream).poll_flush(context)?.is_pending();
        }
        Pin::new(&mut self.stream).poll_read(context, into)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Corked<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.stream.buffer().len() < FULL_FRAME_BYTES {
            return Pin::new(&mut self.stream).poll_flush(context);
        }
        if !std::mem::replace(&mut self.owes_a_flush, true) {
            context.waker().wake_by_ref();
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
