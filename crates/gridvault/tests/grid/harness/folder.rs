//! What can happen to a node's folder. Nothing here knows the formats in it.

use std::{
    fs::{self, OpenOptions},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
};

pub(super) fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

pub fn wipe(folder: &Path) {
    fs::remove_dir_all(folder).unwrap();
    fs::create_dir(folder).unwrap();
}

/// Makes `to` a copy of `from`, whatever it held before.
pub fn copy_folder(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Flips a bit every `every` bytes, from byte `first` on, in every file that is long enough.
pub fn rot(folder: &Path, first: u64, every: usize) {
    let mut flipped = 0;
    for path in files(folder) {
        // A live node may remove a file meanwhile.
        let Ok(file) = OpenOptions::new().read(true).write(true).open(path) else { continue };
        for offset in (first..file.metadata().unwrap().len()).step_by(every) {
            let mut byte = [0];
            if file.read_exact_at(&mut byte, offset).is_ok() {
                file.write_all_at(&[byte[0] ^ 0x10], offset).unwrap();
                flipped += 1;
            }
        }
    }
    assert!(flipped > 0, "nothing in {} could rot", folder.display());
}
