//! TLS 1.3's records (RFC 8446, section 5), for the connections that carry blocks.
//!
//! rustls does the handshake and derives every key, as it would for TLS in the kernel. Its own record layer allocates
//! and copies each record several times, which costs far more than the cipher. Here a byte is copied once each way,
//! and an idle connection has no buffer.

use std::{
    io::{self, ErrorKind, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::{Buf, BufMut, BytesMut};
use rustls::{ConnectionTrafficSecrets, ExtractedSecrets, kernel::KernelConnection};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::io::{poll_read_buf, poll_write_buf};

const HEADER_BYTES: usize = 5;
const MAX_CONTENT_BYTES: usize = 16 << 10;
/// The header, the content's type and the tag.
const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + 16;
/// For one system call. More would leave the core's own cache.
const READ_BYTES: usize = 128 << 10;
const WRITE_BYTES: usize = 256 << 10;
/// Half of what AES-GCM is good for (section 5.5).
const RECORDS_FOR_A_KEY: u64 = if cfg!(test) { 5 } else { 1 << 23 };

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
const CLOSE_NOTIFY: [u8; 2] = [1, 0];
const NEW_SESSION_TICKET: u8 = 4;
const KEY_UPDATE: u8 = 24;

/// The number of the next record, and its key.
type Secrets = (u64, ConnectionTrafficSecrets);

/// What is left of rustls after the handshake.
pub trait KeySchedule: Send + Sync {
    fn next_to_send(&mut self) -> Result<Secrets, rustls::Error>;
    fn next_to_receive(&mut self) -> Result<Secrets, rustls::Error>;
}

impl<Side: Send + Sync> KeySchedule for KernelConnection<Side> {
    fn next_to_send(&mut self) -> Result<Secrets, rustls::Error> {
        self.update_tx_secret()
    }

    fn next_to_receive(&mut self) -> Result<Secrets, rustls::Error> {
        self.update_rx_secret()
    }
}

/// One direction's key.
struct Cipher {
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    records: u64,
}

impl Cipher {
    fn new((records, secrets): Secrets) -> io::Result<Self> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else { return Err(bad("cipher")) };
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref()).map_err(|_| bad("key"))?);
        Ok(Self { key, iv: iv.as_ref().try_into().map_err(|_| bad("key"))?, records })
    }

    /// Never the same twice (section 5.3).
    fn nonce(&mut self) -> io::Result<Nonce> {
        let mut nonce = self.iv;
        nonce[NONCE_LEN - 8..].iter_mut().zip(self.records.to_be_bytes()).for_each(|(byte, count)| *byte ^= count);
        self.records = self.records.checked_add(1).ok_or_else(|| bad("record number"))?;
        Ok(Nonce::assume_unique_for_key(nonce))
    }
}

fn bad(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("TLS: a bad {what}"))
}

/// The length of the first record, if all of it is there.
pub fn whole_record(bytes: &[u8]) -> io::Result<Option<usize>> {
    let [kind, _, _, high, low, ..] = *bytes else { return Ok(None) };
    let length = usize::from(u16::from_be_bytes([high, low]));
    if !(20..=DATA).contains(&kind) || length > MAX_CONTENT_BYTES + 256 {
        return Err(bad("record"));
    }
    Ok(Some(HEADER_BYTES + length).filter(|length| *length <= bytes.len()))
}

pub struct Records<S> {
    socket: S,
    schedule: Box<dyn KeySchedule>,
    /// `None` after a bad record, so that nothing more is ever read.
    opening: Option<Cipher>,
    sealing: Cipher,
    unopened: BytesMut,
    opened: BytesMut,
    unsent: BytesMut,
    owes_key_update: bool,
    heard_close: bool,
    said_close: bool,
}

impl<S> Records<S> {
    /// `unopened` is what has arrived behind the handshake.
    pub fn new(
        socket: S,
        keys: ExtractedSecrets,
        schedule: Box<dyn KeySchedule>,
        unopened: BytesMut,
    ) -> io::Result<Self> {
        let (opening, sealing) = (Some(Cipher::new(keys.rx)?), Cipher::new(keys.tx)?);
        let (opened, unsent, owes_key_update, heard_close, said_close) = Default::default();
        Ok(Self {
            socket,
            schedule,
            opening,
            sealing,
            unopened,
            opened,
            unsent,
            owes_key_update,
            heard_close,
            said_close,
        })
    }

