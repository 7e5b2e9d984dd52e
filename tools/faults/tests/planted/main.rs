//! The checker is shown small records in which one thing is wrong, and others that only look wrong.

mod bases;
mod guards;
mod s3;

use gridvault_api::{AdmitOutcome, Condition, Deletion, Error, Health, Result, Version};
use gridvault_faults::{
    check::{Rule, judge},
    faults,
    record::{Entry, Event, FIRST_CLIENT, Held, Id, Locks, Need, SECOND, SeenRoot, SeenStatus, Sent, SentRoot},
};

const LEAF: Id = Id(1);
const TOP: Id = Id(2);
const EPOCH: u64 = 5;

/// Each call takes a second, and begins a second after the one before has ended.
struct Record(Vec<Entry>);

fn root(version: u64) -> SeenRoot {
    SeenRoot { key: "ledger".into(), version: Version(version), top: TOP, tag: format!("backup {version}") }
}

fn status(blocks: u64) -> Event {
    Event::Status { answer: Ok(SeenStatus { blocks, health: Health::Healthy, ..SeenStatus::default() }) }
}

fn timed_out() -> Error {
    Error::Unavailable("no answer".into())
}

fn not_found() -> Error {
    Error::NotFound("no such thing".into())
}

fn denied() -> Error {
    Error::Denied("locked".into())
}

impl Record {
    /// A tree of two blocks, retained as version 1.
    fn new() -> Self {
        let mut record = Self(Vec::new());
        record.write(LEAF, &[], EPOCH).write(TOP, &[LEAF], EPOCH).retain(1, Ok(1));
        record
    }

    fn add(&mut self, event: Event) -> &mut Self {
        let start = self.0.last().map_or(0, |last| last.end + SECOND);
        self.0.push(Entry { start, end: start + SECOND, client: String::new(), gateway: String::new(), event });
        self
    }

    /// Makes the last call begin this many seconds earlier.
    fn begun_earlier(&mut self, seconds: u64) -> &mut Self {
        self.0.last_mut().unwrap().start -= seconds * SECOND;
        self
    }

    fn write(&mut self, id: Id, children: &[Id], epoch: u64) -> &mut Self {
        let children = children.iter().map(|&id| Held { id, epoch: EPOCH }).collect();
        self.add(Event::Write { blocks: vec![Sent { id, children }], bytes: 1, answer: Ok(vec![Held { id, epoch }]) })
    }

    fn read(&mut self, id: Id, answer: Result<Id>) -> &mut Self {
        self.add(Event::Read { ids: vec![id], bytes: 1, answer: answer.map(|id| vec![id]) })
    }

    fn change(&mut self, backup: Option<u64>, delete: Option<Deletion>, answer: Result<Option<u64>>) -> &mut Self {
        let tag = backup.map(|backup| root(backup).tag);
        let retain = tag.clone().map(|tag| (Held { id: TOP, epoch: EPOCH }, tag));
        let id = Id::of(format!("{backup:?} {delete:?}").as_bytes());
        let answer = answer.map(|version| version.zip(tag).map(|(version, tag)| SeenRoot { tag, ..root(version) }));
        let request = SentRoot { id, epoch: EPOCH, key: "ledger".into(), retain, delete, only_if: None, locks: None };
        self.add(Event::WriteRoot { request, answer })
    }

    /// Alters the last root request, which makes it another one.
    fn but(&mut self, alter: impl FnOnce(&mut SentRoot)) -> &mut Self {
        let Event::WriteRoot { request, .. } = &mut self.0.last_mut().unwrap().event else { panic!("not a request") };
        alter(request);
        request.id = Id::of(format!("{request:?}").as_bytes());
        self
    }

    fn only_if(&mut self, newest: Option<u64>) -> &mut Self {
        self.but(|request| request.only_if = Some(Condition::still(newest.map(Version))))
    }

