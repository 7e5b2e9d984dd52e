//! Displacements, tombstones, and what sets a copy apart.

use gridvault_api::{Amendment, Displacement, Kind, Origin, RequestId, Role, VersionId};

use super::*;
use crate::state::{
    Outcome,
    tests::{Chain, send},
};

/// A chain, and the id of its last request.
struct Ledger(Chain, u32);

impl Ledger {
    fn with_versions<const N: usize>() -> (Self, [Root; N]) {
        let mut ledger = Self(Chain::new(), 0);
        let roots = [(); N].map(|()| ledger.send(Role::Admin, |_| {}).unwrap().unwrap());
        (ledger, roots)
    }

    /// Sends a request for a new version, as `edit` leaves it.
    fn send(&mut self, role: Role, edit: impl FnOnce(&mut RootRequest)) -> Result<Option<Root>> {
        self.1 += 1;
        let mut request = self.0.retention("ledger", self.1);
        edit(&mut request);
        match send(&mut self.0, &Grant { role, ..Grant::founder() }, request, false) {
            Outcome::Rooted(root) => Ok(root),
            Outcome::Refused(error) => Err(error),
            other => panic!("{other:?}"),
        }
    }

    fn displace(&mut self, doomed: &[&Root], successors: &[&Root]) -> Result<()> {
        let displace = Displacement::all_of(doomed, successors).remove(0);
        self.send(Role::Write, |request| request.action = displace.into()).map(drop)
    }

    fn copy(&mut self, id: VersionId, held_until_ms: u64) -> Root {
        let origin = Origin { grid: 7, id, version: Version(1), began_ms: 4000, time_ms: 5000 };
        let edit = |request: &mut RootRequest| {
            request.retention_mut().unwrap().facts.origin = Some(origin.into());
            request.retention_mut().unwrap().held_until_ms = held_until_ms;
        };
        self.send(Role::Copy, edit).unwrap().unwrap()
    }

    fn hold(&mut self, root: &Root, until_ms: u64, is_copied: bool) -> Result<Root> {
        let amend = Amendment { is_copied, ..Amendment::hold(root, until_ms) };
        self.send(Role::Admin, |request| request.action = amend.into()).map(Option::unwrap)
    }

    fn ids_on(&self, shelf: Shelf) -> Vec<VersionId> {
        let request = ListRequest { all_versions: true, shelf, ..ListRequest::default() };
        self.0
            .state
            .roots
            .list(&Grant::founder(), &request, usize::MAX, &Default::default())
            .roots
            .iter()
            .map(|root| root.id)
            .collect()
    }
}

#[test]
fn r24_a_deletion_does_not_land_once_its_successor_is_gone() {
    let (mut ledger, [first, second, third]) = Ledger::with_versions();
    ledger.displace(&[&third], &[]).unwrap();
    assert_eq!(ledger.displace(&[&first, &second], &[&third]), Err(Error::Conflict));
    assert_eq!(ledger.ids_on(Shelf::Versions), [first.id, second.id]);
    ledger.displace(&[&first, &third], &[&second]).unwrap();
    assert_eq!(ledger.ids_on(Shelf::Versions), [second.id]);
}

#[test]
fn r24_a_number_that_was_given_out_again_names_no_version() {
    let (mut ledger, [first, second]) = Ledger::with_versions();
    let before_a_rollback = |root: &Root| Root { id: VersionId([9; 16]), ..root.clone() };
    assert_eq!(ledger.displace(&[&first], &[&before_a_rollback(&second)]), Err(Error::Conflict));
    ledger.displace(&[&before_a_rollback(&first)], &[&second]).unwrap();
    assert_eq!(ledger.ids_on(Shelf::Versions), [first.id, second.id]);
}

#[test]
fn r24_no_displacement_takes_a_delete_marker_off_an_older_version() {
    let (mut ledger, [hidden]) = Ledger::with_versions();
    let mut write =
        |kind| ledger.send(Role::Write, |it| it.retention_mut().unwrap().facts.kind = kind).unwrap().unwrap();
    let [marker, newer, last_marker] = [Kind::DeleteMarker, Kind::Object, Kind::DeleteMarker].map(&mut write);
    for doomed in [&[&last_marker][..], &[&marker, &newer, &last_marker], &[&hidden, &last_marker]] {
        assert!(matches!(ledger.displace(doomed, &[]), Err(Error::Denied(_))));
    }
    assert_eq!(ledger.ids_on(Shelf::Versions).len(), 4);
    ledger.displace(&[&newer, &last_marker], &[]).unwrap();
    assert!(matches!(ledger.displace(&[&marker], &[&hidden]), Err(Error::Denied(_))));
    ledger.displace(&[&hidden, &marker], &[]).unwrap();
}

