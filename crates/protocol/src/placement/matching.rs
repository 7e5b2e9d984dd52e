//! Gives as many supernodes as possible a disk of their own, to find the disks that they cannot spare.

use std::collections::{BTreeMap, BTreeSet};

/// The disks without which fewer of the supernodes would have one each. `choices` has each supernode's possible disks.
pub(super) fn indispensable<D: Copy + Ord>(choices: &[Vec<D>]) -> BTreeSet<D> {
    let mut takers = BTreeMap::new();
    for supernode in 0..choices.len() {
        assign(choices, supernode, &mut takers, &mut BTreeSet::new());
    }
    let can_spare = |disk, supernode| assign(choices, supernode, &mut takers.clone(), &mut BTreeSet::from([disk]));
    takers.iter().filter(|(disk, supernode)| !can_spare(**disk, **supernode)).map(|(disk, _)| *disk).collect()
}

/// Finds `supernode` a disk that has not been `tried`, if need be by finding another for the one that has taken it.
fn assign<D: Copy + Ord>(
    choices: &[Vec<D>],
    supernode: usize,
    takers: &mut BTreeMap<D, usize>,
    tried: &mut BTreeSet<D>,
) -> bool {
    for &disk in &choices[supernode] {
        if tried.insert(disk) && takers.get(&disk).copied().is_none_or(|other| assign(choices, other, takers, tried)) {
            takers.insert(disk, supernode);
            return true;
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_indispensable_only_if_no_chain_of_exchanges_frees_it() {
        assert_eq!(indispensable(&[vec![1, 2], vec![2, 3], vec![3, 4]]), BTreeSet::new());
        assert_eq!(indispensable(&[vec![2, 3, 4], vec![1, 2], vec![1, 2]]), BTreeSet::from([1, 2]));
        assert_eq!(indispensable(&[vec![1], vec![1], vec![]]), BTreeSet::from([1]));
    }
}
