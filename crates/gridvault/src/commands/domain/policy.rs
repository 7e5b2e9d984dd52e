//! The retention policies of `gridvault domain set`, and their preview.

use std::time::Duration;

use anyhow::{Context, ensure};
use gridvault_api::{
    DomainChange, DomainSettings, KeptPolicy, Key, ListRequest, PolicyEdit, Version,
    expiry::{Policy, TimeZone},
    is_under,
};
use humantime::format_duration;
use tokio::time::timeout;

use crate::{
    commands::{
        console::{count, note, shown},
        expire::{self, Keep},
        target::DomainArg,
    },
    connect::GridArgs,
};

const WAIT_FOR_KEYS: Duration = Duration::from_secs(10);

#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "Retention, which the grid applies in each epoch")]
pub struct PolicyArgs {
    #[command(flatten)]
    keep: Keep,
    /// Drop all rules, so that nothing expires. With --prefix, this exempts those keys from the domain's policy
    // Off by default, since it changes a policy. Nothing was measured (journal 1284).
    #[arg(long, conflicts_with = "Keep")]
    keep_all: bool,
    /// The zone in which hours and days begin, such as Europe/Berlin [default: that of the domain's policy, or UTC]
    #[arg(long, value_name = "ZONE", value_parser = zone_name)]
    timezone: Option<String>,
    /// Change the policy of the keys under this prefix. The longest prefix that has a key decides
    #[arg(long, value_name = "P", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    prefix: Option<String>,
    /// Treat all keys under the prefix as one series, as when each night has its own key. --together=false undoes it
    // Off by default, for the reasons at `expire --together` (journal 069 and 230).
    #[arg(long, requires = "prefix", num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    together: Option<bool>,
    /// Drop the prefix's own policy, so that the domain's applies
    // Off by default, since it changes a policy. Nothing was measured (journal 1284).
    #[arg(long, requires = "prefix", conflicts_with_all = ["Keep", "keep_all", "timezone", "together"])]
    inherit: bool,
}

impl PolicyArgs {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// An exemption that is mistyped would leave its keys to the domain's policy.
    pub async fn check_prefix(&self, grid: &GridArgs, name: &str) -> anyhow::Result<()> {
        let Some(prefix) = self.prefix.as_deref().filter(|_| !self.inherit) else { return Ok(()) };
        let is_odd = prefix.contains(['*', '?'])
            || prefix.starts_with('/')
            || prefix.starts_with("./")
            || prefix.trim() != prefix;
        let sampling = sample_keys(grid, name, prefix);
        // A policy may have to be stopped while no keys can be listed.
        let keys = match is_odd {
            true => sampling.await?,
            false => timeout(WAIT_FOR_KEYS, sampling).await.ok().and_then(Result::ok).unwrap_or_default(),
        };
        ensure!(
            !is_odd || !keys.is_empty(),
            "no key begins with {prefix:?}; a prefix is no pattern, and its slashes and blanks count"
        );
        if let Some(other) = keys.iter().find(|key| !is_under(key.as_str(), prefix)) {
            note(format_args!(
                "warning: this does not apply to keys such as {}: they are not under {prefix}/",
                shown(other)
            ));
        }
        Ok(())
    }

    /// It names only what is to change, so that adding a rule never drops one that somebody else is adding.
    pub fn change(&self) -> DomainChange {
        let (prefix, rules) = (self.prefix.clone().unwrap_or_default(), self.keep.rules());
        let Self { keep_all, together, .. } = *self;
        match self.inherit {
            true => DomainChange::Policy { prefix, policy: None },
            false => {
                DomainChange::Rules(PolicyEdit { prefix, keep_all, rules, timezone: self.timezone.clone(), together })
            }
        }
    }

