//! `sync --settings`: stops the writes of the twins whose tokens the source has revoked, and those of plain text.
//!
//! It needs only the supernodes that keep the tokens, and goes on beside a run, which may take hours.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
};

use anyhow::Context;
use futures::future::try_join4;
use gridvault_api::{DEFAULT_DOMAIN, DomainChange, DomainInfo, Issued, Serial, SiteCommand};
use tokio::time::sleep;

use super::{
    Args, batches,
    lead::{self, Lead},
    routes::{Route, Routes},
    settings::{say, set_domains},
};
use crate::commands::domain;

pub struct Revocations<'a> {
    pub routes: &'a Routes<'a>,
    pub source_grid: u64,
    /// With `--domain`, only their twins are stopped.
    pub chosen: &'a [Route],
    pub args: &'a Args,
}

impl Revocations<'_> {
    pub async fn copy(&self) -> anyhow::Result<()> {
        if !self.args.settings {
            return Ok(());
        }
        let (source, target) = (&self.routes.source.client, &self.routes.target.client);
        let all = source.unless_down(try_join4(source.sites(), source.ties(), target.sites(), target.ties())).await?;
        let (here, our_ties, there, their_ties) = all.context("a supernode of the source is down")??;
        // Below level 13 a grid neither tells nor takes the time of a revocation, which then counts from now.
        let ties = our_ties.zip(their_ties);
        let mut due = BTreeMap::new();
        // Only the target says whose twin a token is.
        for (serial, twin) in there.twins.iter().filter(|(_, twin)| twin.grid == self.source_grid && twin.is_home) {
            let times =
                ties.as_ref().map(|(here, there)| (here.stopped_ms.get(&twin.serial), there.stopped_ms.get(serial)));
            let (since_ms, known_ms) = times.unwrap_or_default();
            let is_earlier = since_ms.zip(known_ms).is_some_and(|(since_ms, known_ms)| since_ms < known_ms);
            if here.revoked.contains(&twin.serial) && (is_earlier || !there.has_stopped(*serial)) {
                due.insert(*serial, since_ms.copied().unwrap_or(u64::MAX));
            }
        }
        if due.is_empty() {
            return Ok(());
        }
        let is_chosen = |domain| self.args.domain.is_none() || self.chosen.iter().any(|it| it.theirs.number == domain);
        let mut tokens = target.tokens().await?;
        tokens.retain(|token| due.contains_key(&token.grant.serial) && is_chosen(token.grant.domain));
        let twins = Vec::from_iter(tokens.iter().map(|token| (token.grant.serial, due[&token.grant.serial])));
        let suspend = |twins: Vec<(Serial, u64)>| match ties {
            Some(_) => SiteCommand::SuspendSince(twins),
            None => SiteCommand::Suspend { serials: twins.iter().map(|it| it.0).collect(), is_suspended: true },
        };
        batches::send(target, &twins, SiteCommand::MAX_ITEMS, suspend).await?;
        for Issued { grant, domain, .. } in tokens.into_iter().filter(|it| !there.has_stopped(it.grant.serial)) {
            let change = format!("the token {} may only read, since its twin is revoked", grant.name);
            say(self.args, "setting", domain.as_deref().unwrap_or(DEFAULT_DOMAIN), &change, None);
        }
        Ok(())
    }

    /// Turns `--require-secret` on in the domains whose first site has done so since the run began.
    async fn ban_plain_text(&self) -> anyhow::Result<()> {
        let (source, target) = (&self.routes.source.client, &self.routes.target.client);
        let strict = |all: BTreeMap<String, DomainInfo>| {
            BTreeSet::from_iter(all.into_values().filter(|it| it.settings.requires_secret).map(|it| it.number))
        };
        let (here, there) = (strict(domain::list(source).await?), strict(domain::list(target).await?));
        let is_due = |route: &Route| here.contains(&route.own.number) && !there.contains(&route.theirs.number);
        if !self.chosen.iter().any(is_due) {
            return Ok(());
        }
        let (mut leads, ban) = (
            lead::of_each(self.source_grid, &target.tokens().await?, &target.sites().await?, self.chosen),
            DomainChange::RequiresSecret(true),
        );
        leads.retain(|(route, lead)| *lead == Lead::Source && is_due(route));
        set_domains(target, &Vec::from_iter(leads.iter().map(|(route, _)| (route.theirs.number, vec![ban.clone()]))))
            .await?;
        leads.iter().for_each(|(route, _)| say(self.args, "setting", &route.partner, &domain::describe(&ban), None));
        Ok(())
    }

    /// The next run reports a failure that lasts.
    pub async fn keep_copying(&self) -> Infallible {
        loop {
            sleep(self.args.every).await;
            if self.args.settings {
                let _ = (self.copy().await, self.ban_plain_text().await);
            }
        }
    }
}
