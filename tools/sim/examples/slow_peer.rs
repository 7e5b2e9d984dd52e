//! What one ailing node does to the time that backups take, on virtual time, and how many new terms it causes.
//!
//! 16 nodes take 10 small backups a second for a minute. The last four rows call for no new term at all.

use std::time::Duration;

use gridvault_sim::{DiskFault, ProcessFault, Shape, SimGrid};

const SEEDS: u64 = 3;
const TICKS: usize = 600;
const TICK: Duration = Duration::from_millis(100);

/// Called before each backup, with its number.
type Trouble = fn(&SimGrid, usize);

fn once(tick: usize, strike: impl FnOnce()) {
    if tick == 20 {
        strike();
    }
}

fn cut_off(grid: &SimGrid, from: Vec<String>) {
    grid.cut(&grid.peers()[..1], &from);
}

fn congested(grid: &SimGrid, tick: usize, milliseconds: u64, freeze: bool) {
    once(tick, || grid.congest(milliseconds));
    if freeze && tick == 200 {
        grid.strike(&grid.peers()[..1], ProcessFault::Freeze);
    }
}

const TROUBLES: [(&str, Trouble); 14] = [
    ("nothing", |_, _| ()),
    ("killed", |grid, tick| once(tick, || grid.strike(&grid.peers()[..1], ProcessFault::Kill))),
    ("frozen", |grid, tick| once(tick, || grid.strike(&grid.peers()[..1], ProcessFault::Freeze))),
    ("cut off", |grid, tick| once(tick, || cut_off(grid, [grid.nodes(), grid.coordinators()].concat()))),
    ("cut off from nodes alone", |grid, tick| once(tick, || cut_off(grid, grid.nodes()))),
    ("frozen, messages 0.2 s", |grid, tick| congested(grid, tick, 200, true)),
    ("frozen, messages 0.5 s", |grid, tick| congested(grid, tick, 500, true)),
    ("a disk stalls", |grid, tick| once(tick, || grid.inject_disk_fault(&grid.peers()[..1], DiskFault::Stalled))),
    ("a disk takes up to 1 s", |grid, tick| once(tick, || grid.inject_disk_fault(&grid.peers()[..1], DiskFault::Slow))),
    ("a disk takes up to 0.3 s", |grid, tick| {
        once(tick, || grid.inject_disk_fault(&grid.peers()[..1], DiskFault::Sluggish(300)))
    }),
    ("a disk takes up to 30 ms", |grid, tick| {
        once(tick, || grid.inject_disk_fault(&grid.peers()[..1], DiskFault::Sluggish(30)))
    }),
    ("all take up to 0.3 s", |grid, tick| {
        once(tick, || grid.inject_disk_fault(&grid.nodes(), DiskFault::Sluggish(300)))
    }),
    ("messages take up to 0.5 s", |grid, tick| congested(grid, tick, 500, false)),
    ("hiccups of 0.75 s", |grid, tick| match tick % 30 {
        0 => grid.inject_disk_fault(&grid.nodes()[tick / 30 % 16..][..1], DiskFault::Stalled),
        7 => grid.calm(),
        _ => {}
    }),
];

fn run(seed: u64, trouble: Trouble) -> (Vec<Duration>, u64) {
    let mut shape = Shape::default();
    shape.settings.slots_per_node = 3;
    (shape.settings.container_bytes, shape.settings.checkpoint_after_bytes) = (1 << 20, 1 << 20);
    let grid = SimGrid::new(seed, shape);
    let terms = || grid.map().supernodes.values().map(|supernode| supernode.term.0).sum::<u64>();
    let before = terms();
    let begin = |tick| {
        trouble(&grid, tick);
        let backup = grid.begin_timed_back_up(&format!("backup{tick}"));
        grid.wait(TICK);
        backup
    };
    let backups: Vec<_> = (0..TICKS).map(begin).collect();
    (backups.into_iter().map(|backup| grid.finish(backup)).collect(), terms() - before)
}

fn main() {
    println!("{:26}{:>10}{:>10}{:>10}{:>10}", "", "median ms", "p99 ms", "most ms", "terms");
    std::thread::scope(|scope| {
        let start = |trouble| (0..SEEDS).map(|seed| scope.spawn(move || run(seed, trouble))).collect::<Vec<_>>();
        for (name, runs) in TROUBLES.map(|(name, trouble)| (name, start(trouble))) {
            let (times, terms): (Vec<_>, Vec<_>) = runs.into_iter().map(|run| run.join().expect("it runs")).unzip();
            let mut times = times.concat();
            times.sort();
            let [median, p99, most] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100].as_millis());
            println!("{name:26}{median:>10}{p99:>10}{most:>10}{:>10}", terms.iter().sum::<u64>());
        }
    });
}
