//! What the hook reads of PostgreSQL's names and files. None of it has changed since PostgreSQL 12.

use std::{fmt, fs, path::Path};

/// The largest segment that `initdb` allows.
pub const MAX_FILE_BYTES: u64 = 1 << 30;
pub const HEADER_BYTES: u64 = 40;
/// A base backup's first tar entry, with its label.
pub const LABEL_BYTES: u64 = 2048;

/// A segment's name. The order is that of the names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    pub timeline: u32,
    /// The name's last 16 digits. They rise along the log, but not always by one.
    pub place: u64,
}

impl Segment {
    pub fn parse(name: &str) -> Option<Self> {
        let number = (name.len() == 24).then(|| hex(name))??;
        Some(Self { timeline: (number >> 64) as u32, place: number as u64 })
    }

    /// Also takes the files that are named after a segment, such as `NAME.partial`.
    pub fn of_file(name: &str) -> Option<Self> {
        Self::parse(name.split('.').next()?)
    }

    /// The one that holds this byte of the log.
    pub fn at(timeline: u32, location: u64, segment_bytes: u64) -> Self {
        let within = location & u64::from(u32::MAX);
        Self { timeline, place: location - within + within / segment_bytes.max(1) }
    }

    /// Where it begins, in bytes of the log.
    pub fn location(self, segment_bytes: u64) -> u64 {
        let within = self.place & u64::from(u32::MAX);
        (self.place - within).wrapping_add(within.wrapping_mul(segment_bytes))
    }

    pub fn previous(self, segment_bytes: u64) -> Option<Self> {
        Some(Self::at(self.timeline, self.location(segment_bytes).checked_sub(1)?, segment_bytes))
    }
}

impl fmt::Display for Segment {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:08X}{:016X}", self.timeline, self.place)
    }
}

fn hex(digits: &str) -> Option<u128> {
    digits.bytes().all(|digit| digit.is_ascii_hexdigit()).then(|| u128::from_str_radix(digits, 16).ok())?
}

pub fn u16_at(bytes: &[u8], at: usize) -> u16 {
    u16::from_ne_bytes(std::array::from_fn(|byte| bytes[at + byte]))
}

pub fn u32_at(bytes: &[u8], at: usize) -> u32 {
    u32::from_ne_bytes(std::array::from_fn(|byte| bytes[at + byte]))
}

pub fn u64_at(bytes: &[u8], at: usize) -> u64 {
    u64::from_ne_bytes(std::array::from_fn(|byte| bytes[at + byte]))
}

pub fn history_name(timeline: u32) -> String {
    format!("{timeline:08X}.history")
}

pub fn timeline_of_history(name: &str) -> Option<u32> {
    hex(name.strip_suffix(".history")?)?.try_into().ok()
}

/// Where the log left a timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fork {
    pub parent: u32,
    /// In bytes of the log.
    pub location: u64,
    /// The server had replayed all that it could get, and was given no target.
    pub is_at_the_end: bool,
}

impl Fork {
    /// The forks that lead to a history's timeline, the oldest first.
    pub fn all_of(history: &[u8]) -> Option<Vec<Self>> {
        let fork = |line: &str| {
            let mut words = line.split_whitespace();
            let (parent, (high, low)) = (words.next()?.parse().ok()?, words.next()?.split_once('/')?);
            let location = (hex(high)? << 32 | hex(low)?).try_into().ok()?;
            Some(Self { parent, location, is_at_the_end: line.contains("no recovery target specified") })
        };
        let text = String::from_utf8_lossy(history);
        text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#')).map(fork).collect()
    }

    /// The [`Segment::place`] at which the new timeline begins.
    pub fn place(&self, segment_bytes: u64) -> u64 {
        Segment::at(self.parent, self.location, segment_bytes).place
    }
}

/// The number that `initdb` gives a database system. Its copies and replicas keep it, and `pg_upgrade` does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct System(pub u64);

impl System {
    /// `None` unless this is the start of a segment of `segment_bytes`.
    pub fn of_segment(start: &[u8], segment_bytes: u64) -> Option<Self> {
        let stated_bytes = u32::from_ne_bytes(*start.get(32..)?.first_chunk()?);
        (u64::from(stated_bytes) == segment_bytes).then_some(Self(u64::from_ne_bytes(*start[24..].first_chunk()?)))
    }

