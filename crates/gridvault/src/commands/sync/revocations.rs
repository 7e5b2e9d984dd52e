//! `sync --settings`: stops the writes of the twins whose tokens the source has revoked.
//!
//! It needs only the supernodes that keep the tokens, and goes on beside a run, which may take hours.

use std::{collections::BTreeSet, convert::Infallible};

use anyhow::Context;
use futures::future::try_join;
use gridvault_api::{DEFAULT_DOMAIN, Issued, Serial, SiteCommand, Sites};
use tokio::time::sleep;

use super::{
    Args, batches,
    routes::{Route, Routes},
    settings::say,
};

pub struct Revocations<'a> {
    pub routes: &'a Routes<'a>,
    pub source_grid: u64,
    /// With `--domain`, only their twins are stopped.
    pub chosen: &'a [Route],
    pub args: &'a Args,
}

/// The target's tokens whose clients go first to the source, where they are revoked. Only the target says whose twin one is.
fn of_twins(source_grid: u64, source: &Sites, target: &Sites) -> BTreeSet<Serial> {
    let twins = target.twins.iter().filter(|(_, twin)| twin.grid == source_grid && twin.is_home);
    twins.filter(|(_, twin)| source.revoked.contains(&twin.serial)).map(|(serial, _)| *serial).collect()
}

impl Revocations<'_> {
    pub async fn copy(&self) -> anyhow::Result<()> {
        if !self.args.settings {
            return Ok(());
        }
        let (source, target) = (&self.routes.source.client, &self.routes.target.client);
        let both = source.unless_down(try_join(source.sites(), target.sites())).await?;
        let (here, there) = both.context("a supernode of the source is down")??;
        let mut due = of_twins(self.source_grid, &here, &there);
        due.retain(|serial| !there.has_stopped(*serial));
        if due.is_empty() {
            return Ok(());
        }
        let is_chosen = |domain| self.args.domain.is_none() || self.chosen.iter().any(|it| it.theirs.number == domain);
        let mut tokens = target.tokens().await?;
        tokens.retain(|token| due.contains(&token.grant.serial) && is_chosen(token.grant.domain));
        let serials = Vec::from_iter(tokens.iter().map(|token| token.grant.serial));
        let suspend = |serials| SiteCommand::Suspend { serials, is_suspended: true };
        batches::send(target, &serials, SiteCommand::MAX_ITEMS, suspend).await?;
        for Issued { grant, domain, .. } in tokens {
            let change = format!("the token {} may only read, since its twin is revoked", grant.name);
            say(self.args, "setting", domain.as_deref().unwrap_or(DEFAULT_DOMAIN), &change, None);
        }
        Ok(())
    }

    /// The next run reports a failure that lasts.
    pub async fn keep_copying(&self) -> Infallible {
        loop {
            sleep(self.args.every).await;
            let _ = self.copy().await;
        }
    }
}
