//! The public API of a grid: the requests that a client can send to any gateway.
//!
//! The traits here are implemented by the gateway in every node and by the gRPC client that reaches one, so the same
//! client code runs over a socket and in the simulator. This crate knows nothing of how a grid answers.

// A simulated run must depend only on its seed, so the bans in clippy.toml apply here.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod abandoned;
mod access;
mod admin;
mod audit_event;
mod blocks;
mod carried;
mod digest;
mod displacement;
mod domain;
mod error;
pub mod expiry;
mod facts;
mod jobs;
mod level;
pub mod marks;
pub mod plain;
pub mod precedence;
mod request;
mod root;
mod series;
mod sites;
mod spread;
mod status;
mod stems;
mod token;
mod trail;

pub use abandoned::{AbandonCost, Abandoned, LostRoots};
pub use access::{DEFAULT_DOMAIN, Gate, Grant, OpenGate, Role, Serial};
pub use admin::{AdminApi, AdminCommand, AdminReply, DomainInfo, ForgetCost, Preview, Setting};
pub use audit_event::{Act, AuditEvent, AuditEventId, MAX_AUDIT_EVENTS};
pub use blocks::{
    AdmitOutcome, Answer, BlockApi, GridInfo, IsAwaited, LARGE_READ_BLOCKS, LinkCounts, MAX_ADDRESSES, MAX_BASES,
    MAX_DECOMPRESSED_BYTES, MAX_DERIVED, MAX_READ_BYTES, MAX_WRITE_BYTES, MAX_WRITE_COST, NewBlock, Pace, Placement,
    QueryIntent, ReadIntent, Reserve, SMALL_WRITE_BYTES, StoredBlock, TRANSFER_TIMEOUT, WriteIntent,
};
pub use carried::{MAX_CARRIED, write_by_levels, write_carried};
pub use digest::{Day, Digest, Digests};
pub use displacement::{Displacement, MAX_DISPLACED, MAX_SUCCESSORS, VersionName};
pub use domain::{
    Crowding, DomainChange, DomainFigures, DomainSettings, DomainUsage, KeptPolicy, MAX_POLICIES, Parity, PolicyEdit,
    UsageList,
};
pub use error::{Error, Result};
pub use facts::{Completeness, Doubt, Facts, GridTime, Kind, Origin, Seal, SignedTime, VersionId, WriteOrder};
pub use jobs::{Backup, Expectation, Flag, Group, Job, JobReport, JobState, LastNight, Run};
pub use level::{Daemon, DaemonKind, Level, Program, UnspokenLevel, Upgrade, check_all_speak};
pub use request::{
    Action, Amendment, Condition, Deletion, Neighbours, RequestId, Retention, RootRequest, RootTicket, Until,
};
pub use root::{
    BUCKET_KEYS, Behind, Key, LAST_TIME_MS, ListRequest, Listing, MAX_KEY_BYTES, MAX_LISTED, MAX_LISTING_BYTES,
    MAX_METADATA_BYTES, RESERVED_KEYS, Root, Shelf, Version, is_under, rfc3339,
};
pub use series::Series;
pub use sites::{Following, InStep, JobRecord, SiteCommand, Sites, SyncMark, Ties, Twin, TwinKey};
pub use spread::{Place, can_hold};
pub use status::{
    ClockStatus, CollectionStatus, FailedFolder, Health, Margin, NodeStatus, Obstacle, Planned, RegistryFault, Status,
    SupernodeStatus, Ungoverned, Usage,
};
pub use stems::Stems;
pub use token::{Issued, NewToken, Secret, Token, TokenKey};
pub use trail::{Homes, MAX_STEPS, Mounts, Sealer, Step, Steps, Trail, place_of};

/// Everything that a gateway serves: the block API and the admin API.
pub trait Gateway: BlockApi + AdminApi {}

impl<T: BlockApi + AdminApi> Gateway for T {}
