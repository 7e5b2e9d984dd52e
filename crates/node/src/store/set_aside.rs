//! Setting a disk's chains aside, in a folder that the recovery tool reads as a disk, and that no node changes (R20).

use std::io;

use gridvault_platform::Files;
use gridvault_protocol::limits::PIECE_BYTES;

use super::{ChainFile, FileName, Store, Volume};

impl Store {
    /// Durably keeps all chains' files as they are now, or else fails the disk.
    pub async fn set_aside(&self) {
        // A failure is remembered by the volume.
        let Ok(folder) = self.run(Volume::set_aside).await else { return };
        gridvault_protocol::mark("a disk that sets its files aside");
        tracing::error!(
            disk = self.disk.label(),
            folder,
            "this disk may have backups that the grid has gone on without, since too many disks were given up. The grid \
             does not list them. They are kept in this folder for the recovery tool, until you delete it"
        );
    }
}

impl Volume {
    /// Returns the folder. Its identity comes last, so a folder without one is unfinished, and is begun again.
    fn set_aside(&self) -> io::Result<String> {
        let mut folder = String::new();
        self.change(|files| {
            let paths: Vec<_> = files.list()?.into_iter().map(|(path, _)| path).collect();
            let is_free = |folder: &String| !paths.contains(&format!("{folder}/{}", FileName::Identity));
            folder = (1..=paths.len() + 1).map(|it| format!("set-aside/{it}")).find(is_free).unwrap_or_default();
            let unfinished = format!("{folder}/");
            paths.iter().filter(|path| path.starts_with(&unfinished)).try_for_each(|path| files.remove(path))?;

            let mut kept = Vec::new();
            for name in self.names().into_iter().filter(|name| matches!(name, FileName::Chain(..) | FileName::Map)) {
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
            // Otherwise the operator would free no space by deleting the folder.
            kept.iter().chain([&identity]).for_each(|path| files.close(path));
            Ok(())
        })?;
        self.measure_space();
        Ok(folder)
    }

    /// Containers and runs are never overwritten in place, so a hard link keeps them. Logs are, and so are copied.
    fn keep_as(&self, files: &dyn Files, name: FileName, path: &str) -> io::Result<()> {
        use ChainFile::{Container, Run, Unread};
        if matches!(name, FileName::Chain(_, Container(..) | Run(_) | Unread(..))) && self.patch(name).is_none() {
            self.write_tail(name)?;
            return files.link(&name.to_string(), path);
        }
        let mut offsets = (0..self.length(name).unwrap_or(0)).step_by(PIECE_BYTES);
        offsets.try_for_each(|offset| files.write(path, offset, &self.salvage(name, offset, PIECE_BYTES)?.bytes))
    }
}
