//! Gets a ticket from one leader, or has all leaders void theirs. `leader/tickets.rs` says what they are.

use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{Key, Result, RootTicket};
use gridvault_block::Domain;
use gridvault_protocol::prefix::Prefix;
use gridvault_wire::leader::{TakeTicket, TicketUse, VoidTickets};

use super::router::Router;

const LEADERS_AT_ONCE: usize = 64;

pub async fn take(router: &Router, of: (Domain, TicketUse), key: &Key) -> Result<RootTicket> {
    let ask = || router.ask_leader_of(key.address(), |leader| TakeTicket { leader, of });
    router.retries().for_a_leader().run(ask).await
}

pub async fn void_all(router: &Router, of: (Domain, TicketUse)) -> Result<()> {
    let map = router.map.current()?;
    let void = |&prefix| router.retries().for_a_leader().run(move || void_within(router, of, prefix));
    let voiding: Vec<_> = map.supernodes.keys().map(void).collect();
    stream::iter(voiding).buffer_unordered(LEADERS_AT_ONCE).try_collect().await
}

/// Asks the supernode of `prefix`, or those into which it has since been split.
async fn void_within(router: &Router, of: (Domain, TicketUse), prefix: Prefix) -> Result<()> {
    let map = router.map.current()?;
    let overlapping: Vec<_> = map.supernodes.values().filter(|supernode| supernode.prefix.overlaps(prefix)).collect();
    for supernode in overlapping {
        router.ask_leader(supernode, |leader| VoidTickets { leader, of }).await?;
    }
    Ok(())
}
