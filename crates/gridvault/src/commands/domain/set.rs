//! `gridvault domain set`: changes a domain's settings.

use anyhow::Context;
use gridvault_api::{AdminCommand, DomainChange, Placement};
use gridvault_client::Client;

use crate::{
    commands::{admin_commands::execute_by_name, console::note},
    units::placements,
};

#[derive(clap::Args)]
#[group(id = "settings", required = true)]
pub struct Set {
    /// exact: each block goes by its own hash, so every duplicate is found; grouped: neighbouring new blocks stay
    /// together, which is faster on a large grid. Blocks that are stored stay where they are
    // `exact` is off by default. See `Placement::Exact` for its gain and when to choose it (journal 108 and 128).
    #[arg(long, value_parser = placements())]
    placement: Option<Placement>,
}

impl Set {
    fn changes(&self) -> Vec<DomainChange> {
        Vec::new()
    }

    pub async fn run(self, client: &Client, name: &str) -> anyhow::Result<()> {
        let execute = async |command| {
            execute_by_name(client, command).await.with_context(|| format!("cannot change the domain {name}"))
        };
        let changes = self.changes();
        if !changes.is_empty() {
            execute(AdminCommand::SetDomain { domain: name.into(), number: None, changes }).await?;
        }
        if let Some(placement) = self.placement {
            execute(AdminCommand::SetPlacement { domain: name.into(), number: None, placement }).await?;
            note(format_args!("The domain {name} now has {placement} placement"));
        }
        Ok(())
    }
}
