//! Lets `!cache/keep.db` take effect after `cache/`. Git never enters that folder, and so drops the file in silence.

use std::{collections::HashMap, path::Path};

use ignore::gitignore::{Gitignore, GitignoreBuilder};

use crate::catalog::MAX_DEPTH;

/// The folders on the way to what the exceptions name.
#[derive(Debug)]
pub struct Ways {
    matcher: Gitignore,
    /// For each pattern of the matcher, the place among the lines of the last exception that leads through it.
    places: HashMap<String, usize>,
}

impl Ways {
    pub fn of<'a>(lines: impl Iterator<Item = &'a str>) -> Result<Self, ignore::Error> {
        let mut places = HashMap::new();
        for (place, path) in lines.enumerate().filter_map(|(place, line)| Some((place, named_path(line)?))) {
            let ends = path.trim_end_matches('/').match_indices('/').take(MAX_DEPTH.into());
            places.extend(ends.map(|(end, _)| (format!("/{}", &path[..end]), place)));
        }
        let (mut builder, mut folders) = (GitignoreBuilder::new("."), Vec::from_iter(places.keys()));
        folders.sort_by_key(|folder| places[*folder]);
        for folder in folders {
            // A slash inside brackets ends no folder, and leaves a part that is no pattern.
            let _ = builder.add_line(None, folder);
        }
        Ok(Self { matcher: builder.build()?, places })
    }

    /// The place of the last exception that may match under `folder`.
    pub fn through(&self, folder: &Path) -> Option<usize> {
        self.places.get(self.matcher.matched(folder, true).inner()?.original()).copied()
    }
}

/// The path of an exception that names one. An exception for any depth reaches into no excluded folder.
pub fn named_path(line: &str) -> Option<&str> {
    line.strip_prefix("!/").filter(|path| !path.starts_with("**"))
}
