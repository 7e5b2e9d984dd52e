//! Backups that are stopped, with garbage collection in between.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gridvault_api::{AdminCommand, Grant, Placement, Role, Serial};
use gridvault_client::{MemoryCache, Progress, PutOptions};
use gridvault_sim::{Shape, SimGrid, Stop};

const KILLED: Stop = Stop::Killed(Duration::from_secs(20));

struct Machine {
    grid: SimGrid,
    grant: Grant,
    seals: bool,
    cache: MemoryCache,
}

impl Machine {
    fn new(placement: Placement, seals: bool) -> Self {
        let mut shape = Shape { nodes: 12, leaf_bytes: 4096, window_bytes: 96 << 10, ..Shape::default() };
        (shape.settings.placement, shape.settings.split_at_bytes) = (placement, 1 << 30);
        shape.limits.hint_from_bytes = 1 << 10;
        let grant = Grant { role: Role::Append, ..Grant::founder() };
        Self { grid: SimGrid::new(7, shape), grant, seals, cache: MemoryCache::default() }
    }

    /// Returns the bytes of the stream that were new.
    fn put(&self, key: &str, content: Bytes, stop: Option<Stop>) -> usize {
        let (cache, progress) = (Arc::new(self.cache.clone()), Arc::<Progress>::default());
        let options =
            PutOptions { is_resumable: true, cache: Some(cache), progress: progress.clone(), ..PutOptions::default() };
        self.grid.put_until(&self.grant, self.seals, key, content, stop, options);
        self.grid.carry_out(AdminCommand::Collect { audit: true });
        progress.new_bytes() as usize
    }

    fn unfinished(&self) -> Vec<String> {
        self.grid.unfinished().iter().map(|root| root.key.to_string()).collect()
    }
}

#[test]
fn a_backup_that_is_stopped_ten_times_sends_its_bytes_about_once() {
    for (placement, seals, is_dated) in
        [(Placement::Grouped, false, true), (Placement::Grouped, true, false), (Placement::Exact, false, false)]
    {
        let machine = Machine::new(placement, seals);
        let key = |day: usize| if is_dated { format!("db/2027-01-{day:02}") } else { "db".into() };
        let (content, mut sent) = (machine.grid.data(2_400_000), 0);
        for day in 1..=10 {
            let stop = if day % 2 == 0 { Stop::SourceFails } else { KILLED };
            sent += machine.put(&key(day), content.slice(..(day + 2) * 190_000), Some(stop));
            assert_eq!(machine.unfinished(), [key(day)]);
            assert_eq!(machine.grid.restore_all(), Ok(0), "it is no version");
        }
        sent += machine.put(&key(11), content.clone(), None);
        assert!(sent <= content.len() / 10 * 12, "{sent} bytes were sent: {placement:?}, {seals}");
        assert_eq!((machine.grid.restore_all(), machine.unfinished()), (Ok(1), Vec::new()));
        machine.grid.collect();
    }
}

#[test]
fn a_try_that_gets_less_far_than_the_last_loses_nothing_of_that() {
    let machine = Machine::new(Placement::Grouped, false);
    let monday = machine.grid.data(1_200_000);
    machine.put("db", monday.clone(), Some(KILLED));
    let tuesday = Bytes::from([&machine.grid.data(200_000), &monday[200_000..]].concat());
    machine.put("db", tuesday.slice(..330_000), Some(KILLED));
    let sent = machine.put("db", tuesday, None);
    assert!(sent < 200_000, "{sent} bytes were sent");
}

#[test]
fn a_later_night_goes_on_with_its_deltas() {
    let cost = |seals, is_stopped| {
        let machine = Machine::new(Placement::Grouped, seals);
        let mut content = machine.grid.data(2_400_000).to_vec();
        machine.put("db", content.clone().into(), None);
        content.chunks_mut(2000).for_each(|page| page[..500].reverse());
        let (content, before, mut new) = (Bytes::from(content), machine.grid.leaf_bytes_sent(), 0);
        if is_stopped {
            new += machine.put("db", content.slice(..1_600_000), Some(KILLED));
            assert!(machine.grid.unfinished()[0].facts.has_deltas);
        }
        new += machine.put("db", content, None);
        assert_eq!(machine.grid.restore_all(), Ok(2));
        (new, machine.grid.leaf_bytes_sent() - before)
    };
    for seals in [false, true] {
        let (straight, stopped) = (cost(seals, false), cost(seals, true));
        assert!(
            straight.1 < 1_200_000 && stopped.0 <= straight.0 / 10 * 12 && stopped.1 <= straight.1 / 10 * 12,
            "{straight:?}, {stopped:?}"
        );
    }
}

#[test]
fn failed_nights_hide_no_version_and_are_offered_to_no_other_token() {
    let machine = Machine::new(Placement::Grouped, false);
    machine.put("db/2027-01-01", machine.grid.data(100_000), None);
    for day in 2..=4 {
        machine.put(&format!("db/2027-01-0{day}"), machine.grid.data(500_000), Some(KILLED));
    }
    let offered = |grant: &Grant| {
        Vec::from_iter(machine.grid.bases(grant, "db/2027-01-05").unwrap().iter().map(|root| root.key.to_string()))
    };
    assert_eq!(offered(&machine.grant), ["db/2027-01-04", "db/2027-01-01"]);
    assert_eq!(offered(&Grant { serial: Serial(77), ..machine.grant.clone() }), ["db/2027-01-01"]);
}
