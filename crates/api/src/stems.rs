//! Stems: what the keys of one series of backups have in common. `db-17/2027-01-03.sql` and `db-17/2027-01-04.sql` have
//! the stem `db-17/*.sql`, and so the second can find the first, through a hint that the grid keeps under it.
//!
//! Times are left out of every stem. Any other number may count nights or name a host, and the key does not say which.
//! So a key has several stems, each without one such number.
//!
//! Stems only suggest a base, where a wrong guess costs time. No job goes by them, and a [shape](Key::shape) can only add a
//! refusal to those of the [series](crate::Series). Hints keep only a stem's hash, so a change of the stems costs some backups their base for one
//! night. But [`Key::job_name`] must never change its answers, since old disks are converted with it.

use std::{ops::Range, sync::LazyLock};

use gridvault_block::{Address, Domain};
use regex::bytes::Regex;

use crate::Key;

/// The first number of a key gets a stem, and so do the last ones, up to this many in all.
const MAX_NUMBERS: usize = 4;

/// The addresses of a key's stems, the likeliest first. Each is at home in whichever supernode its hash falls.
#[derive(Debug, Default)]
pub struct Stems {
    /// These leave out only what seems to be a time. A key without a time has none.
    pub timeless: Vec<Address>,
    /// These also leave out one number.
    pub numberless: Vec<Address>,
    /// The one stem under which an unfinished root leaves its hint. No version has it.
    pub unfinished: Option<Address>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// A year, a month and a day, perhaps with the time of day.
    Date,
    /// Whatever else looks like a time. It may be a name all the same, as `may` or `mon` can.
    Time,
    /// Or any other identifier that a program makes up.
    Number,
}

/// The patterns of a key's variable parts, each with the characters that may not be next to it. The earlier ones take
/// precedence, so that the host in `rack-1-17-2027-01-04` is not taken for the 17th of January.
static PATTERNS: LazyLock<Vec<(Kind, Regex)>> = LazyLock::new(|| {
    let (year, day, gap) = (r"20[2-9]\d", r"[0-3]?\d", r"(?:[-_./ ]|/month=|/day=)");
    let month = "(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:tember)?\
                 |oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)";
    let weekday = "(?:mon|tues?|wed(?:nes)?|thu(?:rs)?|fri|sat(?:ur)?|sun)(?:day)?";
    let clock = r"(?:t\d+(?:[-:.]\d+)*|[-_. ][0-2]\d(?:[0-5]\d[0-5]\d|(?:-[0-5]\d){2}))?";
    let (digit, letter, either) = ("0-9", "a-z", "0-9a-z");
    let patterns = [
        (Kind::Number, either, "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]{32,}".into()),
        (Kind::Date, digit, format!(r"{year}{gap}(?:[01]?\d|{month}){gap}{day}{clock}")),
        (Kind::Date, digit, format!(r"{year}[01]\d[0-3]\d\d*{clock}")),
        (Kind::Time, digit, r"\d\d?:\d\d(?::\d\d(?:\.\d+)?)?".into()),
        (Kind::Date, digit, format!("{day}(?:{gap}{day}{gap}|{gap}?{month}{gap}?){year}")),
        (Kind::Time, digit, format!(r"{year}(?:/[01]\d|-w[0-5]\d)")),
        // Seconds, or their fractions, from 2020 to 2039.
        (Kind::Time, digit, r"(?:1[6-9]|2[01])\d{8}(?:\d{3})*".into()),
        (Kind::Time, either, format!("{month}{gap}*{day}(?:,?{gap}{year})?")),
        (Kind::Time, letter, format!("{month}|{weekday}")),
        (Kind::Number, either, "[0-9a-f]{7,}".into()),
        // Such as an IP address, a version, or a date with a short year.
        (Kind::Number, digit, r"\d{1,3}(?:[-_.]\d{1,3}){2,}|\d+".into()),
    ];
    let compile = |(kind, edge, pattern): (_, _, String)| {
        let pattern = format!("(?i-u)(?:^|[^{edge}])({pattern})(?:$|[^{edge}])");
        (kind, Regex::new(&pattern).expect("the patterns are constant, and tested"))
    };
    patterns.into_iter().map(compile).collect()
});