    fn lock(&mut self, version: u64, answer: Result<()>) -> &mut Self {
        let (key, locks) = ("ledger".into(), Some(Locks::Old(Version(version))));
        let request = SentRoot { id: Id(version), epoch: EPOCH, key, retain: None, delete: None, only_if: None, locks };
        self.add(Event::WriteRoot { request, answer: answer.map(|()| Some(root(version))) })
    }

    fn retain(&mut self, backup: u64, version: Result<u64>) -> &mut Self {
        self.change(Some(backup), None, version.map(Some))
    }

    fn delete(&mut self, version: u64, answer: Result<()>) -> &mut Self {
        self.change(None, Some(Deletion::Only(Version(version))), answer.map(|()| None))
    }

    fn look_up(&mut self, version: Result<u64>) -> &mut Self {
        self.add(Event::LookUp { key: "ledger".into(), version: None, answer: version.map(root) })
    }

    fn final_read(&mut self, live: &[u64], blocks: &[Id]) -> &mut Self {
        let answer = Ok(live.iter().copied().map(root).collect());
        self.add(Event::FinalRead).add(Event::List { prefix: String::new(), answer });
        for &id in blocks {
            self.read(id, Ok(id));
        }
        self.add(Event::End)
    }

    fn broken_under(&self, faults: &str) -> Vec<Rule> {
        let report = judge(&self.0, &faults::parse(faults).unwrap());
        let mut rules: Vec<_> = report.violations.iter().map(|violation| violation.rule).collect();
        rules.dedup();
        rules
    }

    /// The rules that are broken so far, though the record has not ended.
    fn broken(&self) -> Vec<Rule> {
        self.broken_under("").into_iter().filter(|&rule| rule != Rule::Complete).collect()
    }
}

#[test]
fn a_sound_record_passes_and_one_cut_short_does_not() {
    let mut record = Record::new();
    assert_eq!(
        record.retain(2, Ok(2)).look_up(Ok(2)).delete(2, Ok(())).look_up(Ok(1)).broken_under(""),
        [Rule::Complete]
    );
    assert_eq!(record.final_read(&[1], &[TOP, LEAF]).broken_under(""), []);
}

#[test]
fn a_block_may_be_called_lost_only_while_its_holders_are_given_up() {
    let broken = |error: Error, final_blocks: &[Id], faults: &str| {
        let mut record = Record::new();
        record.read(LEAF, Err(error));
        let read = record.0.last_mut().unwrap();
        (read.start, read.end) = (100 * SECOND, 101 * SECOND);
        record.add(Event::Restore { root: root(1), stored: TOP, answer: Err("failed".into()) }).begun_earlier(2);
        record.final_read(&[1], final_blocks).broken_under(faults)
    };
    let (lost, both) = (|| Error::Lost("too few fragments".into()), [Rule::Kept, Rule::Whole]);
    assert_eq!(broken(lost(), &[TOP, LEAF], "90 110 four [outage] [given up] 1* 00*"), []);
    assert_eq!(broken(lost(), &[TOP, LEAF], "90 110 four [outage]"), both);
    assert_eq!(broken(lost(), &[TOP, LEAF], "50 80 four [outage] [given up] 1* 00*"), both);
    assert_eq!(broken(lost(), &[TOP, LEAF], "105 110 four [outage] [given up] 1* 00*"), both);
    assert_eq!(broken(lost(), &[TOP, LEAF], "90 110 four [outage] [given up] 1* 01*"), both);
    assert_eq!(broken(lost(), &[TOP, LEAF], "90 110 four [outage] [given up]"), both);
    assert_eq!(broken(not_found(), &[TOP, LEAF], "90 110 four [outage] [given up] 1* 00*"), both);
    assert_eq!(broken(lost(), &[TOP], "90 110 four [outage] [given up] 1* 00*"), [Rule::Whole]);
}

