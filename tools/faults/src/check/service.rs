//! P4 and the API's contract: which errors a call may have, and how long a caller may be kept waiting.

use std::collections::HashMap;

use gridvault_api::{AdmitOutcome, Error, Health};

use super::{
    Report, Rule,
    blocks::{is_part_of, receipts_in},
    epochs::Epochs,
    roots,
};
use crate::{
    faults::{BUSY, Fault, OUTAGE, UNDER_TWELVE, seconds},
    record::{Entry, Event, FIRST_CLIENT, Id, Need, SECOND, SeenStatus, Time},
};

/// The documents give no figures, so these are ours: far more than a failover should take.
pub const READ_TIMEOUT: Time = 15 * SECOND;
const WRITE_TIMEOUT: Time = 30 * SECOND;
/// On a busy machine, a caller that has tried fewer gateways than this may have met only some that were stalled.
const ENOUGH_GATEWAYS: u32 = 6;
/// And a read may wait for its turn for as long as the client library would wait for its answer.
const BUSY_READ_TURN_TIMEOUT: Time = 60 * SECOND;
/// Some of the load's calls end many times a second, whatever the grid does. If none did for so long, it was not running.
const STOPPED_AFTER: Time = 2 * SECOND;
/// A write that was acknowledged so long before a fault has been followed by another batch, and is not in doubt (R7).
const DOUBT_ENDS_AFTER: Time = SECOND;
/// A request for a turn that comes later than this after the last is another try at the same blocks.
const ASKS_AGAIN_WITHIN: Time = 5 * SECOND;

pub fn check(entries: &[Entry], faults: &[Fault], epochs: &Epochs, true_losses: &[&Entry], report: &mut Report) {
    let mut first_sent: HashMap<Id, Time> = HashMap::new();
    // All attempts of a request get one answer (R2), so one attempt's expired receipt is a reason to refuse each.
    let mut attempts: HashMap<Id, Vec<&Entry>> = HashMap::new();
    for entry in entries {
        if let Event::WriteRoot { request, .. } = &entry.event {
            attempts.entry(request.id).or_default().push(entry);
            let first = first_sent.entry(request.id).or_insert(entry.start);
            *first = entry.start.min(*first);
        }
    }
    for (index, entry) in entries.iter().enumerate() {
        let mut add = |rule, detail| report.add(rule, index, detail);
        let event = &entry.event;
        let met_a_loss = || true_losses.iter().any(|call| is_part_of(call, entry));
        if !answers_match(event) {
            add(Rule::Answers, "the answers do not match the questions".into());
        }
        let oldest = match event {
            Event::WriteRoot { request, .. } => {
                let so_far = attempts[&request.id].iter().filter(|attempt| attempt.start <= entry.end);
                so_far.filter_map(|attempt| oldest_epoch(&attempt.event)).min()
            }
            _ => oldest_epoch(event),
        };
        match (error_of(event), event, oldest) {
            (Some(error), ..) if error.is_retryable() => {}
            // These are for the checks of blocks and of roots to judge.
            (Some(Error::NotFound(_) | Error::Lost(_)), Event::Read { .. }, _)
            | (Some(Error::NotFound(_)), Event::LookUp { .. }, _)
            | (None, ..) => {}
            (Some(error), Event::WriteRoot { request, .. }, _) if roots::refusal(request, error).is_some() => {}
            (Some(Error::Lost(_)), ..) if true_losses.iter().any(|call| std::ptr::eq(*call, entry)) => {}
            (Some(Error::Expired | Error::NeverApplied), _, Some(oldest)) => {
                if epochs.is_honoured_everywhere(oldest, entry.end) {
                    add(Rule::Receipts, format!("epoch {oldest} was refused as expired while it was honoured"));
                }
            }
            (Some(error), Event::S3Failure { what, .. }, _) => add(Rule::Errors, format!("{what}: {error}")),
            (Some(error), ..) => add(Rule::Errors, format!("a correct request was refused for good: {error:?}")),
        }

        // A repeated request may be answered from memory, so only a first one shows what a chain accepts.
        let is_first = match event {
            Event::WriteRoot { request, .. } => first_sent[&request.id] == entry.start,
            Event::Write { blocks, .. } => blocks.iter().all(|block| epochs.first_sent(block.id) == Some(entry.start)),
            _ => false,
        };
        // A write is new if any one of its blocks is, and so had to reach 12 nodes.
        let is_new = match event {
            Event::Write { blocks, .. } => blocks.iter().any(|block| epochs.first_sent(block.id) == Some(entry.start)),
            _ => is_first,
        };
        let covers =
            |fault: &Fault| fault.what.contains(UNDER_TWELVE) && fault.start < entry.start && entry.end < fault.end;
        if is_new && error_of(event).is_none() && faults.iter().any(covers) {
            add(Rule::Twelve, "a write was acknowledged while fewer than 12 nodes were running".into());
        }
        let accepted = oldest_epoch(event).filter(|_| is_first && error_of(event).is_none());
        if let Some(oldest) = accepted.filter(|&oldest| epochs.is_expired_everywhere(oldest, entry.start)) {
            add(Rule::Receipts, format!("epoch {oldest} was accepted in epoch {}", epochs.opened_by(entry.start)));
        }

        match event {
            Event::Forgery { what, answer: Ok(()) } => add(Rule::Forgeries, format!("the grid accepted {what}")),
            Event::Trespass { what, answer: Ok(()) } => add(Rule::Access, format!("the grid allowed {what}")),
            Event::Backup { failure: Some(failure), .. } if failure.contains("is lost") && met_a_loss() => {}
            Event::Backup { failure: Some(failure), is_expected: false, .. } => add(Rule::Errors, failure.clone()),
            Event::Backup { failure: Some(failure), .. } if has_expired_unfairly(failure, entry, entries, faults) => {
                add(Rule::Renewed, format!("its client ran and could reach the grid, but a backup failed: {failure}"));
            }
            Event::Goal { goal, reached: false } => add(Rule::Heals, format!("not reached in time: {goal}")),
            Event::Status { answer: Ok(status) } if status.audit_failed => add(Rule::Kept, "an audit failed".into()),
            Event::Status { answer: Ok(status) } if !status.crowded.is_empty() => {
                add(Rule::Spread, format!("a node has two slots of {:?}", status.crowded));
            }
            Event::Status { answer: Ok(status) } if is_false_alarm(status, entry, faults) => {
                add(Rule::Alarms, format!("no more than 3 nodes were down, and the status was {status:?}"));
            }
            _ => {}
        }
        if let Event::Wait { need, failures, last } = event {
            let (limit, what) = match need {
                Need::Read => (READ_TIMEOUT, "ms, a read's longest wait"),
                _ => (WRITE_TIMEOUT, "ms, a write's or lookup's longest wait"),
            };
            let mut waited = longest_unexcused(entry, *need, faults);
            if waited > limit && *need == Need::Leader && may_be_in_doubt(entry, entries, faults) {
                waited = longest_unexcused(entry, Need::Write, faults);
            }
            if waited > limit && (*failures >= ENOUGH_GATEWAYS || !is_during(BUSY, entry, faults)) {
                add(Rule::Served, format!("{need:?} went unserved for {:.0} s: {last}", seconds(waited)));
            }
            let longest = report.counts.entry(what).or_default();
            *longest = (*longest).max(waited as usize / 1000);
        }
        if accepted.is_some_and(|oldest| epochs.opened_by(entry.start) > oldest) {
            report.count("writes accepted in their last epoch", 1);
        }
    }
    check_turns(entries, faults, report);
}

