//! Tells a client's own changes from updates that other machines get too, by who has written the data around them.

use crate::{
    Chunking,
    put::encode::{Author, Encoded, Standing},
};

/// The series' own data has an edge where it is at least this part of a segment long, which is 1 MiB.
const AMPLE_ONE_IN: u64 = 4;

/// What a block's neighbours say of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Change {
    /// It is no new leaf, or other clients may well have it.
    Other,
    /// No other client is likely to have it, since this series of backups has written the data on both sides.
    Own,
    /// It lies between the series' own data and that of others.
    AtAnEdge,
}

/// Judges each of a wave's blocks. A clone has found most of its leaves stored, and so has no changes of its own.
pub(super) fn changes(chunking: Chunking, blocks: &[Encoded]) -> Vec<Change> {
    let bytes_of = |author| {
        let written = blocks.iter().filter(|block| block.author == author);
        written.map(|block| block.child.subtree.bytes).fold(0, u64::saturating_add)
    };
    let is_mostly_own = bytes_of(Author::Series) > bytes_of(Author::Others);
    let (before, after) = (streaks(blocks.iter()), streaks(blocks.iter().rev()));
    let judge = |(block, (before, after)): (&Encoded, (Streak, Streak))| match () {
        _ if block.standing != Standing::Movable || !is_mostly_own => Change::Other,
        _ if [before, after].iter().all(|it| it.bytes > 0 || it.fills_the_wave) => Change::Own,
        _ if before.bytes.max(after.bytes) >= chunking.mean_segment_bytes() / AMPLE_ONE_IN => Change::AtAnEdge,
        _ => Change::Other,
    };
    blocks.iter().zip(before.into_iter().zip(after.into_iter().rev())).map(judge).collect()
}

/// What the series has written between a block and the nearest data of others.
#[derive(Clone, Copy)]
struct Streak {
    bytes: u64,
    /// The wave has no such data on this side.
    fills_the_wave: bool,
}

fn streaks<'b>(blocks: impl Iterator<Item = &'b Encoded>) -> Vec<Streak> {
    let next = |streak: &mut Streak, block: &Encoded| {
        match block.author {
            Author::Series => streak.bytes = streak.bytes.saturating_add(block.child.subtree.bytes),
            Author::Others => *streak = Streak { bytes: 0, fills_the_wave: false },
            Author::Unknown => {}
        }
        Some(*streak)
    };
    blocks.scan(Streak { bytes: 0, fills_the_wave: true }, next).collect()
}
