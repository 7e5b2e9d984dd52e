//! A stolen administrator's token leaves nothing behind once it is revoked, and all that it has done is on record.

mod displacing;
mod jobs;
mod mixed_parities;
mod parity;
mod quotas;
mod retention;
mod rules;

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{
    Act, AdminCommand, AdminReply, AuditEvent, AuditEventId, Error, Grant, NewBlock, NewToken, Pace, RequestId,
    Retention, Role, RootRequest, Serial, Token,
};
use gridvault_block::{Block, Compressed};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    access::AwaitRevocation,
    control::{SavedMap, Submit},
};

const MINUTE_MS: i64 = 60_000;
const READ_LOG: AdminCommand = AdminCommand::ReadLog { after: AuditEventId { time_ms: 0, nonce: 0 } };

fn order_at(grid: &SimGrid, node: &str, by: &Grant, command: AdminCommand) -> Result<AdminReply, Error> {
    grid.call_as(node, by.clone(), async |gateway| gateway.execute_with_ticket(command).await)
}

fn order(grid: &SimGrid, by: &Grant, command: AdminCommand) -> Result<AdminReply, Error> {
    order_at(grid, spares(grid).first().unwrap_or(&grid.nodes()[0]), by, command)
}

/// The nodes that keep no tokens.
fn spares(grid: &SimGrid) -> Vec<String> {
    grid.nodes().into_iter().filter(|node| !grid.peers().contains(node)).collect()
}

fn new_token(name: &str, role: Role) -> NewToken {
    let (prefix, domain, longest_lock, room_bytes) = Default::default();
    NewToken { request: 1, name: name.into(), role, prefix, domain, longest_lock, room_bytes }
}

fn try_create(grid: &SimGrid, token: NewToken) -> Result<Grant, Error> {
    let reply = order(grid, &Grant::founder(), AdminCommand::CreateToken(token))?;
    let AdminReply::Token(token) = reply else { panic!("{reply:?} is not a token") };
    Token::stated_grant(&token.id)
}

fn create(grid: &SimGrid, name: &str, role: Role) -> Grant {
    try_create(grid, new_token(name, role)).unwrap()
}

fn revocation(grant: &Grant) -> AdminCommand {
    AdminCommand::RevokeToken { name: grant.name.clone(), serial: Some(grant.serial) }
}

fn budget(number: u64) -> AdminCommand {
    AdminCommand::SetBudget { bytes_per_second: (100 << 20) + number }
}

fn logged(grid: &SimGrid) -> Vec<AdminCommand> {
    let Ok(AdminReply::AuditEvents(log)) = order(grid, &Grant::founder(), READ_LOG) else { panic!("no log") };
    log.into_iter().filter_map(|it| if let Act::Ordered(command) = it.act { Some(command) } else { None }).collect()
}

#[test]
fn a_revoked_administrator_is_not_obeyed_at_a_node_that_has_not_heard_of_it() {
    for is_leader in [false, true] {
        let grid = SimGrid::new(7, Shape::default());
        let (thief, victim) = (create(&grid, "stolen", Role::Admin), create(&grid, "victim", Role::Append));
        let node = if is_leader { grid.peers().remove(0) } else { spares(&grid).remove(1) };
        let uninformed = node.clone();
        grid.hold_maps(move |to, _| to == uninformed);
        grid.cut(&spares(&grid)[..1], std::slice::from_ref(&node));
        assert_eq!(order(&grid, &Grant::founder(), revocation(&thief)).is_ok(), !is_leader);

        for command in [
            AdminCommand::CreateToken(new_token("heir", Role::Admin)),
            revocation(&victim),
            budget(1),
            AdminCommand::Drain { node: node.clone() },
            AdminCommand::Preview { add: 1, drain: Vec::new() },
            AdminCommand::ListTokens,
            AdminCommand::ListDomains,
            READ_LOG,
        ] {
            let answer = order_at(&grid, &node, &thief, command.clone());
            assert!(matches!(answer, Err(Error::Denied(_))), "{command:?} got {answer:?}");
        }
        assert_eq!(grid.map().access.revoked, [thief.serial, Serial::NAMELESS].into());
    }
}

