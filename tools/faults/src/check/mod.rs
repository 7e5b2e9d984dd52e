//! Judges a record. Each [`Rule`] is a row of this crate's `README.md`.

mod audit_events;
mod bases;
mod blocks;
mod epochs;
mod guards;
mod linear;
mod mixed;
mod objects;
mod register;
mod roots;
mod service;
mod timeline;

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result};
use gridvault_api::{AdminCommand, Error};

use crate::{
    faults::{self, BUSY, Fault, VIOLATION, seconds},
    record::{self, Entry, Event, MixedCall, ObjectCall, Outcome, VersionCall},
};
use epochs::Epochs;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// What is read hashes to what was asked for.
    Bytes,
    /// A block under a live root or an honoured receipt is never said to be missing.
    Kept,
    /// Every tree can be read to its last block.
    Whole,
    /// The history of each key is linearizable.
    Roots,
    /// So is that of each S3 object.
    Objects,
    /// A hold or a lock stops a deletion while it lasts, and no longer.
    Guards,
    /// A receipt is honoured for as long as R14 says, and no longer. A derived one lasts as long as its source.
    Receipts,
    /// A backup does not fail with expired receipts while its client runs and can reach the grid.
    Renewed,
    /// Nothing is acknowledged by fewer than 12 nodes.
    Twelve,
    /// What is forged is refused.
    Forgeries,
    /// A token gets no more than its role, its prefix and its domain allow.
    Access,
    /// A deletion is in the log, under the name of its token.
    Log,
    /// Answers match their questions.
    Answers,
    /// A correct request fails only in ways that a retry can cure.
    Errors,
    /// Nobody is kept waiting for long without an excuse.
    Served,
    /// Once faults stop, the grid heals and carries out its orders.
    Heals,
    /// Collection leaves only what roots reach.
    Collected,
    /// The status calls nothing lost or unavailable while at most three nodes are down.
    Alarms,
    /// No node has two slots of one supernode.
    Spread,
    /// Whoever injected the faults saw nothing wrong, such as a crash.
    Observed,
    /// The record is complete, and shows enough work to mean something.
    Complete,
}

#[derive(Debug)]
pub struct Violation {
    pub rule: Rule,
    /// Its place in the record, counted from zero.
    pub entry: usize,
    pub detail: String,
}

#[derive(Debug, Default)]
pub struct Report {
    pub violations: Vec<Violation>,
    /// What the run did, so that a pass can be told from a run that reached nothing.
    pub counts: BTreeMap<&'static str, usize>,
}

impl Report {
    fn add(&mut self, rule: Rule, entry: usize, detail: String) {
        self.violations.push(Violation { rule, entry, detail });
    }

    fn count(&mut self, what: &'static str, more: usize) {
        *self.counts.entry(what).or_default() += more;
    }
}

pub fn judge(entries: &[Entry], faults: &[Fault]) -> Report {
    let mut report = Report::default();
    let epochs = Epochs::new(entries);
    let lives = roots::check(entries, &mut report);
    let true_losses = blocks::check(entries, &lives, &epochs, faults, &mut report);
    service::check(entries, faults, &epochs, &true_losses, &mut report);
    bases::check(entries, &mut report);
    objects::check(entries, &mut report);
    mixed::check(entries, &mut report);
    guards::check(entries, faults, &mut report);
    audit_events::check(entries, &mut report);
    tally(entries, &mut report);

    let last = entries.len().saturating_sub(1);
    for fault in faults {
        if fault.what.contains(VIOLATION) {
            let entry = entries.iter().position(|entry| entry.end >= fault.end).unwrap_or(last);
            report.add(Rule::Observed, entry, fault.what.clone());
        } else if !fault.what.contains(BUSY) {
            report.count("faults", 1);
        }
    }
    if !entries.iter().any(|entry| matches!(entry.event, Event::End)) {
        report.add(Rule::Complete, last, "the record stops before the end of the final read".into());
    } else if report.counts.get("roots read at the end").is_none_or(|&roots| roots == 0) {
        report.add(Rule::Complete, last, "no root was left to read at the end".into());
    }
    report.violations.sort_by_key(|violation| (violation.rule, violation.entry));
    report
}

