//! A domain's usage is exact, and its quota holds at every gateway.

use std::time::Duration;

use gridvault_api::{
    Action, AdminCommand, AdminReply, Deletion, DomainChange, DomainUsage, Error, Grant, KeptPolicy, NewBlock,
    NewToken, Pace, RequestId, Retention, Role, Root, RootRequest,
};
use gridvault_block::{Block, Compressed, Receipt, Salt};
use gridvault_sim::{ProcessFault, Shape, SimGrid};
use gridvault_wire::usage::ReadUsage;

use super::{new_token, order, spares, try_create};

const QUOTA_BYTES: u64 = 20_000;
const LEAF_BYTES: usize = 1000;
/// What docs/tenants.md says that a gateway may be behind.
const LAG: Duration = Duration::from_secs(2);

pub fn tenant(grid: &SimGrid, name: &str, role: Role) -> Grant {
    try_create(grid, NewToken { domain: Some(name.into()), ..new_token(name, role) }).unwrap()
}

pub fn set(grid: &SimGrid, tenant: &Grant, change: DomainChange) {
    grid.execute(AdminCommand::SetDomain { domain: tenant.name.clone(), number: None, changes: vec![change] });
    grid.wait(LAG);
}

pub fn block(grid: &SimGrid, by: &Grant, data_bytes: usize, children: Vec<Receipt>) -> NewBlock {
    let data = grid.data(data_bytes);
    let block = Block { children: children.iter().map(Receipt::child).collect(), data: data.clone() };
    NewBlock { address: block.address(grid.map().salt_of(by.domain)), children, compressed: Compressed::raw(data) }
}

pub fn write(grid: &SimGrid, node: &str, by: &Grant, block: &NewBlock) -> Result<Receipt, Error> {
    Ok(grid.call_as(node, by.clone(), async |gateway| gateway.write(vec![block.clone()], Pace::Prompt).await)?[0])
}

pub fn write_leaf(grid: &SimGrid, node: &str, by: &Grant) -> Result<Receipt, Error> {
    write(grid, node, by, &block(grid, by, LEAF_BYTES, Vec::new()))
}

pub fn change(grid: &SimGrid, by: &Grant, key: &str, action: impl Into<Action>) -> Result<Option<Root>, Error> {
    change_at(grid, &grid.peers()[0], by, key, action)
}

pub fn change_at(
    grid: &SimGrid,
    node: &str,
    by: &Grant,
    key: &str,
    action: impl Into<Action>,
) -> Result<Option<Root>, Error> {
    let id = RequestId(grid.data(16)[..].try_into().unwrap());
    let request = RootRequest::new(id, grid.epoch(), key.parse().unwrap(), action);
    grid.call_as(node, by.clone(), async |gateway| gateway.commit(Vec::new(), request, &|| true).await)
}

pub fn put(grid: &SimGrid, by: &Grant, key: &str) -> Root {
    let retention = Retention::of(write_leaf(grid, &grid.peers()[0], by).unwrap());
    change(grid, by, key, retention).unwrap().unwrap()
}

fn usage(grid: &SimGrid, by: &Grant) -> DomainUsage {
    let Ok(AdminReply::Usage(usage)) = order(grid, by, AdminCommand::ListUsage) else { panic!("no usage") };
    assert!(usage.complete && usage.domains.keys().all(|domain| *domain == by.domain), "{usage:?}");
    usage.of(by.domain)
}

fn is_over_quota<T>(outcome: Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Denied(why)) if why.contains("--quota"))
}

fn must_wait<T>(outcome: &Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Unavailable(why)) if why.contains("quota"))
}

/// A domain that has filled its quota through this node, with blocks that no version needs.
fn full_of_garbage(grid: &SimGrid, node: &str) -> Grant {
    let acme = tenant(grid, "acme", Role::Write);
    set(grid, &acme, DomainChange::QuotaBytes(Some(QUOTA_BYTES)));
    assert!((0..30).any(|_| is_over_quota(write_leaf(grid, node, &acme))));
    acme
}

#[test]
fn a_domain_that_has_been_emptied_is_not_refused_by_an_old_figure() {
    let grid = SimGrid::new(7, Shape::default());
    let node = &spares(&grid)[0];
    let acme = full_of_garbage(&grid, node);
    grid.carry_out(AdminCommand::Collect { audit: true });
    grid.wait(LAG);
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.wait(5 * LAG);
    write_leaf(&grid, node, &acme).unwrap();
}

