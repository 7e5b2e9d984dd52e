//! The data of a packed leaf. Its writer may be an enemy, and a sealed body is parsed just as an open one is.

use std::sync::Arc;

use bytes::Bytes;
use gridvault_block::{Child, Compressed, Header, Salt, Subtree};
use gridvault_seal::{Copied, Packer, Secret};

const BASE: &[u8] = include_bytes!("packed.rs");
const PLAIN: Packer = Packer { salt: Salt([0; 16]), secret: None };

fn sealing() -> Packer {
    Packer { secret: Some(Arc::new(Secret::new([1; 32], true))), ..PLAIN }
}

fn base() -> Child {
    Child { address: PLAIN.name(BASE), subtree: Subtree::leaf(BASE.len() as u64) }
}

pub fn run(input: &[u8]) {
    let data = Bytes::copy_from_slice(input);
    for packer in [PLAIN, sealing()] {
        for count in [0, 2] {
            let (bases, contents) = (vec![base(); count], vec![Bytes::from_static(BASE); count]);
            _ = Subtree::of_block(&Compressed::packed(data.clone()), &bases);
            _ = packer.copies(&data, &bases);
            if let Ok(content) = packer.open(&data, &bases, &contents) {
                let header = Header { is_sealed: packer.secret.is_some(), bytes: content.len() as u32 };
                assert_eq!(Header::read(input), Ok(header));
            }
        }
        _ = packer.open_list(&data);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let content = Bytes::from([b"new", &BASE[..400], b"newer", &BASE[500..700], &BASE[..99]].concat());
    let copies = [(3, 0, 0, 400), (5, 1, 500, 200)];
    let copies = copies.map(|(literals, base, offset, bytes)| Copied { literals, base, offset, bytes });
    let of = |packer: Packer| {
        let id = packer.name(&content).hash();
        let delta = packer.delta(id, &content, &[base(); 2], &copies).unwrap();
        [packer.whole(id, &content), packer.list([Some(id), None].into_iter()), delta].map(Vec::from)
    };
    [PLAIN, sealing()].into_iter().flat_map(of).collect()
}
