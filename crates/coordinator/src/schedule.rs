//! The schedule of garbage collection and scrubbing: when epochs open, and when rounds, audits and scrub passes run.
//!
//! An epoch's round starts once every supernode has entered the epoch. The next epoch opens once that round has
//! finished and the epoch's time is up. Clocks decide only when these things happen, never what is safe to delete.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use gridvault_api::{AdminReply, Level};
use gridvault_block::Epoch;
use gridvault_protocol::{
    abandonment::Gap,
    map::{Map, Scrub, Supernode},
    placement::HealthView,
    prefix::Prefix,
};
use gridvault_wire::round::RoundId;
use tokio::time::Instant;

use crate::{
    round::{Outcome, id_in},
    watch::Watch,
};

/// How many epochs `gridvault gc` must run to free everything. A block touched in *e* is wanted in round *e + 1* and
/// condemned in round *e + 2*. It stays condemned for two more epochs, *e + 3* and *e + 4*, and is killed on entering
/// *e + 5* (R17).
const EPOCHS_TO_KILL: u64 = 5;
/// Every this many epochs, a round is audited. That is once a week, at the usual four hours an epoch.
const AUDIT_EVERY: u64 = 42;
/// A client checks the epoch once a second, and renewing its receipts may have to wait for a failover.
pub const SHORTEST_POSTPONEMENT: Duration = Duration::from_secs(3);
/// An aborted round will probably abort again. It is still retried, since the fault may be in one leader's memory.
/// After a second abort, rounds recount.
const RETRY_ABORTED_AFTER: Duration = Duration::from_secs(600);

pub struct Schedule {
    round: Round,
    /// The scrub pass, and when this coordinator first saw it.
    scrub: (u64, Instant),
    /// The supernodes known to have finished that pass. A disk that restarts has its supernodes scrub again, and in a
    /// large grid some disk always has, so the next pass cannot wait for all to be finished at once.
    scrubbed: BTreeSet<Prefix>,
}

struct Round {
    id: RoundId,
    seen: Instant,
    /// The supernodes known to have entered the epoch.
    entered: BTreeSet<Prefix>,
    started: bool,
    outcome: Option<Outcome>,
    retry_at: Option<Instant>,
    aborts: u32,
    /// Since when this coordinator has held the next epoch back only for backups that must renew their receipts.
    postponed_since: Option<Instant>,
}

impl Round {
    fn new(id: RoundId) -> Self {
        Self {
            id,
            seen: Instant::now(),
            entered: BTreeSet::new(),
            started: false,
            outcome: None,
            retry_at: None,
            aborts: 0,
            postponed_since: None,
        }
    }
}

impl Schedule {
    pub fn new(map: &Map) -> Self {
        let scrub = (map.scrub.pass, Instant::now());
        Self { round: Round::new(id_in(map)), scrub, scrubbed: BTreeSet::new() }
    }

    pub fn request_collection(map: &mut Map, audit: bool) -> AdminReply {
        let collection = &mut map.collection;
        // What retention deletes in the next epoch is to be freed too.
        let deleted_by = if map.domains.has_policies() { collection.epoch.next() } else { collection.epoch };
        collection.requested = collection.requested.max(Epoch(deleted_by.0.saturating_add(EPOCHS_TO_KILL)));
        if audit {
            // The first round that sees all that has been deleted.
            collection.audit_due = deleted_by.next();
        }
        AdminReply::Collected { epoch: collection.requested }
    }

    pub fn request_scrub(map: &mut Map, now_ms: u64) -> AdminReply {
        map.scrub = Scrub { pass: map.scrub.pass.saturating_add(1), started_ms: now_ms, requested: true };
        AdminReply::Scrubbed { pass: map.scrub.pass }
    }

    /// Returns `Some` if a round should start now, with whether it is to be audited. That happens once in each epoch,
    /// when every supernode has entered it, and again some time after an abort.
    pub fn round_due(&mut self, map: &Map, health_view: &HealthView) -> Option<bool> {
        let collection = &map.collection;
        if self.round.id != id_in(map) {
            self.round = Round::new(id_in(map));
        }
        let round = &mut self.round;
        if round.started && round.retry_at.take_if(|at| *at <= Instant::now()).is_none() {
            return None;
        }
        round.entered.extend(map.supernodes.values().filter_map(|supernode| {
            (health_view.contents(supernode)?.epoch == round.id.epoch).then_some(supernode.prefix)
        }));
        round.started = map.supernodes.keys().all(|prefix| prefix.lineage().any(|own| round.entered.contains(&own)));
        let requested = collection.audited < collection.audit_due && collection.audit_due <= round.id.epoch;
        let scheduled = round.id.epoch.0 >= collection.audited.0.saturating_add(AUDIT_EVERY);
        round.started.then_some(requested || scheduled || collection.audit_failed)
    }

    pub fn concluded(&mut self, id: RoundId, outcome: Outcome) {
        if id == self.round.id {
            tracing::info!(epoch = %id.epoch, ?outcome, "a garbage collection round has finished");
            self.round.outcome = Some(outcome);
            let has_aborted = matches!(outcome, Outcome::Aborted(_));
            self.round.aborts += u32::from(has_aborted);
            self.round.retry_at = has_aborted.then(|| Instant::now() + RETRY_ABORTED_AFTER);
        }
    }

