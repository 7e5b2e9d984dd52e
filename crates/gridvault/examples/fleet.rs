//! Fills a grid as a provider's fleet would, to time `domain list`, `overdue`, the page and retention on it.
//!
//!     fleet CLIENT.TOML CLIENTS TENANTS NIGHTS [STANDBY.TOML]
//!
//! Each client has a `write` token, so that no version is on probation, and backs up one small file each night. A few
//! never back up, and on the last night a few fail or shrink.
//!
//! With a standby, each client has a twin there. The program then prints a line, and runs one more night for each that it reads.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use anyhow::{Context, bail};
use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{AdminCommand, AdminReply, Gateway, Grant, Key, NewToken, Role, SiteCommand, Token, Twin};
use gridvault_client::{Client, Options, PutOptions};
use gridvault_grpc::{ClientConfig, OtherSite, Remote};
use gridvault_os::OsHost;

const CLIENTS_AT_ONCE: usize = 768;

fn connect(config: &ClientConfig) -> anyhow::Result<Client> {
    let pass = config.credentials()?;
    let connect = move |to: &str| Ok(Arc::new(Remote::new(to, &pass, Arc::default())?) as Arc<dyn Gateway>);
    Ok(Client::new(OsHost::current(), config.gateways.clone(), connect, Options::default())
        .with_twin_key(config.twin_key()))
}

async fn enrol(admin: &Client, number: u64, tenants: u64, role: Role) -> anyhow::Result<Token> {
    let (name, domain) = (format!("server-{number}"), Some(format!("tenant-{}", number % tenants)));
    let (request, prefix) = (rand::random(), format!("{name}/"));
    let new = NewToken { request, name, role, prefix, domain, longest_lock: None, room_bytes: None };
    let AdminReply::Token(token) = admin.execute(AdminCommand::CreateToken(new)).await? else { bail!("no token") };
    Ok(token)
}

async fn pair(admin: &Client, token: &Token, other: &Token, is_home: bool) -> anyhow::Result<()> {
    let (Grant { name, serial, .. }, (others, grid)) = (Token::stated_grant(&token.id)?, Token::decode(&other.id)?);
    let twin = Twin { grid: grid.context("the token names no grid")?, serial: others.serial, is_home };
    Ok(admin.execute(AdminCommand::Sites(SiteCommand::Pair { name, serial, twin })).await.map(drop)?)
}

async fn back_up(client: &Client, number: u64, nights: RangeInclusive<u64>) -> anyhow::Result<()> {
    let key: Key = format!("server-{number}/etc").parse()?;
    for night in nights.clone() {
        let lines = if number % 3001 == 11 && night < *nights.end() { 1000 } else { 10 };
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
    let standby = std::env::args().nth(5).map(|path| ClientConfig::read(path.as_ref())).transpose()?;
    let standby =
        standby.map(|config| anyhow::Ok((connect(&config)?, config.site().context("no token")?))).transpose()?;
    let run = async |number| {
        let (token, is_dead) = (enrol(&admin, number, tenants, Role::Write).await?, number % 2999 == 5);
        let Grant { name, serial, .. } = Token::stated_grant(&token.id)?;
        let every = Some(Duration::from_secs(if is_dead { 60 } else { 26 * 3600 }));
        admin.execute(AdminCommand::Expect { name, serial, every, was_set_ms: 0 }).await?;
        let mut config = ClientConfig { token: Some(token.clone()), ..config.clone() };
        if let Some((other, site)) = &standby {
            let twin = enrol(other, number, tenants, Role::Append).await?;
            futures::try_join!(pair(&admin, &token, &twin, false), pair(other, &twin, &token, true))?;
            config.standby = Some(OtherSite { token: twin, ..site.clone() });
        }
        back_up(&connect(&config)?, number, 1..=if is_dead { 0 } else { nights }).await?;
        anyhow::Ok((!is_dead).then_some((number, config)))
    };
    let living: Vec<_> = stream::iter(0..clients).map(run).buffer_unordered(CLIENTS_AT_ONCE).try_collect().await?;
    for night in (nights + 1..).take_while(|_| standby.is_some()) {
        println!("ready");
        if std::io::stdin().read_line(&mut String::new())? == 0 {
            break;
        }
        let run = async |(number, config): &(u64, _)| back_up(&connect(config)?, *number, night..=night).await;
        stream::iter(living.iter().flatten()).map(Ok).try_for_each_concurrent(CLIENTS_AT_ONCE, run).await?;
    }
    Ok(())
}
