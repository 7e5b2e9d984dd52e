//! Reads and writes [trails](gridvault_api::Trail) and the marks of the tokens that have sealed, at two of their three
//! homes.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use gridvault_api::{Grant, Homes, Key, Result, Retention, Serial, Series, Step, Steps, Trail};
use gridvault_block::Address;
use gridvault_protocol::{map::Leader, state::Owed};
use gridvault_wire::{
    Request,
    trails::{AddStep, HasSealed, MarkSealer, NewStep, OweStep, ReadTrail},
};
use tokio::time::{sleep, timeout};

use super::router::Router;

/// How long a commit waits for its trails: about one failover.
const ADD_TIMEOUT: Duration = Duration::from_secs(2);

/// A reader asks the third home only if the first two take this long. A writer asks all at once.
const HEDGE_AFTER: Duration = Duration::from_millis(500);

/// Acts for one caller, in its own domain.
pub(crate) struct Trails<'a> {
    pub router: &'a Router,
    pub by: &'a Arc<Grant>,
}

impl Trails<'_> {
    pub async fn read(&self, trail: &Trail) -> Result<Steps> {
        let request = |leader, home| ReadTrail { leader, by: self.by.clone(), home };
        let answers = self.ask_quorum(trail.homes(self.by.domain), HEDGE_AFTER, request, |_| false).await?;
        Ok(answers.into_iter().flat_map(|steps| steps.0).collect())
    }

    pub async fn has_sealed(&self) -> Result<bool> {
        let request = |leader, home| HasSealed { leader, home };
        Ok(self
            .ask_quorum(Homes::of_token(self.by.serial), HEDGE_AFTER, request, |is_marked| *is_marked)
            .await?
            .contains(&true))
    }

    /// Notes a new version of `key`. Its root must not be sent unless this has succeeded.
    pub async fn note(&self, (key, Retention { facts, series, .. }): &(Key, Retention)) -> Result<()> {
        let marking = async {
            let is_sealer = facts.seal.is_some() && facts.origin.is_none();
            if is_sealer { self.mark(self.by.serial).await } else { Ok(()) }
        };
        let stepping = async {
            let Some(step) = Step::of(key, facts) else { return Ok(()) };
            let (raises_a_guard, time_ms) = (step.raises_a_guard(), facts.origin.as_ref().map(|it| it.time_ms));
            let unstated = Series::of(key, facts.kind);
            // Where the keys have nothing in common, the trail is how a backup finds its base.
            let may_begin = raises_a_guard || series.as_ref().is_some_and(|stated| *stated != unstated);
            let step = NewStep { step, token: self.by.serial, time_ms, may_begin };
            // The versions of a single key need no trail.
            let series = series.clone().or(Some(unstated).filter(|series| series.as_key() != key));
            let trails = Vec::from_iter(
                series.map(Trail::Series).into_iter().chain(facts.place.into_iter().flat_map(Trail::both_of)),
            );
            let adding = try_join_all(trails.iter().map(|trail| self.add(trail, &step)));
            let is_added = matches!(timeout(ADD_TIMEOUT, adding).await, Ok(Ok(_)));
            // Without a step that raises none, a guard at worst stays up for one more backup.
            if is_added || !raises_a_guard {
                return Ok(());
            }
            let owed = Owed { step: step.step, domain: self.by.domain, trails };
            let request = |leader| OweStep { leader, by: self.by.clone(), owed: owed.clone(), time_ms };
            self.router.retries().run(|| self.router.ask_leader_of(key.address(), request)).await
        };
        futures::try_join!(marking, stepping).map(drop)
    }

    /// Once a token is marked, any one home's word for that is enough. So only its first sealed backup needs quorums.
    pub async fn mark(&self, token: Serial) -> Result<()> {
        let (ask, mark) = (|leader, home| HasSealed { leader, home }, |leader, home| MarkSealer { leader, home });
        let marked = self.ask_quorum(Homes::of_marked_token(token), HEDGE_AFTER, ask, |is_marked| *is_marked).await;
        if !marked.is_ok_and(|answers| answers.contains(&true)) {
            self.ask_quorum(Homes::of_token(token), Duration::ZERO, mark, |_| false).await?;
            _ = timeout(ADD_TIMEOUT, self.ask_quorum(Homes::of_marked_token(token), Duration::ZERO, mark, |_| false))
                .await;
        }
        Ok(())
    }

    pub async fn add(&self, trail: &Trail, step: &NewStep) -> Result<()> {
        let request = |leader, home| AddStep { leader, by: self.by.clone(), home, step: step.clone() };
        self.ask_quorum(trail.homes(self.by.domain), Duration::ZERO, request, |_| false).await.map(drop)
    }

    /// Asks all homes, the last after `delay`, and returns once a quorum has answered, or one answer `is_final`.
    async fn ask_quorum<R: Request>(
        &self,
        homes: Homes,
        delay: Duration,
        request: impl Fn(Leader, Address) -> R,
        is_final: impl Fn(&R::Reply) -> bool,
    ) -> Result<Vec<R::Reply>> {
        let (router, request) = (self.router, &request);
        let ask = |(home, place)| async move {
            if place == Homes::QUORUM && !delay.is_zero() {
                sleep(delay).await;
            }
            router.retries().run(move || router.ask_leader_of(home, move |leader| request(leader, home))).await
        };
        let (mut asked, mut answers) = (FuturesUnordered::from_iter(homes.0.into_iter().zip(0..).map(ask)), Vec::new());
        let mut failure = None;
        while let Some(answer) = asked.next().await {
            match answer {
                Ok(answer) => answers.push(answer),
                Err(error) => failure = Some(error),
            }
            if answers.len() == Homes::QUORUM || answers.last().is_some_and(&is_final) {
                return Ok(answers);
            }
        }
        failure.map_or(Ok(answers), Err)
    }
}
