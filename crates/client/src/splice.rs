//! Concatenates byte ranges (stretches) of stored streams, reading only the data around the seams between them. The
//! result is normally the same tree that a put of those bytes would build, so it deduplicates as well.
//!
//! Each cut depends on the previous cut, so a stretch that was chunked on its own begins out of step with the whole.
//! But once two chunkers cut at the same place they stay in step, and that happens within a few leaves. So each seam is
//! chunked again, from the last unaffected leaf before it until a new cut coincides with an old cut. All other leaves
//! are reused.

use std::{io, ops::Range, sync::Arc};

use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt, TryStreamExt, future::ready, stream};
use gridvault_api::{Key, Root};
use gridvault_block::{Receipt, Salt};

use crate::{
    Chunking, Client, Error, Part, Result,
    get::fetch::{read, wanted},
    put::{
        base::candidates::BaseHint,
        scan::leaf::{Block, Leaf},
        store_without_root,
    },
    roots::ask_for,
    sealer::{Content, LeafId},
    session::Session,
    subtrees::leaves_in,
};

/// How far past a seam each try looks for a cut that coincides, in mean leaf sizes. After the last try a cut is forced.
const REACHES: [u64; 3] = [4, 12, 48];
/// The longest stretch, in mean leaf sizes. A longer range is divided, which bounds the lists of leaves in memory.
const LONGEST_STRETCH: u64 = 4096;
const SEAMS_AT_ONCE: usize = 16;

impl Client {
    /// Stores the concatenation of these ranges of these streams. Returns a receipt for [`Client::change`] to retain
    /// under `key`.
    pub async fn splice(&self, key: &Key, mut stretches: Vec<(Root, Range<u64>)>) -> Result<Receipt> {
        stretches.iter().try_for_each(|(root, _)| self.with_sealing(None).unseal(root).map(drop))?;
        stretches.iter_mut().for_each(|(root, range)| range.end = range.end.min(root.bytes));
        stretches.retain(|(_, range)| !range.is_empty());
        let session = Session::new(self);
        let salt = session.salt().await?;
        if stretches.iter().all(|(root, _)| root.salt == salt) {
            if let [(root, range)] = &stretches[..]
                && *range == (0..root.bytes)
                && let Some(receipt) = ask_for(&session, root.address).await?
            {
                return Ok(receipt);
            }
            let hint = BaseHint::of(key);
            match store_without_root(&session, hint, false, false, |_| spliced(&session, salt, &stretches)).await {
                // Either a leaf is damaged and must be sent again, or another program chunked the stream. Copy the data
                // instead.
                Err(error) if error.is_expired() || matches!(error, Error::NotAStream) => {}
                outcome => return outcome.map(|staged| staged.receipt),
            }
        }
        let downloads = stream::iter(stretches).flat_map(|(root, range)| {
            stream::try_unfold(self.get(&root, range), |mut download| async move {
                Ok(download.next().await.map_err(io::Error::other)?.map(|bytes| (bytes, download)))
            })
        });
        self.store(key, downloads.boxed()).await.map_err(|error| match error {
            Error::Input(cause) => cause.downcast().unwrap_or_else(Error::Input),
            error => error,
        })
    }
}

fn spliced<'a>(
    session: &'a Session,
    salt: Salt,
    stretches: &'a [(Root, Range<u64>)],
) -> impl Stream<Item = Result<Vec<Leaf>>> + Send + 'a {
    let longest = LONGEST_STRETCH * session.client.options.chunking.mean_leaf_bytes() as u64;
    let short = stream::iter(0..stretches.len()).flat_map(move |index| {
        let Range { start, end } = stretches[index].1;
        let starts = (start..end).step_by(longest as usize);
        stream::iter(starts.map(move |start| (index, start..end.min(start.saturating_add(longest)))))
    });
    let laid_out = short.map(move |(index, range)| {
        let ends_all = index + 1 == stretches.len() && range.end == stretches[index].0.bytes;
        Stretch::lay_out(session, &stretches[index].0, range, ends_all)
    });
    let mut before = Arc::<Stretch>::default();
    let with_an_end = laid_out.buffered(SEAMS_AT_ONCE).chain(stream::once(ready(Ok(Stretch::default()))));
    let seams = with_an_end.map_ok(move |after| {
        let after = Arc::new(after);
        join(session, salt, std::mem::replace(&mut before, after.clone()), after)
    });
    seams.try_buffered(SEAMS_AT_ONCE).boxed()
}

/// A byte range of a stored stream, with the leaves that hold it.
#[derive(Default)]
struct Stretch {
    range: Range<u64>,
    /// The first and the last leaf may extend beyond the range.
    leaves: Vec<Part>,
    /// The leaves from this offset on must be chunked again, because their cuts depend on the data that follows the
    /// range.
    unsure_from: u64,
    /// This is the last stretch, and it ends where its original stream ended, so its last cuts stay valid.
    ends_all: bool,
}

