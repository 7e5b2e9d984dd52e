//! Heals versions that have lost pointer blocks, from a tree of the same data that has just been stored.
//!
//! Such a version no longer says where its leaves lie. [`Replay`] works that out, and the data is copied there from the new tree.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use gridvault_api::Root;
use gridvault_block::{Address, Child, ContentHash};

use super::replay::{Known, Leaf, Rebuilt, Replay};
use crate::{
    Error, Part, Result,
    chunking::is_run_of_one_byte,
    get::{
        fetch::{read, wanted},
        walk::{Step, TreeWalk},
    },
    sealer::{Content, LeafId, Made, Sealer},
    session::Session,
    tree::split_list,
    upload::{BlockRef, NewLeaf, Outgoing, Upload},
};

/// A longer stream is not replayed. This is 64 GiB, and takes some 300 MiB of memory.
const MAX_LEAVES: usize = 1 << 20;
/// Only a first backup can be replayed, so it is the oldest versions that are tried.
const MAX_VERSIONS: usize = 4;
const POINTERS_AT_ONCE: usize = 16;
const SEGMENTS_AT_ONCE: usize = 4;

/// Heals those of the `broken` versions that have the data of the stored tree `top`.
pub(crate) async fn heal_pointers(upload: &Upload<'_>, mut broken: Vec<Root>, top: Child) -> Result<()> {
    broken.retain(|root| root.bytes == top.subtree.bytes && !root.facts.has_deltas && root.address != top.address);
    broken.sort_by_key(|root| root.time_ms);
    let Some(first) = broken.first().filter(|_| !top.subtree.height.is_leaf()) else { return Ok(()) };
    let Some(stored) = leaves_of(upload, &Root { address: top.address, ..first.clone() }).await? else { return Ok(()) };

    let mut alike = Vec::new();
    for root in &broken {
        alike.extend(survivors(upload, root, &stored).await?.map(|known| (root.address, known)));
        if alike.len() == MAX_VERSIONS {
            break;
        }
    }
    if alike.is_empty() {
        return Ok(());
    }
    let (client, sealer) = (upload.client(), upload.sealer.clone());
    let (leaves, options) = (describe(upload, &stored).await?, client.options);
    let sources = BTreeMap::from_iter(leaves.iter().map(|leaf| leaf.own.address.hash()).zip(stored));
    let replay = Arc::new(client.host.compute(move || Replay::new(options, &sealer, leaves)).await);
    let (mut missing, samples) =
        replay.samples().into_iter().partition::<BTreeSet<_>, _>(|it| upload.detour.avoids(it));
    missing.append(&mut upload.missing(samples).await?);
    let missing = Arc::new(missing);
    for (top, known) in alike {
        let (replay, missing) = (replay.clone(), missing.clone());
        match client.host.compute(move || replay.search(top, &known, &missing)).await {
            Some(pointers) => write(upload, pointers, &sources).await?,
            None => tracing::info!(%top, "this data does not give the lost pointer blocks of an earlier version"),
        }
    }
    Ok(())
}

/// `None` if they are too many.
async fn leaves_of(upload: &Upload<'_>, tree: &Root) -> Result<Option<Vec<Part>>> {
    let (session, mut walk, mut leaves) = (Session::leaving_packed(upload.client()), TreeWalk::of(tree), Vec::new());
    while let Some(visits) = walk.next(&session, |part| Step::to_leaves(part, true)).await? {
        leaves.extend(visits.into_iter().map(|visit| visit.part).filter(Part::is_leaf));
        if leaves.len() > MAX_LEAVES {
            return Ok(None);
        }
    }
    Ok(Some(leaves))
}

/// What the version's surviving pointer blocks say. `None` if they show that it has other data than the `stored` leaves.
async fn survivors(upload: &Upload<'_>, root: &Root, stored: &[Part]) -> Result<Option<Known>> {
    let (mut known, mut unread, mut count) = (Known::default(), vec![Part::top(root)], 0);
    while !unread.is_empty() {
        let parts = unread.split_off(unread.len().saturating_sub(POINTERS_AT_ONCE));
        count += parts.len();
        // A planted tree can have dozens of pointer blocks for each leaf.
        if count > stored.len() || parts.iter().any(|part| upload.detour.avoids(&part.child.address)) {
            return Ok(None);
        }
        let one = async |part: &Part| read(upload.session, root.salt, &wanted([part])).await;
        for (part, blocks) in parts.iter().zip(join_all(parts.iter().map(one)).await) {
            let block = match blocks {
                Err(Error::Broken(_)) => continue,
                blocks => blocks?.remove(0),
            };
            let Ok(children) = part.children(&block) else { return Ok(None) };
            let (leaves, pointers): (Vec<_>, Vec<_>) = children.into_iter().partition(Part::is_leaf);
            let others = pointers.iter().map(|it| it.child).chain(split_list(&block.children).1);
            known.others.extend(others.map(|it| (it.address.hash(), it.address.home())));
            unread.extend(pointers);
            for leaf in leaves {
                let number = stored.partition_point(|it| it.offset < leaf.offset);
                let may_be_the_same = |it: &Part| {
                    it.range() == leaf.range()
                        && (it.child.subtree.height.has_deltas()
                            || it.child.address.hash() == leaf.child.address.hash())
                };
                if !stored.get(number).is_some_and(may_be_the_same) {
                    return Ok(None);
                }
                known.leaves.insert(number, leaf.child.address.home());
            }
        }
    }
    Ok(Some(known))
}

