//! What a backup leaves out: patterns as in `.gitignore`, and the grid's own data directory.

use std::{fmt::Debug, path::Path};

use ignore::gitignore::{Gitignore, GitignoreBuilder};

use crate::Result;

/// Recognises a directory in which the grid that takes the backup keeps its own data. To store that would make the grid
/// grow by its own size with each backup.
pub trait OwnStore: Debug + Send + Sync {
    /// Whether the directory at `path`, relative to the top, is the grid's. `names` is its sorted listing.
    fn is_at(&self, path: &Path, names: &[Box<[u8]>]) -> bool;
}

/// The patterns of the paths that a backup leaves out.
#[derive(Clone, Debug, Default)]
pub struct Exclusions(Option<Gitignore>);

impl Exclusions {
    /// Each pattern is a line as in a `.gitignore` file in `top`. A pattern may also begin with the path of `top`.
    pub fn new<'a>(top: &Path, patterns: impl IntoIterator<Item = &'a str>) -> Result<Self> {
        let top = std::path::absolute(top)?;
        let top = top.to_string_lossy();
        let mut builder = GitignoreBuilder::new(".");
        for pattern in patterns {
            let (negation, rest) = pattern.split_at(usize::from(pattern.starts_with('!')));
            let under_top = rest.strip_prefix(top.trim_end_matches('/')).filter(|rest| rest.starts_with('/'));
            builder.add_line(None, &format!("{negation}{}", under_top.unwrap_or(rest)))?;
        }
        Ok(Self(Some(builder.build()?).filter(|patterns| !patterns.is_empty())))
    }

    pub(crate) fn excludes(&self, directory: &Path, name: &Path, is_directory: bool) -> bool {
        self.0.as_ref().is_some_and(|patterns| patterns.matched(directory.join(name), is_directory).is_ignore())
    }
}
