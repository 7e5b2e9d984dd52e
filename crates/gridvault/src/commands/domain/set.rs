//! `gridvault domain set`: changes a domain's settings.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use gridvault_api::{AdminCommand, DomainChange, DomainInfo, Parity, Placement};
use gridvault_block::Salt;
use gridvault_client::Client;
use gridvault_grpc::ClientConfig;
use humantime::format_duration;

use crate::{
    commands::{
        admin_commands::execute_by_name,
        console::{note, size},
    },
    connect::GridArgs,
    units::{parse_lock_duration, parse_size, placements},
};

#[derive(clap::Args, Default, PartialEq)]
#[group(skip)]
pub struct Set {
    /// exact: each block goes by its own hash, so every duplicate is found; grouped: neighbouring new blocks stay
    /// together, which is faster on a large grid. Blocks that are stored stay where they are
    // `exact` is off by default. See `Placement::Exact` for its gain and when to choose it (journal 108 and 128).
    #[arg(long, value_parser = placements())]
    placement: Option<Placement>,
    /// How many of a block's 12 fragments may be lost: 3, or 4 for an eighth more disk. Stored blocks are converted in the
    /// background; `domain list` shows what is left
    // 4 is off by default, since it costs disk. It is some 70 times safer in a large grid's power cut (journal 1520).
    #[arg(long, value_name = "3|4", value_parser = parse_parity)]
    parity: Option<Parity>,
    /// Let the domain hold copies of the domain that this client's configuration is for, in another grid
    #[arg(long, value_name = "CONFIG")]
    copies_from: Option<PathBuf>,
    /// The most that the domain may store, after compression and before parity, or `none`. Beyond it, backups exit 77
    #[arg(long, value_name = "SIZE", value_parser = or_none(parse_size))]
    quota: Option<OrNone<u64>>,
    /// Lock every new version for at least this long, or `none`. Nobody can lift a lock
    #[arg(long, value_name = "DURATION", value_parser = or_none(parse_lock_duration))]
    lock_for: Option<OrNone<Duration>>,
    /// Refuse every new backup that is not sealed, S3's objects included. --require-secret=false lifts that
    // Off by default, since S3 and old clients cannot seal. Set it so that a client without its secret fails, and sends no
    // plain text (journal 1201).
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL")]
    require_secret: Option<bool>,
}

/// A value, or the word `none`. Under its own name, clap would make the value optional.
type OrNone<T> = Option<T>;

fn or_none<T>(parse: fn(&str) -> Result<T, String>) -> impl Fn(&str) -> Result<OrNone<T>, String> + Clone {
    move |text| if text.trim().eq_ignore_ascii_case("none") { Ok(None) } else { parse(text).map(Some) }
}

fn parse_parity(text: &str) -> Result<Parity, String> {
    let (typed, all) = (String::from_iter(text.split_whitespace()), [Parity::Three, Parity::Four]);
    let found = all.into_iter().find(|parity| [parity.fragments().to_string(), parity.to_string()].contains(&typed));
    found.ok_or_else(|| "the parity is 3 (9+3) or 4 (8+4)".into())
}

/// Completes "the domain has ...".
pub fn describe(change: &DomainChange) -> String {
    match change {
        DomainChange::CopiesOf(_) => "the right to hold copies of a domain of another grid".into(),
        DomainChange::Reset => "no settings".into(),
        DomainChange::Rules(edit) => format!("new rules for {:?}", edit.prefix),
        DomainChange::QuotaBytes(None) => "no quota".into(),
        DomainChange::QuotaBytes(Some(bytes)) => format!("a quota of {}", size(*bytes)),
        DomainChange::LockFor(None) => "no lock of its own for new versions".into(),
        DomainChange::LockFor(Some(length)) => format!("a lock of {} for new versions", format_duration(*length)),
        DomainChange::Policy { prefix, policy: None } => format!("no policy of its own for {prefix:?}"),
        DomainChange::Policy { prefix, policy: Some(it) } => {
            format!("the policy {}", super::policy::describe(prefix, it))
        }
        DomainChange::Parity(parity) => format!("{parity} erasure coding; older blocks follow in the background"),
        DomainChange::RequiresSecret(true) => "a rule that new backups must be sealed".into(),
        DomainChange::RequiresSecret(false) => "no rule that backups must be sealed".into(),
    }
}

impl Set {
    fn changes(&self) -> Vec<DomainChange> {
        let mut changes = Vec::new();
        changes.extend(self.parity.map(DomainChange::Parity));
        changes.extend(self.quota.map(DomainChange::QuotaBytes));
        changes.extend(self.lock_for.map(DomainChange::LockFor));
        changes.extend(self.require_secret.map(DomainChange::RequiresSecret));
        changes
    }

    pub async fn run(
        self,
        grid: &GridArgs,
        client: &Client,
        name: &str,
        policy: Option<DomainChange>,
    ) -> anyhow::Result<()> {
        let execute = async |command| {
            execute_by_name(client, command).await.with_context(|| format!("cannot change the domain {name}"))
        };
        let mut changes = self.changes();
        changes.extend(policy);
        if let Some(path) = &self.copies_from {
            let asking = copies_of(grid, path);
            let salts = asking.await.with_context(|| format!("cannot ask the grid of {}", path.display()))?;
            make_ready_for(client, name, &salts).await.with_context(|| format!("cannot change the domain {name}"))?;
            changes.extend(salts.into_iter().map(DomainChange::CopiesOf));
        }
        if !changes.is_empty() {
            let reply =
                execute(AdminCommand::SetDomain { domain: name.into(), number: None, changes: changes.clone() })
                    .await?;
            let changes = if let gridvault_api::AdminReply::Merged(merged) = reply { merged } else { changes };
            changes.iter().for_each(|change| note(format_args!("The domain {name} now has {}", describe(change))));
        }
        if let Some(placement) = self.placement {
            execute(AdminCommand::SetPlacement { domain: name.into(), number: None, placement }).await?;
            note(format_args!("The domain {name} now has {placement} placement"));
        }
        Ok(())
    }
}

/// Fails if the domain may not take copies with these salts. If there is none with this name, and the copies are of one of
/// this grid that has none, that one gets it.
async fn make_ready_for(client: &Client, name: &str, salts: &[Salt]) -> anyhow::Result<()> {
    let (grid, named) = (client.grid_info().await?.salt_of_grid(), super::list(client).await?);
    if let Some(DomainInfo { number, settings, .. }) = named.get(name) {
        let held = [&[grid.of_domain(*number)], &settings.other_salts[..]].concat();
        ensure!(
            client.may_take_copies(*number, &held, salts).await?,
            "it is the standby of another domain's clients, who could read these copies too; choose another domain"
        );
    }
    let mut own = salts.iter().filter_map(|salt| grid.domain_with(*salt));
    if let Some(number) = own.find(|own| named.iter().all(|(other, info)| other != name && info.number != *own)) {
        client.execute(AdminCommand::NameDomain { domain: name.into(), number }).await?;
    }
    Ok(())
}

/// That domain may hold copies of others, and those may be copied on.
async fn copies_of(grid: &GridArgs, config: &Path) -> anyhow::Result<Vec<Salt>> {
    let source = grid.client_with(&ClientConfig::read(config)?, Default::default())?;
    Ok(source.grid_info().await?.salts().collect())
}