    /// False if no whole record is waiting.
    fn open(&mut self) -> io::Result<bool> {
        let cipher = self.opening.as_mut().ok_or_else(|| bad("record earlier"))?;
        let Some(length) = whole_record(&self.unopened)? else { return Ok(false) };
        let mut record = self.unopened.split_to(length);
        let (header, sealed) = record.split_at_mut(HEADER_BYTES);
        let nonce = cipher.nonce()?;
        let inner = cipher.key.open_in_place(nonce, Aad::from(&*header), sealed).map_err(|_| bad("record"))?;
        // The content, its type, and any number of zeros.
        let end = inner.iter().rposition(|byte| *byte != 0).ok_or_else(|| bad("record"))?;
        match (inner[end], &inner[..end]) {
            (DATA, _) => {
                record.advance(HEADER_BYTES);
                record.truncate(end);
                self.opened = record;
            }
            (HANDSHAKE, [KEY_UPDATE, 0, 0, 1, requested @ (0 | 1)]) => {
                self.owes_key_update |= *requested == 1;
                *cipher = Cipher::new(self.schedule.next_to_receive().map_err(io::Error::other)?)?;
            }
            (HANDSHAKE, [NEW_SESSION_TICKET, ..]) => {}
            (ALERT, [_, 0]) => self.heard_close = true,
            (ALERT, [_, why]) => {
                let why = rustls::AlertDescription::from(*why);
                return Err(io::Error::other(format!("it has refused this end's TLS: {why:?}")));
            }
            _ => return Err(bad("message")),
        }
        Ok(true)
    }

    /// Adds a record, with the `length` bytes that `fill` appends.
    fn seal(&mut self, kind: u8, length: usize, fill: impl FnOnce(&mut BytesMut)) -> io::Result<()> {
        let [high, low] = ((length + OVERHEAD_BYTES - HEADER_BYTES) as u16).to_be_bytes();
        let header = [DATA, 3, 3, high, low];
        self.unsent.put_slice(&header);
        let start = self.unsent.len();
        fill(&mut self.unsent);
        self.unsent.put_u8(kind);
        let nonce = self.sealing.nonce()?;
        let tag = self.sealing.key.seal_in_place_separate_tag(nonce, Aad::from(header), &mut self.unsent[start..]);
        let tag = tag.map_err(|_| bad("key")).inspect_err(|_| self.unsent.clear())?;
        self.unsent.put_slice(tag.as_ref());
        Ok(())
    }

    fn update_key_if_due(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.owes_key_update) || self.sealing.records >= RECORDS_FOR_A_KEY {
            self.seal(HANDSHAKE, 5, |record| record.put_slice(&[KEY_UPDATE, 0, 0, 1, 0]))?;
            self.sealing = Cipher::new(self.schedule.next_to_send().map_err(io::Error::other)?)?;
        }
        Ok(())
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Records<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let (this, room) = (self.get_mut(), into.remaining());
        loop {
            let bytes = this.opened.len().min(into.remaining());
            into.put_slice(&this.opened[..bytes]);
            this.opened.advance(bytes);
            if into.remaining() == 0 || this.heard_close {
                return Poll::Ready(Ok(()));
            }
            // It shares its memory with `unopened`, which could otherwise not be used again.
            this.opened = BytesMut::new();
            match this.open().inspect_err(|_| this.opening = None) {
                Ok(true) => continue,
                _ if into.remaining() < room => return Poll::Ready(Ok(())),
                outcome => outcome?,
            };
            this.unopened.reserve(READ_BYTES - this.unopened.len());
            match poll_read_buf(Pin::new(&mut this.socket), context, &mut this.unopened)? {
                Poll::Ready(0) => return Poll::Ready(Err(ErrorKind::UnexpectedEof.into())),
                Poll::Ready(_) => {}
                Poll::Pending => {
                    if this.unopened.is_empty() {
                        this.unopened = BytesMut::new();
                    }
                    return Poll::Pending;
                }
            }
        }
    }
}

