//! The command line.

use std::{path::PathBuf, str::FromStr, time::Duration};

use clap::{Parser, ValueEnum};
use tracing::level_filters::LevelFilter;

/// The night on hard disks, simulated. By default it has its full size: 1,008 disks and 50,000 clients.
#[derive(Parser)]
pub struct Args {
    pub step: Step,
    /// The prepared grid. It holds the homes that the preparing build chose
    pub file: PathBuf,
    /// The seed of all chance but the data's
    #[arg(long, default_value_t = 1)]
    pub dice: u64,
    /// Print the processes' logs
    #[arg(long, default_value_t = LevelFilter::OFF)]
    pub log: LevelFilter,
    #[command(flatten, next_help_heading = "The grid, which must be the same in both steps")]
    pub shape: Shape,
    /// How long the night runs. It is rounded up to a multiple of ten
    #[arg(long, default_value_t = 40, help_heading = "The night")]
    pub seconds: u64,
    /// The offer, in MB/s a disk
    #[arg(long, default_value_t = 59.0, help_heading = "The night")]
    pub rate: f64,
    /// How many seconds a small backup lasts. In `night-apart` it is 60
    #[arg(long, default_value_t = 15.0, help_heading = "The night")]
    pub small_lasts: f64,
    /// What happens at which second, such as gc@10,kill@20. Also: freeze, starve, grow, crowd, surge, calm
    #[arg(long, value_delimiter = ',', help_heading = "The night")]
    pub events: Vec<Timed>,
    /// The share of the time in which a node waits for its cores, in spells of 20 to 200 ms. Every tenth has thrice that
    #[arg(long, default_value_t = 0.0, help_heading = "The night")]
    pub stolen: f64,
    /// Each disk is so many percent full of data that the night never touches
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..100), help_heading = "The night")]
    pub full: u64,
    /// Afterwards, wait up to so many seconds for the grid to settle, and count the work that it has put off
    #[arg(long, default_value_t = 0, help_heading = "The night")]
    pub settle: u64,
    /// Afterwards, restore and compare the last backups of so many clients
    #[arg(long, default_value_t = 20, help_heading = "The night")]
    pub restores: usize,
    /// Instead of a night, count what so many small backups cost, one at a time on an idle grid
    #[arg(long, help_heading = "The night")]
    pub alone: Option<usize>,
}

impl Args {
    pub fn time_of(&self, event: Event) -> Option<Duration> {
        self.events.iter().find(|it| it.event == event).map(|it| Duration::from_secs(it.second))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Step {
    Prepare,
    Night,
}

#[derive(clap::Args)]
pub struct Shape {
    #[arg(long, default_value_t = 84)]
    pub nodes: usize,
    #[arg(long, default_value_t = 12)]
    pub disks_per_node: usize,
    /// The children of a pointer block. With fewer than 64, a leaf stands for several real ones
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u64).range(2..=64))]
    pub fan_out: u64,
    /// The data's seed
    #[arg(long, default_value_t = 8403)]
    pub seed: u64,
    /// Only the small clients that begin within so many seconds exist
    #[arg(long, default_value_t = 60)]
    pub horizon: u64,
    /// Earlier versions of a busy client
    #[arg(long, default_value_t = 6)]
    pub versions: u32,
    /// The size of the largest clients, in MiB. The others' go with it
    #[arg(long, default_value_t = 2048)]
    pub largest: u64,
    /// No client has the shared system image
    #[arg(long)]
    pub no_image: bool,
    /// No client seals, so twice as many share the image
    #[arg(long)]
    pub all_plain: bool,
    /// Small clients come so many times as often
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub more_small: u16,
    /// So many times as many busy clients share the offer. Each waits for its last backup, so two a disk cannot overload a grid
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    pub more_busy: u16,
}

impl Shape {
    pub fn disks(&self) -> usize {
        self.nodes * self.disks_per_node
    }
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Event {
    /// A collection begins.
    Gc,
    /// Two nodes starve from now on.
    Starve,
    Kill,
    Freeze,
    /// A sixth more nodes join.
    Grow,
    /// All small clients that have not begun do so at once, as fast as they can read.
    Crowd,
    /// The backups that busy clients begin from now on go as fast as they can read.
    Surge,
    /// They take up their usual pace again.
    Calm,
}

#[derive(Clone, Copy)]
pub struct Timed {
    pub event: Event,
    pub second: u64,
}

impl FromStr for Timed {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (event, second) = text.split_once('@').ok_or("an event is written like kill@20")?;
        let second = second.parse().map_err(|_| format!("{second} is no number of seconds"))?;
        Ok(Self { event: Event::from_str(event, false)?, second })
    }
}
