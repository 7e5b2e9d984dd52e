use gridvault_api::{Grant, Kind, Origin, RequestId, Role, Root, RootRequest, Serial, Until, Version, VersionId};
use gridvault_block::{Address, Domain, Epoch, Height, Receipt, Salt, Subtree};
use serde::Serialize;

use super::*;
use crate::{
    manifest::{Manifest, Record},
    map::Position,
    state::{Roots, StateRow, tests::Chain},
};

/// Decodes what has the layout of `fields`, which spell a type of an old format out.
fn decoded<T: serde::de::DeserializeOwned>(fields: impl Serialize) -> T {
    postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap()
}

/// A log; for each batch 0 for a refusal, or 1 plus the version that was answered; and the checkpoint at its end.
type OldChain = (Vec<Manifest>, Vec<u64>, State, Vec<StateRow>);

fn chains_of_9d180e52() -> Vec<OldChain> {
    postcard::from_bytes(&zstd::decode_all(&include_bytes!("fixture/chains.zst")[..]).unwrap()).unwrap()
}

fn from_rows(mut state: State, rows: impl IntoIterator<Item = StateRow>) -> State {
    rows.into_iter().for_each(|row| state.restore(row));
    state
}

#[test]
fn r3_old_logs_replay_to_the_answers_and_the_checkpoints_that_their_release_had() {
    for (seed, (log, answers, rest, rows)) in chains_of_9d180e52().into_iter().enumerate() {
        let mut replayed = State::default();
        for (manifest, answer) in log.iter().zip(answers) {
            let found = match replayed.apply(manifest).pop() {
                Some(Outcome::Rooted(root)) => root.map_or(1, |root| 1 + root.version.0),
                _ => 0,
            };
            assert_eq!(found, answer, "seed {seed}: {manifest:?}");
        }
        let stored = from_rows(rest, rows).roots;
        let lines = |roots: &Roots| format!("{roots:#?}");
        let (ours, theirs) = (lines(&replayed.roots), lines(&stored));
        let differences = ours.lines().zip(theirs.lines()).filter(|(ours, theirs)| ours != theirs);
        assert!(replayed.roots == stored, "seed {seed}: {:#?}", Vec::from_iter(differences.take(9)));
    }
}

#[test]
fn whatever_is_old_calls_for_one_checkpoint_which_has_the_same_roots_and_nothing_old() {
    let (log, _, rest, rows) = chains_of_9d180e52().remove(0);
    let mut from_log = State::default();
    log.iter().for_each(|manifest| drop(from_log.apply(manifest)));
    let end = from_log.position;
    for (state, last_old_base) in [(from_log, Position { number: end.number - 1, ..end }), (from_rows(rest, rows), end)]
    {
        let mut chain = Chain { state, log: Vec::new() };
        chain.open(crate::prefix::Prefix::ALL, true);
        let mut rest = chain.state.clone();
        let rows: Vec<StateRow> = decoded(Vec::from_iter(rest.take_rows()));
        assert!(!rows.iter().any(|row| matches!(row, StateRow::Root(row) if row.has_an_old_format())));
        let converted = from_rows(decoded(rest), rows);
        assert!(converted.roots == chain.state.roots);
        assert!(last_old_base < converted.converts_through && converted.converts_through <= converted.position);
    }
}