#[test]
fn a_commit_may_be_refused_only_for_a_block_of_its_own_that_is_given_up() {
    let broken = |named: Id, faults: &str| {
        let (mut record, why) = (Record::new(), format!("block {named:?}c0ffee is lost"));
        record.retain(2, Err(Error::Lost(why.clone())));
        record.add(Event::Backup { key: "ledger".into(), failure: Some(why), is_expected: false }).begun_earlier(2);
        record.final_read(&[1], &[TOP, LEAF]).broken_under(faults)
    };
    assert_eq!(broken(LEAF, "5 20 four [given up] 0*"), []);
    assert_eq!(broken(LEAF, "5 20 four [outage]"), [Rule::Errors]);
    assert_eq!(broken(LEAF, "9 20 four [given up] 0*"), [Rule::Errors]);
    assert_eq!(broken(LEAF, "5 20 four [given up] 1*"), [Rule::Errors]);
    assert_eq!(broken(Id(1 << 63), "5 20 four [given up] 1*"), [Rule::Errors]);
}

#[test]
fn one_block_of_a_read_excuses_no_other() {
    // The stranger alone was given up, and has neither a root nor a receipt.
    const STRANGER: Id = Id(1 << 63);
    let broken = |error: fn(String) -> Error, named: Option<Id>| {
        let mut record = Record::new();
        let blocks = vec![Sent { id: STRANGER, children: Vec::new() }];
        record.add(Event::Write { blocks, bytes: 1, answer: Err(timed_out()) });
        let answer = Err(error(named.map_or("some block".into(), |id| format!("block {id:?}c0ffee"))));
        record.add(Event::Read { ids: vec![STRANGER, LEAF], bytes: 0, answer });
        record.final_read(&[1], &[TOP, LEAF]).broken_under("7 20 four [given up] 1*")
    };
    for error in [Error::Lost, Error::NotFound] {
        assert_eq!(broken(error, Some(STRANGER)), []);
        assert_eq!(broken(error, Some(LEAF)), [Rule::Kept]);
        assert_eq!(broken(error, None), [Rule::Kept]);
    }
}

#[test]
fn a_block_that_was_sent_after_a_loss_is_not_lost() {
    let mut record = Record::new();
    record.read(LEAF, Err(Error::Lost("too few fragments".into()))).final_read(&[1], &[TOP, LEAF]);
    record.0.iter_mut().for_each(|entry| (entry.start, entry.end) = (entry.start + SECOND, entry.end + SECOND));
    assert_eq!(record.broken_under("2 20 four [given up] 0*"), []);
    assert_eq!(record.broken_under("0 20 four [given up] 0*"), [Rule::Kept]);
}

#[test]
fn nothing_is_lost_once_the_grid_is_healthy_again() {
    let broken = |health, faults| {
        let mut record = Record::new();
        record.add(Event::Status { answer: Ok(SeenStatus { health, ..SeenStatus::default() }) });
        record.read(LEAF, Err(Error::Lost("too few fragments".into())));
        record.final_read(&[1], &[TOP, LEAF]).broken_under(faults)
    };
    assert_eq!(broken(Health::Degraded, "4 5 four [given up] 0*"), []);
    assert_eq!(broken(Health::Healthy, "4 5 four [given up] 0*"), [Rule::Kept]);
    // A status that was asked for before the nodes were started says nothing of their return.
    assert_eq!(broken(Health::Healthy, "4 6.5 four [given up] 0*"), []);
}

#[test]
fn a_stale_root_is_rejected() {
    assert_eq!(Record::new().retain(2, Ok(2)).look_up(Ok(1)).broken(), [Rule::Roots]);
    assert_eq!(Record::new().retain(2, Ok(2)).look_up(Ok(1)).begun_earlier(2).broken(), []);
}

#[test]
fn a_lost_root_is_rejected() {
    assert_eq!(Record::new().look_up(Err(not_found())).broken(), [Rule::Roots]);
    assert_eq!(Record::new().retain(2, Ok(2)).final_read(&[2], &[TOP, LEAF]).broken(), [Rule::Roots]);
}

