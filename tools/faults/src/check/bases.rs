//! Building on a base: what `bases` may show, and what a derived receipt may say (R21).
//!
//! That a derived receipt is true is judged with all other receipts, by `blocks` and `service`.

use std::collections::HashSet;

use gridvault_api::{Error, MAX_BASES};

use super::{Report, Rule};
use crate::record::{Entry, Event};

pub fn check(entries: &[Entry], report: &mut Report) {
    let mut sources = HashSet::new();
    for (index, entry) in entries.iter().enumerate() {
        match &entry.event {
            Event::Derive { receipt, answer: Ok(Some(derived)), .. } => {
                sources.insert(receipt.id);
                if let Some(other) = derived.iter().find(|child| child.epoch != receipt.epoch) {
                    report.add(Rule::Receipts, index, format!("{other:?} was derived from {receipt:?}"));
                }
            }
            Event::Read { ids, answer: Err(Error::NotFound(_)), .. } if ids.len() == 1 && sources.remove(&ids[0]) => {
                report.count("bases seen to be collected after a derivation", 1);
            }
            Event::Bases { key, prefix, domain, answer: Ok(bases) } => {
                if bases.len() > MAX_BASES {
                    report.add(Rule::Answers, index, format!("{key} was given {} bases", bases.len()));
                }
                for (root, its_domain) in bases {
                    // The load's prefixes all end in a slash or a dash, and so reach every key that begins with them.
                    if its_domain != domain || !root.key.starts_with(prefix) {
                        let detail =
                            format!("a token for `{prefix}` in {domain:?} was shown {root:?} of {its_domain:?}");
                        report.add(Rule::Access, index, detail);
                    }
                    report.count(if root.key == *key { "bases of the same key" } else { "bases of another key" }, 1);
                }
            }
            _ => {}
        }
    }
}
