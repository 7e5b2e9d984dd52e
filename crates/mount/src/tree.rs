//! What the mount shows: a folder for each part of a key, the key's versions in it, and the entries of those.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::{OsStr, OsString},
    hash::{Hash, Hasher},
    num::NonZero,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use gridvault_api::{Key, Root, Version};
use gridvault_block::Address;
use gridvault_client::{Client, walk};
use gridvault_directory::{Browser, Entry, Error, File, Kind, Problem, Result, Time, is_directory};
use lru::LruCache;
use parking_lot::Mutex;
use rustix::process::{getegid, geteuid};
use tokio::sync::OnceCell;

use crate::names::{self, Name};

const OPEN_CATALOGS: NonZero<usize> = NonZero::new(4).unwrap();
/// A longer name would make the kernel refuse its whole listing.
pub const MAX_NAME_BYTES: usize = 1024;
/// Stands in a listing for whatever a folder lacks under names that the backup never learnt.
const UNKNOWN_NAMES: &str = "gridvault-incomplete";

#[derive(Clone)]
pub struct Node {
    pub place: Place,
    pub entry: Entry,
}

#[derive(Clone)]
pub enum Place {
    /// The start of the keys in it, with its last slash. The top's is empty.
    Folder(String),
    /// A path in a version, which is empty for the version itself.
    Within(Arc<Shown>, PathBuf),
}

/// A version under one of its two names. The kernel allows a directory only one, so each has nodes of its own.
pub struct Shown {
    pub root: Root,
    as_latest: bool,
}

impl Node {
    /// The version that this node is, if that is a stream or a disk.
    pub fn as_stream(&self) -> Option<&Root> {
        match &self.place {
            Place::Within(shown, _) if !is_directory(&shown.root) => Some(&shown.root),
            _ => None,
        }
    }

    /// The folder above, with no more of its entry than its type. `None` if that is the top, or this is.
    pub fn parent(&self) -> Option<Self> {
        match &self.place {
            Place::Within(shown, path) => Some(match path.parent() {
                Some(above) => Self { place: Place::Within(shown.clone(), above.into()), entry: Entry::default() },
                None => folder(format!("{}/", shown.root.key)),
            }),
            Place::Folder(prefix) => Some(folder(format!("{}/", prefix.strip_suffix('/')?.rsplit_once('/')?.0))),
        }
    }
}

impl Hash for Shown {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Root { key, version, address, .. } = &self.root;
        (key, version, address, self.as_latest).hash(hasher);
    }
}

/// Two nodes hash alike if they are one file, as its hard links are.
impl Hash for Node {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        match &self.place {
            Place::Folder(prefix) => (false, prefix).hash(hasher),
            Place::Within(shown, path) => (true, shown, self.entry.link_identity().ok_or(path)).hash(hasher),
        }
    }
}

pub struct Tree {
    pub client: Client,
    prefix: String,
    catalogs: Mutex<LruCache<Address, Arc<OnceCell<Arc<Catalog>>>>>,
}

/// A version of a directory.
struct Catalog {
    browser: Browser,
    /// What its backup could not read, by path.
    unread: BTreeMap<PathBuf, Problem>,
}

impl Catalog {
    /// Those that are at `path` or under it.
    fn unread_within<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = (&'a PathBuf, &'a Problem)> {
        self.unread.range(path.to_owned()..).take_while(move |(lost, _)| lost.starts_with(path))
    }

    /// For a path without an entry, or an empty folder. What a backup could not read must not pass for absent.
    fn refuse_if_unread(&self, path: &Path) -> Result<()> {
        let above = path.ancestors().find_map(|above| self.unread.get(above));
        let lost = above.or_else(|| Some(self.unread_within(path).next()?.1));
        lost.map_or(Ok(()), |lost| Err(Error::Missing(lost.clone())))
    }

