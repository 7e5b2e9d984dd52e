//! The state, driven by manifests alone. [`Chain`] also serves the tests of checkpoints and of locating.

use gridvault_api::{
    Act, Action, Amendment, Condition, Deletion, Key, ListRequest, RequestId, Retention, Role, RootRequest, Serial,
    Until, Version,
};
use gridvault_block::{Child, Codec, Height, ReceiptKey, Subtree};

use super::*;
use crate::{
    SLOTS,
    erasure::Payload,
    manifest::{ContainerId, Link, RefCount},
    map::{DiskId, Holder, NodeId},
};

/// The size of every fragment in these tests.
pub const FRAGMENT: u32 = 14;
const SUBTREE: Subtree = Subtree::leaf(90);

/// A leader with no peers: it keeps each manifest, and applies it at once.
#[derive(Clone)]
pub struct Chain {
    pub state: State,
    pub log: Vec<Manifest>,
}

impl Chain {
    pub fn new() -> Self {
        let mut chain = Self { state: State::default(), log: Vec::new() };
        chain.open(Prefix::ALL, true);
        chain
    }

    pub fn open(&mut self, prefix: Prefix, previous_acknowledged: bool) {
        let peers = Box::new([Holder { node: NodeId(0), disk: DiskId(0) }; SLOTS]);
        self.append_in(
            self.state.position.term.next(),
            vec![Record::BeginTerm { prefix, peers, previous_acknowledged }],
        );
    }

    pub fn append(&mut self, records: impl IntoIterator<Item = Record>) -> Vec<Outcome> {
        self.append_in(self.state.position.term, records.into_iter().collect())
    }

    fn append_in(&mut self, term: Term, records: Vec<Record>) -> Vec<Outcome> {
        let previous = self.state.position;
        let link = Link { position: Position { term, number: previous.number + 1 }, previous };
        let manifest = Manifest { link, records };
        let outcomes = self.state.apply(&manifest);
        self.log.push(manifest);
        outcomes
    }

    pub fn advance(&mut self, ref_counts: Vec<(Address, RefCount)>) {
        let epoch = self.state.epoch();
        self.append([
            Record::RoundResult { epoch, ref_counts, last: true },
            Record::Advance { epoch: epoch.next(), kill: true },
        ]);
    }

    /// A request, in the present epoch, to retain the tree under `address(id)`.
    pub fn retention(&self, key: &str, id: u32) -> RootRequest {
        let epoch = self.state.epoch();
        let receipt = ReceiptKey([0; 32]).sign(address(id), Domain::SHARED, SUBTREE, epoch);
        RootRequest::new(RequestId(u128::from(id).to_le_bytes()), epoch, self::key(key), Retention::of(receipt))
    }

    /// Also checks that a replay of the decision comes to what its leader has foreseen.
    pub fn decide(&mut self, request: &RootRequest, stamp: &Stamp, is_full: bool) -> Outcome {
        let (roots, epoch) = (&self.state.roots, self.state.epoch());
        let decided = roots.decide(request, stamp, epoch, is_full);
        assert_eq!(roots.screen_on_arrival(request, stamp, epoch, is_full).err().as_ref(), decided.as_ref().err());
        match decided {
            Ok((decision, foreseen)) => {
                let outcome = self.append([Record::Root(decision.into())]).remove(0);
                let kept = |roots: &Roots| Vec::from_iter(roots.versions_of(&request.key).values().map(Root::name));
                assert_eq!(kept(&self.state.roots), kept(&foreseen));
                outcome
            }
            Err(outcome) => *outcome,
        }
    }

    pub fn request(&mut self, request: &RootRequest) -> Outcome {
        self.decide(request, &Stamp::default(), false)
    }

    pub fn retain(&mut self, key: &str, id: u32) -> u64 {
        match self.request(&self.retention(key, id)) {
            Outcome::Rooted(Some(root)) => root.version.0,
            outcome => panic!("{key} was not retained: {outcome:?}"),
        }
    }

    fn delete(&mut self, key: &str, id: u32, delete: Deletion) {
        let request = self.retention(key, id).with(delete);
        assert_eq!(self.request(&request), Outcome::Rooted(None));
    }

