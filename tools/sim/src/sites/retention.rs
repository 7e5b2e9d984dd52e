//! A random run of all that deletes versions, against each other and under faults: the grid's policies, `expire`, `rm`,
//! `--replace`, `domain set`, and syncs that bring deleted versions back.
//!
//! The oracle shares no code with retention. It knows what each client has asked for and when, and between which two
//! listings a version has gone. Unless somebody deleted it by name, some rule that may have been in force in that time must
//! have had enough newer versions, which may have been there in that time.

use std::{cell::Cell, collections::BTreeMap, time::Duration};

use futures::future::{join, join_all, join5};
use gridvault_api::{
    AdminCommand, DEFAULT_DOMAIN, Deletion, DomainChange, Doubt, PolicyEdit, Role, Root,
    expiry::{Inquiry, Judge, NamedRules, Policy, TimeZone},
};
use gridvault_client::{Client, PutOptions, SyncOptions};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{Site, Sites, expect, story::FAULTS};
use crate::{grid::Shape, nemesis::Nemesis, user::key, world::Dice};

const LENGTH: Duration = Duration::from_secs(120);
/// The grid's policies thin the first two, and `expire` the others. Under a name with a slash, each version has its own key.
const SERIES: [&str; 4] = ["policy", "joint/", "manual", "dated/"];

/// The time in which something may have been so. It has no end while a request for it may still arrive.
#[derive(Clone, Copy, Debug)]
struct Span(Instant, Option<Instant>);

impl Span {
    fn from_now() -> Self {
        Self(Instant::now(), None)
    }

    fn end(&mut self) {
        self.1.get_or_insert_with(Instant::now);
    }

    /// Whether it reaches into the time since `start`.
    fn reaches(&self, start: Instant) -> bool {
        self.1.is_none_or(|end| end >= start)
    }
}

#[derive(Debug)]
struct Backup {
    writing: Span,
    alive: Span,
    is_sound: bool,
    may_be_a_thiefs: bool,
    replaces: bool,
}

/// All that has been asked of one series.
#[derive(Debug, Default)]
struct Record {
    /// A version's metadata is its place here.
    backups: Vec<Backup>,
    removed: Vec<Root>,
    /// Each `--keep-last`.
    counts: Vec<(Span, usize)>,
    /// Whether `--keep-within` keeps everything.
    keeps_all: Vec<(Span, bool)>,
}

impl Record {
    fn of(&self, root: &Root) -> usize {
        usize::from_le_bytes(root.metadata[..].try_into().expect("a place"))
    }

    /// Whether a version that was there at `since` may be gone now.
    fn explains(&self, gone: &Root, since: Instant) -> bool {
        let (place, old) = (self.of(gone), &self.backups[self.of(gone)]);
        let others = self.backups.iter().enumerate().filter(|(other, _)| *other != place).map(|(_, it)| it);
        let newer = others.filter(|new| new.writing.reaches(old.writing.0));
        let is_replaced = newer.clone().any(|new| new.replaces && new.is_sound && new.writing.reaches(since));
        let successors = newer.filter(|new| new.alive.reaches(since) && !new.may_be_a_thiefs);
        let successors = successors.filter(|new| new.is_sound || !old.is_sound).count();
        is_replaced
            || self.removed.iter().any(|root| (&root.key, root.version) == (&gone.key, gone.version))
            || self.keeps_all.iter().any(|(span, keeps_all)| span.reaches(since) && !keeps_all)
                && self.counts.iter().any(|(span, count)| span.reaches(since) && successors >= *count)
    }
}

struct Run<'a> {
    site: &'a Site,
    dice: &'a Dice,
    writer: Client,
    appender: Client,
    records: BTreeMap<&'static str, Mutex<Record>>,
}

impl Sites {
    /// Panics if a version goes that every rule in force keeps.
    pub fn retain_at_random(seed: u64) {
        let (mut shape, dice) = (Shape { nodes: 14, ..Shape::default() }, Dice::new(seed));
        shape.settings.epoch_every = dice.millis(2_000..=8_000);
        shape.settings.postpone_at_most = dice.millis(1_000..=5_000);
        shape.settings.slots_per_node = 3;
        shape.settings.checkpoint_after_bytes = 64 << 10;
        Self::new(seed, shape).run(async |site, second| {
            let [writer, appender] = [Role::Write, Role::Append].map(|role| site.client_as(role));
            let records = SERIES.map(|series| (series, Mutex::default())).into();
            Run { site, dice: &site.grid.world.dice, writer, appender, records }.live(second).await;
        });
    }
}

