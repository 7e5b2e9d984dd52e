//! `gridvault files`: lists the files in a backup of a directory.

use std::{os::unix::ffi::OsStrExt, path::PathBuf};

use anyhow::Context;
use gridvault_api::{Key, Version};
use gridvault_directory::{Encoded, Entry, Kind, Problem, escaped};
use serde_json::{Value, json};
use time::UtcDateTime;

use super::{
    console::{named, note, print},
    target::{DomainArg, LastKnownArg, parse_version},
};
use crate::connect::GridArgs;

const LINES_AT_ONCE: usize = 256;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    /// Only this file or directory of the backup
    path: Option<PathBuf>,
    /// This version rather than the newest
    #[arg(long, value_name = "V", value_parser = parse_version)]
    version: Option<Version>,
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
    let scope = args.domain.connect(grid).await?;
    let client = &scope.client;
    let root = args.last_known.look_up(&scope, &args.key, args.version).await?;
    let cannot_list = || format!("cannot list {}", named(&root));
    let catalog = Encoded::fetch(client, &root).await.and_then(|encoded| encoded.decode()).with_context(cannot_list)?;
    let path = args.path.unwrap_or_default();
    let chosen = catalog.find(&path).with_context(cannot_list)?;
    let missing = catalog.missing(&catalog.path(chosen.start));
    let line = |index| line(catalog.path(index).as_os_str().as_bytes(), &catalog.entries()[index], args.json);
    for start in (chosen.start.max(1)..chosen.end).step_by(LINES_AT_ONCE) {
        if !print((start..chosen.end).take(LINES_AT_ONCE).map(line).collect::<Vec<_>>().join("\n"))? {
            break;
        }
    }
    for lost in &missing {
        if !print(missing_line(lost, args.json))? {
            break;
        }
    }
    if root.is_incomplete() {
        note(format_args!("{} lacks files that could not be read when it was made", named(&root)));
    }
    Ok(())
}

fn missing_line(Problem { path, what, .. }: &Problem, as_json: bool) -> String {
    let path = path.strip_prefix(".").unwrap_or(path).as_os_str().as_bytes();
    match as_json {
        true => json_line(json!({"type": "missing", "error": what}), [("path", Some(path))]),
        false => format!("? {:51}  {} ({what})", "missing", escaped(path)),
    }
}

fn line(path: &[u8], entry: &Entry, as_json: bool) -> String {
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
        return json_line(fields, [("path", Some(path)), ("target", target)]);
    }
    let (path, target) = (escaped(path), target.map(|target| format!(" -> {}", escaped(target))).unwrap_or_default());
    let torn = if entry.is_torn { " (torn: it kept changing while it was read)" } else { "" };
    format!("{letter} {mode:04o} {user:>5} {group:>5} {bytes:>12}  {time}  {path}{target}{torn}")
}

/// Adds paths to a JSON object. Only a name that JSON cannot hold is escaped, and `restore` takes that too.
fn json_line<const N: usize>(mut object: Value, paths: [(&str, Option<&[u8]>); N]) -> String {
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
