//! Reading deltas, from honest writers and from hostile ones.

use bytes::Bytes;
use gridvault_api::{Root, StoredBlock};
use gridvault_block::{Address, Child, Compressed, Salt, Subtree};
use gridvault_client::{Client, Error, Options, Progress};
use gridvault_seal::{Copied, Packer};

use crate::{Grid, ledger, noise, secrets::sealing};

/// A stored leaf, and its content.
type Leaf = (Child, Bytes);

struct Writer {
    grid: Grid,
    client: Client,
    packer: Packer,
}

impl Writer {
    fn both() -> [Self; 2] {
        [None, Some(sealing(1))].map(|sealing| {
            let grid = Grid::default();
            let client = grid.client().with_sealing(sealing);
            Self { packer: Packer { salt: Salt::default(), secret: client.secret().cloned() }, grid, client }
        })
    }

    fn store(&self, compressed: Compressed, children: Vec<Child>) -> Child {
        let address = Address::of_decoded(compressed.codec, Salt::default(), &children, &compressed.bytes);
        let subtree = Subtree::of_block(&compressed, &children).unwrap();
        self.grid.state().blocks.insert(address, (StoredBlock { children, compressed }, subtree));
        Child { address, subtree }
    }

    fn whole(&self, seed: &str, bytes: usize) -> Leaf {
        let content = Bytes::from(noise(seed, bytes));
        let compressed = match self.packer.secret {
            Some(_) => Compressed::packed(self.packer.whole(self.packer.name(&content).hash(), &content)),
            None => Compressed::raw(content.clone()),
        };
        (self.store(compressed, Vec::new()), content)
    }

    /// Ten new bytes, and then so many of each base.
    fn delta(&self, bases: &[Leaf], bytes: u32) -> Leaf {
        let parts = bases.iter().map(|(_, content)| [b"ten bytes.", &content[..bytes as usize]].concat());
        let (content, children) = (parts.collect::<Vec<_>>().concat(), Vec::from_iter(bases.iter().map(|it| it.0)));
        let copies =
            Vec::from_iter((0..bases.len() as u32).map(|base| Copied { literals: 10, base, offset: 0, bytes }));
        let data = self.packer.delta(self.packer.name(&content).hash(), &content, &children, &copies).unwrap();
        (self.store(Compressed::packed(data), children), content.into())
    }

    fn root(&self, leaves: &[Leaf]) -> Root {
        let top = match leaves {
            [(only, _)] => *only,
            _ => self.store(Compressed::raw(Bytes::new()), leaves.iter().map(|leaf| leaf.0).collect()),
        };
        let mut root = Root { address: top.address, bytes: top.subtree.bytes, ..Root::blank(ledger()) };
        self.client.secret().inspect(|secret| secret.seal(&mut root, 0));
        root
    }
}

