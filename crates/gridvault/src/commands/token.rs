//! `gridvault token`: creates, lists and revokes clients' access tokens.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use clap::{Subcommand, builder::TypedValueParser};
use futures::future::try_join;
use gridvault_api::{
    AdminCommand, AdminReply, Error, Expectation, Grant, Issued, NewToken, Role, SiteCommand, Sites, Token, rfc3339,
};
use gridvault_client::Client;
use gridvault_grpc::ClientConfig;
use gridvault_tls::{Authority, write_new_secret};
use serde_json::json;

use super::{
    admin_commands::execute_by_name,
    console::{count, keep_stdout_private, note, print},
    twin::Standby,
};
use crate::{
    authority,
    connect::GridArgs,
    stdio,
    units::{parse_duration, parse_lock_duration, parse_size},
};

#[derive(Subcommand)]
pub enum Command {
    /// Create a token, and print a complete client configuration that contains it
    Create(Create),
    /// Change how often a token is expected to back up
    Set {
        name: String,
        /// As for `token create`, or `never`
        #[arg(long, value_name = "DURATION", value_parser = parse_period)]
        expect_every: Period,
    },
    /// Revoke a token on every node, which ends its connections and its running backups
    Revoke {
        name: String,
        /// Authenticate with the certificate authority in this folder, when no administrator's token is left
        // Off by default: the authority's key can make any token, and is best kept away from daily use. Use it to
        // recover from a lost or stolen administrator's token (journal 363 and 445). The gain was not measured.
        #[arg(long, value_name = "FOLDER")]
        authority: Option<PathBuf>,
    },
    /// Take the writes of tokens again, which `sync --settings` has stopped since their twins were revoked
    Resume {
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// List the tokens, without their secrets
    #[command(alias = "ls")]
    List {
        /// Print one JSON object a line, with name, serial, role, prefix, domain, created, revoked, suspended,
        /// twin and expect_every_seconds
        // Off by default, since people read the output; turn it on in scripts. Not measured, and no journal entry.
        #[arg(long)]
        json: bool,
        /// Authenticate with the certificate authority in this folder, when no administrator's token is left
        // Off by default, for the reasons at `token revoke` (journal 363 and 445).
        #[arg(long, value_name = "FOLDER")]
        authority: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct Create {
    name: String,
    /// watch: status and metrics; read: get and ls too; append: put too; copy: be the target of a sync too; write: all
    /// that append may, and rm and --replace; admin: all
    #[arg(long, value_parser = roles())]
    role: Role,
    /// Only this key and the keys under it: web1 matches web1/etc but not web10, and web1- matches every key that
    /// starts with web1-. It needs --domain, since tokens of one domain can confirm guesses at each other's data
    // Limits what a stolen token can reach. Off by default, since only the administrator knows a machine's keys. Set it
    // for each machine's own token (journal 070). The gain was not measured.
    #[arg(long, value_name = "P", requires = "domain")]
    prefix: Option<String>,
    /// The token's data is visible only to this domain and to administrators, and is deduplicated only within it.
    /// Tokens without one share the domain `default`
    // Off by default, since domains share no blocks. Set it for tenants that must learn nothing of each other's data
    // (journal 027 and 092). Neither the gain nor the space that it costs was measured.
    #[arg(long, value_name = "D")]
    domain: Option<String>,
    /// The longest lock that the token may set. Nobody can lift a lock [default: 400d; no limit for an administrator]
    #[arg(long, value_name = "DURATION", value_parser = parse_lock_duration)]
    longest_lock: Option<Duration>,
    /// Quota for the memory that the token's versions take in each supernode [default: 1GiB, about 3 million versions]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    room: Option<u64>,
    /// Each of the token's jobs is overdue after this long without a complete backup, such as 26h for nightly ones. See
    /// `gridvault overdue` [default: never]
    #[arg(long, value_name = "DURATION", value_parser = parse_period)]
    expect_every: Option<Period>,
    /// Also make a token in the grid of this administrator's configuration, which can delete nothing, and write both. Backups
    /// turn to that grid while this one is silent
    // Off by default, since it needs a second site (journal 4280).
    #[arg(long, value_name = "CONFIG")]
    standby: Option<PathBuf>,
    /// Write the configuration to this new file, which only its owner can read, instead of to stdout
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Authenticate with the certificate authority in this folder, when no administrator's token is left
    // Off by default, for the reasons at `Revoke` (journal 363 and 445).
    #[arg(long, value_name = "FOLDER")]
    authority: Option<PathBuf>,
}

#[derive(Clone, Copy)]
pub struct Period(Option<Duration>);

fn parse_period(text: &str) -> Result<Period, String> {
    let is_never = ["never", "none"].contains(&text.trim().to_lowercase().as_str());
    (!is_never).then(|| parse_duration(text)).transpose().map(Period)
}

fn roles() -> impl TypedValueParser<Value = Role> {
    clap::builder::PossibleValuesParser::new(Role::ALL.map(Role::name)).try_map(|name| name.parse())
}

pub async fn run(grid: &GridArgs, command: Command) -> anyhow::Result<()> {
    match command {
        Command::Create(args) => create(grid, args).await?,
        Command::Set { name, expect_every: Period(every) } => {
            set(&grid.client()?, &name, every).await.with_context(|| format!("cannot change {name}"))?;
        }
        Command::Revoke { name, authority } => {
            let client = grid.client_with(&config_of(grid, authority)?, Arc::default())?;
            let command = AdminCommand::RevokeToken { name: name.clone(), serial: None };
            execute_by_name(&client, command).await.with_context(|| format!("cannot revoke {name}"))?;
            note(format_args!("Revoked {name}"));
        }
        Command::Resume { names } => resume(&grid.client()?, &names).await.context("cannot resume")?,
        Command::List { json, authority } => {
            let client = grid.client_with(&config_of(grid, authority)?, Arc::default())?;
            let (tokens, sites) = (list(&client).await?, client.sites().await?);
            if !json {
                print(format_args!(
                    "{:24} {:8} {:24} {:16} {:20} EXPECTED",
                    "NAME", "ROLE", "PREFIX", "DOMAIN", "CREATED"
                ))?;
            }
            tokens
                .iter()
                .try_for_each(|(token, expected)| print(line(token, expected.every, &sites, json)).map(drop))?;
        }
    }
    Ok(())
}

async fn list(client: &Client) -> anyhow::Result<Vec<(Issued, Expectation)>> {
    let replies = try_join(client.execute(AdminCommand::ListTokens), client.execute(AdminCommand::ListExpectations));
    let (AdminReply::Tokens(tokens), AdminReply::Expectations(expectations)) = replies.await? else {
        bail!("the grid did not answer with its tokens");
    };
    let expectation = |token: &Issued| expectations.get(&token.grant.serial).copied().unwrap_or_default();
    Ok(tokens.iter().map(|token| (token.clone(), expectation(token))).collect())
}

async fn set(client: &Client, name: &str, every: Option<Duration>) -> anyhow::Result<()> {
    let found = list(client).await?.into_iter().find(|(token, _)| token.grant.name == name);
    let (token, was) = found.ok_or_else(|| Error::NotFound(format!("there is no token named {name}")))?;
    let command = AdminCommand::Expect { name: name.into(), serial: token.grant.serial, every, was_set_ms: was.set_ms };
    client.execute(command).await?;
    match every.map(humantime::format_duration) {
        Some(every) => note(format_args!("{name} is expected to back up every {every}")),
        None => note(format_args!("{name} is not expected to back up")),
    }
    Ok(())
}

async fn resume(client: &Client, names: &[String]) -> anyhow::Result<()> {
    let tokens =
        BTreeMap::from_iter(list(client).await?.into_iter().map(|(token, _)| (token.grant.name.clone(), token)));
    let serial_of = |name: &String| match tokens.get(name) {
        Some(Issued { revoked: true, .. }) => bail!("{name} has been revoked, which cannot be undone"),
        Some(token) => Ok(token.grant.serial),
        None => bail!("there is no token named {name}"),
    };
    for serials in names.iter().map(serial_of).collect::<anyhow::Result<Vec<_>>>()?.chunks(SiteCommand::MAX_ITEMS) {
        client
            .execute(AdminCommand::Sites(SiteCommand::Suspend { serials: serials.to_vec(), is_suspended: false }))
            .await?;
    }
    note(format_args!(
        "{} may write again, until the next `sync --settings` finds a twin revoked",
        count(names.len(), "token")
    ));
    Ok(())
}

/// The client's configuration, or with an `authority` only its gateways.
pub(super) fn config_of(grid: &GridArgs, authority: Option<PathBuf>) -> anyhow::Result<ClientConfig> {
    let config = grid.config()?;
    let Some(folder) = authority else { return Ok(config) };
    Ok(authority::own_config(&Authority::open(&folder)?, config.gateways))
}

async fn create(grid: &GridArgs, args: Create) -> anyhow::Result<()> {
    let Create { name, role, prefix, domain, longest_lock, room, expect_every, standby, out, authority } = args;
    let every = expect_every.and_then(|Period(every)| every);
    every.map_or(Ok(()), |every| Expectation::check(role, every))?;
    let mut config = config_of(grid, authority)?;
    // Check the destination first. Otherwise the token could be created and its secret lost.
    match &out {
        Some(path) => ensure!(
            path.symlink_metadata().is_err(),
            "{} exists, and may be the only copy of another token; remove it, or name another file",
            path.display()
        ),
        None => drop(stdio::stdout()?),
    }
    let (request, prefix) = (rand::random(), prefix.unwrap_or_default());
    let new =
        NewToken { request, name: name.clone(), role, prefix, domain: domain.clone(), longest_lock, room_bytes: room };
    let client = grid.client_with(&config, Arc::default())?;
    // A restore may have nothing but this configuration, and must work whichever three nodes are down.
    config.gateways = client.discover_gateways().await.with_context(|| format!("cannot create {name}"))?;
    let standby = match standby {
        Some(path) => {
            Some(Standby::reach(grid, &path, &config, &new).await.with_context(|| format!("cannot create {name}"))?)
        }
        None => None,
    };
    let is_new = match &domain {
        Some(domain) => {
            !super::domain::list(&client).await.with_context(|| format!("cannot create {name}"))?.contains_key(domain)
        }
        None => false,
    };
    let made = client.execute(AdminCommand::CreateToken(new.clone())).await;
    let AdminReply::Token(token) = made.with_context(|| format!("cannot create {name}"))? else {
        bail!("the grid did not answer with a token");
    };
    let serial = Token::stated_grant(&token.id)?.serial;
    let standby = match standby {
        Some(standby) => Some(standby.pair(grid, (&client, &config), &token, new).await?),
        None => None,
    };
    let config = ClientConfig { token: Some(token), secret: None, standby, ..config };
    if let Some(domain) = domain.filter(|_| is_new) {
        note(format_args!(
            "Made the new domain {domain}, which has no quota and keeps every version; see `domain set`"
        ));
    }
    let config = config.text()?;
    let text =
        format!("# The token {name}, with the role {role}. Keep this where only its owner can read it.\n{config}");
    hand_over(&text, out.as_deref())
        .with_context(|| format!("{name} was made, but is lost; revoke it, and try again"))?;
    if every.is_some() {
        let expecting = client.execute(AdminCommand::Expect { name: name.clone(), serial, every, was_set_ms: 0 });
        expecting.await.with_context(|| format!("{name} was made, but may not be expected; run `token set`"))?;
    }
    Ok(())
}

fn hand_over(config: &str, out: Option<&Path>) -> anyhow::Result<()> {
    match out {
        Some(path) => write_new_secret(path, config)?,
        None => {
            keep_stdout_private();
            ensure!(print(config.trim_end())?, "nothing is reading stdout");
        }
    }
    Ok(())
}

fn line(
    Issued { grant, domain, created_ms, revoked }: &Issued,
    every: Option<Duration>,
    sites: &Sites,
    as_json: bool,
) -> String {
    let Grant { name, serial, role, prefix, .. } = grant;
    let created = (*created_ms > 0).then(|| rfc3339(*created_ms));
    let is_suspended = sites.suspended.contains(serial);
    let twin = sites.twins.get(serial).map(|twin| if twin.is_home { "home" } else { "standby" });
    if as_json {
        let longest_lock_seconds = grant.longest_lock.map(|longest| longest.as_secs());
        return json!({
            "name": name, "serial": serial, "role": role, "prefix": prefix, "domain": domain, "created": created,
            "revoked": revoked, "longest_lock_seconds": longest_lock_seconds, "room_bytes": grant.room_bytes,
            "expect_every_seconds": every.map(|every| every.as_secs()), "suspended": is_suspended, "twin": twin,
        })
        .to_string();
    }
    let prefix = if prefix.is_empty() { "-".into() } else { prefix.escape_debug().to_string() };
    let (domain, created) = (domain.as_deref().unwrap_or("-"), created.as_deref().unwrap_or("with the authority"));
    let expected = every.map_or("-".into(), |every| format!("every {}", humantime::format_duration(every)));
    let expected = match twin {
        _ if is_suspended => "(may only read, since its twin is revoked)".into(),
        Some(site) => format!("{expected} (has a twin at its {site})"),
        None => expected,
    };
    format!(
        "{name:24} {role:8} {prefix:24} {domain:16} {created:20} {}",
        if *revoked { "(revoked)" } else { &expected }
    )
}
