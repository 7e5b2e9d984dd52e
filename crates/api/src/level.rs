//! Rolling upgrades. A grid has one [`Level`], and each of its daemons runs a [`Program`] that speaks it (R26).
//!
//! Every release must be able to read these types, so they never change.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// One version of all that daemons exchange and store: messages, records and their rules, checkpoints, maps and disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u8);

impl Level {
    /// The first level. The disk formats before it have the lower numbers.
    pub const FIRST: Self = Self(12);
    pub const THIRTEEN: Self = Self(13);
    /// The lower of this release's two levels.
    pub const OLDEST: Self = Self::FIRST;
    pub const NEWEST: Self = Self::THIRTEEN;

    /// Whether this code can decode what was stored at the level.
    pub fn is_known(self) -> bool {
        (Self::FIRST..=Self::NEWEST).contains(&self)
    }
}

impl Default for Level {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a daemon runs. It writes only what its grid's level has, whatever else it knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    /// For people to read, as `gridvault --version` prints it.
    pub release: String,
    pub oldest: Level,
    pub newest: Level,
}

/// This release.
impl Default for Program {
    fn default() -> Self {
        Self { release: env!("CARGO_PKG_VERSION").into(), oldest: Level::OLDEST, newest: Level::NEWEST }
    }
}

impl Program {
    pub fn speaks(&self, level: Level) -> bool {
        level == self.oldest || level == self.newest
    }

    /// Whether it can read what was written at `level`. Disks and messages keep what earlier levels have left unchanged.
    pub fn reads(&self, level: Level) -> bool {
        (Level::FIRST..=self.oldest).contains(&level) || level == self.newest
    }

    pub fn check_speaks(&self, level: Level) -> Result<(), UnspokenLevel> {
        if self.speaks(level) { Ok(()) } else { Err(UnspokenLevel(level)) }
    }

    /// Refuses a feature that needs a higher level than that of the grid.
    pub fn check_feature(&self, needed: Level, of_grid: Level) -> Result<()> {
        match needed <= of_grid {
            true => Ok(()),
            false if self.speaks(needed) => Err(Error::Invalid(format!(
                "this needs level {needed}, and the grid is at level {of_grid}; run `gridvault upgrade --finish` first"
            ))),
            false => Err(Error::Invalid(format!("the release {} does not have this", self.release))),
        }
    }
}

/// The level of a grid in which a program can take no part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the grid is at level {0}, which this program does not speak; run a release that does")]
pub struct UnspokenLevel(pub Level);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DaemonKind {
    Coordinator,
    Node,
    /// An S3 endpoint.
    Endpoint,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Daemon {
    pub kind: DaemonKind,
    /// A coordinator that does not answer goes by its address.
    pub name: String,
    /// `None` if it does not answer.
    pub program: Option<Program>,
}

/// The reply to [`crate::AdminCommand::ReadUpgrade`], as `gridvault upgrade --json` prints it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade {
    pub level: Level,
    /// The supernodes whose logs are not known to have taken the level.
    pub supernodes_behind: u32,
    pub daemons: Vec<Daemon>,
}

impl Upgrade {
    /// The level above the grid's, if any daemon speaks one.
    pub fn next_level(&self) -> Option<Level> {
        let programs = self.daemons.iter().filter_map(|daemon| daemon.program.as_ref());
        programs.map(|program| program.newest).filter(|newest| *newest > self.level).min()
    }
}

/// Refuses a level unless each of the daemons is known to speak it, and names those that are not.
pub fn check_all_speak(level: Level, daemons: &[Daemon]) -> Result<()> {
    let names = |is_silent: bool| {
        let lacks = |it: &&Daemon| it.program.as_ref().map_or(is_silent, |it| !is_silent && !it.speaks(level));
        Vec::from_iter(daemons.iter().filter(lacks).map(|daemon| daemon.name.as_str())).join(", ")
    };
    let lacks = [
        (names(false), format!("Upgrade these, which do not speak level {level}")),
        (names(true), "Start these, which do not answer, or take them out of the grid".into()),
    ];
    let lacks = Vec::from_iter(lacks.iter().filter(|it| !it.0.is_empty()).map(|(who, what)| format!("{what}: {who}")));
    if lacks.is_empty() { Ok(()) } else { Err(Error::Invalid(format!("the level stays. {}", lacks.join(". ")))) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn r26_a_level_is_refused_with_the_name_of_each_daemon_that_may_not_speak_it() {
        let daemon = |name: &str, program| Daemon { kind: DaemonKind::Node, name: name.into(), program };
        let (old, new) = (Some(Program { newest: Level::OLDEST, ..Program::default() }), Some(Program::default()));
        let daemons = [daemon("a", new), daemon("b", old.clone()), daemon("c", None), daemon("d", old)];
        assert_eq!(check_all_speak(Level::NEWEST, &daemons[..1]), Ok(()));
        assert!(check_all_speak(Level::NEWEST, &daemons[..2]).unwrap_err().to_string().ends_with("level 13: b"));
        let refusal = check_all_speak(Level::NEWEST, &daemons).unwrap_err().to_string();
        assert!(refusal.contains("level 13: b, d. Start") && refusal.ends_with("grid: c"), "{refusal}");
    }
}