#[test]
fn a_revoked_token_reads_no_data_at_a_node_that_has_not_heard_of_it() {
    for is_leader in [false, true] {
        let grid = SimGrid::new(7, Shape::default());
        let leaf = grid.first_leaf(&grid.back_up("ledger", &grid.data(3000)));
        let (thief, honest) = (create(&grid, "stolen", Role::Read), create(&grid, "honest", Role::Read));
        let node = if is_leader { grid.peers().remove(0) } else { spares(&grid).remove(1) };
        let read =
            |by: &Grant| grid.call_as(&node, by.clone(), async |gateway| gateway.read(vec![leaf], &|_| Ok(())).await);
        let stored = read(&thief).unwrap();
        let uninformed = node.clone();
        grid.hold_maps(move |to, _| to == uninformed);
        grid.cut(&spares(&grid)[..1], std::slice::from_ref(&node));
        assert_eq!(order(&grid, &Grant::founder(), revocation(&thief)).is_ok(), !is_leader);

        // Retryable, so the gateway itself knew of no revocation, and took the refusals for no loss.
        assert!(read(&thief).is_err_and(|error| error.is_retryable()));
        assert_eq!(read(&honest), Ok(stored));
    }
}

#[test]
fn a_revocation_is_not_acknowledged_while_nine_of_the_peers_that_keep_the_tokens_may_not_know_of_it() {
    let grid = SimGrid::new(7, Shape::default());
    let (thief, silent) = (create(&grid, "stolen", Role::Admin), grid.peers().split_off(3));
    let uninformed = silent.clone();
    grid.hold_maps(move |to, _| uninformed.iter().any(|node| node == to));
    grid.hold(Leg::Request, |_, _: SavedMap| true);
    grid.hold(Leg::Request, move |to, _: AwaitRevocation| silent.iter().any(|node| node == to));
    assert!(order(&grid, &Grant::founder(), revocation(&thief)).is_err_and(|error| error.is_retryable()));
    grid.let_go();
    assert_eq!(order(&grid, &Grant::founder(), revocation(&thief)), Ok(AdminReply::Done));
}

#[test]
fn a_revocation_that_is_acknowledged_outlasts_a_power_cut_however_slow_the_disks_are() {
    for fault in [DiskFault::Stalled, DiskFault::Sluggish(3000), DiskFault::KeptFull] {
        let grid = SimGrid::new(7, Shape::default());
        grid.back_up("ledger", &grid.data(100));
        let thief = create(&grid, "stolen", Role::Read);
        grid.inject_disk_fault(&grid.nodes(), fault);
        if order(&grid, &Grant::founder(), revocation(&thief)).is_err_and(|error| error.is_retryable()) {
            assert!(!matches!(fault, DiskFault::KeptFull), "a full grid must revoke");
            grid.calm();
            grid.settle();
            order(&grid, &Grant::founder(), revocation(&thief)).unwrap();
        }
        // Only what the nodes have saved is left.
        grid.strike(&grid.coordinators(), ProcessFault::PowerOff);
        grid.lose_all_unsynced(&grid.nodes());
        grid.lose_registry();
        grid.calm();
        grid.lose_and_rebuild_registry();
        grid.settle();

        let answer = grid.call_as(&grid.peers()[0], thief, async |it| it.look_up("ledger".parse()?, None).await);
        assert!(matches!(answer, Err(Error::Denied(_))), "with {fault:?}, a revoked token got {answer:?}");
    }
}

#[test]
fn only_its_own_retry_gets_a_tokens_secret_again() {
    let grid = SimGrid::new(7, Shape::default());
    let (owner, thief) = (Grant::founder(), create(&grid, "stolen", Role::Admin));
    let request = NewToken { request: 77, ..new_token("ops", Role::Admin) };
    let send = |by: &Grant, token: &NewToken| order(&grid, by, AdminCommand::CreateToken(token.clone()));
    let made = send(&owner, &request).unwrap();
    let Some(AdminCommand::CreateToken(on_record)) = logged(&grid).pop() else { panic!("it is not on record") };

    let disguised = NewToken { role: Role::Watch, ..request.clone() };
    // The owner's own token may be the stolen one.
    for (by, replay) in [(&thief, &on_record), (&owner, &on_record), (&thief, &request), (&owner, &disguised)] {
        assert!(matches!(send(by, replay), Err(Error::Invalid(_))), "{} replayed {replay:?}", by.name);
    }
    assert_eq!(order_at(&grid, &grid.peers()[3], &owner, AdminCommand::CreateToken(request)), Ok(made));
}

#[test]
fn only_a_token_that_has_been_issued_can_be_revoked_and_only_under_its_own_name() {
    let grid = SimGrid::new(7, Shape::default());
    let (thief, victim) = (create(&grid, "stolen", Role::Admin), create(&grid, "victim", Role::Append));
    let future = Grant { serial: Serial(victim.serial.0 + 1), ..victim.clone() };
    for forged in [future, Grant { name: "admin".into(), ..victim.clone() }] {
        assert!(matches!(order(&grid, &thief, revocation(&forged)), Err(Error::NotFound(_))), "{forged:?}");
    }
    assert_eq!(grid.map().access.revoked, [Serial::NAMELESS].into());

    // A late copy of a revocation spares the name's next token.
    order(&grid, &thief, revocation(&victim)).unwrap();
    try_create(&grid, NewToken { request: 2, ..new_token("victim", Role::Append) }).unwrap();
    drop(order(&grid, &thief, revocation(&victim)));
    assert_eq!(grid.map().access.revoked, [victim.serial, Serial::NAMELESS].into());
}

