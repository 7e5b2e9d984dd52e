//! What the record proves about the epochs that supernodes were in. No clock of the grid's is trusted for this.

use std::collections::HashMap;

use crate::record::{Entry, Event, Id, Time};

pub struct Epochs {
    /// When each block was first sent.
    first_sent: HashMap<Id, Time>,
    /// By rising time: some supernode was still in this epoch, or an earlier one, after that time.
    still_in: Vec<(Time, u64)>,
    /// By rising time: the grid had opened this epoch before that time.
    opened: Vec<(Time, u64)>,
}

impl Epochs {
    pub fn new(entries: &[Entry]) -> Self {
        let mut epochs = Self { first_sent: HashMap::new(), still_in: Vec::new(), opened: Vec::new() };
        for entry in entries {
            if let Event::Write { blocks, .. } = &entry.event {
                for block in blocks {
                    let first = epochs.first_sent.entry(block.id).or_insert(entry.start);
                    *first = entry.start.min(*first);
                }
            }
        }
        for entry in entries {
            match &entry.event {
                // A receipt for an old block may come from a deposed leader, but no block is stored before it is sent.
                Event::Write { answer: Ok(receipts), .. } => {
                    for receipt in receipts {
                        epochs.still_in.extend(epochs.first_sent.get(&receipt.id).map(|&sent| (sent, receipt.epoch)));
                        epochs.opened.push((entry.end, receipt.epoch));
                    }
                }
                Event::Epoch { answer: Ok(epoch) } => epochs.opened.push((entry.end, *epoch)),
                _ => {}
            }
        }
        epochs.still_in.sort_unstable();
        epochs.opened.sort_unstable();
        for index in (1..epochs.still_in.len()).rev() {
            epochs.still_in[index - 1].1 = epochs.still_in[index - 1].1.min(epochs.still_in[index].1);
        }
        for index in 1..epochs.opened.len() {
            epochs.opened[index].1 = epochs.opened[index].1.max(epochs.opened[index - 1].1);
        }
        epochs
    }

    pub fn first_sent(&self, id: Id) -> Option<Time> {
        self.first_sent.get(&id).copied()
    }

    fn lowest_after(&self, time: Time) -> u64 {
        self.still_in.get(self.still_in.partition_point(|&(sent, _)| sent < time)).map_or(u64::MAX, |&(_, epoch)| epoch)
    }

    pub fn opened_by(&self, time: Time) -> u64 {
        self.opened[..self.opened.partition_point(|&(seen, _)| seen <= time)].last().map_or(0, |&(_, epoch)| epoch)
    }

    /// Some supernode would still have taken a receipt of `epoch` at `time`, so its tree had to be there.
    pub fn is_honoured_somewhere(&self, epoch: u64, time: Time) -> bool {
        self.lowest_after(time) <= epoch + 1
    }

    /// Supernodes are never more than one epoch apart.
    pub fn is_honoured_everywhere(&self, epoch: u64, time: Time) -> bool {
        self.lowest_after(time) <= epoch
    }

    pub fn is_expired_everywhere(&self, epoch: u64, time: Time) -> bool {
        self.opened_by(time) >= epoch + 3
    }
}
