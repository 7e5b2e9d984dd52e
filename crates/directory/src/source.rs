//! Produces a backup's stream: reads the files, follows those that are renamed meanwhile, and appends the catalog.

#[cfg(target_os = "linux")]
mod linux;

use std::{collections::HashSet, path::PathBuf, sync::Arc};

use gridvault_api::Doubt;
use gridvault_client::{Findings, Piece};
use gridvault_os::stalls::watched;
use parking_lot::Mutex;

use crate::{
    BackupOptions, Entry, Error, Problem, Result, Severity,
    hashes::Hashes,
    inventory::{Inventory, State},
    items::Item,
    live::Live,
    mount_points,
    omissions::{Grounds, Omissions},
    pieces::Sender,
    read::{Round, read_all},
    readings::Readings,
    spooled::{Spooled, Spooler},
};

/// A file that is still escaping after this many scans is recorded as a loss.
pub(crate) const MAX_SCANS: usize = 6;
pub(crate) const MAX_RESTLESS_NAMED: usize = 10;

/// Runs on a thread of its own. Each kind of top has its own `run`.
pub(crate) struct Source<Top> {
    pub top: Arc<Top>,
    /// It led to the top when the backup began.
    pub path: PathBuf,
    pub options: BackupOptions,
    pub sender: Sender,
    pub totals: Totals,
    /// How much of the stream has been sent.
    pub sent_bytes: u64,
    pub hashes: Hashes,
}

#[derive(Default)]
pub(crate) struct Totals {
    pub files: usize,
    pub read_files: usize,
    pub read_bytes: u64,
    pub problems: Vec<Problem>,
}

impl<Top> Source<Top> {
    /// Reads all unread files. Later rounds are for the hard links whose first names have let them down.
    pub fn read_in_rounds<R: Round>(
        &mut self,
        inventory: &mut Inventory,
        first_round: &Mutex<Readings>,
        new_round: impl Fn() -> R,
    ) -> Result<()> {
        let later_round = &Mutex::default();
        for (shares_links, readings) in [(true, first_round), (true, later_round), (false, later_round)] {
            if inventory.items.has.unread {
                *readings.lock() = Readings::new(shares_links);
                self.read_a_round(inventory, &new_round(), readings)?;
            }
        }
        Ok(())
    }

    fn read_a_round(
        &mut self,
        inventory: &mut Inventory,
        round: &impl Round,
        readings: &Mutex<Readings>,
    ) -> Result<()> {
        let (Self { options, sender, totals, sent_bytes, .. }, Inventory { items, problems, .. }) = (self, inventory);
        let due = readings.lock().due(items);
        let end = read_all(round, options, due, *sent_bytes, sender, |files, mut new_problems| {
            totals.read_files += files.iter().filter(|file| file.item.seen.state == State::Kept).count();
            problems.append(&mut new_problems);
            let mut readings = readings.lock();
            files.into_iter().for_each(|file| readings.push(file));
        })?;
        totals.read_bytes += end - std::mem::replace(sent_bytes, end);
        let readings = readings.lock().clone();
        problems.extend(readings.apply(std::mem::take(items), |_, item| items.push(&item))?);
        Ok(())
    }

    /// Decides whether the backup may be stored, and if so ends its stream with the catalog.
    pub fn finish(self, mut inventory: Inventory, expected: &mount_points::Expected) -> Result<Totals> {
        let mount_points: &HashSet<PathBuf> = &mount_points::check(&mut inventory, expected, &self.options)?;
        let Inventory { items, mut problems, .. } = inventory;
        let why_unchecked = expected.unknown.as_deref();
        let (mut catalog, mut kept, mut has_files) = (Spooler::new(self.hashes.clone()), 0, false);
        // An entry that has gone or failed is kept only if the next lies in it.
        let (mut doubtful, mut live) = (None::<Entry>, Live::default());
        self.hashes.lists.without_stale().iter().for_each(|list| live.add(list.clone()));
        let mut grounds = Grounds::at(&watched("", || self.path.canonicalize()).unwrap_or_default());
        items.for_each(|path, Item { mut entry, seen }| {
            if entry.is_directory() {
                grounds.note(path, entry.depth, &seen);
            }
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
            if is_kept {
                catalog.hashes.push(path, &entry, seen.hash.as_ref());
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
            is_unproved: problems.iter().any(|problem| problem.what == Problem::UNPROVED),
            has_omissions: missing.clone().next().is_some(),
            has_no_mounts: !is_a_mount_missing && mount_points.is_empty() && why_unchecked.is_none(),
            has_no_dead_bytes: live.gaps(self.sent_bytes).next().is_none(),
            doubt: doubts.into_iter().flatten().max(),
            missing_mounts: mount_points::names_of_missing(&problems, why_unchecked.map(|_| mount_points)),
            mounts: expected.covered.is_some().then(|| expected.name_with(&problems, mount_points)),
            covered_mounts: expected.covered.clone().unwrap_or_default(),
            ..Findings::default()
        };
        let unchecked = why_unchecked.map(|why| {
            let what = "a mount may be missing, since the backup before this one cannot be read";
            Problem::new(Severity::Doubt, "".as_ref(), format_args!("{what} ({why}); if none is, pass --allow-empty"))
        });
        self.sender.blocking_send(vec![Piece::Findings(findings.into())])?;
        let omissions = Some(Omissions::of(&self.options.exclusions, &problems, grounds));
        self.sender.end_with(Spooled { omissions, ..catalog.finish(self.sent_bytes, missing) })?;
        problems.extend(unchecked);
        Ok(Totals { files: kept - 1, problems, ..self.totals })
    }
}
