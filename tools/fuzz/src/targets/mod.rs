mod block;
mod cache;
mod catalog;
mod catalog_index;
mod chain;
mod clients;
mod config;
mod disk;
mod exclusions;
mod framing;
mod grpc;
mod http2;
mod map;
mod monitor;
mod node;
mod packed;
mod registry;
mod s3;
mod secret;
mod tls;
mod tree;
mod typed;
mod wires;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    pub seeds: fn() -> Vec<Vec<u8>>,
}

impl Target {
    pub fn has_varints(&self) -> bool {
        !["http2", "clients", "tree", "wires", "tls", "config", "monitor", "exclusions", "secret", "cache", "typed"]
            .contains(&self.name)
    }
}

macro_rules! targets {
    ($($name:ident),*) => {
        [$(Target { name: stringify!($name), run: $name::run, seeds: $name::seeds }),*]
    };
}

pub static TARGETS: &[Target] = &targets![
    grpc,
    http2,
    s3,
    monitor,
    clients,
    block,
    packed,
    secret,
    tree,
    catalog,
    catalog_index,
    exclusions,
    tls,
    framing,
    node,
    wires,
    disk,
    chain,
    map,
    registry,
    config,
    typed,
    cache
];
