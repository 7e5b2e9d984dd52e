//! Compares two versions of a directory.

use std::{
    cmp::Ordering,
    future::ready,
    path::{Path, PathBuf},
    pin::pin,
};

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use gridvault_client::TreeReader;

use crate::{Browser, Entry, File, Kind, Result, content};

const COMPARISONS_AT_ONCE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Added,
    Removed,
    /// Its content, its target or its type.
    Modified,
    /// Only its mode, owner, time or attributes.
    Metadata,
}

/// A path, and its entry in the old version and in the new one.
pub type Pair = (PathBuf, [Option<Entry>; 2]);

/// What differs at `path` and under it, in the order of the paths. A file is read if it has kept its size, and does
/// not lie in the same leaves. Its stamp proves nothing: a backup may have had cause to read it again.
pub fn changes<'a>(
    browsers: &'a [Browser; 2],
    readers: &'a [TreeReader; 2],
    path: &'a Path,
) -> impl Stream<Item = Result<(Change, Pair)>> + 'a {
    let is_untouched = |[old, new]: &[Option<Entry>; 2]| matches!((old, new), (Some(old), Some(new)) if has_same_metadata(old, new) && has_same_content(old, new) == Some(true));
    pairs(browsers, path)
        .try_filter(move |(_, entries)| ready(!is_untouched(entries)))
        .map_ok(move |pair| async move { Ok(change(readers, &pair.1).await?.map(|change| (change, pair))) })
        .try_buffered(COMPARISONS_AT_ONCE)
        .try_filter_map(|change| ready(Ok(change)))
}

fn pairs<'a>(browsers: &'a [Browser; 2], path: &'a Path) -> impl Stream<Item = Result<Pair>> + 'a {
    let sides = browsers.each_ref().map(|browser| (futures::StreamExt::fuse(browser.walk(path)), None));
    stream::try_unfold(sides, |mut sides| async {
        for (walk, next) in sides.iter_mut().filter(|(_, next)| next.is_none()) {
            *next = walk.try_next().await?;
        }
        let [(_, old), (_, new)] = &mut sides;
        let order = old.as_ref().zip(new.as_ref()).map(|(old, new)| Path::cmp(&old.0, &new.0));
        let old = old.take_if(|_| order != Some(Ordering::Greater)).unzip();
        let new = new.take_if(|_| order != Some(Ordering::Less)).unzip();
        Ok(old.0.or(new.0).map(|path| ((path, [old.1, new.1]), sides)))
    })
}

async fn change(readers: &[TreeReader; 2], entries: &[Option<Entry>; 2]) -> Result<Option<Change>> {
    let (old, new) = match entries {
        [Some(old), Some(new)] => (old, new),
        [None, _] => return Ok(Some(Change::Added)),
        [_, None] => return Ok(Some(Change::Removed)),
    };
    let is_same = match (has_same_content(old, new), old.file().zip(new.file())) {
        (None, Some((old, new))) => {
            (old.holes == new.holes && readers[0].shares(old.range(), &readers[1], new.place).await?)
                || reads_the_same(readers, [old, new]).await?
        }
        (known, _) => known == Some(true),
    };
    Ok(if is_same { (!has_same_metadata(old, new)).then_some(Change::Metadata) } else { Some(Change::Modified) })
}

/// A directory's time is left out, since it changes with every name in it.
fn has_same_metadata(old: &Entry, new: &Entry) -> bool {
    (old.mode, old.user, old.group, &old.attributes) == (new.mode, new.user, new.group, &new.attributes)
        && (old.modified == new.modified || old.is_directory())
}

/// `None` if only reading both can tell.
fn has_same_content(old: &Entry, new: &Entry) -> Option<bool> {
    let (Kind::File(a), Kind::File(b)) = (&old.kind, &new.kind) else { return Some(old.kind == new.kind) };
    (a.bytes != b.bytes || a.bytes == 0).then_some(a.bytes == b.bytes)
}

async fn reads_the_same(readers: &[TreeReader; 2], files: [&File; 2]) -> Result<bool> {
    let (old, new) = (pin!(content(&readers[0], files[0])), pin!(content(&readers[1], files[1])));
    let mut sides = [(old, Bytes::new()), (new, Bytes::new())];
    loop {
        for (content, piece) in sides.iter_mut().filter(|(_, piece)| piece.is_empty()) {
            *piece = content.try_next().await?.unwrap_or_default();
        }
        let [(_, old), (_, new)] = &mut sides;
        match old.len().min(new.len()) {
            0 => return Ok(old == new),
            bytes if old.split_to(bytes) != new.split_to(bytes) => return Ok(false),
            _ => {}
        }
    }
}
