//! `gridvault domain rm`: revokes a domain's tokens, deletes its backups, and gives up its name. Each step can be repeated,
//! so a removal that was interrupted, or that locks have held up, is finished by running it again.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{AdminCommand, AdminReply, Deletion, Error, ListRequest, Root, Shelf, rfc3339};
use gridvault_block::Domain;
use gridvault_client::Client;

use crate::{
    commands::{
        admin_commands::execute_by_name,
        console::{count, named, note},
    },
    connect::GridArgs,
};

const REVOKED_AT_ONCE: usize = 8;
const DELETED_AT_ONCE: usize = 64;

pub async fn run(grid: &GridArgs, admin: &Client, name: &str, number: Domain, dry_run: bool) -> anyhow::Result<()> {
    ensure!(number != Domain::SHARED, "it holds the administrators' tokens; use `token revoke` and `rm`");
    let AdminReply::Tokens(mut tokens) = admin.execute(AdminCommand::ListTokens).await? else {
        bail!("the grid did not answer with its tokens");
    };
    tokens.retain(|token| token.grant.domain == number && !token.revoked);
    let within = grid.client_within(&grid.config()?, number, Arc::default())?;
    let revoked = count(tokens.len(), "token");
    if dry_run {
        // Any key's peers will do.
        let now_ms = within.grid_time(&name.parse()?).await?.earliest_ms;
        let add = async |(all, locked), root: Root| Ok((all + 1, locked + usize::from(root.is_locked(now_ms))));
        let (all, locked) = within
            .list("", true)
            .try_filter(|root| std::future::ready(!root.key.is_reserved()))
            .try_fold((0, 0), add)
            .await?;
        let versions = count(all - locked, "version");
        note(format_args!(
            "Would revoke {revoked}, delete {versions} and leave {locked} locked or held; nothing was changed"
        ));
        return Ok(());
    }
    let revocations = tokens.into_iter().map(|token| {
        execute_by_name(admin, AdminCommand::RevokeToken { name: token.grant.name, serial: Some(token.grant.serial) })
    });
    stream::iter(revocations).buffer_unordered(REVOKED_AT_ONCE).try_collect::<Vec<_>>().await?;

    let mut tally = Tally::default();
    for shelf in [Shelf::Unfinished, Shelf::Versions] {
        tally.delete_all(&within, &within, shelf, |root| !root.key.is_reserved() && root.spare_of().is_none()).await?;
    }
    note(format_args!("Revoked {revoked} and deleted {}", count(tally.deleted, "version")));
    if tally.kept > 0 {
        return Err(Error::Denied(tally.why_kept()).into());
    }
    // Spares and the records of S3's buckets go last, since locked versions need theirs. Only an unconfined administrator
    // may delete those records.
    for shelf in [Shelf::Unfinished, Shelf::Versions] {
        tally.delete_all(&within, admin, shelf, |_| true).await?;
    }
    execute_by_name(admin, AdminCommand::RemoveDomain { domain: name.into(), number }).await?;
    note(format_args!("Removed the domain {name}. Its bytes stay on the disks until `gridvault gc --erase`."));
    Ok(())
}

#[derive(Default)]
struct Tally {
    deleted: usize,
    kept: usize,
    held: usize,
    locked_until_ms: u64,
}

impl Tally {
    /// Deletes the `chosen` roots of the domain that `lister` acts in, a page at a time.
    async fn delete_all(
        &mut self,
        lister: &Client,
        deleter: &Client,
        shelf: Shelf,
        chosen: fn(&&Root) -> bool,
    ) -> anyhow::Result<()> {
        let mut request = ListRequest { all_versions: true, shelf, ..ListRequest::default() };
        loop {
            let page = lister.list_page(&request).await?;
            let deletions = page
                .roots
                .iter()
                .filter(chosen)
                .map(async |root| (root, deleter.delete(&root.key, Deletion::of(root)).await));
            let mut outcomes = stream::iter(deletions).buffer_unordered(DELETED_AT_ONCE);
            while let Some((root, outcome)) = outcomes.next().await {
                self.note(root, outcome).with_context(|| format!("cannot delete {}", named(root)))?;
            }
            match page.roots.last().filter(|_| page.more) {
                Some(last) => request.resume_after(last),
                None => return Ok(()),
            }
        }
    }

    fn note(&mut self, root: &Root, outcome: gridvault_client::Result<()>) -> gridvault_client::Result<()> {
        use gridvault_client::Error::{InDoubt, Refused};
        match outcome {
            Err(Refused(Error::Denied(_)) | InDoubt(Error::Denied(_))) if root.is_locked(0) => {
                self.kept += 1;
                self.held += usize::from(root.held_until_ms > root.locked_until_ms);
                self.locked_until_ms = self.locked_until_ms.max(root.locked_until_ms);
                Ok(())
            }
            outcome => outcome.map(|()| self.deleted += 1),
        }
    }

    fn why_kept(&self) -> String {
        let locks = (self.locked_until_ms > 0)
            .then(|| format!("the last lock ends at {}", rfc3339(self.locked_until_ms.saturating_add(999))));
        let holds = (self.held > 0).then(|| format!("`gridvault release` lifts the holds on {}", self.held));
        let causes = Vec::from_iter(locks.into_iter().chain(holds)).join(", and ");
        format!("{} cannot be deleted yet: {causes}. Then run this command again", count(self.kept, "version"))
    }
}
