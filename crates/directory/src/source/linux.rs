//! Reads a tree on Linux, and follows the files that are renamed meanwhile.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    io,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    time::SystemTime,
};

use gridvault_os::stalls::watched;
use parking_lot::Mutex;

use super::{MAX_RESTLESS_NAMED, MAX_SCANS, Source, Totals};
use crate::{
    Problem, Result, Severity,
    cursor::Cursor,
    inventory::{Age, Inventory, State},
    items::Item,
    linux::leads_to,
    metadata::describe_stamp,
    mount_points,
    moves::{Inode, Moved, Moves, wait_for_reports_along},
    omissions::Omissions,
    read::LinuxRound,
    readings::Readings,
    scan::scan,
    stamps::{Stamps, wait_out_ticks},
    tape::Tape,
};

/// A file or directory whose path led nowhere when its turn came, or that was seen to move.
#[derive(Default)]
struct Fugitive {
    path: PathBuf,
    /// How often that has happened. What is deleted goes only once.
    escapes: usize,
    /// It counts as deleted if it is absent from this many more scans. Zero once it has been found.
    scans_to_go: usize,
}

type Fugitives = HashMap<Inode, Fugitive>;

impl Source<OwnedFd> {
    /// The data of the unchanged files has been sent. The first round of reading is noted in `first_round` as it goes.
    /// `mount_points` are those that are expected to have files.
    pub fn run(
        mut self,
        mut inventory: Inventory,
        first_round: &Mutex<Readings>,
        mount_points: &mount_points::Expected,
    ) -> Result<Totals> {
        let stamps = Stamps::after_scan(inventory.has_a_fresh_stamp);
        self.read(&mut inventory, Some(&stamps), first_round)?;
        let inventory = self.follow_changes(inventory)?;
        self.finish(inventory, mount_points)
    }

