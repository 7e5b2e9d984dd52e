//! A leaf as its difference from other leaves: ranges that are copied from them, and the *literals* between those.

use bytes::Bytes;
use gridvault_block::Compressed;
use serde::{Deserialize, Serialize};

use crate::BadLeaf;

/// A delta has at most one copy for so many bytes of its content.
const BYTES_PER_COPY: usize = 16;

/// A range of one of a delta's bases, which follows `literals` bytes that are stored in the delta itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copied {
    pub literals: u32,
    /// An index among the delta's children.
    pub base: u32,
    pub offset: u32,
    pub bytes: u32,
}

/// The literals are compressed with the copied bytes as their prefix. A writer has those without having the bases.
pub(crate) fn encode(mut content: &[u8], copies: &[Copied]) -> Option<Vec<u8>> {
    if copies.len() > content.len() / BYTES_PER_COPY {
        return None;
    }
    let (mut literals, mut copied) = (Vec::new(), Vec::new());
    for copy in copies {
        literals.extend_from_slice(content.split_off(..copy.literals as usize)?);
        copied.extend_from_slice(content.split_off(..copy.bytes as usize)?);
    }
    literals.extend_from_slice(content);
    Some([postcard::to_stdvec(copies).ok()?, Compressed::frame_after(&copied, &literals)?].concat())
}

/// The copies of a delta with so many `bytes` of content, and the frame of its literals.
pub(crate) fn split(encoded: &[u8], bytes: usize) -> Result<(Vec<Copied>, &[u8]), BadLeaf> {
    let (copies, frame) = postcard::take_from_bytes::<Vec<Copied>>(encoded).or(Err(BadLeaf("is cut short")))?;
    if copies.len() > bytes / BYTES_PER_COPY {
        return Err(BadLeaf("has too many copies"));
    }
    if copies.iter().map(|copy| u64::from(copy.literals) + u64::from(copy.bytes)).sum::<u64>() > bytes as u64 {
        return Err(BadLeaf("copies more than it holds"));
    }
    Ok((copies, frame))
}

pub(crate) fn decode(encoded: &[u8], bytes: usize, bases: &[Bytes]) -> Result<Vec<u8>, BadLeaf> {
    let (copies, frame) = split(encoded, bytes)?;
    let range = |copy: &Copied| bases.get(copy.base as usize)?.get(copy.offset as usize..)?.get(..copy.bytes as usize);
    let ranges: Vec<_> = copies.iter().map(range).collect::<Option<_>>().ok_or(BadLeaf("copies what no base has"))?;
    let copied = ranges.concat();
    let literals = Compressed::unframe_after(&copied, frame, bytes - copied.len());
    let mut literals = &literals.ok_or(BadLeaf("does not decompress"))?[..];
    let mut content = Vec::with_capacity(bytes);
    for (copy, range) in copies.iter().zip(ranges) {
        content.extend_from_slice(literals.split_off(..copy.literals as usize).ok_or(BadLeaf("is cut short"))?);
        content.extend_from_slice(range);
    }
    content.extend_from_slice(literals);
    Ok(content)
}
