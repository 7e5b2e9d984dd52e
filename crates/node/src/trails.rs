//! Adds the steps that a supernode owes to [trails](gridvault_api::Trail): those that a gateway could not add, and once those of
//! its roots from before disk format 12, whose tokens it also marks, and to whose mounts it leaves hints. The grid is not
//! settled until all are added. After an abandonment, it also tells the homes that have forgotten its roots.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use gridvault_api::{Grant, Homes, MAX_STEPS, Result, Root, Serial, Stems, Step, Trail};
use gridvault_block::Domain;
use gridvault_protocol::{
    map::Map,
    state::{Hint, Owed, State, TrailChange},
};
use gridvault_wire::trails::NewStep;
use tokio::time::sleep;

use crate::{Node, gateway::Gateway, leader::Leader};

const AT_ONCE: usize = 64;
const PAUSE: Duration = Duration::from_secs(1);

enum Note {
    /// A root does not tell its token's prefix, so the whole domain is marked.
    Sealer(Domain, Serial),
    Mark(Homes),
    Hint(Domain, Hint),
    Step(Domain, Trail, NewStep),
}

impl Node {
    /// Runs for as long as the leader's term lasts.
    pub(crate) async fn keep_trails(self: Arc<Self>, leader: Arc<Leader>) {
        let carrying_over = async {
            let state = leader.open_state().await;
            if !state.trails.are_carried_over {
                let notes = self.host.compute_bulk(move || notes_of(&state)).await;
                stream::iter(notes).for_each_concurrent(AT_ONCE, |note| self.insist_on(note)).await;
                // If this fails, the term is over, and the next leader starts again.
                _ = leader.note_progress_of_trails(TrailChange::CarriedOver).await;
            }
        };
        let paying = async {
            loop {
                let owed = Vec::from_iter(leader.state_that_owes_steps().await.trails.owed.iter());
                stream::iter(owed).for_each_concurrent(AT_ONCE, |owed| self.try_to_pay(&leader, owed)).await;
                sleep(PAUSE).await;
            }
        };
        let refilling = async {
            let mut done = 0;
            loop {
                // A later term does it again, for as long as the abandonment has left traces.
                let is_due = |map: &Map| map.abandonments.all().len() > done && map.lacks_abandoned_blocks();
                let (map, state) = (self.map.wait_until(is_due).await, leader.open_state().await);
                done = map.abandonments.all().len();
                let notes = self.host.compute_bulk(move || forgotten_notes(&state, &map)).await;
                stream::iter(notes).for_each_concurrent(AT_ONCE, |note| self.insist_on(note)).await;
            }
        };
        futures::join!(carrying_over, paying, refilling);
    }

    async fn try_to_pay(self: &Arc<Self>, leader: &Leader, Hint { stem, token, time_ms, key: owed }: Hint<Owed>) {
        let step = NewStep { step: owed.step, token, time_ms: Some(time_ms), may_begin: true };
        let mut is_paid = true;
        for trail in owed.trails {
            is_paid &= self.send(&Note::Step(owed.domain, trail, step.clone())).await.is_ok();
        }
        if is_paid {
            _ = leader.note_progress_of_trails(TrailChange::Paid(stem, token, time_ms)).await;
        }
    }

    async fn insist_on(self: &Arc<Self>, note: Note) {
        while let Err(error) = self.send(&note).await {
            tracing::debug!(%error, "an old version is not yet in its trail");
            sleep(PAUSE).await;
        }
    }

    async fn send(self: &Arc<Self>, note: &Note) -> Result<()> {
        let gateway = |domain| Gateway::new(self, Grant::retention(domain), None);
        match note {
            Note::Sealer(domain, token) => gateway(*domain).trails().mark(*token).await,
            Note::Mark(homes) => gateway(Domain::SHARED).trails().set(*homes).await,
            Note::Hint(domain, hint) => gateway(*domain).add_hint(hint.stem, &hint.key, hint.time_ms).await,
            Note::Step(domain, trail, step) => gateway(*domain).trails().add(trail, step).await,
        }
    }
}

/// The tokens that have written the supernode's roots, each with its domain, and with whether it has sealed.
fn writers(state: &State) -> BTreeSet<(Domain, Serial, bool)> {
    let originals = state.roots.keeping().filter(|root| !root.is_copy());
    originals.map(|root| (root.domain, root.token, root.facts.seal.is_some())).collect()
}

fn notes_of(state: &State) -> Vec<Note> {
    let marks = writers(state).into_iter().map(|(domain, token, is_sealed)| match is_sealed {
        true => Note::Sealer(domain, token),
        false => Note::Mark(Homes::of_plain_token(token)),
    });
    let mut with_mounts = Vec::from_iter(state.roots.live().filter(|root| root.facts.has_mounts_and_no_place()));
    with_mounts.sort_by_key(|root| root.time_ms);
    let under_stems = with_mounts
        .into_iter()
        .flat_map(|root| Stems::of(root.domain, &root.key).numberless.into_iter().map(move |stem| (stem, root)));
    let hints = BTreeMap::from_iter(under_stems).into_iter().map(|(stem, root)| {
        Note::Hint(root.domain, Hint { stem, token: root.token, time_ms: root.time_ms, key: root.key.clone() })
    });
    marks.chain(hints).chain(last_steps(state, trails_of)).collect()
}

/// What the roots tell of the marks and trails that may have lost every copy, since two of their homes have been abandoned.
fn forgotten_notes(state: &State, map: &Map) -> Vec<Note> {
    let is_lost = |homes: &Homes| homes.0.iter().filter(|it| map.abandonments.include(it)).count() >= Homes::QUORUM;
    let marks = writers(state).into_iter().map(|(_, token, is_sealed)| match is_sealed {
        true => Homes::of_token(token),
        false => Homes::of_plain_token(token),
    });
    let lost_trails = |root: &Root| {
        let mut trails = trails_of(root);
        trails.retain(|trail| is_lost(&trail.homes(root.domain)));
        trails
    };
    marks.filter(is_lost).map(Note::Mark).chain(last_steps(state, lost_trails)).collect()
}

fn trails_of(root: &Root) -> Vec<Trail> {
    let series = Some(&root.series).filter(|series| *series.as_key() != root.key);
    Trail::all_of(&root.key, series, &root.facts, root.token)
}

/// The steps of the last versions in each of their `trails`.
fn last_steps(state: &State, trails: impl Fn(&Root) -> Vec<Trail>) -> Vec<Note> {
    let mut all = BTreeMap::<_, Vec<&Root>>::new();
    for root in state.roots.live().filter(|root| Step::of(&root.key, &root.facts).is_some()) {
        trails(root).into_iter().for_each(|trail| all.entry((root.domain, trail)).or_default().push(root));
    }
    let steps = all.into_iter().flat_map(|((domain, trail), mut roots)| {
        roots.sort_by_key(|root| std::cmp::Reverse(root.time_ms));
        roots.into_iter().take(MAX_STEPS).filter_map(move |root| {
            // Steps arrive in any order, so one that lowers a guard may come before the one that raised it.
            let (step, time_ms) = (Step::of(&root.key, &root.facts)?, Some(root.time_ms));
            Some(Note::Step(domain, trail.clone(), NewStep { step, token: root.token, time_ms, may_begin: true }))
        })
    });
    steps.collect()
}
