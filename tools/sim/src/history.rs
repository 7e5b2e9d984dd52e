//! The linearizability checker (P2): all requests and replies about one key must fit a single order of events that
//! respects real time.
//!
//! The search is Wing and Gong's, over a model of one key that is written from `docs/security.md` and shares no code
//! with the grid. So the same check covers conditions, locks, holds, amendments, and what each domain sees.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use bytes::Bytes;
use gridvault_api::{Amendment, Condition, Deletion, Grant, Role, Root, Serial, Version};
use gridvault_block::Domain;

/// Counts the calls and replies of a run, many of which fall in one instant of its clock.
pub type Tick = u64;

#[derive(Clone, Debug)]
pub struct Operation {
    pub by: Grant,
    pub began: Tick,
    /// `None` for a write that was never answered, which may happen at any later time or never.
    pub ended: Option<Moment>,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    pub tick: Tick,
    /// The latest time that the grid may have believed it to be, in milliseconds since 1970.
    pub latest_ms: u64,
}

#[derive(Clone, Debug)]
pub enum Action {
    /// A root request, with all its retries. `made` is its version, if anybody ever saw it.
    Write {
        change: Change,
        made: Option<Version>,
    },
    Refused {
        change: Change,
        why: Refusal,
    },
    LookUp {
        asked: Option<Version>,
        found: Option<Root>,
    },
    /// A lookup of the newest version was refused, because the caller sees the key in several domains.
    Ambiguous,
    List(Vec<Root>),
    /// The key's supernode is abandoned. All versions go, and their numbers stay used.
    Abandoned,
}

/// What a root request asks for.
#[derive(Clone, Debug, Default)]
pub struct Change {
    pub retains: bool,
    /// Its machine's boot, and the uptime in that. A later version of the same boot may have it refused (R2).
    pub uptime: Option<(u64, u64)>,
    pub delete: Option<Deletion>,
    pub only_if: Option<Condition>,
    /// The version, unless it is the new one, and when its lock may end. The grid's clocks decide the exact time.
    pub lock: Option<(Option<Version>, RangeInclusive<u64>)>,
    pub amend: Option<Amendment>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Refusal {
    Conflict,
    Denied,
    NotFound,
    /// The tree had a lost block, which no state of the key explains.
    LostBlock,
}

/// The model of one key.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Model {
    live: BTreeMap<Version, Live>,
    highest: Version,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Live {
    domain: Domain,
    writer: Serial,
    annotation: Bytes,
    /// The earliest and the latest time at which its lock may end.
    lock_ms: (u64, u64),
    held_until_ms: u64,
    uptime: Option<(u64, u64)>,
}

impl Live {
    fn may_be_locked_by(&self, by: &Grant) -> bool {
        by.role >= Role::Write || by.serial == self.writer
    }
}

struct Search<'a> {
    history: &'a [Operation],
    /// The versions that somebody saw, which a write whose version nobody saw cannot have made.
    claimed: BTreeSet<Version>,
    /// Whether any operation was refused, or found the key ambiguous.
    has_refusals: bool,
    tried: BTreeSet<(Vec<bool>, Model)>,
}

pub fn is_linearizable(history: &[Operation]) -> bool {
    let made = |operation: &Operation| if let Action::Write { made, .. } = operation.action { made } else { None };
    let claimed = history.iter().filter_map(made).collect();
    let has_refusals = history.iter().any(|it| matches!(it.action, Action::Refused { .. } | Action::Ambiguous));
    let mut search = Search { history, claimed, has_refusals, tried: BTreeSet::new() };
    search.explain(vec![false; history.len()], Model::default())
}

