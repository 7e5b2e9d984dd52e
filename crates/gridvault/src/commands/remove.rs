use anyhow::Context;
use gridvault_api::{Key, Retire, Version};
use gridvault_client::Client;

use super::console::{note, shown};

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    /// Only this version
    #[arg(long, value_name = "V")]
    version: Option<u64>,
}

pub async fn run(client: &Client, args: Args) -> anyhow::Result<()> {
    let key = shown(&args.key);
    match client.remove(&args.key, args.version.map(Version)).await.with_context(|| format!("cannot remove {key}"))? {
        Retire::Only(version) => note(format_args!("Retired {key} version {version}")),
        Retire::Through(version) => note(format_args!("Retired {key} up to version {version}")),
    }
    Ok(())
}
