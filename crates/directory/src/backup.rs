//! An incremental backup of a directory: scan the tree, reuse the data of unchanged files, read the other files, and
//! append the catalog.

use std::{
    collections::{HashMap, hash_map},
    io,
    os::fd::OwnedFd,
    path::Path,
    sync::Arc,
};

use futures::{StreamExt, future::join, stream};
use gridvault_api::{Key, Root, Serial};
use gridvault_client::{Client, Piece, PutOptions, Stored};
use tokio::sync::mpsc;

use crate::{
    Catalog, Encoded, Entry, Error, Exclusions, MARK, OwnStore, Problem, Result, blocking,
    cursor::open_top,
    is_directory,
    read::{Unread, read_all},
    reuse::{Reused, reuse},
    scan::scan,
};

#[derive(Clone, Debug, Default)]
pub struct BackupOptions {
    /// Options for the stream. Their metadata is ignored, since the root's metadata marks the backup as a directory.
    /// With `refuse_empty`, a backup with no entries fails, and so does a backup of only directories on top of a
    /// version that has files.
    pub put: PutOptions,
    pub exclusions: Exclusions,
    /// Recognizes the grid's own data directory, which is then stored as if it were empty, with a warning.
    pub own_store: Option<Arc<dyn OwnStore>>,
    /// Do not enter other file systems.
    pub one_file_system: bool,
    /// Read even the files that have not changed since the previous backup.
    pub read_all: bool,
    /// Reuse data only from a backup that this token wrote. Otherwise an attacker who forged one backup could choose
    /// the content of unchanged files in all later backups, long after being revoked.
    pub token: Option<Serial>,
}

/// The result of an acknowledged backup. If any problem is a loss, the root is marked as incomplete.
#[derive(Debug)]
pub struct BackedUp {
    pub stored: Stored,
    /// The number of entries of every kind, not counting the top directory.
    pub files: usize,
    pub read_files: usize,
    pub read_bytes: u64,
    pub problems: Vec<Problem>,
}

/// Stores the directory at `path` as a new version of `key`.
pub async fn back_up(client: &Client, key: &Key, path: &Path, options: BackupOptions) -> Result<BackedUp> {
    let backup = Backup { client, key, top: Arc::new(open_top(path)?), options: &options };
    if !options.read_all {
        let (scanned, previous) = join(backup.scan(), backup.previous()).await;
        let outcome = match previous {
            Ok(None) => return backup.store(scanned?, Reused::default()).await,
            Ok(Some(previous)) => backup.store_after(scanned?, previous).await,
            Err(error) => Err(error),
        };
        use gridvault_client::Error::{Broken, NotAStream};
        match outcome {
            // The previous backup may have been deleted meanwhile, or have lost blocks. Reading all files again heals
            // those.
            Err(Error::Malformed(_) | Error::Grid(Broken(_) | NotAStream)) => {}
            Err(Error::Grid(error)) if error.is_expired() => {}
            outcome => return outcome,
        }
        tracing::warn!("the backup before this one cannot be built on, so all files are read");
    }
    backup.store(backup.scan().await?, Reused::default()).await
}

type Scanned = (Catalog, Vec<Problem>);

struct Backup<'a> {
    client: &'a Client,
    key: &'a Key,
    top: Arc<OwnedFd>,
    options: &'a BackupOptions,
}

impl Backup<'_> {
    async fn scan(&self) -> Result<Scanned> {
        let (top, options) = (self.top.clone(), self.options.clone());
        blocking(move || Ok(scan(&top, &options)?)).await
    }

    /// The backup whose catalog is believed when it says that a file is unchanged. Another host's will not do, even
    /// with the same token: clones have the same inodes, and may change a file in the same tick.
    async fn previous(&self) -> Result<Option<(Root, Encoded)>> {
        let is_own = |root: &Root| {
            self.options.token.is_none_or(|token| token == root.token) && root.key.differs_only_in_time(self.key)
        };
        match self.client.bases(self.key).await?.into_iter().find(|root| is_directory(root) && is_own(root)) {
            Some(root) => Encoded::fetch(self.client, &root).await.map(|old| Some((root, old))),
            None => Ok(None),
        }
    }

    async fn newest_has_files(&self) -> Result<bool> {
        Ok(match self.client.newest_own(self.key).await? {
            // If the catalog cannot be read, assume that it has files.
            Some(root) if is_directory(&root) => {
                let catalog = Encoded::fetch(self.client, &root).await.and_then(|encoded| encoded.decode());
                catalog.ok().is_none_or(|catalog| has_files(&catalog))
            }
            newest => newest.is_some_and(|stream| stream.bytes > 0),
        })
    }

    async fn store_after(&self, mut scanned: Scanned, (previous, old): (Root, Encoded)) -> Result<BackedUp> {
        let reused = reuse(self.client, &previous, &old, &mut scanned.0.entries).await?;
        drop(old);
        self.store(scanned, reused).await
    }

    async fn store(&self, (catalog, problems): Scanned, reused: Reused) -> Result<BackedUp> {
        let (sender, receiver) = mpsc::channel(2);
        let PutOptions { replace: must_be_complete, refuse_empty, .. } = self.options.put;
        let has_losses = problems.iter().any(|problem| problem.is_loss);
        if refuse_empty && !has_losses && !has_files(&catalog) && self.newest_has_files().await? {
            return Err(problems.first().cloned().map_or(Error::Empty, Error::AllLeftOut));
        }
        let source = Source { top: self.top.clone(), must_be_complete, refuse_empty, problems, sender };
        // Only an explicit `None` from the source ends the stream, so that a failure is never taken for the end.
        let pieces = stream::unfold(receiver, |mut receiver| async move {
            let pieces = match receiver.recv().await {
                Some(pieces) => pieces?.into_iter().map(Ok).collect(),
                None => vec![Err(io::ErrorKind::UnexpectedEof.into())],
            };
            Some((stream::iter(pieces), receiver))
        });
        let options = PutOptions { metadata: MARK.into(), ..self.options.put.clone() };
        let putting = self.client.put_pieces(self.key, pieces.flatten(), options);
        match join(putting, blocking(move || source.run(catalog, reused))).await {
            (Err(gridvault_client::Error::Input(_)), Err(cause)) => Err(cause),
            (stored, totals) => {
                let (stored, Totals { files, read_files, read_bytes, problems }) = (stored?, totals?);
                Ok(BackedUp { stored, files, read_files, read_bytes, problems })
            }
        }
    }
}

