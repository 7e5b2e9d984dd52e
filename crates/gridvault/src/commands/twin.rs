//! `token create --standby`: makes a token's twin in a second grid.

use std::{path::Path, sync::Arc};

use anyhow::{Context, bail, ensure};
use gridvault_api::{AdminCommand, AdminReply, DEFAULT_DOMAIN, NewToken, Role, SiteCommand, Token, Twin};
use gridvault_client::Client;
use gridvault_grpc::{ClientConfig, OtherSite};

use super::sync::domain_for_copies;
use crate::connect::GridArgs;

/// The second grid, as its administrator.
pub struct Standby {
    config: ClientConfig,
    client: Client,
}

impl Standby {
    /// Fails for what can be known before any token is made.
    pub async fn reach(grid: &GridArgs, path: &Path, home: &ClientConfig, new: &NewToken) -> anyhow::Result<Self> {
        Twin::check(new.role)?;
        let mut config = ClientConfig::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let (grant, _) = config.grant().zip(home.grant()).context("a standby needs two grids that have tokens")?;
        grant.require(Role::Admin, "make a token at the standby")?;
        let client = grid.client_with(&config, Arc::default())?;
        config.gateways = client.discover_gateways().await.context("at the standby")?;
        let there = client.grid_info().await.context("at the standby")?.grid;
        ensure!(home.token.as_ref().and_then(Token::stated_grid) != Some(there), "the standby is this very grid");
        Ok(Self { config, client })
    }

    /// Makes the twin of `token`, which has been made by `new`. If that fails, both are revoked.
    pub async fn pair(
        &self,
        grid: &GridArgs,
        (home, config): (&Client, &ClientConfig),
        token: &Token,
        new: NewToken,
    ) -> anyhow::Result<OtherSite> {
        let (name, mut made) = (new.name.clone(), vec![(home, Token::stated_grant(&token.id)?.serial)]);
        let pairing = async {
            let own = new.domain.as_deref().unwrap_or(DEFAULT_DOMAIN);
            let domain = domain_for_copies(grid, [config.clone(), self.config.clone()], own).await?;
            let domain = Some(domain).filter(|domain| domain != DEFAULT_DOMAIN);
            let new = NewToken { request: rand::random(), role: new.role.min(Role::Append), domain, ..new };
            let AdminReply::Token(twin) = self.client.execute(AdminCommand::CreateToken(new)).await? else {
                bail!("the grid did not answer with a token");
            };
            made.push((&self.client, Token::stated_grant(&twin.id)?.serial));
            for (place, is_home) in [(1, true), (0, false)] {
                let ((client, serial), (other, others)) = (made[place], made[1 - place]);
                let twin = Twin { grid: other.grid_info().await?.grid, serial: others, is_home };
                client.execute(AdminCommand::Sites(SiteCommand::Pair { name: name.clone(), serial, twin })).await?;
            }
            Ok(OtherSite { token: twin, ..self.config.site().context("the standby has no certificate")? })
        };
        let error = match pairing.await {
            Ok(site) => return Ok(site),
            Err(error) => error,
        };
        let mut are_revoked = true;
        for (client, serial) in made {
            are_revoked &=
                client.execute(AdminCommand::RevokeToken { name: name.clone(), serial: Some(serial) }).await.is_ok();
        }
        let left = if are_revoked { "so it is revoked here too" } else { "so revoke it at both sites" };
        Err(error.context(format!("cannot create {name} at the standby, {left}")))
    }
}
