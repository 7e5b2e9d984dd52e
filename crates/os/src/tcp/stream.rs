//! Turns sockets into byte streams. The rest of the transport sees only `AsyncRead` and `AsyncWrite`, so this is the
//! one place that knows of TLS.

use std::{io, time::Duration};

use gridvault_tls::{Acceptor, Connector, Stream};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite, BufReader},
    net::TcpStream,
    time::timeout,
};

/// Time for the kernel to send its SYN twice.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// As long as the other end's handshake limiter waits. Until the handshake ends no nudge can be sent, so nothing else
/// would tell that the other end has forgotten the connection.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The kernel drops a connection that has made no headway for this long. Left alone it would back off for minutes,
/// and the connection would stay silent long after a partition had healed.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);
/// Probes only clear away the connections of callers that have vanished, since a live one closes an idle link sooner.
/// A node has thousands, and probing each every few seconds would be most of its packets.
const PROBES: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(90)).with_interval(LONGEST_SILENCE);

pub async fn connect(
    to: &str,
    tls: &Connector,
) -> io::Result<(impl AsyncRead + Unpin + use<>, impl AsyncWrite + Unpin + use<>)> {
    let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(to)).await??;
    Ok(halves(timeout(HANDSHAKE_TIMEOUT, tls.connect(tuned(socket)?)).await??))
}

/// With TLS, it returns only once the caller has proved to be a member of the grid.
pub async fn accept(
    socket: TcpStream,
    tls: &Acceptor,
) -> io::Result<(impl AsyncRead + Unpin + use<>, impl AsyncWrite + Unpin + use<>)> {
    Ok(halves(tls.accept(tuned(socket)?).await?))
}

fn tuned(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&PROBES)?;
    SockRef::from(&socket).set_tcp_user_timeout(Some(LONGEST_SILENCE))?;
    Ok(socket)
}

fn halves(stream: Stream<TcpStream>) -> (impl AsyncRead + Unpin, impl AsyncWrite + Unpin) {
    // One read takes in many short frames. Long ones bypass the buffer, and TLS has its own.
    let buffer_bytes = if matches!(stream, Stream::Left(_)) { 8 << 10 } else { 1 };
    let (reader, writer) = tokio::io::split(stream);
    (BufReader::with_capacity(buffer_bytes, reader), writer)
}
