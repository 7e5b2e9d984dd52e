//! What an operator types: sizes, durations, keys, endpoints, and a grid's settings as flags or as TOML. Settings that are
//! accepted are then used to form a grid.

use std::sync::{Arc, LazyLock};

use clap::{Args, Command, FromArgMatches};
use gridvault_api::Key;
use gridvault_protocol::{prefix::Prefix, report::NodeReport};

use super::map::{coordinate, moments};
use crate::{
    options::{SettingsOptions, overlay},
    units::{parse_duration, parse_size},
};

static NODES: LazyLock<Vec<NodeReport>> = LazyLock::new(|| {
    let (_, reports) = moments().pop().unwrap();
    reports.into_iter().map(|report| NodeReport { map: None, leading: Vec::new(), ..report }).collect()
});

pub fn run(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    _ = (parse_size(&text), parse_duration(&text), text.parse::<Key>(), text.parse::<Prefix>());
    _ = gridvault_grpc::ClientConfig::parse(&text).and_then(|config| config.credentials());
    _ = gridvault_api::Token::stated_grant(&text);
    assert!(text.parse().and_then(|token| gridvault_api::TokenKey([1; 32]).verify(&token)).is_err());
    _ = gridvault_grpc::Remote::new(&text, &Default::default(), Arc::default());

    let command = SettingsOptions::augment_args(Command::new("gridvault").no_binary_name(true));
    let flags = command.try_get_matches_from(text.lines()).and_then(|flags| SettingsOptions::from_arg_matches(&flags));
    let Some(options) = flags.ok().or_else(|| toml::from_str(&text).ok()) else { return };
    if let Ok(options) = overlay(&SettingsOptions::default(), &options)
        && options != SettingsOptions::default()
    {
        coordinate(None, NODES.clone(), options.settings());
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let sizes = ["split-at", "budget", "container-size", "checkpoint-after"].map(|name| (name, "'15.5EiB'"));
    let spans = ["rebuild-after", "epoch-every", "postpone-at-most", "scrub-every"]
        .map(|name| (name, "'18446744073709551615s 9ms'"));
    let both = |(name, value): (&str, &str)| {
        [format!("--{name}={}", value.trim_matches('\'')), format!("{} = {value}", name.replace('-', "_"))]
    };
    let settings = sizes.into_iter().chain(spans).chain([("slots-per-node", "4"), ("budget", "1")]).flat_map(both);
    let token = gridvault_api::TokenKey([0; 32]).sign(&gridvault_api::Grant::founder());
    let client = format!("gateways = ['a:1']\nauthority = ''\ntoken = '{}'", token.text().expose());
    settings
        .chain([client, token.id])
        .chain(["[::1]:7412", "0110", "1h 30m"].map(String::from))
        .map(String::into_bytes)
        .collect()
}
