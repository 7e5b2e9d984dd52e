//! `gridvault files`: lists the files in a backup of a directory.

use std::{
    future::ready,
    path::{Path, PathBuf},
};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use gridvault_api::{Key, Root, rfc3339};
use gridvault_directory::{Browser, Entry, Error, Kind, Problem, escaped, is_directory, path_bytes};
use serde_json::{Value, json};
use time::UtcDateTime;

use super::{
    console::{named, note, print, shown},
    target::{DomainArg, LastKnownArg, Scope, VersionArg},
};
use crate::connect::GridArgs;

const LINES_AT_ONCE: usize = 256;
const VERSIONS_AT_ONCE: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    /// Only this file or directory of the backup
    path: Option<PathBuf>,
    #[command(flatten)]
    version: VersionArg,
    /// Show PATH itself in each version that has it. JSON then also has version and version_time
    // Off by default, since it reads a part of every version's catalog (journal 1361).
    #[arg(long, requires = "path", conflicts_with_all = ["version", "at"])]
    versions: bool,
    /// Print one JSON object a line, with path, type, bytes, mode, user, group, time (RFC 3339), target and torn. A file that
    /// the backup could not read has only path, error and the type `missing`. A name that is not UTF-8 is escaped, and
    /// path_hex or target_hex has the bytes
    // Off by default, since people read the output; turn it on in scripts. Not measured, and no journal entry.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    last_known: LastKnownArg,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let path = args.path.clone().unwrap_or_default();
    if args.versions {
        return list_versions(&args.domain.connect_for_content(grid).await?, &args, &path).await;
    }
    let scope = args.domain.connect_to_read(grid, &args.key, &args.version, args.last_known.last_known).await?;
    let root = args.last_known.look_up(&scope, &args.key, &args.version).await?;
    scope.check_seal(&root)?;
    let cannot_list = || format!("cannot list {}", named(&root));
    let browser = Browser::open(&scope.client, &root).await.with_context(cannot_list)?;
    let (path, _) = browser.find(&path).await.with_context(cannot_list)?;
    let entries = browser.walk(&path).try_filter(|(_, entry)| ready(entry.depth > 0));
    let mut lines = entries.map_ok(|(path, entry)| line(&path, &entry, None, args.json)).try_chunks(LINES_AT_ONCE);
    while let Some(lines) = lines.try_next().await.map_err(|error| error.1).with_context(cannot_list)? {
        if !print(lines.join("\n"))? {
            break;
        }
    }
    for lost in browser.missing().await.with_context(cannot_list)?.iter().filter(|lost| lost.concerns(&path)) {
        if !print(missing_line(lost, None, args.json))? {
            break;
        }
    }
    if root.is_incomplete() {
        note(format_args!("{} lacks files that could not be read when it was made", named(&root)));
    }
    Ok(())
}

async fn list_versions(scope: &Scope, args: &Args, path: &Path) -> anyhow::Result<()> {
    let mut roots =
        scope.client.versions(&args.key, args.last_known.last_known).await.map_err(|it| args.last_known.advise(it))?;
    roots.retain(is_directory);
    roots.sort_by_key(Root::order);
    let look = |root: Root| async move {
        if !args.last_known.last_known {
            // Only by a lookup does the audit log know which version an administrator reads.
            drop(scope.client.look_up(&root.key, Some(root.version)).await);
        }
        match async { Browser::open(&scope.client, &root).await?.find(path).await }.await {
            Ok((path, entry)) => Ok(Some(line(&path, &entry, Some(&root), args.json))),
            Err(Error::Missing(lost)) => Ok(Some(missing_line(&lost, Some(&root), args.json))),
            Err(Error::NoSuchPath(..)) => Ok(None),
            Err(error) => Err(error).with_context(|| format!("cannot list {}", named(&root))),
        }
    };
    let (mut lines, mut is_found, mut failure) =
        (stream::iter(roots).map(look).buffered(VERSIONS_AT_ONCE), false, None);
    while let Some(line) = lines.next().await {
        match line {
            Ok(line) => is_found |= line.map(print).transpose()?.is_some(),
            Err(error) => failure.replace(error).into_iter().for_each(|earlier| note(format_args!("{earlier:#}"))),
        }
    }
    let absent = || gridvault_api::Error::NotFound(format!("no version of {} has {path:?}", shown(&args.key))).into();
    failure.or_else(|| (!is_found).then(absent)).map_or(Ok(()), Err)
}

