//! An incremental backup of a directory: scan the tree, reuse the data of unchanged files, read the other files, and
//! append the catalog.

use std::{io, os::fd::OwnedFd, path::Path, sync::Arc, time::Duration};

use futures::{StreamExt, future::join, stream};
use gridvault_api::{Key, Root, Serial};
use gridvault_client::{Client, Mended, PutOptions, Stored};
use tokio::sync::mpsc;

use crate::{
    Encoded, Error, Exclusions, OwnStore, Problem, Result, Severity, blocking,
    cursor::open_top,
    inventory::Inventory,
    mend::mend,
    reuse::{Reused, reuse},
    scan::scan,
    source::{Source, Totals},
    trust::Trust,
};

#[derive(Clone, Debug, Default)]
pub struct BackupOptions {
    /// Options for the stream. Their metadata is ignored, since the root's metadata marks the backup as a directory.
    /// With `refuse_empty`, a backup of nothing but directories fails.
    pub put: PutOptions,
    /// None by default, since what is left out cannot be restored. Set them to save the time and space of files that
    /// can be made again (journal 245). The gain was not measured.
    pub exclusions: Exclusions,
    /// Recognizes the grid's own data directory, which is then stored as if it were empty, with a warning.
    ///
    /// Off by default, since this crate does not know what a grid's folder looks like. Set it where the grid may lie
    /// inside the tree, so that it is not backed up into itself (journal 069). The gain was not measured.
    pub own_store: Option<Arc<dyn OwnStore>>,
    /// Do not enter other file systems.
    ///
    /// Off by default, since it leaves out the data under every mount point. Set it for a tree such as `/`, to keep
    /// /proc and network mounts out. Nothing was measured, and there is no journal entry.
    pub one_file_system: bool,
    /// Read even the files that have not changed since the previous backup.
    ///
    /// Off by default, since it reads every file each night (journal 042). Set it where a file can change while its
    /// times do not (journal 239). Its gain and its cost were not measured.
    pub read_all: bool,
    /// Only warn of extended attributes that cannot be read.
    ///
    /// Off by default, since an ACL is among them. Set it for a share that never gives them (journal 1100).
    pub allow_missing_attributes: bool,
    /// Reuse data only from a backup that this token wrote. Otherwise an attacker who forged one backup could choose
    /// the content of unchanged files in all later backups, long after being revoked.
    ///
    /// Off by default, since the client does not know its own token. Set it whenever the grid has tokens. Nothing was
    /// measured, and there is no journal entry.
    pub token: Option<Serial>,
}

impl BackupOptions {
    pub(crate) fn missing_attributes(&self, path: &Path, why: io::Error) -> Problem {
        let severity = if self.allow_missing_attributes { Severity::Warning } else { Severity::Gap };
        Problem::new(severity, path, format_args!("it is stored, but its attributes cannot all be read: {why}"))
    }
}

/// The result of an acknowledged backup. Its problems say whether it is complete, and has replaced others.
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
    if let Some(root) = &options.put.heal {
        return backup.heal(root).await;
    }
    if !options.read_all {
        let (scanned, previous) = join(backup.scan(), backup.previous()).await;
        let outcome = match previous {
            Ok(None) => return backup.store(scanned?, None, Reused::default()).await,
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
    backup.store(backup.scan().await?, None, Reused::default()).await
}

struct Backup<'a> {
    client: &'a Client,
    key: &'a Key,
    top: Arc<OwnedFd>,
    options: &'a BackupOptions,
}

