//! A model of one source that is backed up at two sites, which knows the true order of its versions. The leaders' rules, the
//! sync's neighbours and the judge are those that ship.

use std::{collections::BTreeSet, time::Duration};

use gridvault_api::{
    Displacement, Doubt, Facts, Kind, Origin, Retention, SignedTime, VersionId, WriteOrder,
    expiry::{Inquiry, Judge, Policy, TimeZone},
    precedence::{Histories, newest_at},
};

use super::*;
use crate::state::{Outcome, tests::Chain};

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS as i64;
const KEY: &str = "ledger";
const ALL_MOUNTS: u64 = 0b11;

/// What the sites' time servers may do.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Clocks {
    Right,
    /// Only the first site is used. Its clocks fall behind while its nodes run, so that the guarded time stays right.
    SteppedBack,
    /// Ahead or behind, and the guarded time may be as wrong.
    Wild,
}

struct Site {
    chain: Chain,
    error_ms: i64,
    is_guarded: bool,
    /// A commit that its client has given up. The site reads it before any other request.
    delayed: Option<RootRequest>,
}

/// What only the model knows of a version.
struct Truth {
    time_ms: u64,
    is_cut: bool,
    /// One bit for each mount that it has.
    mounts: u64,
}

struct World {
    dice: blake3::OutputReader,
    clocks: Clocks,
    policy: Policy,
    now_ms: u64,
    sites: [Site; 2],
    /// The writer's boot, and when that was.
    boot: (u64, u64),
    /// The mounts that the source has now, as in [`Truth`].
    mounts: u64,
    requests: u32,
    truths: BTreeMap<VersionId, Truth>,
    story: Vec<String>,
    reached: BTreeSet<&'static str>,
}

impl World {
    fn new(seed: u64) -> Self {
        let site = || Site { chain: Chain::new(), error_ms: 0, is_guarded: true, delayed: None };
        let now_ms = 20_000 * DAY_MS as u64;
        let mut world = Self {
            dice: blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof(),
            clocks: [Clocks::Right, Clocks::SteppedBack, Clocks::Wild, Clocks::Wild][seed as usize % 4],
            policy: Policy::default(),
            now_ms,
            sites: [site(), site()],
            boot: (1, now_ms),
            mounts: ALL_MOUNTS,
            requests: 0,
            truths: BTreeMap::new(),
            story: vec![format!("seed {seed}")],
            reached: BTreeSet::new(),
        };
        world.policy.last = 1 + world.roll(3) as usize;
        // No rule can tell the true day of a version whose wrong date contradicts nothing.
        if world.clocks != Clocks::Wild {
            world.policy.daily = world.roll(4) as usize;
            world.policy.within = Some(Duration::from_secs(world.roll(4) * 86_400)).filter(|it| !it.is_zero());
        }
        world
    }

    fn roll(&mut self, sides: u64) -> u64 {
        let mut bytes = [0; 8];
        self.dice.fill(&mut bytes);
        u64::from_le_bytes(bytes) % sides
    }

    /// The site's wall clocks, and its guarded time.
    fn times_ms(&self, site: usize) -> (u64, u64) {
        let wall_ms = self.now_ms.saturating_add_signed(self.sites[site].error_ms);
        (wall_ms, if self.sites[site].is_guarded { self.now_ms } else { wall_ms })
    }

    fn request(&mut self, edit: impl FnOnce(&mut Retention)) -> RootRequest {
        self.requests += 1;
        let mut request = self.sites[0].chain.retention(KEY, self.requests);
        edit(request.retention_mut().unwrap());
        request
    }

    fn send(&mut self, site: usize, request: &RootRequest) -> Option<Root> {
        self.now_ms += 1;
        let (time_ms, arrived_ms) = self.times_ms(site);
        let stamp = Stamp { time_ms, arrived_ms, grid: site as u64, ..Stamp::default() };
        match self.sites[site].chain.decide(request, &stamp, false) {
            Outcome::Rooted(root) => root,
            refusal => self.fail(&format!("{refusal:?}")),
        }
    }

    fn list(&self, site: usize, shelf: Shelf, all_versions: bool) -> Vec<Root> {
        let request = ListRequest { all_versions, shelf, ..ListRequest::default() };
        self.sites[site].chain.state.roots.list(&Grant::founder(), &request, usize::MAX, &Access::default()).roots
    }

