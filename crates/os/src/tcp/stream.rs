//! Turns sockets into byte streams. The rest of the transport sees only `AsyncRead` and `AsyncWrite`, so this is the
//! one place that would have to know of TLS.

use std::{io, time::Duration};

use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite, BufReader},
    net::TcpStream,
    time::timeout,
};

/// Time for the kernel to send its SYN twice.
const CONNECT_PATIENCE: Duration = Duration::from_millis(1500);
/// The kernel drops a connection that has made no headway for this long. Left alone it would back off for minutes,
/// and the connection would stay silent long after a partition had healed.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);
/// Probes find the silence when there is nothing to send. Three of them fit, so one that is lost does no harm.
const PROBES: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(2)).with_interval(Duration::from_secs(1));

pub async fn connect(to: &str) -> io::Result<(impl AsyncRead + Unpin + use<>, impl AsyncWrite + Unpin + use<>)> {
    halves(timeout(CONNECT_PATIENCE, TcpStream::connect(to)).await??)
}

pub fn halves(socket: TcpStream) -> io::Result<(impl AsyncRead + Unpin, impl AsyncWrite + Unpin)> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&PROBES)?;
    SockRef::from(&socket).set_tcp_user_timeout(Some(LONGEST_SILENCE))?;
    let (reader, writer) = socket.into_split();
    // One read takes in many short frames. Long ones bypass the buffer.
    Ok((BufReader::new(reader), writer))
}
