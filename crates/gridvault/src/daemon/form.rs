//! `gridvault coordinator form`: has a running coordinator make a grid, and writes its first administrator's
//! configuration. That token names the grid, so no other grid can answer for it.

use std::{
    io,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use gridvault_api::{Error, Grant};
use gridvault_coordinator::{Form, Formed};
use gridvault_grpc::ClientConfig;
use gridvault_tls::write_secret;

use super::{
    coordinator::{LISTEN, Options},
    security::Security,
};
use crate::commands::console::{count, note, waiting};

/// Running this again is harmless. It never forms a second grid while `out` has the token of a first, nor replaces one.
pub async fn run(options: &Options, out: &Path, timeout: Duration) -> anyhow::Result<()> {
    let security = options.security.load()?;
    let authority = security.0.as_ref().map(|credentials| credentials.authority().to_owned());
    let before = match ClientConfig::read(out) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        read => Some(read.with_context(|| format!("cannot use {}; name another file with --out", out.display()))?),
    };
    let is_anothers = || format!("{} is for another grid; name another file with --out", out.display());
    ensure!(before.as_ref().is_none_or(|before| before.authority == authority), is_anothers());
    let token = before.as_ref().and_then(|before| before.token.clone());

    let Formed { map, is_new } = ask(options, &security, token.is_none(), timeout).await?;
    let nodes = count(map.nodes.len(), "node");
    note(if is_new { format!("Formed a grid of {nodes}.") } else { format!("The grid exists already, with {nodes}.") });
    if let Some(token) = token {
        ensure!(map.serves(token.stated_grid(), &Grant::founder()), is_anothers());
        return Ok(());
    }
    let token = security.token_key().map(|key| key.sign_for(map.grid.0, &Grant::founder()));
    let fresh = || ClientConfig {
        gateways: map.some_gateways(0),
        discover: true,
        token: None,
        authority,
        limit: None,
        threads: None,
        secret: None,
        standby: None,
        is_at_standby: false,
    };
    write_secret(out, ClientConfig { token, ..before.unwrap_or_else(fresh) }.text()?)
        .with_context(|| format!("cannot write {}; run this again with another --out", out.display()))?;
    note(format_args!("Its first administrator's configuration is in {}. Keep it off the nodes.", out.display()));
    Ok(())
}

/// Waits until the coordinator that `options` describe has a grid.
pub async fn ask(
    options: &Options,
    security: &Security,
    may_create: bool,
    timeout: Duration,
) -> anyhow::Result<Formed> {
    let (network, coordinator) = (security.network()?, options.listen.as_deref().unwrap_or(LISTEN));
    let request = Form { nodes: options.form_at.map(u32::try_from).transpose()?, may_create };
    let (began, mut why) = (Instant::now(), format!("the coordinator at {coordinator} does not answer"));
    let formed = gridvault_coordinator::form(&*network, coordinator, request, |fault| {
        why = format!("the coordinator at {coordinator}: {fault}");
        waiting(&why, began.elapsed());
    });
    let formed = tokio::time::timeout(timeout, formed).await;
    formed.unwrap_or(Err(Error::Unavailable(why))).context("no grid was formed")
}
