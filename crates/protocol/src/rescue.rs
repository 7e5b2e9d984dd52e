//! Rescues: moving out of a short container the blocks that can be read, and that repair cannot make whole in place.
//!
//! | Such a block | Why repair cannot |
//! |---|---|
//! | Is striped, and lies wholly in files that are too few to decode: the *remnant* | Its stripe cannot be coded again. |
//! | Is unconfirmed, and coded 8+4 | Its batch lies beyond what the owners can fill. |
//! | Is recorded as lost, and can be read again | Likewise, perhaps. Each reexamination tries it. |

use gridvault_api::Parity;

use crate::{SLOTS, manifest::Location, state::Damage};

/// How far each slot has a container, for 9+3 blocks and for 8+4 blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lengths(pub(crate) [[u32; SLOTS]; 2]);

impl Lengths {
    pub(crate) fn of(&self, parity: Parity) -> [u32; SLOTS] {
        self.0[parity as usize]
    }

    /// The offset up to which blocks of that parity can be decoded.
    pub(crate) fn reach(&self, parity: Parity) -> u32 {
        *self.of(parity).select_nth_unstable(parity.fragments()).1
    }

    pub(crate) fn can_decode(&self, location: &Location) -> bool {
        location.end() <= self.reach(location.payload.parity)
    }

    pub fn can_read(&self, location: &Location) -> bool {
        let (Location { offset, payload, .. }, files) = (location, self.of(location.payload.parity));
        let has_pieces = || payload.pieces().all(|it| offset + it.offset + it.length <= files[usize::from(it.slot)]);
        self.can_decode(location) || (payload.stripe.is_some() && has_pieces())
    }

    pub fn needs_rescue(&self, location: &Location, damage: Option<Damage>) -> bool {
        match damage {
            None => self.can_read(location) && !self.can_decode(location),
            Some(Damage::Unconfirmed) => {
                location.payload.fragments_needed() == Parity::Four.data_fragments() && self.can_decode(location)
            }
            Some(Damage::Lost | Damage::Unacknowledged) => false,
        }
    }
}

/// The lengths of the containers that a rescue would make.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rescue {
    pub remnant: u64,
    pub unconfirmed: u64,
}
