//! The bytes on a connection between two processes of a grid, in either direction.

use futures::FutureExt;
use gridvault_platform::Lane;

use crate::tcp::frame::{Frame, greeting, read_greeting};

pub fn run(mut input: &[u8]) {
    let read = async {
        read_greeting(&mut input).await.ok()?;
        loop {
            let before = input;
            let Ok(Frame { call, body }) = Frame::read(&mut input).await else { return Some(()) };
            let header = Frame { call, body: body.clone().into() }.header();
            assert_eq!([&header[..], &body].concat(), before[..before.len() - input.len()]);
        }
    };
    read.now_or_never().expect("all the bytes are there");
}

pub fn seeds() -> Vec<Vec<u8>> {
    let frame = Frame { call: 7, body: "a request".into() };
    vec![[&greeting(Lane::Ask)[..], &frame.header(), &frame.body.clone().joined(), &frame.header()].concat()]
}
