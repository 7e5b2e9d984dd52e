//! A hold keeps a version until it is lifted, and a lock until its end. Neither keeps it longer. An amendment changes
//! nothing but what it names.

use super::{Report, Rule};
use crate::{
    faults::{Fault, WRONG_CLOCKS},
    record::{Entry, Event, Guard, SECOND, Time},
};

/// How far the clocks that count as right may be from the load's.
const SLACK: Time = SECOND;
/// A clock may stay wrong this long after its fault's end was noted.
const CLOCKS_LAG: Time = 3 * SECOND;

pub fn check(entries: &[Entry], faults: &[Fault], report: &mut Report) {
    for (index, entry) in entries.iter().enumerate() {
        match &entry.event {
            Event::Amended { found: Err(error), .. } if error.is_retryable() => {}
            Event::Amended { expected, found: Ok(found) } if expected == found => report.count("annotations", 1),
            Event::Amended { expected, found } => {
                report.add(Rule::Roots, index, format!("an amendment should have left {expected:?}, not {found:?}"));
            }
            _ => {}
        }
        let Event::Removal { ref key, guard, is_refused, is_gone } = entry.event else { continue };
        let (must_stay, must_go) = match guard {
            Guard::Held => (true, false),
            Guard::Lifted => (false, true),
            Guard::Locked { since, earliest_end, latest_end } => {
                let misleads = |fault: &Fault| {
                    fault.what.contains(WRONG_CLOCKS) && fault.start < entry.end && since < fault.end + CLOCKS_LAG
                };
                let is_timed = !faults.iter().any(misleads);
                (is_timed && entry.end + SLACK < earliest_end, is_timed && latest_end + SLACK < entry.start)
            }
        };
        let wrong = match (is_refused, is_gone) {
            (false, false) => "is still there after its deletion",
            (_, true) if must_stay => "has gone while it was guarded",
            (true, _) if must_go => "could not be deleted after its guard had ended",
            _ => {
                report.count("deletions that a hold or a short lock had to stop", usize::from(must_stay));
                report.count("deletions after a hold or a lock had ended", usize::from(must_go));
                continue;
            }
        };
        report.add(Rule::Guards, index, format!("{key} {wrong}: {guard:?}"));
    }
}