    fn newest(&self, name: &str) -> Option<u64> {
        self.state.roots.look_up(&Grant::founder(), &key(name), None).map(|root| root.version.0)
    }

    fn offers(&self, block: u32) -> bool {
        matches!(self.state.offer(Domain::SHARED, &address(block)), Offer::Hit(_))
    }

    fn location(&self, block: u32) -> Option<Location> {
        self.state.index.get(&address(block)).map(|entry| entry.location)
    }

    fn damage(&self, block: u32) -> Option<Damage> {
        self.state.index.damage(&address(block))
    }

    fn container(&self, id: ContainerId) -> Option<(u32, u32)> {
        self.state.index.containers().get(&id).map(|container| (container.length / FRAGMENT, container.blocks))
    }
}

/// Even numbers fall under the prefix 0, and odd ones under 1.
pub fn address(number: u32) -> Address {
    let mut bytes = [0; 32];
    bytes[..4].copy_from_slice(&number.reverse_bits().to_be_bytes());
    Address(bytes)
}

pub fn container(term: u64, number: u32) -> ContainerId {
    ContainerId { term: Term(term), number }
}

/// The place of a container's `index`th block.
pub fn at(container: ContainerId, index: u32) -> Location {
    let payload = Payload {
        codec: Codec::Raw,
        parity: gridvault_api::Parity::Three,
        data_bytes: 90,
        compressed_bytes: 90,
        digest: 0,
        stripe: None,
    };
    Location { container, offset: index * FRAGMENT, payload }
}

pub fn leaf(number: u32, location: Location) -> Record {
    let shape = Shape { domain: Domain::SHARED, subtree: SUBTREE, children: None };
    Record::Block { address: address(number), shape, location, oldest_receipt: None }
}

pub fn child_at(address: Address) -> Child {
    Child { address, subtree: SUBTREE }
}

pub fn pointer(number: u32, child: u32, location: Location, receipt: u64) -> Record {
    let subtree = Subtree { height: Height(1), ..SUBTREE };
    let shape = Shape { domain: Domain::SHARED, subtree, children: Some([child_at(address(child))].into()) };
    Record::Block { address: address(number), shape, location, oldest_receipt: Some(Epoch(receipt)) }
}

pub fn condemned(block: u32, epoch: u64) -> (Address, RefCount) {
    (address(block), RefCount { condemned: Some(Epoch(epoch)), ..RefCount::default() })
}

fn key(name: &str) -> Key {
    name.parse().unwrap()
}

const FIRST: ContainerId = ContainerId { term: Term(1), number: 0 };

#[test]
fn a_lookup_finds_the_newest_version_that_is_not_deleted() {
    let mut chain = Chain::new();
    assert_eq!([1, 2, 3].map(|id| chain.retain("ledger", id)), [1, 2, 3]);
    chain.delete("ledger", 4, Deletion::Only(Version(3)));
    assert_eq!((chain.newest("ledger"), chain.state.roots.logical_bytes()), (Some(2), 180));
    chain.delete("ledger", 5, Deletion::Through(Version(3)));
    assert_eq!((chain.newest("ledger"), chain.state.roots.logical_bytes()), (None, 0));

    assert_eq!(chain.retain("ledger", 6), 4);
    chain.delete("ledger", 7, Deletion::Through(Version(3)));
    assert_eq!(chain.newest("ledger"), Some(4), "a late deletion deletes no newer backup");
}

#[test]
fn a_retried_root_never_makes_a_second_version() {
    let mut chain = Chain::new();
    let request = chain.retention("ledger", 1);
    let first = chain.request(&request);
    chain.delete("ledger", 2, Deletion::Only(Version(1)));
    chain.open(Prefix::ALL, false);
    chain.advance(Vec::new());
    assert_eq!(chain.request(&request), first);
    chain.advance(Vec::new());
    assert_eq!(chain.request(&request), first, "it has expired, and is remembered");
    let unseen = RootRequest { id: RequestId([0xff; 16]), ..request.clone() };
    assert_eq!(chain.request(&unseen), Outcome::Refused(Error::NeverApplied));
    chain.advance(Vec::new());
    assert_eq!([request, unseen].map(|it| chain.request(&it)), [Outcome::Expired, Outcome::Expired]);
    assert_eq!(chain.newest("ledger"), None);
}

