//! Abandoning a supernode that has lost its majority for good: it starts a new life, empty, on 12 disks that work (R22).

use std::sync::Arc;

use gridvault_api::{AbandonCost, LostRoots, Serial, Version};
use serde::{Deserialize, Serialize};

use super::{HealthView, Layout, layout::sort_key};
use crate::{
    MAJORITY, SLOTS,
    abandonment::Abandonment,
    map::{Holder, Map, Position, Slot, Supernode, Term},
    prefix::Prefix,
    state::{ADMIN_ADDRESS, JobChange, RootState, Tokens},
};

/// More tokens than one life can issue: all but 60,000 must have been revoked, and no map has room to list so many.
const SERIALS_PER_LIFE: u32 = 20_000_000;
/// More versions than one key can get in a life.
const VERSIONS_PER_LIFE: u64 = 10_000_000_000;
/// Terms and serial numbers last for somewhat more.
const MAX_LIVES: u8 = 150;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotAbandoned {
    #[error("no supernode has that prefix; `gridvault status` names those that have stopped")]
    NoSuchSupernode,
    #[error(
        "{0} of that supernode's 12 disks answer, and 7 are enough for it to go on with its backups. Give the others \
         up with `gridvault node forget`"
    )]
    HasMajority(usize),
    #[error("a supernode needs 12 nodes that are up and have a working disk; add nodes first")]
    TooFewNodes,
    #[error("a supernode can be abandoned {MAX_LIVES} times at most")]
    TooOften,
}

/// What one disk's log says of a supernode.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Remains {
    /// Where the log ends.
    pub last: Position,
    pub roots: LostRoots,
    pub tokens: Tokens,
    pub jobs: Vec<JobChange>,
    /// Whether there was room for all of them.
    pub has_all_jobs: bool,
}

impl Remains {
    pub fn new(last: Position, state: &RootState, now_ms: u64) -> Self {
        let (mut roots, mut key, mut bytes) = (LostRoots::default(), None, 0);
        for root in state.roots().live() {
            roots.versions += 1;
            roots.locked += u64::from(root.is_locked(now_ms));
            if key.replace(&root.key) != Some(&root.key) {
                roots.keys += 1;
                bytes += root.key.as_str().len() + 2;
                roots.named.extend((bytes <= LostRoots::MAX_NAMED_BYTES).then(|| root.key.clone()));
            }
        }
        let jobs = state.roots().jobs.as_changes();
        let parts = jobs.iter().filter(|change| matches!(change, JobChange::Add(_))).count();
        let has_all_jobs = parts == state.roots().jobs.parts().count();
        Self { last, roots, tokens: state.tokens().clone(), jobs, has_all_jobs }
    }
}

/// The supernode with this prefix, if it cannot go on. To abandon one that can would be a way round its locks.
///
/// `last` is where the longest of its logs ends. The term before a handover matters only until the next has a batch.
pub fn stopped_supernode<'a>(
    map: &'a Map,
    health_view: &HealthView,
    prefix: &str,
    last: Option<Position>,
) -> Result<&'a Supernode, NotAbandoned> {
    let supernode = prefix.parse::<Prefix>().ok().and_then(|prefix| map.supernodes.get(&prefix));
    let supernode = supernode.ok_or(NotAbandoned::NoSuchSupernode)?;
    let answering = |slots: &[Slot]| slots.iter().filter(|slot| may_answer(health_view, slot.owner)).count();
    let before = supernode.predecessor.iter().filter(|_| last.is_none_or(|last| last.term < supernode.term));
    match before.map(|before| answering(&before.slots)).fold(answering(&supernode.slots), usize::min) {
        enough @ MAJORITY.. => Err(NotAbandoned::HasMajority(enough)),
        _ => Ok(supernode),
    }
}

/// A disk counts in whichever node it is, and even if only the other nodes hear it.
fn may_answer(health_view: &HealthView, holder: Holder) -> bool {
    health_view.may_be_read(holder)
        || health_view.has_spare(holder.disk)
        || health_view.heard_by_others.contains(&holder.node)
}

