//! Each process has a network namespace, linked to ours. We route between them, and so decide what gets through.

use std::{fs, net::Ipv4Addr};

use anyhow::Result;

use super::sandbox::{command, shell};

/// Gives a process its namespace and its link, which both bear its name.
pub fn connect(name: &str, number: u8) -> Result<Ipv4Addr> {
    fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
    let (router, address) = (Ipv4Addr::new(10, 77, number, 1), Ipv4Addr::new(10, 77, number, 2));
    for line in [
        format!("ip netns add {name}"),
        format!("ip link add {name} up type veth peer name wire netns {name}"),
        format!("ip address add {router}/24 dev {name}"),
        format!("ip -n {name} address add {address}/24 dev wire"),
        format!("ip -n {name} link set wire up"),
        format!("ip -n {name} link set lo up"),
        format!("ip -n {name} route add default via {router}"),
    ] {
        shell(&line)?;
    }
    Ok(address)
}

/// Addresses as nftables writes a set of them.
pub fn set(addresses: impl IntoIterator<Item = Ipv4Addr>) -> String {
    format!("{{ {} }}", addresses.into_iter().map(|address| address.to_string()).collect::<Vec<_>>().join(", "))
}

/// Drops the packets that match any of `matches`, until [`unblock`]. Those of clients are seen too.
pub fn block(table: &str, matches: &[String]) -> Result<()> {
    let rules: String = matches.iter().map(|packets| format!("{packets} drop; ")).collect();
    let chain = |hook| format!("chain {hook}_ {{ type filter hook {hook} priority 0; {rules} }};");
    command("nft", [format!("table ip {table} {{ {} {} }}", chain("input"), chain("postrouting"))])
}

pub fn unblock(table: &str) -> Result<()> {
    shell(&format!("nft delete table ip {table}"))
}

/// Delays what is sent to a process. A kernel without netem gets a narrow link with a long queue instead.
pub fn delay(name: &str, milliseconds: u32) -> Result<()> {
    shell(&format!("tc qdisc add dev {name} root netem delay {milliseconds}ms {}ms", milliseconds / 2))
        .or_else(|_| shell(&format!("tc qdisc add dev {name} root tbf rate 2mbit burst 16k latency {milliseconds}ms")))
}

pub fn undelay(name: &str) -> Result<()> {
    shell(&format!("tc qdisc delete dev {name} root"))
}
