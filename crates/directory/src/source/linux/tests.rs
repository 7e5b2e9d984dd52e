//! Changes a tree at chosen moments of a backup's scans.

mod overlay;
mod replaced;

use std::{fmt, fs, sync::Arc};

use futures::TryStreamExt;
use parking_lot::Mutex;
use tempfile::TempDir;

use super::*;
use crate::{BackupOptions, Exclusions, OwnStore, Pattern, cursor::open_top};

struct Tree(TempDir);

impl Tree {
    /// A path that ends with a slash is a directory's.
    fn with(paths: &[&str]) -> Self {
        let tree = Self(tempfile::tempdir().unwrap());
        paths.iter().for_each(|path| tree.make(path));
        tree
    }

    fn make(&self, path: &str) {
        let (directory, name) = path.rsplit_once('/').unwrap_or(("", path));
        fs::create_dir_all(self.0.path().join(directory)).unwrap();
        if !name.is_empty() {
            fs::write(self.0.path().join(path), "").unwrap();
        }
    }

    fn rename(&self, from: &str, to: &str) {
        fs::rename(self.0.path().join(from), self.0.path().join(to)).unwrap();
    }

    /// Backs up all but `outside`. Calls `change` whenever a directory has been listed and its names are yet to be looked up, with the number of the
    /// scan and the directory's path. Returns the paths that are kept, and those that are named as missing.
    fn back_up(self, change: impl Change) -> (Vec<PathBuf>, Vec<PathBuf>) {
        let (top, path) = (Arc::new(open_top(self.0.path()).unwrap()), self.0.path().to_owned());
        let meddler = Meddler { tree: self, scans: Mutex::new(0), change: Box::new(change) };
        let exclusions = Exclusions::new("/".as_ref(), [Pattern::typed("/outside")]).unwrap();
        let options = BackupOptions { own_store: Some(Arc::new(meddler)), exclusions, ..BackupOptions::default() };
        let mut inventory = scan(&top, &options, None).unwrap();
        let (sender, pieces) = crate::pieces::channel();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        std::thread::spawn(move || runtime.block_on(pieces.try_collect::<Vec<_>>()));
        let mut source =
            Source { path, top, options, sender, totals: Totals::default(), sent_bytes: 0, hashes: Default::default() };
        source.read(&mut inventory, None, &Mutex::default()).unwrap();
        let inventory = source.follow_changes(inventory).unwrap();
        let mut kept = Vec::new();
        inventory.items.for_each(|path, it| kept.extend((it.seen.state == State::Kept).then(|| path.into()))).unwrap();
        (kept, inventory.problems.into_iter().filter(Problem::is_missing).map(|it| it.path).collect())
    }
}

trait Change: Fn(&Tree, usize, &str) + Send + Sync + 'static {}

impl<F: Fn(&Tree, usize, &str) + Send + Sync + 'static> Change for F {}

/// A scan asks it about each directory that it has listed.
struct Meddler {
    tree: Tree,
    scans: Mutex<usize>,
    change: Box<dyn Change>,
}

impl OwnStore for Meddler {
    fn is_at(&self, path: &Path, _: &[Box<[u8]>]) -> bool {
        let mut scans = self.scans.lock();
        *scans += usize::from(path == "");
        (self.change)(&self.tree, *scans, path.to_str().unwrap());
        false
    }
}

impl fmt::Debug for Meddler {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Meddler")
    }
}

/// Hides `box-1` and what it holds from each scan but the last, which finds it as `box-6`.
fn keep_the_box_moving(tree: &Tree, scans: usize, listed: &str) {
    if scans < MAX_SCANS && listed.is_empty() {
        tree.rename(&format!("box-{scans}"), &format!("box-{}", scans + 1));
    }
}

#[test]
fn what_hides_in_a_moving_folder_and_leaves_it_during_the_last_scan_is_named_as_missing() {
    let (_, missing) = Tree::with(&["box-1/project/ledger"]).back_up(|tree, scans, listed| {
        keep_the_box_moving(tree, scans, listed);
        if listed == "box-6" {
            tree.rename("box-6/project", "project");
        }
    });
    assert_eq!(missing, [Path::new("./project")]);
}

#[test]
fn a_file_that_loses_its_name_to_another_during_the_last_scan_is_named_as_missing() {
    let (_, missing) = Tree::with(&["box-1/", "log"]).back_up(|tree, scans, listed| {
        keep_the_box_moving(tree, scans, listed);
        if scans == MAX_SCANS && listed.is_empty() {
            tree.rename("log", "log.1");
            tree.make("log");
        }
    });
    assert_eq!(missing, [Path::new("./log.1")]);
}

#[test]
fn a_folder_that_comes_to_rest_for_the_last_scan_is_stored_whole() {
    let (kept, missing) = Tree::with(&["box-1/project/ledger", "box-1/empty/"]).back_up(keep_the_box_moving);
    assert_eq!(kept, ["", "box-6", "box-6/empty", "box-6/project", "box-6/project/ledger"].map(Path::new));
    assert!(missing.is_empty(), "{missing:?}");
}

#[test]
fn what_is_deleted_or_brought_in_during_the_last_scan_is_no_loss() {
    let tree = Tree::with(&["box-1/", "spool/old/letter", "outside/parcel/letter"]);
    let (_, missing) = tree.back_up(|tree, scans, listed| {
        keep_the_box_moving(tree, scans, listed);
        if scans == MAX_SCANS && listed == "spool" {
            fs::remove_dir_all(tree.0.path().join("spool/old")).unwrap();
            tree.rename("outside/parcel", "spool/parcel");
        }
    });
    assert!(missing.is_empty(), "{missing:?}");
}
