//! How the map changes: the coordinator's decisions.
//!
//! Each is a function of the map and of an [`HealthView`], which is what the nodes last said. Nothing here knows the
//! time: where timeout is called for, the coordinator says whether it has run out.

mod balance;
mod ending;
mod formation;
mod handover;
mod health_view;
mod layout;
mod loss;
mod membership;
mod merge;
mod preview;
mod succession;
#[cfg(test)]
mod tests;

pub use balance::{Move, Plan, plan};
pub use ending::{Ending, Fenced};
pub use formation::form;
pub use handover::{closing_position, finish_handovers, hand_over, may_hand_over, rescue_handover};
pub use health_view::HealthView;
pub use layout::Layout;
pub use loss::Losses;
pub use membership::{Refusal, admit, drain, forget, refresh};
pub use merge::merge;
pub use preview::preview;
pub(crate) use succession::ROOMY;
pub use succession::{Cause, PlannedChange, drop_previous_owners, end_term, reinstate_previous_owners, successor};