fn tally(entries: &[Entry], report: &mut Report) {
    let mut statuses = Vec::new();
    for entry in entries {
        let what = match (&entry.event, service::error_of(&entry.event)) {
            (_, Some(Error::Expired | Error::NeverApplied)) => "calls refused as expired",
            (Event::WriteRoot { .. }, Some(Error::Conflict)) => "root writes refused for their condition",
            (Event::WriteRoot { .. }, Some(Error::Denied(_))) => "root writes refused for a lock",
            (Event::S3Failure { .. }, _) => "S3 requests that failed",
            (Event::Object { call: ObjectCall::Write { outcome, .. }, .. }, _) => match outcome {
                Outcome::Done => "S3 writes",
                Outcome::Refused => "S3 writes refused for their condition",
                Outcome::Unknown => "S3 writes left in doubt",
            },
            (Event::Object { call: ObjectCall::CopiedOntoItself { etag: Some(_) }, .. }, _) => {
                "S3 copies onto themselves"
            }
            (Event::Object { call: ObjectCall::Abort { outcome, .. }, .. }, _) => match outcome {
                Outcome::Done => "S3 aborts that beat a completion",
                Outcome::Refused => "S3 aborts that came too late",
                Outcome::Unknown => "S3 aborts left in doubt",
            },
            (Event::Object { call: ObjectCall::Complete { .. }, .. }, _) => "S3 completions in a race",
            (Event::Mixed { call: MixedCall::Backup { .. }, .. }, _) => "backups under a key of S3's",
            (Event::Mixed { call: MixedCall::DeleteNull { .. }, .. }, _) => "S3 deletions of null",
            (Event::Mixed { .. }, _) => "other S3 calls on keys with backups",
            (Event::Object { .. } | Event::Range { .. }, _) => "S3 reads",
            (Event::Version { call: VersionCall::Remove { outcome: Outcome::Refused, .. }, .. }, _) => {
                "S3 deletions refused for a lock"
            }
            (Event::AuditEvent { .. }, _) => "deletions sought in the log",
            (Event::Version { .. }, _) => "S3 calls on versions",
            (Event::AdminCommand { command: AdminCommand::RevokeToken { .. }, .. }, None) => "revocations",
            (_, Some(error)) if error.is_retryable() => "calls with a retryable error",
            (Event::Read { .. }, None) => "reads",
            (Event::Write { .. }, None) => "writes",
            (Event::Query { .. }, None) => "queries",
            (Event::Renew { .. }, None) => "renewals",
            (Event::Derive { answer: Ok(Some(_)), .. }, _) => "derivations",
            (Event::Derive { .. }, None) => "derivations declined",
            (Event::WriteRoot { .. }, None) => "root writes",
            (Event::LookUp { .. } | Event::List { .. }, _) => "lookups and listings",
            (Event::Backup { failure: None, .. }, _) => "backups",
            (Event::Backup { .. }, _) => "backups that failed",
            (Event::Restore { .. }, _) => "restores",
            (Event::Forgery { .. }, _) => "forgeries",
            (Event::Trespass { .. }, _) => "trespasses",
            (Event::Status { answer: Ok(status) }, _) if status.supernodes > 0 => {
                statuses.push(status);
                continue;
            }
            _ => continue,
        };
        report.count(what, 1);
    }
    if let (Some(first), Some(last)) = (statuses.first(), statuses.last()) {
        report.count("epochs", last.epoch.saturating_sub(first.epoch) as usize);
        report.count("splits", last.supernodes.saturating_sub(first.supernodes));
    }
}

/// Judges a record on disk, prints the result and draws the timeline. True if every promise was kept.
pub fn files(record: &Path, faults: Option<&Path>, timeline: &Path) -> Result<bool> {
    const SHOWN_OF_EACH_RULE: usize = 8;
    let entries = record::read(record)?;
    let text = faults.map(|path| fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display())));
    let faults = faults::parse(&text.transpose()?.unwrap_or_default())?;
    let report = judge(&entries, &faults);
    fs::write(timeline, timeline::draw(&entries, &faults, &report.violations)).context("cannot draw the timeline")?;

    println!("{:>9} entries", entries.len());
    report.counts.iter().for_each(|(what, count)| println!("{count:>9} {what}"));
    for group in report.violations.chunk_by(|a, b| a.rule == b.rule) {
        println!("\nBROKEN: {:?}, {} times", group[0].rule, group.len());
        for Violation { entry: index, detail, .. } in group.iter().take(SHOWN_OF_EACH_RULE) {
            let place = entries.get(*index).map(|entry| {
                let time = seconds(entry.end.saturating_sub(entries[0].start));
                format!("line {}, at {time:.1} s, {} {}", index + 1, entry.client, entry.gateway)
            });
            println!("  {}: {detail}", place.unwrap_or_default().trim_end());
        }
    }
    let result = if report.violations.is_empty() { "Every promise was kept" } else { "Promises were broken" };
    println!("\n{result}. The timeline is in {}.", timeline.display());
    Ok(report.violations.is_empty())
}
