//! The admin API: the grid's status, and admin commands with their replies.

use std::collections::BTreeMap;

use async_trait::async_trait;
use gridvault_block::{Domain, Epoch};
use serde::{Deserialize, Serialize};

use crate::{
    AbandonCost, AuditEvent, AuditEventId, DomainChange, DomainSettings, Error, Expectation, Health, Issued, JobReport,
    Key, LastNight, Level, NewToken, Placement, Planned, Result, Serial, Status, Token, UsageList,
};

/// The calls that an operator makes.
#[async_trait]
pub trait AdminApi: Send + Sync + 'static {
    /// Polls every node for a fresh status. It works without a coordinator.
    ///
    /// A gateway that [may be cut off](Status::may_be_cut_off) by a network partition returns a retryable error
    /// instead. When most nodes are down, every gateway does so.
    async fn status(&self) -> Result<Status>;

    /// Like [`Self::status`], but answers even if the gateway may be cut off, so that a caller can compare what several
    /// gateways see.
    async fn view(&self) -> Result<Status> {
        self.status().await
    }

    /// Returns once the command is durably recorded. The grid then carries it out, whatever fails in the meantime. Use
    /// [`AdminReply::is_done`] to learn when it has finished.
    async fn execute(&self, command: AdminCommand) -> Result<AdminReply>;

    /// Like [`Self::execute`], but first fetches a ticket for a command that [needs one](AdminCommand::Set).
    async fn execute_with_ticket(&self, command: AdminCommand) -> Result<AdminReply> {
        let Some(setting) = command.setting() else { return self.execute(command).await };
        let set = |ticket| self.execute(AdminCommand::Set { setting: setting.clone(), ticket });
        let reply = match set(None).await? {
            AdminReply::Ticket(ticket) => set(Some(ticket)).await?,
            reply => reply,
        };
        match reply {
            AdminReply::Ticket(_) => Err(Error::Unavailable("another command has used the ticket".into())),
            reply => Ok(reply),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminCommand {
    /// Run garbage collection and compaction for everything that has been deleted so far.
    Collect {
        audit: bool,
    },
    /// Verify every fragment, and repair those that are corrupt.
    Scrub,
    /// Move everything off a live node.
    Drain {
        node: String,
    },
    /// Give up a dead node, or the missing disks of a live one. Nothing is deleted, and the disks may still come back.
    Forget {
        node: String,
        /// Unless this is set, the command is refused if some block has too few fragments on the nodes that are
        /// up.
        #[serde(default)]
        accept_data_loss: bool,
    },
    /// Limit the rate of background work on each node.
    SetBudget {
        bytes_per_second: u64,
    },
    /// A dry run: report what would move if `add` typical nodes joined and the nodes in `drain` left.
    Preview {
        add: u32,
        drain: Vec<String>,
    },
    CreateToken(NewToken),
    /// Revokes the latest token with this name. If `serial` is given, it must be that token's.
    RevokeToken {
        name: String,
        serial: Option<Serial>,
    },
    ListTokens,
    /// Read one page of the audit log. An empty page is the last.
    ReadLog {
        after: AuditEventId,
    },
    /// List the domains that the caller can see. Unlike other commands, it needs only the read role.
    ListDomains,
    /// Choose how a domain's clients place new blocks. Blocks that are stored stay where they are.
    SetPlacement {
        domain: String,
        /// Filled in by the gateway, from the domain's name.
        #[serde(default)]
        number: Option<Domain>,
        placement: Placement,
    },
    /// The only way in which a gateway takes a command that has a [`Setting`], since a copy of one that
    /// a link delivers late would undo what was done since. Unless `ticket` is the one that is valid now, nothing changes,
    /// and the reply is that ticket.
    Set {
        setting: Setting,
        ticket: Option<u64>,
    },
    /// Change a domain's settings: all of `changes`, or none.
    SetDomain {
        domain: String,
        /// Filled in by the gateway, from the domain's name.
        #[serde(default)]
        number: Option<Domain>,
        changes: Vec<DomainChange>,
    },
    /// Vouch for the nodes' wall clocks. It is refused unless they are near the caller's, so a late copy does no harm.
    ConfirmClocks {
        time_ms: u64,
    },
    /// Tell what the domains that the caller can see hold. It needs the read role, and a token without a prefix.
    ListUsage,
    /// A dry run of `Abandon`, which is refused for the same reasons.
    PreviewAbandon {
        prefix: String,
    },
    /// Start a supernode again, empty. It is refused while seven of its disks answer. `term` is the preview's, so that a
    /// retry abandons nothing more. The reply is that of `Collect`, which rebuilds the reference counts.
    Abandon {
        prefix: String,
        term: u64,
    },
    /// Stop keeping the blocks that `Abandon` has left without a root. The next `Collect` frees them.
    FreeOrphans,
    /// Like `Collect`, and then no disk that works has a byte of a block that was collected.
    Erase {
        audit: bool,
    },
    /// Give up the name of a domain that has neither a token in force nor a root.
    RemoveDomain {
        domain: String,
        number: Domain,
    },
    /// Say that a backup is running or has failed. It needs only the permission to store that key.
    ReportJob(JobReport),
    /// List the jobs that the caller can see. It needs only the read role.
    ListJobs,
    /// Say how often a token is to back up. `was_set_ms` is that of its present [`Expectation`], so a late copy does nothing.
    Expect {
        name: String,
        serial: Serial,
        every: Option<std::time::Duration>,
        was_set_ms: u64,
    },
    ListExpectations,
    /// Stop listing a job, unless it is heard of after `through_ms`.
    DismissJob {
        serial: Serial,
        domain: Domain,
        key: Key,
        through_ms: u64,
    },
    /// Give a name to a domain that has lost or given up its own, so that the copies of its backups can come back.
    NameDomain {
        domain: String,
        number: Domain,
    },
    /// Accept that jobs have been lost with an abandoned supernode, and so end [`LastNight::lacks_jobs`].
    DismissLostJobs,
    /// Read a trail of the caller's domain, as far as its prefix covers the keys. It needs only the read role.
    ReadTrail(crate::Trail),
    /// Ask whether a plain backup of `key` may have forgotten its secret. If not, or if plain text `is_meant`, other tokens'
    /// secrets count no more for the caller's. It needs the right to store the key.
    BeginPlain {
        key: crate::Key,
        is_meant: bool,
    },
    /// Ask where the supernodes' leaders are, so that a write can go to its own. It needs the append role.
    ListLeaders,
    /// Tell the grid's level, and what each of its daemons runs.
    ReadUpgrade,
    /// Finish an upgrade, for good. It is refused unless every daemon speaks the level.
    RaiseLevel {
        level: Level,
    },
    /// An S3 endpoint says that it is running, and learns the grid's level.
    AnnounceEndpoint {
        name: String,
        program: crate::Program,
    },
    /// No level has this command. It keeps the numbers of those that follow.
    #[serde(rename = "trial")]
    Unused,
    Sites(crate::SiteCommand),
}

/// What [`AdminCommand::Set`] changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Setting {
    Budget {
        bytes_per_second: u64,
    },
    Placement {
        domain: String,
        /// Filled in by the gateway, from the domain's name.
        #[serde(default)]
        number: Option<Domain>,
        placement: Placement,
    },
    Drain {
        node: String,
    },
    Forget {
        node: String,
        #[serde(default)]
        accept_data_loss: bool,
    },
    Domain {
        domain: String,
        /// Filled in by the gateway, from the domain's name.
        #[serde(default)]
        number: Option<Domain>,
        changes: Vec<DomainChange>,
    },
    Abandon {
        prefix: String,
        term: u64,
    },
    FreeOrphans,
    DismissLostJobs,
    Level {
        level: Level,
    },
    Sites(crate::SiteCommand),
}

impl AdminCommand {
    /// The first level that has the command. Maps and logs store commands, as audit events.
    pub fn level(&self) -> Level {
        match self {
            Self::Unused => Level(u8::MAX),
            Self::Sites(command) => command.level(),
            _ => Level::FIRST,
        }
    }

    /// What the command changes, if it needs a ticket.
    pub fn setting(&self) -> Option<Setting> {
        match self.clone() {
            Self::SetBudget { bytes_per_second } => Some(Setting::Budget { bytes_per_second }),
            Self::SetPlacement { domain, number, placement } => Some(Setting::Placement { domain, number, placement }),
            Self::SetDomain { domain, number, changes } => Some(Setting::Domain { domain, number, changes }),
            Self::Drain { node } => Some(Setting::Drain { node }),
            Self::Forget { node, accept_data_loss } => Some(Setting::Forget { node, accept_data_loss }),
            Self::Abandon { prefix, term } => Some(Setting::Abandon { prefix, term }),
            Self::FreeOrphans => Some(Setting::FreeOrphans),
            Self::DismissLostJobs => Some(Setting::DismissLostJobs),
            Self::RaiseLevel { level } => Some(Setting::Level { level }),
            Self::Sites(command) if command.needs_a_ticket() => Some(Setting::Sites(command)),
            Self::Set { setting, .. } => Some(setting),
            _ => None,
        }
    }

    /// The command as it is carried out and logged.
    pub fn without_ticket(self) -> Self {
        let Self::Set { setting, .. } = self else { return self };
        match setting {
            Setting::Budget { bytes_per_second } => Self::SetBudget { bytes_per_second },
            Setting::Placement { domain, number, placement } => Self::SetPlacement { domain, number, placement },
            Setting::Domain { domain, number, changes } => Self::SetDomain { domain, number, changes },
            Setting::Drain { node } => Self::Drain { node },
            Setting::Forget { node, accept_data_loss } => Self::Forget { node, accept_data_loss },
            Setting::Abandon { prefix, term } => Self::Abandon { prefix, term },
            Setting::FreeOrphans => Self::FreeOrphans,
            Setting::DismissLostJobs => Self::DismissLostJobs,
            Setting::Level { level } => Self::RaiseLevel { level },
            Setting::Sites(command) => Self::Sites(command),
        }
    }
}

/// One domain in the reply to [`AdminCommand::ListDomains`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DomainInfo {
    pub number: Domain,
    pub placement: Placement,
    #[serde(default)]
    pub settings: DomainSettings,
}

