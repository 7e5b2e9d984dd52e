//! `gridvault diff`: lists what has changed between two versions of a directory.

use std::{path::PathBuf, pin::pin};

use anyhow::Context;
use futures::{TryStreamExt, try_join};
use gridvault_api::{Key, Version};
use gridvault_directory::{Browser, Change, Entry, changes, escaped, path_bytes};
use serde_json::json;

use super::{
    console::{named, note, print},
    files::json_line,
    target::{DomainArg, parse_version},
};
use crate::connect::GridArgs;

#[derive(clap::Args)]
pub struct Args {
    /// The backup's name
    key: Key,
    #[arg(value_name = "V1", value_parser = parse_version)]
    /// The version to compare with
    old: Version,
    #[arg(value_name = "V2", value_parser = parse_version)]
    /// The version whose changes are listed: + added, - removed, M modified, m for other metadata alone, and ? for
    /// what either backup could not read
    new: Version,
    /// Only this file or directory of the backup
    path: Option<PathBuf>,
    /// Print one JSON object a line, with path, change (added, removed, modified, metadata or missing), old_bytes and
    /// new_bytes
    // Off by default, since people read the output; turn it on in scripts (journal 1361).
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    domain: DomainArg,
}

pub async fn run(grid: &GridArgs, args: Args) -> anyhow::Result<()> {
    let scope = args.domain.connect_for_content(grid).await?;
    let open = async |version| {
        let root = scope.look_up(&args.key, Some(version)).await?;
        let browser =
            Browser::open(&scope.client, &root).await.with_context(|| format!("cannot compare {}", named(&root)))?;
        if root.is_incomplete() {
            note(format_args!("{} lacks files that could not be read when it was made", named(&root)));
        }
        anyhow::Ok((browser, scope.client.open(&root)))
    };
    let (old, new) = try_join!(open(args.old), open(args.new))?;
    let (browsers, readers, typed) = ([old.0, new.0], [old.1, new.1], args.path.clone().unwrap_or_default());
    let (path, _) = match browsers[0].try_to_find(&typed).await? {
        Some(found) => found,
        None => browsers[1].find(&typed).await.context("neither version has that path")?,
    };
    let mut changes = pin!(changes(&browsers, &readers, &path));
    while let Some((change, (path, entries))) = changes.try_next().await? {
        let path = &*path_bytes(if path.as_os_str().is_empty() { ".".as_ref() } else { &path });
        if !print(line(change, path, &entries, args.json))? {
            break;
        }
    }
    Ok(())
}

fn line(change: Change, path: &[u8], entries: &[Option<Entry>; 2], as_json: bool) -> String {
    let (sign, name) = match change {
        Change::Added => ('+', "added"),
        Change::Removed => ('-', "removed"),
        Change::Modified => ('M', "modified"),
        Change::Metadata => ('m', "metadata"),
        Change::Missing => ('?', "missing"),
    };
    let [old, new] = entries.each_ref().map(|entry| Some(entry.as_ref()?.file()?.bytes));
    let slash = if *entries != [None, None] && entries.iter().flatten().all(Entry::is_directory) { "/" } else { "" };
    match as_json {
        true => json_line(json!({"change": name, "old_bytes": old, "new_bytes": new}), [("path", Some(path))]),
        false => format!("{sign} {}{slash}", escaped(path)),
    }
}
