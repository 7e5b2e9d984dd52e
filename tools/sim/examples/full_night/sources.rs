//! The clients, their sizes and their times, as in `scripts/bench/measuring/apart/layout.py`.

use std::time::Duration;

use gridvault_api::{Key, Root};
use gridvault_bench::Recipe;
use gridvault_client::MemoryCache;
use parking_lot::Mutex;

use crate::args::Shape;

/// Its multiples are evenly spread, modulo 1.
const GOLDEN: f64 = 0.618034;
const NIGHT_SECONDS: f64 = 240.0;
const DISKS_OF_A_CROWD: f64 = 48.0;

pub struct Source {
    pub number: usize,
    /// In its crowd, by size.
    pub rank: usize,
    pub size: u64,
    /// A busy client backs up again and again, and any other once.
    pub is_busy: bool,
    pub cache: MemoryCache,
    /// That of its next backup.
    pub night: Mutex<u32>,
    /// Its last backup that this run has had acknowledged, with its night.
    pub stored: Mutex<Option<(Root, u32)>>,
}

/// Those beyond the horizon too, since they have their part of the offer.
pub fn all(shape: &Shape) -> Vec<Source> {
    let (busy, clients) = (2 * shape.disks(), (50 * shape.disks()).min(50_000));
    let crowds = ((shape.disks() as f64 / DISKS_OF_A_CROWD).round() as usize).max(1);
    let but_more_busy = busy + usize::from(shape.more_small) * (clients - busy);
    let source = |number: usize| {
        let like = match number {
            _ if number < clients => number,
            _ if number < but_more_busy => busy + number % (clients - busy),
            _ => number % busy,
        };
        let (rank, (cache, night, stored)) = (like / crowds, Default::default());
        let size = ((shape.largest << 20) as f64 / (rank as f64 + 1.0).powf(0.75)) as u64;
        Source { number, rank, size, is_busy: like < busy, cache, night, stored }
    };
    (0..but_more_busy + usize::from(shape.more_busy - 1) * busy).map(source).collect()
}

/// How often a busy client of mean weight backs up in a whole night, for the grid to be offered so many bytes a second.
pub fn turns_in_a_night(sources: &[Source], bytes_per_second: f64) -> f64 {
    let once: u64 = sources.iter().filter(|it| !it.is_busy).map(|it| it.size).sum();
    let busy: f64 = sources.iter().filter(|it| it.is_busy).map(|it| it.size as f64 * it.weight()).sum();
    (bytes_per_second * NIGHT_SECONDS - once as f64) / busy
}

impl Source {
    /// It keeps the busy clients out of step.
    fn weight(&self) -> f64 {
        0.75 + 0.5 * (self.number as f64 * GOLDEN % 1.0)
    }

    /// The time for one backup of a busy client.
    pub fn period(&self, turns_in_a_night: f64) -> Duration {
        Duration::from_secs_f64(NIGHT_SECONDS / (self.weight() * turns_in_a_night).round().max(1.0))
    }

    /// When a small client begins.
    pub fn start(&self) -> Duration {
        Duration::from_secs_f64(self.number as f64 * GOLDEN % 1.0 * NIGHT_SECONDS * 0.75)
    }

    pub fn class(&self) -> &'static str {
        match self.rank {
            _ if !self.is_busy => "small",
            0 => "busy, rank 0",
            1..4 => "busy, ranks 1 to 3",
            4..16 => "busy, ranks 4 to 15",
            _ => "busy, the others",
        }
    }

    pub fn exists(&self, shape: &Shape) -> bool {
        self.is_busy || self.start() < Duration::from_secs(shape.horizon)
    }

    pub fn seals(&self, shape: &Shape) -> bool {
        self.rank % 2 == 1 && !shape.all_plain
    }

    pub fn key(&self) -> Key {
        format!("night/client-{}/data", self.number).parse().expect("it is a plain path")
    }

    pub fn recipe(&self, shape: &Shape, night: u32) -> Recipe {
        let image = self.rank % 10 != 9 && !shape.no_image;
        Recipe { seed: shape.seed, client: self.number as u64, night, bytes: self.size, image }
    }
}
