//! Admin commands, such as drain, forget and gc. A command changes the map, and is answered once that map is committed
//! and has reached enough nodes.

use std::{sync::Arc, time::Duration};

use gridvault_api::{AdminCommand, AdminReply, Error, SiteCommand};
use gridvault_protocol::{
    QUORUM, SLOTS,
    clock::ClockReading,
    map::Map,
    placement::{self, Refusal},
};
use gridvault_wire::control::Submit;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use crate::{
    abandon::{Order, Salvaging},
    audit_log,
    device_check::DeviceCheck,
    schedule::Schedule,
    shared::{Shared, TICK},
    watch::Watch,
};

const MAX_WAITING: usize = 1024;
/// How long to wait for a map to spread: several heartbeats, and well within a gateway's timeout.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a refused `node forget` is retried. It may arrive just after the node was stopped or others were started,
/// before the probes have noticed. Likewise a command may name a node whose registration is still on its way.
const FORGET_RETRY_FOR: Duration = Duration::from_millis(1500);
/// How long a `supernode abandon` waits for the logs to be read, before its gateway is told to ask again.
const ABANDON_WAITS_FOR: Duration = Duration::from_secs(2);
/// A command that has been on its way for longer is no longer what anybody is waiting for.
const TICKET_LASTS: Duration = Duration::from_secs(60);

pub type Answer = Result<AdminReply, Error>;
/// The channel for a command's answer. Dropping it tells the gateway to retry.
pub type Reply = oneshot::Sender<Answer>;

/// An answer that is due once the draft is committed.
pub struct Answered {
    reply: Reply,
    answer: Answer,
    /// The draft has a setting that this command has changed.
    is_a_setting: bool,
}

impl Answered {
    fn refusal(reply: Reply, error: Error) -> Self {
        Self { reply, answer: Err(error), is_a_setting: false }
    }
}

/// The admin commands that are waiting for the next draft of the map.
#[derive(Default)]
pub struct PendingCommands {
    waiting: Vec<(Instant, Submit, Reply)>,
    /// The one check that is under way. Each `node forget` waits for a check that began after it had arrived.
    device_check: Option<oneshot::Receiver<DeviceCheck>>,
    /// What [`AdminCommand::Set`] must name, and when it was drawn. A command uses it up, even one that is then refused.
    /// It is kept only in memory: to forget it costs a retry.
    ticket: Option<(u64, Instant)>,
    salvaging: Salvaging,
}

impl PendingCommands {
    pub fn push(&mut self, command: Submit, reply: Reply) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push((Instant::now(), command, reply));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn would_abandon(&self) -> bool {
        self.waiting.iter().any(|(_, submitted, _)| order_in(submitted).is_some())
    }

    pub fn has_a_ticket_out(&self) -> bool {
        self.ticket.is_some_and(|(_, drawn)| drawn.elapsed() <= TICKET_LASTS)
    }

