//! Produces a backup's stream: reads the files, follows those that are renamed meanwhile, and appends the catalog.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    io,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use gridvault_api::Doubt;
use gridvault_client::{Findings, Piece};
use parking_lot::Mutex;

use crate::{
    BackupOptions, Entry, Error, Problem, Result, Severity,
    cursor::Cursor,
    inventory::{Age, Inventory, State},
    items::Item,
    live::Live,
    metadata::describe_stamp,
    mount_points,
    moves::{Inode, Moved, Moves, wait_for_reports_along},
    omissions::Omissions,
    pieces::Sender,
    read::read_all,
    readings::Readings,
    scan::scan,
    spooled::{Spooled, Spooler},
    stamps::{Stamps, wait_out_ticks},
    tape::Tape,
};

/// A file that is still escaping after this many scans is recorded as a loss.
const MAX_SCANS: usize = 6;
const MAX_RESTLESS_NAMED: usize = 10;

/// Runs on a thread of its own.
pub(crate) struct Source {
    pub top: Arc<OwnedFd>,
    pub options: BackupOptions,
    pub sender: Sender,
    pub totals: Totals,
    /// How much of the stream has been sent.
    pub sent_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Totals {
    pub files: usize,
    pub read_files: usize,
    pub read_bytes: u64,
    pub problems: Vec<Problem>,
}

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

impl Source {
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
        let mut inventory = self.follow_changes(inventory)?;
        let with_files = mount_points::check(&mut inventory, mount_points, &self.options)?;
        self.finish(inventory, &with_files, mount_points)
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
        if rustix::fs::fstat(&self.top).map_err(io::Error::from)?.st_nlink == 0 && is_only_a_top(&later)? {
            return Err(io::Error::other("the directory itself was deleted during the backup").into());
        }
        inventory.doubt(&moves.take_reused_numbers())?;
        let mut inventory = inventory.merge(later)?;
        // These files may have been written since their file system was synced, so they get no stamps.
        self.read(&mut inventory, None, &Mutex::default())?;
        let stale = inventory.stale_directories(&self.top, scanned, usize::MAX)?;
        wait_for_reports_along(&self.top, &stale);
        Ok((inventory, stale.is_empty()))
    }

    /// Reads all unread files. Later rounds are for the hard links whose first names have let them down.
    fn read(
        &mut self,
        inventory: &mut Inventory,
        stamps: Option<&Stamps>,
        first_round: &Mutex<Readings>,
    ) -> Result<()> {
        let later_round = &Mutex::default();
        for (shares_links, readings) in [(true, first_round), (true, later_round), (false, later_round)] {
            if inventory.items.has.unread {
                *readings.lock() = Readings::new(shares_links);
                self.read_a_round(inventory, stamps, readings)?;
            }
        }
        Ok(inventory.fail_unmounted(&self.top)?)
    }

    fn read_a_round(
        &mut self,
        inventory: &mut Inventory,
        stamps: Option<&Stamps>,
        readings: &Mutex<Readings>,
    ) -> Result<()> {
        let (Self { top, options, sender, totals, sent_bytes }, Inventory { items, problems, .. }) = (self, inventory);
        let due = readings.lock().due(items);
        let end = read_all(top, options, due, stamps, *sent_bytes, sender, |files, mut new_problems| {
            totals.read_files += files.iter().filter(|file| file.item.seen.state == State::Kept).count();
            problems.append(&mut new_problems);
            let mut readings = readings.lock();
            files.into_iter().for_each(|file| readings.push(file));
        })?;
        totals.read_bytes += end - std::mem::replace(sent_bytes, end);
        let readings = readings.lock().clone();
        problems.extend(readings.apply(std::mem::take(items), |item| items.push(&item))?);
        Ok(())
    }

