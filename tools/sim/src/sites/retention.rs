//! A random run of all that deletes versions, against each other and under faults: the grid's policies, `expire`, `rm`,
//! `--replace`, `domain set`, and syncs that bring deleted versions back.

use std::{cell::Cell, collections::BTreeMap, time::Duration};

use futures::future::{join, join_all, join5};
use gridvault_api::{
    AdminCommand, DEFAULT_DOMAIN, Deletion, DomainChange, Doubt, PolicyEdit, Role, Root,
    expiry::{Inquiry, Judge, NamedRules, Policy, TimeZone},
};
use gridvault_client::{Client, Findings, PutOptions, SyncOptions};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{
    Site, Sites, expect,
    keeping::{Backup, Flaw, Record, Rule, Span},
    story::FAULTS,
};
use crate::{grid::Shape, nemesis::Nemesis, user::key, world::Dice};

const LENGTH: Duration = Duration::from_secs(120);
/// The grid's policies thin the first two, and `expire` the others. Under a name with a slash, each version has its own key.
const SERIES: [&str; 4] = ["policy", "joint/", "manual", "dated/"];

/// Its hours begin 15 minutes after those of UTC, all year.
const ZONE: &str = "Asia/Kathmandu";

struct Run<'a> {
    site: &'a Site,
    dice: &'a Dice,
    /// Whether hours and years pass, with rules for them, and mounts go missing.
    has_a_calendar: bool,
    writer: Client,
    appender: Client,
    records: BTreeMap<&'static str, Mutex<Record>>,
}

impl Sites {
    /// Panics if a version goes that every rule in force keeps.
    pub fn retain_at_random(seed: u64, has_a_calendar: bool) {
        let (mut shape, dice) = (Shape { nodes: 14, ..Shape::default() }, Dice::new(seed));
        shape.settings.epoch_every = dice.millis(2_000..=8_000);
        shape.settings.postpone_at_most = dice.millis(1_000..=5_000);
        shape.settings.slots_per_node = 3;
        shape.settings.checkpoint_after_bytes = 64 << 10;
        Self::new(seed, shape).run(async |site, second| {
            let [writer, appender] = [Role::Write, Role::Append].map(|role| site.client_as(role));
            let records = SERIES.map(|series| (series, Mutex::default())).into();
            Run { site, dice: &site.grid.world.dice, has_a_calendar, writer, appender, records }.live(second).await;
        });
    }
}

