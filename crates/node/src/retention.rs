//! Applies the domains' retention policies, and gives up unfinished backups, once in each epoch.
//!
//! A node does that for the keys of the supernodes that it leads, and for the series of several keys whose prefix hashes
//! to one of them. It acts through its own gateway, as `expire` would, so locks, checks and the audit log apply.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::join_all, stream};
use gridvault_api::{
    Action, BlockApi, Deletion, Displacement, Error, Grant, GridTime, Key, ListRequest, MAX_ADDRESSES, RequestId,
    Result, Root, RootRequest,
    expiry::{Inquiry, Judge, Verdict},
};
use gridvault_block::Domain;
use gridvault_protocol::{invariant, map::Map, state::State};
use tokio::time::sleep;

use crate::{Node, gateway::Gateway, leader::Leader};

const UNFINISHED_LASTS_MS: u64 = 7 * 24 * 3_600_000;
const SERIES_AT_ONCE: usize = 32;
/// After this many failed passes in a grid in which nothing changes, the rest waits for the next epoch.
const MAX_PASSES: usize = 4;
const PAUSE: Duration = Duration::from_secs(2);

/// Versions that are judged together.
struct Series {
    domain: Domain,
    /// That of its policy.
    prefix: String,
    roots: Vec<Root>,
}

/// A series that is being judged. That can take seconds, for which a thread that serves the network would miss heartbeats,
/// so each step takes the whole along to another.
struct Trial {
    judge: Judge,
    roots: Vec<Root>,
    inquiry: Inquiry,
    verdict: Verdict,
}

impl Trial {
    /// Also returns the versions that must be whole if the verdict is to stand.
    fn heard(mut self) -> (Self, Vec<Root>) {
        let (verdict, unchecked) = self.inquiry.judge(&self.judge, &mut self.roots);
        (Self { verdict, ..self }, unchecked)
    }

    /// The requests that carry the verdict out, and their key. `None` if nothing has expired.
    fn displacements(self) -> Option<(Key, Vec<Displacement>)> {
        let Self { roots, inquiry, verdict, judge: _ } = self;
        let expired =
            Vec::from_iter(roots.iter().zip(&verdict).filter(|(_, reasons)| reasons.is_empty()).map(|it| it.0));
        let key = expired.first()?.key.clone();
        invariant!("P3", expired.len() < roots.len(), "retention would delete a whole series of {key:?}");
        Some((key, Displacement::all_of(&expired, &inquiry.successors(&roots))))
    }
}

/// One try at what is due in one supernode.
struct Pass {
    node: Arc<Node>,
    map: Arc<Map>,
    state: Arc<State>,
    time: GridTime,
    /// One of its disks is full.
    is_full: bool,
}

impl Node {
    /// Runs for as long as the leader's term lasts.
    pub(crate) async fn keep_retention(self: Arc<Self>, leader: Arc<Leader>) {
        loop {
            let done = *leader.retained.lock();
            let epoch = self.map.wait_until(|map| map.collection.epoch > done).await.collection.epoch;
            let (mut passes, mut version) = (0, 0);
            while let Err(error) = self.clone().pass_over(&leader).await {
                let latest = self.map().map_or(0, |map| map.version);
                let may_get_better =
                    std::mem::replace(&mut version, latest) != latest || self.coordinators.bulletin().outage.is_some();
                passes = if may_get_better { 1 } else { passes + 1 };
                if passes == MAX_PASSES {
                    tracing::warn!("some versions that have expired stay until the next epoch: {error}");
                    break;
                }
                sleep(PAUSE).await;
            }
            *leader.retained.lock() = epoch;
        }
    }

    async fn pass_over(self: Arc<Self>, leader: &Leader) -> Result<()> {
        let (state, map) = (leader.open_state().await, self.map.current()?);
        if !map.domains.has_policies() && state.roots.all_unfinished().next().is_none() {
            return Ok(());
        }
        // Any key's peers will do.
        let time = Gateway::new(&self, Grant::retention(Domain::SHARED), None).time("retention".parse()?).await?;
        Pass { node: self, map, state, time, is_full: leader.has_a_full_disk() }.run().await
    }
}

impl Pass {
    /// A series that fails does not hold the others up.
    async fn run(&self) -> Result<()> {
        let mut outcome = self.give_up_unfinished().await;
        let (map, state, time) = (self.map.clone(), self.state.clone(), self.time);
        let mut due = self.node.host.compute_bulk(move || losing_keys(&map, &state, time)).await;
        for (domain, prefix) in self.own_joint_series() {
            outcome = outcome.and(self.list(domain, prefix).await.map(|series| due.push(series)));
        }
        let thinning = Vec::from_iter(due.into_iter().map(|series| self.thin(series).boxed()));
        stream::iter(thinning)
            .buffer_unordered(SERIES_AT_ONCE)
            .collect::<Vec<_>>()
            .await
            .into_iter()
            .fold(outcome, Result::and)
    }

    fn gateway(&self, domain: Domain) -> Gateway {
        Gateway::new(&self.node, Grant::retention(domain), None)
    }

    async fn give_up_unfinished(&self) -> Result<()> {
        let is_due = |root: &&Root| {
            self.time.earliest_ms.saturating_sub(root.arrived_ms) > UNFINISHED_LASTS_MS
                || root.spare_of().is_some()
                || self.is_full
                || self.node.quotas.is_full(&self.map, root.domain)
        };
        for some in Vec::from_iter(self.state.roots.all_unfinished().filter(is_due)).chunks(SERIES_AT_ONCE) {
            join_all(some.iter().map(|root| self.give_up(root))).await.into_iter().collect::<Result<()>>()?;
        }
        Ok(())
    }