#[test]
fn no_token_is_revoked_from_birth_in_a_grid_that_took_such_revocations_in_the_past() {
    let grid = SimGrid::new(7, Shape::default());
    for serial in [1, 2, 3, 5, u32::MAX - 1] {
        let command = revocation(&Grant { serial: Serial(serial), ..Grant::founder() });
        let audit_event = AuditEvent::new(AuditEventId::default(), &Grant::founder(), Act::Ordered(command.clone()));
        grid.ask(&grid.coordinators()[0], &Submit { command, audit_event: Some(audit_event.into()) }).unwrap();
    }
    grid.settle();
    assert_eq!(["a", "b", "c"].map(|name| create(&grid, name, Role::Admin).serial.0), [4, 6, 7]);
}

#[test]
fn every_command_that_takes_effect_while_no_chain_can_be_written_is_in_the_audit_log() {
    let grid = SimGrid::new(7, Shape::default());
    let (thief, gateway, down) =
        (create(&grid, "stolen", Role::Admin), grid.peers().remove(0), grid.peers().split_off(9));
    grid.strike(&[spares(&grid), down.clone()].concat(), ProcessFault::PowerOff);
    let is_obeyed = |command: &AdminCommand| order_at(&grid, &gateway, &thief, command.clone()).is_ok();
    let mut obeyed: Vec<_> = (0..300).map(budget).filter(is_obeyed).collect();
    assert!((100..300).contains(&obeyed.len()), "{} commands wait in the map", obeyed.len());

    // No flood keeps the owner from taking the grid back.
    for command in [revocation(&thief), AdminCommand::Forget { node: down[0].clone(), accept_data_loss: true }] {
        order_at(&grid, &gateway, &Grant::authority(), command.clone()).unwrap();
        obeyed.push(command);
    }
    grid.calm();
    grid.settle();
    grid.wait_for_map(|map| map.access.audit_events.len() < 100);
    let log = logged(&grid);
    assert_eq!(Vec::from_iter(obeyed.iter().filter(|command| !log.contains(command))), Vec::<&AdminCommand>::new());
}

#[test]
fn a_thief_makes_no_more_administrators_while_the_authority_takes_the_grid_back() {
    let grid = SimGrid::new(7, Shape::default());
    let [stolen, heir] = ["stolen", "heir"].map(|name| create(&grid, name, Role::Admin));
    let make = |by: &Grant, name, role| order(&grid, by, AdminCommand::CreateToken(new_token(name, role))).map(drop);
    order(&grid, &Grant::authority(), revocation(&stolen)).unwrap();
    // Nor once its commands have pushed the revocation out of the map.
    for number in 0..40 {
        assert!(matches!(make(&heir, "next", Role::Admin), Err(Error::Denied(_))), "after {number} commands");
        order(&grid, &heir, budget(number)).unwrap();
        grid.wait(Duration::from_millis(100));
    }
    assert_eq!(make(&Grant::authority(), "rescuer", Role::Admin), Ok(()));
    assert_eq!(make(&Grant::founder(), "client", Role::Write), Ok(()));
    grid.wait(Duration::from_secs(600));
    assert_eq!(make(&Grant::founder(), "deputy", Role::Admin), Ok(()));
}

#[test]
fn a_wrong_clock_neither_lets_a_thief_make_administrators_nor_keeps_the_owner_from_it() {
    for is_leader in [false, true] {
        let grid = SimGrid::new(7, Shape::default());
        let [stolen, heir] = ["stolen", "heir"].map(|name| create(&grid, name, Role::Admin));
        let wrong = if is_leader { grid.peers() } else { spares(&grid) };
        let make = |name| order(&grid, &heir, AdminCommand::CreateToken(new_token(name, Role::Admin))).map(drop);
        grid.set_clock_error(&wrong[..1], 15 * MINUTE_MS);
        order(&grid, &Grant::authority(), revocation(&stolen)).unwrap();
        assert!(matches!(make("next"), Err(Error::Denied(_))));
        (0..11).for_each(|_| grid.wait(Duration::from_secs(60)));
        assert_eq!(make("deputy"), Ok(()));
    }
}

