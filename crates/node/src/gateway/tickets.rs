//! Gets a ticket from one leader, or has all leaders void theirs. `leader/tickets.rs` says what they are.

use gridvault_api::{Key, Result, RootTicket};
use gridvault_block::Domain;
use gridvault_wire::leader::{TakeTicket, TicketUse, VoidTickets};

use super::router::Router;

pub async fn take(router: &Router, of: (Domain, TicketUse), key: &Key) -> Result<RootTicket> {
    let ask = || router.ask_leader_of(key.address(), |leader| TakeTicket { leader, of, map_version: None });
    router.retries().for_a_leader().run(ask).await
}

pub async fn void_all(router: &Router, of: (Domain, TicketUse)) -> Result<()> {
    router.tell_all_leaders(|leader| VoidTickets { leader, of }).await
}
