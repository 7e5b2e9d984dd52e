//! What the endpoint knows of time: when it was last frozen or cut off, and what the grid's clocks say.
//!
//! A request that waited in a socket meanwhile looks new, though its client may have given it up long ago.

use std::{
    convert::Infallible,
    ops::{Range, RangeInclusive},
    time::Duration,
};

use gridvault_api::{GridTime, Key};
use gridvault_client::Client;
use parking_lot::Mutex;
use s3s::{S3Result, s3_error};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::record::now_ms;

const BEAT_EVERY: Duration = Duration::from_millis(400);
/// So long without a beat is a gap.
const GAP: Duration = Duration::from_secs(2);
/// A thawed endpoint has read its sockets within this.
const AFTER_A_FREEZE: Duration = Duration::from_secs(2);
/// TCP resends at least this often, and within as long again as a cut has lasted.
const AFTER_A_CUT: Duration = Duration::from_secs(120);
const READ_CLOCKS_EVERY: Duration = Duration::from_secs(10);
/// How long a presigned request waits for the first reading of the grid's clocks.
const FIRST_READING_WITHIN: Duration = Duration::from_secs(5);
/// Clocks that are this near count as one.
pub const SAME_CLOCK_MS: u64 = 10_000;

/// The times that a request's signature states, in milliseconds since 1970.
pub struct Dates {
    pub valid: RangeInclusive<u64>,
    /// The end of the second in which it was signed. `None` for a presigned URL, which may be used at any later time.
    pub signed_ms: Option<u64>,
}

pub struct Vigil {
    runtime: Mutex<Pulse>,
    network: Mutex<Pulse>,
    clocks: watch::Sender<Option<(GridTime, Instant)>>,
}

/// One connection's past. A request on it was sent after the last was answered, however old its date is.
pub struct Link {
    idle_since: Instant,
    /// The least by which a request's date has lagged behind this machine's clock, which is how wrong its client's is.
    skew_ms: Option<i64>,
}

impl Default for Link {
    fn default() -> Self {
        Self { idle_since: Instant::now(), skew_ms: None }
    }
}

impl Link {
    /// When a request that has just been read was sent, by its date. The kernel of a client that was cut off goes on resending
    /// long after that has closed its socket.
    pub fn sent(&mut self, dates: Option<&Dates>) -> Instant {
        let now = Instant::now();
        let Some(lag_ms) = dates.and_then(|it| it.signed_ms).map(|it| now_ms() as i64 - it as i64) else { return now };
        // Dates have only whole seconds.
        let late_ms = lag_ms - self.skew_ms.map_or(0, |skew_ms| skew_ms + 1000);
        self.skew_ms = Some(self.skew_ms.map_or(lag_ms, |skew_ms| skew_ms.min(lag_ms)));
        now - Duration::from_millis(late_ms.try_into().unwrap_or(0)).min(now - self.idle_since)
    }

    pub fn note_answer(&mut self) {
        self.idle_since = Instant::now();
    }
}

struct Pulse {
    last_beat: Instant,
    last_gap: Option<Range<Instant>>,
    /// The longest that a request from within a gap can arrive after it.
    aftermath: Duration,
}

impl Pulse {
    fn new(aftermath: Duration) -> Self {
        Self { last_beat: Instant::now(), last_gap: None, aftermath }
    }

    fn beat(&mut self) {
        (self.last_gap, self.last_beat) = (self.gap(), Instant::now());
    }

    /// The gap from which a request that arrives now may stem.
    fn gap(&self) -> Option<Range<Instant>> {
        let felt_at =
            |at| self.last_gap.clone().filter(|gap| at <= gap.end + (gap.end - gap.start).min(self.aftermath));
        match Instant::now() {
            now if now - self.last_beat > GAP => {
                Some(felt_at(self.last_beat).map_or(self.last_beat, |it| it.start)..now)
            }
            now => felt_at(now),
        }
    }
}

impl Default for Vigil {
    fn default() -> Self {
        let [runtime, network] = [AFTER_A_FREEZE, AFTER_A_CUT].map(|aftermath| Pulse::new(aftermath).into());
        Self { runtime, network, clocks: watch::Sender::new(None) }
    }
}

impl Vigil {
    pub async fn keep(&self, client: Client) -> Infallible {
        let running = async {
            loop {
                sleep(BEAT_EVERY).await;
                self.runtime.lock().beat();
            }
        };
        let greeting = async {
            loop {
                if client.discover_gateways().await.is_ok() {
                    self.network.lock().beat();
                }
                sleep(BEAT_EVERY).await;
            }
        };
        tokio::select! {
            never = running => never,
            never = greeting => never,
            never = self.keep_reading_clocks(&client) => never,
        }
    }

    async fn keep_reading_clocks(&self, client: &Client) -> Infallible {
        loop {
            // Any supernode's peers will do, and some may be down.
            let key: Key = rand::random::<u32>().to_string().parse().expect("a number is a key");
            if let Ok(Ok(time)) = timeout(GAP, client.grid_time(&key)).await {
                self.clocks.send_replace(Some((time, Instant::now())));
                sleep(READ_CLOCKS_EVERY).await;
            }
            sleep(BEAT_EVERY).await;
        }
    }

