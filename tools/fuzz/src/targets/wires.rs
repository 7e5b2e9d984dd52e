//! A whole grid at work, in which chosen requests and replies are changed on their way. Nothing is promised of such a
//! grid but that no node, coordinator or client panics, spins or runs out of memory.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_wire::{Request, peer::Append};
use parking_lot::Mutex;

use crate::{
    grid::{Grid, Message, RECORDING, settings, simulate},
    input::{bodies, decode, encode, seal, set_number},
};

/// The kind of message, with its top bit set for the reply; how many to let pass and how many to change; where, and to what.
type Change = [u8; 6];

pub fn run(input: &[u8]) {
    let changes: Vec<Change> = input.as_chunks().0.iter().take(32).copied().collect();
    let seen = Mutex::new(BTreeMap::<u8, usize>::new());
    let tap = move |message: &mut Message| {
        let this = label(message);
        let before = *seen.lock().entry(this).and_modify(|count| *count += 1).or_default();
        for &[label, skip, count, high, low, choice] in &changes {
            if label == this && before.checked_sub(skip.into()).is_some_and(|since| since <= count.into()) {
                change(message, u16::from_be_bytes([high, low]).into(), choice);
            }
        }
    };
    simulate(async |world| Grid::start(world, 13, settings(), Arc::new(tap)).await.live_a_little(|_| {}).await);
}

fn label(message: &Message) -> u8 {
    message.kind | u8::from(message.is_reply) << 7
}

fn change(message: &mut Message, place: usize, choice: u8) {
    let mut bytes = message.bytes.to_vec();
    let append = decode::<(u8, u8, Append)>(&bytes).filter(|_| label(message) == Append::KIND && choice >= 128);
    if let Some((version, kind, mut append)) = append
        && let Some(&[body]) = bodies(&append.manifest).as_deref()
    {
        let mut body = body.to_vec();
        set_number(&mut body, place, choice);
        append.manifest = seal(&body).into();
        bytes = encode(&(version, kind, append));
    } else {
        set_number(&mut bytes, place, choice);
    }
    message.bytes = bytes.into();
}

pub fn seeds() -> Vec<Vec<u8>> {
    let lengths: BTreeMap<_, _> =
        RECORDING.messages.iter().map(|message| (label(message), message.bytes.len())).collect();
    // Each of a row of messages is changed in another place.
    let seed = |(label, length): (u8, usize)| {
        let change = move |nth: usize| {
            let [high, low] = ((length - 1).saturating_sub(nth * length.div_ceil(24)) as u16).to_be_bytes();
            [label, nth as u8, 0, high, low, [9, 15][nth % 2]]
        };
        (0..24).flat_map(change).collect()
    };
    lengths.into_iter().map(seed).collect()
}
