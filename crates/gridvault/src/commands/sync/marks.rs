//! What lets a sync between two administrators skip a domain, and the marks that any sync leaves at its target.
//!
//! A mark holds a hash of all that a sync of its domain depends on. Versions count by the grids' fingerprints, which cost one
//! call to each supernode. Whatever cannot be learnt or noted only makes a later run look at more.

use std::collections::{BTreeMap, BTreeSet};

use futures::{TryFutureExt, try_join};
use gridvault_api::{DomainInfo, InStep, Issued, SiteCommand, Sites, SyncMark};
use gridvault_block::Domain;
use gridvault_client::{Client, SyncOptions};
use xxhash_rust::xxh3::xxh3_64;

use super::{batches, routes::Route};
use crate::commands::domain;

/// Part of each mark's hash. Raise it if a mark that an earlier release has left must not be believed.
const RULES: u8 = 1;

/// What an administrator can learn of a whole grid in a few calls.
pub struct Survey {
    pub grid: u64,
    pub domains: BTreeMap<Domain, DomainInfo>,
    pub tokens: Vec<Issued>,
    pub sites: Sites,
    fingerprints: BTreeMap<Domain, u64>,
    /// A hash of what else can change a domain's versions: its tokens' revocations, and the grid's abandonments.
    others: BTreeMap<Domain, u64>,
    abandoned: usize,
    time_ms: u64,
}

impl Survey {
    pub async fn of(client: &Client) -> anyhow::Result<Self> {
        let key = "sync".parse()?;
        let rest =
            async { Ok(try_join!(client.grid_info(), client.sites(), client.fingerprints(), client.grid_time(&key))?) };
        let (domains, tokens, (info, sites, fingerprints, time)) =
            try_join!(domain::list(client), client.tokens().err_into(), rest)?;
        let mut others = BTreeMap::<_, u64>::new();
        for Issued { grant, revoked, .. } in &tokens {
            let state = [grant.serial.0, u32::from(*revoked), u32::from(sites.suspended.contains(&grant.serial))];
            *others.entry(grant.domain).or_default() ^= xxh3_64(state.map(u32::to_le_bytes).as_flattened());
        }
        let domains = domains.into_values().map(|it| (it.number, it)).collect();
        let abandoned = info.abandoned.len();
        Ok(Self { grid: info.grid, domains, tokens, sites, fingerprints, others, abandoned, time_ms: time.earliest_ms })
    }

    fn state_of(&self, domain: Domain) -> impl serde::Serialize {
        (domain, self.fingerprints.get(&domain), self.others.get(&domain), self.domains.get(&domain), self.abandoned)
    }
}

/// How the sync of one domain has ended.
#[derive(Clone, Copy, PartialEq)]
pub enum Outcome {
    /// Its mark still holds.
    Skipped,
    /// It has found nothing to do or say. Nor would another run before this time of the source, unless something changes.
    InStep {
        until_ms: u64,
    },
    /// Nothing was left out, but something had to be done or said.
    Complete,
    Behind,
}

/// The surveys of the two grids before a run.
pub struct Before {
    pub source: Survey,
    pub target: Survey,
    marks: BTreeMap<(Domain, [u8; 16]), SyncMark>,
}

impl Before {
    pub fn new(source: Survey, target: Survey) -> Self {
        let ours = target.sites.marks.iter().filter(|mark| mark.grid == source.grid);
        Self { marks: ours.map(|mark| ((mark.domain, mark.source.0), *mark)).collect(), source, target }
    }

    fn state(&self, route: &Route) -> u64 {
        let both = (RULES, self.source.state_of(route.own.number), self.target.state_of(route.theirs.number));
        xxh3_64(&serde_json::to_vec(&both).expect("settings have only plain fields"))
    }

    /// How a sync of this route would end, if that is known without one.
    pub fn foresee(&self, route: &Route, options: &SyncOptions) -> Option<Outcome> {
        let holds = |known: InStep| {
            (known.deletions >= options.deletions && known.returns >= options.returns)
                && self.source.time_ms < known.until_ms
                && known.state == self.state(route)
        };
        let ends = [(&self.source, &route.own), (&self.target, &route.theirs)];
        match self.marks.get(&(route.theirs.number, route.own.salts[0].0)).and_then(|mark| mark.in_step) {
            _ if options.again || options.mends => None,
            Some(known) if holds(known) => Some(Outcome::Skipped),
            _ => (ends.iter().all(|(survey, domain)| !survey.fingerprints.contains_key(&domain.number)))
                .then_some(Outcome::InStep { until_ms: u64::MAX }),
        }
    }

    /// The marks of a run over all domains that began at `time_ms`. The last dates all that are in step.
    pub async fn marks_after(
        &self,
        [source, target]: [&Client; 2],
        outcomes: &[(&Route, Outcome)],
        options: &SyncOptions,
        of_grid: SyncMark,
    ) -> anyhow::Result<Vec<SyncMark>> {
        let (at_source, at_target) = match outcomes.iter().any(|(_, it)| matches!(it, Outcome::InStep { .. })) {
            true => try_join!(source.fingerprints(), target.fingerprints())?,
            false => Default::default(),
        };
        let (mut marks, mut confirmed) = (Vec::new(), BTreeSet::new());
        for &(route, outcome) in outcomes.iter().filter(|(_, outcome)| *outcome != Outcome::Behind) {
            confirmed.insert((route.theirs.number, route.own.salts[0].0));
            // What the run has seen is then not what the mark's hash stands for.
            let has_changed = at_source.get(&route.own.number) != self.source.fingerprints.get(&route.own.number)
                || at_target.get(&route.theirs.number) != self.target.fingerprints.get(&route.theirs.number);
            let SyncOptions { deletions, returns, .. } = *options;
            let in_step = match outcome {
                Outcome::Skipped => continue,
                Outcome::InStep { until_ms } if !has_changed => {
                    Some(InStep { state: self.state(route), until_ms, deletions, returns })
                }
                _ => None,
            };
            marks.push(SyncMark { in_step, ..route.mark(of_grid) });
        }
        let behind = self.marks.iter().filter(|(name, mark)| mark.in_step.is_some() && !confirmed.contains(*name));
        marks.extend(behind.map(|(_, mark)| SyncMark { in_step: None, ..*mark }).chain([of_grid]));
        Ok(marks)
    }
}

/// Sends the marks in their order.
pub async fn leave(target: &Client, marks: &[SyncMark]) -> gridvault_client::Result<()> {
    batches::send(target, marks, SiteCommand::MAX_ITEMS, SiteCommand::NoteSync).await
}
