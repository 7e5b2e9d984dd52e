//! A baseline for benchmarks: the least CPU that a backup of stdin can cost. It reads, chunks and hashes each byte
//! once, on one core.

use std::{
    hint::black_box,
    io::{self, Read},
};

use gridvault_block::{Address, Salt};
use gridvault_client::Chunking;

fn main() -> io::Result<()> {
    let (mut stdin, mut buffer, mut ended) = (io::stdin().lock(), Vec::with_capacity(2 << 20), false);
    while !ended {
        ended = stdin.by_ref().take(1 << 20).read_to_end(&mut buffer)? == 0;
        let mut rest = &buffer[..];
        while let Some(length @ 1..) = Chunking::STANDARD.first_leaf(rest, ended) {
            black_box(Address::of(Salt::default(), &[], &rest[..length]));
            rest = &rest[length..];
        }
        buffer.drain(..buffer.len() - rest.len());
    }
    Ok(())
}
