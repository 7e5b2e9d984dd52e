//! Writing and looking up roots, at the leader of the supernode that a key hashes to.

use gridvault_api::{Error, Key, MAX_METADATA_BYTES, Result, Root, RootRequest, Version};
use gridvault_wire::leader::{LookUp, WriteRoot};

use super::{Gateway, retries::Retries};

/// Whether its parts go together, and are within their limits.
pub fn check_form(request: &RootRequest) -> Result<()> {
    let invalid = |why: &str| Err(Error::Invalid(why.into()));
    let RootRequest { retain, delete, lock, amend, .. } = request;
    let changes_versions = retain.is_some() || delete.is_some();
    if amend.is_some() && (changes_versions || lock.is_some()) {
        return invalid("an amendment comes alone");
    }
    if amend.is_none() && !changes_versions && lock.is_none() {
        return invalid("a root request must retain, delete or lock");
    }
    if lock.is_some_and(|lock| if lock.version.is_some() { changes_versions } else { retain.is_none() }) {
        return invalid("a lock goes with a retention, or names a version and comes alone");
    }
    if request.held_until_ms > 0 && retain.is_none() {
        return invalid("a hold goes with a retention, or is set by an amendment");
    }
    let amended = amend.iter().flat_map(|amendment| [&amendment.was, &amendment.annotation]);
    if amended.chain(retain.as_ref().map(|it| &it.metadata)).any(|it| it.len() > MAX_METADATA_BYTES) {
        return invalid(&format!("a root's metadata or annotation is over the limit of {MAX_METADATA_BYTES} bytes"));
    }
    Ok(())
}

impl Gateway {
    pub(super) async fn deliver_root(&self, request: &RootRequest) -> Result<Option<Root>> {
        let write = |leader| WriteRoot { leader, by: self.grant.clone(), request: request.clone() };
        let (mut retries, mut in_doubt) = (Retries::new(self), false);
        loop {
            match self.ask_leader_of(request.key.address(), write).await {
                // The attempt before may have landed, and been forgotten since. The caller must not think otherwise.
                Err(Error::Expired | Error::Denied(_)) if in_doubt => {
                    return Err(Error::Unavailable("a leader did not answer".into()));
                }
                Err(error) => retries.pause(error).await?,
                made => return made,
            }
            in_doubt = true;
        }
    }

    pub(super) async fn find_root(&self, key: &Key, version: Option<Version>) -> Result<Root> {
        let look_up = |leader| LookUp { leader, by: self.grant.clone(), key: key.clone(), version };
        let root = Retries::new(self).run(|| self.ask_leader_of(key.address(), look_up)).await?;
        root.ok_or_else(|| match version {
            Some(version) => Error::NotFound(format!("there is no version {version} of {key}")),
            None => Error::NotFound(format!("there is no backup named {key}")),
        })
    }
}
