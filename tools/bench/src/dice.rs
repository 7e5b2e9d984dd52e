//! The randomness behind every stream. It is written out here, not taken from a crate, because the streams are a
//! format: the same seed must give the same bytes in every version.

/// SplitMix64.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Dice(u64);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(seed)
    }

    /// Independent dice for the part that is called `label`.
    pub fn fork(mut self, label: u64) -> Self {
        Self(Self(self.roll() ^ label).roll())
    }

    pub fn roll(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    /// Zero if `limit` is.
    pub fn below(&mut self, limit: u64) -> u64 {
        ((u128::from(self.roll()) * u128::from(limit)) >> 64) as u64
    }

    /// A number from `least` up to `least << doublings`, as likely to fall in one doubling as in any other.
    pub fn of_any_scale(&mut self, least: u64, doublings: u64) -> u64 {
        let scale = least << self.below(doublings);
        scale + self.below(scale)
    }
}
