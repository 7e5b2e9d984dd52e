//! A supernode's state without its blocks, which is all that a lookup needs. A peer can read that much from its disk
//! when there is no leader to ask (R7).

use super::{Roots, State, Tokens};
use crate::{
    manifest::{Manifest, Record},
    map::Position,
    prefix::Prefix,
};

/// Of the index, only the epoch is kept up to date. Nothing else in it has a bearing on roots or tokens.
#[derive(Clone, Default)]
pub struct RootState(State);

impl From<State> for RootState {
    fn from(state: State) -> Self {
        Self(state)
    }
}

impl RootState {
    pub fn position(&self) -> Position {
        self.0.position
    }

    pub fn roots(&self) -> &Roots {
        &self.0.roots
    }

    pub fn tokens(&self) -> &Tokens {
        &self.0.tokens
    }

    /// Applies the next batch of the chain.
    pub fn apply(&mut self, manifest: &Manifest) {
        self.0.position = manifest.link.position;
        for record in &manifest.records {
            match record {
                Record::Block { .. }
                | Record::Touch { .. }
                | Record::CloseContainer
                | Record::Lost(_)
                | Record::PresumedLost { .. }
                | Record::Whole(_)
                | Record::Healed { .. }
                | Record::Moved(_)
                | Record::Rewrite { .. } => {}
                _ => drop(self.0.apply_record(record, None)),
            }
        }
    }

    /// The share of a child of a split, which may have no batch of its own yet.
    pub fn narrowed(mut self, prefix: Prefix) -> Self {
        self.0.begin_term(prefix, None);
        self
    }
}
