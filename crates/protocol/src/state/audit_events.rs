//! A supernode's part of the audit log, which records deletions and admin commands.
//!
//! A deletion and its audit event come from the same record, so there is never one without the other. The log is
//! bounded by size: when it is full, the token that takes up most of it loses its oldest event. So nobody can flush out
//! another token's events by flooding the log. Nor can a token hide that it has flushed out its own: one event, which is
//! never dropped, counts those that were.

use gridvault_api::{Act, AdminCommand, AuditEvent, AuditEventId, MAX_AUDIT_EVENTS, Serial};
use gridvault_block::Address;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{ADMIN_ADDRESS, filtered};
use crate::prefix::Prefix;

const MAX_BYTES: u64 = 8 << 20;

/// A token, and whether the event concerns a key. Admin commands are accounted apart from the far more numerous
/// deletions.
type Account = (Serial, bool);

/// Where the count of dropped events lies. It is charged to no account, and sorts after all their events.
const DROPPED: (Account, AuditEventId) =
    ((Serial(u32::MAX), true), AuditEventId { time_ms: u64::MAX, nonce: u64::MAX });

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AuditEvents {
    #[serde(deserialize_with = "super::read_map")]
    audit_events: OrdMap<(Account, AuditEventId), AuditEvent>,
    #[serde(deserialize_with = "super::read_map")]
    account_bytes: OrdMap<Account, u64>,
    bytes: u64,
}

impl AuditEvents {
    /// The first page of the events that follow `after`.
    pub fn page(&self, after: AuditEventId) -> Vec<AuditEvent> {
        let mut later: Vec<_> = self.audit_events.values().filter(|audit_event| audit_event.id > after).collect();
        later.sort_unstable_by_key(|audit_event| audit_event.id);
        later.into_iter().take(MAX_AUDIT_EVENTS).cloned().collect()
    }

    /// The admin commands of one token.
    pub fn commands_of(&self, serial: Serial) -> impl Iterator<Item = &AuditEvent> {
        let from_there = self.audit_events.range(((serial, false), AuditEventId::default())..);
        from_there.take_while(move |((account, _), _)| *account == (serial, false)).map(|(_, audit_event)| audit_event)
    }

    /// Adds an event, unless it is already there.
    pub(super) fn add(&mut self, audit_event: AuditEvent) {
        let (account, bytes) = ((audit_event.serial, audit_event.act.key().is_some()), weight(&audit_event));
        if self.audit_events.insert((account, audit_event.id), audit_event).is_none() {
            let charged = self.account_bytes.entry(account).or_default();
            (*charged, self.bytes) = (charged.saturating_add(bytes), self.bytes.saturating_add(bytes));
        }
        while self.bytes > MAX_BYTES && self.evict().is_some() {}
    }

    fn evict(&mut self) -> Option<()> {
        let (&fullest, &charged) = self.account_bytes.iter().max_by_key(|(_, bytes)| **bytes)?;
        let (&oldest, _) = self.audit_events.get_next(&(fullest, AuditEventId::default()))?;
        let dropped = self.audit_events.remove(&oldest)?;
        let bytes = weight(&dropped);
        self.count_dropped(dropped);
        self.account_bytes.insert(fullest, charged.saturating_sub(bytes));
        self.bytes = self.bytes.saturating_sub(bytes);
        Some(())
    }

    fn count_dropped(&mut self, dropped: AuditEvent) {
        let (latest, before) = match self.audit_events.remove(&DROPPED) {
            Some(count @ AuditEvent { act: Act::Dropped { events }, .. }) => {
                (std::cmp::max_by_key(count, dropped, |it| it.id), events)
            }
            _ => (dropped, 0),
        };
        self.audit_events.insert(DROPPED, AuditEvent { act: Act::Dropped { events: before + 1 }, ..latest });
    }

    /// Both children of a split keep the count of dropped events, since nobody knows whose they were.
    pub(super) fn narrow(&mut self, prefix: Prefix) {
        let dropped = self.audit_events.remove(&DROPPED);
        let ours = |audit_event: &AuditEvent| prefix.contains(&home_of(audit_event));
        let kept = filtered(&std::mem::take(self).audit_events, |_, audit_event| ours(audit_event));
        kept.into_iter().for_each(|(_, audit_event)| self.add(audit_event));
        self.audit_events.extend(dropped.map(|count| (DROPPED, count)));
    }
}

/// The address whose supernode keeps the event.
pub fn home_of(audit_event: &AuditEvent) -> Address {
    audit_event.act.key().map_or(ADMIN_ADDRESS, |key| key.address())
}

fn weight(audit_event: &AuditEvent) -> u64 {
    let text = match &audit_event.act {
        Act::Ordered(AdminCommand::CreateToken(token)) => token.name.len() + token.prefix.len(),
        act => act.key().map_or(0, |key| key.as_str().len()),
    };
    (128 + audit_event.by.len() + text) as u64
}

#[cfg(test)]
mod tests {
    use gridvault_api::Version;
    use gridvault_block::Domain;

    use super::*;

    #[test]
    fn a_flood_of_deletions_flushes_out_only_its_own_and_the_log_says_so() {
        let audit_event = |serial, time_ms| {
            let act =
                Act::Thwarted { key: "k".repeat(2000).parse().unwrap(), domain: Domain::SHARED, version: Version(1) };
            AuditEvent { id: AuditEventId { time_ms, nonce: 0 }, by: "someone".into(), serial: Serial(serial), act }
        };
        let mut audit_events = AuditEvents::default();
        audit_events.add(audit_event(1, 1));
        (2..10_000).for_each(|time_ms| audit_events.add(audit_event(2, time_ms)));
        let page = audit_events.page(AuditEventId::default());
        assert!(audit_events.bytes <= MAX_BYTES && page[0] == audit_event(1, 1) && page[1].id.time_ms > 5000);
        // The flood began at 2, and is whole from the event after the count.
        let latest = page[1].id.time_ms;
        let count = AuditEvent { act: Act::Dropped { events: latest - 1 }, ..audit_event(2, latest) };
        assert_eq!(page[1..3], [count.clone(), audit_event(2, latest + 1)]);

        for child in Prefix::ALL.children().unwrap() {
            let mut narrowed = audit_events.clone();
            narrowed.narrow(child);
            assert!(narrowed.page(AuditEventId::default()).contains(&count));
        }
    }
}
