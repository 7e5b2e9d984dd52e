//! Tells the target how the probation of each original has ended.
//!
//! The copy of a version that is on probation [awaits its source](api::Facts::awaits_source), and displaces nothing. A later
//! run disowns it, if the version's token has been revoked in time, or else vouches for it. A tombstone can tell either too.

use std::collections::{BTreeMap, BTreeSet};

use futures::{FutureExt, TryStreamExt};
use gridvault_api::{self as api, Amendment, Day, ListRequest, Root, Shelf, VersionId, expiry::PROBATION};

use super::{
    Run, Synced, each,
    listing::{Listed, ids, tombstones},
    plan::comes_from,
};
use crate::{Error, Result};

/// Whether no revocation at the source can reach this version any more, and none has.
pub(super) fn has_passed(original: &Root, heard_ms: u64) -> bool {
    !original.is_on_probation(heard_ms) && !original.facts.awaits_source
}

fn unchanged(copy: &Root) -> Amendment {
    Amendment {
        was_held_until_ms: Some(copy.held_until_ms),
        is_copied: true,
        ..Amendment::hold(copy, copy.held_until_ms)
    }
}

impl Run<'_> {
    /// Disowns the copies of the disowned versions that the source has deleted.
    pub async fn disown_orphans(&self, is_complete: bool) -> Result<()> {
        let asking = self.deleted_disowned(!is_complete);
        let Some(disowned) = self.source.unless_down(asking).await? else {
            if is_complete {
                (self.report)(Synced::Unlisted);
            }
            return Ok(());
        };
        if disowned.is_empty() {
            return Ok(());
        }
        let request = ListRequest { days: BTreeSet::from_iter(disowned.values().copied()), ..self.all_versions() };
        let is_due = |it: &Root| {
            it.domain == self.to.domain && it.is_copy() && !it.facts.is_disowned && disowned.contains_key(&it.id)
        };
        let due: Vec<_> =
            self.target.pages(request).try_filter(|it| std::future::ready(is_due(it))).try_collect().await?;
        let disown = async |copy: &Root| {
            self.settle_update(copy, self.disown(copy).await.map(|()| Some(Synced::Updated(copy.clone()))))
        };
        each(&due, |copy| disown(copy).boxed_local()).await
    }

    /// Vouches for the copies whose originals have passed their probation, as they or their tombstones show.
    pub async fn vouch_for_copies(&self, listed: &Listed) -> Result<()> {
        let may_be_due = |copy: &&Root| {
            copy.facts.awaits_source
                && !copy.facts.is_disowned
                && Day::of(copy.began_ms) <= self.last_day_to_vouch_for()
        };
        let (mut due, at_source) = (Vec::from_iter(listed.target.iter().filter(may_be_due)), ids(&listed.source));
        let is_an_orphan = |copy: &&Root| comes_from(copy, &self.from) && !at_source.contains(&copy.id);
        let orphans = Vec::from_iter(due.iter().copied().filter(is_an_orphan));
        let shelf = Shelf::DeletedOriginals;
        let asking = tombstones(&self.source.client, self.from.domain, shelf, &self.options.prefix, &orphans);
        let mut buried = self.source.unless_down(asking).await?.unwrap_or_default();
        self.writers.doubt(&mut buried);
        // A tombstone that has forgotten its writer cannot tell of a revocation.
        let originals = listed.source.iter().chain(buried.iter().filter(|tombstone| tombstone.by_append));
        let passed = BTreeSet::from_iter(originals.filter(|it| has_passed(it, self.writers.heard_ms)).map(|it| it.id));
        self.note_probations(&buried);
        self.note_awaiting(listed.target.iter().filter(|it| it.facts.awaits_source).map(|it| Day::of(it.began_ms)));
        due.retain(|copy| passed.contains(&copy.id));
        let vouch = async |copy: &Root| {
            let vouched = self.amend(copy, Amendment { vouches: true, ..unchanged(copy) }).await;
            self.settle_update(copy, vouched.map(|()| None))
        };
        each(&due, |copy| vouch(copy).boxed_local()).await
    }

    /// Notes when the first of these originals will pass its probation.
    pub fn note_probations(&self, originals: &[Root]) {
        let pending = originals.iter().filter(|it| it.is_on_probation(self.writers.heard_ms) && !it.facts.is_disowned);
        self.note_due(pending.map(|it| it.arrived_ms));
    }

    /// The same for copies that began on these days, whose originals need not be listed yet.
    pub fn note_awaiting(&self, days: impl Iterator<Item = Day>) {
        self.note_due(days.filter(|day| *day > self.last_day_to_vouch_for()).map(Day::start_ms));
    }

    fn note_due(&self, starts_ms: impl Iterator<Item = u64>) {
        let ends_ms = starts_ms.map(|start_ms| start_ms.saturating_add(PROBATION.as_millis() as u64));
        self.due_ms.set(ends_ms.fold(self.due_ms.get(), u64::min));
    }

    /// No version that began on a later day has passed its probation.
    pub fn last_day_to_vouch_for(&self) -> Day {
        Day::of(self.writers.heard_ms.saturating_sub(PROBATION.as_millis() as u64))
    }

    pub async fn disown(&self, copy: &Root) -> Result<()> {
        self.amend(copy, Amendment { disowns: true, ..unchanged(copy) }).await
    }

    /// Each with the day on which it began.
    async fn deleted_disowned(&self, partial: bool) -> Result<BTreeMap<VersionId, Day>> {
        let request = ListRequest { shelf: Shelf::DeletedDisowned, partial, ..self.all_versions() };
        let buried: Vec<Root> = match self.source.client.pages(request).try_collect().await {
            // A release that does not know this shelf remembers no writers.
            Err(Error::Refused(api::Error::Invalid(_))) => Vec::new(),
            buried => buried?,
        };
        Ok(buried.iter().filter(|it| it.domain == self.from.domain).map(|it| (it.id, Day::of(it.began_ms))).collect())
    }
}
