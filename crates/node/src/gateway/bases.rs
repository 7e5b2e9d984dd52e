//! Finding bases: the earlier backups that a new one can build on.

use std::sync::Arc;

use gridvault_api::{Grant, Key, Result, Root};
use gridvault_wire::leader::LookUp;

use super::router::Router;

pub async fn find(router: &Router, grant: &Grant, key: &Key) -> Result<Vec<Root>> {
    // An administrator sees every domain, but can build only on blocks of the one that it writes to.
    let by = Arc::new(grant.clone().within(grant.domain)?);
    let look_up = |leader| LookUp { leader, by: by.clone(), key: key.clone(), version: None };
    Ok(router.retries().run(|| router.ask_leader_of(key.address(), look_up)).await?.into_iter().collect())
}
