//! Takes a backup round the supernodes that are down.
//!
//! A block's home is its writer's choice (R2). So a block that would lie in such a supernode gets another home, where it
//! is queried and written like any other. Every client chooses the same, so shared data is still stored once.

use std::{ops::RangeInclusive, time::Duration};

use gridvault_block::{Address, Home};

use crate::{Client, Error, Options, Result, session::Session};

/// An odd step visits every home, and this one takes neighbouring homes far apart.
pub(crate) const HOME_STEP: u16 = 0x9e37;
/// If so many homes in a row are down, nearly the whole grid is, and the backup waits for it.
const MAX_STEPS: u16 = 64;
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(10);

impl Client {
    pub async fn for_optional_reads(&self) -> Result<OptionalReads> {
        let is_hasty = !Session::new(self).faults().await?.down.is_empty();
        let timeout = if is_hasty { self.options.timeout.min(OUTAGE_TIMEOUT) } else { self.options.timeout };
        Ok(OptionalReads { client: self.with_options(Options { timeout, ..self.options }), is_hasty })
    }
}

/// For reading an earlier version, which a backup can do without. While some supernode is down, such reads soon give up.
#[derive(Clone)]
pub struct OptionalReads {
    pub client: Client,
    is_hasty: bool,
}

impl OptionalReads {
    /// What lies in a supernode that is down counts as lost, so that the backup goes round it.
    pub fn judge(&self, error: Error) -> Error {
        match error {
            Error::TimedOut(cause) if self.is_hasty => Error::Broken(cause.to_string()),
            error => error,
        }
    }
}

/// The homes that were down when the backup began.
#[derive(Default)]
pub(crate) struct Detour(Vec<RangeInclusive<Home>>);

impl Detour {
    /// A backup never waits for a home that it avoids. So unless every block has a way round, it avoids none.
    pub fn round(down: Vec<RangeInclusive<Home>>) -> Self {
        if down.is_empty() || has_a_dead_end(&down) { Self::default() } else { Self(down) }
    }

    pub fn is_needed(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn avoids(&self, address: &Address) -> bool {
        self.0.iter().any(|down| down.contains(&address.home()))
    }

    /// Blocks that share a home still share one afterwards.
    pub fn around(&self, address: Address) -> Address {
        let first = u16::from_be_bytes(address.home().0);
        let mut others =
            (0..MAX_STEPS).map(|step| address.at(Home(first.wrapping_add(step.wrapping_mul(HOME_STEP)).to_be_bytes())));
        others.find(|other| !self.avoids(other)).unwrap_or(address)
    }
}

/// Whether [`MAX_STEPS`] steps from some home meet only homes that are `down`.
fn has_a_dead_end(down: &[RangeInclusive<Home>]) -> bool {
    const HOMES: usize = 1 << u16::BITS;
    let index = |home: &Home| usize::from(u16::from_be_bytes(home.0));
    let mut is_down = vec![false; HOMES];
    down.iter().flat_map(|homes| index(homes.start())..=index(homes.end())).for_each(|home| is_down[home] = true);
    let mut in_a_row = 0;
    (0..HOMES + usize::from(MAX_STEPS)).any(|step| {
        in_a_row = if is_down[step * usize::from(HOME_STEP) % HOMES] { in_a_row + 1 } else { 0 };
        in_a_row == MAX_STEPS
    })
}
