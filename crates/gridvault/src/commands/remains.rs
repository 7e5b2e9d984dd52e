//! Names the live versions in which deleted bytes may live on, so that `gc --erase` cannot remove them.
//!
//! A version keeps the bases of its deltas, and a directory's also the dead bytes of the leaves that it has taken over. Both
//! come from earlier versions of its series. While one of those shows the bytes, they have not been deleted.

use std::{collections::BTreeMap, future::ready, pin::pin};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{Kind, Root};
use gridvault_client::{
    Client,
    Error::{Broken, NotAStream},
    Shown,
};
use gridvault_directory::{Browser, Error};

use super::{
    console::{count, named, print},
    target::Scope,
};

const SERIES_AT_ONCE: usize = 4;

/// The versions that might keep deleted bytes, going by their facts. List them before an erasure: one that is deleted during
/// it may leave those bytes on the disks.
pub async fn suspects(client: &Client) -> anyhow::Result<Vec<Root>> {
    Ok(client.list("", true).try_filter(|root| ready(is_suspect(root))).try_collect().await?)
}

fn is_suspect(root: &Root) -> bool {
    root.facts.has_deltas || may_have_dead_bytes(root)
}

fn may_have_dead_bytes(root: &Root) -> bool {
    root.facts.kind == Kind::Directory && !root.facts.has_no_dead_bytes
}

/// Prints each version that may keep deleted bytes, and returns what to do about them if there are any.
pub async fn name_keepers(scope: &Scope, earlier_suspects: Vec<Root>) -> anyhow::Result<Option<String>> {
    let mut gone =
        BTreeMap::from_iter(earlier_suspects.into_iter().map(|root| ((root.key.clone(), root.version), root)));
    let mut all_series = BTreeMap::<_, Vec<_>>::new();
    for root in scope.client.list_all("", true).await? {
        gone.remove(&(root.key.clone(), root.version));
        all_series.entry((root.domain, root.series.clone())).or_default().push(root);
    }
    let gone = Vec::from_iter(gone.into_values().map(|root| (root, "it was deleted too late for this erasure")));
    let judged = stream::iter(all_series.into_values()).map(|versions| keepers(&scope.client, versions));
    let mut judged = pin!(judged.buffered(SERIES_AT_ONCE).chain(stream::iter([Ok(gone)])));
    let (mut domains, mut found) = (scope.domain_names(), 0);
    while let Some(keepers) = judged.try_next().await? {
        for (root, why) in keepers {
            print(format_args!("{}: {why}{}", named(&root), domains.suffix(root.domain).await?))?;
            found += 1;
        }
    }
    Ok((found > 0).then(|| {
        format!(
            "bytes of deleted versions may live on in {} of the same domains, named above. To be rid of them, back their \
             sources up with --read-all, remove the versions that are named, and erase again",
            count(found, "version")
        )
    }))
}

/// Those among the `versions` of one series, each with the reason.
async fn keepers(client: &Client, mut versions: Vec<Root>) -> anyhow::Result<Vec<(Root, &'static str)>> {
    versions.sort_by_key(|root| (root.time_ms, root.order()));
    versions.truncate(versions.iter().rposition(is_suspect).map_or(0, |last| last + 1));
    let (mut shown, mut keepers) = (Shown::default(), Vec::new());
    for root in versions {
        let why = match shows_all_that_it_keeps(client, &root, &mut shown).await {
            Ok(true) => continue,
            Ok(false) => match (root.facts.has_deltas, may_have_dead_bytes(&root)) {
                (_, true) if root.facts.seal.is_some() => "it is sealed, and may hold changed or deleted files",
                (true, true) => "it may hold overwritten bytes, or changed or deleted files",
                (false, _) => "its blocks hold the remains of changed or deleted files",
                (_, false) => "the bases of its deltas may hold overwritten bytes",
            },
            Err(Error::Malformed(_) | Error::NotADirectory | Error::Grid(Broken(_) | NotAStream)) => {
                "it cannot be looked into, and may hold deleted bytes"
            }
            Err(error) => return Err(error).with_context(|| format!("cannot read {}", named(&root))),
        };
        keepers.extend(is_suspect(&root).then_some((root, why)));
    }
    Ok(keepers)
}

async fn shows_all_that_it_keeps(client: &Client, root: &Root, shown: &mut Shown) -> Result<bool, Error> {
    let dead = match may_have_dead_bytes(root) {
        false => Vec::new(),
        // Its catalog is sealed too, so any of its leaves may have some.
        true if root.facts.seal.is_some() => Vec::from_iter(Some(0..root.bytes)),
        true => Browser::open(client, root).await?.dead_ranges().await?,
    };
    Ok(shown.add(client, root, &dead).await?)
}
