//! What the server that runs the hook was told to recover. PostgreSQL passes none of that on.

use std::{fs, path::Path, process::Command};

use anyhow::{Context, ensure};
use jiff::{Timestamp, civil::DateTime, tz::TimeZone};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timeline {
    Current,
    Latest,
    Named(u32),
}

/// The settings of a server that is recovering. Its own program reads them, since they may lie in any file or argument.
pub struct Goal {
    command_line: Vec<String>,
}

impl Goal {
    /// `None` outside a data folder, and for a replica, which never opens by itself.
    pub fn of_this_server() -> anyhow::Result<Option<Self>> {
        if !Path::new("recovery.signal").exists() || Path::new("standby.signal").exists() {
            return Ok(None);
        }
        let line = fs::read_to_string("postmaster.opts").context("cannot read postmaster.opts")?;
        let mut command_line = words_of(&line);
        // The server has moved into its data folder, so a relative path to that no longer holds.
        if Path::new("postgresql.conf").exists() {
            command_line.extend(["-D".into(), ".".into()]);
        }
        Ok(Some(Self { command_line }))
    }

    fn setting(&self, name: &str) -> anyhow::Result<String> {
        let asking = || {
            let output =
                Command::new(&self.command_line[0]).args(&self.command_line[1..]).args(["-C", name]).output()?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
            Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
        };
        asking().with_context(|| format!("cannot ask {} for its {name}", self.command_line[0]))
    }

    pub fn has_target(&self) -> anyhow::Result<bool> {
        for kind in ["_time", "_lsn", "_name", "_xid", ""] {
            if !self.setting(&format!("recovery_target{kind}"))?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Up to which time it wants each commit, in microseconds since 1970. `None` if its target is no time.
    pub fn moment_us(&self) -> anyhow::Result<Option<i64>> {
        let time = self.setting("recovery_target_time")?;
        if time.is_empty() {
            return Ok((!self.has_target()?).then_some(i64::MAX));
        }
        let moment = moment_of(&time, &self.setting("timezone")?).with_context(|| {
            format!("write recovery_target_time like '2027-01-12 14:30:00+01', and not as '{time}'")
        })?;
        Ok(Some(moment.as_microsecond()))
    }

    pub fn timeline(&self) -> anyhow::Result<Timeline> {
        let text = self.setting("recovery_target_timeline")?;
        timeline_of(&text).with_context(|| format!("recovery_target_timeline '{text}' names no timeline"))
    }
}

/// PostgreSQL writes its program's path, and then each argument in quotes. It escapes nothing.
fn words_of(line: &str) -> Vec<String> {
    line.trim_end().split(" \"").map(|word| word.strip_suffix('"').unwrap_or(word).to_owned()).collect()
}

/// PostgreSQL reads the number as C does.
fn timeline_of(text: &str) -> Option<Timeline> {
    let number = match text.to_ascii_lowercase().as_str() {
        "current" => return Some(Timeline::Current),
        "latest" => return Some(Timeline::Latest),
        hex if hex.starts_with("0x") => u32::from_str_radix(&hex[2..], 16),
        octal if octal.starts_with('0') => u32::from_str_radix(octal, 8),
        decimal => decimal.parse(),
    };
    number.ok().map(Timeline::Named)
}

/// `None` for the rarer of the forms that PostgreSQL takes, such as with a month's name, or an abbreviated zone.
fn moment_of(time: &str, servers_zone: &str) -> Option<Timestamp> {
    let (time, zone) = match time.rsplit_once(' ') {
        Some((time, offset)) if offset.starts_with(['+', '-']) => return format!("{time}{offset}").parse().ok(),
        Some((time, zone)) if ["UTC", "GMT"].contains(&zone) || zone.contains('/') => (time, zone),
        _ => (time, servers_zone),
    };
    let in_the_zone = || {
        let zone = TimeZone::get(zone).or_else(|_| TimeZone::posix(zone)).ok()?;
        zone.to_ambiguous_timestamp(time.parse::<DateTime>().ok()?).later().ok()
    };
    time.parse().ok().or_else(in_the_zone)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_means_what_it_does_to_postgresql_or_nothing() {
        let in_berlin = |time| moment_of(time, "Europe/Berlin").map(|it| it.to_string());
        for time in [
            "2027-01-12 14:30",
            "2027-01-12T13:30:00Z",
            "2027-01-12 15:30+02",
            "2027-01-12 08:30:00.0 -0500",
            "2027-01-12 13:30:00 UTC",
            "2027-01-12 22:30 Asia/Tokyo",
        ] {
            assert_eq!(in_berlin(time).unwrap(), "2027-01-12T13:30:00Z", "{time}");
        }
        assert_eq!(moment_of("2027-01-12 14:30", "UTC0"), moment_of("2027-01-12 14:30Z", ""));
        assert_eq!(in_berlin("2027-10-31 02:30").unwrap(), "2027-10-31T01:30:00Z");
        assert_eq!(["2027-07-12 14:30 CET", "Jan 12 2027", "12/1/2027"].map(in_berlin), [None, None, None]);
    }

    #[test]
    fn a_command_line_and_a_timeline_are_read_as_postgresql_writes_them() {
        assert_eq!(words_of("/my bin/postgres \"-D\" \"my data\" \"\"\n"), ["/my bin/postgres", "-D", "my data", ""]);
        assert_eq!(["0x10", "020", "16"].map(timeline_of), [Some(Timeline::Named(16)); 3]);
    }
}
