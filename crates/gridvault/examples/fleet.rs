//! Fills a grid as a provider's fleet would, to time `domain list`, `overdue`, the page and retention on it.
//!
//!     fleet CLIENT.TOML CLIENTS TENANTS NIGHTS
//!
//! Each client has a `write` token, so that no version is on probation, and backs up one small file each night. A few
//! never back up, and on the last night a few fail or shrink.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, bail};
use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{AdminCommand, AdminReply, Gateway, Key, NewToken, Role, Token};
use gridvault_client::{Client, Options, PutOptions};
use gridvault_grpc::{ClientConfig, Remote};
use gridvault_os::OsHost;

const CLIENTS_AT_ONCE: usize = 768;

fn connect(config: &ClientConfig) -> anyhow::Result<Client> {
    let pass = config.credentials()?;
    let connect = move |to: &str| Ok(Arc::new(Remote::new(to, &pass, Arc::default())?) as Arc<dyn Gateway>);
    Ok(Client::new(OsHost::current(), config.gateways.clone(), connect, Options::default()))
}

async fn enrol(admin: &Client, number: u64, tenants: u64, every: Duration) -> anyhow::Result<Token> {
    let (name, domain) = (format!("server-{number}"), Some(format!("tenant-{}", number % tenants)));
    let (request, prefix) = (rand::random(), format!("{name}/"));
    let new = NewToken {
        request,
        name: name.clone(),
        role: Role::Write,
        prefix,
        domain,
        longest_lock: None,
        room_bytes: None,
    };
    let AdminReply::Token(token) = admin.execute(AdminCommand::CreateToken(new)).await? else { bail!("no token") };
    let serial = Token::stated_grant(&token.id)?.serial;
    admin.execute(AdminCommand::Expect { name, serial, every: Some(every), was_set_ms: 0 }).await?;
    Ok(token)
}

async fn back_up(client: &Client, number: u64, nights: u64) -> anyhow::Result<()> {
    let key: Key = format!("server-{number}/etc").parse()?;
    for night in 1..=nights {
        let lines = if number % 3001 == 11 && night < nights { 1000 } else { 10 };
        let content = stream::iter([Ok(format!("night {night} of {number}\n").repeat(lines).into())]);
        client.put(&key, content, PutOptions::default()).await?;
    }
    if number % 1999 == 7 {
        _ = client.reporting(&key.clone().into(), async { Err::<(), _>("pg_dump failed (exit status: 1)") }).await;
    }
    Ok(())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let argument = |place| std::env::args().nth(place).context("usage: fleet CLIENT.TOML CLIENTS TENANTS NIGHTS");
    let config = ClientConfig::read(argument(1)?.as_ref())?;
    let (clients, tenants, nights): (u64, _, _) = (argument(2)?.parse()?, argument(3)?.parse()?, argument(4)?.parse()?);
    let admin = connect(&config)?;
    let run = async |number| {
        let is_dead = number % 2999 == 5;
        let token = enrol(&admin, number, tenants, Duration::from_secs(if is_dead { 60 } else { 26 * 3600 })).await?;
        let client = connect(&ClientConfig { token: Some(token), ..config.clone() })?;
        back_up(&client, number, if is_dead { 0 } else { nights }).await
    };
    stream::iter(0..clients).map(run).buffer_unordered(CLIENTS_AT_ONCE).try_collect().await
}
