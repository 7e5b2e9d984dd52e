//! Reads and writes [trails](gridvault_api::Trail) and the marks of the tokens that have sealed, at two of their three
//! homes.

use std::{sync::Arc, time::Duration};

use futures::{
    StreamExt,
    future::{try_join, try_join_all},
    stream::FuturesUnordered,
};
use gridvault_api::{
    Error, Grant, Homes, Key, ListRequest, Result, Retention, Root, Sealer, Serial, Series, Step, Steps, Trail,
};
use gridvault_block::Address;
use gridvault_protocol::{map::Leader, state::Owed};
use gridvault_wire::{
    Request,
    trails::{AddStep, HasSealed, MarkSealer, Marks, NewStep, OweStep, ReadTrail},
};
use tokio::time::{sleep, timeout};

use super::{list::list_page, router::Router};

/// How long a commit waits for its trails: about one failover.
const ADD_TIMEOUT: Duration = Duration::from_secs(2);

/// A reader asks the third home only if the first two take this long. A writer asks all at once.
const HEDGE_AFTER: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Read,
    Write,
}

/// Acts for one caller, in its own domain.
pub(crate) struct Trails<'a> {
    pub router: &'a Router,
    pub by: &'a Arc<Grant>,
}

impl Trails<'_> {
    pub async fn read(&self, trail: &Trail) -> Result<Steps> {
        let request = |leader, home| ReadTrail { leader, by: self.by.clone(), home };
        let answers = self.ask_quorum(trail.homes(self.by.domain), Purpose::Read, request, |_| false).await?;
        Ok(answers.into_iter().flat_map(|steps| steps.0).collect())
    }

    /// See [`gridvault_api::AdminCommand::BeginPlain`].
    pub async fn begin_plain(&self, key: &Key, is_meant: bool) -> Result<Option<Sealer>> {
        if !is_meant {
            let (own, of_shape) = try_join(self.marks(Homes::of_token(self.by.serial)), self.sealed_like(key)).await?;
            if own.at_home {
                return Ok(Some(Sealer::ThisToken));
            }
            if !own.beside && self.has_a_sealer_over(key).await? {
                return Ok(Some(Sealer::OtherToken));
            }
            if let Some(sealed) = of_shape
                && !self.has_stored_plain_text_like(key).await?
            {
                return Err(Error::Denied(format!(
                    "{:?}, whose key differs only in numbers or times, is sealed, but this backup has no --secret; if \
                     plain text is meant, pass --unsealed",
                    sealed.as_str()
                )));
            }
            if own.beside {
                return Ok(None);
            }
        }
        // Without this mark the token is only asked again.
        _ = timeout(ADD_TIMEOUT, self.set(Homes::of_plain_token(self.by.serial))).await;
        Ok(None)
    }

    /// The last sealed key of this one's shape, unless the caller's own plain version of the key makes that irrelevant. The key is
    /// asked first, since the keys of thousands of clients may have one shape, and so one trail.
    async fn sealed_like(&self, key: &Key) -> Result<Option<Key>> {
        let Some(trail) = Trail::of_shape(key) else { return Ok(None) };
        match timeout(HEDGE_AFTER, self.has_stored_plain_text_under(key.as_str(), key)).await {
            Ok(Ok(true)) => Ok(None),
            _ => self.last_of(Some(trail)).await,
        }
    }

    async fn last_of(&self, trail: Option<Trail>) -> Result<Option<Key>> {
        let Some(trail) = trail else { return Ok(None) };
        Ok(self.read(&trail).await?.newest().map(|step| step.key.clone()))
    }

    async fn has_a_sealer_over(&self, key: &Key) -> Result<bool> {
        let prefixes = Homes::of_prefixes_over(self.by.domain, key).into_iter().map(|homes| self.marks(homes));
        let (marks, in_folder) = try_join(try_join_all(prefixes), self.last_of(Trail::of_folder(key))).await?;
        Ok(marks.iter().any(|marks| marks.at_home) || in_folder.is_some())
    }

    /// Whether a key of this one's shape has a plain version of the caller's, which is then another source than the sealed
    /// one. A copy does not tell whose it is, and counts too.
    async fn has_stored_plain_text_like(&self, key: &Key) -> Result<bool> {
        for prefix in key.beginnings_of_its_shape() {
            if self.has_stored_plain_text_under(prefix, key).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The same for the first page of keys with this `prefix`.
    async fn has_stored_plain_text_under(&self, prefix: &str, key: &Key) -> Result<bool> {
        let (by, shape) = (Arc::new(Grant::clone(self.by).within(self.by.domain)?), key.shape());
        let is_such = |root: &Root| {
            root.facts.seal.is_none() && (root.token == by.serial || root.is_copy()) && root.key.shape() == shape
        };
        let for_one_key = prefix == key.as_str();
        let request = ListRequest { prefix: prefix.into(), for_one_key, partial: true, ..ListRequest::default() };
        Ok(list_page(self.router, &by, &request).await?.roots.iter().any(is_such))
    }

    async fn marks(&self, homes: Homes) -> Result<Marks> {
        let request = |leader, home| HasSealed { leader, home };
        let answers = self.ask_quorum(homes, Purpose::Read, request, |marks| marks.at_home).await?;
        Ok(Marks { at_home: answers.iter().any(|it| it.at_home), beside: answers.iter().any(|it| it.beside) })
    }

    pub async fn set(&self, homes: Homes) -> Result<()> {
        self.ask_quorum(homes, Purpose::Write, |leader, home| MarkSealer { leader, home }, |_| false).await.map(drop)
    }

    /// Notes a new version of `key`. Its root must not be sent unless this has succeeded.
    pub async fn note(&self, (key, Retention { facts, series, .. }): &(Key, Retention)) -> Result<()> {
        let marking = async {
            match (&facts.seal, &facts.origin) {
                (None, _) => {}
                (Some(_), None) => self.mark(self.by.serial).await?,
                // The copying token seals nothing. Without a prefix it would mark the whole domain, so the trail of the
                // key's folder serves instead. If this mark fails, the next copy sets it.
                _ if self.by.prefix.is_empty() => {}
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
            let trails = Trail::all_of(key, series.as_ref(), facts, self.by.serial);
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
        let both = [Homes::of_token(token), Homes::of_prefix(self.by.domain, &self.by.prefix)];
        let set_both = || try_join_all(both.map(|homes| self.set(homes)));
        if !self.marks(done).await.is_ok_and(|marks| marks.at_home) {
            set_both().await?;
            _ = timeout(ADD_TIMEOUT, self.set(done)).await;
        } else if both.iter().flat_map(|homes| &homes.0).any(|home| self.has_forgotten(home)) {
            _ = timeout(ADD_TIMEOUT, set_both()).await;
        }
        Ok(())
    }

    /// Whether the home's supernode has been abandoned, at any time.
    fn has_forgotten(&self, home: &Address) -> bool {
        self.router.map.current().is_ok_and(|map| map.abandonments.include(home))
    }

    pub async fn add(&self, trail: &Trail, step: &NewStep) -> Result<()> {
        let request = |leader, home| AddStep { leader, by: self.by.clone(), home, step: step.clone() };
        self.ask_quorum(trail.homes(self.by.domain), Purpose::Write, request, |_| false).await.map(drop)
    }

    /// Returns once a quorum or all homes have answered, or one answer `is_final`.
    async fn ask_quorum<R: Request>(
        &self,
        homes: Homes,
        purpose: Purpose,
        request: impl Fn(Leader, Address) -> R,
        is_final: impl Fn(&R::Reply) -> bool,
    ) -> Result<Vec<R::Reply>> {
        let (router, request) = (self.router, &request);
        let counts = |home: &Address| purpose == Purpose::Write || !self.has_forgotten(home);
        let hedges = purpose == Purpose::Read && homes.0[..Homes::QUORUM].iter().all(counts);
        let ask = |(home, place)| async move {
            if place == Homes::QUORUM && hedges {
                sleep(HEDGE_AFTER).await;
            }
            let asking = || router.ask_leader_of(home, move |leader| request(leader, home));
            (home, router.retries().run(asking).await)
        };
        let (mut asked, mut answers) = (FuturesUnordered::from_iter(homes.0.into_iter().zip(0..).map(ask)), Vec::new());
        let (mut witnesses, mut failure) = (0, None);
        while let Some((home, answer)) = asked.next().await {
            match answer {
                Ok(answer) => {
                    answers.push(answer);
                    witnesses += usize::from(counts(&home));
                }
                Err(error) => failure = Some(error),
            }
            if witnesses == Homes::QUORUM || answers.last().is_some_and(&is_final) {
                return Ok(answers);
            }
        }
        failure.map_or(Ok(answers), Err)
    }
}
