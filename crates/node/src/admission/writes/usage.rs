//! How much each token has written through a node lately.
//!
//! A lone client visits each node only now and then, so an equal share of each moment would leave it far below an equal
//! share of the grid. It has to go first when it comes.

use std::collections::BTreeMap;

use gridvault_api::Serial;

/// Tokens with less than `1 / N` of the horizon are forgotten, which bounds their number.
const SMALLEST_PART: usize = 1024;

#[derive(Default)]
pub struct Usage {
    by_token: BTreeMap<Option<Serial>, usize>,
    total: usize,
}

impl Usage {
    /// Whenever the total passes `horizon`, all usage is halved.
    pub fn add(&mut self, token: Option<Serial>, cost: usize, horizon: usize) {
        *self.by_token.entry(token).or_default() += cost;
        self.total += cost;
        if self.total > horizon {
            self.by_token.values_mut().for_each(|used| *used /= 2);
            self.by_token.retain(|_, used| *used > horizon / SMALLEST_PART);
            self.total = self.by_token.values().sum();
        }
    }

    /// Whether the token has used less than the mean. A token that has the node to itself is not light.
    pub fn is_light(&self, token: Option<Serial>) -> bool {
        self.is_under(token, 4)
    }

    /// Whether the token has used less than so many `quarters` of the mean.
    pub fn is_under(&self, token: Option<Serial>, quarters: usize) -> bool {
        self.by_token.get(&token).is_none_or(|used| 4 * used * self.by_token.len() < quarters * self.total)
    }
}
