//! `gridvault domain list`: each domain's usage and settings.

use anyhow::{Context, bail};
use gridvault_api::{AdminCommand, AdminReply, DomainInfo, DomainUsage, Error};
use gridvault_client::Client;
use serde_json::json;

use crate::commands::console::{note, print, size, table};

pub async fn run(client: &Client, as_json: bool) -> anyhow::Result<()> {
    let domains = super::list(client).await?;
    let usage = match client.execute(AdminCommand::ListUsage).await {
        // A token with a prefix sees only the settings.
        Err(gridvault_client::Error::Refused(Error::Denied(_))) => None,
        reply => match reply.context("cannot learn what the domains hold")? {
            AdminReply::Usage(usage) if usage.complete => Some(usage),
            AdminReply::Usage(_) => {
                note("warning: usage is left out, since it needs a coordinator and every supernode; see `status`");
                None
            }
            _ => bail!("the grid did not answer with its domains' usage"),
        },
    };
    let mut all = domains.iter().map(|(name, info)| (name, info, usage.as_ref().map(|usage| usage.of(info.number))));
    if as_json {
        return all.try_for_each(|(name, info, usage)| print(object(name, info, usage)).map(drop));
    }
    let header = [
        "DOMAIN",
        "KEYS",
        "VERSIONS",
        "LOGICAL",
        "STORED",
        "QUOTA",
        "USED",
        "PLACEMENT",
        "PARITY",
        "LOCKS",
        "RETENTION",
    ];
    let rows = all.map(|(name, info, usage)| row(name, info, usage));
    let rows = Vec::from_iter([header.map(String::from).into()].into_iter().chain(rows));
    print(table(&rows, &[1, 2, 3, 4, 5, 6]))?;
    Ok(())
}

fn object(
    name: &str,
    DomainInfo { number, placement, settings, .. }: &DomainInfo,
    usage: Option<DomainUsage>,
) -> serde_json::Value {
    let of = |field: fn(DomainUsage) -> u64| usage.map(field);
    json!({
        "domain": name, "number": number,
        "placement": placement, "keys": of(|it| it.keys), "versions": of(|it| it.versions),
        "logical_bytes": of(|it| it.logical_bytes), "stored_bytes": of(|it| it.stored_bytes),
        "index_bytes": of(|it| it.index_bytes), "quota_bytes": settings.quota_bytes,
        "parity": settings.parity.fragments(),
        "unconverted_bytes": usage.map(|it| it.unconverted_bytes(settings.parity)),
        "requires_secret": settings.requires_secret,
        "lock_for_seconds": settings.lock_for.map(|length| length.as_secs()), "policies": settings.policies,
    })
}

fn row(name: &str, DomainInfo { placement, settings, .. }: &DomainInfo, usage: Option<DomainUsage>) -> Vec<String> {
    let percent = |(usage, quota): (DomainUsage, u64)| usage.charged_bytes().saturating_mul(100).checked_div(quota);
    let cells = [
        Some(name.into()),
        usage.map(|it| it.keys.to_string()),
        usage.map(|it| it.versions.to_string()),
        usage.map(|it| size(it.logical_bytes)),
        usage.map(|it| size(it.stored_bytes)),
        settings.quota_bytes.map(size),
        usage.zip(settings.quota_bytes).and_then(percent).map(|percent| format!("{percent}%")),
        Some(placement.to_string()),
        Some(match usage.map_or(0, |it| it.unconverted_bytes(settings.parity)) {
            0 => settings.parity.to_string(),
            left => format!("{}, {} to convert", settings.parity, size(left)),
        }),
        settings.lock_for.map(|length| humantime::format_duration(length).to_string()),
        settings.policies.first_key_value().map(|(prefix, first)| match settings.policies.len() - 1 {
            0 => super::policy::describe(prefix, first),
            more => format!("{}, and {more} more", super::policy::describe(prefix, first)),
        }),
    ];
    cells.map(|cell| cell.unwrap_or("-".into())).into()
}
