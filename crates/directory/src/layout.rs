//! The layout of a directory backup's stream: file data, entries, places, missing files, and a footer.

use gridvault_api::{Kind, Root};
use gridvault_client::{Client, Piece};

use crate::{Encoded, Error, Result};

/// The start of the root metadata of a directory's backup. The number is the format's version.
pub const MARK: &[u8] = b"gridvault directory 1";
const FOOTER_BYTES: u64 = 16;
/// How much of the end of the stream is read first. It holds the whole catalog for about a thousand files.
const TAIL_BYTES: u64 = 64 << 10;
/// Bounds memory, since a catalog is read whole and a few blocks can describe a stream of any length. It allows for
/// some 100 million files.
const MAX_CATALOG_BYTES: u64 = 8 << 30;
/// A larger backup is taken to have files. This is room for some 400,000 directories.
const MAX_HOLLOW_BYTES: u64 = 16 << 20;

pub fn is_directory(root: &Root) -> bool {
    after_mark(root).is_some_and(|rest| rest.is_empty() || rest.starts_with(b" "))
}

/// Whether `root` is a directory's backup from which no file could be restored, as when its mounts had failed.
pub async fn is_hollow(client: &Client, root: &Root) -> Result<bool> {
    use gridvault_client::Error::{Broken, NotAStream};
    if let Some(has_files) = root.facts.has_files {
        return Ok(!has_files);
    }
    if !is_directory(root) || root.bytes > MAX_HOLLOW_BYTES {
        return Ok(false);
    }
    match Encoded::fetch(client, root).await {
        Ok(encoded) => Ok(!encoded.has_files()),
        Err(Error::Malformed(_) | Error::Grid(Broken(_) | NotAStream)) => Ok(true),
        Err(error) => Err(error),
    }
}

pub(crate) fn after_mark(root: &Root) -> Option<&[u8]> {
    root.metadata.strip_prefix(MARK).filter(|_| root.facts.kind == Kind::Directory)
}

impl Encoded {
    /// Makes the checks that a reader will. A catalog that failed them would cost all files of the backup.
    pub(crate) fn check(&self) -> Result<()> {
        if (self.entries.len() + self.places.len()) as u64 > MAX_CATALOG_BYTES {
            return Err(Error::Unrestorable("it is over 8 GiB; back the directory up in parts"));
        }
        match self.entries().find_map(Result::err) {
            Some(Error::Malformed(why)) => Err(Error::Unrestorable(why)),
            other => other.map_or(Ok(()), Err),
        }
    }

    fn has_files(&self) -> bool {
        self.entries().map_while(Result::ok).any(|entry| !entry.is_directory())
    }

    /// The part of the stream that follows the files' data.
    pub fn into_pieces(self) -> Vec<Piece> {
        let no_files = (!self.has_files()).then_some(Piece::NoFiles);
        let Self { entries, mut places, contents_bytes } = self;
        places.extend([contents_bytes, contents_bytes + entries.len() as u64].map(u64::to_le_bytes).as_flattened());
        no_files
            .into_iter()
            .chain([Piece::Cut, Piece::Data(entries.into()), Piece::Cut, Piece::Data(places.into())])
            .collect()
    }

    pub async fn fetch(client: &Client, root: &Root) -> Result<Self> {
        if !is_directory(root) {
            return Err(Error::NotADirectory);
        }
        let tail_start = root.bytes.saturating_sub(TAIL_BYTES);
        let tail = client.get_in_memory(root, tail_start..root.bytes).await?;
        let (tail, footer) = tail.split_last_chunk().ok_or(Error::Malformed("it has no footer"))?;
        let footer = u128::from_le_bytes(*footer);
        let (entries_start, places_start, end) = (footer as u64, (footer >> 64) as u64, root.bytes - FOOTER_BYTES);
        if !(entries_start..=end).contains(&places_start) || end - entries_start > MAX_CATALOG_BYTES {
            return Err(Error::Malformed("its footer is impossible"));
        }
        let mut entries = client.get_in_memory(root, entries_start.min(tail_start)..tail_start).await?;
        entries.extend(&tail[entries_start.saturating_sub(tail_start) as usize..]);
        let places = entries.split_off((places_start - entries_start) as usize);
        Ok(Self { entries, places, contents_bytes: entries_start })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Entry;

    #[test]
    fn a_writer_refuses_the_catalogs_that_a_reader_would() {
        assert!(Encoded::new([&Entry::default()], 0).check().is_ok());
        let impossible = Entry { mode: 1 << 15, ..Entry::default() };
        assert!(matches!(Encoded::new([&impossible], 0).check(), Err(Error::Unrestorable(_))));
    }
}
