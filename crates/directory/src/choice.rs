//! Finds what the paths and patterns that a user has typed mean in a backup.

use std::{
    ops::Range,
    path::{Path, PathBuf},
};

use futures::TryStreamExt;
use globset::{Glob, GlobBuilder};
use regex::{Regex, bytes};

use crate::{
    Browser, Catalog, Entry, Error, Problem, Result,
    catalog::{Order, steps},
    escaped,
    names::{name_bytes, order, os_name, path_bytes},
};

/// Part of a catalog: some entries with all that lies under them, and the directories on the way to them.
pub struct Choice {
    pub catalog: Catalog,
    pub chosen: Vec<Range<usize>>,
    /// What the backup could not read, and may have been chosen otherwise.
    pub missing: Vec<Problem>,
    pub has_patterns: bool,
}

/// What one typed path means.
struct Meaning {
    /// The path itself, or the directory in which all that a pattern matches must lie.
    path: PathBuf,
    pattern: Option<Regex>,
}

impl Browser {
    /// The entry at a typed path, and its true path. A name may also be given as it is [`escaped`], and is refused if it
    /// then has two meanings.
    pub async fn find(&self, typed: &Path) -> Result<(PathBuf, Entry)> {
        match self.try_to_find(typed).await? {
            Some(found) => Ok(found),
            None => Err(self.why_absent(typed).await?),
        }
    }

    pub async fn try_to_find(&self, typed: &Path) -> Result<Option<(PathBuf, Entry)>> {
        let mut path = PathBuf::new();
        for step in steps(typed) {
            let given = &*name_bytes(step.as_os_str());
            if !given.contains(&b'\\') {
                path.push(os_name(given));
                continue;
            }
            let mut meant = self.children(&path).await?;
            meant.retain(|entry| *entry.name == *given || escaped(&entry.name).as_bytes() == given);
            match &meant[..] {
                [] => return Ok(None),
                [entry] => path.push(entry.os_name()),
                _ => return Err(Error::TwoMeanings(escaped(given))),
            }
        }
        Ok(self.entry(&path).await?.map(|entry| (path, entry)))
    }

    async fn why_absent(&self, typed: &Path) -> Result<Error> {
        if let Some(lost) = self.unread().await?.into_values().rfind(|lost| lost.concerns(typed)) {
            return Ok(Error::Missing(lost));
        }
        // People give a file the path that it had on its machine.
        for skipped in 1..steps(typed).count().min(16) {
            if let Some((path, _)) = self.try_to_find(&PathBuf::from_iter(steps(typed).skip(skipped))).await? {
                return Ok(Error::NoSuchPath(typed.into(), Some(path)));
            }
        }
        Ok(Error::NoSuchPath(typed.into(), None))
    }

    /// Fails unless each path names something. One that names nothing as it is, and has wildcards, is a pattern.
    pub async fn choose(&self, typed: &[PathBuf]) -> Result<Choice> {
        let mut meanings = Vec::new();
        for typed in typed {
            meanings.push(match self.try_to_find(typed).await? {
                Some((path, _)) => Meaning { path, pattern: None },
                None if has_wildcards(typed) => as_pattern(typed)?,
                None => return Err(self.why_absent(typed).await?),
            });
        }
        let mut scopes = Vec::from_iter(meanings.iter().map(|meaning| &*meaning.path));
        scopes.sort_by(|a, b| order(a, b));
        scopes.dedup_by(|later, earlier| later.starts_with(earlier));

        let mut chooser = Chooser::new(&meanings);
        for (number, &scope) in scopes.iter().enumerate() {
            let is_new = |above: &&Path| number == 0 || !scopes[number - 1].starts_with(above);
            for above in Vec::from_iter(scope.ancestors().skip(1).take_while(is_new)).into_iter().rev() {
                self.entry(above).await?.map(|entry| chooser.visit(above, entry)).transpose()?;
            }
            let mut walk = self.walk(scope);
            while let Some((path, entry)) = walk.try_next().await? {
                chooser.visit(&path, entry)?;
            }
        }
        if let Some(&(unmatched, ..)) = chooser.patterns.iter().find(|(.., has_matched)| !has_matched) {
            // Nothing tells what a directory held that could not be read.
            return Err(
                match self.unread().await?.into_values().find(|lost| lost.concerns(&meanings[unmatched].path)) {
                    Some(lost) => Error::Missing(lost),
                    None => self.why_absent(&typed[unmatched]).await?,
                },
            );
        }
        let mut missing = self.missing().await?;
        missing.retain(|lost| scopes.iter().any(|scope| lost.concerns(scope)));
        let has_patterns = !chooser.patterns.is_empty();
        Ok(Choice { catalog: Catalog::new(chooser.entries), chosen: chooser.chosen, missing, has_patterns })
    }
}