#[test]
fn a_gateway_that_is_cut_off_from_the_coordinators_keeps_to_the_quota() {
    let grid = SimGrid::new(7, Shape::default());
    let (acme, node) = (tenant(&grid, "acme", Role::Write), &spares(&grid)[..1]);
    set(&grid, &acme, DomainChange::QuotaBytes(Some(QUOTA_BYTES)));
    grid.cut(node, &grid.coordinators());
    grid.wait(5 * LAG);
    let stored = (0..30).position(|_| is_over_quota(write_leaf(&grid, &node[0], &acme)));
    assert!(stored.is_some_and(|leaves| (15..=21).contains(&leaves)), "{stored:?}");
}

#[test]
#[ignore = "known issue: a failed backup that has filled its quota blocks its domain until it is collected"]
fn garbage_that_fills_a_quota_does_not_block_its_domain_for_long() {
    let grid = SimGrid::new(7, Shape::default());
    let node = &spares(&grid)[0];
    let acme = full_of_garbage(&grid, node);
    grid.wait(30 * LAG);
    write_leaf(&grid, node, &acme).unwrap();
}

#[test]
fn usage_is_what_the_disks_hold_after_splits_failovers_and_restarts() {
    let mut shape = Shape::default();
    shape.settings.split_at_bytes = 60_000;
    let grid = SimGrid::new(7, shape);
    let tenants = ["acme", "globex"].map(|name| tenant(&grid, name, Role::Write));
    let assert_agrees = |keys_and_versions: [(u64, u64); 2]| {
        grid.settle();
        for (tenant, expected) in tenants.iter().zip(keys_and_versions) {
            let usage = usage(&grid, tenant);
            assert_eq!((usage.keys, usage.versions), expected);
            assert_eq!(usage, grid.inspect().domains[&tenant.domain]);
        }
    };
    for number in 0..80 {
        put(&grid, &tenants[number % 2], &format!("key {}", number % 5));
        grid.settle();
    }
    assert!(grid.map().supernodes.len() > 1);
    assert_agrees([(5, 40), (5, 40)]);

    let last = put(&grid, &tenants[0], "key 0").version;
    change(&grid, &tenants[0], "key 0", Deletion::Through(last)).unwrap();
    for victims in [grid.peers()[..1].to_vec(), [grid.nodes(), grid.coordinators()].concat()] {
        grid.strike(&victims, ProcessFault::Kill);
        grid.revive(&victims);
        assert_agrees([(4, 32), (5, 40)]);
        grid.carry_out(AdminCommand::Collect { audit: true });
        assert_agrees([(4, 32), (5, 40)]);
    }
    assert_eq!(usage(&grid, &tenants[0]).stored_bytes, 32 * LEAF_BYTES as u64);
}

#[test]
fn the_coordinator_hears_only_of_the_domains_that_have_changed() {
    let grid = SimGrid::new(7, Shape::default());
    let tenants = Vec::from_iter((0..100).map(|number| tenant(&grid, &format!("tenant{number}"), Role::Append)));
    tenants.iter().for_each(|tenant| drop(put(&grid, tenant, "etc")));
    grid.wait(30 * LAG);
    let before = grid.bytes_replied::<ReadUsage>();
    grid.wait(30 * LAG);
    assert_eq!(grid.bytes_replied::<ReadUsage>(), before);
    put(&grid, &tenants[50], "etc");
    assert_eq!(usage(&grid, &tenants[50]).versions, 2);
    assert!(grid.bytes_replied::<ReadUsage>() - before < 200);
}