impl Backup<'_> {
    async fn scan(&self) -> Result<Inventory> {
        let (top, options) = (self.top.clone(), self.options.clone());
        blocking(move || Ok(scan(&top, &options, None)?)).await
    }

    /// Heals a version by its own catalog. If that is not enough, all files are sent again. That gives the very tree of
    /// a version that was read in full, and for any other may bring back what is lost of its catalog.
    async fn heal(&self, root: &Root) -> Result<BackedUp> {
        if let Some(healed) = self.heal_by_catalog(root).await? {
            return Ok(healed);
        }
        match self.store(self.scan().await?, None, Reused::default()).await {
            Err(error @ Error::Grid(gridvault_client::Error::Refused(_) | gridvault_client::Error::Broken(_))) => {
                self.heal_by_catalog(root).await?.ok_or(error)
            }
            outcome => outcome,
        }
    }

    /// `None` unless the version is now whole. If it had lost nothing, the directory must also still look like it: whoever
    /// names a version for other files expects them to be stored.
    async fn heal_by_catalog(&self, root: &Root) -> Result<Option<BackedUp>> {
        let (bytes, catalog) = match mend(self.client, root, self.top.clone()).await {
            Ok((Mended { healed_bytes, is_broken: false }, catalog)) => (healed_bytes, catalog),
            Ok(_) | Err(Error::Grid(gridvault_client::Error::Broken(_))) => return Ok(None),
            Err(error) => return Err(error),
        };
        if bytes == 0 && !self.scan().await?.catalog.looks_like(&catalog) {
            return Ok(None);
        }
        let (root, files, longest_wait) = (root.clone(), catalog.entries.len() - 1, Duration::ZERO);
        let stored = Stored { bytes: root.bytes, root, new_bytes: bytes, sent_bytes: bytes, longest_wait };
        Ok(Some(BackedUp { stored, files, read_files: 0, read_bytes: bytes, problems: Vec::new() }))
    }

    /// The backup whose catalog is believed when it says that a file is unchanged. Another host's will not do, even
    /// with the same token: clones have the same inodes, and may change a file in the same tick.
    async fn previous(&self) -> Result<Option<(Root, Trust, Encoded)>> {
        let is_own = |root: &Root| {
            self.options.token.is_none_or(|token| token == root.token) && root.key.differs_only_in_date(self.key)
        };
        let mut own = self.client.bases(self.key).await?.into_iter().filter(is_own);
        match own.find_map(|root| Some((Trust::of(&root)?, root))) {
            Some((trust, root)) => Encoded::fetch(self.client, &root).await.map(|old| Some((root, trust, old))),
            None => Ok(None),
        }
    }

    async fn store_after(
        &self,
        mut scanned: Inventory,
        (previous, trust, old): (Root, Trust, Encoded),
    ) -> Result<BackedUp> {
        let horizon = trust.horizon(&scanned);
        let reused = reuse(self.client, &previous, &old, horizon, &mut scanned.catalog.entries).await?;
        drop(old);
        let outcome = self.store(scanned, Some(trust), reused).await;
        // A lost leaf gets no receipt. The full read that follows packs other leaves than an incremental version has,
        // and so would not heal it.
        if matches!(&outcome, Err(Error::Grid(error)) if error.is_expired()) {
            let version = previous.version;
            match mend(self.client, &previous, self.top.clone()).await {
                Ok((Mended { is_broken: false, .. }, _)) => {}
                Ok(_) => tracing::warn!("version {version} has lost blocks that its catalog and the files do not give"),
                Err(error) => {
                    tracing::warn!("version {version} may have lost blocks, and could not be healed: {error}")
                }
            }
        }
        outcome
    }

    async fn store(&self, scanned: Inventory, previous: Option<Trust>, reused: Reused) -> Result<BackedUp> {
        let metadata = Trust::new(&scanned, previous, &reused.unchanged).into_metadata().into();
        let (sender, receiver) = mpsc::channel(2);
        let (top, options) = (self.top.clone(), self.options.clone());
        let source = Source { top, options, sender, totals: Totals::default(), sent_bytes: 0 };
        // Only an explicit `None` from the source ends the stream, so that a failure is never taken for the end.
        let pieces = stream::unfold(receiver, |mut receiver| async move {
            let pieces = match receiver.recv().await {
                Some(pieces) => pieces?.into_iter().map(Ok).collect(),
                None => vec![Err(io::ErrorKind::UnexpectedEof.into())],
            };
            Some((stream::iter(pieces), receiver))
        });
        let options = PutOptions { kind: gridvault_api::Kind::Directory, metadata, ..self.options.put.clone() };
        let putting = self.client.put_pieces(self.key, pieces.flatten(), options);
        match join(putting, blocking(move || source.run(scanned, reused))).await {
            (Err(gridvault_client::Error::Input(_)), Err(cause)) => Err(cause),
            (stored, totals) => {
                let (stored, Totals { files, read_files, read_bytes, problems }) = (stored?, totals?);
                Ok(BackedUp { stored, files, read_files, read_bytes, problems })
            }
        }
    }
}