#[test]
fn a_conditional_root_is_judged_once_at_its_place_in_the_chain() {
    let mut chain = Chain::new();
    let [first, rival, stale, next] = [1, 2, 3, 4].map(|id| chain.retention("lock", id));
    let only_if = |condition, request| RootRequest { only_if: Some(condition), ..request };
    let (first, rival) = (only_if(Condition::Absent, first), only_if(Condition::Absent, rival));
    let made = chain.request(&first);
    assert_eq!(chain.request(&rival), Outcome::Refused(Error::Conflict));
    assert_eq!(chain.request(&first), made);
    assert!(matches!(chain.request(&only_if(Condition::Newest(Version(1)), next)), Outcome::Rooted(Some(_))));
    assert_eq!(chain.request(&only_if(Condition::Newest(Version(1)), stale)), Outcome::Refused(Error::Conflict));

    chain.delete("lock", 5, Deletion::Through(Version(2)));
    chain.advance(Vec::new());
    assert_eq!(chain.request(&rival), Outcome::Refused(Error::Conflict), "a late copy of a request that was refused");
    assert_eq!(chain.newest("lock"), None);
}

#[test]
fn a_held_version_stays_until_an_amendment_that_has_seen_the_hold_lifts_it() {
    let mut chain = Chain::new();
    let version = Version(chain.retain("evidence", 1));
    let mut send =
        |id, action: Action| matches!(chain.request(&chain.retention("evidence", id).with(action)), Outcome::Rooted(_));
    let amendment = |was: &'static str, now: &'static str, held_until_ms| Amendment {
        version,
        was_held_until_ms: None,
        was: was.into(),
        annotation: now.into(),
        held_until_ms,
        is_copied: false,
        disowns: false,
        vouches: false,
    };
    assert!(send(2, amendment("", "held", u64::MAX).into()));
    assert!(!send(3, amendment("", "tagged", 0).into()));
    let unaware_of_the_hold = Amendment { was_held_until_ms: Some(0), ..amendment("held", "tagged", 0) };
    assert!(!send(7, unaware_of_the_hold.into()));
    assert!(!send(4, Deletion::Through(version).into()));
    assert!(send(5, amendment("held", "free", 0).into()));
    assert!(send(6, Deletion::Through(version).into()));
    assert_eq!(chain.newest("evidence"), None);
}

#[test]
fn an_amendment_keeps_the_metadata_and_each_of_its_changes_is_logged() {
    let mut chain = Chain::new();
    let mut request = chain.retention("home", 1);
    request.retention_mut().unwrap().metadata = "how to restore it".into();
    let Outcome::Rooted(Some(before)) = chain.request(&request) else { panic!("it was not retained") };
    let amend = Amendment { annotation: "tags".into(), ..Amendment::hold(&before, 5) };
    let amended = chain.request(&chain.retention("home", 2).with(amend));
    assert_eq!(
        amended,
        Outcome::Rooted(Some(Root { annotation: "tags".into(), held_until_ms: 5, has_own_hold: true, ..before }))
    );
    let log = chain.state.roots.audit_events.page(Default::default());
    assert!(log.iter().any(|audit_event| matches!(audit_event.act, Act::Annotated { .. })));
    assert!(log.iter().any(|audit_event| matches!(audit_event.act, Act::Held { until_ms: 5, .. })));
}

/// Sends a request as a leader does: only a decision is written.
pub(super) fn send(chain: &mut Chain, by: &Grant, request: RootRequest, is_full: bool) -> Outcome {
    chain.decide(&request, &Stamp { by: by.clone().into(), agreed_ms: Some(0), ..Stamp::default() }, is_full)
}