impl<S: AsyncWrite + Unpin> Records<S> {
    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            if ready!(poll_write_buf(Pin::new(&mut self.socket), context, &mut self.unsent))? == 0 {
                return Poll::Ready(Err(ErrorKind::WriteZero.into()));
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Records<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_send(context))?;
        let taken = WRITE_BYTES.min(slices.iter().map(|slice| slice.len()).sum());
        self.unsent.reserve(taken + OVERHEAD_BYTES * taken.div_ceil(MAX_CONTENT_BYTES));
        let (mut slices, mut slice) = (slices.iter(), &[][..]);
        for start in (0..taken).step_by(MAX_CONTENT_BYTES) {
            let length = MAX_CONTENT_BYTES.min(taken - start);
            self.update_key_if_due()?;
            self.seal(DATA, length, |record| {
                let end = record.len() + length;
                while record.len() < end {
                    if slice.is_empty() {
                        slice = slices.next().expect("the slices have been counted");
                    }
                    let (part, rest) = slice.split_at(slice.len().min(end - record.len()));
                    record.put_slice(part);
                    slice = rest;
                }
            })?;
        }
        // What the socket does not take now goes with the next write or flush.
        let _ = self.poll_send(context)?;
        Poll::Ready(Ok(taken))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(context))?;
        self.unsent = BytesMut::new();
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !std::mem::replace(&mut self.said_close, true) {
            self.seal(ALERT, CLOSE_NOTIFY.len(), |record| record.put_slice(&CLOSE_NOTIFY))?;
        }
        ready!(self.poll_send(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio_util::either::Either;

    use super::*;
    use crate::{Acceptor, Authority, Connector, Credentials, Holder, Stream};

    /// Each end has either these records or rustls's own.
    fn ends(ours: [bool; 2]) -> (Connector, Acceptor) {
        let folder = tempfile::tempdir().unwrap();
        Authority::create(folder.path()).unwrap().issue("n", &[], Holder::Member, folder.path()).unwrap();
        let credentials = Credentials::load(folder.path()).unwrap();
        let mut client = Arc::unwrap_or_clone(credentials.peer_client_config(&[]).unwrap());
        let mut server = Arc::unwrap_or_clone(credentials.peer_server_config().unwrap());
        [client.enable_secret_extraction, server.enable_secret_extraction] = ours;
        (Connector(Some(client.into())), Acceptor(Some(server.into())))
    }

    async fn converse(mut stream: Stream<DuplexStream>, sizes: &[usize]) {
        if let Either::Right(Either::Right(theirs)) = &mut stream {
            match &mut **theirs {
                tokio_rustls::TlsStream::Client(end) => end.get_mut().1.refresh_traffic_keys().unwrap(),
                tokio_rustls::TlsStream::Server(end) => end.get_mut().1.refresh_traffic_keys().unwrap(),
            }
        }
        // With zeros, which must not be taken for padding.
        let all: Vec<u8> = (0..sizes.iter().sum()).map(|at: usize| (at / 3 % 251) as u8).collect();
        let (mut reader, mut writer) = tokio::io::split(stream);
        let write = async {
            let mut rest = &all[..];
            for size in sizes {
                let (one, other) = rest.split_off(..*size).unwrap().split_at(size / 3);
                writer.write_all_buf(&mut Buf::chain(one, other)).await.unwrap();
                writer.flush().await.unwrap();
            }
            writer.shutdown().await.unwrap();
        };
        let mut read = Vec::new();
        tokio::join!(write, reader.read_to_end(&mut read)).1.unwrap();
        assert!(read == all);
    }

    #[tokio::test]
    async fn rustls_and_these_records_understand_each_other_across_key_updates() {
        const SIZES: [usize; 8] = [1, 0, 16383, 16384, 16385, 3, 700_000, 100];
        for ours in [[true, true], [true, false], [false, true]] {
            for pipe_bytes in [7, 1 << 20] {
                let ((connector, acceptor), (near, far)) = (ends(ours), duplex(pipe_bytes));
                tokio::join!(async { converse(connector.connect(near).await.unwrap(), &SIZES).await }, async {
                    converse(acceptor.accept(far).await.unwrap(), &SIZES).await
                });
            }
        }
    }

    #[tokio::test]
    async fn a_record_that_is_changed_repeated_dropped_or_cut_short_is_an_error() {
        const RECORD: usize = OVERHEAD_BYTES + 4;
        let (connector, acceptor) = ends([true, true]);
        for case in 0..RECORD + 3 {
            let (near, far) = duplex(1 << 20);
            let (near, far) = tokio::join!(connector.connect(near), acceptor.accept(far));
            let (Ok(Either::Right(Either::Left(mut near))), Ok(mut far)) = (near, far) else { panic!() };
            for word in [b"good", b"next", b"last"] {
                near.seal(DATA, 4, |record| record.put_slice(word)).unwrap();
            }
            let mut wire = near.unsent.to_vec();
            match case.checked_sub(RECORD) {
                None => wire[RECORD + case] ^= 1,
                Some(0) => wire.copy_within(..RECORD, RECORD),
                Some(1) => wire.copy_within(2 * RECORD.., RECORD),
                Some(_) => wire.truncate(RECORD),
            }
            near.socket.write_all(&wire).await.unwrap();
            drop(near);
            let mut read = Vec::new();
            assert!(far.read_to_end(&mut read).await.is_err() && far.read_to_end(&mut read).await.is_err());
            assert_eq!(read, b"good", "case {case}");
        }
    }
}
