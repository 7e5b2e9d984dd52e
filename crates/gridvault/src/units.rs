//! Sizes such as `64MiB`, durations such as `10s`, and placements, as flags and files spell them.

use std::{str::FromStr, time::Duration};

use bytesize::ByteSize;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use gridvault_api::Placement;
use serde::{Deserialize, Serialize, Serializer};

use crate::commands::console::note;

pub fn parse_size(text: &str) -> Result<u64, String> {
    let size: ByteSize = text.parse().map_err(|_| "expected a size such as 64MiB")?;
    Size::try_from(size).map(Size::bytes)
}

/// Parses a duration, in which `m` is minutes. `M` would be months, and is refused: a slip of the shift key could set a
/// lock that nobody can shorten.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    if units(text).any(|unit| unit == "M") {
        return Err("M could mean minutes or months; write it out, as in 6min or 6months".into());
    }
    humantime::parse_duration(text).map_err(|error| format!("{error}; expected a duration such as 10s"))
}

/// Parses the duration of a lock, and warns about `6m`: its writer may well mean months, and would be left unprotected.
pub fn parse_lock_duration(text: &str) -> Result<Duration, String> {
    if !units(text).eq(["m"]) {
        return parse_keeping_duration(text);
    }
    parse_duration(text).inspect(|_| {
        note(format_args!("warning: {} is taken as minutes; for months, write it as in 6months", text.trim()));
    })
}

/// Parses how long something is to be kept. Other backup tools take `m` for months there, so it is refused unless it
/// follows hours or comes before seconds: `1h30m` is taken, and `6m` and `1y6m` are not.
pub fn parse_keeping_duration(text: &str) -> Result<Duration, String> {
    let duration = parse_duration(text)?;
    let units = Vec::from_iter(units(text));
    let begins =
        |place: Option<usize>, letter| place.and_then(|it| units.get(it)).is_some_and(|it| it.starts_with(letter));
    let is_minutes = |place: usize| begins(place.checked_sub(1), 'h') || begins(Some(place + 1), 's');
    match (0..units.len()).all(|place| units[place] != "m" || is_minutes(place)) {
        true => Ok(duration),
        false => Err("m could mean minutes or months; write it out, as in 6min or 6months".into()),
    }
}

fn units(duration: &str) -> impl Iterator<Item = &str> {
    duration.split(|c: char| !c.is_alphabetic()).filter(|unit| !unit.is_empty())
}

/// A size in a configuration file. It is read as text or as a number of bytes, and written as the exact number.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "ByteSize")]
pub struct Size(ByteSize);

impl Size {
    pub fn bytes(self) -> u64 {
        self.0.as_u64()
    }
}

impl TryFrom<ByteSize> for Size {
    type Error = String;

    /// The parser turns whatever is too large into the largest number.
    fn try_from(size: ByteSize) -> Result<Self, String> {
        if size.as_u64() < u64::MAX { Ok(Self(size)) } else { Err("the size must be under 16EiB".into()) }
    }
}

impl FromStr for Size {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match parse_size(text)? {
            0 => Err("the size must be more than zero".into()),
            bytes => Ok(Self(ByteSize(bytes))),
        }
    }
}

impl Serialize for Size {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(self.bytes())
    }
}

/// A duration in a configuration file, where it is written as text.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Span(Duration);

impl Span {
    pub fn duration(self) -> Duration {
        self.0
    }
}

impl FromStr for Span {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_duration(text).map(Self)
    }
}

impl TryFrom<String> for Span {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Span> for String {
    fn from(span: Span) -> Self {
        humantime::format_duration(span.0).to_string()
    }
}

/// Parses a placement, and lists the choices in `--help`.
pub fn placements() -> impl TypedValueParser<Value = Placement> {
    PossibleValuesParser::new(Placement::ALL.map(Placement::name)).try_map(|name| name.parse())
}
