//! `gridvault domain`: lists the deduplication domains, changes their settings, and removes them.

mod policy;
mod remove;
mod set;
mod show;

use std::collections::BTreeMap;

use anyhow::{Context, bail};
use gridvault_api::{AdminCommand, AdminReply, DomainInfo};
use gridvault_client::Client;

#[cfg(target_os = "linux")]
pub(super) use self::set::describe;
use crate::connect::GridArgs;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Change a domain's settings. Tokens created without a domain are in `default`
    Set {
        #[arg(value_name = "D")]
        name: String,
        #[command(flatten)]
        set: Box<set::Set>,
        /// Show what the retention policies would then delete, and change nothing
        // Off by default, since it sets nothing. Turn it on to try a policy safely. Not measured (journal 1284).
        #[arg(long, short = 'n')]
        dry_run: bool,
        #[command(flatten)]
        policy: Box<policy::PolicyArgs>,
    },
    /// Show a domain's retention policies, and what they would keep and delete now
    Preview {
        #[arg(value_name = "D")]
        name: String,
        /// Print one JSON object a line, as `expire --json` does
        // Off by default, since people read the output; turn it on in scripts. Not measured, and no journal entry.
        #[arg(long)]
        json: bool,
    },
    /// Revoke all of a domain's tokens and delete all its backups, as far as locks allow
    Rm {
        #[arg(value_name = "D")]
        name: String,
        /// Show how much would go, and change nothing
        // Off by default, since it removes nothing. Turn it on to check the name. Not measured (journal 1285).
        #[arg(long, short = 'n')]
        dry_run: bool,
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

pub async fn run(grid: &GridArgs, command: Command) -> anyhow::Result<()> {
    let client = &grid.client()?;
    match command {
        Command::Set { name, policy, dry_run: true, .. } => {
            let mut settings = find(client, &name).await?.settings;
            if !policy.is_empty() {
                policy.check_against(&settings)?;
                settings.change(policy.change())?;
            }
            policy::preview(grid, &name, &settings, false).await?;
        }
        Command::Set { name, set, policy, .. } => {
            policy.check_prefix(grid, &name).await?;
            if !policy.is_empty() {
                policy.check_against(&find(client, &name).await?.settings)?;
            }
            let policy = (!policy.is_empty()).then(|| policy.change());
            anyhow::ensure!(policy.is_some() || *set != set::Set::default(), "name a setting; see `domain set --help`");
            set.run(grid, client, &name, policy).await?;
        }
        Command::Preview { name, json } => {
            policy::preview(grid, &name, &find(client, &name).await?.settings, json).await?
        }
        Command::Rm { name, dry_run } => {
            let removal = remove::run(grid, client, &name, find(client, &name).await?.number, dry_run);
            removal.await.with_context(|| format!("the domain {name} has not been removed"))?;
        }
        Command::List { json } => show::run(client, json).await?,
    }
    Ok(())
}

async fn find(client: &Client, name: &str) -> anyhow::Result<DomainInfo> {
    list(client)
        .await?
        .remove(name)
        .with_context(|| format!("there is no domain named {name}; see `gridvault domain list`"))
}

pub(super) async fn list(client: &Client) -> anyhow::Result<BTreeMap<String, DomainInfo>> {
    match client.execute(AdminCommand::ListDomains).await.context("cannot list the domains")? {
        AdminReply::Domains(domains) => Ok(domains),
        _ => bail!("the grid did not answer with its domains"),
    }
}
