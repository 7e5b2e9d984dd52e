use anyhow::Context;
use gridvault_api::{Key, Retire, Version};

use super::console::{note, shown};
use crate::connect::GridArgs;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    /// Only this version
    #[arg(long, value_name = "V")]
    version: Option<u64>,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let (config, key) = (grid.config()?, shown(&args.key));
    let client = grid.client_with(&config, Default::default())?;
    // The grid would refuse too, but only if there is such a key.
    if let Some(grant) = config.grant() {
        grant.may_retire(&args.key).with_context(|| format!("cannot remove {key}"))?;
    }
    match client.remove(&args.key, args.version.map(Version)).await.with_context(|| format!("cannot remove {key}"))? {
        Retire::Only(version) => note(format_args!("Retired {key} version {version}")),
        Retire::Through(version) => note(format_args!("Retired {key} up to version {version}")),
    }
    Ok(())
}
