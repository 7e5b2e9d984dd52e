//! Which of the cache's files a backup reads.

use gridvault_api::{Key, Root};

/// The `name`s of the files that may serve a backup of `key`: its own, and then those of its `bases`. Each comes with whether it is
/// of an earlier key of the same series, so that tonight's file takes its place.
pub(super) fn files_for(key: &Key, bases: &[Root], name: impl Fn(&Key) -> String) -> Vec<(String, bool)> {
    let keys = [key].into_iter().chain(bases.iter().map(|base| &base.key));
    keys.map(|it| (name(it), it != key && it.differs_only_in_time(key))).collect()
}
