use anyhow::Context;
use gridvault_api::{Amendment, Key, Root, Version};
use gridvault_client::{Change, Client};

use super::console::{named, note, shown};

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    /// Which version [default: the newest]
    #[arg(long, value_name = "V")]
    version: Option<u64>,
}

pub async fn run(client: &Client, Args { key, version }: Args) -> anyhow::Result<()> {
    let release = async {
        let root = client.look_up(&key, version.map(Version)).await?;
        let Root { version, metadata, .. } = root.clone();
        let amend =
            Some(Amendment { version, was_held_until_ms: None, was: metadata.clone(), metadata, held_until_ms: 0 });
        client.change(&key, Change { amend, ..Change::default() }).await.map(|_| root)
    };
    let root = release.await.with_context(|| format!("cannot release {}", shown(&key)))?;
    note(format_args!("{} is under no hold", named(&root)));
    Ok(())
}