    /// The earliest moment at which a request that has just been read may have been sent. Here its own date counts only after a
    /// cut, since a client's clock may be a quarter of an hour off.
    pub fn sent(&self, dates: Option<&Dates>) -> Instant {
        let now = Instant::now();
        let age = Duration::from_millis(dates.and_then(|it| it.signed_ms).map_or(0, |it| now_ms().saturating_sub(it)));
        let in_a_cut = self.network.lock().gap().map_or(now, |cut| now - age.min(now.duration_since(cut.start)));
        self.runtime.lock().gap().map_or(in_a_cut, |freeze| freeze.start.min(in_a_cut))
    }

    /// `s3s` judges a signature's dates by this machine's clock. Fails if the grid's would judge otherwise, unless the client's
    /// own clock has just agreed with this one.
    pub async fn check(&self, Dates { valid, signed_ms }: &Dates) -> S3Result<()> {
        let (own_ms, mut clocks) = (now_ms(), self.clocks.subscribe());
        let is_valid = valid.contains(&own_ms);
        if is_valid && signed_ms.is_some() {
            return Ok(());
        }
        drop(timeout(FIRST_READING_WITHIN, clocks.wait_for(Option::is_some)).await);
        let Some((time, read)) = *clocks.borrow() else {
            return Err(s3_error!(ServiceUnavailable, "this endpoint has yet to learn the grid's time"));
        };
        let accounts = [time.signed.time_ms, time.earliest_ms, time.latest_ms];
        let accounts = accounts.map(|ms| ms.saturating_add(read.elapsed().as_millis() as u64));
        let agrees = |ms: &u64| ms.abs_diff(now_ms()) <= SAME_CLOCK_MS || valid.contains(ms) == is_valid;
        match accounts.iter().any(agrees) {
            true => Ok(()),
            false => Err(s3_error!(
                ServiceUnavailable,
                "this endpoint's clock is not the grid's; set right whichever is wrong"
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const DAY_MS: u64 = 86_400_000;

    fn signed_ago(seconds: u64) -> Dates {
        Dates { valid: 0..=u64::MAX, signed_ms: Some(now_ms() - seconds * 1000) }
    }

    async fn beat_for(seconds: u64, pulses: &[&Mutex<Pulse>]) {
        for _ in 0..seconds {
            pulses.iter().for_each(|pulse| pulse.lock().beat());
            advance(Duration::from_secs(1)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_is_as_old_as_the_freeze_or_the_cut_that_it_may_have_waited_for() {
        let vigil = Vigil::default();
        let both = [&vigil.runtime, &vigil.network];
        let age = |signed| vigil.sent(Some(&signed_ago(signed))).elapsed().as_secs();
        assert_eq!(age(600), 0);
        advance(Duration::from_secs(60)).await;
        assert_eq!(age(0), 60);
        beat_for(1, &both).await;
        assert_eq!(age(0), 61);
        beat_for(100, &both).await;
        assert_eq!(age(600), 0);

        beat_for(29, &[&vigil.runtime]).await;
        beat_for(20, &both).await;
        assert!(age(0) < 20 && (40..=50).contains(&age(40)) && age(600) == 50);
        beat_for(20, &both).await;
        assert_eq!(age(600), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_lags_more_than_its_connection_has_is_late_but_no_older_than_the_last_answer() {
        for skew_ms in [-600_000, 0, 600_000] {
            let mut link = Link::default();
            let age = |link: &mut Link, late_ms: i64| {
                let signed_ms = now_ms().checked_add_signed(-skew_ms - late_ms);
                link.sent(Some(&Dates { valid: 0..=u64::MAX, signed_ms })).elapsed().as_secs()
            };
            assert_eq!(age(&mut link, 0), 0);
            advance(Duration::from_secs(50)).await;
            assert!(age(&mut link, 0) < 15 && (15..25).contains(&age(&mut link, 20_000)));
            link.note_answer();
            assert_eq!(age(&mut link, 20_000), 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_signature_is_judged_by_the_endpoints_clock_alone() {
        let (vigil, now_ms) = (Vigil::default(), now_ms());
        let around = |ms: u64, is_presigned: bool| Dates {
            valid: ms - 900_000..=ms + 900_000,
            signed_ms: (!is_presigned).then_some(ms),
        };
        assert!(vigil.check(&around(now_ms, true)).await.is_err());
        for grid_ms in [now_ms, now_ms - DAY_MS, now_ms + DAY_MS] {
            let mut time = GridTime { earliest_ms: grid_ms, latest_ms: grid_ms, ..GridTime::default() };
            time.signed.time_ms = grid_ms;
            vigil.clocks.send_replace(Some((time, Instant::now())));
            for dates in [around(now_ms, true), around(grid_ms, true), around(grid_ms, false)] {
                assert_eq!(vigil.check(&dates).await.is_ok(), grid_ms == now_ms);
            }
            assert!(vigil.check(&around(now_ms, false)).await.is_ok());
            assert!(vigil.check(&around(now_ms - 9 * DAY_MS, true)).await.is_ok(), "all agree that it has expired");
        }
    }
}
