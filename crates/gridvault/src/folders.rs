//! The user's own folders.

use std::{env, path::PathBuf};

use anyhow::Context;

/// Where `gridvault local` keeps its grid, and where clients look for `client.toml`, unless they are told otherwise.
pub fn default_local() -> anyhow::Result<PathBuf> {
    let data = base("XDG_DATA_HOME", ".local/share");
    Ok(data.context("there is no home folder; set XDG_DATA_HOME, or pass --dir or --config")?.join("gridvault"))
}

/// Where programs keep their caches.
pub fn caches() -> Option<PathBuf> {
    base("XDG_CACHE_HOME", ".cache").filter(|folder| folder.is_absolute())
}

fn base(variable: &str, under_home: &str) -> Option<PathBuf> {
    if cfg!(windows) {
        // Unlike the roaming one, this folder does not take tokens to other machines.
        return env::var_os("LOCALAPPDATA").map(PathBuf::from).filter(|folder| folder.is_absolute());
    }
    let chosen = env::var_os(variable).map(PathBuf::from).filter(|folder| folder.is_absolute());
    chosen.or_else(|| Some(env::home_dir()?.join(under_home)))
}
