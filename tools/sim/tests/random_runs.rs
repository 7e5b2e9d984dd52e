//! Some hundreds of seeds. `gridvault-sim` runs as many as you like.

use std::{collections::BTreeSet, fs, path::Path};

use gridvault_sim::{Marks, Theme, growth_steps, run_seed, run_seeds};
use tracing::level_filters::LevelFilter;

/// The random runs must reach these themselves, whether or not a scenario does.
const RACES: &[&str] = &[
    "a hit in the condemning epoch",
    "a revived subtree",
    "a spared block",
    "a rerun round",
    "a kill during a rewrite",
    "a split that meets a round result",
    "a retried root",
    "a refusal that there is no room to remember",
    "an unconfirmed batch",
    "a healed block",
    "a hedged read",
    "a checkpoint that keeps older runs",
    "a checkpoint fetched after joining",
    "a run shared with a child",
    "a round that agrees with mark and sweep",
    "a split of an unfinished child",
    "a rescued handover",
    "fault: harm that the margin allows",
    "a torn direct write that had bypassed the journal",
    "a general stall",
    "a trim that leaves a long log",
    "a write that spans frames of the journal",
    "a write that is held back for a checkpoint",
    "a root request that is refused: Conflict",
    "a root request that is refused: Denied",
    "a token revoked during a backup",
    "an attack with a stale receipt",
    "a tree built on derived receipts",
    "a backup on a base: one key, Exact",
    "a backup on a base: one key, Grouped",
    "a backup on a base: dated keys, Exact",
    "a backup on a base: dated keys, Grouped",
    "a backup that is offered its unfinished root",
    "a base that is deleted during a backup",
    "a base that is held through garbage collection during a backup",
    "a base that is split during a backup",
    "a base that is under suspicion of a loss during a backup",
    "a base that is lost during a backup",
    "a backup of old data that is acknowledged during an outage",
    "a backup that is acknowledged while four drives have failed",
    "a backup that is acknowledged after reads have failed",
    "a backup that is lost with the end of a container",
    "fault: a disk that was replaced returns to a loss",
    "fault: six disks of a supernode are destroyed",
    "wide pointer blocks",
    "a spilled page",
    "a pull in several parts",
];

/// The text of each Rust file under a folder.
fn sources(path: &Path) -> Vec<String> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| sources(&entry.unwrap().path())).collect(),
        Err(_) if path.extension().is_some_and(|it| it == "rs") => vec![fs::read_to_string(path).unwrap()],
        Err(_) => Vec::new(),
    }
}

/// What follows each call of `function` in `text`, from its first argument on.
fn calls<'a>(text: &'a str, function: &'a str) -> impl Iterator<Item = &'a str> {
    let is_whole_name = |at: usize| !text[..at].ends_with(|before: char| before.is_alphanumeric() || before == '_');
    let calls = text.match_indices(function).filter(move |(at, _)| is_whole_name(*at) && !text[..*at].ends_with("fn "));
    calls.filter_map(|(at, _)| text[at + function.len()..].strip_prefix('(')).map(str::trim_start)
}

/// The string with which `code` begins: a literal, or a constant that `file` defines.
fn string<'a>(code: &'a str, file: &'a str) -> Option<&'a str> {
    let constant = || file.split_once(&format!("const {}: &str = ", code.split_once(')')?.0)).map(|(_, value)| value);
    let literal = code.strip_prefix('"').or_else(|| constant()?.strip_prefix('"'))?;
    literal.split_once('"').map(|(text, _)| text)
}

/// Every mark in the code that ships, but for those that a scenario asserts that it has reached.
fn marks_without_a_scenario() -> BTreeSet<String> {
    let own = Path::new(env!("CARGO_MANIFEST_DIR"));
    let others = fs::read_dir(own.join("../../crates")).unwrap().map(|entry| entry.unwrap().path());
    let mut marks = BTreeSet::new();
    for file in others.flat_map(|other| sources(&other.join("src"))) {
        // A method of that name is something else.
        let file = file.replace(".mark(", ".other(");
        let name = |code| string(code, &file).unwrap_or_else(|| panic!("a mark must be a constant: {code:.60}"));
        marks.extend(calls(&file, "mark").map(|code| name(code).to_owned()));
    }
    assert!(marks.contains("a retried root"), "the marks are no longer found in the source");
    for file in sources(&own.join("tests")) {
        for told in calls(&file, "assert_reached").filter_map(|code| string(code, &file)) {
            marks.remove(told);
        }
    }
    marks
}

#[test]
fn the_promises_hold_through_random_runs_that_reach_the_races() {
    let (mut failures, mut reached) = (Vec::new(), Marks::new());
    run_seeds(0..1000, None, std::thread::available_parallelism().map_or(1, usize::from), |outcome| {
        failures.extend(outcome.result.err().map(|reason| (outcome.seed, reason)));
        reached.extend(outcome.marks);
    });
    assert!(failures.is_empty(), "replay with `gridvault-sim --seed N --log`: {failures:#?}");
    let ambushes = growth_steps().into_iter().map(|step| format!("ambush: {step:?}"));
    let races = RACES.iter().map(|race| race.to_string()).chain(ambushes).chain(marks_without_a_scenario());
    let missed: Vec<_> = races.filter(|race| !reached.contains_key(race)).collect();
    assert!(missed.is_empty(), "no seed reached {missed:?}; a mark that is too rare for them needs a scenario");
}

#[test]
fn r5_rescues_that_race_agree_on_where_a_term_starts() {
    run_seeds(0..12, Some(Theme::Handovers), 4, |outcome| {
        assert_eq!(outcome.result, Ok(()), "replay with `gridvault-sim --theme handovers --seed {}`", outcome.seed);
        assert!(outcome.marks.contains_key("a rescued handover"), "seed {} has rescued nothing", outcome.seed);
    });
}

#[test]
fn r12_a_few_servers_keep_their_margin_through_pauses_and_restarts_in_turn() {
    run_seeds(0..24, Some(Theme::Servers), 4, |outcome| {
        assert_eq!(outcome.result, Ok(()), "replay with `gridvault-sim --theme servers --seed {}`", outcome.seed);
    });
}

#[test]
fn r20_all_comes_back_that_bad_pages_had_only_hidden() {
    run_seeds(0..12, Some(Theme::BadPages), 4, |outcome| {
        assert_eq!(outcome.result, Ok(()), "replay with `gridvault-sim --theme bad-pages --seed {}`", outcome.seed);
    });
}

#[test]
fn r26_the_promises_hold_while_two_releases_are_mixed_and_an_upgrade_is_finished() {
    let mut reached = Marks::new();
    run_seeds(0..40, Some(Theme::Upgrades), 4, |outcome| {
        assert_eq!(outcome.result, Ok(()), "replay with `gridvault-sim --theme upgrades --seed {}`", outcome.seed);
        reached.extend(outcome.marks);
    });
    assert!(reached.contains_key("an upgrade that is finished among faults"));
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..8 {
        // Another thread has other hash keys, and has not run the seeds before.
        let elsewhere = std::thread::spawn(move || run_seed(seed, LevelFilter::OFF));
        assert_eq!(run_seed(seed, LevelFilter::OFF), elsewhere.join().unwrap());
    }
}
