//! The night's figures: a row for each ten seconds, a line for all of them, and what each backup and each GB have cost.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use gridvault_api::Grant;
use gridvault_block::Home;
use gridvault_protocol::map::{Map, Supernode};
use tokio::time::{Instant, sleep_until};

use crate::{
    backup::{Phases, Seen, percentile},
    counts::Sums,
    disk::Load,
    grid::Grid,
};

pub const ROW: Duration = Duration::from_secs(10);
const HEAD: &str = "from s | MB/s a disk | commit: typical, 1% | stall | arms %: mean, 90%, most | most jobs | terms ended | \
                    called slow | wait for a roll call, ms | commits unproven % | supernodes, those with data to move | the busiest arm";

#[derive(Default)]
pub struct Summary {
    pub seen: Seen,
    pub sums: Sums,
    pub terms_ended: u64,
}

/// Prints the figures as the night goes on, until its `end`.
pub async fn watch(grid: &Grid, start: Instant, end: Instant) -> Summary {
    let (mut all, mut map, marks, mut from) = (Summary::default(), grid.map(), grid.world.marks(), start);
    let rate =
        |seen: &Seen, time: Duration| seen.taken as f64 / 1e6 / time.as_secs_f64() / grid.args.shape.disks() as f64;
    let walks = || grid.world.marks().get("a tree that is walked").copied().unwrap_or(0);
    take_loads(grid);
    println!("{HEAD}");
    while from < end {
        let walks_before = walks();
        sleep_until(from + ROW).await;
        let (seen, sums, loads) = (grid.tally.lock().take(), grid.counts.take(), take_loads(grid));
        let before = std::mem::replace(&mut map, grid.map());
        let ended = terms_ended(&before, &map);
        let arm = |percentile: usize| percent(busy(&loads[(loads.len() - 1) * percentile / 100].1)).min(100);
        let (label, busiest) = &loads[loads.len() - 1];
        let chief = busiest.spent.iter().max_by_key(|it| it.1);
        println!(
            "{:>3} | {:>4.0} | {:>5.2}, {:>5.2} | {:>5.1} | {:>3}, {:>3}, {:>3} | {:>5} | {ended:>4} | {:>3} | {:>5} | {:>3} | {}, {} | {label} {}",
            (from - start).as_secs(),
            rate(&seen, ROW),
            seen.commit(50),
            seen.commit(99),
            seen.stall.as_secs_f64(),
            percent(loads.iter().map(|it| busy(&it.1)).sum::<u64>() / loads.len() as u64),
            arm(90),
            arm(100),
            loads.iter().map(|it| it.1.most_jobs).max().unwrap_or(0),
            map.sidelined.len(),
            sums.of(("call ms:", "TakeRoll")) / sums.of(("call:", "TakeRoll")).max(1),
            (100 * (walks() - walks_before) / (seen.backups.len() as u64).max(1)).min(100),
            map.supernodes.len(),
            map.supernodes.values().filter(|it| it.slots.iter().any(|slot| !slot.previous_owners.is_empty())).count(),
            chief.map_or(String::new(), |((what, request), us)| format!("{}% {what} {request}", percent(*us))),
        );
        all.seen.merge(seen);
        all.sums.merge(sums);
        all.terms_ended += ended;
        from += ROW;
    }
    println!(
        "ALL: {:.1} MB/s a disk; commit {:.2}, {:.2} s; stall {:.1} s; {} terms ended; {} called slow; {:.1} arm s a GB; {} failed; epoch {}",
        rate(&all.seen, end - start),
        all.seen.commit(50),
        all.seen.commit(99),
        all.seen.stall.as_secs_f64(),
        all.terms_ended,
        map.sidelined.len(),
        all.sums.arm_seconds() * 1e9 / all.seen.taken as f64,
        all.seen.failed,
        map.collection.epoch,
    );
    print_phases(&all.seen);
    all.sums.print(all.seen.backups.len(), all.seen.taken);
    print_tops(grid);
    for (mark, count) in grid.world.marks() {
        if let count @ 1.. = count - marks.get(&mark).unwrap_or(&0) {
            println!("mark {count:>9}  {mark}");
        }
    }
    all
}

fn print_phases(seen: &Seen) {
    println!("clients | backups | s for half, 90%, 99% and all: begun late | reading | commit");
    for class in BTreeSet::from_iter(seen.backups.iter().map(|it| it.0)) {
        let own = || seen.backups.iter().filter(|it| it.0 == class).map(|it| it.1);
        let spread = |phase: fn(Phases) -> Duration| {
            [50, 90, 99, 100].map(|percent| format!("{:>5.2}", percentile(own().map(phase), percent))).join(" ")
        };
        let [late, reading, commit] = [spread(|it| it.late), spread(|it| it.reading), spread(|it| it.commit)];
        println!("{class:<19} | {:>6} | {late} | {reading} | {commit}", own().count());
    }
}

/// Prints what is left to do every ten seconds, until nothing is or `--settle` has passed.
pub async fn watch_settling(grid: &Grid, night_bytes: u64) {
    let (began, mut work) = (Instant::now(), Sums::default());
    for second in 0..grid.args.settle {
        sleep_until(began + Duration::from_secs(second + 1)).await;
        let status = grid.client(&Grant::founder()).status().await;
        let (is_settled, left) = (status.as_ref().is_ok_and(|it| it.settled), status.map(|it| it.planned));
        if is_settled || (second + 1) % ROW.as_secs() == 0 {
            work.merge(grid.counts.take());
            let (after, cost) = (began.elapsed().as_secs(), work.arm_seconds() * 1e9 / night_bytes as f64);
            let (state, epoch) =
                (if is_settled { "settled".into() } else { format!("{left:?}") }, grid.map().collection.epoch);
            println!("{after} s after the night: {cost:.1} more arm s a GB; epoch {epoch}; {state}");
        }
        if is_settled {
            return;
        }
    }
}

/// Each disk's label and its load since the last time, the busiest last.
fn take_loads(grid: &Grid) -> Vec<(String, Load)> {
    let disks = grid.disks.lock();
    let mut loads =
        Vec::from_iter(disks.iter().map(|it| (it.label.clone(), std::mem::take(&mut it.state.lock().load))));
    loads.sort_by_key(|it| busy(&it.1));
    loads
}

fn busy(load: &Load) -> u64 {
    load.spent.values().sum()
}

/// Of a row's time.
fn percent(microseconds: u64) -> u64 {
    100 * microseconds / ROW.as_micros() as u64
}

/// A split counts as one term for each half.
fn terms_ended(before: &Map, now: &Map) -> u64 {
    let ended =
        |it: &Supernode| before.supernodes.get(&it.prefix).map_or(1, |was| (it.term.0 - was.term.0) % 1_000_000_000);
    now.supernodes.values().map(ended).sum()
}

pub fn print_tops(grid: &Grid) {
    let mut tops = Vec::from_iter(std::mem::take(&mut grid.tally.lock().tops));
    let all: u32 = tops.iter().map(|it| it.1).sum();
    tops.sort_by_key(|it| Reverse(it.1));
    let share = |(home, count): &(Home, u32)| {
        format!("{:04x} {:.1}%", u16::from_be_bytes(home.0), 100.0 * f64::from(*count) / f64::from(all))
    };
    println!("commonest homes of {all} tops: {}", Vec::from_iter(tops.iter().take(5).map(share)).join(", "));
}