    /// Applies the commands to the draft, and returns the answers to give once it is committed.
    pub fn draft(&mut self, shared: &Arc<Shared>, map: &mut Map, watch: &Watch, now_ms: u64) -> Vec<Answered> {
        let device_check = self.device_check.as_mut().and_then(|check| check.try_recv().ok());
        let mut answers = Vec::new();
        for (at, mut submitted, reply) in std::mem::take(&mut self.waiting) {
            // The gateway has checked the token too, but may not have heard of its revocation.
            if let Some(Err(revoked)) = submitted.audit_event.as_ref().map(|it| map.access.admits_author_of(it)) {
                answers.push(Answered::refusal(reply, revoked));
                continue;
            }
            if let AdminCommand::Set { ticket, .. } = submitted.command {
                self.ticket.take_if(|(_, drawn)| drawn.elapsed() > TICKET_LASTS);
                let draw = || (shared.coordinator.platform.host.random(), Instant::now());
                let (valid, _) = *self.ticket.get_or_insert_with(draw);
                if ticket != Some(valid) {
                    _ = reply.send(Ok(AdminReply::Ticket(valid)));
                    continue;
                }
                self.ticket = None;
                submitted.command = submitted.command.without_ticket();
            }
            let device_check = device_check.as_ref().filter(|check| check.began >= at);
            if matches!(submitted.command, AdminCommand::Forget { .. }) && device_check.is_none() {
                self.waiting.push((at, submitted, reply));
                continue;
            }
            let mut changed = map.clone();
            let applied = match order_in(&submitted).map(|it| self.salvaging.carry_out(shared, &mut changed, watch, it))
            {
                None => apply_command(shared, &mut changed, watch, device_check, now_ms, &submitted.command),
                Some(Some(Ok(abandoned @ AdminReply::Collected { .. }))) => Ok(abandoned),
                // A refusal waits too, since the probes may not have noticed yet that the disks are gone.
                Some(None | Some(Err(Error::Invalid(_)))) if at.elapsed() < ABANDON_WAITS_FOR => {
                    self.waiting.push((at, submitted, reply));
                    continue;
                }
                Some(answer) => {
                    let not_yet = || Err(Error::Unavailable("the supernode's logs are being read".into()));
                    _ = reply.send(answer.unwrap_or_else(not_yet));
                    continue;
                }
            };
            match applied {
                Ok(_) if !audit_log::has_room(map) && !is_urgent(&submitted.command, map, &changed) => {
                    let why = "the audit log cannot be written just now, and too many admin commands wait for it";
                    answers.push(Answered::refusal(reply, Error::Unavailable(why.into())));
                }
                Ok(admin_reply) => {
                    *map = changed;
                    if let Some(audit_event) = submitted.audit_event {
                        Arc::make_mut(&mut map.access).audit_events.push(audit_event.with_result(&admin_reply));
                    }
                    let is_a_setting = submitted.command.setting().is_some();
                    answers.push(Answered { reply, answer: Ok(admin_reply), is_a_setting });
                }
                Err(
                    Refusal::StillUp(_)
                    | Refusal::WouldLoseData { .. }
                    | Refusal::NoMajority(_)
                    | Refusal::NoSuchNode(_),
                ) if at.elapsed() < FORGET_RETRY_FOR => self.waiting.push((at, submitted, reply)),
                Err(Refusal::WouldLoseData { .. }) if device_check.is_some_and(|check| check.is_incomplete) => {
                    _ = reply.send(Err(Error::Unavailable("the other disks are checking what they hold".into())));
                }
                // The clocks may have been set right since the last heartbeats.
                Err(_)
                    if matches!(submitted.command, AdminCommand::ConfirmClocks { .. })
                        && at.elapsed() < FORGET_RETRY_FOR =>
                {
                    self.waiting.push((at, submitted, reply))
                }
                Err(refusal) => answers.push(Answered::refusal(reply, refused(refusal))),
            }
        }
        if self.device_check.is_none() || device_check.is_some() {
            let is_needed = self.waiting.iter().any(|(_, submitted, _)| order_in(submitted).is_none());
            self.device_check = is_needed.then(|| DeviceCheck::start(shared));
        }
        answers
    }
}

fn order_in(Submit { command, audit_event }: &Submit) -> Option<Order<'_>> {
    let caller = audit_event.as_ref().map(|audit_event| audit_event.serial);
    match command {
        AdminCommand::PreviewAbandon { prefix } => Some(Order { prefix, term: None, caller }),
        AdminCommand::Abandon { prefix, term } => Some(Order { prefix, term: Some(*term), caller }),
        _ => None,
    }
}

/// Whether the command may be needed to stop a flood of commands, or to end the outage that keeps them from the audit
/// log. Each token can be revoked only once, and each disk given up only once, so there is no flood of these.
fn is_urgent(command: &AdminCommand, before: &Map, after: &Map) -> bool {
    matches!(command, AdminCommand::RevokeToken { .. } | AdminCommand::Forget { .. } | AdminCommand::Abandon { .. })
        && before != after
}

