//! An incremental backup of a directory: scan the tree, reuse the data of unchanged files, read the other files, and
//! append the catalog.

use std::{io, path::Path, sync::Arc, time::Duration};

use futures::future::join;
use gridvault_api::{Key, Root, Serial};
use gridvault_client::{Client, Findings, Mended, OptionalReads, PutOptions, Stored};
use gridvault_os::stalls::watched;

use crate::{
    Error, Exclusions, OwnStore, Problem, Result, Severity, blocking,
    inventory::Inventory,
    is_directory,
    mend::mend,
    mount_points::{Expected, check_above},
    pieces,
    predecessors::Predecessors,
    reuse::{Previous, Reused, reuse},
    so_far::SoFar,
    source::{Source, Totals},
    spooled::Spooled,
    system::{Top, leads_to, open_top, scan, steps_to_mount_point},
    trust::{Trust, place_of},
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
    /// Only warn of files that kept changing while they were read, and of directories whose changes cannot be followed.
    ///
    /// Off by default, since such a file may be a mixture, and a moved one missing. Set it for a busy tree of which no
    /// snapshot can be had (journal 1102 and 1104).
    pub allow_changing: bool,
    /// The tree is a snapshot for which its file system was frozen, so the stamps of the last such snapshot hold in it.
    ///
    /// Off by default, since nothing in a snapshot tells how it was made. Set it to read only what has changed in
    /// snapshots of LVM, for one (journal 1103).
    pub frozen_snapshot: bool,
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
    /// Makes [`Client::refuse_forgotten_secret`] beside the scan. Set it for a plain backup, unless that is meant.
    pub refuse_forgotten_secret: bool,
}

impl BackupOptions {
    pub(crate) fn missing_attributes(&self, path: &Path, why: io::Error) -> Problem {
        let severity = if self.allow_missing_attributes { Severity::Warning } else { Severity::Gap };
        Problem::new(severity, path, format_args!("{}: {why}", Problem::ONLY_ATTRIBUTES))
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
    /// Its mounts were to be checked, and there was no earlier backup to check them against.
    pub is_first: bool,
}

/// Stores the directory at `path` as a new version of `key`.
pub async fn back_up(client: &Client, key: &Key, path: &Path, options: BackupOptions) -> Result<BackedUp> {
    let path = path.to_owned();
    let open = move || {
        let (top, absolute) = (open_top(&path)?, std::path::absolute(&path).unwrap_or(path.clone()));
        // The current folder's own name may lead elsewhere, as when it has been mounted over.
        Ok((if leads_to(&absolute, &top) { absolute.clone() } else { path }, absolute, top))
    };
    let (way, path, top) = blocking(|| watched("", open)).await?;
    let backup = Backup { client, key, path: &path, way: &way, top: Arc::new(top), options: &options };
    if let Some(root) = &options.put.heal {
        return backup.heal(root).await;
    }
    let (scanned, last_night) = join(backup.scan(), backup.last_night()).await;
    let (previous, mount_points) = last_night?;
    let outcome = match previous {
        Ok(None) => return backup.store(scanned?, None, &mount_points).await,
        Ok(Some(previous)) => backup.store_after(scanned?, previous, &mount_points).await,
        Err(error) => Err(error),
    };
    if !outcome.as_ref().is_err_and(is_of_a_useless_backup) {
        return outcome;
    }
    // Reading all files again heals the blocks that it has lost.
    tracing::warn!("the backup before this one cannot be built on, so all files are read");
    backup.store(backup.scan().await?, None, &mount_points).await
}

/// Whether the error says that an earlier backup has been deleted, has lost blocks, or makes no sense.
fn is_of_a_useless_backup(error: &Error) -> bool {
    use gridvault_client::Error::{Broken, NotAStream};
    match error {
        Error::Malformed(_) | Error::Grid(Broken(_) | NotAStream) => true,
        Error::Grid(error) => error.is_expired(),
        _ => false,
    }
}

fn judged<T>(reads: &OptionalReads, outcome: Result<T>) -> Result<T> {
    outcome.map_err(|error| if let Error::Grid(error) = error { reads.judge(error).into() } else { error })
}

struct Backup<'a> {
    client: &'a Client,
    key: &'a Key,
    /// Absolute, with its links as they were given, since a missing mount may change where they lead.
    path: &'a Path,
    /// The same, or the path as it was given if only that leads to the top.
    way: &'a Path,
    top: Arc<Top>,
    options: &'a BackupOptions,
}

