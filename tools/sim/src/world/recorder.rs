//! Receives the tracing events of one run: counts the marks, charges for coding, and prints the log of a replay.

use std::{
    fmt::{Debug, Write},
    io::Write as _,
    sync::Arc,
};

use tracing::{
    Event, Metadata, Subscriber,
    field::{Field, Visit},
    level_filters::LevelFilter,
    span,
    subscriber::Interest,
};

use super::{Process, Step, World};

/// The target of the events by which code says that it has reached a race. Their field `mark` names it.
const MARK: &str = "mark";
/// The target of the events by which code says that it has erasure coded so many `bytes`.
const CODING: &str = "coding";

pub struct Recorder {
    pub world: Arc<World>,
    pub log: LevelFilter,
}

impl Subscriber for Recorder {
    fn register_callsite(&self, _: &'static Metadata<'static>) -> Interest {
        // The answer is cached for all threads, and their runs may log at different levels.
        Interest::sometimes()
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        !metadata.is_span() && ([MARK, CODING].contains(&metadata.target()) || *metadata.level() <= self.log)
    }

    fn event(&self, event: &Event<'_>) {
        if event.metadata().target() == CODING {
            return event.record(&mut Coding);
        }
        let mut fields = Fields::default();
        event.record(&mut fields);
        let process = Process::current();
        if process.as_ref().is_some_and(|process| process.is_dead()) {
            return;
        }
        if self.log != LevelFilter::OFF {
            let (now, name) = (self.world.now().as_secs_f64(), process.as_ref().map_or("-", |process| &process.name));
            // A reader that has gone, such as `head`, is no reason to stop.
            drop(writeln!(std::io::stdout(), "{now:9.3} {name:<9} {:<5}{}", event.metadata().level(), fields.text));
        }
        if let Some(mark) = fields.mark {
            self.world.mark(&mark);
            if let Some(process) = process {
                self.world.step(&process, Step::Mark(mark));
            }
        }
    }

    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }

    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}

    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}

    fn enter(&self, _: &span::Id) {}

    fn exit(&self, _: &span::Id) {}
}

struct Coding;

impl Visit for Coding {
    fn record_u64(&mut self, _: &Field, bytes: u64) {
        Process::current().inspect(|process| process.charge_coding(bytes));
    }

    fn record_debug(&mut self, _: &Field, _: &dyn Debug) {}
}

#[derive(Default)]
struct Fields {
    text: String,
    mark: Option<String>,
}

impl Visit for Fields {
    fn record_str(&mut self, field: &Field, value: &str) {
        self.record_debug(field, &format_args!("{value}"));
    }

    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        if field.name() == MARK {
            self.mark = Some(format!("{value:?}"));
        }
        let _ = match field.name() {
            "message" => write!(self.text, " {value:?}"),
            name => write!(self.text, " {name}={value:?}"),
        };
    }
}
