//! The Object Lock settings that are stored in the records of buckets and objects.

use hyper::StatusCode;
use s3s::{S3Result, dto::*, s3_error};
use serde::{Deserialize, Serialize};

use crate::errors::unlisted;

const MAX_DAYS: u64 = 36_525;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mode {
    Governance,
    Compliance,
}

impl Mode {
    pub fn named(name: &str) -> S3Result<Self> {
        match name {
            ObjectLockMode::GOVERNANCE => Ok(Self::Governance),
            ObjectLockMode::COMPLIANCE => Ok(Self::Compliance),
            _ => Err(s3_error!(MalformedXML, "the mode must be GOVERNANCE or COMPLIANCE")),
        }
    }

    pub fn name(self) -> ObjectLockRetentionMode {
        ObjectLockRetentionMode::from_static(match self {
            Self::Governance => ObjectLockMode::GOVERNANCE,
            Self::Compliance => ObjectLockMode::COMPLIANCE,
        })
    }
}

/// The reasons for the grid's hold on a version: a retention in governance mode, and a legal hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holds {
    pub governed_until_ms: u64,
    /// `None` until it is first set, on or off.
    pub legal: Option<bool>,
    /// The legal hold is on only because its original's is, so a mirror lifts it with that. An annotation stores this.
    #[serde(skip)]
    pub is_legal_copied: bool,
}

impl Holds {
    pub fn is_legal(self) -> bool {
        self.legal == Some(true)
    }

    pub fn until_ms(self) -> u64 {
        if self.is_legal() { u64::MAX } else { self.governed_until_ms }
    }

    pub fn legal_hold(self) -> ObjectLockLegalHold {
        let name = |is_on| if is_on { ObjectLockLegalHoldStatus::ON } else { ObjectLockLegalHoldStatus::OFF };
        ObjectLockLegalHold { status: self.legal.map(name).map(ObjectLockLegalHoldStatus::from_static) }
    }
}

/// A bucket's default retention, for each new version that does not ask for its own.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DefaultLock {
    pub mode: Mode,
    pub days: Option<u16>,
    pub years: Option<u16>,
}

impl DefaultLock {
    pub fn given(DefaultRetention { mode, days, years }: DefaultRetention) -> S3Result<Self> {
        let (Some(mode), true) = (mode, days.is_some() != years.is_some()) else {
            return Err(s3_error!(MalformedXML, "a default retention has a mode, and either days or years"));
        };
        let [days, years] = [days, years].map(|count| count.map(|count| count.try_into().unwrap_or(0)));
        let lock = Self { mode: Mode::named(mode.as_str())?, days, years };
        match lock.days() {
            1..=MAX_DAYS => Ok(lock),
            _ => Err(unlisted("InvalidRetentionPeriod", StatusCode::BAD_REQUEST, "from a day to a hundred years")),
        }
    }

    pub fn days(self) -> u64 {
        self.days.map_or(0, u64::from) + (self.years.map_or(0, u64::from) * MAX_DAYS).div_ceil(100)
    }
}
