//! `gridvault log`: prints the audit log of deletions, locks and admin commands.

use std::{path::PathBuf, time::Duration};

use anyhow::bail;
use gridvault_api::{Act, AdminCommand, AdminReply, AuditEvent, AuditEventId, SiteCommand, rfc3339};
use serde_json::json;

use super::{
    console::{count, print, shown, size},
    target::DomainArg,
    token::config_of,
};
use crate::{connect::GridArgs, units::parse_duration};

#[derive(clap::Args)]
pub struct Args {
    /// Only events from the last DURATION
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    since: Option<Duration>,
    /// Only what this token did
    #[arg(long, value_name = "NAME")]
    by: Option<String>,
    /// Print one JSON object a line, with time, by, serial and act
    // Off by default, since people read the output; turn it on in scripts. Not measured, and no journal entry.
    #[arg(long)]
    json: bool,
    /// Authenticate with the certificate authority in this folder, when no administrator's token is left
    // Off by default, for the reasons at `token revoke` (journal 363 and 445).
    #[arg(long, value_name = "FOLDER")]
    authority: Option<PathBuf>,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let scope = args.domain.connect_with(grid, config_of(grid, args.authority)?).await?;
    let (client, mut domains) = (&scope.unconfined, scope.domain_names());
    let mut after = AuditEventId::default();
    if let Some(since) = args.since {
        // Events are dated by the grid's clocks, with which this machine's need not agree. Any key's peers will do.
        let now = Duration::from_millis(client.time_ms(&"log".parse()?).await?);
        after.time_ms = now.saturating_sub(since).as_millis() as u64;
    }
    loop {
        let AdminReply::AuditEvents(audit_events) = client.execute(AdminCommand::ReadLog { after }).await? else {
            bail!("the grid did not answer with its log");
        };
        let Some(last) = audit_events.last() else { return Ok(()) };
        after = last.id;
        for AuditEvent { id, by, serial, act } in &audit_events {
            let is_chosen = args.by.as_ref().is_none_or(|chosen| chosen == by)
                && scope.domain.is_none_or(|chosen| act.concerns(chosen));
            // What was dropped may have been anybody's.
            if !is_chosen && !matches!(act, Act::Dropped { .. }) {
                continue;
            }
            let (time, whose) = (rfc3339(id.time_ms), domains.suffix(act.domain().unwrap_or_default()).await?);
            let line = match args.json {
                true => json!({"time": time, "by": by, "serial": serial, "act": act}).to_string(),
                false => format!("{time}  {by:16}  {}{whose}", describe(act)),
            };
            if !print(line)? {
                return Ok(());
            }
        }
    }
}

fn describe(act: &Act) -> String {
    match act {
        Act::Deleted { key, last, versions: 1, bytes, .. } => {
            format!("deleted {} version {last} ({})", shown(key), size(*bytes))
        }
        Act::Deleted { key, first, last, versions, bytes, .. } => {
            let versions = count(*versions as usize, "version");
            format!("deleted {versions} of {}, from {first} to {last} ({})", shown(key), size(*bytes))
        }
        Act::Thwarted { key, version, .. } => format!("failed to delete {}: version {version} is locked", shown(key)),
        Act::Refused { key, .. } => format!("failed to delete {}: the token may not", shown(key)),
        Act::Read { key: Some(key), version: Some(version), .. } => format!("read {} version {version}", shown(key)),
        Act::Read { .. } => "read blocks".into(),
        Act::Locked { key, version, until_ms, .. } => {
            format!("locked {} version {version} until {}", shown(key), rfc3339(*until_ms))
        }
        Act::Held { key, version, until_ms: 0, .. } => format!("lifted the hold on {} version {version}", shown(key)),
        Act::Held { key, version, until_ms, .. } => {
            format!("held {} version {version} until {}", shown(key), rfc3339(*until_ms))
        }
        Act::Annotated { key, version, .. } => format!("changed the annotation of {} version {version}", shown(key)),
        Act::Configured { key, .. } => {
            format!("changed the settings of the bucket {}", key.configured_bucket().unwrap_or_default().escape_debug())
        }
        Act::Dropped { events } => {
            format!("filled a supernode's log, which has dropped {} up to this one", count(*events as usize, "event"))
        }
        Act::Ordered(AdminCommand::CreateToken(token)) => format!("created the {} token {}", token.role, token.name),
        Act::Ordered(AdminCommand::RevokeToken { name, .. }) => format!("revoked the token {}", name.escape_debug()),
        Act::Ordered(AdminCommand::SetPlacement { placement, .. }) => format!("chose {placement} placement"),
        Act::Ordered(AdminCommand::ConfirmClocks { time_ms }) => format!("confirmed that it was {}", rfc3339(*time_ms)),
        Act::Ordered(AdminCommand::SetDomain { changes, .. }) => {
            format!("chose {}", Vec::from_iter(changes.iter().map(super::domain::describe)).join(", and "))
        }
        Act::Ordered(AdminCommand::NameDomain { domain, number }) => {
            format!("gave domain {} the name {domain}", number.0)
        }
        Act::Ordered(AdminCommand::RemoveDomain { domain, .. }) => format!("removed the domain {domain}"),
        Act::Ordered(AdminCommand::Expect { name, every: None, .. }) => format!("expects no backups of {name}"),
        Act::Ordered(AdminCommand::Expect { name, every: Some(every), .. }) => {
            format!("expects {name} to back up every {}", humantime::format_duration(*every))
        }
        Act::Ordered(AdminCommand::DismissJob { key, .. }) => format!("dismissed the job {}", shown(key)),
        Act::Ordered(AdminCommand::DismissLostJobs) => "dismissed the jobs that an abandonment has lost".into(),
        Act::Ordered(AdminCommand::RaiseLevel { level }) => format!("finished the upgrade to level {level}"),
        Act::Ordered(AdminCommand::Sites(SiteCommand::Pair { name, .. })) => {
            format!("noted that {name} has a twin at another site")
        }
        Act::Ordered(AdminCommand::Sites(SiteCommand::Suspend { serials, is_suspended })) => {
            let verb = if *is_suspended { "stopped" } else { "resumed" };
            format!("{verb} the writes of the tokens with the serial numbers {}", json!(serials))
        }
        Act::Ordered(AdminCommand::Sites(SiteCommand::SuspendSince(twins))) => {
            let each = twins.iter().map(|(serial, since_ms)| format!("{} as of {}", serial.0, rfc3339(*since_ms)));
            format!("stopped the writes of the tokens with the serial numbers {}", Vec::from_iter(each).join(", "))
        }
        Act::Ordered(AdminCommand::Sites(SiteCommand::Follow(following))) => {
            let source = if following.source.is_some() { "a domain of another site" } else { "no other" };
            format!("chose that domain {} takes the contract of {source}", following.domain.0)
        }
        Act::Ordered(AdminCommand::Sites(SiteCommand::SetDomains(domains))) => {
            let chosen = domains.iter().map(|(domain, changes)| {
                let changes = Vec::from_iter(changes.iter().map(super::domain::describe));
                format!("for domain {}, {}", domain.0, changes.join(", and "))
            });
            format!("chose in a sync: {}", Vec::from_iter(chosen).join("; "))
        }
        Act::Ordered(command) => format!("ran the admin command {}", json!(command)),
    }
}
