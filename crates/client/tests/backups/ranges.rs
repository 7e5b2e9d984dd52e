//! Many ranges of a version at once: their bytes, and their leaves.

use std::ops::Range;

use gridvault_client::{Chunking, Error, Options, PutOptions};

use crate::{Grid, ledger, noise, secrets::sealing};

/// Sorted. Some are empty, touch, share a leaf, or lie beyond `bytes`.
fn random_ranges(seed: usize, bytes: u64) -> Vec<Range<u64>> {
    let (dice, mut end) = (noise(&seed.to_string(), 600), 0);
    let length = |die: u8| [0, 1, 50, 300, 9000][usize::from(die) % 5] * u64::from(die % 3 + 1);
    let range = |dice: &[u8]| {
        let start = end + length(dice[0]);
        end = start + length(dice[1]);
        start..end
    };
    dice.chunks(2).map(range).take_while(|range| range.start < bytes + 20_000).collect()
}

#[tokio::test(start_paused = true)]
async fn random_ranges_give_their_bytes_and_leaves_that_know_their_content() {
    for sealing in [None, Some(sealing(1))] {
        let grid = Grid::default();
        let options = Options { chunking: Chunking::new(1024, 4), window_bytes: 90_000, ..Options::default() };
        let client = grid
            .client()
            .with_options(options)
            .with_sealing(sealing)
            .with_own_token(Some(gridvault_api::Root::blank(ledger()).token));
        let cache = std::sync::Arc::new(gridvault_client::MemoryCache::default());
        let mut data = [noise("head", 200_000), vec![0; 100_000], noise("tail", 100_000)].concat();
        for night in 0..4 {
            (night * 100..200_000).step_by(3001).for_each(|place| data[place] ^= 1);
            let data = if night == 3 { &data[..100] } else { &data[..] };
            let options = PutOptions { cache: Some(cache.clone()), ..PutOptions::default() };
            let root = client.put_bytes(&ledger(), data.to_vec(), options).await.unwrap().root;
            assert_eq!(root.facts.has_deltas, (1..3).contains(&night));
            let of =
                |range: &Range<u64>| &data[data.len().min(range.start as usize)..data.len().min(range.end as usize)];
            for ranges in (0..8).map(|seed| random_ranges(seed, root.bytes)) {
                let got = client.open(&root).get_ranges(ranges.clone()).read_to_end().await.unwrap();
                assert!(got == Vec::from_iter(ranges.iter().map(of)).concat());

                let (mut leaves, mut covered) = (client.open(&root).leaves(ranges.clone()), 0);
                while let Some(leaves) = leaves.next().await.unwrap() {
                    for leaf in leaves {
                        let (Range { start, end }, content) = (leaf.part.range(), of(&leaf.part.range()));
                        assert!(leaf.holds(content) && !leaf.holds(&[&[!content[0]], &content[1..]].concat()));
                        let is_hole = content.len().is_multiple_of(4096) && content.iter().all(|byte| *byte == 0);
                        assert_eq!(leaf.is_zeros(), is_hole);
                        let within: u64 =
                            ranges.iter().map(|it| it.end.min(end).saturating_sub(it.start.max(start))).sum();
                        assert!(within > 0);
                        covered += within;
                    }
                }
                assert_eq!(covered, got.len() as u64);
            }
            let rounds = Vec::from_iter((0..5).map(|seed| random_ranges(seed, root.bytes * (seed as u64 % 3) / 2)));
            let got = client.open(&root).get_rounds(rounds.clone()).read_to_end().await.unwrap();
            assert!(got == Vec::from_iter(rounds.iter().flatten().map(of)).concat());
            let unsorted = client.open(&root).get_ranges(vec![50..60, 0..10]).read_to_end().await;
            assert!(matches!(unsorted, Err(Error::Refused(_))));
        }
    }
}
