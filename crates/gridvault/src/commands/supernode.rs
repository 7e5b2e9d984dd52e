//! `supernode abandon`: lets the grid go on after six disks of a supernode are gone for good.

use anyhow::{Context, bail, ensure};
use gridvault_api::{AbandonCost, AdminCommand, AdminReply, LostRoots, Status, rfc3339};
use gridvault_client::Client;
use gridvault_protocol::prefix::Prefix;

use super::console::{self, count, note, print, shown};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a supernode again, empty, once six of its disks are gone for good
    ///
    /// Its keys are lost, locked or not, and so are its blocks, which most large backups need. It is refused while
    /// seven of its disks answer; if those are old copies, empty them first. No disk deletes its files of the supernode,
    /// but from then on only the recovery tool reads them. Without --accept-data-loss, this only says what would be lost.
    Abandon {
        /// The supernode's prefix, such as 0110, as `status` names it
        #[arg(value_parser = parse_prefix)]
        prefix: Prefix,
        /// Go ahead. This cannot be undone, even if the disks come back
        // Off by default: while the supernode only waits, the disks' return restores everything. Turn it on when they are
        // gone for good (journal 1300).
        #[arg(long)]
        accept_data_loss: bool,
    },
}

/// Logs and `status` write a prefix with a star, so that the empty one can be seen.
fn parse_prefix(text: &str) -> Result<Prefix, String> {
    let text = text.trim();
    text.strip_suffix('*').unwrap_or(text).parse().map_err(|why| format!("{why}, or '*' if the grid has one supernode"))
}

pub async fn run(client: &Client, Command::Abandon { prefix, accept_data_loss }: Command) -> anyhow::Result<()> {
    let refused = || format!("cannot abandon supernode {prefix:?}");
    let preview = client.execute(AdminCommand::PreviewAbandon { prefix: prefix.to_string() }).await;
    let AdminReply::WouldAbandon(cost) = preview.with_context(refused)? else {
        bail!("the grid did not say what would be lost");
    };
    print(describe(prefix, &cost))?;
    ensure!(accept_data_loss, "nothing has changed. If those disks are gone for good, pass --accept-data-loss");

    let abandon = AdminCommand::Abandon { prefix: prefix.to_string(), term: cost.term };
    let admin_reply = client.execute(abandon).await.with_context(refused)?;
    note(format_args!("Abandoned supernode {prefix:?}."));
    if cost.revokes_the_caller {
        return Ok(());
    }
    let status = client.status().await?;
    if status.supernodes.iter().any(|it| it.prefix != prefix.to_string() && it.fragments < 9 && !it.writable) {
        let forget = "Other supernodes wait for dead nodes; give those up with `gridvault node forget`.";
        note(format_args!("{}", name_the_stopped(&status).as_deref().unwrap_or(forget)));
        return Ok(());
    }
    let spinner = console::spinner();
    let show = |status: &Status| spinner.set_message(format!("counting references: round {}", status.epoch));
    let unfinished = "the supernode is abandoned, but the references have not been counted again yet";
    let status = client.wait_for(&admin_reply, show).await.context(unfinished)?;
    drop(spinner);
    match status.lacks_abandoned_blocks {
        true => note(format_args!("The grid goes on. `gridvault verify` names the backups that lack blocks.")),
        false => note(format_args!("The grid goes on. No other backup had a block there.")),
    }
    Ok(())
}

fn describe(prefix: Prefix, cost: &AbandonCost) -> String {
    let mut lines =
        vec![format!("Supernode {prefix:?} lacks its disks in {}. To abandon it loses", cost.missing.join(", "))];
    let share = match prefix.length() {
        0 => "all blocks".into(),
        length => format!("about one block in {}, and so most large backups of other keys too", 1u64 << length),
    };
    lines.push(format!("- {share}"));
    lines.push("- its part of the audit log".into());
    lines.push("- any job or --expect-every that no log has any more".into());
    if let Some(kept) = cost.tokens_kept {
        let yours = if cost.revokes_the_caller {
            ". Yours is lost; `gridvault token create --authority` makes another"
        } else {
            ""
        };
        lines.push(format!(
            "- any token or domain that no log has any more; {} will stay{yours}",
            count(kept as usize, "token")
        ));
    }
    match &cost.roots {
        None => lines.push("- all keys that lie in it. No log is left to name them".into()),
        Some(LostRoots { keys, versions, locked, named }) => {
            let (of_keys, versions) = (count(*keys as usize, "key"), count(*versions as usize, "version"));
            lines.push(format!("- {of_keys} with {versions} ({locked} locked), going by the longest log that is left"));
            lines.extend(named.iter().map(|key| format!("    {}", shown(key))));
            lines.extend((*keys > named.len() as u64).then(|| format!("    and {} more", keys - named.len() as u64)));
            let advice = "Save this list: `gridvault verify` will not name these keys. It does not show their domains.";
            lines.extend((!named.is_empty()).then(|| advice.into()));
        }
    }
    lines.join("\n")
}

/// What `status` says of supernodes that have stopped, or have been abandoned.
pub(super) fn notices(status: &Status) -> impl Iterator<Item = String> {
    let lacks_blocks = status.lacks_abandoned_blocks.then(|| {
        let cause = match status.abandoned.last() {
            Some(last) => format!("Supernode {}* was abandoned at {}", last.prefix, rfc3339(last.time_ms)),
            None => "Garbage collection has met a missing block or a wrong count".into(),
        };
        format!(
            "{cause}, and some backups may lack blocks. `gridvault verify` names them. Backups and garbage collection \
             are slower until those are deleted or written again."
        )
    });
    let orphans = status.collection.orphans_kept_until_ms.map(|until_ms| {
        let what = match status.abandoned.is_empty() {
            true => "What no backup needed when garbage collection began to count anew",
            false => "What is left of the backups that were lost with an abandoned supernode",
        };
        format!("{what} is kept until {}. `gridvault gc --free-orphans` frees it now.", rfc3339(until_ms))
    });
    name_the_stopped(status).into_iter().chain(lacks_blocks).chain(orphans).chain(lost_orphans(status))
}

pub(super) fn lost_orphans(status: &Status) -> Option<String> {
    let advice = match status.collection.orphans_kept_until_ms? {
        // It takes some rounds of garbage collection to show that no backup has taken an orphan up.
        _ if status.lost_blocks > 0 => {
            "Once `gridvault verify` names no backup, the lost blocks are only leftovers, such as those of an abandoned \
             supernode's keys. The status stays unavailable until `gridvault gc` has found that no backup needs them."
        }
        _ if status.weak_blocks > 0 => {
            "Leftovers of lost or deleted backups may lack fragments. The status then stays degraded until `gridvault gc \
             --free-orphans` frees them."
        }
        _ => return None,
    };
    Some(advice.into())
}

fn name_the_stopped(status: &Status) -> Option<String> {
    const MAX_NAMED: usize = 32;
    let stopped = Vec::from_iter(status.supernodes.iter().filter(|it| it.stopped).map(|it| format!("{}*", it.prefix)));
    let (named, others) = stopped.split_at(stopped.len().min(MAX_NAMED));
    let others = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
    (!stopped.is_empty()).then(|| {
        format!(
            "Stopped, with under 7 of 12 disks: {} {}{others}. Bring the disks back, in any node. Only if they are \
             gone for good, run `gridvault supernode abandon PREFIX`.",
            if stopped.len() == 1 { "supernode" } else { "supernodes" },
            named.join(" ")
        )
    })
}
