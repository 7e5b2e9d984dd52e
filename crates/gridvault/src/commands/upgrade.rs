//! `gridvault upgrade`: shows the grid's level and what each daemon runs, and raises the level once all speak the next.

use anyhow::{Context, bail};
use gridvault_api::{AdminCommand, AdminReply, Daemon, DaemonKind, Upgrade, check_all_speak};
use gridvault_client::Client;

use super::console::{self, count, escaped, note, print};

/// A refusal too may follow an attempt that raised the level, and whose answer was lost.
const UNCONFIRMED: &str = "the upgrade is not known to be finished; see `gridvault upgrade` before you go back";

#[derive(clap::Args)]
pub struct Args {
    /// Raise the grid to the level of the new release. The old release can never run it again
    #[arg(long)]
    finish: bool,
    /// Print the level and the daemons as JSON
    #[arg(long, conflicts_with = "finish")]
    json: bool,
}

pub async fn run(client: &Client, Args { finish, json }: Args) -> anyhow::Result<()> {
    let reply = client.execute(AdminCommand::ReadUpgrade).await.context("cannot ask for the grid's level")?;
    let AdminReply::Upgrade(upgrade) = reply else { bail!("the grid did not answer with its level") };
    if finish {
        return raise(client, &upgrade).await;
    }
    print(if json { serde_json::to_string_pretty(&upgrade)? } else { describe(&upgrade) }).map(drop)
}

async fn raise(client: &Client, upgrade: &Upgrade) -> anyhow::Result<()> {
    let raised = match upgrade.next_level() {
        Some(level) => client.execute(AdminCommand::RaiseLevel { level }).await.context(UNCONFIRMED)?,
        None => AdminReply::Level(upgrade.level),
    };
    let level = upgrade.next_level().unwrap_or(upgrade.level);
    let is_behind = || format!("the grid is at level {level}, and some supernode has yet to take it");
    client.wait_for(&raised, |_| {}).await.with_context(is_behind)?;
    match level > upgrade.level {
        true => note(format_args!("The grid is now at level {level}.")),
        false => note(format_args!("The grid is at level {level}, and no daemon that answers speaks a later one.")),
    }
    Ok(())
}

fn describe(upgrade: &Upgrade) -> String {
    let Upgrade { level, supernodes_behind, daemons } = upgrade;
    let header = ["KIND", "NAME", "LEVELS", "RELEASE"].map(String::from).to_vec();
    let rows = Vec::from_iter(std::iter::once(header).chain(daemons.iter().map(row)));
    let behind = match *supernodes_behind {
        0 => String::new(),
        behind => format!(" That is not yet known of {}.", count(behind as usize, "supernode")),
    };
    let advice = match upgrade.next_level() {
        None => String::new(),
        Some(next) if check_all_speak(next, daemons).is_ok() => {
            format!(" Every daemon speaks level {next}. After `gridvault upgrade --finish` there is no way back.")
        }
        Some(next) => format!(" Not every daemon speaks level {next}. Either release can run the grid."),
    };
    format!("{}\n\nThe grid is at level {level}.{behind}{advice}", console::table(&rows, &[]).trim_end())
}

fn row(Daemon { kind, name, program }: &Daemon) -> Vec<String> {
    let kind = match kind {
        DaemonKind::Coordinator => "coordinator",
        DaemonKind::Node => "node",
        DaemonKind::Endpoint => "S3 endpoint",
    };
    let (levels, release) = match program {
        Some(it) if it.oldest == it.newest => (it.newest.to_string(), escaped(&it.release)),
        Some(it) => (format!("{}, {}", it.oldest, it.newest), escaped(&it.release)),
        None => ("?".into(), "does not answer".into()),
    };
    vec![kind.into(), escaped(name), levels, release]
}
