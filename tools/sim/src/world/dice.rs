//! The seeded random number generator.

use std::{ops::RangeInclusive, time::Duration};

use parking_lot::Mutex;
use rand::{
    Rng, RngExt, SeedableRng,
    distr::uniform::{SampleRange, SampleUniform},
    rngs::Xoshiro256PlusPlus,
    seq::SliceRandom,
};

/// The only source of chance in a run.
pub struct Dice(Mutex<Xoshiro256PlusPlus>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed)))
    }

    pub fn any(&self) -> u64 {
        self.0.lock().next_u64()
    }

    pub fn within<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.lock().random_range(range)
    }

    pub fn chance(&self, probability: f64) -> bool {
        probability > 0.0 && self.0.lock().random_bool(probability)
    }

    /// Each order of magnitude is as likely as any other. The range must not start at zero.
    pub fn scale(&self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let magnitude = self.within(low.ilog2()..=high.ilog2());
        self.within(low.max(1 << magnitude)..=high.min((2 << magnitude) - 1))
    }

    /// See [`Self::scale`].
    pub fn millis(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_millis(self.scale(range))
    }

    pub fn pick<T>(&self, items: impl IntoIterator<Item = T>) -> Option<T> {
        let mut items: Vec<T> = items.into_iter().collect();
        (!items.is_empty()).then(|| items.swap_remove(self.within(0..items.len())))
    }

    /// Up to `count` of the items, in any order.
    pub fn several<T>(&self, count: usize, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items: Vec<T> = items.into_iter().collect();
        items.shuffle(&mut *self.0.lock());
        items.truncate(count);
        items
    }

    pub fn bytes(&self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.0.lock().fill_bytes(&mut bytes);
        bytes
    }
}
