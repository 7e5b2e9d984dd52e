//! A stolen administrator's token, after all other checks of a run. The thief gives commands and hangs up, while nodes
//! fail. Then it is revoked while some nodes hear of nothing, and tries again at each of them.

use std::collections::BTreeSet;

use gridvault_api::{Act, AdminApi, AdminCommand, AdminReply, AuditEventId, NewToken, Role};
use gridvault_wire::{
    access::AwaitRevocation,
    control::{Deltas, Probe, SavedMap},
};
use tokio::time::{sleep, timeout};

use crate::{
    Check,
    access::{issue, revoke},
    grid::request_of,
    user::User,
    world::{Leg, ProcessFault},
};

pub async fn steal_an_administrator(owner: &User) -> Check {
    let (grid, dice) = (&owner.grid, &owner.grid.world.dice);
    let usual = owner.wait_until_settled().await?.budget_bytes_per_second;
    let budget = |number: u64| AdminCommand::SetBudget { bytes_per_second: usual + number };
    let token = issue(owner, administrator("stolen")).await.map_err(|error| format!("no token to steal: {error}"))?;
    let thief = owner.with_token(token);

    let mut obeyed = BTreeSet::new();
    dice.several(dice.within(0..=5), grid.nodes()).iter().for_each(|node| grid.strike(node, ProcessFault::Kill));
    for number in 1..=dice.within(1..=40) {
        let link = thief.link(&dice.pick(grid.nodes()).unwrap_or_default());
        drop(timeout(dice.millis(1..=500), link.execute_with_ticket(budget(number))).await);
        sleep(dice.millis(1..=300)).await;
        obeyed.extend(grid.map().map(|map| map.settings.budget_bytes_per_second).filter(|now| *now != usual));
    }
    grid.calm();
    owner.wait_until_settled().await?;

    let uninformed = dice.several(dice.within(1..=3), grid.nodes());
    let held = uninformed.clone();
    grid.world.wires.hold(Leg::Request, move |to, bytes| {
        let is_news = request_of::<Probe>(bytes).is_some_and(|probe| probe.map.is_some())
            || request_of::<Deltas>(bytes).is_some()
            || request_of::<AwaitRevocation>(bytes).is_some();
        (is_news && held.iter().any(|node| node == to)) || request_of::<SavedMap>(bytes).is_some()
    });
    if revoke(owner, &thief).await.is_ok() {
        let read_log = AdminCommand::ReadLog { after: AuditEventId::default() };
        let commands =
            [AdminCommand::CreateToken(administrator("heir")), AdminCommand::ListTokens, read_log, budget(0)];
        for (node, command) in uninformed.iter().flat_map(|node| commands.iter().map(move |command| (node, command))) {
            if thief.link(node).execute(command.clone()).await.is_ok() {
                return Err(format!("{node} has obeyed a revoked administrator: {command:?}"));
            }
        }
    }
    grid.calm();
    owner.wait_until_settled().await?;
    check_all_are_logged(owner, obeyed).await
}

/// The thief chooses the gateway, and four clocks are wrong. What it makes must still bear the right date.
pub async fn hide_behind_wrong_clocks(thief: &User) -> Check {
    const HOUR_MS: u64 = 3_600_000;
    let (grid, nodes) = (&thief.grid, thief.grid.nodes());
    for (number, node) in nodes.iter().enumerate() {
        grid.process(node).set_clock_error(if number < 4 { -24 * HOUR_MS as i64 } else { 0 });
    }
    let (link, began_ms) = (thief.link(&nodes[0]), grid.world.wall_clock_ms());
    drop(link.execute(AdminCommand::CreateToken(administrator("hidden"))).await);
    let Ok(AdminReply::Tokens(tokens)) = link.execute(AdminCommand::ListTokens).await else { return Ok(()) };
    match tokens.iter().find(|it| it.grant.name == "hidden" && it.created_ms.abs_diff(began_ms) > HOUR_MS) {
        Some(token) => Err(format!("a token that was made at {began_ms} is dated {}", token.created_ms)),
        None => Ok(()),
    }
}

fn administrator(name: &str) -> NewToken {
    let (prefix, domain, longest_lock, room_bytes) = Default::default();
    NewToken { request: 1, name: name.into(), role: Role::Admin, prefix, domain, longest_lock, room_bytes }
}

async fn check_all_are_logged(owner: &User, mut budgets: BTreeSet<u64>) -> Check {
    let mut after = AuditEventId::default();
    while let Some(&budget) = budgets.first() {
        let page = owner.client.execute(AdminCommand::ReadLog { after }).await;
        let Ok(AdminReply::AuditEvents(page)) = page else { return Err(format!("the log cannot be read: {page:?}")) };
        after = page.last().ok_or_else(|| format!("the budget has been {budget}, and the log does not say so"))?.id;
        for audit_event in page {
            if let Act::Ordered(AdminCommand::SetBudget { bytes_per_second }) = audit_event.act {
                budgets.remove(&bytes_per_second);
            }
        }
    }
    Ok(())
}
