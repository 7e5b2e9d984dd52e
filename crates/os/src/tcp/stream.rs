//! Turns sockets into byte streams. The rest of the transport sees only `AsyncRead` and `AsyncWrite`, so this is the
//! one place that knows of TLS.

use std::{io, net::SocketAddr, time::Duration};

use gridvault_tls::{Acceptor, Connector, Stream};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite, BufReader},
    net::TcpStream,
    time::timeout,
};

/// Long enough for the kernel to send its SYN twice.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// The same as the timeout of the other end's handshake limiter. No keepalive frame can be sent during the handshake,
/// so nothing else would detect that the other end has forgotten the connection.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// `TCP_USER_TIMEOUT`: the kernel drops a connection that has made no progress for this long. By default it would back
/// off for minutes, and the connection would stay silent long after a network partition had healed.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);
/// TCP keepalive probes end idle links to processes that have vanished, and keep firewalls from forgetting the others.
/// They are rare because a node has thousands of connections, and frequent probes would be most of its packets.
const PROBES: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(90)).with_interval(LONGEST_SILENCE);

pub async fn connect(
    to: &str,
    tls: &Connector,
) -> io::Result<(SocketAddr, (impl AsyncRead + Unpin + use<>, impl AsyncWrite + Unpin + use<>))> {
    let addresses = crate::resolve(to).await?;
    let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(&addresses[..])).await??;
    Ok((socket.peer_addr()?, halves(timeout(HANDSHAKE_TIMEOUT, tls.connect(tuned(socket)?)).await??)))
}

/// With TLS, this returns only once the caller has proved that it is a member of the grid.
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
