//! Adds the steps that a supernode owes to [trails](gridvault_api::Trail): those that a gateway could not add, and once those of
//! its roots from before disk format 12, whose sealing tokens it also marks. The grid is not settled until all are added.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use gridvault_api::{Grant, MAX_STEPS, Result, Root, Serial, Step, Trail};
use gridvault_block::Domain;
use gridvault_protocol::state::{Hint, Owed, State, TrailChange};
use gridvault_wire::trails::NewStep;
use tokio::time::sleep;

use crate::{Node, gateway::Gateway, leader::Leader};

const AT_ONCE: usize = 64;
const PAUSE: Duration = Duration::from_secs(1);

enum Note {
    Sealer(Serial),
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
        futures::join!(carrying_over, paying);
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
            Note::Sealer(token) => gateway(Domain::SHARED).trails().mark(*token).await,
            Note::Step(domain, trail, step) => gateway(*domain).trails().add(trail, step).await,
        }
    }
}

fn notes_of(state: &State) -> Vec<Note> {
    let sealed = state.roots.keeping().filter(|root| root.facts.seal.is_some() && !root.is_copy());
    let sealers = std::collections::BTreeSet::from_iter(sealed.map(|root| root.token));
    let mut series = BTreeMap::<_, Vec<&Root>>::new();
    for root in state.roots.live().filter(|root| *root.series.as_key() != root.key) {
        series.entry((root.domain, &root.series)).or_default().push(root);
    }
    let steps = series.into_values().flat_map(|mut roots| {
        roots.sort_by_key(|root| std::cmp::Reverse(root.time_ms));
        roots.into_iter().take(MAX_STEPS).filter_map(|root| {
            // Steps arrive in any order, so one that lowers a guard may come before the one that raised it.
            let (step, time_ms) = (Step::of(&root.key, &root.facts)?, Some(root.time_ms));
            let step = NewStep { step, token: root.token, time_ms, may_begin: true };
            Some(Note::Step(root.domain, Trail::Series(root.series.clone()), step))
        })
    });
    sealers.into_iter().map(Note::Sealer).chain(steps).collect()
}
