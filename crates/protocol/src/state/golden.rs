//! R26: a log leads to the same state under every release that speaks its level.
//!
//! Each log here takes some rules of the replay to their limits. It is spelt out, and not decided by a leader, whose rules
//! may change. The golden bytes have a digest of the outcomes, and one of the checkpoint at the end.

use std::time::Duration;

use gridvault_api::{
    Act, AuditEvent, AuditEventId, Backup, Key, NewToken, RequestId, Role, Run, Serial, Step, Trail, Version, VersionId,
};
use gridvault_golden::Golden;

use super::{
    roots::{Answer, Burial, DeletedRun, Effect, Named},
    tests::{Chain, address, at, condemned, container, leaf, pointer},
    *,
};
use crate::{
    checkpoint::{Delta, Reader, Writer},
    limits::PIECE_BYTES,
    manifest::RefCount,
    map::DiskId,
};

const DAY_MS: u64 = 86_400_000;

/// The same numbers under any release of any library.
fn dice(number: u32) -> [u8; 32] {
    *blake3::hash(&number.to_le_bytes()).as_bytes()
}

fn key(number: u32, bytes: usize) -> Key {
    format!("{number:k<bytes$}").parse().unwrap()
}

fn event(number: u32, token: u32, key_bytes: usize) -> AuditEvent {
    let act = Act::Refused { key: key(number, key_bytes), domain: Domain::SHARED };
    AuditEvent { id: AuditEventId { time_ms: number.into(), nonce: 0 }, by: "by".into(), serial: Serial(token), act }
}

fn end_of_epoch(epoch: u64, ref_counts: Vec<(Address, RefCount)>) -> [Record; 2] {
    let (epoch, kill) = (Epoch(epoch), true);
    [Record::RoundResult { epoch, ref_counts, last: true }, Record::Advance { epoch: epoch.next(), kill }]
}

/// Names are taken again, requests repeated, and numbers of domains in the way. In the end the table is full.
fn tokens() -> impl Iterator<Item = Record> {
    (1..2000).map(|number| {
        let [kind, name, domain, role, ..] = dice(number);
        let (is_filling, domain) = (number > 800, u32::from(domain));
        let token = NewToken {
            request: if is_filling { number.into() } else { (number % 3).into() },
            name: if is_filling { number.to_string() } else { format!("t{}", name % 64) },
            role: [Role::Admin, Role::Append, Role::Read][usize::from(role % 3)],
            prefix: "p".repeat(if is_filling { 20_000 } else { 1 }),
            domain: (domain % 2 == 0).then(|| format!("d{domain}")),
            longest_lock: None,
            room_bytes: None,
        };
        let (token, audit_event, revoked) = (token.into(), event(number, 0, 1).into(), Some(Serial(name.into())));
        match kind % 16 {
            0 => Record::FreeTokens { revoked: Vec::from_iter(revoked), domains: vec![Domain(domain)] },
            1 => Record::NameDomain { name: format!("d{name}"), domain: Domain(domain), audit_event },
            2 => Record::Issue10 { token, revoked, audit_event },
            _ => Record::Issue { token, revoked, audit_event, number: Domain(domain) },
        }
    })
}

fn audit_events() -> impl Iterator<Item = Record> {
    (0..6000).map(|number| Record::AuditEvents(vec![event(number, dice(number)[0].trailing_ones(), 2000)]))
}

fn jobs() -> impl Iterator<Item = Record> {
    (0..3000).map(|number| {
        let [kind, token, name, domain, back, ..] = dice(number);
        let (token, time_ms) = (Serial((token % 2).into()), u64::from(number) * 60_000);
        let id = JobId { name: format!("{name:j<500}").into(), domain: Domain((domain % 2).into()), token };
        let (blank, began_ms) = (JobPart::blank(id, address(number)), time_ms + 4_000_000 - u64::from(back) * 15_000);
        let backup = Backup {
            time_ms: began_ms,
            version: Version(1),
            began_ms,
            bytes: 1,
            new_percent: None,
            is_unproved: false,
        };
        let change = match kind % 8 {
            0 => JobChange::Expect { token, every: Some(Duration::from_secs(name.into())), was_set_ms: 0 },
            1 => JobChange::Add(JobPart { dismissed_ms: time_ms, ..blank }),
            2 | 3 => {
                JobChange::Add(JobPart { run: Some(Run { heard_ms: began_ms, failure: None, began_ms }), ..blank })
            }
            _ => JobChange::Add(JobPart { backups: vec![backup], first_ms: began_ms, ..blank }),
        };
        Record::Job { change: change.into(), time_ms, audit_event: None }
    })
}

