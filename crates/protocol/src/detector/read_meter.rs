//! Measures how quickly a disk reads.
//!
//! The time of ordinary reads says little: most come from a cache, and others rightly take seconds. So a job that is
//! late only prompts a *test read*, of one page and from the device. Test reads go on for as long as each is slow, or
//! fails. A disk that nothing else checks gets one every few seconds, since its writes say nothing of its reads.

use std::{collections::BTreeSet, time::Duration};

use super::timeouts::{READ_ERRORS_EXPLAIN, SLOW_READ, SLOW_READS_LAST};

/// The pause after a test read that was quick, and after one that was slow.
const PAUSE_IF_QUICK: Duration = Duration::from_secs(10);
const PAUSE_IF_SLOW: Duration = Duration::from_secs(1);
/// For so long at most, a drive that fails every read still counts in the margin.
const CHECK_AT_LEAST_EVERY: Duration = Duration::from_secs(5);

/// Read errors explain no slowness that has lasted this long without a break.
const LONGEST_EXCUSE: Duration = Duration::from_secs(600);

/// Running counts of a disk's reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadCounts {
    /// The requests for fragments that went to the device.
    pub requests: u64,
    pub errors: u64,
    /// How often the device has been checked, and whether every read failed the last time.
    pub device_checks: u64,
    pub answers_no_read: bool,
}

/// Any work on one of the disk's threads, known by when it was queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Job(Duration, u64);

#[derive(Clone, Copy, Debug)]
struct Test {
    began: Duration,
    jobs_ahead: u64,
    requests: u64,
}

impl Test {
    /// The time so far is divided by all that the read may have queued behind.
    fn service_time(self, counts: ReadCounts, now: Duration) -> Duration {
        now.saturating_sub(self.began).div_f64((1 + self.jobs_ahead + counts.requests - self.requests) as f64)
    }
}

#[derive(Clone, Debug, Default)]
pub struct ReadMeter {
    jobs: BTreeSet<Job>,
    jobs_begun: u64,
    had_a_late_job: bool,
    test: Option<Test>,
    next_test: Duration,
    /// Since when every test read has been slow, and the service time of the quickest of late.
    slow: Option<(Duration, Duration)>,
    errors: u64,
    /// A bad sector holds the device up for seconds. Repair mends that, and a disk that is replaced gets no repairs.
    excused_until: Duration,
    /// The number of device checks, and when it last rose.
    checked: (u64, Duration),
    answers_no_read_since: Option<Duration>,
}

impl ReadMeter {
    pub fn begin_job(&mut self, now: Duration) -> Job {
        self.jobs_begun += 1;
        let job = Job(now, self.jobs_begun);
        self.jobs.insert(job);
        job
    }

    /// Also for a job that nobody waits for any more. Returns whether it was late.
    pub fn end_job(&mut self, job: Job, now: Duration) -> bool {
        self.jobs.remove(&job);
        self.had_a_late_job |= is_late(job, now);
        is_late(job, now)
    }

    pub fn is_test_due(&self, now: Duration) -> bool {
        let is_suspect =
            self.slow.is_some() || self.had_a_late_job || self.jobs.first().is_some_and(|it| is_late(*it, now));
        let pause = if self.answers_no_read_since.is_some() { PAUSE_IF_SLOW } else { CHECK_AT_LEAST_EVERY };
        self.test.is_none() && ((is_suspect && now >= self.next_test) || now >= self.checked.1 + pause)
    }

    pub fn begin_test(&mut self, counts: ReadCounts, now: Duration) {
        self.test = Some(Test { began: now, jobs_ahead: self.jobs.len() as u64, requests: counts.requests });
    }

    pub fn end_test(&mut self, counts: ReadCounts, now: Duration) {
        let Some(test) = self.test.take() else { return };
        let service = test.service_time(counts, now);
        let (since, quickest) = self.slow.unwrap_or((test.began, service));
        // A test that has shared its time with other reads seems too quick, and must not excuse the disk for ever.
        self.slow = (service > SLOW_READ).then_some((since, service.min(quickest * 5 / 4)));
        self.next_test = now + if self.slow.is_some() { PAUSE_IF_SLOW } else { PAUSE_IF_QUICK };
        (self.had_a_late_job, self.checked) = (false, (counts.device_checks, now));
    }

    /// See [`Timing::tested_for`](crate::report::Timing::tested_for).
    pub fn tested_for(&self, now: Duration) -> Duration {
        self.test.map_or(Duration::ZERO, |test| now.saturating_sub(test.began))
    }

