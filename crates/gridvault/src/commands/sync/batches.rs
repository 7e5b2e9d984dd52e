//! Sends lists to a grid in commands that are small enough.

use gridvault_api::{AdminCommand, SiteCommand};
use gridvault_client::{Client, Result};
use serde::Serialize;

/// Half of what a gateway takes as one command.
const MAX_BYTES: usize = 64 << 10;

/// Parts `items`, in their order, into runs of at most `most`.
pub fn of<T: Serialize>(mut items: &[T], most: usize) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let sums = items.iter().take(most).scan(0, |sum, item| {
            *sum += 1 + serde_json::to_vec(item).map_or(MAX_BYTES, |text| text.len());
            Some(*sum)
        });
        let count = sums.take_while(|sum| *sum <= MAX_BYTES).count().max(1);
        items.split_off(..count)
    })
}

/// Sends one command after another, and stops at the first that fails.
pub async fn send<T: Serialize + Clone>(
    target: &Client,
    items: &[T],
    most: usize,
    command: impl Fn(Vec<T>) -> SiteCommand,
) -> Result<()> {
    for some in of(items, most) {
        target.execute(AdminCommand::Sites(command(some.to_vec()))).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_item_goes_once_and_in_order_in_a_command_that_fits() {
        let items = Vec::from_iter((0..900).map(|number| "x".repeat(number * number % 3000)));
        for most in [1, 7, 1000] {
            let batches = Vec::from_iter(of(&items, most));
            assert_eq!(batches.concat(), items);
            assert!(
                batches.iter().all(|it| it.len() <= most && serde_json::to_vec(it).unwrap().len() <= MAX_BYTES + 1)
            );
        }
        assert_eq!(of::<u8>(&[], 9).count(), 0);
    }
}
