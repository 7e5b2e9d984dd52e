//! Change detection: decides whether a file's stamp (inode and ctime) is sure to change if its content does.

#[cfg(target_os = "linux")]
mod linux;

use std::{
    thread,
    time::{Duration, SystemTime},
};

use xxhash_rust::xxh3::xxh3_128;

#[cfg(target_os = "linux")]
pub use self::linux::wait_for_changes;
#[cfg(target_os = "linux")]
pub(crate) use self::linux::{Stamps, may_change_unseen, wait_for_writes, with_extents};
use crate::{File, Stamp, Time};

/// The system's clock for files ticks at least this often. A file that changes twice in one tick keeps its stamp.
pub(crate) const TICK: Duration = Duration::from_millis(20);
/// The tick on file systems that store only whole seconds.
const COARSE_TICK: Duration = Duration::from_secs(2);

/// Waits until a write is sure to change the file's times.
#[cfg(windows)]
pub fn wait_for_changes(file: &std::fs::File) -> std::io::Result<()> {
    crate::plain::system::describe(file).map(|look| wait_out_ticks([look.identity]))
}

/// Takes the place of the stamp in a file that has none, and was found sound by a second reading. It is not
/// [from a clock](is_from_a_clock), so no scan ever finds it, and the file is read again. If that reading gives the same, it
/// too is a state that the file has had, and needs no second one.
pub(crate) fn of_content(file: &File, hash_of_data: u128) -> Stamp {
    let bounds = file.holes.iter().flat_map(|hole| [hole.start, hole.end]).chain([file.bytes]);
    let hash = hash_of_data ^ xxh3_128(&Vec::from_iter(bounds.flat_map(u64::to_le_bytes)));
    Stamp { inode: hash as u64, changed: Time { seconds: (hash >> 64) as i64, nanoseconds: 0 } }
}

/// A ctime of whole seconds was most likely set by the builder of an image, which may give its next release the same.
pub(crate) fn is_from_a_clock(stamp: Stamp) -> bool {
    stamp.changed.nanoseconds != 0
}

/// Whether any change from `time` on is sure to give another stamp.
pub(crate) fn is_settled_by(stamp: Stamp, time: SystemTime) -> bool {
    is_from_a_clock(stamp) && stamp.changed < Time::of(time - TICK)
}

/// Waits until any further change is sure to give other stamps.
pub(crate) fn wait_out_ticks(stamps: impl IntoIterator<Item = Stamp>) {
    let now = SystemTime::now();
    stamps.into_iter().filter(|&stamp| is_in_tick(stamp, now)).map(tick).max().into_iter().for_each(thread::sleep);
}

fn tick(stamp: Stamp) -> Duration {
    if stamp.changed.nanoseconds == 0 { COARSE_TICK } else { TICK }
}

pub(crate) fn is_in_tick(stamp: Stamp, time: SystemTime) -> bool {
    let time = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos() as i128;
    time.abs_diff(stamp.changed.as_nanoseconds()) < tick(stamp).as_nanos()
}
