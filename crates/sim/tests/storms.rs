//! Some hundreds of seeds. `gridvault-sim` runs as many as you like.

use std::ops::Range;

use gridvault_sim::{GROWTH_SEEDS, Marks, STRAIN_SEEDS, growth_steps, run_seed, run_seeds};
use tracing::level_filters::LevelFilter;

/// A run that never came near these would prove nothing about them.
const RACES: [&str; 13] = [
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
];

fn weather<'a>(seeds: Range<u64>, races: impl IntoIterator<Item = &'a str>) {
    let (mut failures, mut reached) = (Vec::new(), Marks::new());
    run_seeds(seeds, std::thread::available_parallelism().map_or(1, usize::from), |outcome| {
        failures.extend(outcome.verdict.err().map(|reason| (outcome.seed, reason)));
        reached.extend(outcome.marks);
    });
    assert!(failures.is_empty(), "replay with `gridvault-sim --seed N --log`: {failures:#?}");
    let missed: Vec<_> = races.into_iter().filter(|race| !reached.contains_key(*race)).collect();
    assert!(missed.is_empty(), "no seed reached {missed:?}");
}

#[test]
fn the_promises_hold_through_storms_that_reach_the_races() {
    weather(0..600, RACES.into_iter().chain(["a round that agrees with mark and sweep"]));
}

#[test]
fn the_promises_hold_through_crashes_at_each_step_of_growth() {
    let ambushes: Vec<_> = growth_steps().iter().map(|step| format!("ambush: {step:?}")).collect();
    let races = ["a split of an unfinished child", "a split that meets a verdict", "a rescued handover"];
    weather(GROWTH_SEEDS..GROWTH_SEEDS + 100, ambushes.iter().map(String::as_str).chain(races));
}

#[test]
fn the_promises_hold_through_regrouping_torn_slabs_and_general_stalls() {
    let races = ["regrouped containers", "a torn slab that had bypassed the journal", "a general stall"];
    weather(STRAIN_SEEDS..STRAIN_SEEDS + 120, races);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..8 {
        // Another thread has other hash keys, and has not run the seeds before.
        let elsewhere = std::thread::spawn(move || run_seed(seed, LevelFilter::OFF));
        assert_eq!(run_seed(seed, LevelFilter::OFF), elsewhere.join().unwrap());
    }
}