impl Run<'_> {
    async fn live(&self, second: &Site) {
        self.records.values().for_each(|record| record.lock().keeps_all.push((Span::from_now(), false)));
        for series in &SERIES[..2] {
            assert!(self.set_count(series, 2).await);
        }
        let nemesis = Nemesis::new(&self.site.grid, vec!["user".into()]);
        let faults = async {
            while let Some(fault) = self.dice.pick(FAULTS).filter(|_| !nemesis.calm.is_cancelled()) {
                expect(nemesis.inflict(fault).await);
                sleep(self.dice.millis(500..=20_000)).await;
            }
        };
        let work = async {
            let clients = join_all(SERIES.map(|series| self.use_series(series)));
            let all = join5(clients, self.set_counts(), self.set_spans(), self.expire(), self.sync(second));
            drop(timeout(LENGTH, all).await);
            nemesis.calm.cancel();
        };
        join(faults, work).await;
        self.site.grid.calm();
        expect(self.site.operator.wait_until_settled().await);
        self.check_the_end().await;
    }

    /// Backs up, removes the newest version now and then, and looks after each step what has gone.
    async fn use_series(&self, series: &str) {
        let mut seen = (Instant::now(), Vec::<Root>::new());
        loop {
            let record = &self.records[series];
            match seen.1.iter().max_by_key(|root| record.lock().of(root)).filter(|_| self.dice.chance(0.4)) {
                Some(newest) => self.remove(record, newest).await,
                None => self.back_up(series).await,
            }
            self.look(series, &mut seen).await;
            sleep(self.dice.millis(50..=3_000)).await;
        }
    }

    async fn look(&self, series: &str, seen: &mut (Instant, Vec<Root>)) {
        let began = Instant::now();
        let Ok(listed) = self.writer.list_all(series, true).await else { return };
        let record = self.records[series].lock();
        for old in seen.1.iter().filter(|old| listed.iter().all(|it| (&it.key, it.version) != (&old.key, old.version)))
        {
            let place = record.of(old);
            assert!(
                record.explains(old, seen.0),
                "no rule lets backup {place} of {series} go\n{:?}: {record:?}",
                seen.0
            );
        }
        *seen = (began, listed);
    }

    async fn back_up(&self, series: &str) {
        let (record, span, is_joint) = (&self.records[series], Span::from_now(), series.ends_with('/'));
        let (place, is_sound, may_be_a_thiefs) =
            (record.lock().backups.len(), self.dice.chance(0.7), self.dice.chance(0.2));
        let replaces = !is_joint && !may_be_a_thiefs && self.dice.chance(0.1);
        record.lock().backups.push(Backup { writing: span, alive: span, is_sound, may_be_a_thiefs, replaces });
        let metadata = place.to_le_bytes().to_vec().into();
        let options = PutOptions { metadata, replace: replaces, uptime: Some(uptime), ..PutOptions::default() };
        if !is_sound {
            options.progress.distrust(Doubt::KeptChanging);
        }
        let key = key(&if is_joint { format!("{series}{place}") } else { series.into() });
        let client = if may_be_a_thiefs { &self.appender } else { &self.writer };
        if client.put_bytes(&key, self.site.data(100), options).await.is_ok() {
            record.lock().backups[place].writing.end();
        }
    }

    async fn remove(&self, record: &Mutex<Record>, root: &Root) {
        record.lock().removed.push(root.clone());
        if self.writer.delete(&root.key, Deletion::of(root)).await.is_ok() {
            let mut record = record.lock();
            let place = record.of(root);
            record.backups[place].alive.end();
        }
    }

    async fn set_counts(&self) {
        loop {
            sleep(self.dice.millis(2_000..=20_000)).await;
            self.set_count(SERIES[self.dice.within(0..2)], self.dice.within(1..=3)).await;
        }
    }

    /// Another administrator, who changes another rule of the same policies.
    async fn set_spans(&self) {
        loop {
            sleep(self.dice.millis(2_000..=20_000)).await;
            self.set_span(SERIES[self.dice.within(0..2)], self.dice.chance(0.3)).await;
        }
    }

    async fn set_count(&self, series: &str, count: usize) -> bool {
        self.set(series, NamedRules { last: Some(count), ..NamedRules::default() }, count, |it| &mut it.counts).await
    }

    async fn set_span(&self, series: &str, keeps_all: bool) -> bool {
        let within = Some(1000 * u32::from(keeps_all) * LENGTH);
        self.set(series, NamedRules { within, ..NamedRules::default() }, keeps_all, |it| &mut it.keeps_all).await
    }

    /// Returns whether the grid has confirmed it. Only then are the rule's earlier values known to have ended.
    async fn set<T>(
        &self,
        series: &str,
        rules: NamedRules,
        value: T,
        of: fn(&mut Record) -> &mut Vec<(Span, T)>,
    ) -> bool {
        of(&mut self.records[series].lock()).push((Span::from_now(), value));
        let together = Some(series.ends_with('/'));
        let changes =
            vec![DomainChange::Rules(PolicyEdit { prefix: series.into(), rules, together, ..Default::default() })];
        let command = AdminCommand::SetDomain { domain: DEFAULT_DOMAIN.into(), number: None, changes };
        let is_confirmed = self.site.client.execute(command).await.is_ok();
        if is_confirmed {
            of(&mut self.records[series].lock()).iter_mut().rev().skip(1).for_each(|(span, _)| span.end());
        }
        is_confirmed
    }

    /// Takes the steps of `gridvault expire`, with a pause between the verdict and the deletions.
    async fn expire(&self) {
        loop {
            let (series, last) = (SERIES[self.dice.within(2..4)], self.dice.within(1..=3));
            let record = &self.records[series];
            record.lock().counts.push((Span::from_now(), last));
            let mut roots = self.writer.list_all(series, true).await.unwrap_or_default();
            let judge = Judge {
                policy: Policy { last, ..Policy::default() },
                now_ms: self.site.grid.world.wall_clock_ms(),
                zone: TimeZone::UTC,
                trusts_dates: false,
                trusts_appends: false,
                reads_catalogs: true,
                deletes_markers: true,
                together: series.ends_with('/'),
            };
            let mut inquiry = Inquiry::default();
            let (verdict, _) = inquiry.judge(&judge, &mut roots);
            sleep(self.dice.millis(100..=5_000)).await;
            let (successors, mut is_over) = (inquiry.successors(&roots), true);
            for (root, _) in roots.iter().zip(verdict).filter(|(_, reasons)| reasons.is_empty()) {
                let outcome = self.writer.displace(&[root], &successors).await;
                is_over &= matches!(outcome, Ok(()) | Err(gridvault_client::Error::Refused(_)));
            }
            record.lock().counts.last_mut().filter(|_| is_over).into_iter().for_each(|(span, _)| span.end());
        }
    }

    async fn sync(&self, second: &Site) {
        let options = SyncOptions { returns: true, ..SyncOptions::default() };
        loop {
            sleep(self.dice.millis(2_000..=30_000)).await;
            let (source, target) = if self.dice.chance(0.6) { (self.site, second) } else { (second, self.site) };
            drop(source.sync_to(target, &options).await);
        }
    }

    /// Retention does delete: of the sound versions that were written here, one is left.
    async fn check_the_end(&self) {
        let series = SERIES[0];
        assert!(self.set_count(series, 1).await && self.set_span(series, false).await);
        self.site.collect().await;
        let listed = self.writer.list_all(series, true).await.expect("a listing");
        let record = self.records[series].lock();
        let originals = listed.iter().filter(|root| !root.is_copy()).map(|root| &record.backups[record.of(root)]);
        assert!(originals.filter(|it| it.is_sound && !it.may_be_a_thiefs).count() <= 1, "{listed:?}");
    }
}

/// As if one machine wrote all backups.
fn uptime() -> (u64, Duration) {
    thread_local!(static CALLS: Cell<u64> = const { Cell::new(0) });
    (1, Duration::from_millis((1 << 32) + CALLS.replace(CALLS.get() + 1)))
}