    fn versions(&self, site: usize) -> Vec<Root> {
        let mut versions = self.list(site, Shelf::Versions, true);
        versions.sort_by_key(Root::order);
        versions
    }

    fn true_ms(&self, root: &Root) -> u64 {
        self.truths[&root.id].time_ms
    }

    fn fail(&self, why: &str) -> ! {
        let line = |it: &Root| {
            let (order, truth) = (it.facts.order.unwrap(), self.true_ms(it));
            let Root { version, time_ms, behind, .. } = it;
            format!(
                "v{version} of {:?}, made {truth}, dated {time_ms}, boot {}, {behind:?}",
                it.first_grid(),
                order.boot
            )
        };
        let [first, second] = [0, 1].map(|site| Vec::from_iter(self.versions(site).iter().map(line)));
        panic!("{why}, under {:?}\n{}\n{first:#?}\n{second:#?}", self.policy, self.story.join("\n"))
    }

    /// What a client finds that compares its mounts with the site's newest version. A set stands for its own hash.
    fn facts_of_mounts(&mut self, site: usize) -> Facts {
        let last = self.versions(site).pop().map(|root| root.facts).unwrap_or_default();
        let expected = last.mounts.unwrap_or(0) | self.mounts;
        let missing = Box::from_iter([1, 2].into_iter().filter(|mount| expected & !self.mounts & mount != 0));
        let facts = Facts {
            has_files: Some(true),
            has_no_mounts: expected == 0,
            mounts: Some(expected),
            ..Facts::of(Kind::Directory)
        };
        if !missing.is_empty() {
            let (doubt, completeness) = (Some(Doubt::MountMissing), Completeness::Incomplete);
            return Facts { doubt, completeness, missing_mounts: missing, ..facts };
        }
        self.reached.extend((expected != ALL_MOUNTS).then_some("a missing mount that nobody has noticed"));
        let covered = BTreeSet::from_iter(last.covered_mounts().iter().copied().chain(last.mounts).chain([expected]));
        Facts { missing_mounts: covered.into_iter().collect(), ..facts }
    }

    /// A backup as its client commits it now.
    fn backup(&mut self, site: usize, is_cut: bool) -> RootRequest {
        self.now_ms += 1;
        let order = Some(WriteOrder { epoch: Epoch::FIRST, boot: self.boot.0, uptime_ms: self.now_ms - self.boot.1 });
        let began = Some(SignedTime { time_ms: self.times_ms(site).0, ..SignedTime::default() });
        let facts = Facts { order, is_unproved: is_cut, ..self.facts_of_mounts(site) };
        let request = self.request(|it| (it.facts, it.began) = (facts, began));
        self.truths.insert(
            request.version_id(Grant::founder().serial),
            Truth { time_ms: self.now_ms, is_cut, mounts: self.mounts },
        );
        request
    }

    fn back_up(&mut self, site: usize, is_cut: bool) {
        let request = self.backup(site, is_cut);
        self.send(site, &request);
    }

    fn wake(&mut self, site: usize) {
        if let Some(late) = self.sites[site].delayed.take() {
            self.reached.insert("a late commit");
            self.send(site, &late);
        }
    }

    /// Copies so many versions at `most`. One that `returns` also brings back what the target has deleted of its own.
    fn sync(&mut self, source: usize, most: usize, returns: bool) {
        let target = 1 - source;
        self.wake(target);
        let mut known = [self.versions(target), self.list(target, Shelf::DeletedCopies, true)].concat();
        known.extend(self.list(target, Shelf::DeletedOriginals, true).into_iter().filter(|_| !returns));
        self.copy(source, |root| known.iter().all(|it| it.id != root.id), most);
    }

    fn copy(&mut self, source: usize, is_missing: impl Fn(&&Root) -> bool, most: usize) {
        let target = 1 - source;
        let [at_source, at_target] = [source, target].map(|site| self.versions(site));
        let mut histories = Histories::new(source as u64, at_source.clone(), at_target);
        if histories.may_need_tombstones() {
            histories.note_tombstones(&self.list(source, Shelf::DeletedCopies, true));
        }
        for root in at_source.iter().filter(is_missing).take(most) {
            let Root { id, version, began_ms, time_ms, .. } = *root;
            let own = Origin { grid: source as u64, id, version, began_ms, time_ms };
            let origin = root.facts.origin.clone().or(Some(own.into()));
            let request = self.request(|it| {
                (it.facts, it.neighbours) = (Facts { origin, ..root.facts.clone() }, histories.neighbours_of(root));
                it.receipt.address = root.address;
            });
            histories.note_at_target(self.send(target, &request).unwrap());
        }
    }

