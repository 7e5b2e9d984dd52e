//! What a backup leaves out: patterns as in `.gitignore`, and the grid's own data directory.
//!
//! Git takes any text for a pattern, and much that people write then matches nothing. Here such a pattern gets the
//! meaning that its writer can only have had in mind, or is refused.

mod exceptions;
#[cfg(any(windows, test))]
mod windows;

use std::{
    collections::HashMap,
    fmt::Debug,
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use ignore::gitignore::{Gitignore, GitignoreBuilder};

use crate::{Error, Result};

/// The largest list of patterns. It holds some 30,000.
pub const MAX_LIST_BYTES: usize = 1 << 20;
/// What is dropped around a pattern. A web page gives the last for a space.
const BLANKS: [char; 4] = [' ', '\t', '\n', '\u{a0}'];

/// Recognises a directory in which the grid that takes the backup keeps its own data. To store that would make the grid
/// grow by its own size with each backup.
pub trait OwnStore: Debug + Send + Sync {
    /// Whether the directory at `path`, relative to the top, is the grid's. `names` is its sorted listing.
    fn is_at(&self, path: &Path, names: &[Box<[u8]>]) -> bool;
}

/// A pattern as its user wrote it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pattern {
    pub text: String,
    /// The name of the list that it is in, and its line. `None` if it was typed as an argument.
    pub line: Option<(Arc<str>, usize)>,
}

impl Pattern {
    pub fn typed(text: &str) -> Self {
        Self { text: text.into(), line: None }
    }

    /// The patterns of a list in UTF-8, or in UTF-16 with a byte order mark.
    pub fn list(name: &str, bytes: &[u8]) -> Result<Vec<Self>> {
        if bytes.len() > MAX_LIST_BYTES {
            return Err(Error::Pattern(name.into(), "a list of patterns may have at most 1 MiB".into()));
        }
        let (name, (text, ..)) = (Arc::<str>::from(name), encoding_rs::UTF_8.decode(bytes));
        // Before a line feed one carriage return ends the line. Any other is a character, as in the name that macOS
        // gives a folder's icon.
        let lines = text.split(if text.contains('\n') { '\n' } else { '\r' });
        let lines = lines.map(|line| line.strip_suffix('\r').unwrap_or(line)).zip(1..);
        let patterns = lines.filter(|(text, _)| !text.trim_start().starts_with('#'));
        Ok(patterns.map(|(text, line)| Self { text: text.into(), line: Some((name.clone(), line)) }).collect())
    }

    /// The pattern in the library's syntax, or why it is refused. `None` if it is blank.
    fn translate(&self, top: &Path) -> Result<Option<String>, String> {
        let text = trim(&self.text);
        let (negation, body) = text.split_at(usize::from(text.starts_with('!')));
        let is_doubtful = |c: char| c.is_whitespace() && (c != '\r' || self.line.is_none());
        if body.trim().is_empty() {
            return Ok(None);
        } else if text.starts_with(is_doubtful) || text.strip_suffix(is_doubtful).is_some_and(|it| !escapes_next(it)) {
            return Err(r"it begins or ends with unusual white space; remove that, or write \ before it".into());
        } else if let Some(why) = misunderstanding(body) {
            return Err(why.into());
        }
        let path = self.without_top(body, top)?;
        let steps = Vec::from_iter(path.split('/').filter(|step| !matches!(*step, "" | ".")));
        if steps.contains(&"..") {
            return Err("`..` matches nothing; write the path from the directory down".into());
        }
        let start = match path.trim_end_matches('/').contains('/') {
            true => "/",
            false if path.starts_with('#') => "\\",
            false => "",
        };
        let end = if path.ends_with('/') { "/" } else { "" };
        Ok(Some(escape_braces(&format!("{negation}{start}{}{end}", steps.join("/")))))
    }

