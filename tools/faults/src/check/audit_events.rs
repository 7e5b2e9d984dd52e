//! A deletion and its entry in the log are one record, so whatever keeps the one keeps the other.

use super::{Report, Rule};
use crate::record::{Entry, Event};

pub fn check(entries: &[Entry], report: &mut Report) {
    let log =
        entries.iter().find_map(|entry| if let Event::Log { answer } = &entry.event { Some(answer) } else { None });
    for (index, entry) in entries.iter().enumerate() {
        match (&entry.event, log) {
            (Event::AuditEvent { by }, Some(Ok(names))) if !names.contains(by) => {
                report.add(Rule::Log, index, format!("the log has no deletion by {by}"));
            }
            (Event::Log { answer: Err(error) }, _) => {
                report.add(Rule::Log, index, format!("it is unreadable: {error}"))
            }
            _ => {}
        }
    }
}