#[test]
fn a_version_is_held_by_the_request_that_writes_it_and_no_longer_than_its_token_may_lock() {
    let mut chain = Chain::new();
    let by = Grant { role: Role::Write, longest_lock: Some(std::time::Duration::from_secs(1)), ..Grant::founder() };
    let [too_long, held] = [1001, 1000].map(|until| {
        let mut request = chain.retention("evidence", until);
        request.retention_mut().unwrap().held_until_ms = until.into();
        request
    });
    assert!(matches!(send(&mut chain, &by, too_long, false), Outcome::Refused(Error::Denied(_))));
    assert_eq!(chain.newest("evidence"), None);
    assert!(matches!(send(&mut chain, &by, held, false), Outcome::Rooted(Some(Root { held_until_ms: 1000, .. }))));
    let log = chain.state.roots.audit_events.page(Default::default());
    assert!(log.iter().any(|audit_event| matches!(audit_event.act, Act::Held { until_ms: 1000, .. })));
    let deletion = chain.retention("evidence", 1).with(Deletion::Only(Version(1)));
    assert!(matches!(send(&mut chain, &by, deletion, false), Outcome::Refused(Error::Denied(_))));
}

#[test]
fn a_deletion_that_lifts_a_hold_does_both_or_neither() {
    let (mut chain, admin) = (Chain::new(), Grant::founder());
    for (name, locked_until_ms, id) in [("locked", 500, 10), ("held", 0, 20)] {
        let lock = Some(Until::At { time_ms: locked_until_ms });
        let plain = chain.retention(name, 1);
        let retention =
            plain.clone().with(Retention { held_until_ms: 1000, lock, ..plain.retention().unwrap().clone() });
        let Outcome::Rooted(Some(root)) = send(&mut chain, &admin, retention.clone(), false) else { panic!() };
        let mut delete = |id, was_held_until_ms| {
            let release = Action::ReleaseAndDelete(Amendment { was_held_until_ms, ..Amendment::hold(&root, 0) });
            let request = RootRequest::new(RequestId([id; 16]), retention.epoch, root.key.clone(), release);
            let outcome = send(&mut chain, &admin, request, false);
            (outcome == Outcome::Rooted(None), chain.state.roots.look_up(&admin, &root.key, None).cloned())
        };
        assert_eq!(delete(id, Some(999)), (false, Some(root.clone())));
        assert_eq!(delete(id + 1, Some(1000)), if name == "held" { (true, None) } else { (false, Some(root.clone())) });
    }
}

#[test]
fn an_append_token_locks_only_the_versions_that_it_wrote() {
    let mut chain = Chain::new();
    let token = |serial, role| Grant { serial: Serial(serial), role, ..Grant::founder() };
    let retention = chain.retention("ledger", 0);
    send(&mut chain, &token(1, Role::Append), retention, false);
    let locks = [token(2, Role::Append), token(1, Role::Append), token(3, Role::Write)].map(|by| {
        let lock = Action::Lock { version: Version(1), until: Until::At { time_ms: 1000 } };
        let request = chain.retention("ledger", 1).with(lock);
        matches!(send(&mut chain, &by, request, false), Outcome::Rooted(Some(Root { locked_until_ms: 1000, .. })))
    });
    assert_eq!(locks, [false, true, true]);
}

#[test]
fn r2_a_token_that_uses_anothers_request_id_neither_sees_nor_decides_its_answer() {
    let (mut chain, founder) = (Chain::new(), Grant::founder());
    let other = Grant { serial: Serial(1), role: Role::Write, domain: Domain(1), ..founder.clone() };
    let request = chain.retention("ledger", 1);
    let deletion = request.clone().with(Deletion::Only(Version(1)));
    assert_eq!(send(&mut chain, &other, deletion.clone(), false), Outcome::Rooted(None));
    assert!(matches!(send(&mut chain, &founder, request, false), Outcome::Rooted(Some(_))));
    assert_eq!(send(&mut chain, &other, deletion, false), Outcome::Rooted(None));
}