    /// The entries in the folder at `path`. What could not be read is among them, as a file, so that a copy of the folder fails
    /// at its lookup.
    async fn children(&self, path: &Path) -> Result<Vec<Entry>> {
        let mut entries = self.browser.children(path).await?;
        if entries.is_empty() && path.ancestors().any(|above| self.unread.contains_key(above)) {
            self.refuse_if_unread(path)?;
        }
        let name_of =
            |lost: &Path| lost.iter().nth(path.iter().count()).unwrap_or(UNKNOWN_NAMES.as_ref()).as_bytes().into();
        let mut unread = BTreeSet::<Box<[u8]>>::from_iter(self.unread_within(path).map(|(lost, _)| name_of(lost)));
        entries.iter().for_each(|entry| _ = unread.remove(&entry.name));
        entries.extend(unread.into_iter().map(|name| Entry {
            name,
            kind: Kind::File(File::default()),
            ..Entry::default()
        }));
        Ok(entries)
    }
}

impl Tree {
    pub fn new(client: Client, prefix: String) -> Self {
        Self { client, prefix, catalogs: LruCache::new(OPEN_CATALOGS).into() }
    }

    pub fn top() -> Node {
        folder(String::new())
    }

    pub async fn child(&self, parent: &Node, name: &OsStr) -> Result<Option<Node>> {
        match (&parent.place, name.to_str().and_then(Name::parse)) {
            (Place::Within(shown, path), _) => self.within(shown.clone(), path.join(name)).await,
            (Place::Folder(_), None) => Ok(None),
            (Place::Folder(prefix), Some(Name::Version(version))) => {
                let Some(root) = self.look_up(prefix, version).await? else { return Ok(None) };
                if version.is_none() {
                    self.client.confirm_as_newest(&root, false).await?;
                }
                if is_marker(&root) {
                    return Ok(None);
                }
                self.within(Shown { root, as_latest: version.is_none() }.into(), PathBuf::new()).await
            }
            (Place::Folder(prefix), Some(Name::Part(part))) => {
                let prefix = format!("{prefix}{part}/");
                let is_a_key = match self.look_up(&prefix, None).await {
                    Err(error) if is_of_several_domains(&error) => true,
                    found => found?.is_some(),
                };
                let exists = is_a_key || !self.parts(&prefix, 1).await?.is_empty();
                Ok(exists.then(|| folder(prefix)))
            }
        }
    }

    /// The entry of a version that is a directory has only its type.
    pub async fn children(&self, parent: &Node) -> Result<Vec<(OsString, Node)>> {
        let mut children = match &parent.place {
            Place::Within(shown, path) => {
                let child = |entry: Entry| {
                    let place = Place::Within(shown.clone(), path.join(entry.os_name()));
                    (entry.os_name().into(), Node { place, entry })
                };
                self.catalog(&shown.root).await?.children(path).await?.into_iter().map(child).collect()
            }
            Place::Folder(prefix) => {
                let (mut versions, parts) = futures::try_join!(self.versions(prefix), self.parts(prefix, usize::MAX))?;
                let parts = parts.iter().map(|part| (names::of_part(part).into(), folder(format!("{prefix}{part}/"))));
                versions.extend(parts);
                versions
            }
        };
        for (name, _) in children.extract_if(.., |(name, _)| name.len() > MAX_NAME_BYTES) {
            tracing::warn!("{name:?} is not shown, since a name can have at most {MAX_NAME_BYTES} bytes");
        }
        Ok(children)
    }

    async fn within(&self, shown: Arc<Shown>, path: PathBuf) -> Result<Option<Node>> {
        // No read checks the seal of an empty version, nor of one whose content is cached under its address.
        self.client.unseal(&shown.root).map_err(gridvault_client::Error::from)?;
        let entry = match is_directory(&shown.root) {
            true => {
                let catalog = self.catalog(&shown.root).await?;
                let entry = catalog.browser.entry(&path).await?;
                if entry.is_none() {
                    catalog.refuse_if_unread(&path)?;
                }
                entry
            }
            false => (path == Path::new("")).then(|| outline(&shown.root)),
        };
        Ok(entry.map(|entry| Node { place: Place::Within(shown, path), entry }))
    }