    /// The key's supernode starts again, empty.
    fn abandon(&mut self, site: usize) {
        self.sites[site].chain = Chain::new();
        self.sites[site].chain.state.roots.start_above(Version(self.now_ms));
    }

    fn judge(&self, now_ms: u64) -> Judge {
        Judge {
            policy: self.policy,
            now_ms,
            zone: TimeZone::UTC,
            trusts_dates: false,
            trusts_appends: true,
            trusts_unproved: false,
            reads_catalogs: true,
            deletes_markers: false,
            together: false,
        }
    }

    /// What the policy keeps of the site's whole versions in their true order, and by their true times.
    fn truly_kept(&self, site: usize) -> BTreeSet<VersionId> {
        let mut whole = self.versions(site);
        whole.retain(|root| matches!(self.truths[&root.id], Truth { is_cut: false, mounts: ALL_MOUNTS, .. }));
        whole.sort_by_key(|root| std::cmp::Reverse(self.true_ms(root)));
        let mut days = BTreeSet::new();
        let is_kept = |(place, root): &(usize, &Root)| {
            let age = Duration::from_millis(self.true_ms(&whole[0]) - self.true_ms(root));
            let is_daily = days.insert(self.true_ms(root) / DAY_MS as u64) && days.len() <= self.policy.daily;
            is_daily || *place < self.policy.last || Some(age) <= self.policy.within
        };
        whole.iter().enumerate().filter(is_kept).map(|(_, root)| root.id).collect()
    }

    fn expire(&mut self, site: usize) {
        let ((wall_ms, guarded_ms), mut series, mut inquiry) =
            (self.times_ms(site), self.versions(site), Inquiry::default());
        let (verdict, _) = inquiry.judge(&self.judge(wall_ms.min(guarded_ms)), &mut series);
        let doomed = Vec::from_iter(series.iter().zip(verdict).filter(|(_, why)| why.is_empty()).map(|it| it.0));
        let kept = self.truly_kept(site);
        // A copy does not bring its original's guarded time along, so one that is dated a little behind passes for that old.
        let is_judged = site == 0 || self.clocks != Clocks::SteppedBack;
        if let Some(loss) = doomed.iter().find(|root| is_judged && kept.contains(&root.id)) {
            self.fail(&format!("site {site} deletes version {}", loss.version));
        }
        for displacement in Displacement::all_of(&doomed, &inquiry.successors(&series)) {
            self.reached.insert("a deletion");
            let request = self.request(|_| {}).with(displacement);
            self.send(site, &request);
        }
    }

    /// Returns whether the site names a newest version.
    fn read(&mut self, site: usize) -> bool {
        let versions = self.versions(site);
        let Some(newest) = self.list(site, Shelf::Versions, false).pop() else { return false };
        if newest.is_contested() {
            self.reached.insert("a contested version");
        } else if versions.iter().any(|other| self.true_ms(other) > self.true_ms(&newest)) {
            self.fail(&format!("site {site} calls version {} the newest", newest.version));
        }
        let (at_ms, (wall_ms, guarded_ms)) = (self.now_ms - self.roll(100 * HOUR_MS), self.times_ms(site));
        let stored = versions.iter().filter(|root| self.true_ms(root) < at_ms).max_by_key(|root| self.true_ms(root));
        // A commit that came late was stored after it was made.
        let is_datable =
            self.clocks != Clocks::Wild && wall_ms == self.now_ms && !self.reached.contains("a late commit");
        let found = newest_at(&versions, at_ms, [wall_ms, wall_ms.min(guarded_ms)]);
        if is_datable && found.is_ok_and(|found| found != stored) {
            self.fail(&format!("site {site} gives another version for {at_ms}"));
        }
        !newest.is_contested()
    }