impl Search<'_> {
    fn explain(&mut self, mut done: Vec<bool>, model: Model) -> bool {
        let history = self.history;
        // A read or a refusal changes nothing, so it is never wrong to place it as early as it fits.
        while let Some(read) = self.next(&done).into_iter().find(|index| model.explains(&history[*index])) {
            done[read] = true;
        }
        let Some(deadline) = self.first_end(&done) else { return true };
        let mut candidates = self.next(&done);
        candidates.sort_by_key(|index| history[*index].ended.is_none());
        self.tried.insert((done.clone(), model.clone()))
            && candidates.into_iter().any(|index| {
                self.step(&model, &history[index], deadline.latest_ms).is_some_and(|model| {
                    let mut done = done.clone();
                    done[index] = true;
                    self.explain(done, model)
                })
            })
    }

    /// The model after a write, if that can come next and may help to explain anything.
    fn step(&self, model: &Model, operation: &Operation, latest_ms: u64) -> Option<Model> {
        if let Action::Abandoned = operation.action {
            return Some(Model { live: BTreeMap::new(), ..*model });
        }
        let Action::Write { change, made } = &operation.action else { return None };
        let mut after = model.changed(&operation.by, change, latest_ms)?;
        let changes_others = after != *model;
        if change.retains {
            let unseen = Some(Version(model.highest.0 + 1)).filter(|version| !self.claimed.contains(version));
            after.highest = made.or(unseen).filter(|version| *version > model.highest)?;
            let lock_ms = change.lock.clone().map_or((0, 0), |(_, end)| end.into_inner());
            let live = Live {
                domain: operation.by.domain,
                writer: operation.by.serial,
                annotation: Bytes::new(),
                lock_ms,
                held_until_ms: 0,
                uptime: change.uptime,
            };
            after.live.insert(after.highest, live);
        }
        // A version that nobody saw can explain nothing but a refusal or an ambiguous key.
        let matters = changes_others || made.is_some() || (change.retains && self.has_refusals);
        (operation.ended.is_some() || matters).then_some(after)
    }

    fn first_end(&self, done: &[bool]) -> Option<Moment> {
        self.history.iter().zip(done).filter(|(_, done)| !**done).filter_map(|(operation, _)| operation.ended).min()
    }

    /// The operations that may come next: those that began before any of the remaining ones ended.
    fn next(&self, done: &[bool]) -> Vec<usize> {
        let first_end = self.first_end(done).map_or(Tick::MAX, |moment| moment.tick);
        (0..done.len()).filter(|index| !done[*index] && self.history[*index].began < first_end).collect()
    }
}

