//! After the clients have stopped: let the grid heal, make it collect all that it dares, and read what must be left.

use std::collections::BTreeSet;

use gridvault_api::{Act, AdminApi, AdminCommand, AdminReply, AuditEventId, Health, RESERVED_KEYS, Result, Status};

use super::caller::{Caller, all_pages};
use crate::record::{Event, Id, Need, SECOND, Time, now};

impl Caller {
    pub async fn finale(&mut self) {
        let last_folder = self.load.folder();
        let is_well = |status: &Status| status.health == Health::Healthy && status.settled;
        // After one goal is missed the rest would only repeat the wait. The final read is worth having anyway.
        let _ = self.reach("healthy and settled", now(), is_well).await
            && self.carry_out(AdminCommand::Collect { audit: false }).await
            // The first covers what was deleted, and this one the uploads that were abandoned at the end.
            && self.carry_out(AdminCommand::Collect { audit: true }).await
            && self.carry_out(AdminCommand::Scrub).await
            && self.reach("healthy and settled after collection", now(), is_well).await;

        self.note(now(), Event::FinalRead);
        let roots = self.list(&self.load.prefix.clone()).await.unwrap_or_default();
        // An hour leaves tens of thousands, and each reader has the same time however many there are.
        let share = roots.len().div_ceil(8).clamp(1, 500);
        let readers = roots.chunks(share).enumerate().map(|(number, roots)| {
            let mut reader = Caller::new(&self.load, format!("final-{number}"));
            let give_up = now() + self.load.options.settle_seconds * SECOND;
            async move {
                let mut seen = BTreeSet::new();
                for root in roots.iter().take_while(|_| now() < give_up) {
                    reader.account.salt = root.salt;
                    // Failures are in the record.
                    let _ = reader.look_up(&root.key, None).await;
                    let _ = reader.walk(vec![root.address], &mut seen).await;
                    reader.restore(root).await;
                }
            }
        });
        futures::future::join_all(readers).await;
        if !self.load.endpoints.is_empty() {
            self.read_all_objects(last_folder).await;
        }
        let (start, answer) = (now(), self.read_aside().await);
        self.note(start, Event::ReadAside { answer });
        let (start, answer) = (now(), self.read_log().await);
        self.note(start, Event::Log { answer });
        self.note(now(), Event::End);
    }

    async fn read_log(&mut self) -> Result<BTreeSet<String>> {
        let (mut names, mut after) = (BTreeSet::new(), AuditEventId::default());
        while let AdminReply::AuditEvents(audit_events) = self.execute(&AdminCommand::ReadLog { after }).await?
            && let Some(last) = audit_events.last().filter(|last| last.id > after)
        {
            after = last.id;
            names.extend(
                audit_events
                    .into_iter()
                    .filter(|audit_event| matches!(audit_event.act, Act::Deleted { .. }))
                    .map(|audit_event| audit_event.by),
            );
        }
        Ok(names)
    }

    async fn read_aside(&mut self) -> Result<Vec<Id>> {
        let mut seen = BTreeSet::new();
        for prefix in [&self.load.aside.clone(), RESERVED_KEYS] {
            let roots = self.retry(Need::Leader, |tap| async move { all_pages(&tap, prefix).await }).await?;
            self.walk(roots.iter().map(|root| root.address).collect(), &mut seen).await?;
        }
        Ok(seen.into_iter().map(Id::from).collect())
    }

    async fn carry_out(&mut self, command: AdminCommand) -> bool {
        let (start, goal) = (now(), format!("{command:?}"));
        while self.has_time(start) {
            if let Ok(admin_reply) = self.any_gateway().execute(command.clone()).await {
                return self.reach(&goal, start, |status| admin_reply.is_done(status)).await;
            }
            self.pause(200..300).await;
        }
        self.note(start, Event::Goal { goal, reached: false });
        false
    }

    async fn reach(&mut self, goal: &str, start: Time, is_reached: impl Fn(&Status) -> bool) -> bool {
        let (mut reached, mut last) = (false, None);
        while !reached && self.has_time(start) {
            self.pause(200..300).await;
            last = self.any_gateway().status().await.ok().or(last);
            reached = last.as_ref().is_some_and(&is_reached);
        }
        if !reached {
            eprintln!("not reached: {goal}; the last status was {}", serde_json::json!(last));
        }
        self.note(start, Event::Goal { goal: goal.into(), reached });
        reached
    }
}