#[test]
fn no_kind_of_request_grows_the_state_or_the_log_without_end_and_deletions_still_work() {
    let name = "k".repeat(2000);
    let kinds: [fn(RootRequest) -> RootRequest; 7] = [
        |it| RootRequest { only_if: Some(Condition::Absent), ..it.with(Deletion::Only(Version(1))) },
        |it| it.with(Deletion::Only(Version(9999))),
        |it| RootRequest { only_if: Some(Condition::Absent), ..it },
        |it| it.with(Action::Lock { version: Version(1), until: Until::At { time_ms: 0 } }),
        |it| RootRequest { epoch: Epoch(u64::MAX), ..it },
        |it| RootRequest { id: RequestId([7; 16]), ..it },
        |it| it,
    ];
    let confined = Grant { room_bytes: Some(64 << 10), ..Grant::founder() };
    for (by, is_full) in [(confined, false), (Grant::founder(), true)] {
        for (number, kind) in kinds.iter().enumerate() {
            let mut chain = Chain::new();
            chain.retain(&name, 0);
            let Outcome::Rooted(Some(held)) = chain.request(&chain.retention("held", 1)) else { panic!("no root") };
            let hold = |chain: &Chain, id, until_ms| chain.retention("held", id).with(Amendment::hold(&held, until_ms));
            chain.request(&hold(&chain, 2, u64::MAX));
            for id in 10..300 {
                let request = kind(chain.retention(&name, id));
                send(&mut chain, &by, request, is_full);
            }
            let bytes =
                [postcard::to_stdvec(&chain.state.roots), postcard::to_stdvec(&chain.log)].map(|it| it.unwrap().len());
            assert!(bytes.iter().all(|bytes| *bytes < 200 << 10), "kind {number}: {bytes:?}");

            let release = hold(&chain, 3, 0);
            assert!(matches!(send(&mut chain, &by, release, is_full), Outcome::Rooted(_)));
            for name in [&name, "held"] {
                let deletion = chain.retention(name, 4).with(Deletion::Through(Version(9999)));
                assert_eq!(send(&mut chain, &by, deletion, is_full), Outcome::Rooted(None));
                assert_eq!(chain.newest(name), None);
            }
        }
    }
}

#[test]
fn a_refusal_is_final_only_if_it_is_remembered() {
    let (mut chain, by) = (Chain::new(), Grant { room_bytes: Some(1 << 10), ..Grant::founder() });
    let requests: Vec<_> = (0..20).map(|id| chain.retention("ledger", id)).collect();
    let outcomes: Vec<_> = requests.iter().map(|it| send(&mut chain, &by, it.clone(), false)).collect();
    let is_retryable = |outcome: &Outcome| matches!(outcome, Outcome::Refused(error) if error.is_retryable());
    assert!(outcomes.iter().any(|it| matches!(it, Outcome::Refused(Error::Denied(_)))) && is_retryable(&outcomes[19]));

    chain.delete("ledger", 100, Deletion::Through(Version(20)));
    let roomy = Grant { room_bytes: None, ..by };
    for (request, outcome) in requests.into_iter().zip(outcomes).filter(|(_, outcome)| !is_retryable(outcome)) {
        assert_eq!(send(&mut chain, &roomy, request, false), outcome);
    }
}

#[test]
fn a_root_needs_a_receipt_and_an_epoch_that_are_honoured() {
    let mut chain = Chain::new();
    let old = chain.retention("ledger", 1);
    (0..2).for_each(|_| chain.advance(Vec::new()));
    let fresh = chain.retention("ledger", 2);
    assert_eq!(chain.request(&fresh.clone().with(old.action)), Outcome::Refused(Error::NeverApplied));
    assert_eq!(chain.request(&RootRequest { epoch: Epoch(u64::MAX), ..fresh }), Outcome::Expired);
    assert_eq!(chain.newest("ledger"), None);
}

#[test]
fn versions_are_not_reused_after_their_keys_are_forgotten() {
    let mut chain = Chain::new();
    (0..3).for_each(|id| _ = chain.retain("0", 10_000 + id));
    for id in 0..5000 {
        chain.retain(&id.to_string(), id);
        chain.delete(&id.to_string(), 20_000, Deletion::Through(Version(4)));
    }
    chain.advance(Vec::new());
    assert_eq!(chain.retain("0", 30_000), 5);
    assert_eq!(chain.retain("never used", 30_001), 5, "which shows that the keys were forgotten");
}

