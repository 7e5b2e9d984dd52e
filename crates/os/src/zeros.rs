//! Finds the runs of zeros in data, of which holes can be made.

/// Holes begin and end at multiples of this, which suits every file system and device.
pub const HOLE_BLOCK_BYTES: u64 = 4 << 10;
/// Fewer zeros than this make no hole, since small holes fragment a file.
pub const MIN_HOLE_BYTES: u64 = 32 << 10;

/// Splits `data`, which lies at `offset` of a file, at the edges of blocks. Each run comes with whether it is all zeros.
pub fn runs_of_zeros(mut data: &[u8], mut offset: u64) -> impl Iterator<Item = (bool, &[u8])> {
    let is_zeros = |block: &[u8]| *block == [0; HOLE_BLOCK_BYTES as usize][..block.len()];
    std::iter::from_fn(move || {
        let (first, rest) = data.split_at(data.len().min((HOLE_BLOCK_BYTES - offset % HOLE_BLOCK_BYTES) as usize));
        let begins_with_zeros = is_zeros(first);
        let alike = rest.chunks(HOLE_BLOCK_BYTES as usize).take_while(|block| is_zeros(block) == begins_with_zeros);
        let run;
        (run, data) = data.split_at(first.len() + alike.map(<[u8]>::len).sum::<usize>());
        offset += run.len() as u64;
        (!run.is_empty()).then_some((begins_with_zeros, run))
    })
}
