//! The bytes that a stranger sends to a port with TLS: in place of the handshake, in the middle of it, or after it.

use std::sync::LazyLock;

use gridvault_tls::{Acceptor, Authority, Connector, Credentials, Subject};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, duplex},
    runtime::{Builder, Runtime},
    sync::oneshot,
};

static ENDS: LazyLock<(Runtime, Connector, Acceptor)> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    Authority::create(folder.path()).unwrap().issue("n", &[], Subject::Member, folder.path()).unwrap();
    let own = Credentials::load(folder.path()).unwrap();
    let ends = (Connector(own.peer_client_config(&[]).ok()), Acceptor(own.peer_server_config().ok()));
    (Builder::new_current_thread().build().unwrap(), ends.0, ends.1)
});

#[derive(Clone, Copy, PartialEq)]
enum Moment {
    AfterTheHandshake,
    ForAnAnswer,
    ForAHello,
    /// In one read with a member's last message, which may spoil the handshake.
    WithTheHandshake,
}

pub fn run(input: &[u8]) {
    use Moment::*;
    let Some((moment, input)) = input.split_first() else { return };
    let moment = [AfterTheHandshake, ForAnAnswer, ForAHello, WithTheHandshake][usize::from(moment % 4)];
    let (runtime, connector, acceptor) = &*ENDS;
    let (mut near, far) = duplex(input.len() + (64 << 10));
    let (accepted, until_accepted) = oneshot::channel::<()>();
    let stranger = async move {
        if matches!(moment, AfterTheHandshake | WithTheHandshake) {
            connector.connect(&mut near).await.unwrap();
        }
        if moment == AfterTheHandshake {
            _ = until_accepted.await;
        }
        _ = near.write_all(input).await;
        _ = near.shutdown().await;
        near
    };
    let port = async {
        let stream = if moment == ForAnAnswer { connector.connect(far).await } else { acceptor.accept(far).await };
        if moment != WithTheHandshake {
            assert_eq!(stream.is_ok(), moment == AfterTheHandshake, "only a member gets through");
        }
        drop(accepted);
        if let Ok(mut stream) = stream {
            assert!(stream.read(&mut [0; 100]).await.is_err(), "nothing can be forged");
        }
    };
    runtime.block_on(futures::future::join(stranger, port));
}

/// A genuine hello, and the genuine answer to it.
pub fn seeds() -> Vec<Vec<u8>> {
    let (runtime, connector, acceptor) = &*ENDS;
    let (mut hello, mut answer) = (Vec::new(), Vec::new());
    runtime.block_on(async {
        _ = connector.connect(tokio::io::join(&[][..], &mut hello)).await;
        _ = acceptor.accept(tokio::io::join(&hello[..], &mut answer)).await;
    });
    let record = [&[23, 3, 3, 0, 20][..], &[0; 20]].concat();
    [(0, &record), (1, &answer), (2, &hello), (3, &record)]
        .map(|(moment, bytes)| [&[moment], &bytes[..], &record].concat())
        .into()
}
