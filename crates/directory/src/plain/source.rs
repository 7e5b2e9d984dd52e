//! Reads a tree, and scans it again for as long as its names keep changing.

use std::path::Path;

use parking_lot::Mutex;

use super::{
    Top,
    scan::{restless, scan},
};
use crate::{
    Problem, Result, Severity,
    inventory::{Inventory, State},
    items::Item,
    mount_points,
    names::quoted,
    omissions::Omissions,
    readings::Readings,
    source::{MAX_RESTLESS_NAMED, MAX_SCANS, Source, Totals},
};

impl Source<Top> {
    /// The tree is whole once no directory has changed during a scan, and all files of that scan have been read. What only an
    /// earlier scan has found was then deleted, or has been read under its new name.
    pub fn run(
        mut self,
        mut inventory: Inventory,
        first_round: &Mutex<Readings>,
        mount_points: &mount_points::Expected,
    ) -> Result<Totals> {
        let top = &*self.top.clone();
        self.read_in_rounds(&mut inventory, first_round, || top)?;
        let mut changed = restless(top, &inventory)?;
        for _ in 2..=MAX_SCANS {
            if changed.is_empty() {
                break;
            }
            let later = scan(top, &self.options)?;
            changed = restless(top, &later)?;
            inventory = inventory.merge(later)?;
            if changed.is_empty() {
                let all = std::mem::take(&mut inventory.items);
                all.for_each(|_, item| {
                    Some(item).iter().filter(|it| !it.seen.is_former).for_each(|it| inventory.items.push(it))
                })?;
            }
            self.read_in_rounds(&mut inventory, &Mutex::default(), || top)?;
            inventory.items.for_each(|path, Item { seen, .. }| {
                changed.extend((seen.state == State::Gone && !seen.is_former).then(|| path.into()));
            })?;
        }
        if !changed.is_empty() {
            let severity = if self.options.allow_changing { Severity::Warning } else { Severity::Gap };
            let named = changed.iter().take(MAX_RESTLESS_NAMED).map(|path| quoted(&Path::new(".").join(path)));
            let why = format!(
                "{}, as at {}, so what was moved may be missing; back up a snapshot, or accept that with --allow-changing",
                Omissions::RESTLESS,
                Vec::from_iter(named).join(", ")
            );
            inventory.problems.push(Problem::new(severity, "".as_ref(), why));
            // Nothing shows that such a file was deleted.
            let Inventory { items, problems, .. } = &mut inventory;
            items.for_each(|path, Item { entry, seen }| {
                let is_there = || super::system::look(&top.at(path), false).is_ok();
                let has_escaped = seen.state == State::Gone && entry.file().is_some() && is_there();
                problems
                    .extend(has_escaped.then(|| Problem::loss(path, "it was gone each time that it was to be read")));
            })?;
        }
        self.finish(inventory, mount_points)
    }
}