#[test]
fn an_untyped_root_is_the_same_from_a_log_and_from_a_checkpoint() {
    let marked = [&b"incomplete gridvault directory 1\0gvorder"[..], &[1; 24]].concat();
    let (address, subtree, none) = (Address([7; 32]), Subtree { height: Height(1), bytes: 99 }, None::<u8>);
    let receipt = Receipt { address, domain: Domain::SHARED, subtree, epoch: Epoch::FIRST, mac: [0; 16] };
    let request = ([3u8; 16], 1u64, "home", Some((receipt, &marked)), none, none, none, 0u64, none);
    let by = Grant { serial: Serial(5), role: Role::Write, ..Grant::founder() };
    let stamp = (&by, Salt::default(), 1234u64, none);
    let mut chain = Chain::new();
    let Outcome::Rooted(Some(root)) = chain.append([decoded::<Record>((4u8, request, stamp))]).remove(0) else {
        panic!("the request was refused");
    };
    assert_eq!((root.facts.kind, root.is_incomplete()), (Kind::Directory, true));
    assert_eq!((&root.metadata[..], root.facts.order.is_some()), (&b"gridvault directory 1"[..], true));
    assert_eq!((root.began_ms, root.by_append), (1234, true));
    assert_eq!(root.variable_bytes(), "home".len() + marked.len());

    let old = ("home", 1u64, address, 99u64, 1234u64, &marked, "", 0u32, [0u8; 16], 5u32, 0u64, 0u64);
    let mut roots = Roots::default();
    roots.restore(decoded((0u8, "home", 1u64, 0u64)));
    roots.restore(decoded((1u8, old)));
    roots.restore(decoded((4u8, ("home", 5u32, [3u8; 16]), 1u64, (5u32, true), 0u64, 0u8, Some(old))));
    assert_eq!(roots.look_up(&by, &root.key, None), Some(&root));
    assert_eq!(roots.requests.answer(&root.key, by.serial, RequestId([3; 16])), Some(&Ok(Some(root.clone()))));
}

/// Replays a record of format 10 that writes a version at this time. `origin` has a copy's first number and date.
fn replay_of_ten(chain: &mut Chain, time_ms: u64, origin: Option<(u64, u64)>) -> Root {
    let request = chain.retention("ledger", time_ms as u32);
    let RootRequest { id, epoch, ref key, .. } = request;
    let origin = origin.map(|(number, time_ms)| Origin {
        grid: 7,
        id: VersionId(id.0),
        version: Version(number),
        began_ms: 0,
        time_ms,
    });
    // Each zero is a field that is absent or empty, or a first variant.
    let fields = (id, epoch, key, Some((request.retention().unwrap().receipt, [0u8; 6], origin, [0u8; 5])), [0u8; 5]);
    replay_fields(chain, fields, time_ms)
}

fn replay_fields(chain: &mut Chain, fields: impl Serialize, time_ms: u64) -> Root {
    let record = (17u8, fields, Grant::founder(), Salt::default(), time_ms, Some(time_ms), time_ms);
    match chain.append([decoded::<Record>(record)]).remove(0) {
        Outcome::Rooted(Some(root)) => root,
        other => panic!("{other:?}"),
    }
}

#[test]
fn r3_a_log_of_format_ten_gives_its_copies_the_places_that_they_had() {
    let after_wrong_clocks = [(999, None), (20, None), (50, Some((1, 30)))];
    let after_a_rollback = [(20, Some((2, 10))), (50, Some((1, 30)))];
    for (log, behind) in [(&after_wrong_clocks[..], 1), (&after_a_rollback, 2)] {
        let mut chain = Chain::new();
        let mut roots =
            Vec::from_iter(log.iter().map(|(time_ms, origin)| replay_of_ten(&mut chain, *time_ms, *origin)));
        assert_eq!(roots.pop().unwrap().behind.map(|it| it.version), Some(Version(behind)));
    }
}

#[test]
fn r3_a_log_of_format_ten_says_no_more_of_a_lock_than_its_checkpoint_does() {
    let mut chain = Chain::new();
    let Root { key, version, .. } = replay_of_ten(&mut chain, 1, Some((1, 1)));
    let lock = eleven::Lock11 { version: Some(version), until: Until::At { time_ms: 9 } };
    let fields = ([9u8; 16], chain.state.epoch(), key, [0u8; 3], Some(lock), [0u8; 2]);
    let locked = replay_fields(&mut chain, fields, 2);
    assert_eq!((locked.locked_until_ms, locked.was_locked_later), (9, false));
}
