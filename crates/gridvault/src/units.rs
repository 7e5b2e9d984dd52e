//! Sizes such as `64MiB` and durations such as `10s`, as flags and files spell them.
#![allow(dead_code)]

use std::time::Duration;

pub fn parse_size(text: &str) -> Result<u64, String> {
    text.parse().map(|bytesize::ByteSize(bytes)| bytes).map_err(|_| "expected a size such as 64MiB".into())
}

pub fn parse_duration(text: &str) -> Result<Duration, String> {
    humantime::parse_duration(text).map_err(|error| format!("{error}; expected a duration such as 10s"))
}