/// The start of a [`Kind::Date`] that can be nothing else. The rest may name a machine, as in `20300110T0300-101`, and so
/// may six digits that are not set off by a `T`.
static CERTAIN_DATE: LazyLock<Regex> = LazyLock::new(|| {
    let (year, month, day) = (r"20[2-9]\d", "(?:0[1-9]|1[0-2]|[a-z]{3,9})", r"(?:0[1-9]|[12]\d|3[01])");
    let orders = |gap| format!("{year}{gap}{month}{gap}{day}|(?:{day}{gap}{month}|{month}{gap}{day}){gap}{year}");
    let date = ["", "-", "_", r"\.", "/", " "].map(orders).join("|");
    let clock = r"t[0-2]\d(?:(?::[0-5]\d){1,2}|(?:[0-5]\d){0,2})";
    let pattern = format!(r"(?i-u)^((?:{date}|{year}/month={month}/day={day})(?:{clock})?)(?:$|\D)");
    Regex::new(&pattern).expect("the pattern is constant, and tested")
});

/// What may follow a date: hours and minutes, perhaps seconds, and perhaps an offset from UTC.
static TIME_OF_DAY: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?i-u)^((?:[-_./@ ](?:[01]\d|2[0-3])(?:[-_.:hm]?[0-5]\d){1,2})?(?:[-+][01]\d:?[03]0)?)(?:$|\D)";
    Regex::new(pattern).expect("the pattern is constant, and tested")
});

impl Stems {
    /// The records of services are no backups, and have no stems.
    pub fn of(domain: Domain, key: &Key) -> Self {
        if key.is_reserved() {
            return Self::default();
        }
        let (moments, key, mut stems) = (key.moments(), key.as_str().as_bytes(), Self::default());
        let momentless = (!moments.is_empty()).then(|| address_without(domain, key, moments.iter()));
        let parts = variable_parts(key);
        let stem = |number: Option<usize>| {
            let left_out =
                (0..).zip(&parts).filter(|(index, (kind, _))| *kind != Kind::Number || number == Some(*index));
            address_without(domain, key, left_out.map(|(_, (_, span))| span))
        };
        if parts.iter().any(|(kind, _)| *kind != Kind::Number) {
            stems.timeless.push(stem(None));
        }
        let mut numbers: Vec<_> = (0..parts.len()).rev().filter(|&index| parts[index].0 == Kind::Number).collect();
        if numbers.len() > MAX_NUMBERS {
            numbers.drain(MAX_NUMBERS - 1..numbers.len() - 1);
        }
        for index in numbers {
            // In `2027-01-04_0317` the number is likelier to be the time of day than a host.
            let follows_a_time = matches!(parts[..index].last(), Some((Kind::Date | Kind::Time, time))
                if matches!(key[time.end..parts[index].1.start], [b'-' | b'_' | b'.' | b' ']));
            if follows_a_time { &mut stems.timeless } else { &mut stems.numberless }.push(stem(Some(index)));
        }
        stems.timeless.extend(momentless.filter(|stem| !stems.timeless.contains(stem)));
        stems.unfinished = momentless.or(stems.timeless.first().copied()).map(|stem| Address(stem.0.map(|byte| !byte)));
        stems
    }
}

impl Key {
    /// Whether the keys are equal but for their times, and so most likely name backups of the same source.
    pub fn differs_only_in_time(&self, other: &Self) -> bool {
        let stem = |key| Stems::of(Domain::SHARED, key).timeless.first().copied();
        self == other || stem(self).is_some_and(|own| stem(other) == Some(own))
    }

    /// The name of the job that this key belongs to: the key with a `*` for each whole date. Were `home/jan` and `home/may`
    /// one job, either could stop unnoticed.
    pub fn job_name(&self) -> String {
        let mut name = self.as_str().to_owned();
        // Every commit comes here, and most keys have no year.
        if name.contains("20") {
            self.whole_dates().into_iter().rev().for_each(|date| name.replace_range(date, "*"));
        }
        name
    }

    /// Whether the keys are equal but for their dates, times of day and seconds since 1970. Unlike
    /// [`Self::differs_only_in_time`], it takes no word alone for a time: `home/jan` and `home/may` may be two people's.
    pub fn differs_only_in_moment(&self, other: &Self) -> bool {
        let stem = |key: &Self| address_without(Domain::SHARED, key.as_str().as_bytes(), key.moments().iter());
        stem(self) == stem(other)
    }

    /// What the keys begin with that differ from this one only in their moments. `None` if it has none.
    pub fn before_moment(&self) -> Option<&str> {
        self.as_str().get(..self.moments().first()?.start)
    }

    /// The key with a NUL for whatever may change from night to night. `None` if the key's series tells as much.
    ///
    /// Beside a whole date, that is the time of day. Without one it is each time and number, but for the numbers in the first
    /// folder of a key that varies further on: those mostly name a machine.
    pub fn shape(&self) -> Option<String> {
        let spans = self.nightly_parts();
        let mut shape = self.as_str().to_owned();
        spans.iter().rev().for_each(|span| shape.replace_range(span.clone(), "\0"));
        (spans != self.whole_dates()).then_some(shape)
    }

