//! Grids of nodes that do nothing but answer heartbeats and pings, and the verdicts that each trouble leads to.

use std::{ops::Range, time::Duration};

use gridvault_block::ReceiptKey;

use super::{timeouts::*, *};
use crate::{
    map::{GridId, Map, Settings},
    placement::{self, HealthView, tests::alike},
    report::{ChainReport, Condition, Timing},
};

const TICK: Duration = Duration::from_millis(50);
const NEVER: Duration = Duration::MAX;

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[derive(Clone)]
struct Actor {
    report: NodeReport,
    /// How long its answer to a heartbeat takes.
    round_trip: Duration,
    is_refusing: bool,
    is_computing: bool,
    /// It keeps every leader waiting for this long.
    keeps_waiting: Duration,
    links: BTreeMap<NodeId, Link>,
    suspects: Vec<NodeId>,
}

struct Grid {
    map: Map,
    actors: Vec<Actor>,
    cuts: Vec<[Range<u32>; 2]>,
    /// The heartbeats under way: when each is answered, to whom it went, and when it was sent.
    answers: Vec<(Duration, NodeId, Duration)>,
    detector: Detector,
    now: Duration,
}

impl Grid {
    fn new(nodes: u64) -> Self {
        let reports: Vec<_> = alike(0..nodes).collect();
        let map = placement::form(GridId(1), ReceiptKey([0; 32]), Default::default(), Settings::default(), 0, &reports)
            .unwrap();
        let actor = |report| Actor {
            report,
            round_trip: Duration::ZERO,
            is_refusing: false,
            is_computing: false,
            keeps_waiting: Duration::ZERO,
            links: BTreeMap::new(),
            suspects: Vec::new(),
        };
        let (actors, detector) = (reports.into_iter().map(actor).collect(), Detector::default());
        let mut grid = Self { map, actors, cuts: Vec::new(), answers: Vec::new(), detector, now: Duration::ZERO };
        grid.syncs(0..nodes as u32, 5).run(1000);
        grid
    }

    fn each(&mut self, nodes: Range<u32>, change: impl Fn(&mut Actor)) -> &mut Self {
        nodes.for_each(|node| change(&mut self.actors[node as usize]));
        self
    }

    fn late(&mut self, nodes: Range<u32>, millis: u64) -> &mut Self {
        self.each(nodes, |actor| actor.round_trip = ms(millis))
    }

    /// Each node is late once, as on hosts that steal time.
    fn pause_all(&mut self) -> &mut Self {
        self.late(0..16, 150).run(200).late(0..16, 0).run(600)
    }

    fn freeze(&mut self, nodes: Range<u32>) -> &mut Self {
        self.each(nodes.clone(), |actor| actor.round_trip = NEVER).cut(nodes, 0..u32::MAX)
    }

    fn cut(&mut self, these: Range<u32>, those: Range<u32>) -> &mut Self {
        self.cuts.push([these, those]);
        self
    }

    fn disks(&mut self, nodes: Range<u32>, change: impl Fn(&mut Timing)) -> &mut Self {
        self.each(nodes, |actor| change(&mut actor.report.disks[0].timing))
    }

    fn syncs(&mut self, nodes: Range<u32>, millis: u64) -> &mut Self {
        self.disks(nodes, |timing| [timing.typical, timing.mean, timing.commit] = [ms(millis); 3])
    }

    fn run(&mut self, millis: u64) -> &mut Self {
        let end = self.now + ms(millis);
        while self.now < end {
            self.now += TICK;
            (0..self.actors.len() as u32).for_each(|node| self.act(NodeId(node)));
            for (_, node, sent) in self.answers.extract_if(.., |(at, ..)| *at <= self.now) {
                self.detector.note_answer(node, sent, &self.actors[node.0 as usize].report, self.now);
            }
            self.detector.review(self.now);
            let slowness = self.detector.find_slowness(&self.map, &self.health_view(), self.now);
            self.detector.review_slowness(slowness, self.now);
        }
        self
    }

