//! `gridvault ls`: lists keys and their versions.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{AdminCommand, AdminReply, Completeness, Grant, RESERVED_KEYS, Role, Serial, rfc3339};
use gridvault_client::Among;
use serde_json::json;
use tokio::{sync::OnceCell, time::timeout};

use super::{
    console::{print, shown, size},
    newest,
    target::{DomainArg, LastKnownArg, Scope},
};
use crate::connect::GridArgs;

/// A listing goes on without the grid's time after this long, and then calls no lock ended.
const WAIT_FOR_THE_TIME: Duration = Duration::from_secs(3);
const WAIT_FOR_NAMES: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// Only keys that start with this prefix
    prefix: Option<String>,
    /// List every live version of each key, not just the newest
    // Off by default, for a short list; turn it on to find an older version. Not measured, and no journal entry.
    #[arg(long)]
    versions: bool,
    /// List what interrupted backups and copies have left, and is being kept for the next try
    // Off by default, since those are no backups. Set it to see what takes space (journal 1261).
    #[arg(long, conflicts_with_all = ["versions", "last_known"])]
    unfinished: bool,
    /// Print one JSON object a line, with key, version, bytes, time (RFC 3339), address, locked_until, held_until, token,
    /// domain, delete_marker, incomplete, id, began, origin, new_percent, token_serial and at_standby.
    /// The token is its name, or null if that is not known
    // Off by default, since people read the output; turn it on in scripts. Not measured, and no journal entry.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    last_known: LastKnownArg,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let scope = args.domain.connect(grid).await?;
    let mut domains = scope.domain_names();
    let prefix = args.prefix.unwrap_or_default();
    let at_standby = match args.versions || args.unfinished || args.last_known.last_known {
        true => BTreeMap::new(),
        false => scope.ask_both(grid, Among::Keys(&prefix)).await?,
    };
    let roots = match args.last_known.last_known {
        _ if args.unfinished => scope.client.list_unfinished(&prefix).boxed(),
        true => scope.client.list_last_known(&prefix, args.versions).boxed(),
        false => scope.client.list_patiently(&prefix, args.versions).boxed(),
    };
    let mut roots = match at_standby.is_empty() {
        true => roots.map_ok(|root| (root, false)).boxed(),
        false => stream::iter(newest::merge(roots.try_collect().await?, &at_standby)).map(Ok).boxed(),
    };
    let (now_ms, mut is_empty) = (OnceCell::new(), true);
    let (own, writers) = (scope.config.grant(), OnceCell::new());
    while let Some((mut root, is_at_standby)) = roots.try_next().await.map_err(|error| args.last_known.advise(error))? {
        // The standby has other numbers for this client's token and domain.
        own.iter().filter(|_| is_at_standby).for_each(|own| (root.token, root.domain) = (own.serial, own.domain));
        let is_marker = gridvault_s3::is_delete_marker(&root);
        let is_deleted = is_marker && !args.versions && !root.is_contested();
        if root.key.is_reserved() && !prefix.starts_with(RESERVED_KEYS) || is_deleted {
            continue;
        }
        if let Err(doubt) = scope.client.confirm_as_newest(&root, args.last_known.last_known).await {
            super::console::note(format_args!("warning: {}", super::console::escaped(&doubt.to_string())));
        }
        let locked_until = (root.locked_until_ms > 0).then(|| root.lock_ends());
        let held_until = (root.held_until_ms > 0).then(|| rfc3339(root.held_until_ms.saturating_add(999)));
        let line = if args.json {
            let (time, address) = (rfc3339(root.time_ms), root.address.to_string());
            let origin = root.facts.origin.as_ref().map(|origin| {
                let (grid, copied) = (format!("{:016x}", origin.grid), rfc3339(root.arrived_ms));
                json!({"grid": grid, "version": origin.version, "copied": copied})
            });
            let token_name = match own.as_ref().filter(|own| own.serial == root.token) {
                Some(own) => Some(&own.name),
                None => writers.get_or_init(|| names_of_writers(&scope, own.as_ref())).await.get(&root.token),
            };
            json!({
                "key": root.key, "version": root.version, "bytes": root.bytes, "time": time, "address": address,
                "locked_until": locked_until, "token": token_name, "domain": domains.of(root.domain).await?,
                "delete_marker": is_marker, "incomplete": root.is_incomplete(), "id": root.id.to_string(),
                "began": rfc3339(root.began_ms), "sealed": root.facts.seal.is_some(), "origin": origin,
                "new_percent": root.facts.new_percent, "token_serial": root.token,
                "distrusted": root.facts.doubt.map(|why| why.to_string()), "held_until": held_until,
                "unproved": root.facts.is_unproved, "series": root.series, "at_standby": is_at_standby, "contested": root.is_contested(),
            })
            .to_string()
        } else {
            let ask = || async {
                timeout(WAIT_FOR_THE_TIME, scope.client.grid_time(&root.key)).await.ok()?.ok().map(|it| it.earliest_ms)
            };
            let guard = async |name: &str, end: Option<String>, until_ms: u64| match end {
                None => String::new(),
                Some(time) => match now_ms.get_or_init(ask).await {
                    Some(now_ms) if until_ms <= *now_ms => format!("  ({name} ended {time})"),
                    _ => format!("  ({name} until {time})"),
                },
            };
            let lock = guard("lock", locked_until, root.locked_until_ms).await;
            let hold = match root.held_until_ms {
                u64::MAX => "  (legal hold)".into(),
                until_ms => guard("hold", held_until, until_ms).await,
            };
            format!(
                "{}  {:>10}  {:>6}  {}{}{}{}{}{}{}{}{lock}{hold}",
                rfc3339(root.time_ms),
                if is_marker { "deleted".into() } else { size(root.bytes) },
                format!("v{}", root.version),
                shown(&root.key),
                match root.facts.completeness {
                    Completeness::Complete => "",
                    Completeness::Incomplete => "  (incomplete)",
                    Completeness::Unfinished => "  (unfinished)",
                },
                root.facts.doubt.map_or(String::new(), |why| format!("  (distrusted: {why})")),
                if root.facts.is_unproved { "  (unproved)".into() } else { String::new() },
                if root.facts.seal.is_some() { "  (sealed)" } else { "" },
                if is_at_standby {
                    "  (at the standby)"
                } else if root.is_copy() {
                    "  (copy)"
                } else {
                    ""
                },
                if root.is_contested() { "  (may not be the newest)" } else { "" },
                domains.suffix(root.domain).await?,
            )
        };
        is_empty = false;
        if !print(line)? {
            break;
        }
    }
    if is_empty && let Some(last) = scope.client.abandoned().await?.last() {
        let time = rfc3339(last.time_ms);
        super::console::note(format_args!(
            "No backup matches. Some may have been lost: a supernode was abandoned at {time}."
        ));
    }
    Ok(())
}

/// Only an administrator may list tokens. Any other reader sees the jobs, which name each client, but an administrator only
/// for a day after its backup. Without a coordinator the names are left out.
async fn names_of_writers(scope: &Scope, own: Option<&Grant>) -> BTreeMap<Serial, String> {
    let names = async {
        if own.is_some_and(|own| own.role != Role::Admin) {
            return Some(
                scope.client.last_night().await.ok()?.jobs.into_iter().map(|job| (job.serial, job.token)).collect(),
            );
        }
        let Ok(AdminReply::Tokens(tokens)) = scope.unconfined.execute(AdminCommand::ListTokens).await else {
            return None;
        };
        Some(tokens.into_iter().filter(|it| !it.revoked).map(|it| (it.grant.serial, it.grant.name)).collect())
    };
    timeout(WAIT_FOR_NAMES, names).await.ok().flatten().unwrap_or_default()
}
