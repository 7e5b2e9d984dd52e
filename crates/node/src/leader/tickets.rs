//! Tickets, by which a client can stop the root requests that others have already decided on (R2).
//!
//! A leader keeps one ticket for each domain and use, in memory only. It is a random number, so no later leader honours
//! it, and voiding it takes no write, quota or clock.

use std::collections::BTreeMap;

use gridvault_api::{Error, RootRequest, RootTicket};
use gridvault_block::Domain;
use gridvault_protocol::map::Position;
use gridvault_wire::{
    Fault,
    leader::{TakeTicket, TicketUse, VoidTickets},
};
use parking_lot::Mutex;

use super::{Leader, chain::OPENING_TIMEOUT};
use crate::wait::within;

#[derive(Default)]
pub struct Tickets(Mutex<Valid>);

#[derive(Default)]
struct Valid {
    by_domain: BTreeMap<(Domain, TicketUse), RootTicket>,
    /// The last batch that may have a request whose ticket was honoured.
    honoured_in: Position,
}

impl Tickets {
    /// Makes a request fail unless its ticket, if it has one, is valid. It is not simply refused, since an earlier attempt
    /// may have taken effect, and all must get the same answer. `batch` is where it is about to go, if anywhere.
    pub fn check(&self, request: &mut RootRequest, domain: Domain, batch: Option<Position>) {
        let Some(ticket) = request.ticket else { return };
        let mut valid = self.0.lock();
        if [TicketUse::Client, TicketUse::Displacement]
            .iter()
            .any(|it| valid.by_domain.get(&(domain, *it)) == Some(&ticket))
        {
            valid.honoured_in = batch.unwrap_or(valid.honoured_in);
        } else {
            gridvault_protocol::mark("a root request whose ticket is void");
            request.doom(Error::Conflict);
        }
    }
}

impl Leader {
    pub fn take_ticket(&self, TakeTicket { of, .. }: TakeTicket) -> RootTicket {
        let mut valid = self.sequencer.tickets.0.lock();
        *valid.by_domain.entry(of).or_insert_with(|| RootTicket(self.host.random()))
    }

    /// Returns once each request with an earlier ticket of the domain either shows in lookups, or can never take effect.
    pub async fn void_tickets(&self, VoidTickets { of, .. }: VoidTickets) -> Result<(), Fault> {
        let honoured_in = {
            let mut valid = self.sequencer.tickets.0.lock();
            valid.by_domain.remove(&of);
            valid.honoured_in
        };
        let applied = self.chain.snapshot_where(|snapshot| snapshot.state.position >= honoured_in);
        within(OPENING_TIMEOUT, "a supernode's peers", applied).await?;
        // If this leader has been deposed, it is its successor's tickets that count (R7).
        self.chain.peers.confirm().await
    }
}
