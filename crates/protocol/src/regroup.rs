//! Bringing each stream's blocks together, so that a restore needs few seeks.
//!
//! A supernode gets a stream's blocks one at a time, among those of thousands of others, so a new container spans
//! nearly all origins. Containers that span the same origins are merged in the order of those, and cut up again into
//! ones that each span a part. It is a merge sort that is never finished, and needs no memory of what it has done.

use std::cmp::Reverse;

use gridvault_block::Address;

use crate::{
    manifest::{ContainerId, Location, MAX_CONTAINER_BLOCKS},
    state::Container,
};

/// A peer reads them all for each that it writes, so they should fit in its cache together.
const MAX_SOURCES: usize = 16;
/// A group is worth the work if its containers will be this many times narrower, which bounds how often a block moves.
const MIN_GAIN: u64 = 3;

fn width(container: &Container) -> u64 {
    container.last_origin.0.saturating_sub(container.first_origin.0).into()
}

/// An order in which containers of about the same span are neighbours, and the widest come first.
pub fn by_span(container: &Container) -> impl Ord + use<> {
    (Reverse(width(container).checked_ilog(4)), container.first_origin)
}

/// The groups that are worth regrouping, the least ordered first. No container is in two.
pub fn groups(mut containers: Vec<(ContainerId, Container)>) -> Vec<Vec<ContainerId>> {
    containers.retain(|(_, container)| width(container) > 0);
    containers.sort_by_key(|(id, container)| (by_span(container), *id));
    let (mut groups, mut rest) = (Vec::new(), &containers[..]);
    while !rest.is_empty() {
        let count = longest_group(&rest[..rest.len().min(MAX_SOURCES)]);
        groups.extend(count.map(|count| rest[..count].iter().map(|(id, _)| *id).collect()));
        rest = &rest[count.unwrap_or(1)..];
    }
    groups
}

/// How many of the first of these make a group.
fn longest_group(containers: &[(ContainerId, Container)]) -> Option<usize> {
    let (mut widths, mut first, mut last, mut longest) = (0, u32::MAX, 0, None);
    for ((_, container), count) in containers.iter().zip(1..) {
        widths += width(container);
        (first, last) = (first.min(container.first_origin.0), last.max(container.last_origin.0));
        if widths >= MIN_GAIN * u64::from(last - first) {
            longest = Some(count);
        }
    }
    longest
}

/// Sorts blocks by origin, and cuts them into even parts of about `length` bytes on each peer.
///
/// There are no more parts than `sources`, or regrouping and the merging of small containers could undo each other.
pub fn lay_out(mut copies: Vec<(Address, Location)>, sources: usize, length: u32) -> Vec<Vec<(Address, Location)>> {
    copies.sort_by_key(|(_, location)| location.origin);
    let bytes_of = |(_, location): &(Address, Location)| u64::from(location.payload.fragment_bytes());
    let total: u64 = copies.iter().map(bytes_of).sum();
    let share = total.div_ceil(total.div_ceil(length.max(1).into()).min(sources as u64).max(1));
    let (mut parts, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for copy in copies {
        match parts.last_mut() {
            Some(part) if bytes < share && part.len() < MAX_CONTAINER_BLOCKS as usize => part.push(copy),
            _ => {
                parts.push(vec![copy]);
                bytes = 0;
            }
        }
        bytes += bytes_of(&copy);
    }
    parts
}

#[cfg(test)]
mod tests {
    use gridvault_block::Origin;

    use super::*;
    use crate::state::tests::{address, at, container};

    fn spanning(spans: impl IntoIterator<Item = (u32, u32)>) -> Vec<(ContainerId, Container)> {
        let span = |(first, last)| Container {
            first_origin: Origin(first),
            last_origin: Origin(last),
            ..Container::default()
        };
        (0..).map(|number| container(1, number)).zip(spans.into_iter().map(span)).collect()
    }

    #[test]
    fn only_containers_that_lie_several_deep_are_regrouped() {
        let sizes = |containers| groups(containers).iter().map(Vec::len).collect::<Vec<_>>();
        assert_eq!(sizes(spanning([(5, 900); 20])), [16, 4]);
        assert_eq!(sizes(spanning([(5, 900); 2])), [0; 0]);
        assert_eq!(sizes(spanning((0..40).map(|part| (part * 10, part * 10 + 10)))), [0; 0], "sorted already");
        assert_eq!(sizes(spanning([(0, 0); 20])), [0; 0], "from clients that give no origins");
        assert_eq!(sizes(spanning([(0, 900), (7, 9), (7, 9), (0, 900), (7, 9)])), [3], "wide ones wait for their like");
    }

    #[test]
    fn regrouping_keeps_every_block_and_the_order_within_an_origin() {
        let block = |index: u32| (address(index), Location { origin: Origin(index % 4), ..at(container(1, 0), 0) });
        let fragment = block(0).1.payload.fragment_bytes();
        let parts = lay_out((0..12).map(block).collect(), 8, 3 * fragment);
        assert_eq!(parts, [0, 1, 2, 3].map(|first| [first, first + 4, first + 8].map(block)));
        assert_eq!(lay_out((0..12).map(block).collect(), 2, 1).len(), 2);
    }
}
