//! Adds the steps that a supernode owes to [trails](gridvault_api::Trail): those that a gateway could not add, and once those of
//! its roots from before disk format 12, whose tokens it also marks, and to whose mounts it leaves hints. The grid is not
//! settled until all are added.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use gridvault_api::{Grant, Homes, MAX_STEPS, Result, Root, Serial, Stems, Step, Trail};
use gridvault_block::Domain;
use gridvault_protocol::state::{Hint, Owed, State, TrailChange};
use gridvault_wire::trails::NewStep;
use tokio::time::sleep;

use crate::{
    Node,
    gateway::{Gateway, is_found_only_by_hints},
    leader::Leader,
};

const AT_ONCE: usize = 64;
const PAUSE: Duration = Duration::from_secs(1);

enum Note {
    /// A root does not tell its token's prefix, so the whole domain is marked.
    Sealer(Domain, Serial),
    SealedCopy(Domain),
    Plain(Serial),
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
            Note::Sealer(domain, token) => gateway(*domain).trails().mark(*token).await,
            Note::SealedCopy(domain) => gateway(*domain).trails().set(Homes::of_prefix(*domain, "")).await,
            Note::Plain(token) => gateway(Domain::SHARED).trails().set(Homes::of_plain_token(*token)).await,
            Note::Hint(domain, hint) => gateway(*domain).add_hint(hint.stem, &hint.key, hint.time_ms).await,
            Note::Step(domain, trail, step) => gateway(*domain).trails().add(trail, step).await,
        }
    }
}

fn notes_of(state: &State) -> Vec<Note> {
    let backups = state.roots.keeping().filter(|root| root.facts.seal.is_some() || !root.is_copy());
    let writers = BTreeSet::from_iter(backups.map(|it| (it.domain, it.token, it.facts.seal.is_some(), it.is_copy())));
    let marks = writers.into_iter().map(|(domain, token, is_sealed, is_copy)| match (is_sealed, is_copy) {
        (true, false) => Note::Sealer(domain, token),
        (true, true) => Note::SealedCopy(domain),
        (false, _) => Note::Plain(token),
    });
    let mut with_mounts = Vec::from_iter(state.roots.live().filter(|root| is_found_only_by_hints(root)));
    with_mounts.sort_by_key(|root| root.time_ms);
    let under_stems = with_mounts
        .into_iter()
        .flat_map(|root| Stems::of(root.domain, &root.key).numberless.into_iter().map(move |stem| (stem, root)));
    let hints = BTreeMap::from_iter(under_stems).into_iter().map(|(stem, root)| {
        Note::Hint(root.domain, Hint { stem, token: root.token, time_ms: root.time_ms, key: root.key.clone() })
    });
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
    marks.chain(hints).chain(steps).collect()
}