    /// Besides the suspects, a node watches the node after it, as if it had called that.
    fn act(&mut self, id: NodeId) {
        let (now, latency) = (self.now, self.detector.latency());
        let is_due = |every: Duration| now.as_millis().is_multiple_of(every.as_millis());
        let next = NodeId((id.0 + 1) % self.actors.len() as u32);
        let leading = self.leading(id);
        let actor = &mut self.actors[id.0 as usize];
        if is_due(HEARTBEAT_EVERY) {
            actor.suspects = self.detector.send_heartbeat(id, now);
            while actor.is_refusing && self.detector.note_failure(id, now, now) {}
            self.answers
                .extend(now.checked_add(actor.round_trip).filter(|_| !actor.is_refusing).map(|at| (at, id, now)));
        }
        actor.links.retain(|node, _| *node == next || actor.suspects.contains(node));
        for node in BTreeSet::from_iter(actor.suspects.iter().copied().chain([next])) {
            let parts = |[a, b]: &[Range<u32>; 2]| {
                (a.contains(&id.0) && b.contains(&node.0)) || (b.contains(&id.0) && a.contains(&node.0))
            };
            let link = actor.links.entry(node).or_default();
            if is_due(PING_EVERY) && link.tick(latency, now) && !self.cuts.iter().any(parts) {
                link.note_answer(now);
            }
        }
        let pinged = |(node, link): (&NodeId, &Link)| link.report(*node, actor.suspects.contains(node), latency, now);
        (actor.report.pinged, actor.report.leading) = (actor.links.iter().filter_map(pinged).collect(), leading);
        actor.report.usage.cpu_ms += u64::from(actor.is_computing) * TICK.as_millis() as u64;
    }

    fn leading(&self, node: NodeId) -> Vec<ChainReport> {
        let led = self.map.supernodes.values().filter(|supernode| supernode.leading_slot().owner.node == node);
        let report = |it: &crate::map::Supernode| {
            let waits =
                (0..).zip(&it.slots).map(|(at, slot)| (at, self.actors[slot.owner.node.0 as usize].keeps_waiting));
            let (prefix, term, awaited) = (it.prefix, it.term, waits.collect());
            ChainReport { prefix, term, condition: Condition::Open, awaited, ..ChainReport::default() }
        };
        led.map(report).collect()
    }

    fn health_view(&self) -> HealthView {
        let up = self.map.nodes.keys().filter(|node| self.detector.down_since(**node).is_none());
        let mut health_view = HealthView::new(&self.map, up.map(|node| (node, &self.actors[node.0 as usize].report)));
        self.detector.annotate(&mut health_view, self.now);
        health_view
    }

    /// One letter for each of the first 16 nodes: down, cut off, slow, on probation, with a broken link, or well.
    fn verdicts(&self) -> String {
        let view = self.health_view();
        let verdict = |node| match node {
            _ if !view.is_up(node) => 'D',
            _ if view.cut_off.contains(&node) => 'C',
            _ if view.slow.iter().any(|holder| holder.node == node) => 'S',
            _ if view.on_probation.iter().any(|holder| holder.node == node) => 'p',
            _ if view.has_broken_link(node) => 'b',
            _ => '.',
        };
        (0..16).map(NodeId).map(verdict).collect()
    }
}

type Trouble = fn(&mut Grid) -> &mut Grid;