    /// What the keys of this one's [shape](Self::shape) begin with: the nearest first, and last all of them.
    pub fn beginnings_of_its_shape(&self) -> Vec<&str> {
        let starts = Vec::from_iter(self.nightly_parts().into_iter().map(|span| span.start));
        let mut ends = vec![self.as_str().len()];
        ends.extend(starts.last().into_iter().chain(starts.first()));
        ends.dedup();
        ends.into_iter().map(|end| &self.as_str()[..end]).collect()
    }

    fn nightly_parts(&self) -> Vec<Range<usize>> {
        let key = self.as_str();
        let dates = self.whole_dates();
        if !dates.is_empty() {
            let has_digits = |span: &Range<usize>| key[span.clone()].contains(|c: char| c.is_ascii_digit());
            // In `2027-01-04/1001` the number is likelier to be a user's than the time of day.
            let without_a_name = |span: Range<usize>| {
                let is_before_a_name = |date: &&Range<usize>| {
                    date.start == span.start && span.end == date.end + "/1001".len() && key[date.end..].starts_with('/')
                };
                dates.iter().find(is_before_a_name).cloned().unwrap_or(span.clone())
            };
            return self.moments().into_iter().filter(has_digits).map(without_a_name).collect();
        }
        let (parts, first_folder) = (variable_parts(key.as_bytes()), key.find('/').unwrap_or(0));
        let varies_further_on = parts.last().is_some_and(|(_, span)| span.start > first_folder);
        let is_a_name = |(kind, span): &(Kind, Range<usize>)| {
            *kind == Kind::Number && span.end <= first_folder && varies_further_on
        };
        parts.into_iter().filter(|part| !is_a_name(part)).map(|(_, span)| span).collect()
    }

    fn moments(&self) -> Vec<Range<usize>> {
        let key = self.as_str().as_bytes();
        let with_its_clock = |(kind, span): (Kind, Range<usize>)| {
            let clock = TIME_OF_DAY.captures(&key[span.end..]).and_then(|it| it.get(1)).filter(|_| kind == Kind::Date);
            span.start..span.end + clock.map_or(0, |clock| clock.len())
        };
        let mut spans =
            Vec::from_iter(variable_parts(key).into_iter().filter(|it| it.0 != Kind::Number).map(with_its_clock));
        spans.dedup_by(|next, last| {
            let overlaps = next.start < last.end;
            last.end = if overlaps { last.end.max(next.end) } else { last.end };
            overlaps
        });
        let has_digits = spans.iter().any(|span| key[span.clone()].iter().any(u8::is_ascii_digit));
        if has_digits { spans } else { Vec::new() }
    }

    fn whole_dates(&self) -> Vec<Range<usize>> {
        let key = self.as_str().as_bytes();
        let certain = |(_, span): (Kind, Range<usize>)| {
            let date = span.start..span.start + CERTAIN_DATE.captures(&key[span])?.get(1)?.end();
            (!overlaps_another_date(key, &date)).then_some(date)
        };
        variable_parts(key).into_iter().filter(|it| it.0 == Kind::Date).filter_map(certain).collect()
    }
}

/// As in `vm-2022-11-01-2030`, where either end may be a machine's number.
fn overlaps_another_date(key: &[u8], date: &Range<usize>) -> bool {
    let begins_a_number = |at: &usize| key[*at].is_ascii_digit() && !key[..*at].last().is_some_and(u8::is_ascii_digit);
    let mut starts = (0..date.end).filter(|at| *at != date.start).filter(begins_a_number);
    starts.any(|at| {
        CERTAIN_DATE.captures(&key[at..]).and_then(|it| it.get(1)).is_some_and(|it| at + it.end() > date.start)
    })
}

/// The times and numbers in a key, in order.
fn variable_parts(key: &[u8]) -> Vec<(Kind, Range<usize>)> {
    let (mut unclaimed, mut parts) = (key.to_vec(), Vec::new());
    for (kind, pattern) in PATTERNS.iter() {
        let mut from = 0;
        while let Some(span) = pattern.captures_at(&unclaimed, from).and_then(|it| Some(it.get(1)?.range())) {
            from = span.end;
            unclaimed[span.clone()].fill(0);
            parts.push((*kind, span));
        }
    }
    parts.sort_by_key(|(_, span)| span.start);
    parts
}

