//! Who backs up how much.

use crate::{Recipe, dice::Dice};

/// The keys that small backups go to, in doublings: 1,023 of them, of which the busiest gets a tenth of all backups.
const SMALL_KEY_DOUBLINGS: u64 = 10;
/// Small backups are from 2 KiB to 512 KiB.
const SMALLEST_BYTES: u64 = 2 << 10;
const SMALL_DOUBLINGS: u64 = 8;

/// The first night of `count` clients that have `total_bytes` between them, the largest first.
///
/// Sizes fall with rank to the power of 3/4. Among 12,000 clients that makes the largest 300 times the mean, as in the
/// job that the grid is designed for. They do not depend on the seed, so that any two runs are comparable.
pub fn clients(seed: u64, count: u64, total_bytes: u64, with_image: bool) -> Vec<Recipe> {
    // Square roots are exact on every machine, which powers are not.
    let weight = |client: u64| ((client + 1) as f64).sqrt().sqrt().powi(3).recip();
    let total_weight: f64 = (0..count).map(weight).sum();
    let recipe = |client| Recipe {
        seed,
        client,
        night: 0,
        bytes: (total_bytes as f64 * (weight(client) / total_weight)) as u64,
        image: with_image && client % 10 != 9,
    };
    (0..count).map(recipe).collect()
}

/// The key and the content of the small backup with this number.
pub fn small(seed: u64, number: u64) -> (u64, Recipe) {
    let mut dice = Dice::new(!seed).fork(number);
    let bytes = dice.of_any_scale(SMALLEST_BYTES, SMALL_DOUBLINGS);
    (dice.of_any_scale(1, SMALL_KEY_DOUBLINGS), Recipe { seed, client: number, night: 0, bytes, image: false })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twelve_thousand_clients_are_as_uneven_as_in_the_design() {
        let clients = clients(1, 12_000, 400_000_000_000_000, true);
        assert_eq!(clients[0].bytes / 1_000_000_000_000, 10);
        assert_eq!(clients.iter().map(|client| client.bytes).sum::<u64>().div_ceil(1_000_000), 400_000_000);
    }
}
