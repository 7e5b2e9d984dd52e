//! The end of a put that heals a version. It writes no root, so it succeeds only if that version holds its data.

use bytes::{Buf, Bytes};
use gridvault_api::Root;
use gridvault_block::Receipt;

use super::invalid;
use crate::{Client, Result};

/// Fails unless `root` is whole, and has the same data as the tree that has just been `stored`.
pub(super) async fn check(client: &Client, root: &Root, stored: &Receipt) -> Result<()> {
    // The same data may give another tree, whose blocks have other homes.
    let other = Root { address: stored.address, bytes: stored.subtree.bytes, ..root.clone() };
    if root.address == other.address || (root.bytes == other.bytes && have_same_data(client, root, &other).await?) {
        return Ok(());
    }
    Err(invalid(format!(
        "this is not the very data of version {}, so it has healed only the blocks that they share; `gridvault verify` \
         says whether that was enough. No version is added: for a new one, leave --base-version out",
        root.version
    )))
}

async fn have_same_data(client: &Client, root: &Root, other: &Root) -> Result<bool> {
    let (mut first, mut second) = (client.get(root, 0..root.bytes), client.get(other, 0..other.bytes));
    let mut ahead = Bytes::new();
    while let Some(mut piece) = first.next().await? {
        while !piece.is_empty() {
            if ahead.is_empty() {
                let Some(more) = second.next().await? else { return Ok(false) };
                ahead = more;
            }
            let shared = piece.split_to(piece.len().min(ahead.len()));
            if !ahead.starts_with(&shared) {
                return Ok(false);
            }
            ahead.advance(shared.len());
        }
    }
    Ok(true)
}
