//! A client with a standby asks both of its sites for the newest version, unless it is told to ask only one.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::{Context, anyhow, bail};
use gridvault_api::{Key, Root, rfc3339};
use gridvault_client::{Among, AtStandby, Client, Options, SiteError};

use super::{
    console::{named, note, shown},
    standby::BRIEF_SILENCE,
    target::{DomainArg, Scope, VersionArg},
};
use crate::connect::GridArgs;

/// For a site whose gateways answer, but which cannot serve. It outlasts a failover.
const TIMEOUT: Duration = Duration::from_secs(60);
const CHOOSE: &str = "choose a site with --first-site or --standby";

impl DomainArg {
    /// Connects to the site that has the `version` of `key`, for a command that reads its content.
    pub async fn connect_to_read(
        &self,
        grid: &GridArgs,
        key: &Key,
        version: &VersionArg,
        last_known: bool,
    ) -> anyhow::Result<Scope> {
        let scope = self.connect_for_content(grid).await?;
        let (Some(until_ms), false) = (version.newest_until_ms(), last_known) else { return Ok(scope) };
        match scope.ask_both(grid, Among::Key(key, until_ms)).await?.remove(key).zip(scope.at_standby(grid)?) {
            None => Ok(scope),
            Some((AtStandby::Unsigned(root), _)) => {
                warn_of_unsigned(&root);
                Ok(scope)
            }
            Some((AtStandby::Unordered(there, here), _)) => bail!(
                "nothing proves which is the newest of {}: version {} at the first site, of {}, or version {} at the standby, \
                 of {}; {CHOOSE}",
                shown(key),
                here.version,
                rfc3339(here.time_ms),
                there.version,
                rfc3339(there.time_ms)
            ),
            Some((AtStandby::Misdated(root), _)) => bail!(
                "the standby's {} is dated {}, so a clock was wrong; choose with --version, at either site",
                named(&root),
                rfc3339(root.time_ms)
            ),
            Some((AtStandby::Newer(root), standby)) => {
                note(format_args!("Reading from the standby, whose {} has yet to be synced back.", named(&root)));
                grid.has_unused_standby.store(false, Relaxed);
                Ok(standby.choosing(root.version))
            }
        }
    }
}

impl Scope {
    /// What the standby has that may be newer. Empty if there is none, or if a site has been chosen.
    pub async fn ask_both(&self, grid: &GridArgs, among: Among<'_>) -> anyhow::Result<BTreeMap<Key, AtStandby>> {
        let Some(standby) = self.at_standby(grid)? else { return Ok(BTreeMap::new()) };
        let twin = standby.config.grant().context("the standby's token is not valid")?.serial;
        let brief = |client: &Client| {
            let options = client.options();
            client.with_options(Options {
                timeout: options.timeout.min(TIMEOUT),
                unreachable_timeout: BRIEF_SILENCE,
                ..options
            })
        };
        match brief(&self.client).ask_both(&brief(&standby.client), twin, among).await {
            Ok(found) => Ok(found),
            Err(SiteError { is_at_standby: false, error }) => Err(error.into()),
            Err(SiteError { error, .. }) => {
                grid.has_unused_standby.store(false, Relaxed);
                Err(anyhow!(error)
                    .context("the standby does not tell whether it has a newer version; --first-site does without it"))
            }
        }
    }

    /// For a command that acts at one site. Fails if the first site's newest versions may not be the newest.
    pub async fn refuse_if_behind(&self, grid: &GridArgs, among: Among<'_>) -> anyhow::Result<()> {
        let found = self.ask_both(grid, among).await?;
        match found.iter().find(|(_, it)| !matches!(it, AtStandby::Unsigned(_))) {
            Some((key, _)) => {
                bail!("the standby has a version of {} that has yet to be synced back; {CHOOSE}", shown(key))
            }
            None => Ok(()),
        }
    }
}

/// Puts what the standby has into the first site's listing of `newest` versions. Where the order is unknown, both stay.
pub fn merge(mut newest: Vec<Root>, found: &BTreeMap<Key, AtStandby>) -> Vec<(Root, bool)> {
    newest.retain(|root| !matches!(found.get(&root.key), Some(AtStandby::Newer(_))));
    let mut all = Vec::from_iter(newest.into_iter().map(|root| (root, false)));
    for found in found.values() {
        match found {
            AtStandby::Newer(root) | AtStandby::Unordered(root, _) | AtStandby::Misdated(root) => {
                all.push((root.clone(), true))
            }
            AtStandby::Unsigned(root) => warn_of_unsigned(root),
        }
    }
    all.sort_by(|a, b| a.0.key.cmp(&b.0.key));
    all
}

fn warn_of_unsigned(root: &Root) {
    note(format_args!(
        "warning: the standby has {}, which may be newer, but which this client has not signed; --standby reads it",
        named(root)
    ));
}
