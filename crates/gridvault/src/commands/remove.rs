use anyhow::Context;
use gridvault_api::{Key, Retire, Version};

use super::{
    console::{note, shown},
    target::{DomainArg, parse_version},
};
use crate::connect::GridArgs;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    /// Only this version
    #[arg(long, value_name = "V", value_parser = parse_version)]
    version: Option<Version>,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let (scope, key) = (args.domain.connect(grid).await?, shown(&args.key));
    // The grid would refuse too, but only if there is such a key.
    if let Some(grant) = scope.config.grant() {
        grant.may_retire(&args.key).with_context(|| format!("cannot remove {key}"))?;
    }
    let remove = async {
        let found = scope.look_up(&args.key, args.version).await?.version;
        let retire = if args.version.is_some() { Retire::Only(found) } else { Retire::Through(found) };
        scope.client.retire(&args.key, retire).await.map(|()| retire)
    };
    match remove.await.with_context(|| format!("cannot remove {key}"))? {
        Retire::Only(version) => note(format_args!("Retired {key} version {version}")),
        Retire::Through(version) => note(format_args!("Retired {key} up to version {version}")),
    }
    Ok(())
}
