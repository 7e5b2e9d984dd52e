//! Accepts connections to the monitoring port. Anybody may connect, so each connection serves a single request and
//! stays under the handshake limiter, which bounds the number and the lifetime of connections.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use gridvault_tls::{Acceptor, HandshakeLimiter};
use hyper::{Request, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::sleep,
};

use crate::{Subject, routes::Routes};

const MAX_HEAD_BYTES: usize = 16 << 10;
/// The first byte of every TLS connection, and of no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;

/// Serves until the future is dropped, which closes its connections too.
pub async fn serve(listener: TcpListener, tls: Acceptor, subject: Arc<dyn Subject>) -> Infallible {
    let (routes, handshake_limiter, mut connections) =
        (Arc::new(Routes::new(subject)), HandshakeLimiter::default(), JoinSet::new());
    loop {
        while connections.try_join_next().is_some() {}
        match listener.accept().await {
            Ok((socket, caller)) => {
                let (routes, tls, handshake) = (routes.clone(), tls.clone(), handshake_limiter.enter(caller.ip()));
                connections.spawn(async move {
                    if let Err(error) = handshake.authenticate(converse(socket, tls, &routes)).await {
                        tracing::debug!(%caller, %error, "a connection for monitoring failed");
                    }
                });
            }
            Err(error) => {
                // Most likely the process is out of file descriptors, which is temporary.
                tracing::warn!(%error, "cannot accept a connection for monitoring");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn converse(socket: TcpStream, tls: Acceptor, routes: &Routes) -> io::Result<()> {
    let mut first = [0];
    socket.peek(&mut first).await?;
    let (is_plain, is_near) = (first != [TLS_HANDSHAKE], socket.peer_addr()?.ip().to_canonical().is_loopback());
    let is_exposed = tls.0.is_some() && is_plain && !is_near;
    let stream = if is_plain { Acceptor::default() } else { tls }.accept(socket).await?;
    let service = service_fn(async |request: Request<_>| {
        Ok::<_, Infallible>(routes.answer(&request.into_parts().0, is_exposed).await)
    });
    let mut http = http1::Builder::new();
    http.keep_alive(false).half_close(true).max_buf_size(MAX_HEAD_BYTES);
    http.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
}
