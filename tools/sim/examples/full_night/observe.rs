//! Counts what the daemons do, from outside: the requests that they serve, and the batches that they log.

use std::{fmt::Debug, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use gridvault_platform::{Host, Job, Message, ProcessUsage, Service};
use gridvault_protocol::prefix::Prefix;
use gridvault_sim::world::Recorder;
use gridvault_wire::{Request, access, control, jobs, leader, names, peer, roll_call, round, trails, usage};
use tokio::time::Instant;
use tracing::{
    Event, Metadata, Subscriber,
    field::{Field, Visit},
    span,
    subscriber::Interest,
};

use crate::counts::{Counts, Place, place_of};

tokio::task_local! {
    static SERVING: &'static str;
}

/// The kind of request for which the running task works.
pub fn serving() -> Option<&'static str> {
    SERVING.try_with(|name| *name).ok()
}

enum Class {
    /// It begins with the prefix of the supernode whose leader it is for.
    ForALeader,
    /// It may start tasks that outlive it, whose work is not its own.
    Starting,
    Other,
}

fn classify(kind: u8) -> (&'static str, Class) {
    macro_rules! kinds {
        ($($class:ident: $($module:ident::$request:ident),+;)+) => {
            match kind {
                $($(<$module::$request as Request>::KIND => (stringify!($request), Class::$class),)+)+
                _ => ("others", Class::Starting),
            }
        };
    }
    kinds! {
        ForALeader: leader::Query, leader::Announce, leader::Write, leader::Locate, leader::WriteRoot, leader::LookUp,
            leader::LookUpAndList, leader::Vouch, leader::Renew, leader::VoidTickets, leader::AddHint, jobs::ChangeJob,
            trails::HasSealed;
        Starting: control::Probe, control::Deltas, control::Adopt, control::Fence, peer::Join;
        Other: access::ReadClock, leader::Admit, leader::AskRelease, names::ReadNames, usage::ReadUsage, peer::Append,
            peer::Confirm, peer::ConfirmAll, peer::Attest, peer::Compare, peer::ReadLog, peer::ReadRun, peer::Find,
            peer::ReadFragments, peer::CopyFragments, peer::TakeInventory, peer::Fill, peer::Checkpointing,
            peer::CheckLog, peer::CheckDisk, peer::Sweep, peer::Ping, peer::Testify, roll_call::TakeRoll,
            roll_call::RollCall, round::Step, round::Conclude, round::Pull;
    }
}

/// A daemon whose requests are counted and timed.
pub struct Observed {
    pub service: Arc<dyn Service>,
    pub counts: Counts,
}

#[async_trait]
impl Service for Observed {
    async fn handle(self: Arc<Self>, request: Bytes) -> Message {
        let ((name, class), began) = (classify(request[1]), Instant::now());
        let prefix = matches!(class, Class::ForALeader).then(|| postcard::from_bytes::<Prefix>(&request[2..]).ok());
        self.counts.add_at(("call:", name), prefix.flatten().and_then(|it| place_of(&it.to_string())), 1);
        let work = self.service.clone().handle(request);
        let reply = if matches!(class, Class::Starting) { work.await } else { SERVING.scope(name, work).await };
        if !began.elapsed().is_zero() {
            self.counts.add(("call ms:", name), began.elapsed().as_millis() as u64);
        }
        reply
    }
}

/// A host on which a new task works for the same request as the task that starts it.
pub struct Inheriting(pub Arc<dyn Host>);

impl Host for Inheriting {
    fn spawn_boxed(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn_boxed(match serving() {
            Some(name) => Box::pin(SERVING.scope(name, task)),
            None => task,
        });
    }

    fn compute_boxed(&self, job: Job) {
        self.0.compute_boxed(job);
    }

    fn compute_bulk_boxed(&self, job: Job) {
        self.0.compute_bulk_boxed(job);
    }

    fn wall_clock_ms(&self) -> u64 {
        self.0.wall_clock_ms()
    }

    fn uptime_ms(&self) -> u64 {
        self.0.uptime_ms()
    }

    fn random(&self) -> u64 {
        self.0.random()
    }

    fn usage(&self) -> ProcessUsage {
        self.0.usage()
    }
}

/// Counts the batches that leaders log as acknowledged, and leaves all else to the `recorder`.
pub struct Batches {
    pub recorder: Recorder,
    pub counts: Counts,
}

fn is_of_a_batch(metadata: &Metadata<'_>) -> bool {
    metadata.target().starts_with("gridvault_node::leader") && metadata.fields().field("contents").is_some()
}

impl Subscriber for Batches {
    fn register_callsite(&self, metadata: &'static Metadata<'static>) -> Interest {
        self.recorder.register_callsite(metadata)
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        self.recorder.enabled(metadata) || is_of_a_batch(metadata)
    }

    fn event(&self, event: &Event<'_>) {
        if is_of_a_batch(event.metadata()) {
            let mut batch = Batch::default();
            event.record(&mut batch);
            self.counts.add_at(("batch:", batch.kind), batch.place, 1);
        }
        if self.recorder.enabled(event.metadata()) {
            self.recorder.event(event);
        }
    }

    fn new_span(&self, span: &span::Attributes<'_>) -> span::Id {
        self.recorder.new_span(span)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}

#[derive(Default)]
struct Batch {
    kind: &'static str,
    place: Place,
}

impl Visit for Batch {
    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        const KINDS: [(&str, &str); 9] = [
            ("deltas", "data"),
            ("leaves", "data"),
            ("lists", "data"),
            ("pointers", "pointer blocks"),
            ("roots", "a root or its deletion"),
            ("jobs", "a job's report"),
            ("touches", "touches"),
            ("hints", "hints"),
            ("{}", "empty"),
        ];
        let text = format!("{value:?}");
        match field.name() {
            "prefix" => self.place = place_of(&text),
            "contents" => self.kind = KINDS.iter().find(|it| text.contains(it.0)).map_or("other", |it| it.1),
            _ => {}
        }
    }
}
