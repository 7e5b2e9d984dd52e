//! Where an archive's files lie, and how they are read at one grid.

use std::{fmt, str::FromStr};

use anyhow::{Context, ensure};
use gridvault_api::{Key, Root};
use gridvault_client::Client;

use super::formats::{HEADER_BYTES, MAX_FILE_BYTES, Segment, System};
use crate::commands::console::{named, shown};

#[derive(Clone)]
pub struct Prefix(String);

impl FromStr for Prefix {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.strip_suffix('/').unwrap_or(text);
        if text.is_empty() { Err("expected a prefix such as db1/wal") } else { Ok(Self(text.into())) }
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl Prefix {
    pub fn key(&self, name: &str) -> anyhow::Result<Key> {
        if name.ends_with(".history") { self.lasting_key(name) } else { Ok(format!("{self}/{name}").parse()?) }
    }

    /// For what is written once and needed for good. It lies outside the prefix that expires.
    pub fn lasting_key(&self, name: &str) -> anyhow::Result<Key> {
        Ok(format!("{self}-history/{name}").parse()?)
    }

    /// It exists once this system owns the archive.
    pub fn key_of_owner(&self, system: System) -> anyhow::Result<Key> {
        self.lasting_key(&format!("system-{system}"))
    }

    pub async fn list(&self, client: &Client, all_versions: bool) -> anyhow::Result<Vec<(String, Root)>> {
        list(client, &format!("{self}/"), all_versions).await
    }

    /// With all versions, since a history is stored again under each new secret, and its first date counts.
    pub async fn list_lasting(&self, client: &Client) -> anyhow::Result<Vec<(String, Root)>> {
        list(client, &format!("{self}-history/"), true).await
    }
}

/// See [`Prefix::key_of_owner`].
pub fn owner_named_by(name: &str) -> Option<System> {
    name.strip_prefix("system-")?.parse().ok().map(System)
}

/// Each version with its file's name.
async fn list(client: &Client, folder: &str, all_versions: bool) -> anyhow::Result<Vec<(String, Root)>> {
    let roots = client.list_all(folder, all_versions).await.with_context(|| format!("cannot list {folder}"))?;
    let is_of_one_domain = roots.iter().all(|root| root.domain == roots[0].domain);
    ensure!(is_of_one_domain, "several domains have keys under {folder}; --domain chooses one");
    Ok(roots.into_iter().filter_map(|root| Some((root.key.as_str().strip_prefix(folder)?.to_owned(), root))).collect())
}

/// The versions of a file, the first to be stored first. A sound archive has one, or one from each site.
pub async fn versions(client: &Client, key: &Key) -> anyhow::Result<Vec<Root>> {
    let mut versions = client.versions(key, false).await.with_context(|| format!("cannot look up {}", shown(key)))?;
    versions.sort_by_key(Root::order);
    Ok(versions)
}

/// At most the first `bytes` of a version.
pub async fn start_of(client: &Client, root: &Root, bytes: u64) -> anyhow::Result<Vec<u8>> {
    let reading = async {
        client.unseal(root)?;
        client.get(root, 0..bytes.min(root.bytes)).read_to_end().await
    };
    reading.await.with_context(|| format!("cannot read {}", named(root)))
}

pub async fn content(client: &Client, root: &Root) -> anyhow::Result<Vec<u8>> {
    ensure!(root.bytes <= MAX_FILE_BYTES && !root.is_incomplete(), "{} is no whole file of a log", named(root));
    start_of(client, root, root.bytes).await
}

/// The first of the versions whose content is not `expected`.
pub async fn other_than<'a>(client: &Client, roots: &'a [Root], expected: &[u8]) -> anyhow::Result<Option<&'a Root>> {
    for root in roots {
        if root.bytes != expected.len() as u64 || content(client, root).await? != expected {
            return Ok(Some(root));
        }
    }
    Ok(None)
}

/// The segment that was stored last.
pub fn last_segment(files: &[(String, Root)]) -> Option<&Root> {
    files.iter().filter(|(name, _)| Segment::parse(name).is_some()).map(|(_, root)| root).max_by_key(|it| it.time_ms)
}

pub async fn system_of(client: &Client, segment: &Root) -> anyhow::Result<Option<System>> {
    Ok(System::of_segment(&start_of(client, segment, HEADER_BYTES).await?, segment.bytes))
}