#[test]
fn a_deleted_root_stays_deleted() {
    assert_eq!(Record::new().delete(1, Ok(())).look_up(Ok(1)).broken(), [Rule::Roots]);
}

#[test]
fn a_write_that_timed_out_may_land_later_but_not_be_undone() {
    let mut record = Record::new();
    assert_eq!(record.retain(2, Err(timed_out())).look_up(Ok(1)).look_up(Ok(2)).broken(), []);
    assert_eq!(record.look_up(Ok(1)).broken(), [Rule::Roots]);

    let mut record = Record::new();
    assert_eq!(record.delete(1, Err(timed_out())).look_up(Ok(1)).look_up(Err(not_found())).broken(), []);
    assert_eq!(record.look_up(Ok(1)).broken(), [Rule::Roots]);
}

#[test]
fn a_request_makes_one_version_or_none_if_it_was_refused() {
    assert_eq!(Record::new().retain(1, Ok(1)).broken(), []);
    assert_eq!(Record::new().retain(1, Ok(2)).broken(), [Rule::Roots]);
    assert_eq!(Record::new().retain(2, Err(Error::Expired)).look_up(Ok(2)).broken(), [Rule::Roots]);
}

#[test]
fn versions_only_rise() {
    assert_eq!(Record::new().retain(3, Ok(3)).delete(3, Ok(())).retain(2, Ok(2)).broken(), [Rule::Roots]);
    assert_eq!(Record::new().delete(1, Ok(())).retain(2, Ok(1)).broken(), [Rule::Roots]);
}

#[test]
fn a_replacement_is_one_step() {
    let mut record = Record::new();
    record.change(Some(2), Some(Deletion::Through(Version(1))), Err(timed_out()));
    assert_eq!(record.look_up(Err(not_found())).look_up(Ok(2)).broken(), [Rule::Roots]);
}

#[test]
fn of_two_writers_with_one_condition_only_one_wins() {
    let second = |answer| {
        let mut record = Record::new();
        record.retain(2, Ok(2)).only_if(Some(1)).retain(3, answer).only_if(Some(1)).begun_earlier(2).broken()
    };
    assert_eq!(second(Ok(3)), [Rule::Roots]);
    assert_eq!(second(Err(Error::Conflict)), []);
    assert_eq!(Record::new().retain(2, Ok(2)).only_if(None).broken(), [Rule::Roots]);
    assert_eq!(Record::new().retain(2, Err(timed_out())).only_if(None).look_up(Ok(2)).broken(), [Rule::Roots]);
}

#[test]
fn a_conflict_needs_a_reason_and_is_final() {
    assert_eq!(Record::new().retain(2, Err(Error::Conflict)).only_if(Some(1)).broken(), [Rule::Roots]);
    assert_eq!(Record::new().retain(2, Err(Error::Conflict)).broken(), [Rule::Errors]);

    let mut record = Record::new();
    record.retain(2, Err(timed_out())).only_if(None).retain(2, Err(Error::Conflict)).only_if(None);
    assert_eq!(record.delete(1, Ok(())).broken(), []);
    assert_eq!(record.look_up(Ok(2)).broken(), [Rule::Roots]);
}

#[test]
fn a_request_that_was_never_applied_makes_no_version_even_by_an_earlier_attempt() {
    let is_caught = |last| {
        let broken = Record::new().retain(2, Err(timed_out())).retain(2, Err(last)).look_up(Ok(2)).broken();
        broken.contains(&Rule::Roots)
    };
    assert_eq!([Error::NeverApplied, Error::Expired].map(is_caught), [true, false]);
}

#[test]
fn a_deletion_that_was_acknowledged_is_not_called_never_applied() {
    let mut record = Record::new();
    record.delete(1, Ok(())).delete(1, Err(Error::NeverApplied));
    assert!(record.look_up(Ok(1)).broken().contains(&Rule::Roots));
}