    /// Says what the change would not do, although its words may suggest it.
    pub fn check_against(&self, settings: &DomainSettings) -> anyhow::Result<()> {
        let own = self.prefix.as_deref().unwrap_or_default();
        for (prefix, policy) in settings.policies.iter().filter(|(prefix, _)| *prefix != own && is_under(prefix, own)) {
            if self.keep_all && policy.keep != Policy::default() {
                note(format_args!("warning: this policy goes on deleting: {}", describe(prefix, policy)));
            }
        }
        // To the grid, dropping a policy that is not there is a retry. Here it is a mistyped prefix.
        let is_known = self.prefix.as_ref().is_some_and(|prefix| settings.policies.contains_key(prefix));
        ensure!(!self.inherit || is_known, "there is no such policy yet; `gridvault domain list` shows the policies");
        Ok(())
    }
}

/// Some keys that begin with `prefix`. If any such key is not under it, one of these is not.
async fn sample_keys(grid: &GridArgs, domain: &str, prefix: &str) -> anyhow::Result<Vec<Key>> {
    let (client, mut keys) = (DomainArg::named(domain).connect(grid).await?.client, Vec::new());
    let past_its_folder = format!("{prefix}/{}", char::MAX).parse().ok().map(|key| (key, Version(0)));
    for after in [None, past_its_folder] {
        let request = ListRequest { prefix: prefix.into(), limit: 2, after, ..ListRequest::default() };
        keys.extend(client.list_page(&request).await?.roots.into_iter().map(|root| root.key));
    }
    Ok(keys)
}

fn zone_name(name: &str) -> Result<String, &'static str> {
    let known = TimeZone::get(name.trim()).ok().and_then(|zone| zone.iana_name().map(Into::into));
    known.ok_or("expected a time zone such as Europe/Berlin")
}

/// The policy in the words of the command line.
pub fn describe(prefix: &str, KeptPolicy { keep, timezone, together }: &KeptPolicy) -> String {
    let Policy { last, hourly, daily, weekly, monthly, yearly, within } = *keep;
    let counts = [
        ("last", last),
        ("hourly", hourly),
        ("daily", daily),
        ("weekly", weekly),
        ("monthly", monthly),
        ("yearly", yearly),
    ];
    let mut words =
        Vec::from_iter(counts.iter().filter(|it| it.1 > 0).map(|(rule, count)| format!("--keep-{rule} {count}")));
    words.extend(within.map(|within| format!("--keep-within '{}'", format_duration(within))));
    words.push(if words.is_empty() { "--keep-all".into() } else { format!("--timezone {timezone}") });
    words.extend((!prefix.is_empty()).then(|| format!("--prefix {prefix:?}")));
    words.extend(together.then(|| "--together".into()));
    words.join(" ")
}

/// Prints what the grid would keep and delete now, if the domain had these settings.
pub async fn preview(grid: &GridArgs, name: &str, settings: &DomainSettings, as_json: bool) -> anyhow::Result<()> {
    settings.policies.iter().for_each(|(prefix, policy)| note(format_args!("Policy: {}", describe(prefix, policy))));
    let scope = DomainArg::named(name).connect(grid).await?;
    let roots = scope.client.list_all("", true).await?;
    let mut expired = 0;
    if let Some(first) = roots.first() {
        let time = scope.client.grid_time(&first.key).await.context("cannot learn the grid's time")?;
        for alike in settings.series(&roots).chunk_by_mut(|one, other| one.0 == other.0) {
            let judge = settings.policies[alike[0].0].judge(time)?;
            let (verdict, _) =
                expire::verdict(&scope.client, &judge, alike.iter_mut().map(|it| &mut it.1[..]).collect()).await?;
            expire::print_verdict(&scope, alike.iter().flat_map(|(_, series)| series), &verdict, as_json).await?;
            expired += verdict.iter().filter(|reasons| reasons.is_empty()).count();
        }
    }
    note(format_args!(
        "The grid would delete {} and keep {}; nothing was changed",
        count(expired, "version"),
        roots.len() - expired
    ));
    Ok(())
}
