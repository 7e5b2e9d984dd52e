use std::pin::pin;

use futures::TryStreamExt;
use gridvault_client::Client;
use serde_json::json;

use super::console::{print, shown, size, time};

#[derive(clap::Args)]
pub struct Args {
    /// Only keys that begin with this
    prefix: Option<String>,
    /// Every live version of each key, not just the newest
    #[arg(long)]
    versions: bool,
    /// One object a line, with key, version, bytes, time (RFC 3339) and address
    #[arg(long)]
    json: bool,
}

pub async fn run(client: &Client, args: Args) -> anyhow::Result<()> {
    let mut roots = pin!(client.list(&args.prefix.unwrap_or_default(), args.versions));
    while let Some(root) = roots.try_next().await? {
        let line = if args.json {
            let (time, address) = (time(&root), root.address.to_string());
            json!({"key": root.key, "version": root.version, "bytes": root.bytes, "time": time, "address": address})
                .to_string()
        } else {
            format!(
                "{}  {:>10}  {:>6}  {}",
                time(&root),
                size(root.bytes),
                format!("v{}", root.version),
                shown(&root.key)
            )
        };
        if !print(line)? {
            break;
        }
    }
    Ok(())
}