    /// A shell completes a path from the current directory or from the root, and not from the backup's top.
    fn without_top<'a>(&self, path: &'a str, top: &Path) -> Result<&'a str, String> {
        if let Some(rest) = path.strip_prefix("./").filter(|_| self.line.is_none())
            && let Some(here) = subfolder_that_has(rest, top)
        {
            let (from_here, from_top) = (Path::new("/").join(here).join(rest), format!("/{rest}"));
            return Err(format!("`./` may be the current folder or the top; write {from_here:?} or {from_top:?}"));
        }
        let Some((prefix, rest)) = split_at_top(path, top) else { return Ok(path) };
        let is_in_tree = || top.join(prefix.trim_start_matches('/')).is_dir();
        match self.line.is_none() && prefix.starts_with('/') {
            _ if prefix.split('/').any(|step| step == "..") => Ok(rest),
            true if is_in_tree() => Err(format!(
                "{prefix:?} is both the directory's own path and a folder in it; write {rest:?} or \".{path}\""
            )),
            true => Ok(rest),
            false if is_in_tree() => Ok(path),
            false => {
                Err(format!("a pattern's path begins inside the directory, and {prefix:?} is not; write {rest:?}"))
            }
        }
    }
}

impl std::fmt::Display for Pattern {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "the pattern {:?}", trim(&self.text))?;
        self.line.iter().try_for_each(|(list, line)| write!(formatter, " in line {line} of {list}"))
    }
}

/// Drops the blanks around a pattern, except a last one that is escaped.
fn trim(text: &str) -> &str {
    let text = text.trim_start_matches(BLANKS);
    let end = text.trim_end_matches(BLANKS).len();
    let escaped = text[end..].chars().next().filter(|_| escapes_next(&text[..end]));
    &text[..end + escaped.map_or(0, char::len_utf8)]
}

fn escapes_next(text: &str) -> bool {
    text.bytes().rev().take_while(|&byte| byte == b'\\').count() % 2 == 1
}

/// Recognises the syntax of other programs, which here would match nothing.
fn misunderstanding(pattern: &str) -> Option<&'static str> {
    let escapes_a_letter = |part: &str| part.split('\\').skip(1).any(|rest| rest.starts_with(char::is_alphanumeric));
    let is_quoted = |quote| pattern.len() > 1 && pattern.starts_with(quote) && pattern.ends_with(quote);
    Some(match pattern.split_once('/') {
        _ if pattern.contains(['\0', char::REPLACEMENT_CHARACTER]) => "it is not in UTF-8; save the list as UTF-8",
        Some(("~" | "$HOME" | "${HOME}", _)) => "the home directory is not filled in; write its path",
        _ if pattern.split(r"\\").any(escapes_a_letter) => r"write / between folders, and \\ for a backslash in a name",
        _ if is_quoted('"') || is_quoted('\'') => r"a pattern takes no quotes; write \ before one that is in a name",
        _ if pattern.starts_with("- ") || pattern.starts_with("+ ") => {
            r"rsync's `- ` and `+ ` are not known here; write \ before one that is in a name"
        }
        _ if pattern.contains(" # ") || pattern.contains("\t#") => {
            r"a comment needs a line of its own; write \# for a # that is in a name"
        }
        _ => return None,
    })
}

/// The current directory's path from `top`, if it lies below that and `pattern` may match in it.
fn subfolder_that_has(pattern: &str, top: &Path) -> Option<PathBuf> {
    let here = fs::canonicalize(".").ok()?.strip_prefix(fs::canonicalize(top).ok()?).ok()?.to_owned();
    let first = pattern.split('/').find(|step| !matches!(*step, "" | "."))?;
    let is_listed = || fs::read_dir(".").into_iter().flatten().flatten().any(|it| it.file_name() == first);
    (here != Path::new("") && (first.contains(['*', '?', '[', '\\']) || is_listed())).then_some(here)
}

