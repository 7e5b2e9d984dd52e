//! Tests of `splice`, which concatenates stored streams.

use std::ops::Range;

use gridvault_api::{Retention, Root};
use gridvault_client::Client;

use super::{Grid, ledger, noise, put};

async fn splice(client: &Client, stretches: Vec<(Root, Range<u64>)>) -> Root {
    let receipt = client.splice(&ledger(), stretches).await.unwrap();
    let retain = Retention::of(receipt);
    client.change(&ledger(), retain).await.unwrap().unwrap()
}

async fn splice_parts(client: &Client, data: &[u8], part_bytes: usize) -> Root {
    let mut parts = Vec::new();
    for part in data.chunks(part_bytes) {
        parts.push((put(client, part).await.unwrap().root, 0..u64::MAX));
    }
    splice(client, parts).await
}

#[tokio::test(start_paused = true)]
async fn parts_that_were_cut_apart_join_into_the_tree_of_one_put() {
    let client = Grid::default().client();
    for (seed, last_bytes) in [1, 100, 300, 1000, 29_999, 30_000].into_iter().enumerate() {
        let data = [noise(&seed.to_string(), 59_500), vec![0; 2000], noise("rest", 58_500 + last_bytes)].concat();
        let joined = splice_parts(&client, &data, 30_000).await;
        assert_eq!(joined.address, put(&client, &data).await.unwrap().root.address, "{last_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_seams_are_written_again() {
    let (grid, data) = (Grid::default(), noise("long", 3_000_000));
    let client = grid.client();
    let whole = put(&client, &data).await.unwrap().root;
    grid.state().written.clear();
    let halves = vec![(whole.clone(), 0..1_234_567), (whole.clone(), 1_234_567..u64::MAX)];
    assert_eq!(splice(&client, halves).await.address, whole.address);
    assert!(grid.state().written.is_empty());
    splice(&client, vec![(whole, 777..2_999_000)]).await;
    assert!(grid.state().written.len() < 100);
}

#[tokio::test(start_paused = true)]
async fn any_stretches_of_any_data_come_back_right() {
    let client = Grid::default().client();
    for data in [noise("any", 40_000), vec![7; 40_000], noise("period", 300).repeat(130)] {
        let root = put(&client, &data).await.unwrap().root;
        for dice in noise("dice", 1200).as_chunks::<12>().0 {
            let range = |&[high, low, scale, length]: &[u8; 4]| {
                let start = usize::from(u16::from_be_bytes([high, low])) % data.len();
                start..data.len().min(start + (usize::from(length) << (scale % 9)))
            };
            let ranges: Vec<_> = dice.as_chunks().0.iter().map(range).collect();
            let stretches = ranges.iter().map(|range| (root.clone(), range.start as u64..range.end as u64));
            let expected: Vec<u8> = ranges.iter().flat_map(|range| data[range.clone()].to_vec()).collect();
            let joined = splice(&client, stretches.collect()).await;
            assert!(client.get_bytes(&joined).await.unwrap() == expected, "{ranges:?}");
        }
        let joined = splice_parts(&client, &data, 16_001).await;
        assert!(client.get_bytes(&joined).await.unwrap() == data);
    }
}