impl Run<'_> {
    async fn live(&self, second: &Site) {
        for series in &SERIES[..2] {
            self.records[series].lock().rules.extend(Rule::ALL[1..].iter().map(|&rule| (rule, 0, Span::from_now())));
            assert!(self.set(series, Rule::Last, 2).await);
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
            drop(timeout(LENGTH, join(all, self.let_years_pass(second))).await);
            nemesis.calm.cancel();
        };
        join(faults, work).await;
        self.site.grid.calm();
        expect(self.site.operator.wait_until_settled().await);
        self.check_the_end().await;
    }

    fn now_ms(&self) -> u64 {
        self.site.grid.world.wall_clock_ms()
    }

    /// Sets all clocks ahead, and has an administrator confirm that.
    async fn let_years_pass(&self, second: &Site) {
        const MINUTES: [u64; 7] = [20, 50, 10 * 60, 20 * 60, 3 * 24 * 60, 20 * 24 * 60, 200 * 24 * 60];
        if !self.has_a_calendar {
            return;
        }
        loop {
            sleep(self.dice.millis(1_000..=8_000)).await;
            let time_ms = self.now_ms() + MINUTES[self.dice.within(0..MINUTES.len())] * 60_000;
            let confirm = async |site: &Site| {
                site.grid.world.skip_to(time_ms);
                drop(
                    timeout(Duration::from_secs(5), site.client.execute(AdminCommand::ConfirmClocks { time_ms })).await,
                );
            };
            join(confirm(self.site), confirm(second)).await;
        }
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
        let mut record = self.records[series].lock();
        listed.iter().for_each(|root| record.note_listed(root));
        for old in seen.1.iter().filter(|old| listed.iter().all(|it| (&it.key, it.version) != (&old.key, old.version)))
        {
            let place = record.of(old);
            assert!(
                record.explains(old, seen.0, self.now_ms()),
                "no rule lets backup {place} of {series} go\n{:?}: {record:?}",
                seen.0
            );
        }
        *seen = (began, listed);
    }

    async fn back_up(&self, series: &str) {
        let (record, is_joint) = (&self.records[series], series.ends_with('/'));
        let (place, is_sound, may_be_a_thiefs) =
            (record.lock().backups.len(), self.dice.chance(0.7), self.dice.chance(0.2));
        let replaces = !is_joint && !may_be_a_thiefs && self.dice.chance(0.1);
        let flaw = (!is_sound).then(|| match self.has_a_calendar && self.dice.chance(0.6) {
            true => Flaw::LacksMount(self.dice.within(0..2)),
            false => Flaw::Torn,
        });
        let mut backup = Backup::new(self.now_ms(), flaw, may_be_a_thiefs, replaces);
        let is_unproved = place % 5 == 4;
        backup.is_unproved = is_unproved;
        record.lock().backups.push(backup);
        let metadata = place.to_le_bytes().to_vec().into();
        let findings = match flaw {
            Some(Flaw::Torn) => Findings::of_doubt(Doubt::KeptChanging),
            Some(Flaw::LacksMount(mount)) => {
                Findings { missing_mounts: vec![vec![mount]], ..Findings::of_doubt(Doubt::MountMissing) }
            }
            None => Findings::default(),
        };
        let options = PutOptions {
            metadata,
            findings,
            replace: replaces,
            is_unproved,
            uptime: Some(uptime),
            ..PutOptions::default()
        };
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
            self.set(SERIES[self.dice.within(0..2)], Rule::Last, self.dice.within(1..=3)).await;
        }
    }

    /// Another administrator, who changes the other rules of the same policies.
    async fn set_spans(&self) {
        loop {
            sleep(self.dice.millis(2_000..=20_000)).await;
            let series = SERIES[self.dice.within(0..2)];
            let (rule, value) = match self.has_a_calendar {
                true => self.any_rule_of_dates(),
                false => (Rule::Within, 2000 * usize::from(self.dice.chance(0.3))),
            };
            self.set(series, rule, value).await;
        }
    }

    fn any_rule_of_dates(&self) -> (Rule, usize) {
        match Rule::ALL[self.dice.within(1..Rule::ALL.len())] {
            Rule::Within => (Rule::Within, [0, 60, 2 * 24 * 60, 30 * 24 * 60][self.dice.within(0..4)]),
            rule => (rule, self.dice.within(0..=3)),
        }
    }

    /// Returns whether the grid has confirmed it. Only then are the rule's earlier values known to have ended.
    async fn set(&self, series: &str, rule: Rule, value: usize) -> bool {
        self.records[series].lock().rules.push((rule, value, Span::from_now()));
        let (rules, timezone) = (named(rule, value), self.has_a_calendar.then(|| ZONE.into()));
        let together = Some(series.ends_with('/'));
        let changes =
            vec![DomainChange::Rules(PolicyEdit { prefix: series.into(), rules, together, timezone, keep_all: false })];
        let command = AdminCommand::SetDomain { domain: DEFAULT_DOMAIN.into(), number: None, changes };
        let is_confirmed = self.site.client.execute(command).await.is_ok();
        if is_confirmed {
            let rules = &mut self.records[series].lock().rules;
            rules.iter_mut().rev().filter(|it| it.0 == rule).skip(1).for_each(|(.., span)| span.end());
        }
        is_confirmed
    }

    /// Takes the steps of `gridvault expire`, with a pause between the verdict and the deletions.
    async fn expire(&self) {
        loop {
            let (series, last) = (SERIES[self.dice.within(2..4)], self.dice.within(1..=3));
            let record = &self.records[series];
            let mut rules = BTreeMap::from(Rule::ALL.map(|rule| (rule, if rule == Rule::Last { last } else { 0 })));
            rules.extend((0..2).filter(|_| self.has_a_calendar).map(|_| self.any_rule_of_dates()));
            record.lock().rules.extend(rules.iter().map(|(&rule, &value)| (rule, value, Span::from_now())));
            let mut roots = self.writer.list_all(series, true).await.unwrap_or_default();
            let judge = Judge {
                policy: rules.into_iter().fold(Policy::default(), |old, (rule, value)| named(rule, value).over(old)),
                now_ms: self.now_ms(),
                zone: TimeZone::posix("NPT-5:45").expect("a zone"),
                trusts_dates: false,
                trusts_appends: false,
                trusts_unproved: false,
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
            let ended = if is_over { Rule::ALL.len() } else { 0 };
            record.lock().rules.iter_mut().rev().take(ended).for_each(|(.., span)| span.end());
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
        for rule in Rule::ALL {
            assert!(self.set(series, rule, usize::from(rule == Rule::Last)).await);
        }
        self.site.collect().await;
        let listed = self.writer.list_all(series, true).await.expect("a listing");
        let record = self.records[series].lock();
        let originals = listed.iter().filter(|root| !root.is_copy()).map(|root| &record.backups[record.of(root)]);
        assert!(
            originals.filter(|it| it.flaw.is_none() && !it.may_be_a_thiefs && !it.is_unproved).count() <= 1,
            "{listed:?}"
        );
    }
}

fn named(rule: Rule, value: usize) -> NamedRules {
    let of = |wanted| (rule == wanted).then_some(value);
    NamedRules {
        last: of(Rule::Last),
        hourly: of(Rule::Hourly),
        daily: of(Rule::Daily),
        weekly: of(Rule::Weekly),
        monthly: of(Rule::Monthly),
        yearly: of(Rule::Yearly),
        within: of(Rule::Within).map(|minutes| Duration::from_secs(60 * minutes as u64)),
    }
}

/// As if one machine wrote all backups.
fn uptime() -> (u64, Duration) {
    thread_local!(static CALLS: Cell<u64> = const { Cell::new(0) });
    (1, Duration::from_millis((1 << 32) + CALLS.replace(CALLS.get() + 1)))
}
