//! A compressed block, from a client or from a gateway, and fragments that claim to be of a payload.

use bytes::Bytes;
use gridvault_block::{Compressed, MAX_DATA_BYTES};
use gridvault_protocol::{
    SLOTS,
    erasure::{Encoded, Payload, encode_stripe},
};

use crate::input::{decode, encode, join, split};

pub fn run(input: &[u8]) {
    let [header, bytes, ..] = split(input)[..] else { return };
    let Some((missing, claimed)) = decode::<(u16, Payload)>(header) else { return };
    let compressed =
        Compressed { codec: claimed.codec, data_bytes: claimed.data_bytes, bytes: Bytes::copy_from_slice(bytes) };
    if let Ok(data) = compressed.decompress() {
        assert!(data.len() == compressed.data_bytes as usize && data.len() <= MAX_DATA_BYTES);
    }

    let encoded = Encoded::new(&compressed, claimed.parity);
    let fragments: [_; SLOTS] =
        std::array::from_fn(|slot| (missing >> slot & 1 == 0).then(|| Bytes::copy_from_slice(encoded.fragment(slot))));
    if fragments.iter().flatten().count() >= claimed.parity.data_fragments() {
        assert_eq!(encoded.payload.decode(&fragments).as_ref(), Some(&compressed));
    }
    claimed.verifies(0, bytes);
    claimed.decode(&fragments);
    for piece in claimed.pieces() {
        assert!(usize::from(piece.slot) < claimed.parity.data_fragments());
        assert!(piece.length > 0 && piece.offset + piece.length < claimed.fragment_bytes());
        piece.decode(claimed.parity, &fragments);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let text = include_bytes!("block.rs");
    let seed = |data: Vec<u8>| {
        let compressed = Compressed::new(&data.into());
        join([encode(&(0b101u16, Encoded::new(&compressed, Default::default()).payload)), compressed.bytes.into()])
    };
    let (_, striped) = encode_stripe(&[&text[..20], text].map(|it| Compressed::raw(it.into())), Default::default());
    let striped = striped.iter().map(|payload| join([encode(&(0b101u16, payload)), text.into()]));
    [Vec::new(), text[..20].into(), text.into(), vec![0; MAX_DATA_BYTES]].map(seed).into_iter().chain(striped).collect()
}