#[test]
fn r24_a_mirror_uncovers_only_the_version_that_it_names() {
    let (mut ledger, [older, hidden]) = Ledger::with_versions();
    let marker =
        ledger.send(Role::Write, |it| it.retention_mut().unwrap().facts.kind = Kind::DeleteMarker).unwrap().unwrap();
    let outcomes = [&[][..], &[&older], &[&hidden]].map(|successors| {
        let undo = Displacement { is_copied: true, ..Displacement::all_of(&[&marker], successors).remove(0) };
        ledger.send(Role::Write, |request| request.action = undo.into()).is_ok()
    });
    assert_eq!(outcomes, [false, false, true]);
}

#[test]
fn r19_a_decision_stays_small_however_many_versions_it_deletes() {
    let (mut ledger, []) = Ledger::with_versions();
    let all = Vec::from_iter((0..3000).map(|_| ledger.send(Role::Admin, |_| {}).unwrap().unwrap()));
    ledger.displace(&Vec::from_iter(all.iter().step_by(3)), &[]).unwrap();
    assert_eq!(ledger.0.state.roots.live().count(), 2000);
    ledger.send(Role::Write, |request| request.action = Deletion::Through(all[2998].version).into()).unwrap();
    assert_eq!(ledger.ids_on(Shelf::Versions), [all[2999].id]);
    assert!(crate::frame::body_bytes(ledger.0.log.last().unwrap()) < 200);
}

#[test]
fn a_run_whose_ends_are_swapped_deletes_nothing() {
    let (mut ledger, [first, _, last]) = Ledger::with_versions();
    let runs = vec![DeletedRun { first: last.version, last: first.version, burial: None }];
    ledger.0.state.roots.take_effect(&first.key, &Effect::Delete { domain: first.domain, time_ms: 0, runs });
    assert_eq!(ledger.ids_on(Shelf::Versions).len(), 3);
}

#[test]
fn a_hold_stops_a_whole_displacement() {
    let (mut ledger, [first, second, third]) = Ledger::with_versions();
    ledger.hold(&second, u64::MAX, false).unwrap();
    assert!(matches!(ledger.displace(&[&first, &second], &[&third]), Err(Error::Denied(_))));
    assert_eq!(ledger.ids_on(Shelf::Versions).len(), 3);
}

#[test]
fn r23_each_deleted_version_leaves_a_tombstone_until_it_comes_back() {
    let (mut ledger, [original]) = Ledger::with_versions();
    let copy = ledger.copy(VersionId([1; 16]), 0);
    ledger.displace(&[&original, &copy], &[]).unwrap();
    let roots = &mut ledger.0.state.roots;
    for row in roots.take_rows() {
        roots.restore(postcard::from_bytes(&postcard::to_stdvec(&row).unwrap()).unwrap());
    }
    let buried = |ledger: &Ledger| [Shelf::DeletedOriginals, Shelf::DeletedCopies].map(|shelf| ledger.ids_on(shelf));
    assert_eq!(buried(&ledger), [[original.id], [copy.id]]);
    ledger.copy(original.id, 0);
    assert_eq!(buried(&ledger), [vec![], vec![copy.id]]);
}

#[test]
fn r23_only_a_deleted_original_that_returns_is_unproved_unasked() {
    let (mut ledger, [original]) = Ledger::with_versions();
    let copy = ledger.copy(VersionId([1; 16]), 0);
    ledger.displace(&[&original, &copy], &[]).unwrap();
    assert_eq!([original.id, copy.id].map(|id| ledger.copy(id, 0).facts.is_unproved), [true, false]);
}