/// The reply to an admin command. For a command that runs in the background, it identifies the work, so that
/// [`AdminReply::is_done`] can tell from a later status whether that work has finished.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminReply {
    Done,
    Collected {
        epoch: Epoch,
    },
    Scrubbed {
        pass: u64,
    },
    Drained {
        node: String,
    },
    Forgotten(ForgetCost),
    Previewed(Preview),
    Token(Token),
    Tokens(Vec<Issued>),
    AuditEvents(Vec<AuditEvent>),
    Domains(BTreeMap<String, DomainInfo>),
    /// For [`AdminCommand::Set`]. It is valid for one command, for a minute at most, and at one coordinator.
    Ticket(u64),
    Usage(UsageList),
    WouldAbandon(AbandonCost),
    Jobs(LastNight),
    Expectations(BTreeMap<Serial, Expectation>),
    /// For a change of a domain that has [`DomainChange::Rules`]: the same changes, with the policies that have resulted.
    Merged(Vec<DomainChange>),
    Steps(crate::Steps),
    HasSealed(Option<crate::Sealer>),
    /// The first home of each supernode, in order, and the gateway of the node that leads it. It is only advice.
    Leaders(Vec<(gridvault_block::Home, String)>),
    Upgrade(crate::Upgrade),
    /// The grid's level. An upgrade is done once every supernode has taken it.
    Level(Level),
    Sites(crate::Sites),
    Fingerprints(BTreeMap<Domain, u64>),
    JobRecords(Vec<crate::JobRecord>),
    Ties(crate::Ties),
}