/// Answers commands once more than three nodes have saved `map`, or all that could. A registry rebuild misses at most
/// three nodes, so the commands then survive one.
///
/// Otherwise a setting gets no answer, and is given again. For the other commands the registry's copy is enough, unless
/// some node refuses this coordinator: a revocation has its own check, and `gc` must work while no disk has room.
pub async fn answer_once_spread(shared: Arc<Shared>, map: Arc<Map>, mut answers: Vec<Answered>) {
    let has_spread = || {
        let reports = &shared.watch.lock().reports;
        let able = || reports.values().filter(|report| report.disks.iter().any(|disk| !disk.failed));
        able().filter(|report| report.governance.saved.is_at_or_after(map.id())).count()
            >= able().count().min(SLOTS - QUORUM + 1)
    };
    let began = Instant::now();
    while !has_spread() && began.elapsed() < SPREAD_TIMEOUT {
        sleep(TICK).await;
    }
    if !has_spread() {
        answers.retain(|answered| !answered.is_a_setting && shared.governs());
    }
    answers.into_iter().for_each(|Answered { reply, answer, .. }| _ = reply.send(answer));
}

/// Computes a preview off the main loop. In a large grid that takes seconds, and failover cannot wait so long.
/// Previews do not queue, or a flood of them would keep the cores from the coordinator's own work.
pub fn preview(shared: &Shared, add: u32, drain: Vec<String>, reply: Reply) {
    let Ok(turn) = shared.previews.clone().try_acquire_owned() else { return drop(reply.send(Err(Error::Overloaded))) };
    let (map, reports) = (shared.map(), shared.watch.lock().reports.clone());
    shared.coordinator.platform.host.compute_boxed(Box::new(move || {
        let preview = placement::preview(&map, &reports, add, &drain);
        drop(turn);
        _ = reply.send(preview.map(AdminReply::Previewed).map_err(refused));
    }));
}

