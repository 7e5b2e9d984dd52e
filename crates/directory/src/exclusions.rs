//! What a backup leaves out: patterns as in `.gitignore`, and the grid's own data directory.

use std::{fmt::Debug, path::Path};

use ignore::gitignore::{Gitignore, GitignoreBuilder};

use crate::{Error, Result};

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
    /// Each of `lines` is as in a `.gitignore` file in `top`. So are `patterns`, but they may also begin with the path of
    /// `top`, as a shell completes them.
    pub fn new<'a>(top: &Path, lines: impl IntoIterator<Item = &'a str>, patterns: &[String]) -> Result<Self> {
        let top = std::path::absolute(top)?;
        let prefix = top.to_string_lossy();
        let prefix = prefix.trim_end_matches('/');
        let mut builder = GitignoreBuilder::new(".");
        for line in lines {
            builder.add_line(None, &escape_braces(line))?;
        }
        for pattern in patterns {
            let (negation, rest) = pattern.split_at(usize::from(pattern.starts_with('!')));
            let under_top = rest.strip_prefix(prefix).filter(|rest| rest.starts_with('/') && !prefix.is_empty());
            if under_top.is_some() && top.join(prefix.trim_start_matches('/')).is_dir() {
                return Err(Error::AmbiguousPattern(pattern.clone()));
            }
            builder.add_line(None, &escape_braces(&format!("{negation}{}", under_top.unwrap_or(rest))))?;
        }
        Ok(Self(Some(builder.build()?).filter(|patterns| !patterns.is_empty())))
    }

    pub(crate) fn excludes(&self, directory: &Path, name: &Path, is_directory: bool) -> bool {
        self.0.as_ref().is_some_and(|patterns| patterns.matched(directory.join(name), is_directory).is_ignore())
    }
}

/// To git a brace is a character like any other, but the library takes `{a,b}` for a choice.
fn escape_braces(line: &str) -> String {
    let (mut escaped, mut rest) = (String::new(), line);
    while let Some(first) = rest.chars().next() {
        let length = match first {
            '\\' => 1 + rest[1..].chars().next().map_or(0, char::len_utf8),
            // A class takes no escapes. Its first member may be a `]`.
            '[' => {
                let start = 1 + usize::from(rest[1..].starts_with(['!', '^']));
                rest.match_indices(']').find(|&(at, _)| at > start).map_or(1, |(at, _)| at + 1)
            }
            _ => first.len_utf8(),
        };
        escaped.extend(matches!(first, '{' | '}').then_some('\\'));
        escaped.push_str(&rest[..length]);
        rest = &rest[length..];
    }
    escaped
}