/// The result of [`AdminCommand::Preview`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    pub planned: Planned,
    /// How full the fullest disk would be afterwards.
    pub fullest_percent: u32,
    /// Slots that would stay on draining nodes, because no other node could take them.
    pub stranded_slots: u32,
}

/// How [`AdminCommand::Forget`] affects the supernodes that use the forgotten disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForgetCost {
    /// The number of supernodes that still rely on the forgotten disks.
    pub supernodes: u32,
    /// How many of those supernodes have blocks with too few fragments on the disks that are up.
    pub unreadable_supernodes: u32,
    /// The fewest fragments that any block of those supernodes has on the disks that are up.
    pub fewest_fragments: u32,
}

impl AdminReply {
    /// Whether `status` shows that the command has been carried out.
    pub fn is_done(&self, status: &Status) -> bool {
        match self {
            Self::Done
            | Self::Forgotten(_)
            | Self::Previewed(_)
            | Self::Token(_)
            | Self::Tokens(_)
            | Self::AuditEvents(_) => true,
            Self::Domains(_) | Self::Usage(_) | Self::Ticket(_) | Self::WouldAbandon(_) => true,
            Self::Jobs(_) | Self::Steps(_) | Self::HasSealed(_) | Self::Expectations(_) | Self::Merged(_) => true,
            Self::Leaders(_) | Self::Upgrade(_) => true,
            Self::Level(level) => status.supernodes.iter().all(|supernode| supernode.level >= Some(*level)),
            Self::Sites(_) | Self::Ties(_) | Self::Fingerprints(_) | Self::JobRecords(_) => true,
            Self::Collected { epoch } => status.collection.compacted >= *epoch,
            Self::Scrubbed { pass } => status.scrubbed >= *pass,
            // A gateway that finds no quorum for some supernode may have an old map, in which the node holds nothing.
            // While blocks are lost, only the node itself can show that it has no last copies of them.
            Self::Drained { node } => {
                let mut named = status.nodes.iter().filter(|it| it.name == *node);
                match status.health {
                    Health::Unavailable => {
                        status.supernodes.iter().all(|it| it.writable || it.health != Health::Unavailable)
                            && named.next().is_some_and(|it| it.drained && it.up)
                    }
                    _ => named.all(|it| it.drained),
                }
            }
        }
    }
}
