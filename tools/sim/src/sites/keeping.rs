//! The oracle of retention, which shares no code with it.
//!
//! It knows what each client has asked for and when, and between which two listings a version has gone. Unless somebody
//! deleted it by name, each kind of rule must have had a value in that time that let it go, in favour of newer versions
//! that may have been there in that time.

use std::collections::BTreeSet;

use gridvault_api::{Root, rfc3339};
use tokio::time::Instant;

const MINUTE_MS: u64 = 60_000;
const DAY_MS: u64 = 24 * 60 * MINUTE_MS;
const PROBATION_MS: u64 = 7 * DAY_MS;
/// How far the run's zone is ahead of UTC.
const ZONE_MS: u64 = (5 * 60 + 45) * MINUTE_MS;

/// The time in which something may have been so. It has no end while a request for it may still arrive.
#[derive(Clone, Copy, Debug)]
pub struct Span(Instant, Option<Instant>);

impl Span {
    pub fn from_now() -> Self {
        Self(Instant::now(), None)
    }

    pub fn end(&mut self) {
        self.1.get_or_insert_with(Instant::now);
    }

    /// Whether it reaches into the time since `start`.
    fn reaches(&self, start: Instant) -> bool {
        self.1.is_none_or(|end| end >= start)
    }
}

/// The value of `Within` is in minutes. Any rule with the value 0 keeps nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    Last,
    Hourly,
    Daily,
    Weekly,
    Monthly,
    Yearly,
    Within,
}

impl Rule {
    pub const ALL: [Self; 7] =
        [Self::Last, Self::Hourly, Self::Daily, Self::Weekly, Self::Monthly, Self::Yearly, Self::Within];

    /// Whether a version of that date may go for newer ones of these dates. `None` may be any date until now.
    fn lets_go(self, value: usize, old_ms: u64, newer: &[Option<u64>], now_ms: u64) -> bool {
        let period: fn(u64) -> String = match self {
            _ if value == 0 => return true,
            Self::Last => return newer.len() >= value,
            Self::Within => return newer.iter().any(|new| new.unwrap_or(now_ms) > old_ms + value as u64 * MINUTE_MS),
            Self::Hourly => |time_ms| rfc3339(time_ms)[.."2027-01-31T23".len()].into(),
            Self::Daily => |time_ms| rfc3339(time_ms)[.."2027-01-31".len()].into(),
            // 1970 began on a Thursday.
            Self::Weekly => |time_ms| ((time_ms / DAY_MS + 3) / 7).to_string(),
            Self::Monthly => |time_ms| rfc3339(time_ms)[.."2027-01".len()].into(),
            Self::Yearly => |time_ms| rfc3339(time_ms)[.."2027".len()].into(),
        };
        let periods = BTreeSet::from_iter(newer.iter().flatten().map(|time_ms| period(time_ms + ZONE_MS)));
        newer.contains(&None) || periods.len() >= value || periods.contains(&period(old_ms + ZONE_MS))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    Torn,
    LacksMount(u8),
}

#[derive(Debug)]
pub struct Backup {
    pub writing: Span,
    pub alive: Span,
    pub flaw: Option<Flaw>,
    pub may_be_a_thiefs: bool,
    pub is_unproved: bool,
    replaces: bool,
    asked_ms: u64,
    /// What the grid has said, once it has been listed.
    began_ms: Option<u64>,
}

impl Backup {
    pub fn new(asked_ms: u64, flaw: Option<Flaw>, may_be_a_thiefs: bool, replaces: bool) -> Self {
        let span = Span::from_now();
        Self {
            writing: span,
            alive: span,
            flaw,
            may_be_a_thiefs,
            is_unproved: false,
            replaces,
            asked_ms,
            began_ms: None,
        }
    }

    /// Whether it may have been there, and not on probation, at some time since then. One that a sync has brought
    /// back after its deletion never counts again.
    fn may_have_counted(&self, since: Instant, now_ms: u64) -> bool {
        !self.is_unproved
            && self.alive.reaches(since)
            && (!self.may_be_a_thiefs || now_ms >= self.asked_ms + PROBATION_MS)
    }

    fn is_as_good_as(&self, old: &Self) -> bool {
        self.flaw.is_none() || self.flaw == old.flaw || self.flaw == Some(Flaw::Torn) && old.flaw.is_some()
    }
}

/// All that has been asked of one series.
#[derive(Debug, Default)]
pub struct Record {
    /// A version's metadata is its place here.
    pub backups: Vec<Backup>,
    pub removed: Vec<Root>,
    pub rules: Vec<(Rule, usize, Span)>,
}

impl Record {
    pub fn of(&self, root: &Root) -> usize {
        usize::from_le_bytes(root.metadata[..].try_into().expect("a place"))
    }

    pub fn note_listed(&mut self, root: &Root) {
        let place = self.of(root);
        let backup = &mut self.backups[place];
        assert_eq!(*backup.began_ms.get_or_insert(root.began_ms), root.began_ms, "a date has changed");
    }

    /// Whether a version that was there at `since` may be gone now.
    pub fn explains(&self, gone: &Root, since: Instant, now_ms: u64) -> bool {
        let (place, old) = (self.of(gone), &self.backups[self.of(gone)]);
        let others = self.backups.iter().enumerate().filter(|(other, _)| *other != place).map(|(_, it)| it);
        let newer = others.filter(|new| new.writing.reaches(old.writing.0));
        let is_replaced = newer
            .clone()
            .any(|new| new.replaces && new.flaw.is_none() && !new.is_unproved && new.writing.reaches(since));
        let successors = newer.filter(|new| new.may_have_counted(since, now_ms) && new.is_as_good_as(old));
        let dates = Vec::from_iter(successors.map(|new| new.began_ms));
        let lets_go = |kind: Rule| {
            let mut in_force = self.rules.iter().filter(|(rule, _, span)| *rule == kind && span.reaches(since));
            in_force.any(|&(_, value, _)| kind.lets_go(value, gone.began_ms, &dates, now_ms))
        };
        is_replaced
            || self.removed.iter().any(|root| (&root.key, root.version) == (&gone.key, gone.version))
            || Rule::ALL.into_iter().all(lets_go)
    }
}
