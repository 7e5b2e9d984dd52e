//! Keeping a disk's chains as they are, in a folder that the recovery tool reads as a disk, and that no node changes (R20).

use std::{collections::BTreeSet, io, sync::atomic::Ordering::Relaxed};

use gridvault_platform::Files;
use gridvault_protocol::{invariant, limits::PIECE_BYTES, map::Term, prefix::Prefix};
use gridvault_wire::Fault;

use super::{
    ChainFile, FileName, Store, Volume,
    space::{LEFT_BY_CONTAINERS, is_lack_of_space},
};

/// The folder of what the disk had of each supernode before it joined that again. The node frees it by itself.
pub(super) const REJOINED: &str = "rejoined/";
/// The folder of what the grid has gone on without. Only an operator deletes it.
pub(super) const SET_ASIDE: &str = "set-aside/";

impl Store {
    /// Durably keeps the files of the chains that overlap `prefixes` as they are now, or else fails the disk.
    pub async fn set_aside(&self, prefixes: Vec<Prefix>) {
        // A failure is remembered by the volume.
        let Ok(folder) = self.run(move |volume| volume.set_aside(&prefixes)).await else { return };
        gridvault_protocol::mark("a disk that sets its files aside");
        tracing::error!(
            disk = self.disk.label(),
            folder,
            "this disk may have backups that the grid has gone on without, since too many disks were given up. The grid \
             does not list them. They are kept in this folder for the recovery tool, until you delete it"
        );
    }

    /// Durably keeps the files of `prefix` and its ancestors, whose logs end in `term`. Fails if there is no room for that,
    /// so that the disk does not join.
    pub async fn keep_before_rejoining(&self, prefix: Prefix, term: Term) -> Result<(), Fault> {
        let keep = move |volume: &Volume| {
            let folder = format!("{REJOINED}p{prefix}-{}", term.0);
            let identity = format!("{folder}/{}", FileName::Identity);
            let no_room = || {
                tracing::warn!(
                    disk = volume.label,
                    folder,
                    "the disk cannot rejoin: it has no room to keep what may be last copies"
                );
                Ok(false)
            };
            if volume.rejoined.lock().contains(&identity) {
                return Ok(true);
            }
            let files_of =
                |chain| volume.files_of(chain).into_iter().map(move |(file, _)| FileName::Chain(chain, file));
            let names = Vec::from_iter(prefix.lineage().flat_map(files_of));
            let copied = names.iter().filter(|name| !volume.can_link(**name)).filter_map(|name| volume.length(*name));
            volume.measure_space();
            if volume.is_overflowing() || copied.sum::<u64>() >= volume.free_bytes_beyond(LEFT_BY_CONTAINERS) {
                return no_room();
            }
            tracing::info!(disk = volume.label, folder, "a supernode's old files are kept until a loss is ruled out");
            gridvault_protocol::mark("old files that are kept by a disk that joins again");
            let unfinished = format!("{folder}/");
            volume.free_rejoined(|path| path.starts_with(&unfinished))?;
            let paths = names.iter().map(|name| format!("{folder}/{name}"));
            volume.rejoined.lock().extend(paths);
            // A file that cannot be read just now fails this try to join, and not the disk.
            let mut kept = Ok(());
            volume.change(|files| {
                kept = volume.keep_all(files, names, &folder);
                Ok(())
            })?;
            match kept {
                Ok(()) => _ = volume.rejoined.lock().insert(identity),
                Err(error) if is_lack_of_space(&error) => return no_room(),
                Err(error) => return Err(error),
            }
            Ok(true)
        };
        self.run(keep)
            .await?
            .then_some(())
            .ok_or_else(|| Fault::NotNow("the disk has no room to keep its old files".into()))
    }

    /// See [`gridvault_api::NodeStatus::kept_files`].
    pub fn kept_files(&self) -> Vec<String> {
        let kinds = [
            (REJOINED, !self.volume.rejoined.lock().is_empty()),
            (SET_ASIDE, self.volume.has_set_aside.load(Relaxed)),
            ("journal/unread-*", self.has_unread_segments()),
        ];
        kinds.iter().filter(|(_, is_kept)| *is_kept).map(|(path, _)| format!("{}/{path}", self.disk.label())).collect()
    }

