//! Failover and data placement: the coordinator's decisions on how the map changes.
//!
//! Each decision is a pure function of the map and of a [`HealthView`], which is what the nodes last reported. Nothing
//! here reads a clock: where a timeout matters, the coordinator says whether it has expired.
//!
//! For a failover, read [`Ending`] (where the old term ends) and then [`successor`] (which disks form the next).
//! [`hand_over`] changes a working term without fencing it, and [`plan`] rebalances the grid. Whichever
//! of them gives a slot to a disk, `vacancy` admits it.

mod abandon;
mod acknowledged;
mod balance;
mod ending;
mod formation;
mod handover;
mod health_view;
mod layout;
mod loss;
mod matching;
mod membership;
mod merge;
mod places;
mod preview;
mod sidelines;
mod slot_state;
mod splits;
mod succession;
#[cfg(test)]
pub(crate) mod tests;
mod vacancy;

pub use abandon::{NotAbandoned, Remains, abandon, drop_salvaged, stopped_supernode};
pub use acknowledged::Acknowledged;
pub use balance::{Move, Plan, plan};
pub use ending::{Ending, Fenced};
pub use formation::form;
pub use handover::{closing_position, finish_handovers, hand_over, may_close, may_hand_over, rescue_handover};
pub use health_view::{HealthView, Holding, Keepers};
pub(crate) use layout::FULL_ENOUGH;
pub use layout::Layout;
pub use loss::Losses;
pub use membership::{Refusal, admit, admit_all, drain, drain_if_there_is_room, forget, refresh};
pub use merge::merge;
pub use preview::preview;
pub use sidelines::{SIDELINED_FOR, Sideline, review_sidelines};
pub use slot_state::SlotState;
pub(crate) use succession::NEARLY_FULL;
pub use succession::{
    Cause, PlannedChange, drop_previous_owners, end_term, has_sound_peers, reinstate_previous_owners, successor,
};