fn apply_command(
    shared: &Shared,
    map: &mut Map,
    watch: &Watch,
    device_check: Option<&DeviceCheck>,
    now_ms: u64,
    command: &AdminCommand,
) -> Result<AdminReply, Refusal> {
    tracing::debug!(?command, "received an admin command");
    // The gateway has checked this too, but perhaps by the map of a registry that has since been lost.
    shared.coordinator.config.program.check_feature(command.level(), map.level)?;
    Ok(match command {
        AdminCommand::RaiseLevel { level } => {
            shared.coordinator.raise_level(map, watch, *level)?;
            AdminReply::Level(map.level)
        }
        AdminCommand::Unused => return Err(Error::Invalid("there is no such command".into()).into()),
        AdminCommand::Collect { audit } => Schedule::request_collection(map, *audit),
        AdminCommand::Erase { audit } => {
            let reply = Schedule::request_collection(map, *audit);
            map.erasure = map.collection.requested;
            reply
        }
        AdminCommand::RemoveDomain { number, .. } => {
            map.domains.wind_up(*number);
            let access = Arc::make_mut(&mut map.access);
            access.placements.remove(number);
            access.removed.insert(*number);
            AdminReply::Done
        }
        AdminCommand::NameDomain { number, .. } => {
            Arc::make_mut(&mut map.access).removed.remove(number);
            AdminReply::Done
        }
        AdminCommand::Scrub => Schedule::request_scrub(map, now_ms),
        AdminCommand::Drain { node } => {
            placement::drain_if_there_is_room(map, &watch.health_view(map), node)?;
            AdminReply::Drained { node: node.clone() }
        }
        AdminCommand::Forget { node, accept_data_loss } => {
            let mut health_view = watch.health_view(map);
            device_check.inspect(|check| check.annotate(&mut health_view));
            AdminReply::Forgotten(placement::forget(map, &health_view, node, *accept_data_loss)?)
        }
        AdminCommand::RevokeToken { serial, .. } => {
            let time_ms = ClockReading::of_grid(watch.reports.values()).map_or(now_ms, ClockReading::earliest_ms);
            serial.inspect(|serial| Arc::make_mut(&mut map.access).revoke(*serial, time_ms));
            AdminReply::Done
        }
        AdminCommand::Sites(SiteCommand::Suspend { serials, is_suspended }) => {
            let time_ms = ClockReading::of_grid(watch.reports.values()).map_or(now_ms, ClockReading::earliest_ms);
            serials.iter().for_each(|serial| Arc::make_mut(&mut map.access).suspend(*serial, *is_suspended, time_ms));
            AdminReply::Done
        }
        AdminCommand::Sites(SiteCommand::SuspendSince(twins)) => {
            let time_ms = ClockReading::of_grid(watch.reports.values()).map_or(now_ms, ClockReading::earliest_ms);
            twins.iter().for_each(|&(serial, since_ms)| {
                Arc::make_mut(&mut map.access).suspend_since(serial, since_ms.min(time_ms))
            });
            AdminReply::Done
        }
        AdminCommand::Sites(SiteCommand::SetDomains(domains)) => {
            domains.iter().try_for_each(|(domain, changes)| map.change_domain(*domain, changes))?;
            AdminReply::Done
        }
        AdminCommand::SetPlacement { number, placement, .. } => {
            Arc::make_mut(&mut map.access).placements.extend(number.map(|domain| (domain, *placement)));
            AdminReply::Done
        }
        AdminCommand::SetDomain { number, changes, .. } => {
            number.iter().try_for_each(|domain| map.change_domain(*domain, changes))?;
            let merged =
                number.map(|domain| Vec::from_iter(changes.iter().map(|it| map.domains.of(domain).result_of(it))));
            merged.filter(|merged| merged != changes).map_or(AdminReply::Done, AdminReply::Merged)
        }
        AdminCommand::ConfirmClocks { time_ms } => {
            map.time.confirm(ClockReading::of_grid(watch.reports.values()), *time_ms)?;
            AdminReply::Done
        }
        AdminCommand::FreeOrphans => {
            Arc::make_mut(&mut map.abandonments).free_orphans(map.collection.epoch);
            AdminReply::Done
        }
        AdminCommand::DismissLostJobs => {
            Arc::make_mut(&mut map.abandonments).lacking_jobs.clear();
            AdminReply::Done
        }
        // These commands are answered elsewhere, and never get here.
        AdminCommand::PreviewAbandon { .. } | AdminCommand::Abandon { .. } => AdminReply::Done,
        AdminCommand::Preview { .. }
        | AdminCommand::CreateToken(_)
        | AdminCommand::ListTokens
        | AdminCommand::ReadLog { .. } => AdminReply::Done,
        AdminCommand::ListDomains | AdminCommand::ListUsage | AdminCommand::Set { .. } => AdminReply::Done,
        AdminCommand::ReadTrail(_) | AdminCommand::BeginPlain { .. } | AdminCommand::ListLeaders => AdminReply::Done,
        AdminCommand::ReportJob(_) | AdminCommand::ListJobs | AdminCommand::DismissJob { .. } => AdminReply::Done,
        AdminCommand::Expect { .. } | AdminCommand::ListExpectations => AdminReply::Done,
        AdminCommand::ReadUpgrade | AdminCommand::AnnounceEndpoint { .. } => AdminReply::Done,
        AdminCommand::Sites(_) => AdminReply::Done,
        AdminCommand::SetBudget { bytes_per_second } => {
            map.settings.budget_bytes_per_second = *bytes_per_second;
            AdminReply::Done
        }
    })
}

fn refused(refusal: Refusal) -> Error {
    match refusal {
        Refusal::Invalid(not_yet @ Error::Unavailable(_)) => not_yet,
        Refusal::SizeUnknown => Error::Unavailable(refusal.to_string()),
        _ => Error::Invalid(refusal.to_string()),
    }
}
