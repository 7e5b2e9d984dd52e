//! Last night: which backups are done, running, failed or overdue.
//!
//! A *job* is what one token backs up as one [`Series`].

use std::time::Duration;

use gridvault_block::Domain;
use serde::{Deserialize, Serialize};

use crate::{Error, Key, Result, Role, Serial, Series, SignedTime, Version};

/// What a client says of a backup that has made no version: that it is running, or has failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobReport {
    pub key: Key,
    /// As in [`crate::Retention::series`].
    #[serde(default)]
    pub series: Option<Series>,
    /// What [`crate::BlockApi::time`] has just said. It orders reports, so one that arrives late changes nothing.
    pub time: SignedTime,
    /// How long the backup had run by then.
    pub elapsed_ms: u64,
    /// Why it has failed. `None` while it runs.
    pub failure: Option<String>,
}

impl JobReport {
    pub const MAX_FAILURE_BYTES: usize = 512;

    /// When the next report is due, if the backup has run for `elapsed`. After three such pauses it counts as failed.
    pub fn pause_after(elapsed: Duration) -> Duration {
        elapsed.clamp(Duration::from_secs(20), Duration::from_secs(300))
    }
}

/// How often a token is to back up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expectation {
    pub every: Option<Duration>,
    /// When an administrator chose that. It rises with each change, and is 0 before the first.
    pub set_ms: u64,
}

impl Expectation {
    pub fn check(role: Role, every: Duration) -> Result<()> {
        match role {
            Role::Watch | Role::Read => Err(Error::Invalid(format!("a token with the role {role} makes no backups"))),
            _ if every.as_secs() == 0 => Err(Error::Invalid("backups can be expected once a second at most".into())),
            _ => Ok(()),
        }
    }
}

/// The reply to [`crate::AdminCommand::ListJobs`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastNight {
    /// The grid's time, by which the jobs were judged.
    pub time_ms: u64,
    /// By token, and each token's worst first.
    pub jobs: Vec<Job>,
    /// Jobs or schedules that an abandoned supernode had may be missing: they have yet to arrive, or have been lost.
    #[serde(default)]
    pub lacks_jobs: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    pub token: String,
    pub serial: Serial,
    pub domain: String,
    pub domain_number: Domain,
    /// The key, with `*` for what varies. `None` stands for a token that has no job.
    pub key: Option<String>,
    /// What all its keys begin with.
    pub prefix: String,
    /// Whether a policy makes one job of all keys under that prefix.
    #[serde(default)]
    pub is_joint: bool,
    /// Whether `key` is a stated series that says nothing of its keys. The prefix is then its token's.
    #[serde(default)]
    pub is_stated: bool,
    pub every_seconds: Option<u64>,
    /// Whether it has gone for longer than that without a complete backup. It may be running or have failed as well.
    pub overdue: bool,
    pub state: JobState,
    /// Its newest complete backup, which may have been deleted since.
    pub last: Option<Backup>,
    /// The run that has begun since, if it is running or has failed.
    pub run: Option<Run>,
    pub flag: Option<Flag>,
    /// Set if its token has a [twin](crate::Twin). What the job has done at the other site is known up to this time, which is 0
    /// if nothing is.
    #[serde(default)]
    pub other_site_ms: Option<u64>,
}

/// What has become of a job's latest run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    Failed,
    Running,
    Done,
    /// There has been none.
    #[default]
    Idle,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Backup {
    pub time_ms: u64,
    pub version: Version,
    pub began_ms: u64,
    pub bytes: u64,
    /// See [`crate::Facts::new_percent`].
    pub new_percent: Option<u8>,
    /// See [`crate::Facts::is_unproved`].
    #[serde(default)]
    pub is_unproved: bool,
}

/// A run that has made no complete version.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    /// The time of its latest report.
    pub heard_ms: u64,
    /// The client's own words.
    pub failure: Option<String>,
    pub began_ms: u64,
}

/// What is odd about a job's newest backup and the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Flag {
    /// As after ransomware has encrypted the source.
    AllNew,
    /// As if a file system was not mounted, or a dump has stopped early.
    FarSmaller,
    /// Both are [unproved](crate::Facts::is_unproved), so retention deletes nothing for them.
    PilingUp,
}

/// What jobs are counted by. An overdue job is never done, but may be in any other group too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Group {
    Done,
    Running,
    Failed,
    Overdue,
    Flagged,
}

impl Group {
    pub fn name(self) -> &'static str {
        match self {
            Self::Done => "done",
            Self::Running => "running",
            Self::Failed => "failed",
            Self::Overdue => "overdue",
            Self::Flagged => "flagged",
        }
    }
}

impl Job {
    pub fn is_in(&self, group: Group) -> bool {
        match group {
            Group::Done => self.state == JobState::Done && !self.overdue,
            Group::Running => self.state == JobState::Running,
            Group::Failed => self.state == JobState::Failed,
            Group::Overdue => self.overdue,
            Group::Flagged => self.flag.is_some(),
        }
    }

    pub fn needs_attention(&self) -> bool {
        [Group::Overdue, Group::Failed, Group::Flagged].into_iter().any(|group| self.is_in(group))
    }

    /// Sorts the worst first.
    pub fn rank(&self) -> impl Ord + use<> {
        (!self.overdue, !self.needs_attention(), self.state)
    }
}

impl LastNight {
    pub fn counts(&self) -> [(Group, u64); 5] {
        [Group::Done, Group::Running, Group::Failed, Group::Overdue, Group::Flagged]
            .map(|group| (group, self.jobs.iter().filter(|job| job.is_in(group)).count() as u64))
    }
}