#[test]
fn a_locked_version_is_never_deleted() {
    assert_eq!(Record::new().lock(1, Ok(())).delete(1, Ok(())).broken(), [Rule::Roots]);
    assert_eq!(Record::new().lock(1, Ok(())).delete(1, Ok(())).begun_earlier(2).broken(), [Rule::Roots]);
    assert_eq!(Record::new().lock(1, Ok(())).delete(1, Err(denied())).look_up(Ok(1)).broken(), []);
    assert_eq!(Record::new().lock(1, Err(not_found())).delete(1, Ok(())).begun_earlier(2).broken(), []);

    let mut record = Record::new();
    record.retain(2, Ok(2)).but(|request| request.locks = Some(Locks::New));
    assert_eq!(record.delete(2, Err(timed_out())).look_up(Ok(1)).broken(), [Rule::Roots]);
}

#[test]
fn a_lock_refuses_a_whole_request_and_nothing_else_does() {
    let mut record = Record::new();
    record.retain(2, Ok(2)).lock(2, Ok(())).change(None, Some(Deletion::Through(Version(2))), Err(denied()));
    assert_eq!(record.final_read(&[2], &[TOP, LEAF]).broken(), [Rule::Roots]);
    assert_eq!(Record::new().delete(1, Err(denied())).broken(), [Rule::Roots]);
}

#[test]
fn a_trespass_that_succeeds_is_rejected() {
    let trespass = |answer| Record::new().add(Event::Trespass { what: "a deletion".into(), answer }).broken();
    assert_eq!(trespass(Ok(())), [Rule::Access]);
    assert_eq!(trespass(Err(denied())), []);
}

#[test]
fn a_deletion_that_is_not_in_the_log_is_rejected() {
    let broken = |answer| Record::new().add(Event::AuditEvent { by: "db1".into() }).add(Event::Log { answer }).broken();
    assert_eq!(broken(Ok(["db1".into()].into())), []);
    assert_eq!(broken(Ok(["db2".into()].into())), [Rule::Log]);
    assert_eq!(broken(Err(timed_out())), [Rule::Log]);
}

#[test]
fn a_lost_block_is_rejected() {
    assert_eq!(Record::new().read(LEAF, Err(not_found())).broken(), [Rule::Kept]);
    assert_eq!(Record::new().read(LEAF, Err(Error::Lost("too few".into()))).broken(), [Rule::Kept]);
    assert_eq!(Record::new().read(LEAF, Err(timed_out())).broken(), []);
}

#[test]
fn a_block_without_a_root_lasts_as_long_as_its_receipt() {
    for (epoch_afterwards, broken) in [(EPOCH + 1, vec![Rule::Kept]), (EPOCH + 2, vec![])] {
        let mut record = Record::new();
        record.delete(1, Ok(())).read(LEAF, Err(not_found())).write(Id(3), &[], epoch_afterwards);
        assert_eq!(record.broken(), broken);
    }
}

#[test]
fn a_wrong_byte_is_rejected() {
    assert_eq!(Record::new().read(LEAF, Ok(Id(9))).broken(), [Rule::Bytes]);
    let restore = Event::Restore { root: root(1), stored: Id(7), answer: Ok(Id(8)) };
    assert_eq!(Record::new().add(restore).broken(), [Rule::Bytes]);
}

#[test]
fn a_partial_tree_is_rejected() {
    assert_eq!(Record::new().final_read(&[1], &[TOP]).broken(), [Rule::Whole]);
}

#[test]
fn receipts_expire_neither_early_nor_late() {
    assert_eq!(Record::new().retain(2, Err(Error::Expired)).write(Id(3), &[], EPOCH).broken(), [Rule::Receipts]);
    assert_eq!(Record::new().write(Id(3), &[], EPOCH + 3).retain(2, Ok(2)).broken(), [Rule::Receipts]);
}

#[test]
fn a_correct_request_is_never_refused_for_good() {
    assert_eq!(Record::new().retain(2, Err(Error::Invalid("splitting".into()))).broken(), [Rule::Errors]);
}

