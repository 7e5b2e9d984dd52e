//! Records of holds, and of locks that end.

use gridvault_api::{Result, Root, Version};
use gridvault_block::Address;
use gridvault_faults::{
    check::Rule,
    record::{Event, Guard, SECOND},
};

use crate::{LEAF, Record, TOP, not_found, timed_out};

/// The rules that one deletion breaks, if it is tried from 100 s to 101 s.
fn broken(guard: Guard, is_refused: bool, is_gone: bool, faults: &str) -> Vec<Rule> {
    let mut record = Record::new();
    record.final_read(&[1], &[TOP, LEAF]).add(Event::Removal { key: "guarded".into(), guard, is_refused, is_gone });
    let removal = record.0.last_mut().unwrap();
    (removal.start, removal.end) = (100 * SECOND, 101 * SECOND);
    record.broken_under(faults)
}

fn locked(earliest_end: u64, latest_end: u64) -> Guard {
    Guard::Locked { since: 90 * SECOND, earliest_end: earliest_end * SECOND, latest_end: latest_end * SECOND }
}

#[test]
fn a_hold_lasts_until_it_is_lifted_and_no_longer() {
    assert_eq!(broken(Guard::Held, true, false, ""), []);
    assert_eq!(broken(Guard::Held, false, true, ""), [Rule::Guards]);
    assert_eq!(broken(Guard::Held, true, true, ""), [Rule::Guards]);
    assert_eq!(broken(Guard::Lifted, false, true, ""), []);
    assert_eq!(broken(Guard::Lifted, true, false, ""), [Rule::Guards]);
    assert_eq!(broken(Guard::Lifted, false, false, ""), [Rule::Guards]);
}

#[test]
fn an_amendment_lasts_and_changes_only_the_annotation() {
    let expected = Root {
        version: Version(1),
        address: Address([7; 32]),
        bytes: 1,
        time_ms: 1,
        metadata: "as written".into(),
        annotation: "second".into(),
        ..Root::blank("annotated".parse().unwrap())
    };
    let broken = |found: Result<Root>| {
        Record::new().add(Event::Amended { expected: Box::new(expected.clone()), found: found.map(Box::new) }).broken()
    };
    assert_eq!(broken(Ok(expected.clone())), []);
    assert_eq!(broken(Err(timed_out())), []);
    assert_eq!(broken(Err(not_found())), [Rule::Roots]);
    assert_eq!(broken(Ok(Root { annotation: "first".into(), ..expected.clone() })), [Rule::Roots]);
    assert_eq!(broken(Ok(Root { metadata: "second".into(), ..expected.clone() })), [Rule::Roots]);
}

#[test]
fn a_lock_ends_neither_early_nor_late() {
    assert_eq!(broken(locked(103, 105), false, true, ""), [Rule::Guards]);
    assert_eq!(broken(locked(95, 98), true, false, ""), [Rule::Guards]);
    assert_eq!(broken(locked(95, 105), false, true, ""), []);
    assert_eq!(broken(locked(95, 105), true, false, ""), []);
}

#[test]
fn only_many_wrong_clocks_excuse_a_lock_and_none_excuse_a_hold() {
    assert_eq!(broken(locked(103, 105), false, true, "80 95 four clocks"), [Rule::Guards]);
    assert_eq!(broken(locked(103, 105), false, true, "70 80 eight clocks [wrong clocks]"), [Rule::Guards]);
    assert_eq!(broken(locked(103, 105), false, true, "80 95 eight clocks [wrong clocks]"), []);
    assert_eq!(broken(Guard::Held, false, true, "80 105 eight clocks [wrong clocks]"), [Rule::Guards]);
}
