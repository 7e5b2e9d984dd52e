//! P1 to P3: a block is there for as long as a root or a receipt says so, and its bytes are right.

use std::collections::{HashMap, HashSet};

use gridvault_api::{Error, Health};

use super::{Report, Rule, epochs::Epochs, roots::Life, service::READ_TIMEOUT};
use crate::{
    faults::{Fault, GIVEN_UP},
    record::{Entry, Event, FIRST_CLIENT, Held, Id, SentRoot, Time},
};

/// The graph of all blocks that were ever sent, and the claims on each.
#[derive(Default)]
struct Graph<'a> {
    children: HashMap<Id, Vec<Id>>,
    parents: HashMap<Id, Vec<Id>>,
    /// When each receipt arrived, and its epoch.
    receipts: HashMap<Id, Vec<(Time, u64)>>,
    roots: HashMap<Id, Vec<&'a Life<'a>>>,
}

pub fn receipts_in(event: &Event) -> Vec<Held> {
    match event {
        Event::Query { answer: Ok(hits), .. } => hits.iter().flatten().copied().collect(),
        Event::Write { answer: Ok(receipts), .. } | Event::Renew { answer: Ok(receipts), .. } => receipts.clone(),
        Event::Derive { answer: Ok(Some(receipts)), .. } => receipts.clone(),
        _ => Vec::new(),
    }
}

/// Returns the reads and the commits that were rightly told of a loss.
pub fn check<'a>(
    entries: &'a [Entry],
    lives: &[Life],
    epochs: &Epochs,
    faults: &[Fault],
    report: &mut Report,
) -> Vec<&'a Entry> {
    let graph = Graph::new(entries, lives);
    let losses = losses(entries, faults);
    let true_losses: Vec<_> = entries.iter().filter(|entry| is_true_loss(entry, &graph, epochs, &losses)).collect();
    for (index, entry) in entries.iter().enumerate() {
        for receipt in receipts_in(&entry.event) {
            if epochs.first_sent(receipt.id).is_none_or(|sent| sent > entry.end) {
                report.add(Rule::Answers, index, format!("{receipt:?} is for a block that nobody had sent"));
            }
        }
        match &entry.event {
            Event::Read { ids, answer: Ok(hashes), .. } => {
                if let Some((asked, got)) = ids.iter().zip(hashes).find(|(asked, got)| asked != got) {
                    report.add(Rule::Bytes, index, format!("block {asked:?} came back as {got:?}"));
                }
            }
            Event::Read { .. } if is_true_loss(entry, &graph, epochs, &losses) => {
                report.count("reads of blocks that were given up", 1)
            }
            Event::Read { ids, answer: Err(error @ (Error::NotFound(_) | Error::Lost(_))), .. } => {
                if let Some(claim) = meant_by(error, ids).iter().find_map(|&id| graph.claim_on(id, entry, epochs)) {
                    report.add(Rule::Kept, index, format!("{error:?}, reading {} blocks under {claim}", ids.len()));
                }
            }
            // Only its own client deletes a stream, so it was live throughout.
            Event::Restore { root, stored, answer } => match answer {
                Ok(restored) if restored == stored => {}
                Ok(_) => report.add(Rule::Bytes, index, format!("{root:?} was restored with other bytes")),
                Err(_) if true_losses.iter().any(|read| is_part_of(read, entry)) => {}
                Err(error) => report.add(Rule::Whole, index, format!("{root:?} could not be restored: {error}")),
            },
            _ => {}
        }
    }
    check_final_read(entries, &graph, report);
    true_losses
}

/// The faults that gave holders up, each extended to when the holders count as back. That is when a gateway first says
/// `healthy`, and at the latest as long after their start as a read may wait.
fn losses(entries: &[Entry], faults: &[Fault]) -> Vec<Fault> {
    let is_healthy =
        |entry: &&Entry| matches!(&entry.event, Event::Status { answer: Ok(it) } if it.health == Health::Healthy);
    let extend = |fault: &Fault| {
        let healthy = entries.iter().filter(is_healthy).filter(|status| status.start > fault.end);
        Fault { end: healthy.map(|status| status.end).fold(fault.end + READ_TIMEOUT, Time::min), ..fault.clone() }
    };
    faults.iter().filter(|fault| fault.what.contains(GIVEN_UP)).map(extend).collect()
}

/// The block that the error of a read names. An error that names none speaks of them all.
fn meant_by<'a>(error: &Error, ids: &'a [Id]) -> &'a [Id] {
    let text = error.to_string();
    ids.iter().find(|id| text.contains(&format!("{id:?}"))).map_or(ids, std::slice::from_ref)
}