async fn describe(upload: &Upload<'_>, stored: &[Part]) -> Result<Vec<Leaf>> {
    let leaf = |sealer: &Sealer, content: Content| {
        let name = sealer.name(content.bytes());
        let (id, Made { child, payload }) = (LeafId(name.hash()), sealer.leaf_named(name, content));
        let (held_bytes, is_movable) =
            (payload.held_bytes() as u64, !payload.plain().is_some_and(|it| is_run_of_one_byte(it)));
        Leaf { own: child, id, held_bytes, sent_bytes: payload.compress().bytes.len() as u64, is_movable }
    };
    let segments = stored.chunks(upload.client().options.chunking.mean_children());
    let reads = Vec::from_iter(segments.map(|parts| Box::pin(from_contents(upload, parts, leaf))));
    stream::iter(reads).buffered(SEGMENTS_AT_ONCE).try_concat().await
}

/// Reads the `leaves`, and makes something of each.
async fn from_contents<T: Send + 'static>(
    upload: &Upload<'_>,
    leaves: &[Part],
    make: fn(&Sealer, Content) -> T,
) -> Result<Vec<T>> {
    let (blocks, sealer) = (read(upload.session, upload.salt(), &wanted(leaves)).await?, upload.sealer.clone());
    let make_all = move || blocks.into_iter().map(|block| make(&sealer, Content::new(block.data))).collect();
    Ok(upload.client().host.compute(make_all).await)
}

/// Writes a tree's missing leaves, and all its pointer blocks. Those that have survived are no hits while a loss is suspected (R10).
async fn write(upload: &Upload<'_>, mut pointers: Vec<Rebuilt>, sources: &BTreeMap<ContentHash, Part>) -> Result<()> {
    let is_down = |block: &Child| upload.detour.avoids(&block.address);
    if pointers.iter().any(|pointer| pointer.children.iter().any(is_down)) {
        return Ok(());
    }
    let level = |pointer: &Rebuilt| pointer.itself.subtree.height.level();
    pointers.sort_by_key(|pointer| (level(pointer), pointer.itself.address));
    pointers.dedup_by_key(|pointer| pointer.itself.address);
    // A receipt is kept, and renewed, for as long as its block is referred to.
    let refer = |block: &Child| upload.receipts.block_ref(block.address);
    let _pointers = Vec::from_iter(pointers.iter().map(|pointer| refer(&pointer.itself)));
    for pointers in pointers.chunk_by(|a, b| level(a) == level(b)).flat_map(|level| level.chunks(POINTERS_AT_ONCE)) {
        let children = Vec::from_iter(pointers.iter().map(|it| Vec::from_iter(it.children.iter().map(refer))));
        let leaves = pointers.iter().flat_map(|it| &it.children).filter(|child| child.subtree.height.is_leaf());
        let mut lost = upload.missing(leaves.map(|leaf| leaf.address).collect()).await?;
        let lists = pointers.iter().filter_map(|it| it.list.clone()).filter(|list| lost.remove(&list.child.address));
        let lists = Vec::from_iter(lists.map(|list| NewLeaf::at(list.child.address, list.payload)));
        upload.writer.write_leaves(lists).await?;
        for lost in Vec::from_iter(lost).chunks(SEGMENTS_AT_ONCE * upload.client().options.chunking.mean_children()) {
            copy_leaves(upload, lost, sources).await?;
        }
        let block = |(pointer, children): (&Rebuilt, &Vec<BlockRef>)| {
            let receipts = children.iter().map(|child| child.state().receipt()).collect::<Option<_>>();
            receipts.map(|receipts| Outgoing::pointer(pointer.itself.address, receipts)).ok_or(Error::EXPIRED)
        };
        upload.writer.write_blocks(pointers.iter().zip(&children).map(block).collect::<Result<_>>()?).await?;
    }
    Ok(())
}

async fn copy_leaves(upload: &Upload<'_>, lost: &[Address], sources: &BTreeMap<ContentHash, Part>) -> Result<()> {
    let stored = Vec::from_iter(lost.iter().map(|leaf| sources[&leaf.hash()]));
    let payloads = from_contents(upload, &stored, |sealer, content| sealer.leaf(content).payload).await?;
    upload.writer.write_leaves(lost.iter().zip(payloads).map(|(leaf, data)| NewLeaf::at(*leaf, data)).collect()).await
}
