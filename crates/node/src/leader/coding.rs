//! Checks a write's blocks against their addresses, and erasure codes them into one buffer.

use std::sync::Arc;

use futures::future::join_all;
use gridvault_api::Parity;
use gridvault_block::{BadBlock, Compressed};
use gridvault_platform::Host;
use gridvault_protocol::{erasure::Rows, map::Map};
use gridvault_wire::leader::{BlockData, BlockWrite};

/// A large write is verified in this many jobs.
const JOBS_PER_WRITE: usize = 8;

/// The blocks of a write, each with whether it is a hit.
pub struct Coding {
    map: Arc<Map>,
    blocks: Vec<(BlockWrite, bool)>,
    rows: Rows,
}

impl Coding {
    pub fn new(map: &Arc<Map>, uploads: &[BlockWrite], hits: &[bool]) -> Self {
        let blocks = Vec::from_iter(uploads.iter().cloned().zip(hits.iter().copied()));
        Self { map: map.clone(), rows: Rows::for_blocks(blocks.iter().filter_map(|it| to_code(map, it))), blocks }
    }

    /// Checks every block, even a duplicate (R2). Codes those that are no hits, and have not been coded before.
    pub fn run(self) -> Result<Rows, BadBlock> {
        let Self { ref map, blocks, mut rows } = self;
        for block @ (upload, _) in &blocks {
            upload.verify(map)?;
            to_code(map, block).inspect(|(compressed, parity)| rows.add(compressed, *parity));
        }
        Ok(rows)
    }

    /// The same in several bulk jobs. A job that goes ahead of those still waits for the running ones.
    pub async fn run_in_bulk(self, host: &dyn Host) -> Result<Rows, BadBlock> {
        let Self { map, blocks, mut rows } = self;
        let jobs = blocks.chunks(blocks.len().div_ceil(JOBS_PER_WRITE).max(1)).map(|blocks| {
            let rows = rows.part_for(blocks.iter().filter_map(|it| to_code(&map, it)));
            let part = Self { map: map.clone(), blocks: blocks.to_vec(), rows };
            host.compute_bulk(move || part.run())
        });
        let mut all = Rows::default();
        for part in join_all(jobs).await {
            all.append(part?);
        }
        Ok(all)
    }
}

fn to_code<'a>(map: &Map, (upload, is_hit): &'a (BlockWrite, bool)) -> Option<(&'a Compressed, Parity)> {
    match &upload.data {
        BlockData::Unverified(compressed) if !is_hit => Some((compressed, upload.parity(map))),
        _ => None,
    }
}
