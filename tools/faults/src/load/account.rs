//! The gateways, as the bearer of one token reaches them.

use std::sync::Arc;

use gridvault_api::{Grant, Token};
use gridvault_block::{Domain, Salt};
use gridvault_grpc::{ClientConfig, ClientCredentials, Remote};

use super::tap::Tap;
use crate::record::Recorder;

#[derive(Clone)]
pub struct Account {
    pub gateways: Arc<[(String, Arc<Remote>)]>,
    /// That of the blocks which it writes and reads.
    pub salt: Salt,
    pub token: Option<Token>,
    /// What its token says that it may do.
    pub grant: Arc<Grant>,
}

impl Account {
    pub fn new(config: &ClientConfig, salt: Salt) -> anyhow::Result<Self> {
        Self::with_pass(config, config.credentials()?, salt)
    }

    /// An administrator who acts in one domain alone, as with `--domain`.
    pub fn within(config: &ClientConfig, domain: Domain, salt: Salt) -> anyhow::Result<Self> {
        let admin = Self::with_pass(config, config.credentials()?.within(domain), salt)?;
        Ok(Self { grant: Grant { domain, ..Grant::clone(&admin.grant) }.into(), ..admin })
    }

    fn with_pass(config: &ClientConfig, pass: ClientCredentials, salt: Salt) -> anyhow::Result<Self> {
        let mut gateways = Vec::new();
        for endpoint in &config.gateways {
            gateways.push((endpoint.clone(), Arc::new(Remote::new(endpoint, &pass, Arc::default())?)));
        }
        let grant = config.token.as_ref().map_or(Ok(Grant::founder()), |token| Token::stated_grant(&token.id))?;
        Ok(Self { gateways: gateways.into(), salt, token: config.token.clone(), grant: grant.into() })
    }

    pub fn tap(&self, recorder: &Arc<Recorder>, client: &str, index: usize) -> Tap {
        let (endpoint, remote) = self.gateways[index % self.gateways.len()].clone();
        let grant = self.grant.clone();
        Tap { remote, endpoint, recorder: recorder.clone(), client: client.into(), salt: self.salt, grant }
    }
}