#[test]
fn the_names_cover_every_key_and_are_said_to_have_changed_whenever_they_have() {
    let (mut chain, all) = (Chain::new(), ["a", "a-b", "a/", "a/b", "a/c/d", "a0", "b", ".gridvault/x", ".gridvault0"]);
    for id in 0..300u32 {
        let dice = *blake3::hash(&id.to_le_bytes()).as_bytes();
        let (name, before) = (all[usize::from(dice[0]) % all.len()], chain.state.roots.clone());
        match dice[1] % 2 {
            0 => drop(chain.retain(name, id)),
            _ => chain.delete(name, id, Deletion::Through(Version(u64::MAX))),
        }
        let (roots, names) = (&chain.state.roots, chain.state.roots.names(1 << 20));
        assert!(names == before.names(1 << 20) || roots.name_changes() != before.name_changes());
        for prefix in all.iter().flat_map(|name| (0..=name.len()).map(|length| &name[..length])) {
            let has = roots.live().any(|root| root.key.as_str().starts_with(prefix));
            assert_eq!(names.may_have(Domain::SHARED, prefix), has, "{prefix}");
            assert!(!has || roots.names(50).may_have(Domain::ANY, prefix), "{prefix}");
        }
        assert!(!names.may_have(Domain(7), "a"));
    }
}

#[test]
fn the_versions_before_one_are_listed_even_if_it_is_gone() {
    let mut chain = Chain::new();
    for id in 0..12 {
        chain.retain(if id < 6 { "a" } else { "ab" }, id);
    }
    chain.delete("a", 100, Deletion::Only(Version(4)));
    for (version, expected) in [(9, &[5, 6][..]), (6, &[3, 5]), (4, &[2, 3]), (2, &[1]), (1, &[])] {
        let older_than = Some(Version(version));
        let request = ListRequest { prefix: "a".into(), older_than, limit: 2, ..ListRequest::default() };
        let page = chain.state.roots.list(&Grant::founder(), &request, usize::MAX, &Default::default());
        assert_eq!(Vec::from_iter(page.roots.iter().map(|root| root.version.0)), expected);
    }
}

#[test]
fn pages_of_a_listing_name_each_root_once() {
    let mut chain = Chain::new();
    for (name, id) in ["a", "b/1", "b/1", "b/2", "b/3", "b/3", "b/4", "c"].into_iter().zip(0..) {
        chain.retain(name, id);
    }
    chain.delete("b/2", 100, Deletion::Only(Version(1)));
    for (all_versions, expected) in [(true, "b/1@1 b/1@2 b/3@1 b/3@2 b/4@1"), (false, "b/1@2 b/3@2 b/4@1")] {
        for limit in 0..6 {
            let mut request = ListRequest { prefix: "b/".into(), all_versions, limit, ..ListRequest::default() };
            let mut listed = Vec::new();
            loop {
                let page = chain.state.roots.list(&Grant::founder(), &request, usize::MAX, &Default::default());
                listed.extend(page.roots.iter().map(|root| format!("{}@{}", root.key, root.version)));
                request.after = page.roots.last().map(|root| (root.key.clone(), root.version));
                if !page.more {
                    break;
                }
            }
            assert_eq!(listed.join(" "), expected);
        }
    }
}

#[test]
fn a_listing_names_a_key_once_for_each_domain_whatever_is_written_between_its_pages() {
    let write = |chain: &mut Chain, domain, id, delete: Option<u64>| {
        let mut request = chain.retention("db", id);
        request.retention_mut().unwrap().receipt.domain = Domain(domain);
        request.action = delete.map_or(request.action, |version| Deletion::Only(Version(version)).into());
        assert!(matches!(chain.request(&request), Outcome::Rooted(_)));
    };
    let mut before = Chain::new();
    (1..).zip([3, 2, 1, 1, 2, 3]).for_each(|(id, domain)| write(&mut before, domain, id, None));
    let changes = (1..=3).map(|domain| (domain, None)).chain((1..=6).map(|version| (0, Some(version))));
    for ((domain, delete), pages_before) in changes.flat_map(|change| [(change, 1), (change, 2)]) {
        let (mut chain, mut request) = (before.clone(), ListRequest { limit: 1, ..ListRequest::default() });
        let mut listed = Vec::new();
        while let Some(root) =
            chain.state.roots.list(&Grant::founder(), &request, usize::MAX, &Default::default()).roots.pop()
        {
            listed.push(root.domain.0);
            request.resume_after(&root);
            if listed.len() == pages_before {
                write(&mut chain, domain, 100, delete);
            }
        }
        assert_eq!(listed, [1, 2, 3], "{domain}, {delete:?} after {pages_before} pages");
    }
}

