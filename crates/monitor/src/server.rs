//! Connections. Anybody may open one, so none of them can be allowed to keep another out.

use std::{collections::VecDeque, convert::Infallible, io, sync::Arc, time::Duration};

use gridvault_tls::Acceptor;
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{
    net::{TcpListener, TcpStream},
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout},
};

use crate::{Subject, routes::Routes};

/// One more ends the oldest. To refuse it instead would let idle connections shut out the health checks.
const MOST_CONNECTIONS: usize = 256;
const MOST_HEAD_BYTES: usize = 16 << 10;
/// With which every TLS connection begins, and no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;
const HEAD_PATIENCE: Duration = Duration::from_secs(10);

/// Answers until it is dropped, which ends its connections too.
pub async fn serve(listener: TcpListener, tls: Acceptor, subject: Arc<dyn Subject>) -> Infallible {
    let routes = Arc::new(Routes::new(subject));
    let (mut connections, mut by_age) = (JoinSet::new(), VecDeque::<AbortHandle>::new());
    loop {
        let (stream, caller) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                // Most likely out of file descriptors, which passes.
                tracing::warn!(%error, "cannot accept a connection for monitoring");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        while connections.try_join_next().is_some() {}
        by_age.retain(|connection| !connection.is_finished());
        by_age.drain(..by_age.len().saturating_sub(MOST_CONNECTIONS - 1)).for_each(|oldest| oldest.abort());
        let (routes, tls) = (routes.clone(), tls.clone());
        by_age.push_back(connections.spawn(async move {
            if let Err(error) = converse(stream, tls, &routes).await {
                tracing::debug!(%caller, %error, "a connection for monitoring failed");
            }
        }));
    }
}

async fn converse(socket: TcpStream, tls: Acceptor, routes: &Routes) -> io::Result<()> {
    let mut first = [0];
    timeout(HEAD_PATIENCE, socket.peek(&mut first)).await??;
    let (is_plain, is_near) = (first != [TLS_HANDSHAKE], socket.peer_addr()?.ip().to_canonical().is_loopback());
    let is_exposed = tls.0.is_some() && is_plain && !is_near;
    let tls = if is_plain { Acceptor::default() } else { tls };
    let stream = timeout(HEAD_PATIENCE, tls.accept(socket)).await??;
    let service = service_fn(async |request: hyper::Request<_>| {
        Ok::<_, Infallible>(routes.answer(&request.into_parts().0, is_exposed).await)
    });
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEAD_PATIENCE)
        .max_buf_size(MOST_HEAD_BYTES)
        .serve_connection(TokioIo::new(stream), service)
        .await
        .map_err(io::Error::other)
}
