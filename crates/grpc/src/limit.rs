//! A limit on the rate at which a client sends, and on that at which it receives.

use std::{
    pin::Pin,
    str::FromStr,
    task::{Context, Poll, ready},
    time::Duration,
};

use async_speed_limit::Limiter;
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use tokio::time::{Sleep, sleep};

/// Below this, heartbeats and headers would leave too little for blocks.
const MIN_BYTES_PER_SECOND: u64 = 16 << 10;
/// One read or write takes at most this share of a second's bytes, so that no connection waits long for its turn.
const SLICES_PER_SECOND: u64 = 20;

/// Bytes a second in each direction, as TLS puts them on the wire. All connections that have a clone share them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "u64")]
pub struct Limit {
    /// 0 for no limit.
    bytes_per_second: u64,
    /// For sending and for receiving.
    limiters: [Limiter; 2],
}

impl Limit {
    /// The throttles of one socket, for sending and for receiving.
    pub(crate) fn throttles(limit: Option<&Self>) -> [Throttle; 2] {
        let limit = limit.filter(|limit| limit.bytes_per_second > 0);
        [0, 1].map(|direction| Throttle {
            limiter: limit.map(|limit| limit.limiters[direction].clone()),
            slice_bytes: limit.map_or(usize::MAX, |limit| (limit.bytes_per_second / SLICES_PER_SECOND) as usize),
            pause: None,
        })
    }
}

impl FromStr for Limit {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let size = text.trim().trim_end_matches("/s").trim_end().parse();
        let ByteSize(bytes_per_second) = size.or(Err("a limit is in bytes a second, such as 10MiB"))?;
        if (1..MIN_BYTES_PER_SECOND).contains(&bytes_per_second) {
            return Err("a limit is at least 16KiB a second, or 0 for none");
        }
        let limiter = |()| <Limiter>::builder(bytes_per_second.max(1) as f64).min_wait(Duration::ZERO).build();
        Ok(Self { bytes_per_second, limiters: [(); 2].map(limiter) })
    }
}

impl TryFrom<toml::Value> for Limit {
    type Error = &'static str;

    fn try_from(value: toml::Value) -> Result<Self, Self::Error> {
        value.as_str().map_or_else(|| value.to_string().parse(), str::parse)
    }
}

impl From<Limit> for u64 {
    fn from(limit: Limit) -> Self {
        limit.bytes_per_second
    }
}

/// Keeps one direction of one socket to a [`Limit`].
pub(crate) struct Throttle {
    limiter: Option<Limiter>,
    slice_bytes: usize,
    pause: Option<Pin<Box<Sleep>>>,
}

impl Throttle {
    /// Waits until bytes may pass, and says how many.
    pub fn poll_allowance(&mut self, context: &mut Context<'_>) -> Poll<usize> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(context));
            self.pause = None;
        }
        Poll::Ready(self.slice_bytes)
    }

    /// Counts bytes that have passed. Returns whether the next must wait.
    pub fn spend(&mut self, bytes: usize) -> bool {
        let wait = self.limiter.as_ref().map(|limiter| limiter.consume_duration(bytes));
        self.pause = wait.filter(|wait| !wait.is_zero()).map(|wait| Box::pin(sleep(wait)));
        self.pause.is_some()
    }
}

#[cfg(test)]
mod tests {
    use crate::ClientConfig;

    #[test]
    fn a_limit_is_read_as_people_write_it_or_refused_with_the_reason() {
        let limit = |text| ClientConfig::parse(&format!("gateways = ['a:1']\nlimit = {text}")).map(|it| it.limit);
        for text in ["'1MiB'", "' 1 mib/s'", "1048576", "'1024KiB'"] {
            assert_eq!(limit(text).unwrap().map(u64::from), Some(1 << 20));
        }
        assert!(limit("10").unwrap_err().to_string().contains("at least 16KiB"));
        assert!(limit("'100Mbit'").unwrap_err().to_string().contains("bytes a second"));
    }
}