#[test]
fn a_block_is_stored_once_and_only_on_receipts_that_are_honoured() {
    let mut chain = Chain::new();
    (0..2).for_each(|_| chain.advance(Vec::new()));
    let records = [leaf(1, at(FIRST, 0)), leaf(1, at(FIRST, 1)), pointer(2, 1, at(FIRST, 2), 1)];
    let touched = Outcome::Touched(Epoch(3));
    assert_eq!(chain.append(records), [touched.clone(), touched, Outcome::Expired]);
    assert_eq!((chain.location(1), chain.location(2)), (Some(at(FIRST, 0)), None));
    assert_eq!(chain.container(FIRST), Some((3, 1)), "unused copies still take their places");
    assert_eq!(chain.state.offer(Domain(1), &address(1)), Offer::Missing);
}

#[test]
fn only_a_last_batch_that_was_not_seen_acknowledged_is_damaged() {
    let mut chain = Chain::new();
    chain.append([leaf(1, at(FIRST, 0))]);
    chain.append([leaf(2, at(FIRST, 1))]);
    let (mut seen, mut followed) = (chain.clone(), chain.clone());
    seen.open(Prefix::ALL, true);
    followed.append([]);
    followed.open(Prefix::ALL, false);
    assert!(seen.offers(2) && followed.offers(2));

    (0..2).for_each(|_| chain.open(Prefix::ALL, false));
    assert!(chain.offers(1) && !chain.offers(2));
    assert_eq!((chain.damage(2), chain.container(FIRST)), (Some(Damage::Unconfirmed), Some((1, 2))));
    chain.append([Record::Whole(vec![(address(2), at(FIRST, 1))])]);
    assert!(chain.offers(2));
    assert_eq!(chain.container(FIRST), Some((2, 2)));
}

#[test]
fn a_new_copy_replaces_a_damaged_one_only_by_a_second_record() {
    let mut chain = Chain::new();
    let (old, new) = (at(FIRST, 0), at(container(2, 0), 0));
    chain.append([leaf(1, old)]);
    chain.open(Prefix::ALL, false);
    chain.append([leaf(1, new)]);
    assert!(!chain.offers(1) && chain.location(1) == Some(old));

    let healed = Record::Healed { address: address(1), location: new };
    assert_eq!(
        chain.clone().append([Record::CloseContainer, healed.clone()])[1],
        Outcome::Missing,
        "its container is gone"
    );
    chain.append([healed, Record::Lost(vec![(address(1), old)])]);
    assert!(chain.offers(1) && chain.location(1) == Some(new), "late news of the old copy changes nothing");
    assert_eq!(chain.container(FIRST), None);
}

#[test]
fn a_rewrite_moves_only_what_still_lies_in_its_sources() {
    let mut chain = Chain::new();
    let (into, elsewhere) = (container(1, 1), at(container(1, 2), 0));
    chain.append((0..3).map(|block| leaf(block, at(FIRST, block))));
    chain.advance(vec![condemned(0, 1)]);
    (0..2).for_each(|_| chain.advance(Vec::new()));
    chain.append([leaf(1, elsewhere)]);
    chain.append([Record::Healed { address: address(1), location: elsewhere }]);

    chain.append([Record::Rewrite { into, copies: (0..3).map(|block| (address(block), at(FIRST, block))).collect() }]);
    assert_eq!([0, 1, 2].map(|block| chain.location(block)), [None, Some(elsewhere), Some(at(into, 2))]);
    assert_eq!((chain.container(FIRST), chain.container(into)), (None, Some((3, 1))));
    assert_eq!((chain.state.index.compressed_bytes(), chain.state.index.condemned_bytes()), (180, 0));
}