/// The client library waits without end while it is told `Queued`, so no timeout of its own would show such a stall.
/// The load is light, and a call may wait for its turn only as long as for anything else.
fn check_turns(entries: &[Entry], faults: &[Fault], report: &mut Report) {
    let mut waits: HashMap<_, (Time, Time)> = HashMap::new();
    for (index, entry) in entries.iter().enumerate() {
        let (need, first, answer, limit) = match &entry.event {
            Event::Admit { first, answer } => (Need::Write, *first, answer, WRITE_TIMEOUT),
            Event::AdmitRead { first, answer } => {
                let limit = if is_during(BUSY, entry, faults) { BUSY_READ_TURN_TIMEOUT } else { READ_TIMEOUT };
                (Need::Read, Some(*first), answer, limit)
            }
            _ => continue,
        };
        let call = (&entry.client, need, first);
        let goes_on = waits.remove(&call).filter(|&(_, last)| entry.start < last + ASKS_AGAIN_WITHIN);
        let start = goes_on.map_or(entry.start, |(start, _)| start);
        let waited = longest_unexcused(&Entry { start, ..entry.clone() }, need, faults);
        match answer {
            Ok(AdmitOutcome::Granted) => report.count("turns granted", 1),
            Ok(AdmitOutcome::Queued) if waited > limit => {
                report.add(Rule::Served, index, format!("{need:?} has waited {:.0} s for its turn", seconds(waited)));
            }
            _ => drop(waits.insert(call, (start, entry.end))),
        }
    }
}

fn is_during(tag: &str, entry: &Entry, faults: &[Fault]) -> bool {
    faults.iter().any(|fault| fault.what.contains(tag) && fault.overlaps(entry))
}

/// A running backup renews its receipts, and the grid waits for that.
fn has_expired_unfairly(failure: &str, backup: &Entry, entries: &[Entry], faults: &[Fault]) -> bool {
    let was_stopped = || {
        let mut ends: Vec<_> = entries.iter().map(|it| it.end.clamp(backup.start, backup.end)).collect();
        ends.push(backup.start);
        ends.sort_unstable();
        ends.windows(2).any(|pair| pair[1] - pair[0] > STOPPED_AFTER)
    };
    failure.contains(&Error::Expired.to_string())
        && !is_during(OUTAGE, backup, faults)
        && !is_during(BUSY, backup, faults)
        && !was_stopped()
}