#[rustfmt::skip]
const CASES: &[(&str, &str, Trouble)] = &[
    ("................", "nothing", |grid| grid.run(5000)),

    ("D...............", "killed", |grid| grid.each(0..1, |it| it.is_refusing = true).run(200)),
    ("................", "frozen for less than a second", |grid| grid.freeze(0..1).run(1000)),
    ("D...............", "frozen", |grid| grid.freeze(0..1).run(1200)),
    ("DDDDD...........", "a rack is frozen", |grid| grid.freeze(0..5).run(1200)),
    ("................", "others still hear it", |grid| grid.each(0..1, |it| it.round_trip = NEVER).run(2000)),
    ("D...............", "and goes on missing it", |grid| grid.each(0..1, |it| it.round_trip = NEVER).run(2200)),
    ("................", "the coordinator misses all", |grid| grid.freeze(0..16).run(2000)),

    ("................", "all turn late at once", |grid| grid.late(0..16, 1500).run(20_000)),
    ("................", "busy, and one is later", |grid| grid.late(0..16, 500).run(2000).late(0..1, 1500).run(9000)),
    ("D...............", "busy, and one is frozen", |grid| grid.late(0..16, 800).run(3000).freeze(0..1).run(3000)),
    ("SSSD............", "3 late excuse nobody", |grid| grid.late(0..3, 700).run(2000).freeze(3..4).run(1200)),

    ("Cbbbbbbbbbbbbbbb", "cut off", |grid| grid.cut(0..1, 0..16).run(1500)),
    ("CCCbbbbbbbbbbbbb", "an island", |grid| grid.cut(0..3, 3..16).run(30_000)),
    ("bbbbbbb.........", "a partial partition", |grid| grid.cut(0..2, 2..7).run(4000)),
    ("bbbbbbb.........", "which is not forgotten", |grid| grid.cut(0..2, 2..7).run(60_000)),
    ("................", "a link that fails briefly", |grid| grid.cut(0..1, 1..2).run(1500)),
    ("p...............", "back from a cut", |grid| { grid.cut(0..1, 0..16).run(3000).cuts.clear(); grid.run(1000) }),
    ("................", "and then trusted", |grid| { grid.cut(0..1, 0..16).run(3000).cuts.clear(); grid.run(3000) }),

    ("S...............", "a disk is ten times slower", |grid| grid.syncs(0..1, 50).run(500)),
    ("S...............", "than hard disks", |grid| grid.syncs(0..16, 90).syncs(0..1, 900).run(2500)),
    ("................", "for as long as a write-back", |grid| grid.syncs(0..16, 90).syncs(0..1, 900).run(2000)),
    ("................", "a hard disk among SSDs", |grid| grid.syncs(0..16, 0).syncs(0..1, 15).run(200)),
    ("................", "all disks are slow", |grid| grid.syncs(0..16, 500).run(20_000)),
    ("................", "a disk has a long queue", |grid| grid.disks(0..1, |it| it.delay = ms(20_000)).run(200)),
    ("p...............", "a slow disk is well", |grid| grid.syncs(0..1, 50).run(500).syncs(0..1, 5).run(30_000)),
    ("................", "and then trusted", |grid| grid.syncs(0..1, 50).run(500).syncs(0..1, 5).run(33_000)),
    ("S...............", "a disk is stalled", |grid| grid.disks(0..1, |it| it.stalled_for = ms(2500)).run(500)),
    ("................", "all disks are stalled", |grid| grid.disks(0..16, |it| it.stalled_for = ms(9000)).run(20_000)),
    ("S...............", "a node is always late", |grid| grid.late(0..1, 200).run(5000)),
    ("S...............", "starved", |grid| grid.late(0..1, 600).run(1800)),
    ("................", "late once", |grid| grid.late(0..1, 900).run(200).late(0..1, 0).run(3000)),
    ("S...............", "starved, where all pause", |grid| grid.pause_all().late(0..1, 400).run(2000)),
    ("................", "pausing for longer than all", |grid| {
        (0..5).fold(grid, |grid, _| grid.pause_all().late(0..1, 700).run(200).late(0..1, 0).run(600))
    }),
    ("................", "computing", |grid| grid.late(0..1, 200).each(0..1, |it| it.is_computing = true).run(5000)),
    ("S...............", "a peer is stuck", |grid| grid.each(0..1, |it| it.keeps_waiting = ms(7000)).run(200)),
    ("................", "behind its disk's queue", |grid| {
        grid.each(0..1, |it| it.keeps_waiting = ms(7000)).disks(0..1, |it| it.delay = ms(1000)).run(200)
    }),
    ("................", "many slow disks wait", |grid| grid.syncs(0..5, 50).run(9000)),
    ("S...............", "for their turns", |grid| grid.syncs(0..5, 50).run(11_000)),
];

#[test]
fn each_trouble_gets_its_verdict() {
    let wrong = CASES.iter().filter_map(|(expected, name, trouble)| {
        let verdicts = trouble(&mut Grid::new(16)).verdicts();
        (verdicts != *expected).then(|| format!("{name}: {verdicts}, and not {expected}"))
    });
    assert_eq!(wrong.collect::<Vec<_>>(), [""; 0]);
}