#[tokio::test(start_paused = true)]
async fn every_range_of_a_tree_that_is_eight_deltas_deep_is_right() {
    for writer in Writer::both() {
        let chain = |number: usize| {
            let first = writer.whole(&number.to_string(), 2000);
            (0..number % 9)
                .fold(first, |base, link| writer.delta(&[base, writer.whole(&format!("{number} {link}"), 4000)], 900))
        };
        let leaves = Vec::from_iter((0..40).map(chain));
        for leaves in [&leaves[..], &leaves[8..9]] {
            let (root, data) = (writer.root(leaves), Vec::from_iter(leaves.iter().flat_map(|leaf| leaf.1.clone())));
            for start in (0..data.len()).step_by(7777) {
                let range = start as u64..root.bytes.min(2 * start as u64 + 5000);
                let expected = &data[start..range.end as usize];
                assert!(writer.client.get(&root, range.clone()).read_to_end().await.unwrap() == expected);
                assert!(writer.client.get_in_memory(&root, range).await.unwrap() == expected);
            }
            let all = writer.client.subtrees_for_ranges(&root, std::slice::from_ref(&(0..root.bytes))).await.unwrap();
            assert!(all.iter().map(|part| part.child).eq(leaves.iter().map(|leaf| leaf.0)));
            writer.client.verify(&root, &Progress::default()).await.unwrap();
        }
        let first = writer.whole("8", 2000).0;
        writer.grid.state().blocks.remove(&first.address);
        let broken = writer.grid.client().verify_as_far_as_possible(&writer.root(&leaves), &Progress::default()).await;
        assert!(matches!(broken, Err(Error::Broken(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_delta_that_needs_too_much_is_refused_before_that_is_read() {
    for writer in Writer::both() {
        let wide = |name: usize| {
            writer.delta(&Vec::from_iter((0..16).map(|it| writer.whole(&format!("{name} {it}"), 99))), 50)
        };
        let many_blocks = writer.delta(&Vec::from_iter((0..16).map(wide)), 500);
        let many_bytes = writer.delta(&[writer.whole("large", 900_000)], 20);
        for (hostile, most_reads) in [(many_blocks, 17), (many_bytes, 1)] {
            writer.grid.state().read.clear();
            let outcome = writer.client.get_bytes(&writer.root(&[hostile])).await;
            assert!(matches!(outcome, Err(Error::Broken(why)) if why.contains("needs more")));
            assert_eq!(std::collections::BTreeSet::from_iter(&writer.grid.state().read).len(), most_reads);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn sparse_deltas_are_read_ahead_and_their_bases_in_the_order_of_the_stream() {
    for writer in Writer::both() {
        let wholes = Vec::from_iter((0..200).map(|number| writer.whole(&number.to_string(), 1000)));
        let mut leaves = wholes.clone();
        for leaf in leaves.iter_mut().step_by(10) {
            *leaf = (0..3).fold(leaf.clone(), |base, _| writer.delta(&[base], 990));
        }
        let (root, data) = (writer.root(&leaves), Vec::from_iter(leaves.iter().flat_map(|leaf| leaf.1.clone())));
        // A batch has 25 leaves.
        let client = writer.client.with_options(Options { window_bytes: 75_000, ..writer.client.options() });
        assert!(client.get_bytes(&root).await.unwrap() == data);
        let read = std::mem::take(&mut writer.grid.state().read);
        assert_eq!(read.len(), 1 + 60 + 200);
        for batch in wholes.chunks(25) {
            let place = |(whole, _): &Leaf| read[61..].iter().position(|it| *it == whole.address).unwrap();
            assert!(batch.iter().map(place).is_sorted());
        }

        // A lost delta costs none of the batches before its own.
        writer.grid.state().blocks.remove(&leaves[190].0.address);
        let (mut download, mut delivered) = (client.get(&root, 0..root.bytes), Vec::new());
        let error = loop {
            match download.next().await {
                Ok(bytes) => delivered.extend(bytes.unwrap()),
                Err(error) => break error,
            }
        };
        assert!(matches!(error, Error::Broken(_)) && delivered == data[..175_000]);
    }
}

#[tokio::test(start_paused = true)]
async fn no_delta_is_read_twice_or_outside_the_range_wherever_batches_end() {
    for writer in Writer::both() {
        let chain = |number: usize| {
            (0..number % 3).fold(writer.whole(&number.to_string(), 1000), |base, _| writer.delta(&[base], 990))
        };
        let leaves = Vec::from_iter((0..300).map(chain));
        let (root, data) = (writer.root(&leaves), Vec::from_iter(leaves.iter().flat_map(|leaf| leaf.1.clone())));
        for window_bytes in [3000, 21_000, 50_000, 200_000] {
            let client = writer.client.with_options(Options { window_bytes, ..writer.client.options() });
            assert!(client.get(&root, 30_500..269_500).read_to_end().await.unwrap() == data[30_500..269_500]);
            assert_eq!(std::mem::take(&mut writer.grid.state().read).len(), 1 + 2 * 240);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn deltas_with_many_large_bases_are_still_fetched_together_and_each_block_once() {
    for writer in Writer::both() {
        let leaf = |number: usize| {
            let bases = Vec::from_iter((0..10).map(|base| writer.whole(&format!("{number} {base}"), 2000)));
            writer.delta(&[writer.delta(&bases, 90)], 990)
        };
        let leaves = Vec::from_iter((0..100).map(leaf));
        let (root, data) = (writer.root(&leaves), Vec::from_iter(leaves.iter().flat_map(|leaf| leaf.1.clone())));
        let client = writer.client.with_options(Options { window_bytes: 75_000, ..writer.client.options() });
        assert!(client.get_bytes(&root).await.unwrap() == data);
        assert_eq!(writer.grid.state().read.len(), 1 + 100 * 12);
        // This grid's replies have five blocks.
        assert!(writer.grid.state().calls.iter().filter(|call| **call == "read").count() <= 245);
        assert!(client.get_in_memory(&root, 0..root.bytes).await.unwrap() == data);
    }
}
