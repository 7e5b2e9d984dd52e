//! Merges a daemon's TOML file with its flags. Both fill the same struct, so each option has one name.

use std::{fs::File, path::Path};

use anyhow::Context;
use clap::Args;
use gridvault_api::Placement;
use gridvault_coordinator::SHORTEST_POSTPONEMENT;
use gridvault_protocol::map::Settings;
use gridvault_tls::read_small_text;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use toml::{Table, Value};

use crate::units::{Size, Span, placements};

/// Reads the options in `file`, if there is one, and overrides them with `flags`.
pub fn load<T: Serialize + DeserializeOwned>(file: Option<&Path>, flags: T) -> anyhow::Result<T> {
    let Some(file) = file else { return Ok(flags) };
    let text = File::open(file).and_then(read_small_text).with_context(|| format!("cannot read {}", file.display()))?;
    overlay(&toml::from_str(&text).with_context(|| format!("cannot use {}", file.display()))?, &flags)
}

/// Returns `under`, with each option that is set in `over` overriding it.
pub fn overlay<T: Serialize + DeserializeOwned>(under: &T, over: &T) -> anyhow::Result<T> {
    let mut table = Table::try_from(under)?;
    merge(&mut table, Table::try_from(over)?);
    Ok(table.try_into()?)
}

fn merge(under: &mut Table, over: Table) {
    for (name, value) in over {
        match (under.get_mut(&name), value) {
            (Some(Value::Table(under)), Value::Table(over)) => merge(under, over),
            (_, Value::Array(unsaid)) if unsaid.is_empty() => {}
            (_, value) => drop(under.insert(name, value)),
        }
    }
}

// The grid's `Settings`, as an operator spells them. In a file they go under `[settings]`.
#[derive(Args, Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[command(next_help_heading = "Settings of the grid")]
pub struct SettingsOptions {
    /// The size at which a supernode splits: its blocks before erasure coding, and its metadata [default: 1TiB]
    #[arg(long, value_name = "SIZE")]
    split_at: Option<Size>,
    /// Supernodes also split until each node can have this many slots, up to 256 [default: 12]
    #[arg(long, value_name = "N")]
    slots_per_node: Option<u32>,
    /// How long a node may be down before its data is rebuilt elsewhere [default: 10m]
    #[arg(long, value_name = "DURATION")]
    rebuild_after: Option<Span>,
    /// How often garbage collection runs [default: 4h]
    #[arg(long, value_name = "DURATION")]
    epoch_every: Option<Span>,
    /// How long garbage collection may wait for running backups to renew their receipts; at least 3s [default: 10m]
    #[arg(long, value_name = "DURATION")]
    postpone_at_most: Option<Span>,
    /// How often every fragment is read and checked for corruption [default: 30d]
    #[arg(long, value_name = "DURATION")]
    scrub_every: Option<Span>,
    /// Each node's rate limit for repair, rebalancing and scrubbing, in bytes a second [default: 200MiB]
    #[arg(long, value_name = "SIZE")]
    budget: Option<Size>,
    /// The size at which a container is closed, before erasure coding [default: 64MiB]
    #[arg(long, value_name = "SIZE")]
    container_size: Option<Size>,
    /// The smallest size of a supernode's log at which a checkpoint is written [default: 4MiB]
    #[arg(long, value_name = "SIZE")]
    checkpoint_after: Option<Size>,
    /// How clients place new blocks, unless `domain set` says otherwise for their domain [default: grouped]
    // `exact` is off by default. See `Placement::Exact` for its gain and when to choose it (journal 108 and 128).
    #[arg(long, value_parser = placements())]
    placement: Option<Placement>,
}

impl SettingsOptions {
    /// A value beyond its limit is not refused, since that would keep a coordinator down after an upgrade.
    pub fn warn_of_limits(&self) {
        let (Settings { slots_per_node, postpone_at_most, .. }, most) = (self.settings(), Settings::MAX_SLOTS_PER_NODE);
        if slots_per_node > most {
            tracing::warn!("slots_per_node is {slots_per_node}, which is over its limit; using {most} instead");
        }
        if self.budget.is_some_and(|rate| rate.bytes() == 0) {
            tracing::warn!("budget is 0, with which nothing would ever be repaired; using the default instead");
        }
        if postpone_at_most < SHORTEST_POSTPONEMENT {
            tracing::warn!(
                "postpone_at_most is {postpone_at_most:?}, which is under its limit; using {SHORTEST_POSTPONEMENT:?} instead"
            );
        }
    }

    pub fn settings(&self) -> Settings {
        let usual = Settings::default();
        Settings {
            split_at_bytes: self.split_at.map_or(usual.split_at_bytes, Size::bytes),
            slots_per_node: self.slots_per_node.unwrap_or(usual.slots_per_node),
            rebuild_after: self.rebuild_after.map_or(usual.rebuild_after, Span::duration),
            epoch_every: self.epoch_every.map_or(usual.epoch_every, Span::duration),
            postpone_at_most: self.postpone_at_most.map_or(usual.postpone_at_most, Span::duration),
            scrub_every: self.scrub_every.map_or(usual.scrub_every, Span::duration),
            budget_bytes_per_second: self
                .budget
                .map(Size::bytes)
                .filter(|rate| *rate > 0)
                .unwrap_or(usual.budget_bytes_per_second),
            container_bytes: self.container_size.map_or(usual.container_bytes, Size::bytes),
            checkpoint_after_bytes: self.checkpoint_after.map_or(usual.checkpoint_after_bytes, Size::bytes),
            placement: self.placement.unwrap_or(usual.placement),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::daemon::coordinator::Options;

    #[test]
    fn no_budget_at_all_is_not_taken() {
        let options: Options = toml::from_str("[settings]\nbudget = 0").unwrap();
        assert_eq!(options.settings.settings(), Settings::default());
    }

    #[test]
    fn flags_win_over_the_file_and_leave_the_rest_of_it() {
        let file = "[registry]\netcd = ['a:1']\n[settings]\nsplit_at = 1000001\nrebuild_after = '1s'";
        let flags = "[settings]\nrebuild_after = '1500ms'";
        let both: Options = overlay(&toml::from_str(file).unwrap(), &toml::from_str(flags).unwrap()).unwrap();
        let settings = both.settings.settings();
        assert_eq!(both.registry.etcd, ["a:1"]);
        assert_eq!((settings.split_at_bytes, settings.rebuild_after), (1_000_001, Duration::from_millis(1500)));
    }

    #[test]
    fn the_packaged_examples_name_real_options_and_true_defaults() {
        let uncommented = |example: &str| example.replace("\n# ", "\n## ").replace("\n#", "\n");
        let node = uncommented(include_str!("../../../../packaging/examples/node.toml"));
        let coordinator = uncommented(include_str!("../../../../packaging/examples/coordinator.toml"));
        toml::from_str::<crate::daemon::node::Options>(&node).unwrap();
        assert_eq!(toml::from_str::<Options>(&coordinator).unwrap().settings.settings(), Settings::default());
    }

    #[test]
    fn a_misspelt_option_is_refused() {
        assert!(toml::from_str::<Options>("form = 3").is_err());
        assert!(toml::from_str::<Options>("insecure = true\ncredential = 'here'").is_err());
        assert!(toml::from_str::<Options>("[settings]\nsplit = '1MiB'").is_err());
    }
}
