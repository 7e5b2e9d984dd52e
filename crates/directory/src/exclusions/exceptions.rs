//! Lets `!cache/keep.db` take effect after `cache/`. Git never enters that folder, and so drops the file in silence.

use std::collections::{BTreeSet, HashMap};

use ignore::gitignore::{Gitignore, GitignoreBuilder};

/// Given the matcher of `lines`, one that enters each excluded folder that a later exception names, and leaves out all
/// that it holds instead.
pub fn obeyed(as_git: Gitignore, lines: &[&str]) -> Result<Gitignore, ignore::Error> {
    let places = HashMap::<&str, usize>::from_iter(lines.iter().copied().zip(0..));
    // Each folder, after the place of the line that excludes it, and its depth.
    let mut entered = BTreeSet::new();
    for (own_place, path) in (0..).zip(lines).filter_map(|(place, line)| Some((place, line.strip_prefix("!/")?))) {
        let mut excluded_at = None;
        let folders = path.trim_end_matches('/').match_indices('/').map(|(end, _)| &path[..end]);
        for (depth, folder) in folders.take(usize::from(crate::catalog::MAX_DEPTH)).enumerate() {
            // What matches the text of a wildcard need not match the folders that it stands for.
            if !folder.contains(['*', '?', '[', '\\'])
                && let Some(glob) = as_git.matched(folder, true).inner()
            {
                excluded_at = places.get(glob.original()).copied().max(excluded_at).filter(|_| !glob.is_whitelist());
            }
            match excluded_at {
                Some(place) if place > own_place => break,
                place => entered.extend(place.map(|place| (place, depth, folder))),
            }
        }
    }
    if entered.is_empty() {
        return Ok(as_git);
    }
    let (mut builder, mut entered) = (GitignoreBuilder::new("."), entered.into_iter().peekable());
    for (place, line) in lines.iter().enumerate() {
        builder.add_line(None, line)?;
        while let Some((.., folder)) = entered.next_if(|it| it.0 == place) {
            builder.add_line(None, &format!("/{folder}/*"))?.add_line(None, &format!("!/{folder}/"))?;
        }
    }
    builder.build()
}
