//! A random run in which a grid of very slow machines is healthy, and not settled after five minutes. See journal 953.
//! Any change to the grid's messages acts like a new seed, so if this passes, that alone does not show that the issue is gone.

use gridvault_sim::run_seed;
use tracing::level_filters::LevelFilter;

#[test]
#[ignore = "a known issue"]
fn a_grid_of_slow_machines_settles_after_many_splits() {
    assert_eq!(run_seed(94_000_175, LevelFilter::OFF).result, Ok(()));
}