/// Some tokens reach their quota, and the hints of the others their age.
fn hints_and_trails() -> impl Iterator<Item = Record> {
    let records = (0..3000).map(|number| {
        let [kind, token, stem, name, ..] = dice(number);
        let (stem, key) = (address(stem.trailing_ones() * u32::from(stem % 32)), key(name.into(), 1));
        let (token, quota_bytes) = (Serial((token % 2).into()), if token % 2 == 0 { 4000 } else { 1 << 20 });
        let (step, time_ms) =
            (Step { key: key.clone(), is_sealed: false, mounts: None }, u64::from(number) * DAY_MS / 4);
        let owed = Owed { step: step.clone(), domain: Domain::SHARED, trails: vec![Trail::Place([name; 16])] };
        Record::Trail(match kind % 8 {
            0..3 => return Record::Hint { hint: Hint { stem, token, time_ms, key }.into(), quota_bytes },
            3 => TrailChange::Seals(stem),
            4 => TrailChange::Owe { owed: Hint { stem, token, time_ms, key: owed }.into(), quota_bytes },
            _ => TrailChange::Step { step: Hint { stem, token, time_ms, key: step }.into(), quota_bytes },
        })
    });
    records.chain(end_of_epoch(1, Vec::new()))
}

/// More is deleted than the tombstones hold, and old answers are forgotten.
fn roots() -> impl Iterator<Item = Record> {
    (0..12_000).flat_map(|number| {
        let [kind, ..] = dice(number);
        let (key, version, time_ms) = (key(number / 2, 2000), Version(u64::from(number % 2) + 1), u64::from(number));
        let (id, epoch) = (u128::from(number).to_le_bytes(), 1 + u64::from(number / 2000));
        let root = Root { version, time_ms, id: VersionId(id), address: address(number), ..Root::blank(key.clone()) };
        let burial = Some(Burial { as_original: kind % 16 > 0, notes_writer: kind % 2 == 0 });
        let runs = vec![DeletedRun { first: version, last: version, burial }];
        let deletion = (kind > 16).then_some(Effect::Delete { domain: root.domain, time_ms, runs });
        let effects = Vec::from_iter([Effect::Put(root.into())].into_iter().chain(deletion));
        let (reply, token) = (Ok(Some(Named::Version(version))), Serial(1));
        let answer = Answer { token, id: RequestId(id), epoch: Epoch(epoch), changed: true, bytes: 300, reply };
        let ends = (number % 2000 == 1999).then(|| end_of_epoch(epoch, Vec::new()));
        [Record::Root(Decision { key, effects, answer }.into())].into_iter().chain(ends.into_iter().flatten())
    })
}

/// Blocks are stored, touched with old receipts, damaged, healed, moved, condemned and killed.
fn blocks() -> impl Iterator<Item = Record> {
    (1..9u32).flat_map(|epoch| {
        let place = |number: u32| at(container(1, number / 50), number % 50);
        let records = ((epoch - 1) * 100..epoch * 100).flat_map(move |number| {
            let [kind, old, age, ..] = dice(number);
            let (old, receipt) = (u32::from(old) * number / 256, u64::from(epoch.saturating_sub(u32::from(age % 3))));
            let (copies, oldest_receipt) = (vec![(address(old), place(old))], Some(Epoch(receipt)));
            let stored =
                if kind < 64 { pointer(number, old, place(number), receipt) } else { leaf(number, place(number)) };
            let other = match kind % 16 {
                0 => Record::Lost(copies),
                1 => Record::Unacknowledged(copies),
                2 => Record::PresumedLost { copies, possible_holders: [(1, DiskId(2))].into() },
                3 => Record::Whole(copies),
                4 => Record::Rewrite { into: container(1, 1000 + number), copies },
                _ => Record::Touch { address: address(old), oldest_receipt },
            };
            [stored, other].into_iter().chain((number % 50 == 49).then_some(Record::CloseContainer))
        });
        let unused = (0..(epoch - 1) * 100).filter(|number| number % 8 == epoch).map(|it| condemned(it, epoch.into()));
        records.chain(end_of_epoch(epoch.into(), unused.collect()))
    })
}

