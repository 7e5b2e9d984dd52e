//! The default folder of the local grid.

use std::{env, path::PathBuf};

use anyhow::Context;

/// Where `gridvault local` keeps its grid, and where clients look for `client.toml`, unless they are told otherwise.
pub fn default_local() -> anyhow::Result<PathBuf> {
    let chosen = env::var_os("XDG_DATA_HOME").map(PathBuf::from).filter(|data| data.is_absolute());
    let data = chosen.or_else(|| Some(env::home_dir()?.join(".local/share")));
    Ok(data.context("there is no home folder; set XDG_DATA_HOME, or pass --dir or --config")?.join("gridvault"))
}
