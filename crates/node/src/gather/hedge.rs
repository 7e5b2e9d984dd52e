//! When a read stops waiting for some holders and asks others, and which nodes later reads avoid. It does no I/O, and reads no
//! clock.

use std::{collections::BTreeMap, time::Duration};

use gridvault_protocol::{QUORUM, SLOTS, map::Holder};
use gridvault_wire::peer::Reach;
use tokio::time::Instant;

use super::{ASK_EVERY, LONGEST_STANDSTILL, LONGEST_WAIT, Purpose};

/// Rather than drop the fragments that it has, a client's read keeps asking the holders that have failed, for as long
/// as those fragments took, and at most for this long. A quick read does better to start again, with a newer map.
const LONGEST_INSISTENCE: Duration = Duration::from_secs(5);

pub enum Event<'a> {
    /// These requests have been sent, of which there may be none.
    Asked(&'a [Holder]),
    Answered(Holder),
    Failed {
        holder: Holder,
        is_only_busy: bool,
    },
    /// The [`Hedge::deadline`] has passed.
    Late {
        awaits_a_piece: bool,
        /// When some read of this node was last late for a piece, although it had got something.
        crowded: &'a mut Option<Instant>,
    },
    /// No request is open, and some block is incomplete.
    NobodyIsLeft,
    Ended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Next {
    #[default]
    GoOn,
    /// Stop counting on the open requests.
    AskOthers,
    /// Ask the holders that have failed, after [`ASK_EVERY`].
    AskAgain,
    GiveUp,
}

/// Why later reads ask a node last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Avoid {
    /// Its disks are busy, or slower than decoding around them. Its leaders may be healthy.
    Slow,
    /// A read has stood still at it. Only that is worth decoding a stripe's piece for.
    Stuck,
    Failed,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Decision {
    pub next: Next,
    pub avoid: Vec<(Holder, Avoid)>,
}

/// Times the holders of one read: which have yet to answer, and how long the others took.
pub struct Hedge {
    purpose: Purpose,
    began: Instant,
    /// When the last request was sent, or the deadline last passed.
    since: Instant,
    /// The number of each holder's requests that are unanswered.
    awaited: BTreeMap<Holder, usize>,
    overdue: BTreeMap<Holder, usize>,
    answers: usize,
    /// How long two thirds of the holders took to answer. If three of nine are frozen, no more than that will answer.
    usual: Option<Duration>,
    insists_until: Option<Instant>,
}

impl Hedge {
    pub fn new(purpose: Purpose, now: Instant) -> Self {
        let (awaited, overdue) = Default::default();
        Self { purpose, began: now, since: now, awaited, overdue, answers: 0, usual: None, insists_until: None }
    }

    /// No fixed time would do: a millisecond is usual for a cache, and a second for a hard disk with a queue.
    pub fn deadline(&self) -> Instant {
        self.since
            + match (self.purpose, self.usual) {
                // In a restore this means that all the disks have long queues, so asking more disks would not help.
                (Purpose::Client(Reach::Around, _), None) => 5 * LONGEST_WAIT,
                (_, None) => LONGEST_WAIT,
                (Purpose::Client(..), Some(usual)) => Duration::from_millis(100) + 3 * usual,
                (Purpose::Background(_), Some(usual)) => LONGEST_WAIT + usual,
            }
    }

    /// `moved` is when the read last got some bytes, or moved up in a queue.
    pub fn step(&mut self, event: Event, moved: Option<Instant>, now: Instant) -> Decision {
        let mut decision = Decision::default();
        match event {
            Event::Asked(holders) => {
                for holder in holders {
                    *self.awaited.entry(*holder).or_default() += 1;
                    self.since = now;
                }
                // A read of striped blocks may ask so few holders that all of them are frozen.
                if self.overdue.is_empty() && self.awaited.len() <= SLOTS - QUORUM {
                    self.usual.get_or_insert(now - self.began);
                }
            }
            Event::Answered(holder) => {
                self.answers += usize::from(self.forget(holder));
                if self.answers >= 2 * self.awaited.len() {
                    self.usual.get_or_insert(now - self.began);
                }
            }
            Event::Failed { holder, is_only_busy } => {
                self.forget(holder);
                let is_slow = is_only_busy && !self.purpose.is_background();
                decision.avoid.push((holder, if is_slow { Avoid::Slow } else { Avoid::Failed }));
            }
            Event::Late { awaits_a_piece, crowded } => decision = self.late(awaits_a_piece, crowded, moved, now),
            Event::NobodyIsLeft => {
                let invested = moved.map_or(Duration::ZERO, |at| at - self.began).min(LONGEST_INSISTENCE);
                let has_time = now + ASK_EVERY < *self.insists_until.get_or_insert(now + invested);
                decision.next = if has_time && !self.purpose.is_background() { Next::AskAgain } else { Next::GiveUp };
            }
            Event::Ended => decision.avoid.extend(self.overdue.keys().map(|holder| (*holder, Avoid::Slow))),
        }
        decision
    }

    fn late(
        &mut self,
        awaits_a_piece: bool,
        crowded: &mut Option<Instant>,
        moved: Option<Instant>,
        now: Instant,
    ) -> Decision {
        let (since, mut avoid) = (std::mem::replace(&mut self.since, now), None);
        if self.purpose.is_background() {
            avoid = Some(Avoid::Failed);
        } else if self.usual.is_none() && moved > Some(since) {
            // Most holders are slow, and at work. More requests would only lengthen the queues.
            return Decision::default();
        } else if awaits_a_piece {
            // Decoding a piece moves nine times its bytes. On full links, each such hedge would cause the next.
            *crowded = moved.max(*crowded);
            if crowded.is_some_and(|at| now - at < LONGEST_STANDSTILL) {
                if now - moved.map_or(self.began, |at| at.max(self.began)) < LONGEST_WAIT {
                    return Decision::default();
                }
                avoid = Some(Avoid::Stuck);
            }
        }
        let avoid = self.awaited.keys().filter_map(|holder| Some((*holder, avoid?))).collect();
        for (holder, requests) in std::mem::take(&mut self.awaited) {
            *self.overdue.entry(holder).or_default() += requests;
        }
        Decision { next: Next::AskOthers, avoid }
    }

    /// Notes the end of a request, and returns whether it was the holder's last.
    fn forget(&mut self, holder: Holder) -> bool {
        let open = if self.overdue.contains_key(&holder) { &mut self.overdue } else { &mut self.awaited };
        let left = open.remove(&holder).unwrap_or(0).saturating_sub(1);
        open.extend((left > 0).then_some((holder, left)));
        left == 0
    }
}

#[cfg(test)]
mod tests {
    use gridvault_api::Serial;
    use gridvault_protocol::map::{DiskId, NodeId};
    use gridvault_wire::peer::Urgency;

    use super::*;

    const RESTORE: Purpose = Purpose::Client(Reach::Around, Serial(1));
    const SMALL: Purpose = Purpose::Client(Reach::Exact, Serial(1));
    const REPAIR: Purpose = Purpose::Background(Urgency::Normal);

    fn holder(number: usize) -> Holder {
        Holder { node: NodeId(number as _), disk: DiskId(number as _) }
    }

    /// Some of the holders that are `asked` answer after 10 ms, and the others never. Returns after how many milliseconds others
    /// are asked, and why the silent ones are avoided from then on.
    fn hedged(
        purpose: Purpose,
        asked: usize,
        answering: usize,
        pieces: bool,
        was_crowded: bool,
    ) -> (u128, Option<Avoid>) {
        let began = Instant::now();
        let (mut hedge, mut crowded) = (Hedge::new(purpose, began), was_crowded.then_some(began));
        let moved = (answering > 0).then(|| began + Duration::from_millis(10));
        hedge.step(Event::Asked(&Vec::from_iter((0..asked).map(holder))), None, began);
        for number in 0..answering {
            hedge.step(Event::Answered(holder(number)), moved, moved.unwrap());
            hedge.step(Event::Asked(&[]), moved, moved.unwrap());
        }
        loop {
            let now = hedge.deadline();
            let decision = hedge.step(Event::Late { awaits_a_piece: pieces, crowded: &mut crowded }, moved, now);
            if decision.next == Next::AskOthers {
                let slow = hedge.step(Event::Ended, moved, now).avoid;
                assert_eq!(slow, Vec::from_iter((answering..asked).map(|number| (holder(number), Avoid::Slow))));
                return ((now - began).as_millis(), decision.avoid.first().map(|(_, why)| *why));
            }
        }
    }

    #[test]
    fn others_are_asked_once_a_holder_is_far_behind_the_rest_and_that_would_help() {
        for (case, purpose, asked, answering, pieces, was_crowded, expected) in [
            ("three of nine hang", RESTORE, 9, 6, false, false, (130, None)),
            ("all disks have queues", RESTORE, 9, 0, false, false, (10_000, None)),
            ("and some move", RESTORE, 9, 2, false, false, (20_000, None)),
            ("a small read gets nothing", SMALL, 9, 0, false, false, (2000, None)),
            ("a lone piece hangs", SMALL, 1, 0, true, false, (100, None)),
            ("the same on full links", SMALL, 1, 0, true, true, (2000, Some(Avoid::Stuck))),
            ("a piece is late, and others came", RESTORE, 9, 8, true, false, (2080, Some(Avoid::Stuck))),
            ("a repair", REPAIR, 9, 8, true, true, (2010, Some(Avoid::Failed))),
        ] {
            assert_eq!(hedged(purpose, asked, answering, pieces, was_crowded), expected, "{case}");
        }
    }

    #[test]
    fn only_a_clients_read_that_has_taken_long_insists_and_not_for_ever() {
        let (began, at) = (Instant::now(), Duration::from_millis);
        for (purpose, moved_ms, later_ms, expected) in [
            (RESTORE, 100, 0, Next::GiveUp),
            (RESTORE, 3000, 2000, Next::AskAgain),
            (RESTORE, 3000, 3000, Next::GiveUp),
            (RESTORE, 60_000, 5000, Next::GiveUp),
            (REPAIR, 3000, 0, Next::GiveUp),
        ] {
            let (mut hedge, moved) = (Hedge::new(purpose, began), began + at(moved_ms));
            hedge.step(Event::NobodyIsLeft, Some(moved), moved);
            assert_eq!(hedge.step(Event::NobodyIsLeft, Some(moved), moved + at(later_ms)).next, expected);
        }
    }
}