impl Backup<'_> {
    async fn scan(&self) -> Result<Inventory> {
        let (top, options) = (self.top.clone(), self.options.clone());
        blocking(move || Ok(scan(&top, &options)?)).await
    }

    /// Heals a version by its own catalog. If that is not enough, all files are sent again. That gives the very tree of
    /// a version that was read in full, and for any other may bring back what is lost of its catalog.
    async fn heal(&self, root: &Root) -> Result<BackedUp> {
        if let Some(healed) = self.heal_by_catalog(root).await? {
            return Ok(healed);
        }
        match self.store(self.scan().await?, None, &Expected::default()).await {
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
        if bytes == 0 && !catalog.looks_like(&self.scan().await?.items)? {
            return Ok(None);
        }
        let (root, files, longest_wait) = (root.clone(), catalog.entries.len() - 1, Duration::ZERO);
        let stored = Stored { bytes: root.bytes, root, new_bytes: bytes, sent_bytes: bytes, longest_wait };
        Ok(Some(BackedUp { stored, files, read_files: 0, read_bytes: bytes, problems: Vec::new(), is_first: false }))
    }

    /// The backup to build on, or why it is useless, and the mount points at which files are expected.
    async fn last_night(&self) -> Result<(Result<Option<Previous>>, Expected)> {
        if self.options.refuse_forgotten_secret {
            self.client.refuse_forgotten_secret(self.key, self.options.put.series.as_ref()).await?;
        }
        let (bases, reads) = (self.client.bases(self.key).await?, self.client.for_optional_reads().await?);
        let previous = match judged(&reads, self.previous(&reads.client, &bases).await) {
            Err(error) if !is_of_a_useless_backup(&error) => return Err(error),
            previous => previous,
        };
        let mut expected = Expected::default();
        if self.options.put.refuse_empty {
            expected.covered = Some(Default::default());
            let at_hand = previous.as_ref().ok().and_then(Option::as_ref);
            let adding = async {
                let earlier = Predecessors::find(&reads.client, self.key, self.path, self.options, &bases).await?;
                expected.add(&reads.client, &earlier, at_hand).await
            };
            expected.unknown = adding.await.err().map(|why| why.to_string());
        }
        Ok((previous, expected))
    }

    /// It may be unfinished. Another host's backup is not built on, even with the same token: clones have the same inodes,
    /// and may change a file in the same tick.
    async fn previous(&self, client: &Client, bases: &[Root]) -> Result<Option<Previous>> {
        let BackupOptions { token, read_all, put, .. } = self.options;
        let named = match put.base.as_ref().filter(|_| put.series.is_some() && !read_all) {
            Some(key) => client.newest_own(key).await?,
            None => None,
        };
        let (series, unfinished) = (put.series_of(self.key), bases.iter().filter(|root| root.is_unfinished()));
        let offered = unfinished.chain(&named).chain(bases);
        let series = offered.filter(|root| is_directory(root) && (root.key == *self.key || root.series == series));
        let usable = series.filter(|root| !read_all && (put.is_resumable || !root.is_unfinished()));
        let mut own = usable.filter(|root| token.is_none_or(|token| client.has_written(root, token)));
        Ok(match own.find_map(|root| Some((root, Trust::of(client, root)?))) {
            Some((root, _)) if put.whole && root.facts.has_deltas => None,
            Some((root, trust)) => {
                Some(Previous { root: root.clone(), trust, catalog: Spooled::fetch(client, root).await? })
            }
            None => None,
        })
    }

    async fn store_after(
        &self,
        mut scanned: Inventory,
        previous: Previous,
        mount_points: &Expected,
    ) -> Result<BackedUp> {
        let reads = self.client.for_optional_reads().await?;
        let (client, top, options) = (reads.client.clone(), self.top.clone(), self.options.clone());
        let reusing = move || {
            Ok((reuse(&client, &previous, &mut scanned, &top, &options)?, scanned, previous.root, previous.trust))
        };
        let (reused, scanned, previous, trust) = judged(&reads, blocking(reusing).await)?;
        let outcome = self.store(scanned, Some((&previous, &trust, reused)), mount_points).await;
        // A lost leaf gets no receipt. The full read that follows packs other leaves than an incremental version has,
        // and so would not heal it.
        if outcome.as_ref().is_err_and(is_of_a_useless_backup) && !previous.is_unfinished() {
            let version = previous.version;
            match mend(&reads.client, &previous, self.top.clone()).await {
                Ok((Mended { is_broken: false, .. }, _)) => {}
                Ok(_) => tracing::warn!("version {version} has lost blocks that its catalog and the files do not give"),
                Err(error) => {
                    tracing::warn!("version {version} may have lost blocks, and could not be healed: {error}")
                }
            }
        }
        outcome
    }

    async fn store(
        &self,
        scanned: Inventory,
        base: Option<(&Root, &Trust, Reused)>,
        mount_points: &Expected,
    ) -> Result<BackedUp> {
        let (previous, reused) =
            base.map_or_else(Default::default, |(root, trust, reused)| (Some((root, trust)), reused));
        let earlier_trust = previous.map(|(_, trust)| trust.clone());
        let (top, path) = (self.top.clone(), self.path.to_owned());
        let look = move || {
            Ok((
                Trust::new(&path, &scanned, earlier_trust.as_ref())?,
                watched("", || steps_to_mount_point(&top)),
                scanned,
            ))
        };
        let (trust, above, mut scanned) = blocking(look).await?;
        let mut mount_points = mount_points.after_a_look_at(self.path, above, &scanned.volumes);
        let (missing, is_first) = (check_above(&mount_points, above), mount_points.is_first);
        let expected = if missing.is_some() { mount_points.above } else { above };
        scanned.problems.extend(missing);
        let check = move || Ok((mount_points.check_origins(&mut scanned, above)?, scanned, mount_points));
        let (origins, mut scanned, mount_points) = blocking(check).await?;
        if mount_points.is_place_unknown {
            let what = "its mounts are compared only with its series, since supernodes are down, so no older version is \
                        deleted for it";
            scanned.problems.push(Problem::new(Severity::Warning, "".as_ref(), what));
        }
        let so_far = Arc::new(SoFar {
            metadata: trust.while_unfinished(previous.map(|(_, trust)| trust)).into_metadata().into(),
            items: scanned.items.clone(),
            reused_bytes: reused.bytes,
            hashes: reused.hashes.clone(),
            readings: Default::default(),
        });
        let ((sender, pieces), top, options) = (pieces::channel(), self.top.clone(), self.options.clone());
        let source = Source {
            top,
            path: self.way.into(),
            options,
            sender,
            totals: Totals::default(),
            sent_bytes: reused.bytes,
            hashes: reused.hashes.clone(),
        };
        let options = PutOptions {
            kind: gridvault_api::Kind::Directory,
            metadata: [trust.into_metadata(), origins].concat().into(),
            // The next backup of this path must look past one that has not been compared with the last.
            place: (!mount_points.is_place_unknown).then(|| place_of(self.path, self.options)),
            is_unproved: self.options.put.is_unproved || mount_points.is_place_unknown,
            salt: previous.map(|(root, _)| root.salt),
            findings: Findings { mount_above: expected.unwrap_or(0), ..self.options.put.findings.clone() },
            trailer: Some(so_far.clone()),
            ..self.options.put.clone()
        };
        let putting = self.client.put_pieces(self.key, pieces, options);
        let producing = async {
            if let Some((previous, _)) = previous {
                let reads = self.client.for_optional_reads().await?;
                judged(&reads, reused.send(&reads.client, previous, &source.sender).await)?;
            }
            drop(reused);
            blocking(move || source.run(scanned, &so_far.readings, &mount_points)).await
        };
        match join(putting, producing).await {
            (Err(gridvault_client::Error::Input(_)), Err(cause)) => Err(cause),
            (stored, totals) => {
                let (stored, Totals { files, read_files, read_bytes, problems }) = (stored?, totals?);
                Ok(BackedUp { stored, files, read_files, read_bytes, problems, is_first })
            }
        }
    }
}
