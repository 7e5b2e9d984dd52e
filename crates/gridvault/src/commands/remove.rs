//! `gridvault rm`: deletes one version of a key, or all versions so far.

use anyhow::Context;
use futures::TryStreamExt;
use gridvault_api::{Deletion, Error, Key, Root};
use gridvault_client::{Client, Error::Refused};
use gridvault_grpc::ClientConfig;

use super::{
    console::{note, shown, size},
    target::{DomainArg, Scope, VersionArg},
};
use crate::connect::GridArgs;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    #[command(flatten)]
    version: VersionArg,
    /// Delete no version, but free what interrupted backups or copies of the key have left
    // Off by default: without those blocks, the next try starts from nothing. Set it to make room (journal 1261).
    #[arg(long, conflicts_with_all = ["version", "at"])]
    unfinished: bool,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let (scope, key) = (args.domain.connect(grid).await?, shown(&args.key));
    if args.unfinished {
        return free_unfinished(&scope, &args.key).await.with_context(|| format!("cannot free {key}"));
    }
    let allowed = check_permission(&scope.client, &scope.config, &args.key).await;
    allowed.with_context(|| format!("cannot remove {key}"))?;
    let version = args.version.resolve(&scope, &args.key, false).await?;
    let remove = async {
        let Root { version: found, .. } = scope.look_up_even_a_marker(&args.key, version).await?;
        let delete = if version.is_some() { Deletion::Only(found) } else { Deletion::Through(found) };
        match scope.client.delete(&args.key, delete).await {
            Err(Refused(denied @ Error::Denied(_))) if version.is_none() => {
                Err(Refused(last_lock(&scope.client, &args.key, &denied).await.unwrap_or(denied)))
            }
            outcome => outcome.map(|()| delete),
        }
    };
    match remove.await.with_context(|| format!("cannot remove {key}"))? {
        Deletion::Only(version) | Deletion::Unfinished(version) => {
            note(format_args!("Deleted {key} version {version}"))
        }
        Deletion::Through(version) => note(format_args!("Deleted {key} up to version {version}")),
    }
    Ok(())
}

/// The grid names the oldest version that is locked. It is the lock that ends last which says when to try again.
async fn last_lock(client: &Client, key: &Key, denied: &Error) -> Option<Error> {
    let mut locked = client.versions(key, false).await.ok()?;
    locked.retain(|root| root.locked_until_ms >= root.held_until_ms);
    locked.iter().find(|root| root.refusal() == *denied)?;
    locked.iter().max_by_key(|root| root.locked_until_ms).map(Root::refusal)
}

/// Fails unless the token may delete the key, whether or not there is such a key.
pub async fn check_permission(client: &Client, config: &ClientConfig, key: &Key) -> Result<(), Error> {
    let allowed = config.grant().map_or(Ok(()), |grant| grant.may_delete(key));
    if allowed.is_err() {
        client.report_refused_deletion(key).await;
    }
    allowed
}

async fn free_unfinished(scope: &Scope, key: &Key) -> anyhow::Result<()> {
    let mut roots: Vec<Root> = scope.client.list_unfinished(key.as_str()).try_collect().await?;
    roots.retain(|root| root.key == *key);
    anyhow::ensure!(!roots.is_empty(), Error::NotFound("it has nothing unfinished".into()));
    anyhow::ensure!(
        roots.iter().all(|it| it.domain == roots[0].domain),
        "several domains have it; --domain chooses one"
    );
    // The token's own comes first, since it may be the only one that the token can free.
    let own = scope.config.grant().map(|grant| grant.serial);
    roots.sort_by_key(|root| Some(root.token) != own);
    for root in roots {
        scope.client.delete(key, Deletion::of(&root)).await?;
        note(format_args!("Freed the unfinished {} of {}", size(root.bytes), shown(key)));
    }
    Ok(())
}