    /// Decides whether the backup may be stored, and if so ends its stream with the catalog.
    fn finish(
        self,
        Inventory { items, mut problems, .. }: Inventory,
        mount_points: &HashSet<PathBuf>,
        expected: &mount_points::Expected,
    ) -> Result<Totals> {
        let why_unchecked = expected.unknown.as_deref();
        let (mut catalog, mut kept, mut has_files) = (Spooler::default(), 0, false);
        // An entry that has gone or failed is kept only if the next lies in it.
        let (mut doubtful, mut live) = (None::<Entry>, Live::default());
        items.for_each(|path, Item { mut entry, seen }| {
            if entry.is_torn {
                let severity = if self.options.allow_changing { Severity::Warning } else { Severity::Doubt };
                let why = "it kept changing while it was read, so what is stored may be a mixture; \
                           back up a snapshot, or accept that with --allow-changing";
                problems.push(Problem::new(severity, path, why));
            }
            if entry.modified.make_possible() {
                let why = "its time of modification has a billion nanoseconds or more, and is stored with fewer";
                problems.push(Problem::warning(path, why));
            }
            entry.is_mount_point = seen.is_mount_point && mount_points.contains(path);
            let (above, is_kept) =
                (doubtful.take().filter(|it| it.depth < entry.depth), entry.depth == 0 || seen.state == State::Kept);
            for entry in above.iter().chain(is_kept.then_some(&entry)) {
                catalog.push(entry);
                entry.file().into_iter().for_each(|file| live.add(file.range()));
                (kept, has_files) = (kept + 1, has_files || !entry.is_directory());
            }
            doubtful = (!is_kept).then_some(entry);
        })?;
        drop(items);
        problems.sort_by(|a, b| (&a.path, &a.what).cmp(&(&b.path, &b.what)));
        problems.dedup();
        let missing = problems.iter().filter(|problem| problem.is_missing());
        let loss = problems.iter().find(|problem| problem.severity == Severity::Loss);
        match loss {
            Some(loss) if self.options.put.replace => return Err(Error::Incomplete(loss.clone())),
            // A tree of mount points whose mounts have failed has nothing but directories.
            None if self.options.put.refuse_empty && !has_files => {
                return Err(problems.first().cloned().map_or(Error::Empty, Error::AllLeftOut));
            }
            _ => {}
        }
        let is_a_mount_missing = problems.iter().any(mount_points::is_about_a_missing_one);
        let doubts = [
            problems.iter().any(|problem| problem.severity == Severity::Doubt).then_some(Doubt::KeptChanging),
            is_a_mount_missing.then_some(Doubt::MountMissing),
            why_unchecked.map(|_| Doubt::MountUnchecked),
        ];
        let findings = Findings {
            has_omissions: missing.clone().next().is_some(),
            has_no_mounts: !is_a_mount_missing && mount_points.is_empty() && why_unchecked.is_none(),
            has_no_dead_bytes: live.gaps(self.sent_bytes).next().is_none(),
            doubt: doubts.into_iter().flatten().max(),
            missing_mounts: mount_points::names_of_missing(&problems, why_unchecked.map(|_| mount_points)),
            mounts: expected.names_its_mounts.then(|| mount_points::name_of_all(mount_points)),
            ..Findings::default()
        };
        let unchecked = why_unchecked.map(|why| {
            let what = "a mount may be missing, since the backup before this one cannot be read";
            Problem::new(Severity::Doubt, "".as_ref(), format_args!("{what} ({why}); if none is, pass --allow-empty"))
        });
        self.sender.blocking_send(vec![Piece::Findings(findings.into())])?;
        let omissions = Some(Omissions::of(&self.options.exclusions, &problems));
        self.sender.end_with(Spooled { omissions, ..catalog.finish(self.sent_bytes, missing) })?;
        problems.extend(unchecked);
        Ok(Totals { files: kept - 1, problems, ..self.totals })
    }
}

fn is_only_a_top(inventory: &Inventory) -> io::Result<bool> {
    let mut walk = inventory.items.walk();
    Ok(walk.next()?.and(walk.next()?).is_none())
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