/// Puts an empty supernode in the place of one that has stopped. `remains` are from the longest log that is left.
pub fn abandon(
    map: &mut Map,
    health_view: &HealthView,
    prefix: &str,
    remains: Option<&Remains>,
    caller: Option<Serial>,
    now_ms: u64,
) -> Result<AbandonCost, NotAbandoned> {
    let old = stopped_supernode(map, health_view, prefix, remains.map(|it| it.last))?.clone();
    let life = Some(old.term.life() + 1).filter(|life| *life <= MAX_LIVES).ok_or(NotAbandoned::TooOften)?;
    let new = empty_successor(map, health_view, &old, Term::first(life, map.version))?;

    // A copy from another grid keeps its number, which may be above that grid's own floor. The time is above both.
    let floors = map.abandonments.all().iter().filter(|it| it.prefix.overlaps(old.prefix)).map(|it| it.version_floor);
    let version_floor = Version(floors.max().unwrap_or_default().0.saturating_add(VERSIONS_PER_LIFE).max(now_ms));
    let tokens = old.prefix.contains(&ADMIN_ADDRESS).then(|| remains.map(|it| it.tokens.clone()).unwrap_or_default());
    let last_lost = Serial(u32::from(life) * SERIALS_PER_LIFE);
    let abandonments = Arc::make_mut(&mut map.abandonments);
    // A supernode may be lost again before it has taken over the tokens.
    let tokens = tokens.map(|found| abandonments.tokens.take().filter(|_| remains.is_none()).unwrap_or(found));
    abandonments.add(Abandonment {
        prefix: old.prefix,
        term: new.term,
        time_ms: now_ms,
        epoch: map.collection.epoch,
        version_floor,
        lost_tokens: tokens.as_ref().map(|tokens| Serial(tokens.last().0.saturating_add(1))..=last_lost),
    });
    let missing = old.slots.iter().filter(|slot| !may_answer(health_view, slot.owner));
    let cost = AbandonCost {
        term: old.term.0,
        missing: missing.filter_map(|slot| Some(map.nodes.get(&slot.owner.node)?.info.name.clone())).collect(),
        roots: remains.map(|remains| remains.roots.clone()),
        tokens_kept: tokens.as_ref().map(|tokens| tokens.all().count() as u64),
        revokes_the_caller: caller.is_some_and(|caller| abandonments.have_lost(caller)),
    };
    abandonments.tokens = tokens.or(abandonments.tokens.take());
    abandonments.salvage(remains.map_or(&[], |it| &it.jobs));
    abandonments.lacking_jobs.insert((old.prefix, old.term.life()));
    map.supernodes.insert(old.prefix, new);
    Ok(cost)
}

fn empty_successor(
    map: &Map,
    health_view: &HealthView,
    old: &Supernode,
    term: Term,
) -> Result<Supernode, NotAbandoned> {
    let (mut layout, mut owners) = (Layout::new(map, health_view), Vec::<Holder>::new());
    layout.remove(old, health_view);
    while owners.len() < SLOTS {
        let vacancy = layout.vacancy_beside(old.prefix, owners.iter().map(|owner| owner.node));
        let chosen = vacancy.choose(health_view, |holder, disk| {
            health_view.disk(holder).filter(|_| !layout.is_drained(holder.node))?;
            // These must first set their files aside. If six failed to, nothing could end the new term.
            let has_old_files = old.slots.iter().any(|slot| slot.owner == holder);
            Some(((health_view.holds_up_writes(holder), has_old_files), disk.draining))
        });
        owners.push(chosen.ok_or(NotAbandoned::TooFewNodes)?);
    }
    let leader = (0..SLOTS).min_by_key(|index| sort_key(layout.leads(owners[*index].node))).unwrap_or(0) as u8;
    let slots = std::array::from_fn(|index| Slot::new(owners[index], health_view.mount(owners[index])));
    Ok(Supernode { prefix: old.prefix, term, start: Position::default(), leader, slots, predecessor: None })
}

/// Every change of the map carries the salvaged tokens and jobs, so they leave it once all 12 peers have them.
pub fn drop_salvaged(map: &mut Map, health_view: &HealthView) {
    if map.abandonments.tokens.is_some() && map.supernode_of(&ADMIN_ADDRESS).is_some_and(|it| health_view.is_open(it)) {
        Arc::make_mut(&mut map.abandonments).tokens = None;
    }
    let is_needed = |it: &&JobChange| !map.supernode_of(&it.home()).is_some_and(|it| health_view.is_open(it));
    if !map.abandonments.jobs.iter().all(|it| is_needed(&it)) {
        let needed = map.abandonments.jobs.iter().filter(is_needed).cloned().collect();
        Arc::make_mut(&mut map.abandonments).jobs = needed;
    }
}
