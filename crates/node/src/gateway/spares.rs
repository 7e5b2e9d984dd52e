//! A version's [spare](Root::spare_key) may be all that restores it, so whoever may not delete the one may not delete the other.

use gridvault_api::{BlockApi, Deletion, Error, Result, Root, RootRequest};

use super::Gateway;

impl Gateway {
    pub(super) async fn check_spare(&self, request: &RootRequest) -> Result<()> {
        let frees = matches!(request.deletion(), Some(Deletion::Unfinished(_)));
        let Some((key, version)) = Root::spared_by(&request.key).filter(|_| frees) else { return Ok(()) };
        let root = match self.look_up(key.clone(), Some(version)).await {
            Err(Error::NotFound(_)) => return Ok(()),
            found => found?,
        };
        let is_locked = root.is_locked(0) && root.is_locked(self.time(key.clone()).await?.earliest_ms);
        let Err(why) = self.grant.may_delete(&key).and(if is_locked { Err(root.refusal()) } else { Ok(()) }) else {
            return Ok(());
        };
        self.lookout().note_refused_deletion(&request.key).await;
        Err(Error::Denied(format!("version {version} of {key} restores from this spare, and {why}")))
    }
}