#[test]
fn garbage_that_outlives_collection_is_rejected() {
    for (blocks, broken) in [(2, vec![]), (3, vec![Rule::Collected])] {
        let mut record = Record::new();
        record.add(status(0)).0.last_mut().unwrap().client = FIRST_CLIENT.into();
        assert_eq!(record.add(status(blocks)).final_read(&[1], &[TOP, LEAF]).broken(), broken);
    }
}

#[test]
fn the_trees_that_lie_aside_must_be_whole_and_are_counted_once() {
    let broken = |blocks, answer| {
        let mut record = Record::new();
        record.add(status(0)).0.last_mut().unwrap().client = FIRST_CLIENT.into();
        record.add(status(blocks)).final_read(&[1], &[TOP, LEAF]).add(Event::ReadAside { answer }).broken()
    };
    assert_eq!(broken(3, Ok(vec![LEAF, Id(3)])), []);
    assert_eq!(broken(4, Ok(vec![LEAF, Id(3)])), [Rule::Collected]);
    assert_eq!(broken(2, Err(not_found())), [Rule::Whole]);
}

#[test]
fn only_an_outage_excuses_a_status_that_raises_the_alarm() {
    for (health, lost_blocks) in [(Health::Degraded, 283), (Health::Unavailable, 0)] {
        let (mut record, status) = (Record::new(), SeenStatus { health, lost_blocks, ..SeenStatus::default() });
        record.add(Event::Status { answer: Ok(status) }).final_read(&[1], &[TOP, LEAF]);
        assert_eq!(record.broken_under("1 20 kill three"), [Rule::Alarms]);
        assert_eq!(record.broken_under("1 20 blackout [outage]"), []);
    }
}

#[test]
fn only_an_outage_excuses_reads_that_are_not_served() {
    let mut record = Record::new();
    record.final_read(&[1], &[TOP, LEAF]).add(Event::Wait { need: Need::Read, failures: 40, last: String::new() });
    record.0.last_mut().unwrap().end = 60 * SECOND;
    assert_eq!(record.broken_under("10 55 kill three"), [Rule::Served]);
    assert_eq!(record.broken_under("10 55 kill five of sixteen [no writes]"), [Rule::Served]);
    assert_eq!(record.broken_under("10 30 blackout [outage]"), [Rule::Served]);
    assert_eq!(record.broken_under("10 55 blackout [outage]"), []);
}

#[test]
fn a_long_wait_at_few_gateways_is_rejected() {
    let mut record = Record::new();
    record.final_read(&[1], &[TOP, LEAF]).add(Event::Wait { need: Need::Read, failures: 2, last: String::new() });
    record.0.last_mut().unwrap().end = 40 * SECOND;
    assert_eq!(record.broken_under("10 55 kill three"), [Rule::Served]);
    assert_eq!(record.broken_under("0 55 [busy]"), []);
}

#[test]
fn without_a_coordinator_a_lookup_may_wait_only_for_a_write_that_is_in_doubt() {
    let broken = |call: &Event, faults| {
        let mut record = Record::new();
        record.final_read(&[1], &[TOP, LEAF]).add(call.clone());
        record.add(Event::Wait { need: Need::Leader, failures: 40, last: String::new() }).begun_earlier(2);
        record.0.last_mut().unwrap().end = 60 * SECOND;
        record.broken_under(faults)
    };
    let look_up = |key: &str| Event::LookUp { key: key.into(), version: None, answer: Err(timed_out()) };
    let list = |prefix: &str| Event::List { prefix: prefix.into(), answer: Err(timed_out()) };
    // The only root was written between 4 s and 5 s.
    for (call, is_of_that_root) in [(look_up("ledger"), true), (look_up("led"), false), (list("led"), true)] {
        assert_eq!(broken(&call, "10 60 kill one [no writes]"), [Rule::Served]);
        assert_eq!(broken(&call, "4.5 60 kill one [no writes]").is_empty(), is_of_that_root);
        assert_eq!(broken(&call, "4.5 60 kill one"), [Rule::Served]);
    }
}