impl Stretch {
    async fn lay_out(session: &Session, root: &Root, range: Range<u64>, ends_all: bool) -> Result<Self> {
        let chunking = session.client.options.chunking;
        let leaves = leaves_in(session, root, range.clone(), 4 * LONGEST_STRETCH as usize).await?;
        let is_unsure =
            |leaf: &&Part| leaf.offset.saturating_add(chunking.lookahead_bytes(leaf.child.subtree.bytes)) > range.end;
        let unsure = leaves.iter().find(is_unsure).filter(|_| !ends_all);
        Ok(Self { unsure_from: unsure.map_or(range.end, |leaf| leaf.offset.max(range.start)), range, leaves, ends_all })
    }

    /// Whether the old leaves can be reused from `offset` on.
    fn resumes_at(&self, offset: u64) -> bool {
        let is_a_cut = self.leaves.binary_search_by_key(&offset, |leaf| leaf.offset).is_ok();
        (self.range.start..=self.unsure_from).contains(&offset)
            && (is_a_cut || self.ends_all && offset == self.range.end)
    }

    /// The first offset from which the old leaves can be reused, or else `unsure_from`.
    fn first_cut(&self) -> u64 {
        self.leaves.iter().map(|leaf| leaf.offset).find(|&offset| self.resumes_at(offset)).unwrap_or(self.unsure_from)
    }

    async fn read(&self, session: &Session, salt: Salt, range: Range<u64>) -> Result<Bytes> {
        let leaves: Vec<Part> = self.leaves.iter().filter(|leaf| leaf.overlaps(&range)).copied().collect();
        let mut bytes = BytesMut::new();
        for (leaf, block) in leaves.iter().zip(read(session, salt, &wanted(&leaves)).await?) {
            bytes.extend_from_slice(&leaf.data_within(&block, &range)?);
        }
        Ok(bytes.freeze())
    }
}

/// Returns the leaves from `before.unsure_from` to `after.unsure_from`: the seam's new leaves, and then the reused
/// ones.
async fn join(session: &Session, salt: Salt, before: Arc<Stretch>, after: Arc<Stretch>) -> Result<Vec<Leaf>> {
    let (host, chunking) = (&session.client.host, session.client.options.chunking);
    let start = after.range.start;
    let (seam, resumed) = if before.unsure_from == before.range.end && after.resumes_at(start) {
        (Vec::new(), start)
    } else {
        recut(session, salt, chunking, &before, &after).await?
    };
    let sealer = session.client.sealer(salt);
    let leaf = move |content: Bytes| {
        let name = sealer.name(&content);
        Leaf::made(LeafId(name.hash()), sealer.leaf_named(name, Content::new(content)))
    };
    let hash = move || seam.into_iter().map(leaf).collect::<Vec<_>>();
    let mut leaves = host.compute(hash).await;
    let kept = after.leaves.iter().filter(|leaf| (resumed..after.unsure_from).contains(&leaf.offset));
    // A part may have stored a leaf again that the base has at another home. The base's copy is then the one to keep.
    leaves.extend(kept.map(|leaf| Leaf { block: Block::Named(leaf.child), ..Leaf::unread(leaf.child) }));
    Ok(leaves)
}

/// Chunks a seam again. Returns its new leaves, and the offset in `after` at which they end.
async fn recut(
    session: &Session,
    salt: Salt,
    chunking: Chunking,
    before: &Stretch,
    after: &Stretch,
) -> Result<(Vec<Bytes>, u64)> {
    let Range { start, end } = after.range;
    let reaches = REACHES.map(|leaves| end.min(start.saturating_add(leaves * chunking.mean_leaf_bytes() as u64)));
    let tail = before.read(session, salt, before.unsure_from..before.range.end);
    let (tail, head) = futures::future::try_join(tail, after.read(session, salt, start..reaches[0])).await?;
    let (mut chunker, mut leaves, mut read_to) = (session.client.sealer(salt).chunker(), Vec::new(), reaches[0]);
    [tail.clone(), head].into_iter().for_each(|piece| chunker.push(piece, &mut leaves));
    for reach in reaches {
        chunker.push(after.read(session, salt, read_to..reach).await?, &mut leaves);
        read_to = reach;
        if after.ends_all && read_to == end {
            chunker.finish(&mut leaves);
        }
        let mut cut_bytes = 0;
        for (index, leaf) in leaves.iter().enumerate() {
            cut_bytes += leaf.len() as u64;
            if let Some(offset) = cut_bytes.checked_sub(tail.len() as u64).map(|past| start + past)
                && after.resumes_at(offset)
            {
                leaves.truncate(index + 1);
                return Ok((leaves, offset));
            }
        }
    }
    // Repetitive data can keep two chunkers out of step for ever. A forced cut gives a valid stream that deduplicates
    // less.
    let forced = after.first_cut();
    let head = after.read(session, salt, start..forced).await?;
    let (mut chunker, mut leaves) = (session.client.sealer(salt).chunker(), Vec::new());
    [tail, head].into_iter().for_each(|piece| chunker.push(piece, &mut leaves));
    chunker.finish(&mut leaves);
    Ok((leaves, forced))
}
