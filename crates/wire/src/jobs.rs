//! Messages about the record of backup jobs.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_api::{
    AuditEvent, DomainFigures, Expectation, Grant, LastNight, Level, ListRequest, Listing, Serial, Sites,
};
use gridvault_block::{Domain, Salt};
use gridvault_protocol::{
    map::Leader,
    state::{JobChange, JobPart},
};
use serde::{Deserialize, Serialize};

use crate::{peer::AtPeer, rpc::requests};

requests! {
    210: ChangeJob => (), on Ask;
    211: ReadJobs => KeptJobs, on Ask;
    212: AtPeer<ReadJobs> => KeptJobs, on Ask;
    213: AskLastNight => LastNight, on Background;
    214: ListFor => Listing, on Background;
    215: AskFigures => Vec<DomainFigures>, on Background;
    220: ReadSites => Sites, on Ask;
    221: AtPeer<ReadSites> => Sites, on Ask;
    222: ReadFingerprints => Vec<(Domain, u64)>, on Ask;
    223: AtPeer<ReadFingerprints> => Vec<(Domain, u64)>, on Ask;
    224: ReadFollowed => Vec<(Domain, Salt)>, on Ask, since Level::THIRTEEN;
    225: AtPeer<ReadFollowed> => Vec<(Domain, Salt)>, on Ask, since Level::THIRTEEN;
}

/// It is sent to the leader of the change's home.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeJob {
    pub leader: Leader,
    pub by: Arc<Grant>,
    pub change: JobChange,
    /// Set if an administrator makes the change, and not the job's own client.
    pub audit_event: Option<AuditEvent>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadJobs {
    pub leader: Leader,
    /// The domain whose jobs are wanted, [`Domain::ANY`] for all, or `None` for the expectations alone.
    pub readable: Option<Domain>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KeptJobs {
    pub parts: Vec<Arc<JobPart>>,
    pub expectations: BTreeMap<Serial, Expectation>,
}

/// It is sent to the leader of the supernode that stores the tokens. The reply has the twins and the marks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadSites {
    pub leader: Leader,
    pub readable: Domain,
}

/// Asks the leader of the supernode that stores the tokens for [`gridvault_api::Ties::followed`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadFollowed {
    pub leader: Leader,
}

/// Asks any leader for its part of [`gridvault_api::SiteCommand::ListFingerprints`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadFingerprints {
    pub leader: Leader,
}

/// A coordinator has no gateway. For its metrics and its page it asks any node for all jobs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskLastNight;

/// Likewise, for the versions that a viewer of its page has asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListFor {
    pub by: Grant,
    pub request: ListRequest,
}

/// For its page, a node asks every coordinator what the domains hold. Standby coordinators answer `NotNow`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskFigures;
