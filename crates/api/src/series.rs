//! A series: the name that the backups of one source share, whatever their keys are.

use std::{fmt, str::FromStr};

use gridvault_block::Address;
use serde::{Deserialize, Serialize};

use crate::{Error, Key, Kind, MAX_KEY_BYTES};

/// Every root stores one. Jobs go by it, and retention does not: a writer could otherwise choose what its version
/// displaces.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Series(Key);

impl Series {
    /// The series of a version whose writer states none: the key with a `*` for each whole date. All the objects of an S3
    /// bucket are one series.
    pub fn of(key: &Key, kind: Kind) -> Self {
        let name = match (kind, key.as_str().split_once('/')) {
            (Kind::Object | Kind::NullObject, Some((bucket, _))) => format!("{bucket}/*"),
            _ => key.job_name(),
        };
        Self(Key::try_from(name).ok().filter(|name| name != key).unwrap_or_else(|| key.clone()))
    }

    pub fn as_str(&self) -> &str {
        self.0.as_str()
    }

    /// Permissions treat a series as the key of the same name.
    pub fn as_key(&self) -> &Key {
        &self.0
    }

    pub fn address(&self) -> Address {
        self.0.address()
    }

    /// What it counts as towards quotas. [`Self::of`] is at most one byte longer than its key, and is free, so a root of a
    /// disk format without series keeps the charge that it had.
    pub(crate) fn charged_bytes(&self, key: &Key) -> usize {
        self.as_str().len().saturating_sub(key.as_str().len() + 1)
    }
}

impl From<Key> for Series {
    fn from(name: Key) -> Self {
        Self(name)
    }
}

impl FromStr for Series {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        let invalid = |_| Error::Invalid(format!("a series' name has 1 to {MAX_KEY_BYTES} bytes, and no NUL"));
        name.parse().map(Self).map_err(invalid)
    }
}

impl fmt::Display for Series {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The roots of disk formats 5 to 11 get their series this way, on each peer by itself. So these answers never change.
    #[test]
    fn an_unstated_series_is_the_key_without_its_whole_dates_and_costs_nothing() {
        let longest = "b".repeat(MAX_KEY_BYTES - 1) + "/";
        for (key, kind, series) in [
            ("db", Kind::Stream, "db"),
            ("web-17/2027-01-04T03:00/etc", Kind::Directory, "web-17/*/etc"),
            ("db/20270104_031700.sql", Kind::Stream, "db/*_031700.sql"),
            ("31Dec2029/year=2030/month=01/day=01", Kind::Stream, "*/year=*"),
            ("host-17/night-9", Kind::Stream, "host-17/night-9"),
            ("db/270105", Kind::Stream, "db/270105"),
            ("vm-2022-11-01-2030", Kind::Stream, "vm-2022-11-01-2030"),
            ("bucket/a/b", Kind::Object, "bucket/*"),
            ("bucket/", Kind::NullObject, "bucket/*"),
            ("bucket/2027-01-04", Kind::DeleteMarker, "bucket/*"),
            (&longest, Kind::Object, &longest),
        ] {
            let key = key.parse().unwrap();
            let found = Series::of(&key, kind);
            assert_eq!((found.as_str(), found.charged_bytes(&key)), (series, 0));
        }
    }
}