fn address_without<'a>(domain: Domain, key: &[u8], spans: impl Iterator<Item = &'a Range<usize>>) -> Address {
    let (mut hasher, mut from) = (blake3::Hasher::new(), 0);
    hasher.update(&domain.0.to_le_bytes());
    for span in spans {
        // No key contains NUL.
        hasher.update(&key[from..span.start]).update(&[0]);
        from = span.end;
    }
    Address(hasher.update(&key[from..]).finalize().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stems(key: &str) -> Stems {
        Stems::of(Domain::SHARED, &key.parse().unwrap())
    }

    /// Checks that two nights of a host share a stem that another host has on neither night. `@` stands for the host.
    /// Returns whether that stem is a timeless one.
    fn is_found_by_time(last_night: &str, tonight: &str) -> bool {
        let all = |key: &str, host| {
            let Stems { timeless, numberless, .. } = stems(&key.replace('@', host));
            [timeless, numberless].concat()
        };
        let (own, others) = (all(last_night, "17"), [all(last_night, "18"), all(tonight, "18")].concat());
        let found = all(tonight, "17").into_iter().find(|stem| own.contains(stem) && !others.contains(stem));
        let found = found.unwrap_or_else(|| panic!("{tonight} does not find {last_night}"));
        stems(&tonight.replace('@', "17")).timeless.contains(&found)
    }

    #[test]
    fn nights_that_differ_in_their_times_share_a_stem_with_no_other_host() {
        for (last_night, tonight) in [
            ("host-000@/db-2026-12-31.sql.bz2", "host-000@/db-2027-01-01.sql.bz2"),
            ("2026-12-31/host-@", "2027-01-01/host-@"),
            ("2026/12/31/@", "2027/1/1/@"),
            ("2026-12-31-00@", "2027-01-01-00@"),
            ("rack-1-@-2026-12-31", "rack-1-@-2027-01-01"),
            ("10.0.3.@/31.12.2026", "10.0.3.@/01.01.2027"),
            ("host@/12-31-2026", "host@/01-01-2027"),
            ("host-20@/2026/12/db20261231235959", "host-20@/2027/01/db20270101000001"),
            ("host-@/20261231_030017.tar", "host-@/20270101_030104.tar"),
            ("host-@/2026-12-31_0300", "host-@/2027-01-01_0301"),
            ("host-@/2026-12-31_03-00-17", "host-@/2027-01-01_03-01-04"),
            ("host-@/2026-12-31T23:59:59.5+01:00", "host-@/2027-01-01T00:00:01.25+01:00"),
            ("host-@/20261231T235959Z", "host-@/20270101T000001Z"),
            ("host-@/1798761599", "host-@/1798848000123"),
            ("host-@/year=2026/month=12/day=31/a", "host-@/year=2027/month=01/day=01/a"),
            ("host-@/2026-W53", "host-@/2027-W01"),
            ("host-@-thursday", "host-@-Fri"),
            ("höst-@/31Dec2026", "höst-@/1 January 2027"),
            ("host-@/Thu Dec 31, 2026", "host-@/Fri Jan  1, 2027"),
            ("vm-123e4567-e89b-12d3-a456-4266141740@/2026-12-31", "vm-123e4567-e89b-12d3-a456-4266141740@/2027-01-01"),
        ] {
            assert!(is_found_by_time(last_night, tonight), "{tonight}");
        }
    }

    #[test]
    fn nights_that_differ_in_one_number_do_too() {
        for (last_night, tonight) in [
            ("host-00@/night-9", "host-00@/night-10"),
            ("9/dc-1/rack-2/host-@/disk0.qcow2", "10/dc-1/rack-2/host-@/disk0.qcow2"),
            ("host-@/26-12-31", "host-@/27-01-01"),
            ("host-@/2026-12-31/snapshot-8812", "host-@/2027-01-01/snapshot-9034"),
            ("host-@/123e4567-e89b-12d3-a456-426614174000", "host-@/DEC01234-2027-4101-8bcd-1798761599ab"),
            ("host-@/build-3f35cf9", "host-@/build-a645ce1"),
        ] {
            assert!(!is_found_by_time(last_night, tonight), "{tonight}");
        }
    }

    #[test]
    fn the_nights_of_one_source_have_one_shape_unless_they_have_one_series() {
        let shape = |key: &str| key.parse::<Key>().unwrap().shape();
        for [one, other] in [
            ["db/night-9", "db/night-10"],
            ["db/1799760600", "db/1799847000"],
            ["db/270104_0317", "db/270105_0318"],
            ["db/2027-01-04_0317", "db/2027-01-05_0318"],
            ["db/20270104_031702.sql", "db/20270105_031804.sql"],
            ["höst-17/Mon", "höst-17/Tue"],
            ["night-9/db", "night-10/db"],
        ] {
            assert!(shape(one).is_some() && shape(one) == shape(other), "{one}");
        }
        assert_ne!(shape("host-17/night-9"), shape("host-18/night-9"));
        for key in ["db", "uid/2027-01-04/1001", "home/jan/2027-01-04", "db/jan/2027-01-04T03:00", "ct/101/20270104"] {
            assert_eq!(shape(key), None, "{key}");
        }
    }

    #[test]
    fn no_number_that_may_name_a_host_is_taken_for_a_time() {
        let is_series = |[a, b]: [&str; 2]| a.parse::<Key>().unwrap().differs_only_in_time(&b.parse().unwrap());
        assert!([["db", "db"], ["a-1/20261231_030017", "a-1/20270101_030104"]].into_iter().all(is_series));
        let others = [["a", "b"], ["a-1", "a-2"], ["a-1/monday", "a-2/monday"], ["2027-01-04_0017", "2027-01-04_0018"]];
        assert!(!others.into_iter().any(is_series));
    }

    #[test]
    fn nothing_that_follows_a_date_is_taken_for_part_of_it_but_a_time_after_a_t() {
        let is_series =
            |[a, b]: &[&str; 2]| a.parse::<Key>().unwrap().job_name() == b.parse::<Key>().unwrap().job_name();
        for keys in [
            ["vm-2030-01-10", "vm-2030-01-11"],
            ["web-01-2030-01-10", "web-01-2030-01-11"],
            ["2030/01/31/vm", "2030/02/01/vm"],
            ["31Dec2029", "01Jan2030"],
            ["31.12.2029", "01.01.2030"],
            ["year=2029/month=12/day=31", "year=2030/month=01/day=01"],
            ["20300110T0300-101", "20300111T0301-101"],
            ["20300110T030017Z", "20300111T030104Z"],
            ["2030-01-10T03:00:17+01:00", "2030-01-11T03:01:04+01:00"],
            ["20300110_030000", "20300111_030000"],
        ] {
            assert!(is_series(&keys), "{keys:?}");
        }
        for keys in [
            ["20300110T0300-101", "20300111T0300-102"],
            ["20300110T030017.0", "20300111T030017.1"],
            ["20300110T101", "20300111T102"],
            ["20300110101", "20300111102"],
            ["2030-01-10_100101", "2030-01-11_100102"],
            ["2030-01-10-10-01-01", "2030-01-11-10-01-02"],
            ["2030-01/17", "2030-01/18"],
            ["vm-2031-0-1", "vm-2032-0-1"],
            ["vm-2021-11-01-2030", "vm-2022-11-01-2030"],
            ["11-01-2030-01-01", "11-01-2030-01-02"],
        ] {
            assert!(!is_series(&keys), "{keys:?}");
        }
    }

    #[test]
    fn a_key_has_few_stems_and_shares_none_with_another_domain() {
        let count = |key: &str| stems(key).timeless.len() + stems(key).numberless.len();
        assert_eq!([count("market/monitor"), count(".gridvault/2027-01-04")], [0, 0]);
        assert_eq!(count(&"2027-01-04_1/".repeat(150)), 1 + MAX_NUMBERS);
        assert_ne!(stems("monday").timeless, Stems::of(Domain(1), &"monday".parse().unwrap()).timeless);
    }

    #[test]
    fn nights_are_alike_however_their_moments_are_written_and_people_and_hosts_are_not() {
        for (one, other, are_alike) in [
            ("2027-01-03", "2027-01-04", true),
            ("2027-01-03_03-17-59", "2027-01-04_23-00-01", true),
            ("2027-01-03_03-17", "2027-01-04_04-00", true),
            ("2027-01-03_0317.tar", "2027-01-04_0400.tar", true),
            ("20270103-031759", "20270104-230001", true),
            ("2027-01-03 03:17:59", "2027-01-04 23:00:01", true),
            ("2027-03-27T03:17:59+01:00", "2027-03-28T04:00:01+02:00", true),
            ("Sun-2027-01-03", "Mon-2027-01-04", true),
            ("1799760600", "1799847001", true),
            ("2027-01-03_101", "2027-01-04_102", false),
            ("7/2027-01-03", "8/2027-01-03", false),
            ("jan", "may", false),
        ] {
            let [one, other] = [one, other].map(|text| format!("web/{text}").parse::<Key>().unwrap());
            assert_eq!(one.differs_only_in_moment(&other), are_alike, "{one}");
        }
    }
}