/// If a part of `path` leads to `top` from the current directory, that part and the rest.
fn split_at_top<'a>(path: &'a str, top: &Path) -> Option<(&'a str, &'a str)> {
    // Nothing in the tree is looked up, since it may be excluded because it hangs.
    let start = fs::canonicalize(if path.starts_with('/') { "/" } else { "." }).ok()?;
    if start.starts_with(fs::canonicalize(top).ok()?) && !path.starts_with("../") {
        return None;
    }
    let splits =
        path.trim_end_matches('/').match_indices('/').filter(|&(at, _)| at > 0).map(|(at, _)| path.split_at(at));
    let mut found = splits.map_while(|split| Some((identity(split.0.as_ref())?, split)));
    let top = identity(top)?;
    found.find(|(identity, _)| *identity == top).map(|(_, split)| split)
}

/// Nothing outside the tree is asked for more than the kernel knows.
#[cfg(target_os = "linux")]
fn identity(path: &Path) -> Option<(u64, u64)> {
    use std::os::unix::fs::MetadataExt;

    use rustix::fs::{AtFlags, CWD, StatxFlags, makedev, statx};
    match statx(CWD, path, AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT, StatxFlags::INO) {
        Err(rustix::io::Errno::NOSYS) => fs::metadata(path).ok().map(|about| (about.dev(), about.ino())),
        about => about.ok().map(|about| (makedev(about.stx_dev_major, about.stx_dev_minor), about.stx_ino)),
    }
}

#[cfg(not(target_os = "linux"))]
fn identity(path: &Path) -> Option<PathBuf> {
    fs::canonicalize(path).ok()
}

/// The patterns of the paths that a backup leaves out.
#[derive(Clone, Debug, Default)]
pub struct Exclusions(Option<Arc<Rules>>);

#[derive(Debug)]
struct Rules {
    matcher: Gitignore,
    /// The same without the exceptions for any depth, which reach into no excluded folder.
    matcher_if_excluded: Gitignore,
    /// Each pattern that is not blank, and its translation.
    patterns: Vec<(Pattern, String)>,
    /// For each translation, its last place among the patterns, and whether it has matched a name.
    lines: HashMap<String, (usize, AtomicBool)>,
    ways: exceptions::Ways,
}

impl Rules {
    /// The place of the pattern that excludes `path`, or a folder above it that is entered only for an exception.
    fn excluded_at(&self, path: &Path, is_directory: bool) -> Option<usize> {
        let on_a_way = path.ancestors().skip(1).take_while(|above| *above != "" && self.ways.through(above).is_some());
        let steps = Vec::from_iter(on_a_way).into_iter().rev().map(|above| (above, true)).chain([(path, is_directory)]);
        steps.fold(None, |excluded_at: Option<usize>, (path, is_directory)| {
            let matcher = if excluded_at.is_some() { &self.matcher_if_excluded } else { &self.matcher };
            let verdict = matcher.matched(path, is_directory);
            let Some((place, has_matched)) = verdict.inner().and_then(|it| self.lines.get(it.original())) else {
                return excluded_at;
            };
            if verdict.is_whitelist() && excluded_at > Some(*place) {
                return excluded_at;
            }
            has_matched.store(true, Relaxed);
            excluded_at.max(Some(*place)).filter(|_| verdict.is_ignore())
        })
    }
}

impl Exclusions {
    /// The patterns are as in a `.gitignore` file in `top`, so the last that matches decides.
    pub fn new(top: &Path, written: impl IntoIterator<Item = Pattern>) -> Result<Self> {
        #[cfg(windows)]
        let translate = windows::translate;
        #[cfg(not(windows))]
        let translate = Pattern::translate;
        Self::of(written.into_iter().map(|pattern| (translate(&pattern, top), pattern)))
    }

    /// Those that have these [translations](Self::translations).
    pub(crate) fn of_translations(lines: Vec<String>) -> Result<Self> {
        Self::of(lines.iter().map(|line| (Ok(Some(line.clone())), Pattern::typed(line))))
    }

