//! The simulator's command line: runs many seeds, or replays one with its log.

use std::{num::NonZero, ops::Range, process::ExitCode, time::Instant};

use clap::Parser;
use gridvault_sim::{Outcome, Theme, run_large, run_seeds, run_theme};
use tracing::level_filters::LevelFilter;

/// A run takes an eighth less time than with glibc's, and is the same run (journal 3570).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Puts simulated grids through random runs of faults, and checks that they keep their promises.
#[derive(Parser)]
struct Args {
    /// Run these seeds, from A up to but not including B
    #[arg(long, value_name = "A..B", value_parser = parse_seeds, default_value = "0..1000")]
    seeds: Range<u64>,
    /// Skip the seeds whose plans lack this theme. It is an error if that leaves none
    // Off by default, so that a run covers all themes. Set it to spend the time on the one that a change touches: 414
    // of 2,000 seeds had `nights` (journal 089).
    #[arg(long)]
    theme: Option<Theme>,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<NonZero<usize>>,
    /// Run only this seed
    #[arg(long, conflicts_with_all = ["seeds", "jobs"])]
    seed: Option<u64>,
    /// Print what happens in that seed: info, debug or trace
    // Off by default, since a log is long; turn it on to study a failed seed. Nothing was measured, and there is no
    // journal entry.
    #[arg(long, value_name = "LEVEL", requires = "seed", num_args = 0..=1, default_missing_value = "debug")]
    log: Option<LevelFilter>,
    /// Print how many seeds reached each race and each fault
    // Off by default, for short output; turn it on to see that a race is reached at all, as in journal 089. The gain
    // was not measured.
    #[arg(long)]
    marks: bool,
    /// Instead of a random run, take a grid of so many nodes through its life, and print the messages of each stage
    // Off by default, since it replaces the random run. Set it to count the messages of a large grid (journal 045). It
    // has no gain to measure.
    #[arg(long, requires = "seed", conflicts_with = "theme", value_parser = clap::value_parser!(u16).range(18..))]
    nodes: Option<u16>,
    /// Slots for each node of the grid of --nodes. A full grid of 240 nodes has about 200
    #[arg(long, requires = "nodes", default_value_t = 12)]
    slots_per_node: u32,
}

fn main() -> ExitCode {
    let (args, began) = (Args::parse(), Instant::now());
    let log = args.log.unwrap_or(LevelFilter::OFF);
    if let (Some(nodes), Some(seed)) = (args.nodes, args.seed) {
        let result = run_large(seed, nodes.into(), args.slots_per_node, log, &mut |stage| print!("{stage}"));
        println!("{} in {:.1?}", result.as_ref().err().map_or("passed", String::as_str), began.elapsed());
        return if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    }
    let (mut seeds, mut failed, mut virtual_seconds, mut marks) = (0, 0, 0, gridvault_sim::Marks::new());
    // Two builds give the same hash exactly if every message and every write came at the same time in both.
    let mut trace = 0;
    let tally = |outcome: Outcome| {
        trace ^= outcome.trace_hash;
        if let Err(reason) = outcome.result {
            println!("seed {} failed: {reason}", outcome.seed);
            failed += 1;
        }
        seeds += 1;
        virtual_seconds += outcome.virtual_time.as_secs();
        outcome.marks.into_keys().for_each(|mark| *marks.entry(mark).or_default() += 1);
    };
    let jobs = args.jobs.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    match args.seed {
        Some(seed) => run_theme(seed, args.theme, log).into_iter().for_each(tally),
        None => run_seeds(args.seeds, args.theme, jobs, tally),
    }
    if seeds == 0 && args.theme.is_some() {
        eprintln!("error: nothing was run, since no seed that was asked for has this theme; try a range of --seeds");
        return ExitCode::from(2);
    }
    if args.marks {
        marks.iter().for_each(|(mark, seeds)| println!("{seeds:>7}  {mark}"));
    }
    println!("trace {trace:016x}");
    println!("{failed} of {seeds} seeds failed; {virtual_seconds} virtual seconds in {:.1?}", began.elapsed());
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let bounds = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    bounds.ok_or_else(|| "write it like 0..10000".into())
}
