//! R2: once tickets have been voided, no request that carries an earlier one takes effect.

use std::time::Duration;

use gridvault_api::{Deletion, Error, Grant, RequestId, Role, RootRequest, Version};
use gridvault_block::Domain;
use gridvault_sim::{Leg, ProcessFault, SimGrid};
use gridvault_wire::peer::Append;

use crate::{depose_leader, grid, key};

/// Backs `name` up, and returns a request that deletes it, with a ticket.
fn deletion(grid: &SimGrid, name: &str) -> RootRequest {
    let root = grid.back_up(name, &grid.data(100));
    let ticket = grid.call(&gateway(grid), async |gateway| gateway.ticket(key(name)).await).unwrap();
    let id = RequestId(root.id.0);
    RootRequest { ticket: Some(ticket), ..RootRequest::new(id, grid.epoch(), key(name), Deletion::Only(root.version)) }
}

fn gateway(grid: &SimGrid) -> String {
    grid.peers().pop().unwrap()
}

fn send(grid: &SimGrid, request: &RootRequest) -> Result<(), Error> {
    grid.call(&gateway(grid), async |gateway| gateway.commit(Vec::new(), request.clone(), &|| true).await).map(drop)
}

fn void(grid: &SimGrid, node: &str) -> Result<(), Error> {
    grid.call(node, async |gateway| gateway.void_tickets().await)
}

fn newest(grid: &SimGrid, name: &str) -> Option<Version> {
    match grid.call(&gateway(grid), async |gateway| gateway.look_up(key(name), None).await) {
        Err(Error::NotFound(_)) => None,
        found => Some(found.unwrap().version),
    }
}

#[test]
fn r2_a_void_ticket_stops_a_late_request_but_does_not_change_the_answer_to_a_retry() {
    let grid = grid();
    let [early, late] = ["early", "late"].map(|name| deletion(&grid, name));
    assert_eq!(send(&grid, &early), Ok(()));
    void(&grid, &gateway(&grid)).unwrap();
    let fresh = deletion(&grid, "fresh");
    assert_eq!([&early, &late, &fresh].map(|request| send(&grid, request)), [Ok(()), Err(Error::Conflict), Ok(())]);
    assert_eq!(["early", "late", "fresh"].map(|name| newest(&grid, name)), [None, Some(Version(1)), None]);
    grid.assert_reached("a root request whose ticket is void");
}

#[test]
fn r2_only_a_writer_of_its_own_domain_voids_a_ticket() {
    let grid = grid();
    let request = deletion(&grid, "ledger");
    let void_as = |grant| grid.call_as(&gateway(&grid), grant, async |gateway| gateway.void_tickets().await);
    assert!(matches!(void_as(Grant { role: Role::Append, ..Grant::founder() }), Err(Error::Denied(_))));
    void_as(Grant { role: Role::Write, domain: Domain(7), ..Grant::founder() }).unwrap();
    assert_eq!(send(&grid, &request), Ok(()));
}

#[test]
fn r2_voiding_waits_for_the_batch_in_flight_and_stops_a_request_that_waits_for_the_next() {
    let grid = grid();
    let [in_flight, waiting] = ["in flight", "waiting"].map(|name| deletion(&grid, name));
    grid.wait(Duration::from_secs(1));
    grid.hold(Leg::Request, |_, _: Append| true);
    let outcomes = grid.call(&gateway(&grid), async |gateway| {
        let after = |milliseconds| tokio::time::sleep(Duration::from_millis(milliseconds));
        let second = async {
            after(50).await;
            gateway.commit(Vec::new(), waiting.clone(), &|| true).await
        };
        let voiding = async {
            after(100).await;
            gateway.void_tickets().await?;
            gateway.look_up(key("in flight"), None).await
        };
        let releasing = async {
            after(200).await;
            grid.let_go();
        };
        Ok(tokio::join!(biased; gateway.commit(Vec::new(), in_flight.clone(), &|| true), second, voiding, releasing))
    });
    assert!(matches!(outcomes, Ok((Ok(None), Err(Error::Conflict), Err(Error::NotFound(_)), ()))), "{outcomes:?}");
    assert_eq!(newest(&grid, "waiting"), Some(Version(1)));
}

#[test]
fn r2_no_ticket_outlives_its_leader() {
    let grid = grid();
    let (request, term) = (deletion(&grid, "ledger"), grid.supernode().term);
    grid.strike(&grid.peers()[..1], ProcessFault::Kill);
    grid.wait_for_map(|map| map.supernodes.values().all(|supernode| supernode.term > term));
    // The new leader has a ticket of its own by then.
    deletion(&grid, "other");
    assert_eq!((send(&grid, &request), newest(&grid, "ledger")), (Err(Error::Conflict), Some(Version(1))));
}

#[test]
fn r7_a_deposed_leader_does_not_say_that_tickets_are_void() {
    let (grid, mut request) = (grid(), None);
    let old_leader = depose_leader(&grid, || request = Some(deletion(&grid, "ledger")));
    let is_void = void(&grid, &old_leader).is_ok();
    assert_eq!(send(&grid, &request.unwrap()).is_err(), is_void);
}