#[test]
fn a_read_gets_its_turn() {
    let broken = |tries, faults| {
        let mut record = Record::new();
        record.final_read(&[1], &[TOP, LEAF]);
        for _ in 0..tries {
            record.add(Event::AdmitRead { first: LEAF, answer: Ok(AdmitOutcome::Queued) });
        }
        record.broken_under(faults)
    };
    assert_eq!([broken(5, ""), broken(10, "0 99 [busy]")], [[], []]);
    assert_eq!([broken(10, ""), broken(35, "0 99 [busy]")], [[Rule::Served], [Rule::Served]]);
}

#[test]
fn a_backup_may_fail_with_expired_receipts_only_if_its_client_was_stopped_or_the_grid_was_out() {
    let broken = |stopped_seconds: u64, faults| {
        let mut record = Record::new();
        let failure = Some(Error::Expired.to_string());
        record.add(Event::Backup { key: "ledger".into(), failure, is_expected: true }).begun_earlier(6);
        record.0.last_mut().unwrap().end += stopped_seconds * SECOND;
        record.final_read(&[1], &[TOP, LEAF]).broken_under(faults)
    };
    assert_eq!(broken(0, "1 9 isolate three"), [Rule::Renewed]);
    assert_eq!(broken(0, "1 9 kill one [no writes]"), [Rule::Renewed]);
    assert_eq!(broken(0, "8 9 blackout [outage]"), [Rule::Renewed]);
    assert_eq!([broken(0, "1 9 blackout [outage]"), broken(0, "0 9 [busy]"), broken(5, "")], [[], [], []]);
}

#[test]
fn a_write_that_eleven_nodes_acknowledged_is_rejected() {
    let mut record = Record::new();
    record.final_read(&[1], &[TOP, LEAF]);
    assert_eq!(record.broken_under("1.5 3.5 eleven are left [under twelve]"), [Rule::Twelve]);
    assert_eq!(record.broken_under("2.5 3.5 eleven are left [under twelve]"), []);
}

#[test]
fn a_block_must_be_there_until_a_deletion_names_its_root() {
    let sent = |delete| {
        let mut record = Record::new();
        record.retain(2, Ok(2)).retain(3, Ok(3)).delete(3, Ok(())).change(None, Some(delete), Err(timed_out()));
        record.write(Id(3), &[], EPOCH + 2).read(LEAF, Err(not_found())).broken()
    };
    assert_eq!(sent(Deletion::Only(Version(2))), [Rule::Kept]);
    assert_eq!(sent(Deletion::Through(Version(1))), [Rule::Kept]);
    assert_eq!(sent(Deletion::Through(Version(2))), []);
    assert_eq!(sent(Deletion::Through(Version(3))), []);
}

/// Several times what a busy key sees in an hour.
#[test]
fn one_stale_root_is_found_among_very_many_sound_ones() {
    const VERSIONS: u64 = 100_000;
    let mut record = Record::new();
    for version in 2..=VERSIONS {
        record.change(Some(version), Some(Deletion::Through(Version(version - 1))), Ok(Some(version)));
        record.begun_earlier(3).look_up(Ok(version));
    }
    assert_eq!(record.broken(), []);
    assert_eq!(record.look_up(Ok(VERSIONS - 1)).broken(), [Rule::Roots]);
}

/// As after a stall. A search that tried the versions in any order but their own would not end.
#[test]
fn writes_may_be_answered_in_the_opposite_order_to_that_of_their_versions() {
    let mut record = Record::new();
    for (waited, version) in (2..50).rev().enumerate() {
        record.retain(version, Ok(version)).begun_earlier(2 * waited as u64);
    }
    assert_eq!(record.look_up(Ok(49)).broken(), []);
    assert_eq!(record.look_up(Ok(48)).broken(), [Rule::Roots]);
}
