//! Reads and writes [trails](gridvault_api::Trail) and the marks of the tokens that have sealed, at two of their three
//! homes.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use gridvault_api::{Grant, Homes, Key, Result, Retention, Sealer, Serial, Series, Step, Steps, Trail};
use gridvault_block::Address;
use gridvault_protocol::{map::Leader, state::Owed};
use gridvault_wire::{
    Request,
    trails::{AddStep, HasSealed, MarkSealer, Marks, NewStep, OweStep, ReadTrail},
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

    /// See [`gridvault_api::AdminCommand::BeginPlain`].
    pub async fn begin_plain(&self, key: &Key, is_meant: bool) -> Result<Option<Sealer>> {
        if !is_meant {
            let own = self.marks(Homes::of_token(self.by.serial)).await?;
            if own.at_home || own.beside {
                return Ok(own.at_home.then_some(Sealer::ThisToken));
            }
            let prefixes = Homes::of_prefixes_over(self.by.domain, key).into_iter().map(|homes| self.marks(homes));
            if try_join_all(prefixes).await?.iter().any(|marks| marks.at_home) {
                return Ok(Some(Sealer::OtherToken));
            }
        }
        // Without this mark the token is only asked again.
        _ = timeout(ADD_TIMEOUT, self.set(Homes::of_plain_token(self.by.serial))).await;
        Ok(None)
    }

    async fn marks(&self, homes: Homes) -> Result<Marks> {
        let request = |leader, home| HasSealed { leader, home };
        let answers = self.ask_quorum(homes, HEDGE_AFTER, request, |marks| marks.at_home).await?;
        Ok(Marks { at_home: answers.iter().any(|it| it.at_home), beside: answers.iter().any(|it| it.beside) })
    }

    pub async fn set(&self, homes: Homes) -> Result<()> {
        self.ask_quorum(homes, Duration::ZERO, |leader, home| MarkSealer { leader, home }, |_| false).await.map(drop)
    }

    /// Notes a new version of `key`. Its root must not be sent unless this has succeeded.
    pub async fn note(&self, (key, Retention { facts, series, .. }): &(Key, Retention)) -> Result<()> {
        let marking = async {
            match (&facts.seal, &facts.origin) {
                (None, _) => {}
                (Some(_), None) => self.mark(self.by.serial).await?,
                // The copying token seals nothing. If this mark fails, the next copy sets it.
                _ => _ = timeout(ADD_TIMEOUT, self.set(Homes::of_prefix(self.by.domain, &self.by.prefix))).await,
            }
            Ok(())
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

    /// Marks a token that seals, and the caller's prefix. Once that is done, any one home's word for it is enough. So only the
    /// token's first sealed backup needs quorums.
    pub async fn mark(&self, token: Serial) -> Result<()> {
        let done = Homes::of_marked_token(token, self.by.domain);
        if !self.marks(done).await.is_ok_and(|marks| marks.at_home) {
            let prefix = Homes::of_prefix(self.by.domain, &self.by.prefix);
            futures::try_join!(self.set(Homes::of_token(token)), self.set(prefix))?;
            _ = timeout(ADD_TIMEOUT, self.set(done)).await;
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