#[test]
fn a_full_quota_stops_new_blocks_everywhere_and_nothing_else() {
    let grid = SimGrid::new(7, Shape::default());
    let [acme, globex] = ["acme", "globex"].map(|name| tenant(&grid, name, Role::Write));
    let (node, first) = (&spares(&grid)[0], block(&grid, &acme, LEAF_BYTES, Vec::new()));
    set(&grid, &acme, DomainChange::QuotaBytes(Some(QUOTA_BYTES)));
    write(&grid, node, &acme, &first).unwrap();
    assert!((0..30).any(|_| is_over_quota(write_leaf(&grid, node, &acme))));
    let charged_bytes = usage(&grid, &acme).charged_bytes();
    assert!((QUOTA_BYTES..QUOTA_BYTES + 1100).contains(&charged_bytes), "one gateway lets one write too many through");
    grid.wait(LAG);
    assert!(grid.nodes()[..6].iter().all(|node| is_over_quota(write_leaf(&grid, node, &acme))));

    // Without a coordinator, even the gateways that the domain has never used know.
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.wait(5 * LAG);
    assert!(grid.nodes().iter().all(|node| must_wait(&write_leaf(&grid, node, &acme))));
    put(&grid, &globex, "etc");
    grid.revive(&grid.coordinators());
    assert!(
        grid.nodes().iter().map(|node| write_leaf(&grid, node, &acme)).all(|it| must_wait(&it) || is_over_quota(it))
    );
    grid.settle();
    assert!(grid.nodes().iter().all(|node| is_over_quota(write_leaf(&grid, node, &acme))));

    let retain = Retention::of(write(&grid, node, &acme, &first).unwrap());
    let root = change(&grid, &acme, "etc", retain).unwrap().unwrap();
    grid.call_as(node, acme.clone(), async |gateway| gateway.read(vec![root.address], &|_| Ok(())).await).unwrap();
    change(&grid, &acme, "etc", Deletion::Only(root.version)).unwrap();
    grid.carry_out(AdminCommand::Collect { audit: true });
    assert!(grid.nodes().iter().all(|node| write_leaf(&grid, node, &acme).is_ok()));
}

#[test]
fn a_flood_of_pointer_blocks_reaches_the_quota() {
    let grid = SimGrid::new(7, Shape::default());
    let (acme, node) = (tenant(&grid, "acme", Role::Append), &spares(&grid)[0]);
    set(&grid, &acme, DomainChange::QuotaBytes(Some(QUOTA_BYTES)));
    let leaf = write_leaf(&grid, node, &acme).unwrap();
    assert!((100..110).any(|times| is_over_quota(write(
        &grid,
        node,
        &acme,
        &block(&grid, &acme, 0, vec![leaf; times])
    ))));
    set(&grid, &acme, DomainChange::QuotaBytes(None));
    write_leaf(&grid, node, &acme).unwrap();
}

#[test]
fn a_removed_domain_gives_up_the_salt_of_its_copies_once_it_has_no_block() {
    let grid = SimGrid::new(7, Shape::default());
    let [old, new] = ["old", "new"].map(|name| tenant(&grid, name, Role::Write));
    let copies = DomainChange::CopiesOf(Salt([7; 16]));
    let try_set = |change: &DomainChange| {
        grid.try_execute(AdminCommand::SetDomain {
            domain: new.name.clone(),
            number: None,
            changes: vec![change.clone()],
        })
    };
    set(&grid, &old, copies.clone());
    assert!(try_set(&copies).is_err() && try_set(&DomainChange::Reset).is_err());
    write_leaf(&grid, &grid.peers()[0], &old).unwrap();
    let removal = AdminCommand::RemoveDomain { domain: old.name.clone(), number: old.domain };
    assert!(grid.try_execute(removal.clone()).unwrap_err().contains("token in force"));
    grid.execute(AdminCommand::RevokeToken { name: old.name.clone(), serial: None });
    grid.execute(removal);
    assert!(try_set(&copies).unwrap_err().contains("gridvault gc"));
    grid.carry_out(AdminCommand::Collect { audit: true });
    try_set(&copies).unwrap();
    assert_eq!(Vec::from_iter(grid.map().domains.iter().map(|(domain, _)| domain)), [new.domain]);
}

#[test]
fn a_token_sees_only_the_policies_for_its_own_keys() {
    let grid = SimGrid::new(7, Shape::default());
    let acme = tenant(&grid, "acme", Role::Append);
    for prefix in ["", "payroll/merger", "web/", "web/1", "web/1/etc", "web/10"] {
        let policy = Some(KeptPolicy { keep: Default::default(), timezone: "UTC".into(), together: false });
        set(&grid, &acme, DomainChange::Policy { prefix: prefix.into(), policy });
    }
    let web1 = Grant { prefix: "web/1".into(), ..acme };
    let Ok(AdminReply::Domains(domains)) = order(&grid, &web1, AdminCommand::ListDomains) else { panic!("no domains") };
    assert_eq!(Vec::from_iter(domains["acme"].settings.policies.keys()), ["", "web/", "web/1", "web/1/etc"]);
}
