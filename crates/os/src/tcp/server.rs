//! The server side of peer connections.
//!
//! A request takes capacity in its lane only once it has arrived whole, and releases it before its reply is sent. So a
//! caller that freezes half way, in either direction, holds up only its own connection.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use gridvault_platform::Lane;
use gridvault_tls::{Acceptor, HandshakeLimiter, PendingHandshake};
use tokio::{
    io::{AsyncRead, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::sleep,
};

use super::{
    frame::{self, Frame},
    lanes::Lanes,
    queue::SendQueue,
    stream,
};

/// Enough for every lane of 7,000 nodes.
const MAX_CONNECTIONS: usize = 65_536;
/// Backpressure: no more requests are read from a caller while this many bytes of its replies are unsent.
const MAX_UNSENT_BYTES: usize = 16 << 20;

pub async fn accept(listener: TcpListener, tls: Acceptor, lanes: Arc<Lanes>) {
    let handshake_limiter = HandshakeLimiter::default();
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((socket, caller)) => {
                    let (lanes, tls, handshake) = (lanes.clone(), tls.clone(), handshake_limiter.enter(caller.ip()));
                    connections.spawn(async move {
                        let Err(error) = handle_connection(socket, &tls, handshake, &lanes).await;
                        tracing::debug!(%caller, %error, "a connection ended");
                    });
                }
                Err(error) => {
                    // The process is most likely out of file descriptors, which is temporary.
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(Duration::from_millis(100)).await;
                }
            },
        }
    }
}

async fn handle_connection(
    socket: TcpStream,
    tls: &Acceptor,
    handshake: PendingHandshake,
    lanes: &Lanes,
) -> io::Result<Infallible> {
    let greeting = async {
        let (mut reader, mut writer) = stream::accept(socket, tls).await?;
        let lane = frame::read_greeting(&mut reader).await;
        if lane.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::Unsupported) {
            writer.write_all(&frame::refusal()).await?;
            writer.shutdown().await?;
            // Closing with requests unread would reset the connection, and the caller might never see the refusal.
            tokio::io::copy(&mut reader, &mut tokio::io::sink()).await?;
        }
        Ok((lane?, reader, writer))
    };
    let (lane, reader, writer) = handshake.authenticate(greeting).await?;
    let replies = Arc::new(SendQueue::default());
    tokio::select! {
        failure = replies.send(writer) => failure,
        failure = receive(reader, lane, lanes, &replies) => failure,
    }
}

async fn receive(
    mut from: impl AsyncRead + Unpin,
    mut lane: Lane,
    lanes: &Lanes,
    replies: &Arc<SendQueue>,
) -> io::Result<Infallible> {
    loop {
        replies.drained_to(MAX_UNSENT_BYTES).await;
        let frame = Frame::read(&mut from).await?;
        if let Some(new_lane) = frame.new_lane() {
            lane = new_lane;
            continue;
        }
        let Frame { call, body } = frame;
        if call == Frame::KEEPALIVE.call {
            continue;
        }
        let replies = Arc::downgrade(replies);
        let deliver = move |body| {
            if let Some(replies) = replies.upgrade() {
                replies.push(Frame { call, body });
            }
        };
        lanes.dispatch(lane, body, deliver).await;
    }
}