#[test]
fn a_disk_that_is_slow_or_fails_twice_is_an_offender_until_it_is_mounted_again() {
    let offenders =
        |grid: &Grid| Vec::from_iter(grid.health_view().offenders.into_iter().map(|(it, whole)| (it.node.0, whole)));
    let mut grid = Grid::new(16);
    grid.syncs(0..1, 50).late(1..2, 400).run(3000).syncs(0..1, 5).late(1..2, 0);
    for expected in [vec![(0, false), (1, true)], vec![(0, false), (1, true), (2, false)]] {
        grid.cut(2..3, 0..16).run(2000).cuts.clear();
        assert_eq!(offenders(grid.run(4000)), expected);
    }
    grid.each(0..3, |it| it.report.disks[0].mount.0 += 1);
    assert_eq!((grid.run(2000).verdicts(), offenders(&grid)), ("................".into(), Vec::new()));
}

#[test]
fn in_a_large_grid_a_few_witnesses_decide() {
    let mut grid = Grid::new(120);
    grid.cut(0..1, 0..120).freeze(5..6).run(2000);
    assert_eq!(grid.verdicts().replace('b', "."), "C....D..........");
    assert!(grid.actors.iter().filter(|actor| actor.suspects.contains(&NodeId(0))).count() <= MAX_WITNESSES + 1);
}

#[test]
fn a_tenth_of_the_nodes_that_starve_together_do_not_excuse_one_another() {
    assert_eq!(Grid::new(120).late(0..12, 600).run(2000).verdicts(), "SSSSSSSSSSSS....");
}

#[test]
fn six_nodes_of_a_hundred_that_starve_together_do_not_excuse_one_another() {
    assert_eq!(Grid::new(100).late(0..6, 600).run(2000).verdicts(), "SSSSSS..........");
}

#[test]
fn a_node_that_was_sought_is_not_called_cut_off_for_its_silence_before_it_returned() {
    let mut grid = Grid::new(16);
    grid.each(0..1, |it| it.is_refusing = true).cut(0..1, 0..16).run(5000).detector.seek([NodeId(0)].into_iter());
    grid.run(5150).each(0..1, |it| it.is_refusing = false).cuts.clear();
    for _ in 0..40 {
        assert_eq!(grid.run(50).verdicts().find('C'), None);
    }
}

#[test]
fn a_node_that_did_not_run_does_not_count_that_time_as_silence() {
    let (mut link, latency) = (Link::default(), Latency::default());
    [0, 60_000].into_iter().for_each(|now| _ = link.tick(latency, ms(now)));
    assert!(!link.is_given_up(latency));
    (1..=5).for_each(|step| _ = link.tick(latency, ms(60_000) + step * PING_EVERY));
    assert!(link.is_given_up(latency));
}

#[test]
fn service_time_does_not_grow_with_the_queue_or_with_one_long_commit() {
    let mut meter = DiskMeter::default();
    (1..=16).for_each(|queue| meter.note_commit(ms(10 * queue), queue, ms(1000 * queue)));
    assert_eq!(meter.timing(0, ms(20_000)).typical, ms(10));
    meter.note_commit(ms(60_000), 1, ms(80_000));
    assert!(meter.timing(0, ms(80_000)).typical <= ms(20));
}

#[test]
fn a_disk_is_stalled_only_while_commits_wait_and_it_completes_nothing() {
    let mut meter = DiskMeter::default();
    meter.begin_wait(0, ms(5000));
    let looks = [(0, 5400), (1, 5800), (1, 6200), (1, 6600), (1, 19_000)];
    let stalls = looks.map(|(work, now)| meter.timing(work, ms(now)).stalled_for);
    assert_eq!(stalls, [400, 0, 400, 800, 1300].map(ms), "the node was paused before the last look");
    meter.end_wait(ms(5000));
    assert_eq!(meter.timing(1, ms(20_000)).stalled_for, Duration::ZERO);
}
