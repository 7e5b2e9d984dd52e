//! Gives things their names in the directory of a restore, and nowhere else.
//!
//! A thing is made only in a directory that is held open, with all above it, and is no link. It replaces only what that
//! directory lists under exactly its name. So whatever a file system's rules for case, short names or accents are, two names that
//! it takes for one give an error.

use std::{
    ffi::OsString,
    fs::File,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use super::{Listed, Top, system};

/// Holds the directories on the way to the last that it has entered.
pub(super) struct Way<'a> {
    top: &'a Top,
    /// The top comes first.
    held: Vec<(OsString, File)>,
}

impl<'a> Way<'a> {
    pub fn new(top: &'a Top) -> Self {
        Self { top, held: Vec::new() }
    }

    pub fn enter(&mut self, path: &Path) -> io::Result<&File> {
        if self.held.is_empty() {
            self.held.push((OsString::new(), system::hold(&self.top.0, None)?));
        }
        let shared = self.held[1..].iter().zip(path).take_while(|((held, _), name)| held == name).count();
        self.held.truncate(1 + shared);
        let mut whole = self.top.at(&PathBuf::from_iter(path.iter().take(shared)));
        for name in path.iter().skip(shared) {
            whole.push(name);
            let directory = system::hold(&whole, Some(&self.held[self.held.len() - 1].1))?;
            self.held.push((name.into(), directory));
        }
        Ok(&self.held[self.held.len() - 1].1)
    }

    /// Has `make` create a thing under a private name beside `path`, and then gives it that name. `old` is listed there.
    pub fn put<T>(
        &mut self,
        path: &Path,
        old: Option<&Listed>,
        make: impl FnOnce(&Path, &File) -> io::Result<T>,
    ) -> io::Result<T> {
        let (whole, draft) = (self.top.at(path), self.top.at(&beside(path)));
        let directory = self.enter(path.parent().unwrap_or(path))?;
        let outcome = make(&draft, directory).and_then(|made| move_in(&draft, &whole, directory, old).map(|()| made));
        if outcome.is_err() {
            let _ = system::remove(&draft, directory);
        }
        outcome
    }
}

fn beside(path: &Path) -> PathBuf {
    path.with_file_name(format!(".gridvault-{:016x}.partial", rand::random::<u64>()))
}

fn move_in(draft: &Path, path: &Path, directory: &File, old: Option<&Listed>) -> io::Result<()> {
    let take_the_name = || system::rename(draft, path, directory, false).map_err(unless_taken);
    match old {
        None => take_the_name(),
        // A directory is replaced only if it is empty.
        Some(Listed { is_directory: true, may_be_a_link: false, .. }) => {
            system::remove(path, directory).and_then(|()| take_the_name())
        }
        // Windows replaces no file that is read-only, and no link to a directory, but lets them be renamed.
        Some(_) => system::rename(draft, path, directory, true).or_else(|_| {
            let aside = beside(path);
            system::rename(path, &aside, directory, false)?;
            take_the_name().inspect_err(|_| _ = system::rename(&aside, path, directory, false))?;
            let stays = |why| io::Error::other(format!("it is restored, but the old one stays as {aside:?}: {why}"));
            system::remove(&aside, directory).map_err(stays)
        }),
    }
}

pub(super) fn unless_taken(error: io::Error) -> io::Error {
    let why = "the file system takes its name for that of another file, as when two differ only in case";
    if error.kind() == ErrorKind::AlreadyExists { io::Error::other(why) } else { error }
}

/// Why Windows can have no file of this name, or only one that its programs cannot open.
pub(super) fn refusal(name: &[u8]) -> Option<&'static str> {
    const DEVICES: [&str; 6] = ["CON", "PRN", "AUX", "NUL", "CONIN$", "CONOUT$"];
    let stem =
        String::from_utf8_lossy(name.split(|&byte| byte == b'.').next()?).trim_end_matches(' ').to_ascii_uppercase();
    let port = stem.strip_prefix("COM").or(stem.strip_prefix("LPT"));
    if name.iter().any(|byte| *byte < b' ' || br#"<>:"\|?*"#.contains(byte)) {
        Some(r#"a name on Windows cannot have any of < > : " \ | ? * or a control character"#)
    } else if crate::names::utf16::encode(name).contains(&0) {
        Some("its name is not UTF-8, so Windows has no characters for it")
    } else if name.ends_with(b".") || name.ends_with(b" ") {
        Some("a name on Windows cannot end with a dot or a space")
    } else if DEVICES.contains(&&*stem) || port.is_some_and(|it| it.chars().count() == 1 && "123456789¹²³".contains(it))
    {
        Some("its name is that of a device on Windows")
    } else {
        None
    }
}