/// Whether the catalog has anything but directories. A tree of mount points whose mounts have failed does not.
fn has_files(catalog: &Catalog) -> bool {
    !catalog.entries.iter().all(Entry::is_directory)
}

/// Produces the backup's stream, on its own thread.
struct Source {
    top: Arc<OwnedFd>,
    must_be_complete: bool,
    refuse_empty: bool,
    problems: Vec<Problem>,
    /// Sending `None` ends the stream.
    sender: mpsc::Sender<Option<Vec<Piece>>>,
}

struct Totals {
    files: usize,
    read_files: usize,
    read_bytes: u64,
    problems: Vec<Problem>,
}

impl Source {
    fn run(self, mut catalog: Catalog, reused: Reused) -> Result<Totals> {
        let Self { top, must_be_complete, refuse_empty, mut problems, sender } = self;
        let send = |pieces| sender.blocking_send(pieces).map_err(|_| io::Error::from(io::ErrorKind::BrokenPipe));
        let reused_bytes = reused.subtrees.iter().map(|child| child.subtree.bytes).sum();
        send(Some(reused.subtrees.into_iter().map(Piece::Stored).collect()))?;

        let (to_read, links) = divide(&catalog.entries, &reused.indexes);
        let parents: Vec<_> = to_read.iter().map(|&index| catalog.parent(index)).collect();
        let mut directories = HashMap::new();
        for &parent in &parents {
            directories.entry(parent).or_insert_with(|| catalog.path(parent));
        }
        let entries = catalog.entries.iter_mut().enumerate().filter(|(index, _)| to_read.binary_search(index).is_ok());
        let unread = |((_, entry), parent)| Unread { entry, directory: &directories[parent], is_read: false };
        let mut files: Vec<_> = entries.zip(&parents).map(unread).collect();
        let contents_bytes = read_all(&top, &mut files, reused_bytes, &mut problems, |pieces| send(Some(pieces)))?;
        let mut left_out: Vec<_> =
            files.iter().zip(&to_read).filter(|(file, _)| !file.is_read).map(|(_, &index)| index).collect();
        let read_files = to_read.len() - left_out.len();

        let unread = left_out.len();
        for (link, first) in links {
            let Entry { depth, name, link: inode, .. } = catalog.entries[link].clone();
            if left_out[..unread].binary_search(&first).is_ok() || catalog.entries[first].link != inode {
                problems.push(Problem::loss(&catalog.path(link), "another name of this file failed, or was replaced"));
                left_out.push(link);
            } else {
                catalog.entries[link] = Entry { depth, name, ..catalog.entries[first].clone() };
            }
        }
        left_out.sort_unstable();
        problems.sort_by(|a, b| a.path.cmp(&b.path));
        let losses: Vec<_> = problems.iter().filter(|problem| problem.is_loss).collect();
        let files = catalog.entries.len() - 1 - left_out.len();
        match losses.first() {
            Some(&loss) if must_be_complete => return Err(Error::Incomplete(loss.clone())),
            Some(_) => send(Some(vec![Piece::Omission]))?,
            None if files == 0 && refuse_empty => {
                return Err(problems.first().cloned().map_or(Error::Empty, Error::AllLeftOut));
            }
            None => {}
        }

        let kept = catalog.entries.iter().enumerate().filter(|(index, _)| left_out.binary_search(index).is_err());
        let mut encoded = Encoded::new(kept.map(|(_, entry)| entry), contents_bytes);
        losses.into_iter().for_each(|loss| encoded.add_missing(loss));
        send(Some(encoded.into_pieces()))?;
        send(None)?;
        Ok(Totals { files, read_files, read_bytes: contents_bytes - reused_bytes, problems })
    }
}

/// Returns the indexes of the files that must be read, and each further hard link paired with its first link.
fn divide(entries: &[Entry], reused: &[usize]) -> (Vec<usize>, Vec<(usize, usize)>) {
    let (mut to_read, mut links, mut firsts) = (Vec::new(), Vec::new(), HashMap::new());
    for (index, entry) in entries.iter().enumerate() {
        if entry.file().is_none() || reused.binary_search(&index).is_ok() {
            continue;
        }
        match entry.link.as_ref().map(|inode| firsts.entry(inode)) {
            Some(hash_map::Entry::Occupied(first)) => links.push((index, *first.get())),
            Some(hash_map::Entry::Vacant(first)) => to_read.push(*first.insert(index)),
            None => to_read.push(index),
        }
    }
    (to_read, links)
}
