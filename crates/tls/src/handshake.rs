//! Has rustls shake hands, and takes the connection over when it has finished.

use std::io::{self, ErrorKind};

use bytes::BytesMut;
use rustls::{
    ExtractedSecrets,
    client::{ClientConnectionData, UnbufferedClientConnection},
    kernel::KernelConnection,
    server::{ServerConnectionData, UnbufferedServerConnection},
    unbuffered::{ConnectionState, EncodeError, UnbufferedStatus},
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::records::{Records, whole_record};

/// Far more than any real one, which has a hello and a certificate.
const MOST_HANDSHAKE_BYTES: usize = 64 << 10;

/// What rustls's two ends have in common.
pub trait End {
    type Side: Send + Sync + 'static;

    fn process<'c, 'i>(&'c mut self, incoming: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Side>;
    fn has_more_to_say(&self) -> bool;
    fn finish(self) -> Result<(ExtractedSecrets, KernelConnection<Self::Side>), rustls::Error>;
}

macro_rules! ends {
    ($($end:ty: $side:ty),*) => {$(
        impl End for $end {
            type Side = $side;

            fn process<'c, 'i>(&'c mut self, incoming: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, $side> {
                self.process_tls_records(incoming)
            }

            fn has_more_to_say(&self) -> bool {
                self.wants_write()
            }

            fn finish(self) -> Result<(ExtractedSecrets, KernelConnection<$side>), rustls::Error> {
                self.dangerous_into_kernel_connection()
            }
        }
    )*};
}
ends!(UnbufferedClientConnection: ClientConnectionData, UnbufferedServerConnection: ServerConnectionData);

pub async fn shake_hands<S: AsyncRead + AsyncWrite + Unpin>(
    mut end: impl End,
    mut socket: S,
) -> io::Result<Records<S>> {
    // rustls is shown one record at a time, so that it never opens one that follows the handshake.
    let (mut unshown, mut shown, mut shown_bytes) = (BytesMut::new(), Vec::new(), 0);
    let mut outgoing = Vec::new();
    loop {
        let (mut is_blocked, mut failure) = (false, None);
        let UnbufferedStatus { discard, state } = end.process(&mut shown);
        match state {
            Ok(ConnectionState::EncodeTlsData(mut data)) => encode(&mut outgoing, |room| data.encode(room))?,
            Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
            Ok(ConnectionState::BlockedHandshake) => is_blocked = true,
            // Only once the other end has been verified, since no configuration here allows early data.
            Ok(ConnectionState::WriteTraffic(_)) => break,
            Ok(_) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) => failure = Some(error),
        }
        shown.drain(..discard);
        if let Some(error) = failure {
            // The alert tells the other end why.
            while end.has_more_to_say()
                && let Ok(ConnectionState::EncodeTlsData(mut data)) = end.process(&mut shown).state
            {
                encode(&mut outgoing, |room| data.encode(room))?;
            }
            let _ = socket.write_all(&outgoing).await;
            return Err(io::Error::new(ErrorKind::InvalidData, error));
        }
        if is_blocked {
            socket.write_all(&std::mem::take(&mut outgoing)).await?;
            socket.flush().await?;
            let record = next_record(&mut socket, &mut unshown).await?;
            shown_bytes += record.len();
            if shown_bytes > MOST_HANDSHAKE_BYTES {
                return Err(io::Error::other("the handshake is too long"));
            }
            shown.extend_from_slice(&record);
        }
    }
    socket.write_all(&outgoing).await?;
    socket.flush().await?;
    // This fails unless the handshake is complete.
    let (keys, schedule) = end.finish().map_err(io::Error::other)?;
    Records::new(socket, keys, Box::new(schedule), unshown)
}

fn encode(outgoing: &mut Vec<u8>, mut encode: impl FnMut(&mut [u8]) -> Result<usize, EncodeError>) -> io::Result<()> {
    let start = outgoing.len();
    if let Err(EncodeError::InsufficientSize(lack)) = encode(&mut []) {
        outgoing.resize(start + lack.required_size, 0);
        encode(&mut outgoing[start..]).map_err(io::Error::other)?;
    }
    Ok(())
}

/// Or all that has come, if it is no record, for rustls to refuse.
async fn next_record(socket: &mut (impl AsyncRead + Unpin), unshown: &mut BytesMut) -> io::Result<BytesMut> {
    loop {
        match whole_record(unshown) {
            Ok(Some(length)) => return Ok(unshown.split_to(length)),
            Ok(None) => unshown.reserve(2048),
            Err(_) => return Ok(unshown.split()),
        }
        if socket.read_buf(unshown).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
    }
}
