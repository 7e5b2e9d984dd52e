//! Turns blocks into what must be read for them, and what was read into blocks.
//!
//! | The block | What is read | What verifies it |
//! |---|---|---|
//! | Is not striped | Enough of its fragments | Their checksums |
//! | Is striped | Its pieces, each from its own slot or else decoded from the same stretch of others | Its digest |
//! | Is striped, and has failed its digest | Enough whole fragments of the stripe | Their checksums, which show where the rot is |

use std::collections::BTreeMap;

use bytes::Bytes;
use gridvault_block::Compressed;
use gridvault_protocol::{erasure::Payload, manifest::Location, map::Supernode};
use gridvault_wire::peer::Reach;

use super::{BlockReader, Progress, Purpose, Shortfall, gathering::Part};

impl BlockReader {
    pub async fn gather(
        &self,
        supernode: &Supernode,
        locations: &[Location],
        purpose: Purpose,
    ) -> Vec<Result<Compressed, Shortfall>> {
        self.gather_many(&[(supernode, locations.to_vec())], purpose, &Progress::default()).await
    }

    /// Reads the blocks of several supernodes, and returns them in the order given.
    pub async fn gather_many(
        &self,
        shares: &[(&Supernode, Vec<Location>)],
        purpose: Purpose,
        progress: &Progress,
    ) -> Vec<Result<Compressed, Shortfall>> {
        let (mut parts, mut wanted) = (Vec::new(), Vec::new());
        for (share, (supernode, locations)) in shares.iter().enumerate() {
            parts.push((*supernode, locations.iter().copied().flat_map(parts_of).collect()));
            wanted.extend(locations.iter().map(|location| (share, *location)));
        }
        let payloads = Vec::from_iter(wanted.iter().map(|(_, location)| location.payload));
        let mut parts = self.gather_parts(parts, purpose, progress).await;
        let assemble_all = move || Vec::from_iter(payloads.iter().map(|payload| assemble(payload, &mut parts)));
        let mut blocks = self.compute(purpose, assemble_all).await;

        let mut rotten_stripes = BTreeMap::<_, Vec<_>>::new();
        for (index, (share, at)) in wanted.iter().enumerate().filter(|(index, _)| matches!(blocks[*index], Ok(None))) {
            rotten_stripes.entry((*share, at.container, at.offset)).or_default().push(index);
        }
        // One at a time, since a stripe can be a thousand times as large as the block.
        for indexes in rotten_stripes.into_values() {
            gridvault_protocol::mark("a whole stripe that is read for a corrupt piece");
            let (share, location) = wanted[indexes[0]];
            let content = self.gather_contents(shares[share].0, &[location], purpose, progress).await.remove(0);
            let payloads = Vec::from_iter(indexes.iter().map(|index| wanted[*index].1.payload));
            let found = self.host.compute_bulk(move || blocks_in(content, location.offset, &payloads)).await;
            indexes.into_iter().zip(found).for_each(|(index, block)| blocks[index] = block);
        }
        let verified = |(block, (_, at)): (Result<Option<_>, _>, (_, Location))| block?.ok_or_else(|| all_corrupt(&at));
        blocks.into_iter().zip(wanted).map(verified).collect()
    }

    /// Reads what each location's fragments were cut from: a block's compressed bytes, or its whole stripe.
    pub async fn gather_contents(
        &self,
        supernode: &Supernode,
        locations: &[Location],
        purpose: Purpose,
        progress: &Progress,
    ) -> Vec<Result<Bytes, Shortfall>> {
        let parts = locations.iter().map(|&location| Part { location, piece: None }).collect();
        let contents = self.gather_parts(vec![(supernode, parts)], purpose, progress).await;
        self.compute(purpose, || contents.collect()).await
    }

    async fn compute<T: Send + 'static>(&self, purpose: Purpose, decode: impl FnOnce() -> T + Send + 'static) -> T {
        match purpose {
            // A restore decodes megabytes at a time, and is limited by the gateway's thread, so decode on another.
            Purpose::Client(Reach::Around, _) => self.host.compute(decode).await,
            Purpose::Background(_) => self.host.compute_bulk(decode).await,
            Purpose::Client(..) => decode(),
        }
    }
}

fn parts_of(location: Location) -> impl Iterator<Item = Part> {
    let whole = location.payload.stripe.is_none().then_some(None);
    location.payload.pieces().map(Some).chain(whole).map(move |piece| Part { location, piece })
}

/// Takes all of one block's parts from `parts`. Gives `None` if they were read, and fail the block's digest.
fn assemble(
    payload: &Payload,
    parts: &mut impl Iterator<Item = Result<Bytes, Shortfall>>,
) -> Result<Option<Compressed>, Shortfall> {
    if payload.stripe.is_none() {
        return Ok(parts.next().transpose()?.and_then(|content| payload.block_in(content)));
    }
    let pieces = Vec::from_iter(parts.take(payload.pieces().count()));
    Ok(payload.join(&pieces.into_iter().collect::<Result<Vec<_>, _>>()?))
}

/// Takes blocks out of their stripe's content, or else out of what is left of the stripe.
fn blocks_in(
    content: Result<Bytes, Shortfall>,
    offset: u32,
    payloads: &[Payload],
) -> Vec<Result<Option<Compressed>, Shortfall>> {
    match content {
        Ok(content) => payloads.iter().map(|payload| Ok(payload.block_in(content.clone()))).collect(),
        Err(mut shortfall) => {
            let salvaged = shortfall.remains.take().unwrap_or_default().salvage(offset, payloads);
            salvaged.into_iter().map(|block| block.map(Some).ok_or_else(|| shortfall.clone())).collect()
        }
    }
}

/// For a block that is not in the stripe which its location names.
fn all_corrupt(location: &Location) -> Shortfall {
    let needed = location.payload.fragments_needed();
    Shortfall {
        found: 0,
        needed,
        silent: Vec::new(),
        has_bad_slot: true,
        met_rot: true,
        rotten: Vec::new(),
        remains: None,
    }
}