    fn step(&mut self) {
        self.now_ms += self.roll(12 * HOUR_MS);
        let has_two = self.clocks != Clocks::SteppedBack;
        let (site, draw) = (self.roll(1 + u64::from(has_two)) as usize, self.roll(34));
        self.wake(site);
        let what = match draw {
            0..11 => (self.back_up(site, false), "a backup").1,
            11 => (self.back_up(site, true), "a cut pipe").1,
            12 if has_two => {
                self.wake(1 - site);
                self.sites[site].delayed = Some(self.backup(site, false));
                self.back_up(1 - site, false);
                "a commit that is delayed, and a backup at the other site"
            }
            13..19 if has_two => {
                let (most, returns) = ([1, 2, 99, 99][self.roll(4) as usize], self.roll(4) == 0);
                self.sync(site, most, returns);
                "a sync from here"
            }
            19..23 => {
                // Some machines draw no number for a boot.
                self.boot = (self.roll(3).min(1) * self.now_ms, self.now_ms);
                "a reboot"
            }
            23..26 if self.clocks != Clocks::Right => {
                let error_ms = [0, 0, DAY_MS / 12, 3 * DAY_MS, 800 * DAY_MS][self.roll(5) as usize];
                self.sites[site].error_ms = if has_two && self.roll(2) == 0 { error_ms } else { -error_ms };
                self.sites[site].is_guarded = !has_two || self.roll(2) == 0;
                "a step of the clocks"
            }
            26 if self.roll(3) == 0 => (self.abandon(site), "an abandonment").1,
            27 => {
                self.mounts = self.roll(6).min(ALL_MOUNTS);
                "mounts fail, or return"
            }
            _ => (self.expire(site), "retention").1,
        };
        self.story.push(format!("{}: site {site}, {} ms off: {what}", self.now_ms, self.sites[site].error_ms));
        (0..2).for_each(|site| _ = self.read(site));
    }

    /// The faults end, and the first site takes thirty more nights.
    fn recover(&mut self) {
        self.sites.iter_mut().for_each(|site| site.error_ms = 0);
        (self.now_ms, self.mounts) = (self.now_ms + 900 * DAY_MS as u64, ALL_MOUNTS);
        self.wake(1);
        self.sync(1, usize::MAX, false);
        for night in 0..30 {
            self.now_ms += DAY_MS as u64;
            self.boot = (self.now_ms, self.now_ms);
            self.back_up(0, false);
            self.sync(0, usize::MAX, false);
            for site in 0..2 {
                self.expire(site);
                if !self.read(site) {
                    self.fail(&format!("site {site} names no newest version after night {night}"));
                }
            }
        }
        for site in 0..2 {
            // No backup may have been compared with one that had only some of the mounts.
            let is_compared = |root: &&Root| matches!(root.facts.mounts, Some(0 | ALL_MOUNTS));
            if self.versions(site).iter().filter(is_compared).count() != self.truly_kept(site).len() {
                self.fail(&format!("site {site} keeps more than its policy"));
            }
        }
    }
}

#[test]
fn r23_no_read_calls_an_older_version_the_newest_and_retention_keeps_what_the_true_order_would() {
    let mut reached = BTreeSet::new();
    for seed in 0..2000 {
        let mut world = World::new(seed);
        (0..50).for_each(|_| world.step());
        reached.extend(world.reached.clone());
        if seed % 5 == 0 {
            world.recover();
        }
    }
    assert_eq!(
        reached,
        ["a contested version", "a deletion", "a late commit", "a missing mount that nobody has noticed"].into()
    );
}

#[test]
fn r23_a_version_that_returns_after_an_abandonment_is_older_than_those_since_whatever_their_dates() {
    for is_copied_first in [false, true] {
        let mut world = World::new(2);
        world.back_up(0, false);
        world.sync(0, usize::MAX, false);
        world.abandon(0);
        (world.boot.0, world.sites[0].error_ms) = (0, -DAY_MS);
        world.back_up(0, false);
        world.sync(1, usize::MAX, false);
        world.abandon(1);
        if is_copied_first {
            let [returned, _] = world.versions(0).try_into().unwrap();
            world.copy(0, |root| root.id != returned.id, usize::MAX);
        }
        world.sync(0, usize::MAX, false);
        assert!(world.read(1));
    }
}
