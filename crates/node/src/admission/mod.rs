//! Admission control: a node lets in only what can be finished soon, and the rest waits at the clients.
//!
//! Reads and writes wait in the same kind of [`queue`]. They differ in their policy, which says whose turn it is and how
//! much may run at once.

mod queue;
mod reads;
mod writes;

pub use self::{
    reads::{ReadAdmission, ReadClaim},
    writes::{Admission, CROWDED_LEADER, Claim, LONG_BACKLOG, Stage},
};
