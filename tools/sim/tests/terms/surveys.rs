//! How often a supernode with many containers is surveyed, while its scheduled scrub is under way.

use std::time::Duration;

use gridvault_api::AdminCommand;
use gridvault_block::Compressed;
use gridvault_sim::{Shape, SimGrid};
use gridvault_wire::peer::{Fill, TakeInventory};

use super::leaf;

fn is_surveyed_within(grid: &SimGrid, seconds: u64) -> bool {
    let before = grid.bytes_replied::<TakeInventory>();
    grid.wait(Duration::from_secs(seconds));
    grid.bytes_replied::<TakeInventory>() > before
}

#[test]
fn many_containers_are_listed_seldom_and_yet_soon_after_news() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    (shape.settings.container_bytes, shape.settings.checkpoint_after_bytes) = (1 << 10, 1 << 20);
    shape.settings.scrub_every = Duration::from_secs(60);
    let grid = SimGrid::new(7, shape);
    let gateway = &grid.peers()[0];
    grid.carry_out(AdminCommand::SetBudget { bytes_per_second: 5000 });
    for _ in 0..1000 {
        let data = grid.data(1100);
        grid.finish(grid.begin_write_at(gateway, vec![leaf(&data, Compressed::raw(data.clone()))])).unwrap();
    }
    grid.wait(Duration::from_secs(60));

    let surveys = (0..40).filter(|_| is_surveyed_within(&grid, 1)).count();
    assert!((1..=6).contains(&surveys), "there were {surveys} surveys");

    let scrubbed = grid.bytes_replied::<Fill>();
    assert!((0..20).any(|_| is_surveyed_within(&grid, 1)) && !is_surveyed_within(&grid, 2));
    assert!(grid.bytes_replied::<Fill>() > scrubbed, "no scrub is under way");
    grid.call(gateway, async |gateway| gateway.execute_with_ticket(AdminCommand::Scrub).await).unwrap();
    assert!(is_surveyed_within(&grid, 3));
}