    fn of(translated: impl Iterator<Item = (Result<Option<String>, String>, Pattern)>) -> Result<Self> {
        let (mut builder, mut patterns) = (GitignoreBuilder::new("."), Vec::new());
        for (translation, pattern) in translated {
            let refuse = |why: String| Error::Pattern(pattern.to_string(), why);
            let Some(line) = translation.map_err(refuse)? else { continue };
            builder.add_line(None, &line).map_err(|error| refuse(error.to_string()))?;
            patterns.push((pattern, line));
        }
        let too_many = |error: ignore::Error| Error::Pattern("the patterns".into(), error.to_string());
        let matcher = builder.build().map_err(too_many)?;
        let mut builder = GitignoreBuilder::new(".");
        for (_, line) in patterns.iter().filter(|(_, it)| !it.starts_with('!') || exceptions::named_path(it).is_some())
        {
            builder.add_line(None, line).map_err(too_many)?;
        }
        let matcher_if_excluded = builder.build().map_err(too_many)?;
        let ways = exceptions::Ways::of(patterns.iter().map(|(_, line)| line.as_str())).map_err(too_many)?;
        let lines = patterns.iter().zip(0..).map(|((_, line), place)| (line.clone(), (place, false.into()))).collect();
        Ok(Self(
            (!patterns.is_empty()).then(|| Arc::new(Rules { matcher, matcher_if_excluded, ways, patterns, lines })),
        ))
    }

    /// The patterns in their order, however they were written.
    pub(crate) fn translations(&self) -> impl Iterator<Item = &str> {
        self.0.iter().flat_map(|rules| &rules.patterns).map(|(_, translation)| translation.as_str())
    }

    /// Holds only for a name in a directory that is not excluded itself.
    pub(crate) fn excludes(&self, directory: &Path, name: &Path, is_directory: bool) -> bool {
        let Some(rules) = &self.0 else { return false };
        let path = directory.join(name);
        rules
            .excluded_at(&path, is_directory)
            .is_some_and(|place| !is_directory || rules.ways.through(&path) < Some(place))
    }

    /// Whether nothing that `directory` could hold would be kept.
    pub(crate) fn excludes_all_in(&self, directory: &Path) -> bool {
        let has_exceptions = |rules: &Arc<Rules>| match directory == "" {
            true => rules.lines.keys().any(|line| line.starts_with('!')),
            false => rules.ways.through(directory).is_some(),
        };
        // No file has this name, so only a pattern for all names matches it.
        self.excludes(directory, "\0".as_ref(), false) && !self.0.as_ref().is_some_and(has_exceptions)
    }

    /// The patterns that have left nothing out so far, apart from those with a `!`.
    pub fn unused(&self) -> impl Iterator<Item = &Pattern> {
        self.unmatched(false)
    }

    /// The patterns with a `!` that have kept nothing so far.
    pub fn unused_exceptions(&self) -> impl Iterator<Item = &Pattern> {
        self.unmatched(true)
    }

    fn unmatched(&self, exceptions: bool) -> impl Iterator<Item = &Pattern> {
        self.0.iter().flat_map(move |rules| {
            let is_unused =
                move |line: &String| line.starts_with('!') == exceptions && !rules.lines[line].1.load(Relaxed);
            rules.patterns.iter().filter(move |(_, line)| is_unused(line)).map(|(pattern, _)| pattern)
        })
    }
}

/// To git a brace is a character like any other, but the library takes `{a,b}` for a choice.
fn escape_braces(line: &str) -> String {
    let (mut escaped, mut rest) = (String::new(), line);
    while let Some(first) = rest.chars().next() {
        let length = match first {
            '\\' => 1 + rest[1..].chars().next().map_or(0, char::len_utf8),
            '[' => class_length(rest),
            _ => first.len_utf8(),
        };
        escaped.extend(matches!(first, '{' | '}').then_some('\\'));
        escaped.push_str(&rest[..length]);
        rest = &rest[length..];
    }
    escaped
}

/// Of the class with which `text` begins. A class takes no escapes. Its first member may be a `]`.
fn class_length(text: &str) -> usize {
    let start = 1 + usize::from(text[1..].starts_with(['!', '^']));
    text.match_indices(']').find(|&(at, _)| at > start).map_or(1, |(at, _)| at + 1)
}

#[cfg(test)]
mod tests;
