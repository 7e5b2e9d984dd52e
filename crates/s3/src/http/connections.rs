//! Limits the number of authenticated connections, in all and for each token. Until its first signed request, a
//! connection counts against the handshake limiter instead.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_api::Serial;
use parking_lot::Mutex;
use s3s::{S3Result, s3_error};
use tokio::sync::SetOnce;

const MAX: usize = 16_384;
const MAX_FOR_A_TOKEN: usize = MAX / 8;

#[derive(Default)]
pub struct Connections(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    all: usize,
    of_token: BTreeMap<Serial, usize>,
}

/// One connection's share of the limits. It counts against the first token that signs a request on the connection.
pub struct Permit {
    connections: Arc<Connections>,
    token: SetOnce<Serial>,
}

impl Connections {
    pub fn permit(self: &Arc<Self>) -> Arc<Permit> {
        Arc::new(Permit { connections: self.clone(), token: SetOnce::new() })
    }
}

impl Permit {
    pub async fn until_taken(&self) {
        self.token.wait().await;
    }

    pub fn take(&self, token: Serial) -> S3Result<()> {
        if self.token.initialized() {
            return Ok(());
        }
        let counts = &mut *self.connections.0.lock();
        if counts.all == MAX || counts.of_token.get(&token) == Some(&MAX_FOR_A_TOKEN) {
            return Err(s3_error!(SlowDown, "too many connections are open"));
        }
        if self.token.set(token).is_ok() {
            counts.all += 1;
            *counts.of_token.entry(token).or_default() += 1;
        }
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Some(token) = self.token.get() else { return };
        let counts = &mut *self.connections.0.lock();
        counts.all -= 1;
        if let Some(open @ 2..) = counts.of_token.remove(token) {
            counts.of_token.insert(*token, open - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_token_cannot_take_every_permit() {
        let connections = Arc::<Connections>::default();
        let permit_for = |serial| Some(connections.permit()).filter(|permit| permit.take(Serial(serial)).is_ok());
        let mut permits: Vec<_> = std::iter::from_fn(|| permit_for(1)).collect();
        assert!(permits.len() == MAX_FOR_A_TOKEN && permit_for(2).is_some());
        permits.pop();
        assert!(permit_for(1).is_some());
    }
}