impl Model {
    fn visible<'a>(&'a self, by: &'a Grant) -> impl DoubleEndedIterator<Item = (Version, &'a Live)> {
        let sees = |live: &Live| by.role == Role::Admin || live.domain == by.domain;
        self.live.iter().map(|(version, live)| (*version, live)).filter(move |(_, live)| sees(live))
    }

    fn version<'a>(&'a self, by: &'a Grant, version: Version) -> Option<&'a Live> {
        self.visible(by).find_map(|(other, live)| (other == version).then_some(live))
    }

    fn is_ambiguous(&self, by: &Grant) -> bool {
        self.visible(by).map(|(_, live)| live.domain).collect::<BTreeSet<_>>().len() > 1
    }

    /// An administrator's condition is about the key in its own domain, and failing that in any.
    fn newest(&self, by: &Grant) -> Option<Version> {
        let own = self.visible(by).rfind(|(_, live)| live.domain == by.domain);
        own.or_else(|| self.visible(by).next_back()).map(|(version, _)| version)
    }

    /// One deletion never reaches into two domains.
    fn named(&self, by: &Grant, delete: Option<Deletion>) -> Vec<(Version, Live)> {
        let Some(delete @ (Deletion::Only(last) | Deletion::Through(last))) = delete else { return Vec::new() };
        let domain = self.version(by, last).map_or(by.domain, |live| live.domain);
        let named = self.visible(by).filter(|(version, live)| delete.names(*version) && live.domain == domain);
        named.map(|(version, live)| (version, live.clone())).collect()
    }

    fn conflicts(&self, by: &Grant, change: &Change) -> bool {
        let is_stale = |amendment: &Amendment| {
            self.version(by, amendment.version).is_none_or(|live| {
                live.annotation != amendment.was
                    || amendment.was_held_until_ms.is_some_and(|it| it != live.held_until_ms)
            })
        };
        change.only_if.is_some_and(|condition| condition != Condition::still(self.newest(by)))
            || change.amend.as_ref().is_some_and(is_stale)
    }

    fn has_overtaken(&self, by: &Grant, change: &Change) -> bool {
        let pairs =
            self.live.values().filter(|live| live.domain == by.domain).filter_map(|it| it.uptime.zip(change.uptime));
        pairs.into_iter().any(|((boot, uptime), (own_boot, own_uptime))| boot == own_boot && uptime > own_uptime)
    }

    /// What a change does to the versions that exist, unless it has to be refused.
    fn changed(&self, by: &Grant, change: &Change, latest_ms: u64) -> Option<Self> {
        if self.conflicts(by, change) {
            return None;
        }
        let mut after = self.clone();
        if let Some(amendment) = &change.amend {
            let live = after.live.get_mut(&amendment.version)?;
            (live.annotation, live.held_until_ms) = (amendment.annotation.clone(), amendment.held_until_ms);
        }
        if let Some((Some(version), end)) = &change.lock {
            let live = self.version(by, *version).filter(|live| live.may_be_locked_by(by));
            let (earliest, _) = live.filter(|live| live.lock_ms.0 <= *end.end())?.lock_ms;
            after.live.get_mut(version)?.lock_ms = (earliest.max(*end.start()), *end.end());
        }
        for (version, live) in self.named(by, change.delete) {
            if live.lock_ms.0.max(live.held_until_ms) > latest_ms {
                return None;
            }
            after.live.remove(&version);
        }
        Some(after)
    }

    /// Whether the operation is a read or a refusal, and got what it should in this state.
    fn explains(&self, Operation { by, action, .. }: &Operation) -> bool {
        let is_as_seen = |root: &Root| {
            self.version(by, root.version).is_some_and(|live| {
                (live.domain, &live.annotation, live.held_until_ms)
                    == (root.domain, &root.annotation, root.held_until_ms)
                    && (live.lock_ms.0..=live.lock_ms.1).contains(&root.locked_until_ms)
            })
        };
        match action {
            Action::Write { .. } | Action::Abandoned => false,
            Action::Refused { change, why } => self.may_refuse(by, change, *why),
            Action::Ambiguous => self.is_ambiguous(by),
            Action::LookUp { asked: None, .. } if self.is_ambiguous(by) => false,
            Action::LookUp { asked, found } => {
                let version = asked.or_else(|| self.newest(by)).filter(|it| self.version(by, *it).is_some());
                version == found.as_ref().map(|root| root.version) && found.iter().all(is_as_seen)
            }
            Action::List(roots) => {
                self.visible(by).map(|(version, _)| version).eq(roots.iter().map(|root| root.version))
                    && roots.iter().all(is_as_seen)
            }
        }
    }

    fn may_refuse(&self, by: &Grant, change: &Change, why: Refusal) -> bool {
        let extension = change.lock.as_ref().and_then(|(version, end)| Some((self.version(by, (*version)?), end)));
        match why {
            Refusal::Conflict => self.conflicts(by, change) || self.has_overtaken(by, change),
            Refusal::LostBlock => true,
            Refusal::NotFound => extension.is_some_and(|(live, _)| live.is_none()),
            // An expired lock may still refuse one attempt. The final checks of the run make sure that locks end.
            Refusal::Denied => {
                self.named(by, change.delete).iter().any(|(_, live)| live.lock_ms.1.max(live.held_until_ms) > 0)
                    || extension.is_some_and(|(live, end)| {
                        live.is_some_and(|live| live.lock_ms.1 > *end.start() || !live.may_be_locked_by(by))
                    })
            }
        }
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    /// A tick lasts a millisecond.
    fn operation(began: Tick, ended: Option<Tick>, action: Action) -> Operation {
        Operation { by: Grant::founder(), began, ended: ended.map(|tick| Moment { tick, latest_ms: tick }), action }
    }

    fn put_as(change: Change, began: Tick, ended: Option<Tick>, version: u64) -> Operation {
        let change = Change { retains: true, ..change };
        operation(began, ended, Action::Write { change, made: Some(Version(version)) })
    }

    fn put(began: Tick, ended: Option<Tick>, version: u64) -> Operation {
        put_as(Change::default(), began, ended, version)
    }

    fn remove(began: Tick, ended: Option<Tick>, version: u64) -> Operation {
        let change = Change { delete: Some(Deletion::Only(Version(version))), ..Change::default() };
        operation(began, ended, Action::Write { change, made: None })
    }

    fn get(began: Tick, found: Option<u64>) -> Operation {
        let root = |version| Root { version: Version(version), ..Root::blank(crate::user::key("key")) };
        operation(began, Some(began + 1), Action::LookUp { asked: None, found: found.map(root) })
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

    #[test]
    fn of_two_writes_on_one_condition_exactly_one_succeeds() {
        let change = || Change { only_if: Some(Condition::Absent), ..Change::default() };
        let refused = || operation(1, Some(8), Action::Refused { change: change(), why: Refusal::Conflict });
        assert!(is_linearizable(&[put_as(change(), 0, Some(9), 1), refused()]));
        assert!(!is_linearizable(&[put_as(change(), 0, Some(9), 1), put_as(change(), 1, Some(8), 2)]));
        assert!(!is_linearizable(&[refused()]));
    }

    #[test]
    fn a_version_that_goes_before_its_lock_ends_is_caught_even_if_the_deletion_was_never_answered() {
        let locked = put_as(Change { lock: Some((None, 20..=21)), ..Change::default() }, 0, Some(1), 1);
        assert!(is_linearizable(&[locked.clone(), remove(2, None, 1), get(30, None)]));
        assert!(!is_linearizable(&[locked, remove(2, None, 1), get(10, None)]));
    }

    #[test]
    fn a_key_is_ambiguous_only_if_a_second_domain_may_have_written_it() {
        let by = Grant { role: Role::Write, domain: Domain(1), ..Grant::founder() };
        let (foreign, ambiguous) = (Operation { by, ..put(0, Some(1), 1) }, operation(4, Some(5), Action::Ambiguous));
        let change = Change { retains: true, ..Change::default() };
        let unseen = |began| operation(began, None, Action::Write { change: change.clone(), made: None });
        assert!(is_linearizable(&[foreign.clone(), unseen(2), ambiguous.clone()]));
        assert!(!is_linearizable(&[foreign.clone(), unseen(6), ambiguous.clone()]));
        assert!(!is_linearizable(&[foreign, ambiguous]));
    }

    #[test]
    fn nothing_is_seen_or_deleted_across_domains() {
        let by = Grant { role: Role::Write, domain: Domain(1), ..Grant::founder() };
        let foreign = |operation| Operation { by: by.clone(), ..operation };
        assert!(is_linearizable(&[put(0, Some(1), 1), foreign(remove(2, Some(3), 1)), get(4, Some(1))]));
        assert!(!is_linearizable(&[put(0, Some(1), 1), foreign(remove(2, Some(3), 1)), get(4, None)]));
        assert!(!is_linearizable(&[put(0, Some(1), 1), foreign(get(2, Some(1)))]));
    }

    #[test]
    fn only_a_later_version_of_the_same_boot_explains_that_a_write_was_overtaken() {
        let at = |boot, uptime| Change { retains: true, uptime: Some((boot, uptime)), ..Change::default() };
        let refused = operation(2, Some(3), Action::Refused { change: at(1, 50), why: Refusal::Conflict });
        let explains = |other| is_linearizable(&[put_as(other, 0, Some(1), 1), refused.clone()]);
        assert_eq!([at(1, 90), at(1, 10), at(2, 90), Change::default()].map(explains), [true, false, false, false]);
    }
}
