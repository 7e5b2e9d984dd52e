//! The steps: the earlier nights, and the one that is measured.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use gridvault_sim::Check;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    args::Event,
    backup::{Pace, back_up, compare_some},
    events,
    grid::Grid,
    report::{self, Summary},
    saved,
    sources::{Source, turns_in_a_night},
};

pub async fn prepare(grid: &Arc<Grid>) -> Check {
    grid.start().await;
    let write = |source: &Source| {
        let (grid, number) = (grid.clone(), source.number);
        let versions = if source.is_busy { grid.args.shape.versions } else { 2 };
        tokio::spawn(async move {
            for _ in 0..versions {
                back_up(&grid, &grid.sources[number], None).await;
            }
        })
    };
    let written = stream::iter(grid.existing_sources()).map(write).buffer_unordered(grid.args.shape.disks());
    if written.any(async |it| it.is_err()).await || grid.tally.lock().take().failed > 0 {
        return Err("an earlier backup has failed".into());
    }
    grid.settle().await;
    // The disks do not keep the journal's bytes.
    while grid.disks.lock().iter().any(|it| it.state.lock().has_a_journal()) {
        sleep(Duration::from_millis(100)).await;
    }
    report::print_tops(grid);
    saved::save(grid).map_err(|error| format!("cannot write {}: {error}", grid.args.file.display()))
}

async fn restart_on_hard_disks(grid: &Arc<Grid>) -> Check {
    let file = grid.args.file.display();
    saved::load(grid).map_err(|error| format!("{file} is no grid that was prepared with these options: {error}"))?;
    grid.disks.lock().iter().for_each(|disk| disk.state.lock().fill(grid.args.full));
    grid.world.skip_to(grid.world.wall_clock_ms() + 600_000);
    grid.start().await;
    println!("settled on hard disks after {:.0?}, with {} supernodes", grid.world.now(), grid.map().supernodes.len());
    grid.counts.take();
    Ok(())
}

pub async fn run(grid: &Arc<Grid>) -> Check<Summary> {
    restart_on_hard_disks(grid).await?;
    let (start, args) = (Instant::now(), &grid.args);
    let end = start + Duration::from_secs(args.seconds.next_multiple_of(report::ROW.as_secs()));
    let turns = turns_in_a_night(&grid.sources, args.rate * 1e6 * args.shape.disks() as f64);
    for source in grid.existing_sources() {
        let (grid, number) = (grid.clone(), source.number);
        tokio::spawn(async move {
            match &grid.sources[number] {
                busy if busy.is_busy => back_up_again_and_again(&grid, busy, start, end, busy.period(turns)).await,
                small => back_up_once(&grid, small, start, end).await,
            }
        });
    }
    events::begin(grid, start);
    let summary = report::watch(grid, start, end).await;
    report::watch_settling(grid, summary.seen.taken).await;
    println!("{} backups are restored and compared", compare_some(grid, args.restores).await?);
    Ok(summary)
}

async fn back_up_again_and_again(grid: &Arc<Grid>, source: &Source, start: Instant, end: Instant, period: Duration) {
    let at = |event| grid.args.time_of(event).map_or(end, |after| start + after);
    let (surge, mut due) = (at(Event::Surge)..at(Event::Calm), start);
    while due.max(Instant::now()) < end {
        sleep_until(due).await;
        let is_surging = surge.contains(&Instant::now());
        back_up(grid, source, Some(if is_surging { Pace::at_once() } else { Pace { start: due, period } })).await;
        due = if is_surging { Instant::now() } else { due + period };
    }
}

async fn back_up_once(grid: &Arc<Grid>, source: &Source, start: Instant, end: Instant) {
    let pace = match grid.args.time_of(Event::Crowd).filter(|after| *after <= source.start()) {
        Some(after) => Pace { start: start + after, period: Duration::ZERO },
        None => Pace { start: start + source.start(), period: Duration::from_secs_f64(grid.args.small_lasts) },
    };
    if pace.start < end {
        sleep_until(pace.start).await;
        back_up(grid, source, Some(pace)).await;
    }
}

/// Prints what `count` small backups cost, each with the grid to itself.
pub async fn run_alone(grid: &Arc<Grid>, count: usize) -> Check {
    restart_on_hard_disks(grid).await?;
    let period = Duration::from_secs_f64(grid.args.small_lasts);
    for source in grid.existing_sources().filter(|it| !it.is_busy).take(count) {
        back_up(grid, source, Some(Pace { start: Instant::now(), period })).await;
        sleep(Duration::from_secs(2)).await;
    }
    let seen = grid.tally.lock().take();
    println!("ALL: commit {:.2}, {:.2} s; {} failed", seen.commit(50), seen.commit(99), seen.failed);
    grid.counts.take().print(seen.backups.len(), seen.taken);
    println!("{} backups are restored and compared", compare_some(grid, grid.args.restores).await?);
    Ok(())
}