/// A read or a commit (R10) that said "lost" of one of its blocks whose holders were given up: one of a supernode that the
/// fault names, and that was sent before the fault began. Later blocks cannot be on nodes that were down by then.
fn is_true_loss(entry: &Entry, graph: &Graph, epochs: &Epochs, losses: &[Fault]) -> bool {
    let (ids, error) = match &entry.event {
        Event::Read { ids, answer: Err(error @ Error::Lost(_)), .. } => (ids.clone(), error),
        Event::WriteRoot { request: SentRoot { retain: Some((top, _)), .. }, answer: Err(error @ Error::Lost(_)) } => {
            (reach(top.id, &graph.children, &mut HashSet::new()), error)
        }
        _ => return false,
    };
    let is_given_up =
        |loss: &Fault, id| loss.gives_up(id) && epochs.first_sent(id).is_some_and(|sent| sent < loss.start);
    let meant = meant_by(error, &ids);
    losses.iter().any(|loss| loss.overlaps(entry) && meant.iter().all(|&id| is_given_up(loss, id)))
}

pub fn is_part_of(call: &Entry, whole: &Entry) -> bool {
    call.client == whole.client && whole.start <= call.start && call.end <= whole.end
}

fn check_final_read(entries: &[Entry], graph: &Graph, report: &mut Report) {
    let Some(begin) = entries.iter().position(|entry| matches!(entry.event, Event::FinalRead)) else { return };
    let (mut listing, mut read, mut aside) = (None, HashSet::<Id>::new(), Vec::<Id>::new());
    for (index, entry) in entries.iter().enumerate().skip(begin) {
        match &entry.event {
            Event::List { answer: Ok(roots), .. } => listing = Some((index, roots)),
            Event::Read { answer: Ok(hashes), .. } => read.extend(hashes),
            Event::ReadAside { answer: Ok(ids) } => aside.extend(ids),
            Event::ReadAside { answer: Err(error) } => {
                report.add(
                    Rule::Whole,
                    index,
                    format!("a tree of S3's, or one that was guarded, is not whole: {error}"),
                );
            }
            _ => {}
        }
    }
    let Some((index, roots)) = listing else {
        return report.add(Rule::Whole, begin, "the roots could not be listed at the end".into());
    };
    let mut reached = HashSet::new();
    for root in roots {
        let blocks = reach(root.top, &graph.children, &mut reached);
        if let Some(unread) = blocks.iter().find(|id| !read.contains(id)) {
            report.add(Rule::Whole, index, format!("block {unread:?} of {root:?} could not be read at the end"));
        }
    }
    reached.extend(aside);
    report.count("roots read at the end", roots.len());
    report.count("blocks read at the end", reached.len());

    // If the grid began empty, and has collected all it can, it holds just what the roots reach.
    let mut statuses = entries[..begin].iter().enumerate().filter_map(|(index, entry)| match &entry.event {
        Event::Status { answer: Ok(status) } => Some((index, status)),
        _ => None,
    });
    let is_collected = !entries.iter().any(|entry| matches!(entry.event, Event::Goal { reached: false, .. }));
    let began_empty = statuses.clone().rfind(|&(index, _)| entries[index].client == FIRST_CLIENT);
    if let (Some((_, first)), Some((index, last))) = (began_empty, statuses.next_back())
        && (first.blocks == 0 && is_collected && last.blocks != reached.len() as u64)
    {
        let detail =
            format!("the grid holds {} blocks after collection, and roots reach {}", last.blocks, reached.len());
        report.add(Rule::Collected, index, detail);
    }
}

/// All that `edges` lead to from `start`, itself included, and that is not yet in `seen`.
fn reach(start: Id, edges: &HashMap<Id, Vec<Id>>, seen: &mut HashSet<Id>) -> Vec<Id> {
    let (mut found, mut stack) = (Vec::new(), vec![start]);
    while let Some(id) = stack.pop() {
        if seen.insert(id) {
            found.push(id);
            stack.extend(edges.get(&id).into_iter().flatten());
        }
    }
    found
}

impl<'a> Graph<'a> {
    fn new(entries: &[Entry], lives: &'a [Life<'a>]) -> Self {
        let mut graph = Self::default();
        for entry in entries {
            for receipt in receipts_in(&entry.event) {
                graph.receipts.entry(receipt.id).or_default().push((entry.end, receipt.epoch));
            }
            let Event::Write { blocks, .. } = &entry.event else { continue };
            for block in blocks {
                if graph.children.insert(block.id, block.children.iter().map(|child| child.id).collect()).is_none() {
                    block.children.iter().for_each(|child| graph.parents.entry(child.id).or_default().push(block.id));
                }
            }
        }
        lives.iter().for_each(|life| graph.roots.entry(life.root.top).or_default().push(life));
        graph
    }

    /// Why the block had to be there for the whole of a call, if it had to.
    fn claim_on(&self, id: Id, call: &Entry, epochs: &Epochs) -> Option<String> {
        reach(id, &self.parents, &mut HashSet::new()).into_iter().find_map(|above| {
            let mut lives = self.roots.get(&above).into_iter().flatten();
            if let Some(life) = lives.find(|life| life.from <= call.start && call.end < life.until) {
                return Some(format!("the live root {:?}", life.root));
            }
            let receipts = self.receipts.get(&above)?.iter().filter(|(arrived, _)| *arrived <= call.start);
            let epoch = receipts.map(|&(_, epoch)| epoch).max()?;
            epochs.is_honoured_somewhere(epoch, call.end).then(|| format!("a receipt of epoch {epoch} for {above:?}"))
        })
    }
}