#[test]
fn the_children_of_a_split_share_out_blocks_damage_roots_and_requests() {
    let mut parent = Chain::new();
    let requests: Vec<_> = (0..20).map(|id| parent.retention(&id.to_string(), id)).collect();
    let made: Vec<_> = requests.iter().map(|request| parent.request(request)).collect();
    parent.append((0..4).map(|block| leaf(block, at(FIRST, block))));
    parent.append((4..6).map(|block| leaf(block, at(FIRST, block))));

    for (prefix, bit) in Prefix::ALL.children().unwrap().into_iter().zip(0..) {
        let mut child = parent.clone();
        child.open(prefix, false);
        assert_eq!((0..6).filter(|block| child.offers(*block)).collect::<Vec<_>>(), [bit, bit + 2]);
        assert_eq!((child.damage(bit + 4), child.container(FIRST)), (Some(Damage::Unconfirmed), Some((4, 3))));
        assert_eq!(child.state.contents().inherited_bytes, u64::from(2 * 9 * FRAGMENT));
        for (request, made) in requests.iter().zip(&made) {
            let ours = prefix.contains(&request.key.address());
            assert_eq!(child.newest(request.key.as_str()).is_some(), ours);
            assert!(!ours || child.request(request) == *made);
        }
    }
}

#[test]
fn a_child_that_is_counted_in_parts_is_the_same_as_one_that_is_replayed() {
    let mut parent = Chain::new();
    parent.append((0..200).map(|block| leaf(block, at(container(1, block / 50), block % 50))));
    for prefix in Prefix::ALL.children().unwrap() {
        let (mut replayed, mut led) = (parent.clone(), parent.state.clone());
        replayed.open(prefix, false);
        let recount = prefix.parts(3).into_iter().map(|part| led.index.recount(part)).reduce(Recount::and);
        led.apply_recounted(replayed.log.last().unwrap(), recount);
        assert_eq!(led, replayed.state);
    }
}

#[test]
fn a_state_is_not_believed_about_the_length_of_any_of_its_parts() {
    let mut chain = Chain::new();
    chain.append([leaf(1, at(container(1, 0), 0))]);
    chain.request(&chain.retention("ledger", 1));
    let sound = postcard::to_stdvec(&chain.state).unwrap();
    for place in 0..sound.len() {
        let lying = [&sound[..place], &postcard::to_stdvec(&u64::MAX).unwrap(), &sound[place + 1..]].concat();
        if let Ok(state) = postcard::from_bytes::<State>(&lying) {
            // Such a state's sums need not agree with its entries either, and it now has no entries.
            let mut chain = Chain { state, log: Vec::new() };
            chain.state.position = Position::default();
            chain.append([leaf(2, at(container(1, 0), 1))]);
            chain.request(&chain.retention("ledger", 2));
            chain.state.contents();
        }
    }
}

#[test]
fn a_payload_larger_than_any_block_cannot_be_read() {
    let payload = Payload { compressed_bytes: u32::MAX, ..at(container(1, 0), 0).payload };
    assert!(postcard::from_bytes::<Payload>(&postcard::to_stdvec(&payload).unwrap()).is_err());
}

#[test]
fn r6_a_last_batch_is_in_doubt_whatever_an_upgrade_adds_before_the_next_term() {
    let mut chain = Chain::new();
    chain.append([leaf(1, at(FIRST, 0))]);
    let peers = Box::new([Holder { node: NodeId(0), disk: DiskId(0) }; SLOTS]);
    let begin = Record::BeginTerm { prefix: Prefix::ALL, peers, previous_acknowledged: false };
    chain.append_in(Term(2), vec![Record::RecallJobs, Record::Trail(TrailChange::CarriedOver), begin]);
    assert_eq!(chain.damage(1), Some(Damage::Unconfirmed));
}