/// `log --since` and `token list` are how the owner finds what a thief has done, and the thief chooses the gateway.
#[test]
fn wrong_clocks_hide_no_admin_command_in_the_past_or_the_future() {
    for error_ms in [-100_000 * MINUTE_MS, 100_000 * MINUTE_MS] {
        let grid = SimGrid::new(7, Shape::default());
        let (peers, now_ms) = (grid.peers(), grid.back_up("ledger", &grid.data(100)).time_ms);
        let is_now = |time_ms: u64| time_ms.abs_diff(now_ms) < 10 * MINUTE_MS as u64;
        let send = |command| order_at(&grid, &peers[0], &Grant::founder(), command).unwrap();
        grid.set_clock_error(&peers[..4], error_ms);
        send(AdminCommand::CreateToken(new_token("heir", Role::Admin)));
        send(budget(1));
        // Commands are taken in an outage too, when nine clocks cannot be had.
        grid.set_clock_error(&peers[1..], 0);
        grid.strike(&peers[7..], ProcessFault::PowerOff);
        send(budget(2));
        grid.calm();
        grid.settle();

        let AdminReply::AuditEvents(log) = send(READ_LOG) else { panic!("no log") };
        assert!(log.len() == 3 && log.iter().all(|audit_event| is_now(audit_event.id.time_ms)), "{log:?}");
        let AdminReply::Tokens(tokens) = send(AdminCommand::ListTokens) else { panic!("no tokens") };
        assert!(tokens.iter().any(|token| token.grant.name == "heir" && is_now(token.created_ms)), "{tokens:?}");
    }
}

#[test]
fn a_new_domain_takes_the_place_of_one_that_has_neither_a_token_nor_a_backup() {
    let mut shape = Shape::default();
    shape.limits.domains = 4;
    let grid = SimGrid::new(7, shape);
    let tenant = |name: &str, domain: &str| {
        try_create(&grid, NewToken { domain: Some(domain.into()), ..new_token(name, Role::Append) })
    };
    let [live, stored, empty] = ["live", "stored", "empty"].map(|name| tenant(name, name).unwrap());
    grid.call_as(&grid.peers()[0], stored.clone(), async |gateway| {
        let data = Bytes::from_static(b"ledger");
        let address = Block::leaf(data.clone()).address(gateway.hello().await?.salt);
        let block = NewBlock { address, children: Vec::new(), compressed: Compressed::raw(data) };
        let receipt = gateway.write(vec![block], Pace::Prompt).await?[0];
        let retain = Retention::of(receipt);
        gateway
            .commit(Vec::new(), RootRequest::new(RequestId([1; 16]), receipt.epoch, "a".parse()?, retain), &|| true)
            .await
    })
    .unwrap();
    assert!(matches!(tenant("new", "new"), Err(Error::Invalid(_))));

    for grant in [&stored, &empty] {
        order(&grid, &Grant::founder(), revocation(grant)).unwrap();
    }
    assert!(![live.domain, stored.domain, empty.domain].contains(&tenant("new", "new").unwrap().domain));
    assert!(matches!(tenant("newer", "newer"), Err(Error::Invalid(_))));
    grid.blackout();
    grid.settle();
    assert_eq!(tenant("again", "stored").unwrap().domain, stored.domain);
    assert_eq!(tenant("also", "live").unwrap().domain, live.domain);
    assert!(matches!(order(&grid, &empty, AdminCommand::ListDomains), Err(Error::Denied(_))));
}

#[test]
fn four_peers_that_have_saved_a_revocation_are_needed_and_enough() {
    for saving in [3, 4] {
        let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
        grid.back_up("ledger", &grid.data(100));
        let peers = grid.peers();
        let send = |command| order_at(&grid, &peers[0], &Grant::authority(), command);
        let made = send(AdminCommand::CreateToken(new_token("stolen", Role::Read)));
        let Ok(AdminReply::Token(token)) = made else { panic!("{made:?} is not a token") };
        let thief = Token::stated_grant(&token.id).unwrap();
        grid.inject_disk_fault(&peers[saving..], DiskFault::Stalled);
        let answer = send(revocation(&thief));
        assert_eq!(answer.is_ok(), saving == 4, "with {saving} disks that work: {answer:?}");

        // The rebuild does without three of those that have saved it.
        grid.strike(&grid.coordinators(), ProcessFault::PowerOff);
        grid.lose_all_unsynced(&peers);
        grid.lose_registry();
        grid.calm();
        grid.strike(&peers[..3], ProcessFault::PowerOff);
        grid.lose_and_rebuild_registry();
        assert_eq!(grid.map().access.revoked.contains(&thief.serial), answer.is_ok());
    }
}
