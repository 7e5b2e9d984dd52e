//! Whether the history of one key has an order that respects real time and explains every answer.
//!
//! This is Wing and Gong's search. Two facts keep it small. A step that changes nothing can be taken as soon as it
//! fits. And a deletion names only versions that were there before it began, so which versions are live or locked
//! depends only on which steps have been taken, and not on their order.

use std::collections::{BTreeSet, HashSet};

use gridvault_api::{Condition, Retire, Version};

use crate::record::{NEVER, Time};

/// Past this many dead ends the history is reported, rather than passed unexamined.
const MOST_STATES: usize = 2_000_000;

#[derive(Clone, Debug)]
pub enum Action {
    Change(Change),
    /// A request was refused because this did not hold.
    Conflict(Condition),
    /// A request was refused because this named a locked version.
    Locked(Retire),
    Newest(Option<Version>),
    Has(Version, bool),
    All(BTreeSet<Version>),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Change {
    pub adds: Option<Version>,
    pub retires: Option<Retire>,
    pub locks: Option<Version>,
    pub only_if: Option<Condition>,
}

/// Takes effect at one moment between its start and its end. If its end is `NEVER`, it need not at all.
#[derive(Clone, Debug)]
pub struct Step {
    pub start: Time,
    pub end: Time,
    pub action: Action,
    /// Its place in the record.
    pub entry: usize,
}

/// The step at which the search that got furthest was stuck, and the versions that were live then.
pub struct Stuck {
    pub step: Step,
    pub live: BTreeSet<Version>,
    pub gave_up: bool,
}

#[derive(Clone, Default)]
struct State {
    /// The steps before this one have been taken, or are open.
    next: usize,
    open: Vec<usize>,
    live: BTreeSet<Version>,
    locked: BTreeSet<Version>,
    highest: Option<Version>,
}

impl State {
    /// The open step that must be taken first.
    fn most_urgent<'a>(&self, steps: &'a [Step]) -> Option<&'a Step> {
        self.open.iter().map(|&index| &steps[index]).filter(|step| step.end != NEVER).min_by_key(|step| step.end)
    }

    fn holds(&self, condition: Condition) -> bool {
        condition == Condition::still(self.live.last().copied())
    }

    fn allows(&self, change: &Change) -> bool {
        change.adds.is_none_or(|added| Some(added) > self.highest)
            && change.only_if.is_none_or(|condition| self.holds(condition))
            && !names_any(change.retires, &self.locked)
            && change.locks.is_none_or(|version| change.adds == Some(version) || self.live.contains(&version))
    }

    /// Whether it fits now, and changes nothing.
    fn is_free(&self, step: &Step) -> bool {
        match &step.action {
            Action::Change(change) => {
                change.adds.is_none()
                    && !names_any(change.retires, &self.live)
                    && change.locks.is_none_or(|version| self.locked.contains(&version))
                    && (step.end == NEVER || self.allows(change))
            }
            Action::Conflict(condition) => !self.holds(*condition),
            Action::Locked(retire) => names_any(Some(*retire), &self.locked),
            Action::Newest(version) => self.live.last() == version.as_ref(),
            Action::Has(version, is_live) => self.live.contains(version) == *is_live,
            Action::All(versions) => self.live == *versions,
        }
    }

    /// Opens the steps that may come next, and takes those that leave no choice.
    fn advance(&mut self, steps: &[Step]) {
        loop {
            let open = std::mem::take(&mut self.open);
            self.open = open.into_iter().filter(|&index| !self.is_free(&steps[index])).collect();
            let deadline = self.most_urgent(steps).map_or(NEVER, |step| step.end);
            if steps.get(self.next).is_none_or(|step| step.start > deadline) {
                return;
            }
            self.open.push(self.next);
            self.next += 1;
        }
    }

    fn after(&self, index: usize, steps: &[Step]) -> Option<Self> {
        let Action::Change(change @ Change { adds, retires, locks, .. }) = steps[index].action else { return None };
        if !self.allows(&change) {
            return None;
        }
        let mut state = Self { highest: adds.or(self.highest), ..self.clone() };
        state.open.retain(|&open| open != index);
        state.live.retain(|&live| !retires.is_some_and(|retire| retire.names(live)));
        state.live.extend(adds);
        state.locked.extend(locks);
        Some(state)
    }
}

fn names_any(retire: Option<Retire>, versions: &BTreeSet<Version>) -> bool {
    retire.is_some_and(|retire| versions.iter().any(|&version| retire.names(version)))
}

pub fn search(mut steps: Vec<Step>) -> Result<(), Stuck> {
    steps.sort_by_key(|step| step.start);
    let (mut stack, mut seen) = (vec![State::default()], HashSet::new());
    let mut furthest: Option<Stuck> = None;
    while let Some(mut state) = stack.pop() {
        state.advance(&steps);
        let Some(urgent) = state.most_urgent(&steps) else { return Ok(()) };
        if !seen.insert((state.next, state.open.clone())) {
            continue;
        }
        let gave_up = seen.len() > MOST_STATES;
        if furthest.as_ref().is_none_or(|stuck| stuck.step.end < urgent.end) {
            furthest = Some(Stuck { step: urgent.clone(), live: state.live.clone(), gave_up });
        }
        if gave_up {
            return furthest.map_or(Ok(()), |stuck| Err(Stuck { gave_up, ..stuck }));
        }
        // The most urgent is tried first.
        let mut choices = state.open.clone();
        choices.sort_by_key(|&index| std::cmp::Reverse(steps[index].end));
        stack.extend(choices.into_iter().filter_map(|index| state.after(index, &steps)));
    }
    furthest.map_or(Ok(()), Err)
}