    /// Scans again if the tree has changed, and reads what has turned up.
    ///
    /// A busy tree never stands still, so only what is older than the backup is followed to the end. One more scan finds
    /// what a move hid from the first. What has gone counts as deleted once it is absent from a scan during which nothing
    /// changed, or else from two in a row, or three if it has been seen to move. A directory is safe only if it has
    /// stayed in its place during the last scan and its reading. And nothing can have hidden from the last scan.
    ///
    /// What escapes for the first time in the last scan is let go. An earlier scan that saw all moves has either kept
    /// each thing that was in the tree, or counted an escape. So this one was deleted or brought in from outside, unless
    /// it was once kept.
    ///
    /// An untraceable file of an overlay escapes as a copy that looks new. So all of an overlay's files count as old until
    /// a scan has seen all moves, and again whenever such a file is out of sight. Until then, a file that was made during
    /// the backup is safe only if it has stayed in its place, since it may have the number of one that was kept and deleted.
    fn follow_changes(&mut self, mut inventory: Inventory) -> Result<Inventory> {
        let mut fugitives = Fugitives::new();
        note_escapes(&inventory, HashMap::new(), &mut fugitives, 2)?;
        if fugitives.is_empty() && !inventory.is_stale(&self.top, inventory.began)? {
            return Ok(inventory);
        }
        let (mut is_certain, mut has_seen_all_before) = (false, false);
        let (mut once_kept, mut kept_and_moved) = (Tape::default(), HashSet::new());
        let mut restless = BTreeSet::new();
        let mut age = Age { began: inventory.began, all_traced: None };
        for scans in 2..=MAX_SCANS {
            let (moves, mut untraceable) = (Moves::new(age), HashMap::new());
            inventory.items.for_each(|path, Item { seen, .. }| {
                seen.kept_as().iter().for_each(|inode| once_kept.push(inode));
                untraceable.extend(seen.untraceable_as().map(|inode| (inode, path.to_owned())));
            })?;
            let is_exact;
            (inventory, is_exact) = moves.listen_during(|| self.scan_again(inventory, &moves))??;
            for fugitive in fugitives.values_mut() {
                fugitive.scans_to_go = if is_exact { 0 } else { fugitive.scans_to_go.saturating_sub(1) };
            }
            let Moved { things: moved, is_all, restless: unwatched } = moves.moved(&self.top, &self.options)?;
            inventory.doubt(&moves.take_reused_numbers())?;
            is_certain = is_all || is_exact;
            has_seen_all_before |= is_all && scans < MAX_SCANS;
            let moved_inodes = HashSet::from_iter(moved.keys().copied());
            let is_moved = |kept: &io::Result<Inode>| !kept.as_ref().is_ok_and(|inode| !moved_inodes.contains(inode));
            kept_and_moved = once_kept.read().filter(is_moved).collect::<io::Result<_>>()?;
            note_escapes(&inventory, moved, &mut fugitives, 3)?;
            note_found(&inventory, &moved_inodes, &mut fugitives)?;
            untraceable = still_untraceable(&inventory, untraceable, moves)?;
            age.all_traced = age.all_traced.or(is_all.then(SystemTime::now));
            for (inode, path) in untraceable.into_iter().filter(|_| !is_exact) {
                // Nothing links its copy to it, so only a scan during which nothing changes shows that none is hiding.
                fugitives.insert(inode, Fugitive { path, escapes: 2, scans_to_go: MAX_SCANS });
                age.all_traced = None;
                has_seen_all_before &= scans + 1 >= MAX_SCANS;
            }
            inventory.drop_former_names()?;
            if is_certain && fugitives.values().all(|fugitive| fugitive.scans_to_go == 0) {
                return Ok(inventory);
            }
            // Where times have whole seconds, all scans could otherwise pass before a directory can be seen to rest.
            let stat = |path: &PathBuf| Cursor::new(&self.top).stat(path).ok();
            wait_out_ticks(unwatched.iter().filter_map(stat).map(|stat| describe_stamp(&stat)));
            restless.extend(unwatched);
        }
        // What has moved is dropped if something else has taken its path, or if it is an empty directory.
        let mut dropped = kept_and_moved;
        inventory.items.for_each(|_, item| _ = item.seen.kept_as().map(|inode| dropped.remove(&inode)))?;
        let lost =
            fugitives.iter().filter(|(inode, it)| it.escapes > 1 && it.scans_to_go > 0 || dropped.contains(inode));
        let lost = HashSet::<&Path>::from_iter(lost.map(|(_, fugitive)| &*fugitive.path));
        let topmost = lost.iter().filter(|path| !path.ancestors().skip(1).any(|above| lost.contains(above)));
        let why = "it was moved each time that it was to be read";
        inventory.problems.extend(topmost.map(|path| Problem::loss(path, why)));
        // What has escaped only once may have hidden until then, unless an earlier scan saw all moves.
        if !is_certain || !has_seen_all_before {
            let severity = if self.options.allow_changing { Severity::Warning } else { Severity::Gap };
            inventory.problems.push(Problem::new(severity, "".as_ref(), why_uncertain(&restless)));
        }
        Ok(inventory)
    }

    /// Adds a scan, and reads what it has found. Also returns whether no name came or went meanwhile.
    fn scan_again(&mut self, mut inventory: Inventory, moves: &Moves) -> Result<(Inventory, bool)> {
        let scanned = SystemTime::now();
        let later = scan(&self.top, &self.options, Some(moves))?;
        inventory.doubt(&moves.take_reused_numbers())?;
        let (earlier, mut inventory) = (inventory.items.clone(), inventory.merge(later)?);
        // These files may have been written since their file system was synced, so they get no stamps.
        self.read(&mut inventory, None, &Mutex::default())?;
        inventory.fall_back_on(earlier)?;
        // What is taken from a tree that has lost its place is not deleted from the one that is meant.
        if !watched("", || leads_to(&self.path, &self.top)) {
            return Err(
                io::Error::other("the directory itself was deleted, moved or replaced during the backup").into()
            );
        }
        let stale = inventory.stale_directories(&self.top, scanned, usize::MAX)?;
        wait_for_reports_along(&self.top, &stale);
        Ok((inventory, stale.is_empty()))
    }