    /// PostgreSQL runs its commands in its data folder. `None` in any other.
    pub fn of_this_server() -> Option<Self> {
        Some(Self(u64::from_ne_bytes(*fs::read("global/pg_control").ok()?.first_chunk()?)))
    }
}

impl fmt::Display for System {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Whether the server in whose data folder this runs is shutting down.
pub fn is_stopping() -> bool {
    fs::read_to_string("postmaster.pid").is_ok_and(|text| text.lines().any(|line| line.trim() == "stopping"))
}

/// Whether the server in whose data folder this runs begins its recovery with this segment, or takes it up there after a stop.
pub fn begins_with(segment: Segment, segment_bytes: u64) -> bool {
    let checkpoint = || Some(u64::from_ne_bytes(*fs::read("global/pg_control").ok()?.get(32..)?.first_chunk()?));
    Path::new("backup_label").exists()
        || checkpoint().is_some_and(|location| Segment::at(segment.timeline, location, segment_bytes) == segment)
}

/// Whether the server in whose data folder this runs is a PostgreSQL 12, which opens if its log ends before its target.
pub fn opens_short_of_its_target() -> bool {
    fs::read_to_string("PG_VERSION").is_ok_and(|version| version.trim() == "12")
}

/// A base backup's `backup_label`.
#[derive(Debug)]
pub struct Label {
    /// The first segment that a recovery from it needs.
    pub start: Segment,
    text: String,
}

impl Label {
    fn parse(text: &str) -> Option<Self> {
        let (_, file) = text.lines().next()?.strip_prefix("START WAL LOCATION: ")?.split_once("(file ")?;
        Some(Self { start: Segment::parse(file.strip_suffix(')')?)?, text: text.into() })
    }

    /// `pg_basebackup` puts the label first.
    pub fn of_tar(start: &[u8]) -> Option<Self> {
        let content = start.starts_with(b"backup_label\0").then(|| start.get(512..))??;
        Self::parse(&String::from_utf8_lossy(content.split(|byte| *byte == 0).next()?))
    }

    /// That of the base backup from which this server is recovering. PostgreSQL renames it once it has begun.
    pub fn of_this_server() -> Option<Self> {
        let label = fs::read("backup_label").or_else(|_| fs::read("backup_label.old")).ok()?;
        Self::parse(&String::from_utf8_lossy(&label))
    }

    /// Whether this is the `.backup` file that the server has archived at the end of this very backup.
    pub fn is_noted_in(&self, file: &[u8]) -> bool {
        let noted = String::from_utf8_lossy(file);
        self.text.lines().all(|line| noted.lines().any(|other| other == line))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fork_lies_in_the_segment_that_postgresql_names_for_it() {
        let history = b"1\t0/3000158\tbefore 2027-01-12 14:30:00+00\n\n2\t1A/FF000000\tno recovery target specified\n";
        let forks = Fork::all_of(history).unwrap();
        let name = |fork: Fork, bytes| Segment { timeline: 3, place: fork.place(bytes) }.to_string();
        assert_eq!(name(forks[0], 16 << 20), "000000030000000000000003");
        assert_eq!(name(forks[1], 16 << 20), "000000030000001A000000FF");
        assert_eq!(name(forks[1], 1 << 20), "000000030000001A00000FF0");
        assert_eq!(Vec::from_iter(forks.iter().map(|it| (it.parent, it.is_at_the_end))), [(1, false), (2, true)]);
        assert_eq!(Fork::all_of(b"1 nowhere"), None);
        let previous = |name| Segment::parse(name).unwrap().previous(16 << 20).map(|it| it.to_string());
        assert_eq!(previous("000000030000001B00000000").unwrap(), "000000030000001A000000FF");
    }

    #[test]
    fn only_24_hexadecimal_digits_name_a_segment() {
        let name = "0000000A0000001A000000FF";
        assert_eq!(Segment::parse(name).unwrap().to_string(), name);
        assert_eq!(Segment::of_file(&format!("{name}.00000028.backup")), Segment::parse(name));
        for other in ["", "0001", "+000000A0000001A000000FF", "0000000A.history", "0000000A0000001A000000FF.partial"] {
            assert_eq!(Segment::parse(other), None, "{other}");
        }
    }
}
