//! Disk formats 5 to 11: their layouts, and the rules by which their logs are replayed. Nothing here may change what it
//! does, since one peer may read a version from an old log and another from an old checkpoint (R3).
//!
//! Those logs hold root *requests*. [`rules`] decides each as its own release did, and carries that out by today's
//! effects. A leader whose state has come from anything old writes a checkpoint at once, which trims it off the disks
//! (see [`State::converts_through`]). Like any other, that checkpoint holds only acknowledged batches, and replaces
//! nothing before it is durable on all 12 peers. So a node can be killed at any moment, and an old disk can return later.

mod eleven;
mod jobs;
mod rules;
mod ten;
#[cfg(test)]
mod tests;
mod untyped;

pub use self::{eleven::Record11, ten::Record10, untyped::UntypedRecord};
pub(crate) use self::{eleven::Root11, jobs::recall_jobs, ten::Root10, untyped::UntypedRoot};
use crate::state::{Outcome, State};

#[derive(Clone, Copy, PartialEq)]
enum Format {
    /// Formats 5 to 9.
    Untyped,
    Ten,
    Eleven,
}

/// A record that holds a root request.
pub(crate) trait OldRecord {
    fn replay(&self, state: &mut State) -> Outcome;
}

impl OldRecord for Record11 {
    fn replay(&self, state: &mut State) -> Outcome {
        rules::replay(state, self, Format::Eleven)
    }
}

impl OldRecord for Record10 {
    fn replay(&self, state: &mut State) -> Outcome {
        rules::replay(state, &self.clone().into(), Format::Ten)
    }
}

impl OldRecord for UntypedRecord {
    fn replay(&self, state: &mut State) -> Outcome {
        rules::replay(state, &self.clone().into(), Format::Untyped)
    }
}