    /// Without `stamps`, no file keeps its stamp.
    fn read(
        &mut self,
        inventory: &mut Inventory,
        stamps: Option<&Stamps>,
        first_round: &Mutex<Readings>,
    ) -> Result<()> {
        let top = &*self.top.clone();
        self.read_in_rounds(inventory, first_round, || LinuxRound { top, stamps, links: Default::default() })?;
        Ok(inventory.fail_unmounted(top)?)
    }
}

fn why_uncertain(restless: &BTreeSet<PathBuf>) -> String {
    let named = Vec::from_iter(restless.iter().take(MAX_RESTLESS_NAMED).map(|path| Path::new(".").join(path)));
    let place = match restless.len() - named.len() {
        _ if named.is_empty() => "faster than they could be followed".into(),
        0 => format!("in {named:?}, which cannot be watched"),
        more => format!("in {named:?} and {more} more, which cannot be watched"),
    };
    format!(
        "{} {place}, so what was moved may be missing; back up a snapshot, or accept that with \
         --allow-changing. On a local disk it also helps to be root, or to raise fs.inotify.max_user_watches",
        Omissions::RESTLESS
    )
}

/// Notes what has `moved`, and what has gone since the latest scan saw it, unless it was made during the backup.
fn note_escapes(
    inventory: &Inventory,
    mut moved: HashMap<Inode, PathBuf>,
    fugitives: &mut Fugitives,
    scans_to_go: usize,
) -> io::Result<()> {
    if inventory.items.has.gone {
        // The hard links to one file escape together.
        inventory.items.for_each(|path, Item { seen, .. }| {
            if seen.state == State::Gone && !seen.is_new && !seen.is_former {
                moved.insert(seen.identity.device_and_inode(), path.into());
            }
        })?;
    }
    for (inode, path) in moved {
        let fugitive = fugitives.entry(inode).or_default();
        *fugitive = Fugitive { path, escapes: fugitive.escapes + 1, scans_to_go };
    }
    Ok(())
}

/// Notes the fugitives that are safe. A file is that under a former name too. A directory is only if the latest scan has
/// listed it, and neither it nor any above it has `moved`.
fn note_found(inventory: &Inventory, moved: &HashSet<Inode>, fugitives: &mut Fugitives) -> io::Result<()> {
    if fugitives.is_empty() {
        return Ok(());
    }
    let mut moved_depth = None;
    inventory.items.for_each(|_, Item { entry, seen }| {
        let inode = seen.identity.device_and_inode();
        moved_depth = moved_depth.filter(|&depth| entry.depth > depth);
        moved_depth = moved_depth.or(moved.contains(&inode).then_some(entry.depth));
        let is_safe = match entry.is_directory() {
            true => seen.state == State::Kept && !seen.is_former && moved_depth.is_none(),
            false => seen.kept_as().is_some(),
        };
        if is_safe {
            fugitives.entry(inode).and_modify(|found| found.scans_to_go = 0);
        }
    })
}

/// The untraceable files that are not kept, of those from `before` the latest scan and those that it or `moves` has met.
fn still_untraceable(
    inventory: &Inventory,
    mut before: HashMap<Inode, PathBuf>,
    moves: Moves,
) -> io::Result<HashMap<Inode, PathBuf>> {
    if inventory.items.has.untraceable {
        inventory.items.for_each(|path, item| before.extend(item.seen.untraceable_as().map(|it| (it, path.into()))))?;
    }
    before.extend(moves.into_untraceable());
    if !before.is_empty() {
        inventory.items.for_each(|_, item| _ = item.seen.kept_as().map(|inode| before.remove(&inode)))?;
    }
    Ok(before)
}

#[cfg(test)]
mod tests;
