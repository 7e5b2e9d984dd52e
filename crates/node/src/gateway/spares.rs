//! A version's [spare](Root::spare_key) may be all that restores it, so whoever may not delete the one may not delete the other.

use gridvault_api::{BlockApi, Deletion, Error, ListRequest, Result, Root, RootRequest, Shelf};

use super::Gateway;

impl Gateway {
    /// Why the request must be refused, if it would delete or replace such a spare.
    pub(super) async fn refusal_for_a_spare(&self, request: &RootRequest) -> Result<Option<Error>> {
        let Some((key, version)) = Root::spared_by(&request.key) else { return Ok(None) };
        let root = match self.look_up(key.clone(), Some(version)).await {
            Err(Error::NotFound(_)) => return Ok(None),
            found => found?,
        };
        let is_locked = root.is_locked(0) && root.is_locked(self.time(key.clone()).await?.earliest_ms);
        let Err(why) = self.grant.may_delete(&key).and(if is_locked { Err(root.refusal()) } else { Ok(()) }) else {
            return Ok(None);
        };
        // A token has one unfinished root under a key, so a lock pins no more than its version's size for each token.
        let would_go = |spare: &Root| {
            let is_replaced = request.retention().is_some() && spare.token == self.grant.serial;
            (is_replaced || request.deletion() == Some(Deletion::of(spare)))
                && (spare.domain, spare.bytes) == (root.domain, root.bytes)
        };
        let (prefix, shelf) = (request.key.to_string(), Shelf::Unfinished);
        let mut page = ListRequest { prefix, shelf, all_versions: true, for_one_key: true, ..ListRequest::default() };
        loop {
            let listing = self.list(page.clone()).await?;
            if listing.roots.iter().any(|it| it.key == request.key && would_go(it)) {
                self.lookout().note_refused_deletion(&request.key).await;
                return Ok(Some(Error::Denied(format!("version {version} of {key} has this spare, and {why}"))));
            }
            match listing.roots.last().filter(|last| listing.more && last.key == request.key) {
                Some(last) => page.resume_after(last),
                None => return Ok(None),
            }
        }
    }
}