fn has_wildcards(path: impl AsRef<Path>) -> bool {
    path_bytes(path.as_ref()).iter().any(|byte| b"*?[{\\".contains(byte))
}

/// As with exclusions, a pattern without a slash matches at any depth.
fn as_pattern(typed: &Path) -> Result<Meaning> {
    let is_anchored = typed.components().count() > 1;
    let whole = Path::new(if is_anchored { "" } else { "**" }).join(PathBuf::from_iter(steps(typed)));
    let pattern = str::from_utf8(&path_bytes(&whole))
        .ok()
        .and_then(|text| GlobBuilder::new(text).literal_separator(true).empty_alternates(true).build().ok());
    let pattern = pattern.ok_or_else(|| Error::NoSuchPath(typed.into(), None))?;
    let path = whole.components().take_while(|step| !has_wildcards(step)).collect();
    let too_complex =
        |_| Error::Pattern(format!("the pattern {:.100}", typed.to_string_lossy()), "it is too complex".into());
    Ok(Meaning { path, pattern: Some(by_characters(&pattern).map_err(too_complex)?) })
}

/// The library's own expression goes by bytes, so to it `ü` is two characters. This is the same one, for text.
fn by_characters(glob: &Glob) -> Result<Regex, regex::Error> {
    let unescape = |escape: &bytes::Captures| match escape.get(1) {
        Some(digits) => Vec::from_iter(u8::from_str_radix(&String::from_utf8_lossy(digits.as_bytes()), 16)),
        None => escape[0].to_vec(),
    };
    // To the library, a `**` that is only a part of a name is two of `*`.
    let by_bytes = glob.regex().trim_start_matches("(?-u)").replace("[^/]*[^/]*", ".*");
    let text = bytes::Regex::new(r"\\\\|\\x([89a-f][0-9a-f])")?.replace_all(by_bytes.as_bytes(), unescape);
    Regex::new(&format!("(?s){}", String::from_utf8_lossy(&text)))
}

#[derive(Default)]
struct Chooser<'a> {
    /// Sorted.
    paths: Vec<&'a Path>,
    /// Each with its position among what was typed, and whether it has matched anything.
    patterns: Vec<(usize, &'a Regex, bool)>,
    entries: Vec<Entry>,
    chosen: Vec<Range<usize>>,
    /// The depth of the chosen entry that the walk is under.
    chosen_depth: Option<u16>,
    /// The directories that the walk is in, and in which nothing has been chosen yet.
    pending: Vec<Entry>,
    order: Order,
}

impl<'a> Chooser<'a> {
    fn new(meanings: &'a [Meaning]) -> Self {
        let mut paths = Vec::from_iter(meanings.iter().filter(|it| it.pattern.is_none()).map(|it| &*it.path));
        paths.sort();
        let patterns = (0..).zip(meanings).filter_map(|(number, it)| Some((number, it.pattern.as_ref()?, false)));
        Self { paths, patterns: patterns.collect(), ..Self::default() }
    }

    fn visit(&mut self, path: &Path, entry: Entry) -> Result<()> {
        // Pages that are no neighbours have not been checked against each other.
        self.order.step_to(&entry).map_err(Error::Malformed)?;
        self.pending.retain(|above| above.depth < entry.depth);
        self.chosen_depth.take_if(|depth| entry.depth <= *depth);
        let mut is_meant = self.chosen_depth.is_none() && self.paths.binary_search(&path).is_ok();
        for (.., has_matched) in self
            .patterns
            .iter_mut()
            .filter(|it| entry.depth > 0 && it.1.is_match(&String::from_utf8_lossy(&path_bytes(path))))
        {
            (is_meant, *has_matched) = (true, true);
        }
        if is_meant && self.chosen_depth.is_none() {
            self.chosen_depth = Some(entry.depth);
            self.entries.append(&mut self.pending);
            self.chosen.push(self.entries.len()..self.entries.len());
        }
        match self.chosen.last_mut().filter(|_| self.chosen_depth.is_some()) {
            Some(range) => {
                range.end += 1;
                self.entries.push(entry);
            }
            None => self.pending.push(entry),
        }
        Ok(())
    }
}