    fn own_joint_series(&self) -> Vec<(Domain, String)> {
        let all =
            self.map.domains.iter().flat_map(|(domain, settings)| settings.policies.iter().map(move |it| (domain, it)));
        let is_own = |prefix: &str| prefix.parse().is_ok_and(|key: Key| self.state.prefix.contains(&key.address()));
        all.filter(|(_, (prefix, policy))| policy.together && is_own(prefix))
            .map(|(domain, it)| (domain, it.0.clone()))
            .collect()
    }

    async fn list(&self, domain: Domain, prefix: String) -> Result<Series> {
        let mut request = ListRequest { prefix: prefix.clone(), all_versions: true, ..ListRequest::default() };
        let (gateway, settings, mut pages) = (self.gateway(domain), self.map.domains.of(domain), Vec::new());
        let is_judged = |root: &Root| root.is_delete_marker() || settings.policy_of(root).is_some();
        loop {
            let page = gateway.list(request.clone()).await?;
            page.roots.last().into_iter().for_each(|last| request.resume_after(last));
            pages.push(page.roots.into_iter().filter(is_judged).collect::<Vec<_>>());
            if !page.more {
                break;
            }
        }
        let map = self.map.clone();
        let sort = move || {
            let all = map.domains.of(domain).series(pages.iter().flatten());
            let roots = all.into_iter().find(|(of, _)| *of == prefix).map(|(_, roots)| roots).unwrap_or_default();
            Series { domain, prefix, roots }
        };
        Ok(self.node.host.compute_bulk(sort).await)
    }

    /// Deletes what the policy does not keep, once the rest has been found whole.
    async fn thin(&self, Series { domain, prefix, roots }: Series) -> Result<()> {
        let (gateway, policies, host) = (self.gateway(domain), &self.map.domains.of(domain).policies, &self.node.host);
        let judge = policies[&prefix].judge(self.time)?;
        let mut trial = Trial { judge, roots, inquiry: Inquiry::default(), verdict: Verdict::new() };
        loop {
            let unchecked;
            (trial, unchecked) = host.compute_bulk(move || trial.heard()).await;
            if are_whole(&gateway, &unchecked).await? {
                break;
            }
            for root in unchecked.chunks(1) {
                if !are_whole(&gateway, root).await? {
                    trial.inquiry.note_unfit(&root[0]);
                }
            }
        }
        let Some((key, displacements)) = host.compute_bulk(move || trial.displacements()).await else { return Ok(()) };

        // Whoever changes the policy then stops the deletions that have passed this check.
        let is_in_force = || self.node.map().is_some_and(|map| map.domains.of(domain).policies == *policies);
        for displacement in displacements {
            let request = self.request(&key, displacement)?;
            gateway.commit(Vec::new(), request, &is_in_force).await?;
        }
        Ok(())
    }

    async fn give_up(&self, unfinished: &Root) -> Result<()> {
        if let Some((key, version)) = unfinished.spare_of() {
            match self.gateway(unfinished.domain).look_up(key, Some(version)).await {
                Err(Error::NotFound(_)) => {}
                still_needed => return still_needed.map(drop),
            }
        }
        let request = self.request(&unfinished.key, Deletion::of(unfinished))?;
        self.gateway(unfinished.domain).commit(Vec::new(), request, &|| true).await.map(drop)
    }

    fn request(&self, key: &Key, action: impl Into<Action>) -> Result<RootRequest> {
        let id =
            RequestId((u128::from(self.node.host.random()) << 64 | u128::from(self.node.host.random())).to_le_bytes());
        Ok(RootRequest::new(id, self.node.map.current()?.collection.epoch, key.clone(), action))
    }
}

/// The series of single keys that lose a version, if all their versions are whole.
fn losing_keys(map: &Map, state: &State, time: GridTime) -> Vec<Series> {
    let (mut losing, mut live) = (Vec::new(), state.roots.live().peekable());
    while let Some(&first) = live.peek() {
        let mut by_domain = BTreeMap::<_, Vec<_>>::new();
        while let Some(root) = live.next_if(|root| root.key == first.key) {
            by_domain.entry(root.domain).or_default().push(root);
        }
        for (domain, all) in by_domain.into_iter().filter(|(_, all)| all.len() > 1) {
            let settings = map.domains.of(domain);
            for (prefix, mut roots) in settings.series(all.iter().copied()) {
                let policy = &settings.policies[prefix];
                roots.iter_mut().for_each(|root| map.access.disown(root));
                let mut loses = |judge: Judge| judge.verdict(&mut roots, |_| false).iter().any(Vec::is_empty);
                // A series that cannot be judged fails later, by itself.
                if !policy.together && policy.judge(time).map_or(true, &mut loses) {
                    losing.push(Series { domain, prefix: prefix.into(), roots });
                }
            }
        }
    }
    losing
}

/// Fails if the grid cannot tell.
async fn are_whole(gateway: &Gateway, roots: &[Root]) -> Result<bool> {
    for some in roots.chunks(MAX_ADDRESSES) {
        match gateway.check(some.iter().map(|root| root.address).collect(), &|| true).await {
            Err(Error::Lost(_)) => return Ok(false),
            checked => checked?,
        }
    }
    Ok(true)
}