/// The start of a line about one of several versions, as text and as JSON.
fn about(version: Option<&Root>, mut fields: Value) -> (String, Value) {
    let Some(Root { version, time_ms, .. }) = version else { return (String::new(), fields) };
    (fields["version"], fields["version_time"]) = (version.0.into(), rfc3339(*time_ms).into());
    (format!("v{:<4} {}  ", version.0, rfc3339(*time_ms)), fields)
}

fn missing_line(Problem { path, what, .. }: &Problem, version: Option<&Root>, as_json: bool) -> String {
    let path = &*path_bytes(path.strip_prefix(".").unwrap_or(path));
    let (start, fields) = about(version, json!({"type": "missing", "error": what}));
    match as_json {
        true => json_line(fields, [("path", Some(path))]),
        false => format!("{start}? {:51}  {} ({what})", "missing", escaped(path)),
    }
}

fn line(path: &Path, entry: &Entry, version: Option<&Root>, as_json: bool) -> String {
    let path = &*path_bytes(path);
    let (letter, kind) = match entry.kind {
        Kind::Directory => ('d', "directory"),
        Kind::File(_) => ('-', "file"),
        Kind::Symlink(_) => ('l', "symlink"),
        Kind::Fifo => ('p', "fifo"),
        Kind::Socket => ('s', "socket"),
        Kind::CharacterDevice(..) => ('c', "character-device"),
        Kind::BlockDevice(..) => ('b', "block-device"),
    };
    let target = if let Kind::Symlink(target) = &entry.kind { Some(&target[..]) } else { None };
    let (Entry { mode, user, group, .. }, bytes) = (entry, entry.file().map_or(0, |file| file.bytes));
    let time = date(entry.modified.seconds);
    if as_json {
        let mode = format!("{mode:04o}");
        let fields = json!({"type": kind, "bytes": bytes, "mode": mode, "user": user, "group": group, "time": time, "torn": entry.is_torn});
        return json_line(about(version, fields).1, [("path", Some(path)), ("target", target)]);
    }
    let (path, target) = (escaped(path), target.map(|target| format!(" -> {}", escaped(target))).unwrap_or_default());
    let torn = if entry.is_torn { " (torn: it kept changing while it was read)" } else { "" };
    let (start, _) = about(version, Value::Null);
    format!("{start}{letter} {mode:04o} {user:>5} {group:>5} {bytes:>12}  {time}  {path}{target}{torn}")
}

/// Adds paths to a JSON object. Only a name that JSON cannot hold is escaped, and `restore` takes that too.
pub fn json_line<const N: usize>(mut object: Value, paths: [(&str, Option<&[u8]>); N]) -> String {
    let as_text = |name: &[u8]| str::from_utf8(name).map_or_else(|_| escaped(name), str::to_owned);
    for (field, path) in paths {
        object[field] = path.map(|path| Vec::from_iter(path.split(|&byte| byte == b'/').map(as_text)).join("/")).into();
        if let Some(path) = path.filter(|path| str::from_utf8(path).is_err()) {
            object[format!("{field}_hex")] = String::from_iter(path.iter().map(|byte| format!("{byte:02x}"))).into();
        }
    }
    // JSON allows some control characters as they are, but they must not reach a terminal.
    let harmless = |c: char| if c.is_control() { format!("\\u{:04x}", u32::from(c)) } else { c.into() };
    let line = object.to_string();
    if line.contains(char::is_control) { line.chars().map(harmless).collect() } else { line }
}

/// In RFC 3339, or as `@SECONDS` outside the years that it can express.
fn date(seconds: i64) -> String {
    let Some(time) = UtcDateTime::from_unix_timestamp(seconds).ok().filter(|time| time.year() >= 0) else {
        return format!("@{seconds}");
    };
    let ((year, month, day), (hour, minute, second)) = (time.to_calendar_date(), time.as_hms());
    format!("{year:04}-{:02}-{day:02}T{hour:02}:{minute:02}:{second:02}Z", u8::from(month))
}
