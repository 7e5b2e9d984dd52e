//! Tickets, by which a client can stop the root requests that others have already decided on (R2).
//!
//! A leader keeps one generation of tickets for each domain and use, in memory only. That is a random number, so no later
//! leader honours it, and voiding it takes no write, quota or clock.
//!
//! A displacement's ticket also lapses by itself, so whoever cannot reach a leader need only wait. And a leader remembers
//! which of its versions the displacements of other keys rely on, so that only their removal has to void tickets (R24).
//! No timer ends such a reliance, since a displacement whose ticket was honoured can wait in its batch for any length of time.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use gridvault_api::{Error, Key, RootRequest, RootTicket, Version};
use gridvault_block::{Domain, Epoch};
use gridvault_protocol::{map::Position, state::State};
use gridvault_wire::{
    Fault,
    leader::{Rely, TakeTicket, TicketUse, VoidTickets},
};
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::Instant};

use super::{Leader, chain::OPENING_TIMEOUT};
use crate::wait::within;

const TICKET_LASTS: Duration = RootTicket::LASTS;
/// By then a displacement's ticket has lapsed, even if its leader's clock runs slow.
pub const TICKETS_LAPSE_WITHIN: Duration = Duration::from_millis(3200);
/// A displacement is at most one epoch ahead of its successor's leader, and is honoured for one more (R14). The grid opens
/// the second epoch after that only once every supernode's log has gone past it.
const RELIANCE_LASTS_EPOCHS: u64 = 4;

pub struct Tickets {
    valid: Mutex<Valid>,
    /// The term before this one had ended by then.
    began: Instant,
    /// Set once no ticket is valid whose displacement relies on an earlier leader's word.
    has_no_heritage: OnceCell<()>,
    /// Held while all leaders are asked about old reliances, since one round of answers ends them all.
    asking: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Valid {
    by_domain: BTreeMap<(Domain, TicketUse), u32>,
    /// The last batch that may have a request whose ticket was honoured.
    honoured_in: Position,
    relied_on: BTreeMap<(Key, Version), Reliance>,
    last_reliance: u64,
    pruned_in: Epoch,
}

#[derive(Clone, Copy, PartialEq)]
struct Reliance {
    domain: Domain,
    since: Instant,
    epoch: Epoch,
    /// Tells it from one that renews it, as the clock cannot within one tick.
    number: u64,
}

impl Reliance {
    /// Whether its displacement's tickets were no longer honoured at that time.
    fn had_lapsed(&self, at: Instant) -> bool {
        self.since + TICKETS_LAPSE_WITHIN <= at
    }
}

/// The versions that a request may delete or hide.
pub struct Removal {
    key: Key,
    domain: Domain,
    numbers: Vec<RangeInclusive<Version>>,
}

impl Removal {
    pub fn of(request: &RootRequest, domain: Domain) -> Self {
        let numbers = match request.displacement() {
            Some(displacement) => displacement.versions.iter().map(|name| name.version..=name.version).collect(),
            None => vec![Version(0)..=Version(u64::MAX)],
        };
        Self { key: request.key.clone(), domain, numbers }
    }
}

impl Valid {
    fn reliances(&self, removal: &Removal) -> Vec<(Version, Reliance)> {
        let at = |version: &Version| (removal.key.clone(), *version);
        let all =
            removal.numbers.iter().flat_map(|numbers| self.relied_on.range(at(numbers.start())..=at(numbers.end())));
        all.map(|((_, version), reliance)| (*version, *reliance))
            .filter(|(_, it)| removal.domain.sees(it.domain))
            .collect()
    }
}

impl Default for Tickets {
    fn default() -> Self {
        Self {
            valid: Mutex::default(),
            began: Instant::now(),
            has_no_heritage: OnceCell::new(),
            asking: Default::default(),
        }
    }
}

impl Tickets {
    /// Keeps a request whose ticket is void from taking effect. `batch` is where it is about to go, if anywhere.
    ///
    /// A client's is doomed, since an earlier attempt may have taken effect, and all must get the same answer. A
    /// displacement is turned away, and its gateway checks the successors anew.
    pub fn check(&self, request: &mut RootRequest, domain: Domain, batch: Option<Position>) -> Result<(), Fault> {
        let (ticket, is_a_displacement) = (request.ticket, request.displacement().is_some());
        if ticket.is_none() && !is_a_displacement {
            return Ok(());
        }
        let mut valid = self.valid.lock();
        let purpose = if is_a_displacement { TicketUse::Displacement } else { TicketUse::Client };
        let present = valid.by_domain.get(&(domain, purpose)).map(|&generation| self.issue(generation));
        let is_honoured = |ticket: RootTicket| {
            present.is_some_and(|present| {
                let age = Duration::from_millis(present.issued_ms().wrapping_sub(ticket.issued_ms()).into());
                ticket.is_of_the_generation_of(present)
                    && (age < TICKET_LASTS || !is_a_displacement && !ticket.lapses())
            })
        };
        // Or versions could each go in favour of another.
        let is_free = !is_a_displacement || valid.reliances(&Removal::of(request, domain)).is_empty();
        let is_valid = is_free && ticket.is_none_or(is_honoured);
        if is_valid {
            valid.honoured_in = batch.unwrap_or(valid.honoured_in);
            return Ok(());
        }
        gridvault_protocol::mark("a root request whose ticket is void");
        if is_a_displacement {
            return Err(Fault::NotNow("the versions that are to stay must be checked again".into()));
        }
        request.doom(Error::Conflict);
        Ok(())
    }

    /// Whether a ticket was honoured for the next batch. Others may wait for that, even if its request was then refused.
    pub fn await_batch_after(&self, state: &State) -> bool {
        self.valid.lock().honoured_in > state.position
    }

