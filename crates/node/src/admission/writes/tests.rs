use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::*;

const MIB: usize = 1 << 20;
const FULL: usize = 4 * MIB;
const MOMENT: Duration = Duration::from_millis(10);

fn admission() -> Arc<Admission> {
    Arc::new(Admission::new(Limits::default()))
}

/// Runs `work` with the admission's timer.
async fn running<T>(admission: &Arc<Admission>, work: impl Future<Output = T>) -> T {
    tokio::select! {
        biased;
        outcome = work => outcome,
        () = admission.clone().run() => unreachable!(),
    }
}

fn supernode(number: usize) -> Prefix {
    Prefix::ALL.parts(4)[number % 16]
}

fn claim(token: u32, stream: u64, cost: usize, to: usize) -> Claim {
    let flow = Flow { token: Some(Serial(token)), stream };
    let mut first = Address([to as u8; 32]);
    first.0[..8].copy_from_slice(&stream.to_le_bytes());
    Claim { stage: Stage::Gateway, flow, first: Some(first), cost, supernodes: [supernode(to)].into() }
}

/// What a client does.
async fn ask_and_begin(admission: &Arc<Admission>, claim: impl Fn() -> Claim) -> Result<Permit> {
    while admission.ask(claim()).await? != AdmitOutcome::Granted {}
    admission.begin(claim()).now_or_never().expect("a write that has a seat does not wait")
}

/// A grid that works off `rate` bytes a second, and takes `latency` for each write besides.
struct Grid {
    rate: usize,
    latency: Duration,
    free_at: Mutex<Instant>,
    longest_delay: Mutex<Duration>,
}

impl Grid {
    fn new(rate: usize, latency: Duration) -> Self {
        Self { rate, latency, free_at: Mutex::new(Instant::now()), longest_delay: Mutex::default() }
    }

