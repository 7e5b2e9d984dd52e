//! When a hard disk may read for a [roll call](crate::roll_call) (R10).
//!
//! A disk earns two reads a second, and each serves all the questions that are waiting. That suits a crowd. But a client
//! that makes one small backup after another shares a read with nobody, and would get two commits a second. So the reads
//! that a disk has not used are saved up, for a backup that has the disk to itself.
//!
//! Times count from any fixed moment. They decide only when evidence is gathered, never whether it holds.

use std::time::Duration;

/// A disk earns one read in this time, whoever takes the roll calls. No question waits longer for one.
pub const READ_EVERY: Duration = Duration::from_millis(500);
/// A disk saves up the reads of five minutes.
const SAVED_READS: u32 = 600;
/// A backup has a disk to itself once no other question has come for this long.
const QUIET: Duration = Duration::from_millis(50);
/// So many commits that wait at once are a crowd.
pub const CROWD: usize = 4;

#[derive(Default)]
pub struct ReadRation {
    questions: u64,
    /// From when the next question may have a saved read.
    quiet_from: Duration,
    /// When any question may have the next read.
    next_turn: Duration,
    /// When all the reads so far will have been earned.
    earned: Duration,
}

pub struct Question {
    number: u64,
    /// From when it may have a saved read, if no other question follows it.
    alone_from: Option<Duration>,
}

impl ReadRation {
    /// Notes a question. `waiting` counts it and the others that have no answer yet.
    pub fn ask(&mut self, is_for_one_backup: bool, waiting: usize, now: Duration) -> Question {
        self.questions += 1;
        if waiting >= CROWD {
            // Those who just miss the crowd's read are still part of it.
            self.quiet_from = now + READ_EVERY;
        }
        let alone_from = is_for_one_backup.then_some(self.quiet_from);
        self.quiet_from = self.quiet_from.max(now + QUIET);
        Question { number: self.questions, alone_from }
    }

    /// Grants a read, or says when to try again. Before `hopes_until` the question takes no turn, since a sync may answer it.
    pub fn take(&mut self, question: &Question, hopes_until: Duration, now: Duration) -> Result<(), Duration> {
        let may_go_ahead = question.number == self.questions && self.earned < now + READ_EVERY * (SAVED_READS - 1);
        let turn = self.next_turn.max(hopes_until);
        let due = question.alone_from.filter(|_| may_go_ahead).map_or(turn, |from| from.min(turn));
        if due > now {
            return Err(due);
        }
        // A disk that has rested has a second turn at once.
        self.next_turn = (self.next_turn + READ_EVERY).clamp(now, now + READ_EVERY);
        self.earned = self.earned.max(now) + READ_EVERY;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Each client asks again so many milliseconds after its answer. Returns the reads, and the longest wait for one.
    fn run(pauses: &[u32], is_for_one_backup: bool, seconds: u32) -> (u32, Duration) {
        let (mut ration, mut reads, mut longest) = (ReadRation::default(), 0, Duration::ZERO);
        let mut clients = Vec::from_iter(pauses.iter().map(|pause| (MS * *pause, MS * *pause, None)));
        for now in (0..seconds * 1000).map(|ms| MS * ms) {
            let mut waiting = clients.iter().filter(|(.., question)| question.is_some()).count();
            for (.., question) in clients.iter_mut().filter(|(_, asks_at, _)| *asks_at == now) {
                waiting += 1;
                *question = Some(ration.ask(is_for_one_backup, waiting, now));
            }
            if clients.iter().flat_map(|(.., question)| question).any(|it| ration.take(it, now, now).is_ok()) {
                reads += 1;
                for (pause, asks_at, question) in &mut clients {
                    if question.take().is_some() {
                        (longest, *asks_at) = (longest.max(now - *asks_at), now + *pause);
                    }
                }
            }
        }
        (reads, longest)
    }

    #[test]
    fn r10_a_crowd_and_the_grids_roll_calls_get_two_reads_a_second() {
        for (pauses, is_for_one_backup) in [(vec![7; CROWD], true), (Vec::from_iter(1..400), true), (vec![80], false)] {
            let (reads, longest) = run(&pauses, is_for_one_backup, 10);
            assert!((19..=22).contains(&reads) && longest <= READ_EVERY, "{reads} reads, {longest:?}");
        }
    }

    #[test]
    fn r10_a_lone_client_waits_only_once_the_saved_reads_are_gone() {
        assert_eq!(run(&[100], true, 60), (599, Duration::ZERO));
        assert!(run(&[100], true, 90).1 > QUIET);
    }

    #[test]
    fn r10_no_mix_of_clients_gets_more_reads_than_were_earned_or_saved() {
        const SECONDS: u32 = 120;
        for seed in 0..40u8 {
            let dice = blake3::hash(&[seed]);
            let pauses = dice.as_bytes()[..=usize::from(seed % 8)].iter().map(|byte| 1 + u32::from(*byte));
            let (reads, longest) = run(&Vec::from_iter(pauses), true, SECONDS);
            assert!(reads <= SAVED_READS + 2 * (SECONDS + 1) && longest <= READ_EVERY, "{seed}: {reads}, {longest:?}");
        }
    }
}
