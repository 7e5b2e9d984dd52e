//! How the map changes: the coordinator's decisions.
//!
//! Each is a function of the map and of an [`Outlook`], which is what the nodes last said. Nothing here knows the
//! time: where patience is called for, the coordinator says whether it has run out.

mod balance;
mod ending;
mod formation;
mod handover;
mod layout;
mod loss;
mod membership;
mod merge;
mod outlook;
mod preview;
mod succession;
#[cfg(test)]
mod tests;

pub use balance::{Move, Plan, plan};
pub use ending::{Ending, Fenced};
pub use formation::form;
pub use handover::{closing_position, finish_handovers, hand_over, may_hand_over, rescue_handover};
pub use layout::Layout;
pub use loss::Losses;
pub use membership::{Refusal, admit, drain, forget, refresh};
pub use merge::merge;
pub use outlook::Outlook;
pub use preview::preview;
pub(crate) use succession::ROOMY;
pub use succession::{Cause, Wish, drop_formers, end_term, reinstate_formers, successor};