    /// Keeps one write going for a minute, and returns how many were finished.
    async fn write_on(&self, admission: &Arc<Admission>, token: u32, stream: u64, to: usize) -> usize {
        let mut writes = 0;
        let write_on = async {
            loop {
                let permit = ask_and_begin(admission, || claim(token, stream, MIB + 1, to)).await.unwrap();
                let (began, work) = (Instant::now(), Duration::from_secs(1) * MIB as u32 / self.rate as u32);
                let done = began.max(*self.free_at.lock()) + work;
                *self.free_at.lock() = done;
                tokio::time::sleep_until(done + self.latency).await;
                let longest = (done - began).max(*self.longest_delay.lock());
                *self.longest_delay.lock() = longest;
                permit.finish(None);
                writes += 1;
            }
        };
        drop(timeout(Duration::from_secs(60), write_on).await);
        writes
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_keeps_a_slow_grid_and_a_fast_one_busy_and_builds_no_long_queue() {
    for (mib_a_second, latency_ms, longest_queue_ms) in [(4, 500, 2000), (50, 100, 500), (500, 20, 100)] {
        let (admission, grid) = (admission(), Grid::new(mib_a_second * MIB, Duration::from_millis(latency_ms)));
        let crowd = join_all((0..300).map(|stream| grid.write_on(&admission, 1, stream, stream as usize)));
        let writes: usize = running(&admission, crowd).await.iter().sum();
        assert!(writes > 57 * mib_a_second, "{writes} at {mib_a_second}");
        assert!(*grid.longest_delay.lock() < Duration::from_millis(longest_queue_ms), "{:?}", grid.longest_delay);
    }
}

/// Each disk of a night's grid is sent about 2 MiB a second.
#[tokio::test(start_paused = true)]
async fn a_node_of_twelve_disks_takes_their_share_of_the_night_when_writes_are_slow() {
    let (admission, grid) = (admission(), Grid::new(1000 * MIB, Duration::from_millis(900)));
    admission.note_disks(12);
    let crowd = join_all((0..100).map(|stream| grid.write_on(&admission, 1, stream, stream as usize)));
    let writes: usize = running(&admission, crowd).await.iter().sum();
    assert!(writes > 60 * 12 * 2, "{writes}");
}

#[tokio::test(start_paused = true)]
async fn a_token_with_many_streams_gets_no_more_than_one_with_few() {
    let (admission, grid) = (admission(), Grid::new(8 * MIB, MOMENT));
    let streams = |token, count| join_all(Vec::from_iter((0..count).map(|it| grid.write_on(&admission, token, it, 0))));
    let (many, few) = running(&admission, futures::future::join(streams(1, 100), streams(2, 10))).await;
    assert!(few.iter().sum::<usize>() * 10 > many.iter().sum::<usize>() * 9, "{many:?} {few:?}");
    assert!(many.iter().all(|writes| *writes > 0));
}

#[tokio::test(start_paused = true)]
async fn a_token_that_never_uses_its_seats_does_not_starve_another() {
    let (admission, grid) = (admission(), Grid::new(100 * MIB, MOMENT));
    let hoard = async |stream: u64| {
        for again in 0.. {
            drop(admission.ask(claim(1, stream + 100 * again, FULL, 0)).await);
        }
    };
    let victim = join_all((0..8).map(|stream| grid.write_on(&admission, 2, stream, 0)));
    let writes = tokio::select! {
        biased;
        _ = join_all((0..100).map(hoard)) => unreachable!(),
        writes = running(&admission, victim) => writes,
    };
    assert!(writes.iter().sum::<usize>() > 3000, "{writes:?}");
}

#[tokio::test(start_paused = true)]
async fn unused_seats_for_the_costliest_writes_do_not_shut_another_token_out_of_a_small_window() {
    let (admission, grid) = (admission(), Grid::new(100 * MIB, Duration::from_millis(900)));
    let hoard = async {
        for stream in 0.. {
            drop(admission.ask(claim(1, stream, 3 * FULL, 0)).await);
        }
    };
    let victim = join_all((0..8).map(|stream| grid.write_on(&admission, 2, stream, 0)));
    let writes = tokio::select! {
        biased;
        () = hoard => unreachable!(),
        writes = running(&admission, victim) => writes,
    };
    assert!(writes.iter().sum::<usize>() > 100, "{writes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_token_whose_hoarded_writes_all_get_stuck_holds_back_only_itself() {
    let admission = admission();
    running(&admission, async {
        for stream in 0..40 {
            admission.ask(claim(1, stream, 2 * FULL, 0)).await.unwrap();
        }
        let begin = |stream| admission.begin(claim(1, stream, 2 * FULL, 0)).now_or_never();
        let _stuck = Vec::from_iter((0..40).filter_map(begin));
        sleep(Duration::from_secs(2)).await;
        assert_eq!(admission.ask(claim(2, 1, FULL, 1)).await, Ok(AdmitOutcome::Granted));
        assert_eq!(admission.ask(claim(1, 1, FULL, 1)).await, Ok(AdmitOutcome::Stalled));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn hoarded_seats_cannot_all_be_used_at_once() {
    let admission = admission();
    for stream in 0..40 {
        running(&admission, admission.ask(claim(1, stream, 2 * FULL, 0))).await.unwrap();
    }
    let begin = |stream| admission.begin(claim(1, stream, 2 * FULL, 0)).now_or_never();
    assert_eq!(Vec::from_iter((0..40).filter_map(begin)).len(), 32);
}

#[tokio::test(start_paused = true)]
async fn a_stalled_supernode_holds_up_only_its_own_writes() {
    let admission = admission();
    running(&admission, async {
        let stuck = admission.begin(claim(1, 1, FULL, 0)).await.unwrap();
        let (same, other) = (admission.ask(claim(1, 3, FULL, 0)), admission.ask(claim(1, 1, FULL, 1)));
        assert_eq!(futures::future::join(same, other).await, (Ok(AdmitOutcome::Stalled), Ok(AdmitOutcome::Granted)));
        assert_eq!(admission.ask(claim(2, 1, FULL, 0)).await, Ok(AdmitOutcome::Stalled));

        // A supernode that refuses one token's write may have room for another's.
        stuck.note_reply(supernode(0), false);
        assert_eq!(admission.ask(claim(2, 1, FULL, 0)).await, Ok(AdmitOutcome::Granted));
        assert_eq!(admission.ask(claim(1, 2, FULL, 0)).await, Ok(AdmitOutcome::Stalled));
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_small_write_does_not_wait_for_large_ones() {
    let admission = admission();
    let _large = admission.begin(claim(1, 1, FULL, 0)).await.unwrap();
    assert!(admission.begin(claim(1, 2, FULL, 1)).now_or_never().is_none());
    assert!(admission.begin(claim(1, 3, 100 << 10, 0)).now_or_never().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_write_that_has_no_seat_or_is_larger_than_its_seat_takes_its_turn_or_is_refused() {
    let admission = admission();
    assert_eq!(admission.ask(claim(1, 1, 1024, 0)).await, Ok(AdmitOutcome::Granted));
    let _stuck = admission.begin(claim(1, 2, FULL, 0)).await.unwrap();
    let refused = running(&admission, admission.begin(claim(1, 1, FULL, 0))).await;
    assert_eq!(refused.err(), Some(Error::Overloaded));
}

#[test]
fn a_write_costs_what_it_decompresses_to() {
    let compressed = gridvault_block::Compressed::new(&vec![0; MIB].into());
    let bomb = gridvault_api::NewBlock { address: Address([0; 32]), children: Vec::new(), compressed };
    assert!(gridvault_api::WriteIntent::of(&vec![bomb; 16]).cost >= FULL);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_asks_again_keeps_its_place_and_one_that_has_gone_takes_no_room() {
    let admission = admission();
    let first = admission.begin(claim(1, 1, FULL, 0)).await.unwrap();
    for stream in [2, 3, 4] {
        assert!(admission.ask(claim(1, stream, FULL, 0)).now_or_never().is_none());
    }
    let mut asking = [4, 3].map(|stream| Box::pin(admission.ask(claim(1, stream, FULL, 0))));
    assert!(asking.iter_mut().all(|asking| asking.now_or_never().is_none()));
    first.finish(Some(&Error::Full));
    assert_eq!(asking.map(FutureExt::now_or_never), [None, Some(Ok(AdmitOutcome::Granted))]);

    running(&admission, sleep(2 * TRANSFER_TIMEOUT)).await;
    drop(admission.begin(claim(1, 5, FULL, 0)).await);
    let state = admission.state.lock();
    assert!(!state.queue.has_waiters() && state.queue.admitted.is_empty());
}

#[tokio::test(start_paused = true)]
async fn at_a_gateway_that_is_cut_off_all_clients_find_out_at_once() {
    let (admission, cut_off) = (admission(), Error::Unavailable("cut off".into()));
    let first = admission.begin(claim(1, 1, FULL, 0)).await.unwrap();
    let _second = admission.begin(claim(2, 1, FULL, 1)).await.unwrap();
    let waiting = join_all((1..9).map(|token| admission.ask(claim(token, 2, FULL, token as usize))));
    let (outcomes, ()) = futures::future::join(waiting, async { first.finish(Some(&cut_off)) }).await;
    assert!(outcomes.iter().all(|outcome| *outcome == Err(cut_off.clone())));
}

#[tokio::test(start_paused = true)]
async fn a_crowded_node_that_is_behind_turns_each_stream_away_once() {
    let admission = admission();
    admission.note_leading(2.0);
    assert!(!admission.turns_away(1));
    for stream in 10..20 {
        admission.ask(claim(1, stream, FULL, 0)).now_or_never();
    }
    assert_eq!([1, 2, 1].map(|stream| admission.turns_away(stream)), [true, true, false]);
    admission.note_leading(1.0);
    assert!(!admission.turns_away(3));
}