    fn issue(&self, generation: u32) -> RootTicket {
        RootTicket::new(generation, self.began.elapsed().as_millis() as u32)
    }

    /// Ends the reliances that every log has gone past, now that the grid has opened this epoch.
    pub fn enter(&self, epoch: Epoch) {
        let mut valid = self.valid.lock();
        if std::mem::replace(&mut valid.pruned_in, epoch) != epoch {
            valid.relied_on.retain(|_, it| epoch.0 < it.epoch.0 + RELIANCE_LASTS_EPOCHS);
        }
    }

    /// Ends all reliances whose tickets have lapsed, if one of them is on what is removed. `hear_from_all` must return once no
    /// leader has a batch under way for which it had honoured a ticket.
    pub async fn stop_lapsed<F>(&self, removal: &Removal, hear_from_all: impl FnOnce() -> F) -> Result<(), Error>
    where
        F: Future<Output = Result<(), Error>>,
    {
        let is_due = || self.valid.lock().reliances(removal).iter().any(|(_, it)| it.had_lapsed(Instant::now()));
        if !is_due() {
            return Ok(());
        }
        let (_asking, asked) = (self.asking.lock().await, Instant::now());
        if is_due() {
            hear_from_all().await?;
            self.valid.lock().relied_on.retain(|_, it| !it.had_lapsed(asked));
        }
        Ok(())
    }

    /// Has `void` stop the displacements that rely on what is removed, in the domain that it is given.
    pub async fn stop_relying<F>(&self, removal: &Removal, void: impl FnOnce(Domain) -> F) -> Result<(), Error>
    where
        F: Future<Output = Result<(), Error>>,
    {
        let reliances = self.valid.lock().reliances(removal);
        let Some(first) = reliances.first().map(|(_, it)| it.domain) else { return Ok(()) };
        void(if reliances.iter().all(|(_, it)| it.domain == first) { first } else { Domain::ANY }).await?;
        let relied_on = &mut self.valid.lock().relied_on;
        for (version, stopped) in reliances {
            let name = (removal.key.clone(), version);
            if relied_on.get(&name) == Some(&stopped) {
                relied_on.remove(&name);
            }
        }
        Ok(())
    }

    /// Has `void` stop the displacements that earlier leaders knew of, unless those have lapsed. It is told when they do.
    pub async fn stop_inherited<F: Future<Output = ()>>(&self, void: impl FnOnce(Instant) -> F) {
        if self.began.elapsed() < TICKETS_LAPSE_WITHIN {
            self.has_no_heritage.get_or_init(|| void(self.began + TICKETS_LAPSE_WITHIN)).await;
        }
    }

    /// Returns the last batch that may have a displacement which did not know of this.
    fn note(&self, Rely { domain, successors, .. }: &Rely, epoch: Epoch) -> Position {
        let mut valid = self.valid.lock();
        valid.last_reliance += 1;
        let reliance = Reliance { domain: *domain, since: Instant::now(), epoch, number: valid.last_reliance };
        for (key, names) in successors {
            valid.relied_on.extend(names.iter().map(|name| ((key.clone(), name.version), reliance)));
        }
        valid.honoured_in
    }
}

impl Leader {
    pub fn tickets(&self) -> &Tickets {
        &self.sequencer.tickets
    }

    pub fn take_ticket(&self, TakeTicket { of, map_version, .. }: TakeTicket) -> Result<RootTicket, Fault> {
        let generation = *self.tickets().valid.lock().by_domain.entry(of).or_insert_with(|| self.host.random() as u32);
        // Whoever changes a policy voids the tickets once this leader has that map.
        let newest = self.map.current()?.version;
        if map_version.is_some_and(|version| version < newest) {
            return Err(Fault::NotNow("the gateway has an older map than a leader".into()));
        }
        Ok(self.tickets().issue(generation))
    }

    pub async fn rely(&self, request: Rely) -> Result<bool, Fault> {
        let Rely { domain, successors, .. } = &request;
        let stand = |state: &State| successors.iter().all(|(key, names)| state.roots.all_stand(*domain, key, names));
        let state = self.chain.confirmed_state().await?;
        if !successors.iter().all(|(key, _)| state.prefix.contains(&key.address())) {
            return Err(Fault::Misdirected);
        }
        // Only live versions are noted, so the notes take less memory than the roots.
        if !stand(&state) {
            return Ok(false);
        }
        if request.ignores_proof {
            successors.iter().try_for_each(|(key, names)| state.roots.check_proof(*domain, key, names))?;
        }
        let honoured_in = self.tickets().note(&request, state.epoch());
        let applied = self.chain.snapshot_where(|snapshot| snapshot.state.position >= honoured_in);
        Ok(stand(&within(OPENING_TIMEOUT, "a supernode's peers", applied).await?.state))
    }

    /// Returns once each request with an earlier ticket of the domain either shows in lookups, or can never take effect.
    pub async fn void_tickets(&self, VoidTickets { of, .. }: VoidTickets) -> Result<(), Fault> {
        let honoured_in = {
            let mut valid = self.tickets().valid.lock();
            valid.by_domain.remove(&of);
            if of == (Domain::ANY, TicketUse::Displacement) {
                valid.by_domain.retain(|(_, purpose), _| *purpose != of.1);
            }
            valid.honoured_in
        };
        let applied = self.chain.snapshot_where(|snapshot| snapshot.state.position >= honoured_in);
        within(OPENING_TIMEOUT, "a supernode's peers", applied).await?;
        // If this leader has been deposed, it is its successor's tickets that count (R7).
        self.chain.peers.confirm().await
    }
}
