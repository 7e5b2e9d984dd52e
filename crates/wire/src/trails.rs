//! Messages about [trails](gridvault_api::Trail), and the marks of the tokens that have sealed. Each goes to the leader of
//! one of the three homes.

use std::sync::Arc;

use gridvault_api::{Grant, Serial, Step, Steps};
use gridvault_block::Address;
use gridvault_protocol::{map::Leader, state::Owed};
use serde::{Deserialize, Serialize};

use crate::rpc::requests;

requests! {
    230: AddStep => (), on Ask;
    231: ReadTrail => Steps, on Ask;
    232: MarkSealer => (), on Ask;
    233: HasSealed => Marks, on Ask;
    234: OweStep => (), on Ask;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddStep {
    pub leader: Leader,
    pub by: Arc<Grant>,
    pub home: Address,
    pub step: NewStep,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewStep {
    pub step: Step,
    /// The token that made the backup.
    pub token: Serial,
    /// The time of a copy, or of a step that comes late. Any other step becomes the newest.
    pub time_ms: Option<u64>,
    /// Whether it is added to an empty trail too. Most backups raise no guard, and so cost no write.
    pub may_begin: bool,
}

/// Unlike the others, it goes to the leader of the step's key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OweStep {
    pub leader: Leader,
    pub by: Arc<Grant>,
    pub owed: Owed,
    /// As in [`NewStep`].
    pub time_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadTrail {
    pub leader: Leader,
    pub by: Arc<Grant>,
    pub home: Address,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkSealer {
    pub leader: Leader,
    pub home: Address,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HasSealed {
    pub leader: Leader,
    pub home: Address,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Marks {
    pub at_home: bool,
    /// At [`gridvault_api::Homes::beside`] it. Of no meaning if the home has a mark.
    pub beside: bool,
}