#[test]
fn r23_a_revocation_disowns_the_tombstones_of_its_probation_also_after_a_checkpoint() {
    const DAY_MS: u64 = 86_400_000;
    let (mut roots, mut access) = (Roots::default(), Access::default());
    // Its token, and the days of its arrival and of its deletion. Token 1 is revoked on day 20.
    for ((token, arrived, deleted), number) in [(1, 19, 19), (1, 14, 22), (1, 12, 13), (2, 19, 19)].into_iter().zip(1..)
    {
        let (version, token, arrived_ms) = (Version(number), Serial(token), arrived * DAY_MS);
        let root = Root { version, token, arrived_ms, by_append: true, ..Root::blank("db".parse().unwrap()) };
        roots.take_effect(&root.key, &Effect::Put(root.clone().into()));
        let request =
            RootRequest::new(RequestId([number as u8; 16]), Epoch::FIRST, root.key.clone(), Deletion::of(&root));
        roots = roots
            .decide(&request, &Stamp { time_ms: deleted * DAY_MS, ..Stamp::default() }, Epoch::FIRST, false)
            .unwrap()
            .1;
    }
    for row in roots.take_rows() {
        roots.restore(postcard::from_bytes(&postcard::to_stdvec(&row).unwrap()).unwrap());
    }
    access.revoked_ms.insert(Serial(1), 20 * DAY_MS);
    let request = ListRequest { all_versions: true, shelf: Shelf::DeletedDisowned, ..ListRequest::default() };
    let listed = roots.list(&Grant::founder(), &request, usize::MAX, &access).roots;
    assert_eq!(Vec::from_iter(listed.iter().map(|root| root.version.0)), [1, 2]);
}

#[test]
fn r23_the_tombstones_of_originals_are_bounded_and_push_out_none_of_a_copy() {
    let (mut ledger, []) = Ledger::with_versions();
    let copy = ledger.copy(VersionId([1; 16]), 0);
    ledger.displace(&[&copy], &[]).unwrap();
    let (roots, long) = (&mut ledger.0.state.roots, Root::blank("k".repeat(2000).parse().unwrap()));
    let burial = Burial { as_original: true, notes_writer: false };
    (1..=10_000).for_each(|number| roots.bury(&Root { version: Version(number), ..long.clone() }, number, burial));
    roots.advance(Epoch::FIRST.next());
    let kept = Vec::from_iter(roots.deleted_originals.values().map(|it| it.deleted_ms));
    assert!((8000..9000).contains(&kept.len()) && kept.ends_with(&[10_000]));
    assert_eq!(ledger.ids_on(Shelf::DeletedCopies), [copy.id]);
}

#[test]
fn r23_a_copied_amendment_lifts_only_a_hold_that_was_copied() {
    let (mut ledger, []) = Ledger::with_versions();
    let copy = ledger.copy(VersionId([1; 16]), u64::MAX);
    assert_eq!(ledger.hold(&copy, 9, true).map(|it| (it.held_until_ms, it.has_own_hold)), Ok((9, false)));
    assert!(ledger.hold(&copy, 9, false).unwrap().has_own_hold);
    assert!(ledger.hold(&copy, 10, true).unwrap().has_own_hold);
    assert_eq!(ledger.hold(&copy, 0, true), Err(Error::Conflict));
    assert!(!ledger.hold(&copy, 0, false).unwrap().has_own_hold);
}

#[test]
fn a_copy_keeps_its_dates_although_they_are_after_its_arrival() {
    let (mut ledger, []) = Ledger::with_versions();
    let copy = ledger.copy(VersionId([1; 16]), 0);
    assert_eq!((copy.began_ms, copy.time_ms, copy.arrived_ms), (4000, 5000, 0));
}

#[test]
fn whatever_a_token_writes_that_may_not_delete_is_on_probation() {
    let (mut ledger, []) = Ledger::with_versions();
    let roles = [Role::Append, Role::Copy, Role::Write, Role::Admin];
    assert_eq!(roles.map(|role| ledger.send(role, |_| {}).unwrap().unwrap().by_append), [true, true, false, false]);
}

#[test]
fn r2_a_late_deletion_frees_no_newer_unfinished_root() {
    let (mut ledger, []) = Ledger::with_versions();
    let half =
        |request: &mut RootRequest| request.retention_mut().unwrap().facts.completeness = Completeness::Unfinished;
    let seen = ledger.send(Role::Write, half).unwrap().unwrap();
    ledger.send(Role::Write, |_| {}).unwrap();
    let roots = &mut ledger.0.state.roots;
    roots.take_rows().for_each(|row| roots.restore(row));
    let newer = ledger.send(Role::Write, half).unwrap().unwrap();
    ledger.send(Role::Write, |request| request.action = Deletion::of(&seen).into()).unwrap();
    assert_eq!(ledger.ids_on(Shelf::Unfinished), [newer.id]);
}
