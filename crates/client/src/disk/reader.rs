//! Reads a disk from front to back, with several requests in flight, and makes up the zeros of its long holes.

use std::{collections::VecDeque, io, iter, ops::Range};

use bytes::Bytes;
use futures::future::{BoxFuture, ready};

use super::Disk;
use crate::Options;

const MAX_READS_AHEAD: usize = 32;

/// Ranges in order, with gaps between them.
#[derive(Default)]
pub(super) struct Ranges(VecDeque<Range<u64>>);

impl Ranges {
    /// Adds a range that begins no earlier than the last.
    pub fn push(&mut self, range: Range<u64>) {
        match self.0.back_mut() {
            Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
            _ => self.0.push_back(range),
        }
    }

    pub fn forget_before(&mut self, offset: u64) {
        while self.0.pop_front_if(|range| range.end <= offset).is_some() {}
    }

    pub fn overlap(&self, range: &Range<u64>) -> bool {
        self.first_ending_after(range.start).start < range.end
    }

    pub fn cover(&self, range: &Range<u64>) -> bool {
        let found = self.first_ending_after(range.start);
        found.start <= range.start && range.end <= found.end
    }

    /// The parts of `range` that lie outside all of these.
    pub fn gaps_in(&self, Range { mut start, end }: Range<u64>) -> Vec<Range<u64>> {
        let mut gaps = Vec::new();
        while start < end {
            let next = self.first_ending_after(start);
            gaps.extend((start < next.start).then(|| start..next.start.min(end)));
            start = next.end;
        }
        gaps
    }

    /// If there is none, returns an empty range beyond the end of any disk.
    fn first_ending_after(&self, offset: u64) -> Range<u64> {
        self.0.get(self.0.partition_point(|range| range.end <= offset)).cloned().unwrap_or(u64::MAX..u64::MAX)
    }
}

pub(super) struct Reader<'a> {
    disk: &'a dyn Disk,
    options: Options,
    pub holes: Ranges,
    /// The longest leaf of zeros.
    pub zeros: Bytes,
    /// What is to be read ahead, apart from its holes.
    expected: Ranges,
    /// The reads that have been started, in order. `started_bytes` is their total size, and `started_to` the end of the
    /// last.
    started: VecDeque<(Range<u64>, BoxFuture<'static, io::Result<Bytes>>)>,
    started_bytes: u64,
    started_to: u64,
}

impl<'a> Reader<'a> {
    pub fn new(disk: &'a dyn Disk, options: Options) -> Self {
        Self {
            disk,
            options,
            holes: Ranges::default(),
            zeros: vec![0; options.chunking.longest_leaf()].into(),
            expected: Ranges::default(),
            started: VecDeque::new(),
            started_bytes: 0,
            started_to: 0,
        }
    }

    /// Says that `range` will be read. That only saves time: any other range can be read too.
    pub fn expect(&mut self, range: Range<u64>) {
        self.expected.push(range);
    }

    /// Frees what lies before `position`, and starts as many reads as a sixth of the window allows.
    pub fn advance_to(&mut self, position: u64) {
        self.holes.forget_before(position);
        self.expected.forget_before(position);
        while let Some((passed, _)) = self.started.pop_front_if(|(range, _)| range.end <= position) {
            self.started_bytes -= passed.end - passed.start;
        }
        self.started_to = self.started_to.max(position);
        while self.started.len() < MAX_READS_AHEAD && self.started_bytes < self.options.window_bytes as u64 / 6 {
            let expected = self.expected.first_ending_after(self.started_to);
            if expected.is_empty() {
                break;
            }
            let start = expected.start.max(self.started_to);
            let hole = self.holes.first_ending_after(start);
            if hole.start <= start {
                self.started_to = hole.end;
                continue;
            }
            let end =
                self.end_of_read(start..expected.end.min(start.saturating_add(self.options.piece_bytes() as u64)));
            self.started.push_back((start..end, self.disk.read(start..end)));
            (self.started_bytes, self.started_to) = (self.started_bytes + end - start, end);
        }
    }

    /// A read goes through holes that are shorter than the longest leaf. They take less time than a request for what follows.
    fn end_of_read(&self, Range { start, end }: Range<u64>) -> u64 {
        let after = |offset| Some(self.holes.first_ending_after(offset));
        let ends_it = |hole: &Range<u64>| hole.end >= end || hole.end - hole.start >= self.zeros.len() as u64;
        iter::successors(after(start), |hole| after(hole.end)).find(ends_it).map_or(end, |hole| hole.start.min(end))
    }

    /// Returns some bytes from the start of `range` on: at least one, and more than the range if they are at hand.
    pub async fn read(&mut self, Range { start, end }: Range<u64>) -> io::Result<Bytes> {
        let hole = self.holes.first_ending_after(start);
        if hole.start <= start {
            return Ok(self.zeros.slice(..(hole.end - start).min(self.zeros.len() as u64) as usize));
        }
        match self.started.iter_mut().find(|(range, _)| range.end > start) {
            Some((range, reading)) if range.start <= start => {
                let data = of_length(reading.as_mut().await?, range)?;
                *reading = Box::pin(ready(Ok(data.clone())));
                Ok(data.slice((start - range.start) as usize..))
            }
            next => {
                let end = end.min(next.map_or(end, |(next, _)| next.start));
                let range = start..self.end_of_read(start..end);
                self.started_to = self.started_to.max(range.end);
                of_length(self.disk.read(range.clone()).await?, &range)
            }
        }
    }
}

fn of_length(data: Bytes, range: &Range<u64>) -> io::Result<Bytes> {
    match data.len() as u64 == range.end - range.start {
        true => Ok(data),
        false => Err(io::Error::other("it has shrunk while it was read, so nothing is stored or deleted")),
    }
}
