//! P2: all that was asked and answered about one key must fit a single order of events that respects real time.
//!
//! The search is Wing and Gong's. A retirement names only versions that exist already, so the state of a key follows
//! from the set of writes that have happened, in whatever order, and each set needs to be tried only once.

use std::collections::BTreeSet;

use gridvault_api::{Retire, Version};

/// Counts the calls and replies of a run, many of which fall in one instant of its clock.
pub type Tick = u64;

#[derive(Clone, Debug)]
pub struct Operation {
    pub began: Tick,
    /// `None` for a write that was never answered, which may happen at any later time or never.
    pub ended: Option<Tick>,
    pub action: Action,
}

#[derive(Clone, Debug)]
pub enum Action {
    /// A root request, with all its retries. `made` is its version, if anybody ever saw it.
    Write {
        made: Option<Version>,
        retire: Option<Retire>,
    },
    LookUp {
        asked: Option<Version>,
        found: Option<Version>,
    },
    List(BTreeSet<Version>),
}

pub fn is_linearizable(history: &[Operation]) -> bool {
    explain(history, vec![false; history.len()], &mut BTreeSet::new())
}

fn explain(history: &[Operation], mut done: Vec<bool>, tried: &mut BTreeSet<Vec<bool>>) -> bool {
    let (live, newest) = state(history, &done);
    // A read changes nothing, so it is never wrong to place it as early as it fits.
    while let Some(read) = next(history, &done).into_iter().find(|index| history[*index].action.sees(&live)) {
        done[read] = true;
    }
    if history.iter().zip(&done).all(|(operation, done)| *done || operation.ended.is_none()) {
        return true;
    }
    tried.insert(done.clone())
        && next(history, &done).into_iter().any(|index| {
            let possible = match history[index].action {
                Action::Write { made: None, retire } if history[index].ended.is_none() => {
                    retire.is_some_and(|retire| live.iter().any(|version| retire.names(*version)))
                }
                Action::Write { made, .. } => made.is_none() || made > newest,
                Action::LookUp { .. } | Action::List(_) => false,
            };
            possible && {
                let mut done = done.clone();
                done[index] = true;
                explain(history, done, tried)
            }
        })
}

/// The operations that may come next: those that began before any of the remaining ones ended.
fn next(history: &[Operation], done: &[bool]) -> Vec<usize> {
    let remaining = || (0..history.len()).filter(|index| !done[*index]);
    let first_end = remaining().filter_map(|index| history[index].ended).min().unwrap_or(Tick::MAX);
    remaining().filter(|index| history[*index].began < first_end).collect()
}

/// The live versions, and the highest that was ever made.
fn state(history: &[Operation], done: &[bool]) -> (BTreeSet<Version>, Option<Version>) {
    let (mut live, mut retirements) = (BTreeSet::new(), Vec::new());
    for (operation, _) in history.iter().zip(done).filter(|(_, done)| **done) {
        if let Action::Write { made, retire } = operation.action {
            live.extend(made);
            retirements.extend(retire);
        }
    }
    let newest = live.last().copied();
    live.retain(|version| !retirements.iter().any(|retire| retire.names(*version)));
    (live, newest)
}

impl Action {
    fn sees(&self, live: &BTreeSet<Version>) -> bool {
        match self {
            Self::Write { .. } => false,
            Self::LookUp { asked: None, found } => live.last() == found.as_ref(),
            Self::LookUp { asked: Some(asked), found } => live.get(asked) == found.as_ref(),
            Self::List(listed) => listed == live,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(began: Tick, ended: Option<Tick>, version: u64) -> Operation {
        Operation { began, ended, action: Action::Write { made: Some(Version(version)), retire: None } }
    }

    fn remove(began: Tick, ended: Option<Tick>, version: u64) -> Operation {
        Operation { began, ended, action: Action::Write { made: None, retire: Some(Retire::Only(Version(version))) } }
    }

    fn get(began: Tick, found: Option<u64>) -> Operation {
        Operation { began, ended: Some(began + 1), action: Action::LookUp { asked: None, found: found.map(Version) } }
    }

    #[test]
    fn a_stale_root_is_caught() {
        assert!(is_linearizable(&[put(0, Some(1), 1), put(2, Some(9), 2), get(4, Some(1))]));
        assert!(!is_linearizable(&[put(0, Some(1), 1), put(2, Some(3), 2), get(4, Some(1))]));
    }

    #[test]
    fn an_unanswered_write_may_land_late_but_not_be_undone() {
        let begun = [put(0, Some(1), 1), remove(2, None, 1), get(4, Some(1)), get(6, None)];
        assert!(is_linearizable(&begun));
        assert!(!is_linearizable(&[&begun[..], &[get(8, Some(1))]].concat()));
    }

    #[test]
    fn versions_follow_real_time() {
        assert!(is_linearizable(&[put(0, Some(3), 2), put(1, Some(2), 1)]));
        assert!(!is_linearizable(&[put(0, Some(1), 2), put(2, Some(3), 1)]));
    }
}