    pub fn draft(&mut self, map: &mut Map, health_view: &HealthView, watch: &Watch, now_ms: u64) {
        // A clock that was ahead has left these in the future, where no later coordinator could count from them.
        for began_ms in [&mut map.collection.opened_ms, &mut map.scrub.started_ms] {
            *began_ms = now_ms.min(*began_ms);
        }
        self.draft_epoch(map, health_view, watch, now_ms);
        self.draft_scrub(map, health_view, now_ms);
    }

    fn draft_epoch(&mut self, map: &mut Map, health_view: &HealthView, watch: &Watch, now_ms: u64) {
        // A rebuilt map may have missed the opening of an epoch.
        let entered = map.supernodes.values().filter_map(|supernode| Some(health_view.contents(supernode)?.epoch));
        map.collection.epoch = entered.fold(map.collection.epoch, Epoch::max);

        // Record a finished `gridvault gc` in the map, so that the leaders of later terms do not compact again.
        let compacted = map.supernodes.values().map(|supernode| Some(health_view.survey(supernode)?.compacted)).min();
        map.collection.compacted = map.collection.compacted.max(compacted.flatten().unwrap_or_default());

        let has_retained = |it| health_view.chain(it).is_some_and(|chain| chain.retained >= map.collection.epoch);
        let awaits_retention = map.collection.epoch < map.collection.requested
            && map.domains.has_policies()
            && !map.supernodes.values().all(has_retained);

        let (id, collection, round) = (id_in(map), &mut map.collection, &mut self.round);
        let Some(outcome) = round.outcome.filter(|_| round.id == id) else { return };
        // Blocks are killed only on entering the next epoch, so a failed audit is recorded in time to prevent that.
        if outcome != Outcome::NotAudited {
            collection.audited = round.id.epoch;
            collection.audit_failed = matches!(outcome, Outcome::AuditDisagrees | Outcome::Aborted(_));
        }
        if outcome == (Outcome::Recounted { misses_blocks: true }) {
            Arc::make_mut(&mut map.abandonments).note_missing_blocks(id.epoch);
        }
        if map
            .abandonments
            .orphans_kept_until_ms()
            .is_some_and(|until_ms| map.time.beside(now_ms).earliest_ms() >= until_ms)
        {
            Arc::make_mut(&mut map.abandonments).free_orphans(id.epoch);
        }
        if let Outcome::Aborted(prefix) = outcome {
            if round.aborts > 1 && map.level >= Level::THIRTEEN && !map.abandonments.has_aborted_in(prefix, id.epoch) {
                Arc::make_mut(&mut map.abandonments).note_abort(Gap { prefix, time_ms: now_ms, epoch: id.epoch });
            }
            return;
        }
        let due = has_passed(map.settings.epoch_every, collection.opened_ms, now_ms, round.seen);
        collection.misses_blocks = outcome == Outcome::Recounted { misses_blocks: true };
        if awaits_retention || (!due && collection.epoch >= collection.requested) {
            return;
        }
        let is_awaited = watch.oldest_receipt().is_some_and(|oldest| oldest < round.id.epoch);
        let timeout = map.settings.postpone_at_most.max(SHORTEST_POSTPONEMENT);
        let mut is_overdue = || {
            let guarded_ms = watch.guarded_ms();
            collection.postponed_ms = collection.postponed_ms.into_iter().chain(guarded_ms).min();
            let (since_ms, time_ms) = collection.postponed_ms.zip(guarded_ms).unwrap_or_default();
            has_passed(timeout, since_ms, time_ms, *round.postponed_since.get_or_insert_with(Instant::now))
        };
        if !is_awaited || is_overdue() {
            (collection.epoch, collection.opened_ms, collection.postponed_ms) = (round.id.epoch.next(), now_ms, None);
        }
    }

    fn draft_scrub(&mut self, map: &mut Map, health_view: &HealthView, now_ms: u64) {
        let pass = map.scrub.pass;
        if self.scrub.0 != pass {
            (self.scrub, self.scrubbed) = ((pass, Instant::now()), BTreeSet::new());
        }
        let has_finished = |it: &&Supernode| health_view.survey(it).is_some_and(|survey| survey.scrubbed >= pass);
        self.scrubbed.extend(map.supernodes.values().filter(has_finished).map(|supernode| supernode.prefix));
        if map.supernodes.values().all(|supernode| has_finished(&supernode)) {
            map.scrub.requested = false;
        }
        let is_finished = map.supernodes.keys().all(|prefix| prefix.lineage().any(|own| self.scrubbed.contains(&own)));
        // A pass never ends while some node keeps restarting, or some supernode is down. All others must be scrubbed still.
        let interval = map.settings.scrub_every.saturating_mul(if is_finished { 1 } else { 2 });
        if has_passed(interval, map.scrub.started_ms, now_ms, self.scrub.1) {
            map.scrub = Scrub { pass: pass.saturating_add(1), started_ms: now_ms, requested: false };
        }
    }
}

/// Whether `interval` has passed, by the wall clock (which survives a change of coordinator) or by this process's
/// monotonic clock (in case the wall clock has been set back).
fn has_passed(interval: Duration, then_ms: u64, now_ms: u64, first_seen: Instant) -> bool {
    Duration::from_millis(now_ms.saturating_sub(then_ms)).max(first_seen.elapsed()) >= interval
}
