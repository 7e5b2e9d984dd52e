//! Compares data with parts of a stored stream, by hash where that is possible.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use gridvault_api::Root;

use crate::{Client, Part, Result, session::Session, subtrees::leaves_in};

const MAX_LEAVES: usize = 1 << 16;
const LEAVES_AT_ONCE: usize = 64;

impl Client {
    /// For each piece, whether the version has these bytes at this offset. The pieces must be in order, not empty, not
    /// overlap, and span no more than some hundred MiB. Only leaves that they do not give whole are fetched.
    pub async fn holds(&self, root: &Root, pieces: &[(u64, Bytes)]) -> Result<Vec<bool>> {
        let range = |(offset, data): &(u64, Bytes)| *offset..offset + data.len() as u64;
        let Some((first, last)) = pieces.first().zip(pieces.last()) else { return Ok(Vec::new()) };
        let leaves = leaves_in(&Session::new(self), root, first.0..range(last).end, MAX_LEAVES).await?;
        let differing = async |leaf: &Part| -> Result<Vec<usize>> {
            let Range { start, end } = leaf.range();
            let indexes = pieces.partition_point(|it| range(it).end <= start)..pieces.partition_point(|it| it.0 < end);
            // A piece's share of the leaf, and where in the leaf that begins.
            let share = |index: usize| {
                let (offset, data) = &pieces[index];
                let within = start.saturating_sub(*offset) as usize..data.len().min((end - offset) as usize);
                (&data[within], offset.saturating_sub(start) as usize)
            };
            let content = Vec::from_iter(indexes.clone().map(|index| share(index).0)).concat();
            let is_whole = content.len() as u64 == end - start;
            if indexes.is_empty() || is_whole && self.sealer(root.salt).remake(leaf.child, content.into()).is_some() {
                return Ok(Vec::new());
            }
            let stored = self.get_in_memory(root, start..end).await?;
            Ok(indexes.filter(|&index| !stored[share(index).1..].starts_with(share(index).0)).collect())
        };
        let mut holds = Vec::from_iter(pieces.iter().map(|piece| range(piece).end <= root.bytes));
        for leaves in leaves.chunks(LEAVES_AT_ONCE) {
            try_join_all(leaves.iter().map(&differing)).await?.concat().into_iter().for_each(|it| holds[it] = false);
        }
        Ok(holds)
    }
}
