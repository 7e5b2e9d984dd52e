//! How a file's name, which may hold any bytes, is written as text, and as a path of this system.
//!
//! A catalog has a name from Windows in WTF-8. There a name becomes one step of a path whatever it holds, so that no catalog
//! can name a drive, a stream or another directory.

#[cfg(any(windows, test))]
pub(crate) mod utf16;

use std::{
    borrow::Cow,
    cmp::Ordering,
    ffi::OsStr,
    fmt::Write,
    path::{Path, PathBuf},
};

#[cfg(unix)]
mod system {
    use std::os::unix::ffi::OsStrExt;

    use super::*;

    pub type OsName<'a> = &'a OsStr;

    pub fn os_name(name: &[u8]) -> OsName<'_> {
        OsStr::from_bytes(name)
    }

    pub fn name_bytes(name: &OsStr) -> Cow<'_, [u8]> {
        name.as_bytes().into()
    }

    pub fn os_path(path: &[u8]) -> PathBuf {
        os_name(path).into()
    }

    /// The names of a path as a catalog has them, with `/` between them.
    pub fn path_bytes(path: &Path) -> Cow<'_, [u8]> {
        name_bytes(path.as_os_str())
    }

    /// The order of a catalog.
    pub fn order(one: &Path, other: &Path) -> Ordering {
        one.cmp(other)
    }

    pub fn quoted(path: &Path) -> String {
        format!("{path:?}")
    }
}

#[cfg(windows)]
mod system {
    use std::{
        ffi::OsString,
        os::windows::ffi::{OsStrExt, OsStringExt},
    };

    use super::*;

    pub type OsName<'a> = OsString;

    pub fn os_name(name: &[u8]) -> OsName<'_> {
        OsString::from_wide(&utf16::encode(name))
    }

    pub fn name_bytes(name: &OsStr) -> Cow<'_, [u8]> {
        utf16::decode(name.encode_wide()).into()
    }

    pub fn os_path(path: &[u8]) -> PathBuf {
        path.split(|&byte| byte == b'/').map(os_name).collect()
    }

    /// The names of a path as a catalog has them, with `/` between them.
    pub fn path_bytes(path: &Path) -> Cow<'_, [u8]> {
        let name = |step| if step == "\\" { Cow::default() } else { name_bytes(step) };
        Vec::from_iter(path.iter().map(name)).join(&b'/').into()
    }

    /// The order of a catalog.
    pub fn order(one: &Path, other: &Path) -> Ordering {
        one.iter().map(name_bytes).cmp(other.iter().map(name_bytes))
    }

    pub fn quoted(path: &Path) -> String {
        format!("\"{}\"", escaped(&path_bytes(path)))
    }
}

pub use system::*;

/// Escapes a name or a path, so that it can neither control a terminal nor be taken for another.
pub fn escaped(name: &[u8]) -> String {
    let mut escaped = String::new();
    for chunk in name.utf8_chunks() {
        for c in chunk.valid().chars() {
            if c.is_control() || c == '\\' { escaped.extend(c.escape_default()) } else { escaped.push(c) }
        }
        let _ = write!(escaped, "{}", chunk.invalid().escape_ascii());
    }
    escaped
}