    async fn catalog(&self, root: &Root) -> Result<Arc<Catalog>> {
        let cell = self.catalogs.lock().get_or_insert(root.address, Arc::default).clone();
        let open = || async {
            let (browser, mut unread) = (Browser::open(&self.client, root).await?, BTreeMap::new());
            if root.is_incomplete() {
                tracing::warn!(
                    "{:?} version {} lacks files that could not be read when it was made",
                    root.key.as_str(),
                    root.version
                );
                unread = browser.unread().await?;
            }
            Ok(Arc::new(Catalog { browser, unread }))
        };
        cell.get_or_try_init(open).await.cloned()
    }

    fn key_of(&self, folder: &str) -> Option<Key> {
        let key: Key = folder.strip_suffix('/').filter(|key| key.starts_with(&self.prefix))?.parse().ok()?;
        (!key.is_reserved()).then_some(key)
    }

    async fn look_up(&self, folder: &str, version: Option<Version>) -> Result<Option<Root>> {
        let Some(key) = self.key_of(folder) else { return Ok(None) };
        let found = async {
            // This fails if several domains have the key. A number alone might then name either's backup.
            let newest = self.client.look_up(&key, None).await?;
            if version.is_none_or(|it| it == newest.version) {
                Ok(newest)
            } else {
                self.client.look_up(&key, version).await
            }
        };
        match found.await {
            Err(gridvault_client::Error::Refused(gridvault_api::Error::NotFound(_))) => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    async fn versions(&self, folder: &str) -> Result<Vec<(OsString, Node)>> {
        let Some(key) = self.key_of(folder) else { return Ok(Vec::new()) };
        let roots = match self.client.versions(&key, false).await.map_err(Error::from) {
            Err(error) if is_of_several_domains(&error) => {
                tracing::warn!("{error}");
                Vec::new()
            }
            roots => roots?,
        };
        let latest = if roots.is_empty() { None } else { self.look_up(folder, None).await? };
        let numbered = roots.into_iter().map(|root| Shown { root, as_latest: false });
        let child = |shown: Shown| {
            let name = if shown.as_latest { names::LATEST.into() } else { shown.root.version.0.to_string() };
            (name.into(), Node { entry: outline(&shown.root), place: Place::Within(shown.into(), PathBuf::new()) })
        };
        let all = numbered.chain(latest.map(|root| Shown { root, as_latest: true }));
        Ok(all.filter(|shown| !is_marker(&shown.root)).map(child).collect())
    }

    /// The next parts of the keys in a folder, up to `most`.
    async fn parts(&self, folder: &str, most: usize) -> Result<BTreeSet<String>> {
        let mut parts = BTreeSet::new();
        let prefix = if self.prefix.starts_with(folder) { &self.prefix } else { folder };
        let mut walk = walk::Walk::new(&self.client, prefix.into(), "/", most).showing(&|root| !root.key.is_reserved());
        while prefix.starts_with(&self.prefix)
            && parts.len() < most
            && let Some(found) = walk.next().await?
        {
            parts.extend(found.key().strip_prefix(folder).and_then(|rest| rest.split('/').next()).map(String::from));
        }
        Ok(parts)
    }
}

fn is_of_several_domains(error: &Error) -> bool {
    matches!(error, Error::Grid(gridvault_client::Error::Refused(gridvault_api::Error::Invalid(_))))
}

fn is_marker(root: &Root) -> bool {
    root.facts.kind == gridvault_api::Kind::DeleteMarker
}

fn own(mode: u16) -> Entry {
    Entry { mode, user: geteuid().as_raw(), group: getegid().as_raw(), ..Entry::default() }
}

fn folder(prefix: String) -> Node {
    Node { place: Place::Folder(prefix), entry: own(0o700) }
}

/// A version as its root alone describes it.
fn outline(root: &Root) -> Entry {
    let file = Kind::File(File { bytes: root.bytes, ..File::default() });
    let modified = Time { seconds: (root.time_ms / 1000) as i64, nanoseconds: 0 };
    Entry { kind: if is_directory(root) { Kind::Directory } else { file }, modified, ..own(0o600) }
}
