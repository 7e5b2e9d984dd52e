//! `gridvault domain`: lists the deduplication domains, and changes their settings.

mod set;
mod show;

use std::collections::BTreeMap;

use anyhow::{Context, bail};
use gridvault_api::{AdminCommand, AdminReply, DomainInfo};
use gridvault_client::Client;

pub(super) use self::set::describe;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Change a domain's settings. Tokens created without a domain are in `default`
    Set {
        #[arg(value_name = "D")]
        name: String,
        #[command(flatten)]
        set: set::Set,
    },
    /// List the domains that the token can see, with their usage and settings
    #[command(alias = "ls")]
    List {
        /// Print one JSON object a line, with domain, number, keys, versions, logical_bytes, stored_bytes, index_bytes,
        /// quota_bytes and the other settings
        // Off by default, since people read the output; turn it on in scripts. Not measured, and no journal entry.
        #[arg(long)]
        json: bool,
    },
}

pub async fn run(grid: &crate::connect::GridArgs, command: Command) -> anyhow::Result<()> {
    let client = &grid.client()?;
    match command {
        Command::Set { name, set } => set.run(grid, client, &name).await?,
        Command::List { json } => show::run(client, json).await?,
    }
    Ok(())
}

pub(super) async fn list(client: &Client) -> anyhow::Result<BTreeMap<String, DomainInfo>> {
    match client.execute(AdminCommand::ListDomains).await.context("cannot list the domains")? {
        AdminReply::Domains(domains) => Ok(domains),
        _ => bail!("the grid did not answer with its domains"),
    }
}
