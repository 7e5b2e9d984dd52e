//! Ends a put that only heals, and adds no version. It compares the version with the tree that has just been stored.
//!
//! No data can heal a delta that has lost a base. The new tree is then kept as the version's [spare](Root::spare_key).

use bytes::{Buf, Bytes};
use gridvault_api::{Completeness, Facts, Retention, Root};
use gridvault_block::Receipt;

use crate::{
    Download, Error, Result,
    error::invalid,
    put::{options::Backup, send::Sent},
};

/// Fails unless `root` is whole, and has the same data as the `tree`.
pub(crate) async fn check_healed(backup: Backup<'_>, root: &Root, tree: &Sent<'_>) -> Result<()> {
    // The trees are compared by reading them, so a top that is a leaf must be written first.
    tree.receipt().await?;
    let (client, top) = (&backup.session.client, &tree.top);
    // The same data may give another tree, whose blocks have other homes.
    let other = Root { address: top.child.address, bytes: top.child.subtree.bytes, ..root.clone() };
    let differs = invalid(format!(
        "this is not the very data of version {}, so it has healed only the blocks that they share; `gridvault verify` \
         says whether that was enough. No version is added: for a new one, leave --base-version out",
        root.version
    ));
    if root.address == other.address || root.bytes != other.bytes {
        return (root.address == other.address).then_some(()).ok_or(differs);
    }
    let stored = || client.open(root).strict().over(&other).get(0..other.bytes);
    match have_same_data(client.open(root).strict().get(0..root.bytes), stored()).await {
        Err(Error::Broken(_)) if root.facts.has_deltas => {}
        is_same => return is_same?.then_some(()).ok_or(differs),
    }

    let key = root.spare_key().map_err(Error::Refused)?;
    let retention = |receipt: Receipt| {
        let facts = Facts { completeness: Completeness::Unfinished, ..Facts::default() };
        backup.sign(&key, Retention { facts, ..Retention::of(receipt) })
    };
    // The proof comes first, since the new spare takes the place of an earlier one.
    let Retention { facts, metadata, .. } = retention(tree.receipt().await?);
    let with_spare = client.open(root).with_spare(root, Root { key: key.clone(), facts, metadata, ..other.clone() });
    if !have_same_data(with_spare.get(0..root.bytes), stored()).await? {
        return Err(differs);
    }
    client.change(&key, retention(tree.receipt().await?)).await?;
    Err(Error::Broken(format!(
        "its deltas have lost bases, which no data can heal. But version {} restores again, from a spare of this data \
         that is kept for as long as it is. `gridvault verify` still names it, and `sync` cannot copy it",
        root.version
    )))
}

async fn have_same_data(mut first: Download, mut second: Download) -> Result<bool> {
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
