//! Produces a backup's stream: reads the files, follows those that are renamed meanwhile, and appends the catalog.

use std::{
    collections::{BTreeSet, HashMap, HashSet, hash_map},
    io,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use gridvault_client::Piece;
use tokio::sync::mpsc;

use crate::{
    BackupOptions, Encoded, Entry, Error, Problem, Result, Severity,
    cursor::Cursor,
    inventory::{Age, Inventory, State},
    metadata::describe_stamp,
    mount_points,
    moves::{Inode, Moved, Moves, wait_for_reports_along},
    read::{Unread, read_all},
    reuse::Reused,
    scan::scan,
    stamps::{Stamps, wait_out_ticks},
};

/// A file that is still escaping after this many scans is recorded as a loss.
const MAX_SCANS: usize = 6;
const MAX_RESTLESS_NAMED: usize = 10;
const MAX_NANOSECONDS: u32 = 999_999_999;

/// Runs on a thread of its own.
pub(crate) struct Source {
    pub top: Arc<OwnedFd>,
    pub options: BackupOptions,
    /// Sending `None` ends the stream.
    pub sender: mpsc::Sender<Option<Vec<Piece>>>,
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
    /// The `reused` data has been sent. `mount_points` are those that are expected to have files.
    pub fn run(mut self, mut inventory: Inventory, reused: Reused, mount_points: &[PathBuf]) -> Result<Totals> {
        self.sent_bytes = reused.bytes;
        reused.indexes.into_iter().for_each(|index| inventory.seen[index].state = State::Kept);
        let unread = inventory.those(State::Unread).filter_map(|index| inventory.catalog.entries[index].file()?.stamp);
        let stamps = Stamps::after_scan(unread);
        self.read(&mut inventory, Some(&stamps))?;
        let mut inventory = self.follow_changes(inventory)?;
        mount_points::check(&mut inventory, mount_points);
        self.finish(inventory)
    }

    fn send(&self, pieces: Option<Vec<Piece>>) -> io::Result<()> {
        self.sender.blocking_send(pieces).map_err(|_| io::ErrorKind::BrokenPipe.into())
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
        note_escapes(&inventory, HashMap::new(), &mut fugitives, 2);
        if fugitives.is_empty() && !inventory.is_stale(&self.top, inventory.began)? {
            return Ok(inventory);
        }
        let (mut is_certain, mut has_seen_all_before) = (false, false);
        let (mut once_kept, mut kept_and_moved) = (HashSet::new(), HashSet::new());
        let mut restless = BTreeSet::new();
        let mut age = Age { began: inventory.began, all_traced: None };
        for scans in 2..=MAX_SCANS {
            once_kept.extend(inventory.kept());
            let (moves, mut untraceable) = (Moves::new(age), HashMap::<_, _>::from_iter(inventory.untraceable()));
            let is_exact;
            (inventory, is_exact) = moves.listen_during(|| self.scan_again(inventory, &moves))??;
            for fugitive in fugitives.values_mut() {
                fugitive.scans_to_go = if is_exact { 0 } else { fugitive.scans_to_go.saturating_sub(1) };
            }
            let Moved { things: moved, is_all, restless: unwatched } = moves.moved(&self.top, &self.options)?;
            inventory.doubt(&moves.take_reused_numbers());
            is_certain = is_all || is_exact;
            has_seen_all_before |= is_all && scans < MAX_SCANS;
            kept_and_moved = moved.keys().copied().filter(|inode| once_kept.contains(inode)).collect();
            let still = HashSet::<_>::from_iter(still_directories(&inventory, &moved));
            note_escapes(&inventory, moved, &mut fugitives, 3);
            // A file is safe under a former name too. But a former directory may lack some of what it held.
            for (entry, seen) in inventory.catalog.entries.iter().zip(&inventory.seen) {
                let inode = seen.identity.device_and_inode();
                if still.contains(&inode) || (seen.kept_as().is_some() && !entry.is_directory()) {
                    fugitives.entry(inode).and_modify(|found| found.scans_to_go = 0);
                }
            }
            untraceable.extend(inventory.untraceable().chain(moves.into_untraceable()));
            inventory.kept().for_each(|inode| _ = untraceable.remove(&inode));
            age.all_traced = age.all_traced.or(is_all.then(SystemTime::now));
            for (inode, path) in untraceable.into_iter().filter(|_| !is_exact) {
                // Nothing links its copy to it, so only a scan during which nothing changes shows that none is hiding.
                fugitives.insert(inode, Fugitive { path, escapes: 2, scans_to_go: MAX_SCANS });
                age.all_traced = None;
                has_seen_all_before &= scans + 1 >= MAX_SCANS;
            }
            inventory = inventory.without_former_names();
            if is_certain && fugitives.values().all(|fugitive| fugitive.scans_to_go == 0) {
                return Ok(inventory);
            }
            // Where times have whole seconds, all scans could otherwise pass before a directory can be seen to rest.
            let stat = |path: &PathBuf| Cursor::new(&self.top).stat(path).ok();
            wait_out_ticks(unwatched.iter().filter_map(stat).map(|stat| describe_stamp(&stat)));
            restless.extend(unwatched);
        }
        // What has moved is dropped if something else has taken its path, or if it is an empty directory.
        let dropped = &kept_and_moved - &inventory.kept().collect();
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
        if later.seen.len() == 1 && rustix::fs::fstat(&self.top).map_err(io::Error::from)?.st_nlink == 0 {
            return Err(io::Error::other("the directory itself was deleted during the backup").into());
        }
        inventory.doubt(&moves.take_reused_numbers());
        let mut inventory = inventory.merge(later);
        // These files may have been written since their file system was synced, so they get no stamps.
        self.read(&mut inventory, None)?;
        let stale = inventory.stale_directories(&self.top, scanned)?;
        wait_for_reports_along(&self.top, &stale);
        Ok((inventory, stale.is_empty()))
    }

    /// Reads all unread files. The hard links to one file share its data, unless the name that is tried lets them down.
    fn read(&mut self, inventory: &mut Inventory, stamps: Option<&Stamps>) -> Result<()> {
        for share_links in [true, true, false] {
            let (to_read, links) = divide(inventory, share_links);
            self.read_these(inventory, &to_read, stamps)?;
            for (link, first) in links {
                let inode = |index: usize| inventory.catalog.entries[index].link.as_ref().map(|link| link.1);
                if inventory.seen[first].state == State::Kept && inode(first) == inode(link) {
                    inventory.share(first, link);
                }
            }
        }
        inventory.fail_unmounted(&self.top);
        Ok(())
    }

    fn read_these(&mut self, inventory: &mut Inventory, indexes: &[usize], stamps: Option<&Stamps>) -> Result<()> {
        let Inventory { catalog, seen, problems, .. } = inventory;
        let parents: Vec<_> = indexes.iter().map(|&index| catalog.parent(index)).collect();
        let mut directories = HashMap::new();
        for &parent in &parents {
            directories.entry(parent).or_insert_with(|| catalog.path(parent));
        }
        let entries = catalog.entries.iter_mut().enumerate().filter(|(index, _)| indexes.binary_search(index).is_ok());
        let unread = |((index, entry), parent): ((usize, _), _)| Unread {
            index,
            link_to: None,
            entry,
            directory: &directories[parent],
            seen: seen[index],
        };
        let mut files: Vec<_> = entries.zip(&parents).map(unread).collect();
        let end = read_all(&self.top, &self.options, &mut files, stamps, self.sent_bytes, problems, |pieces| {
            self.send(Some(pieces))
        })?;
        files.iter().zip(indexes).for_each(|(file, &index)| seen[index] = file.seen);
        self.totals.read_files += files.iter().filter(|file| file.seen.state == State::Kept).count();
        self.totals.read_bytes += end - std::mem::replace(&mut self.sent_bytes, end);
        for (link, first) in Vec::from_iter(files.iter().filter_map(|file| Some((file.index, file.link_to?)))) {
            match inventory.seen[first].state {
                State::Kept => inventory.share(first, link),
                _ => inventory.fail(link, "it is a link to a file that could not be read"),
            }
        }
        Ok(())
    }

    /// Decides whether the backup may be stored, and if so ends its stream with the catalog.
    fn finish(self, Inventory { mut catalog, seen, mut problems, .. }: Inventory) -> Result<Totals> {
        for index in 0..seen.len() {
            if catalog.entries[index].is_torn {
                let severity = if self.options.allow_changing { Severity::Warning } else { Severity::Doubt };
                let why = "it kept changing while it was read, so what is stored may be a mixture; \
                           back up a snapshot, or accept that with --allow-changing";
                problems.push(Problem::new(severity, &catalog.path(index), why));
            }
            if catalog.entries[index].modified.nanoseconds > MAX_NANOSECONDS {
                catalog.entries[index].modified.nanoseconds = MAX_NANOSECONDS;
                let why = "its time of modification has a billion nanoseconds or more, and is stored with fewer";
                problems.push(Problem::warning(&catalog.path(index), why));
            }
        }
        problems.sort_by(|a, b| (&a.path, &a.what).cmp(&(&b.path, &b.what)));
        problems.dedup();
        let is_kept = |index: usize| {
            let holds_any =
                catalog.entries.get(index + 1).is_some_and(|next| next.depth > catalog.entries[index].depth);
            index == 0 || seen[index].state == State::Kept || holds_any
        };
        let kept = (0..seen.len()).filter(|&index| is_kept(index)).map(|index| &catalog.entries[index]);
        let missing = problems.iter().filter(|problem| problem.is_missing());
        let loss = problems.iter().find(|problem| problem.severity == Severity::Loss);
        match loss {
            Some(loss) if self.options.put.replace => return Err(Error::Incomplete(loss.clone())),
            // A tree of mount points whose mounts have failed has nothing but directories.
            None if self.options.put.refuse_empty && kept.clone().all(Entry::is_directory) => {
                return Err(problems.first().cloned().map_or(Error::Empty, Error::AllLeftOut));
            }
            _ => {}
        }
        if problems.iter().any(|problem| problem.severity >= Severity::Doubt) {
            self.options.put.progress.spare_older_versions();
        }
        self.send(Some(Vec::from_iter(missing.clone().next().map(|_| Piece::Omission))))?;

        let mut encoded = Encoded::new(kept.clone(), self.sent_bytes);
        missing.for_each(|problem| encoded.add_missing(problem));
        encoded.check()?;
        self.send(Some(encoded.into_pieces()))?;
        self.send(None)?;
        Ok(Totals { files: kept.count() - 1, problems, ..self.totals })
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
        "names kept changing {place}, so what was moved may be missing; back up a snapshot, or accept that with \
         --allow-changing. On a local disk it also helps to be root, or to raise fs.inotify.max_user_watches"
    )
}

/// Notes what has `moved`, and what has gone since the latest scan saw it, unless it was made during the backup.
fn note_escapes(
    inventory: &Inventory,
    mut moved: HashMap<Inode, PathBuf>,
    fugitives: &mut Fugitives,
    scans_to_go: usize,
) {
    let gone = inventory.those(State::Gone).map(|index| (inventory.seen[index], index));
    let gone = gone.filter(|(seen, _)| !seen.is_new && !seen.is_former);
    // The hard links to one file escape together.
    moved.extend(gone.map(|(seen, index)| (seen.identity.device_and_inode(), inventory.catalog.path(index))));
    for (inode, path) in moved {
        let fugitive = fugitives.entry(inode).or_default();
        *fugitive = Fugitive { path, escapes: fugitive.escapes + 1, scans_to_go };
    }
}

/// The directories that the latest scan has listed, if neither they nor any above them have `moved`.
fn still_directories(inventory: &Inventory, moved: &HashMap<Inode, PathBuf>) -> impl Iterator<Item = Inode> {
    let mut moved_depth = None;
    inventory.catalog.entries.iter().zip(&inventory.seen).filter_map(move |(entry, seen)| {
        let inode = seen.identity.device_and_inode();
        moved_depth = moved_depth.filter(|&depth| entry.depth > depth);
        moved_depth = moved_depth.or(moved.contains_key(&inode).then_some(entry.depth));
        let is_listed = entry.is_directory() && seen.state == State::Kept && !seen.is_former;
        (is_listed && moved_depth.is_none()).then_some(inode)
    })
}

/// Returns the indexes of the files that are to be read, and each further hard link paired with its first link.
fn divide(inventory: &Inventory, share_links: bool) -> (Vec<usize>, Vec<(usize, usize)>) {
    let (mut to_read, mut links, mut firsts) = (Vec::new(), Vec::new(), HashMap::new());
    for index in inventory.those(State::Unread) {
        let identity = inventory.catalog.entries[index].link_identity().filter(|_| share_links);
        match identity.map(|identity| firsts.entry(identity)) {
            Some(hash_map::Entry::Occupied(first)) => links.push((index, *first.get())),
            Some(hash_map::Entry::Vacant(first)) => to_read.push(*first.insert(index)),
            None => to_read.push(index),
        }
    }
    (to_read, links)
}

#[cfg(test)]
mod tests;