fn checkpoint_of(chain: &Chain) -> Vec<u8> {
    let mut delta = Delta::default();
    chain.log.iter().for_each(|batch| delta.scan(batch).unwrap());
    let (mut writer, mut file) =
        (Writer::new(0, chain.state.clone(), Reader::default(), 0, delta).unwrap(), Vec::new());
    loop {
        let (piece, end) = writer.piece(&|_: &_, _, _| unreachable!("there is no earlier run"), PIECE_BYTES).unwrap();
        file.extend(piece);
        if let Some(checkpoint) = end {
            return [file, postcard::to_stdvec(&checkpoint).unwrap()].concat();
        }
    }
}

#[test]
fn r26_golden_replays() {
    let mut golden = Golden::default();
    let mut replay =
        |name: &str, records: &mut dyn Iterator<Item = Record>, has_reached_its_limit: fn(&State) -> bool| {
            let (mut chain, mut outcomes) = (Chain::new(), blake3::Hasher::new());
            for outcome in records.flat_map(|record| chain.append([record])) {
                // The text of a refusal is not stored.
                let outcome = match outcome {
                    Outcome::Done => postcard::to_stdvec(&0u8),
                    Outcome::Touched(epoch) => postcard::to_stdvec(&(1u8, epoch)),
                    Outcome::Rooted(root) => postcard::to_stdvec(&(2u8, root)),
                    Outcome::Issued(grant) => postcard::to_stdvec(&(3u8, grant)),
                    Outcome::Refused(_) => postcard::to_stdvec(&4u8),
                    Outcome::Expired => postcard::to_stdvec(&5u8),
                    Outcome::Missing => postcard::to_stdvec(&6u8),
                };
                outcomes.update(&outcome.unwrap());
            }
            assert!(has_reached_its_limit(&chain.state), "the log of {name} is too short to test its table");
            golden.note(&format!("The outcomes of {name}"), outcomes.finalize().as_bytes());
            golden.note(&format!("The checkpoint of {name}"), blake3::hash(&checkpoint_of(&chain)).as_bytes());
            chain.open(Prefix::ALL.children().unwrap()[0], false);
            golden.note(&format!("The checkpoint of {name}, split"), blake3::hash(&checkpoint_of(&chain)).as_bytes());
        };
    replay("tokens", &mut tokens(), |it| it.tokens.named("1999").or(it.tokens.named("1998")).is_none());
    replay("audit events", &mut audit_events(), |it| {
        it.roots.audit_events.page(AuditEventId::default()).len() > 999 && {
            let mut all =
                (0..6).flat_map(|at| it.roots.audit_events.page(AuditEventId { time_ms: at * 1000, nonce: 0 }));
            all.any(|event| matches!(event.act, Act::Dropped { .. }))
        }
    });
    replay("jobs", &mut jobs(), |it| it.roots.jobs.parts().any(|part| part.id.name.starts_with('*')));
    replay("hints and trails", &mut hints_and_trails(), |it| it.roots.hints.iter().all(|it| it.time_ms > 600 * DAY_MS));
    replay("roots", &mut roots(), |it| (7000..9000).contains(&it.roots.deleted_originals.len()));
    replay("blocks", &mut blocks(), |it| (100..700).contains(&it.index.len()));
    golden.check("replays");
}
