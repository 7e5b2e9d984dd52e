//! `gridvault release`: lifts the hold on a version, so that it can be deleted unless it is also locked.

use anyhow::Context;
use gridvault_api::{Amendment, Key};

use super::{
    console::{named, note, shown},
    target::{DomainArg, VersionArg},
};
use crate::connect::GridArgs;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    #[command(flatten)]
    version: VersionArg,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, Args { key, version, domain }: Args) -> anyhow::Result<()> {
    let scope = domain.connect(grid).await?;
    let version = version.resolve(&scope, &key, false).await?;
    let release = async {
        // The API can hold a delete marker too, so one that is named can be released.
        let root = match version {
            Some(_) => scope.look_up_even_a_marker(&key, version).await?,
            None => scope.look_up(&key, None).await?,
        };
        scope.unconfined.change(&key, Amendment::hold(&root, 0)).await.map(|_| root)
    };
    let root = release.await.with_context(|| format!("cannot release {}", shown(&key)))?;
    note(format_args!("{} is under no hold", named(&root)));
    Ok(())
}
