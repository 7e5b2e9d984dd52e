use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{Retire, Root, rfc3339};
use gridvault_client::{Client, Policy};
use serde_json::json;

use super::console::{count, named, note, print};

const RETIRED_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    /// Only keys that begin with this; "" for all
    prefix: String,
    #[command(flatten)]
    keep: Keep,
    /// Judge all the keys as one series, as when each night has a key of its own [default: each key by itself]
    #[arg(long)]
    together: bool,
    /// Show what would be retired, and retire nothing
    #[arg(long, short = 'n')]
    dry_run: bool,
    /// One object a line, with key, version, time, keep and reasons
    #[arg(long)]
    json: bool,
}

/// A version stays if any rule keeps it.
#[derive(clap::Args)]
#[group(required = true)]
struct Keep {
    /// Keep the N newest versions
    #[arg(long, value_name = "N")]
    keep_last: Option<usize>,
    /// Keep the newest version of each of the last N days (UTC) that have one
    #[arg(long, value_name = "N")]
    keep_daily: Option<usize>,
    /// The same for weeks, which begin on Monday
    #[arg(long, value_name = "N")]
    keep_weekly: Option<usize>,
    /// The same for months
    #[arg(long, value_name = "N")]
    keep_monthly: Option<usize>,
}

pub async fn run(client: &Client, args: Args) -> anyhow::Result<()> {
    let Keep { keep_last, keep_daily, keep_weekly, keep_monthly } = args.keep;
    let [last, daily, weekly, monthly] = [keep_last, keep_daily, keep_weekly, keep_monthly].map(|n| n.unwrap_or(0));
    let policy = Policy { last, daily, weekly, monthly };
    ensure!(policy != Policy::default(), "this policy would keep nothing; if that is meant, use `gridvault rm`");

    let mut roots = client.list_all(&args.prefix, true).await?;
    roots.retain(|root| !root.key.is_reserved());
    if args.together {
        roots.sort_by_key(|root| root.time_ms);
    }
    // Or one domain's versions would push out another's, which it cannot even see.
    roots.sort_by_key(|root| root.domain);
    let now_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let mut expired = Vec::new();
    for series in roots.chunk_by(|a, b| a.domain == b.domain && (args.together || a.key == b.key)) {
        for (root, mut reasons) in series.iter().zip(policy.reasons(series)) {
            reasons.extend(root.is_locked(now_ms).then_some("locked"));
            print(verdict(root, &reasons, args.json))?;
            if reasons.is_empty() {
                expired.push(root);
            }
        }
    }

    let (retired, kept) = (count(expired.len(), "version"), roots.len() - expired.len());
    if args.dry_run {
        note(format_args!("Would retire {retired} and keep {kept}; nothing was changed"));
        return Ok(());
    }
    let retire = async |root: &Root| {
        let retiring = client.retire(&root.key, Retire::Only(root.version));
        retiring.await.with_context(|| format!("cannot retire {}", named(root)))
    };
    stream::iter(expired).map(Ok).try_for_each_concurrent(RETIRED_AT_ONCE, retire).await?;
    note(format_args!(
        "Retired {retired} and kept {kept}. Collection will free the space; `gridvault gc` does so now."
    ));
    Ok(())
}

fn verdict(root: &Root, reasons: &[&str], as_json: bool) -> String {
    let (keep, time) = (!reasons.is_empty(), rfc3339(root.time_ms));
    match (as_json, keep) {
        (true, _) => json!({"key": root.key, "version": root.version, "time": time, "keep": keep, "reasons": reasons})
            .to_string(),
        (false, true) => format!("keep    {time}  {} ({})", named(root), reasons.join(", ")),
        (false, false) => format!("retire  {time}  {}", named(root)),
    }
}