    /// Notices that an operator has deleted what was set aside.
    pub async fn look_for_set_aside_files(&self) {
        let look = |volume: &Volume| {
            // A disk may have millions of files, so all are listed only once the folder seems empty.
            if volume.files.names_in(SET_ASIDE.trim_end_matches('/'))?.is_empty() {
                let _no_more_are_added = volume.setting_aside.lock();
                let has_any = volume.files.list()?.iter().any(|(path, _)| path.starts_with(SET_ASIDE));
                volume.has_set_aside.store(has_any, Relaxed);
            }
            Ok(())
        };
        if self.volume.has_set_aside.load(Relaxed) {
            // After a failure, the files count as still there.
            drop(self.run(look).await);
        }
    }

    pub fn rejoined_files(&self) -> BTreeSet<String> {
        self.volume.rejoined.lock().clone()
    }

    /// Only for files that were kept before it was found that no block is lost.
    pub async fn free_rejoined_files(&self, paths: BTreeSet<String>) -> Result<(), Fault> {
        gridvault_protocol::mark("old files that were kept and are freed");
        self.run(move |volume| volume.free_rejoined(|path| paths.contains(path)).map(|()| volume.measure_space())).await
    }
}

impl Volume {
    /// Returns the folder. Its identity comes last, so a folder without one is unfinished, and is begun again.
    fn set_aside(&self, prefixes: &[Prefix]) -> io::Result<String> {
        let (mut folder, _alone) = (String::new(), self.setting_aside.lock());
        self.has_set_aside.store(true, Relaxed);
        self.change(|files| {
            let paths: Vec<_> = files.list()?.into_iter().map(|(path, _)| path).collect();
            let is_free = |folder: &String| !paths.contains(&format!("{folder}/{}", FileName::Identity));
            folder = (1..=paths.len() + 1).map(|it| format!("{SET_ASIDE}{it}")).find(is_free).unwrap_or_default();
            let unfinished = format!("{folder}/");
            paths.iter().filter(|path| path.starts_with(&unfinished)).try_for_each(|path| files.remove(path))?;

            let names = self.names().into_iter().filter(|name| match name {
                FileName::Chain(chain, _) => prefixes.iter().any(|prefix| prefix.overlaps(*chain)),
                other => *other == FileName::Map,
            });
            self.keep_all(files, names.collect(), &folder)
        })?;
        self.measure_space();
        Ok(folder)
    }

    /// The identity comes last.
    fn keep_all(&self, files: &dyn Files, names: Vec<FileName>, folder: &str) -> io::Result<()> {
        let mut kept = Vec::new();
        for name in names {
            let path = format!("{folder}/{name}");
            match self.keep_as(files, name, &path) {
                // It was released under an earlier map.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                outcome => outcome.map(|()| kept.push(path))?,
            }
        }
        kept.chunks(16).try_for_each(|paths| files.sync_together(paths))?;
        let identity = format!("{folder}/{}", FileName::Identity);
        self.keep_as(files, FileName::Identity, &identity)?;
        files.sync_if_there(&identity)?;
        kept.push(identity);
        // Otherwise the operator would free no space by deleting the folder.
        kept.iter().for_each(|path| files.close(path));
        Ok(())
    }

    /// An identity goes before the files that it vouches for.
    fn free_rejoined(&self, is_freed: impl Fn(&String) -> bool) -> io::Result<()> {
        let paths = Vec::from_iter(self.rejoined.lock().extract_if(.., is_freed));
        let stray = paths.iter().find(|path| !path.starts_with(REJOINED));
        invariant!("R20", stray.is_none(), "{stray:?} would be deleted with the files in {REJOINED}");
        self.change(|files| paths.iter().rev().try_for_each(|path| files.remove(path)))
    }

    /// Containers and runs are never overwritten in place, so a hard link keeps them. Logs are, and so are copied.
    fn can_link(&self, name: FileName) -> bool {
        use ChainFile::{Container, Run, Unread};
        matches!(name, FileName::Chain(_, Container(..) | Run(_) | Unread(..))) && self.patch(name).is_none()
    }

    fn keep_as(&self, files: &dyn Files, name: FileName, path: &str) -> io::Result<()> {
        if self.can_link(name) {
            self.write_tail(name)?;
            match files.link(&name.to_string(), path) {
                // Where a link is a copy, a bad sector fails it.
                Err(error) if error.kind() != io::ErrorKind::NotFound => files.remove(path)?,
                linked => return linked,
            }
        }
        let mut offsets = (0..self.length(name).unwrap_or(0)).step_by(PIECE_BYTES);
        offsets.try_for_each(|offset| files.write(path, offset, &self.salvage(name, offset, PIECE_BYTES)?.bytes))
    }
}
