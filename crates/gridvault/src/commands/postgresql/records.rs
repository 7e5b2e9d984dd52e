//! Reads the records inside segments. PostgreSQL ends a recovery at the first that it cannot read, and opens, so the hook must
//! find that record first. The checks are those of PostgreSQL's own reader, whose format has not changed since 9.5.

use std::fmt;

use crc_fast::{CrcAlgorithm, Digest};

use super::formats::{HEADER_BYTES, Segment, u16_at, u32_at, u64_at};

/// The header of each page but a segment's first.
const PAGE_HEADER_BYTES: usize = 24;
const RECORD_HEADER_BYTES: usize = 24;

/// The page begins with the rest of a record.
const CONTINUES: u16 = 1;
const IS_FIRST_PAGE: u16 = 2;
/// The server crashed while it wrote the record before this page, and has given that up.
const OVERWRITES: u16 = 8;
const ALL_FLAGS: u16 = 15;

/// PostgreSQL counts from the year 2000.
const EPOCH_US: i64 = 946_684_800_000_000;

/// The place in the log at which PostgreSQL cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Damage(u64);

impl fmt::Display for Damage {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "its log breaks off at {:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Commit {
    pub location: u64,
    /// In microseconds since 1970.
    pub time_us: i64,
}

/// Takes segments that follow each other. It may begin with any.
#[derive(Default)]
pub struct Reader {
    pub commits: Vec<Commit>,
    /// The magic number and the size of all pages.
    layout: Option<(u16, usize)>,
    timeline: u32,
    /// Where the last whole record began.
    last: Option<u64>,
    open: Option<Record>,
}

struct Record {
    /// `None` if it began before the first segment.
    location: Option<u64>,
    bytes: Vec<u8>,
    left: usize,
}

/// Checks a segment, and that it fits the `earlier` ones, which come nearest first. It takes only those that it needs.
pub fn check(
    segment: Segment,
    content: &[u8],
    earlier: impl Iterator<Item = (Segment, Vec<u8>)>,
) -> Result<(), Damage> {
    let mut needed = Vec::new();
    for (segment, before) in earlier {
        // A long record is read once, with the segment in which it ends.
        let needs_more = is_inside_a_record(&before) && !is_inside_a_record(content);
        needed.push((segment, before));
        if !needs_more {
            break;
        }
    }
    let mut reader = Reader::default();
    for (segment, before) in needed.into_iter().rev() {
        // PostgreSQL has not come through such a file, which may be an old one that was renamed for reuse.
        if reader.read(segment, &before).is_err() {
            reader = Reader::default();
        }
    }
    reader.read(segment, content)
}

fn page_bytes_of(content: &[u8]) -> Option<usize> {
    let bytes = u32_at(content.get(..HEADER_BYTES as usize)?, 36) as usize;
    (bytes.is_power_of_two() && bytes >= 1024 && content.len().is_multiple_of(bytes)).then_some(bytes)
}

fn is_inside_a_record(content: &[u8]) -> bool {
    page_bytes_of(content).is_some_and(|page_bytes| {
        let headers = HEADER_BYTES as usize + (content.len() / page_bytes - 1) * PAGE_HEADER_BYTES;
        u16_at(content, 2) & CONTINUES != 0 && u32_at(content, 16) as usize > content.len() - headers
    })
}

