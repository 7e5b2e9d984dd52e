//! Some hundreds of seeds. `gridvault-sim` runs as many as you like.

use gridvault_sim::{Marks, growth_steps, run_seed, run_seeds};
use tracing::level_filters::LevelFilter;

/// A run that never came near these would prove nothing about them.
const RACES: &[&str] = &[
    "a hit in the condemning epoch",
    "a revived subtree",
    "a spared block",
    "a rerun round",
    "a kill during a rewrite",
    "a split that meets a verdict",
    "a retried root",
    "an unconfirmed batch",
    "a healed block",
    "a hedged read",
    "a checkpoint that keeps older runs",
    "a checkpoint fetched after joining",
    "a run shared with a child",
    "a round that agrees with mark and sweep",
    "a split of an unfinished child",
    "a rescued handover",
    "regrouped containers",
    "a torn slab that had bypassed the journal",
    "a general stall",
    "a trimmed log",
    "a log that is trimmed in several pieces",
    "a write that spans frames of the journal",
    "a write that is held back for a checkpoint",
    "a root request that is refused: Conflict",
    "a root request that is refused: Denied",
    "a token revoked during a backup",
    "an attack with a stale receipt",
    "wide pointer blocks",
    "a spilled page",
    "a pull in several parts",
];

#[test]
fn the_promises_hold_through_storms_that_reach_the_races() {
    let (mut failures, mut reached) = (Vec::new(), Marks::new());
    run_seeds(0..900, None, std::thread::available_parallelism().map_or(1, usize::from), |outcome| {
        failures.extend(outcome.verdict.err().map(|reason| (outcome.seed, reason)));
        reached.extend(outcome.marks);
    });
    assert!(failures.is_empty(), "replay with `gridvault-sim --seed N --log`: {failures:#?}");
    let ambushes = growth_steps().into_iter().map(|step| format!("ambush: {step:?}"));
    let races = RACES.iter().map(|race| race.to_string()).chain(ambushes);
    let missed: Vec<_> = races.filter(|race| !reached.contains_key(race)).collect();
    assert!(missed.is_empty(), "no seed reached {missed:?}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..8 {
        // Another thread has other hash keys, and has not run the seeds before.
        let elsewhere = std::thread::spawn(move || run_seed(seed, LevelFilter::OFF));
        assert_eq!(run_seed(seed, LevelFilter::OFF), elsewhere.join().unwrap());
    }
}
