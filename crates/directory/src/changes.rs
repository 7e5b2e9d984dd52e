//! Compares two versions of a directory.

use std::{
    collections::{BTreeMap, HashMap},
    future::ready,
    ops::Range,
    path::{Path, PathBuf},
    pin::pin,
};

use bytes::Bytes;
use futures::{Stream, TryFutureExt, TryStreamExt, future::try_join, stream};
use gridvault_client::TreeReader;

use crate::{Browser, Entry, File, Kind, Problem, Result, content, entry::LinkIdentity};

const COMPARISONS_AT_ONCE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Added,
    Removed,
    /// Its content, its target or its type.
    Modified,
    /// Only its mode, owner, time or attributes, or the file to which it is a hard link.
    Metadata,
    /// One of the two backups could not read it.
    Missing,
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
    let missing = try_join(browsers[0].unread(), browsers[1].unread());
    let with = move |(in_old, in_new): (BTreeMap<PathBuf, Problem>, BTreeMap<PathBuf, Problem>)| {
        let (mut links, mut unread) = (Links::default(), Vec::from_iter(in_old.keys().chain(in_new.keys()).cloned()));
        unread.retain(|lost| lost.starts_with(path));
        unread.sort_by(|a, b| crate::names::order(b, a));
        unread.dedup();
        let what_is_plain = move |pair: Pair| {
            let is_among = |missing: &BTreeMap<PathBuf, _>| pair.0.ancestors().any(|path| missing.contains_key(path));
            let at_least = match &pair.1 {
                // A path that has changed is listed anyway, and the links that it has left have not changed.
                [Some(_), Some(_)] if in_old.contains_key(&pair.0) || in_new.contains_key(&pair.0) => {
                    Some(Change::Missing)
                }
                [Some(old), Some(new)] if !has_same_metadata(old, new) || has_same_content(old, new) == Some(false) => {
                    None
                }
                [Some(old), Some(new)] => links.are_regrouped([old, new]).then_some(Change::Metadata),
                [None, None] => Some(Change::Missing),
                [None, _] => is_among(&in_old).then_some(Change::Missing),
                [_, None] => is_among(&in_new).then_some(Change::Missing),
            };
            (at_least, pair)
        };
        pairs(browsers, path, unread).map_ok(what_is_plain)
    };
    let judge = move |(at_least, pair): (Option<Change>, Pair)| async move {
        let found = if at_least == Some(Change::Missing) { None } else { change(readers, &pair.1).await? };
        Ok(found.or(at_least).map(|change| (change, pair)))
    };
    missing
        .map_ok(with)
        .try_flatten_stream()
        .try_filter(move |(at_least, (_, entries))| ready(at_least.is_some() || !is_untouched(entries)))
        .map_ok(judge)
        .try_buffered(COMPARISONS_AT_ONCE)
        .try_filter_map(|change| ready(Ok(change)))
}

/// Compares which paths are hard links to one file, among those that are otherwise alike. Inodes do not compare, since a
/// restore or a copy has others.
#[derive(Default)]
struct Links {
    seen: usize,
    /// For each version, the number of each file's first path.
    first: [HashMap<LinkIdentity, usize>; 2],
}

impl Links {
    /// Whether the next path's file has another first path than it had.
    fn are_regrouped(&mut self, entries: [&Entry; 2]) -> bool {
        self.seen += 1;
        let [old, new] = [0, 1].map(|side| match entries[side].link_identity() {
            Some(file) => *self.first[side].entry(file).or_insert(self.seen),
            None => self.seen,
        });
        old != new
    }
}

/// The `unread` paths are among them even if neither version has an entry. They are given from the last to the first.
fn pairs<'a>(
    browsers: &'a [Browser; 2],
    path: &'a Path,
    unread: Vec<PathBuf>,
) -> impl Stream<Item = Result<Pair>> + 'a {
    let sides = browsers.each_ref().map(|browser| (futures::StreamExt::fuse(browser.walk(path)), None));
    stream::try_unfold((sides, unread), |(mut sides, mut unread)| async {
        for (walk, next) in sides.iter_mut().filter(|(_, next)| next.is_none()) {
            *next = walk.try_next().await?;
        }
        let heads = sides.iter().filter_map(|(_, next)| Some(&next.as_ref()?.0)).chain(unread.last());
        let Some(first) = heads.min_by(|a, b| crate::names::order(a, b)).cloned() else { return Ok(None) };
        unread.pop_if(|lost| *lost == first);
        let entries = sides.each_mut().map(|(_, next)| Some(next.take_if(|(path, _)| *path == first)?.1));
        Ok(Some(((first, entries), (sides, unread))))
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
                || reads_the_same(readers, without_common_holes([old, new])).await?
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

/// Two files of one size, with those parts cut out that are holes in both. They may be terabytes.
fn without_common_holes(files: [&File; 2]) -> [File; 2] {
    // Each with how much is cut out up to its end.
    let (mut common, mut others) = (Vec::<(Range<u64>, u64)>::new(), &files[1].holes[..]);
    for hole in files[0].holes.iter() {
        others = &others[others.partition_point(|other| other.end <= hole.start)..];
        for other in others.iter().take_while(|other| other.start < hole.end) {
            let both = hole.start.max(other.start)..hole.end.min(other.end);
            common.push((both.clone(), common.last().map_or(0, |last| last.1) + (both.end - both.start)));
        }
    }
    // No bound of a hole lies inside a common one.
    let shift = |at: u64| at - common[..common.partition_point(|it| it.0.end <= at)].last().map_or(0, |it| it.1);
    files.map(|file| File {
        bytes: shift(file.bytes),
        holes: Vec::from_iter(file.holes.iter().map(|hole| shift(hole.start)..shift(hole.end))).into(),
        ..file.clone()
    })
}

async fn reads_the_same(readers: &[TreeReader; 2], files: [File; 2]) -> Result<bool> {
    let (old, new) = (pin!(content(&readers[0], &files[0])), pin!(content(&readers[1], &files[1])));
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