impl Reader {
    pub fn read(&mut self, segment: Segment, content: &[u8]) -> Result<(), Damage> {
        let start = segment.location(content.len() as u64);
        let page_bytes = page_bytes_of(content).ok_or(Damage(start))?;
        if self.layout.is_none() {
            self.layout = Some((u16_at(content, 0), page_bytes));
            let rest = Record { location: None, bytes: Vec::new(), left: u32_at(content, 16) as usize };
            self.open = (u16_at(content, 2) & CONTINUES != 0).then_some(rest);
        }
        for (number, page) in content.chunks(page_bytes).enumerate() {
            let location = start.wrapping_add((number * page_bytes) as u64);
            if !self.enter(page, location, number == 0, segment.timeline) {
                return Err(Damage(location));
            }
            let mut at = if number == 0 { HEADER_BYTES as usize } else { PAGE_HEADER_BYTES };
            while at < page.len() {
                let mut record = self.open.take().unwrap_or_else(|| Record {
                    location: Some(location.wrapping_add(at as u64)),
                    bytes: Vec::new(),
                    left: u32_at(page, at) as usize,
                });
                let part = &page[at..page.len().min(at.saturating_add(record.left))];
                record.bytes.extend(part);
                record.left -= part.len();
                at = (at + part.len()).next_multiple_of(8);
                let ends_the_segment = match record {
                    Record { left: 1.., .. } => {
                        self.open = Some(record);
                        false
                    }
                    Record { location: Some(location), bytes, .. } => self.take(location, &bytes)?,
                    // Such a rest is that of a switch, which is only a header.
                    Record { bytes, .. } => bytes.len() < RECORD_HEADER_BYTES && page[at..].iter().all(|it| *it == 0),
                };
                if ends_the_segment {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Whether the page's header fits its place, and what came before.
    fn enter(&mut self, page: &[u8], location: u64, is_first: bool, latest_timeline: u32) -> bool {
        let (flags, timeline) = (u16_at(page, 2), u32_at(page, 4));
        if flags & OVERWRITES != 0 {
            self.open = None;
        }
        let earlier_timeline = std::mem::replace(&mut self.timeline, timeline);
        self.layout == Some((u16_at(page, 0), page.len()))
            && flags <= ALL_FLAGS
            && (flags & IS_FIRST_PAGE != 0) == is_first
            && (earlier_timeline.max(1)..=latest_timeline).contains(&timeline)
            && u64_at(page, 8) == location
            && (flags & CONTINUES != 0).then(|| u32_at(page, 16) as usize) == self.open.as_ref().map(|it| it.left)
    }

    /// Checks a whole record. Returns whether it is a switch, after which the segment is empty.
    fn take(&mut self, location: u64, record: &[u8]) -> Result<bool, Damage> {
        let (header, body) = record.split_at_checked(RECORD_HEADER_BYTES).ok_or(Damage(location))?;
        let follows = self.last.replace(location).is_none_or(|last| last == u64_at(header, 8));
        if !follows || checksum(header, body) != u32_at(header, 20) {
            return Err(Damage(location));
        }
        let (kind, manager) = (header[16], header[17]);
        // A plain commit, or that of a prepared transaction.
        if manager == 1 && matches!(kind & 0x70, 0x00 | 0x30) {
            let time_us = time_of_commit(body).ok_or(Damage(location))?;
            self.commits.push(Commit { location, time_us: time_us.saturating_add(EPOCH_US) });
        }
        Ok(manager == 0 && kind & 0xF0 == 0x40)
    }
}

fn checksum(header: &[u8], body: &[u8]) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    digest.update(body);
    digest.update(&header[..20]);
    digest.finalize() as u32
}

/// The time begins the main data, which follows its own tag and length, and those of an origin or an outer transaction.
fn time_of_commit(body: &[u8]) -> Option<i64> {
    match body {
        [253, _, _, rest @ ..] | [252, _, _, _, _, rest @ ..] => time_of_commit(rest),
        [255, _, data @ ..] | [254, _, _, _, _, data @ ..] => Some(i64::from_ne_bytes(*data.first_chunk()?)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const PAGE: usize = 1024;
    const SEGMENT: usize = 4 * PAGE;

    /// Writes a log as PostgreSQL does, from segment 0.
    #[derive(Default)]
    struct Log {
        bytes: Vec<u8>,
        last: u64,
        /// The bytes of records.
        covered: Vec<Range<usize>>,
        commits: Vec<Commit>,
        next_flags: u16,
    }

    impl Log {
        fn begin_page(&mut self, left: usize) {
            let (at, is_first) = (self.bytes.len(), self.bytes.len().is_multiple_of(SEGMENT));
            if at.is_multiple_of(PAGE) {
                let flags = u16::from(left > 0) | u16::from(is_first) << 1 | std::mem::take(&mut self.next_flags);
                self.bytes.extend([0xD110u16, flags].map(u16::to_ne_bytes).concat());
                self.bytes.extend(1u32.to_ne_bytes());
                self.bytes.extend((at as u64).to_ne_bytes());
                self.bytes.extend([left as u32, 0].map(u32::to_ne_bytes).concat());
                if is_first {
                    self.bytes.extend([7, 7, SEGMENT as u32, PAGE as u32].map(u32::to_ne_bytes).concat());
                }
            }
        }

        fn append(&mut self, manager: u8, kind: u8, body: &[u8]) {
            self.begin_page(0);
            let mut record = [(24 + body.len()) as u32, 0].map(u32::to_ne_bytes).concat();
            record.extend(std::mem::replace(&mut self.last, self.bytes.len() as u64).to_ne_bytes());
            record.extend([kind, manager, 0, 0]);
            record.extend(checksum(&record, body).to_ne_bytes());
            record.extend(body);
            let mut rest = &record[..];
            while !rest.is_empty() {
                self.begin_page(rest.len());
                let at = self.bytes.len();
                let part = rest.split_off(..rest.len().min(PAGE - at % PAGE)).unwrap();
                self.covered.push(at..at + part.len());
                self.bytes.extend(part);
            }
            self.pad(8);
        }

        fn pad(&mut self, bytes: usize) {
            self.bytes.resize(self.bytes.len().next_multiple_of(bytes), 0);
        }

        fn switch(&mut self) {
            self.append(0, 0x40, &[]);
            self.pad(SEGMENT);
        }

        fn random(seed: u64) -> Self {
            let (mut log, mut rng) = (Self::default(), StdRng::seed_from_u64(seed));
            for time_us in 0..40i64 {
                match rng.random_range(0..20) {
                    0 => log.switch(),
                    1 => log.append(9, 0, &vec![1; rng.random_range(0..3 * SEGMENT)]),
                    2..10 => log.append(9, 0, &vec![2; rng.random_range(0..PAGE)]),
                    _ => {
                        log.append(1, 0x80, &[&[253, 1, 0, 255, 8], &time_us.to_ne_bytes()[..]].concat());
                        log.commits.push(Commit { location: log.last, time_us: time_us + EPOCH_US });
                    }
                }
            }
            log.switch();
            log
        }

        fn segments(&self) -> impl DoubleEndedIterator<Item = (Segment, &[u8])> + ExactSizeIterator {
            self.bytes.chunks(SEGMENT).enumerate().map(|(at, it)| (Segment { timeline: 1, place: at as u64 }, it))
        }

        /// Checks each segment as a recovery does.
        fn is_sound(&self) -> bool {
            self.segments().enumerate().all(|(at, (segment, content))| {
                check(segment, content, self.segments().take(at).rev().map(|(it, bytes)| (it, bytes.to_vec()))).is_ok()
            })
        }

        fn is_sound_piece_by_piece(&self) -> bool {
            self.segments().all(|(segment, content)| check(segment, content, std::iter::empty()).is_ok())
        }
    }

    #[test]
    fn a_sound_log_passes_from_any_segment_and_gives_its_commits() {
        for log in (0..200).map(Log::random) {
            assert!(log.is_sound() && log.is_sound_piece_by_piece());
            let mut reader = Reader::default();
            log.segments().for_each(|(segment, content)| reader.read(segment, content).unwrap());
            assert_eq!(reader.commits, log.commits);
        }
    }

    #[test]
    fn a_changed_bit_is_found_in_any_part_of_a_record_or_of_a_pages_address() {
        for seed in 0..10 {
            let (mut log, mut rng) = (Log::random(seed), StdRng::seed_from_u64(seed));
            for part in log.covered.clone() {
                let page = part.start / PAGE * PAGE;
                for at in [rng.random_range(part), page + rng.random_range(4..16)] {
                    let bit = 1 << rng.random_range(0..8);
                    log.bytes[at] ^= bit;
                    assert!(!log.is_sound(), "byte {at} of log {seed}");
                    log.bytes[at] ^= bit;
                }
            }
        }
    }

    #[test]
    fn a_switch_may_straddle_two_segments_and_a_crash_may_cut_a_record() {
        for short in [8, 16] {
            let mut log = Log::default();
            log.append(9, 0, &vec![1; SEGMENT - 40 - 3 * 24 - 24 - short]);
            log.switch();
            assert_eq!(log.bytes.len(), 2 * SEGMENT);
            log.switch();
            assert!(log.is_sound() && log.is_sound_piece_by_piece());
        }
        for flags in [OVERWRITES, 0] {
            let mut log = Log::default();
            log.append(9, 0, &[1; 99]);
            let last = log.last;
            log.append(9, 0, &[1; SEGMENT]);
            log.bytes.truncate(SEGMENT);
            (log.last, log.next_flags) = (last, flags);
            log.switch();
            assert_eq!(log.is_sound(), flags == OVERWRITES);
        }
    }

    #[test]
    fn a_segment_of_another_log_does_not_fit() {
        let [mut one, other] = [10, 20].map(|bytes| {
            let mut log = Log::default();
            log.append(9, 0, &vec![1; bytes]);
            log.switch();
            log.switch();
            log
        });
        one.bytes[SEGMENT..].copy_from_slice(&other.bytes[SEGMENT..]);
        assert!(one.is_sound_piece_by_piece() && !one.is_sound());
    }
}
