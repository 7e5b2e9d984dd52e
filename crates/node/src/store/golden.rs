//! R26: a disk's own files are as their level has them. Those of its logs are with the messages, in `wire`.

use gridvault_golden::Golden;
use gridvault_protocol::frame;

use super::{Edit, identity::Identity, journal::Entry};
use crate::peer::replica::Promise;

#[test]
fn r26_golden_files() {
    let mut golden = Golden::default();
    golden.add::<Identity>("An identity");
    golden.add::<Promise>("A promise");
    golden.add::<Entry>("A frame of the journal");
    golden.add::<Vec<Edit>>("The overflow");
    golden.note("A frame, twice", &frame::encode_twice(&300u32));
    golden.check("files");
}
