//! Names that are there all the time, while the files and folders that bear them are replaced.

use std::{os::unix::fs::symlink, thread, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::*;

const PAGES: [&str; 4] = ["live/a", "live/deep/b", "live/deep/c", "live/z"];

impl Tree {
    /// Exchanges a folder for a new one with the same pages, and deletes the old.
    fn publish(&self, folder: &str) {
        // The new things must be younger than the backup by the file system's coarse clock too.
        thread::sleep(Duration::from_millis(12));
        let (stage, live) = (self.0.path().join("outside/stage"), self.0.path().join(folder));
        PAGES
            .iter()
            .filter_map(|page| page.strip_prefix(folder))
            .for_each(|it| self.make(&format!("outside/stage{it}")));
        renameat_with(CWD, &stage, CWD, &live, RenameFlags::EXCHANGE).unwrap();
        fs::remove_dir_all(stage).unwrap();
    }
}

#[test]
fn a_folder_that_is_exchanged_at_random_moments_loses_no_name() {
    let mut complete = 0;
    for seed in 0..40 {
        let dice = Mutex::new(StdRng::seed_from_u64(seed));
        let (kept, missing) = Tree::with(&PAGES).back_up(move |tree, _, _| match dice.lock().random_range(0..5) {
            0 | 1 => tree.publish("live"),
            2 => tree.publish("live/deep"),
            _ => {}
        });
        let has_all = PAGES.iter().all(|page| kept.contains(&page.into()));
        assert!(has_all || !missing.is_empty(), "seed {seed}: {kept:?}");
        complete += usize::from(missing.is_empty());
    }
    assert!(complete >= 20, "{complete}");
}

#[test]
fn a_file_whose_successor_is_away_when_its_turn_comes_keeps_its_earlier_reading() {
    let (kept, missing) =
        Tree::with(&["live/a", "live/z", "other/late/"]).back_up(|tree, scans, listed| match (scans, listed) {
            (1, "other/late") => tree.publish("live"),
            (2, "other/late") => tree.rename("live", "outside/old"),
            _ => {}
        });
    assert!(kept.contains(&"live/a".into()) && missing.is_empty(), "{kept:?} {missing:?}");
}

#[test]
fn a_folder_that_leaves_a_link_in_its_place_is_no_loss() {
    for moment in ["", "docs", "docs/old"] {
        let (kept, missing) = Tree::with(&["docs/old/letter", "docs/note"]).back_up(move |tree, scans, listed| {
            if (scans, listed) == (1, moment) {
                tree.rename("docs", "papers");
                symlink("papers", tree.0.path().join("docs")).unwrap();
            }
        });
        assert_eq!(kept, ["", "docs", "papers", "papers/note", "papers/old", "papers/old/letter"].map(Path::new));
        assert!(missing.is_empty(), "{missing:?}");
    }
}
