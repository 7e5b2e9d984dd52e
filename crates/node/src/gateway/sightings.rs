//! The audit events that only a gateway sees: deletions that it refuses, and an administrator's reads of a tenant's data.
//!
//! Neither changes anything, so no record carries its event. A restore must go on while nothing can be written, so the
//! caller waits only briefly for the event to be stored, and the gateway then keeps trying by itself.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use gridvault_api::{Act, AuditEvent, AuditEventId, Grant, Key, Role, Root, Serial, Version};
use gridvault_block::{Address, Domain};
use gridvault_platform::Host;
use gridvault_wire::access::StoreAuditEvents;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{admin_commands::date_of_an_event_ms, router::Router};

/// Within one period, a gateway logs the same thing once.
const PERIOD: Duration = Duration::from_secs(600);
/// The most keys that a gateway logs for one token in a period, so that a flood cannot fill the disks.
const MAX_KEYS: usize = 100;
const LOOKUPS_KEPT: usize = 256;
const CALLER_WAITS: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_secs(2);
const GIVE_UP_AFTER: Duration = Duration::from_secs(3600);

/// What an event is about: a domain, and perhaps a key, with the version if that was read.
type Subject = (Domain, Option<(Key, Option<Version>)>);
type Logged = BTreeMap<Serial, BTreeSet<Subject>>;

#[derive(Default)]
pub struct Sightings {
    /// When the period began, and what has been logged in it.
    logged: Mutex<(Option<Instant>, Logged)>,
    /// The versions that administrators have lately looked up, by their tops. A read names only addresses.
    lookups: Mutex<VecDeque<(Address, Serial, Key, Version)>>,
}

impl Sightings {
    fn is_news(&self, token: Serial, subject: Subject) -> bool {
        let (began, logged) = &mut *self.logged.lock();
        if began.is_none_or(|began| began.elapsed() >= PERIOD) {
            (*began, *logged) = (Some(Instant::now()), BTreeMap::new());
        }
        let own = logged.entry(token).or_default();
        (subject.1.is_none() || own.len() < MAX_KEYS) && own.insert(subject)
    }
}

/// Logs for one caller.
#[derive(Clone, Copy)]
pub struct Lookout<'a> {
    pub host: &'a std::sync::Arc<dyn Host>,
    pub router: &'a Router,
    pub grant: &'a Grant,
    pub sightings: &'a Sightings,
}

impl Lookout<'_> {
    pub async fn note_refused_deletion(self, key: &Key) {
        let Grant { serial, domain, .. } = *self.grant;
        if self.sightings.is_news(serial, (domain, Some((key.clone(), None)))) {
            self.log(Act::Refused { key: key.clone(), domain }).await;
        }
    }

    pub fn note_lookup(self, root: &Root) {
        if self.is_an_outsider_to(root.domain) {
            let mut lookups = self.sightings.lookups.lock();
            lookups.push_front((root.address, self.grant.serial, root.key.clone(), root.version));
            lookups.truncate(LOOKUPS_KEPT);
        }
    }

    /// It goes by the blocks, since whoever has listed a version can read it without a lookup.
    pub async fn note_read(self, address: Address, domain: Domain) {
        if !self.is_an_outsider_to(domain) {
            return;
        }
        let (token, sightings) = (self.grant.serial, self.sightings);
        let found = sightings.lookups.lock().iter().find(|it| (it.0, it.1) == (address, token)).cloned();
        let version = found.map(|(_, _, key, version)| (key, version));
        let version =
            version.filter(|(key, version)| sightings.is_news(token, (domain, Some((key.clone(), Some(*version))))));
        if sightings.is_news(token, (domain, None)) || version.is_some() {
            let (key, version) = version.unzip();
            self.log(Act::Read { domain, key, version }).await;
        }
    }

    fn is_an_outsider_to(self, domain: Domain) -> bool {
        self.grant.role >= Role::DomainAdmin && domain != Domain::SHARED
    }

    async fn log(self, act: Act) {
        let (host, router, grant) = (self.host.clone(), self.router.clone(), self.grant.clone());
        let store = async move {
            let time_ms = date_of_an_event_ms(&*host, &router, false).await.unwrap_or_else(|_| host.wall_clock_ms());
            let event = AuditEvent::new(AuditEventId { time_ms, nonce: host.random() }, &grant, act);
            let request = |leader| StoreAuditEvents { leader, audit_events: vec![event.clone()] };
            while router.ask_leader_of(gridvault_protocol::state::home_of(&event), request).await.is_err() {
                sleep(PAUSE).await;
            }
        };
        let _ = timeout(CALLER_WAITS, self.host.detach(timeout(GIVE_UP_AFTER, store))).await;
    }
}