/// R7: whether the answer that a lookup or listing waits for may depend on a write that a failure has left in doubt. Only
/// a coordinator can settle that.
fn may_be_in_doubt(wait: &Entry, entries: &[Entry], faults: &[Fault]) -> bool {
    let failures = faults.iter().filter(|fault| fault.excuses(Need::Write) && fault.overlaps(wait));
    let Some(failed) = failures.map(|fault| fault.start).min() else { return false };
    let mut tries =
        entries.iter().filter(|it| it.client == wait.client && wait.start <= it.start && it.end <= wait.end);
    let asked = tries.find_map(|it| match &it.event {
        Event::LookUp { key, answer: Err(_), .. } => Some((key, false)),
        Event::List { prefix, answer: Err(_) } => Some((prefix, true)),
        _ => None,
    });
    // The writes of a key whose lookups are not recorded are not known either.
    let Some((name, is_prefix)) = asked else { return true };
    entries.iter().filter(|it| failed < it.end + DOUBT_ENDS_AFTER && it.start < wait.end).any(|it| match &it.event {
        Event::WriteRoot { request, .. } => request.key == *name || (is_prefix && request.key.starts_with(name)),
        _ => false,
    })
}

pub fn error_of(event: &Event) -> Option<&Error> {
    match event {
        Event::Epoch { answer } => answer.as_ref().err(),
        Event::Query { answer, .. } => answer.as_ref().err(),
        Event::Write { answer, .. } | Event::Renew { answer, .. } => answer.as_ref().err(),
        Event::Derive { answer, .. } => answer.as_ref().err(),
        Event::Admit { answer, .. } | Event::AdmitRead { answer, .. } => answer.as_ref().err(),
        Event::Bases { answer, .. } => answer.as_ref().err(),
        Event::Read { answer, .. } => answer.as_ref().err(),
        Event::WriteRoot { answer, .. } => answer.as_ref().err(),
        Event::LookUp { answer, .. } => answer.as_ref().err(),
        Event::List { answer, .. } => answer.as_ref().err(),
        Event::Status { answer } => answer.as_ref().err(),
        Event::AdminCommand { answer, .. } => answer.as_ref().err(),
        Event::S3Failure { error, .. } => Some(error),
        _ => None,
    }
}

/// The oldest epoch that a request relies on.
fn oldest_epoch(event: &Event) -> Option<u64> {
    match event {
        Event::Write { blocks, .. } => blocks.iter().flat_map(|block| &block.children).map(|child| child.epoch).min(),
        Event::Renew { receipts, .. } => receipts.iter().map(|receipt| receipt.epoch).min(),
        Event::Derive { receipt, .. } => Some(receipt.epoch),
        Event::WriteRoot { request, .. } => {
            request.retain.iter().map(|(top, _)| top.epoch).chain([request.epoch]).min()
        }
        _ => None,
    }
}

fn answers_match(event: &Event) -> bool {
    let are_for = |asked: Vec<Id>| receipts_in(event).iter().map(|receipt| receipt.id).eq(asked);
    match event {
        Event::Query { ids, answer: Ok(hits) } => {
            ids.len() == hits.len() && ids.iter().zip(hits).all(|(id, hit)| hit.is_none_or(|hit| hit.id == *id))
        }
        Event::Write { blocks, answer: Ok(_), .. } => are_for(blocks.iter().map(|block| block.id).collect()),
        Event::Renew { receipts, answer: Ok(_) } => are_for(receipts.iter().map(|receipt| receipt.id).collect()),
        Event::Derive { children, answer: Ok(Some(_)), .. } => are_for(children.clone()),
        Event::Read { ids, answer: Ok(hashes), .. } => (1..=ids.len()).contains(&hashes.len()),
        _ => true,
    }
}

/// A grid that is still forming may be unavailable. After an outage, nodes get as long to start as a read may wait.
fn is_false_alarm(status: &SeenStatus, entry: &Entry, faults: &[Fault]) -> bool {
    let covers = |fault: &Fault| fault.start < entry.end && entry.start < fault.end + READ_TIMEOUT;
    (status.lost_blocks > 0 || status.health == Health::Unavailable)
        && entry.client != FIRST_CLIENT
        && !faults.iter().any(|fault| fault.excuses(Need::Read) && covers(fault))
}

/// The longest stretch of a wait that lies outside every fault that excuses it.
fn longest_unexcused(wait: &Entry, need: Need, faults: &[Fault]) -> Time {
    let mut excuses: Vec<_> = faults.iter().filter(|fault| fault.excuses(need) && fault.start < wait.end).collect();
    excuses.sort_by_key(|fault| fault.start);
    let (mut from, mut longest) = (wait.start, 0);
    for excuse in excuses {
        longest = longest.max(excuse.start.saturating_sub(from));
        from = from.max(excuse.end);
    }
    longest.max(wait.end.saturating_sub(from))
}
