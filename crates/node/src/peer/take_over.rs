//! [Taking over](gridvault_protocol::release::to_take_over) a previous owner's file: copying the bytes that no checksum
//! vouches for. A corrupt fragment is right in most places, and garbage may be an older coding of a lost block (R20).

use std::ops::Range;

use gridvault_api::Parity;
use gridvault_protocol::manifest::ContainerId;
use gridvault_wire::peer::{FragmentSpan, Shard};

/// Covers all of a file of that `length` but its `verified` stretches, which are in order, in spans of at most `step`.
pub(super) fn unverified_spans(
    Shard { prefix, slot, .. }: Shard,
    container: ContainerId,
    verified: impl Iterator<Item = Range<usize>>,
    length: usize,
    step: usize,
) -> Vec<FragmentSpan> {
    let (mut spans, mut from) = (Vec::new(), 0);
    for Range { start, end } in verified.chain(std::iter::once(length..length)) {
        for offset in (from..start.min(length)).step_by(step) {
            let (offset, length) = (offset as u32, step.min(start.min(length) - offset) as u32);
            spans.push(FragmentSpan { prefix, container, slot, offset, length, parity: Parity::Three });
        }
        from = from.max(end);
    }
    spans
}

/// Fills the blanks of `own` from `theirs`, and returns whether that changed any. `None` if the two contradict each other.
pub(super) fn adopt(own: &mut [u8], theirs: &[u8]) -> Option<bool> {
    let mut news = own.iter().zip(theirs).filter(|(own, theirs)| **theirs != 0 && own != theirs).peekable();
    let has_news = news.peek().is_some();
    news.all(|(own, _)| *own == 0).then_some(())?;
    own.iter_mut().zip(theirs).for_each(|(own, theirs)| *own |= theirs);
    Some(has_news)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn r20_a_copy_fills_blanks_and_overwrites_nothing() {
        let mut own = [1, 0, 0];
        assert_eq!((adopt(&mut own, &[2, 2, 0]), own), (None, [1, 0, 0]));
        assert_eq!((adopt(&mut own, &[0, 2, 0]), own), (Some(true), [1, 2, 0]));
        assert_eq!((adopt(&mut own, &[1, 2, 0]), own), (Some(false), [1, 2, 0]));
    }
}