    /// [`Timing::read`](crate::report::Timing::read), and for how long a read has hung. Both are zero until the trouble
    /// has lasted.
    pub fn timing(&mut self, counts: ReadCounts, now: Duration) -> (Duration, Duration) {
        if std::mem::replace(&mut self.errors, counts.errors) != counts.errors {
            self.excused_until = now + READ_ERRORS_EXPLAIN;
        }
        if counts.device_checks != self.checked.0 {
            self.checked = (counts.device_checks, now);
        }
        self.answers_no_read_since = counts.answers_no_read.then(|| self.answers_no_read_since.unwrap_or(now));
        let has_lasted =
            |since: Duration| now >= self.excused_until.min(since + LONGEST_EXCUSE).max(since + SLOW_READS_LAST);
        let read = self.slow.filter(|(since, _)| has_lasted(*since)).map(|(_, quickest)| quickest);
        // A test read that is still under way is judged by the time that it has taken so far.
        let overdue = self.test.filter(|test| has_lasted(test.began));
        let read = read.or(overdue.map(|test| test.service_time(counts, now)).filter(|it| *it > SLOW_READ));
        // A disk that answers no read is as slow as one that takes all that time for one.
        let unanswered = self.answers_no_read_since.map(|since| now.saturating_sub(since));
        let read = unanswered.filter(|time| *time >= SLOW_READS_LAST).or(read);
        let hangs = overdue.filter(|test| test.requests == counts.requests);
        (read.unwrap_or_default(), hangs.map_or(Duration::ZERO, |test| now - test.began))
    }
}

fn is_late(Job(queued, _): Job, now: Duration) -> bool {
    now > queued + SLOW_READ
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(10);

    /// Runs a disk for a minute, with `queue` jobs that never end. A test read takes `latency(now)`, and the device
    /// completes so many `requests` in each tick. Returns the number of test reads, and the worst timing.
    fn measure(queue: usize, counts: ReadCounts, latency: impl Fn(Duration) -> Duration) -> (u32, [Duration; 2]) {
        let (mut meter, mut test_ends, mut tests, mut worst) = (ReadMeter::default(), None, 0, [Duration::ZERO; 2]);
        (0..queue).for_each(|_| _ = meter.begin_job(Duration::ZERO));
        for tick in 0..6000 {
            let now = TICK * tick;
            let counts = ReadCounts { requests: counts.requests * u64::from(tick), ..counts };
            if test_ends.take_if(|end| *end <= now).is_some() {
                meter.end_test(counts, now);
            }
            if meter.is_test_due(now) {
                meter.begin_test(counts, now);
                (test_ends, tests) = (Some(now + latency(now)), tests + 1);
            }
            let (read, hangs) = meter.timing(counts, now);
            worst = [worst[0].max(read), worst[1].max(hangs)];
        }
        (tests, worst)
    }

    const QUIET: ReadCounts = ReadCounts { requests: 0, errors: 0, device_checks: 0, answers_no_read: false };
    const FINE: [Duration; 2] = [Duration::ZERO; 2];

    #[test]
    fn a_disk_is_tested_every_five_seconds_and_no_more_often_if_it_is_late() {
        assert_eq!(measure(0, QUIET, |_| TICK), (11, FINE));
        assert_eq!(measure(1, QUIET, |_| TICK), (12, FINE));
    }

    #[test]
    fn an_overdue_test_read_is_slow_unless_other_reads_explain_it() {
        let mut meter = ReadMeter::default();
        meter.begin_test(ReadCounts::default(), Duration::ZERO);
        let mut read = |requests, now| meter.timing(ReadCounts { requests, ..QUIET }, now).0;
        assert_eq!(read(3, SLOW_READS_LAST / 2), Duration::ZERO);
        assert_eq!(read(3, SLOW_READS_LAST), SLOW_READS_LAST / 4);
        assert_eq!(read(10_000, SLOW_READS_LAST), Duration::ZERO);
    }

    #[test]
    fn errors_do_not_excuse_slow_reads_for_ever() {
        let (mut meter, second) = (ReadMeter::default(), Duration::from_secs(1));
        let found_at = (0..3600).find(|&turn| {
            let counts = ReadCounts { errors: turn.into(), ..QUIET };
            meter.begin_test(counts, turn * second);
            meter.end_test(counts, (turn + 1) * second);
            meter.timing(counts, (turn + 1) * second).0 == second
        });
        assert_eq!(found_at.map(|turn| (turn + 1) * second), Some(LONGEST_EXCUSE));
    }

    #[test]
    fn reads_that_stay_slow_or_hang_are_reported() {
        assert_eq!(measure(1, QUIET, |_| 250 * TICK).1, [125 * TICK, Duration::ZERO]);
        assert!(measure(1, QUIET, |_| 100_000 * TICK).1[1] > Duration::from_secs(50));
    }

    #[test]
    fn neither_a_queue_nor_a_bad_sector_nor_a_short_stall_is_slowness() {
        assert_eq!(measure(16, QUIET, |_| 100 * TICK).1, FINE);
        assert_eq!(measure(4, ReadCounts { requests: 1, ..QUIET }, |_| 1500 * TICK).1, FINE);
        assert_eq!(measure(1, ReadCounts { errors: 1, ..QUIET }, |_| 3000 * TICK).1, FINE);
        assert_eq!(measure(1, QUIET, |now| if now < 100 * TICK { 700 * TICK } else { TICK }).1, FINE);
    }
}
