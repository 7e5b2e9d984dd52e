//! Whether the history of one object, which keeps no versions, has an order that respects real time.
//!
//! Here nothing says in which order writes landed, so all are tried. Two facts keep that small. A step that changes
//! nothing can be taken as soon as it fits. And a write that was never answered or seen need be taken only just before
//! a step that would not fit without it.

use std::collections::HashSet;

use crate::record::{Id, NEVER, Time};

/// Past this many states the history is reported, rather than passed unexamined.
const MAX_STATES: usize = 1_000_000;

/// An ETag, or nothing if there is no object.
pub type Value = Option<Id>;

#[derive(Clone, Copy, Debug)]
pub enum Test {
    Any,
    Is(Value),
    IsNot(Value),
    /// To delete what is not there succeeds, whatever the condition.
    IsOrAbsent(Id),
}

impl Test {
    fn passes(self, value: Value) -> bool {
        match self {
            Self::Any => true,
            Self::Is(wanted) => value == wanted,
            Self::IsNot(unwanted) => value != unwanted,
            Self::IsOrAbsent(etag) => value.is_none_or(|value| value == etag),
        }
    }
}

/// Takes effect at one moment between its start and its end. If its end is `NEVER`, it need not at all.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub start: Time,
    pub end: Time,
    pub needs: Test,
    pub sets: Option<Value>,
    /// Its place in the record.
    pub entry: usize,
}

/// Fails with the step at which the search that got furthest was stuck, and with whether it gave up.
pub fn search(steps: &[Step]) -> Result<(), (Step, bool)> {
    let (mut stack, mut seen) = (vec![((0..steps.len()).collect::<Vec<_>>(), None)], HashSet::new());
    let mut furthest: Option<Step> = None;
    while let Some((left, value)) = stack.pop().filter(|_| seen.len() < MAX_STATES) {
        let urgent = left.iter().map(|&index| steps[index]).min_by_key(|step| step.end);
        let Some(urgent) = urgent.filter(|step| step.end != NEVER) else { return Ok(()) };
        furthest = furthest.filter(|step| step.end > urgent.end).or(Some(urgent));
        let ready = left.iter().map(|&index| (index, &steps[index])).filter(|(_, step)| step.start <= urgent.end);
        let (mut fitting, waiting): (Vec<_>, Vec<_>) = ready.partition(|(_, step)| step.needs.passes(value));
        let without = |taken: usize| left.iter().copied().filter(|&index| index != taken).collect();
        if let Some(&(index, _)) = fitting.iter().find(|(_, step)| step.sets.is_none()) {
            stack.push((without(index), value));
        } else if seen.insert((left.clone(), value)) {
            // The most urgent is tried first.
            fitting.sort_by_key(|(_, step)| std::cmp::Reverse(step.end));
            for (index, step) in fitting {
                let next = step.sets.unwrap_or(value);
                if step.end != NEVER || waiting.iter().any(|(_, other)| other.end != NEVER && other.needs.passes(next))
                {
                    stack.push((without(index), next));
                }
            }
        }
    }
    furthest.map_or(Ok(()), |step| Err((step, seen.len() >= MAX_STATES)))
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// The definition, with no short cuts.
    fn has_order(steps: &[Step], value: Value) -> bool {
        let Some(deadline) = steps.iter().map(|step| step.end).filter(|&end| end != NEVER).min() else { return true };
        steps.iter().enumerate().any(|(index, step)| {
            step.start <= deadline
                && step.needs.passes(value)
                && has_order(&[&steps[..index], &steps[index + 1..]].concat(), step.sets.unwrap_or(value))
        })
    }

    /// Steps that overlap at random, and name only what was seen, and so has an end.
    fn history(dice: &mut StdRng) -> Vec<Step> {
        let (mut steps, mut seen) = (Vec::new(), vec![None]);
        for entry in 0..dice.random_range(3..9) {
            let start = 2 * entry as Time + dice.random_range(0..3);
            let (named, new) = (*seen.choose(dice).unwrap(), Some(Id(entry as u64)));
            let (needs, sets) = match dice.random_range(0..8) {
                0 | 1 => (Test::Is(named), None),
                2 => (Test::IsNot(named), None),
                3 => (Test::Any, Some(None)),
                4 => (named.map_or(Test::Any, Test::IsOrAbsent), Some(None)),
                5 => (Test::Is(named), Some(new)),
                _ => (Test::Any, Some(new)),
            };
            let end = if sets.is_some() && dice.random() { NEVER } else { start + dice.random_range(0..7) };
            seen.extend(sets.filter(|_| end != NEVER));
            steps.push(Step { start, end, needs, sets, entry });
        }
        steps
    }

    #[test]
    fn the_short_cuts_change_no_result() {
        let (mut dice, mut results) = (StdRng::seed_from_u64(1), [0, 0]);
        for _ in 0..200_000 {
            let steps = history(&mut dice);
            let is_sound = has_order(&steps, None);
            assert_eq!(search(&steps).is_ok(), is_sound, "{steps:#?}");
            results[usize::from(is_sound)] += 1;
        }
        assert!(results.iter().all(|&count| count > 30_000), "{results:?}");
    }
}
